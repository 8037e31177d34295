//! The crews that a device has left. Its card carries them, so that an issuer learns of a stay that is already over.

use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Card, SECOND, Time};

/// A device's last stay in one crew.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Visit {
    pub crew: NodeId,
    /// That of the move that ended it.
    pub version: u64,
    /// It ended at least this long before the device's latest move.
    pub before_s: u32,
    /// Whether it ended no earlier. That needs a device that had caught up, and has run ever since.
    pub is_exact: bool,
}

impl Visit {
    /// Given a time by which the latest move was made.
    pub fn ended_by(&self, moved_by: Time) -> Time {
        moved_by - Time::from(self.before_s) * SECOND
    }
}

/// The latest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Visits(pub Vec<Visit>);

impl Visits {
    /// More crews than anyone joins in a day. It keeps a card within one item, whatever a captured device sends.
    pub const MAX: usize = 255;
    /// A card would otherwise grow with the season.
    const KEPT_S: u32 = 24 * 3_600;

    /// The device moves, at least `elapsed` after it last did.
    pub fn age(&mut self, elapsed: Time, is_exact: bool) {
        for visit in &mut self.0 {
            visit.before_s = visit.before_s.saturating_add((elapsed.max(0) / SECOND) as u32);
            visit.is_exact &= is_exact;
        }
    }

    /// Only those that every issuer has had time to hear of.
    pub fn forget_old(&mut self, is_heard: impl Fn(&Visit) -> bool) {
        self.0.retain(|visit| visit.before_s <= Self::KEPT_S || !is_heard(visit));
    }

    /// The latest move took the device out of this crew.
    pub fn leave(&mut self, crew: NodeId, version: u64, is_exact: bool) {
        self.0.retain(|visit| visit.crew != crew);
        self.0.insert(0, Visit { crew, version, before_s: 0, is_exact });
        self.0.truncate(Self::MAX);
    }

    /// Takes in those of a card that ours overrules.
    pub fn take_in(&mut self, theirs: &Self) {
        for visit in &theirs.0 {
            if self.0.len() < Self::MAX && self.0.iter().all(|ours| ours.crew != visit.crew) {
                self.0.push(Visit { is_exact: false, ..*visit });
            }
        }
    }
}

impl Card {
    /// The stays of which the holder of another card of this device has not heard.
    pub fn visits_beyond(&self, known: &Self) -> Vec<Visit> {
        let is_known = |visit: &Visit| {
            known.past.visits.0.iter().any(|old| (old.crew, old.version) == (visit.crew, visit.version))
        };
        let mut visits: Vec<Visit> = self.past.visits.0.iter().copied().filter(|visit| !is_known(visit)).collect();
        // If none is where the other card had it, they start from an old disk's crew, which the device had left long before.
        let is_unbroken = known.crew.version == 0 || visits.iter().any(|visit| visit.crew == known.crew.value);
        visits.pop_if(|first| !is_unbroken && !first.is_exact);
        visits
    }
}
