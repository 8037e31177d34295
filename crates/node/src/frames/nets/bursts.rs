//! What goes in a caller's burst.

use echelon_crdt::SECOND;
use echelon_incident::NodeId;
use echelon_turns::{Reply, Slot};

use super::Sending;
use super::broadcasts::Scope;
use super::letters::{AWAITED_MAX, Takes};
use crate::frames::Framing;
use crate::peer::{Class, Exchange, Key};

/// A station that misses the net key misses the broadcast behind it too.
const KEY_COPIES: usize = 3;
/// The frames for letters, beside a broadcast.
const LETTER_FRAMES: usize = 6;
const BACKLOG_FRAMES: usize = 3;
/// News of who is present rides on acknowledgments until they take this much of the air.
const ACKNOWLEDGMENTS_BYTES: usize = 500;

impl Framing<'_> {
    pub(super) fn fill_burst(&mut self, sending: &mut Sending) {
        if sending.grant.slot == Slot::Burst && sending.grant.load.frames_left() > 0 {
            self.review_stations(sending);
            self.give_up_on_stations(sending);
            self.try_mates_of_newcomers(sending.net);
            self.add_net_keys(sending);
            if !self.call_roll(sending) && !sending.net.access.gives_way(self.now) {
                self.add_records(sending);
            }
        }
        let Some(called) = sending.net.access.plan(self.now, &mut sending.grant) else { return };
        sending.net.note_called(self.now, &called);
        self.add_acknowledgments(sending, &called);
    }

    /// For a round that is not a roll call.
    fn add_records(&mut self, sending: &mut Sending) {
        sending.grant.is_tight |= sending.net.access.openings().next().is_some();
        let waiting = self.take_early_arrivals(sending);
        // They will want the news too.
        if !waiting.is_empty() {
            sending.net.news_at = sending.net.news_at.max(self.now + 1);
        }
        if self.owes_evacuation(&sending.peers) {
            // In a longer broadcast it could be read only with all the rest, and letters would come between its copies.
            let before = sending.grant.load.air_bytes();
            self.add_broadcast(sending, Scope::Evacuations);
            sending.grant.is_tight |= sending.grant.load.air_bytes() > before;
        }
        self.add_handshakes(sending);
        sending.net.access.resume_transfers(&mut sending.grant);
        let is_tight = sending.grant.is_tight;
        if !is_tight {
            self.add_due_broadcast(sending);
        }
        let frames = LETTER_FRAMES.div_ceil(sending.net.access.callers()).max(LETTER_FRAMES / 2);
        sending.grant.load.make_room(if is_tight { 1 } else { frames });
        // Or each station would be sent the next of a flood by letter.
        self.align_maydays(&self.listeners(sending), 1);
        let peers = sending.peers.clone();
        while peers.iter().filter(|&&id| self.add_due_letter(sending, id)).count() > 0 {}
        if is_tight {
            self.add_backlogs_of_orders(sending);
        }
        self.hurry_words(sending);
        sending.peers.extend(waiting);
    }

    /// A card's acknowledgment can usually wait for a resting station's next turn. But a station's replies stay stale until our word
    /// comes, and that waits for the card.
    fn hurry_words(&self, Sending { net, peers, .. }: &mut Sending) {
        let is_held_up = |&&id: &&NodeId| {
            self.peers[&id].exchange.as_ref().is_some_and(|with| with.holds_back_word())
                && self.endpoint.session(id).is_some_and(|session| session.awaited() > 0)
        };
        peers.iter().filter(is_held_up).for_each(|&id| net.access.expect(id, Reply::Acknowledgment));
    }

    /// They go ahead of any broadcast, so that a newcomer shares in it.
    fn add_net_keys(&mut self, sending: &mut Sending) {
        let room = sending.grant.load.frames_left();
        for id in sending.peers.clone() {
            // One that can read no broadcast would need every order by letter.
            let is_left_out = !self.endpoint.can_broadcast_to(self.now, id);
            let may_go = |awaited| awaited == 0 || (is_left_out && awaited < AWAITED_MAX);
            let is_settled = self.endpoint.session(id).is_some_and(|it| may_go(it.awaited()) && !it.is_in_doubt());
            if is_settled && sending.net.access.misses(id).is_some() && self.owes_net_key(sending, id) {
                self.try_letter(sending, id, Takes::Key, true, Some(KEY_COPIES));
                sending.grant.load.make_room(room);
            }
        }
    }

    fn give_up_on_stations(&mut self, sending: &Sending) {
        for &id in &sending.peers {
            // An order has so many copies that one unheard turn more likely means that the answer was lost.
            // A backlog is too long to send again on a guess.
            let has_few = |with: &Exchange| with.outbox.has_any(Class::Orders, |_| true) && !with.has_many_orders();
            let is_silent = self.peers[&id].exchange.as_deref().is_some_and(has_few)
                && matches!(sending.net.access.misses(id), Some(2 | 4 | 7));
            if is_silent || sending.grant.has_cut_burst || sending.net.access.has_answered(id) {
                self.give_up(id);
            }
        }
    }

    pub(super) fn owes_evacuation(&self, stations: &[NodeId]) -> bool {
        let mut all = stations.iter().filter_map(|id| self.peers[id].exchange.as_ref());
        all.any(|exchange| !exchange.held_up_evacuations(self.replica).is_empty())
    }

    /// An evacuation is of no use to a station until it has that issuer's earlier orders, or a gap in their place.
    fn add_backlogs_of_orders(&mut self, sending: &mut Sending) {
        sending.grant.load.make_room(BACKLOG_FRAMES);
        let listeners = self.listeners(sending);
        for id in sending.peers.clone() {
            let is_gap = |key| matches!(key, Key::Gap(_));
            if self.peers[&id].exchange.as_ref().is_some_and(|it| it.outbox.waiting(Class::Orders).any(is_gap))
                && self.endpoint.session(id).is_some_and(|session| session.awaited() < AWAITED_MAX)
                && !self.is_held_in_reserve(sending.net, id)
            {
                self.add_letter(sending, id, Takes::Urgent, false);
            }
            let is_its_own = |framing: &Self, sending: &Sending| {
                let next = framing.peers[&id].exchange.as_ref().and_then(|it| it.outbox.waiting(Class::Orders).next());
                next.is_some_and(|key| !framing.audience(sending, &listeners, Class::Orders, key).contains(&id))
            };
            while is_its_own(self, sending) && self.owes_evacuation(&[id]) && self.add_due_letter(sending, id) {}
        }
    }

    /// Each station that is called gets one, as it is about to give up what it has sent. Others do if they asked for haste.
    fn add_acknowledgments(&mut self, sending: &mut Sending, called: &[NodeId]) {
        let access = &sending.net.access;
        let (before, is_lean) =
            (sending.grant.load.air_bytes(), access.is_calling_roll() || access.gives_way(self.now));
        for id in sending.peers.clone() {
            let Some(session) = self.endpoint.session(id).filter(|_| !sending.told_twice.contains(&id)) else {
                continue;
            };
            let is_due = match called.contains(&id) {
                true => session.ack_due().is_some() || !(is_lean || session.is_all_confirmed()),
                // A station raises its alarm again unless it has one.
                false if is_lean => session.ack_due().is_some() && sending.net.access.has_knocked(id),
                false if sending.grant.is_tight => false,
                false => session.ack_due().is_some_and(|due| due < session.heard_at() + SECOND),
            };
            let has_room = sending.grant.load.air_bytes() - before < ACKNOWLEDGMENTS_BYTES;
            if is_due && (has_room || called.contains(&id)) {
                sending.grant.load.make_room(1);
                let takes = if has_room && !is_lean { Takes::Presence } else { Takes::Nothing };
                self.add_letter(sending, id, takes, true);
            }
        }
    }
}
