//! Which pairs of nodes have a link right now, and in what state.

mod bridges;
mod mates;
mod nets;
mod overhearing;

use std::collections::{BTreeMap, BTreeSet};

use echelon_checker::chart::{Chart, Groundwork};
use echelon_incident::{NodeId, Tier, uplinks};
use echelon_radio::{LinkConditions, RadioId, Sides, Tuning};

pub use bridges::REPEATER_ROLE;

use crate::{Fault, HostId, LinkEnds, LinkState, Nets, Share, Whereabouts};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(pub u64);

/// A link that has appeared or changed, or (with `None`) is gone.
pub type LinkChange = (LinkEnds, Option<LinkState>);

/// What a node is behind.
#[derive(Debug, Clone, Copy, Default)]
struct Ground {
    /// Cuts nest, so it is enough to compare the innermost around each node.
    cut: Option<NodeId>,
    sides: Sides,
}

impl Ground {
    fn is_apart_from(self, other: Self) -> bool {
        self.cut != other.cut || self.sides.are_opposite(other.sides)
    }
}

#[derive(Debug, Clone)]
pub struct LinkGraph {
    /// Only the links whose lower end is in this share are given out.
    share: Share,
    /// True for the share's own devices.
    whereabouts: Whereabouts,
    /// Where devices would be if every move succeeded. All hosts agree on that unasked. One host needs none.
    planned: Option<Whereabouts>,
    /// The hosts that can't be reached.
    silent: BTreeSet<HostId>,
    /// Single links that are cut, each by its lower end and its upper.
    severed: BTreeSet<(NodeId, NodeId)>,
    /// Links that no ridge cuts, from a device to a crew of any team.
    added: BTreeSet<(NodeId, NodeId)>,
    /// The crew beside which a device stands, while it does not walk to those that it joins.
    stays: BTreeMap<NodeId, NodeId>,
    neighbours: bool,
    conditions: LinkConditions,
    /// The rate of the link between the posts.
    posts_kbps: f64,
    uplink_kbps: BTreeMap<Tier, f64>,
    /// For each node, in the order in which they began.
    faults: Vec<Vec<(FaultId, Fault)>>,
    /// For each node, the links of which it is the lower end, as last given out.
    given: Vec<Vec<(NodeId, LinkState)>>,
    nets: Option<Nets>,
    /// It decides which pairs on a net are hidden.
    seed: u64,
    /// The heads that each `share_channel` has put on one channel.
    shared_channels: BTreeMap<FaultId, Vec<NodeId>>,
    tunings: BTreeMap<RadioId, Tuning>,
    /// Those that have yet to be given out.
    retuned: Vec<(RadioId, Tuning)>,
    /// By channel: the radios that are tuned to it.
    tuned_radios: BTreeMap<u32, BTreeSet<RadioId>>,
    /// By node: the units that it can hear on its net's channel, beside its head and that one's standby.
    overheard: BTreeMap<NodeId, Vec<NodeId>>,
    newly_overheard: Vec<(NodeId, Vec<NodeId>)>,
    /// The channels on which a radio has come, gone or changed since `mates` was worked out.
    stirred_channels: BTreeSet<u32>,
    mates: BTreeMap<NodeId, Vec<NodeId>>,
    /// By its fault and its node, the far end of each.
    bridges: BTreeMap<(FaultId, NodeId), NodeId>,
    /// As they were last given out: the pairs that bridges join, and those of them that have a link for that.
    bridged: BTreeSet<LinkEnds>,
    bridged_links: BTreeSet<LinkEnds>,
}

impl LinkGraph {
    /// The first [`changes`](Self::changes) are all the links.
    pub fn new(tree: impl Into<Chart>, neighbours: bool, conditions: LinkConditions) -> Self {
        let tree = tree.into();
        Self::shared(Share::whole_chart(&tree), tree, neighbours, conditions)
    }

    pub(crate) fn shared(share: Share, tree: Chart, neighbours: bool, conditions: LinkConditions) -> Self {
        let nodes = tree.station_count() as usize;
        let (faults, given) = (vec![Vec::new(); nodes], vec![Vec::new(); nodes]);
        let whereabouts = Whereabouts::new(tree);
        let planned = (!share.is_whole()).then(|| whereabouts.clone());
        let (silent, severed, added, stays) = Default::default();
        let (nets, seed, shared_channels, tunings, retuned) = Default::default();
        Self {
            share,
            whereabouts,
            planned,
            silent,
            severed,
            added,
            stays,
            neighbours,
            conditions,
            posts_kbps: conditions.kbps,
            uplink_kbps: BTreeMap::new(),
            faults,
            given,
            nets,
            seed,
            shared_channels,
            tunings,
            retuned,
            tuned_radios: BTreeMap::new(),
            overheard: BTreeMap::new(),
            newly_overheard: Vec::new(),
            stirred_channels: BTreeSet::new(),
            mates: BTreeMap::new(),
            bridges: BTreeMap::new(),
            bridged: BTreeSet::new(),
            bridged_links: BTreeSet::new(),
        }
    }

