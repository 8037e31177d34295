//! When an evacuation follows a radio whose crew has been moved out of its reach.
//!
//! It must, if it was issued before the crew saved the move. It may if it was issued later, but only while its issuer need not have heard
//! from the crew, and clocks can't prove that it was later.

use echelon_api::CommandKind;
use echelon_incident::NodeId;

use super::Truth;
use super::chains::Transfer;
use super::network::Certainty;
use super::orders::Order;
use crate::history::{Micros, RollList};
use crate::spans::{NEVER, Spans};
use crate::time::AGE_ERROR_MAX;

impl Truth<'_> {
    /// No unit's move takes a radio out of an evacuation that has bound it. So that binds it for as long as it stays with a crew which
    /// knows of it. A radio that has lost its disk since is not held to this, as it may have confirmed the order before.
    pub(super) fn surely_followed(&self, order: &Order, device: NodeId) -> Spans {
        if order.issue.command.kind != CommandKind::Evacuate || self.tree.is_unit(device) {
            return Spans::default();
        }
        let placement = self.placements.of(device);
        if placement.is_fixed {
            return Spans::default();
        }
        let old_chain =
            |moved: &Transfer| vec![(moved.from, Spans::of(moved.call.sent, self.unsaved_until(moved, device)))];
        let bound = self.bound(order, device, Certainty::Surely, &old_chain);
        let bound = bound.and(&self.chains().life(device, Certainty::Surely)).within(order.done, NEVER);
        let follow = |(came, left): (Micros, Micros)| {
            let from = bound.within(came, left).first()?;
            let losses = self.facts.faults.of(device).losses.iter().map(|loss| loss.killed).filter(|&at| at >= from);
            Some((from, losses.fold(order.stands_until().min(left), u64::min)))
        };
        self.goes_with_its_crew(device).iter().filter_map(follow).collect()
    }

    /// When a radio's crew would surely take it along in a move. That knows of those who are enrolled in it, and of those that it has heard.
    pub fn goes_with_its_crew(&self, device: NodeId) -> Spans {
        let placement = self.placements.of(device);
        let stays =
            if placement.moves.is_empty() { placement.swaps.complement() } else { self.known_to_its_crew(device) };
        let while_it_serves = |(came, left)| {
            let retirements = placement.crews_at(came).iter().filter_map(|&crew| self.chains().retirement(crew));
            (came, retirements.map(|call| call.sent).fold(left, u64::min))
        };
        stays.iter().map(while_it_serves).collect()
    }

    /// From when an evacuation may bind a radio wherever it is, or else [`NEVER`].
    pub fn may_follow_from(&self, order: &Order, device: NodeId) -> Micros {
        let unproved =
            self.departures_with(order, device).into_iter().filter(|it| !self.is_proved_later(order, it, device));
        unproved.map(|moved| moved.call.sent).fold(self.may_have_old_route_from(order, device), u64::min)
    }

    /// From when a radio may have shown another route of the evacuation, or been followed by one that this replaces. Or else [`NEVER`].
    pub(super) fn may_have_old_route_from(&self, order: &Order, device: NodeId) -> Micros {
        let from = |old: &Order| self.may_have_shown_from(old, device).min(self.may_be_awaited_from(old, device));
        let olds = self.orders.replaced_by(order).filter(|_| self.tree.is_device(device));
        olds.map(from).fold(self.showed_other_route_from(order, device), u64::min)
    }

    /// When a client first saw one in its inbox. Or else [`NEVER`].
    pub fn showed_other_route_from(&self, order: &Order, device: NodeId) -> Micros {
        let entries = &self.facts.inboxes[device.0 as usize].appearances;
        let shown = self.orders.other_routes(order).filter_map(|other| entries.iter().find(|it| it.id == other.id));
        shown.map(|entry| entry.earliest).min().unwrap_or(NEVER)
    }

    /// Whether another route of the evacuation can have had it on its roll by `at`, which puts it on this one's too.
    pub fn may_be_on_other_roll(&self, order: &Order, device: NodeId, at: Micros) -> bool {
        self.orders.other_routes(order).filter(|other| other.sent <= at).any(|other| {
            let from = if self.listed(other, device) == Some(false) { other.sent } else { 0 };
            self.seemed_bound(other, device).touches(from, at) || self.may_be_awaited_from(other, device) <= at
        })
    }

    /// It may have shown an order and lost its disk before any client looked.
    pub(super) fn may_have_shown_from(&self, order: &Order, device: NodeId) -> Micros {
        let mut entries = self.facts.inboxes[device.0 as usize].appearances.iter();
        let seen = entries.find(|entry| entry.id == order.id).map_or(NEVER, |entry| entry.earliest);
        let faults = self.facts.faults.of(device);
        let may_have_lost = faults.lost_disk_within(order.sent, NEVER) || faults.disk_full.touches(order.sent, NEVER);
        let unseen =
            || self.may_take(order, device).and(&self.in_area(order, device).maybe).within(order.sent, NEVER).first();
        seen.min(may_have_lost.then(unseen).flatten().unwrap_or(NEVER))
    }

    /// From when a roll call may await it for that. The proof that spares it takes time to come back.
    pub fn may_be_awaited_from(&self, order: &Order, device: NodeId) -> Micros {
        self.departures_with(order, device)
            .iter()
            .map(|moved| moved.call.sent)
            .fold(self.may_have_old_route_from(order, device), u64::min)
    }

    /// The moves that may have taken a radio out of an evacuation's reach, unknown to its issuer, before that had its receipt. The
    /// crew may not have known that the radio had left.
    fn departures_with(&self, order: &Order, device: NodeId) -> Vec<&Transfer> {
        let (placement, chains) = (self.placements.of(device), self.chains());
        if order.issue.command.kind != CommandKind::Evacuate || placement.is_fixed {
            return Vec::new();
        }
        // The receipt of a radio that was replaced before a move does not stand for the new one.
        let is_confirmed_by = |made: Micros| {
            let losses = self.facts.faults.of(device).losses.iter();
            let fitted = losses.filter(|it| it.is_new_radio && it.started <= made).map(|it| it.started).max();
            let mut entries = self.facts.inboxes[device.0 as usize].appearances.iter();
            let taken = entries.find(|entry| entry.id == order.id && !entry.was_unsaved && Some(entry.seen) >= fitted);
            taken.is_some_and(|entry| self.heard_by(device, order.issuer, entry.seen) <= made)
        };
        let mut losses = self.facts.faults.of(order.issuer).losses.iter().map(|loss| loss.started);
        let refilled = losses.rfind(|&at| at <= order.done).unwrap_or(0);
        let took_it_out = |part: &Order, moved: &Transfer| {
            let (made, saved) = (moved.call.sent, self.saved_for(moved, device));
            let is_kept_by = |above| {
                self.tree.tier(above) >= self.tree.tier(moved.unit)
                    || chains.under(moved.unit, above, Certainty::Surely).covers(made, self.facts.now)
            };
            let took_it_along = |&crew: &NodeId| {
                let there = self.placements.maybe_in(device, crew).and(&self.placements.maybe_in(device, moved.unit));
                let there = there.and(&self.maybe_bound(part, device));
                order.sent <= self.heard_by(crew, order.issuer, saved.max(refilled))
                    && there.iter().any(|(came, left)| came <= saved && made <= self.heard_by(device, crew, left))
            };
            !is_confirmed_by(made)
                && self.tree.tier(order.within) < self.tree.tier(moved.unit)
                && !(is_kept_by(self.reach(part)) && is_kept_by(self.tree.scope(order.within)))
                && placement.units.iter().filter(|&&unit| self.tree.is_crew(unit)).any(took_it_along)
        };
        let moves = placement.units.iter().flat_map(|&unit| chains.transfers(unit));
        moves.filter(|moved| self.parts_for(order, device).any(|part| took_it_out(&part, moved))).collect()
    }

    /// Whether the radio's crew can tell by its own clock that it had saved a move before an order was issued. It can if it has run
    /// ever since, and nothing on the way has blurred the order's age.
    fn is_proved_later(&self, order: &Order, moved: &Transfer, device: NodeId) -> bool {
        let (placement, saved) = (self.placements.of(device), self.saved_for(moved, device));
        // What happens after the radio has shown the order excuses nothing.
        let mut entries = self.facts.inboxes[device.0 as usize].appearances.iter();
        let until = entries.find(|entry| entry.id == order.id).map_or(self.facts.now, |entry| entry.seen);
        let is_steady = |&unit: &NodeId| {
            let (faults, since) =
                (self.facts.faults.of(unit), if self.tree.is_crew(unit) { saved } else { order.sent });
            faults.running().minus(&faults.disk_full).covers(since, until)
        };
        let first = self.facts.commands.rolls.get(&(order.id, order.issuer)).and_then(|rolls| rolls.first());
        let was_awaited = first.is_some_and(|roll| roll.changes.contains(&(device, RollList::Pending, 1)));
        // An issuer whose first roll call awaits neither the radio nor its crew had heard of the move, so no age is needed.
        let margin = if was_awaited || self.was_unaware(order, moved) { AGE_ERROR_MAX } else { 0 };
        order.sent > saved.saturating_add(margin)
            && !self.degraded.touches(saved, until)
            && !placement.has_moved(moved.call.sent, until)
            && placement.units.iter().chain([&order.issuer]).all(is_steady)
    }
}
