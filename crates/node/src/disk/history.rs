//! The entries of telemetry history: whole events, and ranges of them.

use echelon_crdt::{Sample, Snapshot, Track, TrackId, Values};
use echelon_incident::layout::{Decode, Encode, Error, Result};

use super::layouts::Stored;

/// An entry of telemetry history.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Logged {
    pub track: TrackId,
    pub last: u32,
    /// For a coarsened range: its first number, and its worst readings, signed so that higher is worse.
    pub folded: Option<(u32, Values)>,
    /// Whether those are known to be the values of its own events, and not just bounds on them.
    pub is_exact: bool,
    pub sample: Sample,
}

impl Logged {
    pub fn whole(track: TrackId, number: u32, sample: Sample) -> Self {
        Self { track, last: number, folded: None, is_exact: false, sample }
    }

    /// Whether its worst readings may be those of earlier events.
    pub fn is_bound(&self) -> bool {
        !self.is_exact && self.folded.as_ref().is_some_and(|(first, worst)| *first > 1 && !worst.is_empty())
    }

    /// The telemetry between two states of a track.
    pub fn coarse(id: TrackId, before: &Snapshot, track: &Track) -> Self {
        let snapshot = &track.snapshot;
        // The entry has one age, which must be true of its last event and of its position. If the newest event may be
        // a critical one, all that we know of the telemetry is that it came after `before`.
        let at = if snapshot.criticals == before.criticals { snapshot.at } else { before.at };
        let at = snapshot.fix.map_or(at, |fix| fix.at.min(at));
        let sample =
            Sample { at, point: snapshot.fix.map(|fix| fix.point), readings: snapshot.readings.clone(), note: None };
        Self {
            track: id,
            last: snapshot.telemetry,
            folded: Some((before.telemetry + 1, track.worst.clone())),
            is_exact: false,
            sample,
        }
    }

    /// One range for all that a track has saved, to stand in for history that is gone.
    pub fn all_of(id: TrackId, track: &Track) -> Option<Self> {
        (track.snapshot.telemetry > 0).then(|| Self::coarse(id, &Snapshot::default(), track))
    }
}

/// What follows the track and the last number. Records 3 have only the first two.
const WHOLE: u8 = 0;
const RANGE: u8 = 1;
const EXACT_RANGE: u8 = 2;

impl Encode<Stored> for Logged {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { track, last, folded, is_exact, sample } = self;
        match folded {
            None => Encode::<Stored>::encode(&(track, last, WHOLE, sample), out),
            Some(range) => {
                Encode::<Stored>::encode(
                    &(track, last, if *is_exact { EXACT_RANGE } else { RANGE }, range, sample),
                    out,
                );
            }
        }
    }
}

impl Decode<Stored> for Logged {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (track, last, form) = Decode::<Stored>::decode(bytes)?;
        let folded = match form {
            WHOLE => None,
            RANGE | EXACT_RANGE => Some(Decode::<Stored>::decode(bytes)?),
            _ => return Err(Error::DeserializeBadEnum),
        };
        Ok(Self { track, last, folded, is_exact: form == EXACT_RANGE, sample: Decode::<Stored>::decode(bytes)? })
    }
}
