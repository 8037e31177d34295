//! An evacuation whose route is changed.
//!
//! A *replacement* is an ordinary evacuation that also names every earlier order of that evacuation. Whoever holds it takes those as
//! replaced, so the change is one record, and it does not matter which of them a node has missed. Two replacements of which neither
//! names the other are *rivals*, and both stand.
//!
//! A cancellation names the rivals that its writer knew to stand. One that names none calls the evacuation off. One that names some
//! takes effect only where they are accounted for, and gives way to a later one that names none.
//!
//! [`Routes::fate`] is the whole rule, and depends only on the records that are held.

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::{NodeId, Topology};
use serde::{Deserialize, Serialize};

use crate::{Audience, CommandId, CommandLog, Entry, Evacuations, Point};

/// An evacuation that has a zone, replaces another, or is given for a leader.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// `None` if it is for all of its target.
    pub audience: Option<Audience>,
    /// The point to make for.
    pub zone: Option<Point>,
    /// Every earlier order of this evacuation that its issuer knew. The one that began the evacuation is first.
    pub replaces: Box<[CommandId]>,
    pub leader: Option<NodeId>,
}

impl Route {
    /// Each costs every hop of the replacement about 7 B.
    pub const REPLACES_MAX: usize = 64;

    pub fn fits(&self, tree: &Topology) -> bool {
        self.replaces.len() <= Self::REPLACES_MAX && self.replaces.iter().all(|id| id.fits(tree))
    }
}

/// What has become of an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Standing,
    Replaced,
    /// It was cancelled in favour of a rival that has not come. The evacuation goes on.
    AwaitsRival,
    /// It and its rivals were each cancelled in favour of another. The evacuation goes on until one of them is cancelled again.
    LostRivals,
    Cancelled,
    Expired,
}

impl Fate {
    /// Whether its holder must still leave.
    pub fn is_in_force(self) -> bool {
        matches!(self, Self::Standing | Self::AwaitsRival | Self::LostRivals)
    }
}

/// For each order that is replaced, the replacements that name it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Replacements(BTreeMap<CommandId, BTreeSet<CommandId>>);

impl Replacements {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Says whether a replacement counts.
    pub fn set(&mut self, id: CommandId, replaces: &[CommandId], counts: bool) {
        for old in replaces.iter().filter(|&&old| old != id) {
            if counts {
                self.0.entry(*old).or_default().insert(id);
            } else if self.0.get_mut(old).is_some_and(|all| all.remove(&id) && all.is_empty()) {
                self.0.remove(old);
            }
        }
    }

    /// Forgets the pairs of which neither order is held. An order stays replaced when its replacement is swept, as its own
    /// cancellation may still be on the way.
    pub fn forget(&mut self, is_held: impl Fn(&CommandId) -> bool) {
        self.0.retain(|old, all| {
            all.retain(|new| is_held(old) || is_held(new));
            !all.is_empty()
        });
    }

    pub fn of(&self, id: CommandId) -> impl Iterator<Item = CommandId> + '_ {
        self.0.get(&id).into_iter().flatten().copied()
    }

    pub fn has_replaced(&self, id: CommandId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn replaced(&self) -> impl Iterator<Item = CommandId> + '_ {
        self.0.keys().copied()
    }
}

/// The records that the rule reads.
#[derive(Clone, Copy)]
pub struct Routes<'a> {
    pub log: &'a CommandLog,
    pub replacements: &'a Replacements,
    pub evacuations: &'a Evacuations,
    pub sweeps: &'a crate::Sweeps,
}

