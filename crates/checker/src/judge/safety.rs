//! That no one is shown as safe or accounted for who is not, that those who are come to be shown so, and how long answers take.

mod good_news;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use echelon_api::{Answer, CommandState, NewAnswer, SafeAnswer};
use echelon_incident::NodeId;

use super::delivery::POOLED_LABEL;
use super::{Passage, passage};
use crate::chart::TOP;
use crate::facts::commands::{Account, Id, Roll};
use crate::facts::{Call, Fate};
use crate::findings::{Breach, Findings};
use crate::history::{Micros, RollList};
use crate::report::{Direction, Promise, Report};
use crate::spans::{NEVER, Spans};
use crate::time::Secs;
use crate::truth::Truth;
use crate::truth::orders::Order;
use crate::waits::Waits;

/// The calls about one device and one order that may have happened, each kind in the order in which they were sent.
#[derive(Default)]
struct Calls<'a> {
    answers: Vec<(Call, &'a NewAnswer)>,
    accounts: Vec<(Call, &'a Account)>,
}

/// Bad news of a device on the evacuation's other routes, which counts on this one too.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Setback {
    Accepted,
    Unable,
    Removal,
}

impl Calls<'_> {
    fn setbacks(&self) -> impl Iterator<Item = (Call, Setback)> {
        let answers = self.answers.iter().filter_map(|&(call, answer)| match answer.reply {
            Answer::Accepted => Some((call, Setback::Accepted)),
            Answer::Unable => Some((call, Setback::Unable)),
            Answer::Safe => None,
        });
        answers.chain(self.accounts.iter().filter(|it| it.1.is_removal).map(|it| (it.0, Setback::Removal)))
    }
}

/// How often a device is in each list.
#[derive(Clone, Copy, Default)]
struct Shown([i8; RollList::COUNT]);

impl Shown {
    fn has(self, list: RollList) -> bool {
        self.0[list as usize] > 0
    }

    fn says(self, reply: Answer) -> bool {
        match reply {
            Answer::Safe => self.has(RollList::Safe),
            Answer::Accepted => self.has(RollList::Accepted) && !self.has(RollList::Safe),
            Answer::Unable => self.has(RollList::Unable),
        }
    }

    fn is_out(self) -> bool {
        self.has(RollList::Safe) || self.has(RollList::Accounted)
    }
}

/// How a device was shown, by the places of the reads.
type Stretches = Vec<(Range<usize>, Shown)>;

/// One device, in one node's roll calls of one order.
struct Case<'a> {
    truth: &'a Truth<'a>,
    order: &'a Order<'a>,
    reader: NodeId,
    device: NodeId,
    calls: &'a Calls<'a>,
    elsewhere: Vec<(Call, Setback)>,
    rolls: &'a [Roll],
    stretches: Stretches,
    has_called_mayday: bool,
}

pub fn judge(truth: &Truth, findings: &mut Findings, report: &mut Report) {
    let (commands, mut calls) = (&truth.facts.commands, HashMap::<(Id, NodeId), Calls>::new());
    for write in commands.answers.iter().filter(|write| write.call.fate != Fate::Refused) {
        calls.entry((write.value.0, write.call.node)).or_default().answers.push((write.call, &write.value.1));
    }
    for write in commands.accounts.iter().filter(|write| write.call.fate != Fate::Refused) {
        for &device in &write.value.devices {
            calls.entry((write.value.id, device)).or_default().accounts.push((write.call, &write.value));
        }
    }
    let (callers, no_calls) = (callers(truth), Calls::default());
    let mut waits = BTreeMap::<&str, [Waits; 2]>::new();
    for (&(id, reader), rolls) in &commands.rolls {
        let Some(order) = truth.orders.get(id) else { continue };
        let has_safety = rolls.iter().any(|roll| roll.safety.is_some());
        if !has_safety && truth.orders.other_routes(order).next().is_none() {
            continue;
        }
        let mut details = HashMap::<&str, Vec<_>>::new();
        for (roll, safety) in rolls.iter().filter_map(|roll| Some((roll, roll.safety.as_ref()?))) {
            safety.details.iter().for_each(|shown| details.entry(&shown.device).or_default().push((roll, shown)));
        }
        let shown = replay(truth, order, rolls, findings);
        good_news::judge_roll(truth, (order, reader), rolls, &shown, findings);
        for (device, stretches) in shown.into_iter().filter(|_| has_safety) {
            let others = truth.orders.other_routes(order).filter_map(|other| calls.get(&(other.id, device)));
            let elsewhere = others.flat_map(Calls::setbacks).collect();
            let (calls, has_called_mayday) = (calls.get(&(id, device)).unwrap_or(&no_calls), callers.contains(&device));
            let case = Case { truth, order, reader, device, calls, elsewhere, rolls, stretches, has_called_mayday };
            case.judge_causes(findings);
            case.judge_answers(findings);
            case.judge_accounts(findings);
            case.judge_setbacks_elsewhere(findings);
            case.judge_revivals(findings);
            case.judge_maydays(findings);
            case.judge_new_radios(findings);
            for (roll, shown) in details.get(&*truth.name(device)).into_iter().flatten() {
                case.judge_details(roll, shown, findings);
            }
            let labels = BTreeSet::from_iter(order.issue.label.as_deref().into_iter().chain([POOLED_LABEL]));
            for label in labels.into_iter().filter(|_| reader == order.issuer) {
                case.measure(waits.entry(label).or_default());
            }
        }
    }
    for (label, [answered, detailed]) in waits {
        let spreads = report.orders.entry(label.to_owned()).or_default();
        (spreads.answered_ms, spreads.detailed_ms) = (answered.spread(), detailed.spread());
    }
}

