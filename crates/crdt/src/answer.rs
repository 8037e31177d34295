//! A person's last answer to a command.
//!
//! A first "accepted" is a place in a set, as thousands give one. Any other answer is a register, ordered like those of a card: a
//! write that knew of another beats it, and of two that knew nothing of each other the one on the surviving disk does.
//!
//! Where that can't be told, "unable" stands. So even a first one names its start, and whatever follows it can prove that it did.
//!
//! "Safe" is an "accepted" with a [`Safe`], which holds only by the stricter rule in `safety.rs`.

use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use crate::{IdSet, Incarnation, Lineage, Point, Receipts, Safe, Setback, Setbacks, Verdict};

/// The higher wins a join, so "unable" wins a tie.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Said {
    /// 0 for a place in a set. Only its device keeps that, to know which start gave it.
    pub version: u32,
    pub is_unable: bool,
    pub by: Lineage,
    pub reason: Box<str>,
    pub detail: Detail,
    /// Its device's other setbacks. These alone are joined, so they outlast the answers that lose.
    pub others: Setbacks,
}

/// What more there is to an "accepted".
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Detail {
    #[default]
    None,
    Safe(Box<Safe>),
    /// The radio has taken back its holder's "safe".
    Withdrawn,
}

impl Said {
    /// What each later answer of the holder adds to the version, even if it is the same. A device that says one again by itself adds 1.
    pub(crate) const HOLDERS_STEP: u32 = 2;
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

    /// For what [`Receipts::say`] has given. "Safe" knows all the setbacks that its device does.
    pub fn with(self, mut detail: Detail) -> Self {
        if detail == Detail::None {
            return self;
        }
        if let Detail::Safe(safe) = &mut detail {
            safe.knew = self.others.clone();
        }
        Self { version: self.version.max(Self::FIRST_REGISTER), detail, ..self }
    }

    /// Whether an honest device can have written it.
    pub fn is_sound(&self) -> bool {
        self.by.starts.len() <= Lineage::STARTS_MAX
            && self.others.is_sound()
            && (self.detail == Detail::None || !self.is_unable)
            && self.safe().is_none_or(|safe| safe.knew.is_sound() && safe.place.is_none_or(Point::is_on_earth))
    }

    pub fn safe(&self) -> Option<&Safe> {
        if let Detail::Safe(safe) = &self.detail { Some(safe) } else { None }
    }

    /// Whether it is a "safe" that follows no setback, which a place on [`Receipts::SAFE`] stands for. It then adds only details, which can follow later.
    pub fn is_plain_safe(&self) -> bool {
        self.safe().is_some_and(|safe| !safe.has_mayday && safe.knew.is_empty()) && self.others.is_empty()
    }

    /// The rung on which it travels with thousands of others, if it can.
    pub fn place_in_set(&self) -> Option<u8> {
        if self.is_first() { Some(self.rung()) } else { self.is_plain_safe().then_some(Receipts::SAFE) }
    }

    /// The same "safe" again, as its radio's mayday has opened or been cleared. It claims to know no more than it did.
    pub fn with_mayday(&self, has_mayday: bool) -> Self {
        let mut again = Self { version: self.version.saturating_add(1), ..self.clone() };
        if let Detail::Safe(safe) = &mut again.detail {
            safe.has_mayday = has_mayday;
        }
        again
    }

    fn as_setback(&self) -> Option<Setback> {
        let (start, last) = (self.by.last().unwrap_or_default(), self.version);
        let last_unable = if self.is_unable { last } else { 0 };
        (!self.is_first() && self.safe().is_none()).then_some(Setback { start, last, last_unable })
    }

    /// With this answer, if it is one.
    pub fn setbacks(&self) -> Setbacks {
        self.others.with(&self.as_setback())
    }

    /// Adds to its setbacks. Equal sets of them get equal bytes, as comparisons go by those.
    pub(crate) fn knowing(mut self, more: &Setbacks) -> Self {
        let (all, own) = (self.setbacks().with(&more.0), self.as_setback());
        self.others = Setbacks(all.0.iter().copied().filter(|&it| Some(it) != own).collect());
        self
    }

