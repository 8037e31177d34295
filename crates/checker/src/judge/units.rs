//! That every node's list of units follows the posts' changes, and that a change which loses to another is an alarm.

use echelon_incident::NodeId;

use crate::chart::TreeChange;
use crate::facts::units::UnitList;
use crate::facts::{Call, Fate};
use crate::findings::{Breach, Findings};
use crate::report::Promise;
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let contested = Vec::from_iter(
        truth.tree.units().filter(|&unit| has_surely_lost_a_move(truth, unit) && !may_be_settled(truth, unit)),
    );
    for list in &truth.facts.units.0 {
        let what = |fault, unit| format!("{} {fault} {}", truth.shown(list.read), truth.name(unit));
        if list.read.is_final {
            judge_final(truth, list, findings);
        } else {
            truth.tree.units().for_each(|unit| judge_sample(truth, list, unit, findings));
        }
        for &unit in &list.alarms {
            let has_cause = may_have_lost_a_move(truth, unit, list) || may_have_lost_a_relay(truth, unit, list);
            findings.check(Promise::Converged, has_cause, || what("had no cause for an alarm about", unit));
        }
        for &unit in contested.iter().filter(|_| list.read.is_final && truth.tree.is_post(list.read.node)) {
            findings.check_settled(Promise::Converged, list.alarms.contains(&unit), || {
                what("had no alarm for the lost move of", unit)
            });
        }
    }
}

/// To retire a unit as gone is to retire it again, which settles each move that the post has heard of by then.
fn may_be_settled(truth: &Truth, unit: NodeId) -> bool {
    let write_offs = truth.facts.tree.changes().filter(|it| it.value.change == TreeChange::WriteOff { unit });
    write_offs.map(|it| it.call).any(|again| {
        let mut moves = truth.chains().transfers(unit).iter().map(|moved| moved.call);
        moves.all(|call| truth.has_news(call.node, again.node, call.sent, again.sent))
    })
}

fn describe(truth: &Truth, unit: NodeId, row: Option<Option<NodeId>>) -> String {
    match row {
        None => format!("no {}", truth.name(unit)),
        Some(parent) => format!("{} under {}", truth.name(unit), parent.map_or("no one".into(), |it| truth.name(it))),
    }
}

fn judge_final(truth: &Truth, list: &UnitList, findings: &mut Findings) {
    let (tree, shown) = (truth.tree, || truth.shown(list.read));
    findings
        .check_settled(Promise::CaughtUp, !list.stale, || format!("{} was still catching up, by its units", shown()));
    // A move that has lost is never saved.
    let in_transit = list.in_transit.iter().copied().find(|&unit| !may_have_lost_a_move(truth, unit, list));
    findings.check_settled(Promise::Converged, in_transit.is_none(), || {
        format!("{} still had {} under two parents", shown(), truth.name(in_transit.unwrap_or_default()))
    });
    let rows = |unit| [list.parents.get(&unit).copied(), tree.exists(unit).then(|| tree.parent(unit))];
    let odd = tree.units().find(|&unit| rows(unit)[0] != rows(unit)[1]);
    findings.check_settled(Promise::Converged, odd.is_none(), || {
        let unit = odd.unwrap_or_default();
        let [row, right] = rows(unit).map(|row| describe(truth, unit, row));
        format!("{}, among its units, had {row}, where the truth is {right}", shown())
    });
}

fn judge_sample(truth: &Truth, list: &UnitList, unit: NodeId, findings: &mut Findings) {
    let (chains, read, row) = (truth.chains(), list.read, list.parents.get(&unit).copied());
    let what = |fault| format!("{}, among its units, had {}, {fault}", truth.shown(read), describe(truth, unit, row));
    let is_made = |call: Call| call.sent <= read.at;
    let is_due = |call: Call| call.fate == Fate::Saved && truth.heard_of(call, read.node) < read.sent && !list.stale;
    let (is_founder, addition, retirement) =
        (truth.tree.added_with(unit).is_none(), chains.addition(unit), chains.retirement(unit));
    let (has_cause, is_behind) = match row {
        None => {
            let may_be_retired = retirement.is_some_and(is_made);
            (!is_founder || may_be_retired, addition.is_some_and(is_due) && !may_be_retired)
        }
        Some(parent) => {
            let moves = || chains.transfers(unit).iter().filter(|moved| is_made(moved.call));
            let was_moved_there = moves().any(|moved| Some(moved.to) == parent);
            let has_left = !was_moved_there && moves().any(|moved| is_due(moved.call));
            (
                (is_founder || addition.is_some_and(is_made)) && (was_moved_there || truth.tree.home(unit) == parent),
                retirement.is_some_and(is_due) || (has_left && !may_have_lost_a_move(truth, unit, list)),
            )
        }
    };
    findings.check(Promise::Converged, has_cause, || what("which no post had asked for"));
    findings.check_as(Breach::Late, Promise::Converged, !is_behind, || what("60 s after a post had changed that"));
}

fn may_not_have_seen(truth: &Truth, one: Call, later: Call) -> bool {
    one.sent <= later.sent && truth.heard_of(one, later.node) >= later.sent
}

/// Whether, by a read, a post had replaced the unit's relay when it may not have known of an earlier replacement.
fn may_have_lost_a_relay(truth: &Truth, unit: NodeId, list: &UnitList) -> bool {
    let calls = Vec::from_iter(truth.facts.tree.changes().filter_map(|write| match write.value.change {
        TreeChange::ReplaceRelay { unit: of, .. } if of == unit && write.call.sent <= list.read.at => Some(write.call),
        _ => None,
    }));
    calls
        .iter()
        .enumerate()
        .any(|(place, &one)| calls[place + 1..].iter().any(|&later| may_not_have_seen(truth, one, later)))
}

/// Whether, by a read, the unit had been moved twice, or had been moved and it or that parent retired, by posts that may not
/// have seen each other's change.
fn may_have_lost_a_move(truth: &Truth, unit: NodeId, list: &UnitList) -> bool {
    let (chains, is_made) = (truth.chains(), |call: Call| call.sent <= list.read.at);
    let moves = || chains.transfers(unit).iter().filter(|moved| is_made(moved.call));
    moves().enumerate().any(|(place, moved)| {
        let retirements = [unit, moved.to].into_iter().filter_map(|node| chains.retirement(node));
        let mut rivals = moves().skip(place + 1).map(|later| later.call).chain(retirements.filter(|&it| is_made(it)));
        rivals.any(|rival| may_not_have_seen(truth, moved.call, rival) || may_not_have_seen(truth, rival, moved.call))
    })
}

/// Whether its last move and a rival change both stand, and neither post can have had news of the other's.
fn has_surely_lost_a_move(truth: &Truth, unit: NodeId) -> bool {
    let Some((last, earlier)) = truth.chains().transfers(unit).split_last() else { return false };
    let is_kept = |call: Call| call.fate == Fate::Saved && truth.facts.faults.of(call.node).keeps(call.done);
    let is_unseen = |call: Call, by: Call| is_kept(call) && !truth.may_have_word(call, by.node, by.done);
    let rival_move = earlier.last().filter(|rival| rival.to != last.to).map(|rival| rival.call);
    let rival = truth.chains().retirement(unit).or(rival_move);
    rival.is_some_and(|rival| is_unseen(rival, last.call) && is_unseen(last.call, rival))
}
