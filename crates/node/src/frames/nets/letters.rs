//! What goes to one neighbour on a net.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::{Ask, LETTER_OVERHEAD_BYTES_MAX};
use echelon_turns::{Letter, Reply, Slot};

use super::Sending;
use super::broadcasts::{is_news, owes_many_cards};
use crate::frames::fill::Filled;
use crate::frames::{Framing, Sent};
use crate::peer::schedule::turn::{Carries, Turn};
use crate::peer::{Class, Exchange, Key, Net};
use crate::wire::{Remark, Verdict};

/// An acknowledgment tells of nine frames, so no more than this many go without one.
pub(super) const AWAITED_MAX: usize = 7;
/// A caller sends a letter this short twice, as its loss would cost a whole turn.
const DOUBLED_BYTES_MAX: usize = 128;
/// A lost welcome costs a hello, which is over three times as long.
const WELCOME_COPIES: usize = 3;
/// The net key with its age.
const KEY_BYTES: usize = 20;
/// More than any letter takes.
const KEYS_MAX: usize = 48;
/// A verdict that so many ranges differ draws a probe for each.
const MANY_RANGES: u32 = 4;
/// More records are part of a backlog, whose losses must soon be known.
const NEWS_AT_LEISURE_MAX: usize = 16;
const MANY_ORDERS: usize = 8;
/// About what a letter takes.
const EVENTS_MAX: usize = 5;
/// A hello that is not for the caller is answered in a later turn, if that unit is there at all.
const HELLO_PERIODS_MAX: Time = 30 * SECOND;
/// Each station has its own list of who is present. This keeps news of that to a few hundredths of the air.
const PRESENCE_BYTES_PER_PERIOD: Time = 6;
const PRESENCE_REST_MAX: Time = 18 * SECOND;
/// Totals that go later than this after they fell due as news are a repeat.
const LAST_WORD_FOR: Time = 40 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Takes {
    Nothing,
    Presence,
    /// The net key, and our advert.
    Key,
    Urgent,
    /// The roster class, with its cards first.
    Roster,
    /// All but what a broadcast will take, or a spare link would only carry as a second copy.
    Own,
    All,
}

/// Whether another like it is sure to follow.
fn is_routine(sent: &Sent) -> bool {
    match sent {
        Sent::Key(_, key) => key.is_periodic() || matches!(key, Key::MaydayFix(_)),
        Sent::Receipts(..) => false,
        Sent::Readings(_) | Sent::Backfill(..) | Sent::Presence(..) => true,
    }
}

impl Net {
    /// The longest item that any letter is sure to take.
    pub(super) fn item_bytes(&self) -> usize {
        self.access.letter_bytes() - LETTER_OVERHEAD_BYTES_MAX
    }
}

