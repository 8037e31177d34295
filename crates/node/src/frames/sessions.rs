//! What a node says when a session can't be had, or has ended.

use echelon_incident::NodeId;

use super::Framing;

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
    pub fn dismisses(&mut self, peer: NodeId) -> bool {
        let amendments = &self.replica.amendments;
        let is_retired = amendments.shut_out().contains(peer.0);
        if is_retired {
            let own = amendments.of(peer).chain(amendments.of(amendments.current_radio(peer)));
            let reason = own.filter(|amendment| amendment.retires().contains(&peer)).map(postcard::to_stdvec).next();
            let dismissal = self.endpoint.dismiss(peer, &reason.and_then(Result::ok).unwrap_or_default());
            dismissal.into_iter().for_each(|dismissal| self.transmit(dismissal));
        }
        is_retired
    }
}
