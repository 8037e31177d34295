//! Passes faults of equipment towards each command post, for `health`. That is up the tree, and down it to the post that is not its root.
//!
//! They are only [told](super::told). So a fault ends by itself, and a node with none on its side sends nothing.

use echelon_crdt::Time;
use echelon_incident::{NodeId, Topology};

use super::told::Told;
use super::{Class, Key, Peer, Peers};
use crate::wire::{Faults, Item};

impl Told<Faults> {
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
        for (_, peer) in self.iter().filter(|&(&id, peer)| Some(id) != other && peer.is_on_tree()) {
            peer.exchange.iter().flat_map(|with| &with.faults).for_each(|told| all.add_all(&told.theirs.1));
        }
        all
    }

    pub fn receive_faults(&mut self, from: NodeId, version: u32, faults: Faults) {
        let Some(link) = self.exchange_mut(from).map(|with| with.faults.get_or_insert_default()) else { return };
        link.hear(version, faults);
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
            if exchange.faults.get_or_insert_default().revise(now, faults.runs(), faults) {
                self.queue(id, Class::Roster, Key::Faults);
            }
        }
    }
}
