//! Tells the values that an earlier release saved from those that were saved since.
//!
//! That release did not save its catalogue. Until the node has reached `ic`, the one that it now runs under may be another.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Card, Incarnation, Sample, Track, TrackId};
use echelon_incident::NodeId;
use echelon_incident::layout::{Decode, Encode, Result as Decoded, decode_list, encode_list};

use super::layouts::Stored;
use super::maydays::OpenRow;
use super::salvage::parse_critical_key;
use super::schema::{Logged, Questions, Row, Table, decode, get};
use crate::replica::Replica;
use crate::{Disk, DiskError};

/// The starts that have an age in a row, from its key and value.
type StartsIn<'a> = &'a dyn Fn(&[u8], &[u8]) -> Option<Vec<TrackId>>;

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

    /// Reads which of the starts that have come since are known to be this release's.
    pub(super) fn on<'a>(&'a self, disk: &'a dyn Disk, me: NodeId) -> Result<Origins<'a>, DiskError> {
        let mut dated = BTreeSet::new();
        // A row that can't be decoded is damage, which is for others to find.
        let mut scan = |table: Table, starts_in: StartsIn| {
            disk.scan(&table.key(&[]), &[table as u8 + 1], &mut |key, bytes| {
                dated.extend(starts_in(key, bytes).into_iter().flatten());
                true
            })
        };
        scan(Table::Criticals, &|key, bytes| {
            let (_, event): (Incarnation, Sample) = decode(bytes).ok()?;
            event.at.and(parse_critical_key(key)).map(|(track, _)| vec![track])
        })?;
        scan(Table::History, &|_, bytes| {
            let (_, chunk): (Incarnation, Vec<Logged>) = decode(bytes).ok()?;
            Some(chunk.iter().filter_map(|entry| entry.sample.at.and(Some(entry.track))).collect())
        })?;
        scan(Table::Tracks, &|_, bytes| {
            let (id, track): (TrackId, Track) = decode(bytes).ok()?;
            track.snapshot.at.map(|_| vec![id])
        })?;
        scan(Table::Maydays, &|_, bytes| {
            let (id, _, call, _): OpenRow = decode(bytes).ok()?;
            call.event.at.map(|_| vec![id.track])
        })?;
        Ok(Origins { found: self, disk, me, dated })
    }
}

/// A neighbour may bring old values after the upgrade. Those have no age, as its restart has lost it. So another device's
/// values count as old unless their start has come with one.
pub(super) struct Origins<'a> {
    found: &'a Inherited,
    disk: &'a dyn Disk,
    me: NodeId,
    dated: BTreeSet<TrackId>,
}

impl Origins<'_> {
    /// By the rank that it has on the disk. One that can't be read counts as the lowest.
    pub(super) fn is_old(&self, id: TrackId) -> bool {
        let row = get::<(TrackId, u32)>(self.disk, &Row::Track(id).key());
        let rank = row.ok().flatten().map_or(0, |(_, rank)| rank);
        self.found.callers.contains(&id)
            || self.found.ranks.get(&id.device).is_some_and(|&last| rank <= last)
            || (id.device != self.me && !self.dated.contains(&id))
    }

    pub(super) fn has_old_capabilities(&self, device: NodeId, card: &Card) -> bool {
        let setter = card.past.set_by.last().map(|incarnation| TrackId { device, incarnation });
        self.found.versions.get(&device).is_some_and(|&last| card.capabilities.version <= last)
            || (device != self.me && setter.is_none_or(|start| self.is_old(start)))
    }

    pub(super) fn has_question(&self, version: u64) -> bool {
        self.found.asked_version == Some(version)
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
