//! What the nodes on the lower side of a link need. Both ends work it out alike, so they can compare digests of it.

mod amendments;
mod other_teams;
mod parts;

pub use amendments::names_radio;
pub use parts::{Part, gap_of_list, signed_part};

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Entry, Header, IdSet, Join, Receipts};
use echelon_incident::{NodeId, Tier, Topology};

use super::Replica;

/// The devices that are served through a side that their crew is not on, by crew.
pub type Guests = BTreeMap<NodeId, IdSet>;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Interest {
    /// The units on that side that have no ancestor there: one, unless it carries others. For a device, its crew.
    tops: Vec<NodeId>,
    /// A device needs what binds its crew, but is no one's ancestor.
    device: Option<NodeId>,
    /// The devices whose crews are on that side. A radio whose enrolment has yet to come counts only away from home.
    members: IdSet,
    guests: Guests,
}

impl Interest {
    /// For commands alone: it leaves the members out.
    pub fn of_bystander(node: NodeId, unit: NodeId) -> Self {
        Self { tops: vec![unit], device: (node != unit).then_some(node), ..Self::default() }
    }

    pub fn of_device(device: NodeId, crew: NodeId) -> Self {
        Self { members: IdSet::of(device.0), ..Self::of_bystander(device, crew) }
    }

    pub fn of_units(replica: &Replica, tops: Vec<NodeId>) -> Self {
        let mut members = IdSet::default();
        tops.iter().for_each(|&top| _ = members.join(&replica.placed_in(top)));
        let mut side = Self { tops, members, ..Self::default() };
        let unenrolled = replica.away.keys().filter(|&&device| replica.lacks_enrolment(device));
        unenrolled.for_each(|&device| side.follow_move(replica, device));
        side
    }

    /// The units of a set that have no ancestor in it.
    pub fn tops_of(tree: &Topology, units: &IdSet) -> Vec<NodeId> {
        if let Some(post) = tree.chain_of_command(tree.top()).find(|post| units.contains(post.0)) {
            return vec![post];
        }
        units
            .iter()
            .map(NodeId)
            .filter(|&unit| !tree.lineage(unit).skip(1).any(|above| units.contains(above.0)))
            .collect()
    }

    pub fn tops(&self) -> &[NodeId] {
        &self.tops
    }

    pub fn members(&self) -> &IdSet {
        &self.members
    }

    pub fn guests(&self) -> &Guests {
        &self.guests
    }

    pub fn set_guests(&mut self, guests: Guests) {
        self.guests = guests;
    }

    /// Whether the device is a member or a guest, so that its events and receipts belong on that side.
    pub fn serves(&self, device: NodeId) -> bool {
        self.served().any(|devices| devices.contains(device.0))
    }

    /// The members, and the guests from each crew.
    pub fn served(&self) -> impl Iterator<Item = &IdSet> {
        [&self.members].into_iter().chain(self.guests.values())
    }

    /// The tops and the guests' crews. That side needs whatever is above these, and the rest of their strike teams.
    pub fn places(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.tops.iter().chain(self.guests.keys()).copied()
    }

    pub fn is_device(&self) -> bool {
        self.device.is_some()
    }

    pub fn follow_move(&mut self, replica: &Replica, device: NodeId) {
        let counts = !replica.lacks_enrolment(device) || replica.away.contains_key(&device);
        if counts && self.has_over(replica.tree(), replica.crew_of(device)) {
            self.members.insert(device.0);
        } else if !self.is_device() {
            self.members.remove(device.0);
        }
    }

    /// Whether `unit` or an ancestor of it is there.
    pub fn has_over(&self, tree: &Topology, unit: NodeId) -> bool {
        !self.is_device() && self.tops.iter().any(|&top| tree.contains(top, unit))
    }

    /// Whether any node in `unit`, or an ancestor of it, is there.
    pub fn touches(&self, tree: &Topology, unit: NodeId) -> bool {
        self.places().any(|place| tree.contains(unit, place)) || self.has_over(tree, unit)
    }

