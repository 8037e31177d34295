//! What is urgent and on its way up stays in this node's custody after the next hop has acknowledged it, as that hop may
//! die with it. Until it is released it goes to every new upstream, and by a second way while the way up is in doubt.
//!
//! The second way is the standby link, or for a division with no deputy the ring. The way up is in doubt when it has fallen silent.
//! For receipts it is so sooner: when their acknowledgment is overdue, or when it has not brought their evacuation. They then go back
//! by the link that did.
//!
//! A mayday is released by `ic`'s confirmation, which comes back the way that the mayday went. Receipts, clearings and
//! other critical events are too many to confirm. They are released once the upstream has outlived them by long enough to
//! have passed them on.
//!
//! Custody is bounded. A larger backlog waits for the next upstream, which inherits the events and cards that the last
//! left undelivered.

mod crew_proofs;

use std::collections::BTreeMap;
use std::ops::Range;

use echelon_crdt::{CommandId, Entry, EventId, IdSet, Join, MILLISECOND, Receipts, SECOND, Sample, Time};
use echelon_incident::NodeId;

use self::crew_proofs::owe_without_cards;
use super::Replicating;
use super::spread::FRESH_FOR;
use crate::change::Change;
use crate::peer::{Class, Key, Outbox, Peer, Source, share_net};
use crate::period::Timer;
use crate::replica::Replica;

/// How long the way up has been overdue. Past the end, a detour has been taken if there is one.
const WHILE_OVERDUE: Range<Timer> = Timer::new(500 * MILLISECOND, 4)..Timer::new(30 * SECOND, 16);
/// For receipts, this is overdue enough. With no wait, a calm day's roll calls took a third more of the teams' air, and were no sooner.
const DOUBTED_AFTER: Time = 200 * MILLISECOND;
/// Nearly every confirmation comes within this. A relay that answers may still be unable to pass a mayday on.
const CONFIRMED_WITHIN: Timer = Timer::new(1_500 * MILLISECOND, 3);
/// A question that is asked while the last copy of the same mayday is on its way counts as delivered with it, and is never answered.
const ASKED_AGAIN_AFTER: Timer = Timer::new(8 * SECOND, 5);
/// By then a relay has passed a record on, or has tried its own standby link.
const PASSED_ON_WITHIN: Timer = Timer::new(2 * SECOND, 3);
/// New maydays and receipts can't wait for the next tick.
const REVIEW_PERIOD: Time = 100 * MILLISECOND;
/// More is a backlog, which can wait for a detour.
const HELD_MAX: usize = 256;
const HELD_OF_DEVICE_MAX: usize = 16;
/// The most evacuations whose ways are remembered.
const WAYS_MAX: usize = 16;

#[derive(Default)]
pub struct Custody {
    /// A map takes room for eleven at once, and there is mostly one.
    held: BTreeMap<Key, Box<Held>>,
    /// The evacuations that only a spare link has brought, each with that neighbour and when.
    ways: Vec<(CommandId, NodeId, Time)>,
    review_at: Option<Time>,
    asked_again_at: Option<Time>,
}

#[derive(Default)]
struct Held {
    /// When it last set out for an upstream.
    since: Time,
    /// When an upstream was first seen to have acknowledged it.
    acknowledged_at: Option<Time>,
    /// Whether it has gone by a second way.
    is_diverted: bool,
    /// The devices whose receipts these are, or the neighbours that wait for a mayday's confirmation.
    nodes: IdSet,
    /// A critical event, so that passing it on needs no read from the disk.
    event: Option<Box<Sample>>,
}

fn is_of_crews(key: Key) -> bool {
    matches!(key, Key::Receipts(_, rung) if Receipts::is_of_crews(rung))
}

impl Held {
    fn set_out(&mut self, now: Time) {
        (self.since, self.acknowledged_at, self.is_diverted) = (now, None, false);
    }

    /// `side` leaves out the receipts of all others.
    fn queue(&self, replica: &Replica, key: Key, side: Option<&IdSet>, outbox: &mut Outbox, class_of_events: Class) {
        let nodes = || side.map_or_else(|| self.nodes.clone(), |side| self.nodes.intersection(side));
        match key {
            Key::Receipts(id, rung) if Receipts::is_of_crews(rung) => {
                owe_without_cards(replica, outbox, id, rung, &nodes())
            }
            Key::Receipts(id, rung) => outbox.owe_receipts(Class::Urgent, id, rung, &nodes()),
            _ if outbox.is_pending(key) => {}
            Key::Mayday(id) => outbox.owe_mayday(id),
            Key::Critical(id) => outbox.owe_events(class_of_events, id.track, &IdSet::of(id.number)),
            _ => outbox.mark(Class::Urgent, key),
        }
    }
}

