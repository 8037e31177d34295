//! How a topology takes changes, what a post puts in a new one, and what the changes say beside who is whose parent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Topology;
use super::overlay::{self, Held, Overlay, among};
use crate::tree_change::Bound;
use crate::{Act, Departure, IdSet, NodeId, Retirees, Tier, TreeChange, TreeChangeId, Version};

fn find(held: &[Held], id: TreeChangeId) -> Option<&Held> {
    held.binary_search_by_key(&id, |it| it.change.id()).ok().map(|place| &held[place])
}

// The records.
impl Topology {
    /// With these too, which are well formed and genuine.
    pub(super) fn with_standing(&self, changes: impl IntoIterator<Item = impl Into<Held>>) -> Self {
        let (mut held, mut superseded) = (self.overlay.held.clone(), self.overlay.superseded.clone());
        for Held { change, saved_by } in changes.into_iter().map(Into::into) {
            overlay::join(&mut held, &mut superseded, Held { change: self.pool.share(change), saved_by });
        }
        self.with_records(held, superseded, self.overlay.departures.clone())
    }

    pub(super) fn with_records(
        &self,
        held: Vec<Held>,
        superseded: Vec<Held>,
        departures: Arc<[Arc<Departure>]>,
    ) -> Self {
        let mut overlay = Overlay::new(held, superseded, departures, self);
        // An added deputy's new relay starts without the addition.
        overlay.adds_deputy |=
            overlay.held.iter().any(|it| self.is_deputy(it.change.unit) && it.change.is_replacement());
        Self { overlay: Arc::new(overlay), ..self.clone() }
    }

    /// `ids` are sorted. A change that only these had superseded is in force again.
    pub(super) fn without_standing(&self, ids: &[TreeChangeId]) -> Self {
        let kept = self.all_changes().filter(|it| ids.binary_search(&it.change.id()).is_err()).cloned();
        self.with_records(Vec::new(), Vec::new(), self.overlay.departures.clone()).with_standing(kept)
    }

    /// Those that are in force, in the order of their ids.
    pub fn changes(&self) -> &[Held] {
        &self.overlay.held
    }

    /// Those, and then the superseded ones.
    pub fn all_changes(&self) -> impl Iterator<Item = &Held> + Clone {
        self.changes().iter().chain(&self.overlay.superseded)
    }

    /// It may have been superseded.
    pub fn change(&self, id: TreeChangeId) -> Option<&Held> {
        find(self.changes(), id).or_else(|| find(&self.overlay.superseded, id))
    }

    pub fn is_superseded(&self, id: TreeChangeId) -> bool {
        find(&self.overlay.superseded, id).is_some()
    }

    /// Every move that a unit has had, the superseded ones first.
    pub fn moves_of(&self, unit: NodeId) -> impl Iterator<Item = &Arc<TreeChange>> + Clone {
        let earlier = self.overlay.superseded[overlay::of_unit(&self.overlay.superseded, unit)].iter();
        earlier.map(|it| &it.change).chain(self.changes_of(unit)).filter(|change| change.is_move())
    }

    /// Those that are in force.
    pub fn changes_of(&self, unit: NodeId) -> impl Iterator<Item = &Arc<TreeChange>> + Clone {
        self.changes()[overlay::of_unit(self.changes(), unit)].iter().map(|it| &it.change)
    }

    /// Those that take this unit or device.
    pub fn retirements_of(&self, node: NodeId) -> impl Iterator<Item = &Arc<TreeChange>> {
        let takes = move |it: &Retirees| it.units.contains(node.0) || it.devices.contains(node.0);
        let all = if self.is_retired(node) { self.changes() } else { &[] };
        all.iter().map(|it| &it.change).filter(move |change| change.retirees().is_some_and(takes))
    }

    /// Whether it is history: a node that has never heard of its units has the present tree without it.
    /// A theft is never history, as such a node would let the thief in.
    pub fn is_spent(&self, change: &TreeChange) -> bool {
        match change.retirees() {
            Some(retirees) => {
                retirees.units.is_within(self.added_unit_ids()) && !retirees.units.meets(&self.overlay.robbed)
            }
            None => self.is_forgettable(change.unit),
        }
    }

