//! That nodes show only commands that were issued, list all that stand, and revive none.

use std::collections::{HashMap, HashSet};

use echelon_api::{CommandState, EntryType};
use echelon_incident::NodeId;

use super::currency::held_at_start;
use crate::facts::commands::{Id, List};
use crate::facts::{Change, Fate, Read, Write};
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Direction, Promise};
use crate::spans::Spans;
use crate::time::{GRACE, Secs};
use crate::truth::Truth;
use crate::truth::network::Certainty;
use crate::truth::orders::{End, Order, matches};

pub fn judge(truth: &Truth, findings: &mut Findings) {
    judge_origins(truth, findings);
    judge_states(truth, findings);
    for list in truth.facts.commands.lists.iter().filter(|list| !list.stale) {
        let standing = list.commands.iter().filter(|command| command.1 == CommandState::Standing);
        let standing: Vec<Id> = standing.map(|command| command.0).collect();
        let listed: HashSet<Id> = standing.iter().copied().collect();
        findings.check(Promise::Converged, listed.len() == standing.len(), || {
            format!("{} listed a command twice", truth.shown(list.read))
        });
        if list.read.is_final {
            judge_final(truth, list, &standing, &listed, findings);
        } else {
            judge_current(truth, list, &listed, findings);
            judge_refilled(truth, list, &listed, findings);
        }
    }
}

fn judge_origins(truth: &Truth, findings: &mut Findings) {
    let (facts, commands) = (truth.facts, &truth.facts.commands);
    let calls: HashMap<_, _> = commands.issues.iter().filter_map(|write| Some((write.value.id?, write))).collect();
    for (id, name) in (0..).map(Id).zip(&commands.names) {
        let Some((read, wording)) = &name.wording else { continue };
        let what = || format!("{} showed command {} as {wording:?}", truth.shown(*read), name.text);
        if let Some(write) = calls.get(&id) {
            findings.check(Promise::Delivered, matches(facts, write, wording), || {
                format!("{}, but it is {:?}", what(), write.value.command)
            });
        }
        for (code, &read) in &name.codes {
            let is_its_radio =
                truth.orders.get(id).is_none_or(|order| may_have_code(truth, order.target, code, read.at));
            findings.check(Promise::Delivered, is_its_radio, || {
                format!(
                    "{} showed command {} as for {code}, which was no radio of its target",
                    truth.shown(read),
                    name.text
                )
            });
        }
        findings.check(Promise::Saved, truth.orders.get(id).is_some(), || {
            let refused =
                commands.issues.iter().any(|write| write.call.fate == Fate::Refused && matches(facts, write, wording));
            format!("{}, which {}", what(), if refused { "its issuer refused" } else { "no client issued" })
        });
    }
}

/// Whether a radio with that code may have been enrolled under this name. A history has no codes but those that begin the names of logs.
fn may_have_code(truth: &Truth, node: NodeId, code: &str, at: Micros) -> bool {
    let (facts, home) = (truth.facts, truth.tree.crew_of_code(code));
    let enrols = |write: &Write<Change>| {
        let Change { device, is_revocation, crew, .. } = write.value;
        let may_be_saved = write.call.fate != Fate::Refused && write.call.sent <= at;
        device == node && !is_revocation && may_be_saved && (crew.is_none() || crew == home)
    };
    let has_used = |device| facts.events.of(device).logs.iter().any(|log| log.name.split('.').next() == Some(code));
    let was_added = truth.tree.added_with(node).is_some() && truth.tree.home(node) == home;
    (was_added || facts.changes.iter().any(enrols)) && (has_used(node) || !truth.devices().any(has_used))
}

