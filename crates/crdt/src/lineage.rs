//! Whether one write of a device followed another, when its versions can't tell: a disk may be lost, or be a copy.
//!
//! One rule orders moves, capabilities, answers and starts. A write that knew of another beats it, known ages decide
//! the rest, and failing both the surviving disk's holds.

use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// The last starts that wrote a register, each knowing of those before it.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    /// How many came before the recent ones.
    pub forgotten: u32,
    /// Those of the forgotten that it keeps, and then the recent ones.
    pub starts: Vec<Incarnation>,
    /// A 1, and then a bit for each recent start, which is set if that is to be kept. It is 0 if none is or has been.
    pub keeping: u8,
}

/// What a device does about a higher version of its own register, which an earlier start had left on its disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ruling {
    /// It writes its own value again, above that one.
    pub stands_by: bool,
    /// If not, and the two values differ, its holder is asked.
    pub is_proved: bool,
}

impl Lineage {
    /// How many it names, besides those that it keeps.
    const RECENT: usize = 4;
    /// More than a season's. It keeps a record within one item, whatever a captured device sends.
    pub const STARTS_MAX: usize = 255;

    /// Of a write that did not name its start, which is probably among the last of these.
    pub fn unnamed(starts: &[Incarnation]) -> Self {
        Self { forgotten: 1, starts: starts[starts.len().saturating_sub(Self::RECENT - 1)..].to_vec(), keeping: 0 }
    }

    pub fn last(&self) -> Option<Incarnation> {
        self.starts.last().copied().filter(|_| self.recent() > 0)
    }

    fn recent(&self) -> usize {
        self.keeping.checked_ilog2().map_or(self.starts.len(), |bits| self.starts.len().min(bits as usize))
    }

    fn length(&self) -> u32 {
        self.forgotten.saturating_add(self.recent() as u32)
    }

    /// Each start that it names, with whether that is to be kept.
    fn names(&self) -> Vec<(Incarnation, bool)> {
        let is_kept = |back: usize| back >= self.recent() || (self.keeping > 0 && self.keeping >> back & 1 == 1);
        self.starts.iter().copied().zip((0..self.starts.len()).rev().map(is_kept)).collect()
    }

    /// Of the last `recent` names, those beyond `room` join the forgotten.
    fn set_names(&mut self, mut names: Vec<(Incarnation, bool)>, recent: usize, room: usize) {
        self.forgotten = self.forgotten.saturating_add(recent.saturating_sub(room) as u32);
        let recent = names.split_off(names.len() - recent.min(room));
        names.retain(|&(_, is_kept)| is_kept);
        names.drain(..(names.len() + recent.len()).saturating_sub(Self::STARTS_MAX));
        let keeps_any = !names.is_empty() || recent.iter().any(|&(_, is_kept)| is_kept);
        self.keeping = recent.iter().fold(u8::from(keeps_any), |bits, &(_, is_kept)| bits << 1 | u8::from(is_kept));
        self.starts = names.into_iter().chain(recent).map(|(start, _)| start).collect();
    }

    fn add(&mut self, start: Incarnation, is_kept: bool) {
        let (mut names, recent) = (self.names(), self.recent());
        let place = names.iter().position(|&(other, _)| other == start);
        let was_recent = place.is_some_and(|place| place >= names.len() - recent);
        let was_kept = place.is_some_and(|place| names.remove(place).1);
        names.push((start, is_kept || was_kept));
        self.set_names(names, recent + usize::from(!was_recent), Self::RECENT);
    }

    pub fn sign(&mut self, start: Incarnation) {
        self.add(start, false);
    }

    /// For a write that a disk stands by wherever it can't tell. A copy of that disk may come back after any number of starts,
    /// so this name is never forgotten.
    pub fn keep_last(&mut self) {
        self.last().into_iter().for_each(|start| self.add(start, true));
    }

    /// For a write that is not worth the bytes of a name.
    pub fn forget(&mut self) {
        self.set_names(self.names(), self.recent(), 0);
    }

    /// Of a write that `start` makes, knowing of both.
    pub fn after(&self, theirs: &Self, start: Incarnation) -> Self {
        let mut both = Self { forgotten: self.forgotten.max(theirs.forgotten), ..theirs.clone() };
        for (ours, is_kept) in self.names() {
            if !theirs.starts.contains(&ours) || (is_kept && !theirs.names().contains(&(ours, true))) {
                both.add(ours, is_kept);
            }
        }
        both.sign(start);
        both
    }

    /// `is_own` is whether this disk made our last write, and `is_unsettled` whether it has met no neighbour since.
    ///
    /// If theirs did not follow ours, nothing can tell which was made first. But ours is on the disk that has survived, so
    /// only ours is promised to last.
    pub fn rule_on(&self, theirs: &Self, is_own: bool, is_unsettled: bool) -> Ruling {
        match self.last() {
            Some(last) if theirs.starts.contains(&last) => Ruling { stands_by: false, is_proved: true },
            Some(_) if self.length() > theirs.forgotten => Ruling { stands_by: is_own, is_proved: false },
            _ => Ruling { stands_by: is_unsettled, is_proved: false },
        }
    }
}
