//! The changes that a node holds, and what follows from them.
//!
//! All that follows is worked out afresh from the set of changes, so it can't depend on the order in which they came.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::Topology;
use crate::tree_change::Bound;
use crate::{Act, Departure, DepartureId, IdSet, NodeId, Retirees, Tier, TreeChange, TreeChangeId, Version};

/// A change, with those who are known to have saved it, of the nodes that it [awaits](TreeChange::awaited).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Held {
    pub change: Arc<TreeChange>,
    /// A crew says that it has saved a move by its departure instead. For a move, this also has those who are known to have gone
    /// along: radios, and any crews of a team that its post did not know.
    pub saved_by: IdSet,
}

impl From<Arc<TreeChange>> for Held {
    fn from(change: Arc<TreeChange>) -> Self {
        Self { change, saved_by: IdSet::default() }
    }
}

/// Each list is sorted.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Overlay {
    /// The changes that are in force.
    pub held: Vec<Held>,
    /// The moves, addresses and rates whose places later ones have taken.
    pub superseded: Vec<Held>,
    pub departures: Arc<[Arc<Departure>]>,
    /// Each unit that has been added or moved, with its parent.
    pub parents: Vec<(NodeId, NodeId)>,
    /// The same pairs, with the parent first.
    pub children: Vec<(NodeId, NodeId)>,
    /// Those units.
    pub placed: IdSet,
    /// Each unit with any other parent whose evacuations bind it. A crew that is behind its team has other divisions too.
    pub also_under: Vec<(NodeId, NodeId)>,
    /// Each unit that has yet to save its move, with the parent that it last knew of.
    pub in_transit: Vec<(NodeId, NodeId)>,
    /// The moves in force that have lost to the retirement of their new parents.
    pub lost: Vec<TreeChangeId>,
    /// Units and devices.
    pub retired: IdSet,
    /// Those of them that may not know it yet.
    pub leaving: IdSet,
    /// Those of them that a post has listed as gone.
    pub listed_as_gone: IdSet,
    /// The units that have had a relay stolen.
    pub robbed: IdSet,
    pub adds_deputy: bool,
}

/// The pairs that start with one of these ids.
pub(super) fn among(pairs: &[(NodeId, NodeId)], ids: Range<u32>) -> impl Iterator<Item = NodeId> + '_ {
    let rest = &pairs[pairs.partition_point(|(first, _)| first.0 < ids.start)..];
    rest.iter().take_while(move |(first, _)| first.0 < ids.end).map(|&(_, second)| second)
}

pub(super) fn of_unit(held: &[Held], unit: NodeId) -> Range<usize> {
    held.partition_point(|it| it.change.unit < unit)..held.partition_point(|it| it.change.unit <= unit)
}

pub(super) fn has_departed(departures: &[Arc<Departure>], crew: NodeId, moved: TreeChangeId) -> bool {
    departures.binary_search_by_key(&DepartureId { crew, tag: moved.tag }, |it| it.id()).is_ok()
}

pub(super) fn has_given_up(departures: &[Arc<Departure>], crew: NodeId, moved: TreeChangeId) -> bool {
    departures.binary_search_by_key(&DepartureId::of_lost(crew, moved), |it| it.id()).is_ok()
}

pub(super) fn join(held: &mut Vec<Held>, superseded: &mut Vec<Held>, Held { change, saved_by }: Held) {
    let saved_by = if change.is_move() { saved_by } else { saved_by.intersection(&change.awaited()) };
    let (rivals, new) = (of_unit(held, change.unit), Held { change, saved_by });
    let mut keep = |old: Held| {
        if old.change.is_of_register() {
            insert(superseded, old);
        }
    };
    if held[rivals.clone()].iter().any(|rival| rival.change.supersedes(&new.change)) {
        return keep(new);
    }
    held.extract_if(rivals, |rival| new.change.supersedes(&rival.change)).for_each(keep);
    insert(held, new);
}

