//! A device that has left a unit may still obey its orders, so it needs a way to that unit for their cancellations.
//!
//! Such a *former* unit counts like one above the device: a crew that leads to it, where the others don't, is dialled and sent
//! to. But a device is told nothing of what is in reach in other divisions. So it hails that unit's crews all along, slowly, and
//! they answer only once they are cut off from it.

use echelon_crdt::{CommandId, IdSet, Receipts, SECOND, Time};
use echelon_incident::{NodeId, Tier};

use super::Routing;
use super::search::hails::take_turn;

/// Time for the confirmation of a cancellation to go back the way that it came.
const CONFIRMED_WITHIN: Time = 60 * SECOND;
/// Hails in a tick. The teams that it has been with get all but one.
const HAILS: usize = 3;

#[derive(Default)]
pub struct FormerUnits {
    /// Those that are not above this device, and that can cancel an order which it has shown.
    pub(super) units: Vec<NodeId>,
    /// Where the next hails begin, in the teams that it has been with and in the rest.
    next: [u32; 2],
}

impl Routing<'_> {
    /// At every tick.
    pub(super) fn review_former_units(&mut self) {
        if !self.is_device {
            return;
        }
        let (tree, receipts, crew) = (&self.incident.tree, &self.replica.receipts, self.replica.crew_of(self.me));
        let next_issuer = |&last: &NodeId| Some(receipts.range(CommandId::all_of(last).end()..).next()?.0.issuer());
        let issuers = std::iter::successors(receipts.keys().next().map(|id| id.issuer()), next_issuer);
        let is_former = |&unit: &NodeId| !tree.contains(unit, crew);
        let has_order = |&issuer: &NodeId| {
            receipts.range(CommandId::all_of(issuer)).any(|(&id, receipts)| self.may_be_obeying(id, receipts))
        };
        let above = issuers.filter(is_former).filter(has_order).flat_map(|issuer| tree.lineage(issuer));
        let units: IdSet = above.filter(is_former).map(|unit| unit.0).collect();
        let units: Vec<NodeId> = units.iter().map(NodeId).collect();
        self.route.is_stale |= units != self.route.hosts.former.units;
        self.route.hosts.former.units = units;
    }

    /// As far as its issuer can tell. A lost disk leaves only the receipts.
    fn may_be_obeying(&self, id: CommandId, receipts: &Receipts) -> bool {
        let has = |rung| receipts.has(rung, self.me);
        let is_confirmed = |at| has(Receipts::ENDED) && self.now - at >= CONFIRMED_WITHIN;
        (has(Receipts::APPLIED) || has(Receipts::SHOWN))
            && !self.replica.commands().get(&id).is_some_and(|entry| entry.expired)
            && !self.replica.cancelled_at(id).is_some_and(is_confirmed)
    }

    /// The units above this node, and its former ones.
    pub(super) fn units_needed(&self) -> impl Iterator<Item = NodeId> {
        self.replica.superiors().chain(self.route.hosts.former.units.iter().copied())
    }

    pub(super) fn former_units_missed(&self) -> impl Iterator<Item = NodeId> {
        self.route.hosts.former.units.iter().copied().filter(|unit| !self.replica.reach().contains(unit.0))
    }

    /// For a device that reaches all the units above it.
    pub(super) fn former_crews_to_hail(&mut self) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        let crews_of = |unit| tree.units_of_tier(tree.team_of(unit), Tier::Crew);
        let known: IdSet = self.peers.keys().map(|crew| crew.0).collect();
        let unknown = IdSet::union(self.former_units_missed().map(crews_of)).minus(&known);
        let visits = self.replica.card(self.me).past.visits.0;
        let familiar = IdSet::union(visits.iter().map(|visit| crews_of(visit.crew))).intersection(&unknown);
        let [next_familiar, next_other] = &mut self.route.hosts.former.next;
        let mut crews = take_turn(&familiar, next_familiar, HAILS - 1);
        crews.extend(take_turn(&unknown.minus(&familiar), next_other, HAILS - crews.len()));
        crews
    }
}
