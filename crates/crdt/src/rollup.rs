//! The totals of a unit and of every unit below it, kept up by difference.
//!
//! A change to one member touches one unit in each tier, whatever the number of members. Sums move at once. An
//! extreme can't be un-done by difference, so when its holder retreats the unit is marked, and the next read takes
//! that unit's extremes from its children again.

use std::collections::hash_map::Entry;

use echelon_incident::{Catalogue, Incident, NodeId, Topology};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::IdSet;
use crate::{Time, Values, fingerprint};

/// One device's part in the totals.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Member {
    pub crew: NodeId,
    pub present: bool,
    pub capabilities: Values,
    pub events: u64,
    pub readings: Values,
    /// It was last heard no earlier than this.
    pub heard: Option<Time>,
}

impl Member {
    /// A device's part in a roster's digest.
    pub fn digest(device: NodeId, crew: NodeId, present: bool, capabilities: &Values) -> u64 {
        fingerprint(&(device, crew, present, capabilities))
    }
}

/// `min` and `max` mean nothing while `count` is 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    pub count: u32,
    pub sum: i64,
    pub min: i32,
    pub max: i32,
}

impl Stat {
    fn of(value: i32) -> Self {
        Self { count: 1, sum: value.into(), min: value, max: value }
    }

    fn add(&mut self, other: Self) {
        if self.count == 0 {
            *self = other;
        } else if other.count > 0 {
            self.count = self.count.wrapping_add(other.count);
            self.sum = self.sum.wrapping_add(other.sum);
            (self.min, self.max) = (self.min.min(other.min), self.max.max(other.max));
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub devices: u32,
    pub present: u32,
    pub events: u64,
    /// By place in the catalogue.
    pub capabilities: Vec<i64>,
    pub readings: Vec<Stat>,
    #[serde(with = "postcard::fixint::le")]
    pub roster_digest: u64,
    #[serde(with = "postcard::fixint::le")]
    pub commands_digest: u64,
}

impl Totals {
    /// Those of a unit with no members.
    pub fn empty(catalogue: &Catalogue) -> Self {
        Self {
            capabilities: vec![0; catalogue.capabilities.len()],
            readings: vec![Stat::default(); catalogue.readings.len()],
            ..Self::default()
        }
    }

    /// Takes the tally and readings from parts that between them have the same members.
    pub fn take_readings<'a>(&mut self, parts: impl Iterator<Item = &'a Self>) {
        self.events = 0;
        self.readings.fill(Stat::default());
        for part in parts {
            self.events = self.events.wrapping_add(part.events);
            self.readings.iter_mut().zip(&part.readings).for_each(|(sum, &stat)| sum.add(stat));
        }
    }

    /// Counts one more member in the tally and readings.
    pub fn add_readings_of(&mut self, member: &Member) {
        self.events = self.events.wrapping_add(member.events);
        for (place, value) in member.readings.iter() {
            self.readings[usize::from(place)].add(Stat::of(value));
        }
    }

    /// The reverse, but that extremes stay as wide as they were. `None` if the totals can't have held that member.
    pub fn remove_readings_of(&mut self, member: &Member) -> Option<()> {
        self.events = self.events.checked_sub(member.events)?;
        for (place, value) in member.readings.iter() {
            let stat = &mut self.readings[usize::from(place)];
            (stat.count, stat.sum) = (stat.count.checked_sub(1)?, stat.sum.wrapping_sub(value.into()));
        }
        Some(())
    }
}

const NO_MEMBER: Option<Time> = Some(Time::MAX);

#[derive(Debug, Clone)]
struct Unit {
    totals: Totals,
    /// The earliest `heard` of the absent members, and of the present ones.
    heard: [Option<Time>; 2],
    /// Whether the extremes, `heard` among them, may be wider than the truth.
    loose: bool,
    /// In a crew, its devices.
    members: Vec<NodeId>,
}

impl Unit {
    fn add(&mut self, member: &Member, digest: u64) {
        let totals = &mut self.totals;
        totals.devices += 1;
        totals.present += u32::from(member.present);
        totals.roster_digest = totals.roster_digest.wrapping_add(digest);
        for (place, amount) in member.capabilities.iter() {
            totals.capabilities[usize::from(place)] += i64::from(amount);
        }
        self.add_readings(member);
    }

    fn add_readings(&mut self, member: &Member) {
        self.totals.add_readings_of(member);
        let heard = &mut self.heard[usize::from(member.present)];
        *heard = member.heard.min(*heard);
    }

    fn remove(&mut self, member: &Member, digest: u64) {
        let totals = &mut self.totals;
        totals.devices -= 1;
        totals.present -= u32::from(member.present);
        totals.roster_digest = totals.roster_digest.wrapping_sub(digest);
        for (place, amount) in member.capabilities.iter() {
            totals.capabilities[usize::from(place)] -= i64::from(amount);
        }
        self.remove_readings(member);
    }

