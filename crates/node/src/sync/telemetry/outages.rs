//! On nets, whole telemetry can be tens of seconds behind. What is still on its way when the link to a parent dies is owed to that
//! parent however long the outage lasts. On any link, it stays owed through the comparison that follows.

use crate::peer::Exchange;
use crate::sync::Replicating;

impl Replicating<'_> {
    /// At every tick.
    pub fn review_outage(&mut self) {
        let is_dead = |parent: &_| self.peers.get(parent).is_some_and(|peer| !peer.is_alive);
        let dead = self.replica.parent().filter(|parent| self.incident.settings.net.is_some() && is_dead(parent));
        if let Some(session) = dead.and_then(|parent| self.endpoint.session(parent)) {
            self.state.telemetry.recent.note_outage(self.now, session.confirmed_at());
        }
        let is_held_up = |with: &Exchange| with.telemetry.has_backfill() && !with.may_backfill(true);
        let mut upstreams = self.peers.live_upstreams().filter_map(|(_, peer)| peer.exchange.as_deref());
        self.state.telemetry.recent.note_backfill(self.now, upstreams.any(is_held_up));
    }
}