/// The devices that may have raised a mayday.
fn callers(truth: &Truth) -> BTreeSet<NodeId> {
    let has_any = |&device: &NodeId| truth.facts.events.of(device).details.values().any(|detail| detail.is_mayday());
    truth.devices().filter(has_any).collect()
}

/// Checks that each read has every target in exactly one of the three lists.
fn replay(truth: &Truth, order: &Order, rolls: &[Roll], findings: &mut Findings) -> BTreeMap<NodeId, Stretches> {
    let (mut all, mut totals) = (BTreeMap::<NodeId, Stretches>::new(), [0i64; RollList::COUNT]);
    for (place, roll) in rolls.iter().enumerate() {
        let changes = || roll.changes.iter().chain(roll.safety.iter().flat_map(|safety| &safety.changes));
        for &(device, list, sign) in changes() {
            let stretches = all.entry(device).or_insert_with(|| vec![(0..rolls.len(), Shown::default())]);
            let (last, shown) = stretches.last_mut().expect("there is one from the first read");
            if last.start < place {
                let next = (place..std::mem::replace(&mut last.end, place), *shown);
                stretches.push(next);
            }
            stretches.last_mut().expect("it has just been added").1.0[list as usize] += sign;
            totals[list as usize] += i64::from(sign);
        }
        let Some(safety) = &roll.safety else { continue };
        let three = [RollList::Safe, RollList::Accounted, RollList::NotSafe];
        let [safe, accounted, not_safe] = three.map(|list| totals[list as usize] as u64);
        let is_over = roll.state == CommandState::Cancelled || order.may_list_as_cancelled(roll.read.at);
        let is_misplaced = |&&(device, ..): &&(NodeId, RollList, i8)| {
            let shown = all[&device].last().expect("it has been shown").1;
            let count = |lists: [RollList; 3]| lists.map(|list| shown.0[list as usize]).iter().sum::<i8>();
            let is_named = count([RollList::Applied, RollList::Pending, RollList::Left]);
            (!is_over && count(three) != is_named) || (shown.has(RollList::Safe) && !shown.has(RollList::Accepted))
        };
        let odd = changes().find(is_misplaced).map(|change| truth.name(change.0));
        let adds_up = safety.safe == safe && safe + accounted + not_safe == roll.targets;
        findings.check(Promise::TrueAcknowledgments, adds_up && odd.is_none(), || {
            let (who, what, targets) = (truth.shown(roll.read), truth.orders.describe(order), roll.targets);
            format!("{who}, for {what}, had {safe} safe, {accounted} accounted for and {not_safe} not safe of {targets}: {odd:?}")
        });
    }
    all
}

/// Whether the call at this place is surely later than all before it, and has surely happened.
fn is_sure<T>(calls: &[(Call, T)], place: usize) -> bool {
    let call = calls[place].0;
    call.fate == Fate::Saved && calls[..place].iter().all(|(earlier, _)| earlier.done < call.sent)
}

fn sent_of<T>(call: Option<&(Call, T)>) -> Micros {
    call.map_or(NEVER, |(call, _)| call.sent)
}

