//! Which changes to the tree a side needs first, and what they mean for orders and names.
//!
//! Every node gets every change. But a comparison takes those of a side's own chain with its orders, and those of its division
//! with its roster. No one waits for the rest.

#[cfg(test)]
mod model;

use echelon_crdt::{CommandId, Entry, IdSet};
use echelon_incident::{Departure, DepartureKey, Held, NodeId, Tier, Topology, TreeChange, TreeChangeId, name};

use super::{Gone, Interest, Published, Replica};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Nearness {
    /// It decides which orders that side needs, or whose signatures hold on them.
    Chain,
    /// It decides who is on that side's roster.
    Division,
    Far,
    /// It is of units that have gone home, and nothing that is still here needs it.
    Gone,
}

/// One side's view of the tree.
pub struct Surroundings<'a> {
    tree: &'a Topology,
    side: &'a Interest,
    pub chain: IdSet,
    pub divisions: IdSet,
    devices: IdSet,
    /// The enrolled radios that its roll calls name.
    named: IdSet,
    /// The serving units whose parents are retired, and all that give them their places.
    above_stranded: IdSet,
    gone: Gone,
}

impl Interest {
    pub fn surroundings<'a>(&'a self, tree: &'a Topology) -> Surroundings<'a> {
        let own: IdSet = self.places().map(|place| tree.division_of(place).0).collect();
        let held = || own.iter().map(NodeId).flat_map(|division| tree.moving_out_of(division).chain([division]));
        let at_home = held().flat_map(|unit| [tree.listed_in(unit), tree.spares_in(unit)]);
        let of_wards = if self.is_witness(tree) { tree.hosted_by(tree.top()) } else { Vec::new() };
        let beside = [tree.child_set(tree.top()), of_wards.iter().map(|unit| unit.0).collect()];
        Surroundings {
            tree,
            side: self,
            chain: tree.with_all_ever_above(self.issuers(tree).iter().map(NodeId)),
            divisions: IdSet::union(held().map(|unit| tree.units_in(unit)).chain(beside)),
            devices: IdSet::union(at_home.chain(self.served().cloned())),
            named: IdSet::default(),
            above_stranded: tree.with_all_ever_above(tree.stranded()),
            gone: Gone::default(),
        }
    }

    /// The units whose evacuations bind someone there only because a move has yet to be saved.
    pub fn other_chains<'a>(&'a self, tree: &'a Topology) -> impl Iterator<Item = NodeId> + 'a {
        let moves = tree.unsaved_moves().filter(|&(moved, _)| self.holds_commands_of(tree, moved));
        moves.flat_map(|(_, parent)| tree.lineage(parent))
    }

    /// Whether it is an evacuation that binds someone there by such a chain.
    pub(super) fn is_bound_on_paper(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        let tree = replica.tree();
        tree.unsaved_moves().next().is_some() && entry.is_evacuation() && {
            let unit = replica.unit_of(replica.amendments.current_radio(entry.header.target));
            let issuer = entry.first_order(id).issuer();
            let is_behind = |(crew, _)| tree.may_contain_by(issuer, unit, crew);
            (tree.may_contain(issuer, unit) || tree.unsaved_moves().any(is_behind))
                && tree.moving_out_of(unit).chain([unit]).any(|unit| self.holds_commands_of(tree, unit))
        }
    }
}

