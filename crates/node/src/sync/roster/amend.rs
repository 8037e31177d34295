//! Spreads enrolments and revocations, and asks for those that a radio's records have overtaken.
//!
//! An amendment goes where its devices' cards go, and where a roll call names them. One that kills a key also goes to every
//! unit, as a stolen radio can be carried to any crew, and to every device on a net, which may meet it in a huddle.

use std::sync::Arc;

use echelon_crdt::{SECOND, Time};
use echelon_incident::{Amendment, AmendmentId, Edit, IdSet, NodeId, Role, Tier};

use crate::change::Change;
use crate::disk::Row;
use crate::peer::{Class, Key, Source};
use crate::period::Timer;
use crate::replica::NAME_WAIT;
use crate::replica::{Interest, Replica};
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::{Remark, Section};

const ASK_PERIOD: Timer = Timer::new(2 * SECOND, 3);
/// A peer that names many radios and acknowledges nothing must not fill our memory with questions.
const QUEUED_MAX: usize = 128;

impl Interest {
    /// A division that a post hosts shares that post's disk, so the other divisions keep its enrolments too.
    pub fn is_witness_of(&self, replica: &Replica, amendment: &Amendment) -> bool {
        let tree = replica.tree();
        let home = amendment.newcomer().and_then(|newcomer| tree.ancestor(newcomer.device, Tier::Division));
        home.is_some_and(|division| tree.is_hosted(division)) && self.is_witness(tree)
    }

    /// The section in which that side compares an amendment, if it needs it. Other divisions' revocations change no
    /// roster there, so no one waits for them to be caught up.
    pub fn section_of(&self, replica: &Replica, amendment: &Amendment) -> Option<Section> {
        if let Some(ban) = amendment.ban() {
            return self.wants_ban(replica, ban).then_some(Section::Roster);
        }
        let is_near = |&device: &NodeId| self.is_near(replica.tree(), device, replica.crew_of(device));
        if is_near(&amendment.id().device)
            || amendment.retires().iter().any(is_near)
            || self.is_witness_of(replica, amendment)
        {
            Some(Section::Roster)
        } else {
            let may_meet_it = !self.is_device() || replica.incident.settings.allows_radio(Tier::Device, Role::Child);
            (may_meet_it && !amendment.retires().is_empty()).then_some(Section::History)
        }
    }
}
const ASK_UPSTREAM_AFTER: Timer = Timer::new(5 * SECOND, 4);

