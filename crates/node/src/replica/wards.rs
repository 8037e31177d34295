//! A device that works directly for `ic` is a *ward*. Every unit above it is on the disk of `ic`, so the units on the next machines down
//! keep a second copy of its card, critical events, maydays, messages and orders. They are its *witnesses*.
//!
//! With no deputy, `ic` is also the last holder of a radio that has left the roster, once no other relay serves above it. The witnesses
//! keep what can cost a life: its open maydays, and its places in roll calls.

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Topology};

use super::{Interest, Replica};

/// A span of a witness's log of critical events, in which it hides one ward's.
#[derive(Clone, Copy)]
pub struct HiddenSpan {
    pub ward: NodeId,
    pub first: u64,
    /// `None` until that radio joins this unit.
    pub end: Option<u64>,
    /// The first place whose event has yet to be shown since.
    pub unshown: u64,
}

impl HiddenSpan {
    pub fn open(ward: NodeId, first: u64) -> Self {
        Self { ward, first, end: None, unshown: first }
    }
}

impl Interest {
    /// Whether that side has a witness, or is on the way to one.
    pub fn is_witness(&self, tree: &Topology) -> bool {
        let is_next_to_ic = |&top: &NodeId| tree.named_parent(top).is_none_or(|parent| tree.is_top(parent));
        !self.is_device() && self.tops().iter().any(is_next_to_ic)
    }

    /// Whether it is a witness of this crew's devices.
    pub fn is_witness_for(&self, tree: &Topology, crew: NodeId) -> bool {
        tree.share_a_machine(crew, tree.top()) && self.is_witness(tree)
    }

    /// Whether the device's critical events belong on that side.
    pub fn keeps_events_of(&self, replica: &Replica, device: NodeId) -> bool {
        self.serves(device) || self.is_witness_for(replica.tree(), replica.crew_of(device))
    }

    /// The devices that it is a witness of, the revoked and the retired too.
    pub fn wards(&self, replica: &Replica) -> IdSet {
        let tree = replica.tree();
        let units = if self.is_witness(tree) { tree.hosted_by(tree.top()) } else { Vec::new() };
        IdSet::union(units.into_iter().filter(|&unit| tree.is_crew(unit)).map(|crew| replica.placed_in(crew)))
    }

    /// Those of these radios that have left the roster, and whose last holder but for the witnesses is `ic`.
    pub fn keeps_for_ic(&self, replica: &Replica, radios: &IdSet) -> IdSet {
        let tree = replica.tree();
        let has_any_left = !replica.amendments.retired().is_empty() || !tree.retired().is_empty();
        if !has_any_left || tree.posts().len() > 1 || !self.is_witness(tree) {
            return IdSet::default();
        }
        let left = radios.intersection(replica.amendments.retired());
        let wards = if left.is_empty() { left } else { left.intersection(&self.wards(replica)) };
        IdSet::union([wards, replica.gone_with_their_relays(radios)])
    }
}

impl Replica {
    /// Those of these radios that are of a retired unit right under `ic`, by their homes or by a retirement. It goes by the tree alone,
    /// as both ends of a link must agree, and no witness has their cards.
    fn gone_with_their_relays(&self, radios: &IdSet) -> IdSet {
        let tree = self.tree();
        let on_ic = tree.hosted_by(tree.top()).into_iter().chain([tree.top()]);
        let is_gone = |&unit: &NodeId| tree.is_unit(unit) && tree.is_retired(unit) && !tree.is_hosted(unit);
        let gone =
            Vec::from_iter(on_ic.filter(|&unit| !tree.is_crew(unit)).flat_map(|it| tree.children(it)).filter(is_gone));
        let at_home = gone.iter().flat_map(|&unit| [tree.listed_in(unit), tree.spares_in(unit)]);
        let may_have_visitors = !gone.is_empty() && radios.meets(tree.retired());
        let changes = tree.changes().iter().take_while(|_| may_have_visitors).map(|held| &held.change);
        let there = changes.filter(|it| gone.iter().any(|&unit| tree.contains(unit, it.unit)));
        let retired = there.filter_map(|it| Some(it.retirees()?.devices.clone()));
        IdSet::union(at_home.chain(retired).map(|all| all.intersection(radios)))
    }

    /// Whether a device's critical event has this place in the log only as a witness's copy.
    pub fn hides_place(&self, device: NodeId, place: u64) -> bool {
        let mut spans = self.notes.hidden_places.iter().filter(|span| span.ward == device);
        spans.any(|span| span.first <= place && span.end.is_none_or(|end| place < end))
    }

    /// Whether this unit can have had the device's records only as a witness. Its clients are then not shown them.
    pub fn has_only_witnessed(&self, device: NodeId) -> bool {
        let tree = self.tree();
        let visits = self.cards().get(&device).map(|card| card.past.visits.0).unwrap_or_default();
        let crews = || visits.iter().map(|visit| visit.crew).chain(tree.parent(device)).chain([self.crew_of(device)]);
        !self.is_of_device()
            && !tree.is_post(self.me)
            && !crews().any(|crew| tree.contains(self.me, crew))
            && (crews().any(|crew| tree.share_a_machine(crew, tree.top()))
                || (!self.gone_with_their_relays(&IdSet::of(device.0)).is_empty()
                    && !crews().any(|crew| tree.has_ever_commanded(self.me, crew))))
    }
}
