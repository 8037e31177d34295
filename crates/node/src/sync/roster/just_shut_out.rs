//! Two more things keep an order from a radio that has just been revoked, beside the lists of `kept_from.rs`.
//!
//! **An issuer that has the news signs that radio's id into each order,** for as long as the news can be on its way. That holds even
//! where a radio carries the order. A unit that gets a post's order ends the radio's session before it sends anything, and opens none
//! until the revocation is due. A lower unit may be in a thief's hands, and must silence no one, so only that order is kept from the
//! radio. Only the revocation lasts. If that is voided as a thief's it never comes, so news of a post's theft lifts every bar.
//!
//! **For the other issuers, a revocation's reply waits until the radio's team has it.** Each unit says when it and those below it do.

use std::collections::BTreeSet;

use echelon_crdt::{Body, CommandId, SECOND, Time};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::peer::{Class, Source};
use crate::period::Timer;
use crate::sync::Replicating;
use crate::wire::Remark;

/// The promised time for a record to reach every unit.
const SPREADS_WITHIN: Timer = Timer::new(60 * SECOND, 6);

/// Each radio that has just been shut out, with each neighbour that has said that it has that news, and with this node once it has said so.
pub type HeardBy = BTreeSet<(NodeId, NodeId)>;

impl Replicating<'_> {
    /// Before an amendment that retires them is joined. One that is fetched again after a lost disk is of radios that are long silent.
    pub(super) fn name_in_next_orders(&mut self, radios: &[NodeId], source: Source) {
        for &radio in radios.iter().filter(|_| !self.is_device) {
            let (tree, replica) = (&self.incident.tree, &*self.replica);
            let is_near = tree.contains(tree.team_of(self.me), replica.crew_of(radio));
            let is_news = source.is_none() || self.progress.ready || replica.is_present(radio);
            if is_near && is_news && !replica.amendments.shut_out().contains(radio.0) {
                let named = &mut self.replica.notes.just_shut_out;
                named.insert(0, (radio, self.now));
                named.truncate(Body::SHUTS_OUT_MAX);
                self.saver.mark(self.now, Row::JustShutOut);
            }
        }
    }

    /// Whether an order that was given no earlier than this can have named no thief's victim.
    pub(in crate::sync) fn may_bar(&self, given_from: Time) -> bool {
        !self.is_device && self.replica.post_distrusted_at.is_none_or(|at| at <= given_from)
    }

    /// For a body that is new here, and genuine.
    pub(in crate::sync) fn bar_as_ordered(&mut self, id: CommandId, body: &Body) {
        for &radio in body.shuts_out.iter().filter(|_| self.incident.tree.is_post(id.issuer())) {
            self.replica.amendments.barred.insert(radio, self.now);
            self.changes.push_back(Change::Barred(radio));
        }
    }

    /// The orders that were given until now may name a thief's victims too.
    pub(super) fn lift_bars(&mut self) {
        self.replica.post_distrusted_at = Some(self.now);
        self.lift_bars_set_by(self.now);
    }

    fn lift_bars_set_by(&mut self, time: Time) {
        self.replica.amendments.barred.retain(|_, at| *at > time);
        self.lift_orders_barred_by(time);
    }

    /// Whether each neighbour below this unit through which the radio's team is served has said that it has the news.
    pub(in crate::sync) fn is_shut_out_below(&self, radio: NodeId) -> bool {
        let (tree, crew) = (&self.incident.tree, self.replica.crew_of(radio));
        let is_below = |id| tree.is_unit(id) && tree.tier(id) > tree.tier(self.me);
        let mut below = self.peers.iter().filter(|&(&id, peer)| peer.is_alive && is_below(id));
        self.replica.notes.just_shut_out.iter().all(|&(other, _)| other != radio)
            || below.all(|(&id, peer)| {
                let leads_there =
                    peer.exchange.as_ref().is_some_and(|with| with.interest.holds_commands_of(tree, crew));
                !leads_there || self.state.roster.shut_out_by.contains(&(radio, id))
            })
    }

    pub(in crate::sync) fn receive_shut_out(&mut self, radio: NodeId, from: NodeId) {
        if self.replica.notes.just_shut_out.iter().any(|&(other, _)| other == radio) {
            self.state.roster.shut_out_by.insert((radio, from));
            self.tell_of_shut_out();
        }
    }

    pub(in crate::sync) fn tell_of_shut_out(&mut self) {
        let (tree, radios) = (&self.incident.tree, self.replica.notes.just_shut_out.iter().map(|&(radio, _)| radio));
        let is_due = |&radio: &NodeId| {
            !self.state.roster.shut_out_by.contains(&(radio, self.me)) && self.is_shut_out_below(radio)
        };
        for radio in Vec::from_iter(radios.filter(is_due)) {
            self.state.roster.shut_out_by.insert((radio, self.me));
            let above = self.peers.iter().filter(|&(&id, peer)| peer.is_alive && tree.tier(id) < tree.tier(self.me));
            for id in Vec::from_iter(above.map(|(&id, _)| id)) {
                self.peers.post(self.now, id, Class::Urgent, Remark::ShutOut(radio), |_| true);
            }
        }
    }

    /// At every tick. The news is still on its way while the radio's crew is out of reach.
    pub(in crate::sync) fn review_just_shut_out(&mut self) {
        let since = self.now - SPREADS_WITHIN.at(self.replica.path_period);
        self.review_bars();
        self.lift_bars_set_by(since);
        let mut named = std::mem::take(&mut self.replica.notes.just_shut_out);
        let (tree, replica) = (&self.incident.tree, &*self.replica);
        let is_over = |(radio, at): &mut (NodeId, Time)| {
            let crew = replica.crew_of(*radio);
            if tree.contains(self.me, crew) && !replica.reach().contains(crew.0) && !tree.is_retired(crew) {
                *at = self.now;
            }
            *at <= since || !replica.amendments.shut_out().contains(radio.0)
        };
        if named.extract_if(.., is_over).count() > 0 {
            self.saver.mark(self.now, Row::JustShutOut);
        }
        self.state.roster.shut_out_by.retain(|(radio, _)| named.iter().any(|(other, _)| other == radio));
        self.replica.notes.just_shut_out = named;
        self.tell_of_shut_out();
    }
}
