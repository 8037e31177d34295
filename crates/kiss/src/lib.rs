//! KISS, as a node and its radio's modem speak it on port 0. Both ends use the same framing, and this crate has no IO.
//!
//! A KISS frame is a SLIP frame whose first byte holds a port and a command.
//!
//! ```
//! use echelon_kiss::{Decoder, Frame};
//!
//! let bytes = Frame::Data(b"hello".to_vec()).encode();
//! let mut decoder = Decoder::new(228);
//! assert_eq!(decoder.feed(&bytes[..4]), []);
//! assert_eq!(decoder.feed(&bytes[4..]), [Frame::Data(b"hello".to_vec())]);
//! ```

mod decoder;
mod host;
pub mod meshcore;

pub use decoder::{Decoder, Dropped};
pub use host::{Host, Kind};
use slip_codec::SlipEncoder;

const DATA: u8 = 0;
const KEY_UP: u8 = 1;
const PERSISTENCE: u8 = 2;
const SLOT_TIME: u8 = 3;
const TAIL: u8 = 4;
const HARDWARE: u8 = 6;
const DETECT: u8 = 8;

/// Microseconds on the owner's clock.
pub type Micros = u64;

/// The unit of the times in a [`Frame`], in microseconds.
pub const TIME_UNIT_US: u64 = 10_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Frame {
    /// To be sent on the air, or heard there.
    Data(Vec<u8>),
    /// P: the modem takes a free channel with the chance (P + 1) / 256.
    Persistence(u8),
    /// How long it otherwise waits before it looks again.
    SlotTime(u8),
    /// The TX delay: how long it keys up before the first frame.
    KeyUp(u8),
    /// The TX tail: how long it stays keyed after the last.
    Tail(u8),
    /// Its meaning depends on the modem. [`meshcore`] has one modem's.
    Hardware(Vec<u8>),
    /// Not of KISS: the question whether a modem is an RNode, or its answer.
    Detect(u8),
}

impl Frame {
    /// With a delimiter at each end, so that noise on the line before it does it no harm.
    pub fn encode(&self) -> Vec<u8> {
        let body = match self {
            Self::Data(payload) => [&[DATA], &payload[..]].concat(),
            Self::Persistence(persistence) => vec![PERSISTENCE, *persistence],
            Self::SlotTime(units) => vec![SLOT_TIME, *units],
            Self::KeyUp(units) => vec![KEY_UP, *units],
            Self::Tail(units) => vec![TAIL, *units],
            Self::Hardware(bytes) => [&[HARDWARE], &bytes[..]].concat(),
            Self::Detect(byte) => vec![DETECT, *byte],
        };
        let mut bytes = Vec::new();
        SlipEncoder::new(true).encode(&body, &mut bytes).expect("a Vec takes every write");
        bytes
    }
}
