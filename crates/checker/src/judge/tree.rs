//! That each unit ends where the posts moved it, and that a retirement lists those who were there and no others.

use echelon_incident::NodeId;

use crate::chart::TreeChange;
use crate::facts::units::UnitList;
use crate::facts::{Call, Fate};
use crate::findings::Findings;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::Secs;
use crate::truth::Truth;
use crate::truth::chains::Transfer;
use crate::truth::network::Certainty;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    for unit in truth.tree.units().filter(|&unit| truth.tree.exists(unit)) {
        judge_parent(truth, unit, findings);
    }
    for write in truth.facts.tree.changes().filter(|write| write.call.fate == Fate::Saved) {
        match write.value.change {
            TreeChange::Retire { unit } => judge_retirement(truth, write.call, unit, &write.value.listed, findings),
            TreeChange::WriteOff { unit } => judge_write_off(truth, write.call, unit, findings),
            _ => {}
        }
    }
}

/// After the heal, a post may need to retire a unit afresh only if no disk that showed the retirement is left.
fn judge_write_off(truth: &Truth, call: Call, unit: NodeId, findings: &mut Findings) {
    let facts = truth.facts;
    let lists_of = |node| facts.units.0.iter().filter(move |list| list.read.node == node && list.read.at <= call.sent);
    let has_it = |list: &&UnitList| list.parents.contains_key(&unit);
    if lists_of(call.node).next_back().filter(has_it).is_none_or(|list| list.stale || list.read.sent < facts.heal) {
        return;
    }
    let has_kept_retirement = |&node: &NodeId| {
        let shown = lists_of(node).skip_while(|list| !has_it(list)).find(|list| !has_it(list) && !list.stale);
        shown.is_some_and(|list| facts.faults.of(node).lost_unsaved_at(list.read.at) == NEVER)
    };
    let witness = truth.tree.nodes().find(has_kept_retirement);
    findings.check(Promise::CaughtUp, witness.is_none(), || {
        let [post, unit, witness] = [call.node, unit, witness.unwrap_or_default()].map(|node| truth.name(node));
        format!("{post} at {} had to retire {unit} afresh, though {witness} had the retirement", Secs(call.sent))
    });
}

/// A move wins against one that its post had seen. Of two that conflict, either may. A retirement of the new parent that
/// had not seen the move leaves the unit where it was.
fn judge_parent(truth: &Truth, unit: NodeId, findings: &mut Findings) {
    let transfers = truth.chains().transfers(unit);
    let is_kept = |call: &Call| call.fate == Fate::Saved && truth.facts.faults.of(call.node).keeps(call.done);
    let kept: Vec<_> = transfers.iter().map(|moved| moved.call).filter(is_kept).collect();
    if kept.is_empty() {
        return;
    }
    let is_beaten = |moved: &&Transfer| kept.iter().any(|later| truth.heard_of(moved.call, later.node) < later.sent);
    let unbeaten = || transfers.iter().filter(|moved| !is_beaten(moved));
    let may_be_void = |moved: &&Transfer| {
        truth.chains().retirement(moved.to).is_some_and(|call| truth.heard_of(moved.call, call.node) >= call.sent)
    };
    let winners =
        Vec::from_iter(unbeaten().map(|moved| moved.to).chain(unbeaten().filter(may_be_void).map(|moved| moved.from)));
    let parent = truth.tree.parent(unit).expect("a post does not move");
    findings.check_settled(Promise::Converged, winners.contains(&parent), || {
        let names: Vec<_> = winners.iter().map(|&winner| truth.name(winner)).collect();
        let (unit, parent) = (truth.name(unit), truth.name(parent));
        format!("{unit} ended under {parent}, but the move that wins is to {}", names.join(" or "))
    });
}

fn judge_retirement(truth: &Truth, call: Call, unit: NodeId, listed: &[NodeId], findings: &mut Findings) {
    let inside = |node, certainty| match certainty {
        _ if truth.tree.is_unit(node) => truth.chains().under(node, unit, certainty),
        Certainty::Surely => truth.placements.surely_in(node, unit),
        Certainty::Maybe => truth.placements.maybe_in(node, unit),
    };
    // The post may have a device in a crew that it has left, and that crew may have been moved in since.
    let seemed_there = |node, since| {
        let is_in = |crew| inside(crew, Certainty::Maybe).touches(call.sent, call.done);
        truth.tree.is_device(node) && truth.placements.of(node).crews_within(since, call.done).any(is_in)
    };
    // Or moved out.
    let seemed_gone = |node, since| {
        let is_in = |crew| inside(crew, Certainty::Surely).contains(call.sent.saturating_sub(1));
        truth.tree.is_device(node) && !truth.placements.of(node).crews_within(since, call.done).all(is_in)
    };
    for node in truth.tree.nodes() {
        let is_listed = listed.contains(&node);
        if !is_listed && inside(node, Certainty::Surely).first().is_none() {
            continue;
        }
        let since = truth.knew_since(node, call.node, call.sent);
        let (is_right, verb, why) = if is_listed {
            let was_there = inside(node, Certainty::Maybe).touches(since, call.done);
            (was_there || seemed_there(node, since), "took", "which was not in it")
        } else {
            let was_there = inside(node, Certainty::Surely).covers(since, call.sent.saturating_sub(1));
            let has_left = truth.tree.is_device(node) && truth.placements.of(node).has_moved(call.sent, call.done);
            (!was_there || has_left || seemed_gone(node, since), "left out", "which it knew to be there")
        };
        findings.check(Promise::CountedOnce, is_right, || {
            let [post, unit, node] = [call.node, unit, node].map(|node| truth.name(node));
            format!("{post} at {} retired {unit}, and {verb} {node}, {why}", Secs(call.done))
        });
    }
}
