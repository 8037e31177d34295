//! That a changed route takes the old one's place in one act, and reaches everyone who has the old one.

use echelon_api::{CommandState, EntryType};
use echelon_incident::NodeId;

use crate::facts::Call;
use crate::facts::inbox::Appearance;
use crate::findings::Findings;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{GRACE, Secs};
use crate::truth::Truth;
use crate::truth::orders::{End, Order};

pub fn judge(truth: &Truth, findings: &mut Findings) {
    for (id, read, _) in truth.facts.commands.states().filter(|shown| shown.2 == CommandState::Replaced) {
        let Some(order) = truth.orders.get(id) else { continue };
        findings.check(Promise::Delivered, order.replace_sent <= read.at, || {
            format!(
                "{} showed {} as replaced, before anyone replaced it",
                truth.shown(read),
                truth.orders.describe(order)
            )
        });
    }
    for new in truth.orders.iter().filter(|order| !order.call.is_stolen) {
        for old in truth.orders.replaced_by(new) {
            judge_lists(truth, old, new, findings);
            truth.devices().for_each(|device| judge_inbox(truth, old, new, device, findings));
        }
    }
}

/// A list has one of the two as standing, and not both.
fn judge_lists(truth: &Truth, old: &Order, new: &Order, findings: &mut Findings) {
    for list in &truth.facts.commands.lists {
        let has_both = [old, new].iter().all(|order| list.commands.contains(&(order.id, CommandState::Standing)));
        findings.check(Promise::OnceInOrder, !has_both, || {
            format!(
                "{} listed {} beside the order that it replaces",
                truth.shown(list.read),
                truth.orders.describe(new)
            )
        });
    }
}

fn judge_inbox(truth: &Truth, old: &Order, new: &Order, device: NodeId, findings: &mut Findings) {
    let entries = &truth.facts.inboxes[device.0 as usize].appearances;
    let is_shown = |entry: &Appearance, order: &Order| entry.id == order.id && entry.kind != EntryType::Cancelled;
    let what = || format!("{}, and {}", truth.orders.describe(old), truth.name(device));

    // Once the new route is in an inbox, nothing more is said of the old one there.
    for (place, shown) in entries.iter().enumerate().filter(|(_, entry)| is_shown(entry, new)) {
        let faults = truth.facts.faults.of(device);
        let is_later = |entry: &&Appearance| {
            entry.id == old.id && entry.seen < shown.lost && !faults.lost_disk_within(shown.earliest, entry.seen)
        };
        let later = entries[place..].iter().find(is_later);
        findings.check(Promise::OnceInOrder, later.is_none(), || {
            let (kind, at) = later.map(|entry| (entry.kind, entry.seen)).expect("there is one");
            format!("{} had been shown its replacement, and then had an entry {kind:?} at {}", what(), Secs(at))
        });
    }

    // Whoever still has the old route in an inbox is owed the new one, wherever that radio has gone.
    let has_old = entries.iter().any(|entry| is_shown(entry, old) && entry.lost == NEVER && !entry.was_unsaved);
    let has_old = has_old
        && truth.tree.exists(device)
        && truth.facts.inboxes[device.0 as usize].read_out
        && !truth.placements.of(device).was_replaced();
    let is_owed = has_old && new.end == End::Standing && new.done + GRACE <= truth.facts.now;
    findings.check_settled(Promise::Delivered, !is_owed || entries.iter().any(|entry| is_shown(entry, new)), || {
        format!("{} still had that route at the check, and not its replacement", what())
    });

    // To cancel the only replacement calls the evacuation off, also for a radio that has only ever had the old route.
    let is_kept = |call: Call| !call.is_stolen && truth.facts.faults.of(call.node).keeps(call.done);
    let is_called_off = new.cancel.is_some_and(|call| is_kept(call) && call.done + GRACE <= truth.facts.now)
        && old.expiry.0.min(new.expiry.0) > truth.facts.now;
    let ends_it = |entry: &Appearance| entry.kind == EntryType::Cancelled && [old.id, new.id].contains(&entry.id);
    let is_later = |entry: &Appearance| {
        let order = truth.orders.get(entry.id).filter(|order| order.id != new.id);
        order.is_some_and(|order| order.issue.replaces.contains(&old.id))
    };
    if has_old && is_called_off {
        findings.check_settled(Promise::CancelWins, entries.iter().any(|it| ends_it(it) || is_later(it)), || {
            format!("{} still had that route at the check, though its replacement was cancelled", what())
        });
    }
}
