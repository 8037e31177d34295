//! An order goes ahead of all else, and would overtake a revocation. So for as long as one can be on its way, a post signs that radio's
//! id into each order. A unit that gets such an order ends the radio's session before it sends anything, and opens none until the
//! revocation is due.
//!
//! Only the revocation lasts. If that is voided as a thief's it never comes, so news of a post's theft lifts every such bar.

use echelon_crdt::{Body, SECOND, Time};
use echelon_incident::NodeId;

use super::Replicating;
use crate::change::Change;
use crate::disk::Row;
use crate::peer::Source;
use crate::period::Timer;

/// The promised time for a record to reach every unit.
const SPREADS_WITHIN: Timer = Timer::new(60 * SECOND, 6);

impl Replicating<'_> {
    /// Before an amendment that retires them is joined. One that is fetched again after a lost disk is of radios that are long silent.
    pub(super) fn name_in_next_orders(&mut self, radios: &[NodeId], source: Source) {
        for &radio in radios.iter().filter(|_| self.incident.tree.is_post(self.me)) {
            if !self.replica.amendments.shut_out().contains(radio.0)
                && (source.is_none() || self.replica.is_present(radio))
            {
                let named = &mut self.replica.notes.just_shut_out;
                named.insert(0, (radio, self.now));
                named.truncate(Body::SHUTS_OUT_MAX);
                self.saver.mark(self.now, Row::JustShutOut);
            }
        }
    }

    /// For a body that is new here, and genuine. It was given no earlier than `given_from`.
    pub(super) fn bar_as_ordered(&mut self, body: &Body, given_from: Time) {
        let may_be_void = self.replica.post_distrusted_at.is_some_and(|at| at > given_from);
        for &radio in body.shuts_out.iter().filter(|_| !self.is_device && !may_be_void) {
            self.replica.amendments.barred.insert(radio, self.now);
            self.changes.push_back(Change::Barred(radio));
        }
    }

    /// The orders that were given until now may name a thief's victims too.
    pub(super) fn lift_bars(&mut self) {
        self.replica.amendments.barred.clear();
        self.replica.post_distrusted_at = Some(self.now);
    }

    /// At every tick.
    pub(super) fn review_just_shut_out(&mut self) {
        let since = self.now - SPREADS_WITHIN.at(self.replica.path_period);
        self.replica.amendments.barred.retain(|_, at| *at > since);
        let shut_out = self.replica.amendments.shut_out();
        let is_over = |&mut (radio, at): &mut (NodeId, Time)| at <= since || !shut_out.contains(radio.0);
        if self.replica.notes.just_shut_out.extract_if(.., is_over).count() > 0 {
            self.saver.mark(self.now, Row::JustShutOut);
        }
    }
}
