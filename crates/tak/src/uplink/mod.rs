//! Saves what handsets send on the node, and tells each how that went.

mod answers;
mod callers;
mod calls;
mod emergencies;
mod errands;
mod other_point;
mod positions;
mod reports;

use std::mem::take;

use echelon_api::{Mayday, Position, TEXT_BYTES_MAX};
use tokio::sync::watch::Sender;

pub use callers::{Caller, Claim, Right};
pub use calls::Call;
pub use emergencies::{Emergency, clear};
pub use errands::{Errand, Giver, Origin, Queue};
pub use other_point::raise_other_point;
pub use positions::{Fix, Placing, Presence, Refusal, Sample};
pub use reports::SavedReport;

use crate::memory::Kept;
use crate::server::Gateway;
use crate::sight::Listing;

/// What the maydays follow that are in a memory with no source.
const OLD_SOURCE: &str = "tak";

pub struct Uplink {
    pub positions: positions::Positions,
    pub errands: errands::Errands,
    pub calls: calls::Calls,
    pub callers: callers::Callers,
    pub reports: reports::Reports,
    pub answers: answers::Known,
    /// Of every position that it gives. One handset gives them at a time, and that is the caller's while its mayday is open. Each
    /// gateway has its own, so that another on the same radio moves none of its maydays.
    pub source: String,
    /// As last read from the node.
    pub duty_version: Sender<Option<u32>>,
}

impl Uplink {
    /// Takes its part of the memory.
    pub fn new(kept: &mut Kept, port: u16) -> Self {
        let (errands, calls) = (take(&mut kept.errands), take(&mut kept.calls));
        let has_called = !calls.is_empty() || errands.emergencies().next().is_some();
        let source = kept.source.take().or(has_called.then(|| OLD_SOURCE.to_owned())).unwrap_or(format!("tak {port}"));
        let callers = callers::Callers(Sender::new(take(&mut kept.callers)));
        // A memory from before there were claims names the callers in its calls and errands.
        let named = calls.iter().map(|call| (&call.uid, &call.caller));
        for (alert, caller) in named.chain(errands.emergencies().map(|each| (&each.alert.uid, &each.caller))) {
            if let Some(caller) = caller.as_ref().filter(|_| !callers.has(alert)) {
                callers.claim(alert, Caller::Named(caller.clone()), 0);
            }
        }
        Self {
            callers,
            duty_version: Sender::new(kept.duty_version),
            positions: positions::Positions::new(
                kept.carrier.take(),
                kept.presence,
                kept.placing,
                take(&mut kept.givers),
            ),
            errands: errands::Errands(Sender::new(errands)),
            calls: calls::Calls(Sender::new(calls)),
            reports: reports::Reports(Sender::new(take(&mut kept.reports))),
            answers: answers::Known::default(),
            source,
        }
    }

    pub async fn carry(&self, gateway: &Gateway) {
        tokio::join!(
            self.positions.carry(&gateway.node, &self.source),
            self.errands.carry(gateway),
            self.calls.watch(gateway)
        );
    }

    /// The right is with whoever called last, of those whose emergencies wait or whose maydays are open.
    pub fn right_of(&self, gateway: &Gateway, handset: &String) -> Right {
        match self.holder() {
            Some(alert) => self.callers.right_of(handset, &alert).unwrap_or(Right::Equal),
            None if self.is_kept_from(gateway, handset) => Right::None,
            None => Right::Equal,
        }
    }

    /// Whether a handset that sends this alert is another than the caller with that right.
    pub fn is_second(&self, gateway: &Gateway, handset: &String, alert: &str) -> bool {
        match self.right_of(gateway, handset) {
            Right::Sole | Right::Equal => false,
            Right::Unproved => self.holder().is_some_and(|held| held != alert),
            Right::None => true,
        }
    }

    /// Whether a caller that has not said who it is may be another than the one with that right.
    pub fn may_be_second(&self, gateway: &Gateway, likely: &String, alert: &str, connection: u64) -> bool {
        let is_anothers = |held: String| held != alert && !self.callers.came_by(&held, connection);
        self.right_of(gateway, likely) != Right::Sole
            && self.holder().map_or_else(|| self.is_kept_from(gateway, likely), is_anothers)
    }

    /// A mayday that was raised on the radio itself is drawn at the radio's position too. So while one is open, that stays with the handset
    /// that gave it, unless that one had gone long before the call. With no such handset, a mayday that has a point of its own keeps it.
    fn is_kept_from(&self, gateway: &Gateway, handset: &String) -> bool {
        let board = gateway.feeds.maydays.borrow();
        let calls = self.holders_calls(gateway, board.open.iter().map(|open| &open.mayday));
        match self.positions.present_carrier() {
            Some(carrier) => carrier != *handset && !calls.is_empty(),
            None => calls.iter().any(|call| call.position.is_some() && !emergencies::is_of_an_alert(call)),
        }
    }

    /// Those of the maydays that follow this radio, and that the gateway has no record of raising.
    fn holders_calls<'a>(&self, gateway: &Gateway, maydays: impl Iterator<Item = &'a Mayday>) -> Vec<&'a Mayday> {
        let device = gateway.node_name();
        let own = maydays.filter(|mayday| mayday.device == device && !mayday.revoked);
        own.filter(|mayday| emergencies::is_followed(mayday) && self.calls.find(&mayday.id).is_none()).collect()
    }

    /// For each list of maydays, as soon as it is read.
    pub fn review_carrier(&self, gateway: &Gateway, Listing { list, sight }: &Listing) {
        let calls = self.holders_calls(gateway, list.maydays.iter());
        // A node that has not caught up may get an earlier call back.
        if !(calls.is_empty() && sight.is_stale) {
            self.positions.review_carrier(&calls, &gateway.handsets.uids());
        }
    }

    /// The alert that gives the right.
    fn holder(&self) -> Option<String> {
        let queue = self.errands.0.borrow();
        let waiting = queue.emergencies().filter(|each| !each.is_passed_on).map(|each| each.alert.uid.clone());
        let alerts = [self.calls.own_open_alerts(), waiting.collect()].concat();
        alerts.into_iter().rfind(|alert| self.callers.has(alert))
    }
}

/// Cuts a text so that `spare` more bytes fit in an event. Also returns what to tell its sender of any loss.
fn fitted(mut text: String, spare: usize, is_damaged: bool) -> (String, &'static str) {
    let most = TEXT_BYTES_MAX - spare;
    if text.len() > most {
        text.truncate(text.floor_char_boundary(most - '…'.len_utf8()));
        (text + "…", " The end of its text was NOT PASSED ON, as it is too long.")
    } else if is_damaged {
        (text, " It arrived damaged, so some of it may be missing.")
    } else {
        (text, "")
    }
}

/// For a message or a reason.
fn shortened(text: String) -> (String, &'static str) {
    fitted(text, TEXT_BYTES_MAX - echelon_api::MESSAGE_BYTES_MAX, false)
}

fn coordinates(Position { lat, lon }: Position) -> String {
    format!("{lat:.5}, {lon:.5}")
}
