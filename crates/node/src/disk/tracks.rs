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
        let (steps, spans) = self.peaks.clone();
        Encode::<Stored>::encode(&(&self.record, Tail(steps), Tail(spans)), out);
    }
}

impl Decode<Stored> for TrackRow {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let record = Decode::<Stored>::decode(bytes)?;
        // Without them a range only looks worse than it was.
        let peaks = Decode::<Stored>::decode(bytes).map(|(steps, Tail(spans))| (steps, spans));
        Ok(Self { record, peaks: peaks.unwrap_or_default() })
    }
}

pub fn put_track(id: TrackId, track: &Track, peaks: &Peaks) -> Write {
    let key = Row::Track(id).key();
    if peaks.add_to(track) { put(key, &(id, track, peaks.to_saved())) } else { put(key, &(id, track)) }
}
