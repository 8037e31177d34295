//! Tells the values that an earlier release saved from those that were saved since.
//!
//! That release did not save its catalogue. Until the node has reached `ic`, the one that it now runs under may be another.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Card, TrackId};
use echelon_incident::NodeId;
use echelon_incident::layout::{Decode, Encode, Result as Decoded, decode_list, encode_list};

use super::layouts::Stored;
use super::schema::{Questions, Row, Table, get};
use crate::replica::Replica;
use crate::{Disk, DiskError};

/// How far each kind of record had got at the first start after the upgrade.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Inherited {
    /// Of each device's last start.
    ranks: BTreeMap<NodeId, u32>,
    /// Of each device's capabilities.
    versions: BTreeMap<NodeId, u64>,
    /// The starts with an open mayday. A node has no track of a team-mate's.
    callers: BTreeSet<TrackId>,
    /// Of the capabilities that a device asked its holder about.
    asked_version: Option<u64>,
}

impl Inherited {
    /// `replica` has just been read from the disk.
    pub(super) fn of(disk: &dyn Disk, replica: &Replica) -> Result<Self, DiskError> {
        let mut ranks = BTreeMap::new();
        for (id, track) in replica.tracks() {
            let rank = ranks.entry(id.device).or_default();
            *rank = track.rank.max(*rank);
        }
        let questions: Option<Questions> = get(disk, &Table::Questions.key(&[]))?;
        Ok(Self {
            ranks,
            versions: replica.cards().iter().map(|(device, card)| (device, card.capabilities.version)).collect(),
            callers: replica.maydays.open().keys().map(|id| id.track).collect(),
            asked_version: questions.and_then(|(_, capabilities)| Some(capabilities?.version)),
        })
    }

    pub(super) fn has_start(&self, id: TrackId, rank: u32) -> bool {
        self.callers.contains(&id) || self.ranks.get(&id.device).is_some_and(|&last| rank <= last)
    }

    /// By the rank that its start has on the disk. One that can't be read counts as the lowest.
    pub(super) fn has_events_of(&self, disk: &dyn Disk, track: TrackId) -> bool {
        let row = get::<(TrackId, u32)>(disk, &Row::Track(track).key());
        self.has_start(track, row.ok().flatten().map_or(0, |(_, rank)| rank))
    }

    pub(super) fn has_capabilities(&self, device: NodeId, card: &Card) -> bool {
        self.versions.get(&device).is_some_and(|&last| card.capabilities.version <= last)
    }

    pub(super) fn has_question(&self, version: u64) -> bool {
        self.asked_version == Some(version)
    }
}

impl Encode<Stored> for Inherited {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_list::<Stored>(self.ranks.len(), self.ranks.iter(), out);
        encode_list::<Stored>(self.versions.len(), self.versions.iter(), out);
        encode_list::<Stored>(self.callers.len(), self.callers.iter(), out);
        Encode::<Stored>::encode(&self.asked_version, out);
    }
}

impl Decode<Stored> for Inherited {
    fn decode(bytes: &mut &[u8]) -> Decoded<Self> {
        Ok(Self {
            ranks: decode_list::<Stored, (NodeId, u32), _>(bytes)?,
            versions: decode_list::<Stored, (NodeId, u64), _>(bytes)?,
            callers: decode_list::<Stored, TrackId, _>(bytes)?,
            asked_version: Decode::<Stored>::decode(bytes)?,
        })
    }
}
