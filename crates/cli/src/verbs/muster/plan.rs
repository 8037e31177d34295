//! The changes that take an incident to a roster file.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;

use echelon_api::{Member, NewDevice, NewUnit, Unit};
use echelon_daemon::folder::{BASE_PORT_DEFAULT, SharedFiles};
use echelon_incident::address::Addresses;
use echelon_incident::{DEPUTY_NAME, NodeId, REPEATER, RepeaterRow, Roster, Tier, name};
use serde::{Deserialize, Serialize};

use super::matching::{Matches, Present};
use super::under_way::BoundFor;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "change", rename_all = "snake_case")]
pub enum Step {
    AddUnit(NewUnit),
    MoveUnit {
        unit: String,
        from: String,
        to: String,
    },
    Address {
        unit: String,
        from: Option<String>,
        to: String,
    },
    Rate {
        unit: String,
        kbps: f64,
    },
    Leaders {
        unit: String,
        leaders: Vec<String>,
    },
    Enrol {
        device: NewDevice,
        listen: Option<SocketAddr>,
    },
    Reassign {
        device: String,
        from: String,
        to: String,
    },
    /// It has been ordered to move, and has yet to.
    Moving {
        device: String,
        from: String,
        to: String,
    },
    /// It is not ordered to a crew whose relay has not been heard, as it could then be reached by no one.
    AwaitsCrew {
        device: String,
        from: String,
        to: String,
    },
    MissingUnit {
        unit: String,
        /// A retired unit may have its name too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        code: Option<String>,
        devices: Vec<String>,
    },
    /// The file lacks it, but has devices that are still in it.
    AwaitsMoves {
        unit: String,
    },
    MissingDevice {
        device: String,
        crew: String,
    },
}

impl Step {
    /// The node that it makes a folder for.
    pub fn newcomer(&self) -> Option<&str> {
        match self {
            Self::AddUnit(new) => Some(&new.unit),
            Self::Enrol { device, .. } => Some(&device.device),
            _ => None,
        }
    }
}

pub struct Planner<'a> {
    file: &'a Roster,
    present: &'a Present<'a>,
    shared: &'a SharedFiles,
    matched: BTreeMap<NodeId, &'a Unit>,
    /// In an order in which they can be made.
    pub steps: Vec<Step>,
    /// If there is any, no step may be made.
    pub problems: Vec<String>,
}

/// A unit or repeater as the file has it.
struct Wanted<'a> {
    /// With no address.
    new: NewUnit,
    known: Option<&'a Unit>,
    address: Option<Addresses>,
    is_portless: bool,
}

impl<'a> Planner<'a> {
    pub fn run(
        file: &'a Roster,
        present: &'a Present<'a>,
        shared: &'a SharedFiles,
        post: &str,
        bound_for: &BoundFor,
    ) -> Self {
        let Matches { units: matched, problems } = Matches::find(file, present, shared);
        let mut planner = Self { file, present, shared, matched, steps: Vec::new(), problems };
        planner.plan_units(post);
        planner.plan_devices(bound_for);
        planner.plan_missing();
        planner.plan_leaders();
        planner
    }

    /// The units that the file spells in another way, each with its name in the incident.
    pub fn respelled(&self) -> impl Iterator<Item = (String, String)> {
        let names = self.matched.iter().map(|(&node, unit)| (self.file.tree.name(node), unit.name.clone()));
        names.filter(|(written, known)| written != known)
    }

    /// As the incident has it, or will.
    fn parent_name(&self, node: NodeId) -> Option<String> {
        let parent = self.file.tree.named_parent(node)?;
        Some(self.matched.get(&parent).map_or_else(|| self.file.tree.name(parent), |unit| unit.name.clone()))
    }

