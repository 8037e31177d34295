//! How long things take on the air.

use echelon_incident::NetSettings;

use crate::frame::Frame;
use crate::{MILLISECOND, Time};

/// What a radio adds to each frame.
const RADIO_HEADER_BYTES: usize = 28;

/// How much a turn holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Size {
    /// An acknowledgment and a receipt.
    Short,
    /// A few readings, or a mayday.
    Medium,
    Full,
    /// Several full frames.
    Long,
}

impl Size {
    pub(crate) const ALL: [Self; 4] = [Self::Short, Self::Medium, Self::Full, Self::Long];
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    byte_us: f64,
    pub key_up: Time,
    pub delay: Time,
    /// The longest frame, without the radio's header.
    pub frame_bytes: usize,
}

impl Timing {
    /// A longer frame would hold up an order.
    const FRAME_BYTES_MAX: usize = 300;

    pub fn new(net: &NetSettings) -> Self {
        Self {
            byte_us: 8_000.0 / net.kbps,
            key_up: (net.key_up_ms * 1e3) as Time,
            delay: (net.delay_ms * 1e3) as Time,
            frame_bytes: (usize::from(net.mtu) - RADIO_HEADER_BYTES).min(Self::FRAME_BYTES_MAX),
        }
    }

    pub fn air(&self, frame_bytes: usize) -> Time {
        ((frame_bytes + RADIO_HEADER_BYTES) as f64 * self.byte_us).ceil() as Time
    }

    /// How many frames a turn holds, and of what length.
    pub fn frames(&self, size: Size) -> (usize, usize) {
        match size {
            // The key-up would cost more than all that a small turn saves.
            Size::Medium if self.is_slow_to_key_up() => (1, self.frame_bytes),
            Size::Full if self.is_slow_to_key_up() => (2, self.frame_bytes),
            Size::Long if self.is_slow_to_key_up() => (6, self.frame_bytes),
            Size::Short => (1, 50),
            Size::Medium => (1, 120),
            Size::Full => (1, self.frame_bytes),
            Size::Long => (4, self.frame_bytes),
        }
    }

    fn is_slow_to_key_up(&self) -> bool {
        self.key_up > self.air(self.frame_bytes)
    }

    pub fn turn(&self, size: Size) -> Time {
        let (count, bytes) = self.frames(size);
        self.key_up + count as Time * self.air(bytes)
    }

    pub fn door(&self) -> Time {
        self.key_up + self.air(Frame::BYTES_MIN)
    }

    /// A wait that suits 20 kbps and a key-up of 10 ms, made to suit a slower radio.
    pub fn scaled(&self, wait: Time) -> Time {
        wait.max(wait / MILLISECOND * (self.key_up + self.air(self.frame_bytes) + self.delay) / 133)
    }

    /// The unit in which a frame says how long the channel is taken.
    pub fn step(&self) -> Time {
        self.scaled(10 * MILLISECOND)
    }
}
