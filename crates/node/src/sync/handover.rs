//! Presses a revocation on every neighbour until one on another machine has saved it, for a client that waits to hear so.
//! A radio's also waits for that radio's team, so that no order which is given afterwards reaches it (`just_shut_out.rs`).
//!
//! A link acknowledges a record before any disk has it, so a neighbour that has acknowledged is then asked.
//! A stolen relay is revoked by changes to the tree. Here they too are named by a node and a tag.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{Act, AmendmentId, Credentials, NodeId, TreeChangeId};

use super::Replicating;
use crate::disk::Row;
use crate::peer::{Class, Key};
use crate::period::Timer;
use crate::wire::Remark;

/// Several round trips of a bad link.
const PATIENCE: Timer = Timer::new(5 * SECOND, 4);
const ASK_PERIOD: Timer = Timer::new(SECOND / 2, 2);
/// A peer that asks and acknowledges nothing must not fill our memory with answers.
const QUEUED_MAX: usize = 128;

pub struct Handover {
    records: Vec<AmendmentId>,
    radios: Vec<NodeId>,
    until: Time,
    ask_at: Time,
    /// How many sessions had opened when the records were last queued. A later session has never had them to deliver.
    queued_after: Option<u64>,
}

impl Replicating<'_> {
    /// For the revocations of every radio that has had this name.
    pub fn hand_over_revocations(&self, name: &str) -> Handover {
        let radios = self.replica.namesakes(name);
        let amendments = radios.iter().flat_map(|&radio| self.replica.amendments.of(radio));
        let records = amendments.filter(|each| each.newcomer().is_none()).map(|each| each.id());
        let handover = self.hand_over(records.collect());
        Handover { radios, ..handover }
    }

    /// For the changes that gave a unit the relay with this key, if that was after a theft.
    pub fn hand_over_theft(&self, key: &str) -> Option<Handover> {
        let (tree, relay) = (&self.incident.tree, Credentials::from_text(key)?);
        let replacement = tree.replacement_with(relay.node, &relay.public_key())?;
        let lists = tree.changes_of(relay.node).filter(|change| matches!(change.act, Act::Distrust { .. }));
        let ids = lists.filter(|change| change.by == self.me).chain([replacement]).map(|change| change.id());
        let records = ids.map(|id| AmendmentId { device: id.unit, tag: u32::from_be_bytes(id.tag) });
        matches!(replacement.act, Act::Replace { after_theft: true, .. }).then(|| self.hand_over(records.collect()))
    }

    /// The record of that name, if this node holds it.
    fn revocation(&self, id: AmendmentId) -> Option<(Key, Row)> {
        if self.replica.amendments.records().contains_key(&id) {
            return Some((Key::Amendment(id), Row::Amendment(id)));
        }
        let id = TreeChangeId { unit: id.device, tag: id.tag.to_be_bytes() };
        self.replica.tree().change(id).map(|_| (Key::TreeChange(id), Row::TreeChange(id)))
    }

    fn hand_over(&self, records: Vec<AmendmentId>) -> Handover {
        Handover {
            records,
            radios: Vec::new(),
            until: self.now + PATIENCE.at(self.replica.path_period),
            ask_at: self.now,
            queued_after: None,
        }
    }

    /// Once it is worth waiting no longer, returns whether any neighbour has saved them.
    pub fn press(&mut self, Handover { records, radios, until, ask_at, queued_after }: &mut Handover) -> Option<bool> {
        let is_elsewhere = |id| !self.incident.tree.share_a_machine(id, self.me);
        let linked = self.peers.iter().filter(|&(&id, peer)| peer.exchange.is_some() && is_elsewhere(id));
        let linked: Vec<NodeId> = linked.map(|(&id, _)| id).collect();
        let keys = Vec::from_iter(records.iter().filter_map(|&record| Some((record, self.revocation(record)?.0))));
        if queued_after.replace(self.counters.sessions_opened) != Some(self.counters.sessions_opened) {
            for &id in &linked {
                for &(_, key) in &keys {
                    let class = if matches!(key, Key::Amendment(_)) { Class::Urgent } else { Class::Roster };
                    self.peers.queue(id, class, key);
                }
            }
        }
        records.retain(|record| !self.replica.amendments.saved_elsewhere.contains(record));
        if self.now >= *ask_at {
            for exchange in self.peers.exchanges_mut() {
                for &(record, key) in keys.iter().filter(|(record, _)| records.contains(record)) {
                    if !exchange.is_pending(key) {
                        exchange.outbox.post(self.now, Class::Urgent, Remark::IsSaved(record.device, record.tag));
                        *ask_at = self.now + ASK_PERIOD.at(exchange.period);
                    }
                }
            }
        }
        let is_passed_on = records.is_empty();
        let may_be = self.now < *until && linked.iter().any(|id| self.peers[id].is_alive);
        let is_done = is_passed_on && radios.iter().all(|&radio| self.is_shut_out_below(radio));
        (is_done || !may_be).then_some(is_passed_on)
    }

    pub(super) fn tell_if_saved(&mut self, id: AmendmentId, peer: NodeId) {
        let is_saved = self.revocation(id).is_some_and(|(_, row)| self.saver.has_saved_row(row));
        if let Some(to) = self.peers.exchange_mut(peer).filter(|to| is_saved && to.outbox.remark_count() < QUEUED_MAX) {
            to.outbox.post(self.now, Class::Urgent, Remark::Saved(id.device, id.tag));
        }
    }

    pub(super) fn receive_saved(&mut self, id: AmendmentId, peer: NodeId) {
        let tree = &self.incident.tree;
        if tree.is_unit(peer) && !tree.share_a_machine(peer, self.me) && self.revocation(id).is_some() {
            self.replica.amendments.saved_elsewhere.insert(id);
        }
    }
}
