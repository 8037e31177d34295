//! A change to the tree of a running incident, signed by a command post.
//!
//! An addition and a retirement stand for good. A unit's parent, address, rate and leaders are *registers*: a change to one names the
//! changes that its post had seen, and takes their place. Two that are both left in force are in conflict. A superseded change is kept:
//! departures refer to it, and it is in force again if the later one turns out to be a thief's.

use std::collections::BTreeSet;

use ed25519_dalek::{Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::layout::{self, Decode, Encode, layouts};
use crate::{
    Credentials, DEPUTY_NAME, IdSet, Incident, NodeId, Tier, Topology, address, is_signed, mark_test, name, sign_marked,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    Add {
        parent: NodeId,
        name: String,
        /// The key that checks its relay's signatures.
        key: [u8; 32],
        address: Option<String>,
    },
    Move {
        parent: NodeId,
        /// Every parent that it had had, the latest first. What those have signed stays valid.
        formers: Vec<NodeId>,
        bound: Bound,
    },
    Address(String),
    Retire(Box<Retirees>),
    /// Gives the unit a new relay, and shuts out the earlier ones. What those have signed stays valid.
    Replace {
        key: [u8; 32],
        /// With the post's secret, it gives the relay's.
        salt: [u8; 8],
        /// Whether the relay before it was stolen.
        after_theft: bool,
    },
    /// A stolen relay's key. Of its signatures, only those that the post knew of stay valid.
    Distrust {
        key: [u8; 32],
        /// Their [digests](signature_digest), sorted.
        kept: Vec<[u8; 12]>,
        part: Part,
    },
    /// A new relay's own statement that it is the one that was started, and not the rivals that the change has seen.
    Claim {
        key: [u8; 32],
    },
    /// Of the unit's uplink.
    Rate {
        bits_per_s: u32,
    },
    /// The radios whose holders may give its orders.
    Leaders(Vec<NodeId>),
    /// Some of those whom its post has retired from this division, and who have gone home. It retires them too, so a node that has it
    /// needs none of their records for the present tree.
    ListGone {
        units: IdSet,
        devices: IdSet,
    },
}

/// Where those who are moved may still believe themselves to be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bound {
    /// Under so many of the former parents. The last is the one that the unit is known to have saved.
    pub formers: u32,
    /// For a team, each of its crews with each such division.
    pub crews: Vec<(NodeId, NodeId)>,
    /// And each crew that had left it, if only on paper, with the version of its last move. A later move may have brought it back.
    pub left: Vec<(NodeId, Version)>,
}

/// The share of all digests that one list speaks for. A list that is too long for one change goes in several, in any order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn covers(self, &[a, b, c, d, ..]: &[u8; 12]) -> bool {
        u32::from_be_bytes([a, b, c, d]).checked_rem(self.count) == Some(self.index)
    }
}

/// Those whom a retirement takes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirees {
    pub units: IdSet,
    pub devices: IdSet,
    /// The units that the post knew to have moved out of those.
    pub left: IdSet,
    /// Whether their radios are off, so that no one waits for them to save this.
    pub gone: bool,
}

/// A change's place among those of its register. Of two in conflict, the greater wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub generation: u32,
    pub tag: [u8; 4],
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeChange {
    pub unit: NodeId,
    pub by: NodeId,
    pub act: Act,
    /// The last few generations of its register that its post had seen. For a retirement, the moves of its units.
    pub seen: Vec<Version>,
    pub signature: Signature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TreeChangeId {
    pub unit: NodeId,
    pub tag: [u8; 4],
}

/// The format of what a post signs. Disks and keys keep changes in it too, so a kind's bytes can never change.
enum Signed {}

layouts! { Signed:
    struct Retirees { units: IdSet, devices: IdSet, left: IdSet, gone: bool }
    struct Part { index: u32, count: u32 }
    struct Version { generation: u32, tag: [u8; 4] }
    enum Act {
        0 = Add { parent: NodeId, name: String, key: [u8; 32], address: Option<String> },
        1 = Move { parent: NodeId, formers: Vec<NodeId>, bound: Bound },
        2 = Address { 0: String },
        3 = Retire { 0: Box<Retirees> },
        4 = Replace { key: [u8; 32], salt: [u8; 8], after_theft: bool },
        5 = Distrust { key: [u8; 32], kept: Vec<[u8; 12]>, part: Part },
        6 = Claim { key: [u8; 32] },
        7 = Rate { bits_per_s: u32 },
        8 = Leaders { 0: Vec<NodeId> },
        9 = ListGone { units: IdSet, devices: IdSet },
    }
}

/// The count is never 0, so that says that it is followed by the count and both lists.
impl Encode<Signed> for Bound {
    fn encode(&self, out: &mut Vec<u8>) {
        match self.crews.is_empty() && self.left.is_empty() {
            true => Encode::<Signed>::encode(&self.formers, out),
            false => Encode::<Signed>::encode(&(0u32, self.formers, &self.crews, &self.left), out),
        }
    }
}

impl Decode<Signed> for Bound {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        let (formers, crews, left) = match Decode::<Signed>::decode(bytes)? {
            0 => Decode::<Signed>::decode(bytes)?,
            formers => (formers, Vec::new(), Vec::new()),
        };
        Ok(Self { formers, crews, left })
    }
}

