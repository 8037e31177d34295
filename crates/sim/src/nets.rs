//! The nets of a world.

use std::collections::VecDeque;

use echelon_incident::NodeId;
use echelon_kiss::meshcore::Queue;
use echelon_radio::{Access, Medium, Modem, RadioId, Reception, Role, Tuning};
use echelon_scenario::{Micros, NetReading, Nets};
use rustc_hash::{FxHashMap, FxHashSet};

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
    /// What a daemon would keep for each modem that holds one frame.
    queues: FxHashMap<RadioId, Queue>,
    /// In time order.
    pub(crate) retunings: VecDeque<(Micros, RadioId, Tuning)>,
}

impl NetAir {
    pub(crate) fn new(nets: Nets, seed: u64) -> Self {
        let (tuned, queues, retunings) = Default::default();
        Self { medium: Medium::new(seed, nets.conditions), nets, tuned, queues, retunings }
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
            match self.nets.conditions.modem {
                _ if !self.tuned.contains(&radio) => {}
                Modem::Plain => _ = self.medium.send(at, radio, bytes, 0),
                Modem::MeshCore => {
                    self.queue(radio).push(at, bytes);
                    self.hand_over(at, radio);
                }
            }
        }
        self.retune_until(now);
        let frame = |Reception { at, to, bytes, .. }| NetFrame { at, node: NodeId(to.station), role: to.role, bytes };
        self.medium.receptions(now).map(frame).collect()
    }

    fn retune_until(&mut self, until: Micros) {
        while let Some((at, radio, tuning)) = self.retunings.pop_front_if(|&mut (at, ..)| at <= until) {
            self.refill_until(at);
            self.tuned.insert(radio);
            self.medium.tune(at, radio, tuning);
            // As the daemon sets its modems.
            self.medium.set_access(at, radio, Access { persistence: u8::MAX, slot: 0 });
        }
        self.refill_until(until);
    }

    fn queue(&mut self, radio: RadioId) -> &mut Queue {
        self.queues.entry(radio).or_insert_with(|| Queue::new(self.nets.told().kbps))
    }

    fn hand_over(&mut self, now: Micros, radio: RadioId) {
        if let Some(bytes) = self.queue(radio).pop(now) {
            _ = self.medium.send(now, radio, bytes, 0);
        }
    }

    /// Gives each modem that holds one frame its next as soon as it is empty.
    fn refill_until(&mut self, until: Micros) {
        let mut is_running = self.nets.conditions.modem == Modem::MeshCore;
        while is_running {
            let now = self.next_event().saturating_add(1).min(until);
            for radio in self.medium.emptied(now) {
                self.queue(radio).note_sent();
                self.hand_over(now, radio);
            }
            is_running = now < until;
        }
    }

    pub(crate) fn reading(&mut self, now: Micros, node: NodeId) -> NetReading {
        NetReading::take(&mut self.medium, now, node)
    }
}
