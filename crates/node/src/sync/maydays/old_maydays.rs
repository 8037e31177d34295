//! Maydays on the disks of release 0.2 and before, which had no record of their own.
//!
//! There a mayday was just a critical event. Its device cleared it with another event, and a unit with a notice that
//! never expires, for as long as that stood. Each named the mayday in its text.
//!
//! Neither such a notice nor its cancellation leaves its issuer's unit. So if the caller does, its new units list the mayday, and say who may have cleared it.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, EventId, Sample};
use echelon_incident::NodeId;

use crate::DiskError;
use crate::disk::Row;
use crate::replica::Call;
use crate::replica::Replica;
use crate::replica::{cleared_by, is_mayday};
use crate::signing::sign_clearing;
use crate::sync::Replicating;

impl Replicating<'_> {
    /// At a start. If the disk can't be read to the end, the next start tries again.
    pub(crate) fn adopt_old_maydays(&mut self) {
        match self.read_old_maydays() {
            Ok(true) => self.save_mayday_row(Row::MaydaysAdopted),
            Ok(false) => {}
            Err(_) => self.counters.disk_errors += 1,
        }
        self.clear_by_notices();
    }

    /// Returns false if that has been done before.
    fn read_old_maydays(&mut self) -> Result<bool, DiskError> {
        let Some(mut places) = self.saver.unsearched_events()? else { return Ok(false) };
        while let Some((id, event)) = self.saver.next_event(&mut places, &self.incident.tree)? {
            self.adopt_old_event(id, &event)?;
        }
        Ok(true)
    }

    fn adopt_old_event(&mut self, id: EventId, event: &Sample) -> Result<(), DiskError> {
        if is_mayday(event)
            && !self.saver.is_plain_event(id)?
            && !self.replica.maydays.open().contains_key(&id)
            && !self.weigh_clearing(id, event)?
        {
            self.replica.maydays.raise(id, self.witnessed(id, Call { event: event.clone(), witness: None }));
            self.save_mayday_row(Row::Mayday(id));
        }
        self.clear_by_event(id, event, None);
        Ok(())
    }

    /// Marks each open mayday that a notice here clears. The mark goes wherever the mayday does.
    pub(super) fn mark_old_notices(&mut self) {
        if self.replica.maydays.open().is_empty() {
            return;
        }
        let cleared = Vec::from_iter(old_clearings(self.replica).map(|(notice, (id, _))| (id, notice.issuer())));
        cleared.into_iter().for_each(|(id, issuer)| self.note_old_notice(id, issuer));
    }

    pub(super) fn note_old_notice(&mut self, id: EventId, issuer: NodeId) {
        if self.replica.maydays.note_old_notice(id, issuer) {
            self.save_mayday_again(id);
        }
    }

    /// Once this node has caught up. Any unit above may have opened the mayday again, by cancelling the notice.
    /// So it returns false until all of those have been heard.
    pub(super) fn sign_old_clearings(&mut self) -> bool {
        if !self.replica.units_above().all(|unit| self.progress.heard.has(unit)) {
            return false;
        }
        let ours = old_clearings(self.replica).filter(|(notice, _)| notice.issuer() == self.me);
        let signed: Vec<_> = ours
            .map(|(_, (mayday, reason))| (mayday, sign_clearing(self.signing_key, self.me, mayday, reason)))
            .collect();
        signed.into_iter().for_each(|(mayday, clearing)| self.merge_clearing(mayday, clearing, None));
        true
    }
}

/// The standing notices of that kind, each with its mayday and its reason. It leaves out any that is only passing
/// through, whose cancellation would never come here, and any that names a mayday with a seal, which that release never raised.
fn old_clearings(replica: &Replica) -> impl Iterator<Item = (CommandId, (EventId, &str))> {
    let view = replica.own_interest();
    replica.standing().filter_map(move |id| {
        let entry = replica.commands().get(&id).filter(|entry| entry.header.expires_s.is_none())?;
        let is_sealed = |mayday| replica.maydays.open().get(mayday).is_some_and(|open| open.seal.is_some());
        let cleared = cleared_by(entry)?;
        if !cleared.0.fits(replica.tree()) || is_sealed(&cleared.0) {
            return None;
        }
        Some((id, cleared)).filter(|_| view.wants_cancel(replica, id, entry))
    })
}

/// These are not listed. The notice's issuer makes that final, as others may have missed its cancellation, and so does
/// whoever cancels it now.
pub fn cleared_by_old_notices(replica: &Replica) -> BTreeSet<EventId> {
    old_clearings(replica).map(|(_, (mayday, _))| mayday).collect()
}

/// Whether this node knows that such a notice was taken back, so that the mayday is open for certain.
pub fn is_reopened(replica: &Replica, id: EventId, issuer: NodeId) -> bool {
    let mut cancelled = replica.commands().range(CommandId::all_of(issuer)).filter(|(_, entry)| entry.cancel.is_some());
    cancelled.any(|(_, entry)| cleared_by(entry).is_some_and(|(mayday, _)| mayday == id))
}
