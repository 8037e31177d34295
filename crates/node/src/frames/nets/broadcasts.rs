//! What a caller says once to several of its stations.
//!
//! Each station keeps its own outbox, and has its own frame composed. What comes out the same is then said once. So no station is
//! given a record, or a form of one, that a private link would not have given it.
//!
//! Sending a lost record again costs a turn to learn of the loss, and a letter for each station. So all that is shared goes in one
//! broadcast. A short one has so many copies or spare parts that few stations miss it, and a long one is a transfer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{IdSet, MILLISECOND, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::broadcast_overhead_bytes;
use echelon_turns::{Letter, PARTS_MAX, Reply};

use super::Sending;
use super::bulletin::Bulletin;
use super::letters::AWAITED_MAX;
use crate::frames::Framing;
use crate::peer::schedule::turn::{Carries, Turn};
use crate::peer::{Class, Exchange, Key, Outbox, Part};

/// The share of stations that may miss a broadcast of evacuations. Any other may be missed by so many stations, on average.
const RISK_OF_EVACUATION: f64 = 0.0035;
const MISSES: f64 = 0.35;
/// A broadcast of more parts than this is a transfer. A shorter one is done with once it has gone.
const SHORT_PARTS_MAX: usize = 3;
/// The share of listeners that a transfer's first parts may leave short, and the same if an evacuation waits for it.
const RISK_OF_TRANSFER: f64 = 0.5;
const RISK_OF_EVACUATING_TRANSFER: f64 = 0.1;
/// More records than this for one station are a backlog.
const LETTER_RECORDS_MAX: usize = 4;
/// So many cards don't wait for more news.
const BULK_CARDS_MIN: usize = 30;
/// More than one broadcast takes.
const KEYS_MAX: usize = 320;
/// More than most gaps take.
const GAP_BYTES: usize = 60;
const MAYDAYS_MAX: usize = 20;
/// So many that are not of a flood go ahead of routine orders.
const CALLS_MAX: usize = 3;
/// No station has a turn during a broadcast, so its payload is about this long at most, among all callers.
const PAYLOAD_FOR: Time = 1_500 * MILLISECOND;
/// A longer record goes to each station in pieces, which are acknowledged one by one.
const RECORD_FRAMES_MAX: usize = 4;
/// News gathers for so many times as long as its last broadcast took, within these bounds.
const NEWS_SPACING: Time = 8;
const NEWS_GATHERS_MAX: Time = 10 * SECOND;
/// It waits no longer than this while no one else is waiting for the air.
const NEWS_GATHERS_IN_LULL: Time = 5 * SECOND;

/// What a broadcast takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// Evacuations and the orders that they wait for, however many. It takes no other orders.
    Evacuations,
    /// All but summaries and callers' positions.
    Records,
    News,
}

/// Records for the same stations, which are composed together.
struct Run {
    audience: Vec<NodeId>,
    keys: Vec<(Class, Key)>,
}

/// Whether its item is likely to be the same for every station.
fn is_shareable(key: Key) -> bool {
    is_news(key)
        || matches!(
            key,
            Key::Command(..)
                | Key::Mayday(_)
                | Key::Clearing(_)
                | Key::Amendment(_)
                | Key::TreeChange(_)
                | Key::TreeSaved(_)
                | Key::Departure(_)
                | Key::Sweep(_)
                | Key::Dates(_, false)
                | Key::MaydayAges(_, false)
        )
}

/// Whether it can wait a little on its way down, for more to go with it.
pub(super) fn is_news(key: Key) -> bool {
    matches!(key, Key::Summary(_) | Key::MaydayFix(_) | Key::Card(_))
}

/// Whether the second is shorter after the first.
fn shortens(first: Key, second: Key) -> bool {
    match (first, second) {
        (Key::Command(one, Part::Body), Key::Command(other, Part::Body)) => one.stream == other.stream,
        _ => is_card(&first) && is_card(&second),
    }
}

fn is_card(key: &Key) -> bool {
    matches!(key, Key::Card(_))
}

