//! That a node which has heard of a relay's theft takes no more orders or cancellations from it. What it took before may stand.

use echelon_api::{CommandState, EntryType};
use echelon_incident::NodeId;

use crate::facts::commands::Id;
use crate::facts::{Call, Fate};
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
use crate::time::Secs;
use crate::truth::Truth;

pub fn judge(truth: &Truth, findings: &mut Findings) {
    let (facts, commands) = (truth.facts, &truth.facts.commands);
    let mut calls =
        commands.issues.iter().map(|write| write.call).chain(commands.cancels.iter().map(|write| write.call));
    if !calls.any(|call| call.is_stolen) {
        return;
    }
    for (id, read, state) in commands.states() {
        judge_sighting(truth, id, state == CommandState::Cancelled, read.node, (0, read.at), findings);
    }
    for device in truth.devices() {
        for entry in &facts.inboxes[device.0 as usize].appearances {
            let is_cancelled = entry.kind == EntryType::Cancelled;
            judge_sighting(truth, entry.id, is_cancelled, device, (entry.earliest, entry.seen), findings);
        }
    }
}

/// A node showed a command or its cancellation, which it had taken between the two times.
fn judge_sighting(
    truth: &Truth,
    id: Id,
    is_cancelled: bool,
    node: NodeId,
    (earliest, seen): (Micros, Micros),
    findings: &mut Findings,
) {
    let Some(order) = truth.orders.get(id) else { return };
    let (promise, what, causes): (_, _, Vec<Call>) = if is_cancelled {
        let cancels = truth.facts.commands.cancels.iter().filter(|cancel| cancel.value == id).map(|cancel| cancel.call);
        (Promise::CancelWins, "the cancellation of ", cancels.filter(|call| call.fate != Fate::Refused).collect())
    } else {
        (Promise::OnceInOrder, "", vec![order.call])
    };
    let knew_better = |call: &Call| {
        let theft = truth.facts.tree.theft_of(call);
        theft.is_some_and(|theft| truth.heard_of(theft, node) < earliest.max(call.sent))
    };
    if causes.iter().any(|call| call.is_stolen) {
        findings.check(promise, !causes.iter().all(knew_better), || {
            let (name, order) = (truth.name(node), truth.orders.describe(order));
            format!("{name} at {} had taken {what}{order} from a relay that it knew was stolen", Secs(seen))
        });
    }
}
