//! The cards of the other strike teams have a round of their own, so that no other round waits for them.
//!
//! It follows each ordinary round, once the upstream says that it has them all and has queued all that it knows us to lack.

use std::ops::Range;

use echelon_crdt::Time;

use super::round::Round;
use super::{Conditions, Difference, Upstream};
use crate::peer::comparison::Record;
use crate::peer::comparison::stall::Stall;
use crate::period::Period;
use crate::wire::{Item, Section, Verdict};

/// What the upstream says of those cards.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Cards {
    /// It has yet to catch up itself, or our side has no such cards.
    #[default]
    Untold,
    ToCome,
    AllSent,
}

#[derive(Default)]
pub(super) struct OtherTeams {
    round: Option<Box<(Round, Stall)>>,
    is_due: bool,
    /// Whether a round has found them level, since the link, our side or the tree last changed, or more were said to be coming.
    pub is_level: bool,
}

impl OtherTeams {
    /// What has been compared so far proves nothing.
    pub fn outdate(&mut self) {
        *self = Self { is_due: true, ..Self::default() };
    }

    pub fn compare_again(&mut self) {
        self.is_due = true;
    }

    /// Returns whether a round has just ended.
    pub fn tick(&mut self, now: Time, conditions: &Conditions, upstream: &mut impl Upstream) -> bool {
        if conditions.other_teams == Cards::ToCome {
            self.outdate();
        }
        if self.round.is_none() && conditions.other_teams == Cards::AllSent && std::mem::take(&mut self.is_due) {
            // A crew's devices wait for this, and it has few rivals for the air.
            let round = Round::new(now, [Section::OtherTeams].into_iter(), conditions.is_unit && !self.is_level);
            self.round = Some(Box::new((round, Stall::default())));
        }
        self.round.iter_mut().for_each(|it| it.0.send_probes(conditions, upstream));
        let has_ended = self.round.take_if(|it| !it.0.is_asking(Section::OtherTeams)).is_some();
        self.is_level |= has_ended;
        has_ended
    }

    pub fn take_verdict(
        &mut self,
        verdict: Verdict,
        shared: impl FnOnce(Section, Range<u64>) -> Vec<Record>,
    ) -> Option<Difference> {
        let (round, stall) = &mut **self.round.as_mut()?;
        round.take_verdict(verdict, shared).inspect(|_| stall.end())
    }

    pub fn note_item(&mut self, item: &Item) {
        self.round.iter_mut().for_each(|it| it.1.note(item));
    }

    pub fn review_stall(&mut self, now: Time, period: Period, has_peer_all_questions: impl FnOnce() -> bool) {
        let Some((round, stall)) = self.round.as_deref_mut() else { return };
        if stall.review(now, period, round.awaits_answers() && has_peer_all_questions()) {
            round.take_back_probes();
        }
    }
}
