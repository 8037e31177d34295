//! A reassignment moves only those whom its issuer listed, and news of an earlier move into its target may come after that. The times
//! that show it are in memory alone, so such a device is recorded with the receipts as soon as both are known.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts};
use echelon_incident::{NodeId, Topology};

use crate::peer::Source;
use crate::sync::Replicating;

impl Replicating<'_> {
    /// The standing reassignments of a device's units that do not list it.
    fn reassignments_without(&self, device: NodeId) -> Vec<CommandId> {
        let (replica, units) = (&*self.replica, self.replica.tree().lineage(self.replica.crew_of(device)));
        let lacks_it = |entry: &Entry| entry.movers().is_some() && !replica.movers_of(entry).contains(device.0);
        units.flat_map(|unit| replica.standing_for(unit)).filter(|id| lacks_it(&replica.commands()[id])).collect()
    }

    /// A card has moved the device.
    pub(in crate::sync) fn list_if_left_behind(&mut self, device: NodeId) {
        self.reassignments_without(device).into_iter().for_each(|id| self.list_left_behind(id, device));
    }

    /// A post has enrolled the device, or moved its crew from where it was `before`. No node may know when. So an issuer names the
    /// device, unless that post says that it had the order by then.
    pub(in crate::sync) fn list_if_brought_in_unknown(
        &mut self,
        device: NodeId,
        before: Option<&Topology>,
        source: Source,
    ) {
        let (crew, one) = (self.replica.crew_of(device), IdSet::of(device.0));
        for id in self.reassignments_without(device) {
            if before.is_some_and(|tree| tree.contains(self.replica.commands()[&id].header.target, crew)) {
                continue;
            }
            if source.is_none() && self.incident.tree.is_post(self.me) {
                self.merge_receipts(id, Receipts::RULED_OUT, &one, None);
            } else if self.is_kept(id) {
                self.merge_receipts(id, Receipts::LEFT_BEHIND, &one, None);
            }
        }
    }

    /// Of the devices in `node`.
    pub(super) fn list_left_behind(&mut self, id: CommandId, node: NodeId) {
        let (replica, tree, entry) = (&*self.replica, &self.incident.tree, &self.replica.commands()[&id]);
        let Some(to) = entry.standing().and_then(|body| body.action.destination()) else { return };
        if entry.movers().is_none() || !tree.is_unit(entry.header.target) || !tree.may_command(self.me, id.issuer()) {
            return;
        }
        let is_of_earlier_start = id.issuer() == self.me && !self.saver.is_this_start(id.stream.incarnation);
        let issued_by =
            replica.issued_by(id, self.now).min(if is_of_earlier_start { self.started_at } else { self.now });
        // An issuer that has kept the order knows that it had not heard of the move, so it needs proof that the order came first.
        let may_have_been_there = |&radio: &NodeId| match replica.last_move(radio) {
            _ if replica.crew_of(radio) == to || !replica.travelled().contains(radio.0) => false,
            moved if moved.is_exact => moved.by < issued_by,
            moved => self.is_kept(id) || Some(moved.by) < id.earliest(replica.commands(), self.now),
        };
        let unlisted = replica.members(node).minus(&replica.movers_of(entry));
        let radios = unlisted.iter().map(NodeId).filter(may_have_been_there).map(|radio| radio.0).collect();
        self.merge_receipts(id, Receipts::LEFT_BEHIND, &radios, None);
    }
}
