//! The departures that a node holds, and which of them the writer of another record knew.

use std::sync::Arc;

use super::Topology;
use super::overlay::has_departed;
use crate::{Cause, Departure, DepartureId, DepartureKey, IdSet, NodeId, TreeChange, TreeChangeId};

// The records.
impl Topology {
    /// With these too, which are well formed and genuine.
    pub fn with_departures(&self, departures: impl IntoIterator<Item = Arc<Departure>>) -> Self {
        let mut all = self.departures().to_vec();
        all.extend(departures);
        all.sort_by_key(|it| it.key());
        all.dedup_by_key(|it| it.key());
        // A crew's own conversion of its old disk takes the place of this node's.
        let is_signed_conversion = |it: &&Arc<Departure>| it.cause == Cause::Converted && it.signature.is_some();
        let converted = Vec::from_iter(all.iter().filter(is_signed_conversion).map(|it| it.id()));
        all.retain(|it| it.signature.is_some() || converted.binary_search(&it.id()).is_err());
        self.with_records(self.overlay.held.clone(), self.overlay.superseded.clone(), all.into())
    }

    /// `keys` are sorted.
    pub fn without_departures(&self, keys: &[DepartureKey]) -> Self {
        let kept = self.departures().iter().filter(|it| keys.binary_search(&it.key()).is_err()).cloned();
        self.with_records(self.overlay.held.clone(), self.overlay.superseded.clone(), kept.collect())
    }

    /// In the order of their keys.
    pub fn departures(&self) -> &[Arc<Departure>] {
        &self.overlay.departures
    }

    pub fn departure(&self, key: DepartureKey) -> Option<&Arc<Departure>> {
        self.departures().binary_search_by_key(&key, |it| it.key()).ok().map(|place| &self.departures()[place])
    }

    pub fn departures_of(&self, crew: NodeId) -> &[Arc<Departure>] {
        let all = self.departures();
        &all[all.partition_point(|it| it.crew < crew)..all.partition_point(|it| it.crew <= crew)]
    }

    /// Whether a unit is known to have saved a move. A crew says so only by a departure.
    pub fn has_saved(&self, unit: NodeId, moved: TreeChangeId) -> bool {
        match self.is_crew(unit) {
            true => has_departed(self.departures(), unit, moved),
            false => self.change(moved).is_some_and(|held| held.saved_by.contains(unit.0)),
        }
    }

    /// The unsigned departure, with no radios yet, of a crew that saves this move now.
    ///
    /// It leaves each unit whose evacuations bind it, unless that is in its new chain. If the move has lost to another, it also
    /// leaves the parent that the move gave, where some nodes have counted it.
    pub fn departure_by(&self, crew: NodeId, moved: &TreeChange, cause: Cause) -> Departure {
        let given = moved.parents().next().filter(|_| self.contains(moved.unit, crew));
        let has_bound = |unit| self.may_contain(unit, crew) || given.is_some_and(|it| self.may_contain(unit, it));
        let above = self.with_all_ever_above([crew].into_iter().chain(given));
        let from = IdSet::from_iter(above.iter().filter(|&unit| has_bound(NodeId(unit))));
        let left = from.iter().filter(|&unit| !self.contains(NodeId(unit), crew)).collect();
        let (radios, elsewhere) = Default::default();
        Departure { crew, moved: moved.id(), cause, from, left, radios, elsewhere, signature: None }
    }
}

// What other records say of them.
impl Topology {
    /// Whether its crew and all its radios have been retired, and are known to be off the ground.
    pub fn is_over(&self, departure: &Departure) -> bool {
        let has_gone_home = |node| self.is_retired(NodeId(node)) && !self.leaving().contains(node);
        has_gone_home(departure.crew.0) && departure.radios.iter().all(has_gone_home)
    }

    /// The shortest list that shows its writer to know every departure of a crew that is held here. Sorted.
    pub fn last_departures_of(&self, crew: NodeId) -> Vec<DepartureId> {
        let all = self.departures_of(crew);
        let is_last = |it: &&Arc<Departure>| !all.iter().any(|later| self.comes_after(later.id(), it));
        let mut ids = Vec::from_iter(all.iter().filter(is_last).map(|it| it.id()));
        ids.dedup();
        ids
    }

    /// Whether a record that has `named` these as a crew's last departures was written without knowing another. That takes the moves
    /// of them all, and is false until those have come.
    pub fn is_unknown_to(&self, named: &[DepartureId], departure: &Departure) -> bool {
        let has_move = |it: &Departure| self.change(it.moved).is_some();
        let is_held = |id: DepartureId| self.departures_of(id.crew).iter().any(|it| it.id() == id && has_move(it));
        let is_other = |&id: &DepartureId| {
            id != departure.id() && is_held(id) && has_move(departure) && !self.comes_after(id, departure)
        };
        named.iter().all(is_other)
    }

    /// Whether the same crew wrote it, for a move that supersedes the other's.
    fn comes_after(&self, id: DepartureId, other: &Departure) -> bool {
        let held = |tag| self.change(TreeChangeId { tag, ..other.moved }).map(|held| &held.change);
        id.crew == other.crew
            && other.cause != Cause::Undone
            && held(id.tag).zip(held(other.moved.tag)).is_some_and(|(later, earlier)| later.supersedes(earlier))
    }
}