impl Routes<'_> {
    fn is_swept(&self, id: CommandId) -> bool {
        self.sweeps.get(&id.stream).is_some_and(|sweep| sweep.numbers.contains(id.number))
    }

    fn replaces(&self, id: CommandId) -> &[CommandId] {
        self.log.get(&id).map_or(&[], Entry::replaces)
    }

    /// Whether it is a replacement that does not count. It ends nothing.
    fn is_void(&self, id: CommandId) -> bool {
        self.replaces(id).first().is_some_and(|old| !self.replacements.0.get(old).is_some_and(|all| all.contains(&id)))
    }

    /// The orders of this one's evacuation that nothing here replaces, whether or not they have ended.
    fn latest(&self, id: CommandId) -> BTreeSet<CommandId> {
        let known = self.replaces(id).iter().copied().chain([id]);
        let all = known.flat_map(|old| self.replacements.of(old)).chain([id]);
        all.filter(|&other| self.log.contains_key(&other) && !self.replacements.has_replaced(other)).collect()
    }

    /// Those that stand, apart from this one. They are its rivals, or have replaced it.
    pub fn others_standing(&self, id: CommandId) -> impl Iterator<Item = CommandId> + '_ {
        self.latest(id).into_iter().filter(move |&other| other != id && self.log[&other].standing().is_some())
    }

    /// The orders by which this one's evacuation is in force.
    pub fn in_force(&self, id: CommandId) -> impl Iterator<Item = CommandId> + '_ {
        self.latest(id).into_iter().filter(|&other| self.fate(other).is_in_force())
    }

    /// The latest of those that replace it.
    pub fn replaced_by(&self, id: CommandId) -> impl Iterator<Item = CommandId> + '_ {
        self.replacements.of(id).filter(|&new| !self.replacements.has_replaced(new))
    }

    /// The order must be in the log.
    pub fn fate(&self, id: CommandId) -> Fate {
        match &self.log[&id] {
            _ if self.replacements.has_replaced(id) => Fate::Replaced,
            entry if entry.has_lapsed(id) => Fate::Expired,
            entry @ Entry { cancel: Some(_), expired: false, .. } if !entry.rivals_left().is_empty() => {
                self.fate_of_withdrawn(id)
            }
            Entry { cancel: Some(_), .. } => Fate::Cancelled,
            Entry { expired: true, .. } => Fate::Expired,
            _ => Fate::Standing,
        }
    }

    /// Follows the orders that were to go on in its place, through their own replacements and cancellations.
    fn fate_of_withdrawn(&self, id: CommandId) -> Fate {
        if self.replaces(id).is_empty() || self.is_void(id) || self.others_standing(id).next().is_some() {
            return Fate::Cancelled;
        }
        let (mut seen, mut next, mut has_ended) = (BTreeSet::new(), vec![id], false);
        while let Some(other) = next.pop() {
            match self.log.get(&other) {
                _ if !seen.insert(other) => {}
                _ if self.replacements.has_replaced(other) => next.extend(self.replacements.of(other)),
                Some(_) if self.is_void(other) => {}
                Some(entry) if entry.has_lapsed(other) => has_ended = true,
                Some(entry) if !entry.expired && !entry.rivals_left().is_empty() => next.extend(entry.rivals_left()),
                Some(entry) if entry.expired || entry.cancel.is_some() => has_ended = true,
                None if self.is_swept(other) => has_ended = true,
                _ => return Fate::AwaitsRival,
            }
        }
        if has_ended { Fate::Cancelled } else { Fate::LostRivals }
    }

    /// Whether this order was replaced, and its evacuation has since expired, with no one calling it off.
    pub fn has_run_out(&self, id: CommandId) -> bool {
        let latest = Vec::from_iter(self.latest(id).into_iter().map(|other| (other, &self.log[&other])));
        let has_expired = |&(other, entry): &(CommandId, &Entry)| entry.expired || entry.has_lapsed(other);
        let is_called_off = |(_, entry): &(_, &Entry)| entry.cancel.as_ref().is_some_and(|it| it.rivals.is_empty());
        let is_over = || self.in_force(id).next().is_none() && !latest.iter().any(is_called_off);
        self.log[&id].has_lapsed(id)
            || (self.replacements.has_replaced(id) && latest.iter().any(has_expired) && is_over())
    }

    /// Those that this one replaces, and that only it keeps from standing again. They are cancelled once the evacuation is over, so that
    /// the replacement can be swept.
    pub fn left_open(&self, id: CommandId) -> impl Iterator<Item = CommandId> + '_ {
        let is_open = |entry: &Entry| entry.cancel.is_none() && !entry.expired;
        let olds = self
            .evacuations
            .others(id)
            .filter(move |old| self.replacements.0.get(old).is_some_and(|all| all.contains(&id)));
        olds.filter(move |old| self.log.get(old).is_some_and(is_open))
    }

    /// The orders of an evacuation are kept while it is in force, as they hold its earlier answers, and a radio that finds an order swept
    /// takes it as cancelled.
    pub fn must_keep(&self, id: CommandId) -> bool {
        self.goes_on(id) || self.left_open(id).next().is_some()
    }

    /// Whether an order is one of several routes, of which any is in force.
    pub fn goes_on(&self, id: CommandId) -> bool {
        let has_body = |order| self.log.get(&order).is_some_and(|entry: &Entry| entry.body.is_some());
        let is_in_force = |order| has_body(order) && self.fate(order).is_in_force();
        self.evacuations.has(id) && self.evacuations.others(id).chain([id]).any(is_in_force)
    }
}
