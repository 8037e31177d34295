//! Passes faults of equipment towards each command post, for `health`. That is up the tree, and down it to the post that is not its root.
//!
//! They are no record: nothing is saved or compared, and what a neighbour has told lasts only as long as one sends up through the other.
//! So a fault ends by itself, and a node with none on its side sends nothing.

use echelon_crdt::{MILLISECOND, SECOND, Time};
use echelon_incident::{NodeId, Topology};

use super::{Class, Key, Peer, Peers};
use crate::wire::{Faults, Item};

/// After a report a link rests for this long, and then some more for each run of nodes in it. That keeps it under about 10 B/s.
const REST: Time = 2 * SECOND;
const REST_PER_RUN: Time = 300 * MILLISECOND;

/// Each report has a version, as frames can pass each other.
#[derive(Default)]
pub struct FaultsOnLink {
    ours: (u32, Faults),
    theirs: (u32, Faults),
    rests_until: Time,
    /// Whether our last report may have left the link's queue unsent.
    pub(super) is_owed: bool,
}

impl Peer {
    fn is_on_tree(&self) -> bool {
        self.is_upstream || self.is_attached()
    }
}

impl FaultsOnLink {
    pub fn item(&self) -> Item {
        Item::Faults(self.ours.0, self.ours.1.clone())
    }
}

impl Peers {
    /// Those that this node's machine has found, and those that its side has told of.
    pub fn faults(&self) -> Faults {
        self.faults_apart_from(None)
    }

    fn faults_apart_from(&self, other: Option<NodeId>) -> Faults {
        let mut all = self.own_faults.clone();
        for (_, peer) in self.iter().filter(|&(&id, peer)| Some(id) != other && peer.is_alive && peer.is_on_tree()) {
            peer.exchange.iter().flat_map(|with| &with.faults).for_each(|told| all.add_all(&told.theirs.1));
        }
        all
    }

    pub fn receive_faults(&mut self, from: NodeId, version: u32, faults: Faults) {
        let Some(link) = self.exchange_mut(from).map(|with| with.faults.get_or_insert_default()) else { return };
        if link.theirs.0 < version {
            link.theirs = (version, faults);
        }
    }

    /// At every tick.
    pub fn report_faults(&mut self, now: Time, tree: &Topology, me: NodeId) {
        let posts = tree.posts();
        let leads_to_post = |peer: &Peer| peer.is_upstream || posts.iter().any(|post| peer.carries(NodeId(post)));
        let is_due =
            |peer: &Peer| leads_to_post(peer) || peer.exchange.as_ref().is_some_and(|with| with.faults.is_some());
        let due = self.iter().filter(|(_, peer)| peer.is_alive && is_due(peer));
        for (id, is_wanted) in Vec::from_iter(due.map(|(&id, peer)| (id, leads_to_post(peer)))) {
            // An echo would keep a fault alive.
            let faults =
                if is_wanted { self.faults_apart_from(Some(id)).as_told_by(tree, me) } else { Faults::default() };
            let Some(exchange) = self.exchange_mut(id) else { continue };
            if faults.is_empty() && exchange.faults.is_none() {
                continue;
            }
            let link = exchange.faults.get_or_insert_default();
            if (link.is_owed || faults != link.ours.1) && now >= link.rests_until {
                link.is_owed = false;
                link.rests_until = now + REST + REST_PER_RUN * faults.runs() as Time;
                link.ours = (link.ours.0 + 1, faults);
                self.queue(id, Class::Roster, Key::Faults);
            }
        }
    }
}
