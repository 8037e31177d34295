//! Finding a new way up takes a quarter of a minute. Until then, maydays, receipts and presence go over a spare link too.

use std::collections::VecDeque;
use std::ops::Range;

use echelon_crdt::{IdSet, MILLISECOND, SECOND, Time};

use super::spread::FRESH_FOR;
use super::{Class, Key};
use crate::Node;

/// How long the way up has been overdue. Past the end, a detour has been taken if there is one.
const WHILE_OVERDUE: Range<Time> = 500 * MILLISECOND..30 * SECOND;
/// A backlog can wait for the detour.
const KEYS_MAX: usize = 16;

/// How long before a relay fell silent a critical event may have set out, and still not have crossed.
const CROSSING: Time = 5 * SECOND;

/// The last critical events to set out upwards, each with when. The outbox forgets one once it is cut into pieces.
#[derive(Default)]
pub struct RecentCriticals(VecDeque<(Time, Key)>);

impl RecentCriticals {
    pub(super) fn add(&mut self, now: Time, key: Key) {
        if self.0.len() == KEYS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((now, key));
    }

    fn drop_before(&mut self, time: Time) {
        self.0.retain(|&(at, _)| at >= time);
        self.0.shrink_to_fit();
    }
}

impl Node {
    /// At every tick.
    pub(crate) fn bypass_silent_upstream(&mut self) {
        let (tree, now) = (&self.incident.tree, self.now);
        let Some(parent) = self.replica.parent() else { return };
        let session = self.endpoint.session(parent);
        let heard_at = session.map_or(now, |session| session.heard_at());
        self.recent_criticals.drop_before(heard_at.max(now - WHILE_OVERDUE.end) - CROSSING);
        let is_silent =
            session.is_some_and(|session| WHILE_OVERDUE.contains(&session.overdue(now).min(now - heard_at)));
        let Some(held) = self.peers.get(&parent).filter(|peer| peer.is_upstream && is_silent) else { return };
        let Some(outbox) = held.exchange.as_ref().map(|exchange| &exchange.outbox) else { return };
        let with_devices = |key| match key {
            Key::Receipts(id, rung) => (key, outbox.owed_receipts(id, rung).cloned()),
            _ => (key, None),
        };
        let mut urgent: Vec<(Key, Option<IdSet>)> =
            outbox.owed(Class::Urgent).take(KEYS_MAX).map(with_devices).collect();
        let has_pieces = outbox.has_pieces();
        let spare = tree.ring_next(parent).and_then(|spare| self.peers.get_mut(&spare));
        let Some(peer) = spare.filter(|peer| !peer.is_upstream && !peer.is_attached()) else {
            return;
        };
        peer.watch(now);
        self.route.is_unsettled = true;
        let Some(exchange) = &mut peer.exchange else { return };
        if has_pieces {
            urgent.extend(self.recent_criticals.0.drain(..).map(|(_, key)| (key, None)));
        }
        if urgent.is_empty() {
            return;
        }
        exchange.spare_until = Some(now + FRESH_FOR);
        for (key, devices) in urgent {
            match (key, devices) {
                (Key::Receipts(id, rung), Some(devices)) => {
                    exchange.outbox.owe_receipts(Class::Urgent, id, rung, &devices)
                }
                (Key::Critical(..), _) => exchange.outbox.mark(Class::Urgent, key),
                _ => {}
            }
        }
    }
}
