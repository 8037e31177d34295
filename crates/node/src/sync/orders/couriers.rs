//! On a net, a radio's question about our stock of a stream waits while another radio hands in its strays of that stream. The first
//! waits while others are still catching up, as its strays would take half of their air.

use echelon_crdt::StreamId;
use echelon_incident::NodeId;

use crate::peer::{Exchange, OnNet, Peer};
use crate::sync::Replicating;

impl Replicating<'_> {
    fn on_net(&mut self, id: NodeId) -> Option<&mut OnNet> {
        self.peers.exchange_mut(id)?.on_net.as_deref_mut()
    }

    pub(in crate::sync) fn receive_ask_stock(&mut self, id: NodeId, stream: StreamId) {
        let now = self.now;
        self.on_net(id).into_iter().for_each(|it| it.courier.note_question(now));
        if self.incident.tree.is_device(id) && self.on_net(id).is_some_and(|it| it.courier.wait_for(stream)) {
            self.tell_due_stocks(id);
        } else {
            self.tell_stock(id, stream);
        }
    }

    pub(in crate::sync) fn tell_due_stocks(&mut self, id: NodeId) {
        let now = self.now;
        for stream in self.on_net(id).map(|it| it.courier.take_questions(now)).unwrap_or_default() {
            let is_busy = |with: &mut Exchange| with.on_net.as_ref()?.courier.is_busy_with(now, with.period, stream);
            let is_courier_busy = self.peers.exchanges_mut().find_map(is_busy);
            let is_behind = |with: &Exchange| {
                with.interest.is_device()
                    && with.awaits_word()
                    && with.on_net.as_ref().is_some_and(|it| !it.courier.has_asked())
            };
            let has_any_behind =
                self.peers.values().any(|peer: &Peer| peer.is_alive && peer.exchange.as_deref().is_some_and(is_behind));
            let Some(OnNet { courier, .. }) = self.on_net(id) else { return };
            if is_courier_busy.unwrap_or(has_any_behind && courier.has_patience(now)) && courier.wait_for(stream) {
                continue;
            }
            if is_courier_busy.is_none() {
                courier.appoint(now, stream);
            }
            self.tell_stock(id, stream);
        }
    }
}