impl Surroundings<'_> {
    /// The retirement of a visitor changes the roster too, wherever its unit was. That of a former member changes its roll calls.
    pub fn with_visitors(mut self, replica: &Replica) -> Self {
        let visitors = replica.away.iter().filter(|(_, crew)| self.divisions.contains(crew.0));
        visitors.for_each(|(device, _)| _ = self.devices.insert(device.0));
        if !self.side.is_device() && self.tree.changes().iter().any(|held| self.tree.is_spent(&held.change)) {
            self.named = self.side.enrolled_in_roll_calls(replica);
        }
        Self { gone: self.side.gone(replica), ..self }
    }

    /// `None` for the history of units elsewhere, which a side does not need for the present tree.
    pub fn nearness(&self, change: &TreeChange) -> Option<Nearness> {
        match change.gone() {
            Some(_) => self.side.holds_lists_of(self.tree, change.unit).then_some(Nearness::Chain),
            None => self.unless_gone(self.nearness_of_change(change), self.gone.has_change(change)),
        }
    }

    fn unless_gone(&self, nearness: Option<Nearness>, has_gone: bool) -> Option<Nearness> {
        if has_gone { nearness.filter(|_| !self.side.is_device()).map(|_| Nearness::Gone) } else { nearness }
    }

    fn nearness_of_change(&self, change: &TreeChange) -> Option<Nearness> {
        let own = self.nearness_by_units(change);
        if self.tree.is_superseded(change.id()) {
            return own.filter(|&it| it != Nearness::Far).map(|_| Nearness::Far);
        }
        // A departure needs its crew's key and place. Those come with additions, which must not come without their retirements.
        let crews = match change.retirees() {
            _ if self.tree.departures().is_empty() => return own,
            Some(retirees) if self.tree.is_spent(change) => retirees.units.clone(),
            None if self.tree.is_spent(change) => self.tree.units_of_tier(change.unit, Tier::Crew),
            _ if change.key().is_some() => IdSet::of(change.unit.0),
            _ => return own,
        };
        let departures = crews.iter().flat_map(|crew| self.tree.departures_of(NodeId(crew)));
        departures.filter_map(|departure| self.nearness_of_departure(departure)).chain(own).min()
    }

    /// `None` also for one that a neighbour could not check.
    pub fn nearness_of_departure(&self, departure: &Departure) -> Option<Nearness> {
        self.distance_to(departure).filter(|_| self.tree.can_pass_on(departure))
    }

    fn distance_to(&self, departure: &Departure) -> Option<Nearness> {
        self.unless_gone(self.distance_by_units(departure), self.gone.has_departure(departure))
    }

    fn distance_by_units(&self, departure: &Departure) -> Option<Nearness> {
        let (tree, Departure { crew, moved, left, radios, .. }) = (self.tree, departure);
        // A device is not told who has saved a retirement, and both ends of its link must come to the same answer.
        let may_bind = match self.side.is_device() {
            true => !(tree.is_retired(*crew) && radios.minus(tree.retired()).is_empty()),
            false => !tree.is_over(departure),
        };
        let moves_any = |units: &IdSet| units.contains(crew.0) || (may_bind && units.contains(moved.unit.0));
        let leaves_chain = may_bind && left.meets(&self.chain);
        let names_ours = may_bind && self.side.served().any(|served| served.meets(radios));
        let leaves_a_team =
            || left.intersection(&self.divisions).iter().any(|it| tree.tier(NodeId(it)) == Tier::Strike);
        if moves_any(&self.chain) || names_ours || (leaves_chain && !self.side.is_device()) {
            Some(Nearness::Chain)
        } else if moves_any(&self.divisions) || leaves_chain || (may_bind && leaves_a_team()) {
            Some(Nearness::Division)
        } else {
            let is_in_force = tree.changes_of(moved.unit).any(|change| change.id() == *moved);
            (is_in_force && !tree.is_forgettable(*crew)).then_some(Nearness::Far)
        }
    }

    fn nearness_by_units(&self, change: &TreeChange) -> Option<Nearness> {
        let takes_ours = change.retirees().is_some_and(|retirees| retirees.devices.meets(&self.devices));
        // Without it, the crew would still seem to be in that team.
        let takes_a_crew_out = || {
            change.is_move()
                && self.tree.is_crew(change.unit)
                && !self.tree.is_spent(change)
                && change.parents().any(|team| self.divisions.contains(team.0))
        };
        if change.changes_any(&self.chain) {
            Some(Nearness::Chain)
        } else if takes_ours || change.changes_any(&self.divisions) || takes_a_crew_out() {
            Some(Nearness::Division)
        } else {
            let is_named = change.retirees().is_some_and(|retirees| retirees.devices.meets(&self.named));
            (is_named || !self.tree.is_spent(change) || change.changes_any(&self.above_stranded))
                .then_some(Nearness::Far)
        }
    }

    /// Of those who have saved a change, the ones that this side needs to know of. Any unit may have a retired radio on a roll call,
    /// and a device's message may await anyone of its division, even after their crew has left that.
    pub fn share_of(&self, Held { change, saved_by }: &Held) -> IdSet {
        let tree = self.tree;
        let is_awaited = |place| {
            let units = tree.units_in(tree.division_of(place));
            let mut departures = tree.departures().iter().filter(|it| it.left.meets(&units));
            change.changes_any(&units)
                || change.retirees().is_some_and(|retirees| departures.any(|it| it.radios.meets(&retirees.devices)))
        };
        if change.is_move() || !self.side.is_device() || self.side.places().any(is_awaited) {
            return saved_by.clone();
        }
        IdSet::union(self.side.served().map(|served| saved_by.intersection(served)))
    }
}

