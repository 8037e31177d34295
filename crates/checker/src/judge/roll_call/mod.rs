//! That roll calls tell the truth, and leave no one out.

mod cancelled;
mod outside;
mod reassigned;
mod reshaped;
mod sight;
mod standing;

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap, HashSet};

use echelon_api::{Answer, CommandState, EntryType};
use echelon_incident::NodeId;

use crate::facts::commands::{Id, Roll};
use crate::facts::inbox::Appearance;
use crate::facts::{Call, Fate};
use crate::findings::Findings;
use crate::history::{Micros, RollList};
use crate::report::Promise;
use crate::spans::{NEVER, Spans};
use crate::time::{FAULT_LAG_MAX, Secs};
use crate::truth::Truth;
use crate::truth::orders::{End, Order};

/// When the issuer first named each device as having applied each command, or as outside its area.
pub type Confirmations = HashMap<(Id, NodeId), Confirmation>;

#[derive(Clone, Copy)]
pub struct Confirmation {
    pub at: Micros,
    /// False if the poll had ended, with no one pending, before the issuer learned of this device.
    pub timed: bool,
}

/// How often a name is in each of the lists.
type Counts = [i64; RollList::COUNT];

/// What devices did, by command and device.
#[derive(Default)]
struct Deeds<'a> {
    /// The first inbox entries that cancelled each, and that applied or repeated it.
    cancelled: HashMap<(Id, NodeId), &'a Appearance>,
    taken: HashMap<(Id, NodeId), &'a Appearance>,
    /// The first of the latter that may have been saved.
    saved: HashMap<(Id, NodeId), &'a Appearance>,
    answers: HashMap<(Id, NodeId), Vec<(Call, Answer)>>,
}

pub fn judge(truth: &Truth, findings: &mut Findings) -> Confirmations {
    let mut deeds = Deeds::default();
    for device in truth.devices() {
        for entry in &truth.facts.inboxes[device.0 as usize].appearances {
            let entries = if entry.kind == EntryType::Cancelled { &mut deeds.cancelled } else { &mut deeds.taken };
            entries.entry((entry.id, device)).or_insert(entry);
            if entry.kind != EntryType::Cancelled && !entry.was_unsaved {
                deeds.saved.entry((entry.id, device)).or_insert(entry);
            }
        }
    }
    for answer in truth.facts.commands.answers.iter().filter(|answer| answer.call.fate != Fate::Refused) {
        deeds.answers.entry((answer.value.0, answer.call.node)).or_default().push((answer.call, answer.value.1.reply));
    }

    let mut confirmations = Confirmations::new();
    let commands = &truth.facts.commands;
    for order in truth.orders.iter() {
        let (on_paper, ground) = (reshaped::bound_on_paper(truth, order), OnceCell::new());
        let mut replays = Vec::new();
        for (_, rolls) in commands.rolls.range((order.id, NodeId::MIN)..=(order.id, NodeId(u32::MAX))) {
            let mut replay = Replay {
                truth,
                deeds: &deeds,
                order,
                on_paper: &on_paper,
                ground: &ground,
                names: BTreeMap::new(),
                named_at: HashMap::new(),
                listed_at: HashMap::new(),
                applied_since: BTreeMap::new(),
                named_as_current: HashSet::new(),
                totals: Counts::default(),
                last: None,
                is_complete: false,
            };
            rolls.iter().for_each(|roll| replay.roll(roll, &mut confirmations, findings));
            replay.judge_last_outsiders(findings);
            replays.push(replay);
        }
        if let Some(issuers) = replays.iter().find(|replay| replay.is_complete).filter(|_| order.end == End::Standing) {
            for replay in &replays {
                replay.judge_agreement(issuers, findings);
                replay.judge_copy(issuers, findings);
            }
        }
    }
    confirmations
}

/// One node's roll call of one command, up to some read.
struct Replay<'a> {
    truth: &'a Truth<'a>,
    deeds: &'a Deeds<'a>,
    order: &'a Order<'a>,
    on_paper: &'a [(NodeId, Spans)],
    ground: &'a OnceCell<sight::Ground>,
    names: BTreeMap<NodeId, Counts>,
    /// The first read that named each device, and the last that is known to have.
    named_at: HashMap<NodeId, (Micros, Micros)>,
    /// The same for one list, which is that of the applied or of those in doubt.
    listed_at: HashMap<(NodeId, RollList), (Micros, Micros)>,
    /// When each last came to be named as applied.
    applied_since: BTreeMap<NodeId, Micros>,
    /// Those whom a read that was not stale is known to have named.
    named_as_current: HashSet<NodeId>,
    totals: Counts,
    /// Unless a read differs from this one in kind, only its changes need a look.
    last: Option<&'a Roll>,
    /// Whether this read is held to name everyone.
    is_complete: bool,
}

