//! What a device can prove of a command when any disk may have gone back in time without a trace.

use echelon_api::EntryType::Applied;
use echelon_api::NewCommand;
use echelon_api::RepeatReason::{AgeUnknown, BeforeStart, OrderUnknown};
use echelon_crdt::IdSet;
use echelon_node::wire::{Advert, Attachment, Item};
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const STRANGER: &str = "d2-s1-c1";

/// The device applies an order from `ic` and is switched off. Returns the order, and a disk from before it.
fn apply_and_stop(cluster: &mut Cluster, command: NewCommand) -> (String, StartDisk) {
    let old = cluster.snapshot(DEVICE);
    let id = cluster.at("ic").issue(command);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), None);
    cluster.run_for(10 * SECOND);
    cluster.kill(DEVICE);
    (id, old)
}

fn start_with(cluster: &mut Cluster, crew: &str, disk: StartDisk) {
    cluster.walk(DEVICE, crew);
    cluster.start(DEVICE, disk);
    cluster.at(DEVICE).call(place(crew)).unwrap();
}

#[track_caller]
fn expect_applied_again(cluster: &mut Cluster) {
    let next = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &next);
    assert_eq!(cluster.at(DEVICE).doubt_of(&next), None);
}

#[test]
fn an_order_that_no_one_heard_it_apply_is_a_repeat_on_the_old_disk() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.run_for(10 * SECOND);
        let old = cluster.snapshot(DEVICE);
        cluster.cut_uplink(DEVICE, CutDirection::Up);
        let id = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery(DEVICE, &id);
        assert_eq!(cluster.at(DEVICE).doubt_of(&id), None);
        cluster.restart(DEVICE, old);
        cluster.heal();
        cluster.expect_delivery(DEVICE, &id);
        assert_eq!(cluster.at(DEVICE).doubt_of(&id), Some(BeforeStart), "seed {seed}");
        cluster.run_for(10 * SECOND);
        expect_applied_again(&mut cluster);
    }
}

#[test]
fn what_was_issued_before_a_start_is_a_repeat_that_waits_for_no_witness() {
    // Where the device starts, who is dead, and who is cut off.
    let places: [(&str, &[&str], &[&str]); 6] = [
        (CREW, &[], &[]),
        (CREW, &[CREW, STRIKE], &[]),
        ("d1-s1-c2", &[], &[STRIKE]),
        (STRANGER, &[], &[]),
        (STRANGER, &[], &[STRANGER]),
        (STRANGER, &["d2"], &["d2"]),
    ];
    for (seed, (crew, dead, cut)) in (1..).zip(places) {
        for disk in ["kept", "old", "empty"] {
            let mut cluster = Cluster::ready("2x2x2x1", seed);
            let (had, old) = apply_and_stop(&mut cluster, notice("ic"));
            let missed = cluster.at("ic").issue(notice("ic"));
            cluster.run_for(10 * SECOND);
            dead.iter().for_each(|node| cluster.kill(node));
            cut.iter().for_each(|node| _ = cluster.cut(node));
            start_with(
                &mut cluster,
                crew,
                match disk {
                    "kept" => StartDisk::Kept,
                    "old" => old,
                    _ => StartDisk::Empty,
                },
            );
            cluster.run_for(15 * SECOND);
            let doubts = [&had, &missed].map(|id| cluster.at(DEVICE).doubt_of(id));
            assert_eq!(doubts, [(disk != "kept").then_some(BeforeStart), Some(BeforeStart)], "{disk}, in {crew}");
            assert_eq!(cluster.at(DEVICE).inbox()[0].id, had);
        }
    }
}

#[test]
fn a_second_start_does_not_make_an_old_disk_trusted() {
    let mut cluster = Cluster::ready("2x1x1x1", 11);
    let (id, old) = apply_and_stop(&mut cluster, notice("ic"));
    cluster.cut(DEVICE);
    cluster.start(DEVICE, old);
    cluster.run_for(HOUR / 4);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.heal();
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), Some(BeforeStart));
    // An age is not known well enough to place an order that follows the start by under a second.
    cluster.run_for(2 * SECOND);
    expect_applied_again(&mut cluster);
}

#[test]
fn what_a_lost_disk_had_applied_in_another_team_is_still_a_repeat_long_after() {
    let mut cluster = Cluster::ready("1x2x1x1", 19);
    let (id, _) = apply_and_stop(&mut cluster, notice(STRIKE));
    start_with(&mut cluster, "d1-s2-c1", StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    cluster.kill(DEVICE);
    start_with(&mut cluster, CREW, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), Some(BeforeStart));
}