impl Replica {
    /// All that an evacuation of a unit binds, but for the retired.
    pub fn on_the_ground_in(&self, unit: NodeId) -> IdSet {
        IdSet::union([unit].into_iter().chain(self.tree().moving_out_of(unit)).map(|unit| self.members(unit)))
    }

    /// The radios that have been retired with their units, and may still be on the ground.
    pub fn leaving(&self) -> IdSet {
        let untold = self.tree().leaving().intersection(&self.tree().devices()).minus(self.amendments.shut_out());
        // An honest retirement may list a radio whose enrolment is void.
        let void = untold.iter().take_while(|_| self.tree().may_name_void_changes());
        let void = void.filter(|&radio| self.lacks_enrolment(NodeId(radio))).collect();
        IdSet::union([untold.minus(&void), self.staying_on()])
    }

    /// For a retired unit, whether a relay or a radio in it may still be on the ground.
    pub fn lingers(&self, unit: NodeId) -> bool {
        self.tree().units_in(unit).meets(self.tree().leaving())
            || self.placed_in(unit).meets(&self.leaving())
            || !self.members(unit).is_empty()
    }

    /// The retired radios that are in serving crews, which they joined unknown to the post or afterwards.
    pub fn staying_on(&self) -> IdSet {
        let tree = self.tree();
        if tree.retired().is_empty() {
            return IdSet::default();
        }
        let (retired, view) =
            (tree.retired().intersection(&tree.devices()).minus(self.amendments.shut_out()), self.own_interest());
        let with_their_crews = tree.at_home_in_retired_crews().minus(&self.away.keys().map(|radio| radio.0).collect());
        let is_serving = |crew| !tree.is_retired(crew) && view.wants_roster_of(tree, crew);
        retired.minus(&with_their_crews).iter().filter(|&radio| is_serving(self.crew_of(NodeId(radio)))).collect()
    }

    /// Those of them that a command binds, if it is an evacuation that has not expired.
    pub fn leaving_under(&self, id: CommandId, entry: &Entry) -> IdSet {
        let leaving = if entry.is_evacuation() && !entry.expired { self.leaving() } else { IdSet::default() };
        leaving.iter().filter(|&radio| self.binds(id, entry, NodeId(radio))).collect()
    }

    /// The devices of a unit that are on the roster, though their crews are retired.
    pub fn left_behind_in(&self, unit: NodeId) -> IdSet {
        let tree = self.tree();
        let visitors = self.away.iter().filter(|&(_, &crew)| tree.is_retired(crew)).map(|(device, _)| device.0);
        let candidates = self.on_roster(&IdSet::union([tree.at_home_in_retired_crews(), visitors.collect()]));
        let is_ours = |crew| tree.is_retired(crew) && tree.contains(unit, crew);
        let is_left = |&device: &u32| match self.crew_of(NodeId(device)) {
            crew if device == unit.0 => tree.is_retired(crew),
            crew => is_ours(crew),
        };
        candidates.iter().filter(is_left).collect()
    }

    /// The radios on the roster that are in no known unit, as theirs was added by a post that has been revoked. Any unit's order may be
    /// meant for them. Once a post has [counted them](Self::counted_in_void_units), it leaves out those of whose next move this
    /// node would not hear.
    pub fn in_void_units(&self) -> IdSet {
        if !self.tree().may_name_void_changes() {
            return IdSet::default();
        }
        let (tree, view) = (self.tree(), self.own_interest());
        let away = IdSet::from_iter(self.away.keys().map(|device| device.0));
        let placed = IdSet::union(tree.children(tree.top()).map(|division| self.placed_in(division)));
        let is_counted = self.summary_from_post().is_some_and(|summary| summary.at > Some(self.voided_at));
        let is_ours = |&device: &u32| !is_counted || device == self.me.0 || view.wants_roster_of(tree, NodeId(device));
        self.on_roster(&IdSet::union([&away, self.amendments.enrolled()]).minus(&placed))
            .iter()
            .filter(is_ours)
            .collect()
    }

