//! Lets a leader's radio be a client of its unit's relay.
//!
//! The radio signs each call, and the relay answers it as it would a client of its own. So a leader's order is the relay's order, and
//! every promise of one holds. Nothing here is saved: a call is acknowledged only by the relay's reply, and an idempotency key makes its
//! tries one write.
//!
//! The two share no clock, so each response says what time the relay has, and each call has a deadline by that clock. A radio asks the
//! time as soon as it is named, so that its first order takes no more trips than the rest.

mod allowance;
mod asking;
mod coding;
mod folding;
mod parts;
mod people;
mod seen;
mod serving;

use std::collections::BTreeMap;

pub use allowance::Allowances;
pub use asking::{Asking, Ended};
use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;
pub use parts::Parts;
pub use serving::{Caller, Due, Serving, Taken};

use crate::RequestId;
use crate::client::SetbackMark;

/// How long a radio goes on sending a write.
const TRIES_FOR: Time = 300 * SECOND;
/// The longest that a relay holds a leader's read, so that the reply can still cross before the command line gives up.
const WAIT_S_MAX: f64 = 10.0;

/// Whose request it is, when they made it, and what they knew then.
#[derive(Clone, Copy)]
pub struct Asker {
    pub leader: NodeId,
    /// On the relay's clock. It is never too late.
    pub asked_at: Time,
    pub has_read: Option<SetbackMark>,
}

#[derive(Default)]
pub struct Leading {
    pub asking: Asking,
    /// The roll calls that are being read from several relays, by client.
    pub parts: BTreeMap<RequestId, Parts>,
    pub serving: Serving,
    pub allowances: Allowances,
}
