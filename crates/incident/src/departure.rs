//! A crew's signed record that it has saved a move, and of who was with it then.
//!
//! Nothing replaces a departure. A crew that has lost its disk may write another for the same move, and then both count.

use ed25519_dalek::{Signature, Signer, SigningKey};
use serde::{Deserialize, Serialize};

use crate::layout::{self, Decode, Encode, layouts};
use crate::{IdSet, NodeId, PublicKeys, Tier, Topology, TreeChangeId, is_signed};

/// How an order, a message or an enrolment names a departure. All that one crew writes as it saves one move share an id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DepartureId {
    pub crew: NodeId,
    pub tag: [u8; 4],
}

impl DepartureId {
    /// Whoever knew that a crew had saved a move need not have known that it has given that up, so this has a tag of its own.
    pub fn of_lost(crew: NodeId, moved: TreeChangeId) -> Self {
        Self { crew, tag: moved.tag.map(|byte| !byte) }
    }
}

/// Tells apart the departures that share an id, by the start of their signatures.
pub type DepartureKey = (DepartureId, [u8; 4]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The crew has saved the move.
    Saved,
    /// A post's revocation has made a move void, or made it stand again. Both the crew and each post write one.
    Undone,
    /// The crew saved the move under a release that had no departures.
    Converted,
    /// The crew has heard that the move has lost to the retirement of its new parent.
    Lost,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub crew: NodeId,
    /// The move of the crew, or of its team. For one that is undone, the crew and the revocation's tag.
    pub moved: TreeChangeId,
    pub cause: Cause,
    /// Every unit whose evacuations bound the crew until then, itself too.
    pub from: IdSet,
    /// The teams and divisions among those that it leaves.
    pub left: IdSet,
    /// All its radios, whether or not it hears them.
    pub radios: IdSet,
    /// The other radios that it knew to have been enrolled in it.
    pub elsewhere: IdSet,
    /// One that a node has converted from its own old disk has none, and never leaves that node.
    pub signature: Option<Signature>,
}

/// The format of what a crew signs. Disks keep departures in it too, so these bytes can never change.
enum Signed {}

layouts! { Signed:
    struct TreeChangeId { unit: NodeId, tag: [u8; 4] }
    enum Cause { 0 = Saved, 1 = Undone, 2 = Converted, 3 = Lost }
}

impl<F> Encode<F> for DepartureId {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Signed>::encode(&(self.crew, self.tag), out);
    }
}

impl<F> Decode<F> for DepartureId {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        Decode::<Signed>::decode(bytes).map(|(crew, tag)| Self { crew, tag })
    }
}

impl<F> Encode<F> for Departure {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Signed>::encode(&(self.statement(), self.signature), out);
    }
}

impl<F> Decode<F> for Departure {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        let (((crew, moved, cause), from, left, radios, elsewhere), signature) = Decode::<Signed>::decode(bytes)?;
        Ok(Self { crew, moved, cause, from, left, radios, elsewhere, signature })
    }
}

impl Departure {
    pub fn id(&self) -> DepartureId {
        match self.cause {
            Cause::Lost => DepartureId::of_lost(self.crew, self.moved),
            _ => DepartureId { crew: self.crew, tag: self.moved.tag },
        }
    }

    pub fn key(&self) -> DepartureKey {
        (self.id(), self.signature.and_then(|it| it.r_bytes().first_chunk().copied()).unwrap_or_default())
    }

    fn statement(&self) -> impl Encode<Signed> {
        let Self { crew, moved, cause, from, left, radios, elsewhere, signature: _ } = self;
        ((crew, moved, cause), from, left, radios, elsewhere)
    }

    fn signed_bytes(&self) -> Vec<u8> {
        layout::to_bytes::<Signed>(&("echelon 1 departure", self.statement()))
    }

    pub fn signed_with(self, key: &SigningKey) -> Self {
        Self { signature: Some(key.sign(&self.signed_bytes())), ..self }
    }

    pub fn is_under(&self, key: &[u8; 32]) -> bool {
        self.signature.is_some_and(|signature| is_signed(key, &self.signed_bytes(), &signature))
    }

    /// It goes by ids alone, so it is the same whichever changes a node has.
    pub fn is_well_formed(&self, tree: &Topology) -> bool {
        let is_a = |tier, unit| tree.is_unit(unit) && tree.tier(unit) == tier;
        let is_above_crews = |unit| is_a(Tier::Strike, unit) || is_a(Tier::Division, unit);
        is_a(Tier::Crew, self.crew)
            && (self.moved.unit == self.crew || is_a(Tier::Strike, self.moved.unit))
            && tree.are_units(&self.from)
            && self.left.iter().map(NodeId).all(is_above_crews)
            && tree.are_devices(&self.radios)
            && tree.are_devices(&self.elsewhere)
    }

    /// Any relay that the crew or a post has had may have signed it, a stolen one too. A further departure only adds to those whom
    /// an evacuation follows, so to drop one could lose a radio.
    pub fn is_genuine(&self, tree: &Topology, keys: &PublicKeys) -> bool {
        [tree.host_of(self.crew)].into_iter().chain(tree.chain_of_command(tree.top())).any(|signer| {
            keys.all_of(tree, signer).any(|key| self.is_under(key.as_bytes()))
                || tree.voided_keys(signer).any(|key| self.is_under(key))
        })
    }
}