    pub fn joined(&self, other: &Self) -> Self {
        self.max(other).clone().knowing(&self.min(other).setbacks())
    }

    /// Whether it wins a join with a different answer.
    pub fn outranks(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| (it.version, it.is_unable, &it.by, &it.reason, &it.detail));
        ours > theirs
    }

    /// The rung of a first answer.
    pub fn rung(&self) -> u8 {
        Receipts::ACCEPTED + u8::from(self.is_unable)
    }

    /// Whether the device says it again above a higher one, which its disk did not have. Where the lineages have forgotten too
    /// much to tell, only "unable" is said again. "Safe" is said again only by the start that gave it, which surely came last.
    pub fn stands_against(&self, theirs: &Self, start: Incarnation, has_run: impl Fn(Incarnation) -> bool) -> bool {
        let is_own = self.by.last().is_some_and(has_run) && self.safe().is_none();
        self.by.last() == Some(start) || self.by.rule_on(&theirs.by, is_own, is_own && self.is_unable).stands_by
    }

    pub fn above(&self, theirs: &Self, start: Incarnation) -> Self {
        let version = self.version.max(theirs.version).saturating_add(1);
        let mut again = Self { version, by: self.by.after(&theirs.by, start), ..self.clone() };
        again.keep_unable();
        let again = again.knowing(&self.setbacks().with(&theirs.setbacks().0));
        again.clone().with(again.detail)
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
        self.verdict(device).map(|verdict| verdict == Verdict::Unable)
    }

    /// `Some(true)` for a rung that says "unable".
    pub fn answer_on(rung: u8) -> Option<bool> {
        (Self::ACCEPTED..Self::LADDER).contains(&rung).then_some(rung.is_multiple_of(2))
    }

    /// The answer that a device gives now. `earlier` are its starts before this one, in order, one of which gave any answer that
    /// is on the ladder alone.
    pub fn say(&self, device: NodeId, is_unable: bool, start: Incarnation, earlier: &[Incarnation]) -> Said {
        let (version, by) = match self.said(device) {
            Some(last) => (last.version, last.by.clone()),
            None if self.answer(device).is_some() => (0, Lineage::unnamed(earlier)),
            None => (0, Lineage::default()),
        };
        let mut said = Said { version, is_unable, by, others: self.setbacks(device), ..Said::default() };
        said.by.sign(start);
        said.keep_unable();
        if self.said(device).is_some() || self.has_rival(device, &said) {
            said.version = said.version.saturating_add(Said::HOLDERS_STEP);
        } else if is_unable {
            said.version = Said::FIRST_REGISTER;
        }
        said
    }

    /// A device's first answer again, if a lost disk has given another. Or this start's "safe", if a lost disk's setback has come.
    pub fn say_again(
        &self,
        device: NodeId,
        start: Incarnation,
        earlier: &[Incarnation],
        has_run: impl Fn(Incarnation) -> bool,
    ) -> Option<Said> {
        if let Some((said, safe)) = self.said(device).and_then(|said| Some((said, said.safe()?))) {
            let others = self.setbacks(device);
            let is_due = said.by.last() == Some(start) && safe.knew != others;
            return is_due.then(|| said.above(&Said { others, ..said.clone() }, start));
        }
        let is_own = |said: &&Said| said.is_first() || said.by.last().is_some_and(&has_run);
        let first =
            self.said(device).filter(|said| said.follows_no_other() && self.has_rival(device, said)).filter(is_own)?;
        Some(first.above(&Said { by: Lineage::unnamed(earlier), ..first.clone() }, start))
    }

    fn has_rival(&self, device: NodeId, first: &Said) -> bool {
        let is_rival = |(rung, devices): (u8, &IdSet)| {
            ![Self::APPLIED, first.rung()].contains(&rung) && devices.contains(device.0)
        };
        self.ladder().any(is_rival) || (first.is_first() && self.has(Self::SAFE, device))
    }
}
