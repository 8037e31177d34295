//! The nets of a world.

use std::collections::VecDeque;

use echelon_incident::NodeId;
use echelon_radio::{Access, Medium, RadioId, Reception, Role, Tuning};
use echelon_scenario::{Micros, NetReading, Nets};
use rustc_hash::FxHashSet;

/// A frame as a node gives it to one of its radios, or gets it from one.
pub(crate) struct NetFrame {
    pub(crate) at: Micros,
    pub(crate) node: NodeId,
    pub(crate) role: Role,
    pub(crate) bytes: Vec<u8>,
}

pub(crate) struct NetAir {
    nets: Nets,
    medium: Medium,
    /// The others are on no net, as the standby radio of a unit with no sibling is.
    tuned: FxHashSet<RadioId>,
    /// In time order.
    pub(crate) retunings: VecDeque<(Micros, RadioId, Tuning)>,
}

impl NetAir {
    pub(crate) fn new(nets: Nets, seed: u64) -> Self {
        let (tuned, retunings) = Default::default();
        Self { medium: Medium::new(seed, nets.conditions), nets, tuned, retunings }
    }

    /// A frame's fate is known only at its end, so no window may be longer than this.
    pub(crate) fn delay(&self) -> Micros {
        (self.nets.conditions.pair.delay_ms * 1e3) as Micros
    }

    pub(crate) fn next_event(&self) -> Micros {
        self.medium.next_event().unwrap_or(Micros::MAX)
    }

    /// Sends a window's frames, which may be in any order. Gives the arrivals of those that have ended by `now`, its end.
    pub(crate) fn carry(&mut self, mut sent: Vec<NetFrame>, now: Micros) -> Vec<NetFrame> {
        sent.sort_by_key(|frame| frame.at);
        for NetFrame { at, node, role, bytes } in sent {
            self.retune_until(at);
            let radio = RadioId { station: node.0, role };
            if self.tuned.contains(&radio) {
                _ = self.medium.send(at, radio, bytes, 0);
            }
        }
        self.retune_until(now);
        let frame = |Reception { at, to, bytes, .. }| NetFrame { at, node: NodeId(to.station), role: to.role, bytes };
        self.medium.receptions(now).map(frame).collect()
    }

    fn retune_until(&mut self, until: Micros) {
        while let Some((at, radio, tuning)) = self.retunings.pop_front_if(|&mut (at, ..)| at <= until) {
            self.tuned.insert(radio);
            self.medium.tune(at, radio, tuning);
            // As the daemon sets its modems.
            self.medium.set_access(at, radio, Access { persistence: u8::MAX, slot: 0 });
        }
    }

    pub(crate) fn reading(&mut self, now: Micros, node: NodeId) -> NetReading {
        NetReading::take(&mut self.medium, now, node)
    }
}
