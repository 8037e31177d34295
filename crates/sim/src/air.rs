//! The radio links within one shard, or those between shards. Both directions of a link are in one place, as they
//! may share its air time.

use std::collections::VecDeque;

use echelon_incident::NodeId;
use echelon_radio::{Arrival, Direction, Link};
use echelon_scenario::{LinkEnds, LinkState, Micros, generator};
use rand::Rng;
use rustc_hash::FxHashMap;

pub(crate) struct Packet {
    /// When it was sent, and once it has crossed its link, when it arrives.
    pub(crate) at: Micros,
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
    /// Sent to a configured address, which the upper end of a link may use for a summons alone.
    pub(crate) dialled: bool,
    pub(crate) bytes: Vec<u8>,
}

/// The same for both directions.
fn pair(one: NodeId, other: NodeId) -> (NodeId, NodeId) {
    (one.max(other), one.min(other))
}

/// It is kept when its link is gone, for its count of bytes.
struct Channel {
    lower: NodeId,
    state: Option<LinkState>,
    link: Link,
}

pub(crate) struct Air {
    seed: u64,
    channels: FxHashMap<(NodeId, NodeId), Channel>,
    /// In time order.
    pub(crate) changes: VecDeque<(Micros, LinkEnds, Option<LinkState>)>,
    /// In this window, in any order.
    pub(crate) sent: Vec<Packet>,
    pub(crate) arrivals: Vec<Packet>,
}

impl Air {
    pub(crate) fn new(seed: u64) -> Self {
        Self { seed, channels: FxHashMap::default(), changes: VecDeque::new(), sent: Vec::new(), arrivals: Vec::new() }
    }

    /// Turns `sent` into `arrivals`, and makes the changes up to `now`, the end of the window.
    pub(crate) fn carry(&mut self, now: Micros) {
        let mut sent = std::mem::take(&mut self.sent);
        sent.sort_by_key(|packet| packet.at);
        for packet in sent.drain(..) {
            self.change_until(packet.at);
            self.send(packet);
        }
        self.change_until(now);
        self.sent = sent;
    }

    fn change_until(&mut self, until: Micros) {
        while let Some((_, ends, state)) = self.changes.pop_front_if(|&mut (at, ..)| at <= until) {
            self.change(ends, state);
        }
    }

    fn change(&mut self, LinkEnds { lower, upper }: LinkEnds, state: Option<LinkState>) {
        let channel = self.channels.entry(pair(lower, upper)).or_insert_with(|| {
            let seed = generator(self.seed, "link", u64::from(lower.0) << 32 | u64::from(upper.0)).random();
            Channel { lower, state, link: Link::new(seed) }
        });
        // After a ring has changed, the other end may be the one that dials.
        (channel.lower, channel.state) = (lower, state);
        if let Some(state) = state {
            channel.link.set_cut(Direction::Up, state.cut_up);
            channel.link.set_cut(Direction::Down, state.cut_down);
        }
    }

    fn send(&mut self, Packet { at, from, to, dialled, bytes }: Packet) {
        let Some(Channel { lower, state: Some(state), link }) = self.channels.get_mut(&pair(from, to)) else { return };
        let direction = match (from == *lower, dialled) {
            (true, _) => Direction::Up,
            (false, true) if !echelon_link::is_summons(&bytes) => return,
            (false, _) => Direction::Down,
        };
        let arrivals = link.send(&state.conditions, direction, at, bytes).into_iter().flatten();
        self.arrivals.extend(arrivals.map(|Arrival { at, bytes }| Packet { at, from, to, dialled, bytes }));
    }

    /// For each link: its lower end, and the air bytes so far up and down.
    pub(crate) fn air_bytes(&self) -> impl Iterator<Item = (NodeId, [u64; 2])> {
        let both = |link: &Link| [Direction::Up, Direction::Down].map(|direction| link.air_bytes(direction));
        self.channels.values().map(move |channel| (channel.lower, both(&channel.link)))
    }
}