    /// Whether a unit's own changes and departures are history. A repeater's never are, as a directory may list it.
    pub fn is_forgettable(&self, unit: NodeId) -> bool {
        self.added_unit_ids().contains(&unit.0) && self.is_retired(unit) && !self.was_robbed(unit)
    }

    /// What a new node in this unit needs to open its first links: the changes of its chain, and of those that it may dial.
    pub fn changes_to_start_in(&self, unit: NodeId) -> Vec<Arc<TreeChange>> {
        let team = self.parent(unit).filter(|_| self.is_crew(unit)).map(|team| self.serving_children(team));
        let others = self.chain_of_command(unit).chain(self.spare_neighbours(unit)).map(|unit| unit.0);
        let units = IdSet::union(team.into_iter().chain([others.collect(), self.repeaters()]));
        let needed = self.changes().iter().map(|it| &it.change).filter(|change| change.changes_any(&units));
        let mut changes = Vec::from_iter(needed.filter(|it| !it.revokes_post(self) && it.gone().is_none()).cloned());
        // What a post has signed can be checked only after the warrant for its key.
        changes.sort_by_key(|change| (!change.gives_post_a_key(self), self.rank(change.by)));
        changes
    }
}

// What a post signs.
impl Topology {
    pub(crate) fn seen_by(&self, unit: NodeId, act: &Act) -> Vec<Version> {
        let with_earlier = |change: &Arc<TreeChange>| [&change.seen[..], &[change.version()]].concat();
        if let Act::Retire(retirees) = act {
            let changes = retirees.units.iter().flat_map(|unit| self.changes_of(NodeId(unit)));
            return changes.filter(|change| change.is_move()).map(|change| change.version()).collect();
        }
        let rivals = self.changes_of(unit).filter(|change| change.act.rivals(act));
        let seen: BTreeSet<Version> = rivals.flat_map(with_earlier).collect();
        let next = seen.last().map_or(0, |last| last.generation.saturating_add(1));
        seen.into_iter().filter(|seen| next - seen.generation <= TreeChange::GENERATIONS_NAMED).collect()
    }

    pub fn act_to_move(&self, unit: NodeId, parent: NodeId) -> Act {
        let others = self.also_under(unit).filter(|&other| self.tier(other).below() == Some(self.tier(unit)));
        let mut formers = Vec::from_iter(self.parent(unit).into_iter().chain(others));
        let crews = if self.tier(unit) == Tier::Strike { self.divisions_of_crews_in(unit) } else { Vec::new() };
        let left = self.crews_gone_from(unit, &crews);
        let (bound, on_ground) = (formers.len() as u32, self.parent_on_ground(unit));
        formers.sort_by_key(|&former| (Some(former) != self.parent(unit), Some(former) == on_ground));
        for former in self.parents_ever(unit) {
            if !formers.contains(&former) {
                formers.push(former);
            }
        }
        Act::Move { parent, formers, bound: Bound { formers: bound, crews, left } }
    }

    /// No later move undoes a retirement.
    fn crews_gone_from(&self, team: NodeId, taken: &[(NodeId, NodeId)]) -> Vec<(NodeId, Version)> {
        const FOR_GOOD: Version = Version { generation: u32::MAX, tag: [0; 4] };
        let moves = self.changes().iter().map(|held| &held.change).filter(|it| it.is_move() && !self.is_spent(it));
        let movers = moves.filter(|change| change.parents().any(|parent| parent == team)).map(|change| change.unit);
        let is_gone = |&crew: &NodeId| {
            self.is_crew(crew) && (self.parent(crew) != Some(team) || taken.iter().all(|&(one, _)| one != crew))
        };
        let gone = BTreeSet::from_iter(movers.chain(self.children(team)).filter(is_gone));
        let last = |crew| if self.is_retired(crew) { Some(FOR_GOOD) } else { self.last_move_of(crew) };
        gone.into_iter().filter_map(|crew| Some((crew, last(crew)?))).collect()
    }

    pub(super) fn last_move_of(&self, unit: NodeId) -> Option<Version> {
        self.changes_of(unit).filter(|change| change.is_move()).map(|change| change.version()).max()
    }