impl<F> Encode<F> for TreeChange {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { unit, by, act, seen, signature } = self;
        Encode::<Signed>::encode(&(unit, by, act, seen, signature), out);
    }
}

impl<F> Decode<F> for TreeChange {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        let (unit, by, act, seen, signature) = Decode::<Signed>::decode(bytes)?;
        Ok(Self { unit, by, act, seen, signature })
    }
}

/// About how many signatures one part of a list keeps. Its text then fits a request to the API.
const KEPT_IN_A_PART: usize = 400;

impl Act {
    /// The acts that void all that this key has signed, but for the signatures with these digests.
    pub fn distrust(key: [u8; 32], valid: &BTreeSet<[u8; 12]>) -> impl Iterator<Item = Self> {
        let count = (valid.len() / KEPT_IN_A_PART + 1) as u32;
        (0..count).map(move |index| Self::distrust_in(Part { index, count }, key, valid))
    }

    pub(crate) fn distrust_in(part: Part, key: [u8; 32], valid: &BTreeSet<[u8; 12]>) -> Self {
        Self::Distrust { key, kept: valid.iter().copied().filter(|digest| part.covers(digest)).collect(), part }
    }

    /// Whether both write the same register of a unit.
    pub fn rivals(&self, other: &Self) -> bool {
        matches!(
            self,
            Self::Move { .. } | Self::Address(_) | Self::Rate { .. } | Self::Replace { .. } | Self::Leaders(_)
        ) && std::mem::discriminant(self) == std::mem::discriminant(other)
    }
}

