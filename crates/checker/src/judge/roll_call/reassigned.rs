//! A reassignment's roll call says who has moved. One who has had it and stayed is pending while in doubt, and has otherwise left.

use echelon_incident::NodeId;

use super::Replay;
use crate::judge::moves::was_obeyed;
use crate::spans::NEVER;

impl Replay<'_> {
    /// Whether the device may have had a reassignment, and found another move to be the later.
    pub(super) fn may_be_overruled(&self, device: NodeId) -> bool {
        let (truth, order) = (self.truth, self.order);
        let has_lost_disk = truth.facts.faults.of(device).lost_disk_within(order.sent, NEVER);
        order.is_reassign()
            && (has_lost_disk || self.deeds.taken.contains_key(&(order.id, device)))
            && truth.placements.of(device).moved_within(0, NEVER, order.id)
            && was_obeyed(truth, device, order) != Some(true)
    }

    /// At the check, for a device that has had the command: what the roll call must name it as, and whether it does.
    pub(super) fn outcome_of_taking(&self, device: NodeId) -> (&'static str, bool) {
        let (truth, order) = (self.truth, self.order);
        let [applied, pending, left] = self.places(device).map(|count| count > 0);
        let to = order.issue.command.to.as_ref().and_then(|name| truth.tree.find(name));
        let (placement, statuses) = (truth.placements.of(device), &truth.facts.pictures.statuses);
        let last = statuses.iter().rfind(|status| status.read.node == device && status.read.is_final);
        let asks_of = last.and_then(|status| status.maybe_crew);
        let has_lost_disk = truth.facts.faults.of(device).lost_disk_within(order.sent, NEVER);
        let is_only_way_there = placement.moves.iter().filter(|moved| Some(moved.version.value) == to).count() == 1;
        let entry = self.deeds.taken.get(&(order.id, device)).filter(|_| !has_lost_disk);
        let has_been_there = to.zip(entry).is_some_and(|(to, entry)| {
            placement.crew == to || truth.placements.surely_in(device, to).touches(entry.seen, NEVER)
        });
        if !self.may_be_overruled(device) || has_been_there {
            ("applied", applied)
        } else if asks_of == to && is_only_way_there && !has_lost_disk {
            ("pending", pending)
        } else if was_obeyed(truth, device, order) == Some(false) {
            ("left, unless it asks", left || (pending && asks_of.is_some()))
        } else if asks_of.is_some() {
            ("applied, pending or left", applied || pending || left)
        } else {
            ("applied or left", applied || left)
        }
    }
}