    /// Puts nets in the place of the links that they replace. `seed` is that of their medium.
    #[must_use]
    pub fn with_nets(self, nets: Option<Nets>, seed: u64) -> Self {
        Self { nets, seed, ..self }
    }

    #[must_use]
    pub fn with_posts_kbps(self, posts_kbps: f64) -> Self {
        Self { posts_kbps, ..self }
    }

    #[must_use]
    pub fn with_uplink_kbps(self, uplink_kbps: BTreeMap<Tier, f64>) -> Self {
        Self { uplink_kbps, ..self }
    }

    pub(crate) fn tree(&self) -> &Chart {
        self.whereabouts.tree()
    }

    /// As they were last given out.
    pub(crate) fn links(&self) -> impl Iterator<Item = (LinkEnds, LinkState)> + '_ {
        let nodes = self.whereabouts.tree().stations().zip(&self.given);
        nodes.flat_map(|(lower, links)| links.iter().map(move |&(upper, state)| (LinkEnds { lower, upper }, state)))
    }

    /// Whether the pair was among the links that were last given out.
    pub(crate) fn has_link(&self, ends: LinkEnds) -> bool {
        self.given_state(ends).is_some()
    }

    fn given_state(&self, ends: LinkEnds) -> Option<LinkState> {
        self.given[ends.lower.0 as usize].iter().find(|&&(upper, _)| upper == ends.upper).map(|&(_, state)| state)
    }

    pub(crate) fn share(&self) -> &Share {
        &self.share
    }

    /// What random choices go by.
    pub(crate) fn planned(&self) -> &Whereabouts {
        self.planned.as_ref().unwrap_or(&self.whereabouts)
    }

    /// Notes that the devices at or below `node` are about to be asked to join a crew.
    pub(crate) fn plan_move(&mut self, node: NodeId, crew: NodeId) {
        if let Some(planned) = &mut self.planned {
            planned.below(node, Tier::Device).into_iter().for_each(|device| planned.relocate(device, crew));
        }
    }

    pub(crate) fn set_silent(&mut self, host: HostId, silent: bool) {
        if silent {
            self.silent.insert(host)
        } else {
            self.silent.remove(&host)
        };
    }

    pub(crate) fn end_silences(&mut self) {
        self.silent.clear();
    }

    /// Cuts for good each present link that `is_cut`, given its lower end and its upper.
    pub fn sever(&mut self, is_cut: impl Fn(NodeId, NodeId) -> bool) {
        let links =
            self.share.nodes().flat_map(|lower| self.uppers(lower).into_iter().map(move |upper| (lower, upper)));
        let cut: Vec<_> = links.filter(|&(lower, upper)| is_cut(lower, upper)).collect();
        self.severed.extend(cut);
    }

    /// From now on the device also hears this crew, wherever it stands and whatever ridge lies between them.
    pub fn bring_in_range(&mut self, device: NodeId, crew: NodeId) {
        self.added.insert((device, crew));
    }

    pub fn whereabouts(&self) -> &Whereabouts {
        &self.whereabouts
    }

    /// Faults of every kind are kept here, though only some bear on links.
    pub fn begin(&mut self, node: NodeId, id: FaultId, fault: Fault) {
        self.faults[node.0 as usize].push((id, fault));
        if fault == (Fault::Stay {}) {
            self.stays.entry(node).or_insert(self.whereabouts.unit(node));
        } else if fault == (Fault::ShareChannel {}) {
            self.shared_channels.entry(id).or_default().push(node);
        } else if let Fault::Bridge { to } = fault
            && to != node
        {
            self.bridges.insert((id, node), to);
        }
    }

    pub fn end(&mut self, node: NodeId, id: FaultId) {
        self.faults[node.0 as usize].retain(|&(other, _)| other != id);
        self.shared_channels.remove(&id);
        self.bridges.remove(&(id, node));
        if !self.faults(node).any(|fault| fault == Fault::Stay {}) {
            self.stays.remove(&node);
        }
    }

    pub(crate) fn stays_beside(&self, device: NodeId) -> Option<NodeId> {
        self.stays.get(&device).copied()
    }

    pub fn faults(&self, node: NodeId) -> impl Iterator<Item = Fault> + '_ {
        self.faults[node.0 as usize].iter().map(|&(_, fault)| fault)
    }

    /// Walks a device over to a crew, and gives the changes to its links.
    pub fn relocate(&mut self, device: NodeId, crew: NodeId) -> Vec<LinkChange> {
        self.whereabouts.relocate(device, crew);
        self.changes_at(device)
    }

    /// Changes the tree, and gives the changes to the links. Those that are gone come first, as a pair in a ring that has
    /// changed may get its link back the other way round.
    pub fn do_groundwork(&mut self, work: &Groundwork) -> Result<Vec<LinkChange>, String> {
        self.whereabouts.apply(work)?;
        let mut changes = self.changes();
        changes.sort_by_key(|(_, state)| state.is_some());
        Ok(changes)
    }

    /// Those of a unit's present parent and standby to which its link works both ways.
    pub(crate) fn new_ways_up(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let ways = [self.tree().parent(unit), self.tree().standby(unit)];
        let links = self.given[unit.0 as usize].iter();
        let working = links.filter(|(_, state)| !state.cut_up && !state.cut_down && state.conditions.loss < 1.0);
        working
            .map(|&(upper, _)| upper)
            .filter(move |&upper| ways.contains(&Some(upper)) && !self.tree().old_parents(unit).contains(&upper))
    }

    /// What faults have done to the links since the last call.
    pub fn changes(&mut self) -> Vec<LinkChange> {
        self.share.nodes().flat_map(|node| self.changes_at(node)).collect()
    }

    /// Whether a `cut` or a `partition` lies between two nodes.
    pub(crate) fn is_ridge_between(&self, whereabouts: &Whereabouts, one: NodeId, other: NodeId) -> bool {
        self.ground(whereabouts.surroundings(one)).is_apart_from(self.ground(whereabouts.surroundings(other)))
    }

    /// `lineage` is a node, and then each unit above the place where it stands.
    fn ground(&self, lineage: impl Iterator<Item = NodeId>) -> Ground {
        let mut ground = Ground::default();
        for (node, fault) in lineage.flat_map(|node| self.faults(node).map(move |fault| (node, fault))) {
            match fault {
                Fault::Cut {} => ground.cut = ground.cut.or(Some(node)),
                // The nearest that is listed decides.
                Fault::Side { partition, side } => ground.sides.0[side] |= 1 << partition & !ground.sides.0[1 - side],
                _ => {}
            }
        }
        ground
    }

    /// A device that stays shares the ridges of the crew that it stands beside.
    fn ground_of(&self, node: NodeId) -> Ground {
        match self.stays_beside(node) {
            Some(crew) => self.ground([node].into_iter().chain(self.whereabouts.surroundings(crew))),
            None => self.ground(self.whereabouts.surroundings(node)),
        }
    }

    /// A device that stays hears only the team that it stands in.
    fn is_out_of_range(&self, lower: NodeId, upper: NodeId) -> bool {
        let tree = self.whereabouts.tree();
        self.stays_beside(lower).is_some_and(|beside| tree.parent(beside) != tree.parent(upper))
            || self.ground_of(lower).is_apart_from(self.ground_of(upper))
    }

    fn changes_at(&mut self, lower: NodeId) -> Vec<LinkChange> {
        self.retune(lower);
        self.listen(lower);
        let links: Vec<_> = self.uppers(lower).into_iter().map(|upper| (upper, self.state(lower, upper))).collect();
        let given = &mut self.given[lower.0 as usize];
        let gone = given.iter().filter(|(old, _)| links.iter().all(|(upper, _)| upper != old));
        let gone = gone.map(|&(upper, _)| (upper, None));
        let changed = links.iter().filter(|link| !given.contains(link)).map(|&(upper, state)| (upper, Some(state)));
        let changes = gone.chain(changed).map(|(upper, state)| (LinkEnds { lower, upper }, state)).collect();
        *given = links;
        changes
    }

    /// The far ends of the links of which this node is the lower end.
    fn uppers(&self, lower: NodeId) -> Vec<NodeId> {
        let tree = self.whereabouts.tree();
        if !tree.is_device(lower) {
            return tree.uppers(lower, self.neighbours);
        }
        if !tree.exists(lower) {
            return Vec::new();
        }
        let crew = self.whereabouts.unit(lower);
        let host = self.stays_beside(lower).filter(|&host| tree.parent(host) != tree.parent(crew));
        let crews: Vec<_> = [crew].into_iter().chain(host).flat_map(|crew| tree.team(crew)).collect();
        let added = self.added.iter().filter(|&&(device, crew)| device == lower && !crews.contains(&crew));
        crews.iter().copied().chain(added.map(|&(_, crew)| crew)).collect()
    }

    fn state(&self, lower: NodeId, upper: NodeId) -> LinkState {
        let cut = (self.is_out_of_range(lower, upper) && !self.added.contains(&(lower, upper)))
            || self.silent.contains(&self.share.owner(upper))
            || self.severed.contains(&(lower, upper));
        let ends =
            [lower, upper].map(|end| self.tree().tier(end)).map(|tier| (tier, self.uplink_kbps.get(&tier).copied()));
        let of_uplink = uplinks::link_kbps(ends, self.conditions.kbps).unwrap_or(self.conditions.kbps);
        let kbps = if self.tree().is_post(lower) { self.posts_kbps } else { of_uplink };
        let whole = LinkState::whole(LinkConditions { kbps, ..self.conditions });
        let mut state = LinkState { cut_up: cut, cut_down: cut, ..whole };
        for fault in self.faults(lower).filter(|_| self.whereabouts.parent(lower) == Some(upper)) {
            match fault {
                Fault::CutUplink { direction } => {
                    state.cut_up |= direction.cuts_up();
                    state.cut_down |= direction.cuts_down();
                }
                Fault::Link(changes) => state.conditions = state.conditions.with(&changes),
                _ => {}
            }
        }
        self.state_on_net(lower, upper, state).unwrap_or(state)
    }
}