    fn remove_readings(&mut self, member: &Member) {
        let is_extreme = |(place, value): (u8, i32)| {
            let Stat { min, max, .. } = self.totals.readings[usize::from(place)];
            value == min || value == max
        };
        self.loose |= member.heard == self.heard[usize::from(member.present)] || member.readings.iter().any(is_extreme);
        self.totals.remove_readings_of(member).expect("a member is counted in its units");
    }
}

/// Late in a season most units are retired, so only those that have had a member or a command take any room.
#[derive(Debug, Clone)]
struct Units {
    ids: IdSet,
    used: FxHashMap<NodeId, Unit>,
    empty: Unit,
}

impl Units {
    fn get(&self, id: NodeId) -> Option<&Unit> {
        self.used.get(&id).or_else(|| self.ids.contains(id.0).then_some(&self.empty))
    }

    fn get_mut(&mut self, id: NodeId) -> Option<&mut Unit> {
        match self.used.entry(id) {
            Entry::Occupied(unit) => Some(unit.into_mut()),
            Entry::Vacant(place) => self.ids.contains(id.0).then(|| place.insert(self.empty.clone())),
        }
    }

    /// Visits `unit` and those above it, up to the root. Nothing, if it is outside the root.
    fn update(&mut self, tree: &Topology, unit: NodeId, mut change: impl FnMut(&mut Unit)) {
        for above in tree.lineage(unit) {
            let Some(above) = self.get_mut(above) else { return };
            change(above);
        }
    }
}

#[derive(Debug, Clone)]
pub struct Rollup {
    units: Units,
    members: FxHashMap<NodeId, (Member, u64)>,
}

impl Rollup {
    pub fn new(incident: &Incident, root: NodeId) -> Self {
        let totals = Totals::empty(&incident.settings.catalogue);
        let ids = incident.tree.units_in(incident.tree.place(root));
        let empty = Unit { totals, heard: [NO_MEMBER; 2], loose: false, members: Vec::new() };
        Self { units: Units { ids, used: FxHashMap::default(), empty }, members: FxHashMap::default() }
    }

    pub fn holds(&self, unit: NodeId) -> bool {
        self.units.ids.contains(unit.0)
    }

    pub fn member(&self, device: NodeId) -> Option<&Member> {
        self.members.get(&device).map(|(member, _)| member)
    }

    /// Replaces a device's part. A device whose crew is outside the root has none.
    pub fn set(&mut self, tree: &Topology, device: NodeId, member: Member) {
        // Nearly every update is a reading, which leaves the roster as it is.
        if let Some((old, _)) = self.members.get_mut(&device)
            && (old.crew, old.present, &old.capabilities) == (member.crew, member.present, &member.capabilities)
        {
            self.units.update(tree, member.crew, |unit| {
                unit.remove_readings(old);
                unit.add_readings(&member);
            });
            *old = member;
            return;
        }
        self.remove(tree, device);
        if let Some(crew) = self.units.get_mut(member.crew) {
            crew.members.push(device);
            let digest = Member::digest(device, member.crew, member.present, &member.capabilities);
            self.units.update(tree, member.crew, |unit| unit.add(&member, digest));
            self.members.insert(device, (member, digest));
        }
    }

    pub fn remove(&mut self, tree: &Topology, device: NodeId) {
        let Some((old, digest)) = self.members.remove(&device) else { return };
        self.units.update(tree, old.crew, |unit| unit.remove(&old, digest));
        self.units.get_mut(old.crew).expect("a member's crew is held").members.retain(|&other| other != device);
    }

    /// Adds to the commands digest of `unit` and those above it. Adding the negation takes it out again.
    pub fn add_command(&mut self, tree: &Topology, unit: NodeId, digest: u64) {
        self.units
            .update(tree, unit, |unit| unit.totals.commands_digest = unit.totals.commands_digest.wrapping_add(digest));
    }

    /// A unit's totals, and the earliest `heard` of its absent and of its present members (`Time::MAX` for none).
    pub fn totals(&mut self, tree: &Topology, unit: NodeId) -> Option<(&Totals, [Option<Time>; 2])> {
        if self.units.get(unit)?.loose {
            self.tighten(tree, unit);
        }
        self.units.get(unit).map(|unit| (&unit.totals, unit.heard))
    }

    fn tighten(&mut self, tree: &Topology, id: NodeId) {
        let unit = self.units.get_mut(id).expect("it is held");
        unit.loose = false;
        unit.heard = [NO_MEMBER; 2];
        unit.totals.readings.fill(Stat::default());
        let events = std::mem::take(&mut unit.totals.events);
        for position in 0..unit.members.len() {
            unit.add_readings(&self.members[&unit.members[position]].0);
        }
        if tree.is_crew(id) {
            return;
        }
        unit.totals.events = events;
        let (mut readings, mut heard) = (std::mem::take(&mut unit.totals.readings), unit.heard);
        for child in tree.children(id) {
            let (part, part_heard) = self.totals(tree, child).expect("a held unit's children are held");
            readings.iter_mut().zip(&part.readings).for_each(|(sum, &stat)| sum.add(stat));
            heard = [heard[0].min(part_heard[0]), heard[1].min(part_heard[1])];
        }
        let unit = self.units.get_mut(id).expect("it is held");
        (unit.totals.readings, unit.heard) = (readings, heard);
    }
}
