//! An amendment that a stolen post has signed is *void* once the authority has revoked that post, unless a revocation keeps it.
//! The roster is folded from the others. A void one is kept, as a second revocation may keep it, and as it ties an id to a name.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::{Amendment, AmendmentId, NodeId, Topology, name};

use super::{Amendments, under};
use crate::period::Timer;
use crate::replica::Replica;

/// How often a revoked radio asks whether it still is, and for how long.
const ASKS_EVERY: Time = 300 * SECOND;
const ASKS_FOR: Timer = Timer::new(15 * SECOND, 12);

impl Amendments {
    pub fn void(&self) -> &BTreeMap<AmendmentId, Arc<Amendment>> {
        &self.void
    }

    /// Whether it stands or is void, if it is in memory.
    pub fn record(&self, id: AmendmentId) -> Option<&Arc<Amendment>> {
        self.records.get(&id).or_else(|| self.void.get(&id))
    }

    /// For an id that only a thief has given out.
    pub fn void_enrolment(&self, radio: NodeId) -> Option<&Arc<Amendment>> {
        under(&self.void, radio).find(|it| it.newcomer().is_some() && !self.enrolled.contains(radio.0))
    }

    /// The radios that have the names which a thief gave to radios of its own.
    pub fn bearers(&self) -> IdSet {
        self.bearers.values().map(|radio| radio.0).collect()
    }

    /// It goes by the name, as a thief can say that its radio replaces any other.
    pub(super) fn find_bearers(&mut self, tree: &Topology) {
        let bearer = |id: &AmendmentId| {
            let name = &self.void_enrolment(id.device)?.newcomer()?.name;
            let founder = tree.find(&name::lower(name)).filter(|&node| tree.is_device(node));
            let rank = |&radio: &NodeId| (!self.retired.contains(radio.0), self.generation(radio));
            Some((id.device, founder.into_iter().chain(self.named(name)).max_by_key(rank)?))
        };
        let unreplaced = self.void.keys().filter(|id| !self.successors.contains_key(&id.device));
        self.bearers = unreplaced.filter_map(bearer).collect();
    }
}

impl Replica {
    /// Works out the roster afresh, with these amendments void too.
    pub fn refold_roster(&mut self, void: impl IntoIterator<Item = Arc<Amendment>>, now: Time) {
        let (tree, amendments) = (self.tree().clone(), &mut self.amendments);
        for amendment in void {
            amendments.records.remove(&amendment.id());
            amendments.awaited.remove(&amendment.id().device);
            self.resting.drop_enrolment(amendment.id());
            amendments.void.insert(amendment.id(), amendment);
        }
        let Amendments { records, enrolled, retired, shut_out, contested, by_name, revoked_names, successors, .. } =
            amendments;
        (*enrolled, *retired, *shut_out, *contested, *by_name, *revoked_names, *successors) = Default::default();
        std::mem::take(records).into_values().for_each(|amendment| amendments.insert(amendment));
        self.resting.enrolments(0..u32::MAX).for_each(|id| amendments.leave_to_disk(id));
        (self.voided_at, self.moves) = (now, self.moves + 1);
        self.retree(tree);
        let Amendments { retired, retired_by, .. } = &mut self.amendments;
        retired_by.retain(|radio, _| retired.contains(radio.0));
    }

    /// After one amendment has been joined. A start does this once, when it has read them all.
    pub(super) fn follow_void_radios(&mut self) {
        if !self.is_loading {
            self.amendments.find_bearers(&self.incident.tree);
        }
    }

    /// Whether its key is revoked, or was given out by a thief.
    pub fn is_revoked(&self, radio: NodeId) -> bool {
        self.amendments.shut_out.contains(radio.0) || self.amendments.void_enrolment(radio).is_some()
    }

    /// Whether this radio knows that it is revoked, and so would only be told so again. Its revocation may be a thief's, so it still
    /// dials after each start, and now and then.
    pub fn keeps_silent(&self, now: Time) -> bool {
        let asks_for = ASKS_FOR.at(self.path_period);
        let since = || self.amendments.retired_by.get(&self.me).map_or(self.started_at, |told| told - asks_for);
        self.amendments.shut_out.contains(self.me.0) && (now - since()) % ASKS_EVERY >= asks_for
    }
}
