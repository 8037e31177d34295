//! Which units may have a radio with an open mayday, while its crew is being moved.

use echelon_incident::{Act, Held, NodeId};

use super::Replica;

impl Replica {
    /// Whether a node's unit is still bound by a chain that it has been moved out of.
    pub fn has_unsaved_move(&self, node: NodeId) -> bool {
        self.tree().lineage(self.unit_of(node)).any(|unit| self.tree().also_under(unit).next().is_some())
    }

    /// Its own, and those of its team that have taken it along.
    pub fn moves_of_crew(&self, crew: NodeId) -> impl Iterator<Item = &Held> {
        let tree = self.tree();
        let changes = tree.lineage(crew).take_while(move |_| tree.is_crew(crew)).flat_map(|unit| tree.changes_of(unit));
        let moves =
            changes.filter(move |change| change.is_move() && (change.unit == crew || tree.takes_along(change, crew)));
        moves.filter_map(|change| tree.change(change.id()))
    }

    /// Whether it has an open mayday, and would seem to be in a moved crew without its card.
    pub fn is_caller_from_moved_crew(&self, device: NodeId) -> bool {
        let is_moved = |home| self.moves_of_crew(home).next().is_some();
        self.maydays.open_of(device).next().is_some() && self.tree().parent(device).is_some_and(is_moved)
    }

    /// No news will come of such a caller, whether or not its crew ever saves a move.
    fn has_gone_home(&self, caller: NodeId) -> bool {
        self.tree().is_retired(caller) && !self.leaving().contains(caller.0)
    }

    /// Whether a caller in this crew may be under a unit, as the crew has yet to save its move.
    pub fn may_have_caller(&self, unit: NodeId, caller: NodeId, crew: NodeId) -> bool {
        let tree = self.tree();
        match self.has_gone_home(caller) && tree.is_placed(crew) {
            true => tree.contains(unit, crew),
            false => tree.may_contain(unit, crew),
        }
    }

    /// The units that a caller's crew has left without news of that caller.
    pub fn may_have_stayed_in(&self, caller: NodeId) -> impl Iterator<Item = NodeId> {
        let is_unheard = move |held: &&Held| {
            let (joined, moved_at) = (self.last_move(caller), self.tree_changed_at.get(&held.change.id()));
            !(held.saved_by.contains(caller.0) || (joined.is_exact && moved_at.is_some_and(|&at| joined.by > at)))
        };
        let is_awaited = !self.has_gone_home(caller);
        self.moves_of_crew(self.crew_of(caller)).take_while(move |_| is_awaited).filter(is_unheard).flat_map(|held| {
            match &held.change.act {
                Act::Move { formers, bound, .. } => formers.iter().copied().take(bound.formers as usize),
                _ => [].iter().copied().take(0),
            }
        })
    }
}
