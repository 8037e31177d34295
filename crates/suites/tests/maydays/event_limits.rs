//! One device's open maydays and critical events have limits. An honest one is told at once, and a captured one is held to them.

use echelon_api::{ErrorCode, EventClass};
use echelon_crdt::{Clearing, EventId, Note, Sample, TrackId};
use echelon_node::wire::{Item, encode_samples};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const SECOND_CREW: &str = "d1-s1-c2";
const OWN_OPEN_MAX: u64 = 4_000;
const OPEN_MAX: u64 = 8_000;
const OWN_RECORDS_MAX: u64 = 50_000;
const OWN_CLEARED_MAX: usize = 10_000;
const CLEARED_MAX: usize = 20_000;
const RECORDS_MAX: u32 = 100_000;

fn flood(cluster: &mut Cluster, captured: &mut Captured, crew: &str, items: impl Iterator<Item = Item>) {
    captured.link(cluster, crew);
    items.collect::<Vec<_>>().chunks(50).for_each(|chunk| captured.say(cluster, crew, chunk));
}

/// It has no seal.
pub fn mayday_item(cluster: &Cluster) -> impl Fn(EventId) -> Item + use<> {
    let note = Some(Box::new(Note { kind: Some("mayday".to_owned()), text: None, ..Default::default() }));
    let sample = encode_samples(&cluster.incident().settings.catalogue, 0, &[&Sample { note, ..Sample::default() }]);
    move |id| Item::Mayday {
        id,
        sample: sample.clone(),
        whereabouts: None,
        witness: None,
        background: Default::default(),
        moved: None,
        wants_confirmation: false,
    }
}

fn disk_bytes(cluster: &Cluster, node: &str) -> usize {
    cluster.disk(node).values().map(Vec::len).sum()
}

/// Nodes that have kept different records must not go on offering them to each other.
#[track_caller]
fn assert_comparisons_agree(cluster: &mut Cluster, units: &[&str]) {
    let sent = |cluster: &mut Cluster| units.iter().map(|unit| cluster.at(unit).counter("resync_records")).sum::<u64>();
    let agree = (0..30).any(|_| {
        let before = sent(cluster);
        cluster.run_for(5 * MINUTE);
        sent(cluster) == before
    });
    assert!(agree);
}

#[test]
fn a_radio_refuses_a_mayday_only_while_thousands_are_open_and_all_of_those_are_listed() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let ids = Vec::from_iter((0..OWN_OPEN_MAX).map(|_| cluster.at(DEVICE).emit(critical("mayday", "trapped"))));
    for disk in [StartDisk::Kept, StartDisk::Empty] {
        assert!(cluster.run_until(30 * MINUTE, |cluster| cluster.at("ic").counter("held_maydays") == OWN_OPEN_MAX));
        cluster.restart(DEVICE, disk);
        assert!(cluster.run_until(30 * MINUTE, |cluster| cluster.at(DEVICE).counter("held_maydays") == OWN_OPEN_MAX));
        let refusal = cluster.call(DEVICE, emit(critical("mayday", "one more"))).unwrap_err();
        assert!(refusal.code == ErrorCode::Forbidden && refusal.message.contains("4000 maydays open"), "{refusal}");
    }
    cluster.at(DEVICE).emit_critical("other events still go");
    clear(&mut cluster, DEVICE, &ids[0]);
    let last = cluster.at(DEVICE).emit(critical("mayday", "one more"));
    cluster.expect("ic lists it", |cluster| {
        let list = list(cluster, "ic");
        !list.stale && list.total == OWN_OPEN_MAX && list.maydays[0].id == last
    });
}

