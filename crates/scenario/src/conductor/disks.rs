//! Which disk a node starts from.

use echelon_checker::history::Disk;
use echelon_incident::NodeId;

use super::Conductor;
use crate::{Action, Micros, SnapshotId, StartDisk};

#[derive(Debug, Clone, Copy)]
pub(super) struct Snapshot {
    id: SnapshotId,
    as_of_us: Micros,
}

/// Of overlapping kills, the last that loses the disk decides. A new radio has none of its predecessor's disks.
#[derive(Default)]
pub(super) struct Disks {
    /// If not its own: what the driver is to use, and what the history is to say.
    next: Option<(StartDisk, Disk)>,
    /// The disk that the last swap put away.
    spare: Option<Snapshot>,
    /// When the present radio first started, if it is a replacement.
    new_radio_at: Option<Micros>,
    /// How many kills have taken its disk.
    pub(super) losses: u32,
}

impl Disks {
    pub(super) fn empty(&mut self) {
        self.choose(StartDisk::Empty, Disk::Empty);
    }

    pub(super) fn restore(&mut self, Snapshot { id, as_of_us }: Snapshot) {
        if self.new_radio_at.is_some_and(|at| as_of_us <= at) {
            self.empty();
        } else {
            self.choose(StartDisk::Old(id), Disk::Old { as_of_us });
        }
    }

    pub(super) fn swap(&mut self, put_away: Snapshot) {
        match self.spare.replace(put_away) {
            Some(spare) => self.restore(spare),
            None => self.empty(),
        }
    }

    /// For a node that has just been added, and so has lost nothing.
    pub(super) fn first(&mut self) {
        self.next = Some((StartDisk::Empty, Disk::Kept));
    }

    pub(super) fn replace_radio(&mut self) {
        self.next = Some((StartDisk::Empty, Disk::NewRadio));
    }

    /// For a host that was away: its driver found the node's data in this state, and leaves it so.
    pub(super) fn found(&mut self, disk: Disk) {
        self.next = Some((StartDisk::Kept, disk));
    }

    pub(super) fn take_for_start(&mut self, now: Micros) -> (StartDisk, Disk) {
        if self.awaits_new_radio() {
            self.new_radio_at = Some(now);
        }
        self.next.take().unwrap_or((StartDisk::Kept, Disk::Kept))
    }

    fn awaits_new_radio(&self) -> bool {
        matches!(self.next, Some((_, Disk::NewRadio)))
    }

    fn choose(&mut self, disk: StartDisk, recorded: Disk) {
        self.losses += 1;
        if !self.awaits_new_radio() {
            self.next = Some((disk, recorded));
        }
    }
}

impl Conductor {
    pub(super) fn snapshot(&mut self, node: NodeId) -> Snapshot {
        let id = SnapshotId(self.next_id());
        if self.share().has(node) {
            self.actions.push_back(Action::Snapshot { node, snapshot: id });
        }
        Snapshot { id, as_of_us: self.now }
    }
}
