//! Finds what a link's cursors can't: after a new session, a new upstream or an outage, and now and then regardless.
//!
//! The lower node sends digests of ranges of the shared records, and splits those that differ. Every step is a
//! short remark that stands alone, so five seconds of contact makes five seconds of progress. On a net, where a round trip takes
//! seconds, it lists its records instead (`peer/comparison/probe/list.rs`).
//!
//! [`Resync`] decides when to ask what. This file joins it to the node: it lends it the records and the link, and acts on
//! what it finds.

mod answering;
mod early;
mod gifts;
mod refill;

use std::ops::Range;

use echelon_crdt::{StreamId, Time};
use echelon_incident::NodeId;

use super::shared::{Record, shared};
use crate::change::Change;
use crate::peer::comparison::machine::{Cards, Conditions, Difference, Lack, Resync, Step, Upstream};
use crate::peer::comparison::probe::Probe;
use crate::peer::comparison::sections::rules;
use crate::peer::{Class, Cue, Exchange, Key, Part, Peer};
use crate::replica::{Interest, Replica};
use crate::sync::Replicating;
use crate::telemetry::Carriage;
use crate::wire::{Asker, Remark, Section, Verdict};

/// The link to an upstream, and our side's records.
struct Uplink<'a> {
    exchange: &'a mut Exchange,
    replica: &'a Replica,
    side: &'a Interest,
    is_filled: bool,
    now: Time,
}

impl Upstream for Uplink<'_> {
    fn shared(&self, section: Section, places: Range<u64>) -> Vec<Record> {
        shared(self.replica, self.side, Some(self.exchange.carriage()), section, places)
    }

    fn ask(&mut self, probe: &Probe) -> u32 {
        let asker = Asker { advert: self.exchange.ours.0, is_filled: self.is_filled };
        self.exchange.outbox.post(self.now, Class::Roster, probe.to_wire(asker))
    }

    fn drop_delivered(&self, keys: &mut Vec<Key>) {
        self.exchange.drop_delivered(keys);
    }

    fn owes_stock(&self, stream: StreamId) -> bool {
        self.exchange.strays.awaits(stream)
    }

    fn is_being_introduced(&self) -> bool {
        self.exchange.telemetry.is_introducing()
    }
}

impl Exchange {
    fn carriage(&self) -> Carriage<'_> {
        Carriage { out: &self.telemetry, back: &self.readings }
    }

    /// For a step of the comparison that needs the rest of the exchange.
    fn with_resync<T>(&mut self, step: impl FnOnce(&mut Resync, &mut Self) -> T) -> T {
        let mut resync = std::mem::take(&mut self.resync);
        let outcome = step(&mut resync, self);
        self.resync = resync;
        outcome
    }
}

