//! Reads devices' tracks back at a start: the few that have their newest values, and what stands for the rest.

use echelon_crdt::{IdSet, Time};
use echelon_incident::NodeId;

use crate::disk::{AllTracks, Attic, PastRow, Table, TrackRow, sound};
use crate::replica::Replica;
use crate::telemetry::{AllPeaks, Peaks};
use crate::{Disk, DiskError};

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
