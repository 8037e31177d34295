//! A node that may be dialling an old relay, or an old address, asks other units what has become of it. It also says which changes
//! to the tree it holds, as one that it lacks may give it another way. It needs no session, and leaves no state with them.

use std::sync::Arc;

use echelon_incident::{Act, Incident, NodeId, Topology, TreeChange, address};

use crate::directory::Directory;
use crate::packet::{Digest, digest};

/// What the asker knows of a unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Enquiry {
    unit: NodeId,
    /// Of its link key. No stranger has that, and so none is told an address.
    key: Digest,
    /// The version of the change that gave its address, or else zeros.
    address: (u32, [u8; 4]),
    ways: Ways,
}

/// A Bloom filter of the changes that the asker holds, among those that say whom to dial. Each has a new salt, so none hides a change
/// for long. If there are many, it covers only one share of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Ways {
    salt: u8,
    shares: u8,
    bits: u128,
}

fn ways(tree: &Topology) -> impl Iterator<Item = &TreeChange> {
    tree.changes().iter().map(|held| &*held.change).filter(|change| {
        matches!(change.act, Act::Add { .. } | Act::Move { .. } | Act::Address(_) | Act::Replace { .. })
            && !tree.is_retired(change.unit)
    })
}

impl Ways {
    const CHANGES_IN_A_SHARE: usize = 128;
    /// How many of those that are lacked take turns as the answer.
    const OFFERED_MAX: usize = 4;

    fn of(tree: &Topology, salt: u8) -> Self {
        let shares = u8::try_from(ways(tree).count().div_ceil(Self::CHANGES_IN_A_SHARE)).unwrap_or(u8::MAX);
        let empty = Self { salt, shares, bits: 0 };
        Self { bits: ways(tree).fold(0, |bits, change| bits | empty.bit(change)), ..empty }
    }

    /// Zero for a change of another share.
    fn bit(self, change: &TreeChange) -> u128 {
        let ([a, b, c, d], [e, f, g, h]) = (change.unit.0.to_be_bytes(), change.id().tag);
        let [place, high, low, _] = digest(&[self.salt, a, b, c, d, e, f, g, h]);
        u128::from(u16::from_be_bytes([high, low]).is_multiple_of(self.shares.max(1).into())) << (place % 128)
    }

    /// Those nearest to `unit` come first.
    fn lacked(self, tree: &Topology, unit: NodeId) -> Vec<&TreeChange> {
        let mut lacked = Vec::from_iter(ways(tree).filter(|change| self.bit(change) & !self.bits != 0));
        let leavers = ways(tree).filter(|change| change.parents().any(|parent| tree.host_of(parent) == unit));
        let chains = tree
            .with_all_ever_above(leavers.take_while(|_| !lacked.is_empty()).map(|change| change.unit).chain([unit]));
        lacked.sort_by_cached_key(|change| {
            let is_beside = tree.parent(change.unit) == tree.parent(unit);
            (!(chains.contains(change.unit.0) || is_beside || tree.is_post(change.unit)), self.bit(change))
        });
        lacked
    }
}

/// "I know better. Ask again, in a packet as long as my answer."
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tip {
    pub from: NodeId,
    pub bytes: u16,
}

impl Tip {
    /// A change with the longest address is shorter.
    const BYTES_MAX: u16 = address::BYTES_MAX as u16 + 176;

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let (&from, length) = bytes.split_first_chunk()?;
        let bytes = u16::from_be_bytes(length.try_into().ok()?);
        (bytes <= Self::BYTES_MAX).then_some(Self { from: NodeId(u32::from_be_bytes(from)), bytes })
    }
}

impl Enquiry {
    pub(crate) const BYTES: usize = 34;
    /// What IPv6, UDP and an envelope may add to an answer.
    const HEADERS_BYTES: usize = 56;

