//! The load: who does what next. Each stream is one Poisson process over the whole incident, drawn as it goes. Events
//! are too many for every host to draw them all, so each has a stream for its own devices.

mod area;
mod device;
mod text;

use std::collections::BTreeSet;

use echelon_api::{Area, Capabilities, CommandKind, EventClass, NewCommand, NewEvent};
use echelon_checker::chart::Chart;
use echelon_incident::{NodeId, Tier};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::{Exp1, Zipf};

use crate::step::TEXT_BYTES;
use crate::{Generator, LinkGraph, Load, Micros, SECOND, Share, Whereabouts, generator, micros};
use device::{Device, Kind, near};

const RATE_CAP_IN_MEANS: f64 = 20.0;
const NOTICE_STANDS_S: u32 = 3600;
const CANCEL_WITHIN: Micros = 30 * SECOND;
/// How many texts of commands are remembered, so that the next can differ from them.
const TEXTS_MAX: usize = 100_000;
const CRITICAL_KINDS: [&str; 4] = ["mayday", "injury", "spot_fire", "entrapment"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stream {
    Events,
    Capabilities,
    Moves,
    Commands,
}

impl Stream {
    pub(crate) const ALL: [Self; 4] = [Self::Events, Self::Capabilities, Self::Moves, Self::Commands];
}

/// What a client wants a node to do.
#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Wish {
    Emit(NewEvent),
    SetCapabilities(Capabilities),
    SetDuty(echelon_api::Duty),
    Move { crew: NodeId },
    Issue { command: NewCommand, cancel_after: Option<Micros> },
}

pub(crate) struct Traffic {
    load: Load,
    first_device: u32,
    /// `ic`, divisions and strike teams.
    issuers: Vec<NodeId>,
    devices: Vec<Device>,
    /// `None` if the share has no devices.
    event_rates: Option<WeightedIndex<f64>>,
    /// The share's part of all events.
    event_share: f64,
    /// For each node, its shuffled rank as a target of commands.
    ranks: Vec<u32>,
    /// For each stream.
    rngs: [Generator; 4],
    texts: BTreeSet<String>,
}

impl Traffic {
    pub(crate) fn new(tree: &Chart, share: &Share, load: Load, seed: u64) -> Self {
        let rng = &mut generator(seed, "devices", 0);
        let count = tree.ids(Tier::Device).len();
        let mut kinds: Vec<_> = (0..count).map(|n| Kind::at_quantile((n as f64 + 0.5) / count as f64)).collect();
        kinds.shuffle(rng);

        let mut patches = vec![[0.0; 2]; tree.posts().count()];
        for unit in tree.units().skip(patches.len()) {
            let parent = tree.parent(unit).expect("only a post has no parent");
            let spread_m = [20_000.0, 5_000.0, 800.0][tree.tier(parent) as usize];
            patches.push(near(rng, patches[parent.0 as usize], spread_m));
        }
        let homes = tree.devices().filter_map(|device| tree.parent(device));
        let devices = homes.zip(kinds).map(|(crew, kind)| Device::new(rng, kind, patches[crew.0 as usize])).collect();

        let mut rates: Vec<_> = (1..=count).map(|rank| (rank as f64).powf(-load.skew)).collect();
        let cap = RATE_CAP_IN_MEANS * rates.iter().sum::<f64>() / count as f64;
        rates.shuffle(rng);
        let mut ranks: Vec<_> = (0..tree.node_count()).collect();
        ranks.shuffle(rng);
        // Weights only share out the total rate, which scales them back to the mean.
        let capped = rates.iter().map(|rate| rate.min(cap));
        let own = capped.clone().zip(tree.devices());
        let own: Vec<_> = own.map(|(rate, device)| if share.has(device) { rate } else { 0.0 }).collect();
        let host = |stream| if stream == Stream::Events { u64::from(share.host()) << 32 } else { 0 };
        Self {
            load,
            first_device: tree.unit_count(),
            issuers: tree.units().filter(|&unit| !tree.is_crew(unit) && Some(unit) != tree.deputy()).collect(),
            devices,
            event_share: own.iter().sum::<f64>() / capped.sum::<f64>(),
            event_rates: WeightedIndex::new(own).ok(),
            ranks,
            rngs: Stream::ALL.map(|stream| generator(seed, "load", host(stream) + stream as u64)),
            texts: BTreeSet::new(),
        }
    }

    /// The time until the stream's next arrival, or `None` if it has none.
    pub(crate) fn gap(&mut self, stream: Stream) -> Option<Micros> {
        let devices = self.devices.len() as f64;
        let per_s = match stream {
            Stream::Events => devices * self.load.events_per_s * self.event_share,
            Stream::Capabilities => devices * self.load.capability_changes_per_h / 3600.0,
            Stream::Moves => devices * self.load.moves_per_h / 3600.0,
            Stream::Commands => self.issuers.len() as f64 * self.load.commands_per_min / 60.0,
        };
        (per_s > 0.0).then(|| micros(self.rngs[stream as usize].sample::<f64, _>(Exp1) / per_s))
    }