#[test]
fn an_order_from_a_disk_that_its_issuer_gets_back_is_a_repeat_after_a_later_one() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let original = cluster.snapshot("ic");
        cluster.cut("d1");
        cluster.restart("ic", StartDisk::Empty);
        let first = cluster.at("ic").evacuate("ic");
        cluster.run_for(20 * SECOND);
        let spare = cluster.snapshot("ic");
        cluster.restart("ic", if seed % 2 == 0 { original } else { StartDisk::Empty });
        cluster.heal();
        cluster.run_for(30 * SECOND);
        expect_applied_again(&mut cluster);
        cluster.restart("ic", spare);
        cluster.expect_delivery(DEVICE, &first);
        assert_eq!(cluster.at(DEVICE).doubt_of(&first), Some(AgeUnknown), "seed {seed}");
        cluster.run_for(30 * SECOND);
        expect_applied_again(&mut cluster);
    }
}

#[test]
fn a_lost_command_that_turns_up_after_a_later_one_is_a_repeat_although_its_age_is_known() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        cluster.cut("d1");
        let first = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery("d2-s1-c1-u1", &first);
        cluster.kill("ic");
        cluster.heal();
        cluster.cut("d2");
        cluster.start("ic", StartDisk::Empty);
        expect_applied_again(&mut cluster);
        cluster.heal();
        cluster.expect_delivery(DEVICE, &first);
        assert_eq!(cluster.at(DEVICE).doubt_of(&first), Some(OrderUnknown), "seed {seed}");
    }
}

#[test]
fn an_emptied_issuers_first_order_is_applied_by_its_age() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        expect_applied_again(&mut cluster);
        cluster.run_for(10 * SECOND);
        cluster.restart("ic", StartDisk::Empty);
        expect_applied_again(&mut cluster);
    }
}

#[test]
fn an_order_that_may_have_expired_while_its_crew_was_off_is_never_applied() {
    let mut cluster = Cluster::ready("1x1x1x1", 2);
    cluster.cut(DEVICE);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(90), ..evacuation("ic") });
    cluster.run_for(10 * SECOND);
    cluster.kill(CREW);
    cluster.heal();
    cluster.cut(CREW);
    cluster.run_for(150 * SECOND);
    cluster.start(CREW, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).doubt_of(&id), Some(AgeUnknown));
}

/// The device is away from its crew's order, which is followed by one to everyone. It then meets a crew that has only that.
fn miss_the_first_of_two(seed: u64) -> (Cluster, [String; 2]) {
    let mut cluster = Cluster::ready("2x1x1x1", seed);
    cluster.cut(DEVICE);
    let orders = [cluster.at("ic").evacuate(DEVICE), cluster.at("ic").evacuate("ic")];
    cluster.run_for(10 * SECOND);
    (cluster, orders)
}

fn join_the_strangers(cluster: &mut Cluster) {
    cluster.walk(DEVICE, STRANGER);
    cluster.at(DEVICE).call(place(STRANGER)).unwrap();
}

#[test]
fn a_command_waits_for_an_earlier_one_that_a_neighbour_can_fetch() {
    for seed in 1..=6 {
        let (mut cluster, orders) = miss_the_first_of_two(seed);
        cluster.heal();
        join_the_strangers(&mut cluster);
        cluster.expect_delivery(DEVICE, &orders[1]);
        let inbox = cluster.at(DEVICE).inbox().into_iter().map(|entry| (entry.id, entry.entry_type));
        assert_eq!(inbox.collect::<Vec<_>>(), orders.map(|id| (id, Applied)), "seed {seed}");
    }
}

#[test]
fn a_command_is_a_repeat_when_an_earlier_one_is_out_of_reach() {
    for seed in 1..=6 {
        let (mut cluster, orders) = miss_the_first_of_two(seed);
        cluster.heal();
        cluster.cut(STRANGER);
        join_the_strangers(&mut cluster);
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.at(DEVICE).doubt_of(&orders[1]), Some(OrderUnknown), "seed {seed}");
        cluster.heal();
        cluster.expect_delivery(DEVICE, &orders[0]);
        assert_eq!(cluster.at(DEVICE).doubt_of(&orders[0]), Some(OrderUnknown), "seed {seed}");
        expect_applied_again(&mut cluster);
    }
}

/// `ic` starts on an empty disk. Returns an order that the device has, which follows one that no disk has.
fn lose_the_first_of_two() -> (Cluster, String) {
    let mut cluster = Cluster::ready("2x1x1x1", 3);
    expect_applied_again(&mut cluster);
    cluster.cut("d1");
    cluster.at("ic").evacuate(DEVICE);
    let kept = cluster.at("ic").evacuate("ic");
    cluster.run_for(10 * SECOND);
    // It stands by for the first division, and so has its orders.
    let lost = ["ic", "d2", "d2-s1", STRANGER];
    lost.iter().for_each(|node| cluster.kill(node));
    lost.iter().for_each(|node| cluster.start(node, StartDisk::Empty));
    (cluster, kept)
}

