//! From a stream of bytes to frames, whatever else the stream has in it.
//!
//! Every delimiter is a fresh start, so a fault costs only the frame that it is in. KISS has no checksum. Half a frame
//! that a delimiter ends is therefore taken for a short one, and whoever reads its payload must refuse it.

use std::io::{self, Write};
use std::mem;
use std::ops::Add;

use slip_codec::{SlipDecoder, SlipError};

use crate::{DATA, DETECT, Frame, HARDWARE, KEY_UP, PERSISTENCE, SLOT_TIME, TAIL};

const DELIMITER: u8 = 0xC0;

/// How many frames were dropped, by cause.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Dropped {
    /// With a bad escape, with no start or no end, or a setting that is not one byte.
    pub garbled: u64,
    pub too_long: u64,
    /// For a port other than 0.
    pub other_port: u64,
    /// With a command that [`Frame`] doesn't have, such as full duplex.
    pub other_command: u64,
}

impl Dropped {
    pub fn total(self) -> u64 {
        self.garbled + self.too_long + self.other_port + self.other_command
    }
}

impl Add for Dropped {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            garbled: self.garbled + other.garbled,
            too_long: self.too_long + other.too_long,
            other_port: self.other_port + other.other_port,
            other_command: self.other_command + other.other_command,
        }
    }
}

/// Reads one connection. It gives the same frames and counts however the stream is split, and holds one frame at most.
#[derive(Debug)]
pub struct Decoder {
    slip: SlipDecoder,
    body: Body,
    /// Whether a delimiter has come. What is before the first may be the tail of a frame.
    is_in_step: bool,
    dropped: Dropped,
}

impl Decoder {
    /// A frame with more than `payload_max` bytes after its first is dropped.
    pub fn new(payload_max: usize) -> Self {
        let body = Body::new(payload_max.saturating_add(1));
        Self { slip: SlipDecoder::new(), body, is_in_step: false, dropped: Dropped::default() }
    }

    /// The frames that these bytes complete.
    pub fn feed(&mut self, bytes: &[u8]) -> Vec<Frame> {
        let mut frames = Vec::new();
        for piece in bytes.split_inclusive(|&byte| byte == DELIMITER) {
            self.body.is_begun |= piece != [DELIMITER];
            let unescaped = self.slip.decode(&mut &*piece, &mut self.body);
            self.body.is_garbled |= matches!(unescaped, Err(SlipError::FramingError));
            if piece.ends_with(&[DELIMITER]) {
                frames.extend(self.end_frame());
            }
        }
        frames
    }

    /// The counts since they were last taken.
    pub fn take_dropped(&mut self) -> Dropped {
        mem::take(&mut self.dropped)
    }

    /// For a connection that has ended: the counts not yet taken, with the half of a frame that it may have left.
    pub fn finish(self) -> Dropped {
        self.dropped + Dropped { garbled: self.body.is_begun.into(), ..Dropped::default() }
    }

    fn end_frame(&mut self) -> Option<Frame> {
        // After an escape that a delimiter cuts short, the library's decoder would skip the next frame too.
        self.slip = SlipDecoder::new();
        let next = Body::new(self.body.room);
        let (body, had_start) = (mem::replace(&mut self.body, next), mem::replace(&mut self.is_in_step, true));
        let count = match body.bytes[..] {
            _ if !body.is_begun => return None,
            _ if body.is_garbled || !had_start => &mut self.dropped.garbled,
            [first, ..] if first >> 4 != 0 => &mut self.dropped.other_port,
            _ if body.is_too_long => &mut self.dropped.too_long,
            [DATA, ref payload @ ..] => return Some(Frame::Data(payload.to_vec())),
            [PERSISTENCE, persistence] => return Some(Frame::Persistence(persistence)),
            [SLOT_TIME, units] => return Some(Frame::SlotTime(units)),
            [KEY_UP, units] => return Some(Frame::KeyUp(units)),
            [TAIL, units] => return Some(Frame::Tail(units)),
            [HARDWARE, ref bytes @ ..] => return Some(Frame::Hardware(bytes.to_vec())),
            [DETECT, byte] => return Some(Frame::Detect(byte)),
            [KEY_UP..=TAIL, ..] => &mut self.dropped.garbled,
            _ => &mut self.dropped.other_command,
        };
        *count += 1;
        None
    }
}

/// What has come since the last delimiter, unescaped.
#[derive(Debug, Default)]
struct Body {
    bytes: Vec<u8>,
    room: usize,
    is_begun: bool,
    is_garbled: bool,
    is_too_long: bool,
}

impl Body {
    fn new(room: usize) -> Self {
        Self { room, ..Self::default() }
    }
}

/// It never refuses a write, as the library's decoder would then take the rest of a long frame for a new one.
impl Write for Body {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.is_too_long |= bytes.len() > self.room - self.bytes.len();
        if !self.is_too_long {
            self.bytes.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
