//! Nets: half-duplex channels that many stations share.
//!
//! A link decides a packet's fate as it is sent. A net can't, since a hidden station may key up during the frame. So the
//! [`Medium`] has an agenda of its own, and gives out a frame's receptions when the frame ends.

mod channel;
mod conditions;
mod medium;
mod transceiver;
mod tuning;

pub use conditions::{Modem, NetConditions, Voice};
pub use medium::{Medium, Reception};
pub use transceiver::{Access, Transceiver, Use};
pub use tuning::{RadioId, Role, Sides, Tuning, Uplink};
