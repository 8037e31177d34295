//! Reads of the node's picture: its status, and a unit's summary and commands.

use echelon_api::{
    ApiError, Commands, CommandsQuery, ErrorCode, LinkStatus, NodeState, ReadingSummary, Stale, StateFilter, Status,
    Summary, Superior, UnitQuery,
};
use echelon_crdt::{Body, CommandId, Entry, MILLISECOND};
use echelon_incident::NodeId;
use echelon_link::Session;

use super::{Outcome, bad_request};
use crate::Node;
use crate::peer::Peer;
use crate::replica::{Interest, Published};

/// The most cancelled and expired commands that a list shows.
const PAST_COMMANDS_MAX: usize = 1_000;

pub(super) fn digest(digest: u64) -> String {
    format!("{digest:016x}")
}

impl Node {
    pub(super) fn status(&self) -> Status {
        let parent = self.replica.parent();
        let link = |(&id, peer): (&NodeId, &Peer)| {
            let session = self.endpoint.session(id);
            let is_child = self.replica.parent_of(id) == Some(self.me);
            let heard_at = session.map(|session| session.heard_at());
            let silence = heard_at.map(|at| self.now - at);
            let ((loss_out, loss_in), (sent_bytes, received_bytes)) =
                session.map(|session| (session.loss(), session.traffic())).unwrap_or_default();
            let [kbps_out, kbps_in] = self.link_rates.kbps(id);
            LinkStatus {
                peer: self.name(id),
                up: peer.is_up(self.now, heard_at),
                role: if parent == Some(id) {
                    "parent"
                } else if is_child {
                    "child"
                } else {
                    "spare"
                }
                .to_owned(),
                silent_ms: silence.map(|silence| (silence / MILLISECOND) as u64),
                rtt_ms: session.and_then(|session| session.round_trip()).map(|trip| (trip / MILLISECOND) as u64),
                loss_out,
                loss_in,
                kbps_out,
                kbps_in,
                sent_bytes,
                received_bytes,
            }
        };
        let drains: u64 = self.peers.keys().filter_map(|&id| self.endpoint.session(id)).map(Session::drains).sum();
        let sizes = self
            .replica
            .sizes()
            .into_iter()
            .chain([("held_inbox_ids", self.own.inbox.entered.len()), ("link_drains", drains as usize)]);
        let superior =
            |unit: NodeId| Superior { unit: self.name(unit), in_reach: self.replica.reach().contains(unit.0) };
        Status {
            node: self.name(self.me),
            tier: self.incident.tree.tier(self.me).name().to_owned(),
            parent: parent.map(|parent| self.name(parent)),
            state: if self.progress.ready { NodeState::Ready } else { NodeState::CatchingUp },
            chain: self.replica.units_above().map(superior).collect(),
            links: self.peers.iter().map(link).collect(),
            counters: self
                .counters
                .by_name()
                .into_iter()
                .chain(sizes.map(|(name, size)| (name.to_owned(), size as u64)))
                .collect(),
        }
    }

    /// Returns whether the reply must be marked as stale.
    pub(super) fn require_ready(&self, stale: Option<Stale>) -> Outcome<bool> {
        if self.progress.ready || stale.is_some() {
            return Ok(!self.progress.ready);
        }
        let message =
            "this node is catching up with its neighbours; try again shortly, or add stale=ok to see what it has";
        Err(ApiError::new(ErrorCode::CatchingUp, message))
    }

    /// The unit that a query names, if `is_in_view`. `what` says what the view is.
    pub(super) fn unit_in_view(
        &self,
        name: Option<&str>,
        what: &str,
        is_in_view: impl Fn(NodeId) -> bool,
    ) -> Outcome<NodeId> {
        let unit = name.map_or(Ok(self.replica.unit_of(self.me)), |name| self.find(name))?;
        if !self.incident.tree.is_unit(unit) {
            return Err(bad_request(format!("{} is a device; name a crew or a unit above one", self.name(unit))));
        }
        let message = || format!("{} holds {what}; ask {} or a unit above it", self.name(self.me), self.name(unit));
        if is_in_view(unit) { Ok(unit) } else { Err(ApiError::new(ErrorCode::OutOfView, message())) }
    }

