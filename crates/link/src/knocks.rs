//! A device that is looking for a crew knocks at many. A knock takes a sixth of a hello's air, and leaves no state at either end.

use std::collections::VecDeque;

use echelon_incident::NodeId;

use crate::endpoint::Transmit;
use crate::packet::Packet;
use crate::{MILLISECOND, Time};

/// So many take the air of one frame. They go together, and the radio's queue has drained before the next.
const BUNCH: usize = 8;
const BUNCH_PERIOD: Time = 200 * MILLISECOND;

/// Those that have yet to go: when, to which crew, and with which root.
#[derive(Default)]
pub(crate) struct Knocks(VecDeque<(Time, NodeId, NodeId)>);

impl Knocks {
    pub(crate) fn new(now: Time, crews: &[NodeId], root: NodeId) -> Self {
        let at = |index: usize| now + (index / BUNCH) as Time * BUNCH_PERIOD;
        Self(crews.iter().enumerate().map(|(index, &crew)| (at(index), crew, root)).collect())
    }

    pub(crate) fn due(&self) -> Option<Time> {
        self.0.front().map(|&(at, ..)| at)
    }

    pub(crate) fn poll(&mut self, now: Time) -> Option<Transmit> {
        let (_, peer, root) = self.0.pop_front_if(|&mut (at, ..)| at <= now)?;
        Some(Transmit { peer, heard_at: None, bytes: Packet::Knock(root).to_bytes() })
    }
}
