//! A unit's summary with its ages: folded here for this node's own units, and as published for the others.

use echelon_crdt::{IdSet, SECOND, Time, Totals};
use echelon_incident::{NodeId, Tier};
use serde::{Deserialize, Serialize};

use super::{PRESENCE_LAG, Replica};

/// How old a division's own summary may be and still stand in for `ic`'s rows.
const STANDS_IN_FOR: Time = 10 * SECOND;

/// Of two for one unit the later wins. It needs no version, as its unit publishes again every second.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    pub at: Option<Time>,
    /// Every member has been heard since.
    pub oldest: Option<Time>,
    pub totals: Totals,
    /// Whether the totals are as they were a second before. If so they are worth passing on at once.
    pub is_settled: bool,
}

impl Replica {
    /// `None` unless the unit is this node or below it.
    pub fn summarise(&mut self, unit: NodeId, now: Time) -> Option<Published> {
        let (totals, [absent, present]) = self.rollup.totals(&self.incident.tree, unit)?;
        let is_all_in_reach = IdSet::from(self.incident.tree.ids_below(unit, Tier::Crew)).minus(&self.reach).is_empty();
        let lately = Some(self.reviewed_at - PRESENCE_LAG);
        // That a device is present says nothing of its events, until they have had time to come.
        let events_known = if Some(self.reach_grew_at) < lately { present.max(lately) } else { present };
        let present = present.max(lately);
        let at = match totals {
            _ if unit == self.me => Some(now),
            Totals { present: 1.., .. } if is_all_in_reach => events_known,
            // The unit itself may hear those that we can't.
            Totals { present: 1.., .. } => events_known.min(absent),
            Totals { devices: 1.., .. } => absent,
            _ => lately.filter(|_| self.reach.contains(unit.0)),
        };
        let mut summary =
            Published { at, oldest: absent.min(present).min(Some(now)), totals: totals.clone(), is_settled: false };

        if unit == NodeId::IC {
            let divisions = self.incident.tree.children(unit);
            let parts: Vec<Published> = divisions.filter_map(|division| self.summarise(division, now)).collect();
            summary.totals.take_readings(parts.iter().map(|part| &part.totals));
            summary.oldest = parts.iter().map(|part| part.oldest).min().flatten();
        } else if let Some(own) = self.summaries.get(&unit).filter(|_| unit != self.me) {
            // A division's readings are fresher than the rows that have crossed its uplink. While its roster is
            // the one that our rows give, no device can count in two divisions.
            let fits = own.totals.roster_digest == summary.totals.roster_digest;
            if fits && own.totals.events >= summary.totals.events && own.at > Some(now - STANDS_IN_FOR) {
                summary.totals.take_readings([&own.totals].into_iter());
                (summary.at, summary.oldest) = (own.at, summary.oldest.max(own.oldest));
            }
        }
        Some(summary)
    }
}
