//! Fuzzes all that reads a datagram: from outside a session, and from inside one with a captured node's keys.

use std::collections::HashSet;
use std::mem::discriminant;
use std::sync::Arc;

use echelon_api::{Answer, EventClass, NewCommand, NewEvent, Request};
use echelon_crdt::{Action, Card, Header, IdSet, Lineage, Provenance, Register, StreamId, Visit, Visits};
use echelon_incident::NodeId;
use echelon_node::wire::{Advert, Age, Ago, Attachment, Item, Remark, Report, Signed, Stay};
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};
use rand::Rng;
use rand::seq::IndexedRandom;

use echelon_suites::fuzz::*;
use echelon_suites::*;

const SHAPE: &str = "2x1x2x2";
const UNITS: [&str; 5] = ["ic", "d1", STRIKE, CREW, "d1-s1-c2"];
const OTHER_DIVISIONS_DEVICE: &str = "d2-s1-c1-u1";
const FRAMES: usize = 300;

/// Gives the nodes something of every kind to say.
fn stir(cluster: &mut Cluster, captured: &mut Captured) {
    let sample =
        NewEvent { readings: [("wind_kph".to_owned(), 9.0), ("humidity_pct".to_owned(), 5.0)].into(), ..fix(34.0) };
    let orders =
        [None, Some(600)].map(|expires_s| cluster.at("ic").issue(NewCommand { expires_s, ..evacuation("ic") }));
    cluster.call(MATE, Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    for class in [EventClass::Telemetry, EventClass::Critical, EventClass::Telemetry] {
        cluster.at(MATE).emit(NewEvent { class, ..sample.clone() });
        captured.run_for(cluster, SECOND);
    }
    _ = cluster.call(MATE, answer(&orders[0], Answer::Unable));
    cluster.call("ic", cancel(&orders[1])).unwrap();
    captured.run_for(cluster, 3 * SECOND);
}

fn advert(advert: Advert) -> Item {
    Item::Advert { version: 1, advert }
}

/// A crew in its usual place, between its strike team and its devices, and all that it has heard there.
fn captured_crew(cluster: &mut Cluster) -> (Captured, Vec<Item>) {
    let mut crew = Captured::take(cluster, CREW);
    let attachment = Some(Attachment { below: IdSet::of(crew.id().0), ..Attachment::default() });
    let path = ["ic", "d1", STRIKE, CREW].map(|name| cluster.id(name)).to_vec();
    let adverts = [
        (STRIKE, advert(Advert { attachment, path, ..Advert::default() })),
        (MATE, advert(Advert { path: vec![NodeId::IC], ..Advert::default() })),
    ];
    for (peer, advert) in &adverts {
        crew.link(cluster, peer);
        crew.say(cluster, peer, std::slice::from_ref(advert));
    }
    stir(cluster, &mut crew);
    let heard = crew.heard.iter().map(|(_, item)| item.clone());
    let items = heard.chain(adverts.map(|(_, advert)| advert)).collect();
    (crew, items)
}

/// The kinds that a short run may not bring up, and those that the captured node itself has a right to.
fn written_items(cluster: &Cluster, captured: &Captured, device: &str) -> Vec<Item> {
    let (track, crew) = (track_of(cluster.id(device)), cluster.id(CREW));
    let own_order = captured.evacuation(captured.id(), crew);
    let Item::Command { id, header, .. } = own_order.clone() else { unreachable!() };
    let movers = Arc::new([(track.device, 1)].into_iter().collect());
    let reassignment = captured.body(id, &header, Action::Reassign { to: cluster.id("d1-s1-c2"), movers }, "");
    let later = Header { after: [id].into(), expires_s: Some(5), ..header.clone() };
    let lineage = Lineage { forgotten: 1, starts: vec![[2; 4]], keeping: 3 };
    let visits = Visits(vec![Visit { crew: cluster.id(CREW), version: 1, before_s: 1, is_exact: true }]);
    let card = Card {
        tag: Some([1; 4]),
        past: Provenance {
            came_after: [[1; 4]].into(),
            proof: None,
            moved_by: lineage.clone(),
            order: Some([3; 4]),
            visits,
            set_by: lineage,
            raised_from: vec![0],
            maybe_set: Some([(0, 2)].into_iter().collect()),
            later_tries: 0,
            duty: Default::default(),
        },
        crew: Register { version: 1, value: crew },
        capabilities: Register { version: 1, value: [(0, 1)].into_iter().collect() },
    };
    let critical = critical_item(cluster, device, 1, "help");
    let piece = Remark::Piece { index: 0, count: 1, held: Age::at_most(0), bytes: encode(&critical) };
    let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), text: None, ..Default::default() };
    let mayday = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
    let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[mayday]);
    let whereabouts = echelon_node::wire::Whereabouts {
        start: Some([1; 4]),
        version: (1, 1),
        fix: Some((Default::default(), Some(Age::at_most(0)))),
    };
    vec![
        critical,
        Item::Mayday {
            id: track.event(2),
            sample,
            whereabouts: Some(whereabouts),
            witness: None,
            background: Default::default(),
            moved: None,
            wants_confirmation: true,
        },
        Item::MaydayFix { device: track.device, source: None, whereabouts },
        Item::Clearing { id: track.event(3), clearing: echelon_crdt::Clearing::Own(None) },
        Item::MaydayAges { first: track.event(0), ages: vec![(2, Age::at_most(0))], is_question: true },
        Item::Remark { serial: 3, remark: Remark::LostMove(track.device, Box::new(card.clone())) },
        Item::Start { id: track, track: Default::default(), is_unnamed: false },
        own_order,
        command_item(id, header.clone(), reassignment),
        Item::Gap { stream: id.stream, gap: echelon_crdt::Gap::of(2, crew) },
        Item::Remark { serial: 1, remark: Remark::Missing(id.stream, (1..4).into()) },
        Item::Remark { serial: 2, remark: Remark::OutOfReach(id.stream, (1..4).into(), false) },
        command_item(StreamId { epoch: 2, ..id.stream }.command(1), later, Signed::Nothing),
        captured.cancellation(id, &header, captured.id()),
        Item::Receipts { id, rung: 1, devices: IdSet::of(track.device.0) },
        Item::Card {
            device: track.device,
            card,
            stay: Some(Stay { length: Age::at_most(0), slack: Some(Age::at_most(0)) }),
        },
        Item::Presence(Report {
            version: 1,
            toggled: IdSet::of(track.device.0),
            listed: vec![(0, Ago(0))],
            others: Vec::new(),
        }),
        Item::Backfill { track, first: 1, samples: sample_bytes(cluster, "old") },
        Item::Holdings { track, criticals: (1..4).into(), is_answer: false },
        Item::Remark { serial: 0, remark: piece },
    ]
}

