//! That roll calls tell the truth, and leave no one out.

use std::collections::HashMap;

use echelon_api::{Answer, CommandState, EntryType};
use echelon_incident::NodeId;

use crate::facts::commands::{Id, Roll};
use crate::facts::inbox::Appearance;
use crate::facts::{Call, Fate};
use crate::findings::Findings;
use crate::history::{Micros, RollList};
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{GRACE, Secs};
use crate::truth::Truth;
use crate::truth::orders::{End, Order};

/// When the issuer first named each device as having applied each command.
pub type Confirmations = HashMap<(Id, NodeId), Confirmation>;

#[derive(Clone, Copy)]
pub struct Confirmation {
    pub at: Micros,
    /// False if the poll had ended, with no one pending, before the issuer learned of this device.
    pub timed: bool,
}

/// How often a name is in each of the lists.
type Counts = [i64; 5];

/// What devices did, by command and device.
struct Deeds<'a> {
    taken: HashMap<(Id, NodeId), &'a Appearance>,
    answers: HashMap<(Id, NodeId), Vec<(Call, Answer)>>,
}

pub fn judge(truth: &Truth, findings: &mut Findings) -> Confirmations {
    let mut deeds = Deeds { taken: HashMap::new(), answers: HashMap::new() };
    for device in truth.devices() {
        let entries = truth.facts.inboxes[device.0 as usize].appearances.iter();
        for entry in entries.filter(|entry| entry.kind != EntryType::Cancelled) {
            deeds.taken.entry((entry.id, device)).or_insert(entry);
        }
    }
    for answer in truth.facts.commands.answers.iter().filter(|answer| answer.call.fate != Fate::Refused) {
        deeds.answers.entry((answer.value.0, answer.call.node)).or_default().push((answer.call, answer.value.1));
    }

    let mut confirmations = Confirmations::new();
    for (&(id, _), rolls) in &truth.facts.commands.rolls {
        let Some(order) = truth.orders.get(id) else { continue };
        let mut replay = Replay {
            truth,
            deeds: &deeds,
            order,
            names: HashMap::new(),
            totals: Counts::default(),
            is_complete: false,
        };
        rolls.iter().for_each(|roll| replay.roll(roll, &mut confirmations, findings));
    }
    confirmations
}

/// One node's roll call of one command, up to some read.
struct Replay<'a> {
    truth: &'a Truth<'a>,
    deeds: &'a Deeds<'a>,
    order: &'a Order<'a>,
    names: HashMap<NodeId, Counts>,
    totals: Counts,
    /// Whether the last read was held to name everyone, so that only changes need a look.
    is_complete: bool,
}

