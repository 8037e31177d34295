//! A post adds the hosted units that a device or a unit needs, to work directly for a higher unit.

use echelon_api::ApiError;
use echelon_crdt::fingerprint;
use echelon_incident::{Act, NodeId, Tier, Topology};

use super::noun;
use crate::client::{NO_MEMBERS, Outcome};
use crate::writer::enrol::conflict;
use crate::writer::{Draft, Drafting};

/// Where a newcomer goes.
pub(in crate::writer) struct Berth {
    pub unit: NodeId,
    /// The unit that it is, or that people know it as.
    pub named: NodeId,
    /// The units that are yet to be added, from the top down, each with its parent.
    missing: Vec<(NodeId, NodeId)>,
}

impl Drafting<'_> {
    /// The unit itself if it is of that tier, and otherwise a hosted one below it which `has_room`. It changes nothing yet.
    pub(in crate::writer) fn find_berth(
        &self,
        named: NodeId,
        tier: Tier,
        has_room: impl Fn(NodeId) -> bool,
    ) -> Outcome<Berth> {
        let (tree, named) = (&self.incident.tree, self.incident.tree.place(named));
        let is_of_use = |&unit: &NodeId| tree.tier(unit) < tier || (tree.tier(unit) == tier && has_room(unit));
        let lowest_in = |above| {
            tree.hosted_by(above).into_iter().filter(is_of_use).max_by_key(|&unit| tree.tier(unit)).unwrap_or(above)
        };
        let mut berth = Berth { unit: lowest_in(named), named, missing: Vec::new() };
        while let Some(below) = tree.tier(berth.unit).below().filter(|&below| below <= tier) {
            let unit = tree.free_hosted_id(berth.unit, below).ok_or_else(|| out_of_ids(below))?;
            // The other post's addition of a lower one may have overtaken that of this one.
            berth.missing.push((unit, std::mem::replace(&mut berth.unit, lowest_in(unit))));
        }
        Ok(berth)
    }

    /// For a device. Only a post can make one.
    pub(in crate::writer) fn find_crew_berth(&self, name: &str, has_room: impl Fn(NodeId) -> bool) -> Outcome<Berth> {
        let may_add = self.incident.tree.is_post(self.me) && self.progress.ready;
        let unit = match may_add && self.incident.tree.is_unit(self.find(name)?) {
            true => self.find_serving_unit(name)?,
            false => self.find_crew(name)?,
        };
        self.refuse_repeater(unit, NO_MEMBERS)?;
        self.find_berth(unit, Tier::Crew, has_room)
    }

    /// Once nothing else can refuse the request. Returns the tree that has the berth.
    pub(in crate::writer) fn draft_berth(&self, draft: &mut Draft, berth: &Berth) -> Topology {
        let add = |tree: Topology, &(unit, parent): &(NodeId, NodeId)| {
            tree.with_changes([self.draft_tree_change(draft, unit, Act::add_hosted(parent))])
        };
        berth.missing.iter().fold(self.incident.tree.clone(), add)
    }

    /// Each start counts from a place of its own, so an id that only others know to be taken is unlikely to be given again.
    pub(in crate::writer) fn free_unit_id(&self, tier: Tier) -> Outcome<NodeId> {
        let unit = self.incident.tree.free_unit_id(self.me, tier, fingerprint(&self.incarnation));
        unit.ok_or_else(|| out_of_ids(tier))
    }
}

fn out_of_ids(tier: Tier) -> ApiError {
    conflict(format!("this post has given out all its ids for a new {}", noun(tier)))
}
