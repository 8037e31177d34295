//! That a cancelled command's roll call names each target until it has saved the cancellation.

use echelon_incident::NodeId;

use super::Replay;
use crate::facts::commands::{Id, Roll};
use crate::findings::Findings;
use crate::history::RollList;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{AGE_ERROR_MAX, GRACE};
use crate::truth::orders::End;

impl Replay<'_> {
    pub(super) fn judge_cancelled(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (truth, order, at) = (self.truth, self.order, roll.read.at);
        let [applied, pending, left] = self.places(device);
        let what =
            || format!("{} had {} {pending} times as pending its cancellation", self.what(roll), truth.name(device));
        let is_target =
            (truth.tree.is_unit(order.target) || device == order.target) && self.may_be_named(device, 0, at);
        let radios = if is_target { 1 + truth.twins_in(device, roll.read) as i64 } else { 0 };
        findings.check(Promise::TrueAcknowledgments, applied.max(pending).max(left) <= radios, what);
        if roll.read.node != order.issuer || at + GRACE >= order.expiry.0 {
            return;
        }

        let is_in_doubt =
            self.is_in(RollList::Maybe, device) && !self.was_listed(device) && !self.was_named(roll, device);
        if self.is_in(RollList::Released, device) || is_in_doubt {
            return;
        }
        if pending == 0 {
            // Times can yet rule out one that had left long before the issue.
            let lacks_proof =
                || truth.seemed_bound(order, device).touches(order.sent.saturating_sub(AGE_ERROR_MAX), at);
            let is_known = applied > 0
                || (self.was_named(roll, device)
                    && !self.was_retired_and_no_target(roll, device)
                    && !self.may_be_borrowed(device))
                || (self.was_in(RollList::Maybe, roll, device) && lacks_proof())
                || (self.is_whole(roll) && self.was_listed(device));
            findings.check(Promise::TrueAcknowledgments, !is_known || self.may_have_saved(roll, device), || {
                format!("{}, though it can't have said that it has that", what())
            });
            findings.check(Promise::TrueAcknowledgments, !is_known || self.may_have_told_holder(roll, device), || {
                format!("{}, though it had shown the command and not its end", what())
            });
        } else if roll.read.is_final && order.end == End::Gone && truth.tree.exists(device) {
            let has_it = self.deeds.cancelled.get(&(order.id, device)).is_some_and(|entry| entry.lost == NEVER);
            let is_owed = truth.is_owed(order, device) && truth.ends_bound(order, device);
            findings.check_settled(Promise::Converged, !has_it && !is_owed, || format!("{}, at the check", what()));
        }
    }

    /// A route names those who are only on other routes' rolls until it is cancelled. It then awaits only a working radio that has shown one.
    fn may_be_borrowed(&self, device: NodeId) -> bool {
        let (truth, order) = (self.truth, self.order);
        let is_revoked = truth.placements.of(device).revoked.covers(order.sent, order.cancel_sent);
        let is_unbound = !truth.maybe_bound(order, device).touches(order.sent, order.cancel_sent)
            && truth.showed_other_route_from(order, device) > order.cancel_sent;
        (is_revoked || is_unbound)
            && !self.deeds.taken.contains_key(&(order.id, device))
            && truth.may_be_on_other_roll(order, device, order.cancel_sent)
    }

    /// An issuer on an empty disk names radios by the founding roster. It learns only later of one that had left its target before
    /// the issue, and has been retired.
    fn was_retired_and_no_target(&self, roll: &Roll, device: NodeId) -> bool {
        let (truth, order) = (self.truth, self.order);
        let until = truth.facts.faults.of(device).gone.map_or(NEVER, |gone| gone.saturating_sub(1)).min(roll.read.at);
        !self.named_as_current.contains(&device)
            && truth.chains().retirements(device).any(|call| call.done < order.sent)
            && (until < order.sent || !truth.may_take(order, device).touches(order.sent, until))
    }

    /// The orders whose cancellation ends it. If a theft voids a route that was called off, the one that it replaced is left as cancelled.
    fn enders(&self) -> impl Iterator<Item = Id> {
        let routes = self.truth.orders.other_routes(self.order);
        let voided = routes.filter(|other| other.call.is_stolen && other.issue.replaces.contains(&self.order.id));
        voided.map(|other| other.id).chain([self.order.id])
    }

    /// Whether the device can have saved the cancellation, and news of that can have come back.
    fn may_have_saved(&self, roll: &Roll, device: NodeId) -> bool {
        let truth = self.truth;
        let spoke = truth.news(device, roll.read.node, roll.read.at);
        let mut calls = truth.facts.commands.cancels.iter().filter(|it| self.enders().any(|id| id == it.value));
        calls.any(|cancel| truth.may_have_word(cancel.call, device, spoke))
    }

    /// Whoever has been shown the command, on any disk, is shown its cancellation before that is confirmed.
    fn may_have_told_holder(&self, roll: &Roll, device: NodeId) -> bool {
        let key = (self.order.id, device);
        let shown = self.enders().filter_map(|id| self.deeds.cancelled.get(&(id, device))).min_by_key(|it| it.seen);
        // It may have shown the cancellation and lost its disk before any client looked.
        let unseen = self.order.cancel_sent..=shown.map_or(NEVER, |entry| entry.seen);
        !self.deeds.taken.contains_key(&key)
            || shown.is_some_and(|entry| entry.earliest <= roll.read.at)
            || self.truth.facts.faults.of(device).losses.iter().any(|loss| unseen.contains(&loss.killed))
    }
}