#[test]
fn an_issuer_that_is_still_catching_up_does_not_hold_an_order_for_good() {
    let (mut cluster, kept) = lose_the_first_of_two();
    let mut slow = Captured::take(&mut cluster, "d2");
    slow.link(&mut cluster, "ic");
    let attachment = Some(Attachment { below: IdSet::of(slow.id().0), has_given_all: false });
    slow.say(&mut cluster, "ic", &[Item::Advert { version: 1, advert: Advert { attachment, ..Advert::default() } }]);
    cluster.heal();
    slow.expect(&mut cluster, "the order enters", |_, cluster| !cluster.at(DEVICE).entries_for(&kept).is_empty());
    assert!(cluster.at(DEVICE).doubt_of(&kept).is_some());
}

#[test]
fn a_command_that_every_disk_has_lost_does_not_make_repeats_for_good() {
    let (mut cluster, kept) = lose_the_first_of_two();
    cluster.heal();
    cluster.expect_delivery(DEVICE, &kept);
    assert!(cluster.at(DEVICE).doubt_of(&kept).is_some());
    cluster.run_for(30 * SECOND);
    expect_applied_again(&mut cluster);
}

#[test]
fn an_emptied_issuer_sweeps_what_had_expired_before_it_lost_its_disk() {
    let mut cluster = Cluster::ready("1x2x1x1", 7);
    for target in ["ic", DEVICE, "d1-s2"] {
        cluster.at("ic").issue(NewCommand { expires_s: Some(60), ..notice(target) });
    }
    cluster.run_for(2 * MINUTE);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(2 * HOUR);
    for node in cluster.names() {
        assert_eq!(cluster.at(&node).counter("held_commands"), 0, "{node}");
    }
}

#[test]
fn nodes_that_restart_together_learn_every_age_without_being_sent_the_commands() {
    let mut cluster = Cluster::ready("1x1x1x1", 9);
    for _ in 0..100 {
        cluster.at("ic").issue(NewCommand { expires_s: Some(900), ..notice("ic") });
    }
    cluster.run_for(2 * MINUTE);
    let stopped = [STRIKE, CREW, DEVICE];
    stopped.iter().for_each(|node| cluster.kill(node));
    cluster.run_for(10 * MINUTE);
    let sent_before = cluster.at("d1").counter("resync_records");
    stopped.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(MINUTE);
    assert!(cluster.at("d1").counter("resync_records") - sent_before < 10);

    // Each must now end them by itself, on time.
    stopped.iter().for_each(|node| _ = cluster.cut(node));
    cluster.run_for(MINUTE);
    assert_eq!(stopped.map(|node| cluster.at(node).standing().len()), [100; 3]);
    cluster.run_for(MINUTE + 5 * SECOND);
    assert_eq!(stopped.map(|node| cluster.at(node).standing().len()), [0; 3]);
}

#[test]
fn an_order_that_expired_while_it_waited_for_a_paused_crew_is_not_applied() {
    let mut cluster = Cluster::ready("1x1x1x1", 20);
    cluster.pause(CREW);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(60), ..evacuation("ic") });
    cluster.run_for(10 * MINUTE);
    cluster.resume(CREW);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), []);
}

#[test]
fn a_placement_on_an_empty_disk_beats_lost_moves_that_turn_up_after_another_restart() {
    let mut cluster = Cluster::ready("1x2x2x1", 21);
    cluster.cut("d1-s2");
    cluster.kill("d1-s1-c2");
    cluster.run_for(MINUTE);
    cluster.walk(DEVICE, "d1-s2-c1");
    for crew in ["d1-s2-c1", "d1-s2-c2", "d1-s2-c1"] {
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.run_for(10 * SECOND);
    }
    cluster.kill(DEVICE);
    start_with(&mut cluster, CREW, StartDisk::Empty);
    cluster.run_for(10 * SECOND);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.heal();
    cluster.start("d1-s1-c2", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, CREW);
}
#[test]
fn an_order_that_waited_for_a_paused_relay_is_still_applied() {
    for (seed, relay) in (1..=18).zip(["d1", STRIKE, CREW].into_iter().cycle()) {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.pause(relay);
        cluster.run_for(20 * SECOND);
        let text = "Q7 zx#K ".repeat(if seed % 2 == 0 { 1 } else { 100 });
        let id = cluster.at("ic").issue(NewCommand { text, ..evacuation("ic") });
        cluster.run_for(2 * MINUTE);
        cluster.resume(relay);
        cluster.expect_delivery(DEVICE, &id);
        assert_eq!(cluster.at(DEVICE).doubt_of(&id), None, "seed {seed}");
    }
}
