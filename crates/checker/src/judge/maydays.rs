//! That a mayday is listed from when it is due until it is cleared, and never after.

use std::collections::HashMap;

use echelon_incident::{NodeId, Tier};

use super::currency::held_at_start;
use super::positions::overdue;
use crate::chart::TOP;
use crate::facts::events::Sample;
use crate::facts::maydays::{List, MaydayId};
use crate::facts::{Call, Fate, Read};
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Direction, Promise};
use crate::spans::{NEVER, Spans};
use crate::time::Secs;
use crate::truth::Truth;
use crate::truth::latest::is_durable;
use crate::truth::members::Members;
use crate::truth::turns::Flow;

/// What was so of one mayday.
struct Case {
    id: MaydayId,
    device: NodeId,
    sample: Sample,
    /// The first call that may have cleared it, or [`NEVER`].
    clearing_sent: Micros,
    /// The same, but for those of a stolen relay. What they clear is listed again.
    true_clearing_sent: Micros,
    /// Those that did.
    clearings: Vec<Call>,
    /// Whether it must be open at the check, or must not, if the history can tell.
    ends_open: Option<bool>,
}

/// When one node last listed a mayday, and when it then first listed all that were open without it.
#[derive(Clone, Copy)]
struct Listing {
    shown: Micros,
    /// When the first reply of this start that listed it came. A read that was sent before then may have been answered first.
    first_came: Micros,
    dropped: Micros,
    /// Whether this start has listed it again before.
    was_reopened: bool,
}

pub fn judge(truth: &Truth, members: &Members, findings: &mut Findings) {
    let cases = cases(truth);
    let mut by_unit: HashMap<NodeId, Vec<&Case>> = HashMap::new();
    for case in &cases {
        let scopes = truth.placements.of(case.device).units.iter().chain([&case.device]);
        scopes.for_each(|&scope| by_unit.entry(scope).or_default().push(case));
    }
    let mut listings: HashMap<(NodeId, MaydayId), Listing> = HashMap::new();
    for list in &truth.facts.maydays.lists {
        let (node, at) = (list.read.node, list.read.at);
        let crew =
            || if list.read.is_final { truth.placements.unit(node) } else { truth.placements.of(node).crews_at(at)[0] };
        let scope =
            list.unit.or_else(|| truth.tree_at(at).ancestor(crew(), Tier::Strike)).expect("a crew has a strike team");
        if list.read.is_final {
            judge_strangers(truth, list, scope, findings);
        }
        let witnesses =
            held_at_start(truth, (list.read, Some(&list.unseen)), &truth.facts.maydays.lists, |list| list.read);
        for case in by_unit.get(&scope).into_iter().flatten() {
            let mut in_scope = truth.placements.surely_in(case.device, scope);
            let placement = truth.placements.of(case.device);
            if truth.tree.is_device(node) {
                in_scope = in_scope.and(&truth.placements.surely_in(node, scope));
            }
            // A radio shows its own mayday wherever it takes itself to be.
            if node != case.device && !truth.facts.tree.calls.is_empty() {
                let (reader, caller) =
                    (truth.tree.is_device(node).then_some(node), placement.has_moved(0, at).then_some(case.device));
                let known = reader.into_iter().chain(caller).map(|device| truth.knew_way_to(list.read, device, scope));
                in_scope = in_scope.within(known.max().unwrap_or(0), NEVER);
            }
            let before = listings.get(&(node, case.id)).copied();
            let look =
                Look { truth, list, case, scope, since: in_scope.around(at).map_or(NEVER, |span| span.0), before };
            if list.has(case.id) {
                look.judge_listed(findings);
                look.judge_last_position(members, findings);
                let before = before.filter(|before| !truth.facts.faults.of(node).started_within(before.shown, at));
                let was_reopened = before.is_some_and(|before| before.was_reopened || before.dropped < list.read.sent);
                let (shown, first_came) = (list.read.sent, before.map_or(at, |before| before.first_came));
                listings.insert((node, case.id), Listing { shown, first_came, dropped: NEVER, was_reopened });
            } else if list.is_whole {
                look.judge_missing(&witnesses, findings);
                if let Some(before) = look.earlier_listing() {
                    listings.insert((node, case.id), Listing { dropped: before.dropped.min(at), ..before });
                }
            }
        }
    }
}