impl Replay<'_> {
    fn what(&self, roll: &Roll) -> String {
        format!("{}, for {},", self.truth.shown(roll.read), self.truth.orders.describe(self.order))
    }

    /// How often a device is among the applied, the pending and those who left.
    fn places(&self, device: NodeId) -> [i64; 3] {
        let counts = self.names.get(&device).copied().unwrap_or_default();
        [RollList::Applied, RollList::Pending, RollList::Left].map(|list| counts[list as usize])
    }

    fn roll(&mut self, roll: &Roll, confirmations: &mut Confirmations, findings: &mut Findings) {
        let (truth, order) = (self.truth, self.order);
        let from_issuer = roll.read.node == order.issuer;
        for &(device, list, sign) in &roll.changes {
            let timed = !roll.read.is_final || self.names.contains_key(&device);
            self.names.entry(device).or_default()[list as usize] += i64::from(sign);
            self.totals[list as usize] += i64::from(sign);
            match list {
                _ if sign < 0 => {}
                RollList::Applied => {
                    self.judge_applied(roll, device, findings);
                    if from_issuer {
                        confirmations.entry((order.id, device)).or_insert(Confirmation { at: roll.read.at, timed });
                    }
                }
                RollList::Accepted => self.judge_answer(roll, device, Answer::Accepted, findings),
                RollList::Unable => self.judge_answer(roll, device, Answer::Unable, findings),
                RollList::Pending | RollList::Left => {}
            }
        }
        let [applied, accepted, _, pending, left] = self.totals.map(|total| total as u64);
        let named_match = !roll.named || (roll.applied, roll.accepted) == (applied, accepted);
        let adds_up = named_match && Some(roll.targets) == roll.applied.checked_add(pending.saturating_add(left));
        findings.check(Promise::TrueAcknowledgments, adds_up, || {
            let Roll { targets, applied: count, accepted: accepted_count, .. } = roll;
            let counted = format!("{targets} targets, {count} applied and {accepted_count} accepted");
            let named = format!("{applied} applied, {accepted} accepted, {pending} pending and {left} left");
            format!("{} counted {counted}, but named {named}", self.what(roll))
        });

        let was_complete = self.is_complete;
        self.is_complete = roll.named && from_issuer && !roll.stale && roll.state == CommandState::Standing;
        let changed = roll.changes.iter().map(|change| change.0).filter(|_| roll.named);
        let everyone =
            truth.placements.visitors(&order.target).iter().copied().filter(|_| self.is_complete && !was_complete);
        changed.chain(everyone).for_each(|device| self.judge_listing(roll, device, findings));
        if self.is_complete && roll.read.is_final && order.end == End::Standing {
            truth
                .placements
                .visitors(&order.target)
                .iter()
                .for_each(|&device| self.judge_outcome(roll, device, findings));
        }
    }

    fn judge_applied(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let taken = self.deeds.taken.get(&(self.order.id, device));
        // It may have applied it and lost its disk before any client looked.
        let losses = &self.truth.facts.faults.of(device).losses;
        let unwitnessed = losses
            .iter()
            .any(|loss| (self.order.sent..=taken.map_or(NEVER, |entry| entry.seen)).contains(&loss.killed));
        let is_true = unwitnessed || taken.is_some_and(|entry| entry.earliest <= roll.read.at);
        findings.check(Promise::TrueAcknowledgments, is_true, || {
            let inbox =
                taken.map_or("never had it".to_owned(), |entry| format!("still lacked it at {}", Secs(entry.earliest)));
            format!("{} named {} as applied, but its inbox {inbox}", self.what(roll), self.truth.name(device))
        });
    }

    fn answers(&self, device: NodeId) -> &[(Call, Answer)] {
        self.deeds.answers.get(&(self.order.id, device)).map_or(&[], Vec::as_slice)
    }

    fn judge_answer(&self, roll: &Roll, device: NodeId, answer: Answer, findings: &mut Findings) {
        let said = self.answers(device).iter().any(|(call, said)| *said == answer && call.sent <= roll.read.at);
        findings.check(Promise::TrueAcknowledgments, said, || {
            format!("{} named {} as {answer:?}, which no one had said", self.what(roll), self.truth.name(device))
        });
    }

    /// No one is named twice, and a device that has always been in the command's reach is named.
    fn judge_listing(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (truth, reach, at) = (self.truth, self.truth.reach(self.order), roll.read.at);
        let is_target = truth.tree.is_unit(self.order.target) || device == self.order.target;
        let places = self.places(device);
        let is_right = match places.iter().sum() {
            0 => !(self.is_complete && is_target && truth.placements.surely_in(device, reach).covers(0, at)),
            1 => is_target && truth.placements.maybe_in(device, reach).touches(0, at),
            _ => false,
        };
        findings.check(Promise::TrueAcknowledgments, is_right, || {
            format!(
                "{} wrongly had {} {places:?} times as applied, pending and left",
                self.what(roll),
                truth.name(device)
            )
        });
    }

    /// At the check, each device is where it belongs.
    fn judge_outcome(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (truth, order) = (self.truth, self.order);
        let (faults, reach) = (truth.facts.faults.of(device), truth.reach(order));
        let [applied, pending, left] = self.places(device).map(|count| count > 0);
        let taken = self.deeds.taken.get(&(order.id, device));
        let inside = truth.placements.ends_in(device, reach);
        // The issuer can list as left only a device that it knew to be in reach.
        let settled = order.sent.saturating_sub(GRACE);
        let member = truth.placements.surely_in(device, reach);
        let was_known = member.covers(0, order.done)
            || (member.covers(settled, order.done) && truth.path(device, order.issuer).covers(settled, order.done));
        let remembers = !truth.facts.faults.of(order.issuer).lost_disk_within(order.sent, NEVER);
        let (expected, is_right) = match taken {
            Some(entry) if inside || (remembers && entry.lost == NEVER) => ("applied", applied),
            _ if inside => ("applied or pending", applied || pending),
            _ if was_known && remembers => ("applied or left", applied || left),
            _ => ("anything but pending", !pending),
        };
        findings.check(Promise::Converged, is_right, || {
            let shown = format!("applied {applied}, pending {pending}, left {left}");
            format!("{} should name {} as {expected}, but has: {shown}", self.what(roll), truth.name(device))
        });

        let answers = self.answers(device);
        let last = answers.last().filter(|(call, last)| {
            call.fate == Fate::Saved
                && faults.keeps(call.done)
                && answers.iter().all(|(other, said)| said == last || other.done < call.sent)
        });
        if let Some(&(_, answer)) = last {
            let list = if answer == Answer::Accepted { RollList::Accepted } else { RollList::Unable };
            let listed = self.names.get(&device).is_some_and(|counts| counts[list as usize] > 0);
            findings.check(Promise::Converged, listed, || {
                format!("{} should name {} as {answer:?}", self.what(roll), truth.name(device))
            });
        }
    }
}
