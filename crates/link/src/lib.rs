//! Encrypted, paced and acknowledged frames over a lossy radio.
//!
//! No frame is ever sent again from here. The caller hands in a token with each, and gets it back marked as
//! delivered or lost; it then decides what, by now, is worth sending.
//!
//! The radio decides when a frame may go, and how long it may be: that is a [`Grant`]. The caller decides what is in it.

mod broadcast;
mod channel;
mod cipher;
mod directory;
mod dismissal;
mod endpoint;
mod enquiry;
mod estimate;
mod hails;
mod handshake;
mod link;
mod marks;
mod offers;
mod outgoing;
mod packet;
mod questions;
mod radios;
mod received;
mod retry;
mod rivals;
mod session;
mod terms;

pub use cipher::FAILED_TAGS_MAX;
pub use directory::Directory;
pub use endpoint::nets::{LETTER_OVERHEAD_BYTES_MAX, broadcast_overhead_bytes};
pub use endpoint::{Endpoint, Incoming, Refusal, Transmit};
pub use enquiry::{Enquiry, Tip};
pub use estimate::Estimate;
pub use hails::Reach;
pub use handshake::Greeting;
pub use outgoing::Fate;
pub use packet::{Ask, Envelope, WIRE_VERSION};
pub use questions::{ANSWER_OVERHEAD_BYTES, Question};
pub use radios::{Address, RadioId};
pub use session::{Frame, Grant, Session};
pub use terms::{Cause, Mismatch};

/// Microseconds on the caller's clock.
pub type Time = i64;

const MILLISECOND: Time = 1_000;
const SECOND: Time = 1_000_000;

/// Only these go to a unit that has not dialled us, and that we do not dial.
pub fn is_summons(bytes: &[u8]) -> bool {
    matches!(packet::Packet::parse(bytes), Some(packet::Packet::Summons(_)))
}
