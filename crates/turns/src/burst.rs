//! A caller's frames that have yet to go to the radio.
//!
//! They go a few at a time. A radio can't give a frame back, so an order would wait for all that it holds, and a small modem drops what it has no room for.

use std::collections::VecDeque;

use crate::frame::Part;
use crate::load::Packed;
use crate::timing::{RADIO_HEADER_BYTES, Timing};

/// Our own header, at most.
const HEADER_BYTES: usize = 10;
/// Any modem queues 1,500 bytes. The last of a burst leave room in that for the call and its acknowledgments.
const HANDFUL_BYTES_MAX: usize = 1_400;
const LAST_BYTES_MAX: usize = 900;
/// A handful is long enough for its key-up to cost little.
const KEY_UPS_IN_HANDFUL: i64 = 20;

#[derive(Default)]
pub(crate) struct Burst {
    frames: VecDeque<Packed>,
    /// Whether an order cut the last long one short. The next then goes whole, or none ever might.
    was_cut: bool,
}

fn air_bytes(frame: &Packed) -> usize {
    RADIO_HEADER_BYTES + HEADER_BYTES + frame.iter().map(|(letter, part)| letter.length(*part)).sum::<usize>()
}

fn handful_bytes(timing: &Timing) -> usize {
    let frames = (KEY_UPS_IN_HANDFUL * timing.key_up / timing.air(timing.frame_bytes)).max(2);
    (frames as usize * (timing.frame_bytes + RADIO_HEADER_BYTES + HEADER_BYTES)).min(HANDFUL_BYTES_MAX)
}

impl Burst {
    pub fn is_under_way(&self) -> bool {
        !self.frames.is_empty()
    }

    pub fn may_be_cut(&self) -> bool {
        !(self.is_under_way() && self.was_cut)
    }

    /// The parts of long letters that have yet to go.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.frames.iter().flatten().filter_map(|&(_, part)| part)
    }

    pub fn cut(&mut self) {
        self.was_cut |= self.is_under_way();
        self.frames = VecDeque::new();
    }

    /// Whether all that is left goes at once, with so many bytes more.
    pub fn ends_with(&self, timing: &Timing, bytes: usize, is_order: bool) -> bool {
        let most = if is_order { HANDFUL_BYTES_MAX } else { handful_bytes(timing).min(LAST_BYTES_MAX) };
        self.frames.iter().map(air_bytes).sum::<usize>() + bytes <= most
    }

    /// Adds these, and returns the frames that go now.
    pub fn next(
        &mut self,
        timing: &Timing,
        added: impl Iterator<Item = Packed>,
        is_last: bool,
        is_order: bool,
    ) -> Vec<Packed> {
        self.was_cut &= !(is_last && self.is_under_way());
        self.frames.extend(added);
        if is_last {
            return std::mem::take(&mut self.frames).into();
        }
        let sums = self.frames.iter().scan(0, |sum, frame| {
            *sum += air_bytes(frame);
            Some(*sum)
        });
        let most = if is_order { HANDFUL_BYTES_MAX } else { handful_bytes(timing) };
        let count = sums.take_while(|&sum| sum <= most).count();
        // The last frame goes with the call.
        self.frames.drain(..count.min(self.frames.len() - 1)).collect()
    }
}
