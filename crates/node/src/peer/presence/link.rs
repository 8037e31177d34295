//! One link's part in presence, and when it reports.

use echelon_crdt::{MILLISECOND, SECOND, Time};
use echelon_incident::NodeId;

use super::report::{Listener, Teller};
use crate::wire::Report;

/// How soon a report may ride on a frame after the last, and how soon it is worth a frame of its own.
const PERIODS_UP: (Time, Time) = (SECOND, 3 * SECOND);
/// A proof ages by over a second at each hop at that pace, and would not outlast a detour round a whole division.
const PERIODS_UP_A_CHAIN: (Time, Time) = (200 * MILLISECOND, 400 * MILLISECOND);
pub const PERIODS_DOWN: (Time, Time) = (SECOND, 2 * SECOND);
const PERIODS_TO_DEVICE: (Time, Time) = (4 * SECOND, 7 * SECOND);

/// This keeps reports to about a tenth of a link, while every team of a division is returning at once.
const REST_PER_RUN: Time = 12 * MILLISECOND;

#[derive(Default)]
pub struct PresenceOnLink {
    pub teller: Teller,
    pub listener: Listener,
    pub rides_at: Time,
    /// However much news there is, the next report waits until then.
    rested_at: Time,
    pub due_at: Time,
    pub last_heard_at: Time,
    /// Whether this node is a hop of a long detour.
    pub is_in_chain: bool,
    /// Whether the last report left out a device for the sake of its card.
    pub holds_back: bool,
    /// Whether the peer has said who is present on its side.
    pub has_reported: bool,
}

impl PresenceOnLink {
    /// Whether the peer says that the device answers on its side.
    pub fn lists(&self, device: NodeId) -> bool {
        self.listener.list().contains(device.0)
    }

    pub fn settle(&mut self, now: Time, sent_at: Time, report: &Report, delivered: bool) {
        if delivered {
            self.teller.delivered(sent_at, report);
        }
        if !delivered || self.teller.is_behind {
            self.hurry(now);
        }
    }

    /// The report has found room in a frame. Returns whether we must learn its fate: those to a device are too few to
    /// lose.
    pub fn sent(&mut self, now: Time, is_upstream: bool, is_device: bool, report: &Report) -> bool {
        let (ride, own) = match (is_device, is_upstream) {
            (true, _) => PERIODS_TO_DEVICE,
            (false, true) if self.is_in_chain => PERIODS_UP_A_CHAIN,
            (false, true) => PERIODS_UP,
            (false, false) => PERIODS_DOWN,
        };
        (self.rides_at, self.due_at) =
            (now + ride, now + if report.has_news() || self.holds_back { ride } else { own });
        self.rested_at = now + REST_PER_RUN * report.sets().map(|set| set.runs().len() as Time).sum::<Time>();
        is_device || report.has_news()
    }

    pub fn hurry(&mut self, by: Time) {
        (self.rides_at, self.due_at) = (self.rested_at, self.due_at.min(by.max(self.rested_at)));
    }
}
