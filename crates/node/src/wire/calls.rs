//! A call that a leader's radio makes on its unit's relay, and the response. Each is signed from end to end, so the relays between them
//! can hold one up, and do nothing else to it.

use echelon_crdt::{Incarnation, SECOND, Time};
use echelon_incident::{NodeId, RadioSignature, Topology};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::Age;

pub type CallId = [u8; 8];

/// A time on the clock of one start of a relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayTime {
    pub start: Incarnation,
    pub uptime_s: u32,
}

impl RelayTime {
    pub fn new(start: Incarnation, uptime: Time) -> Self {
        Self { start, uptime_s: (uptime / SECOND).clamp(0, u32::MAX.into()) as u32 }
    }

    pub fn uptime(self) -> Time {
        Time::from(self.uptime_s) * SECOND
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub leader: NodeId,
    pub unit: NodeId,
    /// It is the same for every try.
    pub id: CallId,
    /// A hash of the client's idempotency key.
    pub key: Option<CallId>,
    /// The relay does not act on it after this, so no one can keep it for later. With none, it only asks the time.
    pub deadline: Option<RelayTime>,
    /// The highest that the relay has given this start of the radio. It takes a write only at a higher one than the last in its lane.
    pub turn: u64,
    /// The API's request, in JSON with its common phrases shortened.
    pub request: Vec<u8>,
}

impl Call {
    /// It has room for an area of 64 points, or for a few hundred names.
    pub const REQUEST_BYTES_MAX: usize = 8 << 10;

    /// What its radio signs. No disk keeps that, so it may change with the wire.
    pub fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a call serialises")
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallProof {
    WithKey(Box<RadioSignature>),
    /// The relay has said that it has the radio's key. That lets an order fit one frame.
    Bare(Signature),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    pub id: CallId,
    pub now: RelayTime,
    pub has_key: bool,
    /// For the radio's next write.
    pub turn: u64,
    /// The call had been at the relay for at least this long when its outcome was worked out.
    pub held: Age,
    /// The API's reply or refusal, in JSON and deflated. With none, the call lacked a deadline or a key that this relay knows.
    pub outcome: Option<Vec<u8>>,
}

impl Response {
    /// What its relay signs.
    pub fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a response serialises")
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leg {
    Out(Call, CallProof),
    Back(Response, Signature),
}

/// Each has queues and room of its own, so that nothing else that a leader asks holds up an evacuation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Orders and their cancellations.
    Orders,
    Accounts,
    Reads,
}

/// A call or a response on one link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// The nodes that a call has come through, from its radio to the sender. A response has those that it has yet to reach.
    pub path: Vec<NodeId>,
    pub lane: Lane,
    pub leg: Leg,
}

impl Hop {
    pub fn fits(&self, tree: &Topology) -> bool {
        let is_sound = |call: &Call| {
            self.path.first() == Some(&call.leader)
                && tree.is_unit(call.unit)
                && call.request.len() <= Call::REQUEST_BYTES_MAX
        };
        self.path.len() <= super::Advert::PATH_MAX
            && self
                .path
                .split_first()
                .is_some_and(|(&radio, units)| tree.is_device(radio) && units.iter().all(|&unit| tree.is_unit(unit)))
            && if let Leg::Out(call, _) = &self.leg { is_sound(call) } else { true }
    }
}
