//! Backlogs and refills cross a link once, and in full frames.

use echelon_api::{NewCommand, Request};
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};
use echelon_suites::*;

const UP: usize = 0;
const DOWN: usize = 1;

/// So that a count of bytes does not depend on the draw.
fn lossless(cluster: &mut Cluster, node: &str, delay_ms: f64) {
    cluster.change_uplink(node, LinkOverride { loss: Some(0.0), delay_ms: Some(delay_ms), ..LinkOverride::default() });
}

/// The air bytes up and down the node's links, from when `work` starts until `span` after it.
fn air_for(cluster: &mut Cluster, node: &str, span: Micros, work: impl FnOnce(&mut Cluster)) -> [u64; 2] {
    let before = cluster.air_bytes(node);
    work(cluster);
    cluster.run_for(span);
    [UP, DOWN].map(|way| cluster.air_bytes(node)[way] - before[way])
}

fn burst(cluster: &mut Cluster, kind: &str, count: u64, text_bytes: usize) -> Vec<String> {
    (0..count).map(|seed| cluster.at(DEVICE).emit(critical(kind, &garble(text_bytes, seed)))).collect()
}

#[test]
fn a_node_that_is_refilled_sends_none_of_it_back() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(STRIKE);
    lossless(&mut cluster, "d1", 20.0);
    (0..150).for_each(|seed| _ = cluster.at("ic").issue(NewCommand { text: garble(100, seed), ..notice("d1") }));
    cluster.run_for(MINUTE);
    let [up, down] = air_for(&mut cluster, "d1", MINUTE, |cluster| cluster.restart("d1", StartDisk::Empty));
    assert_eq!(cluster.at("d1").standing().len(), 150);
    assert!(up < down / 2, "{up} B went up, and {down} B down");
}

#[test]
fn a_device_that_moves_is_not_sent_its_own_events() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    burst(&mut cluster, "mayday", 100, 140);
    burst(&mut cluster, "sensor", 100, 140);
    cluster.run_for(2 * MINUTE);
    // The news of the move and the events reach its new crew from above, before it does.
    cluster.pause(DEVICE);
    let moved = cluster.at("ic").issue(reassignment(DEVICE, "d2-s1-c1"));
    cluster.resume(DEVICE);
    cluster.expect_delivery(DEVICE, &moved);
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.change_uplink(DEVICE, LinkOverride { loss: Some(0.6), ..LinkOverride::default() });
    let [_, down] = air_for(&mut cluster, DEVICE, MINUTE, |_| {});
    assert!(down < 25_000, "{down} B came down");
}

#[test]
fn a_flood_of_maydays_is_not_repeated_unasked() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    lossless(&mut cluster, DEVICE, 300.0);
    burst(&mut cluster, "mayday", 10, 100);
    cluster.run_for(10 * SECOND);
    let device = cluster.id(DEVICE);
    let sent = cluster.capture(|cluster| {
        for _ in 0..20 {
            burst(cluster, "mayday", 1, 100);
            cluster.run_for(SECOND);
        }
    });
    // How many bare acknowledgments go up depends on the draw.
    let lengths = sent.iter().filter(|sent| sent.from == device).map(|sent| sent.bytes.len());
    let up = Vec::from_iter(lengths.filter(|&bytes| bytes > 16));
    let maydays = up.iter().filter(|&&bytes| bytes > 100).count();
    assert!(maydays == 20 && up.iter().sum::<usize>() < 20 * 180, "frames of {up:?} B went up");
}

#[test]
fn a_backlog_of_critical_events_shares_no_frame_with_backfill() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    lossless(&mut cluster, CREW, 20.0);
    let cut = cluster.cut(CREW);
    (0..600).for_each(|step| _ = cluster.at(DEVICE).emit(fix(38.0 + f64::from(step * step % 101) / 1e3)));
    let last = burst(&mut cluster, "sensor", 200, 100).pop().unwrap();
    cluster.run_for(45 * SECOND);
    cluster.mend(cut);
    let [up, _] = air_for(&mut cluster, CREW, 0, |cluster| {
        cluster.expect("the last has crossed", |cluster| cluster.at(STRIKE).has_critical(&last));
    });
    assert!(up < 200 * 150, "{up} B went up");
}

/// `d1` starts again, and hears its strike team well and `ic` very slowly.
fn refill_slowly(cluster: &mut Cluster, disk: StartDisk) {
    lossless(cluster, STRIKE, 20.0);
    lossless(cluster, "d1", 2_500.0);
    cluster.restart("d1", disk);
}

