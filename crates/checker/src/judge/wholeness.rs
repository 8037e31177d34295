//! That no list or roll call is `partial` for good.

use echelon_incident::NodeId;

use crate::facts::Read;
use crate::findings::Findings;
use crate::report::Promise;
use crate::time::NOTICED_WITHIN;
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    for list in truth.facts.commands.lists.iter().filter(|list| list.read.is_final) {
        judge_awaited(truth, &list.unseen, || format!("{}, for its commands,", truth.shown(list.read)), findings);
    }
    for list in
        truth.facts.maydays.lists.iter().filter(|list| list.read.is_final && have_callers_settled(truth, list.read))
    {
        judge_awaited(truth, &list.unseen, || format!("{}, for its maydays,", truth.shown(list.read)), findings);
    }
}

/// A caller that moves may have told the crew which it left that more maydays were to come. That mark stands for as long as the
/// caller may show as present by it.
fn have_callers_settled(truth: &Truth, read: Read) -> bool {
    let has_moved = |caller| truth.placements.of(caller).has_moved(read.sent.saturating_sub(NOTICED_WITHIN), read.at);
    !truth.facts.maydays.all.iter().any(|mayday| has_moved(mayday.device))
}

/// At the check, a reply may wait only for a unit that can have gone home unheard.
pub fn judge_awaited(truth: &Truth, units: &[NodeId], what: impl Fn() -> String, findings: &mut Findings) {
    let needless = units.iter().copied().find(|&unit| !may_have_left_unheard(truth, unit));
    findings.check_settled(Promise::Converged, needless.is_none(), || {
        format!("{} was still partial, for want of {}", what(), truth.name(needless.unwrap_or_default()))
    });
}

/// Whether the unit or device has gone, and it or anyone in it may not have said that it knows of its retirement.
pub fn may_have_left_unheard(truth: &Truth, unit: NodeId) -> bool {
    let may_be_untold = |node| {
        truth.chains().retirement(node).zip(truth.facts.faults.of(node).gone).is_some_and(|(call, gone)| {
            let has_lost_disk = truth.facts.faults.of(call.node).lost_disk_within(call.sent, truth.facts.check);
            !truth.is_written_off(node) && (has_lost_disk || truth.heard_by(node, call.node, call.done) > gone)
        })
    };
    let is_in_it = |node| node == unit || truth.units_above(node).contains(&unit);
    !truth.tree.exists(unit) && truth.tree.nodes().any(|node| may_be_untold(node) && is_in_it(node))
}
