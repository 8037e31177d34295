//! That a holder is alerted only of an evacuation which binds the device, and which it does not know to have ended.

use std::collections::HashMap;

use echelon_api::{CommandKind, EntryType};
use echelon_incident::NodeId;

use crate::facts::commands::Id;
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
use crate::time::{MILLISECOND, Secs};
use crate::truth::Truth;

/// `listed_cancelled` is when the device's list of commands first had each as cancelled.
pub fn judge(truth: &Truth, device: NodeId, listed_cancelled: &HashMap<Id, Micros>, findings: &mut Findings) {
    let (inbox, faults) = (&truth.facts.inboxes[device.0 as usize], truth.facts.faults.of(device));
    for alert in &inbox.alerts {
        let Some(order) = truth.orders.get(alert.id) else { continue };
        let may_take = truth.may_take(order, device);
        for (from, at) in [alert.first, alert.last] {
            let what =
                || format!("{} at {} had an alert of {}", truth.name(device), Secs(at), truth.orders.describe(order));
            let is_bound = order.issue.command.kind == CommandKind::Evacuate
                && may_take.touches(from.max(order.sent), at)
                && (truth.tree.is_unit(order.target) || order.target == device)
                && truth.in_area(order, device).maybe.touches(order.sent, at);
            findings.check(Promise::OnceInOrder, is_bound, || format!("{}, which did not bind it to leave", what()));

            let doubt = truth.facts.setup.header.clocks.doubt(at.saturating_sub(order.sent) / MILLISECOND);
            findings.check(Promise::OnceInOrder, from <= order.expiry.1.saturating_add(doubt), || {
                format!("{}, after it expired at {}", what(), Secs(order.expired))
            });

            let entries = inbox.appearances.iter().filter(|entry| entry.id == alert.id && entry.lost > at);
            let in_inbox =
                entries.filter(|entry| entry.kind == EntryType::Cancelled && entry.seen <= at).map(|it| it.seen);
            let listed = listed_cancelled
                .get(&alert.id)
                .copied()
                .filter(|&seen| seen < from && !faults.started_within(seen, at));
            let seen = in_inbox.chain(listed).next().filter(|_| !order.is_falsely_cancelled);
            findings.check(Promise::CancelWins, seen.is_none(), || {
                format!("{}, having shown its cancellation at {}", what(), Secs(seen.unwrap_or_default()))
            });
        }
    }
}