    /// How many such radios there are by a post's last report, which has those that this node has never heard of.
    pub fn counted_in_void_units(&self) -> u32 {
        self.summary_from_post().filter(|_| self.tree().may_name_void_changes()).map_or(0, |summary| summary.members)
    }

    fn summary_from_post(&self) -> Option<&Published> {
        self.summaries.get(&self.tree().top()).filter(|_| !self.tree().is_post(self.me))
    }

    pub fn has_radios_in_void_units(&self) -> bool {
        self.counted_in_void_units() > 0 || !self.in_void_units().is_empty()
    }

    /// The history of other divisions: their superseded changes, and their units that have gone home, unless an order or a roll call
    /// here names those, or they are among the `signers` of other records. The departures by those changes go with them. Each list is sorted.
    pub fn needless_history(&self, side: &Interest, signers: &IdSet) -> (Vec<TreeChangeId>, Vec<DepartureKey>) {
        let tree = self.tree();
        if tree.is_post(self.me) || tree.changes().is_empty() {
            return Default::default();
        }
        let around = side.surroundings(tree).with_visitors(self);
        let of_orders = self.commands().iter().flat_map(|(id, entry)| [id.issuer(), entry.header.target]);
        let of_orders = of_orders.chain(signers.iter().map(NodeId));
        let of_orders = tree.with_all_ever_above(of_orders.filter(|&node| tree.is_unit(node)));
        let units = of_orders
            .iter()
            .map(NodeId)
            .chain(tree.stranded().filter_map(|unit| tree.parent(unit)))
            .map(|unit| unit.0)
            .collect();
        let on_roll_calls = self.receipts.values().flat_map(|all| all.rungs()).map(|(_, nodes)| nodes);
        let followed = IdSet::union(self.messages.open.values().map(|filed| self.radios_followed_by(&filed.message)));
        let named = IdSet::union(on_roll_calls.chain([&units, &followed]));
        let changes = || tree.all_changes().map(|held| &held.change);
        let far = changes().filter(|change| around.nearness(change).is_none_or(|nearness| nearness == Nearness::Far));
        let unnamed =
            far.filter_map(|it| it.retirees()).filter(|it| !it.units.meets(&named) && !it.devices.meets(&named));
        let gone = IdSet::union(unnamed.map(|retirees| &retirees.units));
        let is_all_gone = |change: &TreeChange| change.retirees().is_none_or(|it| it.units.minus(&gone).is_empty());
        // A list may have come in place of a retirement.
        let (listed, ours) =
            (tree.listed_as_gone().minus(&named), IdSet::union([&named, &around.chain, &around.devices]));
        let is_needless = |change: &TreeChange| match change.gone() {
            Some(nodes) => around.nearness(change).is_none() && nodes.iter().all(|it| !it.meets(&ours)),
            None if tree.is_spent(change) => {
                let is_listed = change.retirees().is_none() && listed.contains(change.unit.0);
                (gone.contains(change.unit.0) && is_all_gone(change))
                    || (is_listed && around.nearness(change).is_none())
            }
            None => around.nearness(change).is_none(),
        };
        let mut ids = Vec::from_iter(changes().filter(|change| is_needless(change)).map(|change| change.id()));
        ids.sort_unstable();
        let is_of_needless_move =
            |it: &Departure| tree.change(it.moved).is_none() || ids.binary_search(&it.moved).is_ok();
        let departures = tree
            .departures()
            .iter()
            .filter(|it| (gone.contains(it.crew.0) || is_of_needless_move(it)) && around.distance_to(it).is_none());
        let keys = departures.map(|departure| departure.key()).collect();
        (ids, keys)
    }

    /// A retired unit is shown only while someone is left in it.
    pub fn is_in_picture(&self, unit: NodeId) -> bool {
        !self.tree().is_retired(unit) || unit == self.unit_of(self.me) || !self.members(unit).is_empty()
    }

    /// The other serving units that have been given this one's name.
    pub fn rival_units(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let tree = self.tree();
        let own = tree.listing(unit).filter(|_| tree.is_added(unit) && !tree.is_retired(unit));
        let namesakes = own.map(|own| name::matching(own.name, tree.added_names())).unwrap_or_default();
        namesakes.into_iter().filter(move |&other| other != unit && !tree.is_retired(other))
    }
}
