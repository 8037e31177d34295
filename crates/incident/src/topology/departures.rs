//! The departures that a node holds, and which of them the writer of another record knew.

use std::sync::Arc;

use super::overlay::{has_departed, has_given_up};
use super::{Held, Topology};
use crate::{Cause, Departure, DepartureId, DepartureKey, IdSet, NodeId, Tier, TreeChange, TreeChangeId};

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

    /// Whether a neighbour that has the same changes in force can check it, and can tell where its crew is.
    pub fn can_pass_on(&self, departure: &Departure) -> bool {
        let may_be_by_void_relay = self.void_relays_of(self.host_of(departure.crew)).next().is_some();
        departure.signature.is_some()
            && self.is_placed(departure.crew)
            && !(may_be_by_void_relay && self.keys.as_deref().is_some_and(|keys| !departure.is_genuine(self, keys)))
    }

    /// Whether a unit is known to have saved a move. A crew says so only by a departure.
    pub fn has_saved(&self, unit: NodeId, moved: TreeChangeId) -> bool {
        match self.is_crew(unit) {
            true => has_departed(self.departures(), unit, moved),
            false => self.change(moved).is_some_and(|held| held.saved_by.contains(unit.0)),
        }
    }

    /// Whether a move has lost to the retirement of its new parent.
    pub fn has_lost(&self, moved: TreeChangeId) -> bool {
        self.overlay.lost.contains(&moved)
    }

    /// Such moves of a crew or its team that it has yet to give up.
    pub fn moves_to_give_up(&self, crew: NodeId) -> impl Iterator<Item = TreeChangeId> + '_ {
        self.overlay.lost.iter().copied().filter(move |&moved| {
            self.is_crew(crew) && self.may_contain(moved.unit, crew) && !has_given_up(self.departures(), crew, moved)
        })
    }

    /// Whether a team's move awaits a crew's departure. Its post names the crews that it knows, and those who know others add them.
    pub fn takes_along(&self, moved: &TreeChange, crew: NodeId) -> bool {
        let is_added = |held: &Held| moved.is_move() && self.is_crew(crew) && held.saved_by.contains(crew.0);
        moved.crews().iter().any(|&(one, _)| one == crew) || self.change(moved.id()).is_some_and(is_added)
    }

    /// The crews in a moved team that its move does not take along.
    pub fn crews_missed_by(&self, moved: &TreeChange) -> IdSet {
        let team = Some(moved.unit).filter(|&unit| moved.is_move() && self.tier(unit) == Tier::Strike);
        let crews = team.into_iter().flat_map(|team| self.children(team).chain(self.moving_out_of(team)));
        let is_missed = |&crew: &NodeId| {
            !self.takes_along(moved, crew)
                && !self.has_gone_home(crew)
                && !moved.leaves_behind(crew, self.last_move_of(crew))
        };
        crews.filter(is_missed).map(|crew| crew.0).collect()
    }

    fn has_gone_home(&self, node: NodeId) -> bool {
        self.is_retired(node) && !self.leaving().contains(node.0)
    }

    /// The unsigned departure, with no radios yet, of a crew that saves this move now.
    ///
    /// It leaves each unit whose evacuations bind it, unless that is in its new chain. If the move has lost to another, it also
    /// leaves the parent that the move gave, where some nodes have counted it.
    ///
    /// An old disk has only a unit's last move, so a converted departure also leaves the units that earlier moves left.
    pub fn departure_by(&self, crew: NodeId, moved: &TreeChange, cause: Cause) -> Departure {
        let given = moved.parents().next().filter(|_| self.contains(moved.unit, crew));
        self.departure_to(self, crew, given, moved.id(), cause)
    }

    /// Likewise for each crew that a warrant has taken out of a unit, as the tree `after` it lacks a move or has it again.
    pub fn departures_by_warrant(&self, warrant: &TreeChange, after: &Self) -> impl Iterator<Item = Departure> {
        let crews = IdSet::union(after.moved_since(self).map(|unit| self.units_of_tier(unit, Tier::Crew)));
        let all = Vec::from_iter(crews.iter().map(NodeId)).into_iter().map(move |crew| {
            self.departure_to(after, crew, None, TreeChangeId { unit: crew, tag: warrant.id().tag }, Cause::Undone)
        });
        all.filter(|it| it.left.iter().any(|unit| !after.may_contain(NodeId(unit), it.crew)))
    }

    fn departure_to(
        &self,
        after: &Self,
        crew: NodeId,
        given: Option<NodeId>,
        moved: TreeChangeId,
        cause: Cause,
    ) -> Departure {
        let has_bound = |unit| self.may_contain(unit, crew) || given.is_some_and(|it| self.may_contain(unit, it));
        let above = self.with_all_ever_above([crew].into_iter().chain(given));
        let from = IdSet::from_iter(above.iter().filter(|&unit| cause == Cause::Converted || has_bound(NodeId(unit))));
        let left = from.iter().filter(|&unit| !after.contains(NodeId(unit), crew)).collect();
        let (radios, elsewhere) = Default::default();
        Departure { crew, moved, cause, from, left, radios, elsewhere, signature: None }
    }
}

// What other records say of them.
impl Topology {
    /// Whether its crew and all its radios have been retired, and are known to be off the ground.
    pub fn is_over(&self, departure: &Departure) -> bool {
        self.has_gone_home(departure.crew) && departure.radios.iter().all(|radio| self.has_gone_home(NodeId(radio)))
    }

    /// The shortest list that shows its writer to know every departure of a crew that is held here. Sorted.
    pub fn last_departures_of(&self, crew: NodeId) -> Vec<DepartureId> {
        self.last_departures_among(&Vec::from_iter(self.departures_of(crew).iter().map(Arc::as_ref)))
    }

    /// Likewise for some of a crew's departures, which are in order.
    pub fn last_departures_among(&self, all: &[&Departure]) -> Vec<DepartureId> {
        let is_last = |it: &&&Departure| !all.iter().any(|later| self.comes_after(later.id(), it));
        let mut ids = Vec::from_iter(all.iter().filter(is_last).map(|it| it.id()));
        ids.dedup();
        ids
    }

    /// Whether a record that has `named` these as a crew's last departures was written without knowing another. That takes the moves
    /// of them all, and is false until those have come. A void one may never come.
    pub fn is_unknown_to(&self, named: &[DepartureId], departure: &Departure) -> bool {
        let has_move = |it: &Departure| self.change(it.moved).is_some() || self.may_name_void_changes();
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
            && held(id.tag).zip(held(other.moved.tag)).is_some_and(|(later, earlier)| later.supersedes(earlier))
    }
}
