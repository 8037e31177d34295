//! All the stations and links of an incident, stepped through time in windows.
//!
//! In each window the shards, side by side, run their nodes and carry the packets of the window before over their
//! links. The quickest packet takes at least two windows to cross a link, so it is never late for that. Between windows
//! one thread hands packets on, in the order of the shards. The number of shards depends on the tree alone, so the
//! number of threads changes nothing.

use std::sync::Arc;

use echelon_incident::{Authority, Incident, NodeId, Settings, Tree};
use echelon_radio::HEADER_BYTES;
use echelon_scenario::{Action, CallId, MILLISECOND, Micros, Outcome, StartDisk, generator};
use rand::Rng;
use rayon::prelude::*;

use crate::Error;
use crate::air::{Packet, pair};
use crate::disk::Pages;
use crate::shard::Shard;
use crate::station::{Event, Provision, Station};

/// Clients act on a reply only once its window is over, so this bounds how long a poll is off the line.
const WINDOW_MAX: Micros = 10 * MILLISECOND;
/// A packet on a link that is quicker than two of these may arrive late, at the end of the second.
const WINDOW_MIN: Micros = MILLISECOND / 2;
/// Below this, a window holds less work than it costs to share out.
const PARALLEL_NODES_MIN: u32 = 500;
const NODES_PER_SHARD_MIN: u32 = 32;
const SHARDS_MAX: u32 = 256;

/// A datagram as its node sent it, whatever then became of it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Datagram {
    pub at: Micros,
    pub from: NodeId,
    pub to: NodeId,
    pub bytes: Vec<u8>,
}

pub(crate) struct World {
    provision: Provision,
    /// Nodes are dealt out in turn, which spreads the busy upper tiers.
    shards: Vec<Shard>,
    now: Micros,
    window: Micros,
    /// Packets on their way from one shard to another.
    in_hand: Vec<Packet>,
    pub(crate) captured: Option<Vec<Datagram>>,
}

impl World {
    /// Every node starts at time 0, on an empty disk and with no links.
    pub(crate) fn new(tree: Tree, settings: Settings, seed: u64) -> Result<Self, Error> {
        let authority = Authority::from_seed(generator(seed, "authority", 0).random());
        let nodes = tree.node_count();
        let count = if nodes < PARALLEL_NODES_MIN { 1 } else { (nodes / NODES_PER_SHARD_MIN).min(SHARDS_MAX) };
        let stations =
            |first| (first..nodes).step_by(count as usize).map(|id| Station::new(NodeId(id), seed)).collect();
        let mut world = Self {
            provision: Provision { incident: Arc::new(Incident::new(tree, settings, &authority)?), authority },
            shards: (0..count).map(|first| Shard::new(stations(first), seed)).collect(),
            now: 0,
            window: WINDOW_MAX,
            in_hand: Vec::new(),
            captured: None,
        };
        world.incident().tree.nodes().for_each(|node| world.schedule(0, node, Event::Start(StartDisk::Empty)));
        Ok(world)
    }

    pub(crate) fn incident(&self) -> &Arc<Incident> {
        &self.provision.incident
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
        let first = self.shards.iter().map(Shard::next_event).fold(outside, Micros::min);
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
            Action::Link { ends, state } => {
                if let Some(state) = state {
                    let quickest_ms = state.conditions.delay_ms + (HEADER_BYTES * 8) as f64 / state.conditions.kbps;
                    self.window = self.window.min((quickest_ms * 1e3) as Micros / 2).max(WINDOW_MIN);
                }
                let (shard, _) = self.seat(pair(ends.lower, ends.upper).0);
                return self.shards[shard].air.changes.push_back((at, ends, state));
            }
            // A node is never told the wall clock, so there is none to set.
            Action::Clock { .. } | Action::Phase(_) => return,
        };
        self.schedule(at, node, event);
    }

    pub(crate) fn schedule(&mut self, at: Micros, node: NodeId, event: Event) {
        let (shard, station) = self.seat(node);
        self.shards[shard].schedule(at, station, event);
    }

    /// Runs the next window, up to `end` at most as [`window_end`](Self::window_end) gave it.
    pub(crate) fn step(&mut self, end: Micros) -> Result<(), Error> {
        self.shards.par_iter_mut().with_max_len(1).for_each(|shard| shard.run(self.now, end, &self.provision));
        if let Some(failure) = self.shards.iter_mut().find_map(|shard| shard.failure.take()) {
            return Err(failure);
        }
        self.now = end;

        let mut in_hand = std::mem::take(&mut self.in_hand);
        self.shards.iter_mut().for_each(|shard| in_hand.append(&mut shard.effects.sent));
        for packet in in_hand.drain(..) {
            if let Some(captured) = &mut self.captured {
                captured.push(Datagram {
                    at: packet.at,
                    from: packet.from,
                    to: packet.to,
                    bytes: packet.bytes.clone(),
                });
            }
            let (shard, _) = self.seat(pair(packet.from, packet.to).0);
            self.shards[shard].air.sent.push(packet);
        }
        self.shards.iter_mut().for_each(|shard| in_hand.append(&mut shard.air.arrivals));
        for Packet { at, from, to, bytes, .. } in in_hand.drain(..) {
            self.schedule(at.max(end), to, Event::Datagram { from, bytes });
        }
        self.in_hand = in_hand;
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
        let mut totals = vec![[0; 2]; self.incident().tree.node_count() as usize];
        for (lower, [up, down]) in self.shards.iter().flat_map(|shard| shard.air.air_bytes()) {
            let total = &mut totals[lower.0 as usize];
            *total = [total[0] + up, total[1] + down];
        }
        totals
    }

    pub(crate) fn disk(&self, node: NodeId) -> Pages {
        let (shard, station) = self.seat(node);
        self.shards[shard].stations[station].disk.copy()
    }

    /// A node's shard, and its place there.
    fn seat(&self, node: NodeId) -> (usize, usize) {
        (node.0 as usize % self.shards.len(), node.0 as usize / self.shards.len())
    }
}
