//! Tells the values whose names are known from those that an earlier release saved.
//!
//! That release did not save its catalogue, so its values have only places. Until a node has reached `ic`, the catalogue that it
//! runs under may be another, and may be mended. Meanwhile it keeps which starts have such *unnamed* values, and tells each
//! neighbour along with the values.

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Card, Time, Track, TrackId};
use echelon_incident::NodeId;
use echelon_incident::layout::{self, Decode, Encode, decode_list, encode_list};

use crate::disk::Saver;
use crate::disk::layouts::Stored;
use crate::disk::schema::{Row, Table};
use crate::replica::Replica;
use crate::{Disk, DiskError};

/// A bound on what a captured neighbour can add. It is more than one start for each device of the largest incident.
const EXCEPTIONS_MAX: usize = 65_536;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Inherited {
    /// Whether an earlier release wrote this disk. Every start is then unnamed, and otherwise none, but for the exceptions.
    is_old_disk: bool,
    exceptions: BTreeSet<TrackId>,
    /// The versions of a device's own capabilities that an earlier release left here, and that a neighbour has brought.
    old_version: u64,
    heard_version: u64,
}

/// What is known of the names of some capabilities.
pub(in crate::disk) enum Naming {
    Named,
    Unnamed,
    /// A neighbour has brought them, and a card does not say.
    Unknown,
}

impl Inherited {
    /// `replica` has just been read from an earlier release's disk.
    pub(in crate::disk) fn of_old_disk(replica: &Replica, me: NodeId) -> Self {
        let old_version = replica.cards().get(&me).map_or(0, |card| card.capabilities.version);
        Self { is_old_disk: true, old_version, ..Self::default() }
    }

    pub(in crate::disk) fn is_unnamed(&self, id: TrackId) -> bool {
        self.is_old_disk != self.exceptions.contains(&id)
    }

    /// Returns whether that is news.
    pub(in crate::disk) fn note(&mut self, id: TrackId, is_unnamed: bool) -> bool {
        is_unnamed != self.is_old_disk && self.exceptions.len() < EXCEPTIONS_MAX && self.exceptions.insert(id)
    }

    pub(in crate::disk) fn naming_of(&self, card: &Card, is_own: bool) -> Naming {
        match card.capabilities.version {
            // Until a device sets its capabilities they are the roster's, whose places are those of the right catalogue.
            0 => Naming::Unnamed,
            version if is_own && version <= self.old_version => Naming::Unnamed,
            version if is_own && version > self.heard_version => Naming::Named,
            _ => Naming::Unknown,
        }
    }

    /// Records 3 had each device's last rank and version at the upgrade. Of another device's later starts, only one with an age was
    /// known to be no earlier release's.
    pub(in crate::disk) fn of_records_3(mut bytes: &[u8], disk: &dyn Disk, me: NodeId) -> Result<Self, DiskError> {
        let mut list = || decode_list::<Stored, (NodeId, u64), BTreeMap<_, _>>(&mut bytes).unwrap_or_default();
        let (ranks, versions, mut exceptions) = (list(), list(), BTreeSet::new());
        Table::Tracks.scan(disk, &Table::Tracks.key(&[]), |(id, track): (TrackId, Track), _| {
            let is_later = Some(&track.rank.into()) > ranks.get(&id.device);
            exceptions.extend((is_later && (id.device == me || track.snapshot.at.is_some())).then_some(id));
            true
        })?;
        Ok(Self {
            is_old_disk: true,
            exceptions,
            old_version: versions.get(&me).copied().unwrap_or(0),
            heard_version: 0,
        })
    }
}

impl Saver {
    pub fn is_unnamed(&self, id: TrackId) -> bool {
        self.accepted.as_ref().is_some_and(|accepted| accepted.inherited.is_unnamed(id))
    }

    /// A neighbour has sent values of this start.
    pub fn note_naming(&mut self, now: Time, id: TrackId, is_unnamed: bool) {
        if self
            .accepted
            .as_mut()
            .is_some_and(|accepted| !accepted.has_linked && accepted.inherited.note(id, is_unnamed))
        {
            self.mark(now, Row::Catalogue);
        }
    }

    /// Before a batch. A device saves the capabilities that it sets before they count, so any that its disk lacks are a neighbour's.
    pub(in crate::disk) fn note_heard_capabilities(&mut self, replica: &Replica, me: NodeId) {
        if !self.is_dirty(Row::Card(me)) || self.accepted.as_ref().is_none_or(|accepted| accepted.has_linked) {
            return;
        }
        let saved = self.get::<(NodeId, Card)>(&Row::Card(me).key()).ok().flatten();
        let held = replica.card(me).capabilities;
        if let Some(accepted) = &mut self.accepted
            && saved.is_none_or(|(_, saved)| saved.capabilities != held)
        {
            accepted.inherited.heard_version = held.version;
            self.dirty.insert(Row::Catalogue);
        }
    }
}

impl Encode<Stored> for Inherited {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(&(self.is_old_disk, self.old_version, self.heard_version), out);
        encode_list::<Stored>(self.exceptions.len(), self.exceptions.iter(), out);
    }
}

impl Decode<Stored> for Inherited {
    fn decode(bytes: &mut &[u8]) -> layout::Result<Self> {
        let (is_old_disk, old_version, heard_version) = Decode::<Stored>::decode(bytes)?;
        Ok(Self { is_old_disk, old_version, heard_version, exceptions: decode_list::<Stored, TrackId, _>(bytes)? })
    }
}
