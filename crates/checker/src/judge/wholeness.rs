//! That no list or roll call is `partial` for good.

use echelon_incident::NodeId;

use crate::findings::Findings;
use crate::report::Promise;
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    for list in truth.facts.commands.lists.iter().filter(|list| list.read.is_final) {
        judge_awaited(truth, &list.unseen, || format!("{}, for its commands,", truth.shown(list.read)), findings);
    }
}

/// At the check, a reply may wait only for a unit that can have gone home without a word.
pub fn judge_awaited(truth: &Truth, units: &[NodeId], what: impl Fn() -> String, findings: &mut Findings) {
    let needless = units.iter().copied().find(|&unit| !may_have_left_unheard(truth, unit));
    findings.check_settled(Promise::Converged, needless.is_none(), || {
        format!("{} was still partial, for want of {}", what(), truth.name(needless.unwrap_or_default()))
    });
}

/// Whether the unit has gone, and it or anyone in it may not have said that it knows of its retirement.
fn may_have_left_unheard(truth: &Truth, unit: NodeId) -> bool {
    let may_be_untold = |node| {
        truth.chains().retirement(node).zip(truth.facts.faults.of(node).gone).is_some_and(|(call, gone)| {
            let has_lost_disk = truth.facts.faults.of(call.node).lost_disk_within(call.sent, truth.facts.check);
            !truth.is_written_off(node) && (has_lost_disk || truth.heard_by(node, call.node, call.done) > gone)
        })
    };
    !truth.tree.exists(unit) && truth.tree.nodes().any(|it| may_be_untold(it) && truth.units_above(it).contains(&unit))
}
