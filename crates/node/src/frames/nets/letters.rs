//! What goes to one neighbour on a net.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::{Ask, LETTER_OVERHEAD_BYTES_MAX};
use echelon_turns::{Letter, Need, Reply};

use super::Sending;
use super::broadcasts::{KEYS_MAX, is_shareable, owes_many_cards};
use crate::frames::fill::Filled;
use crate::frames::turn::{Carries, Turn};
use crate::frames::{Framing, Sent};
use crate::peer::{Class, Key, Net};
use crate::wire::Message;

/// An acknowledgment tells of nine frames, so no more than this many go without one.
pub(super) const AWAITED_MAX: usize = 7;
/// A caller sends a letter this short twice, as its loss would cost a whole turn.
const DOUBLED_BYTES_MAX: usize = 60;
/// Less room than this is not worth another letter.
const ROOM_BYTES_MIN: usize = 24;
/// A hello that is not for the caller is answered in a later turn, if that unit is there at all.
const HELLO_PERIODS_MAX: Time = 30 * SECOND;
/// Each station has its own list of who is present. This keeps news of that to a tenth of the air while a division starts.
const PRESENCE_BYTES_PER_PERIOD: Time = 16;
const PRESENCE_REST_MAX: Time = 15 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Takes {
    Nothing,
    Urgent,
    /// All but what a broadcast could take.
    Own,
    All,
}

/// What the answer to a frame is worth, given what it carries.
pub(super) fn reply_to(carried: &[Sent]) -> Reply {
    let reply = |sent: &Sent| match sent {
        Sent::Key(_, Key::Advert | Key::Message(_)) => Reply::Full,
        Sent::Key(_, Key::Summary(_) | Key::MaydayFix(_)) | Sent::Presence(..) => Reply::InTime,
        _ => Reply::Acknowledgment,
    };
    carried.iter().map(reply).max().unwrap_or(Reply::InTime)
}

impl Net {
    /// The longest item that any letter is sure to take.
    pub(super) fn item_bytes(&self) -> usize {
        self.access.letter_bytes() - LETTER_OVERHEAD_BYTES_MAX
    }
}