struct Fuzzer<'a> {
    random: &'a mut Random,
    captured: Captured,
    /// By kind, so that a rare kind is drawn as often as a common one.
    corpus: Vec<Vec<Item>>,
    serial: u32,
}

impl<'a> Fuzzer<'a> {
    fn new(random: &'a mut Random, captured: Captured, items: Vec<Item>) -> Self {
        let mut seen = HashSet::new();
        let kinds = items.iter().map(discriminant).filter(|&kind| seen.insert(kind));
        let corpus: Vec<Vec<_>> =
            kinds.map(|kind| items.iter().filter(|item| discriminant(*item) == kind).cloned().collect()).collect();
        assert!(corpus.len() >= 10, "only {} kinds of item came up", corpus.len());
        Self { random, captured, corpus, serial: 1 }
    }

    fn item(&mut self) -> Item {
        let mut item = self.corpus.choose(self.random).unwrap().choose(self.random).unwrap().clone();
        // Otherwise most would be dropped as seen before.
        self.serial += 1;
        if let Item::Remark { serial, .. } | Item::Advert { version: serial, .. } = &mut item {
            *serial = self.serial;
        }
        for _ in 0..self.random.random_range(0..4) {
            match &mut item {
                Item::Readings(bytes) => mutate_bits(self.random, bytes),
                Item::Critical { sample: bytes, .. } | Item::Backfill { samples: bytes, .. }
                    if self.random.random() =>
                {
                    mutate_bits(self.random, bytes)
                }
                _ => {
                    let mut value = serde_json::to_value(&item).unwrap();
                    mutate_value(self.random, &mut value);
                    item = serde_json::from_value(value).unwrap_or(item);
                }
            }
        }
        match item {
            Item::Command { id, header, dated, age, slack, signed: Signed::Body(body) }
                if id.issuer() == self.captured.id() =>
            {
                let signed = self.captured.body(id, &header, body.action.clone(), &body.text);
                Item::Command { id, header, dated, age, slack, signed }
            }
            other => other,
        }
    }

