//! The lists of units that nodes showed.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_api::Unit;
use echelon_incident::{NodeId, REPEATER};

use super::{Read, Setup};
use crate::findings::Findings;
use crate::report::Promise;

pub struct UnitList {
    pub read: Read,
    pub stale: bool,
    /// Nearly all lists are the same as the one before.
    pub parents: Arc<BTreeMap<NodeId, Option<NodeId>>>,
    /// The units of which it said that a change had lost to another.
    pub alarms: Vec<NodeId>,
    /// The units that it showed as having yet to save a move.
    pub in_transit: Vec<NodeId>,
}

#[derive(Default)]
pub struct UnitLists(pub Vec<UnitList>);

impl UnitLists {
    pub fn note(&mut self, setup: &Setup, read: Read, list: &echelon_api::Units, findings: &mut Findings) {
        let (tree, mut parents) = (&setup.tree, BTreeMap::new());
        let is_repeater =
            |row: &Unit| row.tier == REPEATER && tree.find(&row.name).is_some_and(|it| tree.is_repeater(it));
        for row in list.units.iter().filter(|row| !is_repeater(row)) {
            let unit = tree.find(&row.name).filter(|&unit| tree.is_unit(unit) && tree.tier(unit).name() == row.tier);
            let parent = row.parent.as_ref().and_then(|name| tree.find(name));
            let is_new = unit.is_some_and(|unit| parents.insert(unit, parent).is_none());
            findings.check(Promise::CountedOnce, is_new, || {
                format!("{} listed a unit twice, or a strange one: {row:?}", setup.shown(read))
            });
        }
        let alarms = list.doubts.iter().filter(|doubt| doubt.code == "change_lost").flat_map(|doubt| &doubt.names);
        let same = self.0.last().map(|last| &last.parents).filter(|last| ***last == parents).cloned();
        let (parents, alarms) =
            (same.unwrap_or_else(|| parents.into()), alarms.filter_map(|name| tree.find(name)).collect());
        let in_transit = list.units.iter().filter(|row| !row.also_under.is_empty());
        let in_transit = in_transit.filter_map(|row| tree.find(&row.name)).collect();
        self.0.push(UnitList { read, stale: list.stale, parents, alarms, in_transit });
    }
}
