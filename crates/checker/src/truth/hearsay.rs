//! What a unit must have heard, which decides whom its commands bind and which move wins.

use echelon_incident::{NodeId, Tier};

use super::Truth;
use super::orders::Order;
use crate::facts::Read;
use crate::history::Micros;
use crate::report::Direction;
use crate::spans::{NEVER, Spans};
use crate::time::GRACE;

impl Truth<'_> {
    /// The stretches of 60 s or more in which nothing could hold news up between a node and a unit. A missed deadline
    /// elsewhere is only late, so no verdict of wrong may rest on it.
    pub fn steady(&self, node: NodeId, unit: NodeId) -> Spans {
        self.steady_part(&self.path(node, unit), node, unit)
    }

    /// The same, of some other path between them.
    pub fn steady_part(&self, path: &Spans, node: NodeId, unit: NodeId) -> Spans {
        let congestions =
            [Direction::Up, Direction::Down].into_iter().flat_map(|way| self.congestions(node, unit, way));
        let congested: Spans = congestions.map(|congestion| (congestion.from, congestion.until)).collect();
        let full = self.facts.faults.of(node).disk_full.clone().or(&self.facts.faults.of(unit).disk_full);
        let free = path.minus(&congested.or(&self.degraded).or(&full));
        free.iter().filter(|(start, end)| end - start >= GRACE).collect()
    }

    /// By when each of the two had surely heard what the other held at `at`. Or else [`NEVER`].
    pub fn heard_by(&self, node: NodeId, unit: NodeId, at: Micros) -> Micros {
        let steady = self.steady(node, unit).within(at, NEVER);
        steady.iter().find(|(start, end)| end - start >= GRACE).map_or(NEVER, |(start, _)| start + GRACE)
    }

    /// At `at`, a unit surely knew where a device was at the time given, or later.
    pub fn knew_since(&self, device: NodeId, unit: NodeId, at: Micros) -> Micros {
        let started = self.facts.faults.of(unit).last_start(at).unwrap_or(0);
        let steady = self.steady(device, unit).within(started, at);
        steady.iter().filter(|(start, end)| end - start >= GRACE).last().map_or(0, |(_, end)| end - GRACE)
    }

    /// Whether a reader surely has each change so far that added or moved a unit, or one above it.
    pub fn knows_place_of(&self, unit: NodeId, read: Read) -> bool {
        let chains = self.chains();
        let calls = |unit| chains.transfers(unit).iter().map(|moved| moved.call).chain(chains.addition(unit));
        let mut made = chains.ever_above(unit).into_iter().flat_map(calls).filter(|call| call.sent <= read.at);
        made.all(|call| self.heard_of(call, read.node) < read.sent)
    }

    /// When a device was surely in a crew that had heard it join.
    pub fn known_to_its_crew(&self, device: NodeId) -> Spans {
        let placement = self.placements.of(device);
        if placement.moves.is_empty() && self.tree.added_with(device).is_none() {
            return placement.swaps.complement();
        }
        let stays = placement.timeline.iter().filter(|stay| stay.2.len() == 1);
        let known = stays.map(|&(came, left, ref crews)| {
            let heard = self.heard_by(device, crews[0], came);
            let losses = [device, crews[0]].into_iter().flat_map(|node| &self.facts.faults.of(node).losses);
            (heard, losses.map(|loss| loss.killed).filter(|&at| at >= heard).fold(left, Micros::min))
        });
        known.collect::<Spans>().minus(&placement.swaps)
    }

    /// An issuer that has not heard from a device's units since its start lists it only when it does.
    fn listed_by(&self, order: &Order, device: NodeId) -> Micros {
        let mut rolls = self.facts.commands.rolls.get(&(order.id, order.issuer)).into_iter().flatten();
        let shown_current = rolls.find(|roll| !roll.stale).map_or(NEVER, |roll| roll.read.at);
        let started = self.facts.faults.of(order.issuer).last_start(order.sent).unwrap_or(0);
        shown_current.min(self.heard_by(device, order.issuer, started)).max(order.done)
    }

    /// Whether a command's issuer listed a device in its reach when it issued it, if the history can tell.
    pub fn listed(&self, order: &Order, device: NodeId) -> Option<bool> {
        let (placement, before) = (self.placements.of(device), order.sent.saturating_sub(1));
        let since = if placement.is_rooted() { 0 } else { self.knew_since(device, order.issuer, order.sent) };
        // One that has never left its home crew is listed there by any disk.
        let is_home = !order.is_reassign() && !placement.moved_within(0, before, order.id);
        let until = if is_home || placement.is_rooted() { order.done } else { self.listed_by(order, device) };
        if placement.moved_within(order.sent, until, order.id) {
            None
        } else if self.surely_bound(order, device).covers(since, before) {
            Some(true)
        } else {
            let may_be_in = self.seemed_bound(order, device).touches(since, before);
            (!may_be_in && !self.may_hear_of_old_visit(order, device)).then_some(false)
        }
    }

    /// A division holds no card of another's device that is elsewhere. So it takes news of a visit for current, if a crew has
    /// kept that back until now, however long ago the visit ended.
    fn may_hear_of_old_visit(&self, order: &Order, device: NodeId) -> bool {
        let division = self.tree.ancestor(order.issuer, Tier::Division);
        let crews = self.placements.of(device).units.iter().filter(|&&unit| self.tree.is_crew(unit));
        let is_behind = |&crew: &NodeId| {
            self.placements.maybe_in(device, crew).touches(self.knew_since(crew, order.issuer, order.sent), order.sent)
        };
        division.is_some_and(|division| !self.tree.contains(division, device))
            && crews.filter(|&&crew| self.tree.contains(self.reach(order), crew)).any(is_behind)
    }
}
