//! Gets orders past a relay that has restarted, without waiting for a comparison.

use echelon_crdt::{CommandId, SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::Exchange;
use crate::peer::{Class, Key, share_net};
use crate::period::{Period, Timer};
use crate::sync::Replicating;

/// Time for a session to open.
const RECENT_FOR: Timer = Timer::new(10 * SECOND, 4);

/// On a unit, the commands that have just set out from it or come to it from above, each with when.
#[derive(Default)]
pub struct RecentCommands(Vec<(Time, CommandId)>);

impl RecentCommands {
    pub fn add(&mut self, now: Time, id: CommandId) {
        // All that an outage held back comes at once, at the node's peak of memory, so the list must not double.
        if self.0.len() == self.0.capacity() {
            self.0.reserve_exact(self.0.len() / 8 + 1);
        }
        self.0.push((now, id));
    }

    pub fn drop_old(&mut self, now: Time, path: Period) {
        self.0.retain(|&(at, _)| now - at < RECENT_FOR.at(path));
        self.0.shrink_to_fit();
    }
}

impl Replicating<'_> {
    /// A session has opened. A child gets the commands that the last one left undelivered, and those that have just come.
    pub(in crate::sync) fn pass_on_recent_commands(&mut self, child: NodeId, last: Option<&Exchange>) {
        // On a net its first letter says what it lacks, and the roll call brings an evacuation sooner still.
        if share_net(self.incident, self.me, child) {
            return;
        }
        let replica = &self.replica;
        let Some(exchange) = self.peers.exchange_mut(child).filter(|_| replica.parent_of(child) == Some(self.me))
        else {
            return;
        };
        let undelivered = last.into_iter().flat_map(|last| last.outbox.queued(Class::Orders));
        let undelivered = undelivered.filter_map(|key| if let Key::Command(id, _) = key { Some(id) } else { None });
        for id in undelivered.chain(self.state.orders.recent_commands.0.iter().map(|&(_, id)| id)) {
            if let Some(part) =
                replica.commands().get(&id).and_then(|entry| exchange.interest.fullest_part(replica, id, entry))
            {
                exchange.queue_command(false, id, part);
            }
        }
    }
}
