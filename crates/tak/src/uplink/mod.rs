//! Saves what handsets send on the node, and tells each how that went.

mod answers;
mod calls;
mod emergencies;
mod errands;
mod positions;
mod reports;

use echelon_api::{Position, TEXT_BYTES_MAX};
use tokio::sync::watch::Sender;

pub use calls::Call;
pub use emergencies::{Emergency, clear};
pub use errands::{Errand, Queue};
pub use positions::{Fix, Sample};
pub use reports::SavedReport;

use crate::server::Gateway;

pub struct Uplink {
    pub positions: positions::Positions,
    pub errands: errands::Errands,
    pub calls: calls::Calls,
    pub reports: reports::Reports,
}

impl Uplink {
    pub fn new(errands: Queue, calls: Vec<Call>, reports: Vec<SavedReport>) -> Self {
        Self {
            positions: positions::Positions::default(),
            errands: errands::Errands(Sender::new(errands)),
            calls: calls::Calls(Sender::new(calls)),
            reports: reports::Reports(Sender::new(reports)),
        }
    }

    pub async fn carry(&self, gateway: &Gateway) {
        tokio::join!(self.positions.carry(&gateway.node), self.errands.carry(gateway), self.calls.watch(gateway));
    }

    /// Command draws a mayday at its device, so while one is open no handset but this may move the device.
    pub fn caller(&self) -> Option<String> {
        self.errands.caller().or_else(|| self.calls.caller())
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

fn coordinates(Position { lat, lon }: Position) -> String {
    format!("{lat:.5}, {lon:.5}")
}
