//! Logs what an operator should know of. The node itself does no IO, so this goes by its status and its replies.

use echelon_api::{Reply, Status};
use echelon_incident::Incident;
use echelon_node::{Cause, Micros, Mismatch};
use tracing::{info, warn};

/// Also bounds how fast a flapping link fills the log.
const LOOK_EVERY: Micros = 5_000_000;

/// Anyone can claim a mismatch, so only so many are logged in each period, and each once.
const MISMATCH_PERIOD: Micros = 60_000_000;
const MISMATCHES_MAX: usize = 16;

const ALARMS: [(&str, &str); 2] = [
    ("identity_clashes", "two radios have one identity; stop one of them"),
    ("rollbacks_found", "this node started on an old or empty disk"),
];

/// It has no timer of its own, as the node wakes every second anyway.
pub struct Monitor {
    looked_at: Micros,
    before: Option<Status>,
    foreign: Hush,
}

impl Monitor {
    pub fn new(now: Micros) -> Self {
        Self { looked_at: now, before: None, foreign: Hush::default() }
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
        let foreign = |status: &Status| status.counters.get("net_frames_foreign").copied().unwrap_or(0);
        if foreign(&status) > self.before.as_ref().map_or(0, foreign) && self.foreign.admits(self.looked_at) {
            warn!(
                count = foreign(&status),
                "a radio hears frames that are not Echelon's; another program may be on its channel"
            );
        }
        self.before = Some(status);
    }
}

/// Keeps a fault that goes on to one line in the log each minute.
#[derive(Default)]
pub struct Hush {
    until: Micros,
}

impl Hush {
    const LASTS: Micros = 60_000_000;

    pub fn admits(&mut self, now: Micros) -> bool {
        let is_over = now >= self.until;
        if is_over {
            self.until = now + Self::LASTS;
        }
        is_over
    }
}

/// The mismatches that were logged in the last period, and when.
#[derive(Default)]
pub struct MismatchLog(Vec<(Micros, Mismatch)>);

impl MismatchLog {
    pub fn log(&mut self, now: Micros, Incident { founding: tree, .. }: &Incident, found: Mismatch) {
        if !self.admits(now, found) {
            return;
        }
        let name = |node| tree.has(node).then(|| tree.name(node));
        // In another tree, its number is some other node's.
        let peer = name(found.peer).filter(|_| !matches!(found.cause, Cause::Incident | Cause::Tree));
        let dialled = if let Cause::Address(unit) = found.cause { name(unit) } else { None };
        warn!(peer, address = %found.from, dialled, "can't link with a node: {}", found.cause);
    }

    fn admits(&mut self, now: Micros, found: Mismatch) -> bool {
        self.0.retain(|&(at, _)| now < at + MISMATCH_PERIOD);
        let is_admitted = self.0.len() < MISMATCHES_MAX && self.0.iter().all(|&(_, logged)| logged != found);
        self.0.extend(is_admitted.then_some((now, found)));
        is_admitted
    }
}

fn log_changes(before: Option<&Status>, now: &Status) {
    if before.is_none_or(|before| before.state != now.state) {
        info!(state = ?now.state, "state");
    }
    if now.revoked && before.is_none_or(|before| !before.revoked) {
        warn!("this radio has been revoked or replaced; nothing from it reaches command");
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
        Reply::Accounted(saved) => info!(id = saved.id, devices = saved.devices.len(), saved.removed, "account saved"),
        Reply::Answered(answered) => info!(id = answered.id, reply = ?answered.reply, "order answered"),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::NodeId;

    use super::*;

    #[test]
    fn a_mismatch_is_logged_once_a_period_and_a_flood_of_them_is_cut_short() {
        let from = echelon_node::Address::udp(echelon_node::RadioId::FIRST, ([127, 0, 0, 1], 1).into());
        let mismatch = |peer| Mismatch { peer: NodeId(peer), from, cause: Cause::Tree };
        let mut log = MismatchLog::default();
        assert_eq!([0, 1, MISMATCH_PERIOD].map(|now| log.admits(now, mismatch(0))), [true, false, true]);
        assert_eq!((0..1_000).filter(|&peer| log.admits(2 * MISMATCH_PERIOD, mismatch(peer))).count(), MISMATCHES_MAX);
    }
}
