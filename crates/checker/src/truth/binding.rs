//! When a command binds a device. That is while the device is in the command's reach, and the target is under the issuer.
//!
//! An evacuation binds for longer, as a change on paper takes no one off the ground. It binds a moved unit by both of its
//! chains until that has saved the move, and a retired radio until that has saved its retirement. It then [follows](super::following)
//! the radios of a moved crew.

use echelon_api::CommandKind;
use echelon_incident::NodeId;
use rustc_hash::FxHashMap;

use super::Truth;
use super::chains::{Paper, Transfer};
use super::network::Certainty;
use super::orders::Order;
use crate::facts::{Call, Fate};
use crate::history::Micros;
use crate::spans::{NEVER, Spans};

impl Truth<'_> {
    /// The parts of an order that can ever be for this device, or crew.
    pub fn parts_for<'a>(&self, order: &Order<'a>, device: NodeId) -> impl Iterator<Item = Order<'a>> {
        order.parts().filter(move |part| match self.tree.is_device(device) {
            true => part.target == device || self.placements.of(device).units.contains(&part.target),
            false => self.units_above(device).contains(&part.target),
        })
    }

    fn by_any_part(&self, order: &Order, device: NodeId, when: fn(&Self, &Order, NodeId) -> Spans) -> Spans {
        self.parts_for(order, device).fold(Spans::default(), |all, part| all.or(&when(self, &part, device)))
    }

    /// For a crew, that is when it would bind a newcomer there.
    pub fn surely_bound(&self, order: &Order, device: NodeId) -> Spans {
        if !order.list.is_empty() {
            return self.by_any_part(order, device, Self::surely_bound);
        }
        let followed = self.surely_followed(order, device).within(0, self.may_know_retired(device));
        self.surely_bound_by_place(order, device).or(&followed)
    }

    /// The same without the time for which an evacuation follows a moved crew. `order` has no list.
    pub fn surely_bound_by_place(&self, order: &Order, device: NodeId) -> Spans {
        let life = self.chains().life(device, Certainty::Surely);
        if order.issue.command.kind != CommandKind::Evacuate {
            return self.bound(order, device, Certainty::Surely, &|_| Vec::new()).and(&life);
        }
        let both_chains = |moved: &Transfer| {
            let heard =
                if self.chains().may_have_lost(moved) { NEVER } else { self.heard_of(moved.call, order.issuer) };
            let old = Spans::of(moved.call.sent, self.unsaved_until(moved, device));
            vec![(moved.from, old), (moved.to, Spans::of(heard, moved.saved.saturating_add(1)))]
        };
        let life = Spans::of(life.first().unwrap_or(NEVER), self.may_know_retired(device));
        self.bound(order, device, Certainty::Surely, &both_chains).and(&life)
    }

    pub fn maybe_bound(&self, order: &Order, device: NodeId) -> Spans {
        if !order.list.is_empty() {
            return self.by_any_part(order, device, Self::maybe_bound);
        }
        let life = self.chains().life(device, Certainty::Maybe);
        let both_chains = |moved: &Transfer| {
            let when = Spans::of(moved.saved, self.done_for(order, moved, device).saturating_add(1));
            vec![(moved.from, when.clone()), (moved.to, when)]
        };
        self.bound(order, device, Certainty::Maybe, &both_chains).and(&life)
    }

    /// By when a move was over, as far as this command and this device go.
    fn done_for(&self, order: &Order, moved: &Transfer, device: NodeId) -> Micros {
        if order.issue.command.kind == CommandKind::Evacuate { self.saved_for(moved, device) } else { moved.saved }
    }

    /// The same for a node that has news of the device and news of the tree from different times.
    pub fn seemed_bound(&self, order: &Order, device: NodeId) -> Spans {
        if !order.list.is_empty() {
            return self.by_any_part(order, device, Self::seemed_bound);
        }
        let followed = Spans::of(self.may_have_old_route_from(order, device), NEVER);
        let seemed_in =
            self.seemed_in(device, self.reach(order)).or(&self.with_former_team(order, device, order.issuer));
        self.maybe_bound(order, device).or(&seemed_in).or(&followed)
    }

    /// An evacuation binds a crew by its old chain until the `judge` hears that the crew has saved its move. That chain leads wherever the
    /// old team is moved meanwhile, as a crew that has missed its own move is still with that team.
    fn with_former_team(&self, order: &Order, device: NodeId, judge: NodeId) -> Spans {
        let (chains, mut all) = (self.chains(), Spans::default());
        let crews = self.placements.of(device).units.iter().filter(|&&unit| self.tree.is_crew(unit));
        let crews = crews.filter(|_| order.issue.command.kind == CommandKind::Evacuate);
        for left in crews.flat_map(|&crew| chains.transfers(crew)) {
            let heard = self.heard_by(judge, left.unit, self.saved_by_all(left));
            for moved in chains.transfers(left.from).iter().filter(|moved| moved.call.sent >= left.call.sent) {
                let there = chains.under(moved.to, self.reach(order), Certainty::Maybe);
                let there = there.and(&self.placements.maybe_in(device, left.unit));
                all = all.or(&there.within(moved.call.sent.max(order.sent), heard));
            }
        }
        all
    }

    /// When a device may have taken a command. One that was on its way as the device's unit saved a move still binds it, until
    /// it has heard of that.
    pub fn may_take(&self, order: &Order, device: NodeId) -> Spans {
        if !order.list.is_empty() {
            return self.by_any_part(order, device, Self::may_take);
        }
        let bound = self.maybe_bound(order, device);
        let units = self.placements.of(device).units.iter();
        let moves = units.flat_map(|&unit| self.chains().transfers(unit));
        let (reach, chains) = (self.reach(order), self.chains());
        let unheard = |moved @ &Transfer { unit, .. }: &Transfer| {
            let saved = self.done_for(order, moved, device);
            let is_under = |below, above| chains.under(below, above, Certainty::Maybe).touches(moved.saved, saved);
            // The part of the moved unit that the command had bound.
            let part = match is_under(reach, unit) {
                true => is_under(reach, self.tree.scope(order.within)).then_some(reach),
                false => is_under(unit, reach).then_some(unit),
            };
            let part = part.or(bound.contains(saved).then_some(unit))?;
            // An evacuation comes to a team for as long as it binds any of its crews.
            let is_evacuation = order.issue.command.kind == CommandKind::Evacuate;
            let by_all = self.saved_by_all(moved);
            let has_crossed =
                order.sent <= saved || (is_evacuation && (order.sent <= by_all || self.was_unaware(order, moved)));
            let there = || self.placements.maybe_in(device, part).within(saved, self.heard_by(device, unit, saved));
            (has_crossed && saved != NEVER).then(there)
        };
        let followed = Spans::of(self.may_follow_from(order, device), NEVER);
        let followed = followed.or(&self.with_former_team(order, device, device));
        moves.filter_map(unheard).fold(followed.or(&bound), |all, unheard| all.or(&unheard))
    }

    /// Whether the issuer need not have heard that a move was saved, and its first roll call awaited that unit or a crew of it.
    pub(super) fn was_unaware(&self, order: &Order, moved @ &Transfer { unit, .. }: &Transfer) -> bool {
        let first = self.facts.commands.rolls.get(&(order.id, order.issuer)).and_then(|rolls| rolls.first());
        let awaited = self.facts.setup.unseen(first.and_then(|roll| roll.partial.as_ref()));
        order.sent <= self.heard_by(unit, order.issuer, self.saved_by_all(moved))
            && awaited.into_iter().any(|it| self.units_above(it).contains(&unit))
    }

    pub(super) fn bound(&self, order: &Order, device: NodeId, certainty: Certainty, paper: Paper) -> Spans {
        let inside = match self.tree.is_device(device) {
            true => self.placements.inside(device, self.reach(order), certainty, paper),
            false => self.chains().chain(device, self.reach(order), certainty, paper),
        };
        if self.tree.is_device(order.target) || self.chains().has_stayed(order.target, NEVER) {
            return inside;
        }
        inside.and(&self.chains().chain(order.target, self.tree.scope(order.within), certainty, paper))
    }

    /// At the check.
    pub fn ends_bound(&self, order: &Order, device: NodeId) -> bool {
        if !order.list.is_empty() {
            return self.parts_for(order, device).any(|part| self.ends_bound(&part, device));
        }
        let has_strayed = self.tree.is_unit(order.target) && !self.tree.commands(order.within, order.target);
        (self.placements.ends_in(device, self.reach(order)) && !has_strayed)
            || (self.tree.exists(device) && self.surely_followed(order, device).contains(self.facts.now))
    }

    /// By when a node surely had a post's change for good. Or else [`NEVER`].
    pub fn heard_of(&self, change: Call, node: NodeId) -> Micros {
        self.heard_of_until(change, node, NEVER)
    }

    /// The same, if no disk that is lost after `until` counts.
    pub fn heard_of_until(&self, change: Call, node: NodeId, until: Micros) -> Micros {
        if [change.node, node].iter().any(|&node| self.facts.faults.of(node).lost_disk_within(change.sent, until)) {
            NEVER
        } else if node == change.node {
            change.done
        } else {
            self.heard_by(node, change.node, change.done)
        }
    }

    /// Whether a device can, at `at`, have what a call saved. A device that moves hands on what it holds.
    pub fn may_have_word(&self, call: Call, device: NodeId, at: Micros) -> bool {
        let has_reached = |node, at| self.has_news(call.node, node, call.sent, at);
        let mut carriers = self.devices().filter(|&other| !self.placements.of(other).moves.is_empty());
        has_reached(device, at) || carriers.any(|carrier| has_reached(carrier, self.news(carrier, device, at)))
    }

    /// The earliest time at which a radio can have saved its retirement, or at which it was switched off. [`NEVER`] for
    /// one that was not retired.
    pub fn may_know_retired(&self, device: NodeId) -> Micros {
        self.retired_may_know.get(&device).copied().unwrap_or(NEVER)
    }

    /// Whether a post has said that a node has gone, on a disk that it has kept.
    pub fn is_written_off(&self, node: NodeId) -> bool {
        let is_kept = |call: Call| call.fate == Fate::Saved && self.facts.faults.of(call.node).keeps(call.done);
        self.chains().write_off(node).is_some_and(is_kept)
    }

    pub(super) fn date_retirements(&self) -> FxHashMap<NodeId, Micros> {
        let date =
            |device| Some((device, self.chains().retirements(device).map(|call| self.first_word(call, device)).min()?));
        self.tree.nodes().filter_map(date).collect()
    }

    /// The earliest time at which a node can have what a call saved. Or else when it was switched off, or the history ends.
    pub(super) fn first_word(&self, call: Call, node: NodeId) -> Micros {
        let (mut early, mut late) = (call.sent, self.facts.faults.of(node).gone.unwrap_or(self.facts.now));
        while early < late {
            let middle = early.midpoint(late);
            if self.may_have_word(call, node, middle) { late = middle } else { early = middle + 1 }
        }
        early
    }
}