    /// `None` if the arrival comes to nothing, as when a device has nowhere to go, has yet to be added, or has gone.
    pub(crate) fn arrival(&mut self, stream: Stream, at: Micros, graph: &LinkGraph) -> Option<(NodeId, Wish)> {
        let mut rng = self.rngs[stream as usize].clone();
        let arrival = match stream {
            Stream::Events => {
                let device = NodeId(self.first_device + rng.sample(self.event_rates.as_ref()?) as u32);
                let (class, text_bytes) = match rng.random_bool(self.load.critical_share) {
                    true => (EventClass::Critical, TEXT_BYTES),
                    false => (EventClass::Telemetry, 0),
                };
                Some((device, Wish::Emit(self.event(&mut rng, device, at, class, text_bytes))))
            }
            Stream::Capabilities => {
                let device = self.any_device(&mut rng);
                self.device(device).change_capabilities(&mut rng);
                Some((device, Wish::SetCapabilities(self.capabilities(device))))
            }
            Stream::Moves => {
                let device = self.any_device(&mut rng);
                destination(&mut rng, device, graph).map(|crew| (device, Wish::Move { crew }))
            }
            Stream::Commands => self.notice(&mut rng, graph.planned()),
        };
        self.rngs[stream as usize] = rng;
        arrival.filter(|&(node, _)| graph.tree().exists(node))
    }

    pub(crate) fn capabilities(&mut self, device: NodeId) -> Capabilities {
        self.device(device).capabilities.clone()
    }

    pub(crate) fn event(
        &mut self,
        rng: &mut Generator,
        device: NodeId,
        at: Micros,
        class: EventClass,
        text_bytes: usize,
    ) -> NewEvent {
        let (position, readings) = self.device(device).sense(rng, at);
        let kind = CRITICAL_KINDS.choose(rng).filter(|_| class == EventClass::Critical).map(|&kind| kind.to_owned());
        let text = (text_bytes > 0).then(|| text::text(rng, self.load.whole_sentences, text_bytes));
        NewEvent { position: Some(position), readings, kind, text, ..NewEvent::new(class) }
    }

    /// Differs from earlier commands' where its length allows, as the checker knows a command in doubt by its text.
    pub(crate) fn command_text(&mut self, rng: &mut Generator, bytes: usize) -> String {
        if self.texts.len() == TEXTS_MAX {
            self.texts.clear();
        }
        let fresh = (0..32)
            .map(|_| text::text(rng, self.load.whole_sentences, bytes))
            .find(|text| self.texts.insert(text.clone()));
        fresh.unwrap_or_else(|| text::text(rng, self.load.whole_sentences, bytes))
    }

    /// By where each device was at its last report.
    pub(crate) fn area_around(&mut self, rng: &mut Generator, devices: &[NodeId], share: f64) -> Area {
        area::around(rng, &Vec::from_iter(devices.iter().map(|&device| self.device(device).spot)), share)
    }

    fn device(&mut self, device: NodeId) -> &mut Device {
        &mut self.devices[(device.0 - self.first_device) as usize]
    }

    fn any_device(&self, rng: &mut Generator) -> NodeId {
        NodeId(self.first_device + rng.random_range(0..self.devices.len() as u32))
    }

    fn notice(&mut self, rng: &mut Generator, whereabouts: &Whereabouts) -> Option<(NodeId, Wish)> {
        let tree = whereabouts.tree();
        let issuer = self.issuers[rng.random_range(0..self.issuers.len() as u32) as usize];
        let mut targets = match rng.random::<f64>() {
            ..0.2 => vec![issuer],
            ..0.7 => Tier::ALL[tree.tier(issuer) as usize + 1..4].iter().flat_map(|&t| tree.below(issuer, t)).collect(),
            _ => whereabouts.below(issuer, Tier::Device),
        };
        // Every device of the unit may have left it.
        let rank = rng.sample(Zipf::new(targets.len() as f64, self.load.skew).ok()?) as usize;
        let (_, &mut target, _) = targets.select_nth_unstable_by_key(rank - 1, |node| self.ranks[node.0 as usize]);
        let command = NewCommand {
            expires_s: Some(NOTICE_STANDS_S),
            ..NewCommand::new(CommandKind::Notice, tree.name(target), self.command_text(rng, TEXT_BYTES))
        };
        let cancel_after = rng.random_bool(self.load.cancel_share).then(|| rng.random_range(0..=CANCEL_WITHIN));
        Some((issuer, Wish::Issue { command, cancel_after }))
    }
}

/// Another crew, on the device's own side of every cut.
fn destination(rng: &mut Generator, device: NodeId, graph: &LinkGraph) -> Option<NodeId> {
    let whereabouts = graph.planned();
    let reach = match rng.random::<f64>() {
        ..0.6 => Tier::Strike,
        ..0.9 => Tier::Division,
        _ => Tier::Ic,
    };
    let mut crews = whereabouts.below(whereabouts.ancestor(device, reach)?, Tier::Crew);
    crews.retain(|&crew| crew != whereabouts.unit(device) && !graph.is_ridge_between(whereabouts, device, crew));
    crews.choose(rng).copied()
}

#[cfg(test)]
mod tests;
