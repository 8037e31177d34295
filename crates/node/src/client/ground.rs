//! Which parts of a reply's ground (`replica/targets/ground.rs`) this node can't hear, and which have yet to give their word.

use echelon_api::Partial;
use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Tier};

use super::Lookup;

impl Lookup<'_> {
    pub fn is_out_of_reach(&self, unit: NodeId) -> bool {
        unit != self.me && (self.is_revoked() || !self.replica.reach().contains(unit.0))
    }

    /// As the way to those in it, for which either post will do.
    fn is_cut_off(&self, unit: NodeId) -> bool {
        self.is_out_of_reach(unit) && self.incident.tree.other_post(unit).is_none_or(|post| self.is_out_of_reach(post))
    }

    /// Only a crew can take in a radio. But a unit that has ever had one may have given orders.
    fn may_be_manned(&self, unit: NodeId) -> bool {
        let tree = &self.incident.tree;
        let is_open = |crew: u32| self.replica.is_in_picture(NodeId(crew)) || tree.leaving().contains(crew);
        let is_former_parent =
            |unit| tree.changes().iter().any(|held| held.change.parents().skip(1).any(|it| it == unit));
        tree.units_of_tier(unit, Tier::Crew).iter().any(is_open)
            || !tree.is_retired(unit)
                && (!tree.began_empty(unit) || tree.units_in(unit).iter().map(NodeId).any(is_former_parent))
    }

    pub fn has_gone_home(&self, unit: NodeId) -> bool {
        let tree = &self.incident.tree;
        tree.is_retired(unit) && !tree.leaving().contains(unit.0) && !self.may_be_manned(unit)
    }

    /// Those below this node that keep its replies from being whole, though they are in no list of units.
    pub fn silent_retired_relays(&self) -> IdSet {
        let tree = &self.incident.tree;
        let relays = tree.leaving().intersection(&tree.units_in(self.me)).minus(self.replica.reach());
        relays.iter().filter(|&unit| !self.is_device && !self.has_gone_home(NodeId(unit))).collect()
    }

    /// The nearest units within `unit` to which there is no path.
    pub fn lost_within(&self, unit: NodeId) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        let is_nearest = |&other: &NodeId| {
            other != unit && other != self.me && tree.parent(other).is_some_and(|parent| !self.is_cut_off(parent))
        };
        tree.units_in(unit)
            .minus(self.replica.reach())
            .iter()
            .map(NodeId)
            .filter(is_nearest)
            .filter(|&other| self.may_be_manned(other))
            .collect()
    }

    /// Those of them that may hide a radio. A unit that began empty, has no one on the roster, and has not been seen to run, can hold only
    /// those who have walked there. The whole incident has their names anyway, unless the other post has enrolled more.
    /// So may a disk that this post has lost, and only the unit's division can rule that out.
    fn hiding_radios_within(&self, unit: NodeId) -> Vec<NodeId> {
        let (replica, tree, mut lost) = (self.replica, &self.incident.tree, self.lost_within(unit));
        if tree.is_post(unit) && !tree.posts().iter().any(|post| self.is_out_of_reach(NodeId(post))) {
            let is_unborn = |unit| tree.began_empty(unit) && replica.watermarks.of(unit).is_none();
            lost.retain(|&other| {
                let has_witness = tree.tier(other) != Tier::Division || self.progress.heard.added.contains(other.0);
                !(has_witness
                    && tree.units_in(other).iter().map(NodeId).all(is_unborn)
                    && replica.placed_in(other).is_empty())
            });
        }
        lost
    }

    /// The nearest units there that are out of reach, and may hide a radio.
    pub fn hiding_radios_on(&self, ground: &[NodeId]) -> Vec<NodeId> {
        let of_unit = |&unit: &NodeId| {
            let is_lost = self.is_cut_off(unit) && !self.has_gone_home(unit);
            is_lost.then_some(unit).into_iter().chain(self.hiding_radios_within(unit))
        };
        ground.iter().flat_map(of_unit).collect()
    }

    /// For a reply that awaits no one's word.
    pub fn sight_of(&self, ground: &[NodeId]) -> Partial {
        let out_of_reach = self.hiding_radios_on(ground).into_iter().map(|unit| self.name(unit)).collect();
        Partial { out_of_reach, ..Partial::default() }
    }

    /// The crews there that seem to be in reach, but have not `answered`. A unit stands for its crews if that is true of them all.
    pub fn yet_to_answer(&self, ground: &[NodeId], answered: &IdSet) -> Vec<NodeId> {
        let (tree, awaited) = (&self.incident.tree, self.replica.reach().minus(answered));
        let crews = |unit| tree.units_of_tier(unit, Tier::Crew);
        let (mut named, mut next) = (Vec::new(), ground.to_vec());
        next.retain(|&unit| !self.has_gone_home(unit));
        while let Some(unit) = next.pop() {
            match crews(unit) {
                all if !all.meets(&awaited) => {}
                all if (unit != self.me || tree.is_crew(unit)) && all.minus(&awaited).is_empty() => named.push(unit),
                _ => next.extend(tree.children(unit)),
            }
        }
        named.sort();
        named
    }
}
