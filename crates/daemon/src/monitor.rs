//! Logs what an operator should know of. The node itself does no IO, so this goes by its status and its replies.

use echelon_api::{Reply, Status};
use echelon_node::Micros;
use tracing::{info, warn};

/// Also bounds how fast a flapping link fills the log.
const LOOK_EVERY: Micros = 5_000_000;

const ALARMS: [(&str, &str); 2] = [
    ("identity_clashes", "two radios have one identity; stop one of them"),
    ("rollbacks_found", "this node started on an old or empty disk"),
];

/// It has no timer of its own, as the node wakes every second anyway.
pub struct Monitor {
    looked_at: Micros,
    before: Option<Status>,
}

impl Monitor {
    pub fn new(now: Micros) -> Self {
        Self { looked_at: now, before: None }
    }

    /// Says so once in each period.
    pub fn wants_status(&mut self, now: Micros) -> bool {
        let is_due = now >= self.looked_at + LOOK_EVERY;
        if is_due {
            self.looked_at = now;
        }
        is_due
    }

    pub fn look(&mut self, status: Status) {
        log_changes(self.before.as_ref(), &status);
        self.before = Some(status);
    }
}

fn log_changes(before: Option<&Status>, now: &Status) {
    if before.is_none_or(|before| before.state != now.state) {
        info!(state = ?now.state, "state");
    }
    let (was_up, is_up) = (before.map(links_up).unwrap_or_default(), links_up(now));
    is_up.iter().filter(|peer| !was_up.contains(peer)).for_each(|peer| info!(peer, "link up"));
    was_up.iter().filter(|peer| !is_up.contains(peer)).for_each(|peer| warn!(peer, "link down"));
    for (counter, alarm) in ALARMS {
        let count = |status: &Status| status.counters.get(counter).copied().unwrap_or(0);
        if count(now) > before.map_or(0, count) {
            warn!(counter, count = count(now), "{alarm}");
        }
    }
}

/// Spare links come and go in the ordinary course of things.
fn links_up(status: &Status) -> Vec<&str> {
    status.links.iter().filter(|link| link.up && link.role != "spare").map(|link| link.peer.as_str()).collect()
}

/// Who ordered and answered what, for the record. Texts stay out of the log.
pub fn log_reply(reply: &Reply) {
    match reply {
        Reply::Issued(issued) => info!(id = issued.id, "order issued"),
        Reply::Cancelled(command) => info!(id = command.id, "order cancelled"),
        Reply::Answered(answered) => info!(id = answered.id, reply = ?answered.reply, "order answered"),
        _ => {}
    }
}