impl<'a> Replay<'a> {
    fn what(&self, roll: &Roll) -> String {
        format!("{}, for {},", self.truth.shown(roll.read), self.truth.orders.describe(self.order))
    }

    /// How often a device is among the applied, the pending and those who left.
    fn places(&self, device: NodeId) -> [i64; 3] {
        let counts = self.names.get(&device).copied().unwrap_or_default();
        [RollList::Applied, RollList::Pending, RollList::Left].map(|list| counts[list as usize])
    }

    fn is_in(&self, list: RollList, device: NodeId) -> bool {
        self.names.get(&device).is_some_and(|counts| counts[list as usize] > 0)
    }

    /// Whether what the issuer knew at `at` must outlive its starts: it had time to tell the device's units and `ic`, and
    /// they kept their disks.
    fn had_spread(&self, device: NodeId, at: Micros) -> bool {
        let (truth, issuer) = (self.truth, self.order.issuer);
        let stopped = truth.facts.faults.of(issuer).dead.within(at, NEVER).first().unwrap_or(NEVER);
        let mut others = truth.placements.of(device).units.iter().copied().filter(|&unit| unit != issuer);
        others.all(|unit| {
            truth.heard_by(unit, issuer, at) <= stopped && !truth.facts.faults.of(unit).lost_disk_within(at, NEVER)
        })
    }

    /// Whether the issuer listed a device at the issue, and must still know so.
    fn was_listed(&self, device: NodeId) -> bool {
        let (truth, order) = (self.truth, self.order);
        self.is_same_radio(device)
            && truth.listed(order, device) == Some(true)
            && (self.kept_disk() || self.had_spread(device, order.done))
    }

    /// The issuer may hear at any later time that a radio has been revoked or replaced, and then lists another or none.
    fn is_same_radio(&self, device: NodeId) -> bool {
        let (truth, order) = (self.truth, self.order);
        let placement = truth.placements.of(device);
        !placement.was_replaced() || !placement.swaps.touches(truth.knew_since(device, order.issuer, order.sent), NEVER)
    }

    fn kept_disk(&self) -> bool {
        !self.truth.facts.faults.of(self.order.issuer).lost_disk_within(self.order.sent, NEVER)
    }

    /// Whether the issuer must end up knowing of an entry that a device made at `at`, wherever that has gone.
    fn remembers_receipt(&self, device: NodeId, at: Micros) -> bool {
        let heard = self.truth.heard_by(device, self.order.issuer, at);
        self.kept_disk()
            || (heard != NEVER
                && !self.truth.facts.faults.of(self.order.issuer).lost_disk_within(at, heard)
                && self.had_spread(device, heard))
    }

    /// A stale roll call of a command from before the node's start may rest on an old roster.
    fn is_whole(&self, roll: &Roll) -> bool {
        !roll.stale || !self.truth.facts.faults.of(roll.read.node).started_within(self.order.sent, roll.read.at)
    }

    /// Whether an earlier read named a device, and this one can't have forgotten it.
    fn was_named(&self, roll: &Roll, device: NodeId) -> bool {
        self.named_at.get(&device).is_some_and(|&reads| self.remembers(roll, device, reads))
    }

    /// The same for one list.
    fn was_in(&self, list: RollList, roll: &Roll, device: NodeId) -> bool {
        self.listed_at.get(&(device, list)).is_some_and(|&reads| self.remembers(roll, device, reads))
    }

    fn remembers(&self, roll: &Roll, device: NodeId, (first, last): (Micros, Micros)) -> bool {
        let is_same_start = !self.truth.facts.faults.of(roll.read.node).started_within(last, roll.read.at);
        is_same_start || (self.is_same_radio(device) && roll.read.is_final && self.had_spread(device, first))
    }

