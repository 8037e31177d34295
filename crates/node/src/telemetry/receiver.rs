//! The receiving end of a link's readings.

use std::ops::Range;

use echelon_crdt::{IdSet, Join, Sample, Snapshot, Time, Track, TrackId, Values};
use echelon_incident::{Incident, NodeId};
use rustc_hash::FxHashMap;

use super::codec::{Base, Coder, Head, NO_SAMPLES, Step};
use super::peaks::Peaks;
use super::summaries::SummaryBase;
use super::{ENTRIES_MAX, badness};
use crate::coding::{Malformed, Reader};
use crate::replica::Published;

/// A delta of one track. `samples` are whole events, the last of them the snapshot's newest.
pub struct Update {
    pub id: TrackId,
    pub track: Track,
    pub samples: Vec<Sample>,
}

#[derive(Default)]
pub struct Received {
    pub updates: Vec<Update>,
    /// For the tracks that are new on this link.
    pub peaks: Vec<(TrackId, Peaks)>,
    /// For those tracks too, whether their values are unnamed.
    pub namings: Vec<(TrackId, bool)>,
    /// The leaps whose worst readings are those of their own events, with the counts before and after.
    pub exact_leaps: Vec<(TrackId, Range<u32>)>,
    pub summaries: Vec<(NodeId, Published)>,
    /// Whether a later frame came first, so that this one could not be read to its end and checked. It then has nothing else.
    pub is_overtaken: bool,
}

/// The sender codes against the last state that it knows us to have. That is `base` until it flips its parity, to
/// say that it has heard our acknowledgment of `latest`.
struct Known<T> {
    /// The last frame that carried it. An earlier one can no longer be decoded.
    frame: u64,
    parity: bool,
    base: Option<T>,
    latest: Option<T>,
}

impl<T> Default for Known<T> {
    fn default() -> Self {
        Self { frame: 0, parity: false, base: None, latest: None }
    }
}

impl<T> Known<T> {
    /// Settles which base an entry is coded against. `None` if its frame has been overtaken.
    fn admit(&mut self, frame: u64, parity: bool) -> Option<&mut Self> {
        self.frame = Some(frame).filter(|&frame| frame >= self.frame)?;
        if parity != self.parity {
            (self.parity, self.base) = (parity, self.latest.take());
        }
        Some(self)
    }
}

#[derive(Default)]
pub struct Receiver {
    devices: FxHashMap<NodeId, Box<Known<Base>>>,
    units: FxHashMap<NodeId, Known<SummaryBase>>,
}

impl Receiver {
    /// The last state of any of a device's tracks that the peer has sent.
    pub(super) fn last_of(&self, device: NodeId) -> Option<&Base> {
        let known = self.devices.get(&device)?;
        known.latest.as_ref().or(known.base.as_ref())
    }

    /// The sender dropped its bases of these devices before it made this frame. A device may have come back since.
    pub fn forget(&mut self, devices: &IdSet, frame: u64) {
        self.devices.retain(|device, known| !devices.contains(device.0) || known.frame >= frame);
        self.devices.shrink_to_fit();
    }

    /// `only` is the sender, if it is a device. For an item in pieces, `frame` is any that carried one: the sender had given
    /// up on each earlier entry before it cut them, and sends no later one until all have crossed.
    pub fn decode(
        &mut self,
        incident: &Incident,
        built_at: Time,
        frame: u64,
        bytes: &[u8],
        only: Option<NodeId>,
    ) -> Result<Received, Malformed> {
        let (tree, catalogue) = (&incident.tree, &incident.settings.catalogue);
        let mut coder = Coder::for_entries(Reader::new(bytes)?, catalogue, built_at)?;
        let mut received = Received::default();
        while let Some(Head { device, parity, step }) = coder.head(None)? {
            let is_spoken_for = tree.has(device) && only.is_none_or(|sender| sender == device);
            if !is_spoken_for || received.updates.len() + received.summaries.len() == ENTRIES_MAX {
                return Err(Malformed);
            }
            if tree.is_unit(device) {
                let Some(known) = self.units.entry(device).or_default().admit(frame, parity) else {
                    return Ok(Received { is_overtaken: true, ..Received::default() });
                };
                let mut state = if step == Step::Start {
                    SummaryBase::new(catalogue)
                } else {
                    known.base.clone().ok_or(Malformed)?
                };
                state.code(&mut coder, None)?;
                received.summaries.push((device, known.latest.insert(state).summary.clone()));
                continue;
            }
            let Some(known) = self.devices.entry(device).or_default().admit(frame, parity) else {
                return Ok(Received { is_overtaken: true, ..Received::default() });
            };
            let (mut samples, mut worst) = (Vec::new(), Values::default());
            let mut state =
                if step == Step::Start { coder.start([0; 4])? } else { known.base.clone().ok_or(Malformed)? };
            let from = state.snapshot.telemetry;
            if step == Step::Run {
                samples = coder.run(&mut state, NO_SAMPLES)?;
                samples.iter().for_each(|sample| _ = worst.join(&badness(catalogue, &sample.readings)));
            } else {
                worst = coder.leap(&mut state, 0, &Snapshot::default(), &worst)?;
            }
            let id = TrackId { device, incarnation: state.incarnation };
            if step == Step::Start && coder.has_peaks(false)? {
                received.peaks.push((id, Peaks::default().code(&mut coder.channel, state.snapshot.telemetry, &worst)?));
            }
            if step == Step::Start {
                received.namings.push((id, coder.is_unnamed(false)?));
            }
            if step == Step::Leap && !worst.is_empty() && coder.is_exact(false)? {
                received.exact_leaps.push((id, from..state.snapshot.telemetry));
            }
            let track = Track { rank: state.rank, snapshot: state.snapshot.clone(), worst, ..Track::default() };
            received.updates.push(Update { id, track, samples });
            known.latest = Some(state);
        }
        Ok(received)
    }
}
