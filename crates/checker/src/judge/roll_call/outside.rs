//! That a device is shown as outside an area only by its own claim, and only while that can still be true.

use echelon_api::CommandState;
use echelon_incident::NodeId;

use super::Replay;
use crate::facts::commands::Roll;
use crate::findings::Findings;
use crate::history::RollList;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{GRACE, Secs};

impl Replay<'_> {
    fn check_outside(&self, holds: bool, roll: &Roll, device: NodeId, fault: &str, findings: &mut Findings) {
        findings.check(Promise::TrueAcknowledgments, holds, || {
            format!("{} named {} as outside, {fault}", self.what(roll), self.truth.name(device))
        });
    }

    /// For the first read of a run that names it so.
    pub(super) fn judge_word_of_outside(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let was_in = self.truth.in_area(self.order, device).surely.covers(self.order.sent, roll.read.at);
        self.check_outside(!was_in, roll, device, "which had no fix that says so", findings);
        self.judge_outside(roll, device, findings);
    }

    /// For the first and the last.
    fn judge_outside(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (truth, read) = (self.truth, roll.read);
        if roll.state == CommandState::Standing {
            // No more is heard of a retired radio, so its claim holds if it did then. One that can't know is still on the ground.
            let retirement = truth.chains().retirement(device).filter(|_| truth.may_know_retired(device) <= read.at);
            let retired = retirement.map_or(NEVER, |call| call.sent);
            // So does a revoked radio's, if the reply says that it is released.
            let revocations = truth.placements.of(device).revoked.iter().map(|(from, _)| from);
            let is_released = self.is_in(RollList::ReleasedOutside, device);
            let revoked = revocations.filter(|&from| is_released && from <= read.at).last().unwrap_or(NEVER);
            let since = read.sent.min(retired).min(revoked).saturating_sub(GRACE);
            let fault = format!("with no word of it since {}", Secs(since));
            self.check_outside(truth.has_news(device, read.node, since, read.at), roll, device, &fault, findings);
        }
        let taken = self.deeds.taken.get(&(self.order.id, device)).filter(|entry| entry.lost == NEVER);
        let started = truth.facts.faults.of(read.node).last_start(read.at).unwrap_or(0);
        let is_known =
            taken.is_some_and(|entry| truth.heard_by(device, read.node, entry.seen.max(started)) < read.sent);
        self.check_outside(!is_known, roll, device, "long after it was shown the order", findings);
    }

    /// Judges the last read for those whom this one no longer names as outside, or has released. Call it before its changes are made.
    pub(super) fn judge_former_outsiders(&self, roll: &Roll, findings: &mut Findings) {
        for &(device, list, sign) in &roll.changes {
            let has_ended = if sign < 0 { list == RollList::Outside } else { list == RollList::ReleasedOutside };
            if let Some(last) = self.last.filter(|_| has_ended && self.is_in(RollList::Outside, device)) {
                self.judge_outside(last, device, findings);
            }
        }
    }

    pub(super) fn judge_last_outsiders(&self, findings: &mut Findings) {
        let outsiders = self.names.keys().filter(|&&device| self.is_in(RollList::Outside, device));
        outsiders.for_each(|&device| self.last.iter().for_each(|roll| self.judge_outside(roll, device, findings)));
    }
}
