//! How an issuer that has lost its disk learns what it had issued, and gives up on what no one holds.

use std::sync::Arc;

use echelon_crdt::{CommandId, Entry, Header, Incarnation, IssuedAt, SECOND, Time};
use echelon_incident::NodeId;

use super::shared::part_for_issuer;
use super::{Class, Key};
use crate::Node;
use crate::signing::Statement;

/// How long a caught-up issuer looks for a command of its own that it has lost, before it lets later ones pass.
const RELEASE_AFTER: Time = 10 * SECOND;
/// The most commands released at a tick.
const RELEASES_MAX: usize = 64;

impl Node {
    /// At a session's first advert, hands a unit the last command of its earlier starts. If it has lost its disk, it must
    /// name that before it next stops, and a comparison may be a quarter of a minute away.
    pub(crate) fn remind_issuer(&mut self, issuer: NodeId, start: Incarnation) {
        let is_device = self.is_device();
        let Some(exchange) = self.peers.exchange_mut(issuer).filter(|with| with.advert().is_none()) else { return };
        let held = self.replica.commands().range(CommandId::all_of(issuer)).rev();
        let mut earlier = held.take_while(|(id, _)| id.stream.incarnation != start);
        if let Some(key) = earlier.find_map(|(&id, entry)| Some(Key::Command(id, part_for_issuer(entry, is_device)?))) {
            exchange.outbox.mark(Class::Roster, key);
        }
    }

    /// An issuer that lost its disk may learn that it issued commands that no one in reach holds.
    pub(crate) fn release_lost_commands(&mut self) {
        let Some(since) = self.own.lost_since else { return };
        if !self.progress.ready {
            self.own.lost_since = Some(self.now);
        }
        if !self.progress.ready || self.now - since < RELEASE_AFTER {
            return;
        }
        let lost: Vec<CommandId> = self.issuing().lost(self.replica.sweeps()).take(RELEASES_MAX).collect();
        if lost.len() < RELEASES_MAX {
            self.own.lost_since = None;
        }
        for id in lost {
            self.merge_entry(id, &self.released(id, Header::lost(self.me), IssuedAt::Before(self.now)), None);
        }
    }

    /// An entry for a number of our own that no one need wait for.
    pub(crate) fn released(&self, id: CommandId, header: Header, issued: IssuedAt) -> Entry {
        let release = Some(Arc::new(Statement::Release(id).sign(&self.signing_key)));
        Entry { release, ..Entry::new(header, issued) }
    }
}
