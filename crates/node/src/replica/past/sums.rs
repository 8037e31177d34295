//! What stands for a device's tracks while they are not read: on the disk, and in comparisons.

use echelon_crdt::{IdSet, Snapshot, Track, TrackId, fingerprint};

use super::{Past, Ranks, hashes};
use crate::replica::resting::TrackHashes;

/// A [`Past`] whose every value has been replaced, so that it needs none.
pub struct Sum {
    pub events: u64,
    pub digests: (u64, u64),
    pub starts: u32,
    pub criticals: u32,
    pub ranks: (IdSet, Vec<u32>),
}

impl Sum {
    pub fn is_sound(&self) -> bool {
        self.events >> u32::BITS <= 2 * u64::from(self.starts) && self.starts < 1 << 20
    }
}

impl From<Past> for Sum {
    fn from(Past { events, digests, starts, ranks, criticals, .. }: Past) -> Self {
        let (starts, criticals) = (starts as u32, criticals as u32);
        Self { events, digests: digests.into(), starts, criticals, ranks: (ranks.taken, ranks.shared) }
    }
}

impl From<Sum> for Past {
    fn from(Sum { events, digests, starts, criticals, ranks: (taken, shared) }: Sum) -> Self {
        let (starts, criticals, ranks) = (starts as usize, criticals.into(), Ranks { taken, shared });
        Self { events, digests: digests.into(), starts, criticals, ranks, ..Self::default() }
    }
}

/// That of a device's latest track in a comparison. It leaves out the state of one that the link `is_carrying` anyway.
pub fn hash_of_latest(id: TrackId, track: &Track, is_carrying: bool) -> u64 {
    let Snapshot { telemetry, criticals, fix, guess, .. } = &track.snapshot;
    let state = (!is_carrying).then(|| (telemetry, criticals, fix.map(|fix| fix.point), guess));
    fingerprint(&(id, track.rank, state))
}

/// Takes all of a device's tracks, in any order.
#[derive(Default)]
pub struct Hashing {
    earlier: Past,
    latest: Option<(TrackId, Track)>,
}

impl Hashing {
    pub fn add(&mut self, id: TrackId, track: Track) {
        let is_later = self.latest.as_ref().is_none_or(|(last, held)| (held.rank, *last) < (track.rank, id));
        let earlier = if is_later { self.latest.replace((id, track)) } else { Some((id, track)) };
        earlier.into_iter().for_each(|(id, track)| self.earlier.fold(id, &track));
    }

    pub fn finish(self) -> Option<TrackHashes> {
        let (id, track) = self.latest?;
        let of_latest = [hash_of_latest(id, &track, false), hashes(id, &track)[1]];
        let hashes = [0, 1].map(|part| [self.earlier.digests[part], of_latest[part]].map(u64::to_le_bytes));
        Some(TrackHashes {
            hashes,
            latest: (id.incarnation, track.rank, track.snapshot.telemetry, track.snapshot.criticals),
        })
    }
}
