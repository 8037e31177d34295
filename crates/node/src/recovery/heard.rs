//! Whose records this start has had. Any start may be from an old disk, so until it has heard from a unit, what it
//! shows of that unit is stale. No timeout changes that.
//!
//! A unit that has no one in it keeps no one stale, as its relays may have gone home. What it may still hold is told by a
//! list's `partial`, for as long as it is out of reach.
//!
//! Nor does one that is retired, or was added after this start. One that is moved into view must be heard of afresh.
//!
//! Neighbours pass on whom they have heard: see [`Word`](crate::wire::Word).

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, Join, SECOND, Time};
use echelon_incident::{NodeId, Topology};

use super::Recovering;
use crate::change::{Change, Reshaping};
use crate::replica::Replica;

/// A team or division that has just lost its last device may be taking in another, whose card has this long to come.
const DESERTED_AFTER: Time = 60 * SECOND;

/// The units that this start has heard from.
pub struct Heard {
    pub(super) me: NodeId,
    pub(super) nodes: IdSet,
    /// Those that have been moved under this node since its start. It has lost nothing of theirs, so an upstream's word will do.
    pub(super) arrived: IdSet,
    /// Those that were added after this start, so that no lost disk can have known more of them.
    pub added: IdSet,
    /// The crews that have been heard of, and whose cards have yet to come.
    pub(super) cards_to_come: IdSet,
    /// Whether an upstream has said whom it has heard.
    pub(super) is_told: bool,
    /// The unheard teams and divisions that have lately had devices, by a roster that had caught up. Each is with when it last had.
    manned: BTreeMap<NodeId, Time>,
}

/// The units whose silence can make a read stale in this one: its division's, `ic`, and the other divisions as wholes.
pub(super) fn view_of(tree: &Topology, unit: NodeId) -> IdSet {
    let mut view = tree.units_in(tree.division_of(unit));
    view.insert_all(&tree.posts());
    view.insert_all(&tree.child_set(tree.top()));
    view.minus(tree.retired())
}

impl Heard {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            nodes: IdSet::of(me.0),
            arrived: IdSet::default(),
            added: IdSet::default(),
            cards_to_come: IdSet::default(),
            is_told: false,
            manned: BTreeMap::new(),
        }
    }

    pub fn has(&self, unit: NodeId) -> bool {
        self.nodes.contains(unit.0)
    }

    pub fn lacking(&self, replica: &Replica) -> IdSet {
        view_of(replica.tree(), replica.unit_of(self.me)).minus(&self.nodes)
    }

    /// The nearest units that a read of `unit` must have heard, and has not: those in it, above it, or above this node,
    /// and the other children of the units above this node.
    pub fn unheard(&self, replica: &Replica, unit: NodeId) -> Vec<NodeId> {
        let (tree, own) = (replica.tree(), replica.unit_of(self.me));
        let place = tree.place(self.me);
        let is_nearest = |&other: &NodeId| match tree.place(other) {
            other if tree.contains(other, own) => {
                other == own
                    || tree
                        .lineage(own)
                        .any(|below| tree.parent(below) == Some(other) && (self.has(below) || tree.is_retired(below)))
            }
            _ => {
                tree.parent(other).is_some_and(|parent| parent == place || self.has(parent) || tree.is_retired(parent))
            }
        };
        let bears = |&other: &NodeId| {
            let is_beside = |parent| parent != place && tree.contains(parent, own);
            tree.contains(unit, other) || tree.contains(other, unit) || tree.parent(other).is_none_or(is_beside)
        };
        self.lacking(replica).iter().map(NodeId).filter(is_nearest).filter(bears).collect()
    }

    /// The `silent` relays whose children have all been heard by other ways.
    fn bypassed(&self, replica: &Replica, silent: &IdSet, detoured: &IdSet, is_ready: bool) -> IdSet {
        let (tree, own) = (replica.tree(), replica.unit_of(self.me));
        let is_bypassed = |&unit: &NodeId| {
            let children = match tree.is_crew(unit) {
                true if detoured.is_empty() && !is_ready && unit != own => return false,
                true => replica.members(unit),
                false => tree.serving_children(unit),
            };
            let is_passed = !tree.contains(unit, own) || tree.chain_of_command(unit).any(|above| self.has(above));
            is_passed
                && (!children.is_empty() || (is_ready && self.is_surely_empty(replica, unit)))
                && children.minus(&self.nodes).minus(detoured).is_empty()
        };
        let relays = silent.iter().map(NodeId).filter(|&unit| !tree.is_post(unit)).filter(is_bypassed);
        relays.chain(self.bypassed_post(replica)).map(|unit| unit.0).collect()
    }

    /// A post takes the word of all the divisions for the other's, and the rest of the incident takes that post's.
    pub(super) fn bypassed_post(&self, replica: &Replica) -> Option<NodeId> {
        let tree = replica.tree();
        let has_all_divisions = |_: &NodeId| tree.serving_children(tree.top()).minus(&self.nodes).is_empty();
        let is_away = |&post: &NodeId| !self.has(post) && !replica.reach().contains(post.0);
        tree.other_post(self.me).filter(is_away).filter(has_all_divisions)
    }

    fn note_manned(&mut self, replica: &Replica, now: Time) {
        let lacking = self.lacking(replica);
        let is_manned = |&unit: &NodeId| !replica.tree().is_crew(unit) && !replica.members(unit).is_empty();
        self.manned.extend(lacking.iter().map(NodeId).filter(is_manned).map(|unit| (unit, now)));
        self.manned.retain(|_, at| now - *at < DESERTED_AFTER);
    }

    /// For a crew that has no one by our roster, which may be from before a return. So another node must have been heard that
    /// would know of one, to the crew or to a unit above it that has no one either.
    fn is_surely_empty(&self, replica: &Replica, crew: NodeId) -> bool {
        let is_empty = |unit: &NodeId| !self.manned.contains_key(unit) && replica.members(*unit).is_empty();
        let mut empty = replica.tree().lineage(crew).take_while(is_empty);
        empty.any(|unit| self.has_witness(replica, unit))
    }

    /// That is the unit's parent, or another child of it that has devices. If it is this node, one above must have been heard.
    fn has_witness(&self, replica: &Replica, unit: NodeId) -> bool {
        let tree = replica.tree();
        let Some(parent) = tree.parent(unit) else { return false };
        let is_witness = |unit: NodeId| match unit == self.me {
            true => !tree.is_post(unit) && tree.chain_of_command(unit).skip(1).any(|above| self.has(above)),
            false => self.has(unit),
        };
        // One division does not hold another's roster, so those who have left must speak for themselves.
        let are_all_elsewhere = || {
            let from_there = replica.on_roster(&IdSet::union([tree.listed_in(unit), tree.spares_in(unit)]));
            from_there.iter().all(|device| replica.is_present(NodeId(device)))
        };
        is_witness(parent)
            || (tree.children(parent).any(|other| is_witness(other) && !replica.members(other).is_empty())
                && (!tree.is_top(parent) || are_all_elsewhere()))
    }

    /// This node's devices whose crews have been heard.
    pub fn members(&self, replica: &Replica) -> IdSet {
        let members = replica.members(self.me);
        if self.lacking(replica).is_empty() {
            return members;
        }
        members.iter().filter(|&device| self.has(replica.crew_of(NodeId(device)))).collect()
    }
}