impl Framing<'_> {
    /// What the answer to a frame is worth, given what it carries, and whether it went in enough copies to be fairly sure.
    pub(super) fn reply_to(&self, id: NodeId, carried: &[Sent], is_sure: bool) -> Reply {
        let Some(exchange) = &self.peers[&id].exchange else { return Reply::InTime };
        let is_all_clear = |serial| {
            let remark = exchange.outbox.remark(self.now, serial);
            matches!(remark, Some(Remark::Verdict(it)) if it.differs == 0) && self.peers[&id].has_given_all()
        };
        let is_awaited = exchange.resync.is_answering()
            || self.endpoint.session(id).is_some_and(|session| 2 * session.awaited() >= AWAITED_MAX);
        let has_yet_to_ask = exchange.resync.is_peer_filled().is_none()
            && self.incident.tree.tier(id) > self.incident.tree.tier(self.me);
        let is_about_to_compare =
            !self.peers[&id].has_given_all() && (has_yet_to_ask || !exchange.is_on_changing_net());
        let reply = |sent: &Sent| match *sent {
            Sent::Key(Class::Roster, Key::Remark(serial)) if is_all_clear(serial) => Reply::InTime,
            Sent::Key(Class::Roster, Key::Remark(_)) => Reply::Full,
            Sent::Key(_, Key::Advert) if is_about_to_compare => Reply::Full,
            Sent::Key(Class::Orders, _) | Sent::Readings(_) => Reply::Acknowledgment,
            _ if self.is_last_word(exchange, sent) => Reply::InTime,
            _ if is_routine(sent) => Reply::AtLeisure,
            Sent::Key(_, key) if !is_awaited && is_news(key) && carried.len() <= NEWS_AT_LEISURE_MAX => {
                Reply::AtLeisure
            }
            Sent::Key(_, key) if !is_awaited && (is_sure || is_news(key)) => Reply::InTime,
            _ => Reply::Acknowledgment,
        };
        carried.iter().map(reply).max().unwrap_or(Reply::AtLeisure)
    }

    /// Whether it is news that no other may follow, so that its loss must be known in time.
    pub(super) fn is_last_word(&self, exchange: &Exchange, sent: &Sent) -> bool {
        match sent {
            Sent::Key(_, Key::Summary(_)) => exchange.scheduler.repeat_at > Some(self.now - LAST_WORD_FOR),
            Sent::Key(_, Key::MaydayFix(_)) => true,
            _ => false,
        }
    }

    pub(super) fn add_handshakes(&mut self, sending: &mut Sending) {
        let Sending { net, grant, .. } = sending;
        let copies = if grant.slot == Slot::Burst { WELCOME_COPIES } else { 1 };
        while let Some(answer) = net.answers.pop_front_if(|it| it.bytes.len() <= grant.load.room_in_parts(it.to)) {
            answer.to.into_iter().for_each(|to| net.access.expect(to, Reply::Full));
            grant.load.add(answer, copies);
        }
        sending.peers.clone().into_iter().for_each(|id| self.add_hello(sending, id));
    }

    /// If one is due, and fits.
    pub(super) fn add_hello(&mut self, Sending { net, grant, dialled, .. }: &mut Sending, id: NodeId) {
        let is_due = self.is_hello_due(net, id) && !dialled.contains(&id);
        let hello = is_due.then(|| self.endpoint.dial(self.now, id)).flatten();
        let Some(bytes) = hello.map(|(hello, _)| hello.bytes) else { return };
        let fills_turn = net.access.make_room_for_hello(grant, id, bytes.len());
        if bytes.len() > grant.load.room_in_parts(Some(id)) {
            return;
        }
        grant.load.add(Letter { to: Some(id), bytes }, 1);
        if fills_turn {
            grant.load.make_room(0);
        }
        net.access.expect(id, Reply::Full);
        dialled.push(id);
        if let Some((due, sent)) = self.peers.get_mut(&id).and_then(|peer| peer.hello.as_mut()) {
            *sent = sent.saturating_add(1);
            // Most of those in parts are lost on one of their two hops.
            let period = if fills_turn { net.access.period() / 4 } else { net.access.period() };
            let wait = (2 * period * Time::from(1 + *sent / 6)).min(HELLO_PERIODS_MAX);
            *due = self.now + wait;
        }
    }

    /// Returns whether a letter was worth sending, and found room.
    pub(super) fn add_due_letter(&mut self, sending: &mut Sending, id: NodeId) -> bool {
        let owes_key = self.owes_net_key(sending, id);
        let Some((role, session)) = self.role(id).zip(self.endpoint.session(id)) else { return false };
        let Some(exchange) = &self.peers[&id].exchange else { return false };
        // A caller's acknowledgments prove the link, and take its news of who is present.
        let is_calling = sending.grant.slot == Slot::Burst;
        let wait = 3 * sending.net.access.period() + sending.net.access.rested(id, self.now);
        let presence_at = exchange.presence.due_at + if is_calling { wait } else { 0 };
        let has_presence = role.tells_presence && presence_at <= self.now;
        let must_go = self.letter_at(id) < self.now
            && ((owes_key && (session.awaited() == 0 || sending.net.access.has_answered(id)))
                || (!is_calling && (self.is_probe_due(id, false) || session.ack_due().is_some())));
        // Readings go down only after a detour or a lost disk. Such a letter would also take what a broadcast is about to.
        let has_readings = (self.has_fresh(id, Class::Readings)
            || (self.has_fresh(id, Class::Backfill) && self.letter_at(id) < self.now))
            && !(is_calling && Class::ALL.into_iter().any(|class| exchange.outbox.has_waiting(class)));
        let takes_all = has_readings || !(is_calling || self.is_held_in_reserve(sending.net, id)) || role.is_upstream;
        // An escort takes about one letter to a stray.
        let is_laden = sending.net.access.carrier_of(id).is_some()
            && (self.letter_at(id) == self.now || sending.net.access.is_mate_laden(id));
        if session.awaited() >= AWAITED_MAX || session.is_in_doubt() || is_laden {
            return false;
        }
        let has_records = match takes_all {
            // On a crowded net, old telemetry takes only what is left of a letter.
            true if sending.net.access.is_crowded() => {
                has_readings
                    || Class::ALL.into_iter().any(|class| class != Class::Backfill && self.has_fresh(id, class))
            }
            true => Class::ALL.into_iter().any(|class| self.has_fresh(id, class)),
            false => !self.own_keys(sending, id).is_empty(),
        };
        (must_go || has_records || has_presence)
            && self.add_letter(sending, id, if takes_all { Takes::All } else { Takes::Own }, must_go)
    }

    /// Only a net's children get broadcasts.
    pub(super) fn owes_net_key(&mut self, sending: &Sending, id: NodeId) -> bool {
        let tree = &self.incident.tree;
        sending.net.role != echelon_incident::Role::Child
            && tree.tier(id) > tree.tier(self.me)
            && self.endpoint.owes_net_key(self.now, id)
    }

    /// What waits for a station, and no broadcast will take.
    fn own_keys(&mut self, sending: &Sending, id: NodeId) -> Vec<(Class, Key)> {
        for class in [Class::Maydays, Class::Urgent, Class::Repair] {
            let outbox = self.peers.exchange_mut(id).map(|with| &mut with.outbox);
            if let Some(outbox) = outbox.filter(|outbox| outbox.waiting(class).next().is_none()) {
                (0..EVENTS_MAX).for_each(|_| _ = outbox.next_critical(class));
            }
        }
        let owes_key = self.owes_net_key(sending, id);
        let Some(own) = self.peers[&id].exchange.as_ref().map(|with| &with.outbox) else { return Vec::new() };
        let (listeners, is_reserve) = (self.listeners(sending), self.is_held_in_reserve(sending.net, id));
        // It would only go on to find, range by range, the cards that it is about to be sent. But its own card waits for the first
        // verdicts, and every other net waits for that.
        let has_backlog = owes_many_cards(own)
            || own.backlog(Class::Maydays).nth(KEYS_MAX).is_some()
            || own.waiting(Class::Orders).nth(MANY_ORDERS).is_some();
        let awaits_key = owes_many_cards(own) && !listeners.contains(&id) && sending.peers.len() > 2 && owes_key;
        let has_card = self.replica.cards().get(&id).is_some();
        let is_held = |verdict: Verdict| has_backlog && (has_card || verdict.differs.count_ones() >= MANY_RANGES);
        let is_gathering = sending.net.access.is_crowded() && listeners.len() > 1 && listeners.contains(&id);
        let is_own = |&(class, key): &(Class, Key)| match key {
            Key::Remark(serial) => !matches!(own.remark(self.now, serial), Some(Remark::Verdict(it)) if is_held(it)),
            Key::Card(device) if device != id && awaits_key => false,
            _ if is_reserve => !self.waits_in_reserve(sending.net, id, key),
            // Others will want the same by the next broadcast of news.
            Key::Summary(_) | Key::MaydayFix(_) if is_gathering && !sending.has_news => false,
            // It may change again before the station's next turn, and rides on the acknowledgment that goes with that.
            Key::Advert
                if is_gathering
                    && sending.net.access.has_waiting()
                    && self.peers[&id].is_attached()
                    && own.waiting(Class::Roster).all(|it| it == key || is_news(it)) =>
            {
                false
            }
            _ => !self.audience(sending, &listeners, class, key).contains(&id),
        };
        let keys = |class| own.waiting(class).take(KEYS_MAX).map(move |key| (class, key));
        Class::ALL.into_iter().flat_map(keys).filter(is_own).collect()
    }

    /// Whether its session seems to be gone, so that the air is better spent on the next one's handshake.
    pub(super) fn is_being_reopened(&self, sending: &Sending, id: NodeId) -> bool {
        let is_silent = |heard_at| sending.dialled.contains(&id) && self.now - heard_at > sending.net.access.period();
        self.endpoint.session(id).is_some_and(|session| session.is_in_doubt() || is_silent(session.heard_at()))
    }

    /// Returns whether one went.
    pub(super) fn add_letter(&mut self, sending: &mut Sending, id: NodeId, takes: Takes, goes_empty: bool) -> bool {
        self.try_letter(sending, id, takes, goes_empty, None).is_some()
    }

    pub(super) fn try_letter(
        &mut self,
        sending: &mut Sending,
        id: NodeId,
        takes: Takes,
        goes_empty: bool,
        copies: Option<usize>,
    ) -> Option<()> {
        let (now, role) = (self.now, self.role(id)?);
        let room =
            sending.grant.load.room(Some(id)).checked_sub(self.endpoint.letter_overhead_bytes(now, id)? + 1)? + 1;
        let is_calling = sending.grant.caller == self.me;
        let takes = match self.is_being_reopened(sending, id) {
            true if sending.dialled.contains(&id) => return None,
            // A bare letter shows whether the doubt is right.
            true => Takes::Nothing,
            false => takes,
        };
        let is_whole = matches!(takes, Takes::Own | Takes::All);
        let owes_key = (is_whole || takes == Takes::Key)
            && self.letter_at(id) < now
            && room > 2 * KEY_BYTES
            && self.owes_net_key(sending, id);
        let key_room = if owes_key { KEY_BYTES } else { 0 };
        let is_probe = owes_key || (!is_calling && self.is_probe_due(id, id == sending.grant.caller));
        let turn = |framing: &mut Self| {
            let mut own = if takes == Takes::Own { framing.own_keys(sending, id) } else { Vec::new() };
            let exchange = framing.peers.exchange_mut(id)?;
            let carries = match takes {
                // A station chooses its way up by it, and on a crowded net may long get no other letter.
                Takes::Presence | Takes::Key if exchange.outbox.is_waiting(Class::Roster, Key::Advert) => {
                    Carries::Keys(vec![(Class::Roster, Key::Advert)])
                }
                Takes::Nothing | Takes::Presence | Takes::Key => Carries::Nothing,
                Takes::Urgent => Carries::Urgent,
                Takes::Roster => {
                    let mut keys = Vec::from_iter(exchange.outbox.waiting(Class::Roster).take(KEYS_MAX));
                    keys.sort_by_key(|key| !matches!(key, Key::Advert | Key::Clearing(_) | Key::Card(_)));
                    Carries::Keys(keys.into_iter().map(|key| (Class::Roster, key)).collect())
                }
                Takes::Own => {
                    let lead = exchange.scheduler.shares.choose_lead(|class| own.iter().any(|&(of, _)| of == class));
                    let evacuations = exchange.held_up_evacuations(framing.replica);
                    let leads = |key| matches!(key, Key::Command(id, _) if Some(&id) <= evacuations.get(&id.stream));
                    own.sort_by_key(|&(class, key)| (key != Key::Advert, !leads(key), Some(class) != lead));
                    Carries::Keys(own)
                }
                Takes::All => {
                    let due = Class::ALL.map(|class| exchange.has_fresh(class, role.is_upstream));
                    Carries::All(exchange.scheduler.shares.choose_lead(|class| due[class as usize]))
                }
            };
            // A station that has missed its turn may have missed the last report with the call.
            let has_missed = sending.net.access.is_crowded() && matches!(sending.net.access.misses(id), Some(1 | 2));
            let is_rested = has_missed || exchange.on_net.as_ref().is_none_or(|on_net| on_net.presence_at <= now);
            // A device has little use for who is present until it knows who they are, unless that takes long.
            let lacks_roster = exchange.interest.is_device()
                && owes_many_cards(&exchange.outbox)
                && !exchange.interest.has_long_roster(framing.replica);
            let may_ride = is_whole || (takes == Takes::Presence && (has_missed || exchange.presence.due_at <= now));
            let has_presence = may_ride && role.tells_presence && is_rested && !lacks_roster;
            Some(Turn {
                carries,
                has_presence,
                is_probe,
                is_bulk: true,
                fill_bytes: Some(room - key_room),
                ..Turn::default()
            })
        };
        // The first try may only have cut a long record into pieces.
        let (first, item_bytes) = (turn(self)?, sending.net.item_bytes());
        let Filled { mut payload, ask, token } = self.compose(id, first, item_bytes).or_else(|| {
            let second = Turn { goes_empty, ..turn(self)? };
            self.compose(id, second, item_bytes)
        })?;
        if takes == Takes::Own {
            self.peers.exchange_mut(id)?.add_riding_verdicts(&token, &mut payload, room - key_room);
        }
        let report_bytes =
            |sent: &Sent| if let Sent::Presence(_, report) = sent { postcard::to_stdvec(report).ok() } else { None };
        if let Some(report) = token.iter().find_map(report_bytes).filter(|_| !role.is_upstream) {
            // A unit stops vouching for what it has not been told lately.
            let most = PRESENCE_REST_MAX / if self.incident.tree.is_unit(id) { 4 } else { 1 };
            // It then rides on each routine turn's acknowledgment, however far apart those are.
            let most = if sending.net.access.has_waiting() { most } else { most * 2 / 3 };
            let rest = sending.net.access.period() * report.len() as Time / PRESENCE_BYTES_PER_PERIOD;
            self.peers.exchange_mut(id)?.on_net.get_or_insert_default().presence_at = now + rest.min(most);
        }
        // Such a station has mostly missed a broadcast, and has no time to wait for another routine turn.
        let has_last_word = |with: &Exchange| token.iter().any(|sent| self.is_last_word(with, sent));
        let is_late = sending.net.access.is_crowded() && self.peers[&id].exchange.as_deref().is_some_and(has_last_word);
        if ask > Ask::Never {
            let reply = self.reply_to(id, &token, payload.len() <= DOUBLED_BYTES_MAX / 2);
            sending.net.access.expect(id, if owes_key || is_late { reply.max(Reply::Acknowledgment) } else { reply });
        }
        let is_routine = token.iter().all(is_routine);
        let ask = if is_routine { ask.min(Ask::Later) } else { ask };
        let has_backfill = token.iter().any(|sent| matches!(sent, Sent::Backfill(..)));
        sending.routine_bytes += if is_routine && !has_backfill { payload.len() } else { 0 };
        // Little else can happen in a new session until its adverts have crossed.
        let is_opening = !self.peers[&id].is_attached() && token.contains(&Sent::Key(Class::Roster, Key::Advert));

        let is_evacuating = token.iter().any(|sent| sent.class() == Some(Class::Orders)) && self.owes_evacuation(&[id]);
        // Its loss would put off the end of a comparison by a whole turn.
        let is_last = self.peers[&id].exchange.as_ref().is_some_and(|with| {
            with.awaits_word() && !Class::ALL[..=Class::Roster as usize].iter().any(|&it| with.outbox.has_waiting(it))
        });
        let bytes = self.endpoint.seal_letter(now, id, (&payload, ask, token), key_room)?;
        let is_doubled = is_calling
            && (is_opening || is_last || is_late || is_evacuating || owes_key || bytes.len() <= DOUBLED_BYTES_MAX);
        sending.told_twice.extend((is_doubled || copies.is_some()).then_some(id));
        sending.grant.load.add(Letter { to: Some(id), bytes }, copies.unwrap_or(1 + usize::from(is_doubled)));
        if is_whole || owes_key || !payload.is_empty() {
            self.peers.exchange_mut(id)?.on_net.get_or_insert_default().letter_at = now;
        }
        Some(())
    }
}
