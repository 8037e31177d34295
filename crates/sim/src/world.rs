//! All the stations and links of an incident, stepped through time in windows.
//!
//! In each window the shards, side by side, run their nodes and carry the packets that stay within them. One thread
//! then carries the rest, in the order of the shards. No window is longer than the quickest packet takes to cross a
//! link, so none arrives late. The shards depend on the tree alone, so the number of threads changes nothing.

use std::sync::Arc;

use echelon_incident::{Authority, Credentials, Incident, NodeId, Settings, Tree};
use echelon_radio::HEADER_BYTES;
use echelon_scenario::{
    Action, CallId, Chart, Ids, MILLISECOND, Micros, Nets, Outcome, Phase, StartDisk, TreeAction, generator,
};
use rand::Rng;
use rayon::prelude::*;

use crate::Error;
use crate::air::{Air, Packet};
use crate::disk::{Pages, SharedDisk};
use crate::nets::{NetAir, NetFrame};
use crate::seating::{Seat, Seating};
use crate::shard::Shard;
use crate::station::{Event, Provision, Station};

/// Clients act on a reply only once its window is over, so this bounds how long a poll is off the line.
const WINDOW_MAX: Micros = 10 * MILLISECOND;
/// With many shards, a longer window spares the threads two meetings in three.
const SHARED_WINDOW_MAX: Micros = 30 * MILLISECOND;
/// The check makes one read of a node in each window, and every node runs on until it is over.
const CHECK_WINDOW_MAX: Micros = 2 * MILLISECOND;
/// A packet on a link that is quicker than this may arrive late, at the end of the window.
const WINDOW_MIN: Micros = MILLISECOND / 2;

/// A datagram as its node sent it, whatever then became of it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Datagram {
    pub at: Micros,
    pub from: NodeId,
    pub to: NodeId,
    pub bytes: Vec<u8>,
}

impl From<&Packet> for Datagram {
    fn from(&Packet { at, from, to, ref bytes, .. }: &Packet) -> Self {
        Self { at, from, to, bytes: bytes.clone() }
    }
}

pub(crate) struct World {
    pub(crate) provision: Provision,
    seating: Seating,
    shards: Vec<Shard>,
    /// The links between shards.
    air: Air,
    pub(crate) nets: Option<NetAir>,
    now: Micros,
    window: Micros,
    pub(crate) captured: Option<Vec<Datagram>>,
    /// Likewise for the frames on nets.
    pub(crate) overheard: Option<Vec<Vec<u8>>>,
}

impl World {
    /// Every node that exists at first starts at time 0, on an empty disk and with no links. `tree` is the one that `init` makes.
    /// Divisions and posts have `upper_cap_kib` as their cap on telemetry. The incident's keys come from `key_seed`.
    pub(crate) fn new(
        tree: Tree,
        chart: Chart,
        settings: Settings,
        upper_cap_kib: u32,
        key_seed: u64,
        seed: u64,
    ) -> Result<Self, Error> {
        let authority = Authority::from_seed(generator(key_seed, "authority", 0).random());
        let seating = Seating::new(&chart);
        let (mut incident, mut ids) = (Incident::new(tree, settings, &authority)?, Ids::new(&chart));
        if let Some(deputy) = chart.deputy() {
            incident = incident.founded_with_deputy(&authority);
            ids.learn(incident.tree.deputy_id(), deputy);
        }
        for slot in chart.repeaters() {
            let address = Some(crate::address(slot).socket().to_string());
            let (with_repeater, credentials) = incident.founded_with_repeater(&authority, &chart.name(slot), address);
            ids.learn(credentials.node, slot);
            incident = with_repeater;
        }
        let mut upper_incident = incident.clone();
        upper_incident.settings.telemetry_cap_kib = upper_cap_kib;
        let shard = |nodes: &Vec<NodeId>| Shard::new(nodes.iter().map(|&id| Station::new(id, seed)).collect(), seed);
        let mut world = Self {
            provision: Provision {
                incident: incident.into(),
                upper_incident: upper_incident.into(),
                authority,
                ids,
                chart: chart.clone(),
                retrees: false,
                keys_up_for_each_frame: false,
            },
            shards: seating.shards.iter().map(shard).collect(),
            air: Air::new(seed),
            nets: None,
            now: 0,
            window: if seating.shards.len() == 1 { WINDOW_MAX } else { SHARED_WINDOW_MAX },
            seating,
            captured: None,
            overheard: None,
        };
        let first = chart.stations().filter(|&node| chart.exists(node));
        first.for_each(|node| world.schedule(0, node, Event::Start(StartDisk::Kept)));
        Ok(world)
    }

