//! When an ancestor must show a device as present, and when it must not.

use std::cell::OnceCell;

use echelon_incident::NodeId;

use crate::facts::Read;
use crate::history::Micros;
use crate::report::Direction;
use crate::time::{FAULT_LAG_MAX, GRACE};
use crate::truth::Truth;

/// For one read on a unit.
pub struct Presence<'a> {
    truth: &'a Truth<'a>,
    read: Read,
    /// Few reads need them.
    departures: OnceCell<Vec<Micros>>,
}

impl<'a> Presence<'a> {
    pub fn new(truth: &'a Truth<'a>, read: Read) -> Self {
        Self { truth, read, departures: OnceCell::new() }
    }

    /// Whether a device below the unit must show as present, or as not present, if either.
    pub fn required(&self, device: NodeId) -> Option<bool> {
        let (truth, read) = (self.truth, self.read);
        let since = read.sent.checked_sub(GRACE)?;
        if truth.urgent_path(device, read.node).covers(since, read.at) {
            let congested = truth
                .congestions(device, read.node, Direction::Up)
                .iter()
                .any(|wait| wait.from <= read.at && wait.until >= since);
            let started_up = since >= truth.facts.load && !truth.is_standing_by(read);
            return (started_up && !congested && truth.placements.surely_in(device, read.node).covers(since, read.at))
                .then_some(true);
        }
        let may_have_answered = truth.maybe_path(device, read.node).touches(since, read.at)
            || (truth.has_news(device, read.node, since, read.at) && self.answered_by_stages(device, since));
        (!may_have_answered).then_some(false)
    }

    fn answered_by_stages(&self, device: NodeId, since: Micros) -> bool {
        let departures = self.departures.get_or_init(|| self.truth.departures(self.read.node, self.read.at));
        self.truth.last_answered(device, departures).is_some_and(|reached| since <= reached + FAULT_LAG_MAX)
    }
}
