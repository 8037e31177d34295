//! Devices' earlier starts, which go to a link straight from the disk.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, TrackId};
use echelon_incident::NodeId;

use super::Key;
use crate::DiskError;
use crate::disk::Saver;
use crate::replica::FEW_STARTS;

/// Past this, gaps in what is owed are filled, which only sends some starts twice.
const RUNS_MAX: usize = 256;

/// The starts on disk that a link has yet to send: for each device, their tracks or with `true` their holdings.
#[derive(Default)]
pub struct OwedStarts(BTreeMap<(NodeId, bool), IdSet>);

/// Where a start lies among its device's on disk. A set can't hold the highest number, so two share each place.
fn place(id: TrackId) -> u32 {
    u32::from_be_bytes(id.incarnation) / 2
}

impl OwedStarts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a pass through all of them is under way.
    pub fn owes_all(&self, device: NodeId, is_holdings: bool) -> bool {
        self.0.get(&(device, is_holdings)).is_some_and(|places| places.contains(u32::MAX - 1))
    }

    /// Whether any start's track is owed, which has its tally.
    pub fn owes_tracks(&self) -> bool {
        self.0.keys().any(|&(_, is_holdings)| !is_holdings)
    }

    pub fn owe_all(&mut self, device: NodeId, is_holdings: bool) {
        self.0.insert((device, is_holdings), (0..u32::MAX).into());
    }

    pub fn owe(&mut self, id: TrackId) {
        let places = self.0.entry((id.device, false)).or_default();
        places.insert(place(id));
        places.fill_gaps_beyond(RUNS_MAX);
    }

    /// The keys of the next few, which may be none.
    pub fn take(&mut self, saver: &Saver) -> Result<Vec<Key>, DiskError> {
        let Some(mut entry) = self.0.first_entry() else { return Ok(Vec::new()) };
        let (device, is_holdings) = *entry.key();
        let run = entry.get().runs().next().expect("no set here is empty");
        let first = TrackId { device, incarnation: run.start.saturating_mul(2).to_be_bytes() };
        let (mut keys, mut end, mut last) = (Vec::new(), run.end, run.start);
        saver.scan_tracks(first, |id, track| {
            if id.device != device || place(id) >= run.end {
                return false;
            }
            if keys.len() >= FEW_STARTS && place(id) > last {
                end = place(id);
                return false;
            }
            last = place(id);
            match is_holdings {
                true => keys.extend((!track.criticals.is_empty()).then_some(Key::Holdings(id, false))),
                false => keys.push(Key::Start(id)),
            }
            true
        })?;
        entry.get_mut().remove_run(0..end);
        if entry.get().is_empty() {
            entry.remove();
        }
        Ok(keys)
    }
}
