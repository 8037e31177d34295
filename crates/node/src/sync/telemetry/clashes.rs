//! Finds the devices whose identity runs on two radios, from their events alone, so that every ancestor can.
//!
//! An event happened no earlier than its time and no later than its arrival. If one start is known to have begun, another
//! then reports, and the first reports after that, both were running at once. No restart or late event looks like that.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Time, TrackId};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::sync::Replicating;

/// How long a start is watched after its last event, and how long an alarm lasts after its last proof.
const KEPT_FOR: Time = 600 * SECOND;
/// Clocks run at slightly different rates, so the times of old events prove nothing, nor do the smallest differences.
const FRESH_FOR: Time = 120 * SECOND;
const MARGIN: Time = SECOND / 2;
/// A device that crashes in a loop has many recent starts. The last ones to report are watched.
const WATCHED_MAX: usize = 4;

struct Watched {
    /// It had begun by then.
    known_at: Time,
    /// By then, another start had reported since `known_at`.
    rivalled_at: Option<Time>,
    reported_at: Time,
}

#[derive(Default)]
pub struct Clashes {
    /// Only of devices that have had more than one start lately.
    watched: BTreeMap<TrackId, Watched>,
    proved_at: BTreeMap<NodeId, Time>,
}

impl Clashes {
    pub fn devices(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.proved_at.keys().copied()
    }

    fn watch(&mut self, now: Time, id: TrackId, reported_at: Time) -> &mut Watched {
        self.watched.entry(id).or_insert(Watched { known_at: now, rivalled_at: None, reported_at })
    }

    /// A start has reported at `at` or later. `others` are its device's other starts, each with its newest time. Returns
    /// whether that proves a clash.
    fn observe(&mut self, now: Time, id: TrackId, at: Time, others: impl Iterator<Item = (TrackId, Time)>) -> bool {
        if now - at > FRESH_FOR {
            return false;
        }
        others.filter(|&(_, at)| now - at < KEPT_FOR).for_each(|(other, at)| _ = self.watch(now, other, at));
        let mut has_rivals = false;
        for (_, rival) in self.watched.range_mut(TrackId::all_of(id.device)).filter(|&(&other, _)| other != id) {
            has_rivals = true;
            rival.rivalled_at = rival.rivalled_at.or((at > rival.known_at + MARGIN).then_some(now));
        }
        if !has_rivals {
            return false;
        }
        let start = self.watch(now, id, at);
        start.reported_at = start.reported_at.max(at);
        let is_proved = start.rivalled_at.take_if(|rivalled_at| at > *rivalled_at + MARGIN).is_some();
        if is_proved {
            // The alarm goes on only while both do.
            start.known_at = now;
        }
        let mut starts: Vec<_> =
            self.watched.range(TrackId::all_of(id.device)).map(|(&id, of)| (of.reported_at, id)).collect();
        starts.sort_unstable();
        starts.iter().rev().skip(WATCHED_MAX).for_each(|(_, id)| _ = self.watched.remove(id));
        is_proved
    }
}

impl Replicating<'_> {
    /// A neighbour has brought news of a track, dated `at`.
    pub(super) fn watch_for_clash(&mut self, id: TrackId, at: Option<Time>) {
        let others = self.replica.tracks().range(TrackId::all_of(id.device)).filter(|&(&other, _)| other != id);
        let others = others.filter_map(|(&other, track)| Some((other, track.snapshot.at?)));
        if at.is_some_and(|at| self.state.telemetry.clashes.observe(self.now, id, at, others)) {
            self.raise_clash(id.device);
        }
    }

    /// Two starts of this node are known to run at once.
    pub(in crate::sync) fn raise_clash(&mut self, node: NodeId) {
        self.counters.identity_clashes += 1;
        if self.state.telemetry.clashes.proved_at.insert(node, self.now).is_none() {
            self.changes.push_back(Change::Clashes);
        }
    }

    /// At every tick.
    pub(in crate::sync) fn review_clashes(&mut self) {
        let (now, Clashes { watched, proved_at }) = (self.now, &mut self.state.telemetry.clashes);
        watched.retain(|_, start| now - start.reported_at < KEPT_FOR);
        if proved_at.extract_if(.., |_, at| now - *at >= KEPT_FOR).count() > 0 {
            self.changes.push_back(Change::Clashes);
        }
    }
}
