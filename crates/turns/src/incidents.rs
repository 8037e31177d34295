//! Two incidents may be in range of each other on one channel, and their nodes have the same ids. So each frame has its incident's
//! *mark*. A neighbour's callers share the channel as any others do, and nothing else of its frames is used.

use std::collections::VecDeque;

use echelon_incident::NodeId;

use crate::frame::Frame;

pub type Mark = u16;

/// A mark that comes again within so many strange ones is a neighbour's, and not damage.
const STRANGE_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Incidents {
    pub ours: Mark,
    strange: VecDeque<Mark>,
}

impl Incidents {
    /// With whether the frame is of our own incident.
    pub fn read(&mut self, bytes: &[u8]) -> Option<(Frame, bool)> {
        let (mark, frame) = (Frame::mark(bytes)?, Frame::parse(bytes)?);
        if mark == self.ours {
            return Some((frame, true));
        }
        let is_known = self.strange.contains(&mark);
        self.strange.truncate(STRANGE_MAX - 1);
        self.strange.push_front(mark);
        // A caller's name is twice its net's id. Moving a neighbour's by the difference of the marks gives both incidents the same ring of names.
        let shift = u32::from(mark.wrapping_sub(self.ours)) << (Mark::BITS - 1);
        let mut frame = Frame { net: NodeId(frame.net.0.wrapping_add(shift)), ..frame };
        frame.call.iter_mut().flat_map(|call| &mut call.next).for_each(|next| next.0 = next.0.wrapping_add(shift << 1));
        is_known.then_some((frame, false))
    }
}