/// Long enough that a thief can't find another signature with the same.
pub fn signature_digest(signature: &Signature) -> [u8; 12] {
    *blake3::hash(&signature.to_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

impl TreeChange {
    /// How many generations a change names. It takes the place of any that is older, seen or not.
    pub const GENERATIONS_NAMED: u32 = 4;

    /// How many relays one claim can shut out.
    pub(crate) const RIVALS_MAX: usize = 16;

    /// It comes after all that `tree` holds. One change makes a record of its own under each [mark](sign_marked).
    pub fn sign(tree: &Topology, unit: NodeId, act: Act, post: &Credentials, mark: &[u8]) -> Self {
        let seen = tree.seen_by(unit, &act);
        let unsigned = Self { unit, by: post.node, act, seen, signature: [0; 64].into() };
        unsigned.signed_with(&post.signing_key(), mark)
    }

    /// For an act of no register, which no client has asked for.
    pub fn sign_unmarked(unit: NodeId, by: NodeId, act: Act, key: &SigningKey) -> Self {
        Self { unit, by, act, seen: Vec::new(), signature: [0; 64].into() }.signed_with(key, &[])
    }

    pub(crate) fn signed_with(self, key: &SigningKey, mark: &[u8]) -> Self {
        Self { signature: sign_marked(key, mark, &self.signed_bytes()), ..self }
    }

    pub fn is_under(&self, key: &[u8; 32]) -> bool {
        is_signed(key, &self.signed_bytes(), &self.signature)
    }

    /// By a unit's relay, over all its rivals in `tree`.
    pub fn claim(tree: &Topology, unit: NodeId, relay: &SigningKey) -> Self {
        let key = relay.verifying_key().to_bytes();
        let seen = tree.rivals_of(unit, &key).map(|rival| rival.version()).take(Self::RIVALS_MAX).collect();
        let unsigned = Self { unit, by: unit, act: Act::Claim { key }, seen, signature: [0; 64].into() };
        unsigned.signed_with(relay, &[])
    }

    pub(crate) fn signed_bytes(&self) -> Vec<u8> {
        layout::to_bytes::<Signed>(&("echelon 1 tree change", self.unit, self.by, &self.act, &self.seen))
    }

    pub fn has_mark(&self, post: &Credentials, mark: &[u8]) -> bool {
        mark_test(&post.signing_key(), mark)(&self.signed_bytes(), &self.signature)
    }

    pub fn id(&self) -> TreeChangeId {
        let [a, b, c, d, ..] = *self.signature.r_bytes();
        TreeChangeId { unit: self.unit, tag: [a, b, c, d] }
    }

    pub fn version(&self) -> Version {
        let last = self.seen.iter().map(|seen| seen.generation).max();
        Version { generation: last.map_or(0, |last| last.saturating_add(1)), tag: self.id().tag }
    }

    /// This is transitive, so what is left is the same in whatever order changes come.
    pub fn supersedes(&self, other: &Self) -> bool {
        if self.claimant().is_some() {
            let [ours, theirs] = [self, other].map(|claim| (claim.seen.len(), claim.id()));
            return self.act == other.act && ours > theirs;
        }
        if other.adds_to_berth() {
            let prevails = !self.adds_to_berth() || self.id() > other.id();
            return self.unit == other.unit && self.name().is_some() && prevails;
        }
        self.unit == other.unit
            && self.act.rivals(&other.act)
            // An earlier relay's key must still check what it signed.
            && other.key().is_none()
            && !self.is_blind_to(other)
    }

    /// For another change of the same register, whether this one was made without it.
    pub(crate) fn is_blind_to(&self, other: &Self) -> bool {
        let is_recent = other.version().generation >= self.version().generation.saturating_sub(Self::GENERATIONS_NAMED);
        is_recent && !self.seen.contains(&other.version())
    }

    pub fn retirees(&self) -> Option<&Retirees> {
        if let Act::Retire(retirees) = &self.act { Some(retirees) } else { None }
    }

    /// The units and the devices that it lists as gone.
    pub fn gone(&self) -> Option<[&IdSet; 2]> {
        if let Act::ListGone { units, devices } = &self.act { Some([units, devices]) } else { None }
    }

    pub fn is_move(&self) -> bool {
        matches!(self.act, Act::Move { .. })
    }

    /// Whether it stays when another supersedes it.
    pub fn is_of_register(&self) -> bool {
        self.act.rivals(&self.act)
    }

    /// The key that it gives to its unit's relay.
    pub fn key(&self) -> Option<&[u8; 32]> {
        if let Act::Add { key, .. } | Act::Replace { key, .. } = &self.act { Some(key) } else { None }
    }

    /// For a claim, the key that makes it.
    pub fn claimant(&self) -> Option<&[u8; 32]> {
        if let Act::Claim { key } = &self.act { Some(key) } else { None }
    }

    /// Whether it says that one of its unit's relays was stolen.
    pub fn tells_of_theft(&self) -> bool {
        matches!(self.act, Act::Distrust { .. } | Act::Replace { after_theft: true, .. })
    }

    pub fn revokes_post(&self, tree: &Topology) -> bool {
        tree.is_post(self.unit) && matches!(self.act, Act::Distrust { .. })
    }

    pub fn gives_post_a_key(&self, tree: &Topology) -> bool {
        tree.is_post(self.unit) && self.key().is_some()
    }

    pub fn is_replacement(&self) -> bool {
        matches!(self.act, Act::Replace { .. })
    }

    /// The name that it gives to a new unit.
    pub fn name(&self) -> Option<&str> {
        if let Act::Add { name, .. } = &self.act { Some(name) } else { None }
    }

    /// The parent that it gives, and then the former ones.
    pub fn parents(&self) -> impl Iterator<Item = NodeId> + '_ {
        let (parent, formers) = match &self.act {
            Act::Add { parent, .. } => (Some(*parent), &[][..]),
            Act::Move { parent, formers, .. } => (Some(*parent), &formers[..]),
            _ => (None, &[][..]),
        };
        parent.into_iter().chain(formers.iter().copied())
    }

    /// Those that go with a team that it moves, each with a former division.
    pub fn crews(&self) -> &[(NodeId, NodeId)] {
        if let Act::Move { bound, .. } = &self.act { &bound.crews } else { &[] }
    }

    /// Whether it moves a team which that crew had left, by this move of its own or a later one.
    pub(crate) fn leaves_behind(&self, crew: NodeId, last_move: Option<Version>) -> bool {
        let Act::Move { bound, .. } = &self.act else { return false };
        bound.left.iter().any(|&(one, version)| one == crew && last_move <= Some(version))
    }

    /// Whether it changes any of these units.
    pub fn changes_any(&self, units: &IdSet) -> bool {
        units.contains(self.unit.0) || self.retirees().is_some_and(|retirees| retirees.units.meets(units))
    }

    /// The nodes that are to say when they have saved it.
    pub fn awaited(&self) -> IdSet {
        match &self.act {
            Act::Move { parent, bound, .. } => {
                bound.crews.iter().map(|(crew, _)| crew.0).chain([self.unit.0, parent.0]).collect()
            }
            Act::Retire(retirees) if !retirees.gone => IdSet::union([&retirees.units, &retirees.devices]),
            _ => IdSet::default(),
        }
    }

    /// It goes by ids alone, so it is the same whichever other changes a node has.
    pub fn is_well_formed(&self, tree: &Topology) -> bool {
        let is_address = |text: &String| text.len() <= address::BYTES_MAX;
        let is_above = |parent| {
            tree.is_unit(parent)
                && tree.place(parent) == parent
                && (!tree.is_repeater(parent) || self.adds_to_berth())
                && tree.tier(parent).below() == Some(tree.tier(self.unit))
        };
        let fits = match &self.act {
            Act::Add { parent, name, address, .. } if tree.is_deputy(self.unit) => {
                let is_first = tree.deputy_key().is_none() && *parent == tree.top();
                return is_first && name == DEPUTY_NAME && address.iter().all(is_address);
            }
            Act::Move { .. } | Act::Leaders(_) if tree.is_repeater(self.unit) => false,
            Act::Add { parent, .. } if self.adds_to_berth() => {
                self.seen.is_empty() && tree.fits_berth(self.by, self.unit, *parent)
            }
            Act::Add { name, .. } if name.is_empty() && tree.is_repeater(self.unit) => false,
            Act::Add { name, address, .. } => {
                tree.is_added(self.unit) && name::check(name).is_ok() && address.iter().all(is_address)
            }
            Act::Move { formers, bound: Bound { formers: bound, crews, left }, .. } => {
                let is_a = |tier, unit| tree.is_unit(unit) && tree.tier(unit) == tier;
                (1..=formers.len()).contains(&(*bound as usize))
                    && (crews.is_empty() || is_a(Tier::Strike, self.unit))
                    && left.iter().all(|&(crew, _)| is_a(Tier::Crew, crew))
                    && crews.iter().all(|&(crew, division)| is_a(Tier::Crew, crew) && is_a(Tier::Division, division))
            }
            Act::Address(address) => is_address(address),
            Act::Rate { .. } => self.act.kbps().is_some_and(|kbps| Act::rate(kbps).is_ok()),
            Act::Leaders(radios) => {
                !tree.is_post(self.unit)
                    && radios.len() <= crate::LEADERS_MAX
                    && radios.iter().all(|&it| tree.is_device(it))
            }
            Act::Replace { .. } => true,
            Act::Distrust { kept, .. } => kept.is_sorted(),
            Act::Claim { .. } => {
                !tree.is_post(self.unit) && self.by == self.unit && self.seen.len() <= Self::RIVALS_MAX
            }
            Act::ListGone { units, devices } => {
                tree.is_unit(self.unit)
                    && tree.tier(self.unit) == Tier::Division
                    && tree.are_added_teams_or_crews(units)
                    && tree.are_devices(devices)
            }
            Act::Retire(retirees) => {
                let Retirees { units, devices, left, .. } = &**retirees;
                let are_lower_units = |ids: &IdSet| {
                    tree.are_units(ids) && [tree.top(), tree.deputy_id()].iter().all(|post| !ids.contains(post.0))
                };
                units.contains(self.unit.0)
                    && are_lower_units(units)
                    && are_lower_units(left)
                    && tree.are_devices(devices)
            }
        };
        tree.is_unit(self.unit) && self.parents().all(is_above) && fits
    }

    /// Whether a revoked post has signed it, and the revocation does not keep it.
    pub fn is_by_thief(&self, Incident { tree, keys, .. }: &Incident) -> bool {
        tree.is_post(self.by) && keys.is_by_thief(tree, self.by, &self.signed_bytes(), &self.signature)
    }

    pub fn is_genuine(&self, incident: &Incident) -> bool {
        let Incident { tree, keys, .. } = incident;
        let bytes = self.signed_bytes();
        match self.claimant() {
            Some(key) => tree.replacement_with(self.unit, key).is_some() && self.is_under(key),
            None if tree.is_post(self.unit) => keys.may_change_post(tree, self, &bytes),
            None if self.adds_to_berth() => keys.all_of(tree, self.by).any(|key| self.is_under(key.as_bytes())),
            None => tree.is_post(self.by) && keys.is_by(tree, self.by, &bytes, &self.signature),
        }
    }
}
