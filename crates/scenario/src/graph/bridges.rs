//! Bridges: links that the tree does not have, or that pass a cut. And the repeater's radio, which makes one on a net.
//!
//! A bridge lies over whatever link its pair has. That one keeps its own state, which the history goes on recording.

use std::collections::BTreeSet;

use echelon_incident::NodeId;
use echelon_radio::{RadioId, Role, Tuning};

use super::{LinkChange, LinkGraph};
use crate::{Action, LinkEnds, LinkState};

/// In which a repeater's one radio works.
pub const REPEATER_ROLE: Role = Role::Head;

/// The same for both ways round.
fn pair(one: NodeId, other: NodeId) -> LinkEnds {
    LinkEnds { lower: one.max(other), upper: one.min(other) }
}

fn reversed(ends: LinkEnds) -> LinkEnds {
    LinkEnds { lower: ends.upper, upper: ends.lower }
}

impl LinkGraph {
    /// What a driver has to do for these changes, and for all that bridges and radios have done since the last call.
    pub fn actions(&mut self, changes: Vec<LinkChange>) -> Vec<Action> {
        let is_shown = |&(ends, _): &LinkChange| {
            !self.is_on_net(ends) && !self.bridged_links.contains(&pair(ends.lower, ends.upper))
        };
        let mut links = Vec::from_iter(changes.into_iter().filter(is_shown));
        let own_link = |ends| {
            let given = |ends| Some((ends, self.given_state(ends).filter(|_| !self.is_on_net(ends))?));
            given(ends).or(given(reversed(ends)))
        };
        let private = self.bridges.iter().filter(|&(&(_, node), _)| !self.is_device_on_net(node));
        let wanted = BTreeSet::from_iter(private.map(|(&(_, node), &to)| pair(node, to)));
        for &ends in wanted.difference(&self.bridged_links) {
            links.extend(own_link(ends).map(|(own, _)| (own, None)));
            links.push((ends, Some(LinkState { either_dials: true, ..LinkState::whole(self.conditions) })));
        }
        for &ends in self.bridged_links.difference(&wanted) {
            links.push((ends, None));
            links.extend(own_link(ends).map(|(own, state)| (own, Some(state))));
        }
        self.bridged_links = wanted;

        for repeater in self.tree().repeaters().filter(|_| self.nets.is_some()).collect::<Vec<_>>() {
            self.give_tuning(RadioId { station: repeater.0, role: REPEATER_ROLE }, self.repeater_tuning(repeater));
        }
        let links = links.into_iter().map(|(ends, state)| Action::Link { ends, state });
        links.chain(self.retunings().into_iter().map(|(radio, tuning)| Action::Tune { radio, tuning })).collect()
    }

    /// Each pair that a bridge has joined or has stopped joining since the last call, and whether it does now.
    pub(crate) fn bridgings(&mut self) -> Vec<(LinkEnds, bool)> {
        let is_heard = |node: NodeId, to: NodeId| {
            let own = self.tunings.get(&RadioId { station: node.0, role: Role::Child });
            !self.is_device_on_net(node) || own.is_some_and(|own| own.channel == self.repeater_tuning(to).channel)
        };
        let heard = self.bridges.iter().filter(|&(&(_, node), &to)| is_heard(node, to));
        let now = BTreeSet::from_iter(heard.map(|(&(_, node), &to)| pair(node, to)));
        let changed = now.symmetric_difference(&self.bridged).map(|ends| (*ends, now.contains(ends))).collect();
        self.bridged = now;
        changed
    }

    pub(super) fn is_device_on_net(&self, node: NodeId) -> bool {
        self.tree().is_device(node) && self.is_child_on_net(node)
    }

    /// A bit for each repeater that a device on a net is bridged to.
    pub(super) fn repeaters_over(&self, node: NodeId) -> u64 {
        let own = self.bridges.iter().filter(|&(&(_, from), _)| from == node && self.is_device_on_net(node));
        own.fold(0, |bits, (_, &repeater)| bits | self.bit_of(repeater))
    }

    fn bit_of(&self, repeater: NodeId) -> u64 {
        1 << (repeater.0 - self.tree().node_count())
    }

    /// It is on the channel of the device that was last bridged to it, or else on a channel of its own.
    fn repeater_tuning(&self, repeater: NodeId) -> Tuning {
        let served = self.bridges.iter().filter(|&(&(_, node), &to)| to == repeater && self.is_device_on_net(node));
        let device = served.map(|(&(_, node), _)| RadioId { station: node.0, role: Role::Child }).next_back();
        let Tuning { channel, voice, .. } =
            device.and_then(|radio| self.tunings.get(&radio).copied()).unwrap_or(Tuning::to(repeater.0));
        Tuning { channel, voice, is_repeater: true, bridges: self.bit_of(repeater), ..Tuning::to(repeater.0) }
    }
}