    /// Each crew that may believe itself to be in a team, with each division whose evacuations bind it there.
    fn divisions_of_crews_in(&self, team: NodeId) -> Vec<(NodeId, NodeId)> {
        let pairs = |crew| self.children(self.top()).map(move |division| (crew, division));
        let crews = self.children(team).chain(self.moving_out_of(team));
        let on_the_ground = crews.filter(|&crew| !self.is_retired(crew) || self.leaving().contains(crew.0));
        on_the_ground.flat_map(pairs).filter(|&(crew, division)| self.may_contain_by(division, team, crew)).collect()
    }

    pub fn act_to_retire(&self, units: IdSet, devices: IdSet, gone: bool) -> Act {
        let moves = self.changes().iter().map(|it| &it.change).filter(|change| change.is_move());
        let were_there = moves.filter(|change| change.parents().any(|parent| units.contains(parent.0)));
        let left = IdSet::from_iter(were_there.map(|change| change.unit.0)).minus(&units);
        Act::Retire(Box::new(Retirees { units, devices, left, gone }))
    }
}

// Moves.
impl Topology {
    /// Until a unit has saved its move, the parents beside its own whose evacuations bind it. For a crew, also the divisions
    /// that its team has left, until the crew has saved that.
    pub fn also_under(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        among(&self.overlay.also_under, unit.0..unit.0.saturating_add(1))
    }

