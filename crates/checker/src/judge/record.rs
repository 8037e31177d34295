//! A node's record against the clients' history: it tells of nothing that did not happen, of all that the node has shown or
//! saved, and at the right times.

use echelon_api::{Answer, CommandKind, CommandState, EntryType, Recorded};
use echelon_incident::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::chart::TreeChange;
use crate::facts::commands::{Id, Issue};
use crate::facts::faults::NodeFaults;
use crate::facts::record::{Line, Record};
use crate::facts::{Call, Facts, Fate, Write};
use crate::findings::Findings;
use crate::history::{Micros, RollList};
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{FAULT_LAG_MAX, MILLISECOND, Secs};

/// A line may have the time of one that is this much earlier. That covers its rounding too.
const GRAIN_MS: i64 = 102;
/// A smaller step of the wall clock needs no line.
const JUMP_MS: i64 = 1_000;

/// The clients' writes that may have happened, by the ids of their orders.
struct Writes<'a> {
    issues: FxHashMap<&'a str, &'a Write<Issue>>,
    /// When each was first sent.
    answers: FxHashMap<(&'a str, NodeId, Recorded), Micros>,
    /// For each replacement, the order that began its evacuation.
    firsts: FxHashMap<&'a str, &'a str>,
}

impl<'a> Writes<'a> {
    /// The orders under which a line about this one may stand. An "unable" holds for every route of its evacuation.
    fn orders_for(&self, what: Recorded, id: &'a str) -> Vec<&'a str> {
        let first = self.firsts.get(id).copied().unwrap_or(id);
        let routes = self.firsts.iter().filter(|&(_, &it)| it == first).map(|(&route, _)| route).chain([first]);
        if what == Recorded::Unable { routes.collect() } else { vec![id] }
    }
}

/// "Safe" shows as a plain "accepted" once it no longer holds.
fn lines_for(answer: Answer) -> &'static [Recorded] {
    match answer {
        Answer::Accepted => &[Recorded::Accepted],
        Answer::Unable => &[Recorded::Unable],
        Answer::Safe => &[Recorded::Safe, Recorded::SafeDetails, Recorded::SafeWithdrawn, Recorded::Accepted],
    }
}

fn ms(time: Micros) -> i64 {
    (time / MILLISECOND) as i64
}

pub fn judge(facts: &Facts, findings: &mut Findings) {
    let commands = &facts.commands;
    let answers = commands.answers.iter().rev().filter(|write| write.call.fate != Fate::Refused);
    let answers = answers.flat_map(|Write { call, value: (id, answer) }| {
        lines_for(answer.reply).iter().map(|&what| ((commands.name(*id), call.node, what), call.sent))
    });
    let accounts = commands.accounts.iter().rev().filter(|write| write.call.fate != Fate::Refused);
    let accounts = accounts.flat_map(|Write { call, value }| {
        let what = if value.is_removal { Recorded::AccountRemoved } else { Recorded::Accounted };
        value.devices.iter().map(move |&device| ((commands.name(value.id), device, what), call.sent))
    });
    // A call with no answer has no id, so their texts name the orders.
    let orders = crate::truth::orders::Orders::new(facts);
    let firsts =
        orders.iter().filter_map(|it| Some((commands.name(it.id), commands.name(*it.issue.replaces.first()?))));
    let writes = &Writes {
        firsts: firsts.collect(),
        issues: commands.issues.iter().filter_map(|write| Some((commands.name(write.value.id?), write))).collect(),
        answers: answers.chain(accounts).collect(),
    };
    for (&node, record) in facts.records.by_node.iter().filter(|(_, record)| record.is_whole) {
        let firsts = record
            .lines
            .iter()
            .rev()
            .flat_map(|line| [line.about, None].map(|about| ((line.what, &*line.id, about), line)));
        let (faults, starts) = (facts.faults.of(node), FxHashMap::default());
        let mut judge = Judge { facts, writes, node, faults, record, firsts: firsts.collect(), starts, findings };
        judge.gaps_and_jumps();
        record.lines.iter().for_each(|line| judge.cause(line));
        if facts.setup.tree.is_device(node) {
            judge.inbox();
        } else {
            judge.own_writes();
            judge.reads();
        }
        judge.times();
    }
}

struct Judge<'a> {
    facts: &'a Facts,
    writes: &'a Writes<'a>,
    node: NodeId,
    faults: &'a NodeFaults,
    record: &'a Record,
    /// The first line of each kind for each id: about each node, and about any.
    firsts: FxHashMap<(Recorded, &'a str, Option<NodeId>), &'a Line>,
    /// The earliest and the latest that each start can have begun, in ms of the history, if its lines' times are true.
    starts: FxHashMap<&'a str, [(i64, &'a Line); 2]>,
    findings: &'a mut Findings,
}

