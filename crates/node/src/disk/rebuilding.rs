//! Makes a track again from the events that a salvage has kept.
//!
//! Two snapshots with the same counts are taken to be the same, so one that may differ from the true one is marked as a
//! [`Guess`].

use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{EventId, Guess, Incarnation, SECOND, Snapshot, Time, Track, TrackId, Values};
use echelon_incident::NodeId;

use super::schema::{Counts, Logged, Meta, Table, get};
use crate::Disk;

/// Puts in order the starts that ran on this disk. Any other has `None`.
fn events_left(disk: &dyn Disk, start: Incarnation) -> Option<u64> {
    if get::<Meta>(disk, &Table::Meta.key(&[])).ok().flatten().is_some_and(|meta| meta.ledger.incarnation == start) {
        return Some(u64::MAX);
    }
    let left = get::<Counts>(disk, &Table::Starts.key(&start)).ok()??;
    Some(left.chunks.saturating_add(left.criticals))
}

/// Ranks only rise, so a start whose rank is lost gets the least that it must have had. The last to run on this disk was above
/// all that the disk has, and any other was above those that had run before it. A start that came from a neighbour is left to them.
pub fn rank_own_starts(disk: &dyn Disk, me: NodeId, tracks: &mut BTreeMap<TrackId, Track>) {
    let own = tracks.range_mut(TrackId::all_of(me));
    let mut own: Vec<_> = own.map(|(id, track)| (events_left(disk, id.incarnation), track)).collect();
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

/// When each start last had an event, as far as a relay's history has its age. A backlog may have come in any order.
#[derive(Default)]
pub struct Heard(BTreeMap<TrackId, Time>);

impl Heard {
    pub fn note(&mut self, entry: &Logged) {
        if let Some(at) = entry.sample.at {
            self.0.entry(entry.track).and_modify(|last| *last = at.max(*last)).or_insert(at);
        }
    }

    /// Another device's start whose rank is lost was above all those that had ended before its last event.
    pub fn rank_starts(self, me: NodeId, tracks: &mut BTreeMap<TrackId, Track>) {
        let is_lost = |id: &TrackId| id.device != me && tracks.get(id).is_some_and(|track| track.rank == 0);
        let lost: BTreeSet<_> = self.0.iter().filter(|(id, _)| is_lost(id)).map(|(&id, &at)| (at, id)).collect();
        for (at, id) in lost {
            let others = self.0.range(TrackId::all_of(id.device));
            let earlier = others.filter(|(_, last)| last.saturating_add(TIME_ERROR) < at);
            let rank = earlier.filter_map(|(other, _)| Some(tracks.get(other)?.rank.saturating_add(1))).max();
            tracks.entry(id).or_default().rank = rank.unwrap_or(0);
        }
    }
}

/// Puts the whole events in the place of each range that they have filled in. `entries` follow event `after`.
pub fn unfold(entries: Vec<Saved>, mut after: u32, filled_in: &BTreeMap<EventId, Saved>) -> Vec<Saved> {
    let mut unfolded = Vec::new();
    for saved @ (_, Logged { track, last, .. }) in &entries {
        let numbers = std::mem::replace(&mut after, *last).saturating_add(1)..=*last;
        let whole: Option<Vec<&Saved>> = numbers.map(|number| filled_in.get(&track.event(number))).collect();
        unfolded.extend(whole.filter(|_| saved.1.folded.is_some()).unwrap_or_else(|| vec![saved]).into_iter().cloned());
    }
    unfolded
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
    /// The two classes are put in order by their times, as far as those can be trusted.
    pub fn rebuild(&self, disk: &dyn Disk, saved: &Snapshot, is_own: bool) -> Snapshot {
        let error = if is_own { 0 } else { TIME_ERROR };
        let is_critical_first = |(by, telemetry): &Saved, (critical_by, critical): &Saved| {
            let lead = telemetry.sample.at?.checked_sub(critical.sample.at?).filter(|_| by == critical_by)?;
            // A range may end long after its time.
            (lead >= error || (lead <= -error && telemetry.folded.is_none())).then_some(lead > 0)
        };
        let replay = |guess: &dyn Fn(&Saved, &Saved) -> bool| {
            self.replay(saved, |one, critical| is_critical_first(one, critical).unwrap_or_else(|| guess(one, critical)))
        };
        let [one, other] = [false, true].map(|guess| replay(&|_, _| guess));
        let point = |snapshot: &Snapshot| snapshot.fix.map(|fix| fix.point);
        if (point(&one), &one.readings, &one.guess) == (point(&other), &other.readings, &other.guess) {
            return one;
        }
        let events = || self.telemetry.iter().chain(self.criticals);
        let starts = BTreeSet::from_iter(events().map(|&(by, _)| by));
        let starts = BTreeMap::from_iter(starts.into_iter().map(|by| (by, events_left(disk, by))));
        // Nothing shows that it spans more than one.
        let spanning = self.last_if_spanning().and_then(|range| {
            let (_, spanned) = self.criticals.iter().find(|(_, critical)| critical.sample.at >= range.sample.at)?;
            Some((range.last, spanned.last))
        });
        let mut likeliest = replay(&|(by, telemetry), (critical_by, critical)| {
            let is_spanning =
                spanning.is_some_and(|(range, spanned)| range == telemetry.last && critical.last <= spanned);
            (starts[critical_by], false, critical.sample.at) < (starts[by], is_spanning, telemetry.sample.at)
        });
        likeliest.guess.get_or_insert(Box::new(Guess::OF_ORDER));
        likeliest
    }

    /// A range that spans a critical event has the time of the event before the range, or none.
    fn last_if_spanning(&self) -> Option<&Logged> {
        let ((_, last), earlier) = self.telemetry.split_last()?;
        let before = earlier.last().and_then(|(_, before)| before.sample.at);
        (last.folded.is_some() && last.sample.at <= before.map(|at| at.saturating_add(SECOND / 2))).then_some(last)
    }

    fn replay(&self, saved: &Snapshot, is_critical_next: impl Fn(&Saved, &Saved) -> bool) -> Snapshot {
        let mut snapshot = saved.clone();
        let [mut telemetry, mut criticals] = [self.telemetry, self.criticals].map(|events| events.iter().peekable());
        loop {
            let critical = criticals
                .next_if(|critical| telemetry.peek().is_none_or(|telemetry| is_critical_next(telemetry, critical)));
            let gap = Guess::after(&snapshot);
            let count = if critical.is_some() { &mut snapshot.criticals } else { &mut snapshot.telemetry };
            let Some((_, entry)) = critical.or_else(|| telemetry.next()) else { return snapshot };
            let follows = std::mem::replace(count, entry.last).checked_add(1) == Some(entry.last);
            // A range has the newest of everything. After a gap, any value that came before may have been replaced.
            if entry.folded.is_some() {
                (snapshot.fix, snapshot.readings, snapshot.guess) = (None, Values::default(), None);
            } else if !follows {
                snapshot.guess = Some(Box::new(gap));
            }
            snapshot.observe(&entry.sample);
        }
    }
}
