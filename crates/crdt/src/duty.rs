//! Whether a device's holder is on shift.

use serde::{Deserialize, Serialize};

/// If two disks have used one version, the later of these wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shift {
    Off = 1,
    On,
    /// Two of the device's disks disagree, in no known order. It counts as on shift, so that its holder is looked for.
    Unsure,
}

/// A version, and a [`Shift`] in the two bits below it. The higher wins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Duty(pub u32);

impl Duty {
    pub fn was_ever_set(self) -> bool {
        self.0 > 0
    }

    pub fn shift(self) -> Shift {
        match self.0 & 3 {
            0 | 2 => Shift::On,
            1 => Shift::Off,
            _ => Shift::Unsure,
        }
    }

    /// The next version. Past the last it is unsure, so a captured relay can't pin a device off shift.
    pub fn then(self, shift: Shift) -> Self {
        Self((self.0 | 3).saturating_add(1 + shift as u32))
    }

    /// The same shift, clear of the versions that a lost disk may have used unheard.
    pub fn leap(self) -> Self {
        const LOST_CHANGES_MAX: u32 = 256;
        Self(self.0.saturating_add(LOST_CHANGES_MAX << 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_beats_what_it_follows_and_none_leaves_a_device_off_shift_for_good() {
        for before in (0..8).map(Duty) {
            for shift in [Shift::On, Shift::Off, Shift::Unsure] {
                assert_eq!((before.then(shift) > before, before.then(shift).shift()), (true, shift));
            }
        }
        let pinned = Duty(u32::MAX - 2);
        assert_eq!((pinned.shift(), pinned.then(Shift::On).max(pinned).shift()), (Shift::Off, Shift::Unsure));
    }
}
