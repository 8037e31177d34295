//! That commands and their cancellations reached inboxes in time, and how long they took.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use echelon_api::{CommandKind, EntryType};
use echelon_incident::NodeId;

use super::roll_call::{Confirmation, Confirmations};
use super::{Passage, passage, wait_via, when};
use crate::facts::commands::Id;
use crate::facts::inbox::Appearance;
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Direction, OrderSpreads, Promise, Report, ViaSpreads};
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, SETTLING, Secs};
use crate::truth::Truth;
use crate::truth::orders::{End, Order};
use crate::waits::Waits;

pub(super) const POOLED_LABEL: &str = "all";

#[derive(Default)]
struct OrderWaits {
    alerted: Waits,
    applied: Waits,
    confirmed: Waits,
    last_confirmed: HashMap<Id, Micros>,
    late_applied: Waits,
    late_confirmed: Waits,
    applied_via: Waits,
    confirmed_via: Waits,
}

/// One command, and one device that it may have bound.
struct Errand<'a> {
    truth: &'a Truth<'a>,
    device: NodeId,
    order: &'a Order<'a>,
    /// When the device was certainly in the command's reach.
    bound: Spans,
    bound_finally: bool,
    /// When it was certainly in any area that the command has.
    in_area: Spans,
    /// When it was first seen applied or repeated, or [`NEVER`].
    seen: Micros,
    /// Likewise among the alerts.
    alerted: Micros,
    confirmed: Option<Confirmation>,
    /// When the device was first ready, if it was added. Or else zero.
    came: Micros,
}

pub fn judge(truth: &Truth, confirmations: &Confirmations, findings: &mut Findings, report: &mut Report) {
    let labels = truth.facts.commands.issues.iter().filter_map(|issue| issue.value.label.as_deref());
    let mut waits: BTreeMap<&str, OrderWaits> =
        labels.chain([POOLED_LABEL]).map(|label| (label, OrderWaits::default())).collect();
    let (mut first_orders, first_ready) = (Waits::default(), first_ready(truth));
    for device in truth.devices() {
        let mut entries: HashMap<Id, Vec<&Appearance>> = HashMap::new();
        for entry in &truth.facts.inboxes[device.0 as usize].appearances {
            entries.entry(entry.id).or_default().push(entry);
        }
        let alerts = &truth.facts.inboxes[device.0 as usize].alerts;
        // By the time at which a path returned.
        let mut first_order: BTreeMap<Micros, Micros> = BTreeMap::new();
        let targets = truth.placements.of(device).units.iter().copied().chain([device]);
        for order in targets.flat_map(|target| truth.orders.addressed_to(target)) {
            let entries = entries.get(&order.id).map_or(&[][..], Vec::as_slice);
            let is_owed = truth.is_owed(order, device);
            let errand = Errand {
                truth,
                device,
                order,
                bound: if is_owed { truth.surely_bound(order, device) } else { Spans::default() },
                bound_finally: is_owed && order.end == End::Standing && truth.ends_bound(order, device),
                in_area: truth.in_area(order, device).surely,
                seen: entries.iter().find(|entry| entry.kind != EntryType::Cancelled).map_or(NEVER, |entry| entry.seen),
                alerted: alerts.iter().find(|alert| alert.id == order.id).map_or(NEVER, |alert| alert.first.1),
                confirmed: confirmations.get(&(order.id, device)).copied(),
                came: truth.tree.added_with(device).map_or(0, |_| first_ready.get(&device).copied().unwrap_or(NEVER)),
            };
            errand.judge_arrival(findings);
            errand.judge_refill(entries, findings);
            errand.judge_cancellation(entries, findings);
            let labels =
                order.issue.label.as_deref().filter(|&label| label != POOLED_LABEL).into_iter().chain([POOLED_LABEL]);
            for label in labels.filter(|_| !order.issue.is_clearing) {
                errand.measure(waits.entry(label).or_default(), &mut first_order);
            }
        }
        first_order.into_values().for_each(|wait| first_orders.push(wait));
    }
    report.rejoin.first_order_ms = first_orders.spread();
    for (label, waits) in waits {
        let spreads = OrderSpreads {
            alerted_ms: waits.alerted.spread(),
            applied_ms: waits.applied.spread(),
            confirmed_ms: waits.confirmed.spread(),
            last_confirmed_ms: waits.last_confirmed.into_values().collect::<Waits>().spread(),
            late_applied_ms: waits.late_applied.spread(),
            late_confirmed_ms: waits.late_confirmed.spread(),
            via: ViaSpreads { applied_ms: waits.applied_via.spread(), confirmed_ms: waits.confirmed_via.spread() },
            ..OrderSpreads::default()
        };
        report.orders.insert(label.to_owned(), spreads);
    }
}

