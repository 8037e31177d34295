//! Lends each part what it may touch.
//!
//! The replica, the saver and the table of neighbours are lent whole, so the compiler checks which of them a part may
//! change, but not how much of each. Only the replicator merges a record. Only the router adds or drops a neighbour, or
//! chooses an upstream.

use echelon_crdt::TrackId;

use super::Node;
use crate::client::Lookup;
use crate::disk::Saving;
use crate::frames::Framing;
use crate::presence::Watching;
use crate::recovery::Recovering;
use crate::router::Routing;
use crate::sync::Replicating;
use crate::views::{Sources, Views};
use crate::writer::{Drafting, Writing};

/// A function would borrow the whole node.
macro_rules! lookup {
    ($node:ident) => {
        Lookup {
            is_device: $node.replica.is_of_device(),
            replica: &$node.replica,
            saver: &$node.saver,
            progress: &$node.progress,
            incident: &$node.incident,
            me: $node.me,
            incarnation: $node.incarnation,
            own_track: TrackId { device: $node.me, incarnation: $node.incarnation },
            started_at: $node.started_at,
            now: $node.now,
        }
    };
}

impl Node {
    pub(super) fn lookup(&self) -> Lookup<'_> {
        lookup!(self)
    }

    pub(super) fn views(&mut self) -> (&mut Views, Sources<'_>) {
        let Self { own, replicator, route, peers, presence, endpoint, counters, .. } = self;
        let asking = &self.leading.asking;
        (
            &mut self.views,
            Sources { lookup: lookup!(self), own, asking, replicator, route, peers, presence, endpoint, counters },
        )
    }

    pub(super) fn drafter(&mut self) -> Drafting<'_> {
        let Self { own, replicator, credentials, signing_key, .. } = self;
        Drafting { lookup: lookup!(self), own, replicator, credentials, signing_key }
    }

    pub(super) fn writer(&mut self) -> Writing<'_> {
        let sync = Replicating {
            is_device: self.replica.is_of_device(),
            state: &mut self.replicator,
            replica: &mut self.replica,
            saver: &mut self.saver,
            peers: &mut self.peers,
            random: &mut self.random,
            counters: &mut self.counters,
            changes: &mut self.changes,
            route: &self.route,
            progress: &self.progress,
            endpoint: &self.endpoint,
            signing_key: &self.signing_key,
            incident: &self.incident,
            me: self.me,
            incarnation: self.incarnation,
            own_track: TrackId { device: self.me, incarnation: self.incarnation },
            started_at: self.started_at,
            now: self.now,
        };
        Writing { own: &mut self.own, sync }
    }

    pub(super) fn replicator(&mut self) -> Replicating<'_> {
        self.writer().sync
    }

    pub(super) fn framer(&mut self) -> Framing<'_> {
        Framing {
            is_device: self.replica.is_of_device(),
            endpoint: &mut self.endpoint,
            peers: &mut self.peers,
            counters: &mut self.counters,
            outputs: &mut self.outputs,
            replica: &self.replica,
            saver: &self.saver,
            replicator: &self.replicator,
            presence: &self.presence,
            incident: &self.incident,
            me: self.me,
            now: self.now,
        }
    }

    pub(super) fn presence(&mut self) -> Watching<'_> {
        Watching {
            is_device: self.replica.is_of_device(),
            presence: &mut self.presence,
            replica: &mut self.replica,
            peers: &mut self.peers,
            changes: &mut self.changes,
            endpoint: &self.endpoint,
            incident: &self.incident,
            me: self.me,
            now: self.now,
        }
    }

    pub(super) fn recovery(&mut self) -> Recovering<'_> {
        Recovering {
            is_device: self.replica.is_of_device(),
            progress: &mut self.progress,
            saver: &mut self.saver,
            changes: &mut self.changes,
            peers: &mut self.peers,
            route: &self.route,
            replica: &self.replica,
            incident: &self.incident,
            me: self.me,
            started_at: self.started_at,
            now: self.now,
        }
    }

    pub(super) fn router(&mut self) -> Routing<'_> {
        Routing {
            is_device: self.replica.is_of_device(),
            route: &mut self.route,
            peers: &mut self.peers,
            endpoint: &mut self.endpoint,
            random: &mut self.random,
            counters: &mut self.counters,
            changes: &mut self.changes,
            replica: &mut self.replica,
            incident: &self.incident,
            me: self.me,
            incarnation: self.incarnation,
            started_at: self.started_at,
            now: self.now,
            is_arriving: self.replicator.orders.is_arriving(),
        }
    }

    pub(super) fn saver(&mut self) -> Saving<'_> {
        Saving {
            saver: &mut self.saver,
            counters: &mut self.counters,
            changes: &mut self.changes,
            outputs: &mut self.outputs,
            replica: &self.replica,
            peaks: &self.replicator.telemetry.recent().peaks,
            incident: &self.incident,
            me: self.me,
            incarnation: self.incarnation,
            now: self.now,
        }
    }
}
