//! The changes that a node holds, and what follows from them.
//!
//! All that follows is worked out afresh from the set of changes, so it can't depend on the order in which they came.

use std::ops::Range;
use std::sync::Arc;

use crate::{Act, IdSet, NodeId, Retirees, TreeChange, TreeChangeId};

/// A change, with those who are known to have saved it, of the nodes that it [awaits](TreeChange::awaited).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Held {
    pub change: Arc<TreeChange>,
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
    pub held: Vec<Held>,
    /// Each unit that has been added or moved, with its parent.
    pub parents: Vec<(NodeId, NodeId)>,
    /// The same pairs, with the parent first.
    pub children: Vec<(NodeId, NodeId)>,
    /// Those units.
    pub placed: IdSet,
    /// Each unit with any other parent whose evacuations bind it.
    pub also_under: Vec<(NodeId, NodeId)>,
    /// Each unit that has yet to save its move, with the parent that it last knew of.
    pub in_transit: Vec<(NodeId, NodeId)>,
    /// The moves that a retirement has beaten.
    pub void: Vec<TreeChangeId>,
    /// Units and devices.
    pub retired: IdSet,
    /// Those of them that may not know it yet.
    pub leaving: IdSet,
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

pub(super) fn join(held: &mut Vec<Held>, Held { change, saved_by }: Held) {
    let (saved_by, rivals) = (saved_by.intersection(&change.awaited()), of_unit(held, change.unit));
    if held[rivals.clone()].iter().any(|rival| rival.change.supersedes(&change)) {
        return;
    }
    held.extract_if(rivals, |rival| change.supersedes(&rival.change)).for_each(drop);
    match held.binary_search_by_key(&change.id(), |it| it.change.id()) {
        Ok(place) => _ = held[place].saved_by.insert_all(&saved_by),
        Err(place) => held.insert(place, Held { change, saved_by }),
    }
}

/// A retirement beats a move that it had not seen, of a unit that it takes or to a parent that it takes.
fn beats(retirement: &TreeChange, Retirees { units, left, .. }: &Retirees, moved: &TreeChange) -> bool {
    if units.contains(moved.unit.0) {
        !retirement.seen.contains(&moved.version())
    } else {
        moved.parents().next().is_some_and(|parent| units.contains(parent.0)) && !left.contains(moved.unit.0)
    }
}

impl Overlay {
    pub fn new(mut held: Vec<Held>, deputy: NodeId) -> Self {
        held.shrink_to_fit();
        let (mut overlay, mut told) = (Self::default(), IdSet::default());
        let retirements = Vec::from_iter(held.iter().filter_map(|it| Some((it, it.change.retirees()?))));
        for (it, Retirees { units, devices, gone, .. }) in &retirements {
            let taken = IdSet::union([units, devices]);
            told.insert_all(if *gone { &taken } else { &it.saved_by });
            overlay.retired.insert_all(&taken);
        }
        overlay.leaving = overlay.retired.minus(&told);
        for moved in held.iter().map(|it| &it.change).filter(|change| change.is_move()) {
            let is_touched = moved.parents().take(1).chain([moved.unit]).any(|unit| overlay.retired.contains(unit.0));
            if is_touched && retirements.iter().any(|(it, retirees)| beats(&it.change, retirees, moved)) {
                overlay.void.push(moved.id());
            }
        }
        // The deputy is no one's child.
        overlay.adds_deputy = held[of_unit(&held, deputy)].iter().any(|it| it.change.name().is_some());
        let by_unit = held.chunk_by(|one, next| one.change.unit == next.change.unit);
        by_unit.filter(|of_unit| of_unit[0].change.unit != deputy).for_each(|of_unit| overlay.place(of_unit));
        overlay.children = overlay.parents.iter().map(|&(unit, parent)| (parent, unit)).collect();
        overlay.children.sort_unstable();
        overlay.also_under.sort_unstable();
        overlay.also_under.dedup();
        Self { held, ..overlay }
    }

    /// Takes all the changes of one unit.
    fn place(&mut self, held: &[Held]) {
        let placings = || held.iter().filter(|it| it.change.parents().next().is_some());
        let stands = |it: &Held| !self.void.contains(&it.change.id());
        let Some(winner) = placings().max_by_key(|it| (it.change.is_move(), stands(it), it.change.version())) else {
            return;
        };
        // A move that is void leaves the unit where it was.
        let (unit, parent) = (winner.change.unit, winner.change.parents().nth(usize::from(!stands(winner))));
        let Some(parent) = parent else { return };
        if !(stands(winner) && winner.saved_by.contains(unit.0)) {
            for change in placings().map(|it| &it.change) {
                let Act::Move { bound, .. } = change.act else { continue };
                let others = change.parents().take(1 + bound as usize).filter(|&other| other != parent);
                self.also_under.extend(others.map(|other| (unit, other)));
            }
        }
        if let Act::Move { bound, .. } = winner.change.act
            && stands(winner)
            && winner.saved_by.is_empty()
        {
            self.in_transit.extend(winner.change.parents().nth(bound as usize).map(|from| (unit, from)));
        }
        self.parents.push((unit, parent));
        self.placed.insert(unit.0);
    }
}