    /// Before the first window.
    pub(crate) fn seed_links(&mut self, seed: u64) {
        self.air = Air::new(seed);
        self.shards.iter_mut().for_each(|shard| shard.air = Air::new(seed));
    }

    /// Before the first window.
    pub(crate) fn add_nets(&mut self, nets: Nets, seed: u64) {
        self.provision.keys_up_for_each_frame = nets.conditions.modem == echelon_radio::Modem::MeshCore;
        let nets = self.nets.insert(NetAir::new(nets, seed));
        self.window = self.window.min(nets.delay()).max(WINDOW_MIN);
    }

    pub(crate) fn incident(&self) -> &Arc<Incident> {
        &self.provision.incident
    }

    /// As the run began. The world knows every node by its slot in this.
    pub(crate) fn chart(&self) -> &Chart {
        &self.provision.chart
    }

    pub(crate) fn authority(&self) -> &Authority {
        &self.provision.authority
    }

    /// All that came before this time has happened.
    pub(crate) fn now(&self) -> Micros {
        self.now
    }

    /// The end of the next window. It begins with the first thing that happens, inside the world or at `outside`.
    pub(crate) fn window_end(&self, outside: Micros) -> Micros {
        let first = self
            .shards
            .iter()
            .map(Shard::next_event)
            .chain(self.nets.as_ref().map(NetAir::next_event))
            .fold(outside, Micros::min);
        first.max(self.now).saturating_add(self.window)
    }

    /// `at` must be inside the next window, and not before an earlier action's time.
    pub(crate) fn apply(&mut self, at: Micros, action: Action) {
        let (node, event) = match action {
            Action::Call { id, node, request } => (node, Event::Call(id, Box::new(request))),
            Action::Kill { node } => (node, Event::Kill),
            Action::Start { node, disk } => (node, Event::Start(disk)),
            Action::Snapshot { node, snapshot } => (node, Event::Snapshot(snapshot)),
            Action::Pause { node } => (node, Event::Pause),
            Action::Resume { node } => (node, Event::Resume),
            Action::DiskFull { node, full } => (node, Event::DiskFull(full)),
            Action::DiskUnreadable { node, share } => (node, Event::DiskUnreadable(share)),
            Action::NewKey { node, key } => {
                let credentials = Credentials::from_text(&key).expect("a post gave out a damaged key");
                self.provision.ids.learn(credentials.node, node);
                (node, Event::NewKey(Box::new(credentials)))
            }
            Action::Link { ends, state } => {
                if let Some(state) = state {
                    let quickest_ms = state.conditions.delay_ms + (HEADER_BYTES * 8) as f64 / state.conditions.kbps;
                    self.window = self.window.min((quickest_ms * 1e3) as Micros).max(WINDOW_MIN);
                }
                let air = match self.seating.common_shard(ends.lower, ends.upper) {
                    Some(shard) => &mut self.shards[shard].air,
                    None => &mut self.air,
                };
                return air.changes.push_back((at, ends, state));
            }
            Action::Tune { radio, tuning } => {
                return self
                    .nets
                    .as_mut()
                    .expect("only a world with nets has radios on them")
                    .retunings
                    .push_back((at, radio, tuning));
            }
            Action::Tree(TreeAction::Steal { node }) => (node, Event::Steal),
            Action::Tree(TreeAction::CallStolen { id, node, request }) => {
                (node, Event::ForThief(Box::new(Event::Call(id, Box::new(request)))))
            }
            Action::Phase(Phase::Check) => return self.window = self.window.min(CHECK_WINDOW_MAX),
            Action::Clock { node, offset_s } => (node, Event::Clock(offset_s)),
            Action::Phase(_) => return,
        };
        self.schedule(at, node, event);
    }