    /// This node itself, or the unit below it that a query names. `what` is the kind of record that is asked for.
    pub(super) fn own_or_below(&self, name: Option<&str>, what: &str) -> Outcome<NodeId> {
        match name.filter(|&name| name != self.name(self.me)) {
            None => Ok(self.me),
            name => self.unit_in_view(name, &format!("only its own and its descendants' {what}"), |unit| {
                self.incident.tree.contains(self.me, unit)
            }),
        }
    }

    /// What this node needs by its place in the tree, whoever it carries.
    pub(super) fn own_interest(&self) -> Interest {
        Interest::of_bystander(self.me, self.replica.unit_of(self.me))
    }

    pub(super) fn summary(&mut self, query: &UnitQuery) -> Outcome<Summary> {
        let stale = self.require_ready(query.stale)?;
        let is_in_view = |unit| self.own_interest().touches(&self.incident.tree, unit);
        let unit =
            self.unit_in_view(query.unit.as_deref(), "the summaries of the units above and below it only", is_in_view)?;
        let summary = self.replica.summarise(unit, self.now).or_else(|| self.replica.summaries.get(&unit).cloned());
        let missing = || {
            ApiError::new(
                ErrorCode::CatchingUp,
                format!("no summary of {} has reached this node yet; try again", self.name(unit)),
            )
        };
        let Published { at, oldest, totals, .. } = summary.ok_or_else(missing)?;

        let catalogue = &self.incident.settings.catalogue;
        let capabilities =
            catalogue.capabilities.iter().cloned().zip(totals.capabilities).filter(|&(_, total)| total != 0);
        let readings =
            catalogue.readings.iter().zip(totals.readings).filter(|(_, stat)| stat.count > 0).map(|(kind, stat)| {
                let (sum, min, max) = (kind.value(stat.sum), kind.value(stat.min.into()), kind.value(stat.max.into()));
                (kind.name.clone(), ReadingSummary { count: stat.count.into(), sum, min, max })
            });
        Ok(Summary {
            unit: self.name(unit),
            age_ms: self.age_ms(at),
            oldest_ms: self.age_ms(oldest),
            devices: totals.devices.into(),
            present: totals.present.into(),
            capabilities: capabilities.collect(),
            events: totals.events,
            readings: readings.collect(),
            roster_digest: digest(totals.roster_digest),
            commands_digest: digest(totals.commands_digest),
            stale,
        })
    }

    pub(super) fn list_commands(&self, query: &CommandsQuery) -> Outcome<Commands> {
        let stale = self.require_ready(query.stale)?;
        let mut commands = self.commands_listed(query)?;
        commands.sort_unstable_by_key(|&(id, ..)| id);
        Ok(Commands {
            commands: commands.into_iter().map(|(id, entry, body)| self.describe(id, entry, body)).collect(),
            stale,
        })
    }

    pub(super) fn commands_listed(&self, query: &CommandsQuery) -> Outcome<Vec<(CommandId, &Entry, &Body)>> {
        let (replica, tree, view) = (&self.replica, &self.incident.tree, self.own_interest());
        let is_in_view = |unit| view.holds_commands_of(tree, unit);
        let unit = self.unit_in_view(
            query.unit.as_deref(),
            "the commands of its own strike team and chain of command only",
            is_in_view,
        )?;
        let listed = |id: CommandId| {
            let entry = &replica.commands()[&id];
            let scope = replica.scope(id.issuer(), &entry.header)?;
            let binds = tree.contains(unit, scope) || (tree.is_unit(entry.header.target) && tree.contains(scope, unit));
            let is_named = !self.awaits_name(entry.header.target);
            Some((id, entry, entry.body.as_deref()?))
                .filter(|_| binds && is_named && view.wants_body(replica, id, entry))
        };
        let mut commands: Vec<_> = replica.standing().filter_map(listed).collect();
        if query.state == Some(StateFilter::All) {
            let mut past: Vec<_> = replica
                .commands()
                .iter()
                .filter(|(_, entry)| entry.is_dead())
                .filter_map(|(&id, _)| listed(id))
                .collect();
            past.sort_by_key(|(_, entry, _)| std::cmp::Reverse(entry.issued.time()));
            commands.extend(past.into_iter().take(PAST_COMMANDS_MAX));
        }
        Ok(commands)
    }
}
