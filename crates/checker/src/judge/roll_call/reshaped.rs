//! That a change on paper takes no one out of a roll call: those whose unit is being moved, and those who are retired.

use echelon_api::CommandKind;
use echelon_incident::NodeId;

use super::Replay;
use crate::facts::commands::Roll;
use crate::findings::{Breach, Findings};
use crate::history::RollList;
use crate::report::Promise;
use crate::spans::Spans;
use crate::time::FAULT_LAG_MAX;
use crate::truth::Truth;
use crate::truth::orders::Order;

/// Those whom an evacuation binds by a move that their unit has yet to save, and when. The issuer may not know where a
/// device is that has come or moved in any other way, so those are left out.
pub(super) fn bound_on_paper(truth: &Truth, order: &Order) -> Vec<(NodeId, Spans)> {
    let is_moved_once = |&device: &NodeId| {
        let placement = truth.placements.of(device);
        let transfers = || placement.units.iter().flat_map(|&unit| truth.chains().transfers(unit)).count();
        !placement.is_fixed && placement.moves.is_empty() && truth.tree.added_with(device).is_none() && transfers() == 1
    };
    let when =
        |device| truth.surely_bound(order, device).minus(&truth.placements.surely_in(device, truth.reach(order)));
    let devices = truth.placements.visitors(&order.target).iter().copied().filter(is_moved_once);
    devices.map(|device| (device, when(device))).collect()
}

impl Replay<'_> {
    pub(super) fn judge_on_paper(&self, roll: &Roll, findings: &mut Findings) {
        for &(device, _) in self.on_paper.iter().filter(|(_, when)| when.covers(roll.read.sent, roll.read.at)) {
            let [applied, pending, _] = self.places(device);
            let is_named = applied + pending > 0 || self.is_in(RollList::Outside, device);
            findings.check(Promise::TrueAcknowledgments, is_named, || {
                format!(
                    "{} did not await {}, whose unit had yet to save its move",
                    self.what(roll),
                    self.truth.name(device)
                )
            });
        }
    }

    /// A retired radio is awaited until news can have come that it has the evacuation, or has saved its retirement.
    pub(super) fn may_be_released(&self, roll: &Roll, device: NodeId) -> bool {
        let (truth, read) = (self.truth, roll.read);
        let retirements = || truth.chains().retirements(device).filter(|call| call.sent <= read.at);
        if retirements().next().is_none() {
            return false;
        }
        self.order.issue.command.kind != CommandKind::Evacuate
            || !roll.named
            || truth.chains().write_off(device).is_some_and(|call| call.sent <= read.at)
            || self.is_in(RollList::Applied, device)
            || retirements().any(|call| truth.may_have_word(call, device, truth.news(device, read.node, read.at)))
    }

    /// A radio that is switched off for good may have applied a command just before, which no client saw. It can't have
    /// done so long before, or with no news of it.
    pub(super) fn may_have_applied_unseen(&self, roll: &Roll, device: NodeId) -> bool {
        let faults = self.truth.facts.faults.of(device);
        let Some(gone) = faults.gone.filter(|_| faults.losses.len() == 1) else { return true };
        gone <= roll.read.at + FAULT_LAG_MAX && self.truth.may_have_word(self.order.call, device, gone)
    }

    /// At the check, a retired target is released. If it was out of reach, it may never have saved that.
    pub(super) fn judge_retired(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let truth = self.truth;
        let [applied, pending, left] = self.places(device).map(|count| count > 0);
        let what = |fault| format!("{} {fault} {}, which was retired", self.what(roll), truth.name(device));
        if self.is_in(RollList::Outside, device) {
            return;
        }
        if !(applied || pending || left) {
            findings.check(Promise::TrueAcknowledgments, !self.was_listed(device), || what("had forgotten"));
            return;
        }
        let (Some(call), Some(gone)) = (truth.chains().retirement(device), truth.facts.faults.of(device).gone) else {
            return;
        };
        let was_told = truth.is_written_off(device)
            || [call.node, self.order.issuer].iter().all(|&unit| truth.heard_by(device, unit, call.done) <= gone);
        // One that had moved out before has left, like any other.
        let was_target = truth.surely_bound(self.order, device).contains(call.sent.saturating_sub(1));
        // One that has joined a crew which serves is still on the ground.
        let may_have_stayed = self.order.issue.command.kind == CommandKind::Evacuate
            && truth.placements.of(device).crews_at(gone - 1).iter().any(|&crew| truth.tree.exists(crew));
        let is_right = may_have_stayed || self.is_in(RollList::Released, device) || !(was_told && was_target);
        findings.check_as(Breach::Late, Promise::Converged, is_right, || what("had not released"));
    }
}
