//! Which crew each device was in. While a move is under way or in doubt, there are several answers.

use echelon_api::{CommandKind, EntryType};
use echelon_incident::{NodeId, Tier, Tree};

use super::orders::Orders;
use super::register::{Register, Version};
use crate::facts::Facts;
use crate::history::Micros;
use crate::spans::Spans;

pub struct Placement {
    /// Each stretch's start and end, and the crews that the device may be in.
    pub timeline: Vec<(Micros, Micros, Vec<NodeId>)>,
    /// Every unit that it may ever have been in, from the top down.
    pub units: Vec<NodeId>,
    /// At the check. Where the history leaves a choice, the device's own status decides.
    pub crew: NodeId,
}

impl Placement {
    pub fn crews_at(&self, at: Micros) -> &[NodeId] {
        &self.timeline[self.timeline.partition_point(|stretch| stretch.0 <= at) - 1].2
    }

    /// May repeat a crew.
    pub fn crews_within(&self, from: Micros, to: Micros) -> impl Iterator<Item = NodeId> + '_ {
        self.timeline
            .iter()
            .filter(move |stretch| stretch.0 <= to && stretch.1 > from)
            .flat_map(|stretch| stretch.2.clone())
    }

    fn when(&self, holds: impl Fn(&[NodeId]) -> bool) -> Spans {
        self.timeline.iter().filter(|stretch| holds(&stretch.2)).map(|stretch| (stretch.0, stretch.1)).collect()
    }
}

pub struct Placements<'a> {
    tree: &'a Tree,
    devices: Vec<Placement>,
    /// By unit: the devices that may ever have been in it, and those in it at the check.
    visitors: Vec<Vec<NodeId>>,
    members: Vec<Vec<NodeId>>,
}

fn register(facts: &Facts, orders: &Orders, device: NodeId) -> Register<NodeId> {
    let (tree, faults, index) = (&facts.setup.tree, facts.faults.of(device), device.0 as usize);
    let mut register =
        Register::new(tree.parent(device).expect("a device has a home crew"), &facts.moves[index], faults);
    for entry in facts.inboxes[index].appearances.iter().filter(|entry| entry.kind != EntryType::Cancelled) {
        let Some(order) = orders.get(entry.id).filter(|order| order.issue.command.kind == CommandKind::Reassign) else {
            continue;
        };
        let crew = order.issue.command.to.as_ref().and_then(|name| tree.find(name));
        let Some(crew) = crew.filter(|&crew| tree.is_crew(crew)) else { continue };
        let sent = entry.earliest.max(order.sent).min(entry.seen);
        // A repeat moves no device that has moved since the issue.
        let mut since = register.versions.iter().filter(|moved| moved.done >= order.sent && moved.sent <= entry.seen);
        let certain = entry.kind == EntryType::Applied || (since.clone().next().is_none() && faults.losses.is_empty());
        if certain
            || !since
                .any(|moved| moved.certain && moved.sent > order.done && moved.done < sent && entry.seen < moved.lost)
        {
            register.versions.push(Version {
                sent,
                done: entry.seen,
                certain,
                lost: faults.lost_at(entry.seen),
                value: crew,
            });
        }
    }
    register
}

impl<'a> Placements<'a> {
    pub fn new(facts: &'a Facts, orders: &Orders) -> Self {
        let tree = &facts.setup.tree;
        let mut testimony = vec![None; tree.node_count() as usize];
        for status in facts.pictures.statuses.iter().filter(|status| status.read.is_final) {
            testimony[status.read.node.0 as usize] = status.parent;
        }
        let by_unit = vec![Vec::new(); tree.unit_count() as usize];
        let mut all = Self { tree, devices: Vec::new(), visitors: by_unit.clone(), members: by_unit };
        for device in tree.below(NodeId::IC, Tier::Device) {
            let timeline = register(facts, orders, device).timeline();
            let crews = timeline.iter().flat_map(|stretch| &stretch.2);
            let mut units: Vec<_> = crews.flat_map(|&crew| tree.lineage(crew)).collect();
            units.sort_unstable();
            units.dedup();
            let last = &timeline[timeline.len() - 1].2;
            let crew = testimony[device.0 as usize].filter(|crew| last.contains(crew)).unwrap_or(last[last.len() - 1]);
            units.iter().for_each(|unit| all.visitors[unit.0 as usize].push(device));
            tree.lineage(crew).for_each(|unit| all.members[unit.0 as usize].push(device));
            all.devices.push(Placement { timeline, units, crew });
        }
        all
    }

    pub fn of(&self, device: NodeId) -> &Placement {
        &self.devices[(device.0 - self.tree.unit_count()) as usize]
    }

    /// The devices that may ever have been in a unit, in order. A device is its own.
    pub fn visitors<'s>(&'s self, node: &'s NodeId) -> &'s [NodeId] {
        self.visitors.get(node.0 as usize).map_or(std::slice::from_ref(node), Vec::as_slice)
    }

    /// The devices in a unit at the check, in order. A device is its own.
    pub fn members<'s>(&'s self, node: &'s NodeId) -> &'s [NodeId] {
        self.members.get(node.0 as usize).map_or(std::slice::from_ref(node), Vec::as_slice)
    }

    /// A unit itself, or a device's crew at the check.
    pub fn unit(&self, node: NodeId) -> NodeId {
        if self.tree.is_unit(node) { node } else { self.of(node).crew }
    }

    /// A node and the units above it, at the check.
    pub fn lineage(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        self.tree.is_device(node).then_some(node).into_iter().chain(self.tree.lineage(self.unit(node)))
    }

    /// Whether `node` is `above`, or in it at the check.
    pub fn ends_in(&self, node: NodeId, above: NodeId) -> bool {
        node == above || self.tree.contains(above, self.unit(node))
    }

    pub fn surely_in(&self, device: NodeId, unit: NodeId) -> Spans {
        self.of(device).when(|crews| device == unit || crews.iter().all(|&crew| self.tree.contains(unit, crew)))
    }

    pub fn maybe_in(&self, device: NodeId, unit: NodeId) -> Spans {
        self.of(device).when(|crews| device == unit || crews.iter().any(|&crew| self.tree.contains(unit, crew)))
    }
}