    fn frame(&mut self) -> Vec<u8> {
        let mut bytes: Vec<u8> = (0..self.random.random_range(1..4)).flat_map(|_| encode(&self.item())).collect();
        match self.random.random_range(0..10) {
            0 => bytes = noise(self.random, 60),
            1 | 2 => mutate_bytes(self.random, &mut bytes),
            _ => {}
        }
        bytes.truncate(60_000);
        bytes
    }

    fn attack(mut self, cluster: &mut Cluster, victims: &[&str]) {
        for _ in 0..FRAMES {
            let (victim, frame) = (cluster.id(victims.choose(self.random).unwrap()), self.frame());
            self.captured.send(cluster, victim, &frame);
            self.captured.run_for(cluster, 40 * MILLISECOND);
        }
        assert!(victims.iter().all(|victim| cluster.at(victim).counter("items_malformed") > 0), "nothing got in");
    }
}

/// Every node answers every call, and starts again from what it has saved.
fn expect_survival(cluster: &mut Cluster, captured: &str) {
    let others: Vec<_> = cluster.names().into_iter().filter(|name| name != captured).collect();
    for _ in 0..2 {
        others.iter().for_each(|name| call_everything(&mut cluster.at(name), &UNITS));
        cluster.run_for(5 * SECOND);
        others.iter().for_each(|name| cluster.restart(name, StartDisk::Kept));
    }
    cluster.run_for(SECOND);
}

#[test]
fn no_datagram_from_outside_a_session_does_harm() {
    for_each_seed(4, |random| {
        let mut cluster = Cluster::ready(SHAPE, random.random());
        let genuine = cluster.capture(|cluster| {
            cluster.restart(CREW, StartDisk::Kept);
            cluster.run_for(10 * SECOND);
        });
        for _ in 0..10 * FRAMES {
            let mut datagram = genuine.choose(random).unwrap().clone();
            match random.random_range(0..4) {
                0 => datagram.bytes = noise(random, 1_500),
                1 => datagram.bytes = [&[random.random_range(0xc0..0xc5), 0, 0, 0][..], &noise(random, 2)].concat(),
                _ => mutate_bytes(random, &mut datagram.bytes),
            }
            cluster.inject(*[datagram.from, ELSEWHERE].choose(random).unwrap(), datagram.to, datagram.bytes);
            cluster.run_for(5 * MILLISECOND);
        }
        assert!(
            cluster.at(CREW).counter("packets_unreadable") > 0 && cluster.at(CREW).counter("packets_malformed") > 0
        );
        cluster.expect_service(DEVICE);
    });
}

#[test]
fn nothing_that_a_captured_device_says_stops_its_crew_serving_the_others() {
    for_each_seed(12, |random| {
        let (_, mut items) = captured_crew(&mut Cluster::ready(SHAPE, random.random()));
        let mut cluster = Cluster::ready(SHAPE, random.random());
        // It is the device whose items were recorded.
        let mut device = Captured::take(&mut cluster, MATE);
        device.link(&mut cluster, CREW);
        cluster.at("ic").issue(NewCommand { expires_s: Some(600), ..evacuation("ic") });
        device.run_for(&mut cluster, SECOND);
        items.extend(device.heard.iter().map(|(_, item)| item.clone()).chain(written_items(&cluster, &device, MATE)));

        Fuzzer::new(random, device, items).attack(&mut cluster, &[CREW]);
        cluster.expect_service(DEVICE);
        expect_survival(&mut cluster, MATE);
    });
}

#[test]
fn nothing_that_a_captured_relay_says_brings_a_node_down() {
    for_each_seed(12, |random| {
        let mut cluster = Cluster::ready(SHAPE, random.random());
        let (crew, mut items) = captured_crew(&mut cluster);
        items.extend(written_items(&cluster, &crew, DEVICE));

        Fuzzer::new(random, crew, items).attack(&mut cluster, &[STRIKE, MATE]);
        // It may trouble those behind it, but no one in another division.
        let critical = cluster.at(OTHER_DIVISIONS_DEVICE).emit_critical("help");
        cluster.expect("ic has the event", |cluster| cluster.at("ic").has_critical(&critical));
        expect_survival(&mut cluster, CREW);
    });
}
