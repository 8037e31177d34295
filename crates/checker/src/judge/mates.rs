//! That crew-mates with no relay in range get each other's maydays, and the evacuations that one of them holds.

use echelon_api::{CommandKind, EntryType};
use echelon_incident::NodeId;

use super::when;
use crate::chart::TOP;
use crate::facts::Fate;
use crate::facts::maydays::MaydayId;
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Direction, Promise, Spread};
use crate::spans::{NEVER, Spans};
use crate::time::{GRACE, Secs};
use crate::truth::Truth;
use crate::waits::{Waits, wait};

/// One device, and a mate with which it was alone.
struct Pair<'a> {
    truth: &'a Truth<'a>,
    device: NodeId,
    mate: NodeId,
    alone: Spans,
}

/// Gives how long the maydays took.
pub fn judge(truth: &Truth, findings: &mut Findings) -> Spread {
    let (faults, mut waits) = (&truth.facts.faults, Waits::default());
    for device in truth.devices().filter(|&device| faults.of(device).astray.first().is_some()) {
        for &mate in faults.of(device).mates.keys() {
            let alone = truth.alone_together(device, mate).minus(&faults.of(device).disk_full);
            // A radio that is revoked, or that a mate has yet to hear of, is owed nothing.
            let is_known = |it| !truth.placements.of(it).was_replaced() && truth.chains().retirement(it).is_none();
            if alone.first().is_some() && is_known(device) && is_known(mate) {
                let pair = Pair { truth, device, mate, alone };
                pair.judge_maydays(&mut waits, findings);
                pair.judge_evacuations(findings);
            }
        }
    }
    waits.spread()
}

impl Pair<'_> {
    /// The first stretch of 60 s in which they were alone, and the mate held something.
    fn window(&self, held: &Spans) -> Option<(Micros, Micros)> {
        let windows = self.alone.and(held).within(0, self.truth.facts.now);
        windows.iter().find(|(start, end)| end - start >= GRACE)
    }

    fn judge_maydays(&self, waits: &mut Waits, findings: &mut Findings) {
        let (truth, facts) = (self.truth, self.truth.facts);
        for (id, mayday) in (0..).map(MaydayId).zip(&facts.maydays.all).filter(|it| it.1.device == self.mate) {
            let sample = facts.events.of(self.mate).sample(mayday.sample);
            let clearings = facts.maydays.clearings.iter().filter(|clearing| clearing.value == id);
            let lost = facts.faults.of(self.mate).lost_at(sample.done());
            let until = clearings.map(|clearing| clearing.call.sent).fold(lost, Micros::min);
            let window = self.window(&Spans::of(sample.done(), until)).filter(|_| sample.fate == Fate::Saved);
            let Some((start, end)) = window else { continue };
            let own = facts.maydays.lists.iter().filter(|list| list.read.node == self.device && list.is_whole);
            let lists = own.filter(|list| start <= list.read.sent && list.read.at < end);
            if start == sample.done() && lists.clone().next().is_some() {
                let seen = lists.clone().find(|list| list.has(id)).map_or(NEVER, |list| list.read.at);
                waits.push(wait(sample.sent, seen));
            }
            // The queue of a radio with a flood of them is long.
            let is_congested = !truth.congestions(self.mate, TOP, Direction::Up).is_empty();
            let lacking = lists.clone().find(|list| list.read.sent >= start + GRACE && !list.has(id) && !is_congested);
            findings.check_as(Breach::Late, Promise::Critical, lacking.is_none(), || {
                let (who, mate) =
                    (lacking.map(|list| truth.shown(list.read)).unwrap_or_default(), truth.name(self.mate));
                format!("{who} lacked the mayday {}, though alone with {mate} since {}", mayday.name, Secs(start))
            });
        }
    }

    fn judge_evacuations(&self, findings: &mut Findings) {
        let truth = self.truth;
        let taken = |device: NodeId| {
            let entries = truth.facts.inboxes[device.0 as usize].appearances.iter();
            entries.filter(|entry| entry.kind != EntryType::Cancelled)
        };
        for entry in taken(self.mate) {
            let order = truth.orders.get(entry.id).filter(|order| order.issue.command.kind == CommandKind::Evacuate);
            let Some(order) = order.filter(|order| truth.is_owed(order, self.device)) else { continue };
            let bound = truth.surely_bound(order, self.device).and(&truth.in_area(order, self.device).surely);
            let window = self.window(&bound.within(entry.seen, entry.lost.min(order.stands_until())));
            let Some((start, _)) = window else { continue };
            let seen = taken(self.device).find(|own| own.id == entry.id).map_or(NEVER, |own| own.seen);
            findings.check_as(Breach::Late, Promise::Delivered, seen <= start + GRACE, || {
                let (what, [name, mate]) =
                    (truth.orders.describe(order), [self.device, self.mate].map(|it| truth.name(it)));
                format!("{what} came to {name} {}, though it was alone with {mate} since {}", when(seen), Secs(start))
            });
        }
    }
}
