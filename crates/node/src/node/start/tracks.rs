//! Reads devices' tracks back at a start: the few that have their newest values, and what stands for the rest.

use echelon_crdt::{IdSet, Incarnation, Sample, Time};
use echelon_incident::{NodeId, Topology};

use crate::disk::{AllTracks, Attic, Logged, Meta, PastRow, Table, TrackRow, sound};
use crate::replica::Replica;
use crate::telemetry::{AllPeaks, Peaks, Recent};
use crate::{Disk, DiskError};

/// How many chunks of its history a device offers again, in case it was stopped before they had all gone.
const RESENT_CHUNKS: u64 = 1_500;

/// A device's own last events. One whose age is unknown was saved before the next that has one, so it is old if that is.
pub fn read_recent(disk: &dyn Disk, tree: &Topology, meta: &Meta, recent: &mut Recent) -> Result<(), DiskError> {
    let from = Table::History.nth(meta.ledger.counts.chunks.saturating_sub(RESENT_CHUNKS));
    let mut keep = |Logged { track, last, sample, .. }| {
        recent.insert(meta.clock, track, last, &Sample { at: None, ..sample });
    };
    let mut undated = Vec::new();
    Table::History.scan(disk, &from, |(_, entries): (Incarnation, Vec<Logged>), _| {
        for entry in entries.into_iter().filter(|entry| entry.folded.is_none() && sound::logged(tree, entry)) {
            match entry.sample.at {
                None => undated.push(entry),
                Some(at) if at > meta.clock - Recent::KEPT_FOR => keep(entry),
                Some(_) => undated.clear(),
            }
        }
        true
    })?;
    undated.into_iter().for_each(keep);
    Ok(())
}

/// Returns the resting radios that have tracks.
pub fn read_resting(disk: &dyn Disk, replica: &mut Replica) -> Result<IdSet, DiskError> {
    let (mut with_tracks, mut is_sound) = (IdSet::default(), true);
    disk.scan(&Table::Resting.key(&[]), &[Table::Resting as u8 + 1], &mut |_, block| {
        is_sound = replica.load_resting(block).map(|devices| with_tracks.insert_all(&devices)).is_some();
        is_sound
    })?;
    is_sound.then_some(with_tracks).ok_or_else(|| DiskError("a block of resting radios can't be read".to_owned()))
}

/// After the cards.
pub fn read_tracks(
    disk: &dyn Disk,
    replica: &mut Replica,
    resting: IdSet,
    clock: Time,
    all_peaks: &mut AllPeaks,
) -> Result<Attic, DiskError> {
    let (incident, mut attic) = (&replica.incident.clone(), Attic::default());
    let (mut awake, mut unsummed) = (IdSet::default(), IdSet::default());
    Table::Pasts.each(
        disk,
        |(device, sum): &PastRow| incident.tree.is_device(*device) && sum.iter().all(|sum| sum.is_sound()),
        |(device, sum)| {
            awake.insert(device.0);
            match sum {
                Some(sum) => replica.load_past(device, sum.into()),
                None => _ = unsummed.insert(device.0),
            }
        },
    )?;
    attic.is_used = !(awake.is_empty() && resting.is_empty());
    replica.put_to_sleep(&resting.minus(&awake));

    let (mut last_device, mut last_with_peaks, mut restarted) = (None, None, unsummed.clone());
    let mut load = |TrackRow { record: (id, mut track), peaks }| {
        match last_device.replace(id.device) {
            Some(last) if last == id.device => _ = restarted.insert(last.0),
            Some(last) => {
                replica.fold_past(last);
                last_with_peaks = None;
            }
            None => {}
        }
        // Only those of each device's last start that has any.
        if !peaks.0.is_empty() && Some(track.rank) >= last_with_peaks {
            last_with_peaks = Some(track.rank);
            all_peaks.recall(clock, id, Peaks::from_saved(peaks, &track));
        }
        track.snapshot.forget_times();
        replica.load_track(id, track);
    };
    let is_sound = |row: &TrackRow| sound::track(incident, &row.record);
    Table::Tracks.each(disk, is_sound, |row| _ = (!unsummed.contains(row.record.0.device.0)).then(|| load(row)))?;
    for device in unsummed.iter().map(NodeId) {
        Table::Tracks.scan(&AllTracks(disk), &Table::Tracks.key(&device.0.to_be_bytes()), |row: TrackRow, _| {
            (row.record.0.device == device && is_sound(&row)).then(|| load(row)).is_some()
        })?;
    }
    last_device.into_iter().for_each(|last| replica.fold_past(last));
    attic.restarted = restarted.iter().filter(|&device| replica.has_long_past(NodeId(device))).collect();
    Ok(attic)
}