    fn roll(&mut self, roll: &'a Roll, confirmations: &mut Confirmations, findings: &mut Findings) {
        let (truth, order) = (self.truth, self.order);
        let from_issuer = roll.read.node == order.issuer;
        // Confirmations that come after the cancellation are not timed.
        let is_timed = from_issuer && self.last.is_none_or(|last| last.state != CommandState::Cancelled);
        self.judge_former_outsiders(roll, findings);
        for &(device, list, sign) in &roll.changes {
            let timed = !roll.read.is_final || self.names.contains_key(&device);
            self.names.entry(device).or_default()[list as usize] += i64::from(sign);
            self.totals[list as usize] += i64::from(sign);
            match list {
                _ if sign < 0 => {}
                RollList::Applied => {
                    self.judge_applied(roll, device, findings);
                    self.applied_since.insert(device, roll.read.at);
                    if is_timed {
                        confirmations.entry((order.id, device)).or_insert(Confirmation { at: roll.read.at, timed });
                    }
                }
                RollList::Outside => {
                    self.judge_word_of_outside(roll, device, findings);
                    if is_timed {
                        confirmations.entry((order.id, device)).or_insert(Confirmation { at: roll.read.at, timed });
                    }
                }
                RollList::Accepted => self.judge_answer(roll, device, Answer::Accepted, findings),
                RollList::Unable => self.judge_answer(roll, device, Answer::Unable, findings),
                RollList::Released => self.judge_released(roll, device, findings),
                RollList::ReleasedWithOrder => self.judge_applied(roll, device, findings),
                _ => {}
            }
            // A name that is taken off a list was on it at the last read.
            let naming = self.last.filter(|_| sign < 0).unwrap_or(roll);
            if !self.is_whole(naming) {
                continue;
            }
            let at = naming.read.at;
            let extend = |reads: &mut (Micros, Micros)| reads.1 = reads.1.max(at);
            if matches!(list, RollList::Applied | RollList::Maybe) {
                self.listed_at.entry((device, list)).and_modify(extend).or_insert((at, at));
            }
            if list != RollList::Maybe {
                self.named_at.entry(device).and_modify(extend).or_insert((at, at));
                self.named_as_current.extend((!naming.stale).then_some(device));
            }
        }
        if order.may_list_as_cancelled(roll.read.at) && roll.state != CommandState::Cancelled {
            (self.is_complete, self.last) = (false, Some(roll));
            return;
        }
        self.judge_counts(roll, findings);
        self.judge_sight(roll, findings);
        if roll.read.is_final {
            self.judge_last_sight(roll, findings);
        }

        let is_cancelled = roll.state == CommandState::Cancelled;
        self.is_complete = roll.named && from_issuer && !roll.stale && roll.state == CommandState::Standing;
        let is_like_last =
            self.last.is_some_and(|last| (last.named, last.stale, last.state) == (roll.named, roll.stale, roll.state));
        let visitors = truth.placements.visitors(&order.target);
        let everyone = if from_issuer && (!is_like_last || roll.read.is_final) { visitors } else { &[] };
        let mut devices: Vec<_> = roll.changes.iter().map(|change| change.0).chain(everyone.iter().copied()).collect();
        devices.sort_unstable();
        devices.dedup();
        for device in devices.into_iter().filter(|_| roll.named) {
            self.judge_asides(roll, device, findings);
            if is_cancelled {
                self.judge_cancelled(roll, device, findings);
            } else {
                self.judge_listing(roll, device, findings);
            }
        }
        if self.is_complete {
            self.judge_on_paper(roll, findings);
        }
        if self.is_complete && roll.read.is_final && order.end == End::Standing {
            visitors.iter().for_each(|&device| self.judge_outcome(roll, device, findings));
        }
        self.last = Some(roll);
    }

    fn judge_counts(&self, roll: &Roll, findings: &mut Findings) {
        let [applied, accepted, _, pending, left, .., outside] = self.totals.map(|total| total as u64);
        let named_match = !roll.named || (roll.applied, roll.accepted, roll.outside) == (applied, accepted, outside);
        let sum = roll.applied.saturating_add(pending.saturating_add(left));
        // One that has applied a cancelled command may be pending too, and one that has not may be in no list.
        let adds_up = if roll.state == CommandState::Cancelled {
            let named = self.names.keys().filter(|&&device| self.places(device) != [0; 3]).count() as u64;
            let names = self.truth.placements.visitors(&self.order.target).len() as u64;
            (named.max(roll.applied)..=names + self.truth.twins_in(self.order.target, roll.read))
                .contains(&roll.targets)
        } else {
            roll.targets == sum
        };
        findings.check(Promise::TrueAcknowledgments, named_match && adds_up, || {
            let Roll { targets, applied: count, accepted: accepted_count, .. } = roll;
            let counted = format!("{targets} targets, {count} applied and {accepted_count} accepted");
            let named = format!("{applied} applied, {accepted} accepted, {pending} pending and {left} left");
            format!("{} counted {counted}, but named {named}", self.what(roll))
        });
    }