impl Custody {
    pub fn due(&self) -> Option<Time> {
        self.review_at
    }

    pub fn awaits_confirmation(&self, id: EventId) -> bool {
        self.held.contains_key(&Key::Mayday(id))
    }

    pub fn maydays(&self) -> impl Iterator<Item = EventId> {
        self.held.keys().filter_map(|key| if let Key::Mayday(id) = key { Some(*id) } else { None })
    }

    pub fn event(&self, id: EventId) -> Option<&Sample> {
        self.held.get(&Key::Critical(id))?.event.as_deref()
    }

    fn way_of(&self, now: Time, key: Key) -> Option<NodeId> {
        let Key::Receipts(id, _) = key else { return None };
        self.ways.iter().find(|way| way.0 == id && now - way.2 >= DOUBTED_AFTER).map(|way| way.1)
    }

    /// `None` if there is no room for it.
    fn take(&mut self, now: Time, key: Key) -> Option<&mut Held> {
        let of_device = |kind: fn(EventId) -> Key, id: EventId| {
            let (first, last) = EventId::all_of(id.device()).into_inner();
            self.held.range(kind(first)..=kind(last)).count()
        };
        let has_room = match key {
            _ if self.held.len() >= HELD_MAX => false,
            Key::Mayday(id) => of_device(Key::Mayday, id) < HELD_OF_DEVICE_MAX,
            Key::Critical(id) => of_device(Key::Critical, id) < HELD_OF_DEVICE_MAX,
            Key::Clearing(id) => of_device(Key::Clearing, id) < HELD_OF_DEVICE_MAX,
            // The receipts of a backlog must leave room for maydays.
            Key::Receipts(..) => self.held.len() < HELD_MAX / 2,
            _ => true,
        };
        if !has_room && !self.held.contains_key(&key) {
            return None;
        }
        if matches!(key, Key::Mayday(_)) {
            self.review_at.get_or_insert(now + REVIEW_PERIOD);
        }
        let held = self.held.entry(key).or_default();
        held.set_out(now);
        Some(held)
    }
}