/// By when each node had been ready.
fn first_ready(truth: &Truth) -> HashMap<NodeId, Micros> {
    let ready = truth.facts.pictures.statuses.iter().rev().filter(|status| status.ready);
    ready.map(|status| (status.read.node, status.read.at)).collect()
}

impl Errand<'_> {
    /// Mates carry only evacuations.
    fn path(&self, unit: NodeId) -> Arc<Spans> {
        match self.order.issue.command.kind {
            CommandKind::Evacuate => self.truth.urgent_path(self.device, unit),
            _ => self.truth.path(self.device, unit),
        }
    }

    /// By when something that `source` held throughout `held` had to be in the inbox.
    fn deadline(&self, source: NodeId, held: &Spans) -> Option<Micros> {
        let truth = self.truth;
        let able = self.path(source).minus(&truth.facts.faults.of(self.device).disk_full);
        truth.deadline(&able.and(&self.bound).and(held), self.device, source, Direction::Down)
    }

    /// A device that has said that it is outside holds the order. If it is then in the area for a moment, it stays bound.
    fn caught_in_area(&self) -> Spans {
        let faults = self.truth.facts.faults.of(self.device);
        let Some(said) = self.confirmed.filter(|_| self.order.issue.command.area.is_some()) else {
            return self.in_area.clone();
        };
        let held_until = faults.running().and(&self.bound).around(self.order.sent).map_or(0, |(_, end)| end);
        let entered = self.in_area.within(said.at, held_until).first().unwrap_or(NEVER);
        Spans::of(entered, held_until).or(&self.in_area)
    }

    fn judge_arrival(&self, findings: &mut Findings) {
        let Self { truth, device, order, seen, .. } = *self;
        let in_area = self.caught_in_area();
        let bound_finally =
            self.bound_finally && in_area.covers(truth.facts.now.saturating_sub(GRACE), truth.facts.now);
        // If the issuer lost it, whoever kept it is certainly in reach only after the heal.
        let kept = Spans::of(if order.survives { truth.facts.heal } else { NEVER }, NEVER);
        let held = Spans::of(0, order.lost).or(&kept).within(order.done, order.stands_until()).and(&in_area);
        let at_the_check = (bound_finally && truth.facts.check != NEVER).then_some(truth.facts.now);
        let Some(deadline) = self.deadline(order.issuer, &held).or(at_the_check) else { return };
        // It may have applied it and lost its disk before any client looked.
        let unwitnessed = truth.facts.faults.of(device).lost_disk_within(order.sent, NEVER) && self.confirmed.is_some();
        // One that has ended can't come any more, so no longer run could show that it was only late.
        let had_every_chance = || {
            let steady = truth.steady(device, order.issuer).and(&self.bound).and(&held).within(0, truth.facts.now);
            steady.iter().any(|(start, end)| end - start >= 2 * GRACE)
        };
        let is_lost = seen == NEVER && !bound_finally && order.stands_until() < truth.facts.now && had_every_chance();
        let breach = if is_lost { Breach::Wrong } else { Breach::unsettled_if(seen == NEVER && bound_finally) };
        findings.check_as(breach, Promise::Delivered, seen <= deadline || (seen == NEVER && unwitnessed), || {
            let (what, name) = (truth.orders.describe(order), truth.name(device));
            format!("{what} was due in the inbox of {name} by {}, and came {}", Secs(deadline), when(seen))
        });
    }

    /// What went with a lost disk comes again. A reassignment need not, as it is one act.
    fn judge_refill(&self, entries: &[&Appearance], findings: &mut Findings) {
        let Self { truth, device, order, .. } = *self;
        if self.bound_finally
            && self.seen != NEVER
            && !order.is_reassign()
            && truth.facts.inboxes[device.0 as usize].read_out
        {
            let lost_disk = truth.facts.faults.of(device).lost_disk_within(self.seen, NEVER);
            let is_held = entries.iter().any(|entry| entry.kind != EntryType::Cancelled && entry.lost == NEVER);
            findings.check_settled(Promise::Delivered, is_held || !lost_disk, || {
                format!(
                    "{} never came back to {} after it lost its disk",
                    truth.orders.describe(order),
                    truth.name(device)
                )
            });
        }
    }

    fn judge_cancellation(&self, entries: &[&Appearance], findings: &mut Findings) {
        let Self { truth, device, order, .. } = *self;
        let Some(cancel) = order.cancel else { return };
        let (seen, lost) = match entries.iter().rfind(|entry| entry.kind != EntryType::Cancelled) {
            Some(taken) => (taken.seen, taken.lost),
            // An alert is not saved.
            None if self.alerted != NEVER => {
                let dead = truth.facts.faults.of(device).dead.within(self.alerted, NEVER);
                (self.alerted, dead.first().unwrap_or(NEVER))
            }
            None => return,
        };
        let until = lost.min(order.expiry.0).min(truth.facts.faults.of(cancel.node).lost_at(cancel.done));
        let Some(deadline) = self.deadline(cancel.node, &Spans::of(cancel.done.max(seen), until)) else { return };
        let followed =
            entries.iter().find(|entry| entry.kind == EntryType::Cancelled).map_or(NEVER, |entry| entry.seen);
        let breach = Breach::unsettled_if(followed == NEVER && until > truth.facts.now);
        findings.check_as(breach, Promise::CancelWins, followed <= deadline, || {
            let (what, name, due) = (truth.orders.describe(order), truth.name(device), Secs(deadline));
            format!("the cancellation of {what} was due in the inbox of {name} by {due}, and came {}", when(followed))
        });
    }

    fn measure(&self, waits: &mut OrderWaits, first_order: &mut BTreeMap<Micros, Micros>) {
        let Self { truth, device, order, seen, confirmed, .. } = *self;
        // Just before the issue, as a `reassign` puts the device's place in doubt from then on.
        let Some((_, left)) = self.bound.around(order.sent.saturating_sub(1)) else { return };
        let (path, due) = (self.path(order.issuer), order.issue.due);
        let owed_until = order.stands_until().min(order.lost).min(truth.facts.now);
        let is_in_area = self.in_area.covers(order.sent, seen.min(due + GRACE));
        // No client can poll the roll call of a command whose id it never got.
        let named = (order.issue.id.is_some() && confirmed.is_none_or(|confirmed| confirmed.timed))
            .then(|| confirmed.map_or(NEVER, |confirmed| confirmed.at));
        let confirmation = named.map(|named| passage(&path, due, named, owed_until));
        let reached = truth.first_reached_via(device, order.issuer, &path, due).filter(|_| is_in_area);
        if let Some(reached) = reached.filter(|&reached| reached <= seen) {
            for (waits, at) in [(&mut waits.applied_via, Some(seen)), (&mut waits.confirmed_via, named)] {
                at.and_then(|at| wait_via(reached, at, owed_until.min(left))).into_iter().for_each(|it| waits.push(it));
            }
        }
        if is_in_area
            && due >= self.came
            && order.issue.command.kind == CommandKind::Evacuate
            && let Passage::Direct(wait) = passage(&path, due, seen.min(self.alerted), owed_until.min(left))
        {
            waits.alerted.push(wait);
        }
        match passage(&path, due, seen, owed_until.min(left)) {
            _ if !is_in_area => {}
            Passage::Direct(wait) if due < self.came => return waits.late_applied.push(wait),
            Passage::Direct(wait) => waits.applied.push(wait),
            Passage::Late { returned, wait } => {
                waits.late_applied.push(wait);
                if let Some(Passage::Late { wait, .. }) = confirmation {
                    waits.late_confirmed.push(wait);
                }
                first_order.entry(returned).and_modify(|first| *first = wait.min(*first)).or_insert(wait);
                return;
            }
            Passage::Unmeasured => return,
        }
        if let Some(Passage::Direct(wait)) = confirmation {
            waits.confirmed.push(wait);
            if path.covers(due.saturating_sub(SETTLING), due) {
                waits.last_confirmed.entry(order.id).and_modify(|last| *last = wait.max(*last)).or_insert(wait);
            }
        }
    }
}
