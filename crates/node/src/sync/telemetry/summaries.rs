//! Takes in the summaries of other units.

use echelon_crdt::{SECOND, Time, fingerprint};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::replica::{Published, Replica};
use crate::sync::Replicating;

/// More than the hops blur a date by, and less than the time for which a summary is sent again after its date.
const BLUR: Time = 20 * SECOND;

impl Replicating<'_> {
    pub(crate) fn merge_summary(&mut self, unit: NodeId, summary: Published, from: NodeId) {
        let hash = fingerprint(&summary.totals) as u32;
        let before = self.state.telemetry.summaries_told.insert(unit, (from, hash));
        // Another neighbour's copy may only have stopped a little sooner than ours.
        let has_changed = before.is_some_and(|(peer, told)| peer == from && told != hash);
        // One that is given in a unit's place is dated by that unit's last summary, however its rows have changed since. A backlog can hold
        // that up for minutes.
        let is_dated_alike = |known: &Published| {
            summary.at.is_some_and(|at| known.at <= Some(at + BLUR) && known.at < Some(self.now - BLUR))
        };
        let is_of_same_word =
            |known: &Published| self.replica.has_stopped_publishing(unit) || (has_changed && is_dated_alike(known));
        let is_news =
            |known: &Published| known.at < summary.at || (known.totals != summary.totals && is_of_same_word(known));
        if unit != self.me && self.replica.summaries.get(&unit).is_none_or(is_news) {
            let adrift = |replica: &Replica| replica.tree().is_top(unit) && replica.has_radios_in_void_units();
            let before = adrift(self.replica);
            self.replica.summaries.insert(unit, summary);
            self.changes.extend((adrift(self.replica) != before).then_some(Change::Heard));
            self.changes.push_back(Change::Readings);
            if self.replica.units_above().any(|above| above == unit) {
                self.saver.mark(self.now, Row::Summary(unit));
                self.pass_on_summaries();
            }
        }
    }
}