    /// A roster is held throughout its division, and through one that it has left until that move is saved. That of
    /// the wards is held by their witnesses too.
    pub fn wants_roster_of(&self, tree: &Topology, node: NodeId) -> bool {
        let is_ours = |node| tree.ancestor(node, Tier::Division).is_some_and(|division| self.touches(tree, division));
        is_ours(node)
            || tree.ancestor(node, Tier::Crew).is_some_and(|crew| self.is_witness_for(tree, crew))
            || tree.unsaved_moves().any(|(moved, parent)| tree.contains(moved, node) && is_ours(parent))
    }

    /// A card also goes to the device's home division, where its absence would mean "at home".
    pub fn is_near(&self, tree: &Topology, device: NodeId, crew: NodeId) -> bool {
        self.wants_roster_of(tree, crew) || self.wants_roster_of(tree, device)
    }

    /// A new radio reads the cards of those that it has replaced, wherever they were.
    pub fn wants_card(&self, replica: &Replica, device: NodeId, crew: NodeId) -> bool {
        let tree = replica.tree();
        self.is_near(tree, device, crew) || self.wants_roster_of(tree, replica.amendments.current_radio(device))
    }

    /// A unit's commands are held above and below it, and throughout its strike team.
    pub fn holds_commands_of(&self, tree: &Topology, unit: NodeId) -> bool {
        self.touches(tree, tree.team_of(unit))
    }

    /// All the units that it `holds_commands_of`, and its other chains.
    pub fn issuers(&self, tree: &Topology) -> IdSet {
        let in_teams = self.places().map(|place| tree.units_in(tree.team_of(place)));
        IdSet::union(in_teams.chain([self.issuers_above(tree), self.other_chains(tree).map(|unit| unit.0).collect()]))
    }

    /// The units that command someone on that side, from outside it or from its top.
    pub fn issuers_above(&self, tree: &Topology) -> IdSet {
        self.places().flat_map(|unit| tree.chain_of_command(unit)).map(|unit| unit.0).collect()
    }

    /// Whether the issuer commands anyone on that side.
    pub fn is_under(&self, tree: &Topology, issuer: NodeId) -> bool {
        self.touches(tree, issuer)
    }

    /// The targets of the commands that can bind a device on that side. A crew may serve any device of its strike team.
    pub fn concerns(&self, replica: &Replica) -> IdSet {
        let tree = replica.tree();
        let mut devices = IdSet::union(self.served());
        self.device.into_iter().for_each(|device| _ = devices.insert(device.0));
        if !self.is_device() {
            let teams = self.places().filter(|&place| tree.is_crew(place)).map(|crew| tree.team_of(crew));
            teams.for_each(|team| _ = devices.join(&replica.placed_in(team)));
        }
        let units = if self.is_device() { self.issuers_above(tree) } else { self.issuers(tree) };
        IdSet::union([replica.amendments.predecessors_of(&devices), devices, units])
    }

    pub fn wants_body(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        let tree = replica.tree();
        // A guest's card may have yet to come.
        let is_for_guest = |(&crew, devices): (&NodeId, &IdSet)| {
            let target = IdSet::of(replica.amendments.current_radio(entry.header.target).0);
            let named = IdSet::union([target, replica.movers_of(entry)]).intersection(devices);
            named.iter().any(|device| replica.binds_in(id, entry, NodeId(device), crew))
        };
        let is_for_mover = || {
            replica
                .movers_of(entry)
                .intersection(&self.members)
                .iter()
                .any(|device| replica.binds(id, entry, NodeId(device)))
        };
        self.guests.iter().any(is_for_guest)
            || (entry.is_reassignment() && is_for_mover())
            || self.is_bound_on_paper(replica, id, entry)
            || match replica.scope(id, entry) {
                Some(unit) => self.holds_commands_of(tree, unit) || self.is_witness_for(tree, unit),
                None => self.has_over(tree, id.issuer()),
            }
            || self.serves_followed(replica, id)
            || replica.may_return_into(id, entry).is_some_and(|radios| self.served().any(|it| it.meets(radios)))
            || (replica.routes().evacuations.has(id) && self.has_issuer_of(replica, id))
    }

    /// Each unit that has given a route of an evacuation needs all its routes, wherever their people have gone.
    fn has_issuer_of(&self, replica: &Replica, id: CommandId) -> bool {
        replica.routes().evacuations.issuers(id).any(|issuer| self.has_over(replica.tree(), issuer))
    }

