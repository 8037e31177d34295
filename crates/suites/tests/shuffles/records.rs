//! Collects a history's records, and puts them in other orders.

use std::collections::BTreeMap;
use std::fmt;

use echelon_incident::{Cause, Departure, NodeId};
use echelon_node::wire::{Advert, Asker, Attachment, Dating, Form, Item, LastItem, Remark, Section};
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Default)]
pub struct Records(Vec<Item>);

pub enum Step {
    Merge(Box<Item>),
    Restart,
}

/// A record's first words tell it from the others.
impl fmt::Debug for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Merge(item) => write!(f, "{:.160}", format!("{item:?}")),
            Self::Restart => f.write_str("a restart"),
        }
    }
}

impl Records {
    /// Adds all that `source` would give to `listener` if that had nothing. The listener's own node must be off.
    ///
    /// Call it after each step of a history, as a node need not pass on a record that a later one has replaced or made void.
    pub fn collect(&mut self, cluster: &mut Cluster, source: &str, listener: &str) {
        let mut listener = Captured::take(cluster, listener);
        listener.link(cluster, source);
        let (tree, id) = (&cluster.incident().tree, listener.id());
        let below = if tree.is_post(id) { echelon_crdt::IdSet::of(id.0) } else { tree.units_in(id) };
        let advert = Advert { attachment: Some(Attachment { below, has_given_all: false }), ..Advert::default() };
        let ask_for_all = |serial, section| {
            let asker = Asker { advert: 1, is_filled: false };
            Item::Remark {
                serial,
                remark: Remark::Probe { section, form: Form::Leaf, from: 0, ranges: vec![(0, [1; 4])], asker },
            }
        };
        let questions =
            [Item::Advert { version: 1, advert }, ask_for_all(1, Section::Orders), ask_for_all(2, Section::Roster)];
        listener.say(cluster, source, &questions);
        listener.run_for(cluster, 5 * SECOND);

        let (source, mut last) = (cluster.id(source), None::<LastItem>);
        let mut pieces = BTreeMap::new();
        for (_, item) in listener.heard.into_iter().filter(|(sender, _)| *sender == source) {
            let item = match item {
                Item::NextItem(next) => last.and_then(|last| last.expand(next)).unwrap(),
                Item::NextCard(next) => last.and_then(|last| last.expand_card(next)).unwrap(),
                Item::DenseReceipts { id, rung, devices } => {
                    Item::Receipts { id, rung, devices: devices.expand().unwrap() }
                }
                item => item,
            };
            last = LastItem::of(&item);
            match item {
                Item::Remark { serial, remark: Remark::Piece { bytes, .. } } => drop(pieces.insert(serial, bytes)),
                item => self.add(item),
            }
        }
        let long_items = pieces.into_values().collect::<Vec<_>>().concat();
        let mut rest = long_items.as_slice();
        while !rest.is_empty() {
            let (item, more) = postcard::take_from_bytes(rest).unwrap();
            self.add(item);
            rest = more;
        }
    }

    /// An order loses its age. With one, a node may prove by its own clock that a crew had left before, and it then writes a record.
    fn add(&mut self, mut item: Item) {
        if let Item::Command { dated, .. } = &mut item {
            *dated = Dating::Unknown;
        }
        let is_copy = |known: &Item| match (known, &item) {
            (Item::Command { id, signed, .. }, Item::Command { id: other, signed: same, .. }) => {
                (id, signed) == (other, same)
            }
            (Item::TreeChange { change, .. }, Item::TreeChange { change: other, .. }) => change == other,
            (Item::Departure(departure, ..), Item::Departure(other, ..)) => departure == other,
            _ => *known == item,
        };
        if !is_talk(&item) && !self.0.iter().any(is_copy) {
            self.0.push(item);
        }
    }

    /// Leaves only a radio's own card to say that it was anywhere.
    pub fn drop_word_of(&mut self, radio: NodeId) {
        self.0.retain(|item| match item {
            Item::Departure(departure) => !departure.radios.contains(radio.0),
            Item::Receipts { devices, .. } => !devices.contains(radio.0),
            _ => true,
        });
    }

    /// Leaves of a crew's moves what an upgraded disk has: the last, and then a converted departure for it.
    pub fn convert(&mut self, cluster: &Cluster, crew: NodeId) {
        let of_crew = |item: &Item| match item {
            Item::TreeChange { change, .. } if change.unit == crew => Some(change.clone()),
            _ => None,
        };
        let last = self.0.iter().filter_map(of_crew).max_by_key(|change| change.version()).unwrap();
        let tree = cluster.incident().tree.with_changes([last.clone()]);
        let departure = Departure { radios: tree.listed_in(crew), ..tree.departure_by(crew, &last, Cause::Converted) };
        let signed = departure.signed_with(&cluster.authority().credentials(crew).signing_key());
        self.0 = vec![Item::TreeChange { change: last, age: None }, Item::Departure(signed.into())];
    }

    /// As they were collected, with no restart.
    pub fn in_order(&self) -> Vec<Step> {
        with_restarts(self.0.clone(), || false)
    }

    pub fn shuffled(&self, seed: u64) -> Vec<Step> {
        let (mut rng, mut records) = (ChaCha8Rng::seed_from_u64(seed), self.0.clone());
        records.shuffle(&mut rng);
        let chance = [0.0, 0.3, 1.0][seed as usize % 3];
        with_restarts(records, || rng.random_bool(chance))
    }

    /// Every order of the signed records: with no restart, and with one after each record. The rest come at random places among them.
    pub fn in_every_order(&self) -> impl Iterator<Item = Vec<Step>> {
        let (signed, others): (Vec<_>, Vec<_>) = self.0.iter().cloned().partition(is_signed);
        assert!((3..=6).contains(&signed.len()), "there are too few or too many to try every order: {signed:#?}");
        (0..(1..=signed.len()).product::<usize>()).flat_map(move |number| {
            let (mut rest, mut digits, mut records) = (signed.clone(), number, Vec::new());
            for radix in (1..=signed.len()).rev() {
                records.push(rest.remove(digits % radix));
                digits /= radix;
            }
            let mut rng = ChaCha8Rng::seed_from_u64(number as u64);
            others.iter().for_each(|item| records.insert(rng.random_range(0..=records.len()), item.clone()));
            [false, true].map(|restarts| with_restarts(records.clone(), || restarts))
        })
    }
}

fn with_restarts(records: Vec<Item>, mut restarts: impl FnMut() -> bool) -> Vec<Step> {
    records
        .into_iter()
        .flat_map(|item| [Some(Step::Merge(item.into())), restarts().then_some(Step::Restart)])
        .flatten()
        .collect()
}

/// What is said of one link or one moment, and of telemetry. Anything else counts as a record, so a new kind is shuffled too.
fn is_talk(item: &Item) -> bool {
    use Item::*;
    matches!(item, Advert { .. } | Remark { .. } | Verdict(_) | HeldBack | HeldBackUnless(_) | Dates { .. })
        || matches!(
            item,
            Presence(_) | Summary { .. } | Readings(_) | Watermark { .. } | Start { .. } | Holdings { .. }
        )
}

fn is_signed(item: &Item) -> bool {
    !matches!(item, Item::Receipts { .. } | Item::TreeSaved { .. } | Item::Card { .. } | Item::Gap { .. })
}
