//! The two questions that a radio's scheduler asks of the node: whether it wants to send to a peer, and what.

use std::sync::Arc;

use echelon_crdt::{Action, Entry, EventId, IdSet, IssuedAt, MILLISECOND, Receipts, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::{Ask, Grant};

use super::Framing;
use super::Sent;
use super::compose::Composer;
use super::records::Records;
use crate::peer::schedule::overtaking::evacuating_issuers;
use crate::peer::schedule::turn::{Carries, Role, Turn};
use crate::peer::{Class, Exchange, Key, Part, Peer, digest_of_open_maydays};
use crate::presence::Audience;
use crate::replica::Replica;
use crate::wire::Item;

/// Readings gather for this long, as a frame's overhead is five times a reading.
const DEVICE_READINGS_PERIOD: Time = 700 * MILLISECOND;
const UNIT_READINGS_PERIOD: Time = 300 * MILLISECOND;

/// After this, a second more makes little difference to a notice.
const NOTICE_AWAITED_FOR: Time = 10 * SECOND;
/// After this, a mayday that has yet to cross is part of a backlog.
const MAYDAY_NEW_FOR: Time = 5 * SECOND;
const UNMARKING_PERIOD: Time = 300 * MILLISECOND;

impl Exchange {
    /// Whether the lower end of the link has yet to be level with the upper.
    pub fn is_catching_up(&self, is_upstream: bool) -> bool {
        if is_upstream { !self.resync.is_current() } else { self.resync.is_answering() || self.awaits_word() }
    }

    /// A link that is behind on critical events counts only a caller's first. Copies of all the later ones would keep it behind.
    fn owes_new_mayday(&self, replica: &Replica, now: Time) -> bool {
        let counts =
            |id: &EventId| !self.is_behind_on_criticals() || replica.maydays.open_of(id.device()).next() == Some(*id);
        let called_at = |key: Key| replica.maydays.open().get(&key.event().filter(counts)?)?.at;
        self.outbox.has_any(Class::Maydays, |key| called_at(key).is_some_and(|at| now - at < MAYDAY_NEW_FOR))
    }

    /// Whether the peer sends up through us, and has yet to say that we have all that it holds.
    pub fn awaits_word(&self) -> bool {
        self.advert().and_then(|advert| advert.attachment.as_ref()).is_some_and(|side| !side.has_given_all)
    }

    /// A verdict vouches for its records, so it waits for their acknowledgment. On a frame that has all the rest of them, it need not.
    pub(super) fn add_riding_verdicts(&self, sent: &[Sent], payload: &mut Vec<u8>, room_bytes: usize) {
        let carries = |key: Key, sent: &Sent| match *sent {
            Sent::Key(_, carried) => carried == key,
            Sent::Receipts(_, id, rung, ref devices) if key == Key::Receipts(id, rung) => {
                self.outbox.owed_receipts(id, rung).is_some_and(|owed| owed.minus(devices).is_empty())
            }
            _ => false,
        };
        let will_have = |key| {
            !self.is_pending(key) || (!self.outbox.is_in_pieces(key) && sent.iter().any(|sent| carries(key, sent)))
        };
        for verdict in self.resync.verdicts_if(will_have) {
            let bytes = postcard::to_stdvec(&Item::Verdict(verdict)).expect("an item serialises");
            if payload.len() + bytes.len() <= room_bytes {
                payload.extend(bytes);
            }
        }
    }

    /// No one waits for a header until an order follows it, nor for a unit's copy of an old order, unless it is
    /// more than a notice and someone on its side lacks it. Nor may copies of a new notice hold up a unit that is catching up.
    fn is_order_awaited(&self, replica: &Replica, now: Time) -> bool {
        let is_behind = self.is_catching_up(false);
        let is_notice = |entry: &Entry| entry.standing().is_some_and(|body| body.action == Action::Notice);
        if self.interest.is_device() {
            return self.outbox.has_any(Class::Orders, |key| !matches!(key, Key::Command(_, Part::Header)));
        }
        self.outbox.pressing_orders().any(|key| match key {
            Key::Command(_, Part::Header) => false,
            Key::Command(id, Part::Body)
                if let Some(entry) = replica.commands().get(&id)
                    && (entry.issued.time() < now - NOTICE_AWAITED_FOR || (is_behind && is_notice(entry))) =>
            {
                let is_lacked = || {
                    let target = entry.header.target;
                    let targets = if replica.tree().is_unit(target) {
                        replica.members_of_targets(entry)
                    } else {
                        IdSet::of(target.0)
                    };
                    let mut here = self.interest.served().map(|served| served.intersection(&targets));
                    let applied = replica.receipts.get(&id).and_then(|receipts| receipts.rung(Receipts::APPLIED));
                    applied.is_none_or(|applied| here.any(|here| !here.minus(applied).is_empty()))
                };
                entry.standing().is_some_and(|body| body.action != Action::Notice && is_lacked())
            }
            _ => true,
        })
    }

    /// Sets aside what no unit will ever wait for: headers, and notices that are old however closely they come to be dated.
    pub(super) fn sift_orders(&mut self, replica: &Replica, now: Time) {
        let is_old_notice = |entry: &Entry| {
            entry.body.as_ref().is_some_and(|body| body.action == Action::Notice)
                && entry.issued.time() + IssuedAt::ERROR_MAX < now - NOTICE_AWAITED_FOR
        };
        self.outbox.sift_orders(|key| match key {
            Key::Command(_, Part::Header) => false,
            Key::Command(id, Part::Body) => !replica.commands().get(&id).is_some_and(is_old_notice),
            _ => true,
        });
    }
}

/// A frame that is ready to be sealed. Its records count as on their way, so it must be.
pub(super) struct Filled {
    pub payload: Vec<u8>,
    pub ask: Ask,
    pub token: Arc<Vec<Sent>>,
}

impl<'a> Framing<'a> {
    /// What is to go to a peer now, as far as the grant allows. If nothing, the error says when to ask again.
    pub(super) fn wants(&mut self, id: NodeId, grant: Grant) -> Result<Turn, Option<Time>> {
        let role = self.role(id).ok_or(None)?;
        self.drop_lapsed_offers(id);
        let (session, exchange) = self.endpoint.session(id).zip(self.peers.exchange_mut(id)).ok_or(None)?;
        Turn::take(self.now, role, exchange, session, grant)
    }

    /// What was offered to a spare link goes only while it is fresh.
    pub(super) fn drop_lapsed_offers(&mut self, id: NodeId) {
        let Some(Peer { is_upstream, exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        if exchange.spare_until.take_if(|until| *until <= self.now).is_some() && !*is_upstream {
            exchange.outbox.drop_records();
        }
    }

    fn records(&self, is_upstream: bool, room_bytes: usize) -> Records<'a> {
        let (replica, replicator, saver, now) = (self.replica, self.replicator, self.saver, self.now);
        let (recent, custody, hearsay) =
            (replicator.telemetry.recent(), replicator.custody(), replicator.orders.hearsay());
        Records { replica, recent, custody, saver, hearsay, now, is_upstream, room_bytes }
    }

    /// How long a key's item for this peer is.
    pub(super) fn item_bytes(&self, id: NodeId, key: Key) -> usize {
        let Some(Peer { is_upstream, exchange: Some(exchange), .. }) = self.peers.get(&id) else { return 0 };
        let item = self.records(*is_upstream, 0).read(exchange, key).ok().flatten();
        item.map_or(0, |item| postcard::to_stdvec(&item).expect("an item serialises").len())
    }

    /// A store that can't be read may have a mayday that has yet to leave.
    pub(super) fn holds_back_from(&self, id: NodeId) -> bool {
        self.saver.unread.is_some() || self.peers.holds_back_from(id, self.replica, self.me, self.now)
    }

    /// A neighbour that hears a device after a move must learn of the move from that same frame, as no other may follow.
    pub(super) fn untold_crew(&self, id: NodeId) -> Option<Item> {
        let (exchange, session) = (self.peers.get(&id)?.exchange.as_ref()?, self.endpoint.session(id)?);
        let (version, advert) = &exchange.ours;
        (session.confirmed_at() <= exchange.moved_at?).then_some(Item::Crew { version: *version, crew: advert.crew? })
    }

    /// The peer's lists stay partial until a frame says that no maydays are held back any more, so that waits for no ride.
    fn vigilance(&self, id: NodeId, peer: &Peer) -> Option<(Time, Time)> {
        let session = self.endpoint.session(id)?;
        let is_marked = |with: &Exchange| with.on_net.is_none() && with.scheduler.marked_at >= session.confirmed_at();
        if peer.is_alive && peer.exchange.as_deref().is_some_and(is_marked) && !self.holds_back_from(id) {
            return Some((0, UNMARKING_PERIOD));
        }
        peer.vigilance(self.now - session.heard_at())
    }

    pub(super) fn role(&self, id: NodeId) -> Option<Role> {
        let (now, is_device) = (self.now, self.is_device);
        // A link that is only watched takes no maydays, so it gets no news of presence that could overtake them.
        let tells_watched = self.peers.get(&id)?.is_watched
            && !self
                .peers
                .live_upstreams()
                .any(|(up, _)| up != id && self.peers.holds_back_from(up, self.replica, self.me, now));
        let peer = self.peers.get(&id).filter(|_| self.endpoint.session(id).is_some())?;
        Some(Role {
            is_upstream: peer.is_upstream,
            is_in_tree: peer.is_upstream || peer.is_attached() || (peer.advert().is_none() && !peer.is_dialled),
            tells_presence: !is_device && (peer.is_upstream || peer.is_attached() || tells_watched),
            is_alive: peer.is_alive,
            vigilance: self.vigilance(id, peer),
            // Three are back to back on a short link. A device's battery counts for more, and its frames are short.
            copies: if is_device { 2 } else { 3 },
            is_order_awaited: peer.exchange.as_ref().is_some_and(|with| with.is_order_awaited(self.replica, now)),
            is_evacuating: peer
                .exchange
                .as_ref()
                .is_some_and(|with| !evacuating_issuers(self.replica, &with.outbox).is_empty()),
            has_new_mayday: peer.exchange.as_ref().is_some_and(|with| with.owes_new_mayday(self.replica, now)),
            readings_period: if is_device { DEVICE_READINGS_PERIOD } else { UNIT_READINGS_PERIOD },
        })
    }

    /// Fills a frame of at most `room_bytes` from the present state. `None` if what was due is no longer worth sending.
    pub(super) fn compose(&mut self, id: NodeId, turn: Turn, room_bytes: usize) -> Option<Filled> {
        let now = self.now;
        let holds_back = self.holds_back_from(id);
        // A frame that only fills a gap may have no room for the digest. A store that can't be read may have more maydays.
        let has_digest = holds_back && self.is_device && turn.fill_bytes.is_none() && self.saver.unread.is_none();
        let digest = has_digest.then(|| digest_of_open_maydays(self.replica, self.me)).flatten();
        let marks = holds_back
            .then(|| digest.map_or(Item::HeldBack, Item::HeldBackUnless))
            .into_iter()
            .chain(self.untold_crew(id));
        let mark = Vec::from_iter(marks.flat_map(|item| postcard::to_stdvec(&item).expect("an item serialises")));
        turn.fill_bytes.is_none_or(|bytes| mark.len() <= bytes).then_some(())?;
        let records = self.records(self.peers.get(&id)?.is_upstream, room_bytes - mark.len());
        let (peer, number) = (self.peers.get_mut(&id)?, self.endpoint.session(id)?.next_number());
        let (leads_up, is_alive) = (!peer.is_attached(), peer.is_alive);
        let exchange = peer.exchange.as_deref_mut()?;
        if holds_back {
            exchange.scheduler.marked_at = now;
        }
        let audience = if leads_up { Audience::Above } else { Audience::Below };
        let report =
            turn.has_presence.then(|| self.presence.report(self.replica, now, exchange, audience, turn.is_lossy));
        let mut composer = Composer::new(records, exchange, number, turn.may_repeat);
        turn.fill_bytes.into_iter().for_each(|bytes| composer.fix_capacity(bytes - mark.len()));
        report.flatten().into_iter().for_each(|report| composer.add_presence(report));
        // Frames of given keys may be for a broadcast.
        let verdict_room =
            if matches!(turn.carries, Carries::Keys(_)) { 0 } else { turn.fill_bytes.unwrap_or(room_bytes) };
        match turn.carries {
            Carries::Nothing => {}
            Carries::Keys(keys) => _ = composer.add_until_cut(keys),
            Carries::Urgent => composer.add_urgent(),
            Carries::All(lead) => composer.add_all(lead),
            Carries::Deadlines => composer.add_by_deadline(),
            Carries::Probe => composer.probe(is_alive),
            Carries::Records(lead) => composer.fill(lead, &turn),
        }
        let (mut payload, ask, token) = composer.finish(turn.is_bulk);
        self.counters.items_too_long += u64::from(exchange.outbox.take_too_long());
        if payload.is_empty() && !turn.goes_empty {
            return None;
        }
        payload.splice(..0, mark);
        exchange.add_riding_verdicts(&token, &mut payload, verdict_room);
        let ask = if turn.is_probe { Ask::Now } else { ask };
        let carried = |class: Class| token.iter().any(|sent| sent.class() == Some(class));
        exchange.scheduler.sent(now, ask, Class::ALL.map(carried));
        // Copies share one list, so a run of losses takes no more memory.
        let token = exchange.last_sent.upgrade().filter(|last| **last == token).unwrap_or_else(|| Arc::new(token));
        exchange.last_sent = Arc::downgrade(&token);
        Some(Filled { payload, ask, token })
    }
}