impl Framing<'_> {
    pub(super) fn add_handshakes(&mut self, Sending { net, grant, peers, .. }: &mut Sending) {
        let copies = if grant.size.is_none() { 2 } else { 1 };
        while let Some(answer) = net.answers.pop_front_if(|it| it.bytes.len() <= grant.load.room_in_parts(it.to)) {
            answer.to.into_iter().for_each(|to| net.access.expect(to, Reply::Full));
            grant.load.add(answer, copies);
        }
        for &id in peers.iter() {
            let hello = self.is_hello_due(net, id).then(|| self.endpoint.dial(self.now, id)).flatten();
            let fits = |bytes: &Vec<u8>| bytes.len() <= grant.load.room_in_parts(Some(id));
            let Some(bytes) = hello.map(|(hello, _)| hello.bytes).filter(fits) else { continue };
            grant.load.add(Letter { to: Some(id), bytes }, 1);
            net.access.expect(id, Reply::Full);
            if let Some((due, sent)) = self.peers.get_mut(&id).and_then(|peer| peer.hello.as_mut()) {
                *sent = sent.saturating_add(1);
                let wait = (2 * net.access.period() * Time::from(1 + *sent / 6)).min(HELLO_PERIODS_MAX);
                *due = self.now + wait;
            }
        }
    }

    /// Returns whether a letter was worth sending, and found room.
    pub(super) fn add_due_letter(&mut self, sending: &mut Sending, id: NodeId, takes: Takes) -> bool {
        let owes_key = self.owes_net_key(sending, id);
        let Some((role, session)) = self.role(id).zip(self.endpoint.session(id)) else { return false };
        let Some(exchange) = &self.peers[&id].exchange else { return false };
        let is_reserve = self.is_held_in_reserve(sending.net, id);
        let has_records = self.need_of_peer(sending.net, id, false) > Need::None
            || (!is_reserve && Class::ALL.into_iter().any(|class| exchange.has_fresh(class, role.is_upstream)))
            || (role.tells_presence && exchange.presence.due_at <= self.now);
        let must_go = self.letter_at(id) < self.now
            && (self.is_probe_due(id, false)
                || (owes_key && session.awaited() == 0)
                || (sending.grant.size.is_some() && session.ack_due().is_some()));
        let has_room = sending.grant.load.room(Some(id)) >= LETTER_OVERHEAD_BYTES_MAX + ROOM_BYTES_MIN;
        (must_go || has_records)
            && has_room
            && session.awaited() < AWAITED_MAX
            && self.add_letter(sending, id, takes, must_go)
    }

    /// Only a net's children get broadcasts.
    fn owes_net_key(&mut self, sending: &Sending, id: NodeId) -> bool {
        let tree = &self.incident.tree;
        sending.net.role != echelon_incident::Role::Child
            && tree.tier(id) > tree.tier(self.me)
            && self.endpoint.owes_net_key(self.now, id)
    }

    /// What waits for a station, and no broadcast will take.
    fn own_keys(&self, sending: &Sending, id: NodeId) -> Vec<(Class, Key)> {
        let outbox = |id: &NodeId| Some(&self.peers[id].exchange.as_ref()?.outbox);
        let Some(own) = outbox(&id) else { return Vec::new() };
        let shares = |&&other: &&NodeId| other != id && self.can_share(sending, id) && self.can_share(sending, other);
        let others: Vec<_> = sending.peers.iter().filter(shares).filter_map(outbox).collect();
        // It would only go on to find, range by range, the cards that it is about to be sent. But its own card waits for the first
        // verdicts, and every other net waits for that.
        let holds_verdicts = self.replica.cards().get(&id).is_some() && owes_many_cards(own);
        let is_own = |&(class, key): &(Class, Key)| match key {
            Key::Message(serial) => {
                !(holds_verdicts && matches!(own.message(self.now, serial), Some(Message::Verdict(_))))
            }
            _ => !is_shareable(key) || !others.iter().any(|other| other.is_waiting(class, key)),
        };
        let keys = |class| own.waiting(class).take(KEYS_MAX).map(move |key| (class, key));
        Class::ALL.into_iter().flat_map(keys).filter(is_own).collect()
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
        let is_whole = matches!(takes, Takes::Own | Takes::All);
        let owes_key = is_whole && self.owes_net_key(sending, id);
        let is_probe = owes_key || (takes != Takes::Nothing && self.is_probe_due(id, id == sending.grant.caller));
        let turn = |framing: &mut Self| {
            let own = if takes == Takes::Own { framing.own_keys(sending, id) } else { Vec::new() };
            let exchange = framing.peers.exchange_mut(id)?;
            let carries = match takes {
                Takes::Nothing => Carries::Nothing,
                Takes::Urgent => Carries::Urgent,
                Takes::Own => Carries::Keys(own),
                Takes::All => {
                    let due = Class::ALL.map(|class| exchange.has_fresh(class, role.is_upstream));
                    Carries::All(exchange.scheduler.shares.choose_lead(|class| due[class as usize]))
                }
            };
            let is_rested = exchange.on_net.as_ref().is_none_or(|on_net| on_net.presence_at <= now);
            // A device has little use for who is present until it knows who they are.
            let lacks_roster = exchange.interest.is_device() && owes_many_cards(&exchange.outbox);
            let has_presence = is_whole && role.tells_presence && is_rested && !lacks_roster;
            Some(Turn { carries, has_presence, is_probe, is_bulk: true, fill_bytes: Some(room), ..Turn::default() })
        };
        // The first try may only have cut a long record into pieces.
        let (first, item_bytes) = (turn(self)?, sending.net.item_bytes());
        let Filled { payload, ask, token } = self.compose(id, first, item_bytes).or_else(|| {
            let second = Turn { goes_empty, ..turn(self)? };
            self.compose(id, second, item_bytes)
        })?;
        let report_bytes =
            |sent: &Sent| if let Sent::Presence(_, report) = sent { postcard::to_stdvec(report).ok() } else { None };
        if let Some(report) = token.iter().find_map(report_bytes).filter(|_| !role.is_upstream) {
            // A unit stops vouching for what it has not been told lately.
            let most = PRESENCE_REST_MAX / if self.incident.tree.is_unit(id) { 4 } else { 1 };
            let rest = sending.net.access.period() * report.len() as Time / PRESENCE_BYTES_PER_PERIOD;
            self.peers.exchange_mut(id)?.on_net.get_or_insert_default().presence_at = now + rest.min(most);
        }
        if ask > Ask::Never {
            sending
                .net
                .access
                .expect(id, reply_to(&token).max(if owes_key { Reply::Acknowledgment } else { Reply::InTime }));
        }
        let key_room = if owes_key { room.saturating_sub(payload.len()) } else { 0 };
        let had_ack_due = self.endpoint.session(id)?.ack_due().is_some();
        let bytes = self.endpoint.seal_letter(now, id, (&payload, ask, token), key_room)?;
        let is_doubled = sending.grant.size.is_none() && bytes.len() <= DOUBLED_BYTES_MAX;
        sending.acknowledged_once.extend((had_ack_due && !is_doubled && copies.is_none()).then_some(id));
        sending.grant.load.add(Letter { to: Some(id), bytes }, copies.unwrap_or(1 + usize::from(is_doubled)));
        if takes != Takes::Nothing {
            self.peers.exchange_mut(id)?.on_net.get_or_insert_default().letter_at = now;
        }
        Some(())
    }
}