pub(super) fn owes_many_cards(outbox: &Outbox) -> bool {
    outbox.queued(Class::Roster).filter(is_card).nth(BULK_CARDS_MIN).is_some()
}

/// By letters, a backlog needs a turn for every few frames, and leaves much of each empty. So it is a transfer even for one station.
fn is_of_backlog(outbox: &Outbox, class: Class, key: Key) -> bool {
    let is_record = |&key: &Key| is_shareable(key) && !is_news(key);
    match key {
        Key::Card(_) => owes_many_cards(outbox),
        _ => is_record(&key) && outbox.waiting(class).filter(is_record).nth(LETTER_RECORDS_MAX).is_some(),
    }
}

impl Framing<'_> {
    /// Each station's summaries fall due at times of its own. When one's do, the others get theirs early.
    fn align_summaries(&mut self, sending: &Sending) {
        let mut due = BTreeMap::new();
        let children: Vec<NodeId> = sending.peers.iter().copied().filter(|&id| self.can_share(sending, id)).collect();
        for exchange in children.iter().filter_map(|id| self.peers[id].exchange.as_ref()) {
            let is_new =
                |&(&unit, _): &(&NodeId, &(Time, u64))| exchange.outbox.is_waiting(Class::Roster, Key::Summary(unit));
            due.extend(exchange.summaries_sent.iter().filter(is_new).map(|(&unit, &sent)| (unit, sent)));
        }
        for id in children {
            let Some(exchange) = self.peers.exchange_mut(id) else { continue };
            for unit in Vec::from_iter(exchange.summaries_needed(&self.incident.tree)) {
                if let Some((sent, due)) = exchange.summaries_sent.get_mut(&unit).zip(due.get(&unit))
                    && sent.0 + 4 * sending.net.access.period() < due.0
                {
                    *sent = *due;
                    exchange.outbox.mark(Class::Roster, Key::Summary(unit));
                }
            }
        }
    }

    /// A stray's mate would have to repeat all of a broadcast, so only a roll call's short one is for strays too.
    fn can_share(&self, sending: &Sending, id: NodeId) -> bool {
        self.can_ask(sending, id) && sending.net.access.carrier_of(id).is_none()
    }

    pub(super) fn can_ask(&self, sending: &Sending, id: NodeId) -> bool {
        sending.net.access.misses(id).is_some() && self.endpoint.can_broadcast_to(self.now, id)
    }

    fn outbox(&self, id: NodeId) -> Option<&Outbox> {
        Some(&self.peers[&id].exchange.as_ref()?.outbox)
    }

    /// The stations that a broadcast can reach, in the order of their ids.
    pub(super) fn listeners(&self, sending: &Sending) -> Vec<NodeId> {
        let all: BTreeSet<_> = sending.peers.iter().copied().filter(|&id| self.can_share(sending, id)).collect();
        Vec::from_iter(all)
    }

    /// Those of the listeners that are to have a record by broadcast.
    pub(super) fn audience(&self, sending: &Sending, listeners: &[NodeId], class: Class, key: Key) -> Vec<NodeId> {
        // A revoked radio can read every broadcast for as long as it has a session.
        let is_secret = matches!(key, Key::Command(id, _)
            if self.replica.amendments.bars.on(id).is_some_and(|radios| self.peers.keys().any(|it| radios.contains(it.0))));
        let waits = |id: &NodeId| {
            is_shareable(key) && !is_secret && self.outbox(*id).is_some_and(|it| it.is_waiting(class, key))
        };
        let mut all = Vec::from_iter(listeners.iter().copied().filter(waits));
        if let Some(&first) = all.first() {
            all.retain(|&id| self.have_one_list([first, id], key));
        }
        let fits = || is_news(key) || self.item_bytes(all[0], key) <= RECORD_FRAMES_MAX * sending.net.item_bytes();
        let is_of_backlog = |&id: &NodeId| self.outbox(id).is_some_and(|it| is_of_backlog(it, class, key));
        if (all.len() > 1 || all.iter().any(is_of_backlog)) && fits() { all } else { Vec::new() }
    }

    /// Whether their copies of an order would list the same revoked radios.
    fn have_one_list(&self, stations: [NodeId; 2], key: Key) -> bool {
        let Key::Command(order, _) = key else { return true };
        let [one, other] = stations.map(|id| self.peers[&id].exchange.as_ref()?.list_for(self.replica, order));
        one == other
    }

    /// Each outbox makes keys of its maydays one at a time, and in an order of its own. This gives each at least so many.
    pub(super) fn align_maydays(&mut self, listeners: &[NodeId], count: usize) {
        for &id in listeners {
            let Some(outbox) = self.peers.exchange_mut(id).map(|with| &mut with.outbox) else { continue };
            (outbox.waiting(Class::Maydays).count()..count).for_each(|_| _ = outbox.next_critical(Class::Maydays));
            for mayday in Vec::from_iter(outbox.waiting(Class::Maydays).filter_map(Key::event)) {
                for &other in listeners {
                    self.peers.exchange_mut(other).into_iter().for_each(|with| with.outbox.call_up(mayday));
                }
            }
        }
    }

    /// All that several stations wait for, in the order in which it is to go.
    fn shared_runs(&self, sending: &Sending, listeners: &[NodeId], scope: Scope) -> Vec<Run> {
        let outboxes = || listeners.iter().filter_map(|&id| self.outbox(id));
        let classes = &Class::ALL[..if scope == Scope::Evacuations { 1 } else { Class::ALL.len() }];
        let of_class = |&class: &Class| {
            outboxes().flat_map(move |it| it.waiting(class).take(KEYS_MAX).map(move |key| (class, key)))
        };
        let mut keys: BTreeSet<(Class, Key)> = classes.iter().flat_map(of_class).collect();
        keys.retain(|(_, key)| scope == Scope::News || is_card(key) || !is_news(*key));
        let mut all = Vec::from_iter(
            keys.into_iter().map(|(class, key)| (class, key, self.audience(sending, listeners, class, key))),
        );
        all.retain(|(.., audience)| !audience.is_empty());
        // An evacuation goes first, with its issuer's earlier orders, and then maydays. Cards are short only in a run.
        let exchanges = listeners.iter().filter_map(|id| self.peers[id].exchange.as_ref());
        let evacuations = BTreeSet::from_iter(exchanges.flat_map(|with| with.held_up_evacuations(self.replica)));
        let (evacuations, mut oldest) = (BTreeMap::from_iter(evacuations), BTreeMap::new());
        for (_, key, _) in &all {
            if let Key::Command(id, Part::Body) = *key
                && let Some(entry) = self.replica.commands().get(&id)
            {
                oldest.entry(id.issuer()).or_insert(entry.issued.time());
            }
        }
        let leads_to_evacuation =
            |key: &Key| matches!(key, Key::Command(id, _) if Some(id) <= evacuations.get(&id.stream));
        all.retain(|(_, key, _)| scope != Scope::Evacuations || leads_to_evacuation(key));
        all.sort_by_cached_key(|(class, key, audience)| match key {
            Key::Card(_) => (*class, None, Key::Card(NodeId(0)), Reverse(audience.len()), audience.clone()),
            // No issuer's backlog may wait for ever behind a higher one's.
            Key::Command(id, _) => (*class, oldest.get(&id.issuer()), *key, Reverse(0), Vec::new()),
            _ => (*class, None, *key, Reverse(0), Vec::new()),
        });
        let is_call = |key: &Key| matches!(*key, Key::Mayday(id) if !self.replica.maydays.is_in_flood(id, self.now));
        let calls = Vec::from_iter(all.iter().map(|&(_, key, _)| key).filter(is_call).take(CALLS_MAX));
        all.sort_by_cached_key(|(_, key, _)| (!leads_to_evacuation(key), !calls.contains(key)));
        let runs = all.chunk_by(|one, other| (one.0, &one.2) == (other.0, &other.2) && shortens(one.1, other.1));
        runs.map(|run| Run { audience: run[0].2.clone(), keys: run.iter().map(|it| (it.0, it.1)).collect() }).collect()
    }

    /// For a burst that may take more than orders.
    pub(super) fn add_due_broadcast(&mut self, sending: &mut Sending) {
        let listeners = self.listeners(sending);
        self.align_maydays(&listeners, MAYDAYS_MAX);
        self.align_summaries(sending);
        let is_behind = |id: &NodeId| self.peers[id].exchange.as_ref().is_some_and(|with| with.resync.is_answering());
        let has_lull = self.now - sending.net.news_sent_at >= NEWS_GATHERS_IN_LULL
            && sending.net.access.openings().next().is_none()
            && !(sending.net.access.has_waiting() || listeners.iter().any(is_behind));
        sending.has_news = self.now >= sending.net.news_at || has_lull;
        let scope = if sending.has_news { Scope::News } else { Scope::Records };
        self.add_broadcast(sending, scope);
    }

    pub(super) fn add_broadcast(&mut self, sending: &mut Sending, scope: Scope) {
        let mut listeners = self.listeners(sending);
        let awaited = |id| self.endpoint.session(id).map_or(0, |session| session.awaited());
        listeners.retain(|&id| awaited(id) < AWAITED_MAX);
        let runs = self.shared_runs(sending, &listeners, scope);
        let can_wait = |run: &Run| is_card(&run.keys[0].1) && run.keys.len() <= BULK_CARDS_MIN;
        let is_awaited = |id: &NodeId| self.peers[id].exchange.as_ref().is_some_and(|it| it.resync.is_answering());
        if scope == Scope::Records && runs.iter().all(|run| can_wait(run) && !run.audience.iter().any(is_awaited)) {
            return;
        }
        let has_orders = runs.first().is_some_and(|run| run.keys[0].0 == Class::Orders);
        let mut bulletin = self.compose_runs(sending, &listeners, runs);
        let is_transfer = bulletin.bytes() > SHORT_PARTS_MAX * sending.grant.load.part_bytes()
            && sending.net.access.may_begin_transfer();
        if scope != Scope::Evacuations {
            if is_transfer {
                self.add_own_shares(sending, &mut bulletin);
            }
            self.add_verdicts(&mut bulletin);
        }
        let Some((payload, frames)) = bulletin.finish() else { return };
        for (id, _, token) in &frames {
            let reply = self.reply_to(*id, token, true);
            sending.net.access.expect(*id, reply.min(Reply::Acknowledgment));
        }

        let stations = Vec::from_iter(frames.iter().map(|&(id, ..)| id));
        let letter = Letter { to: None, bytes: self.endpoint.seal_broadcast(self.now, &payload, frames) };
        let (is_evacuating, before) = (has_orders && self.owes_evacuation(&listeners), sending.grant.load.air_bytes());
        let parts = sending.grant.load.frames_for(&letter);
        if is_transfer && parts > 1 {
            let risk = if is_evacuating { RISK_OF_EVACUATING_TRANSFER } else { RISK_OF_TRANSFER };
            self.begin_transfer(sending, letter, &stations, risk);
        } else {
            // A miss costs a letter for each part, and that of an order holds up the next.
            let risk = MISSES.min(1.0 / parts as f64) / stations.len() as f64 / if has_orders { 3.0 } else { 1.0 };
            let risk = if is_evacuating { risk.min(RISK_OF_EVACUATION) } else { risk };
            sending.grant.load.add_surely(letter, sending.net.access.loss(), risk);
        }
        let Sending { net, grant, .. } = sending;
        let took = net.access.air_time(grant.load.air_bytes() - before);
        if scope == Scope::News {
            net.news_sent_at = self.now;
            net.news_at = self.now + (NEWS_SPACING * took).max(2 * net.access.period()).min(NEWS_GATHERS_MAX);
        }
    }

    /// Queues orders that are about to be broadcast for a station that has yet to find out which it lacks, unless it needs only some.
    /// They would otherwise go again for each station as its own comparison came to them. Returns those that it was not owed.
    fn offer_orders(&mut self, id: NodeId, keys: &[(Class, Key)]) -> Option<Vec<Key>> {
        let (replica, now) = (self.replica, self.now);
        let is_ours = self.peers[&id].is_attached() || replica.parent_of(id) == Some(self.me);
        let is_new = !self.peers[&id].has_given_all();
        let is_behind = |with: &&mut Exchange| is_new || with.resync.is_answering() || with.asked_until > now;
        let with = self.peers.exchange_mut(id).filter(|it| is_ours && is_behind(it))?;
        let is_wanted = |&(_, key): &(Class, Key)| {
            let Key::Command(id, part @ (Part::Body | Part::Cancel)) = key else { return false };
            replica.commands().get(&id).is_some_and(|entry| with.interest.wants_part(replica, id, entry, part))
                || (part == Part::Body && with.interest.wants_ended_body(replica, id))
        };
        let may_lack = |&(_, key): &(Class, Key)| !(with.was_just_given(now, key) || with.is_pending(key));
        (keys.iter().all(is_wanted) && keys.iter().any(may_lack)).then_some(())?;
        let unowed = keys.iter().map(|&(_, key)| key).filter(|&key| !with.is_pending(key)).collect();
        keys.iter().for_each(|&(class, key)| with.outbox.mark(class, key));
        Some(unowed)
    }

    fn compose_runs(&mut self, sending: &Sending, listeners: &[NodeId], runs: Vec<Run>) -> Bulletin {
        let (part_bytes, item_bytes) = (sending.grant.load.part_bytes(), sending.net.item_bytes());
        let parts = PAYLOAD_FOR / sending.net.access.air_time(part_bytes);
        let overhead = broadcast_overhead_bytes(&listeners.iter().map(|id| id.0).collect::<IdSet>());
        let room = ((parts as usize / sending.net.access.callers()).max(RECORD_FRAMES_MAX + 2) * part_bytes)
            .min((PARTS_MAX * part_bytes).saturating_sub(overhead));
        // A flood of orders or maydays leaves some for the roster.
        let kept =
            if runs.iter().any(|run| run.keys[0].0 >= Class::Roster) { (room / 5).max(2 * part_bytes) } else { 0 };
        let (mut bulletin, mut full) = (Bulletin::default(), None);
        for Run { mut audience, mut keys } in runs {
            let (class, first) = keys[0];
            let taken = bulletin.bytes() + 2 * Bulletin::heading_bytes_max(listeners.len());
            let left = room.saturating_sub(taken + if class < Class::Roster && taken > kept { kept } else { 0 });
            // One byte is for the mark that maydays are held back.
            let lengths = || audience.iter().map(|&id| 1 + self.item_bytes(id, first));
            if full == Some(class) || lengths().any(|bytes| bytes > left) {
                full = Some(class);
                continue;
            }
            if !is_card(&first) {
                // Every station's frame must end with the same record, whatever gap goes with the first.
                let mut sum = GAP_BYTES;
                let mut fits = |&&(_, key): &&(Class, Key)| {
                    sum += self.item_bytes(audience[0], key);
                    sum <= left
                };
                keys.truncate(keys.iter().take_while(&mut fits).count().max(1));
            }
            let is_alike = |&id: &NodeId| keys.iter().all(|&(_, key)| self.have_one_list([audience[0], id], key));
            let others = Vec::from_iter(listeners.iter().copied().filter(|id| !audience.contains(id)).filter(is_alike));
            let offers = Vec::from_iter(others.into_iter().filter_map(|id| Some((id, self.offer_orders(id, &keys)?))));
            audience.extend(offers.iter().map(|&(id, _)| id));
            let compose = |&id: &NodeId| {
                let carries = Carries::Keys(keys.clone());
                let turn = Turn { carries, is_bulk: true, fill_bytes: Some(left), ..Turn::default() };
                Some((id, self.compose(id, turn, item_bytes)?))
            };
            bulletin.add(audience.iter().filter_map(compose).collect());
            // It may well have them already, so they don't go again unless its comparison calls for that.
            for (id, unowed) in offers {
                let Some(with) = self.peers.exchange_mut(id) else { continue };
                unowed.into_iter().for_each(|key| with.outbox.forget(key));
            }
        }
        bulletin
    }
}
