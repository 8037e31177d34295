//! The nets of a world, and the way that its nodes use them.
//!
//! A node has no protocol for a net yet. So each of its datagrams goes as one frame, by carrier sense alone, and only its addressee
//! takes it. That is what IP over a packet radio does.

use std::collections::VecDeque;

use echelon_incident::NodeId;
use echelon_radio::{Medium, RadioId, Reception, Role, Tuning};
use echelon_scenario::{Chart, Micros, NetReading, Nets};
use rustc_hash::FxHashMap;

use crate::air::Packet;

pub(crate) struct NetAir {
    nets: Nets,
    medium: Medium,
    /// The head of each radio's net.
    heads: FxHashMap<RadioId, u32>,
    /// In time order.
    pub(crate) retunings: VecDeque<(Micros, RadioId, Tuning)>,
    /// In this window, in any order.
    pub(crate) sent: Vec<Packet>,
}

impl NetAir {
    pub(crate) fn new(nets: Nets, seed: u64) -> Self {
        let (heads, retunings, sent) = Default::default();
        Self { medium: Medium::new(seed, nets.conditions), nets, heads, retunings, sent }
    }

    /// A frame's fate is known only at its end, so no window may be longer than this.
    pub(crate) fn delay(&self) -> Micros {
        (self.nets.conditions.pair.delay_ms * 1e3) as Micros
    }

    pub(crate) fn next_event(&self) -> Micros {
        self.medium.next_event().unwrap_or(Micros::MAX)
    }

    pub(crate) fn carries(&self, tree: &Chart, packet: &Packet) -> bool {
        let lowest = packet.from.max(packet.to);
        lowest.0 < tree.node_count() && self.nets.carries(tree.tier(lowest))
    }

    /// Sends what is in `sent`, and gives the arrivals of the frames that have ended by `now`, the end of the window.
    pub(crate) fn carry(&mut self, now: Micros) -> Vec<Packet> {
        let mut sent = std::mem::take(&mut self.sent);
        sent.sort_by_key(|packet| packet.at);
        for Packet { at, from, to, bytes, .. } in sent {
            self.retune_until(at);
            if let Some(radio) = self.radio_towards(from, to) {
                _ = self.medium.send(at, radio, bytes, to.0);
            }
        }
        self.retune_until(now);
        let taken = self.medium.receptions(now).filter(|reception| reception.to.station == reception.label);
        let packet = |Reception { at, from, to, bytes, .. }| Packet {
            at,
            from: NodeId(from.station),
            to: NodeId(to.station),
            dialled: false,
            bytes,
        };
        taken.map(packet).collect()
    }

    fn retune_until(&mut self, until: Micros) {
        while let Some((at, radio, tuning)) = self.retunings.pop_front_if(|&mut (at, ..)| at <= until) {
            self.heads.insert(radio, tuning.net);
            self.medium.tune(at, radio, tuning);
        }
    }

    /// The sender's radio on a net on which a path may join the two.
    fn radio_towards(&self, from: NodeId, to: NodeId) -> Option<RadioId> {
        let [senders, receivers] = [from, to].map(|node| Role::ALL.map(|role| RadioId { station: node.0, role }));
        senders.into_iter().find(|sender| {
            let is_joined = |to: &RadioId| to.role != sender.role && self.heads.get(to) == self.heads.get(sender);
            self.heads.contains_key(sender) && receivers.iter().any(is_joined)
        })
    }

    pub(crate) fn reading(&mut self, now: Micros, node: NodeId) -> NetReading {
        NetReading::take(&mut self.medium, now, node)
    }
}
