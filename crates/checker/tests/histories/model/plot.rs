//! What a test may add to the ideal incident's story: changes to the tree, more orders, and a deputy.

use std::ops::Range;

use echelon_checker::chart::{Addition, Chart, Groundwork, TOP, TreeChange};
use echelon_checker::history::{Disk, Entry, Micros, RETIRED_RUN_FOR, Record, TreeOutcome};
use echelon_incident::NodeId;

use super::{CROSSING, Model, SAVING, s};

#[derive(Clone, Default)]
pub struct Plot {
    /// With this there is a deputy, which does the work of `ic` meanwhile.
    pub ic_dead: Option<Range<Micros>>,
    pub additions: Vec<Addition>,
    /// How long an added node takes to be ready.
    pub ready_after: Micros,
    /// Each is made on `ic`, and saved by the units as soon as it can reach them.
    pub changes: Vec<(Micros, TreeChange)>,
    /// Each is an evacuation of a unit by itself, with its time and id.
    pub orders: Vec<(Micros, &'static str, &'static str)>,
}

/// A change that a post makes.
pub fn tree_call(at: Micros, post: &str, change: TreeChange, retired: Vec<String>) -> [Record; 2] {
    [
        Record { at_us: at, entry: Entry::TreeCall { id: at, node: post.into(), change } },
        Record { at_us: at + SAVING, entry: Entry::TreeReturn { id: at, outcome: TreeOutcome::Saved { retired } } },
    ]
}

impl Model {
    pub(super) fn tree_at(&self, at: Micros) -> Chart {
        let mut tree = self.tree.clone();
        self.groundwork.iter().filter(|done| done.0 <= at).for_each(|(_, work)| tree.apply(work).unwrap());
        tree
    }

    pub(super) fn post(&self, at: Micros) -> NodeId {
        self.tree.post_in_charge(self.plot.ic_dead.as_ref().is_some_and(|dead| dead.contains(&at)))
    }

    /// From a node's first start until the call that retires it.
    pub(super) fn life(&self, node: NodeId) -> Range<Micros> {
        let when = |is_it: &dyn Fn(TreeChange<NodeId>) -> bool| {
            self.plot.changes.iter().find(|(_, change)| is_it(change.resolve(&self.tree).unwrap())).map(|found| found.0)
        };
        let added = when(&|change| matches!(change, TreeChange::AddUnit { unit } if self.tree.contains(unit, node)));
        let retired = when(&|change| matches!(change, TreeChange::Retire { unit } if self.tree.contains(unit, node)));
        added.map_or(0, |at| at + 2 * SAVING)..retired.unwrap_or(Micros::MAX)
    }

    /// Whether an evacuation of `target` binds a device at `at`.
    pub(super) fn is_bound(&self, device: NodeId, target: NodeId, at: Micros) -> bool {
        let (life, crew) = (self.life(device), self.crew(device, at));
        let is_on_its_way = self.plot.changes.iter().any(|(sent, change)| match change.resolve(&self.tree).unwrap() {
            TreeChange::MoveUnit { unit, parent } => *sent <= at && parent == target && self.tree.contains(unit, crew),
            _ => false,
        });
        let is_in = is_on_its_way || self.tree_at(at).contains(target, crew);
        is_in && life.start <= at && (at < life.end || at < self.arrival(device, life.end))
    }

    /// Whether word can have come back by `at` that a radio has saved its retirement.
    pub(super) fn is_released(&self, device: NodeId, at: Micros) -> bool {
        let retired = self.life(device).end;
        retired < at && self.arrival(device, retired) < at
    }

    pub(super) fn play_plot(&mut self) {
        if let Some(dead) = self.plot.ic_dead.clone() {
            self.note(dead.start, Entry::Killed { node: "ic".into() });
            self.note(dead.end, Entry::Started { node: "ic".into(), disk: Disk::Kept });
        }
        for (at, change) in self.plot.changes.clone() {
            let (name, unit) = (change.unit().clone(), self.id(change.unit()));
            let nodes: Vec<_> = self.tree.nodes().filter(|&node| self.tree.contains(unit, node)).collect();
            let mut retired = Vec::new();
            match change.clone() {
                TreeChange::AddUnit { .. } => {
                    let came = self.life(unit).start;
                    self.work(came, Groundwork::Arrived { unit: name });
                    for node in nodes {
                        self.note(came, Entry::Started { node: self.tree.name(node), disk: Disk::Kept });
                        self.read_status(node, came + self.plot.ready_after);
                    }
                }
                TreeChange::MoveUnit { parent, .. } => {
                    let saved = self.arrival(unit, at) + CROSSING / 2;
                    self.read_status(unit, saved - CROSSING);
                    self.work(saved, Groundwork::Moved { unit: name.clone(), parent });
                    self.work(saved + s(60), Groundwork::Settled { unit: name });
                }
                TreeChange::Retire { .. } => {
                    retired = nodes.into_iter().map(|node| self.tree.name(node)).collect();
                    self.work(at + SAVING + RETIRED_RUN_FOR, Groundwork::Gone { nodes: retired.clone() });
                }
                TreeChange::WriteOff { .. } => {}
                TreeChange::ReplaceRelay { .. } => {
                    self.note(at + 2 * SAVING, Entry::Killed { node: name.clone() });
                    self.note(at + s(1), Entry::Started { node: name, disk: Disk::NewRadio });
                }
            }
            self.records.extend(tree_call(at, &self.tree.name(TOP), change, retired));
        }
    }

    fn work(&mut self, at: Micros, work: Groundwork) {
        self.note(at, Entry::Groundwork(work.clone()));
        self.groundwork.push((at, work));
    }
}
