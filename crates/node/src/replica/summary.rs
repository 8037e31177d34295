//! A unit's summary with its ages: folded here for this node's own units, and as published for the others.
//!
//! Every ancestor keeps one row for each descendant, so a card's version decides where a device counts, and it counts
//! once. `ic` takes a division's fresher readings from its published summary, corrected by the rows of any movers that
//! the two place differently. Any other summary of a unit below is dated by a watermark.

use echelon_crdt::{SECOND, Time, Totals, fingerprint};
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
    /// For a division, which devices it counts: see [`super::borders::Borders::digest`]. For the top, how many
    /// are [in void units](Replica::in_void_units).
    pub members: u32,
    /// Whether the totals are as they were a second before. If so they are worth passing on at once.
    pub is_settled: bool,
}

/// A division's own summary, whose readings are fresher than the rows that have crossed its uplink. It is corrected
/// by the rows of the movers that it has not caught up with, so that no device counts in two divisions.
struct StandIn {
    own: Published,
    had_leavers: bool,
}

impl Published {
    /// With the stand-in's readings, unless it has seen fewer events.
    fn freshened(mut self, stand_in: Option<StandIn>) -> Self {
        if let Some(StandIn { own, .. }) = stand_in
            && own.totals.events >= self.totals.events
        {
            self.totals.take_readings([&own.totals].into_iter());
            (self.at, self.oldest) = (own.at, self.oldest.max(own.oldest));
        }
        self
    }
}

impl Replica {
    /// A device below this node was last heard no earlier than this. No disk keeps it.
    pub fn heard_at(&self, device: NodeId) -> Option<Time> {
        self.rollup.borrow().member(device)?.heard
    }

    /// Whether a unit is retired and its relay out of reach. Radios may be left in it, so the units above give its summary.
    pub fn has_stopped_publishing(&self, unit: NodeId) -> bool {
        self.tree().is_retired(unit) && !self.reach().contains(unit.0)
    }

    /// `None` unless the unit is this node or below it.
    pub fn summarise(&self, unit: NodeId, now: Time) -> Option<Published> {
        let mut summary = self.summarise_rows(unit, now)?;
        if !self.tree().is_top(unit) {
            return Some(summary.freshened(self.stand_in(unit, now)));
        }
        let divisions = self.incident.tree.children(unit);
        let part = |division| {
            // It may have had more of a leaver's events than our row has, and the whole would count those twice.
            let stand_in = self.stand_in(division, now).filter(|stand_in| !stand_in.had_leavers);
            Some(self.summarise_rows(division, now)?.freshened(stand_in))
        };
        let parts: Vec<Published> = divisions.filter_map(part).collect();
        summary.totals.take_readings(parts.iter().map(|part| &part.totals));
        summary.oldest = parts.iter().map(|part| part.oldest).min().flatten();
        summary.members = self.in_void_units().len() as u32;
        Some(summary)
    }

    fn summarise_rows(&self, unit: NodeId, now: Time) -> Option<Published> {
        let mut rollup = self.rollup.borrow_mut();
        let (totals, [absent, present]) = rollup.totals(&self.incident.tree, unit)?;
        let lately = Some(self.reviewed_at - PRESENCE_LAG);
        // The rows' own times would be fresher, but a whole earlier start of a device may still be on its way.
        let at = if unit == self.tree().place(self.me) { Some(now) } else { self.watermarks.of(unit) };
        let oldest = absent.min(present.max(lately)).min(Some(now));
        Some(Published {
            at,
            oldest,
            totals: totals.clone(),
            members: self.borders.digest(unit) ^ self.digest_of_crews(unit),
            is_settled: false,
        })
    }

    /// So that a division's summary stands in for no rows by another tree. It is 0 while that has its first crews.
    fn digest_of_crews(&self, unit: NodeId) -> u32 {
        let exchanged = (self.tree().tier(unit) == Tier::Division).then(|| self.tree().crews_exchanged(unit));
        exchanged.filter(|crews| !crews.is_empty()).map_or(0, |crews| fingerprint(&crews) as u32)
    }

    fn stand_in(&self, division: NodeId, now: Time) -> Option<StandIn> {
        let is_division = self.tree().tier(division) == Tier::Division;
        let is_usable = |own: &&Published| is_division && division != self.me && own.at > Some(now - STANDS_IN_FOR);
        let mut own = self.summaries.get(&division).filter(is_usable)?.clone();
        let (rollup, mut had_leavers) = (self.rollup.borrow(), false);
        for device in self.borders.disputed(division, own.members ^ self.digest_of_crews(division))? {
            let row = rollup.member(device)?;
            if self.tree().contains(division, row.crew) {
                own.totals.add_readings_of(row);
                own.oldest = own.oldest.min(row.heard);
            } else {
                own.totals.remove_readings_of(row)?;
                had_leavers = true;
            }
        }
        Some(StandIn { own, had_leavers })
    }
}
