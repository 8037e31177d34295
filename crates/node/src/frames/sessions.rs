//! What a node says when a session can't be had, or has ended.

use echelon_incident::{Amendment, NodeId};
use serde::{Deserialize, Serialize};

use super::Framing;

/// What follows the amendment in the dismissal of an enrolled radio: the enrolments of its id that the sender has.
#[derive(Serialize, Deserialize)]
struct Known {
    by: NodeId,
    tags: Vec<u32>,
}

impl Framing<'_> {
    pub fn seek_new_session(&mut self, id: NodeId) {
        match self.peers.get_mut(&id) {
            Some(peer) if peer.is_dialled => {
                peer.hello.get_or_insert((self.now, 0));
                peer.wake();
            }
            Some(_) if self.incident.tree.is_device(id) => {
                self.summon(id, std::iter::empty());
                self.transmit(self.endpoint.beckon(id));
            }
            _ => {}
        }
    }

    /// If the peer whose hello has just come is retired, sends it the amendment that says so in place of a welcome.
    /// One that only an order has shut out gets neither.
    pub fn dismisses(&mut self, peer: NodeId) -> bool {
        let amendments = &self.replica.amendments;
        let is_retired = amendments.shut_out().contains(peer.0);
        if is_retired {
            let own = amendments.of(peer).chain(amendments.of(amendments.current_radio(peer)));
            let reason = own.filter(|amendment| amendment.retires().contains(&peer)).map(postcard::to_stdvec).next();
            let mut reason = reason.and_then(Result::ok).unwrap_or_default();
            if !reason.is_empty() && !self.incident.tree.is_listed(peer) {
                let known = Known { by: self.me, tags: self.enrolments_of(peer).map(|each| each.id().tag).collect() };
                reason.extend(postcard::to_stdvec(&known).unwrap_or_default());
            }
            let dismissal = self.endpoint.dismiss(peer, &reason);
            dismissal.into_iter().for_each(|dismissal| self.transmit(dismissal));
        }
        let is_barred = self.replica.amendments.barred.contains_key(&peer);
        if is_barred {
            // Or the link would repeat the welcome by itself.
            self.endpoint.forget(peer);
        }
        is_retired || is_barred
    }

    /// If a dismissal is from a unit that lacks this radio's enrolment, sends it that. The id was then given out twice, and command
    /// must learn that this name is shut out too. So the radio goes on dialling until a unit dismisses it that knows it.
    pub fn protests(&mut self, reason: &[u8]) -> bool {
        let Ok((amendment, Known { by, tags })) = postcard::from_bytes::<(Amendment, _)>(reason) else { return false };
        let unknown = self.enrolments_of(self.me).find(|own| !tags.contains(&own.id().tag));
        let unknown = unknown.filter(|_| amendment.retires().contains(&self.me));
        let Some(Ok(enrolment)) = unknown.map(postcard::to_stdvec) else { return false };
        self.endpoint.protest(by, &enrolment).into_iter().for_each(|piece| self.transmit(piece));
        true
    }

    fn enrolments_of(&self, radio: NodeId) -> impl Iterator<Item = &Amendment> {
        self.replica.amendments.of(radio).map(|amendment| &**amendment).filter(|each| each.newcomer().is_some())
    }
}
