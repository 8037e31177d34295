//! Who belongs in the roll call of a command that has not been cancelled, and in which list.

use echelon_api::{Answer, CommandState};
use echelon_incident::NodeId;

use super::Replay;
use crate::facts::Fate;
use crate::facts::commands::Roll;
use crate::facts::inbox::Appearance;
use crate::findings::Findings;
use crate::history::{Micros, RollList};
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::GRACE;

impl Replay<'_> {
    /// No one is named twice, no target is left out, and no one else is named.
    pub(super) fn judge_listing(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (truth, order, at) = (self.truth, self.order, roll.read.at);

        let is_target = truth.tree.is_unit(order.target) || device == order.target;
        let stayed = truth.surely_bound(order, device).covers(0, at)
            && !truth.parts_for(order, device).any(|part| truth.may_seem_gone(device, truth.reach(&part), roll.read));
        // One that is outside an area is accounted for, as if it were pending.
        let [applied, pending, left] = self.places(device);
        let places = [applied, pending + i64::from(self.is_in(RollList::Outside, device)), left];
        let has_left = left > 0 && !self.may_be_overruled(device);
        let is_right = match places.iter().sum::<i64>() {
            0 => !(self.is_complete && is_target && stayed),
            1 => is_target && self.may_be_named(device, 0, at) && !(stayed && has_left),
            radios => is_target && radios as u64 <= 1 + truth.twins_in(device, roll.read),
        };
        let what = || {
            format!(
                "{} wrongly had {} {places:?} times as applied, pending and left",
                self.what(roll),
                truth.name(device)
            )
        };
        if !findings.check(Promise::TrueAcknowledgments, is_right, what) || stayed {
            return;
        }
        if places == [0; 3] {
            // Once a command has expired, only those who joined after its issue may drop out. Only they may come into doubt.
            let must_stay = roll.state == CommandState::Standing && !self.is_in(RollList::Maybe, device);
            let vanished = roll.read.node == order.issuer
                && (must_stay || self.was_listed(device))
                && self.was_named(roll, device)
                && self.was_in_reach(device, at);
            findings.check(Promise::TrueAcknowledgments, !vanished, || format!("{}, having named it before", what()));
            let is_dropped = roll.read.node == order.issuer
                && [RollList::Maybe, RollList::Released].iter().all(|&list| !self.is_in(list, device))
                && truth.is_owed(order, device)
                && self.must_stay_in_doubt(roll, device);
            findings.check(Promise::TrueAcknowledgments, !is_dropped, || format!("{}, having had it in doubt", what()));
        } else if !roll.stale {
            let joined = !truth.is_one_act(order) && self.may_be_named(device, order.sent, at);
            let is_right = joined || truth.listed(order, device) != Some(false);
            findings.check(Promise::TrueAcknowledgments, is_right, || format!("{}, which was no target", what()));
        }
    }

    /// Whether the command can have seemed to bind a device in `from..=to`, or to follow it. One that it had not bound may still take it as its
    /// unit is moved, and that receipt is true.
    pub(super) fn may_be_named(&self, device: NodeId, from: Micros, to: Micros) -> bool {
        let (truth, order) = (self.truth, self.order);
        let took_it_then = |entry: &&Appearance| truth.may_take(order, device).touches(entry.earliest, entry.seen);
        truth.seemed_bound(order, device).touches(from, to)
            || truth.may_be_awaited_from(order, device) <= to
            || truth.may_be_on_other_roll(order, device, to)
            || (self.is_in(RollList::Applied, device)
                && self.deeds.taken.get(&(order.id, device)).is_some_and(took_it_then))
    }

    /// Whether an earlier read had a device in doubt, and no proof can have ended that. A stay that began after that read
    /// counts only once the issuer must have heard of it.
    fn must_stay_in_doubt(&self, roll: &Roll, device: NodeId) -> bool {
        let (truth, order) = (self.truth, self.order);
        self.was_in(RollList::Maybe, roll, device) && {
            let (first, _) = self.listed_at[&(device, RollList::Maybe)];
            let heard = truth.knew_since(device, order.issuer, roll.read.at).max(first);
            truth.surely_bound(order, device).touches(order.done, heard.min(order.expiry.0))
        }
    }

    /// Whether it was surely in reach after the issue. A stale read may name one that is no target, as it left before the
    /// issuing call returned, and the issuer need not have heard by `at` that it is back.
    fn was_in_reach(&self, device: NodeId, at: Micros) -> bool {
        let (truth, order) = (self.truth, self.order);
        let heard = truth.knew_since(device, order.issuer, at).max(order.done);
        let (from, until) =
            if self.named_as_current.contains(&device) { (order.sent, NEVER) } else { (order.done, heard) };
        truth.is_owed(order, device) && truth.surely_bound(order, device).touches(from, until)
    }

    /// At the check, a node has each device in the same list as the issuer. Below the issuer it answers for its own only.
    pub(super) fn judge_agreement(&self, issuers: &Self, findings: &mut Findings) {
        let truth = self.truth;
        let Some((roll, original)) =
            self.last.zip(issuers.last).filter(|both| both.0.read.is_final && both.1.read.is_final)
        else {
            return;
        };
        let covers = |device| {
            truth.tree.commands(roll.read.node, self.order.issuer) || truth.placements.ends_in(device, roll.read.node)
        };
        let places = |replay: &Self, device| {
            let counts = replay.names.get(&device).copied().unwrap_or_default();
            [RollList::Applied, RollList::Pending, RollList::Left, RollList::Maybe, RollList::Released]
                .map(|list| counts[list as usize])
        };
        let mut devices = self.names.keys().chain(issuers.names.keys()).copied();
        let differs = |device| self.is_in(RollList::Outside, device) != issuers.is_in(RollList::Outside, device);
        let outsider = devices.clone().find(|&device| covers(device) && differs(device));
        findings.check_settled(Promise::Converged, outsider.is_none(), || {
            let name = truth.name(outsider.unwrap_or_default());
            format!("{} differed from the issuer on whether {name} is outside", self.what(roll))
        });
        let odd = devices.find(|&device| covers(device) && places(self, device) != places(issuers, device));
        findings.check_settled(Promise::Converged, odd.is_none(), || {
            let device = odd.unwrap_or_default();
            let (name, here, there) = (truth.name(device), places(self, device), places(issuers, device));
            format!(
                "{} had {name} {here:?} times as applied, pending, left, in doubt and released, but {} had {there:?}",
                self.what(roll),
                truth.shown(original.read)
            )
        });
    }

    /// At the check, each device is where it belongs.
    pub(super) fn judge_outcome(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (truth, order) = (self.truth, self.order);
        if !truth.tree.exists(device) {
            return self.judge_retired(roll, device, findings);
        }
        let faults = truth.facts.faults.of(device);
        let [applied, pending, left] = self.places(device).map(|count| count > 0);
        let taken = self.deeds.taken.get(&(order.id, device));
        let inside = truth.ends_bound(order, device);
        let may_be_outside = || !truth.in_area(order, device).surely.covers(roll.read.sent - GRACE, roll.read.at);
        let (expected, is_right) = match taken {
            _ if self.is_in(RollList::Outside, device)
                && taken.is_none_or(|it| it.lost != NEVER)
                && may_be_outside() =>
            {
                ("outside only if it is in the target", inside)
            }
            _ if inside && !truth.is_owed(order, device) && taken.is_none_or(|entry| entry.lost != NEVER) => {
                ("anything", true)
            }
            Some(entry) if inside || (entry.lost == NEVER && self.remembers_receipt(device, entry.seen)) => {
                self.outcome_of_taking(device)
            }
            // A receipt that a lost disk may have taken may also have survived. A device that still asks its holder is then awaited.
            Some(entry) if entry.lost == NEVER && pending && !applied && self.outcome_of_taking(device).1 => {
                ("pending", true)
            }
            _ if inside && self.may_be_overruled(device) => ("applied, pending or left", applied || pending || left),
            _ if inside => ("applied or pending", applied || pending),
            _ if self.was_listed(device) => ("applied or left", applied || left),
            _ => ("anything but pending", !pending),
        };
        findings.check_settled(Promise::Converged, is_right, || {
            let shown = format!("applied {applied}, pending {pending}, left {left}");
            format!("{} should name {} as {expected}, but has: {shown}", self.what(roll), truth.name(device))
        });

        let answers = self.answers(device);
        let last = answers.last().filter(|(call, last)| {
            call.fate == Fate::Saved
                && faults.keeps(call.done)
                // It gives way to an answer on a lost disk that it can't be proved to follow.
                && (*last != Answer::Safe || faults.losses.is_empty())
                && answers.iter().all(|(other, said)| said == last || other.done < call.sent)
                // A later `unable` on another route is shown on this one too.
                && (*last == Answer::Unable || self.unables_elsewhere(device).all(|other| other.done < call.sent))
        });
        if let Some(&(_, answer)) = last {
            let list = if answer == Answer::Unable { RollList::Unable } else { RollList::Accepted };
            findings.check_settled(Promise::Converged, self.is_in(list, device), || {
                format!("{} should name {} as {answer:?}", self.what(roll), truth.name(device))
            });
        }
    }
}
