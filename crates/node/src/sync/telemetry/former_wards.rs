//! A witness keeps a ward's critical events from its clients. If that radio joins the unit, each gets a second place at the end of
//! the log, and its lines in the record, as if it had just come. So no reader's cursor is past it.

use echelon_crdt::EventId;
use echelon_incident::NodeId;

use crate::DiskError;
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::Cue;
use crate::replica::{HiddenSpan, is_mayday};
use crate::sync::Replicating;

const PLACES_IN_A_TICK: u64 = 20_000;

impl Replicating<'_> {
    /// Some radios have left the roster, so a witness may have more to keep.
    pub(in crate::sync) fn fetch_what_ic_alone_has(&mut self) {
        if !self.route.interest.keeps_for_ic(self.replica, &self.incident.tree.devices()).is_empty() {
            let upstreams = self.peers.values_mut().filter(|peer| peer.is_upstream).flat_map(|peer| &mut peer.exchange);
            upstreams.for_each(|with| with.resync.note(self.now, Cue::MayDiffer));
        }
    }

    /// Before a critical event of the device is given its place, and at every tick while any is hidden.
    pub(super) fn weigh_ward(&mut self, device: NodeId) {
        let (is_hidden, next) = (self.replica.has_only_witnessed(device), self.saver.next_ledger().counts.criticals);
        let spans = &mut self.replica.notes.hidden_places;
        match spans.iter_mut().find(|span| span.ward == device && span.end.is_none()) {
            None if is_hidden => spans.push(HiddenSpan::open(device, next)),
            Some(span) if !is_hidden => span.end = Some(next),
            _ => return,
        }
        self.saver.mark(self.now, Row::HiddenPlaces);
    }

    /// At every tick.
    pub(super) fn show_events_of_former_wards(&mut self) {
        for index in 0..self.replica.notes.hidden_places.len() {
            match self.replica.notes.hidden_places[index] {
                HiddenSpan { ward, end: None, .. } => self.weigh_ward(ward),
                HiddenSpan { ward, end: Some(end), unshown: next, .. }
                    if next < end && end <= self.saver.meta.ledger.counts.criticals =>
                {
                    let shown_until = self.show_again(ward, next, end.min(next + PLACES_IN_A_TICK));
                    self.replica.notes.hidden_places[index].unshown = shown_until;
                    self.saver.mark(self.now, Row::HiddenPlaces);
                }
                _ => {}
            }
        }
    }

    /// Returns the place that it has reached.
    fn show_again(&mut self, ward: NodeId, first: u64, end: u64) -> u64 {
        let (mut place, mut events) = (first, Vec::new());
        let scanned = self.saver.scan_criticals(first, |id| {
            events.extend((id.device() == ward).then_some((place, id)));
            place += 1;
            place < end
        });
        self.counters.disk_errors += u64::from(scanned.is_err());
        events.into_iter().find(|&(_, id)| self.log_again(id) != Ok(true)).map_or(place, |(place, _)| place)
    }

    /// Returns whether there was room.
    fn log_again(&mut self, id: EventId) -> Result<bool, DiskError> {
        let Some(event) = self.saver.critical(id)? else { return Ok(true) };
        let cleared = self.saver.clearing(&self.replica.maydays, id)?.map(|it| Fact::of_clearing(id, &it));
        let raised = is_mayday(&event).then(|| Fact::Mayday(id, event.text().to_owned()));
        let has_room = self.saver.keep_critical(self.now, id, event);
        raised.into_iter().chain(cleared).filter(|_| has_room).for_each(|fact| self.note_of(id.device(), || fact));
        Ok(has_room)
    }
}
