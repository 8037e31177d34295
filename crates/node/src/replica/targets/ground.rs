//! The *ground* of an order, a message or a list: the units in which it could concern a radio, even one of which only its crew knows.
//!
//! Each crew there gives its word, and a reply is whole only if all have. Both sides ask here, so neither waits for the other in vain.

use echelon_crdt::{CommandId, Entry, IdSet, Message};
use echelon_incident::{NodeId, Tier};

use crate::replica::Replica;

impl Replica {
    /// The crews that have been moved out of a unit on paper, and have yet to save that.
    pub fn crews_moving_out_of(&self, unit: NodeId) -> IdSet {
        IdSet::union(self.tree().moving_out_of(unit).map(|moved| self.tree().units_of_tier(moved, Tier::Crew)))
    }

    pub fn ground_of_unit(&self, unit: NodeId) -> Vec<NodeId> {
        [unit].into_iter().chain(self.crews_moving_out_of(unit).iter().map(NodeId)).collect()
    }

    pub fn ground_of_message(&self, message: &Message) -> Vec<NodeId> {
        if message.is_for_devices(self.tree()) { self.ground_of_unit(message.to) } else { Vec::new() }
    }

    /// No unit of it is under another. A reassignment can gain no one, so it has none.
    pub fn ground_of(&self, id: CommandId, entry: &Entry) -> Vec<NodeId> {
        let (tree, target) = (self.tree(), entry.header.target);
        let parts = |unit| {
            let is_in_place = tree.may_command(entry.first_order(id).issuer(), target) && tree.contains(target, unit);
            let own = if is_in_place { IdSet::default() } else { tree.units_of_tier(unit, Tier::Crew) };
            let crews = IdSet::union([own, self.crews_moving_out_of(unit)]);
            let bound = crews.iter().filter(|&crew| self.binds_anyone_in(id, entry, NodeId(crew)));
            IdSet::from_iter(bound.chain(is_in_place.then_some(unit.0)))
        };
        let all = IdSet::union(self.units_named_by(entry).filter(|_| !entry.is_reassignment()).map(parts));
        all.iter().map(NodeId).filter(|&unit| !tree.lineage(unit).skip(1).any(|it| all.contains(it.0))).collect()
    }

    /// The retired radios that may still be on the ground in a unit.
    pub fn leaving_in(&self, unit: NodeId) -> IdSet {
        self.leaving().iter().filter(|&radio| self.tree().may_contain(unit, self.crew_of(NodeId(radio)))).collect()
    }

    pub fn other_post(&self) -> Option<NodeId> {
        self.tree().other_post(self.me)
    }

    /// The units whose orders can bind this device, from the lowest of its own chain.
    pub fn issuers_over_us(&self) -> Vec<NodeId> {
        let (mut issuers, interest) = (Vec::from_iter(self.superiors()), self.own_interest());
        let followers = self
            .standing()
            .filter(|&id| self.followed(id).contains(self.me.0) || self.is_from_outside(id, &self.commands[&id]));
        for other in interest.other_chains(self.tree()).chain(followers.map(|id| id.issuer())) {
            if !issuers.contains(&other) {
                issuers.push(other);
            }
        }
        issuers
    }

    /// Whether this node is one of the crews there.
    pub fn is_crew_of(&self, ground: &[NodeId]) -> bool {
        self.tree().is_crew(self.me) && ground.iter().any(|&unit| self.tree().contains(unit, self.me))
    }
}
