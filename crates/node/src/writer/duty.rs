//! How a device keeps its holder's shift true against its other disks. `journal/off-shift.md` has the reasons.

use echelon_crdt::{Duty, Shift};

/// Where this start has its duty from.
#[derive(Default)]
pub(super) enum DutySource {
    #[default]
    Disk,
    /// Its disk had none.
    Neighbours,
    /// That is newer than anything that they hold.
    Holder(Shift),
}

impl DutySource {
    /// What the device's card must say, now that it knows of `theirs`.
    pub(super) fn rule(&mut self, ours: Duty, theirs: Duty) -> Duty {
        let shift = match *self {
            _ if theirs <= ours => return ours,
            Self::Holder(shift) => shift,
            Self::Disk if !ours.was_ever_set() => {
                *self = Self::Neighbours;
                theirs.shift()
            }
            // This disk may be an old copy, or theirs may be from one that was lost before this one was written.
            Self::Disk if ours.shift() != theirs.shift() => Shift::Unsure,
            Self::Disk | Self::Neighbours => theirs.shift(),
        };
        if shift == theirs.shift() { theirs } else { theirs.then(shift) }
    }
}
