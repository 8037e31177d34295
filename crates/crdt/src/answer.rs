//! A person's last answer to a command.
//!
//! A first "accepted" is a place in a set, as thousands give one. Any other answer is a register, ordered like those of a card: a
//! write that knew of another beats it, and of two that knew nothing of each other the one on the surviving disk does.
//!
//! Where that can't be told, "unable" stands. So even a first one names its start, and whatever follows it can prove that it did.

use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Lineage, Receipts};

/// The higher wins a join, so "unable" wins a tie.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Said {
    /// 0 for a place in a set. Only its device keeps that, to know which start gave it.
    pub version: u32,
    pub is_unable: bool,
    pub by: Lineage,
    pub reason: Box<str>,
}

impl Said {
    /// What each later answer of the holder adds to the version, even if it is the same. A device that says one again by itself adds 1.
    const HOLDERS_STEP: u32 = 2;
    /// That of a first answer that is "unable", or has a reason.
    const FIRST_REGISTER: u32 = 1;

    /// Whether it is a first answer that has only a place in a set.
    pub fn is_first(&self) -> bool {
        self.version == 0
    }

    /// That is a first answer of either kind.
    pub fn follows_no_other(&self) -> bool {
        self.is_first() || (self.version == Self::FIRST_REGISTER && self.by.forgotten == 0)
    }

    /// A set has no room for a reason.
    pub fn because(self, reason: &str) -> Self {
        let version = if reason.is_empty() { self.version } else { self.version.max(Self::FIRST_REGISTER) };
        Self { version, reason: reason.into(), ..self }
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
        let mut again = Self { version, by: self.by.after(&theirs.by, start), ..self.clone() };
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
        let reason = Box::default();
        let mut said = match self.said(device) {
            Some(last) => Said { is_unable, reason, ..last.clone() },
            None if self.answer(device).is_some() => {
                Said { version: 0, is_unable, by: Lineage::unnamed(earlier), reason }
            }
            None => Said { version: 0, is_unable, by: Lineage::default(), reason },
        };
        said.by.sign(start);
        said.keep_unable();
        if self.said(device).is_some() || self.has_rival(device, &said) {
            said.version = said.version.saturating_add(Said::HOLDERS_STEP);
        } else if is_unable {
            said.version = Said::FIRST_REGISTER;
        }
        said
    }

    /// A device's first answer again, if a lost disk has given another.
    pub fn say_again(
        &self,
        device: NodeId,
        start: Incarnation,
        earlier: &[Incarnation],
        has_run: impl Fn(Incarnation) -> bool,
    ) -> Option<Said> {
        let is_own = |said: &&Said| said.is_first() || said.by.last().is_some_and(&has_run);
        let first =
            self.said(device).filter(|said| said.follows_no_other() && self.has_rival(device, said)).filter(is_own)?;
        Some(first.above(&Said { by: Lineage::unnamed(earlier), ..first.clone() }, start))
    }

    fn has_rival(&self, device: NodeId, first: &Said) -> bool {
        self.ladder()
            .any(|(rung, devices)| ![Self::APPLIED, first.rung()].contains(&rung) && devices.contains(device.0))
    }
}
