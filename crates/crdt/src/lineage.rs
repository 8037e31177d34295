//! Whether one write of a device followed another, when its versions can't tell: a disk may be lost, or be a copy.

use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// The last starts that wrote a register, each knowing of those before it.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    /// How many came before those that it names.
    pub forgotten: u32,
    pub starts: Vec<Incarnation>,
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
    pub const STARTS_MAX: usize = 4;

    /// Of a write that did not name its start, which is probably among the last of these.
    pub fn unnamed(starts: &[Incarnation]) -> Self {
        Self { forgotten: 1, starts: starts[starts.len().saturating_sub(Self::STARTS_MAX - 1)..].to_vec() }
    }

    pub fn last(&self) -> Option<Incarnation> {
        self.starts.last().copied()
    }

    fn length(&self) -> u32 {
        self.forgotten.saturating_add(self.starts.len() as u32)
    }

    pub fn sign(&mut self, start: Incarnation) {
        self.starts.retain(|&other| other != start);
        self.starts.push(start);
        let excess = self.starts.len().saturating_sub(Self::STARTS_MAX);
        self.starts.drain(..excess);
        self.forgotten = self.forgotten.saturating_add(excess as u32);
    }

    /// For a write that is not worth the bytes of a name.
    pub fn forget(&mut self) {
        *self = Self { forgotten: self.length(), starts: Vec::new() };
    }

    /// Of a write that `start` makes, knowing of both.
    pub fn after(&self, theirs: &Self, start: Incarnation) -> Self {
        let mut both = Self { forgotten: self.forgotten.max(theirs.forgotten), starts: theirs.starts.clone() };
        self.starts.iter().filter(|ours| !theirs.starts.contains(ours)).for_each(|&ours| both.sign(ours));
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