fn insert(held: &mut Vec<Held>, Held { change, saved_by }: Held) {
    match held.binary_search_by_key(&change.id(), |it| it.change.id()) {
        Ok(place) => _ = held[place].saved_by.insert_all(&saved_by),
        Err(place) => held.insert(place, Held { change, saved_by }),
    }
}

/// Whether a unit is a founder, or has been put under one that is known. Added units have the ids past the deputy's.
pub(super) fn is_known(held: &[Held], deputy: NodeId, unit: NodeId) -> bool {
    let is_under_known = |it: &Held| it.change.parents().take(1).any(|parent| is_known(held, deputy, parent));
    unit < deputy || (held[of_unit(held, unit)].iter().any(is_under_known) && !may_be_void(held, deputy, unit))
}

/// Once a post has been revoked, an honest move is no proof that its unit's addition stands.
fn may_be_void(held: &[Held], deputy: NodeId, unit: NodeId) -> bool {
    let has = |unit, test: fn(&TreeChange) -> bool| held[of_unit(held, unit)].iter().any(|it| test(&it.change));
    unit > deputy
        && !has(unit, |change| change.name().is_some())
        && [NodeId::IC, deputy].into_iter().any(|post| has(post, TreeChange::tells_of_theft))
}

impl Overlay {
    /// It asks `ids` only what follows from an id.
    pub fn new(mut held: Vec<Held>, superseded: Vec<Held>, departures: Arc<[Arc<Departure>]>, ids: &Topology) -> Self {
        let deputy = ids.deputy_id();
        held.shrink_to_fit();
        let (mut overlay, mut told) = (Self { superseded, departures, ..Self::default() }, IdSet::default());
        let retirements = Vec::from_iter(held.iter().filter_map(|it| Some((it, it.change.retirees()?))));
        let parents = BTreeSet::from_iter(held.iter().flat_map(|it| it.change.parents()).map(|parent| parent.0));
        let (parents, mut of_parents) = (IdSet::from_iter(parents), BTreeMap::<u32, Vec<&Retirees>>::new());
        for (it, retirees @ Retirees { units, devices, gone, .. }) in &retirements {
            units.intersection(&parents).iter().for_each(|unit| of_parents.entry(unit).or_default().push(retirees));
            let taken = IdSet::union([units, devices]);
            told.insert_all(if *gone { &taken } else { &it.saved_by });
            overlay.retired.insert_all(&taken);
        }
        overlay.listed_as_gone = IdSet::union(held.iter().filter_map(|it| it.change.gone()).flatten());
        [&mut overlay.retired, &mut told].into_iter().for_each(|all| _ = all.insert_all(&overlay.listed_as_gone));
        // A post may have retired a host before it heard of that one's berth.
        for Held { change, .. } in held.iter().filter(|it| it.change.adds_to_berth()) {
            if overlay.retired.contains(change.by.0) && overlay.retired.insert(change.unit.0) {
                told.insert(change.unit.0);
            }
        }
        // A repeater has no one on the ground.
        overlay.leaving = overlay.retired.minus(&told).minus(&ids.repeater_ids().into());
        overlay.robbed = held.iter().filter(|it| it.change.tells_of_theft()).map(|it| it.change.unit.0).collect();
        let retired = overlay.retired.clone();
        // The deputy is no one's child, and nor is a repeater.
        overlay.adds_deputy = held[of_unit(&held, deputy)].iter().any(|it| it.change.name().is_some());
        let has_place = |unit| unit != deputy && !ids.is_repeater(unit) && !may_be_void(&held, deputy, unit);
        let units = held.chunk_by(|one, next| one.change.unit == next.change.unit);
        let mut believed = Vec::new();
        for of_unit in units.filter(|of_unit| has_place(of_unit[0].change.unit)) {
            let unit = of_unit[0].change.unit.0;
            let is_unaware = |it: &&Retirees| !it.units.contains(unit) && !it.left.contains(unit);
            overlay.place(of_unit, &mut believed, |parent| {
                of_parents.get(&parent.0).is_some_and(|retirements| retirements.iter().any(is_unaware))
                    || !(retired.contains(unit) || is_known(&held, deputy, parent))
            });
        }
        overlay.hold_back_believers(&believed, &told, ids);
        held.iter().for_each(|it| overlay.hold_back_crews(it, &held, &told, ids));
        overlay.children = overlay.parents.iter().map(|&(unit, parent)| (parent, unit)).collect();
        // The deputy's berth is no one's child either. No device can be in that, so nothing waits for it when the deputy is dead.
        let is_deputys = |it: &Held| it.change.by == deputy && it.change.adds_to_berth();
        overlay
            .children
            .retain(|&(parent, unit)| parent != NodeId::IC || !held[of_unit(&held, unit)].iter().any(is_deputys));
        overlay.children.sort_unstable();
        overlay.also_under.sort_unstable();
        overlay.also_under.dedup();
        Self { held, ..overlay }
    }

