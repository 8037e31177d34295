//! Which parts of a command a side needs, and the gaps that it gets in place of the rest.

use echelon_crdt::{CommandId, Entry, Gap, IdSet, Join, Receipts, StreamId};
use echelon_incident::NodeId;

use super::Interest;
use crate::replica::Replica;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Cancel,

    Body,
    /// Every other part carries it too.
    Header,
}

/// A command's cancellation, or its body while it stands.
pub fn signed_part(entry: &Entry) -> Option<Part> {
    if entry.cancel.is_some() { Some(Part::Cancel) } else { entry.standing().map(|_| Part::Body) }
}

/// All need a stream's first header.
pub fn gap_of_list(id: CommandId, entry: &Entry) -> Option<Gap> {
    let list = entry.list().filter(|_| id.number > 1 && !entry.is_dead())?;
    Some(Gap { numbers: IdSet::of(id.number), targets: list.clone() })
}

impl Interest {
    /// Whether that side needs this part, and we hold it.
    pub fn wants_part(&self, replica: &Replica, id: CommandId, entry: &Entry, part: Part) -> bool {
        match part {
            Part::Header => self.wants_header(replica, id, entry) && !replica.is_only_said_expired(id),

            Part::Body => entry.standing().is_some() && self.wants_body(replica, id, entry),
            Part::Cancel => entry.cancel.is_some() && self.wants_cancel(replica, id, entry),
        }
    }

    /// Whether it is cancelled or expired, we hold its body, and that side needs it for a roll call or an inbox.
    pub fn wants_ended_body(&self, replica: &Replica, id: CommandId) -> bool {
        let entry = replica.commands().get(&id).filter(|entry| entry.is_dead() && entry.body.is_some());
        entry.is_some_and(|entry| {
            let tells_more = || {
                replica.is_end_of_another(id) || replica.is_from_outside(id, entry) || replica.is_in_force(id, entry)
            // Only its words show that its twin is replaced too.
            || (entry.replaced && replica.twins(id).next().is_some())
            };
            ((!self.is_device() || tells_more()) && self.wants_body(replica, id, entry))
                || self.may_have_lost_entry(replica, id, entry)
                // Only the list shows a device which of the receipts it shares.
                || (entry.list().is_some() && self.has_leaver_of(replica, id))
        })
    }

    fn has_leaver_of(&self, replica: &Replica, id: CommandId) -> bool {
        let listed = |rung| Some(self.share_of_receipts(replica, id, rung, replica.receipts.get(&id)?.rung(rung)?));
        Receipts::LISTS.into_iter().filter_map(listed).any(|leavers| !leavers.is_empty())
    }

    /// Whether it is cancelled, and a device on that side has shown it or has yet to confirm that it will not. A start may have
    /// lost the entry, and the device then needs the text to tell its holder.
    pub fn may_have_lost_entry(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        let rung = |rung| replica.receipts.get(&id).and_then(|all| all.rung(rung));
        let is_on = |number, devices: &IdSet| rung(number).is_some_and(|all| all.meets(devices));
        let is_bound = |device| replica.binds_in(id, entry, NodeId(device), self.tops()[0]);
        let may_have_shown = |served: &IdSet| {
            let unconfirmed = || rung(Receipts::ENDED).map_or_else(|| served.clone(), |ended| served.minus(ended));
            is_on(Receipts::APPLIED, served)
                || is_on(Receipts::SHOWN, served)
                || Receipts::LISTS.iter().any(|&list| is_on(list, served) && is_on(list, &unconfirmed()))
                || (self.is_device() && unconfirmed().iter().any(is_bound))
        };
        entry.cancel.is_some() && self.served().any(may_have_shown)
    }

    /// Whether a cancellation takes its order's text along. It does only after a device that has left, or for a route that goes on, as all other sides have
    /// had the order, or get it in the comparison that follows a start.
    pub fn wants_words_with_cancel(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        let has_had_it = match self.members().iter().next().filter(|_| self.is_device()) {
            Some(device) => replica.binds(id, entry, NodeId(device)),
            None => self.wants_body(replica, id, entry),
        };
        (!has_had_it || replica.is_in_force(id, entry)) && self.may_have_lost_entry(replica, id, entry)
    }

    /// The fullest form of the command that it needs.
    pub fn fullest_part(&self, replica: &Replica, id: CommandId, entry: &Entry) -> Option<Part> {
        let mut parts = [Part::Cancel, Part::Body, Part::Header].into_iter();
        parts.find(|&part| self.wants_part(replica, id, entry, part))
    }

    /// The part of a command that we hold although this side does not need it.
    pub fn stray_part(&self, replica: &Replica, id: CommandId, entry: &Entry) -> Option<Part> {
        signed_part(entry).filter(|&part| !self.wants_part(replica, id, entry, part))
    }

    /// Whether we hold an ended command's body, which this side does not need and a roll call above may.
    pub fn has_stray_ended_body(&self, replica: &Replica, id: CommandId, entry: &Entry) -> bool {
        !self.is_device() && entry.is_dead() && entry.body.is_some() && !self.wants_ended_body(replica, id)
    }

    /// Units keep a higher one's standing command to a device that has left, as all other copies may be lost. Nothing sends them its
    /// end, so they ask after each comparison.
    pub fn keeps_for_visitor(&self, replica: &Replica, id: CommandId) -> bool {
        let is_to_device = |entry: &Entry| entry.standing().is_some() && replica.tree().is_device(entry.header.target);
        !self.is_device()
            && self.is_under(replica.tree(), id.issuer())
            && replica.commands().get(&id).is_some_and(is_to_device)
    }

    pub fn wants_answer(&self, replica: &Replica, id: CommandId, device: NodeId) -> bool {
        !self.share_of_receipts(replica, id, Receipts::APPLIED, &IdSet::of(device.0)).is_empty()
    }

    /// All that we know of a stream's commands that this side has no need of. One whose target concerns it is left out even
    /// so, as no gap could convince it, and it would ask for ever.
    pub fn gap_in(&self, replica: &Replica, stream: StreamId) -> Gap {
        let concerns = self.concerns(replica);
        let mut gap = replica.gaps.apart_from(stream, &concerns);
        replica.sweeps().get(&stream).into_iter().for_each(|sweep| _ = gap.numbers.join(&sweep.numbers));
        for (&id, entry) in replica.commands().range(stream.commands()) {
            if !self.wants_header(replica, id, entry) && !concerns.contains(entry.header.target.0) {
                gap.join(&Gap::of(id.number, entry.header.target));
            } else if let Some(list) = gap_of_list(id, entry).filter(|list| list.is_apart_from(&concerns)) {
                gap.join(&list);
            }
        }
        gap
    }
}
