//! Takes turns on a net: one half-duplex channel, on which some stations can't hear each other.
//!
//! A *caller*, which is usually the net's head, runs *rounds*. Each is a burst of its own frames, whose *call* lists the turns
//! that follow, and ends with a *door*: a short turn in which anyone may *knock* to ask for a real one. An order does not wait for
//! the round to end, and its *roll call* has rounds of its own. Callers that share a channel hand it to each other by name.
//!
//! Nothing is queued here but the rest of a long burst. [`Access`] gives a [`Grant`] of air, and its owner fills that with *letters* at once. Nothing here is
//! authenticated either, so a forged frame can waste air as a jammer can, and nothing more may rest on it.

mod access;
mod burst;
mod errands;
mod floor;
mod frame;
mod incidents;
mod lag;
mod load;
mod parts;
mod roll;
mod timing;
mod transfers;

pub use access::{Access, Grant, Heard, Need, Overheard, Plight, Seat, Slot};
pub use frame::{Initial, Letter};
pub use incidents::Mark;
pub use load::Load;
pub use parts::PARTS_MAX;
pub use roll::Reply;

/// Microseconds on the owner's clock.
pub type Time = i64;

const MILLISECOND: Time = 1_000;
const SECOND: Time = 1_000_000;
const LONG_AGO: Time = Time::MIN / 4;
