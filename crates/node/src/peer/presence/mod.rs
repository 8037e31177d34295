//! What the two ends of a link have told each other of who is present.

mod dating;
mod link;
mod report;
mod sightings;

use echelon_crdt::{SECOND, Time};
pub use link::{PERIODS_DOWN, PresenceOnLink};
pub use sightings::Sightings;

/// The promise allows 60 s. The rest is for the wait until the next tick, and for clocks that drift.
pub const PRESENT_FOR: Time = 58 * SECOND;
