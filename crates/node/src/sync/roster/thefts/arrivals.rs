//! Each of two posts notes when the other's deeds come. An amendment has no age, and a thief can give any other deed the age that
//! it likes.

use std::collections::BTreeMap;

use echelon_crdt::{SECOND, Time};

use super::{Forgeries, Replicating};
use crate::peer::Key;

const KEPT_FOR: Time = 24 * 3_600 * SECOND;

#[derive(Default)]
pub(super) struct Arrivals {
    /// The earliest that each can have been made, and when it came.
    deeds: BTreeMap<Key, (Option<Time>, Time)>,
    pruned_at: Time,
    /// Every other deed that this start has got had come by then.
    others_by: Time,
}

impl Forgeries {
    /// `None` unless this start has seen it come, within about a day.
    pub fn witnessed(&self, deed: Key) -> Option<(Option<Time>, Time)> {
        self.arrivals.as_ref()?.deeds.get(&deed).copied()
    }

    /// A time by which all the other deeds had come, unless they were all on the disk.
    pub fn unwitnessed_by(&self) -> Option<Time> {
        Some(self.arrivals.as_ref()?.others_by)
    }
}

impl Replicating<'_> {
    /// Only one that comes to a post whose picture is current is likely to be new.
    pub(in crate::sync) fn note_arrival_of(&mut self, deed: Key) {
        let tree = &self.incident.tree;
        if !tree.is_post(self.me) {
            return;
        }
        let Arrivals { deeds, pruned_at, others_by } =
            &mut **self.state.roster.forgeries.arrivals.get_or_insert_default();
        let is_current = || self.progress.ready && self.progress.heard.lacking(self.replica).is_empty();
        // A thief can sign another order under an honest one's id.
        deeds.remove(&deed);
        let Some(other) = tree.other_post(self.me).filter(|_| is_current()) else { return *others_by = self.now };
        // A new relay can't vouch for all that an earlier one has signed, nor a start for what another made on a lost disk.
        let running = self.peers.get(&other).and_then(|peer| peer.start());
        let is_vouched_for = matches!(deed, Key::Amendment(id) if {
            let (relays, amendment) =
                (self.incident.keys.relays_of_post(tree, other), self.replica.amendments.records().get(&id));
            !relays.iter().skip(1).any(|(_, key)| amendment.is_none_or(|it| it.is_under(key)))
                && amendment.and_then(|it| it.start()).is_none_or(|start| Some(start) == running)
        });
        let (now, earliest) = (self.now, self.replica.watermarks.own_of(other).filter(|_| is_vouched_for));
        if now - *pruned_at > KEPT_FOR / 24 {
            deeds.retain(|_, &mut (_, came_at)| now - came_at < KEPT_FOR);
            (*pruned_at, *others_by) = (now, (now - KEPT_FOR).max(*others_by));
        }
        deeds.insert(deed, (earliest, now));
    }
}
