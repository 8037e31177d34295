//! The receiving end of a link's readings.

use std::collections::BTreeMap;

use echelon_crdt::{Join, Sample, Time, Track, TrackId, Values};
use echelon_incident::{Incident, NodeId};

use super::bits::Reader;
use super::codec::{Base, Coder};
use super::{Malformed, badness};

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
    known: BTreeMap<NodeId, Known>,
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
        let (mut reader, mut coder) = (Reader::new(bytes), Coder::new(catalogue, built_at));
        let (mut updates, mut device) = (Vec::new(), NodeId(incident.tree.unit_count()));
        while reader.flag()? {
            device = NodeId(device.0.wrapping_add_signed(reader.signed(0)?));
            if !incident.tree.is_device(device) || only.is_some_and(|sender| sender != device) {
                return Err(Malformed);
            }
            let known = self.known.entry(device).or_default();
            if frame.is_some_and(|frame| frame < known.frame) {
                return Ok((updates, true));
            }
            known.frame = frame.unwrap_or(known.frame);
            if reader.flag()? != known.parity {
                (known.parity, known.base) = (!known.parity, known.latest.take());
            }
            let (mut samples, mut worst) = (Vec::new(), Values::default());
            let mut state;
            if reader.flag()? {
                state = known.base.clone().ok_or(Malformed)?;
                samples = coder.get_samples(&mut reader, &mut state.snapshot)?;
                samples.iter().for_each(|sample| _ = worst.join(&badness(catalogue, &sample.readings)));
            } else if reader.flag()? {
                (state, worst) = coder.get_leap(&mut reader, known.base.as_ref().ok_or(Malformed)?)?;
            } else {
                let start = Base { incarnation: (reader.fixed(32)? as u32).to_be_bytes(), ..Base::default() };
                (state, worst) = coder.get_leap(&mut reader, &start)?;
            }
            let track = Track { rank: state.rank, snapshot: state.snapshot.clone(), worst, ..Track::default() };
            updates.push(Update { id: TrackId { device, incarnation: state.incarnation }, track, samples });
            known.latest = Some(state);
        }
        Ok((updates, false))
    }
}