    fn known_repeater(&self, row: &RepeaterRow) -> Option<&'a Unit> {
        self.present.unit(&row.repeater.name).filter(|unit| unit.tier == REPEATER)
    }

    fn wanted_units(&mut self) -> Vec<Wanted<'a>> {
        let (file, settings, mut all) = (self.file, &self.shared.incident().settings, Vec::new());
        for node in file.tree.units().filter(|&unit| !file.tree.is_hosted(unit)) {
            let (known, kbps) = (self.matched.get(&node).copied(), file.kbps.get(&node).copied());
            let unit = known.map_or_else(|| file.tree.name(node), |known| known.name.clone());
            let (tier, is_direct) = (file.tree.tier(node), file.tree.named_parent(node) != file.tree.parent(node));
            self.problems.extend(kbps.and(settings.check_private_uplink(&unit, tier, is_direct).err()).map(|it| it.0));
            let (parent, tier) = (self.parent_name(node), is_direct.then(|| tier.name().to_owned()));
            let address = file.named.get(&node).cloned().or(file.addresses.get(&node).copied().map(Addresses::from));
            let new = NewUnit { unit, parent, tier, kbps, ..NewUnit::default() };
            all.push(Wanted { new, known, address, is_portless: file.portless.contains(&node) });
        }
        for row @ RepeaterRow { repeater, is_portless, .. } in &file.repeaters {
            let known = self.known_repeater(row);
            let unit = known.map_or(&repeater.name, |known| &known.name).clone();
            let new = NewUnit { unit, repeater: true, kbps: repeater.kbps, ..NewUnit::default() };
            all.push(Wanted { new, known, address: repeater.address.clone(), is_portless: *is_portless });
        }
        all
    }

    fn plan_units(&mut self, post: &str) {
        let (file, shared) = (self.file, self.shared);
        let addresses =
            self.present.units.iter().filter_map(|unit| Some((unit.name.clone(), shared.address_of(unit)?)));
        let mut addresses = BTreeMap::from_iter(addresses);
        let mut taken =
            Vec::from_iter(addresses.values().map(Addresses::listening).chain(file.addresses.values().copied()));
        let usual_port = addresses.get("ic").map_or(BASE_PORT_DEFAULT, Addresses::port);
        let mut given = Vec::new();
        for Wanted { new, known, mut address, is_portless } in self.wanted_units() {
            let NewUnit { unit, parent, kbps, .. } = new.clone();
            let old = addresses.get(&unit).cloned();
            if let Some(mut given) = address.as_ref().and_then(Addresses::as_ip).filter(|_| is_portless) {
                given.set_port(old.as_ref().map_or(usual_port, Addresses::port));
                address = Some(given.into());
            }
            if let Some(known) = known {
                if let Some((from, to)) = known.parent.clone().zip(parent).filter(|(from, to)| from != to) {
                    self.steps.push(Step::MoveUnit { unit: unit.clone(), from, to });
                }
                address = address.filter(|address| Some(address) != old.as_ref());
                let [from, to] = [&old, &address].map(|address| address.as_ref().map(Addresses::to_string));
                self.steps.extend(to.map(|to| Step::Address { unit: unit.clone(), from, to }));
                let kbps = kbps.filter(|&kbps| known.kbps.is_none_or(|old| (old - kbps).abs() >= 0.001));
                self.steps.extend(kbps.map(|kbps| Step::Rate { unit: unit.clone(), kbps }));
                if (address.is_some() || kbps.is_some()) && unit == "ic" && post != unit {
                    self.problems.push(
                        "ic has a new address or rate, which only ic can give; call ic, or remove that row".into(),
                    );
                }
            } else {
                self.check_free(&unit);
                address = address.or_else(|| shared.free_local_address(&taken).map(Addresses::from));
                if address.is_none() && !shared.has_nets() {
                    let advice = "give it a row of kind `relay` with an address";
                    self.problems.push(format!("{unit:?} is new, and no one could dial its relay; {advice}"));
                }
                let address = address.as_ref().map(Addresses::to_string);
                self.steps.push(Step::AddUnit(NewUnit { address, ..new }));
            }
            if let Some(address) = address {
                taken.push(address.listening());
                addresses.insert(unit.clone(), address.clone());
                given.push((unit, address));
            }
        }
        for (unit, address) in given {
            if let Some((other, _)) = addresses.iter().find(|&(other, at)| at.meets(&address) && *other != unit) {
                let advice = "give each its own, or retire that one first";
                self.problems.push(format!("{unit:?} would be at {address}, where {other:?} is; {advice}"));
            }
        }
    }

    fn check_free(&mut self, name: &str) {
        let holder = match (self.present.unit(name), self.present.device(name)) {
            (Some(unit), _) if unit.tier == REPEATER => "a repeater".to_owned(),
            (Some(unit), _) => {
                unit.parent.as_ref().map_or("a command post".to_owned(), |at| format!("a unit under {at}"))
            }
            (_, Some(member)) => format!("a device in {}", member.crew),
            _ if name::fold(name) == DEPUTY_NAME => "the deputy".to_owned(),
            _ => return,
        };
        self.problems.push(format!("{name:?} is the name of {holder} already; check its column, or choose another"));
    }

    /// They come last, as a leader must be enrolled and in the unit's division.
    fn plan_leaders(&mut self) {
        let (tree, Some(all)) = (&self.file.tree, &self.file.leaders) else { return };
        let folded = |names: &[String]| HashSet::<String>::from_iter(names.iter().map(|it| name::fold(it)));
        for node in tree.units() {
            let leaders = Vec::from_iter(all.get(&node).into_iter().flatten().map(|&radio| tree.name(radio)));
            let known = self.matched.get(&node);
            if folded(&leaders) != folded(known.map_or(&[], |known| &known.leaders)) {
                self.steps
                    .push(Step::Leaders { unit: known.map_or_else(|| tree.name(node), |it| it.name.clone()), leaders });
            }
        }
    }

    fn plan_devices(&mut self, bound_for: &BoundFor) {
        let (tree, catalogue) = (&self.file.tree, &self.shared.incident().settings.catalogue);
        for node in tree.below(NodeId::IC, Tier::Device) {
            let listing = tree.listing(node).expect("a roster lists every node");
            let to = self.parent_name(node).expect("a device has a crew");
            if let Some(member) = self.present.device(listing.name) {
                let (device, from) = (member.device.clone(), member.crew.clone());
                if bound_for.get(&device).map_or(from != to, |crews| crews.iter().any(|crew| *crew != to)) {
                    self.steps.push(Step::Reassign { device, from, to });
                } else if from != to {
                    self.steps.push(Step::Moving { device, from, to });
                }
                continue;
            }
            self.check_free(listing.name);
            let named = |&(place, amount): &(u8, i32)| {
                Some((catalogue.capabilities.get(usize::from(place))?.clone(), amount.into()))
            };
            // Even if they are empty, or it would take those of a radio that once had its name.
            let (kind, capabilities) =
                (Some(listing.kind.to_owned()), Some(listing.capabilities.iter().filter_map(named).collect()));
            let device =
                NewDevice { device: listing.name.to_owned(), crew: Some(to), kind, capabilities, replace: false };
            self.steps.push(Step::Enrol { device, listen: self.file.addresses.get(&node).copied() });
        }
    }

    fn plan_missing(&mut self) {
        let (tree, present) = (&self.file.tree, self.present);
        let listed = tree.below(NodeId::IC, Tier::Device).filter_map(|node| present.device(&tree.name(node)));
        let listed: HashSet<_> = listed.map(|member| &member.device).collect();
        let (staying, missing): (Vec<_>, Vec<_>) =
            present.members.iter().partition(|member| listed.contains(&member.device));
        let repeaters = self.file.repeaters.iter().filter_map(|row| self.known_repeater(row));
        let kept: HashSet<_> = self.matched.values().copied().chain(repeaters).map(|unit| &unit.name).collect();
        // A unit that is kept has been moved out of any that is missing.
        let missing_above = |member: &Member| present.units_of(member).take_while(|unit| !kept.contains(&unit.name));
        let occupied: HashSet<_> = staying.into_iter().flat_map(missing_above).map(|unit| &unit.name).collect();
        // A retirement takes all that is below it, so only the highest of each is named.
        let mut leaving = BTreeMap::new();
        for Unit { name, parent, .. } in present.units.iter().filter(|unit| !kept.contains(&unit.name)) {
            if occupied.contains(name) {
                self.steps.push(Step::AwaitsMoves { unit: name.clone() });
            } else if parent.as_ref().is_some_and(|parent| kept.contains(parent) || occupied.contains(parent)) {
                leaving.insert(name, Vec::new());
            }
        }
        for member in missing {
            let (device, crew) = (member.device.clone(), member.crew.clone());
            match missing_above(member).find(|unit| leaving.contains_key(&unit.name)) {
                Some(unit) => leaving.entry(&unit.name).or_default().push(device),
                None if kept.contains(&crew) || present.unit(&crew).is_none() => {
                    self.steps.push(Step::MissingDevice { device, crew })
                }
                // It goes with its crew, once that no longer waits.
                None => {}
            }
        }
        for (unit, devices) in leaving {
            let code = present.unit(unit).and_then(|unit| unit.code.clone());
            self.steps.push(Step::MissingUnit { unit: unit.clone(), code, devices });
        }
    }
}
