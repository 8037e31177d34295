//! What crew-mates say to each other when no relay is in range.

use echelon_incident::RadioSignature;
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::Item;

/// A radio asks for these in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Cancellation,
    /// A route's cancellation in favour of another. One that calls the evacuation off may follow it.
    Withdrawal,
    Replacement,
    Evacuation,
    Mayday,
    Message,
}

/// A record's kind, above a hash of its id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label(#[serde(with = "postcard::fixint::be")] u32);

impl Label {
    const HASH_BITS: u32 = 29;

    pub fn new(kind: Kind, id: &impl Serialize) -> Self {
        let hash = blake3::hash(&postcard::to_stdvec(id).expect("an id serialises"));
        Self(u32::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))).of_kind(kind)
    }

    /// That of another record with the same id.
    pub fn of_kind(self, kind: Kind) -> Self {
        Self((kind as u32) << Self::HASH_BITS | self.0 & ((1 << Self::HASH_BITS) - 1))
    }

    pub fn is_end(self) -> bool {
        self.is(Kind::Cancellation) || self.is(Kind::Withdrawal)
    }

    pub fn is(self, kind: Kind) -> bool {
        self == self.of_kind(kind)
    }
}

/// It goes to all in clear, and anyone may have made its labels.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Beacon {
    /// The sender's link key, which it takes to dial it, and that key's certificate.
    pub key: Option<([u8; 32], Signature)>,
    /// Some of the records that it can give.
    pub labels: Vec<Label>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gift {
    pub item: Item,
    /// For a mayday or a message, by the radio whose own it is.
    pub proof: Option<RadioSignature>,
}

/// The payload of a frame between two mates. Gifts go by broadcast, as a frame of each of the giver's sessions.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Talk {
    Wants(Vec<Label>),
    /// With nothing for a record that it can't give after all.
    Gives(Label, Option<Box<Gift>>),
}
