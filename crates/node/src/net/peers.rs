//! All of a node's neighbours, and the questions that are asked of them together.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use echelon_incident::NodeId;

use super::{Exchange, Peer};
use crate::sync::Key;

#[derive(Default)]
pub struct Peers(BTreeMap<NodeId, Peer>);

impl Peers {
    /// `None` unless there is a session with it.
    pub fn exchange_mut(&mut self, id: NodeId) -> Option<&mut Exchange> {
        self.0.get_mut(&id)?.exchange.as_deref_mut()
    }

    pub fn exchanges_mut(&mut self) -> impl Iterator<Item = &mut Exchange> {
        self.0.values_mut().filter_map(|peer| peer.exchange.as_deref_mut())
    }

    /// Whether any neighbour has yet to acknowledge this record.
    pub fn is_pending(&self, key: Key) -> bool {
        self.0.values().filter_map(|peer| peer.exchange.as_deref()).any(|exchange| exchange.is_pending(key))
    }

    pub fn live_upstreams(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.0.iter().filter(|(_, peer)| peer.is_upstream && peer.is_alive).map(|(&id, peer)| (id, peer))
    }
}

impl Deref for Peers {
    type Target = BTreeMap<NodeId, Peer>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Peers {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
