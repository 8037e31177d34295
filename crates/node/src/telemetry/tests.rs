//! The two ends of the codec must stay in step whatever is reported, as a reader that strays reads nonsense.

use std::sync::Arc;

use echelon_crdt::{Fix, Note, Point, SECOND, Sample, Snapshot, Stat, Time, Totals, Track, TrackId, Values};
use echelon_incident::{Authority, Catalogue, Incident, NodeId, Settings, Tier, Tree};
use proptest::prelude::*;

use super::codec::{Base, Coder, Head, NO_SAMPLES, Step};
use super::summaries::SummaryBase;
use super::{ENTRIES_MAX, Recent, Sender, badness, decode_samples, encode_samples};
use crate::coding::{Coded, Reader, Writer};
use crate::replica::{Published, Replica};

const NOW: Time = 1_000 * SECOND;

fn number() -> impl Strategy<Value = i32> {
    prop_oneof![-20..20, (-3..3).prop_map(|grains| grains * Point::GRID), any::<i32>(), Just(i32::MIN), Just(i32::MAX)]
}

fn sample() -> impl Strategy<Value = Sample> {
    let words = || proptest::option::of(prop_oneof!["[a-z ]{0,30}", ".{0,8}"]);
    let stamp = any::<(Option<[u8; 6]>, Option<[u8; 8]>, Option<[u8; 8]>)>()
        .prop_map(|(token, seal, proof)| echelon_crdt::Stamp { token, seal, proof });
    let note =
        proptest::option::of((words(), words(), stamp, any::<Option<[u8; 4]>>()).prop_map(
            |(kind, text, stamp, source)| Box::new(Note { kind, text, stamp, source: stamp.seal.and(source) }),
        ));
    let point = proptest::option::of((number(), number()).prop_map(|(lat, lon)| Point { lat, lon }));
    let readings = proptest::collection::vec((0..7u8, number()), 0..4).prop_map(Values::from_iter);
    let at = proptest::option::of(prop_oneof![NOW - 20 * SECOND..NOW, 0..NOW]);
    (at, point, readings, note).prop_map(|(at, point, readings, note)| Sample { at, point, readings, note })
}

/// Never later than it was, and within half a second of it.
fn is_dated_truly(read: Option<Time>, written: Option<Time>) -> bool {
    read.zip(written).map_or(read == written, |(read, written)| (0..SECOND / 2).contains(&(written - read)))
}

fn undated(mut snapshot: Snapshot) -> Snapshot {
    snapshot.forget_times();
    snapshot
}

fn summary() -> impl Strategy<Value = Published> {
    let sum = || prop_oneof![number().prop_map(i64::from), any::<i64>()];
    let stat = (number(), sum(), number(), number());
    let stat = stat.prop_map(|(count, sum, min, max)| Stat { count: count as u32, sum, min, max });
    let lists = (proptest::collection::vec(sum(), 4), proptest::collection::vec(stat, 7));
    (lists, any::<[u32; 3]>(), any::<[u64; 3]>(), any::<bool>()).prop_map(|(lists, words, longs, is_settled)| {
        let ((capabilities, readings), [devices, present, members], [events, roster_digest, commands_digest]) =
            (lists, words, longs);
        let totals = Totals { devices, present, events, capabilities, readings, roster_digest, commands_digest };
        Published { at: Some(NOW - SECOND), oldest: None, totals, members, is_settled }
    })
}

/// The reader has missed the first of two items. Returns whether it takes the second.
fn takes_item_after_a_missed_one<T>(
    new: impl Fn() -> T,
    write: impl Fn(&mut Coder<Writer>, &mut T, u32),
    read: impl Fn(&mut Coder<Reader>, &mut T) -> Coded<()>,
) -> bool {
    let (catalogue, mut ours) = (Catalogue::default(), new());
    let [_missed, bytes] = [0, 1].map(|item| {
        let mut writer = Coder::for_entries(Writer::default(), &catalogue, NOW).unwrap();
        write(&mut writer, &mut ours, item);
        writer.head(None).unwrap();
        writer.channel.into_bytes()
    });
    let mut reader = Coder::for_entries(Reader::new(&bytes).unwrap(), &catalogue, NOW).unwrap();
    read(&mut reader, &mut new()).is_ok() && matches!(reader.head(None), Ok(None))
}

/// Bug 2341. One in 256 passes by chance.
#[test]
fn an_item_that_is_coded_against_another_base_is_refused() {
    let takes_summary = |&first: &u32| {
        let write = |writer: &mut Coder<Writer>, base: &mut SummaryBase, item: u32| {
            let mut summary = base.summary.clone();
            summary.totals.events = (first + item).into();
            base.code(writer, Some(&summary)).unwrap();
        };
        let new = || SummaryBase::new(&Catalogue::default());
        takes_item_after_a_missed_one(new, write, |reader, base| base.code(reader, None))
    };
    let takes_events = |&first: &u32| {
        let write = |writer: &mut Coder<Writer>, base: &mut Base, item| {
            let count = if item == 0 { first } else { 1 };
            (0..count).for_each(|_| _ = writer.run(base, &[Sample::default()]).unwrap());
        };
        takes_item_after_a_missed_one(Base::default, write, |reader, base| reader.run(base, NO_SAMPLES).map(drop))
    };
    let taken = [(1..=1_000).filter(takes_summary).count(), (1..=1_000).filter(takes_events).count()];
    assert!(taken.iter().all(|&count| count <= 12), "{taken:?} of 1,000 were taken");
}