#[test]
fn a_unit_that_waits_for_its_own_upstream_hands_down_no_command_from_an_old_disk() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(STRIKE);
    let order = cluster.at("ic").evacuate("d1");
    cluster.run_for(10 * SECOND);
    let old = cluster.snapshot("d1");
    cluster.call("ic", cancel(&order)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.heal();
    refill_slowly(&mut cluster, old);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), []);
}

#[test]
fn receipts_come_from_below_while_a_unit_waits_for_its_own_upstream() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    (0..200).for_each(|_| _ = cluster.at("ic").issue(notice("d1")));
    cluster.run_for(2 * MINUTE);
    let [up, _] = air_for(&mut cluster, STRIKE, 8 * SECOND, |cluster| refill_slowly(cluster, StartDisk::Empty));
    assert!(up > 1_300, "{up} B went up");
}

#[test]
fn maydays_do_not_cross_a_link_again_when_their_caller_comes_back() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    lossless(&mut cluster, "d1", 20.0);
    burst(&mut cluster, "mayday", 100, 140);
    let move_to = |cluster: &mut Cluster, crew| {
        cluster.walk(DEVICE, crew);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.run_for(MINUTE);
    };
    cluster.run_for(2 * MINUTE);
    move_to(&mut cluster, "d2-s1-c1");
    cluster.run_for(MINUTE);
    let ends = (cluster.id("ic"), cluster.id("d1"));
    let sent = cluster.capture(|cluster| move_to(cluster, CREW));
    let down: usize = sent.iter().filter(|sent| (sent.from, sent.to) == ends).map(|sent| sent.bytes.len()).sum();
    assert!(down < 10_000, "{down} B came down");
}

#[test]
fn a_mover_s_card_goes_up_with_its_first_maydays_only() {
    let [stayed, moved] = [0, 4].map(|moves| {
        let mut cluster = Cluster::ready("1x1x5x1", 1);
        lossless(&mut cluster, "d1", 20.0);
        for crew in (0..moves).map(|number| format!("d1-s1-c{}", number + 2)) {
            cluster.at(DEVICE).call(place(&crew)).unwrap();
            cluster.run_for(10 * SECOND);
        }
        let ends = (cluster.id("d1"), cluster.id("ic"));
        let sent = cluster.capture(|cluster| {
            for _ in 0..100 {
                burst(cluster, "mayday", 1, 10);
                cluster.run_for(SECOND / 2);
            }
        });
        sent.iter().filter(|sent| (sent.from, sent.to) == ends).map(|sent| sent.bytes.len()).sum::<usize>()
    });
    assert!(moved < stayed + 2_000, "{moved} B against {stayed}");
}

/// No card takes less on the air.
const CARD_BYTES_MIN: u64 = 9;

/// A division of four teams, whose 320 devices each have a card and are then switched off.
fn with_long_roster() -> Cluster {
    let mut cluster = Cluster::ready("1x4x2x40", 1);
    let name = |index: u32| format!("d1-s{}-c{}-u{}", index / 80 + 1, index / 40 % 2 + 1, index % 40 + 1);
    for device in (0..320).map(name) {
        cluster.at(&device).call(Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    }
    cluster.run_for(10 * SECOND);
    (0..320).for_each(|index| cluster.kill(&name(index)));
    ["d1", "d1-s1", "d1-s2", "d1-s3", "d1-s4"].into_iter().for_each(|unit| lossless(&mut cluster, unit, 20.0));
    cluster.run_for(20 * SECOND);
    cluster
}

#[test]
fn an_emptied_unit_takes_the_roster_from_its_children_and_sends_it_to_no_one_who_has_it() {
    let mut cluster = with_long_roster();
    let [kept, emptied] = [StartDisk::Kept, StartDisk::Empty].map(|disk| {
        let air = |cluster: &Cluster| ["d1", "d1-s1"].map(|unit| cluster.air_bytes(unit)[DOWN]);
        let before = air(&cluster);
        cluster.restart("d1", disk);
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.at("d1").member("d1-s4-c2-u40").capabilities["medic"], 1);
        [0, 1].map(|link| air(&cluster)[link] - before[link])
    });
    let has_crossed = |link: usize| emptied[link] > kept[link] + 320 * CARD_BYTES_MIN * 3 / 4;
    assert_eq!([0, 1].map(has_crossed), [false; 2], "{emptied:?} B came down, and {kept:?} to a disk that was kept");
}
