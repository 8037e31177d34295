//! Makes a track again from the events that a salvage has kept.
//!
//! Two snapshots with the same counts are taken to be the same, and the greater wins if they are not. So a value that can't be
//! proved the newest is left out. What lacks a value is the lesser, and gives way to any true copy.

use std::collections::BTreeMap;

use echelon_crdt::{Sample, Snapshot, Track, TrackId, Values};
use echelon_incident::NodeId;

use super::schema::{Counts, Logged, Meta, Table, get};
use crate::Disk;

/// Ranks only rise, so a start whose rank is lost gets the least that it must have had. The last to run on this disk was above
/// all that the disk has, and any other was above those that had run before it. A start that came from a neighbour is left to them.
pub fn rank_own_starts(disk: &dyn Disk, me: NodeId, tracks: &mut BTreeMap<TrackId, Track>) {
    let last = get::<Meta>(disk, &Table::Meta.key(&[])).ok().flatten().map(|meta| meta.ledger.incarnation);
    let events_left = |id: &TrackId| match get::<Counts>(disk, &Table::Starts.key(&id.incarnation)) {
        _ if last == Some(id.incarnation) => Some(u64::MAX),
        left => left.ok().flatten().map(|left| left.chunks.saturating_add(left.criticals)),
    };
    let mut own: Vec<_> = tracks.range_mut(TrackId::all_of(me)).map(|(id, track)| (events_left(id), track)).collect();
    // Of two that left as many events, the one that has some of its own is the earlier, and only such a one is made again.
    own.sort_by_key(|(left, track)| (*left, track.rank));
    let (mut of_all, mut of_this_disk) = (0, 0);
    for (left, track) in own {
        if track.rank == 0 && left.is_some() {
            track.rank = u32::saturating_add(if left == Some(u64::MAX) { of_all } else { of_this_disk }, 1);
        }
        of_all = of_all.max(track.rank);
        of_this_disk = of_this_disk.max(left.map_or(0, |_| track.rank));
    }
}

/// The events that follow a snapshot, with each class in the order of its numbers.
pub struct Later<'a> {
    pub telemetry: &'a [Logged],
    pub criticals: &'a [(u32, Sample)],
}

#[derive(Clone, Copy)]
enum Step<'a> {
    Telemetry(&'a Logged),
    Critical(&'a (u32, Sample)),
}

impl Later<'_> {
    /// Only a device's own times tell the order of its two classes. Elsewhere a value must be the same in either order.
    pub fn rebuild(&self, saved: &Snapshot, is_own: bool) -> Snapshot {
        let (telemetry, criticals) =
            (self.telemetry.iter().map(Step::Telemetry), self.criticals.iter().map(Step::Critical));
        let at = |step: &Step| match step {
            Step::Telemetry(entry) => entry.sample.at,
            Step::Critical((_, event)) => event.at,
        };
        let mut orders: [Vec<Step>; 2] =
            [telemetry.clone().chain(criticals.clone()).collect(), criticals.chain(telemetry).collect()];
        for steps in orders.iter_mut().filter(|steps| is_own && steps.iter().all(|step| at(step).is_some())) {
            steps.sort_by_key(at);
        }
        let [mut one, other] = orders.map(|steps| replay(saved, &steps));
        one.fix = one.fix.filter(|fix| Some(fix.point) == other.fix.map(|fix| fix.point));
        if one.readings != other.readings {
            one.readings = Values::default();
        }
        one
    }
}

fn replay(saved: &Snapshot, steps: &[Step]) -> Snapshot {
    let (mut snapshot, mut has_all_readings) = (saved.clone(), true);
    for step in steps {
        let (count, number, sample, is_range) = match step {
            Step::Telemetry(entry) => (&mut snapshot.telemetry, entry.last, &entry.sample, entry.folded.is_some()),
            Step::Critical((number, event)) => (&mut snapshot.criticals, *number, event, false),
        };
        let follows = count.checked_add(1) == Some(number);
        *count = number.max(*count);
        // A range has the newest of everything. After a gap, any value that came before may have been replaced.
        if is_range || !follows {
            (snapshot.fix, snapshot.readings, has_all_readings) = (None, Values::default(), is_range);
        }
        snapshot.observe(sample);
    }
    // Some of the readings may be greater than all of them.
    Snapshot { readings: if has_all_readings { snapshot.readings } else { Values::default() }, ..snapshot }
}