#[test]
#[ignore = "slow"]
fn a_captured_device_s_open_maydays_stop_at_a_limit_whichever_crews_it_gives_them_to() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let units = [CREW, SECOND_CREW, STRIKE, "d1", "ic"];
    let (mut mate, mayday) = (Captured::take(&mut cluster, MATE), mayday_item(&cluster));
    let track = track_of(mate.id());
    [STRIKE, CREW, SECOND_CREW, DEVICE, "d1-s1-c2-u1", "d1-s1-c2-u2"].into_iter().for_each(|node| cluster.kill(node));
    for (crew, first) in [(CREW, 10_001), (SECOND_CREW, 1)] {
        cluster.start(crew, StartDisk::Kept);
        flood(&mut cluster, &mut mate, crew, (first..first + 9_000).map(|number| mayday(track.event(number))));
        assert_eq!(cluster.at(crew).counter("held_maydays"), OPEN_MAX, "{crew}");
        cluster.kill(crew);
    }
    [STRIKE, CREW, SECOND_CREW, DEVICE].into_iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    assert_comparisons_agree(&mut cluster, &units);
    let honest = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.expect("ic lists it", |cluster| list(cluster, "ic").maydays[0].id == honest);
    cluster.run_for(10 * SECOND);
    for node in units.into_iter().chain([DEVICE]) {
        assert_eq!(cluster.at(node).counter("held_maydays"), OPEN_MAX + 1, "{node}");
    }
    assert!(list(&mut cluster, "ic").stale, "the list lacks some");
    revoke(&mut cluster, MATE);
    assert!(!list(&mut cluster, "ic").stale);
}

#[test]
fn a_radio_past_its_critical_events_refuses_them_and_still_calls_a_mayday() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(DEVICE);
    // Its two starts count too.
    (2..OWN_RECORDS_MAX).for_each(|_| _ = cluster.at(DEVICE).emit(event(EventClass::Critical, None)));
    cluster.restart(DEVICE, StartDisk::Kept);
    let refusal = cluster.call(DEVICE, emit(event(EventClass::Critical, None))).unwrap_err();
    assert!(refusal.code == ErrorCode::Forbidden && refusal.message.contains("--replace"), "{refusal}");
    cluster.heal();
    cluster.at(DEVICE).emit(fix(1.0));
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &["ic"], &[&mayday]);
    clear(&mut cluster, DEVICE, &mayday);
    expect_open(&mut cluster, &["ic"], &[]);
    cluster.run_for(HOUR);
    assert_eq!(cluster.at("ic").criticals().len() as u64, OWN_RECORDS_MAX, "all that it confirmed has arrived");
}

#[test]
#[ignore = "slow"]
fn a_radio_past_its_clearings_leaves_them_to_a_unit() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for _ in 0..OWN_CLEARED_MAX {
        let mayday = cluster.at(DEVICE).emit(critical("mayday", ""));
        clear(&mut cluster, DEVICE, &mayday);
        cluster.run_for(SECOND / 4);
    }
    let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    assert_eq!(cluster.at(DEVICE).refusal(clearing(&mayday)), ErrorCode::Forbidden);
    expect_open(&mut cluster, &["ic"], &[&mayday]);
    clear(&mut cluster, "ic", &mayday);
    expect_open(&mut cluster, &[DEVICE], &[]);
}

#[test]
#[ignore = "slow"]
fn a_captured_device_s_events_starts_and_clearings_stop_filling_the_disks_above_it() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let units = [CREW, SECOND_CREW, STRIKE, "d1", "ic"];
    let mut mate = Captured::take(&mut cluster, MATE);
    let (track, sample) = (track_of(mate.id()), sample_bytes(&cluster, ""));
    let event = |EventId { track, number }| Item::Critical { track, number, sample: sample.clone() };
    let clearing = |number| Item::Clearing { id: track.event(number), clearing: Clearing::Own(None) };
    // Together the two crews get more than any node keeps.
    for (crew, numbers) in [(SECOND_CREW, 200_000..201_000), (CREW, 1..RECORDS_MAX + 1_000)] {
        flood(&mut cluster, &mut mate, crew, numbers.clone().map(|number| event(track.event(number))));
        flood(&mut cluster, &mut mate, crew, numbers.take(CLEARED_MAX + 1_000).map(clearing));
    }
    assert_comparisons_agree(&mut cluster, &units);

    let before = [CREW, "ic"].map(|node| disk_bytes(&cluster, node));
    let start = |number: u32| TrackId { incarnation: number.to_be_bytes(), ..track };
    let more = (300_000..301_000).flat_map(|n| [event(track.event(n)), event(start(n).event(1)), clearing(n)]);
    flood(&mut cluster, &mut mate, CREW, more);
    cluster.run_for(11 * MINUTE);
    for (node, before) in [CREW, "ic"].into_iter().zip(before) {
        assert!(disk_bytes(&cluster, node) < before + 500, "{node}");
    }
    cluster.expect_service(DEVICE);
}