/// A state that a node shows has its cause, and what it has seen cancelled never stands there again.
fn judge_states(truth: &Truth, findings: &mut Findings) {
    let (facts, commands) = (truth.facts, &truth.facts.commands);

    // When each node first knew of each cancellation, and whether it had to have it on disk by then.
    let mut knew: HashMap<(NodeId, Id), (Micros, bool)> = HashMap::new();
    for cancel in commands.cancels.iter().filter(|cancel| cancel.call.fate == Fate::Saved) {
        knew.entry((cancel.call.node, cancel.value)).or_insert((cancel.call.done, true));
    }
    for device in truth.devices() {
        for entry in
            facts.inboxes[device.0 as usize].appearances.iter().filter(|entry| entry.kind == EntryType::Cancelled)
        {
            knew.entry((device, entry.id)).or_insert((entry.seen, true));
        }
    }
    for (id, read, _) in commands.states().filter(|shown| shown.2 == CommandState::Cancelled) {
        knew.entry((read.node, id)).or_insert((read.at, truth.tree.is_device(read.node)));
    }

    for (id, read, state) in commands.states() {
        let Some(order) = truth.orders.get(id) else { continue };
        let what = || format!("{} showed {} as {state:?}", truth.shown(read), truth.orders.describe(order));
        let faults = facts.faults.of(read.node);
        match (state, knew.get(&(read.node, id))) {
            (CommandState::Cancelled, _) => {
                findings.check(Promise::CancelWins, order.cancel_sent <= read.at, || {
                    format!("{}, before anyone cancelled it", what())
                });
            }
            (CommandState::Expired, _) => {
                let near = read.at + GRACE >= order.expiry.0;
                findings.check(Promise::Delivered, near, || format!("{}, long before its time", what()));
            }
            (CommandState::Standing, Some(&(since, durable)))
                if since < read.sent && !order.is_falsely_cancelled && !order.has_rival =>
            {
                let forgot =
                    if durable { faults.lost_at(since) <= read.at } else { faults.dead.touches(since, read.at) };
                findings.check(Promise::CancelWins, forgot, || {
                    format!("{}, having known it cancelled at {}", what(), Secs(since))
                });
            }
            (CommandState::Standing | CommandState::Replaced, _) => {}
        }
    }
}

fn judge_final(truth: &Truth, list: &List, standing: &[Id], listed: &HashSet<Id>, findings: &mut Findings) {
    let node = list.read.node;
    let unit = list.unit.unwrap_or(truth.placements.unit(node));
    let what = |verb: &str, order| {
        format!(
            "{}, among the commands of {}, {verb} {}",
            truth.shown(list.read),
            truth.name(unit),
            truth.orders.describe(order)
        )
    };
    for order in standing.iter().filter_map(|&id| truth.orders.get(id)) {
        let promise =
            if order.end == End::Gone && order.cancel.is_some() { Promise::CancelWins } else { Promise::Converged };
        findings.check_settled(promise, order.end != End::Gone, || {
            format!("{}, which no longer stands", what("had", order))
        });
        // An evacuation binds by both chains of a move that is unsaved, and follows a radio that it has missed.
        let binds_on_ground = |device| {
            let is_there = truth.placements.maybe_in(device, unit).contains(list.read.at);
            is_there && truth.may_follow_from(order, device) <= list.read.at
        };
        let may_bind = truth.binds(order, unit) != Some(false) || truth.devices().any(binds_on_ground);
        findings
            .check_settled(Promise::Converged, may_bind, || format!("{}, which doesn't bind it", what("had", order)));
    }
    for order in truth.orders_about(unit).filter(|order| order.end == End::Standing) {
        if truth.binds(order, unit) == Some(true)
            && (truth.tree.is_post(node) || truth.binds(order, truth.view(node)) == Some(true))
        {
            let promise = match order {
                Order { rescued: true, .. } => Promise::CaughtUp,
                Order { issuer, .. } if *issuer == node => Promise::Saved,
                _ => Promise::Converged,
            };
            // An issuer leaves out its command to a device that it still takes to be elsewhere.
            let stayed = || {
                truth.tree.is_unit(order.target)
                    || truth.placements.surely_in(order.target, node).covers(0, list.read.at)
            };
            let breach = if promise == Promise::Saved && stayed() { Breach::Wrong } else { Breach::Unsettled };
            findings.check_as(breach, promise, listed.contains(&order.id), || what("lacked", order));
        }
    }
}

