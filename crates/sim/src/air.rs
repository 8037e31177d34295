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
    /// Of the link's air bytes, those from before `lower` last changed.
    settled: [u64; 2],
}

impl Channel {
    /// Up and down, since `lower` last changed.
    fn air_bytes(&self) -> [u64; 2] {
        let [up, down] = self.all_air_bytes();
        [up - self.settled[0], down - self.settled[1]]
    }

    fn all_air_bytes(&self) -> [u64; 2] {
        [Direction::Up, Direction::Down].map(|direction| self.link.air_bytes(direction))
    }
}

pub(crate) struct Air {
    seed: u64,
    channels: FxHashMap<(NodeId, NodeId), Channel>,
    /// The air bytes of each node that is no longer the lower end of a link.
    settled: Vec<(NodeId, [u64; 2])>,
    /// In time order.
    pub(crate) changes: VecDeque<(Micros, LinkEnds, Option<LinkState>)>,
    /// In this window, in any order.
    pub(crate) sent: Vec<Packet>,
    pub(crate) arrivals: Vec<Packet>,
}

impl Air {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            seed,
            channels: FxHashMap::default(),
            settled: Vec::new(),
            changes: VecDeque::new(),
            sent: Vec::new(),
            arrivals: Vec::new(),
        }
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
            Channel { lower, state, link: Link::new(seed), settled: [0; 2] }
        });
        // After a ring has changed, the other end may be the one that dials.
        if channel.lower != lower {
            self.settled.push((channel.lower, channel.air_bytes()));
            channel.settled = channel.all_air_bytes();
        }
        (channel.lower, channel.state) = (lower, state);
        if let Some(state) = state {
            channel.link.set_cut(Direction::Up, state.cut_up);
            channel.link.set_cut(Direction::Down, state.cut_down);
        }
    }

    fn send(&mut self, Packet { at, from, to, dialled, bytes }: Packet) {
        let Some(Channel { lower, state: Some(state), link, .. }) = self.channels.get_mut(&pair(from, to)) else {
            return;
        };
        let direction = match (from == *lower, dialled) {
            (true, _) => Direction::Up,
            (false, true) if !state.either_dials && !echelon_link::is_summons(&bytes) => return,
            (false, _) => Direction::Down,
        };
        let arrivals = link.send(&state.conditions, direction, at, bytes).into_iter().flatten();
        self.arrivals.extend(arrivals.map(|Arrival { at, bytes }| Packet { at, from, to, dialled, bytes }));
    }

    /// For each time that a node has been a link's lower end: that node, and the air bytes up and down meanwhile.
    pub(crate) fn air_bytes(&self) -> impl Iterator<Item = (NodeId, [u64; 2])> {
        self.channels.values().map(|channel| (channel.lower, channel.air_bytes())).chain(self.settled.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_stay_with_the_end_that_dialled_when_they_were_sent() {
        let (mut air, one, other) = (Air::new(1), NodeId(1), NodeId(2));
        let state = LinkState::whole(Default::default());
        let mut dial = |from, to, len| {
            air.change(LinkEnds { lower: from, upper: to }, Some(state));
            air.send(Packet { at: 0, from, to, dialled: true, bytes: vec![0; len] });
            [one, other].map(|node| air.air_bytes().filter(|row| row.0 == node).map(|(_, [up, _])| up).sum::<u64>())
        };
        let [first, none] = dial(one, other, 100);
        assert!(first >= 100 && none == 0);
        assert_eq!(dial(other, one, 110), [first, first + 10]);
        assert_eq!(dial(one, other, 100), [2 * first, first + 10]);
    }
}
