//! The few bytes that tie a record to the write that made it.
//!
//! A writer that has lost its disk can't know a retry for one, so it saves a second record. Both carry the same token, which follows
//! from the client's key and request, and every node shows them as one.
//!
//! A mayday's id can be foreseen, but its seal can't, and a clearing holds only for the seal that it names. So no one can clear a
//! mayday before it is raised. The seal is also a key for one signature: only the caller knows the proof that it is the hash of.

use serde::{Deserialize, Serialize};

/// Only a few orders are ever compared by it, those of one issuer that say the same. Each byte is on every order's way.
pub type OrderToken = [u8; 4];
/// It alone tells a device's events apart, of which there may be thousands.
pub type EventToken = [u8; 6];
pub type Seal = [u8; 8];
pub type Proof = [u8; 8];

/// What a critical event carries for the nodes. Most carry nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// If its client gave a key.
    pub token: Option<EventToken>,
    /// Of a mayday, unless an earlier release raised it.
    pub seal: Option<Seal>,
    /// Of the event that tells of a caller's own clearing.
    pub proof: Option<Proof>,
}
