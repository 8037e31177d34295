//! An order goes ahead of all else, and any unit may serve any radio. So **no unit gets an order without the ids of the revoked radios
//! that its sender knew of.** Neighbours tell each other a digest of their revocations, and each copy lists the radios that its receiver
//! is not known to have. The receiver keeps that order from them, and passes the list on with it. No other radio waits.
//!
//! The list is not signed, so it must give a captured relay nothing. It counts for its own order alone, and only on the first copy.
//! Any unit's later copy frees the radios that it does not list. So does a minute of contact with an upstream that has no such revocation.

use echelon_crdt::{Body, CommandId, IdSet, StreamId, Time};
use echelon_incident::NodeId;

use crate::disk::Row;
use crate::peer::{Exchange, Peer};
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::{RadioList, RadiosDigest, Revocations};

impl Replicating<'_> {
    /// Whether no revocation is still to come from the upstream, or for a post from the other one.
    fn has_all_revocations(&self) -> bool {
        let held = RadiosDigest::from(self.replica.amendments.shut_out());
        let is_source = |id, peer: &Peer| peer.is_alive && (peer.is_upstream || self.incident.tree.is_post(id));
        let mut sources = self.peers.iter().filter(|&(&id, peer)| is_source(id, peer));
        sources.any(|(_, peer)| peer.exchange.as_ref().is_some_and(|with| with.has_only_revocations(held)))
    }

    /// A radio is told of no revocations but its own division's, and sends no list.
    pub(in crate::sync) fn read_list(&mut self, list: Option<RadioList>, sender: NodeId) -> IdSet {
        let exchange =
            self.peers.exchange_mut(sender).filter(|_| !self.is_device && self.incident.tree.is_unit(sender));
        let Some((exchange, list)) = exchange.zip(list) else { return IdSet::default() };
        let radios = exchange.read_list(list);
        self.tell_revocations(Some(sender));
        radios
    }

    /// For each genuine copy of a body, before it is joined. The radios that the order names itself count as listed.
    pub(in crate::sync) fn keep_from(&mut self, id: CommandId, body: &Body, listed: &IdSet, sender: NodeId) {
        let radios = IdSet::union([listed, &body.shuts_out.iter().map(|radio| radio.0).collect()]);
        if self.replica.commands().get(&id).is_none_or(|entry| entry.body.is_none()) {
            let radios = radios.minus(self.replica.amendments.shut_out());
            if !radios.is_empty() {
                self.replica.amendments.bars.set(self.now, id, radios);
                self.saver.mark(self.now, Row::Bars);
            }
        } else if self.incident.tree.is_unit(sender) {
            let freed = self.replica.amendments.bars.narrow(id, &radios);
            self.give_to_freed(id, &freed);
        }
    }

    /// A radio would have no cause to ask. The units below get a copy that no longer lists them.
    fn give_to_freed(&mut self, id: CommandId, radios: &IdSet) {
        let radios = radios.minus(self.replica.amendments.shut_out());
        if radios.is_empty() {
            return;
        }
        self.saver.mark(self.now, Row::Bars);
        self.each_onward(None, |replica, peer, way, exchange| {
            let may_lack = way == Way::Down && (replica.tree().is_unit(peer) || radios.contains(peer.0));
            let entry = replica.commands().get(&id).filter(|_| may_lack);
            let part = entry.and_then(|entry| exchange.interest.fullest_part(replica, id, entry));
            part.map(|part| exchange.queue_command(false, id, part)).is_some()
        });
    }

    pub(super) fn lift_orders_barred_by(&mut self, time: Time) {
        for bar in self.replica.amendments.bars.lift_set_by(time) {
            self.saver.mark(self.now, Row::Bars);
            let ids = Vec::from_iter(self.replica.commands().keys().copied().filter(|&id| bar.has(id)));
            ids.into_iter().for_each(|id| self.give_to_freed(id, &bar.radios));
        }
    }

    /// At every tick, before bars are lifted. A repeater's pass can end before the revocations have crossed, and a refill brings them last.
    pub(super) fn review_bars(&mut self) {
        let span = self.now - self.state.roster.bars_reviewed_at.replace(self.now).unwrap_or(self.started_at);
        if !self.replica.amendments.bars.is_empty() {
            let mut bars = std::mem::take(&mut self.replica.amendments.bars);
            let shut_out = self.replica.amendments.shut_out();
            let all_of = |stream: StreamId| self.replica.commands().range(stream.command(0)..=stream.command(u32::MAX));
            if bars.prune(shut_out, |stream| all_of(stream).map(|(id, _)| id.number).collect()) {
                self.saver.mark(self.now, Row::Bars);
            }
            if !self.has_all_revocations() {
                // A post can lack only what the other one has revoked.
                let tree = &self.incident.tree;
                bars.put_off(self.now, span, |issuer| {
                    !tree.is_post(self.me) || tree.other_post(self.me) == Some(issuer)
                });
            }
            self.replica.amendments.bars = bars;
        }
        self.tell_revocations(None);
    }

    pub(in crate::sync) fn receive_revocations(&mut self, serial: u32, theirs: Revocations, sender: NodeId) {
        if let Some(exchange) = self.peers.exchange_mut(sender).filter(|_| !self.is_device) {
            exchange.hear_revocations(serial, theirs);
            self.tell_revocations(Some(sender));
        }
    }

    /// To one unit, or to all.
    pub(in crate::sync) fn tell_revocations(&mut self, only: Option<NodeId>) {
        if self.is_device {
            return;
        }
        let (tree, amendments) = (&self.incident.tree, &self.replica.amendments);
        let awaits_more = !(amendments.bars.is_empty() || tree.is_post(self.me) || self.has_all_revocations());
        let shut_out = amendments.shut_out();
        let held = RadiosDigest::from(shut_out);
        for (_, peer) in self.peers.iter_mut().filter(|&(&id, _)| only.is_none_or(|it| it == id) && tree.is_unit(id)) {
            let tell = |with: &mut Exchange| with.tell_revocations(self.now, shut_out, held, awaits_more);
            if peer.exchange.as_deref_mut().is_some_and(tell) {
                peer.wake();
            }
        }
    }
}
