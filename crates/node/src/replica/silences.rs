//! When each absent device, and each crew out of reach, was last heard, by this node's own clock. Presence is lost at a restart, and this is saved.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::{NodeId, Tier};

use super::Replica;

/// Times are rounded up to this, so that those who fell silent together share one.
const GRAIN: Time = 10 * SECOND;

/// Each time, with those that have not been heard after it.
pub type Silences = Vec<(Time, IdSet)>;

impl Replica {
    fn own_crews(&self) -> IdSet {
        if self.is_of_device() { IdSet::default() } else { self.tree().units_of_tier(self.me, Tier::Crew) }
    }

    /// Before these units become all that are in reach.
    pub(super) fn note_lost_crews(&mut self, reach: &IdSet) {
        let lost = self.reach.minus(reach).intersection(&self.own_crews());
        if !lost.is_empty() {
            self.silences.iter_mut().for_each(|(_, nodes)| *nodes = nodes.minus(&lost));
            self.silences.retain(|(_, nodes)| !nodes.is_empty());
            self.silences.push((self.reviewed_at, lost));
        }
    }

    /// Returns whether there is anything to save. One that is not on record may have been heard until the start.
    pub fn review_silences(&mut self) -> bool {
        let mut unplaced = IdSet::union([self.absent_in(self.me), self.own_crews().minus(&self.reach)]);
        let mut all = BTreeMap::<Time, IdSet>::new();
        let everyone = (self.started_at, unplaced.clone());
        for (at, nodes) in self.silences.iter().chain([&everyone]) {
            for node in nodes.intersection(&unplaced).iter() {
                let heard = self.heard_at(NodeId(node)).map_or(*at, |heard| heard.max(*at));
                all.entry((heard + GRAIN - 1) / GRAIN * GRAIN).or_default().insert(node);
            }
            unplaced = unplaced.minus(nodes);
        }
        let had_any = !std::mem::replace(&mut self.silences, Silences::from_iter(all)).is_empty();
        had_any || !self.silences.is_empty()
    }

    /// For a device that is absent. `None` if that was before this start.
    pub fn silent_since(&self, device: NodeId) -> Option<Time> {
        let on_record = || self.silences.iter().find(|(_, nodes)| nodes.contains(device.0)).map(|&(at, _)| at);
        self.heard_at(device).or_else(|| on_record().filter(|&at| at > self.started_at + GRAIN))
    }

    /// The devices that are present, and the other units that are in reach.
    pub fn in_contact(&self) -> IdSet {
        IdSet::union([&self.present, &self.reach]).minus(&IdSet::of(self.me.0))
    }

    /// The silent ones that may have been heard at this time or later.
    pub fn fell_silent_since(&self, time: Time) -> IdSet {
        IdSet::union(self.silences.iter().filter(|(at, _)| *at >= time).map(|(_, nodes)| nodes))
    }
}
