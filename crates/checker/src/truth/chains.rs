//! Which units each unit was under on paper, and when each node belonged to the incident.
//!
//! A post's change takes effect at different times on different nodes. So from the call that moves a unit until the unit
//! is seen to have saved that, it has two possible parents, as a device that moves has two possible crews.

use echelon_incident::NodeId;
use rustc_hash::FxHashMap;

use super::network::Certainty;
use super::register::{Register, Version};
use crate::chart::{Chart, TreeChange};
use crate::facts::{Call, Facts, Write};
use crate::history::Micros;
use crate::spans::{NEVER, Spans};

/// A call that may have moved a unit.
pub struct Transfer {
    pub call: Call,
    pub unit: NodeId,
    pub from: NodeId,
    pub to: NodeId,
    /// The unit had surely not saved it before the first time, and had by the second. That may be [`NEVER`].
    pub unsaved_until: Micros,
    pub saved: Micros,
}

/// For a move under way: each parent that is to count beside the sure one, and when.
pub type Paper<'a> = &'a dyn Fn(&Transfer) -> Vec<(NodeId, Spans)>;

pub struct Chains<'a> {
    tree: &'a Chart,
    transfers: FxHashMap<NodeId, Vec<Transfer>>,
    /// For each unit that may have moved: each stretch's start and end, and the parents that it may have.
    timelines: FxHashMap<NodeId, Vec<(Micros, Micros, Vec<NodeId>)>>,
    /// By the highest unit of each addition.
    additions: FxHashMap<NodeId, Call>,
    /// By each node that was listed.
    retirements: FxHashMap<NodeId, Vec<Call>>,
    write_offs: FxHashMap<NodeId, Call>,
}

fn transfer(facts: &Facts, call: Call, unit: NodeId, to: NodeId) -> Transfer {
    let seen = facts.tree.saved_moves.iter().find(|seen| seen.0 >= call.sent && (seen.1, seen.2) == (unit, to));
    let (saved, from) = (seen.map_or(NEVER, |seen| seen.0), facts.tree.at(call.sent).parent(unit));
    let statuses = facts.pictures.statuses.iter().filter(|status| status.read.node == unit && status.read.at <= saved);
    let unsaved = statuses.filter(|status| status.read.sent >= call.sent).take_while(|status| status.parent == from);
    let unsaved_until = unsaved.last().map_or(call.sent, |status| status.read.sent + 1);
    Transfer { call, unit, from: from.expect("a post does not move"), to, unsaved_until, saved }
}

