//! One post may revoke a name while the other gives it a new radio, and no record says which came first. So the post that enrolled it
//! tells the other how long ago that was. If either has restarted since, the radio works on in doubt.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::Class;
use crate::sync::Replicating;
use crate::wire::{Age, Remark};

const TOLD_EVERY_S: Time = 5;

impl Replicating<'_> {
    /// At every tick.
    pub fn tell_ages_of_doubted_enrolments(&mut self) {
        let other = self.incident.tree.other_post(self.me).filter(|_| self.now / SECOND % TOLD_EVERY_S == 0);
        let Some(to) = other.and_then(|post| self.peers.exchange_mut(post)) else { return };
        if to.outbox.count_remarks(|remark| matches!(remark, Remark::EnrolledAgo(..))) == 0 {
            let (amendments, doubted) = (&self.replica.amendments, self.replica.amendments.maybe_revoked());
            for &(at, radio) in amendments.enrolled_here.iter().filter(|(_, radio)| doubted.contains(radio.0)) {
                to.outbox.post(self.now, Class::Roster, Remark::EnrolledAgo(radio, Age::at_most(self.now - at)));
            }
        }
    }

    pub(in crate::sync) fn date_enrolment(&mut self, radio: NodeId, by: Time, sender: NodeId) {
        let amendments = &mut self.replica.amendments;
        if self.incident.tree.other_post(self.me) == Some(sender) && amendments.maybe_revoked().contains(radio.0) {
            amendments.enrolled_there_by.entry(radio).and_modify(|known| *known = by.min(*known)).or_insert(by);
        }
    }
}
