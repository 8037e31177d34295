//! Makes a track again from the events that a salvage has kept.
//!
//! Two snapshots with the same counts are taken to be the same, and the greater wins if they are not. One with
//! more events wins whatever it holds. So a snapshot is made again only if its values are proved, and is otherwise left to the neighbours.

use std::collections::BTreeMap;

use echelon_crdt::{Incarnation, SECOND, Snapshot, Time, Track, TrackId, Values};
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

/// How much the times of two events may be out against each other, if one start of a relay dated both.
const TIME_ERROR: Time = 5 * SECOND;

/// An event, with the start that saved it.
type Saved = (Incarnation, Logged);

/// The events that follow a snapshot, with each class in the order of its numbers.
pub struct Later<'a> {
    pub telemetry: &'a [Saved],
    pub criticals: &'a [Saved],
}

impl Later<'_> {
    /// The two classes are put in order by their times, as far as those can be trusted. The values must be the same either way.
    pub fn rebuild(&self, saved: &Snapshot, is_own: bool) -> Option<Snapshot> {
        let error = if is_own { 0 } else { TIME_ERROR };
        let is_critical_first = |(by, telemetry): &Saved, (critical_by, critical): &Saved| {
            let lead = telemetry.sample.at?.checked_sub(critical.sample.at?).filter(|_| by == critical_by)?;
            // A range may end long after its time.
            (lead >= error || (lead <= -error && telemetry.folded.is_none())).then_some(lead > 0)
        };
        let [(one, is_whole), (other, _)] = [false, true].map(|guess| {
            self.replay(saved, |telemetry, critical| is_critical_first(telemetry, critical).unwrap_or(guess))
        });
        let point = |snapshot: &Snapshot| snapshot.fix.map(|fix| fix.point);
        if (point(&one), &one.readings) != (point(&other), &other.readings) {
            return None;
        }
        // A device may have the only copy of its newest position. Without readings, it is the lesser of two with its counts.
        let is_placed = is_own && one.fix.is_some();
        if is_whole { Some(one) } else { is_placed.then(|| Snapshot { readings: Values::default(), ..one }) }
    }

    /// Also says whether no event was missing.
    fn replay(&self, saved: &Snapshot, is_critical_next: impl Fn(&Saved, &Saved) -> bool) -> (Snapshot, bool) {
        let (mut snapshot, mut is_whole) = (saved.clone(), true);
        let [mut telemetry, mut criticals] = [self.telemetry, self.criticals].map(|events| events.iter().peekable());
        loop {
            let critical = criticals
                .next_if(|critical| telemetry.peek().is_none_or(|telemetry| is_critical_next(telemetry, critical)));
            let count = if critical.is_some() { &mut snapshot.criticals } else { &mut snapshot.telemetry };
            let Some((_, entry)) = critical.or_else(|| telemetry.next()) else { return (snapshot, is_whole) };
            let follows = std::mem::replace(count, entry.last).checked_add(1) == Some(entry.last);
            // A range has the newest of everything. After a gap, any value that came before may have been replaced.
            if entry.folded.is_some() || !follows {
                (snapshot.fix, snapshot.readings, is_whole) = (None, Values::default(), entry.folded.is_some());
            }
            snapshot.observe(&entry.sample);
        }
    }
}