    pub(crate) fn after(incident: &Incident, unit: NodeId, salt: u8) -> Self {
        let version = incident.tree.last_address_change(unit).map(|change| change.version());
        Self {
            unit,
            key: incident.keys_to_dial(unit).first().map(|key| digest(key)).unwrap_or_default(),
            address: version.map(|version| (version.generation, version.tag)).unwrap_or_default(),
            ways: Ways::of(&incident.tree, salt),
        }
    }

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let &[unit, key, generation, tag] = bytes.as_chunks().0.first_chunk()?;
        let (&[salt, shares], bits) = bytes[16..].split_first_chunk()?;
        let ways = Ways { salt, shares, bits: u128::from_be_bytes(*bits.first_chunk()?) };
        Some(Self { unit: NodeId(u32::from_be_bytes(unit)), key, address: (u32::from_be_bytes(generation), tag), ways })
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let of_unit = [self.unit.0.to_be_bytes(), self.key, self.address.0.to_be_bytes(), self.address.1];
        [of_unit.as_flattened(), &[self.ways.salt, self.ways.shares], &self.ways.bits.to_be_bytes()].concat()
    }

    /// The next change that the asker lacks, and the warrants that it may need to check that.
    pub(crate) fn answers(self, incident: &Incident) -> Vec<Vec<u8>> {
        let mut answers = match self.news(incident) {
            Some(news) => {
                let warrants = incident.tree.keys_of_signer(news);
                [&**news].into_iter().chain(warrants).flat_map(postcard::to_stdvec).collect()
            }
            None => self.other_ways(incident),
        };
        if incident.tree.may_name_void_changes() && self.may_rest_on_void_change(incident) {
            answers.extend(incident.revocations_of_posts());
        }
        answers
    }

    /// Whether the asker has a key or an address that this node lacks.
    fn may_rest_on_void_change(self, Incident { tree, keys, .. }: &Incident) -> bool {
        let is_key_known = || keys.link_keys_ever(tree, self.unit).any(|key| digest(&key) == self.key);
        let address = tree.last_address_change(self.unit).map(|it| (it.version().generation, it.version().tag));
        tree.is_unit(self.unit)
            && self.key != Digest::default()
            && (!is_key_known() || self.address > address.unwrap_or_default())
    }

    fn other_ways(self, incident: &Incident) -> Vec<Vec<u8>> {
        let knows_key = || incident.keys_to_dial(self.unit).iter().any(|key| digest(key) == self.key);
        if !incident.tree.is_unit(self.unit) || !knows_key() {
            return Vec::new();
        }
        let room = usize::from(incident.settings.radio.mtu.min(Tip::BYTES_MAX)) - Self::HEADERS_BYTES;
        let lacked = self.ways.lacked(&incident.tree, self.unit).into_iter().flat_map(postcard::to_stdvec);
        lacked.filter(|bytes| bytes.len() <= room).take(Ways::OFFERED_MAX).collect()
    }

    fn news(self, Incident { tree, keys, .. }: &Incident) -> Option<&Arc<TreeChange>> {
        let unit = Some(self.unit).filter(|&unit| tree.is_unit(unit) && tree.changes_of(unit).next().is_some())?;
        let theirs = keys.link_keys_ever(tree, unit).find(|key| digest(key) == self.key);
        match theirs {
            Some(key) if !keys.is_replaced(tree, unit, &key) => {
                let last = tree.last_address_change(unit)?;
                ((last.version().generation, last.version().tag) > self.address).then_some(last)
            }
            // A revoked post with no spare.
            Some(_) if theirs == keys.unit_link_key(tree, unit) => {
                let present = keys.unit(tree, unit)?.to_bytes();
                tree.short_revocations().find(|&(key, _)| *key == present).map(|(_, change)| change)
            }
            // Whoever knows only of a post's revocation has no key for it.
            _ => tree.last_replacement(unit).filter(|_| theirs.is_some() || tree.is_post(unit)),
        }
    }
}