    pub(crate) fn schedule(&mut self, at: Micros, node: NodeId, event: Event) {
        let Seat { shard, place } = self.seating.seat(node);
        self.shards[shard as usize].schedule(at, place, event);
    }

    /// Runs the next window, up to `end` at most as [`window_end`](Self::window_end) gave it.
    pub(crate) fn step(&mut self, end: Micros) -> Result<(), Error> {
        let is_capturing = self.captured.is_some();
        let run = |shard: &mut Shard| {
            shard.run(end, &self.provision);
            let captured = shard.effects.sent.iter().take_while(|_| is_capturing).map(Datagram::from).collect();
            shard.carry(end, &self.seating);
            captured
        };
        let captured: Vec<Vec<Datagram>> = self.shards.par_iter_mut().with_max_len(1).map(run).collect();
        if let Some(failure) = self.shards.iter_mut().find_map(|shard| shard.failure.take()) {
            return Err(failure);
        }
        if let Some(all) = &mut self.captured {
            all.extend(captured.into_iter().flatten());
        }
        self.now = end;

        self.shards.iter_mut().for_each(|shard| self.air.sent.append(&mut shard.effects.sent));
        if let Some(nets) = &mut self.nets {
            let sent = Vec::from_iter(self.shards.iter_mut().flat_map(|shard| shard.effects.frames.drain(..)));
            self.overheard.iter_mut().for_each(|all| all.extend(sent.iter().map(|frame| frame.bytes.clone())));
            for NetFrame { at, node, role, bytes } in nets.carry(sent, end) {
                self.schedule(at.max(end), node, Event::Frame(role, bytes));
            }
        }
        self.air.carry(end);
        for Packet { at, from, to, bytes, .. } in std::mem::take(&mut self.air.arrivals) {
            self.schedule(at.max(end), to, Event::Datagram { from, bytes });
        }
        Ok(())
    }

    /// The calls that have ended since this was last asked, in time order.
    pub(crate) fn take_outcomes(&mut self) -> Vec<(Micros, CallId, Outcome)> {
        let mut outcomes: Vec<_> = self.shards.iter_mut().flat_map(|shard| shard.effects.outcomes.drain(..)).collect();
        outcomes.sort_by_cached_key(|&(at, ..)| at);
        outcomes
    }

    /// For each node, the air bytes so far up and down the links of which it is the lower end.
    pub(crate) fn air_bytes(&self) -> Vec<[u64; 2]> {
        let mut totals = vec![[0; 2]; self.chart().station_count() as usize];
        let airs = self.shards.iter().map(|shard| &shard.air).chain([&self.air]);
        for (lower, [up, down]) in airs.flat_map(Air::air_bytes) {
            let total = &mut totals[lower.0 as usize];
            *total = [total[0] + up, total[1] + down];
        }
        totals
    }

    /// Frees the shards side by side: one thread would take a minute over a large incident.
    pub(crate) fn dismantle(self) {
        self.shards.into_par_iter().for_each(drop);
    }

    pub(crate) fn set_disk(&mut self, node: NodeId, pages: Pages) {
        let Seat { shard, place } = self.seating.seat(node);
        self.shards[shard as usize].stations[place as usize].disk = SharedDisk::new(pages);
    }

    pub(crate) fn disk(&self, node: NodeId) -> Pages {
        let Seat { shard, place } = self.seating.seat(node);
        self.shards[shard as usize].stations[place as usize].disk.copy()
    }
}