impl<'a> Judge<'a> {
    fn check(&mut self, promise: Promise, held: bool, fault: impl FnOnce() -> String) {
        self.findings
            .check(promise, held, || format!("the record of {} {}", self.facts.setup.shown(self.record.read), fault()));
    }

    /// What the line tells of was learned between these times.
    fn date(&mut self, line: &'a Line, from: Micros, to: Micros) {
        let slack = GRAIN_MS + ms(self.facts.setup.header.clocks.doubt(line.ms as u64));
        let bounds = [ms(from) - line.ms - slack, ms(to) - line.ms].map(|bound| (bound, line));
        let [earliest, latest] = self.starts.entry(&line.start).or_insert(bounds);
        *earliest = std::cmp::max_by_key(*earliest, bounds[0], |bound| bound.0);
        *latest = std::cmp::min_by_key(*latest, bounds[1], |bound| bound.0);
    }

    fn times(&mut self) {
        let tree = &self.facts.setup.tree;
        let name =
            |it: &Line| format!("{:?} {} {:?} at {} ms", it.what, it.id, it.about.map(|node| tree.name(node)), it.ms);
        for [(earliest, early), (latest, late)] in std::mem::take(&mut self.starts).into_values() {
            let fault =
                || format!("has {} too early, or {} too late, by {} ms", name(early), name(late), earliest - latest);
            self.check(Promise::TrueAge, earliest <= latest, fault);
        }
    }

