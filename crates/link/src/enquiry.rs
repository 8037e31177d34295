//! A node that may be dialling an old relay, or an old address, asks other units what has become of it. It needs no session, and
//! leaves no state with them.

use std::sync::Arc;

use echelon_incident::{Act, Incident, NodeId, TreeChange, address};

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
    pub(crate) const BYTES: usize = 16;

    pub(crate) fn after(incident: &Incident, unit: NodeId) -> Self {
        let version = incident.tree.last_address_change(unit).map(|change| change.version());
        Self {
            unit,
            key: incident.keys_to_dial(unit).first().map(|key| digest(key)).unwrap_or_default(),
            address: version.map(|version| (version.generation, version.tag)).unwrap_or_default(),
        }
    }

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let &[unit, key, generation, tag] = bytes.as_chunks().0.first_chunk()?;
        Some(Self { unit: NodeId(u32::from_be_bytes(unit)), key, address: (u32::from_be_bytes(generation), tag) })
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        [self.unit.0.to_be_bytes(), self.key, self.address.0.to_be_bytes(), self.address.1].concat()
    }

    /// The next change that the asker lacks, and the warrants that it may need to check that.
    pub(crate) fn answers(self, incident: &Incident) -> Vec<Vec<u8>> {
        let Some(news) = self.news(incident) else { return Vec::new() };
        let warrants = incident.tree.keys_of_signer(news);
        [&**news].into_iter().chain(warrants).flat_map(postcard::to_stdvec).collect()
    }

    fn news(self, Incident { tree, keys, .. }: &Incident) -> Option<&Arc<TreeChange>> {
        let unit = Some(self.unit).filter(|&unit| tree.is_unit(unit) && tree.changes_of(unit).next().is_some())?;
        let theirs = keys.link_keys_ever(tree, unit).find(|key| digest(key) == self.key);
        match theirs {
            Some(key) if !keys.is_replaced(tree, unit, &key) => {
                let last = tree.last_address_change(unit)?;
                ((last.version().generation, last.version().tag) > self.address).then_some(last)
            }
            // A revoked post with no spare. Only the shortest part of its revocation is sure to fit.
            Some(_) if theirs == keys.unit_link_key(tree, unit) => {
                let present = keys.unit(tree, unit)?.to_bytes();
                let length = |change: &TreeChange| match &change.act {
                    Act::Distrust { key, kept, .. } if *key == present => Some(kept.len()),
                    _ => None,
                };
                tree.changes_of(unit).filter(|it| length(it).is_some()).min_by_key(|it| length(it))
            }
            // Whoever knows only of a post's revocation has no key for it.
            _ => tree.last_replacement(unit).filter(|_| theirs.is_some() || tree.is_post(unit)),
        }
    }
}
