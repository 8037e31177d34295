//! The units and radios that have gone home, and whose records a side can do without.
//!
//! A post's list says that they are retired, and their additions, retirements, enrolments and cards add nothing to the present picture.
//! So a unit compares those with its history, and a device not at all. A record that bears on anyone who is still here keeps its place.
//! If only one end of a link knows of such a use, it lists the record and the other lacks it, so it crosses all the same.

use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::{Amendment, AmendmentId, Departure, NodeId, Topology, TreeChange};

use super::{Interest, Replica};

#[derive(Default)]
pub struct Gone {
    units: IdSet,
    /// All that the lists have.
    listed: IdSet,
    /// Those whose enrolments and cards are history too.
    radios: IdSet,
}

impl Gone {
    pub fn has_change(&self, change: &TreeChange) -> bool {
        self.units.contains(change.unit.0)
            && change.retirees().is_none_or(|it| it.units.minus(&self.units).is_empty() && self.lists_all(&it.devices))
    }

    fn lists_all(&self, devices: &IdSet) -> bool {
        devices.minus(&self.listed).is_empty()
    }

    pub fn has_departure(&self, departure: &Departure) -> bool {
        self.units.contains(departure.crew.0)
    }

    pub fn has_radio(&self, radio: NodeId) -> bool {
        self.radios.contains(radio.0)
    }

    pub fn has_radios(&self) -> bool {
        !self.radios.is_empty()
    }

    /// One that is on the disk alone is a plain enrolment.
    pub fn has_amendment(&self, replica: &Replica, id: AmendmentId) -> bool {
        let is_theirs = |it: &Arc<Amendment>| it.ban().is_none() && it.retires().iter().all(|&it| self.has_radio(it));
        self.has_radio(id.device) && replica.amendments.records().get(&id).is_none_or(is_theirs)
    }
}

impl Interest {
    /// Whether this side holds the lists of a division.
    pub(super) fn holds_lists_of(&self, tree: &Topology, division: NodeId) -> bool {
        self.places().any(|place| tree.is_post(place) || tree.division_of(place) == division)
    }

    pub fn gone(&self, replica: &Replica) -> Gone {
        let tree = replica.tree();
        if tree.listed_as_gone().is_empty() {
            return Gone::default();
        }
        let changes = tree.changes().iter().map(|held| &held.change);
        let lists = changes.filter(|it| it.gone().is_some() && self.holds_lists_of(tree, it.unit));
        let listed = IdSet::union(lists.filter_map(|it| it.gone()).flatten());
        let devices = listed.intersection(&tree.devices());
        let units = listed.minus(&devices).minus(&self.units_in_use(replica, &listed));
        let elsewhere = replica.away.iter().filter(|(_, crew)| !units.contains(crew.0)).map(|(radio, _)| radio.0);
        let replaced =
            devices.intersection(&replica.amendments.predecessors_of(&replica.amendments.successors_of(&devices)));
        let radios = devices.intersection(&tree.spares_of_added(&units)).minus(&elsewhere.collect()).minus(&replaced);
        Gone { units, listed, radios }
    }

    /// The units that anything else in this side's divisions is in, or has ever been in.
    fn units_in_use(&self, replica: &Replica, listed: &IdSet) -> IdSet {
        let tree = replica.tree();
        let divisions = IdSet::from_iter(self.places().map(|place| tree.division_of(place).0));
        let units = IdSet::union(divisions.iter().map(|division| tree.units_in(NodeId(division))));
        let at_home = replica.on_roster(&tree.spares_of_added(listed).intersection(replica.amendments.enrolled()));
        let visitors = replica.away.iter().filter(|(radio, crew)| listed.contains(crew.0) && !listed.contains(radio.0));
        let callers = replica.maydays.callers().filter(|&caller| self.wants_maydays_of(replica, caller));
        let radios = at_home.iter().map(NodeId).chain(visitors.map(|(&radio, _)| radio)).chain(callers);
        let departures = tree.departures().iter().filter(|it| listed.contains(it.crew.0));
        let followed = departures.filter(|it| !it.radios.minus(tree.retired()).is_empty()).map(|it| it.crew);
        let robbed = tree.changes().iter().map(|held| &held.change).filter(|it| it.tells_of_theft()).map(|it| it.unit);
        let others = Vec::from_iter(units.minus(listed).iter().map(NodeId));
        let crews = radios.map(|radio| replica.crew_of(radio)).chain(followed);
        tree.with_all_ever_above(others.into_iter().chain(self.places()).chain(crews).chain(robbed))
    }
}

impl Replica {
    /// Those who may not be listed as gone yet: all whom an order, a roll call or an open mayday names.
    pub fn named_by_open_business(&self) -> IdSet {
        let of_orders = self.commands().iter().flat_map(|(id, entry)| entry.targets().chain([id.issuer()]));
        let named = IdSet::from_iter(of_orders.chain(self.maydays.callers()).map(|node| node.0));
        let on_roll_calls = self.receipts.values().flat_map(|all| all.rungs()).map(|(_, nodes)| nodes);
        IdSet::union(on_roll_calls.chain([&named, &self.staying_on()]))
    }
}
