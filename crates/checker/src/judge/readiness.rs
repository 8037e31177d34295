//! That every node was read at the check, and that none called itself ready too soon.

use std::collections::HashSet;

use echelon_api::EventClass;
use echelon_incident::NodeId;

use crate::facts::Read;
use crate::findings::Findings;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::Secs;
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let (facts, pictures) = (truth.facts, &truth.facts.pictures);
    let kinds: [(&str, Vec<(Read, bool)>); 5] = [
        ("status", pictures.statuses.iter().map(|status| (status.read, status.ready)).collect()),
        ("roster", pictures.rosters.iter().map(|roster| (roster.read, !roster.stale)).collect()),
        ("positions", pictures.positions.iter().map(|positions| (positions.read, !positions.stale)).collect()),
        ("summary", pictures.summaries.iter().map(|summary| (summary.read, !summary.body.stale)).collect()),
        ("commands", facts.commands.lists.iter().map(|list| (list.read, !list.stale)).collect()),
    ];
    for (what, reads) in &kinds {
        reads.iter().for_each(|&(read, current)| judge_currency(truth, what, read, current, findings));
    }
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
        (what, reads.iter().filter(|(read, _)| read.is_final).map(|(read, _)| read.node).collect::<HashSet<NodeId>>())
    });
    for node in truth.tree.nodes() {
        let mut missing: Vec<_> =
            answered.iter().filter(|(_, nodes)| !nodes.contains(&node)).map(|kind| kind.0).collect();
        if [EventClass::Critical, EventClass::Telemetry]
            .iter()
            .any(|&class| !facts.shown.read_out.contains(&(node, class)))
        {
            missing.push("events");
        }
        if truth.tree.is_device(node) && !facts.inboxes[node.0 as usize].read_out {
            missing.push("inbox");
        }
        findings.check(Promise::Converged, missing.is_empty(), || {
            format!("{} did not give its {} at the check", truth.name(node), missing.join(", "))
        });
    }
}

fn judge_currency(truth: &Truth, what: &str, read: Read, current: bool, findings: &mut Findings) {
    let shown = || truth.shown(read);
    if read.is_final {
        findings.check(Promise::CaughtUp, current, || format!("{} was still catching up, by its {what}", shown()));
        return;
    }
    let last_loss = truth.facts.faults.of(read.node).losses.iter().rfind(|loss| loss.started <= read.sent);
    if let Some(loss) = last_loss.filter(|loss| current && loss.as_of == 0) {
        findings.check(Promise::CaughtUp, truth.had_company(read.node, loss.started, read.at), || {
            let started = Secs(loss.started);
            format!("{} gave its {what} as current, with no one in reach since its empty start at {started}", shown())
        });
    }
}
