//! How long things take on the air.

use echelon_incident::NetSettings;

use crate::frame::Frame;
use crate::{MILLISECOND, Time};

/// What a radio adds to each frame.
pub(crate) const RADIO_HEADER_BYTES: usize = 28;

/// The lengths of the turns that hold less than a full frame.
const SMALL_TURN_BYTES: [usize; 11] = [29, 40, 48, 60, 68, 82, 98, 112, 130, 150, 170];

/// How much a turn holds: one of those lengths, or from one to five full frames.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Size(pub u8);

impl Size {
    pub const BITS: u32 = 4;
    /// As a wish, it says that the station rests.
    pub const RESTING: Self = Self(0);
    pub const FRAME: Self = Self(SMALL_TURN_BYTES.len() as u8);
    pub const MAX: Self = Self((1 << Self::BITS) - 1);
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    byte_us: f64,
    pub key_up: Time,
    /// The dead air between two frames of one transmission. A modem that holds one frame keys up again for each. Turns are as long
    /// as with any other modem, so one net may have both kinds, and such a station puts less in its turn.
    pub between: Time,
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
            between: 0,
            delay: (net.delay_ms * 1e3) as Time,
            frame_bytes: (usize::from(net.mtu) - RADIO_HEADER_BYTES).min(Self::FRAME_BYTES_MAX),
        }
    }

    pub fn air(&self, frame_bytes: usize) -> Time {
        ((frame_bytes + RADIO_HEADER_BYTES) as f64 * self.byte_us).ceil() as Time
    }

    /// How long frames of these lengths take, if they are handed to the modem together.
    pub fn transmission(&self, lengths: impl Iterator<Item = usize>) -> Time {
        self.shared_key_up() + lengths.map(|bytes| self.between + self.air(bytes.max(Frame::BYTES_MIN))).sum::<Time>()
    }

    /// What a frame saves by following another at once.
    pub fn shared_key_up(&self) -> Time {
        self.key_up - self.between
    }

    /// How many bytes could have gone between two frames.
    pub fn between_bytes(&self) -> usize {
        (self.between as f64 / self.byte_us).ceil() as usize
    }

    /// How many frames a turn holds, and of what length.
    pub fn frames(&self, size: Size) -> (usize, usize) {
        match SMALL_TURN_BYTES.get(usize::from(size.0)) {
            Some(&bytes) => (1, bytes),
            None => (usize::from(size.0 - Size::FRAME.0) + 1, self.frame_bytes),
        }
    }

    /// The shortest turn for so many bytes of frames. It has room for a second copy if that is asked for, or costs little beside the key-up.
    pub fn size_for(&self, bytes: usize, goes_twice: bool) -> Size {
        let goes_twice = bytes <= self.frame_bytes && (goes_twice || 2 * self.air(bytes) < self.shared_key_up());
        let gaps = if goes_twice { 1 } else { bytes.saturating_sub(1) / self.frame_bytes };
        let bytes = if goes_twice { (2 * bytes + RADIO_HEADER_BYTES).min(2 * self.frame_bytes) } else { bytes };
        let bytes = bytes + gaps * self.between_bytes();
        let holds = |&size: &Size| self.frames(size).0 * self.frames(size).1 >= bytes;
        (0..Size::MAX.0).map(Size).find(holds).unwrap_or(Size::MAX)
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