    fn judge_applied(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (key, faults) = ((self.order.id, device), self.truth.facts.faults.of(device));
        let taken = self.deeds.saved.get(&key);
        // It may have applied it and lost its disk before any client looked.
        let is_lost_before = |entry: Option<&&Appearance>| {
            let unseen = self.order.sent..=entry.map_or(NEVER, |entry| entry.seen);
            faults.losses.iter().any(|loss| unseen.contains(&loss.killed))
        };
        let first = self.deeds.taken.get(&key);
        let may_have_come = first.is_none_or(|entry| entry.earliest <= roll.read.at) || is_lost_before(first);
        let unwitnessed = may_have_come && is_lost_before(taken) && self.may_have_applied_unseen(roll, device);
        let since = taken.filter(|_| !unwitnessed).map_or(0, |entry| entry.earliest).max(self.order.sent);
        let fault = match taken {
            _ if faults.disk_full.covers(since.saturating_sub(FAULT_LAG_MAX), roll.read.at) => {
                Some("was on a disk that had no room for it".to_owned())
            }
            _ if unwitnessed => None,
            Some(entry) => {
                (entry.earliest > roll.read.at).then(|| format!("still lacked it at {}", Secs(entry.earliest)))
            }
            None if first.is_some() => Some("lost it at a restart".to_owned()),
            None => Some("never had it".to_owned()),
        };
        findings.check(Promise::TrueAcknowledgments, fault.is_none(), || {
            let inbox = fault.clone().unwrap_or_default();
            format!("{} named {} as applied, but its inbox {inbox}", self.what(roll), self.truth.name(device))
        });
    }

    fn judge_released(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let was_revoked = self.truth.placements.of(device).revoked.touches(0, roll.read.at);
        findings.check(Promise::TrueAcknowledgments, was_revoked || self.may_be_released(roll, device), || {
            let is_retired = self.truth.chains().retirement(device).is_some_and(|call| call.sent <= roll.read.at);
            let why =
                if is_retired { "can't have said that it has saved its retirement" } else { "no one had revoked" };
            format!("{} named {} as released, which {why}", self.what(roll), self.truth.name(device))
        });
    }

    /// One that is released is not awaited, and its row says what the lists do. One that may have been a target is in no other
    /// list, has been in the command's reach, and has moved or had another radio. Only a new radio puts a receipt in doubt.
    fn judge_asides(&self, roll: &Roll, device: NodeId, findings: &mut Findings) {
        let (truth, places @ [_, pending, _]) = (self.truth, self.places(device));
        let what = |fault| format!("{} {fault} {}", self.what(roll), truth.name(device));
        if self.is_in(RollList::Released, device) {
            findings.check(Promise::TrueAcknowledgments, pending == 0, || what("both awaited and released"));
            let is_in = |list| self.is_in(list, device);
            // One that has had a reassignment counts as applied only once it has moved.
            let may_be_unmoved = self.order.is_reassign() && !is_in(RollList::Applied);
            let agrees = (may_be_unmoved || is_in(RollList::ReleasedWithOrder) == is_in(RollList::Applied))
                && is_in(RollList::ReleasedAccepted) == is_in(RollList::Accepted)
                && is_in(RollList::ReleasedUnable) == is_in(RollList::Unable);
            findings.check(Promise::TrueAcknowledgments, agrees, || what("contradicted its lists on the released"));
        }
        if self.is_in(RollList::Maybe, device) {
            let placement = truth.placements.of(device);
            let has_cause = truth.seemed_bound(self.order, device).touches(0, roll.read.at)
                && (placement.was_replaced() || placement.has_shifted(0, roll.read.at));
            findings
                .check(Promise::TrueAcknowledgments, has_cause && places == [0; 3], || what("had no cause to doubt"));
            let is_revised = self.was_in(RollList::Applied, roll, device) && !placement.swaps.touches(0, roll.read.at);
            findings.check(Promise::TrueAcknowledgments, !is_revised, || what("had named as applied, and now doubted"));
        }
    }

    fn answers(&self, device: NodeId) -> &[(Call, Answer)] {
        self.deeds.answers.get(&(self.order.id, device)).map_or(&[], Vec::as_slice)
    }

    /// An "unable" to another route of the evacuation stays in view.
    fn unables_elsewhere(&self, device: NodeId) -> impl Iterator<Item = Call> {
        let routes = self.truth.orders.other_routes(self.order);
        let answers = routes.filter_map(move |other| self.deeds.answers.get(&(other.id, device))).flatten();
        answers.filter(|(_, said)| *said == Answer::Unable).map(|&(call, _)| call)
    }

    fn judge_answer(&self, roll: &Roll, device: NodeId, answer: Answer, findings: &mut Findings) {
        let is_unable = answer == Answer::Unable;
        let here = self.answers(device).iter().filter(|(_, said)| (*said == Answer::Unable) == is_unable);
        let elsewhere = self.unables_elsewhere(device).filter(|_| is_unable);
        let said = here.map(|&(call, _)| call).chain(elsewhere).any(|call| call.sent <= roll.read.at);
        findings.check(Promise::TrueAcknowledgments, said, || {
            format!("{} named {} as {answer:?}, which no one had said", self.what(roll), self.truth.name(device))
        });
    }
}