impl Recovering<'_> {
    pub(super) fn hear_of(&mut self, units: &IdSet) {
        let units = units.minus(&self.incident.tree.devices()).minus(&self.progress.heard.nodes);
        if self.progress.heard.nodes.join(&units) {
            self.await_cards_of(&units);
            self.changes.push_back(Change::Heard);
        }
    }

    pub(super) fn follow_tree(&mut self, Reshaping { before, change, is_fresh }: &Reshaping) {
        let (tree, own, heard) = (&self.incident.tree, self.replica.unit_of(self.me), &mut self.progress.heard);
        if change.name().is_some() {
            let fresh = is_fresh.then_some(change.unit.0).into_iter().collect();
            heard.nodes.insert_all(&fresh);
            heard.added.insert_all(&fresh);
        } else {
            let views: [fn(&Topology, NodeId) -> IdSet; 3] = [
                view_of,
                |tree, own| tree.units_in(tree.team_of(own)),
                |tree, own| tree.lineage(own).map(|unit| unit.0).collect(),
            ];
            // A move within the division changes no roster here, so it matters only if this disk may have missed it.
            let views = &views[..if *is_fresh { 1 } else { views.len() }];
            let gained = views.iter().map(|view| view(tree, own).minus(&view(before, own)));
            let division = Some(tree.division_of(own)).filter(|&division| division != before.division_of(own));
            heard.nodes = heard.nodes.minus(&IdSet::union(gained.chain(division.map(|it| IdSet::of(it.0)))));
            heard.nodes.insert(self.me.0);
            if *is_fresh {
                heard.arrived.insert_all(&tree.units_in(self.me).minus(&before.units_in(self.me)));
            }
        }
        self.changes.push_back(Change::Heard);
    }

    /// At every tick.
    pub(super) fn hear_past_dead_relays(&mut self) {
        // Which neighbours are told of a device on a detour depends on its card, which may have changed.
        if self.has_detoured_device() {
            self.changes.push_back(Change::Readiness);
        }
        if !self.progress.heard.lacking(self.replica).is_empty() {
            if self.progress.ready {
                self.progress.heard.note_manned(self.replica, self.now);
            }
            let devices = self.proved_in_touch().intersection(&self.incident.tree.devices());
            let silent = self.long_silent();
            self.hear_of(&self.progress.heard.bypassed(self.replica, &silent, &devices, self.progress.ready));
        }
    }
}