impl Replicating<'_> {
    pub(in crate::sync) fn receive_amendment(&mut self, amendment: &Arc<Amendment>, from: NodeId) {
        let replica = &*self.replica;
        if replica.amendments.records().contains_key(&amendment.id()) || amendment.is_genuine(&replica.incident) {
            self.merge_amendment(amendment, Some(from));
        } else {
            self.counters.signatures_refused += 1;
            self.receive_void_enrolment(amendment, from);
        }
    }

    pub(crate) fn merge_amendment(&mut self, amendment: &Arc<Amendment>, source: Source) {
        let id = amendment.id();
        self.answer_source(source, Key::Amendment(id), false);
        if let Some(ban) = amendment.ban() {
            return self.merge_ban(amendment, ban, source);
        }
        let class =
            if self.replica.amendments.awaited.contains_key(&id.device) { Class::Urgent } else { Class::Roster };
        if let Edit::Revoke(radio) | Edit::RevokeName(radio, _) = amendment.change {
            self.list_released(&IdSet::of(radio.0), self.is_own_revocation(amendment), source);
            if source.is_none() {
                self.list_released_outsiders(&IdSet::of(radio.0));
            }
        }
        // The new radio may be in another crew than the last.
        for &radio in amendment.newcomer().into_iter().flat_map(|newcomer| &newcomer.replaces) {
            self.list_leaver(radio, self.now);
        }
        // A new radio's retirement or revocation can overtake its enrolment.
        let retired = self.incident.tree.retirements_of(id.device).map(|change| change.by == self.me).next();
        let revocation = self.replica.amendments.of(id.device).find(|held| held.newcomer().is_none());
        let revoked = amendment.newcomer().and(revocation).map(|held| self.is_own_revocation(held));
        for is_own in retired.into_iter().chain(revoked) {
            self.list_released(&amendment.retires().iter().map(|radio| radio.0).collect(), is_own, source);
        }
        self.note_retirements(amendment.retires());
        self.name_in_next_orders(amendment.retires(), source);
        if !self.replica.join_amendment(amendment) {
            return;
        }
        self.replica.date_heritage(id.device, self.now);
        self.saver.mark(self.now, Row::Amendment(id));
        if !amendment.retires().is_empty() {
            self.saver.save_soon(self.now);
        }
        self.changes.push_back(Change::Amendment(amendment.clone()));
        if class == Class::Roster && self.is_history(Key::Amendment(id), &self.route.interest) {
            return self.changes.push_back(Change::Placed(id.device));
        }
        self.spread(
            source,
            |replica, side| {
                side.section_of(replica, amendment).is_some()
                    || (source.is_some() && side.enrolled_in_roll_calls(replica).contains(id.device.0))
            },
            |outbox| outbox.mark(class, Key::Amendment(id)),
        );
        if let Some(newcomer) = amendment.newcomer() {
            newcomer.replaces.iter().for_each(|&radio| self.send_card_after_heir(radio));
            self.bequeath_bans(newcomer.device);
            self.list_if_brought_in_unknown(id.device, None, source);
        }
        if amendment.newcomer().is_some() && source.is_none() && self.incident.tree.is_post(self.me) {
            self.note_late_enrolment(id.device);
        }
        if amendment.newcomer().is_some() && id.device != self.me {
            // It becomes a member of its units, and its predecessors' commands follow it there.
            self.changes.push_back(Change::Placed(id.device));
        }
    }

    fn is_own_revocation(&self, revocation: &Amendment) -> bool {
        let tree = &self.incident.tree;
        tree.is_post(self.me) && !tree.other_post(self.me).is_some_and(|post| revocation.is_by(self.incident, post))
    }

    /// Towards a division that needs a retired radio's card only for its replacement.
    fn send_card_after_heir(&mut self, radio: NodeId) {
        let Some(crew) = self.replica.cards().get(&radio).map(|card| card.crew.value) else { return };
        self.spread(
            None,
            |replica, side| side.wants_card(replica, radio, crew) && !side.is_near(replica.tree(), radio, crew),
            |outbox| outbox.mark(Class::Roster, Key::Card(radio)),
        );
    }

    /// Events, commands and receipts are passed on at once, so they can overtake their radio's enrolment. Whoever sent them is asked for it.
    pub(in crate::sync) fn ask_name(&mut self, device: NodeId, source: Source) {
        let Some(peer) = source.filter(|_| self.replica.lacks_name(device)) else { return };
        let asked_at = self.replica.await_name(device, self.now);
        let exchange = self.peers.exchange_mut(peer).filter(|to| to.outbox.remark_count() < QUEUED_MAX);
        if let Some(exchange) = exchange.filter(|to| self.now >= asked_at.saturating_add(ASK_PERIOD.at(to.period))) {
            *asked_at = self.now;
            exchange.outbox.post(self.now, Class::Urgent, Remark::WhoIs(device));
        }
    }

    /// A reassignment can likewise overtake the addition of the crew that it leads to.
    pub(in crate::sync) fn ask_for_unit(&mut self, unit: NodeId, source: Source) {
        let Some(peer) = source.filter(|_| !self.incident.tree.is_placed(unit)) else { return };
        if let Some(exchange) = self.peers.exchange_mut(peer).filter(|to| to.outbox.remark_count() < QUEUED_MAX) {
            exchange.outbox.post(self.now, Class::Urgent, Remark::WhoIs(unit));
        }
    }

    /// If we lack it too, it is passed on when it comes.
    pub(in crate::sync) fn tell_name(&mut self, device: NodeId, peer: NodeId) {
        if self.incident.tree.is_unit(peer) && self.is_unnamed_newcomer(device) {
            self.replica.await_name(device, self.now);
        }
        self.pass_on_question(device, peer);
        let Some(exchange) = self.peers.exchange_mut(peer) else { return };
        if self.incident.tree.is_unit(device) {
            let changes = self.incident.tree.changes_to_start_in(device);
            changes.iter().for_each(|change| exchange.outbox.mark(Class::Roster, Key::TreeChange(change.id())));
        }
        for id in self.replica.amendment_ids(device) {
            exchange.outbox.mark(Class::Urgent, Key::Amendment(id));
        }
        let needs_card = self.incident.tree.is_device(peer) || self.replica.maydays.open_of(device).next().is_some();
        if needs_card && !self.is_device && self.replica.cards().get(&device).is_some() {
            exchange.outbox.mark(Class::Roster, Key::Card(device));
        }
    }

    fn is_unnamed_newcomer(&self, device: NodeId) -> bool {
        let tree = &self.incident.tree;
        tree.is_device(device)
            && self.replica.lacks_name(device)
            && tree.parent(device).is_some_and(|home| tree.is_added(home))
    }

    /// A radio that walks out of a new team can bring a mayday without its caller's name, which no comparison then brings.
    /// A start takes up the asking for those on its disk.
    fn ask_upstream_for_a_name(&mut self) {
        if !self.progress.ready && !self.incident.tree.is_post(self.me) {
            let heard = self.replica.tracks().keys().map(|track| track.device);
            for device in Vec::from_iter(heard.filter(|&device| self.is_unnamed_newcomer(device))) {
                self.replica.await_name(device, self.started_at);
            }
        }
        let again = ASK_UPSTREAM_AFTER.at(self.replica.path_period);
        let awaited = self.replica.amendments.awaited.iter().filter(|&(&device, _)| self.is_unnamed_newcomer(device));
        let longest = awaited.map(|(&device, &(_, asked_at))| (asked_at, device)).min();
        if let Some((_, device)) = longest.filter(|&(asked_at, _)| self.now >= asked_at.saturating_add(again)) {
            self.ask_name(device, self.peers.iter().find(|(_, peer)| peer.is_upstream).map(|(&id, _)| id));
        }
    }

    /// At every tick. A read that is held must look again once a name is no longer waited for.
    pub(in crate::sync) fn review_names(&mut self) {
        self.ask_upstream_for_a_name();
        let wait = NAME_WAIT.at(self.replica.path_period);
        let has_just_ended = |since: Time| (wait..wait + 2 * SECOND).contains(&(self.now - since));
        if self
            .replica
            .amendments
            .awaited
            .values()
            .map(|&(since, _)| since)
            .chain([self.started_at])
            .any(has_just_ended)
        {
            self.changes.push_back(Change::NameWaitEnded);
        }
    }

    /// Anyone can send one, so only `ic`'s signature counts.
    pub(crate) fn receive_dismissal(&mut self, reason: &[u8]) {
        let is_ours = |amendment: &Amendment| {
            amendment.retires().contains(&self.me)
                && amendment.is_well_formed(self.incident)
                && amendment.is_genuine(self.incident)
        };
        match postcard::from_bytes(reason).ok().filter(is_ours) {
            Some(amendment) => self.merge_amendment(&Arc::new(amendment), None),
            None => self.counters.signatures_refused += 1,
        }
    }

    /// The enrolment of a radio that can have no session in which to send it. Anyone can send one, so only its signature counts.
    pub(crate) fn receive_protest(&mut self, enrolment: &[u8]) {
        let is_of_retired = |amendment: &Amendment| {
            amendment.is_well_formed(self.incident)
                && amendment.newcomer().is_some_and(|new| self.replica.amendments.shut_out().contains(new.device.0))
        };
        match postcard::from_bytes(enrolment).ok().filter(is_of_retired).map(Arc::new) {
            Some(enrolment) => self.receive_amendment(&enrolment, enrolment.id().device),
            None => self.counters.signatures_refused += 1,
        }
    }

    /// A division that a device walks into must learn its name, or that it has been retired.
    pub(super) fn send_amendments_after(&mut self, device: NodeId, from: NodeId) {
        let (tree, amendments, crew) = (&self.incident.tree, &self.replica.amendments, self.replica.crew_of(device));
        if tree.ancestor(from, Tier::Division) == tree.ancestor(crew, Tier::Division) {
            return;
        }
        let about = amendments.of(device).chain(amendments.of(amendments.current_radio(device)));
        let ids: Vec<AmendmentId> = about.map(|amendment| amendment.id()).collect();
        self.each_onward(None, |replica, _, way, exchange| {
            let goes = way == Way::Down && !ids.is_empty() && exchange.interest.wants_roster_of(replica.tree(), crew);
            ids.iter().filter(|_| goes).for_each(|&id| exchange.outbox.mark(Class::Roster, Key::Amendment(id)));
            goes
        });
    }
}
