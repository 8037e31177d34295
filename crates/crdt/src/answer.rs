//! A person's last answer to a command.
//!
//! A first answer is a place in a set, as thousands give one. Any later one is a register, ordered like those of a card: a
//! write that knew of another beats it, and of two that knew nothing of each other the one on the surviving disk does.

use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use crate::{IdSet, Incarnation, Lineage, Receipts};

/// The higher wins a join, so "unable" wins a tie.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Said {
    /// 0 for a first answer. Only its device keeps that, to know which start gave it.
    pub version: u32,
    pub is_unable: bool,
    pub by: Lineage,
}

impl Said {
    /// What each later answer of the holder adds to the version, even if it is the same. A device that says one again by itself adds 1.
    const HOLDERS_STEP: u32 = 2;

    pub fn is_first(&self) -> bool {
        self.version == 0
    }

    /// The rung of a first answer.
    pub fn rung(&self) -> u8 {
        Receipts::ACCEPTED + u8::from(self.is_unable)
    }

    /// Whether the device says it again above a higher one, which its disk did not have. Where the lineages have forgotten too
    /// much to tell, only "unable" is said again.
    pub fn stands_against(&self, theirs: &Self, start: Incarnation, has_run: impl Fn(Incarnation) -> bool) -> bool {
        let is_own = self.by.last().is_some_and(has_run);
        self.by.last() == Some(start) || self.by.rule_on(&theirs.by, is_own, is_own && self.is_unable).stands_by
    }

    pub fn above(&self, theirs: &Self, start: Incarnation) -> Self {
        let version = self.version.max(theirs.version).saturating_add(1);
        let mut again = Self { version, is_unable: self.is_unable, by: self.by.after(&theirs.by, start) };
        again.keep_unable();
        again
    }

    fn keep_unable(&mut self) {
        if self.is_unable {
            self.by.keep_last();
        }
    }
}

impl Receipts {
    /// `Some(true)` for "unable".
    pub fn answer(&self, device: NodeId) -> Option<bool> {
        let on_ladder = || self.highest(device).and_then(Self::answer_on);
        self.said(device).filter(|said| !said.is_first()).map(|said| said.is_unable).or_else(on_ladder)
    }

    /// `Some(true)` for a rung that says "unable".
    pub fn answer_on(rung: u8) -> Option<bool> {
        (Self::ACCEPTED..Self::LADDER).contains(&rung).then_some(rung.is_multiple_of(2))
    }

    /// The answer that a device gives now. `earlier` are its starts before this one, in order, one of which gave any answer that
    /// is on the ladder alone.
    pub fn say(&self, device: NodeId, is_unable: bool, start: Incarnation, earlier: &[Incarnation]) -> Said {
        let mut said = match self.said(device) {
            Some(last) => Said { is_unable, ..last.clone() },
            None if self.answer(device).is_some() => Said { version: 0, is_unable, by: Lineage::unnamed(earlier) },
            None => Said { version: 0, is_unable, by: Lineage::default() },
        };
        said.by.sign(start);
        said.keep_unable();
        if self.said(device).is_some() || self.has_rival(device, &said) {
            said.version = said.version.saturating_add(Said::HOLDERS_STEP);
        }
        said
    }

    /// Whether an answer of this start follows a first "unable" whose start it may not name. A copy of that disk would stand by it.
    pub fn follows_unnamed_unable(&self, device: NodeId, said: &Said, start: Incarnation) -> bool {
        let is_unable =
            |(rung, devices): (u8, &IdSet)| Self::answer_on(rung) == Some(true) && devices.contains(device.0);
        said.by.last() == Some(start) && said.by.forgotten > 0 && self.ladder().any(is_unable)
    }

    /// A device's first answer again, if a lost disk has given another.
    pub fn say_again(&self, device: NodeId, start: Incarnation, earlier: &[Incarnation]) -> Option<Said> {
        let first = self.said(device).filter(|said| said.is_first() && self.has_rival(device, said))?;
        Some(first.above(&Said { by: Lineage::unnamed(earlier), ..first.clone() }, start))
    }

    fn has_rival(&self, device: NodeId, first: &Said) -> bool {
        self.ladder()
            .any(|(rung, devices)| ![Self::APPLIED, first.rung()].contains(&rung) && devices.contains(device.0))
    }
}