impl<'a> Chains<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        let (tree, (transfers, timelines, additions, retirements)) = (&facts.setup.tree, Default::default());
        let mut chains = Self { tree, transfers, timelines, additions, retirements, write_offs: FxHashMap::default() };
        for &Write { call, ref value } in facts.tree.changes() {
            match value.change {
                TreeChange::AddUnit { unit } => drop(chains.additions.entry(unit).or_insert(call)),
                TreeChange::MoveUnit { unit, parent } => {
                    chains.transfers.entry(unit).or_default().push(transfer(facts, call, unit, parent));
                }
                TreeChange::Retire { .. } => {
                    for &node in &value.listed {
                        chains.retirements.entry(node).or_default().push(call);
                    }
                }
                TreeChange::WriteOff { unit } => {
                    let earlier = facts.tree.changes().filter(|it| it.value.change == TreeChange::Retire { unit });
                    for &node in earlier.filter(|it| it.call.node == call.node).flat_map(|it| &it.value.listed) {
                        chains.write_offs.entry(node).or_insert(call);
                    }
                }
                // To the checker, a new relay is a start on an empty disk.
                TreeChange::ReplaceRelay { .. } => {}
            }
        }
        for (&unit, transfers) in &chains.transfers {
            let version = |sent, done, value| Version {
                sent,
                done,
                certain: done != NEVER,
                lost: facts.faults.of(unit).lost_at(done),
                value,
            };
            let mut versions = Vec::from_iter(transfers.iter().map(|it| version(it.call.sent, it.saved, it.to)));
            // Two calls with one parent seem saved together. If a rival's move comes between them, the unit goes there twice.
            for &(at, _, to) in facts.tree.saved_moves.iter().filter(|seen| seen.1 == unit) {
                if let Some(last) =
                    transfers.iter().rfind(|it| it.to == to && it.call.sent <= at).filter(|it| it.saved < at)
                {
                    versions.extend([version(last.saved, at, to), version(at, at, to)]);
                }
            }
            let home = tree.home(unit).expect("a post does not move");
            chains.timelines.insert(unit, Register::new(home, versions.into_iter()).timeline());
        }
        chains
    }

    pub fn transfers(&self, unit: NodeId) -> &[Transfer] {
        self.transfers.get(&unit).map_or(&[], Vec::as_slice)
    }

    /// Whether a move may have lost to another. The unit then never saves it. If that saves the other's, and is then moved to the same
    /// parent again, it only seems to.
    pub fn may_have_lost(&self, moved: &Transfer) -> bool {
        let all = || self.transfers(moved.unit).iter();
        let is_overtaken = |again: &Transfer| {
            all().any(|rival| rival.to != moved.to && (moved.call.sent..again.call.sent).contains(&rival.saved))
        };
        moved.saved == NEVER
            || all().any(|again| (again.to, again.saved) == (moved.to, moved.saved) && is_overtaken(again))
    }

    pub fn retirement(&self, node: NodeId) -> Option<Call> {
        self.retirements(node).next()
    }

    /// Each post may retire it, unaware of the other.
    pub fn retirements(&self, node: NodeId) -> impl Iterator<Item = Call> {
        self.retirements.get(&node).into_iter().flatten().copied()
    }

    /// The first call that may have said that a retired node has gone.
    pub fn write_off(&self, node: NodeId) -> Option<Call> {
        self.write_offs.get(&node).copied()
    }

    /// The call that may have added a node. One that is there from the start has none.
    pub fn addition(&self, node: NodeId) -> Option<Call> {
        self.additions.get(&self.tree.added_with(node)?).copied()
    }

    /// Whether a node was there from the start, and no call had moved or retired it by `until`.
    pub fn is_fixed(&self, node: NodeId, until: Micros) -> bool {
        let mut calls = self.transfers(node).iter().map(|moved| moved.call).chain(self.retirement(node));
        self.tree.added_with(node).is_none() && calls.all(|call| call.sent > until)
    }

    /// The same for a unit and all above it.
    pub fn has_stayed(&self, unit: NodeId, until: Micros) -> bool {
        std::iter::successors(Some(unit), |&unit| self.tree.home(unit)).all(|unit| self.is_fixed(unit, until))
    }

    /// Each parent that a unit may ever have had.
    pub fn parents(&self, unit: NodeId) -> Vec<NodeId> {
        let mut parents = Vec::from_iter(self.transfers(unit).iter().map(|moved| moved.to).chain(self.tree.home(unit)));
        parents.sort_unstable();
        parents.dedup();
        parents
    }

    /// A unit, and every unit that it may ever have been under, from the bottom up.
    pub fn ever_above(&self, unit: NodeId) -> Vec<NodeId> {
        let (mut units, mut next) = (vec![unit], 0);
        while let Some(&below) = units.get(next) {
            for parent in self.parents(below) {
                units.extend((!units.contains(&parent)).then_some(parent));
            }
            next += 1;
        }
        units
    }

    /// When a node belonged to the incident. A node that has not heard of its retirement may go on counting it.
    pub fn life(&self, node: NodeId, certainty: Certainty) -> Spans {
        let born = |when: fn(Call) -> Micros| match self.tree.added_with(node) {
            Some(_) => self.addition(node).map_or(NEVER, when),
            None => 0,
        };
        match certainty {
            Certainty::Surely => {
                Spans::of(born(|call| call.done), self.retirement(node).map_or(NEVER, |call| call.sent))
            }
            Certainty::Maybe => Spans::of(born(|call| call.sent), NEVER),
        }
    }

    /// When a unit belonged to the incident, and was `above` or below it.
    pub fn under(&self, unit: NodeId, above: NodeId, certainty: Certainty) -> Spans {
        self.chain(unit, above, certainty, &|_| Vec::new()).and(&self.life(unit, certainty))
    }

    /// When a unit's chain led to `above`. It may lead through retired units, as a device can be left behind in one.
    pub fn chain(&self, unit: NodeId, above: NodeId, certainty: Certainty, paper: Paper) -> Spans {
        if unit == above {
            return self.life(above, certainty);
        }
        let from = |parent| self.chain(parent, above, certainty, paper);
        let Some(timeline) = self.timelines.get(&unit) else {
            return self.tree.home(unit).map(from).unwrap_or_default();
        };
        let on_paper = self.transfers(unit).iter().flat_map(paper);
        on_paper.fold(certainty.over(timeline, from), |all, (parent, when)| all.or(&from(parent).and(&when)))
    }
}