    /// Whether the unit that it moves has saved it.
    fn is_saved(&self, Held { change, saved_by }: &Held) -> bool {
        saved_by.contains(change.unit.0) || has_departed(&self.departures, change.unit, change.id())
    }

    /// Whether a unit had left a former parent by an earlier move, which it had saved unknown to the post that made this one.
    fn had_left(&self, unit: NodeId, former: NodeId, moved: &TreeChange) -> bool {
        let earlier = &self.superseded[of_unit(&self.superseded, moved.unit)];
        let leads_away = |version: &Version| {
            let held = earlier.iter().find(|it| it.change.is_move() && it.change.version() == *version);
            held.filter(|it| it.change.parents().next() != Some(former))
        };
        let has_left_by = |it: &Held| {
            let id = DepartureId { crew: unit, tag: it.change.id().tag };
            let rest = &self.departures[self.departures.partition_point(|departure| departure.id() < id)..];
            let departure = rest.first().filter(|departure| departure.id() == id);
            departure.map_or(unit == moved.unit && it.saved_by.contains(unit.0), |it| it.left.contains(former.0))
        };
        moved.seen.iter().filter_map(leads_away).filter(|it| has_left_by(it)).any(|it| {
            let generation = it.change.version().generation;
            moved.seen.iter().all(|seen| seen.generation < generation || leads_away(seen).is_some())
        })
    }

    /// Takes all the changes of one unit. A parent `is_closed` to it if that was retired by a post which had never known it there,
    /// or if the move has overtaken its addition. A move to such a parent goes in `believed`, with each parent that the unit may still
    /// take for its own.
    fn place(&mut self, held: &[Held], believed: &mut Vec<(TreeChangeId, NodeId)>, is_closed: impl Fn(NodeId) -> bool) {
        let placings = || held.iter().filter(|it| it.change.parents().next().is_some());
        let stands = |it: &Held| !(it.change.is_move() && it.change.parents().take(1).any(&is_closed));
        let Some(winner) = placings().max_by_key(|it| (it.change.is_move(), stands(it), it.change.version())) else {
            return;
        };
        // A retirement beats a move, which then leaves the unit where it was.
        let (unit, parent) = (winner.change.unit, winner.change.parents().nth(usize::from(!stands(winner))));
        let Some(parent) = parent else { return };
        self.parents.push((unit, parent));
        self.placed.insert(unit.0);
        let is_settled = self.is_saved(winner) && stands(winner);
        for it in placings() {
            let Act::Move { bound: Bound { formers: bound, .. }, .. } = it.change.act else { continue };
            let (id, closed) = (it.change.id(), it.change.parents().next().filter(|_| !stands(it)));
            self.lost.extend(closed.filter(|closed| self.retired.contains(closed.0)).map(|_| id));
            // A unit that has saved the winner prefers it to every move before this one. It may not know that this one has lost.
            if is_settled && it.change.version().generation <= winner.change.version().generation {
                believed.extend(closed.map(|closed| (id, closed)));
                continue;
            }
            // Until a unit has heard that its move has lost, it may believe in any earlier parent.
            let may_have_lost = it.change.parents().take(1 + bound as usize).any(&is_closed);
            let others = it.change.parents().take(if may_have_lost { usize::MAX } else { 1 + bound as usize });
            let binds = |&other: &NodeId| other != parent && (may_have_lost || !self.had_left(unit, other, &it.change));
            let others = Vec::from_iter(others.filter(binds));
            match closed {
                Some(_) => believed.extend(others.into_iter().map(|other| (id, other))),
                None => self.also_under.extend(others.into_iter().map(|other| (unit, other))),
            }
            if it == winner && stands(it) && !self.is_saved(it) {
                self.in_transit.extend(it.change.parents().nth(bound as usize).map(|from| (unit, from)));
            }
        }
    }

