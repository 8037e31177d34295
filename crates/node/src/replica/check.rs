//! The invariants of a node, and the check of those that are the replica's.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::{Arc, Weak};

use echelon_crdt::{Card, IdSet, Shift, Sifted};
use echelon_incident::{Incident, NodeId};

use super::Replica;
use super::retree::Recount;

/// What holds of a node whenever it has no more output to give.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Invariant {
    /// Every part goes by the replica's tree.
    OneTree,
    /// The lists of who is away, who has travelled and who is off shift are those of the cards.
    Whereabouts,
    /// The lists of standing and of cancelled commands are those of the log.
    Standing,
    /// Each command that is yet to expire is due once, at its time.
    Expiries,
    /// Every row, and every unit's totals, equal a recount.
    Totals,
    /// Each division's digest is that of the devices which are across its border, or retired.
    Borders,
    /// The units and members of our side, and of each side below, are those that the tree and the cards give.
    Sides,
    /// The parent is dialled, no retired radio is a neighbour, a unit has one upstream at most, and the top has none.
    Neighbours,
    /// An order or an event that this start has made is on its disk before it is in the replica, and so before any link has it.
    SavedFirst,
}

#[derive(Debug, thiserror::Error)]
#[error("the invariant {invariant:?} is broken: {detail}")]
pub struct Breach {
    pub invariant: Invariant,
    pub detail: String,
}

impl Invariant {
    pub(crate) fn require(self, holds: bool, detail: impl FnOnce() -> String) -> Result<(), Breach> {
        if holds { Ok(()) } else { Err(Breach { invariant: self, detail: detail() }) }
    }

    pub(crate) fn agree<T: PartialEq + Debug>(self, what: impl Debug, kept: T, truth: T) -> Result<(), Breach> {
        self.require(kept == truth, || format!("{what:?} is kept as {kept:?}, but comes to {truth:?}"))
    }
}

/// What earlier checks of one node have read from its cards, so that the next reads only those whose bytes have changed.
#[derive(Default)]
pub struct Checked {
    /// Its tree gives each device's home crew.
    incident: Weak<Incident>,
    cards: Sifted,
}

impl Replica {
    #[cfg(test)]
    pub fn check(&self) -> Result<(), Breach> {
        self.check_again(&mut Checked::default())
    }

    pub fn check_again(&self, checked: &mut Checked) -> Result<(), Breach> {
        self.check_whereabouts(checked)?;
        let Recount { mut rollup, borders, standing } = self.recount_all();
        Invariant::Standing.agree("standing", &self.standing, &standing)?;
        self.check_ends()?;
        // A read would tighten the extremes, and a check must change nothing.
        let (tree, mut kept) = (self.tree(), self.rollup.borrow().clone());
        for device in self.members(self.me).iter().map(NodeId) {
            Invariant::Totals.agree(device, kept.member(device), rollup.member(device))?;
        }
        for unit in tree.units_in(self.me).iter().map(NodeId) {
            Invariant::Totals.agree(unit, kept.totals(tree, unit), rollup.totals(tree, unit))?;
        }
        let agree =
            |division| Invariant::Borders.agree(division, self.borders.digest(division), borders.digest(division));
        tree.children(tree.top()).try_for_each(agree)
    }

    fn check_whereabouts(&self, checked: &mut Checked) -> Result<(), Breach> {
        let incident = Arc::downgrade(&self.incident);
        if !incident.ptr_eq(&checked.incident) {
            *checked = Checked { incident, cards: Sifted::default() };
        }
        let is_away = |device, card: &Card| card.crew.value != self.home_crew(device);
        let has_travelled = |card: &Card| !card.past.visits.0.is_empty();
        let is_off = |card: &Card| card.past.duty.shift() == Shift::Off;
        let is_listed = |device, card: &Card| is_away(device, card) || has_travelled(card) || is_off(card);
        let (mut away, mut travelled, mut off_shift) = (BTreeMap::new(), IdSet::default(), IdSet::default());
        for (device, card) in self.cards.sift(&mut checked.cards, is_listed) {
            away.extend(is_away(device, &card).then_some((device, card.crew.value)));
            if has_travelled(&card) {
                travelled.insert(device.0);
            }
            if is_off(&card) {
                off_shift.insert(device.0);
            }
        }
        Invariant::Whereabouts.agree("off shift", &self.off_shift, &off_shift)?;
        Invariant::Whereabouts.agree("away", &self.away, &away)?;
        Invariant::Whereabouts.agree("travelled", &self.travelled, &travelled)
    }

    fn check_ends(&self) -> Result<(), Breach> {
        let cancelled = self.commands.iter().filter(|(_, entry)| entry.cancel.is_some()).map(|(&id, _)| id);
        Invariant::Standing.agree("cancelled", self.cancelled().collect::<Vec<_>>(), cancelled.collect())?;
        let unexpired = self.commands.iter().filter(|&(&id, entry)| {
            let awaits_proof = || entry.expires_at().is_some_and(|at| self.expiries.contains(&(at, id)));
            !entry.expired || (entry.issued.known().is_none() && awaits_proof())
        });
        let expiries: BTreeSet<_> = unexpired.filter_map(|(&id, entry)| Some((entry.expires_at()?, id))).collect();
        Invariant::Expiries.agree("expiries", &self.expiries, &expiries)
    }
}

#[cfg(test)]
mod tests;