/// When a unit was surely in the scope of another.
fn under(truth: &Truth, unit: NodeId, above: NodeId) -> Spans {
    truth.chains().under(unit, truth.tree.scope(above), Certainty::Surely)
}

/// A list given as current has the commands to the node's own units that were due there. After a lost disk that
/// holds at once, if the issuer has been in reach since the start.
fn judge_current(truth: &Truth, list: &List, listed: &HashSet<Id>, findings: &mut Findings) {
    let Read { node, sent, at, .. } = list.read;
    let scope = truth.tree.scope(node);
    if list.unit.is_some_and(|unit| unit != scope) {
        return;
    }
    let faults = truth.facts.faults.of(node);
    let started = faults.last_start(at);
    let orders = truth.units_above(node).into_iter().flat_map(|unit| truth.orders.addressed_to(unit));
    for order in &Vec::from_iter(orders.flat_map(Order::parts).filter(|part| truth.tree.is_unit(part.target))) {
        let bound = if truth.tree.is_unit(node) {
            under(truth, scope, order.target).and(&under(truth, order.target, order.within))
        } else {
            truth.surely_bound_by_place(order, node).and(&truth.placements.surely_in(node, order.target))
        };
        let stayed = bound.covers(order.sent, at);
        let path = truth.path(node, order.issuer);
        // Its neighbours had it too, if none of them has started since.
        let steady = |unit: NodeId| unit == node || !truth.facts.faults.of(unit).dead.touches(order.sent, at);
        let refilled = started.is_none_or(|start| path.covers(start, at) && truth.placements.lineage(node).all(steady));
        let windows = path.and(&Spans::of(order.done, sent));
        if stayed
            && refilled
            && at < order.ended_by_call().min(order.lost)
            // A node counts from the greatest age that a command can have, and so may expire it a little early.
            && at + GRACE < order.expiry.0
            && let Some(due) = truth.deadline(&windows, node, order.issuer, Direction::Down)
        {
            let is_false = started.is_some_and(|start| due <= start) && !truth.degraded.touches(order.sent, due);
            let promise = if is_false { Promise::CaughtUp } else { Promise::Delivered };
            findings.check_as(Breach::wrong_if(is_false), promise, listed.contains(&order.id), || {
                format!(
                    "{} gave its commands as current without {}",
                    truth.shown(list.read),
                    truth.orders.describe(order)
                )
            });
        }
    }
}

/// A list given as current has the node's share of what its neighbours listed when it started.
fn judge_refilled(truth: &Truth, list: &List, listed: &HashSet<Id>, findings: &mut Findings) {
    let Read { node, at, .. } = list.read;
    let unit = list.unit.unwrap_or_else(|| truth.placements.of(node).crews_at(at)[0]);
    if unit != truth.tree.scope(node) && list.unit.is_some() {
        return;
    }
    let stayed_in = |device, unit| truth.placements.surely_in(device, unit).covers(0, at);
    for earlier in held_at_start(truth, (list.read, Some(&list.unseen)), &truth.facts.commands.lists, |list| list.read)
    {
        let standing = earlier.commands.iter().filter(|command| command.1 == CommandState::Standing);
        for order in &Vec::from_iter(standing.filter_map(|command| truth.orders.get(command.0)).flat_map(Order::parts))
        {
            let binds = if truth.tree.is_unit(order.target) {
                let related = under(truth, unit, order.target).or(&under(truth, order.target, unit));
                related.and(&under(truth, order.target, order.within)).covers(0, at)
            } else {
                stayed_in(order.target, unit) && stayed_in(order.target, order.within)
            };
            if binds && !order.call.is_stolen && at < order.ended_by_call() && at + GRACE < order.expiry.0 {
                findings.check(Promise::CaughtUp, listed.contains(&order.id), || {
                    let (who, what, witness) =
                        (truth.shown(list.read), truth.orders.describe(order), truth.shown(earlier.read));
                    format!("{who} gave its commands as current without {what}, which {witness} had listed")
                });
            }
        }
    }
}