    /// A unit stays under those parents until each crew that may be in it has given the move up, or is known to have `gone`.
    fn hold_back_believers(&mut self, believed: &[(TreeChangeId, NodeId)], gone: &IdSet, ids: &Topology) {
        let pairs = || believed.iter().map(|&(moved, parent)| (moved.unit, parent));
        let crews_in = |unit: NodeId| {
            let founding = ids.founding.is_unit(unit).then(|| ids.founding.ids_below(unit, Tier::Crew));
            let stayed = IdSet::from(founding.unwrap_or_default()).minus(&self.placed);
            let come = self.parents.iter().chain(&self.also_under).copied().chain(pairs());
            let come = come.filter(|&(_, parent)| parent == unit).map(|(crew, _)| crew.0);
            if ids.is_crew(unit) { IdSet::of(unit.0) } else { IdSet::union([stayed, come.collect()]) }
        };
        let is_given_up = |moved: TreeChangeId| {
            let crews = crews_in(moved.unit);
            let silent =
                IdSet::from_iter(crews.iter().filter(|&it| !has_given_up(&self.departures, NodeId(it), moved)));
            silent != crews && silent.minus(gone).is_empty()
        };
        let open = believed.iter().filter(|&&(moved, _)| !is_given_up(moved));
        self.also_under.extend(Vec::from_iter(open.map(|&(moved, parent)| (moved.unit, parent))));
    }

    /// A crew may be cut off as its team is moved. While it may be in that team, it stays in each division that it may believe
    /// itself to be in, until its departure has come or it is known to have `gone`.
    fn hold_back_crews(&mut self, Held { change, saved_by }: &Held, held: &[Held], gone: &IdSet, ids: &Topology) {
        let Act::Move { formers, bound, .. } = &change.act else { return };
        let added = saved_by.iter().map(NodeId).filter(|&node| node != change.unit && ids.is_crew(node));
        let added = added.flat_map(|crew| formers.iter().take(bound.formers as usize).map(move |&it| (crew, it)));
        let (team, parent_of) = (change.unit, |unit: NodeId| among(&self.parents, unit.0..unit.0 + 1).next());
        for (crew, former) in bound.crews.iter().copied().chain(added) {
            let has_left = || parent_of(crew).is_some_and(|it| it != team) && !self.also_under.contains(&(crew, team));
            // An added crew that has gone home is forgotten, with its departures.
            let is_forgotten = ids.is_added(crew) && of_unit(held, crew).is_empty();
            if has_departed(&self.departures, crew, change.id()) || gone.contains(crew.0) || is_forgotten || has_left()
            {
                continue;
            }
            let rivals = held[of_unit(held, team)].iter().filter(|it| it.change.is_move());
            let former = Some(former).filter(|&former| !self.had_left(crew, former, change));
            for division in rivals.flat_map(|it| it.change.parents().take(1)).chain(former) {
                if Some(division) != parent_of(team) && !self.also_under.contains(&(team, division)) {
                    self.also_under.push((crew, division));
                }
            }
        }
    }
}
