//! That only good news makes anyone safe: no change of route, cancellation, move, revocation, theft or compaction does.

use std::collections::BTreeMap;

use echelon_api::{Answer, CommandState};
use echelon_incident::NodeId;

use super::{Case, Setback, Shown, Stretches, sent_of};
use crate::facts::Fate;
use crate::facts::commands::Roll;
use crate::findings::Findings;
use crate::history::{Micros, RollList};
use crate::report::Promise;
use crate::time::Secs;
use crate::truth::Truth;
use crate::truth::orders::Order;

impl Case<'_> {
    /// Bad news on any route ends the good news on this one.
    pub(super) fn judge_setbacks_elsewhere(&self, findings: &mut Findings) {
        let is_safe = |shown: Shown| shown.has(RollList::Safe);
        let is_accounted = |shown: Shown| shown.has(RollList::Accounted);
        for &(call, kind) in self.elsewhere.iter().filter(|(call, _)| call.fate == Fate::Saved) {
            if kind != Setback::Removal && !self.was_replaced() {
                let mut answers = self.calls.answers.iter();
                let next = answers.find(|(later, it)| it.reply == Answer::Safe && later.done >= call.sent);
                self.expect((call, sent_of(next)), is_safe, "as safe despite an answer on another route", findings);
            }
            if kind != Setback::Accepted {
                let next = self.calls.accounts.iter().find(|account| self.may_override(account, call));
                let fault = "as accounted for despite bad news on another route";
                self.expect((call, sent_of(next)), is_accounted, fault, findings);
            }
        }
    }

    /// Good news that has ended stays so. In one start of the reader, each way out of `not_safe` takes news of its own.
    pub(super) fn judge_revivals(&self, findings: &mut Findings) {
        let (truth, maydays) = (self.truth, &self.truth.facts.maydays);
        let (mut rises, mut last) = ([0; 2], None::<(Micros, Shown)>);
        for (places, shown) in &self.stretches {
            let (roll, at) = (&self.rolls[places.start], self.rolls[places.start].read.at);
            let before = last.filter(|&(since, _)| !truth.facts.faults.of(self.reader).started_within(since, at));
            last = Some((roll.read.sent, *shown));
            let is_safe = shown.has(RollList::Safe);
            if before.is_none() {
                rises = [0; 2];
            }
            if !shown.is_out() || before.is_some_and(|(_, before)| !before.has(RollList::NotSafe)) {
                continue;
            }
            let news = match is_safe {
                // A radio that has lost a disk may have to say it again, once it has heard of its earlier answers.
                true => self.sent_by(Answer::Safe, at).count() + truth.facts.faults.of(self.device).losses.len(),
                false => self.calls.accounts.iter().filter(|(call, it)| !it.is_removal && call.sent <= at).count(),
            };
            let clearings = maydays.clearings.iter().filter(|it| maydays.get(it.value).device == self.device);
            rises[usize::from(is_safe)] += 1;
            // A clearing may overtake the radio's word that it is calling. Its `safe` then counts again once it has heard of that.
            let clearings = clearings.filter(|it| it.call.sent <= at).count() * (1 + usize::from(is_safe));
            let has_cause = rises[usize::from(is_safe)] <= news + clearings;
            findings.check(Promise::TrueAcknowledgments, has_cause, || {
                self.what(roll, "as safe or accounted for again, with no new answer, account or clearing")
            });
        }
    }
}

/// Whoever a start of the reader has named as having any route of an evacuation is on its whole roll calls of each that stands.
pub(super) fn judge_roll(
    truth: &Truth,
    (order, reader): (&Order, NodeId),
    rolls: &[Roll],
    shown: &BTreeMap<NodeId, Stretches>,
    findings: &mut Findings,
) {
    let others =
        truth.orders.other_routes(order).filter_map(|other| truth.facts.commands.rolls.get(&(other.id, reader)));
    let is_whole = |it: &&Roll| it.state == CommandState::Standing && it.named && !it.stale && it.partial.is_none();
    let is_named = |it: Shown| [RollList::Applied, RollList::Pending, RollList::Left].iter().any(|&list| it.has(list));
    let (faults, never_shown) = (truth.facts.faults.of(reader), vec![(0..rolls.len(), Shown::default())]);
    for earlier in others.flatten().chain(rolls) {
        let next = rolls.partition_point(|roll| roll.read.sent <= earlier.read.at);
        for &(device, ..) in earlier.changes.iter().filter(|it| (it.1, it.2) == (RollList::Applied, 1)) {
            let gaps = shown.get(&device).unwrap_or(&never_shown).iter().filter(|(_, shown)| !is_named(*shown));
            let without = gaps.flat_map(|(places, _)| places.start.max(next)..places.end).map(|place| &rolls[place]);
            let wrong =
                without.take_while(|roll| !faults.started_within(earlier.read.sent, roll.read.at)).find(is_whole);
            findings.check(Promise::TrueAcknowledgments, wrong.is_none(), || {
                let (who, what) = (truth.shown(wrong.expect("there is one").read), truth.orders.describe(order));
                let (name, since) = (truth.name(device), Secs(earlier.read.at));
                format!("{who}, for {what}, did not name {name}, whom it had shown with a route at {since}")
            });
        }
    }
}
