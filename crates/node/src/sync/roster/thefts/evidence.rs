//! Passes what a thief has signed towards the posts. Each of its holders offers it in every comparison, so a unit hears of one
//! forgery many times a minute. It tells each way up once, again when that has restarted, and now and then while it keeps coming.

use std::collections::BTreeMap;

use echelon_crdt::{Incarnation, SECOND, Time};
use echelon_incident::NodeId;

use super::{HELD_MAX, Replicating, SHOWN_FOR};
use crate::peer::{Class, Outbox, Source};
use crate::wire::{Evidence, Remark};

/// Each hop can add this to the wait between two comparisons, and an alarm must outlast the sum.
const REPEATED_AFTER: Time = 120 * SECOND;
/// The most that wait on a link.
const QUEUED_MAX: usize = 16;

pub(super) struct Passing {
    evidence: Evidence,
    came_at: Time,
    /// The neighbours that have it: in which of their starts, and since when.
    known_to: BTreeMap<NodeId, (Option<Incarnation>, Time)>,
}

pub(super) fn has_room(outbox: &Outbox) -> bool {
    outbox.count_remarks(|it| matches!(it, Remark::Forgery(_))) < QUEUED_MAX
}

impl Replicating<'_> {
    pub(super) fn keep_evidence(&mut self, evidence: &Evidence, source: Source) {
        let all = &mut self.state.roster.forgeries.evidence;
        let earlier = all.extract_if(.., |it| it.evidence.forgery == evidence.forgery).next();
        let mut known_to = earlier.map(|it| it.known_to).unwrap_or_default();
        known_to.extend(source.and_then(|id| Some((id, (self.peers.get(&id)?.starts[0], self.now)))));
        all.drain(..(all.len() + 1).saturating_sub(HELD_MAX));
        all.push(Passing { evidence: evidence.clone(), came_at: self.now, known_to });
        self.pass_on_evidence();
    }

    /// At every tick too.
    pub(super) fn pass_on_evidence(&mut self) {
        let (all, now) = (&mut self.state.roster.forgeries.evidence, self.now);
        all.retain(|it| now - it.came_at <= SHOWN_FOR);
        if all.is_empty() {
            return;
        }
        let deputy = self.incident.tree.deputy_id();
        let ways = self.peers.iter().filter(|(_, peer)| peer.is_alive && (peer.is_upstream || peer.carries(deputy)));
        for (way, start) in Vec::from_iter(ways.map(|(&id, peer)| (id, peer.starts[0]))) {
            for Passing { evidence, came_at, known_to } in all.iter_mut() {
                let is_due =
                    known_to.get(&way).is_none_or(|&(told, at)| told != start || *came_at - at > REPEATED_AFTER);
                if is_due
                    && self.peers.post(now, way, Class::Roster, Remark::Forgery(evidence.clone().into()), has_room)
                {
                    known_to.insert(way, (start, now));
                }
            }
        }
    }
}
