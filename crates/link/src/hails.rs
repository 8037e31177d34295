//! A node that is looking for a way up hails many. A hail takes a sixth of a hello's air, and leaves no state at either end.

use std::collections::VecDeque;

use echelon_incident::NodeId;

use crate::endpoint::Transmit;
use crate::packet::Packet;
use crate::{MILLISECOND, Time};

/// So many take the air of one frame. They go together, and the radio's queue has drained before the next.
const BUNCH: usize = 8;
const BUNCH_PERIOD: Time = 200 * MILLISECOND;
/// A new list comes each second, so a long one goes in larger bunches.
const BUNCHES_MAX: usize = 5;

/// How far a node reaches.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reach {
    /// The highest unit that it reaches, or else itself.
    pub root: NodeId,
    /// The units that it needs and doesn't reach, besides any that are higher than that.
    pub gaps: Vec<NodeId>,
}

impl Reach {
    /// A division, a strike team and a crew.
    pub const GAPS_MAX: usize = 3;

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let (numbers, []) = bytes.as_chunks() else { return None };
        let mut nodes = numbers.iter().map(|&number| NodeId(u32::from_be_bytes(number)));
        Some(Self { root: nodes.next()?, gaps: nodes.collect() }).filter(|reach| reach.gaps.len() <= Self::GAPS_MAX)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        [self.root].iter().chain(&self.gaps).flat_map(|node| node.0.to_be_bytes()).collect()
    }
}

#[derive(Default)]
pub(crate) struct Hails {
    /// Those that have yet to go: when, and to which crew.
    waiting: VecDeque<(Time, NodeId)>,
    packet: Vec<u8>,
}

impl Hails {
    pub(crate) fn new(now: Time, crews: &[NodeId], packet: &Packet) -> Self {
        let bunch = BUNCH.max(crews.len().div_ceil(BUNCHES_MAX));
        let at = |index: usize| now + (index / bunch) as Time * BUNCH_PERIOD;
        let waiting = crews.iter().enumerate().map(|(index, &crew)| (at(index), crew)).collect();
        Self { waiting, packet: packet.to_bytes() }
    }

    pub(crate) fn due(&self) -> Option<Time> {
        self.waiting.front().map(|&(at, _)| at)
    }

    pub(crate) fn poll(&mut self, now: Time) -> Option<Transmit> {
        let (_, peer) = self.waiting.pop_front_if(|&mut (at, _)| at <= now)?;
        Some(Transmit { peer, heard_at: None, bytes: self.packet.clone() })
    }
}
