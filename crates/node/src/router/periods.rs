//! Works out the periods that timers follow: each link's, and the sum of those on the longest path through this node.

use super::Routing;
use crate::peer::Peer;
use crate::period::Period;

impl Routing<'_> {
    /// At every tick, and for a new session.
    pub(super) fn review_periods(&mut self) {
        if self.incident.settings.net.is_none() {
            return;
        }
        for (&id, peer) in self.peers.iter_mut() {
            if let Some((exchange, session)) = peer.exchange.as_mut().zip(self.endpoint.session(id)) {
                self.route.is_stale |= exchange.period.follow(session.estimate().period());
                (exchange.resync.period, exchange.telemetry.period) = (exchange.period, exchange.period);
            }
        }
    }

    /// The sums from this node up to the top, and down to its slowest device. What a device says of this counts for nothing.
    pub(super) fn periods_above_and_below(&self) -> [Period; 2] {
        [|peer: &Peer| peer.is_upstream, |peer: &Peer| peer.is_alive && peer.is_attached()].map(|is_on_path| {
            let sums = self.peers.iter().filter(|(_, peer)| is_on_path(peer)).map(|(&id, peer)| {
                let beyond = peer.advert().filter(|_| peer.is_alive && self.incident.tree.is_unit(id));
                peer.period() + beyond.map_or(Period::NONE, |advert| advert.beyond.period)
            });
            sums.max().unwrap_or_default()
        })
    }
}