    /// Each such unit with each such parent.
    pub fn unsaved_moves(&self) -> impl Iterator<Item = (NodeId, NodeId)> + '_ {
        self.overlay.also_under.iter().copied()
    }

    /// The units that have another parent than in an earlier tree, or are bound by other chains.
    pub fn moved_since<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = NodeId> + 'a {
        let has_moved = move |&unit: &NodeId| {
            self.parent(unit) != before.parent(unit) || self.also_under(unit).ne(before.also_under(unit))
        };
        let pairs = [self, before].map(|tree| [&tree.overlay.parents, &tree.overlay.also_under]);
        BTreeSet::from_iter(pairs.into_iter().flatten().flatten().map(|&(unit, _)| unit)).into_iter().filter(has_moved)
    }

    /// The crews that seem to have come into a division with their team, though its move says that they had left it.
    /// Their own move, or news that they have saved it, has yet to come.
    pub fn crews_not_brought_into(&self, division: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let has_come = move |&team: &NodeId| self.has_moved(team) && !self.may_name_void_changes();
        let had_left = move |team, crew| {
            self.changes_of(team).any(|change| change.leaves_behind(crew, self.last_move_of(crew)))
                && (self.parent(crew) == Some(team) || !self.contains(division, crew))
                && !self.changes_of(team).any(|change| self.takes_along(change, crew))
        };
        let crews = |team| self.children(team).chain(self.moving_out_of(team));
        let teams = self.children(division).filter(|&child| self.tier(child) == Tier::Strike).filter(has_come);
        teams.flat_map(move |team| crews(team).filter(move |&crew| had_left(team, crew)))
    }

    /// Whether a team's move says that a crew had left it by a change which has yet to come. That crew is then counted in the team's
    /// new division, and may belong in any team of a former one.
    pub fn lacks_a_move_in(&self, unit: NodeId) -> bool {
        let is_lacking = |&(crew, version): &(NodeId, Version)| {
            self.is_placed(crew) && !self.is_retired(crew) && self.last_move_of(crew) < Some(version)
        };
        let is_ahead = |change: &TreeChange| {
            matches!(&change.act, Act::Move { bound, .. } if bound.left.iter().any(is_lacking))
                && (self.is_post(unit) || change.parents().any(|division| division == self.division_of(unit)))
        };
        !self.is_crew(unit) && self.changes().iter().any(|held| is_ahead(&held.change)) && !self.may_name_void_changes()
    }

    /// What a revoked post has signed may never come, though an honest change names it.
    pub fn may_name_void_changes(&self) -> bool {
        self.posts().iter().any(|post| self.was_robbed(NodeId(post)))
    }

    /// Whether any unit in a node's lineage has ever been moved.
    pub fn has_moved(&self, node: NodeId) -> bool {
        self.lineage(node).flat_map(|unit| self.changes_of(unit)).any(|change| change.is_move())
    }

    /// The crews of which that is true.
    pub fn moved_crews(&self) -> IdSet {
        let moves = self.changes().iter().filter(|held| held.change.is_move());
        IdSet::union(moves.map(|held| self.units_of_tier(held.change.unit, Tier::Crew)))
    }

    /// Whether a crew may ever have been in a unit. One that joined a team after the team had left a division was not in that.
    pub fn has_ever_held(&self, unit: NodeId, crew: NodeId) -> bool {
        let took_it_from_there = |team| {
            let was_in = |change: &TreeChange| self.takes_along(change, crew) || change.leaves_behind(crew, None);
            self.changes_of(team).any(|change| was_in(change) && change.parents().any(|parent| parent == unit))
        };
        unit == crew || self.parents_ever(crew).any(|team| self.may_contain(unit, team) || took_it_from_there(team))
    }

    /// The crews that a unit has gained or lost since the incident began.
    pub fn crews_exchanged(&self, unit: NodeId) -> IdSet {
        let now = self.units_of_tier(unit, Tier::Crew);
        let first =
            IdSet::from(if self.founding.is_unit(unit) { self.founding.ids_below(unit, Tier::Crew) } else { 0..0 });
        IdSet::union([now.minus(&first), first.minus(&now)])
    }

    /// The parent that a unit has by the last move that it is known to have saved.
    pub fn parent_on_ground(&self, unit: NodeId) -> Option<NodeId> {
        among(&self.overlay.in_transit, unit.0..unit.0.saturating_add(1)).next().or_else(|| self.parent(unit))
    }

    /// Whether `node` is in `unit` by any of the chains that bind it.
    pub fn may_contain(&self, unit: NodeId, node: NodeId) -> bool {
        let by_another = |moved| self.also_under(moved).any(|parent| self.may_contain(unit, parent));
        self.contains(unit, node) || (!self.overlay.also_under.is_empty() && self.lineage(node).any(by_another))
    }

    /// Whether `between` is in `unit` by any of the chains that bind this crew of it.
    pub fn may_contain_by(&self, unit: NodeId, between: NodeId, crew: NodeId) -> bool {
        let awaits = |change: &Arc<TreeChange>| self.takes_along(change, crew);
        self.may_contain(unit, between)
            || (self.also_under(crew).any(|other| other == unit) && self.changes_of(between).any(awaits))
    }

    /// The units that have been moved out of this one, and have yet to save that.
    pub fn moving_out_of(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let is_moving_out = move |&&(moved, from): &&_| self.may_contain(unit, from) && !self.contains(unit, moved);
        self.overlay.also_under.iter().filter(is_moving_out).map(|&(moved, _)| moved)
    }

    /// Every parent that a unit has had, the latest first. One may come twice.
    pub fn parents_ever(&self, unit: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let by =
            move |is_move| self.changes_of(unit).filter(move |it| it.is_move() == is_move).flat_map(|it| it.parents());
        by(true).chain(by(false)).chain(self.parent(unit))
    }

    /// These units, and all that have ever been above them.
    pub fn with_all_ever_above(&self, units: impl IntoIterator<Item = NodeId>) -> IdSet {
        let (mut all, mut next) = (IdSet::default(), Vec::from_iter(units));
        while let Some(unit) = next.pop() {
            if all.insert(unit.0) {
                next.extend(self.parents_ever(unit));
            }
        }
        all
    }

    /// Whether `unit`'s signature counts on an order to `node`, or on the cancellation of one that `node` gave. No change takes
    /// that away, so no two nodes can disagree on it for good.
    pub fn has_ever_commanded(&self, unit: NodeId, node: NodeId) -> bool {
        self.may_command(unit, node) || self.with_all_ever_above([node]).contains(unit.0)
    }
}

// Retirements.
impl Topology {
    /// Units and devices. Such a unit keeps its place, as its devices' events stay, and a device may be left behind in it.
    pub fn retired(&self) -> &IdSet {
        &self.overlay.retired
    }

    pub fn is_retired(&self, node: NodeId) -> bool {
        self.retired().contains(node.0)
    }