/// At the check, a list that is given as current has no mayday of a device that is elsewhere.
fn judge_strangers(truth: &Truth, list: &List, scope: NodeId, findings: &mut Findings) {
    for mayday in list.open.iter().map(|open| truth.facts.maydays.get(open.0)) {
        // The maydays of a radio that was replaced or has gone stay where it was.
        let belongs = truth.placements.ends_in(mayday.device, scope)
            || !truth.tree.exists(mayday.device)
            || truth.placements.of(mayday.device).was_replaced();
        findings.check_settled(Promise::Converged, belongs || list.stale, || {
            format!(
                "{} listed the mayday {}, of a device outside {}",
                truth.shown(list.read),
                mayday.name,
                truth.name(scope)
            )
        });
    }
}

fn cases(truth: &Truth) -> Vec<Case> {
    let (facts, maydays) = (truth.facts, &truth.facts.maydays);
    let mut cases: Vec<_> = (0..)
        .map(MaydayId)
        .zip(&maydays.all)
        .map(|(id, mayday)| {
            let (device, sample) = (mayday.device, facts.events.of(mayday.device).sample(mayday.sample));
            let ends_open = is_durable(&sample, facts.faults.of(device)).then_some(true);
            Case {
                id,
                device,
                sample,
                clearing_sent: NEVER,
                true_clearing_sent: NEVER,
                clearings: Vec::new(),
                ends_open,
            }
        })
        .collect();
    for list in &maydays.lists {
        let (at, faults) = (list.read.at, facts.faults.of(list.read.node));
        for (id, _) in list.open.iter().filter(|_| faults.keeps(at)) {
            let case = &mut cases[id.0 as usize];
            case.ends_open = case.ends_open.or((!faults.disk_full.touches(case.sample.sent, at)).then_some(true));
        }
    }
    for clearing in maydays.clearings.iter().filter(|clearing| clearing.call.fate != Fate::Refused) {
        let case = &mut cases[clearing.value.0 as usize];
        case.clearing_sent = case.clearing_sent.min(clearing.call.sent);
        if !clearing.call.is_stolen {
            case.true_clearing_sent = case.true_clearing_sent.min(clearing.call.sent);
        }
        case.clearings.extend(Some(clearing.call).filter(|call| call.fate == Fate::Saved));
    }
    // Where a clearing may have been lost, or never happened, all must end as `ic` does.
    let at_ic = maydays.lists.iter().rfind(|list| list.read.is_final && list.read.node == TOP && list.is_whole);
    for case in cases.iter_mut().filter(|case| case.true_clearing_sent != NEVER) {
        let is_kept = case.clearings.iter().any(|call| facts.faults.of(call.node).keeps(call.done));
        case.ends_open = if is_kept { Some(false) } else { at_ic.map(|list| list.has(case.id)) };
    }
    // But none is lost while its notice survives. That of a stolen relay proves nothing.
    let last_shown = facts.commands.states().filter(|(_, read, _)| read.is_final);
    for mayday in last_shown.filter_map(|(notice, ..)| maydays.notices.get(&notice)) {
        let case = &mut cases[mayday.0 as usize];
        if case.true_clearing_sent != NEVER {
            case.ends_open = Some(false);
        }
    }
    cases
}

/// One list, and one mayday that may belong in it.
struct Look<'a> {
    truth: &'a Truth<'a>,
    list: &'a List,
    case: &'a Case,
    /// Whose maydays the list is of.
    scope: NodeId,
    /// Since when the device has surely been in that, and so has the reader if it is a device. Or else [`NEVER`].
    since: Micros,
    before: Option<Listing>,
}

