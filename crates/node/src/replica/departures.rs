//! When crews left the units that they were moved out of. An issuer that hears of a move late needs that, as its evacuations bound
//! a crew until then. The times travel with the move and with the word that it is saved, and a restart loses them.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::{NodeId, Tier, Topology, TreeChange};

use super::Replica;

/// Few nodes that have run for longer have yet to hear of a change.
pub const AGES_KEPT_FOR: Time = 24 * 3_600 * SECOND;

/// For a crew and a unit, a time since which that unit's new evacuations have not bound the crew.
pub type Departures = BTreeMap<(NodeId, NodeId), Time>;

impl Replica {
    /// After a change to the tree, of which a neighbour has `told` these times. A crew that has no time there left about now if this
    /// start `has_heard` it, and perhaps long ago if not. Returns the crews that have left any unit.
    pub fn note_departures(
        &mut self,
        before: &Topology,
        told: &Departures,
        has_heard: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> IdSet {
        let (tree, mut gone) = (&self.incident.tree, IdSet::default());
        let crews_of = |unit| before.moving_out_of(unit).chain([unit]).map(|it| before.units_of_tier(it, Tier::Crew));
        for crew in IdSet::union(tree.moved_since(before).flat_map(crews_of)).iter().map(NodeId) {
            let above = before.with_all_ever_above([crew]);
            let may_have_been_back = above.iter().any(|unit| tree.skips_a_move_since(before, NodeId(unit)));
            for pair @ (_, unit) in above.iter().map(|unit| (crew, NodeId(unit))) {
                let [was_in, is_in] = [before, tree].map(|tree| tree.may_contain(unit, crew));
                if is_in || may_have_been_back {
                    self.departures.remove(&pair);
                }
                if was_in && !is_in {
                    gone.insert(crew.0);
                    if let Some(at) = told.get(&pair).copied().or(has_heard(crew).then_some(now)) {
                        self.departures.entry(pair).or_insert(at);
                    }
                }
            }
        }
        gone
    }

    pub fn departures_by(&self, change: &TreeChange) -> impl Iterator<Item = ((NodeId, NodeId), Time)> {
        let is_moved = |crew| self.tree().takes_along(change, crew) || self.tree().contains(change.unit, crew);
        let all = self.departures.iter().take_while(|_| change.is_move());
        all.filter(move |&(&(crew, _), _)| is_moved(crew)).map(|(&pair, &at)| (pair, at))
    }
}
