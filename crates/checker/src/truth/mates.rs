//! What passes through a crew-mate on a net, and who was reached only so or over a bridge.

use std::sync::Arc;

use echelon_incident::NodeId;

use super::Truth;
use super::network::Certainty;
use crate::history::Micros;
use crate::spans::{NEVER, Spans};

impl Truth<'_> {
    /// Each device that this one heard on its channel, and when anything could pass between them.
    pub fn mates_in_earshot(&self, device: NodeId) -> impl Iterator<Item = (NodeId, Spans)> {
        let faults = &self.facts.faults;
        faults.of(device).mates.iter().map(move |(&mate, when)| (mate, faults.any_way(device, mate).and(when)))
    }

    /// The latest that `time` gives for the device or for a mate, each with when the device heard it. It stops at `enough`.
    pub(super) fn or_through_mates(
        &self,
        device: NodeId,
        enough: Micros,
        time: impl Fn(NodeId, &Spans) -> Option<Micros>,
    ) -> Option<Micros> {
        let own = time(device, &Spans::of(0, NEVER));
        if own.is_some_and(|own| own >= enough) {
            return own;
        }
        self.mates_in_earshot(device).map(|(mate, heard)| time(mate, &heard)).fold(own, Option::max)
    }

    /// When a node certainly had a path for what mates carry: evacuations, receipts, answers, maydays, messages and presence.
    pub fn urgent_path(&self, node: NodeId, unit: NodeId) -> Arc<Spans> {
        let (faults, path) = (&self.facts.faults, self.path(node, unit));
        let astray = &faults.of(node).astray;
        if astray.first().is_none() {
            return path;
        }
        let through = |&mate: &NodeId| {
            let onward = self.network.team_path(mate, self.placements.of(mate), unit, Certainty::Surely);
            self.with_mate(node, mate).and(astray).and(&onward)
        };
        faults.of(node).mates.keys().map(through).fold(Spans::clone(&path), |all, one| all.or(&one)).into()
    }

    /// When two devices were surely in one crew and on its net, and heard each other.
    fn with_mate(&self, device: NodeId, mate: NodeId) -> Spans {
        let faults = &self.facts.faults;
        let Some(heard) = faults.of(device).mates.get(&mate) else { return Spans::default() };
        // A radio that has stayed behind is on another crew's net.
        let in_crew = |device, crew| {
            let stays = self.facts.stays.of(device).iter().filter(|stay| stay.0 != crew);
            stays.fold(Spans::clone(&self.placements.surely_in(device, crew)), |all, stay| all.minus(&stay.1))
        };
        let crews = self.placements.of(device).units.iter().filter(|&&unit| self.tree.is_crew(unit));
        let together = crews.map(|&crew| in_crew(device, crew).and(&in_crew(mate, crew)));
        together.fold(Spans::default(), |all, one| all.or(&one)).and(heard).and(&faults.two_way(device, mate))
    }

    /// When two strays of one crew heard each other, and no relay was in range of them or of any mate that they heard.
    pub fn alone_together(&self, device: NodeId, mate: NodeId) -> Spans {
        let both = self.facts.faults.of(device).astray.and(&self.facts.faults.of(mate).astray);
        if both.first().is_none() {
            return both;
        }
        let near = [device, mate].into_iter().flat_map(|it| self.mates_in_earshot(it));
        near.fold(both.and(&self.with_mate(device, mate)), |alone, (other, heard)| {
            let contacts = self.network.contacts(other, self.placements.of(other));
            contacts.iter().fold(alone, |alone, (_, linked)| alone.minus(&linked.and(&heard)))
        })
    }

    /// When a device had a path to a unit, and none to any post but over a bridge or through a mate.
    pub fn only_via(&self, device: NodeId, unit: NodeId) -> Spans {
        let unbridged =
            self.tree.posts().map(|post| self.network.unbridged_path(device, self.placements.of(device), post));
        unbridged.fold(Spans::clone(&self.urgent_path(device, unit)), |all, one| all.minus(&one))
    }

    /// The first moment from `since` on at which a device had a path to a unit, if that led only over a bridge or through a mate.
    pub fn first_reached_via(&self, device: NodeId, unit: NodeId, path: &Spans, since: Micros) -> Option<Micros> {
        let first = path.within(since, NEVER).first()?;
        (!self.network.unbridged_path(device, self.placements.of(device), unit).contains(first)).then_some(first)
    }
}