impl Look<'_> {
    fn what(&self, verb: &str) -> String {
        let (truth, case) = (self.truth, self.case);
        let (who, name) = (truth.shown(self.list.read), &truth.facts.maydays.get(case.id).name);
        format!("{who} {verb} the mayday {name}, sent by {} at {}", truth.name(case.device), Secs(case.sample.sent))
    }

    /// One from before this read was sent, if the reader has run ever since with the mayday in its view.
    fn earlier_listing(&self) -> Option<Listing> {
        let Read { node, sent, at, .. } = self.list.read;
        self.before.filter(|&Listing { shown, first_came, .. }| {
            first_came <= sent
                && self.since <= shown.min(self.case.sample.sent)
                && !self.truth.facts.faults.of(node).started_within(shown, at)
        })
    }

    /// The stretch of the reader's present start in which `source` had held something since `from`, and could pass it on.
    fn windows(&self, source: NodeId, from: Micros) -> Spans {
        let (truth, Read { node, sent, at, .. }) = (self.truth, self.list.read);
        let through = |unit| truth.urgent_path(source, unit).and(&truth.path(node, unit));
        let meeting = if truth.tree.is_unit(node) { node } else { truth.placements.of(node).crews_at(at)[0] };
        let started = truth.facts.faults.of(node).last_start(at).unwrap_or(0);
        through(meeting)
            .within(from.max(self.since).max(started), sent.min(truth.facts.faults.of(source).lost_at(from)))
    }

    /// Whether anything waited on the way down to a reader in the device's strike team.
    fn is_congested_below(&self, unit: NodeId) -> bool {
        let Read { node, at, .. } = self.list.read;
        self.truth
            .congestions(node, unit, Direction::Down)
            .iter()
            .any(|wait| wait.from <= at && wait.until >= self.case.sample.sent)
    }

    /// From when the mayday is owed. A node that can't save has only so much memory, so a list that has one mayday of
    /// the device may lack the rest until the disks on their way have room.
    fn had_room_from(&self) -> Micros {
        let (facts, case, read) = (self.truth.facts, self.case, self.list.read);
        if !self.list.open.iter().any(|open| facts.maydays.get(open.0).device == case.device) {
            return case.sample.done();
        }
        let holders = self.truth.placements.of(case.device).units.iter().chain([&read.node]);
        let full = holders.flat_map(|&node| facts.faults.of(node).disk_full.iter());
        full.filter(|&(from, _)| from <= read.at).map(|(_, until)| until).fold(case.sample.done(), Micros::max)
    }

    fn judge_missing(&self, witnesses: &[&List], findings: &mut Findings) {
        let (truth, case, Read { node, sent, at, is_final }) = (self.truth, self.case, self.list.read);
        let placement = truth.placements.of(case.device);
        // The maydays of a radio that was replaced stay where it was.
        let is_astray = placement.was_replaced()
            && placement.crews_within(0, NEVER).any(|crew| !truth.tree.contains(self.scope, crew));
        if is_final {
            // Those of a retired radio stay open at the posts.
            let is_left_behind = self.scope == TOP && !truth.tree.exists(case.device);
            let belongs = (truth.placements.ends_in(case.device, self.scope) && !is_astray) || is_left_behind;
            findings.check_settled(Promise::Critical, !belongs || case.ends_open != Some(true), || {
                self.what("ended without")
            });
        }
        if case.clearing_sent <= at || self.since == NEVER || is_astray {
            return;
        }
        let is_own =
            node == case.device && case.sample.done() < sent && is_durable(&case.sample, truth.facts.faults.of(node));
        let had_shown = self.earlier_listing().is_some();
        findings.check(Promise::Critical, !is_own && !had_shown, || format!("{}, which it had", self.what("hid")));

        let witness = witnesses.iter().find(|earlier| !self.list.stale && self.since == 0 && earlier.has(case.id));
        findings.check(Promise::CaughtUp, witness.is_none(), || {
            let witness = witness.map(|earlier| truth.shown(earlier.read)).unwrap_or_default();
            format!("{}, which {witness} had listed", self.what("gave its list as current without"))
        });

        if is_final {
            return;
        }
        let windows = self.windows(case.device, case.sample.done()).within(self.had_room_from(), NEVER);
        let due = truth.event_deadline(&windows, Flow::Maydays(case.device), case.device, self.scope);
        let due = due.filter(|_| !self.is_congested_below(self.scope));
        findings.check_as(Breach::Late, Promise::Critical, due.is_none(), || {
            format!("{}, which was due by {}", self.what("lacked"), Secs(due.unwrap_or_default()))
        });
    }

    /// A mayday's entry leads to where its device last was: at the check, and before it once that is due.
    fn judge_last_position(&self, members: &Members, findings: &mut Findings) {
        let (truth, device) = (self.truth, self.case.device);
        let is_replaced = truth.placements.of(device).was_replaced();
        let shown = self.list.last_spot(self.case.id).flatten();
        if !self.list.read.is_final && !self.list.stale && !is_replaced {
            let due = overdue(truth, self.list.read, device, shown, || self.windows(device, self.case.sample.done()));
            findings.check_as(Breach::Late, Promise::Critical, due.is_none(), || {
                format!(
                    "{}, as last at {shown:?}, but a later position was due by {}",
                    self.what("listed"),
                    Secs(due.unwrap_or_default())
                )
            });
        }
        if self.list.read.is_final && truth.placements.ends_in(device, self.scope) && !is_replaced {
            let newest = &members.of(device).latest.spot;
            let is_near = shown.map_or(!newest.certain, |shown| newest.values.iter().any(|spot| spot.rounds_to(shown)));
            findings.check_settled(Promise::Critical, is_near, || {
                format!("{}, as last at {shown:?}, but the newest is one of {:?}", self.what("listed"), newest.values)
            });
        }
    }

    /// Whether a true clearing can be why the reader dropped it. One that only a thief's can have reached must list it again.
    fn may_have_closed(&self, Listing { dropped, was_reopened, .. }: Listing) -> bool {
        let (truth, case) = (self.truth, self.case);
        let all = truth.facts.maydays.clearings.iter().filter(|clearing| clearing.value == case.id);
        let calls = all.map(|clearing| clearing.call).filter(|call| call.fate != Fate::Refused && call.sent <= dropped);
        let may_have = |is_stolen| {
            calls.clone().any(|it| it.is_stolen == is_stolen && truth.may_have_word(it, self.list.read.node, dropped))
        };
        let is_refilling =
            || self.list.stale && !was_reopened && calls.clone().any(|call| self.may_have_lost_theft(&call, dropped));
        let may_be_thiefs = || may_have(true) && (!may_have(false) || is_refilling());
        dropped != NEVER && case.true_clearing_sent <= dropped && !may_be_thiefs()
    }

    /// Whether the reader has lost its disk since this call's relay was stolen, and may not have heard of that again by `at`.
    fn may_have_lost_theft(&self, call: &Call, at: Micros) -> bool {
        let (truth, node) = (self.truth, self.list.read.node);
        let loss = truth.facts.faults.of(node).losses.iter().rfind(|loss| loss.started <= at);
        truth.facts.tree.theft_of(call).zip(loss).is_some_and(|(theft, loss)| {
            theft.sent <= loss.started && at <= truth.heard_by(node, theft.node, loss.started)
        })
    }

    fn judge_listed(&self, findings: &mut Findings) {
        let (truth, case, Read { node, sent, at, is_final }) = (self.truth, self.case, self.list.read);
        let faults = truth.facts.faults.of(node);
        let cleared_here = |call: &Call| call.node == node && call.done < sent && faults.lost_at(call.done) > at;
        let had_closed = self.before.is_some_and(|before| {
            self.may_have_closed(before) && before.dropped < sent && !faults.started_within(before.shown, at)
        });
        let is_reopened = had_closed || case.clearings.iter().any(cleared_here);
        let is_closed = is_reopened || (is_final && case.ends_open == Some(false));
        let breach = if is_reopened { Breach::Wrong } else { Breach::Unsettled };
        findings
            .check_as(breach, Promise::Critical, !is_closed, || format!("{}, after its clearing", self.what("listed")));

        let is_due = |call: &&Call| {
            let waits = truth
                .congestions(call.node, self.scope, Direction::Up)
                .iter()
                .any(|wait| wait.from <= at && wait.until >= call.sent);
            let due = truth.deadline(&self.windows(call.node, call.done), node, TOP, Direction::Down);
            !waits && due.is_some()
        };
        let late = case.clearings.iter().find(is_due).filter(|_| !is_closed && self.since == 0);
        findings.check_as(Breach::Late, Promise::Critical, late.is_none(), || {
            format!("{}, with a path for 60 s since its clearing", self.what("still listed"))
        });
    }
}