impl Replicating<'_> {
    /// Queues what has become due on a link, such as the verdicts whose records have crossed.
    pub fn drive_answers(&mut self, id: NodeId) {
        self.announce_arrival(id);
        self.queue_owed_starts(id);
        self.withdraw_standby_copies(id);
        self.answer_probes(id);
        self.send_marks(id);
        self.tell_due_stocks(id);
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        for answer in exchange.with_resync(|resync, rest| resync.release_answers(|owed| rest.drop_delivered(owed))) {
            exchange.outbox.post(self.now, Class::Roster, answer);
        }
        if exchange.advance_fence() {
            self.changes.push_back(Change::Level);
        }
    }

    fn ask_again_if_stalled(&mut self, id: NodeId) {
        let Some(Peer { is_alive, exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        let Exchange { resync, outbox, .. } = &mut **exchange;
        let is_question = |remark: &Remark| matches!(remark, Remark::Probe { .. } | Remark::AskStock(..));
        if let Some(undated) = resync.review_stall(self.now, || *is_alive && outbox.count_remarks(is_question) == 0) {
            self.counters.resync_stalls += 1;
            undated.into_iter().for_each(|stream| outbox.mark(Class::Roster, Key::Dates(stream, true)));
        }
    }

    /// Takes a comparison with a live upstream as far as it can go for now.
    pub fn drive_round(&mut self, id: NodeId) {
        self.ask_again_if_stalled(id);
        let reaches_post = self.is_device && self.all_upstreams_reach_a_post();
        let is_gathering = self.is_gathering(id);
        let Some(Peer { is_upstream: true, is_alive: true, exchange: Some(exchange), .. }) = self.peers.get_mut(&id)
        else {
            return;
        };
        let estimate = self.endpoint.session(id).map(|session| session.estimate());
        let has_backlog = [Class::Repair, Class::Archive].into_iter().any(|class| exchange.outbox.has_waiting(class));
        let has_word_waiting =
            self.progress.gathered && exchange.ours.1.attachment.as_ref().is_some_and(|side| !side.has_given_all);
        let word =
            exchange.advert().filter(|advert| advert.readiness.can_answer(Section::Roster)).map(|advert| &advert.word);
        let other_teams = match word {
            Some(word) if word.has_cards_to_come => Cards::ToCome,
            Some(_) if !self.route.interest.crews_of_other_teams(self.replica).is_empty() => Cards::AllSent,
            _ => Cards::Untold,
        };
        let conditions = Conditions {
            readiness: exchange.advert().map(|advert| advert.readiness).unwrap_or_default(),
            round_trip: estimate.and_then(|estimate| estimate.round_trip()).unwrap_or(0),
            is_side_changing: self.route.is_stale,
            is_busy: has_backlog
                || has_word_waiting
                || exchange.is_on_busy_net()
                || estimate.is_some_and(|estimate| estimate.is_lossy()),
            is_on_net: exchange.on_net.is_some(),
            is_crowded: exchange.on_net.as_ref().is_some_and(|on_net| on_net.is_crowded),
            has_word_waiting,
            is_gathering,
            reaches_post,
            other_teams,
            is_unit: !self.is_device,
        };
        let (side, is_filled) = (&self.route.interest, self.saver.meta.filled);
        let steps = exchange.with_resync(|resync, exchange| {
            let mut uplink = Uplink { exchange, replica: self.replica, side, is_filled, now: self.now };
            resync.tick(self.now, &conditions, &mut uplink, self.random)
        });
        // In a turn of several frames, one or another would often be lost.
        let is_probe =
            |remark: &Remark| matches!(remark, Remark::Probe { section: Section::Orders | Section::Roster, .. });
        exchange.telemetry.is_paused = exchange.on_net.is_some()
            && !self.is_device
            && !exchange.resync.is_informed()
            && exchange.outbox.count_remarks(is_probe) > 0;
        for step in steps {
            match step {
                Step::Began => {
                    self.counters.resync_rounds += 1;
                    self.ask_for_dates_at_once(id);
                }
                Step::Informed | Step::Level | Step::Current => self.changes.push_back(Change::Level),
                Step::Compared(section @ Section::OtherTeams) => {
                    self.changes.extend([Change::Compared(section, id), Change::Level]);
                }
                Step::Compared(section) => self.changes.push_back(Change::Compared(section, id)),
            }
        }
    }

    /// A start knows no ages, and need not search for that difference.
    fn ask_for_dates_at_once(&mut self, id: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(id).filter(|_| !self.progress.ready) else { return };
        for record in shared(self.replica, &self.route.interest, None, Section::Orders, 0..u64::MAX) {
            if matches!(record.key, Key::Dates(..)) {
                exchange.outbox.mark(Class::Roster, record.key);
            }
        }
    }

    /// A device may have two. Its own crew, while cut off, can know of moves that the other does not.
    fn all_upstreams_reach_a_post(&self) -> bool {
        self.peers.live_upstreams().all(|(_, peer)| peer.leads_to_post(&self.incident.tree))
    }

    pub(in crate::sync) fn receive_comparison(&mut self, id: NodeId, serial: u32, remark: Remark) {
        match remark {
            Remark::Probe { section, form, from, ranges, asker } => match Probe::from_wire(section, form, from, ranges)
            {
                Some(probe) => self.receive_probe(id, serial, asker, probe),
                None => self.counters.items_malformed += 1,
            },
            Remark::Verdict(verdict) => self.receive_verdict(id, verdict),
            Remark::Mark(section, mark) => {
                self.peers.exchange_mut(id).into_iter().for_each(|with| with.resync.take_mark(section, mark));
            }
            _ => self.counters.items_malformed += 1,
        }
    }

    pub(in crate::sync) fn receive_verdict(&mut self, id: NodeId, verdict: Verdict) {
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        let difference = exchange.with_resync(|resync, exchange| {
            let (side, link) = (&self.route.interest, Some(exchange.carriage()));
            resync.take_verdict(verdict, |section, places| shared(self.replica, side, link, section, places))
        });
        let Some(Difference { section, is_early, mut lacked }) = difference else { return };
        lacked.retain(|&(key, _)| !is_early || self.goes_up_early(id, key));
        let (lacked, disowned) = self.sort_lacked(id, lacked);
        let mut lacked: Vec<Key> = lacked.into_iter().flat_map(|key| self.spell_out(id, key)).collect();
        lacked.retain(|&key| !is_early || self.goes_up_early(id, key));
        lacked.iter().for_each(|&key| self.repair(id, key));
        lacked.retain(|_| rules(section).makes_level);
        self.ask_after_sweeps(id, &lacked);
        let (gifts, lacked): (Vec<Key>, Vec<Key>) = lacked.into_iter().partition(|&key| self.is_gift(key));
        if let Some(exchange) = self.peers.exchange_mut(id) {
            gifts.iter().chain(&lacked).for_each(|&key| exchange.outbox.promote(key));
            exchange.resync.await_gifts(&gifts);
            exchange.resync.await_delivery(&lacked);
            if exchange.resync.brings_new_tree(&lacked) {
                exchange.resync.note(self.now, Cue::TreeChanged { is_of_chain: section == Section::Orders });
            }
            if !disowned.is_empty() {
                // The upstream may have got it since it looked.
                exchange.resync.note(self.now, Cue::SideChanged);
            }
        }
        disowned.into_iter().for_each(|device| self.disown(device));
    }

    /// Of what the upstream lacks, returns the records to send it, and the devices whose cards we drop instead.
    fn sort_lacked(&mut self, upstream: NodeId, lacked: Vec<(Key, Lack)>) -> (Vec<Key>, Vec<NodeId>) {
        let (mut owed, mut disowned) = (Vec::new(), Vec::new());
        let reaches_post = self.all_upstreams_reach_a_post();
        let Some(Exchange { resync, outbox, .. }) = self.peers.exchange_mut(upstream) else { return (owed, disowned) };
        let is_first = !resync.is_level();
        // It may have gone on to a division whose roster we don't hold.
        let may_have_moved_on = |device| is_first && !self.route.interest.wants_roster_of(&self.incident.tree, device);
        for (key, lack) in lacked {
            match key {
                // A device can't vouch for another, so its copy of the roster follows its crew's.
                Key::Card(node) if self.is_device && node != self.me => {
                    if lack == Lack::Sure && may_have_moved_on(node) {
                        let question = outbox.post(self.now, Class::Roster, Remark::WhoIs(node));
                        resync.await_delivery(&[Key::Remark(question)]);
                        resync.await_later_cards();
                    }
                    if !reaches_post {
                        resync.await_post();
                    } else if lack == Lack::Sure {
                        disowned.push(node);
                    }
                }
                _ if lack == Lack::Overtaken => {}
                _ => {
                    if matches!(key, Key::Card(node) if may_have_moved_on(node)) {
                        resync.await_later_cards();
                    }
                    owed.push(key);
                }
            }
        }
        (owed, disowned)
    }

    /// A finished stream's sweep is not compared, so the first comparison of a unit's start asks for those that it may need.
    fn ask_after_sweeps(&mut self, upstream: NodeId, lacked: &[Key]) {
        let is_first = !self.is_device && !self.progress.readiness.can_answer(Section::Orders);
        let Some(exchange) = self.peers.exchange_mut(upstream).filter(|_| is_first) else { return };
        let tree = &self.incident.tree;
        for key in lacked {
            // An issuer below us stands between us and its targets, and knows its own sweeps.
            if let Key::Command(id, Part::Body) = key
                && (id.issuer() == self.me || tree.is_post(self.me) || !tree.may_command(self.me, id.issuer()))
                && exchange.resync.await_stock(id.stream)
            {
                exchange.strays.add(id.stream);
            }
        }
    }
}
