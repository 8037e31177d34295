//! On nets, whole telemetry can be tens of seconds behind. What is still on its way when the link to a parent dies is owed to that
//! parent however long the outage lasts.

use crate::sync::Replicating;

impl Replicating<'_> {
    /// At every tick.
    pub fn review_outage(&mut self) {
        let is_dead = |parent: &_| self.peers.get(parent).is_some_and(|peer| !peer.is_alive);
        let dead = self.replica.parent().filter(|parent| self.incident.settings.net.is_some() && is_dead(parent));
        if let Some(session) = dead.and_then(|parent| self.endpoint.session(parent)) {
            self.state.telemetry.recent.note_outage(self.now, session.confirmed_at());
        }
    }
}