    /// A stream's first header names the streams before it, so all under the issuer need it. An expiry follows a
    /// device as a cancellation does, since one that has been off can't tell the time.
    pub fn wants_header(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        let tree = replica.tree();
        (id.number == 1 && self.is_under(tree, id.issuer()))
            || self.has_over(tree, id.issuer())
            || self.wants_body(replica, id, entry)
            || (entry.expired && (self.has_target_of(replica, id) || self.is_home_for(replica, id, entry)))
    }

    /// The units of a device's home keep what a higher one has ordered it, as all other copies may be lost. So they need
    /// news of its end. That issuer's sweep still comes here.
    pub fn is_home_for(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        let (tree, target) = (replica.tree(), entry.header.target);
        tree.is_device(target) && self.has_over(tree, target) && self.is_under(tree, id.issuer())
    }

    /// Whether a device that it serves has been the command's target.
    pub fn has_target_of(&self, replica: &Replica, id: CommandId) -> bool {
        let Some(all) = replica.receipts.get(&id) else { return false };
        all.concerns(&self.members) || self.guests.values().any(|guests| all.concerns(guests))
    }

    /// A cancellation goes where the command does, and after any device that has been its target.
    pub fn wants_cancel(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        self.wants_body(replica, id, entry) || self.has_target_of(replica, id) || self.is_home_for(replica, id, entry)
    }

    /// Those at or above a command's issuer, or a unit that it is for, have its whole roll call.
    pub fn holds_roll_call(&self, replica: &Replica, id: CommandId) -> bool {
        let (tree, entry) = (replica.tree(), replica.commands().get(&id));
        self.has_issuer_of(replica, id)
            || entry.is_some_and(|entry @ &Entry { header: Header { target, .. }, .. }| {
                tree.is_unit(target) && self.has_over(tree, target) && replica.scope(id, entry).is_some()
            })
    }

    /// The enrolled devices in the roll calls that it holds, whose names it needs wherever they have gone.
    pub fn enrolled_in_roll_calls(&self, replica: &Replica) -> IdSet {
        let held = replica.receipts.iter().filter(|&(&id, _)| self.holds_roll_call(replica, id));
        let rungs = held.flat_map(|(_, receipts)| receipts.rungs());
        let ours = replica.standing_evacuations().filter(|&(id, _)| self.holds_roll_call(replica, id));
        let taken = IdSet::union(ours.map(|(id, _)| replica.followed(id)));
        let named = rungs.map(|(_, devices)| devices).chain([&taken]);
        IdSet::union(named.map(|devices| devices.intersection(replica.amendments.enrolled())))
    }

    /// The others keep their own devices' receipts, to give back after a loss. Of those listed they need only the ones that
    /// have left, whom a cancellation must follow, and the revoked, whom `ic` may have listed nowhere else.
    pub fn share_of_receipts(&self, replica: &Replica, id: CommandId, rung: u8, devices: &IdSet) -> IdSet {
        if self.holds_roll_call(replica, id) {
            return devices.clone();
        }
        if rung == Receipts::EARLIER_DEPARTURES {
            return self.share_of_departures(replica, devices);
        }
        if Receipts::is_of_crews(rung) {
            let tops = self.tops.iter().filter(|_| !self.is_device());
            return IdSet::union(tops.map(|&top| devices.intersection(&replica.tree().units_in(top))));
        }
        let served = self.served().map(|served| devices.intersection(served));
        let here = IdSet::union(served.chain([self.keeps_for_ic(replica, devices)]));
        match replica.commands().get(&id).filter(|_| Receipts::LISTS.contains(&rung)) {
            Some(entry) => {
                let has_gone =
                    |radio| !replica.plainly_binds(id, entry, radio) || replica.amendments.is_released(radio);
                here.iter().filter(|&radio| has_gone(NodeId(radio))).collect()
            }
            None => here,
        }
    }

    /// The units above that side, whose summaries it shows.
    pub fn units_above<'a>(&'a self, tree: &'a Topology) -> impl Iterator<Item = NodeId> + 'a {
        let above_tops = self.tops.iter().flat_map(|&top| tree.lineage(top).skip(usize::from(!self.is_device())));
        let above_guests = self.guests.keys().flat_map(|&crew| tree.lineage(crew));
        above_tops.chain(above_guests.filter(|&unit| !self.has_over(tree, unit)))
    }
}
