//! The receiving end of a link's readings.

use echelon_crdt::{Join, Sample, Snapshot, Time, Track, TrackId, Values};
use echelon_incident::{Incident, NodeId};
use rustc_hash::FxHashMap;

use super::codec::{Base, Coder, Head, NO_SAMPLES, Step};
use super::entropy::Reader;
use super::{ENTRIES_MAX, Malformed, badness};

/// A delta of one track. `samples` are whole events, the last of them the snapshot's newest.
pub struct Update {
    pub id: TrackId,
    pub track: Track,
    pub samples: Vec<Sample>,
}

/// The sender codes against the last state that it knows us to have. That is `base` until it flips its parity, to
/// say that it has heard our acknowledgment of `latest`.
#[derive(Default)]
struct Known {
    /// The last frame that carried this device. An earlier one can no longer be decoded.
    frame: u64,
    parity: bool,
    base: Option<Base>,
    latest: Option<Base>,
}

#[derive(Default)]
pub struct Receiver {
    known: FxHashMap<NodeId, Box<Known>>,
}

impl Receiver {
    /// `only` is the sender, if it is a device. Also returns whether the frame was overtaken, and so not read to its end.
    pub fn decode(
        &mut self,
        incident: &Incident,
        built_at: Time,
        frame: Option<u64>,
        bytes: &[u8],
        only: Option<NodeId>,
    ) -> Result<(Vec<Update>, bool), Malformed> {
        let catalogue = &incident.settings.catalogue;
        let mut coder = Coder::for_entries(Reader::new(bytes)?, catalogue, built_at)?;
        let mut updates = Vec::new();
        while let Some(Head { device, parity, step }) = coder.head(None)? {
            if updates.len() == ENTRIES_MAX {
                return Err(Malformed);
            }
            if !incident.tree.is_device(device) || only.is_some_and(|sender| sender != device) {
                return Err(Malformed);
            }
            let known = self.known.entry(device).or_default();
            if frame.is_some_and(|frame| frame < known.frame) {
                return Ok((updates, true));
            }
            known.frame = frame.unwrap_or(known.frame);
            if parity != known.parity {
                (known.parity, known.base) = (!known.parity, known.latest.take());
            }
            let (mut samples, mut worst) = (Vec::new(), Values::default());
            let mut state =
                if step == Step::Start { coder.start([0; 4])? } else { known.base.clone().ok_or(Malformed)? };
            if step == Step::Run {
                samples = coder.run(&mut state, NO_SAMPLES)?;
                samples.iter().for_each(|sample| _ = worst.join(&badness(catalogue, &sample.readings)));
            } else {
                worst = coder.leap(&mut state, 0, &Snapshot::default(), &worst)?;
            }
            let track = Track { rank: state.rank, snapshot: state.snapshot.clone(), worst, ..Track::default() };
            updates.push(Update { id: TrackId { device, incarnation: state.incarnation }, track, samples });
            known.latest = Some(state);
        }
        Ok((updates, false))
    }
}