    /// The retired that have yet to save that, and so may still be on the ground.
    pub fn leaving(&self) -> &IdSet {
        &self.overlay.leaving
    }

    /// Every id that a device of a retired crew can have.
    pub fn at_home_in_retired_crews(&self) -> IdSet {
        let crews = self.units_of_tier(self.top(), Tier::Crew).intersection(self.retired());
        IdSet::union([self.children_of(&crews), crews.runs().map(|run| self.spares_of(run)).collect()])
    }

    /// Its child units that are not retired.
    pub fn serving_children(&self, unit: NodeId) -> IdSet {
        self.child_set(unit).minus(self.retired())
    }

    /// The units that are not retired, though their parents are.
    pub fn stranded(&self) -> impl Iterator<Item = NodeId> + '_ {
        let units = Vec::from_iter(self.retired().minus(&self.devices()).iter().map(NodeId));
        let below = units.into_iter().filter(|&unit| !self.is_crew(unit)).flat_map(|unit| self.children(unit));
        below.filter(|&unit| !self.is_retired(unit))
    }
}

// Names, addresses and conflicts.
impl Topology {
    /// Each addition's unit and name.
    pub fn added_names(&self) -> impl Iterator<Item = (NodeId, &str)> {
        self.changes().iter().filter_map(|it| Some((it.change.unit, it.change.name().filter(|name| !name.is_empty())?)))
    }

    /// Where a post has said that a unit is dialled.
    pub fn address(&self, unit: NodeId) -> Option<&str> {
        let first = self.changes_of(unit).filter_map(|change| match &change.act {
            Act::Add { address, .. } => address.as_deref(),
            _ => None,
        });
        match self.last_address_change(unit).map(|change| &change.act) {
            Some(Act::Address(address)) => Some(address),
            _ => first.max(),
        }
    }

    pub fn last_address_change(&self, unit: NodeId) -> Option<&Arc<TreeChange>> {
        let changes = self.changes_of(unit).filter(|change| matches!(change.act, Act::Address(_)));
        changes.max_by_key(|change| change.version())
    }

    /// The changes that have lost to another, which their posts had not seen. Each stays until a later change settles it.
    pub fn losers(&self) -> impl Iterator<Item = &Arc<TreeChange>> {
        let mut seen_by = BTreeMap::<Version, Vec<&Retirees>>::new();
        let mut unsettled = IdSet::default();
        for (retirement, retirees) in self.changes().iter().filter_map(|it| Some((&it.change, it.change.retirees()?))) {
            retirement.seen.iter().for_each(|&version| seen_by.entry(version).or_default().push(retirees));
            // A retirement can overtake a move that it has seen, and which supersedes one that is here.
            let moves = || retirees.units.iter().flat_map(|unit| self.moves_of(NodeId(unit)));
            let is_lacking = |seen: &Version| {
                seen.generation > 0 && moves().all(|it| it.version() != *seen && !it.seen.contains(seen))
            };
            if retirement.seen.iter().any(is_lacking) && !self.may_name_void_changes() {
                unsettled.insert_all(&retirees.units);
            }
        }
        self.changes().iter().map(|it| &it.change).filter(move |change| match &change.act {
            Act::Move { .. } if unsettled.contains(change.unit.0) => false,
            Act::Move { .. } if self.is_retired(change.unit) => {
                !seen_by.get(&change.version()).into_iter().flatten().any(|it| it.units.contains(change.unit.0))
            }
            Act::Move { parent, .. } => {
                self.parent(change.unit) != Some(*parent)
                    && overlay::is_known(self.changes(), self.deputy_id(), *parent)
            }
            Act::Address(address) => !self.is_retired(change.unit) && self.address(change.unit) != Some(address),
            Act::Rate { .. } => !self.is_retired(change.unit) && self.given_kbps(change.unit) != change.act.kbps(),
            Act::Leaders(radios) => !self.is_retired(change.unit) && self.given_leaders(change.unit) != Some(radios),
            Act::Replace { .. } => {
                let has_lost_to = |last: &Arc<TreeChange>| last != *change && last.is_blind_to(change);
                !self.is_retired(change.unit) && self.last_replacement(change.unit).is_some_and(has_lost_to)
            }
            _ => false,
        })
    }
}