    fn clock(&self) -> &'a [(Micros, i64)] {
        self.facts.records.clocks.get(&self.node).map_or(&[], Vec::as_slice)
    }

    fn gaps_and_jumps(&mut self) {
        let (lines, mut before) = (&self.record.lines, None::<&Line>);
        let errors = Vec::from_iter([0].into_iter().chain(self.clock().iter().map(|&(_, error_s)| error_s * 1_000)));
        let is_a_jump =
            |step: i64| errors.iter().any(|from| errors.iter().any(|to| (to - from - step).abs() < JUMP_MS));
        for (place, line) in lines.iter().enumerate() {
            let Some(before) = before.replace(line).filter(|before| before.start == line.start) else {
                self.check(Promise::Saved, line.what == Recorded::Gap, || {
                    format!("has no gap before the start {}", line.start)
                });
                continue;
            };
            let step = (line.wall_ms - line.ms) - (before.wall_ms - before.ms);
            let is_said = || lines[place..].iter().any(|later| matches!(later.what, Recorded::Clock | Recorded::Gap));
            let held = before.ms <= line.ms && (step.abs() < JUMP_MS || (is_a_jump(step) && is_said()));
            self.check(Promise::TrueAge, held, || {
                format!("goes from {} to {} ms, with a step of {step} ms", before.ms, line.ms)
            });
        }
        if self.faults.losses.last().is_some_and(|loss| loss.as_of == 0) {
            let is_said = lines.first().is_some_and(|first| &*first.kind == "empty_disk");
            self.check(Promise::Saved, is_said, || "does not begin with the loss of its disk".to_owned());
        }
    }

    /// The earliest that a device can have had an entry of this kind.
    fn shown_from(&self, device: NodeId, id: &str, is_cancellation: bool) -> Option<Micros> {
        let (inbox, faults) = (&self.facts.inboxes[device.0 as usize], self.facts.faults.of(device));
        // No client may have seen what a disk has lost.
        if !inbox.read_out || !faults.losses.is_empty() || faults.disk_full.first().is_some() {
            return Some(0);
        }
        let mut of_kind = inbox.appearances.iter().filter(|it| (it.kind == EntryType::Cancelled) == is_cancellation);
        of_kind.find(|it| self.facts.commands.name(it.id) == id).map(|it| it.earliest)
    }

    /// Something in the history must have given rise to the line.
    fn cause(&mut self, line: &'a Line) {
        let (facts, id, Some(about)) = (self.facts, &*line.id, line.about) else { return };
        let issue = self.writes.issues.get(id);
        let reshaped = |is_it: &dyn Fn(&TreeChange<NodeId>) -> bool| {
            facts.tree.changes().find(|write| is_it(&write.value.change)).map(|write| write.call.sent)
        };
        let from = match line.what {
            Recorded::Order | Recorded::Targeted => {
                // The node writes the notice of a clearing, and a call with no answer has no id.
                let Some(Write { call, value }) = issue.filter(|issue| !issue.value.is_clearing) else { return };
                let is_of_kind = format!("{:?}", value.command.kind).eq_ignore_ascii_case(&line.kind);
                (is_of_kind && value.command.text == *line.text).then_some(call.sent)
            }
            Recorded::Received | Recorded::Shown => self.shown_from(about, id, false),
            Recorded::CancellationShown => self.shown_from(about, id, true),
            Recorded::Accepted
            | Recorded::Unable
            | Recorded::Safe
            | Recorded::SafeDetails
            | Recorded::SafeWithdrawn
            | Recorded::Accounted
            | Recorded::AccountRemoved => {
                let orders = self.writes.orders_for(line.what, id).into_iter();
                orders.filter_map(|id| self.writes.answers.get(&(id, about, line.what)).copied()).min()
            }
            Recorded::Mayday => {
                let Some(mayday) = facts.maydays.find(id) else { return };
                (facts.maydays.get(mayday).device == about).then_some(0)
            }
            Recorded::UnitAdded => facts
                .setup
                .tree
                .added_with(about)
                .and_then(|unit| reshaped(&|change| *change == TreeChange::AddUnit { unit })),
            Recorded::UnitMoved => {
                let Some(parent) = line.to else { return };
                reshaped(&|change| *change == TreeChange::MoveUnit { unit: about, parent })
            }
            Recorded::UnitRetired | Recorded::Released => {
                let may_list = |call: &Call, listed: &[NodeId]| call.fate == Fate::Unknown || listed.contains(&about);
                facts
                    .tree
                    .changes()
                    .find(|write| may_list(&write.call, &write.value.listed))
                    .map(|write| write.call.sent)
            }
            _ => return,
        };
        self.check(Promise::TrueAcknowledgments, from.is_some(), || {
            format!(
                "has {:?} {id} {:?} for {}, which never happened",
                line.what,
                line.text,
                facts.setup.tree.name(about)
            )
        });
        self.date(line, from.max(issue.map(|issue| issue.call.sent)).unwrap_or(0), NEVER);
    }

    /// The node had learned this by then.
    fn expect(&mut self, what: Recorded, id: &'a str, about: Option<NodeId>, by: Micros) -> Option<&'a Line> {
        let tree = &self.facts.setup.tree;
        let is_at_home = |unit| about.is_some_and(|node| self.facts.tree.at(0).contains(unit, node));
        let is_full = |line: &Line| &*line.kind == "full_disk";
        let has_gap = self.faults.disk_full.first().is_some() && self.record.lines.iter().any(is_full);
        if has_gap || !self.record.unit.is_none_or(is_at_home) || by > self.record.read.sent {
            return None;
        }
        let lines = self.writes.orders_for(what, id).into_iter().filter_map(|id| self.firsts.get(&(what, id, about)));
        // The lines lie in one list, in order.
        let line = lines.copied().min_by_key(|&line| std::ptr::from_ref(line));
        self.check(Promise::Saved, line.is_some(), || {
            format!(
                "lacks {what:?} {id} {}, which it knew of at {}",
                about.map_or_else(String::new, |it| tree.name(it)),
                Secs(by)
            )
        });
        line.inspect(|line| self.date(line, 0, by))
    }

    fn inbox(&mut self) {
        for entry in self.facts.inboxes[self.node.0 as usize].appearances.iter().filter(|entry| entry.lost == NEVER) {
            let what = if entry.kind == EntryType::Cancelled { Recorded::CancellationShown } else { Recorded::Shown };
            // A stop may have come before the line was saved. The next start then makes it, and says so.
            let by = if self.faults.started_within(entry.seen, NEVER) { self.record.read.sent } else { entry.seen };
            self.expect(what, self.facts.commands.name(entry.id), None, by);
        }
    }

    /// A write's line is saved with it, and has the time of its call by the node's wall clock.
    fn own_writes(&mut self) {
        let Facts { commands, maydays, tree, .. } = self.facts;
        let issued =
            commands.issues.iter().filter_map(|it| Some((it.call, Recorded::Order, commands.name(it.value.id?), None)));
        let mut all = Vec::from_iter(issued);
        for Write { call, value } in &tree.calls {
            let what = match value.change {
                TreeChange::AddUnit { .. } => Recorded::UnitAdded,
                // A retirement sends back a unit that had moved there unknown to its post, by no change of its own.
                TreeChange::MoveUnit { .. } if value.is_return => continue,
                TreeChange::MoveUnit { .. } => Recorded::UnitMoved,
                TreeChange::ReplaceRelay { .. } => Recorded::RelayReplaced,
                TreeChange::Retire { .. } => Recorded::UnitRetired,
                TreeChange::WriteOff { .. } => continue,
            };
            let released = value.listed.iter().filter(|&&node| self.facts.setup.tree.is_device(node));
            all.extend(released.map(|&device| (*call, Recorded::Released, "", Some(device))));
            all.push((*call, what, "", Some(*value.change.unit())));
        }
        all.extend(commands.cancels.iter().map(|it| (it.call, Recorded::Cancelled, commands.name(it.value), None)));
        all.extend(maydays.clearings.iter().map(|it| (it.call, Recorded::Cleared, &*maydays.get(it.value).name, None)));
        all.retain(|(call, ..)| {
            call.node == self.node
                && call.fate == Fate::Saved
                && !call.is_stolen
                && [call.sent, call.done].into_iter().all(|at| self.faults.keeps(at))
        });

        // What a true wall clock said at the history's origin.
        let (mut earliest, mut latest) = (i64::MIN, i64::MAX);
        for (call, what, id, about) in all {
            let is_near = |&(at, _): &(Micros, i64)| at <= call.done && call.sent <= at + 2 * FAULT_LAG_MAX;
            let line = self.expect(what, id, about, call.done);
            if let Some(line) = line.filter(|_| what == Recorded::Order && !self.clock().iter().any(is_near)) {
                let error_s = self.clock().iter().rfind(|&&(at, _)| at < call.sent).map_or(0, |&(_, error_s)| error_s);
                let true_ms = line.wall_ms - error_s * 1_000;
                (earliest, latest) =
                    (earliest.max(true_ms - ms(call.done) - JUMP_MS), latest.min(true_ms - ms(call.sent)));
            }
        }
        self.check(Promise::TrueAge, earliest <= latest, || format!("is {} ms off its wall clock", earliest - latest));
    }

    /// What an earlier start has shown may have been lost unsaved, and then never learned again.
    fn reads(&mut self) {
        let (Facts { commands, maydays, .. }, node) = (self.facts, self.node);
        let since = self.faults.last_start(NEVER).unwrap_or(0);
        let mut seen = FxHashSet::default();
        for (id, read, state) in commands.states().filter(|(_, read, _)| read.node == node && read.sent >= since) {
            let what = if state == CommandState::Cancelled { Recorded::Cancelled } else { Recorded::Order };
            if seen.insert((id, what)) {
                self.expect(what, commands.name(id), None, read.at);
            }
        }
        for list in maydays.lists.iter().filter(|list| list.read.node == node && list.read.sent >= since) {
            for mayday in list.open.iter().map(|&(id, _)| maydays.get(id)) {
                self.expect(Recorded::Mayday, &mayday.name, None, list.read.at);
            }
        }
        for &(id, _) in commands.rolls.keys().filter(|&&(_, shown_by)| shown_by == node) {
            self.roll_calls(id, since);
        }
    }

    fn roll_calls(&mut self, id: Id, since: Micros) {
        let commands = &self.facts.commands;
        // A new radio counts as moved if the one that it replaces has been.
        let is_of_moves = commands.names[id.0 as usize].wording.iter().any(|(_, it)| it.kind == CommandKind::Reassign);
        let is_replaced = |device| self.facts.changes.iter().any(|write| write.value.device == device);
        let writes = self.writes;
        let has_said_safe = |device| writes.answers.contains_key(&(commands.name(id), device, Recorded::Safe));
        for roll in commands.rolls[&(id, self.node)].iter().filter(|roll| roll.read.sent >= since) {
            let changes = roll.changes.iter().chain(roll.safety.iter().flat_map(|safety| &safety.changes));
            for &(device, list, _) in changes.filter(|&&(.., sign)| sign > 0) {
                let what = match list {
                    RollList::Applied | RollList::ReleasedWithOrder if !(is_of_moves && is_replaced(device)) => {
                        Recorded::Received
                    }
                    RollList::Accepted | RollList::ReleasedAccepted if !has_said_safe(device) => Recorded::Accepted,
                    RollList::Safe => Recorded::Safe,
                    RollList::Accounted => Recorded::Accounted,
                    RollList::Unable | RollList::ReleasedUnable => Recorded::Unable,
                    _ => continue,
                };
                self.expect(what, commands.name(id), Some(device), roll.read.at);
            }
        }
    }
}
