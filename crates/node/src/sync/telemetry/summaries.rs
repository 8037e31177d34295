//! Takes in the summaries of other units.

use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::replica::{Published, Replica};
use crate::sync::Replicating;

impl Replicating<'_> {
    pub(crate) fn merge_summary(&mut self, unit: NodeId, summary: Published) {
        // One that is given in a unit's place is dated by that unit's last word, however its rows have changed since.
        let is_news = |known: &Published| {
            known.at < summary.at || (self.replica.has_stopped_publishing(unit) && known.totals != summary.totals)
        };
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