/// Bug 6400. The end of a long item took a byte more than there was room for, and its division panicked.
#[test]
fn a_crowd_s_readings_fit_whatever_room_they_are_given() {
    let tree = Tree::from_shape("1x1x4x40".parse().unwrap());
    let incident = Arc::new(Incident::new(tree, Settings::default(), &Authority::from_seed([1; 32])).unwrap());
    let mut replica = Replica::new(incident.clone(), incident.tree.find("d1").unwrap(), 0);
    let first = incident.tree.find("d1-s1-c1-u1").unwrap();
    let tracks = Vec::from_iter((0..160).map(|place| TrackId { device: NodeId(first.0 + place), incarnation: [1; 4] }));
    tracks.iter().for_each(|&id| _ = replica.join_track(id, &Track::default()));

    let (recent, mut most_entries) = (Recent::new(Tier::Division), 0);
    for room in 32..1_000 {
        let mut sender = Sender::default();
        tracks.iter().for_each(|&id| sender.mark(NOW, id));
        let (bytes, devices) = sender.encode(&replica, &recent, |_| false, NOW, room, false).unwrap();
        assert!(bytes.len() <= room, "{} entries take {} bytes of {room}", devices.len(), bytes.len());
        most_entries = most_entries.max(devices.len());
    }
    assert_eq!(most_entries, ENTRIES_MAX);
}

proptest! {
    #[test]
    fn an_item_ends_within_any_room_that_it_is_said_to(
        entries in proptest::collection::vec((1..200u32, sample()), 1..=ENTRIES_MAX),
    ) {
        let catalogue = Catalogue::default();
        let (mut writer, mut device) = (Coder::for_entries(Writer::default(), &catalogue, NOW).unwrap(), 0);
        for (gap, sample) in entries {
            device += gap;
            writer.head(Some(Head { device: NodeId(device), parity: false, step: Step::Run })).unwrap();
            writer.run(&mut Base::default(), &[sample]).unwrap();
            let mut ended = writer.clone();
            ended.head(None).unwrap();
            let bytes = ended.channel.into_bytes().len();
            prop_assert!((bytes.saturating_sub(8)..bytes).all(|room| !writer.can_end_within(room)));
            prop_assert!(writer.can_end_within(bytes + 2 * Writer::WORD_BYTES));
        }
    }

    #[test]
    fn summaries_cross_exactly(summaries in proptest::collection::vec(summary(), 1..5)) {
        let catalogue = Catalogue::default();
        let [mut ours, mut theirs] = [(); 2].map(|()| SummaryBase::new(&catalogue));
        for summary in summaries.iter().flat_map(|summary| [summary, summary]) {
            let mut writer = Coder::for_entries(Writer::default(), &catalogue, NOW).unwrap();
            ours.code(&mut writer, Some(summary)).unwrap();
            let bytes = writer.channel.into_bytes();
            theirs.code(&mut Coder::for_entries(Reader::new(&bytes).unwrap(), &catalogue, NOW).unwrap(), None).unwrap();
            prop_assert_eq!(&theirs.summary, summary);
        }
    }

    #[test]
    fn events_cross_whole(samples in proptest::collection::vec(sample(), 1..8)) {
        let catalogue = Catalogue::default();
        let read = decode_samples(&catalogue, NOW, &encode_samples(&catalogue, NOW, &samples)).unwrap();
        prop_assert_eq!(read.len(), samples.len());
        for (read, written) in read.into_iter().zip(samples) {
            prop_assert!(is_dated_truly(read.at, written.at));
            prop_assert_eq!(Sample { at: written.at, ..read }, written);
        }
    }

    #[test]
    fn any_mix_of_runs_and_leaps_keeps_both_ends_alike(
        steps in proptest::collection::vec((any::<bool>(), proptest::collection::vec(sample(), 1..4)), 1..20),
        skew in -100 * SECOND..100 * SECOND,
    ) {
        let catalogue = Catalogue::default();
        let (mut ours, mut theirs, mut truth) = (Base::default(), Base::default(), Snapshot::default());
        for (is_run, samples) in steps {
            let mut worst = Values::default();
            for sample in &samples {
                truth.observe(sample);
                truth.telemetry += 1;
                worst.overlay(&badness(&catalogue, &sample.readings));
            }
            let mut writer = Coder::for_entries(Writer::default(), &catalogue, NOW).unwrap();
            if is_run {
                writer.run(&mut ours, &samples).unwrap();
            } else {
                writer.leap(&mut ours, 1, &truth, &worst).unwrap();
            }
            let bytes = writer.channel.into_bytes();
            let mut reader = Coder::for_entries(Reader::new(&bytes).unwrap(), &catalogue, NOW + skew).unwrap();
            if is_run {
                reader.run(&mut theirs, NO_SAMPLES).unwrap();
            } else {
                let read = reader.leap(&mut theirs, 0, &Snapshot::default(), &Values::default()).unwrap();
                prop_assert_eq!(read, worst);
                let fix_time = |fix: Option<Fix>| fix.and_then(|fix| fix.at);
                prop_assert!(is_dated_truly(fix_time(theirs.snapshot.fix).map(|at| at - skew), fix_time(truth.fix)));
            }
            prop_assert!(is_dated_truly(theirs.snapshot.at.map(|at| at - skew), truth.at));
            prop_assert_eq!(undated(theirs.snapshot.clone()), undated(truth.clone()));
        }
    }

    #[test]
    fn noise_is_refused_or_read_as_sound_events(bytes in proptest::collection::vec(any::<u8>(), 0..64)) {
        let catalogue = Catalogue::default();
        for sample in decode_samples(&catalogue, NOW, &bytes).unwrap_or_default() {
            prop_assert!(sample.at <= Some(NOW) && sample.readings.fits(catalogue.readings.len()));
        }
    }
}
