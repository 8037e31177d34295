//! Limits on what one device can make other nodes keep. A captured one could otherwise invent records without end.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, Track, TrackId};
use echelon_incident::NodeId;

use super::Key;
use crate::Node;
use crate::disk::Row;
use crate::replica::Replica;

/// A receipt may come ahead of its command, or pass a node that has no need of the command. A device that has moved
/// brings a hundred or so.
const UNFOUNDED_RECEIPTS_MAX: u16 = 1_024;
/// Seventeen starts a day, for a season.
const STARTS_MAX: usize = 1_024;

/// For each device, how many receipts of its we hold for commands that we don't. It is exact after a recount, and in
/// between it only rises.
#[derive(Default)]
pub struct UnfoundedReceipts(BTreeMap<NodeId, u16>);

impl UnfoundedReceipts {
    pub fn recount(replica: &Replica) -> Self {
        let mut counts = Self::default();
        let unfounded = replica.receipts.iter().filter(|(id, _)| !replica.commands().contains_key(id));
        for (_, devices) in unfounded.flat_map(|(_, receipts)| receipts.rungs()) {
            counts.admit(devices);
        }
        counts
    }

    /// Counts one more for each device that is within its limit, and returns those.
    pub fn admit(&mut self, devices: &IdSet) -> IdSet {
        let is_admitted = |&device: &u32| {
            let count = self.0.entry(NodeId(device)).or_default();
            let has_room = *count < UNFOUNDED_RECEIPTS_MAX;
            *count += u16::from(has_room);
            has_room
        };
        devices.iter().filter(is_admitted).collect()
    }
}

/// Higher is more worth keeping. A device that crashes in a loop thus loses only starts in which it reported nothing.
fn worth(track: &Track) -> (bool, u32) {
    (track.snapshot.events() > 0 || !track.criticals.is_empty(), track.rank)
}

impl Node {
    /// Whether it is just the next start, with room to spare, so that the earlier ones can stay on disk.
    fn follows_long_past(&self, id: TrackId, track: &Track) -> bool {
        self.replica.long_past(id.device).is_some_and(|folded| {
            let held = self.replica.tracks_in_order(id.device);
            let is_unsaved = || matches!(self.saver.get::<(TrackId, Track)>(&Row::Track(id).key()), Ok(None));
            folded + held.len() < STARTS_MAX
                && held.last().is_some_and(|(_, latest)| track.rank > latest.rank)
                && (id == self.own_track() || is_unsaved())
        })
    }

    /// Brings a start into memory if it is on disk, and says whether it may be held. Of a device with too many, every
    /// node keeps the latest and those worth most. `news` is `None` for an event that comes ahead of its track.
    pub(crate) fn admit_start(&mut self, id: TrackId, news: Option<&Track>) -> bool {
        if self.replica.tracks().contains_key(&id) || news.is_some_and(|track| self.follows_long_past(id, track)) {
            return true;
        }
        self.unfold_tracks(id.device);
        let (saved, held): (Vec<_>, Vec<_>) =
            self.replica.tracks_in_order(id.device).into_iter().partition(|&(other, _)| other == id);
        let is_saved = !saved.is_empty();
        let Some(((_, latest), earlier)) = held.split_last().filter(|_| held.len() >= STARTS_MAX) else { return true };
        let &(least_id, least) = earlier.iter().min_by_key(|(_, track)| worth(track)).expect("there are many");
        let is_worth_it = news.is_none_or(|track| track.rank > latest.rank || worth(track) > worth(least));
        let has_room = is_worth_it && !self.peers.is_pending(Key::Track(least_id));
        self.counters.starts_dropped += 1;
        if has_room {
            self.replica.drop_track(least_id);
            self.saver.mark(self.now, Row::Track(least_id));
        }
        has_room || is_saved
    }
}
