//! That every node was read at the check, and that none called itself ready too soon.

use std::collections::HashSet;

use echelon_api::EventClass;
use echelon_incident::{NodeId, Tier};

use super::currency;
use super::wholeness::may_have_left_unheard;
use crate::facts::Write;
use crate::facts::maydays::List;
use crate::findings::Findings;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::Secs;
use crate::truth::Truth;
use crate::truth::chains::Transfer;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let (facts, pictures) = (truth.facts, &truth.facts.pictures);
    // Each read, what it was about, and whether it was given as current.
    let kinds: [(&str, Vec<_>); 6] = [
        ("status", pictures.statuses.iter().map(|status| (status.read, None, status.current)).collect()),
        ("roster", pictures.rosters.iter().map(|roster| (roster.read, Some(roster.unit), !roster.stale)).collect()),
        ("positions", pictures.positions.iter().map(|all| (all.read, all.unit, !all.stale)).collect()),
        ("summary", pictures.summaries.iter().map(|one| (one.read, Some(one.unit), !one.body.stale)).collect()),
        ("commands", facts.commands.lists.iter().map(|list| (list.read, list.unit, !list.stale)).collect()),
        ("maydays", facts.maydays.lists.iter().map(|list| (list.read, list.unit, !list.stale)).collect()),
    ];
    for (what, reads) in &kinds {
        for (place, &(read, unit, is_current)) in reads.iter().enumerate() {
            if is_current || *what != "maydays" || !has_unplaceable_caller(truth, &facts.maydays.lists[place]) {
                currency::judge(truth, what, (read, unit), is_current, findings);
            }
        }
    }
    for list in facts.commands.lists.iter().filter(|list| !list.stale) {
        currency::judge_deserted(truth, "commands", (list.read, list.unit), &list.unseen, findings);
    }
    for list in facts.maydays.lists.iter().filter(|list| !list.stale) {
        currency::judge_deserted(truth, "maydays", (list.read, list.unit), &list.unseen, findings);
    }
    judge_put_off(truth, findings);
    for status in pictures.statuses.iter().filter(|status| status.read.is_final) {
        let node = status.read.node;
        let parent = truth.placements.lineage(node).nth(1);
        findings.check(Promise::Saved, status.parent == parent, || {
            let [shown, parent] = [status.parent, parent].map(|node| node.map(|node| truth.name(node)));
            format!("{} gave its parent as {shown:?}, but it is {parent:?}", truth.shown(status.read))
        });
    }

    if facts.check == NEVER {
        return findings.fail(Promise::Converged, || "the history ends before the check".to_owned());
    }
    let answered = kinds.map(|(what, reads)| {
        (what, reads.iter().filter(|(read, ..)| read.is_final).map(|(read, ..)| read.node).collect::<HashSet<NodeId>>())
    });
    let lists = facts.maydays.lists.iter().filter(|list| list.read.is_final);
    let gave_teams: HashSet<_> =
        lists.filter(|list| list.unit == truth.tree.parent(list.read.node)).map(|list| list.read.node).collect();
    for node in truth.tree.nodes().filter(|&node| truth.tree.exists(node)) {
        let mut missing: Vec<_> =
            answered.iter().filter(|(_, nodes)| !nodes.contains(&node)).map(|kind| kind.0).collect();
        if [EventClass::Critical, EventClass::Telemetry]
            .iter()
            .any(|&class| !facts.shown.read_out.contains(&(node, class)))
        {
            missing.push("events");
        }
        // While `ic` lives, the deputy is owed no telemetry, and only some critical events.
        if Some(node) == truth.tree.deputy() {
            missing.retain(|what| !["positions", "summary", "events"].contains(what));
        }
        if truth.tree.is_crew(node) && !gave_teams.contains(&node) {
            missing.push("strike team's maydays");
        }
        if truth.tree.is_device(node) && !facts.inboxes[node.0 as usize].read_out {
            missing.push("inbox");
        }
        findings.check_settled(Promise::Converged, missing.is_empty(), || {
            format!("{} did not give its {} at the check", truth.name(node), missing.join(", "))
        });
    }
}

/// Any disk lists a device that has always been where it is, with its first radio. So an order to it need not wait.
fn judge_put_off(truth: &Truth, findings: &mut Findings) {
    let commands = &truth.facts.commands;
    for Write { call, value: issue } in commands.put_off.iter().map(|&slot| &commands.issues[slot]) {
        let has_cause =
            issue.list.iter().chain([&issue.target]).filter(|&&it| truth.tree.is_device(it)).any(|&device| {
                let placement = truth.placements.of(device);
                placement.has_shifted(0, call.done)
                    || placement.swaps.touches(0, call.done)
                    || !truth.placements.surely_in(device, call.node).covers(0, call.done)
            });
        findings.check(Promise::CaughtUp, has_cause, || {
            let (issuer, sent, target) = (truth.name(call.node), Secs(call.sent), truth.name(issue.target));
            format!("{issuer} at {sent} was catching up for an order to {target}, which had always been its own")
        });
    }
}

/// An old chain lists a moved crew's caller as stale until that crew has heard it again. If both went home before that, without a
/// word of their retirement, only a clearing or a retirement as gone can end it. Any other list must be current.
fn has_unplaceable_caller(truth: &Truth, list: &List) -> bool {
    let (chains, reader) = (truth.chains(), list.read.node);
    let own_team = || truth.placements.lineage(reader).find(|&unit| truth.tree.tier(unit) <= Tier::Strike);
    let Some(scope) = list.unit.or_else(own_team).filter(|_| !truth.tree.is_post(reader)) else { return false };
    let leaves_scope =
        |moved: &Transfer| chains.ever_above(moved.from).contains(&scope) && !truth.tree.contains(scope, moved.to);
    let is_unplaceable = |caller: NodeId| {
        let Some(gone) = truth.facts.faults.of(caller).gone.filter(|&gone| gone <= list.read.at) else { return false };
        let has_left_unheard = |&crew: &NodeId| {
            let mut moves = chains.ever_above(crew).into_iter().flat_map(|unit| chains.transfers(unit));
            may_have_left_unheard(truth, crew) && moves.any(|it| leaves_scope(it) && truth.saved_for(it, caller) > gone)
        };
        may_have_left_unheard(truth, caller) && truth.placements.of(caller).crews_at(gone).iter().any(has_left_unheard)
    };
    list.open.iter().any(|&(id, _)| is_unplaceable(truth.facts.maydays.all[id.0 as usize].device))
}
