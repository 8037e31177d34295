//! That a message reaches all whom it is for, once and unchanged, and that its receipt is true and comes to an end.

use echelon_api::{Message, NewMessage};
use echelon_incident::{NodeId, Tier};

use super::wholeness::may_have_left_unheard;
use crate::facts::messages::List;
use crate::facts::{Call, Fate, Read, Write};
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::Promise;
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, Secs};
use crate::truth::Truth;
use crate::truth::network::Certainty;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let messages = &truth.facts.messages;
    let said = messages.said.iter().filter(|write| write.call.fate != Fate::Refused);
    let cases = Vec::from_iter(said.filter_map(|write| Case::new(truth, write)));
    for list in &messages.lists {
        for shown in &list.messages {
            let was_sent = cases.iter().any(|case| case.is(shown) && case.call.sent <= list.read.at);
            findings.check(Promise::Critical, was_sent, || {
                format!("{} showed a message that no one had sent: {shown:?}", truth.shown(list.read))
            });
        }
    }
    cases.iter().for_each(|case| case.judge(findings));
}

/// One message. Its sender and its text tell it from the others.
struct Case<'a> {
    truth: &'a Truth<'a>,
    call: Call,
    to: NodeId,
    text: &'a str,
}

impl<'a> Case<'a> {
    fn new(truth: &'a Truth<'a>, Write { call, value }: &'a Write<NewMessage>) -> Option<Self> {
        Some(Self { truth, call: *call, to: truth.tree.find(&value.to)?, text: &value.text })
    }

    /// An enrolled radio goes by its code until its name has come.
    fn is(&self, shown: &Message) -> bool {
        let tree = self.truth.tree;
        shown.text == self.text
            && tree.find(&shown.to) == Some(self.to)
            && (tree.find(&shown.from) == Some(self.call.node) || tree.crew_of_code(&shown.from).is_some())
    }

    fn is_in(&self, list: &List) -> bool {
        list.messages.iter().any(|shown| self.is(shown))
    }

    fn what(&self, read: Read, verb: &str) -> String {
        let (truth, Call { node, sent, .. }) = (self.truth, self.call);
        let (from, to) = (truth.name(node), truth.name(self.to));
        format!("{} {verb} the message that {from} sent to {to} at {}", truth.shown(read), Secs(sent))
    }

    fn goes_to_devices(&self) -> bool {
        self.truth.tree.is_device(self.call.node) && self.truth.tree.tier(self.to) >= Tier::Strike
    }

    fn surely_in(&self, node: NodeId, unit: NodeId) -> Spans {
        match self.truth.tree.is_device(node) {
            true => self.truth.placements.surely_in(node, unit),
            false => self.truth.chains().under(node, self.truth.tree.scope(unit), Certainty::Surely),
        }
    }

    /// Each node that has saved or shown it, with when that was and when the node may have lost it.
    fn holders(&self) -> Vec<(NodeId, Micros, Micros)> {
        let (facts, Call { node, done, fate, .. }) = (self.truth.facts, self.call);
        let reads = facts.messages.lists.iter().filter(|list| self.is_in(list)).map(|list| list.read);
        let shown = reads.map(|Read { node, at, .. }| (node, at, facts.faults.of(node).lost_unsaved_at(at)));
        shown.chain((fate == Fate::Saved).then(|| (node, done, facts.faults.of(node).lost_at(done)))).collect()
    }

    fn judge(&self, findings: &mut Findings) {
        let (truth, holders) = (self.truth, self.holders());
        let saved_by = truth.facts.faults.of(self.call.node).over_by(self.call.sent, self.call.done);
        for list in truth.facts.messages.lists.iter().filter(|list| list.read.at >= self.call.sent) {
            let (read, mut copies) = (list.read, list.messages.iter().filter(|shown| self.is(shown)));
            if let Some(shown) = copies.next() {
                findings.check(Promise::Critical, copies.next().is_none(), || self.what(read, "twice listed"));
                let is_old_enough = shown.age_ms.is_none_or(|age_ms| truth.dated(read, age_ms) <= saved_by);
                findings.check(Promise::TrueAge, is_old_enough, || self.what(read, "gave too low an age for"));
                self.judge_receipt(read, shown, findings);
            } else if list.is_whole {
                self.judge_missing(read, &holders, findings);
            }
        }
    }

