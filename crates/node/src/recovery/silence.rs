//! Which unheard units have been out of reach for longer than a live one needs to find another way.
//!
//! A relay whose uplink fails is out of reach until it has noticed that and taken a detour. Its children may be going round it
//! already, so having heard them does not show that it is dead.

use echelon_crdt::{IdSet, SECOND, Time};

use super::Recovering;
use crate::peer::DEAD_AFTER;
use crate::period::Timer;

/// From giving its uplink up until news of its detour has spread. Most take 5 s.
const DETOUR_TAKES: Timer = Timer::new(12 * SECOND, 6);

#[derive(Default)]
pub(super) struct Silence {
    /// As of the last review.
    in_reach: IdSet,
    /// Those that have lately gone out of reach, and when.
    lost: Vec<(Time, IdSet)>,
}

impl Recovering<'_> {
    /// At every tick while a unit is unheard.
    pub(super) fn long_silent(&mut self) -> IdSet {
        let (now, path, reach) = (self.now, self.replica.path_period, self.replica.reach());
        let (lacking, silence) = (self.progress.heard.lacking(self.replica), &mut self.progress.silence);
        let gone = std::mem::replace(&mut silence.in_reach, lacking.intersection(reach)).minus(reach);
        silence.lost.extend((!gone.is_empty()).then_some((now, gone)));
        silence.lost.retain(|(at, _)| now - at <= DETOUR_TAKES.at(path));
        if now - self.progress.watch.since <= DEAD_AFTER.at(path) + DETOUR_TAKES.at(path) {
            return IdSet::default();
        }
        lacking.minus(reach).minus(&IdSet::union(silence.lost.iter().map(|(_, units)| units)))
    }
}
