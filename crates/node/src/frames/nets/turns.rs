//! What goes in a station's turn, and how long a turn it asks for next.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Role};
use echelon_turns::{Need, Slot};

use super::Sending;
use super::letters::Takes;
use crate::frames::Framing;
use crate::peer::{Class, Exchange, Key};

/// How long what is urgent may have a station's turns to itself.
const URGENT_ALONE_FOR: Time = 5 * SECOND;
/// About what a letter adds to its items, and what a hello, a card or receipts in a run, and a short event take.
const LETTER_BYTES: usize = 20;
const HELLO_BYTES: usize = 170;
const CARD_BYTES: usize = 16;
const RECEIPTS_BYTES: usize = 5;
const EVENT_BYTES: usize = 50;
/// With the letter's length.
const ADDRESS_BYTES: usize = 4;
/// More than the longest turn takes.
const BACKLOG_BYTES_MAX: usize = 1_500;

impl Framing<'_> {
    /// If nothing urgent is waiting, what has gone was lost, as a call has come since with no acknowledgment.
    pub(super) fn add_alarm(&mut self, sending: &mut Sending) {
        let caller = sending.grant.caller;
        if sending.peers.contains(&caller) {
            if self.need_of_peer(sending.net, caller, false) < Need::Urgent {
                self.give_up(caller);
            }
            self.add_letter(sending, caller, Takes::Urgent, false);
        }
    }

    /// Returns whether anything found no room.
    pub(super) fn fill_turn(&mut self, sending: &mut Sending) -> bool {
        let (caller, peers) = (sending.grant.caller, sending.peers.clone());
        // A standby may have a private link to its head.
        let is_to_caller = peers.contains(&caller);
        if is_to_caller {
            self.give_up(caller);
            // All else may be for a session that is gone, and could fill every turn.
            self.add_hello(sending, caller);
        }
        // A pass may be short, and the order waits for this letter. So it takes only what is small enough to go twice.
        if is_to_caller && sending.grant.question.is_some() && sending.net.access.is_repeater(caller) {
            let has_gone = self.add_letter(sending, caller, Takes::Urgent, false);
            self.add_letter(sending, caller, Takes::Presence, !has_gone);
            return true;
        }
        let outbox = self.peers.get(&caller).and_then(|peer| peer.exchange.as_ref()).map(|with| &with.outbox);
        let is_urgent = outbox.is_some_and(|it| it.has_waiting(Class::Maydays) || it.has_waiting(Class::Urgent));
        let is_urgent = is_urgent && self.need_of_peer(sending.net, caller, false) >= Need::Urgent;
        let goes_first = is_to_caller && is_urgent && self.now - sending.net.bulk_at <= URGENT_ALONE_FOR;
        let has_gone = goes_first && self.add_letter(sending, caller, Takes::Urgent, false);
        // A second copy of it is worth more than all the rest.
        if has_gone && sending.grant.load.fits_twice() && self.need_of_net(sending.net, false) < Need::Urgent {
            return false;
        }
        sending.net.bulk_at = self.now;
        self.add_handshakes(sending);
        // Until a move is known above, orders and roll calls have the device in its old crew. So no flood may hold it up.
        // A probe that overtook a card would only find that the card is lacking.
        let owes_card = self
            .peers
            .exchange_mut(caller)
            .is_some_and(|it| it.outbox.waiting(Class::Roster).any(|key| matches!(key, Key::Card(_))));
        if is_to_caller && (is_urgent || owes_card) {
            self.add_letter(sending, caller, Takes::Roster, false);
        }
        // What is for the other unit is rare, and the caller's could fill every turn.
        let is_starved =
            |id: &&NodeId| **id != caller && self.now - self.letter_at(**id) > 2 * sending.net.access.period();
        let has_room = sending.grant.load.room(Some(caller)) >= 2 * LETTER_BYTES + sending.net.usual_bytes;
        let starved: Vec<NodeId> = peers.iter().filter(|_| has_room).filter(is_starved).copied().collect();
        starved.into_iter().for_each(|id| _ = self.add_due_letter(sending, id));
        let has_spoken =
            (is_to_caller && self.add_letter(sending, caller, Takes::All, !has_gone)) || !sending.grant.load.is_empty();
        // Even a bare acknowledgment can outgrow the shortest turn.
        let is_gagged = is_to_caller && !has_spoken && self.role(caller).is_some();
        for &id in &peers {
            while self.add_due_letter(sending, id) {}
        }
        let has_readings =
            peers.iter().any(|&id| self.has_fresh(id, Class::Readings) && !self.is_being_reopened(sending, id));
        if !has_readings {
            let (usual, had) = (sending.net.usual_bytes, sending.routine_bytes.min(2 * sending.net.item_bytes()));
            sending.net.usual_bytes = if had > usual { (usual + had).div_ceil(2) } else { (7 * usual + had) / 8 };
        }
        // What waits for the other caller's rounds is no reason for a longer turn in this one's.
        let has_rest =
            |&id: &NodeId| self.need_towards(sending.net, id, false) > Need::Spare && !sending.dialled.contains(&id);
        is_gagged || has_readings || !sending.net.answers.is_empty() || peers.iter().any(has_rest)
    }

    fn bare_letter_bytes(&self, sending: &Sending) -> usize {
        let overhead = self.endpoint.letter_overhead_bytes(self.now, sending.grant.caller).unwrap_or(0);
        LETTER_BYTES.max(overhead + ADDRESS_BYTES)
    }

    /// Whether a station with this backlog may rest. A crew may not, as it always has news of who is present. On a crowded
    /// net, routine turns are far apart as it is, and a knock is slow.
    pub(super) fn is_idle(&self, sending: &Sending, backlog_bytes: usize) -> bool {
        let (net, head) = (&*sending.net, sending.net.access.net());
        // The broadcasts of a long roster would come on top of a rest, and its presence would lapse.
        let awaits_roster = |with: &Exchange| {
            !with.resync.has_other_teams() && self.replica.own_interest().has_long_roster(self.replica)
        };
        let with = self.peers.get(&head).and_then(|peer| peer.exchange.as_deref());
        let is_level = || with.is_some_and(|with| with.resync.is_level() && !awaits_roster(with));
        backlog_bytes <= self.bare_letter_bytes(sending)
            && sending.grant.caller == head
            && !net.access.is_crowded()
            && (net.role == Role::Standby || (self.is_device && is_level()))
    }

    /// About how many bytes of letters the next turn will have to take.
    pub(super) fn backlog_bytes(&mut self, sending: &Sending) -> usize {
        let net = &*sending.net;
        let mut bytes = self.bare_letter_bytes(sending) + 5 * net.usual_bytes / 4;
        // The first readings after a rest are more than it usually gathers.
        let has_readings = || sending.peers.iter().any(|&id| self.has_fresh(id, Class::Readings));
        bytes += if net.access.is_resting() && has_readings() { 2 * LETTER_BYTES } else { 0 };
        bytes += net.answers.iter().map(|answer| answer.bytes.len() + ADDRESS_BYTES).sum::<usize>();
        for &id in &sending.peers {
            let own = if self.is_being_reopened(sending, id) { 0 } else { self.bytes_waiting_for(sending, id) };
            let is_other = id != sending.grant.caller;
            let owes_answer = self.endpoint.session(id).is_some_and(|session| session.ack_due().is_some());
            let key = if self.owes_net_key(sending, id) { 2 * LETTER_BYTES } else { 0 };
            let is_due = is_other && (own + key > 0 || owes_answer || self.is_probe_due(id, false));
            bytes += own + if is_due { LETTER_BYTES + key } else { 0 };
            bytes += if self.is_hello_due(net, id) && !sending.dialled.contains(&id) { HELLO_BYTES } else { 0 };
        }
        // Both callers go by the last wish that they have heard, and a hello may have to go again.
        let is_dialling =
            self.peers.get(&net.access.net()).is_some_and(|head| head.hello.is_some()) && !net.access.is_head_silent();
        bytes.max(if is_dialling { HELLO_BYTES } else { 0 })
    }

    fn bytes_waiting_for(&mut self, sending: &Sending, id: NodeId) -> usize {
        let Some(exchange) = self.peers.exchange_mut(id) else { return 0 };
        [Class::Maydays, Class::Urgent, Class::Repair]
            .into_iter()
            .for_each(|class| _ = exchange.outbox.next_waiting(class));
        let Some(outbox) = self.peers[&id].exchange.as_ref().map(|with| &with.outbox) else { return 0 };
        let is_reserve = self.is_held_in_reserve(sending.net, id);
        // On a crowded net, the caller gives it turns of their own when it has air to spare.
        let has_backfill = self.has_fresh(id, Class::Backfill) && !sending.net.access.is_crowded();
        let mut bytes = if has_backfill { sending.net.item_bytes() / 2 } else { 0 };
        for class in Class::ALL {
            // A station knocks for what seems to have been lost, too.
            let is_owed = |key: &Key| sending.grant.slot == Slot::Knock || outbox.is_waiting(class, *key);
            let keys = outbox
                .queued(class)
                .filter(is_owed)
                .filter(|&key| !(is_reserve && self.waits_in_reserve(sending.net, id, key)));
            let (mut last, mut last_bytes) = (None, EVENT_BYTES);
            for key in keys {
                last_bytes = match (last.replace(key), key) {
                    (Some(Key::Card(_)), Key::Card(_)) => CARD_BYTES,
                    (Some(Key::Receipts(last, _)), Key::Receipts(next, _)) if last.stream == next.stream => {
                        RECEIPTS_BYTES
                    }
                    _ => self.item_bytes(id, key),
                };
                bytes += last_bytes;
                if bytes > BACKLOG_BYTES_MAX {
                    return bytes;
                }
            }
            bytes += last_bytes.max(EVENT_BYTES) * outbox.backlog(class).take(BACKLOG_BYTES_MAX / EVENT_BYTES).count();
        }
        bytes
    }
}