impl Replicating<'_> {
    /// Whether this node is a post and the present root, so that all that goes up ends here.
    pub(super) fn is_acting_post(&self) -> bool {
        self.incident.tree.is_post(self.me) && self.peers.live_upstreams().next().is_none()
    }

    /// Takes a record that has been queued for the upstream, unless it came from above or ends here.
    fn take_custody(&mut self, key: Key, source: Source) -> Option<&mut Held> {
        let goes_up = !self.is_acting_post() && !self.is_from_above(source);
        goes_up.then(|| self.state.custody.take(self.now, key))?
    }

    /// A mayday or a clearing.
    pub(super) fn guard(&mut self, key: Key, source: Source) {
        self.take_custody(key, source);
    }

    pub(super) fn guard_critical(&mut self, id: EventId, event: Sample, source: Source) {
        if let Some(held) = self.take_custody(Key::Critical(id), source) {
            held.event = Some(Box::new(event));
        }
    }

    pub(super) fn guard_receipts(&mut self, id: CommandId, rung: u8, devices: &IdSet, source: Source) {
        let (key, is_prompt) = (Key::Receipts(id, rung), self.is_prompt());
        if is_of_crews(key) && !is_prompt {
            return;
        }
        let custody = &self.state.custody;
        let is_in_doubt =
            custody.way_of(self.now, key).is_some() || custody.held.get(&key).is_some_and(|held| held.is_diverted);
        let Some(held) = self.take_custody(key, source) else { return };
        held.nodes.join(devices);
        if is_prompt {
            let (at, review_at) =
                (self.now + if is_in_doubt { 0 } else { REVIEW_PERIOD }, &mut self.state.custody.review_at);
            *review_at = Some(review_at.map_or(at, |other| other.min(at)));
        }
    }

    /// Whether receipts take a second way before the first is silent. A device's always take two, and a net has no air to spare.
    fn is_prompt(&self) -> bool {
        !self.is_device && self.replica.parent().is_some_and(|parent| !share_net(self.incident, self.me, parent))
    }

    /// For each copy of a command that comes, with what was held of it `before`.
    pub(super) fn note_way_of(&mut self, id: CommandId, entry: &Entry, before: Option<&Entry>, source: Source) {
        let Some((from, peer)) = source.and_then(|from| Some((from, self.peers.get(&from)?))) else { return };
        let is_spare =
            !peer.is_attached() && self.incident.tree.is_unit(from) && !share_net(self.incident, self.me, from);
        let is_new = entry.is_evacuation() && before.is_none_or(|before| before.body.is_none());
        if peer.is_upstream && entry.body.is_some() {
            self.state.custody.ways.retain(|way| way.0 != id);
        } else if is_new && is_spare && self.is_prompt() && self.state.custody.ways.len() < WAYS_MAX {
            self.state.custody.ways.push((id, from, self.now));
        }
    }

    /// A neighbour has sent a mayday that it holds until `ic` has it. If we had it before, `ic` may have lost it since.
    pub(super) fn confirm_in_time(&mut self, id: EventId, to: NodeId) {
        if !self.replica.maydays.open().contains_key(&id) {
            return;
        }
        // A side that asks after a stranger's mayday has not heard where the caller has gone.
        let side = self.peers.get(&to).filter(|peer| peer.is_attached()).and_then(|peer| peer.exchange.as_ref());
        if side.is_some_and(|side| !side.interest.wants_maydays_of(self.replica, id.device())) {
            self.answer_holder(to, Key::Card(id.device()));
        }
        if self.is_acting_post() {
            return self.answer_holder(to, Key::Confirmation(id));
        }
        self.send_for_confirmation(id, Some(to));
        self.state.custody.held.entry(Key::Mayday(id)).and_modify(|held| _ = held.nodes.insert(to.0));
    }

    pub(super) fn send_for_confirmation(&mut self, id: EventId, source: Source) {
        if !self.state.custody.awaits_confirmation(id) && self.take_custody(Key::Mayday(id), source).is_some() {
            self.spread(source, |_, _| false, |outbox| outbox.owe_mayday(id));
        }
    }

    fn answer_holder(&mut self, holder: NodeId, answer: Key) {
        let Some(peer) = self.peers.get_mut(&holder) else { return };
        let is_spare = !peer.is_upstream && !peer.is_attached();
        if let Some(exchange) = &mut peer.exchange {
            exchange.spare_until = is_spare.then_some(self.now + FRESH_FOR.at(exchange.period));
        }
        self.peers.queue(holder, Class::Roster, answer);
    }

    pub(super) fn receive_confirmation(&mut self, id: EventId) {
        self.release_mayday(id, Key::Confirmation(id));
    }

    /// Passes its confirmation or its clearing to the neighbours that hold it too.
    pub(super) fn release_mayday(&mut self, id: EventId, answer: Key) {
        let holders = self.state.custody.held.remove(&Key::Mayday(id)).map(|held| held.nodes).unwrap_or_default();
        holders.iter().for_each(|holder| self.answer_holder(NodeId(holder), answer));
    }

    /// For a new upstream, or a new session with one. What an outage has held back must not hold up the picture.
    pub(super) fn hand_over_custody(&mut self, upstream: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(upstream) else { return };
        // The comparison brings crews' receipts, with their cards.
        self.state.custody.held.retain(|&key, _| !is_of_crews(key));
        for (&key, held) in &mut self.state.custody.held {
            held.set_out(self.now);
            held.queue(self.replica, key, None, &mut exchange.outbox, Class::Repair);
        }
    }

    /// At every tick, and when [`Custody::due`] says.
    pub fn review_custody(&mut self) {
        let now = self.now;
        self.release_passed_on();
        self.ask_again_for_confirmations();
        self.divert();
        let (is_prompt, path, custody) = (self.is_prompt(), self.replica.path_period, &mut self.state.custody);
        let is_new = |key: &Key, held: &Held| {
            let is_unanswered = is_prompt && matches!(key, Key::Receipts(..)) && held.acknowledged_at.is_none();
            (is_unanswered || matches!(key, Key::Mayday(_)))
                && !held.is_diverted
                && now - held.since <= CONFIRMED_WITHIN.at(path)
        };
        custody.review_at = custody.held.iter().any(|(key, held)| is_new(key, held)).then_some(now + REVIEW_PERIOD);
        custody.ways.retain(|&(.., since)| now - since < WHILE_OVERDUE.end.at(path));
        custody.ways.shrink_to_fit();
    }

    /// For one mayday in each period. On a slow link most confirmations are only late, and asking after them all would fill it.
    fn ask_again_for_confirmations(&mut self) {
        let (now, tree, custody) = (self.now, &self.incident.tree, &mut self.state.custody);
        let wait = ASKED_AGAIN_AFTER.at(self.replica.path_period);
        if custody.asked_again_at.is_some_and(|at| now - at < wait) {
            return;
        }
        let is_overdue = |key: &Key, held: &Held| {
            now - held.since > wait && matches!(*key, Key::Mayday(id) if !self.replica.maydays.is_in_flood(id, now))
        };
        let overdue = custody.held.iter_mut().filter(|(key, held)| is_overdue(key, held));
        let Some((&key, held)) = overdue.min_by_key(|(_, held)| held.since) else { return };
        for peer in self.peers.values_mut().filter(|peer| peer.is_upstream && peer.is_alive && peer.leads_to_post(tree))
        {
            (held.since, custody.asked_again_at) = (now, Some(now));
            peer.exchange
                .iter_mut()
                .for_each(|with| held.queue(self.replica, key, None, &mut with.outbox, Class::Urgent));
            peer.wake();
        }
    }

    fn release_passed_on(&mut self) {
        let (held, wait) = (&mut self.state.custody.held, PASSED_ON_WITHIN.at(self.replica.path_period));
        held.retain(|&key, held| {
            if let Key::Mayday(id) = key {
                return self.replica.maydays.open().contains_key(&id);
            }
            let has_it = |peer: &Peer| peer.exchange.as_ref().is_some_and(|with| !with.is_pending(key));
            let holders = self.peers.live_upstreams().filter(|(_, peer)| has_it(peer));
            let heard_at = holders.filter_map(|(id, _)| Some(self.endpoint.session(id)?.heard_at())).max();
            heard_at.is_none_or(|heard_at| heard_at < *held.acknowledged_at.get_or_insert(self.now) + wait)
        });
        if held.is_empty() {
            held.clear();
        }
    }

    /// Finding a new way up takes a quarter of a minute. Until then the standby link is watched, and so carries presence too.
    fn divert(&mut self) {
        let (now, is_prompt, tree) = (self.now, self.is_prompt(), &self.incident.tree);
        let Some(parent) = self.replica.parent() else { return };
        let Some(with) =
            self.peers.get(&parent).filter(|peer| peer.is_upstream).and_then(|peer| peer.exchange.as_ref())
        else {
            return;
        };
        let doubted = WHILE_OVERDUE.start.at(with.period)..WHILE_OVERDUE.end.at(with.period);
        let (overdue, silence) =
            self.endpoint.session(parent).map_or((0, 0), |it| (it.overdue(now), now - it.heard_at()));
        let is_silent = doubted.contains(&overdue.min(silence));
        let is_overdue = is_prompt && (DOUBTED_AFTER..doubted.end).contains(&overdue);
        // No confirmation is to be expected where `ic` is out of reach, and none soon for a flood.
        let reaches_post = with.root().is_some_and(|root| tree.is_post(root));
        let is_late = |key, held: &Held| match key {
            Key::Mayday(id) if reaches_post && !self.replica.maydays.is_in_flood(id, now) => {
                now - held.since > CONFIRMED_WITHIN.at(self.replica.path_period)
            }
            Key::Receipts(..) => is_overdue && with.is_pending(key),
            _ => false,
        };
        let standby = tree.ring_next(parent);
        let ring =
            tree.ring_next(self.me).filter(|_| standby.is_none() && tree.is_post(parent) && !tree.is_post(self.me));
        let (custody, second) = (&self.state.custody, standby.or(ring));
        let way = |key, held| custody.way_of(now, key).or(second.filter(|_| is_silent || is_late(key, held)));
        let due = Vec::from_iter(custody.held.iter().filter_map(|(&key, held)| Some((key, way(key, held)?))));
        let is_spare = |peer: &&mut Peer| !peer.is_upstream && !peer.is_attached();
        // The ring is not watched, as divisions that told each other who is present would each repeat the other's report.
        if let Some(peer) = standby.filter(|_| is_silent).and_then(|id| self.peers.get_mut(&id)).filter(is_spare) {
            peer.watch(now);
            self.changes.push_back(Change::Watched);
        }
        // When `ic` is dead every division is in doubt. So that nothing goes all round the ring, each passes on only its own side's.
        let own_side = ring
            .filter(|_| !due.is_empty())
            .map(|_| IdSet::union(self.route.interest.served().chain([&self.route.below])));
        for (key, way) in due {
            let side = own_side.as_ref().filter(|_| self.state.custody.way_of(now, key).is_none());
            let device = if let Key::Clearing(id) = key { Some(id) } else { key.event() }.map(|id| id.device());
            let is_others = side.zip(device).is_some_and(|(side, device)| !side.contains(device.0));
            if is_others || (is_of_crews(key) && share_net(self.incident, self.me, way)) {
                continue;
            }
            let Some(peer) = self.peers.get_mut(&way).filter(is_spare) else { continue };
            let Some((exchange, held)) = peer.exchange.as_mut().zip(self.state.custody.held.get_mut(&key)) else {
                continue;
            };
            let is_new = !std::mem::replace(&mut held.is_diverted, true);
            if is_new {
                held.queue(self.replica, key, side, &mut exchange.outbox, Class::Urgent);
            }
            if is_new || exchange.is_pending(key) {
                exchange.spare_until = Some(now + FRESH_FOR.at(exchange.period));
                peer.wake();
            }
        }
    }
}
