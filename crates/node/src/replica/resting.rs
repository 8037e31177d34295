//! Radios that have gone home. A season retires five times as many as ever serve at once, so memory keeps only what comparisons
//! and lists of names need of them. Their tracks and enrolments are on the disk alone, and any news brings the tracks back.

use std::collections::BTreeMap;
use std::ops::Range;

use echelon_crdt::{IdSet, Incarnation, Snapshot, Track, TrackId};
use echelon_incident::{AmendmentId, Amounts, Listing, NodeId};
use serde::{Deserialize, Serialize};

use super::{Replica, hash_of_latest};

/// So many ids in a row share a block, which is a row on the disk.
const BLOCK_IDS: u32 = 64;

/// Disks hold these in postcard's encoding, so no field may change.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Rest<'a> {
    pub device: u32,
    pub tracks: Option<TrackHashes>,
    /// The tag of its enrolment, and that one's name, kind and capabilities.
    #[serde(borrow)]
    pub enrolment: Option<(u32, &'a str, &'a str, Amounts)>,
}

/// What a comparison lists for a device: of its tracks, and then of its critical events, the hash of its earlier starts and that of
/// its latest. Zero is for none.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TrackHashes {
    pub hashes: [[[u8; 8]; 2]; 2],
    /// The latest's start, its rank and its two counts, which tell whether a link has carried it.
    pub latest: (Incarnation, u32, u32, u32),
}

#[derive(Default)]
pub struct Resting {
    blocks: BTreeMap<u32, Box<[u8]>>,
    /// Those that have tracks, none of which has been brought back.
    pub(super) asleep: IdSet,
}

fn unpack(mut bytes: &[u8]) -> impl Iterator<Item = Rest<'_>> {
    std::iter::from_fn(move || {
        let rest;
        (rest, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(rest)
    })
}

impl Rest<'_> {
    pub fn enrolment_id(&self) -> Option<AmendmentId> {
        self.enrolment.as_ref().map(|&(tag, ..)| AmendmentId { device: NodeId(self.device), tag })
    }
}

impl Resting {
    pub fn block_of(device: NodeId) -> u32 {
        device.0 / BLOCK_IDS
    }

    pub fn within(&self, ids: Range<u32>) -> impl Iterator<Item = Rest<'_>> {
        let blocks = self.blocks.range(ids.start / BLOCK_IDS..=ids.end.max(ids.start) / BLOCK_IDS);
        blocks.flat_map(|(_, bytes)| unpack(bytes)).filter(move |rest| ids.contains(&rest.device))
    }

    pub fn get(&self, device: NodeId) -> Option<Rest<'_>> {
        self.within(device.0..device.0.saturating_add(1)).next()
    }

    pub fn enrolments(&self, ids: Range<u32>) -> impl Iterator<Item = AmendmentId> {
        self.within(ids).filter_map(|rest| rest.enrolment_id())
    }

    /// For one that has proved to be a thief's.
    pub fn drop_enrolment(&mut self, id: AmendmentId) {
        let rest = self.get(id.device).filter(|rest| rest.enrolment_id() == Some(id));
        let block = Self::block_of(id.device);
        let bytes = rest.map(|rest| self.pack(block, &[Rest { enrolment: None, ..rest }]));
        self.blocks.extend(bytes.map(|bytes| (block, bytes.into())));
    }

    /// The bytes of a block, once it also has these.
    pub fn pack(&self, block: u32, new: &[Rest]) -> Vec<u8> {
        let held = self.blocks.get(&block).into_iter().flat_map(|bytes| unpack(bytes));
        let all = BTreeMap::from_iter(held.chain(new.iter().cloned()).map(|rest| (rest.device, rest)));
        all.values().fold(Vec::new(), |bytes, rest| postcard::to_extend(rest, bytes).expect("a vector takes any bytes"))
    }
}

impl Replica {
    /// For a block that is on the disk. Returns those in it that have tracks, or `None` if this node can't have written it.
    pub fn load_resting(&mut self, bytes: &[u8]) -> Option<IdSet> {
        let (mut ids, mut with_tracks) = (IdSet::default(), IdSet::default());
        for rest in unpack(bytes) {
            ids.insert(rest.device);
            rest.enrolment_id().into_iter().for_each(|id| self.amendments.leave_to_disk(id));
            rest.tracks.inspect(|_| _ = with_tracks.insert(rest.device));
        }
        let first = ids.iter().next().filter(|_| self.tree().are_devices(&ids))?;
        self.resting.blocks.insert(Resting::block_of(NodeId(first)), bytes.into());
        Some(with_tracks)
    }

    /// Their blocks have been saved, and none of their tracks has changed since.
    pub fn put_to_sleep(&mut self, devices: &IdSet) {
        self.resting.asleep.insert_all(devices);
        devices.iter().map(NodeId).for_each(|device| self.forget_tracks(device));
    }

    pub(super) fn listing_at_rest(&self, device: NodeId) -> Option<Listing<'_>> {
        let (_, name, kind, mut capabilities) = self.resting.get(device)?.enrolment?;
        capabilities.retain(|(place, _)| usize::from(*place) < self.incident.settings.catalogue.capabilities.len());
        Some(Listing { name, kind, capabilities })
    }

    pub fn is_asleep(&self, device: NodeId) -> bool {
        self.resting.asleep.contains(device.0)
    }

    /// The hashes that a comparison lists for a device that is asleep.
    pub fn hashes_asleep(
        &self,
        device: NodeId,
        is_holdings: bool,
        is_carried: impl Fn(TrackId, &Snapshot) -> bool,
    ) -> Option<[u64; 2]> {
        let TrackHashes { hashes, latest } = self.is_asleep(device).then(|| self.resting.get(device)?.tracks)??;
        let ([earlier, last], (incarnation, rank, telemetry, criticals)) =
            (hashes[usize::from(is_holdings)].map(u64::from_le_bytes), latest);
        let (id, snapshot) =
            (TrackId { device, incarnation }, Snapshot { telemetry, criticals, ..Snapshot::default() });
        let is_left_out = !is_holdings && is_carried(id, &snapshot);
        Some([earlier, if is_left_out { hash_of_latest(id, &Track { rank, ..Track::default() }, true) } else { last }])
    }

    /// The radios that are known to have gone home, and still have records in memory.
    pub fn ready_to_rest(&self) -> IdSet {
        let tree = self.tree();
        let gone = tree.retired().intersection(&tree.devices());
        if gone.is_empty() {
            return gone;
        }
        let enrolled: IdSet = self.amendments.records().keys().map(|id| id.device.0).collect();
        let is_movable = |&device: &u32| self.amendments.lone_enrolment(NodeId(device)).is_some();
        let enrolled = enrolled.intersection(&gone).iter().filter(is_movable).collect();
        let tracked = self.tracks.keys().map(|id| id.device.0).collect();
        let needed = self.maydays.callers().chain([self.me]).map(|device| device.0).collect();
        IdSet::union([&enrolled, &tracked, &self.dropped]).intersection(&gone).minus(&self.leaving()).minus(&needed)
    }
}
