//! A track's row: its id, the track, and when its worst readings came, if that says more than the track does.

use echelon_crdt::{Track, TrackId};
use echelon_incident::layout::{Decode, Encode, Result, Tail};

use super::layouts::Stored;
use super::{Row, put};
use crate::Write;
use crate::telemetry::{Peaks, SavedPeaks};

pub struct TrackRow {
    pub record: (TrackId, Track),
    pub peaks: SavedPeaks,
}

impl Encode<Stored> for TrackRow {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(&(&self.record, Tail(self.peaks.clone())), out);
    }
}

impl Decode<Stored> for TrackRow {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let record = Decode::<Stored>::decode(bytes)?;
        // Without them a range only looks worse than it was.
        Ok(Self { record, peaks: Decode::<Stored>::decode(bytes).unwrap_or_default() })
    }
}

pub fn put_track(id: TrackId, track: &Track, peaks: &Peaks) -> Write {
    let key = Row::Track(id).key();
    if *peaks == Peaks::of(track) { put(key, &(id, track)) } else { put(key, &(id, track, peaks.to_saved())) }
}
