//! Where there are nets, the cards of the other strike teams go down last. A division's take a net most of a minute.
//!
//! They wait here as a set, outside the link's outbox, so that no comparison and no word waits for them. They are queued a batch at
//! a time, when the children have nothing else to receive. All the children get the same batch, so that one broadcast serves them.

use echelon_crdt::{IdSet, LONG_AGO, SECOND, Time};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::peer::{Class, Exchange, Key, Peer};
use crate::sync::Replicating;

/// So few share a broadcast with other news, and need not wait.
const FEW_CARDS: usize = 30;
/// For each kbps of the net. A card takes about 9 B, so a batch is a little more than one broadcast holds.
const BATCH_CARDS_PER_KBPS: f64 = 18.0;
/// A child that is further behind than this is left out of a batch.
const BATCHES_QUEUED_MAX: usize = 3;
/// A child that is catching up goes first for this long after its session has opened.
const NEWCOMER_AWAITED_FOR: Time = 30 * SECOND;
/// However busy the net is, batches are no further apart than this.
const BATCH_WITHIN: Time = 15 * SECOND;

/// Since when the next batch has been due.
pub(super) struct Batches {
    due_since: Time,
}

impl Default for Batches {
    fn default() -> Self {
        Self { due_since: LONG_AGO }
    }
}

impl Exchange {
    fn cards_queued(&self) -> impl Iterator<Item = Key> {
        self.outbox.queued(Class::Roster).filter(|key| matches!(key, Key::Card(_)))
    }

    /// For a card of another team that the peer lacks.
    pub(in crate::sync) fn owe_card_last(&mut self, device: NodeId) {
        if self.resync.owed_cards.is_empty() && self.cards_queued().nth(FEW_CARDS).is_none() {
            self.outbox.mark_capabilities(device);
        } else {
            self.resync.owed_cards.devices.insert(device.0);
        }
    }

    fn has_records_waiting(&self) -> bool {
        let is_record = |key: Key| !(key.is_periodic() || matches!(key, Key::Advert | Key::Remark(_) | Key::Card(_)));
        let classes = &Class::ALL[..=Class::Roster as usize];
        classes.iter().any(|&class| self.outbox.owes_criticals(class) || self.outbox.waiting(class).any(is_record))
    }
}

impl Replicating<'_> {
    /// At every tick.
    pub(in crate::sync) fn queue_cards_of_other_teams(&mut self) {
        let Some(net) = &self.incident.settings.net else { return };
        let (now, batch_cards) = (self.now, FEW_CARDS.max((BATCH_CARDS_PER_KBPS * net.kbps) as usize));
        self.list_cards_for_empty_children();
        let may_take = |peer: &Peer| {
            let has_room = |with: &Exchange| with.cards_queued().nth(BATCHES_QUEUED_MAX * batch_cards).is_none();
            peer.is_alive && peer.has_given_all() && peer.exchange.as_deref().is_some_and(has_room)
        };
        let takers = self.peers.values().filter(|peer| may_take(peer)).filter_map(|peer| peer.exchange.as_deref());
        let takers = Vec::from_iter(takers.filter(|with| !with.resync.owed_cards.devices.is_empty()));
        let is_busy = |with: &Exchange| with.has_records_waiting() || with.cards_queued().nth(batch_cards).is_some();
        let is_busy = 2 * takers.iter().filter(|with| is_busy(with)).count() >= takers.len();
        let is_held_up = is_busy || self.has_child_catching_up();
        let due_since = &mut self.state.roster.batches.due_since;
        if takers.is_empty() {
            *due_since = now;
        }
        if is_held_up && now - *due_since < BATCH_WITHIN {
            return;
        }
        *due_since = now;
        let all = IdSet::union(takers.iter().map(|with| &with.resync.owed_cards.devices));
        let batch: IdSet = all.iter().take(batch_cards).collect();
        for peer in self.peers.values_mut().filter(|peer| may_take(peer)) {
            let Some(with) = peer.exchange.as_mut().filter(|with| with.resync.owed_cards.devices.meets(&batch)) else {
                continue;
            };
            for device in with.resync.owed_cards.devices.intersection(&batch).iter() {
                with.outbox.mark_capabilities(NodeId(device));
            }
            with.resync.owed_cards.devices = with.resync.owed_cards.devices.minus(&batch);
            self.changes.extend(with.resync.owed_cards.is_empty().then_some(Change::Level));
            peer.wake();
        }
    }

    fn list_cards_for_empty_children(&mut self) {
        let children = self.peers.values_mut().filter(|peer| peer.is_attached()).flat_map(|peer| &mut peer.exchange);
        for with in
            children.filter(|with| with.resync.owed_cards.is_peer_empty() && !with.resync.owed_cards.has_listed_all)
        {
            let crews = with.interest.crews_of_other_teams(self.replica);
            let cards = self.replica.cards().iter();
            let owed = cards.filter(|(device, card)| self.replica.has_stayed_in(&crews, *device, card));
            with.resync.owed_cards.devices.insert_all(&owed.map(|(device, _)| device.0).collect());
            with.resync.owed_cards.has_listed_all = true;
            self.changes.push_back(Change::Level);
        }
    }

    /// It would need by itself any batch that went before it was level.
    fn has_child_catching_up(&self) -> bool {
        self.peers.iter().any(|(&id, peer)| {
            let opened_at = || peer.exchange.as_ref()?.on_net.as_ref()?.opened_at;
            (peer.is_attached() || self.replica.parent_of(id) == Some(self.me))
                && !peer.has_given_all()
                && opened_at().is_some_and(|at| self.now - at < NEWCOMER_AWAITED_FOR)
        })
    }
}
