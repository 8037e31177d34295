//! Which unit of the incident each unit of a roster file is.
//!
//! A name alone can't say. `Crew 1` takes its parent's name on a day when the file has two, but keeps the name that it was
//! added under. And a second unit for a slip in spelling would take its people out of the first's orders.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use echelon_api::{Member, Unit};
use echelon_daemon::folder::SharedFiles;
use echelon_incident::name::{self, spoken};
use echelon_incident::{NodeId, Roster, Tier};

/// The incident as a post has it.
pub struct Present<'a> {
    pub units: &'a [Unit],
    pub members: &'a [Member],
    by_sound: HashMap<String, Vec<&'a Unit>>,
    by_name: HashMap<&'a str, &'a Unit>,
    devices: HashMap<String, Vec<&'a Member>>,
}

impl<'a> Present<'a> {
    pub fn new(units: &'a [Unit], members: &'a [Member]) -> Self {
        let by_name = units.iter().map(|unit| (unit.name.as_str(), unit)).collect();
        let mut present = Self { units, members, by_sound: HashMap::new(), by_name, devices: HashMap::new() };
        units.iter().for_each(|unit| present.by_sound.entry(spoken(&unit.name)).or_default().push(unit));
        members.iter().for_each(|member| present.devices.entry(name::fold(&member.device)).or_default().push(member));
        present
    }

    fn sounding_like(&self, name: &str) -> impl Iterator<Item = &'a Unit> + use<'a, '_> {
        self.by_sound.get(&spoken(name)).into_iter().flatten().copied()
    }

    pub fn unit(&self, name: &str) -> Option<&'a Unit> {
        name::matching(name, self.sounding_like(name).map(|unit| (unit, &unit.name))).pop()
    }

    pub fn device(&self, name: &str) -> Option<&'a Member> {
        name::matching(name, self.devices.get(&name::fold(name))?.iter().map(|&member| (member, &member.device))).pop()
    }

    /// From its crew up.
    pub fn units_of(&self, member: &Member) -> impl Iterator<Item = &'a Unit> + use<'a, '_> {
        let crew = self.by_name.get(member.crew.as_str()).copied();
        std::iter::successors(crew, |unit| self.by_name.get(unit.parent.as_deref()?).copied())
    }
}

#[derive(Default)]
pub struct Matches<'a> {
    /// A unit of the file that is not here is new.
    pub units: BTreeMap<NodeId, &'a Unit>,
    pub problems: Vec<String>,
}

impl<'a> Matches<'a> {
    pub fn find(file: &Roster, present: &Present<'a>, shared: &SharedFiles) -> Self {
        let (tree, mut matches, mut taken) = (&file.tree, Self::default(), HashSet::new());
        let qualified: HashSet<_> = file.qualified.iter().collect();
        let staffed: HashSet<_> =
            present.members.iter().flat_map(|member| present.units_of(member)).map(|unit| &unit.name).collect();
        let as_written = |node: NodeId| {
            let name = tree.name(node);
            let prefix = tree.named_parent(node).filter(|_| qualified.contains(&name)).map(|parent| tree.name(parent));
            name[prefix.map_or(0, |prefix| prefix.len() + 1)..].to_owned()
        };
        // The units of its tier that its devices are in now.
        let homes = |node: NodeId| {
            let members = tree.below(node, Tier::Device).filter_map(|device| present.device(&tree.name(device)));
            let units = members.flat_map(|member| present.units_of(member));
            BTreeSet::from_iter(units.filter(|unit| unit.tier == tree.tier(node).name()).map(|unit| unit.name.as_str()))
        };
        // The units of its name that are under its parent now.
        let in_its_place = |node: NodeId, matches: &Self| -> Vec<&'a Unit> {
            let Some(parent) = tree.named_parent(node).and_then(|parent| matches.units.get(&parent)) else {
                return Vec::new();
            };
            let spellings = [tree.name(node), format!("{}-{}", parent.name, as_written(node)), as_written(node)];
            let alike = spellings.iter().flat_map(|name| present.sounding_like(name));
            alike.filter(|unit| unit.parent.as_ref() == Some(&parent.name)).collect()
        };
        let has_its_address = |node: NodeId, unit: &Unit| {
            let given = file.named.get(&node).cloned().or_else(|| Some((*file.addresses.get(&node)?).into()));
            given.zip(shared.address_of(unit)).is_some_and(|(given, known)| given.meets(&known))
        };
        matches.units.extend(present.unit("ic").map(|ic| (NodeId::IC, ic)));
        for tier in [Tier::Division, Tier::Strike, Tier::Crew] {
            let placed = tree.below(NodeId::IC, tier).flat_map(|node| in_its_place(node, &matches));
            let placed: HashSet<&str> = placed.map(|unit| unit.name.as_str()).collect();
            for evidence in Evidence::ALL {
                for node in tree.below(NodeId::IC, tier) {
                    if matches.units.contains_key(&node) || tree.is_hosted(node) {
                        continue;
                    }
                    let (name, written) = (tree.name(node), as_written(node));
                    let candidates: Vec<&Unit> = match evidence {
                        Evidence::ParentAndMore => {
                            let homes = homes(node);
                            let fits = |unit: &&Unit| homes.contains(&*unit.name) || has_its_address(node, unit);
                            in_its_place(node, &matches).into_iter().filter(fits).collect()
                        }
                        Evidence::Parent => in_its_place(node, &matches),
                        Evidence::DevicesAndNoPlace | Evidence::Devices => {
                            let homes = homes(node).into_iter().filter(|home| ends_as(home, &written));
                            let free = homes.filter(|&home| evidence == Evidence::Devices || !placed.contains(home));
                            free.map(|home| present.by_name[home]).collect()
                        }
                        Evidence::NameAlone => present.sounding_like(&name).collect(),
                    };
                    let free =
                        candidates.into_iter().filter(|unit| unit.tier == tier.name() && !taken.contains(&unit.name));
                    let Some(unit) = free.min_by_key(|unit| unit.name != name) else { continue };
                    if evidence == Evidence::NameAlone
                        && staffed.contains(&unit.name)
                        && !homes(node).contains(&*unit.name)
                    {
                        matches.problems.push(format!(
                            "{:?} is under {} now, and has none of the devices that the file gives it. If it is the same \
                             unit, move it with `unit move`; if not, retire it first, or give the new one another name",
                            unit.name,
                            unit.parent.as_deref().unwrap_or_default()
                        ));
                    }
                    taken.insert(&unit.name);
                    matches.units.insert(node, unit);
                }
            }
        }
        matches
    }
}

/// What two units have in common beside a name, strongest first.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// Its parent, and a device or its address.
    ParentAndMore,
    /// A device, while the file has no unit of that name where it is now.
    DevicesAndNoPlace,
    Parent,
    Devices,
    NameAlone,
}

impl Evidence {
    const ALL: [Self; 5] = [Self::ParentAndMore, Self::DevicesAndNoPlace, Self::Parent, Self::Devices, Self::NameAlone];
}

/// Whether a name is the written one, perhaps after that of a parent.
fn ends_as(name: &str, written: &str) -> bool {
    let mut starts = [0].into_iter().chain(name.match_indices('-').map(|(at, _)| at + 1));
    starts.any(|start| spoken(&name[start..]) == spoken(written))
}