    fn judge_missing(&self, read: Read, holders: &[(NodeId, Micros, Micros)], findings: &mut Findings) {
        let (truth, call, node) = (self.truth, self.call, read.node);
        let had_it = holders.iter().any(|&(holder, from, until)| holder == node && from < read.sent && read.at < until);
        findings.check(Promise::Saved, !had_it, || self.what(read, "no longer had"));

        let stays_in = |node, unit| self.surely_in(node, unit).covers(call.sent, read.at);
        let is_above = truth.tree.is_unit(node) && stays_in(call.node, node);
        let may_be_mate = truth.tree.is_device(node) && self.goes_to_devices();
        if read.is_final {
            let is_owed = is_above || node == self.to || (may_be_mate && truth.placements.ends_in(node, self.to));
            // A message is not signed, so no one believes a mate about it, or a radio that has replaced its sender.
            let losses = &truth.facts.faults.of(call.node).losses;
            let is_replaced_by = |at| losses.iter().any(|it| it.is_new_radio && (call.sent..=at).contains(&it.started));
            let can_pass_it_on =
                |holder, at| truth.tree.is_unit(holder) || (holder == call.node && !is_replaced_by(at));
            let survives = holders.iter().any(|&(holder, from, until)| until == NEVER && can_pass_it_on(holder, from));
            findings.check_settled(Promise::Critical, !(is_owed && survives), || self.what(read, "ended without"));
        } else if is_above || (may_be_mate && stays_in(node, self.to) && stays_in(call.node, self.to)) {
            let from = call.done.max(truth.facts.faults.of(node).last_start(read.at).unwrap_or(0));
            let meeting = if is_above { node } else { self.to };
            let steady = |end| truth.steady_part(&truth.urgent_path(end, meeting), end, meeting);
            let paths = steady(call.node).and(&steady(node));
            let paths = paths.within(from, read.sent.min(truth.facts.faults.of(call.node).lost_at(call.done)));
            let is_due = paths.iter().any(|(start, end)| end - start >= GRACE);
            findings.check_as(Breach::Late, Promise::Critical, !is_due, || {
                format!("{}, after 60 s with a path", self.what(read, "lacked"))
            });
        }
    }

    /// Whether a node can have saved it by this read, and its next list does not show otherwise.
    fn may_have_saved(&self, node: NodeId, read: Read) -> bool {
        let facts = self.truth.facts;
        let mut lists = facts.messages.lists.iter();
        let next = lists.find(|list| list.is_whole && list.read.node == node && list.read.sent >= read.at);
        let has_lost_disk = |list: &List| facts.faults.of(node).lost_disk_within(self.call.sent, list.read.at);
        self.truth.may_have_word(self.call, node, read.at) && next.is_none_or(|it| self.is_in(it) || has_lost_disk(it))
    }

    fn judge_receipt(&self, read: Read, shown: &Message, findings: &mut Findings) {
        let (truth, sent) = (self.truth, self.call.sent);
        if shown.received == Some(true) {
            let deputy = truth.tree.deputy().filter(|_| truth.tree.is_post(self.to));
            let is_true = deputy.into_iter().chain([self.to]).any(|unit| self.may_have_saved(unit, read));
            let may_be_thiefs = || truth.last_deceived(read.node, self.to, read.at) == Some(read.at);
            findings.check(Promise::TrueAcknowledgments, is_true || may_be_thiefs(), || {
                self.what(read, "had a false receipt for")
            });
        }
        if shown.is_delivered() && self.goes_to_devices() {
            let lacks_it = |&device: &NodeId| {
                let there = self.surely_in(device, self.to).and(&truth.known_to_its_crew(device));
                // A message follows a crew that is moved.
                let is_followed = || {
                    let serves = truth.goes_with_its_crew(device).and(&truth.chains().life(device, Certainty::Surely));
                    there.covers(sent, self.call.done) && serves.covers(sent, read.at)
                };
                (there.covers(sent, read.at) || is_followed()) && !self.may_have_saved(device, read)
            };
            let lacking = truth.placements.visitors(&self.to).iter().copied().find(lacks_it);
            findings.check(Promise::TrueAcknowledgments, lacking.is_none(), || {
                let name = truth.name(lacking.unwrap_or_default());
                format!("{}, which {name} lacked", self.what(read, "said that everyone had"))
            });
        }
        let is_new_radio =
            truth.facts.faults.of(read.node).losses.iter().any(|it| it.is_new_radio && it.started > sent);
        let is_sender = read.node == self.call.node && !is_new_radio;
        if read.is_final && is_sender && truth.placements.ends_in(read.node, self.to) {
            findings.check_settled(Promise::Converged, self.awaits_only_the_gone(shown), || {
                format!("{}: {shown:?}", self.what(read, "still waited for the receipts of"))
            });
        }
    }

    /// A retirement on paper takes no one off the ground. So the sender may await whoever went home without confirming it, and a
    /// retired radio that its unit last knew to be in a serving crew.
    fn awaits_only_the_gone(&self, shown: &Message) -> bool {
        let truth = self.truth;
        let may_have_stayed = |device| {
            truth.facts.faults.of(device).gone.is_some_and(|gone| {
                let mut crews = truth.placements.of(device).crews_within(truth.knew_since(device, self.to, gone), gone);
                crews.any(|crew| truth.tree.exists(crew) && truth.tree.contains(self.to, crew))
            })
        };
        let may_be_there = |device| may_have_left_unheard(truth, device) || may_have_stayed(device);
        let unseen = truth.facts.setup.unseen(shown.partial.as_ref());
        shown.received == Some(true)
            && shown.pending.iter().flatten().all(|name| truth.tree.find(name).is_some_and(may_be_there))
            && unseen.iter().all(|&unit| may_have_left_unheard(truth, unit))
            && !(shown.stale && unseen.is_empty())
    }
}