impl Case<'_> {
    fn what(&self, roll: &Roll, fault: &str) -> String {
        let (who, order) = (self.truth.shown(roll.read), self.truth.orders.describe(self.order));
        format!("{who}, for {order}, had {} {fault}", self.truth.name(self.device))
    }

    /// The reads within a span that showed it in some way.
    fn reads(&self, from: Micros, until: Micros, is_so: impl Fn(Shown) -> bool) -> impl Iterator<Item = &Roll> {
        let (first, end) = (
            self.rolls.partition_point(|roll| roll.read.at < from),
            self.rolls.partition_point(|roll| roll.read.at < until),
        );
        let stretches = self.stretches.iter().filter(move |(_, shown)| is_so(*shown));
        let places = stretches.flat_map(move |(places, _)| places.start.max(first)..places.end.min(end));
        places.map(|place| &self.rolls[place]).filter(|roll| roll.safety.is_some())
    }

    fn was_replaced(&self) -> bool {
        self.truth.placements.of(self.device).was_replaced()
    }

    fn sent_by(&self, reply: Answer, at: Micros) -> impl Iterator<Item = Call> {
        let answers = self.calls.answers.iter().filter(move |(call, answer)| answer.reply == reply && call.sent <= at);
        answers.map(|&(call, _)| call)
    }

    /// Someone must have said so, and later than any "unable" that this start of the reader has shown.
    fn judge_causes(&self, findings: &mut Findings) {
        let mut unable_at = None;
        for (roll, shown) in self.stretches.iter().map(|(places, shown)| (&self.rolls[places.start], shown)) {
            let at = roll.read.at;
            if shown.has(RollList::Safe) {
                let is_same_start = |&then: &Micros| !self.truth.facts.faults.of(self.reader).started_within(then, at);
                // One that was shown may have been another radio's, or for an earlier route.
                let is_own = !self.was_replaced() && self.order.issue.replaces.is_empty();
                let known = unable_at.filter(is_same_start).filter(|_| is_own);
                let after =
                    known.and_then(|then| self.sent_by(Answer::Unable, then).next()).map_or(0, |call| call.sent);
                let has_cause = self.sent_by(Answer::Safe, at).any(|call| call.done >= after);
                findings.check(Promise::TrueAcknowledgments, has_cause, || {
                    self.what(roll, "as safe, which no one had said since any `unable` that it had shown")
                });
            }
            if shown.has(RollList::Accounted) {
                let has_cause = self.calls.accounts.iter().any(|(call, it)| !it.is_removal && call.sent <= at);
                findings
                    .check(Promise::TrueAcknowledgments, has_cause, || self.what(roll, "as accounted for by no one"));
            }
            unable_at = shown.has(RollList::Unable).then_some(at).or(unable_at);
        }
    }

    /// A write must show within the deadline of each path from its node, until another may have taken its place.
    fn expect(
        &self,
        (call, until): (Call, Micros),
        is_wrong: impl Fn(Shown) -> bool,
        fault: &str,
        findings: &mut Findings,
    ) {
        let (truth, faults) = (self.truth, self.truth.facts.faults.of(call.node));
        if call.is_stolen || faults.stolen.first().is_some() || !truth.tree.exists(call.node) {
            return;
        }
        let until = until.min(faults.lost_at(call.done)).min(self.order.stands_until());
        for (from, until) in truth.urgent_path(call.node, self.reader).within(call.done, until).iter() {
            let Some(due) = truth.deadline(&Spans::of(from, until), call.node, self.reader, Direction::Up) else {
                continue;
            };
            let wrong = self.reads(due, until, &is_wrong).filter(|roll| !roll.stale).last();
            let breach = Breach::unsettled_if(wrong.is_some_and(|roll| roll.read.is_final));
            findings.check_as(breach, Promise::TrueAcknowledgments, wrong.is_none(), || {
                let when = format!("{fault} at {}, which was due by {}", Secs(call.sent), Secs(due));
                wrong.map_or_else(String::new, |roll| self.what(roll, &when))
            });
        }
    }

    /// Whether a "safe" can end with no later answer: by a mayday, by a move inside the area, or by what a lost disk had said.
    fn may_not_hold(&self) -> bool {
        let has_lost_disk = !self.truth.facts.faults.of(self.device).losses.is_empty();
        let has_others = self.calls.answers.iter().any(|(_, answer)| answer.reply != Answer::Safe)
            || self.elsewhere_but(Setback::Removal).next().is_some();
        self.has_called_mayday || self.order.issue.command.area.is_some() || (has_lost_disk && has_others)
    }

    fn elsewhere_but(&self, kind: Setback) -> impl Iterator<Item = Call> {
        self.elsewhere.iter().filter(move |it| it.1 != kind).map(|it| it.0)
    }

    fn judge_answers(&self, findings: &mut Findings) {
        let answers = &self.calls.answers;
        for place in (0..answers.len()).filter(|&place| is_sure(answers, place) && !self.was_replaced()) {
            let ((call, answer), until) = (answers[place], sent_of(answers.get(place + 1)));
            if answer.reply != Answer::Safe {
                self.expect(
                    (call, until),
                    |shown| shown.has(RollList::Safe),
                    "as safe despite another answer",
                    findings,
                );
            } else if !self.may_not_hold() {
                let later = self.elsewhere_but(Setback::Removal).filter(|other| other.done >= call.sent);
                let until = later.map(|other| other.sent).fold(until, u64::min);
                let lacks_it = |shown: Shown| shown.has(RollList::NotSafe) || shown.has(RollList::Accounted);
                self.expect((call, until), lacks_it, "as not safe despite that answer", findings);
                let is_bare = |shown: Shown| shown.has(RollList::Safe) && !shown.has(RollList::Detailed);
                let is_lacking = |shown| is_bare(shown) && answer.people.is_some();
                self.expect((call, until), is_lacking, "without the details of its answer", findings);
            }
        }
    }

    /// Whether an account can have been given in the knowledge of an `unable` or a removal. A leader knows only what that radio has read.
    fn may_override(&self, (call, account): &(Call, &Account), setback: Call) -> bool {
        let has_read = |leader| {
            let mut reads = self.truth.facts.commands.rolls.get(&(self.order.id, leader)).into_iter().flatten();
            reads.any(|roll| roll.read.at >= setback.sent && roll.read.sent <= call.sent)
        };
        !account.is_removal && call.done >= setback.sent && account.leader.is_none_or(has_read)
    }

    fn judge_accounts(&self, findings: &mut Findings) {
        let Calls { answers, accounts } = self.calls;
        let is_accounted = |shown: Shown| shown.has(RollList::Accounted);
        let first_unable = sent_of(answers.iter().find(|(_, answer)| answer.reply == Answer::Unable));
        let first_removal = sent_of(accounts.iter().find(|(_, account)| account.is_removal));
        for place in (0..accounts.len()).filter(|&place| is_sure(accounts, place)) {
            let (call, account) = accounts[place];
            if account.is_removal {
                let next = accounts[place..].iter().find(|later| self.may_override(later, call));
                self.expect((call, sent_of(next)), is_accounted, "as accounted for despite the removal", findings);
            } else if !self.has_called_mayday {
                let elsewhere = self.elsewhere_but(Setback::Accepted).map(|other| other.sent);
                let until = elsewhere.fold(first_unable.min(first_removal), u64::min);
                let lacks_it = |shown: Shown| shown.has(RollList::NotSafe);
                self.expect((call, until), lacks_it, "as not safe despite the account", findings);
            }
        }
        for &(call, _) in answers.iter().filter(|(call, it)| it.reply == Answer::Unable && call.fate == Fate::Saved) {
            let next = accounts.iter().find(|account| self.may_override(account, call));
            self.expect((call, sent_of(next)), is_accounted, "as accounted for despite the `unable`", findings);
        }
    }

    /// "Safe" ends with the radio that said it.
    fn judge_new_radios(&self, findings: &mut Findings) {
        let faults = &self.truth.facts.faults;
        for swap in faults.of(self.device).losses.iter().filter(|loss| loss.is_new_radio) {
            let Some(safe) = self.sent_by(Answer::Safe, swap.started).next() else { continue };
            let again = self.sent_by(Answer::Safe, NEVER).find(|call| call.sent >= swap.started);
            let until = again.map_or(NEVER, |call| call.sent).min(faults.of(TOP).lost_at(swap.killed));
            let enrolment = Call { node: TOP, sent: swap.started, done: swap.started, ..safe };
            let is_safe = |shown: Shown| shown.has(RollList::Safe);
            self.expect((enrolment, until), is_safe, "as safe despite its new radio", findings);
        }
    }

    /// Once a post has listed a mayday, that start knows of it until someone may have cleared it. Any other unit that shows the caller
    /// as out must get it from there, wherever the caller has gone.
    fn judge_maydays(&self, findings: &mut Findings) {
        let (truth, maydays) = (self.truth, &self.truth.facts.maydays);
        let is_post = truth.tree.is_post(self.reader);
        let (post, mut judged) = (if is_post { self.reader } else { TOP }, BTreeSet::new());
        let starts = &truth.facts.faults.of(post).starts;
        for list in maydays.lists.iter().filter(|list| self.has_called_mayday && list.read.node == post) {
            for &(id, _) in list.open.iter().filter(|(id, _)| maydays.get(*id).device == self.device) {
                let cleared = maydays.clearings.iter().filter(|it| it.value == id).map(|it| it.call.sent);
                let until = cleared.chain(starts.iter().copied().filter(|&start| start >= list.read.sent)).min();
                if !is_post {
                    judged.insert((id, until)).then(|| self.expect_mayday(list.read.at, until, findings));
                    continue;
                }
                let mut later = self.reads(list.read.at, until.unwrap_or(NEVER), Shown::is_out);
                let wrong = later.find(|roll| roll.read.sent > list.read.at);
                findings.check(Promise::TrueAcknowledgments, wrong.is_none(), || {
                    wrong.map_or_else(String::new, |roll| {
                        self.what(roll, "as safe or accounted for, with a mayday open")
                    })
                });
            }
        }
    }

    /// A unit asks for a leaver's mayday only once it counts that person as out, so the deadline runs from then.
    fn expect_mayday(&self, listed: Micros, until: Option<Micros>, findings: &mut Findings) {
        for (places, _) in self.stretches.iter().filter(|(_, shown)| shown.is_out()) {
            let at = self.rolls[places.start].read.at.max(listed);
            let ends = self.rolls.get(places.end).map(|roll| roll.read.at).into_iter().chain(until).min();
            let listing = Call { node: TOP, sent: at, done: at, fate: Fate::Saved, is_stolen: false };
            self.expect((listing, ends.unwrap_or(NEVER)), Shown::is_out, "as out despite a mayday", findings);
        }
    }

    fn judge_details(&self, roll: &Roll, shown: &SafeAnswer, findings: &mut Findings) {
        let is_it = |(call, answer): &&(Call, &NewAnswer)| {
            let said = (answer.reply, answer.text.as_deref().unwrap_or_default(), answer.people);
            call.sent <= roll.read.at && said == (Answer::Safe, &shown.text, shown.people)
        };
        let given = self.calls.answers.iter().filter(is_it).map(|(call, _)| call.done).max();
        findings.check(Promise::TrueAcknowledgments, given.is_some(), || {
            self.what(roll, &format!("with {shown:?}, which no one said"))
        });
        if let Some((done, age_ms)) = given.zip(shown.age_ms) {
            findings.check(Promise::TrueAge, self.truth.dated(roll.read, age_ms) <= done, || {
                self.what(roll, &format!("as safe {age_ms} ms ago, but it said so by {}", Secs(done)))
            });
        }
    }

    /// Only an answer that changes what is shown can be timed.
    fn measure(&self, [answered, detailed]: &mut [Waits; 2]) {
        let (answers, path) = (&self.calls.answers, self.truth.urgent_path(self.device, self.reader));
        for place in (0..answers.len()).filter(|&place| is_sure(answers, place) && !self.was_replaced()) {
            let (call, answer) = answers[place];
            let is_safe = answer.reply == Answer::Safe;
            if place.checked_sub(1).is_some_and(|last| answers[last].1.reply == answer.reply)
                || (is_safe && self.has_called_mayday)
            {
                continue;
            }
            let until = sent_of(answers.get(place + 1)).min(self.order.stands_until()).min(self.truth.facts.now);
            let time = |waits: &mut Waits, is_so: &dyn Fn(Shown) -> bool| {
                let seen = self.reads(call.sent, until, is_so).next().map_or(NEVER, |roll| roll.read.at);
                let is_excused = seen == NEVER && is_safe && self.may_not_hold();
                if let (Passage::Direct(wait), false) = (passage(&path, call.sent, seen, until), is_excused) {
                    waits.push(wait);
                }
            };
            time(answered, &|shown| shown.says(answer.reply));
            if answer.people.is_some() {
                time(detailed, &|shown| shown.has(RollList::Detailed));
            }
        }
    }
}
