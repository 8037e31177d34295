//! A snapshot that a salvage has made again from its events, without all of them or without their true order.
//!
//! It counts every event, so it replaces any older copy. It gives way to a true copy of the same events, and it takes from
//! older copies what the missing events may have said.

use serde::{Deserialize, Serialize};

use crate::{Sample, Snapshot};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Guess {
    /// The values that came before the last gap in its events are those after this many.
    pub as_of: u32,
    /// Whether the position came after that gap, and a bit for each reading that did.
    pub has_later_fix: bool,
    pub later_readings: u32,
}

fn bit(place: u8) -> u32 {
    1u32.checked_shl(place.into()).unwrap_or(0)
}

impl Guess {
    /// Only the order of its events is in doubt.
    pub const OF_ORDER: Self = Self { as_of: u32::MAX, has_later_fix: true, later_readings: u32::MAX };

    /// For a snapshot whose next events are missing.
    pub fn after(snapshot: &Snapshot) -> Self {
        Self { as_of: snapshot.events().try_into().unwrap_or(u32::MAX), has_later_fix: false, later_readings: 0 }
    }

    pub(crate) fn observe(&mut self, sample: &Sample) {
        self.has_later_fix |= sample.point.is_some();
        sample.readings.places().for_each(|place| self.later_readings |= bit(place));
    }
}

impl Snapshot {
    const GUESS_MARK: u32 = 1 << 31;

    /// The count of critical events as it is sent and saved. A guess is marked in a bit that no count reaches, and then follows.
    pub fn marked_criticals(&self) -> u32 {
        self.criticals & !Self::GUESS_MARK | if self.guess.is_some() { Self::GUESS_MARK } else { 0 }
    }

    /// The count, and whether a guess follows.
    pub fn unmark(criticals: u32) -> (u32, bool) {
        (criticals & !Self::GUESS_MARK, criticals & Self::GUESS_MARK != 0)
    }

    /// Of two copies of a track, the greater in this is the better.
    pub fn standing(&self) -> impl Ord + use<> {
        let values = self.readings.places().count() + usize::from(self.fix.is_some());
        let doubt = self.guess.as_ref().map(|guess| (guess.as_of, values, **guess));
        (self.events(), self.telemetry, doubt.is_none(), doubt)
    }

    /// After how many events it is sure to have had its position, or a true copy would win.
    pub fn located_after(&self) -> u64 {
        match self.guess.as_deref() {
            None => self.events(),
            Some(Guess { has_later_fix: true, .. }) => self.events().saturating_sub(1),
            Some(Guess { as_of, .. }) => u64::from(*as_of),
        }
    }

    /// This guess with the values that an older copy knows better. `None` if there are none.
    pub fn completed_by(&self, older: &Self) -> Option<Self> {
        let mut guess = *self.guess.as_deref().filter(|_| older.events() < self.events())?;
        let (mut whole, as_of) = (self.clone(), Guess::after(older).as_of);
        let is_newer = as_of > guess.as_of;
        if !guess.has_later_fix && (is_newer || self.fix.is_none()) {
            whole.fix = older.fix.or(self.fix);
        }
        for (place, value) in older.readings.iter() {
            if guess.later_readings & bit(place) == 0 && (is_newer || self.readings.get(place).is_none()) {
                whole.readings.set(place, value);
            }
        }
        let is_changed = whole != *self || (is_newer && guess != Guess::OF_ORDER);
        guess.as_of = guess.as_of.max(as_of);
        is_changed.then(|| Self { guess: Some(Box::new(guess)), ..whole })
    }
}
