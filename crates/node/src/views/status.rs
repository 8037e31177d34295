//! The node's state, its links and its counters.

use std::collections::BTreeSet;

use echelon_api::{LinkStatus, NodeState, Status, Superior};
use echelon_crdt::MILLISECOND;
use echelon_incident::NodeId;

use super::View;
use crate::peer::Peer;

impl View<'_> {
    pub(super) fn status(&self) -> Status {
        let tree = &self.incident.tree;
        let parent = if self.is_device { self.replica.parent() } else { tree.parent_on_ground(self.me) };
        let parent = parent.filter(|_| !tree.is_post(self.me));
        let link = |(&id, peer): (&NodeId, &Peer)| {
            let session = self.endpoint.session(id);
            let is_child = self.replica.parent_of(id) == Some(self.me);
            let confirmed_at = session.filter(|session| session.has_heard()).map(|session| session.confirmed_at());
            let silence = session.map(|session| self.now - session.heard_at());
            let ((loss_out, loss_in), (sent_bytes, received_bytes)) =
                session.map(|session| (session.estimate().loss(), session.traffic())).unwrap_or_default();
            let [kbps_out, kbps_in] = self.link_rates.kbps(id);
            LinkStatus {
                peer: self.name(id),
                up: peer.is_up(self.now, confirmed_at),
                role: if tree.other_post(self.me) == Some(id) {
                    "post"
                } else if parent == Some(id) {
                    "parent"
                } else if is_child {
                    "child"
                } else {
                    "spare"
                }
                .to_owned(),
                silent_ms: silence.map(|silence| (silence / MILLISECOND) as u64),
                rtt_ms: session
                    .and_then(|session| session.estimate().round_trip())
                    .map(|trip| (trip / MILLISECOND) as u64),
                loss_out,
                loss_in,
                kbps_out,
                kbps_in,
                sent_bytes,
                received_bytes,
            }
        };
        let (callers, unopened) = (self.incident.callers_of(self.me), Peer::default());
        let awaited = callers.iter().filter(|&&id| !self.peers.contains_key(&id) && !tree.is_retired(id));
        let peers = self.peers.iter().chain(awaited.map(|id| (id, &unopened)));
        let drains = self.endpoint.drains();
        let sizes = self
            .replica
            .sizes()
            .into_iter()
            .chain([("held_inbox_ids", self.own.inbox.ids().len()), ("link_drains", drains as usize)]);
        let is_in_reach = |unit: NodeId| self.replica.reach().contains(unit.0);
        let superior = |unit: NodeId| Superior {
            unit: self.name(unit),
            in_reach: is_in_reach(unit) || tree.other_post(unit).is_some_and(is_in_reach),
        };
        let members = self.replica.members(self.me);
        let mut clashes = self.replica.clashing();
        self.replicator.telemetry.clashes().devices().for_each(|device| _ = clashes.insert(device.0));
        let clashes = clashes.intersection(&members);
        let clashes = BTreeSet::from_iter(clashes.iter().flat_map(|id| self.replica.names(NodeId(id))));
        Status {
            node: self.name(self.me),
            tier: self.incident.tree.tier_name(self.me).to_owned(),
            parent: parent.map(|parent| self.name(parent)),
            state: if self.progress.ready { NodeState::Ready } else { NodeState::CatchingUp },
            uptime_ms: self.uptime_ms(),
            fingerprint: self.incident.fingerprint_text(),
            chain: self
                .replica
                .units_above()
                .filter(|&unit| parent.is_some() && !tree.is_hosted(unit))
                .map(superior)
                .collect(),
            posts: self.posts(),
            links: peers.filter(|&(&id, _)| tree.host_of(id) != tree.host_of(self.me)).map(link).collect(),
            nets: self.nets(),
            counters: self
                .counters
                .by_name()
                .into_iter()
                .chain(sizes.map(|(name, size)| (name.to_owned(), size as u64)))
                .collect(),
            clashes: clashes.into_iter().collect(),
            revoked: self.is_revoked(),
            leads: self.units_led().into_iter().map(|unit| self.name(unit)).collect(),
            requests: self.asking.requests(self.now, |unit| self.name(unit)),
            off_shift: self.is_off_shift(self.me),
            cannot_save: self.saver.cannot_save,
            unheard: self.unheard(self.me),
            via: self.peers.own_via(self.replica, self.me).map(|carrier| self.name(carrier)),
            stranger: self.route.hosts.stranger.map(|crew| self.name(crew)),
            maybe_crew: self.own.card.maybe_crew().or_else(|| self.crew_before_late_move()).map(|crew| self.name(crew)),
            maybe_capabilities: self.own.card.maybe_capabilities().map(|values| self.capabilities(values)),
            doubts: self
                .doubts_of_inbox()
                .chain(self.doubt_of_other_post())
                .chain(
                    self.replica.cards().get(&self.me).and_then(|card| super::members::doubt_of_shift(card.past.duty)),
                )
                .chain(self.doubts_of_thefts())
                .chain(self.doubts_of_tree())
                .chain(self.clash_doubts(&self.replica.placed_in(self.me)))
                .chain(self.saver.doubt_of_unplaced_values())
                .chain(self.doubts_of_store())
                .chain(self.doubts_of_channels())
                .collect(),
        }
    }
}
