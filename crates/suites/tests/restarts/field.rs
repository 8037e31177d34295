//! Faults that other systems for the field have had, each ruled out by a test.

use std::collections::BTreeSet;

use echelon_api::{EntryType, EventClass, NewCommand, Reply, Request};
use echelon_incident::Settings;
use echelon_node::wire::{Age, Item, Remark};
use echelon_radio::LinkOverride;
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, MILLISECOND, Micros, SECOND, StartDisk};
use echelon_suites::*;

const DAY: Micros = 24 * 60 * MINUTE;
/// 49.7 days.
const WRAP: Micros = (1 << 32) * MILLISECOND;
const RELAYS: [&str; 3] = ["d1", STRIKE, CREW];

#[test]
fn a_relays_receipt_is_not_taken_for_delivery() {
    let mut cluster = Cluster::ready("1x1x1x3", 1);
    cluster.cut(DEVICE);
    // This one hears the order and acknowledges its frames, but can't save it.
    cluster.set_disk_full(MATE, true);
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(CREW).standing(), [order.as_str()]);
    let roll = cluster.at("ic").roll_call(&order);
    assert_eq!((roll.applied, roll.accepted, roll.pending), (1, 0, vec![DEVICE.to_owned(), MATE.to_owned()]));

    cluster.heal();
    cluster.set_disk_full(MATE, false);
    cluster.expect("all three confirm", |cluster| cluster.at("ic").roll_call(&order).applied == 3);
}

#[test]
fn a_position_ages_while_its_receiver_has_no_fix() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(fix(34.0));
    let fixed_at = cluster.now();
    for second in 0..120 {
        if second == 90 {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        cluster.at(DEVICE).emit(reading("water_l", second.into()));
        cluster.run_for(SECOND);
        let true_age_ms = (cluster.now() - fixed_at) / MILLISECOND;
        if let Some(shown) = cluster.at("ic").position(DEVICE) {
            assert!(shown.properties.age_ms.is_none_or(|age| age >= true_age_ms), "{shown:?} at {true_age_ms} ms");
        }
    }
    assert!(cluster.at("ic").position(DEVICE).unwrap().properties.readings["water_l"] > 100.0);
}

#[test]
fn peers_do_not_teach_each_other_that_a_dead_member_is_alive() {
    let mut cluster = Cluster::ready("1x2x2x2", 1);
    cluster.expect("the far team shows it", |cluster| cluster.at("d1-s2").member(DEVICE).present);
    cluster.run_for(5 * SECOND);
    // Each of these comes back at another time, from a time when the device was alive.
    let old_crew = cluster.snapshot(CREW);
    cluster.pause("d1-s1-c2");
    cluster.cut("d1-s2");
    cluster.kill(DEVICE);
    cluster.run_for(MINUTE);

    let stays_absent = |cluster: &mut Cluster| {
        let is_back = cluster.run_until(MINUTE, |cluster| cluster.at("ic").member(DEVICE).present);
        assert!(!is_back, "the dead device is shown as present at {} µs", cluster.now());
    };
    cluster.heal();
    stays_absent(&mut cluster);
    cluster.resume("d1-s1-c2");
    stays_absent(&mut cluster);
    cluster.restart(CREW, old_crew);
    stays_absent(&mut cluster);
    let truth = cluster.at("ic").roster("d1");
    for node in cluster.names().iter().filter(|&node| node != DEVICE) {
        assert_eq!(cluster.at(node).roster("d1"), truth, "on {node}");
    }
}

#[test]
fn a_clock_far_ahead_and_then_in_the_past_locks_no_one_out() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(DEVICE);
    let mut image = cluster.disk(DEVICE);
    for (clock, lat) in [(100 * 365 * DAY, 31.0), (0, 32.0), (DAY, 33.0)] {
        let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, clock).unwrap();
        device.emit(fix(lat));
        // Only what is issued after a start can be proved new.
        device.run_for(&mut cluster, 10 * SECOND);
        let order = cluster.at("ic").issue(NewCommand { expires_s: Some(60), ..evacuation(DEVICE) });
        device.expect(&mut cluster, "the new position", |_, cluster| cluster.at("ic").latitude(DEVICE) == Some(lat));
        device.expect(&mut cluster, "the order", |device, _| device.entries_for(&order) == [EntryType::Applied]);
        image = device.image();
    }
}

#[test]
fn a_restarted_device_does_not_apply_old_orders_again() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let old = cluster.snapshot(DEVICE);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("the receipt", |cluster| cluster.at("ic").roll_call(&order).applied == 1);
    // On a disk that has forgotten the order it must be seen again, but not as new.
    let starts =
        [(StartDisk::Kept, EntryType::Applied), (old, EntryType::Repeat), (StartDisk::Empty, EntryType::Repeat)];
    for (disk, entry) in starts {
        cluster.restart(DEVICE, disk);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [entry], "{disk:?}");
    }
}

#[test]
fn restored_relays_do_not_send_out_a_cancelled_evacuation() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut(DEVICE);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(MATE, &order);
    cluster.run_for(10 * SECOND);
    let old_disks = RELAYS.map(|relay| (relay, cluster.snapshot(relay)));
    cluster.call("ic", cancel(&order)).unwrap();
    cluster.expect("the cancellation", |cluster| cluster.at(MATE).entries_for(&order).len() == 2);

    old_disks.into_iter().for_each(|(relay, disk)| cluster.restart(relay, disk));
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).inbox(), []);
    assert_eq!(cluster.at(MATE).entries_for(&order), [EntryType::Applied, EntryType::Cancelled]);
    for node in cluster.names() {
        assert!(cluster.at(&node).standing().is_empty(), "it stands on {node}");
    }
}

#[test]
fn a_critical_event_outlasts_time_a_full_history_and_its_sender() {
    let mut cluster = ready_with("1x1x1x2", Settings { telemetry_cap_kib: 16, ..Settings::default() });
    let critical = cluster.at(DEVICE).emit_critical("trapped");
    cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&critical));
    cluster.kill(DEVICE);
    for count in 0..1_800 {
        cluster.at(MATE).emit(reading("wind_kph", (count % 500).into()));
        cluster.run_for(2 * SECOND);
    }
    assert!(cluster.at("ic").counter("history_trims") > 0);
    pause_all_for(&mut cluster, 30 * DAY);
    cluster.run_for(10 * MINUTE);
    cluster.restart("ic", StartDisk::Kept);
    for node in ["ic"].into_iter().chain(RELAYS) {
        assert_eq!(cluster.at(node).critical_texts(), ["trapped"], "on {node}");
    }
}

#[test]
fn a_bridge_whose_buffers_filled_works_when_its_link_returns() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    // The radio is far slower than the bridge was told, and the queue for its disk overflows.
    cluster.change_uplink(STRIKE, LinkOverride { kbps: Some(1.0), ..LinkOverride::default() });
    cluster.set_disk_full(STRIKE, true);
    let criticals: BTreeSet<_> = (0..2_500).map(|_| cluster.at(DEVICE).emit_critical("x")).collect();
    let orders: Vec<_> = (0..50).map(|_| cluster.at("ic").evacuate(MATE)).collect();
    cluster.run_for(10 * MINUTE);
    assert!(cluster.at(STRIKE).counter("criticals_deferred") > 0);

    cluster.heal();
    cluster.set_disk_full(STRIKE, false);
    cluster.expect_service(MATE);
    let applied: Vec<_> = cluster.at(MATE).inbox().into_iter().map(|entry| entry.id).collect();
    assert_eq!(applied[..orders.len()], orders);
    // So many earn a longer deadline.
    cluster.run_for(3 * MINUTE);
    let arrived = cluster.at("ic").criticals().into_iter().filter(|event| event.origin == DEVICE);
    assert_eq!(arrived.filter(|event| criticals.contains(&event.id)).count(), criticals.len());
}

#[test]
fn a_returning_team_gets_its_order_and_shows_its_position_ahead_of_any_backlog() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut(STRIKE);
    // Two megabytes, which would take a quarter of an hour to cross.
    let long = "x".repeat(1_000);
    for _ in 0..2_000 {
        cluster.at(MATE).emit(event(EventClass::Telemetry, Some(&long)));
        cluster.run_for(SECOND);
    }
    cluster.at(DEVICE).emit(fix(34.0));
    let order = cluster.at("ic").evacuate(STRIKE);
    cluster.run_for(10 * SECOND);

    cluster.heal();
    assert!(cluster.run_until(3 * SECOND, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty()));
    assert!(cluster.run_until(7 * SECOND, |cluster| cluster.at("ic").latitude(DEVICE) == Some(34.0)));
}

#[test]
fn a_change_that_was_acknowledged_and_then_dropped_arrives_and_sync_ends() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(CREW);
    cluster.set_disk_full(CREW, true);
    let critical = cluster.at(DEVICE).emit_critical("trapped");
    cluster.call(DEVICE, Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    cluster.expect("the crew has it in memory", |cluster| !cluster.at(CREW).member(DEVICE).capabilities.is_empty());
    cluster.run_for(10 * SECOND);
    cluster.restart(CREW, StartDisk::Kept);
    cluster.set_disk_full(CREW, false);
    cluster.heal();
    cluster.expect("ic has both", |cluster| {
        cluster.at("ic").has_critical(&critical) && !cluster.at("ic").member(DEVICE).capabilities.is_empty()
    });

    let repairs_after = |cluster: &mut Cluster, span| {
        cluster.run_for(span);
        cluster.names().iter().map(|node| cluster.at(node).counter("resync_records")).sum::<u64>()
    };
    assert_eq!(repairs_after(&mut cluster, MINUTE), repairs_after(&mut cluster, 5 * MINUTE));
}

/// Torn and flipped bytes are the on-disk store's to find, and are tested there.
#[test]
fn a_battery_that_fails_at_any_point_of_a_write_loses_nothing_acknowledged() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(DEVICE);
    let (mut saved, mut interrupted) = (Vec::new(), 0);
    for delay in (1..2_000).step_by(50) {
        let call = cluster.begin_call(DEVICE, emit(event(EventClass::Critical, Some(&delay.to_string()))));
        cluster.run_for(delay);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(SECOND);
        match cluster.take_outcome(call) {
            Some((_, Outcome::Reply(Reply::Emitted(emitted)))) => saved.push((emitted.id, Some(delay.to_string()))),
            _ => interrupted += 1,
        }
    }
    assert!(!saved.is_empty() && interrupted > 0);

    let listed = |cluster: &mut Cluster, node| -> BTreeSet<_> {
        cluster.at(node).criticals().into_iter().map(|event| (event.id, event.text)).collect()
    };
    let kept = listed(&mut cluster, DEVICE);
    assert!(saved.iter().all(|event| kept.contains(event)), "{saved:?} are not all in {kept:?}");
    cluster.heal();
    cluster.expect("ic has what the device kept", |cluster| listed(cluster, "ic") == kept);
}

#[test]
fn a_frame_may_hold_several_items_or_a_part_of_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut device = Captured::take(&mut cluster, DEVICE);
    device.link(&mut cluster, CREW);
    let [a, b, c] = [(1, "a"), (2, "b"), (3, "c")].map(|(number, text)| critical_item(&cluster, DEVICE, number, text));
    let bytes = encode(&c);
    let (head, tail) = bytes.split_at(bytes.len() / 2);
    let piece = |index: u8, bytes: &[u8]| Item::Remark {
        serial: 10 + u32::from(index),
        remark: Remark::Piece { index, count: 2, held: Age::at_most(0), bytes: bytes.to_vec() },
    };

    device.say(&mut cluster, CREW, &[a, piece(1, tail), b]);
    assert_eq!(cluster.at(CREW).critical_texts(), ["a", "b"]);
    device.say(&mut cluster, CREW, &[piece(0, head)]);
    assert_eq!(cluster.at(CREW).critical_texts(), ["a", "b", "c"]);
}

#[test]
fn timers_and_ages_hold_after_49_7_days() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let [short, long] = [WRAP + 5 * MINUTE, 60 * DAY].map(|life| {
        let expires_s = Some((life / SECOND).try_into().unwrap());
        cluster.at("ic").issue(NewCommand { expires_s, ..evacuation("ic") })
    });
    cluster.at(DEVICE).emit(fix(34.0));
    cluster.run_for(30 * SECOND);
    // The nodes are running as their clocks pass 2^32 ms.
    pause_all_for(&mut cluster, WRAP - 2 * MINUTE);
    cluster.run_for(3 * MINUTE);
    assert_eq!(cluster.at(DEVICE).standing(), [short.as_str(), long.as_str()]);
    let age_ms = cluster.at("ic").position(DEVICE).unwrap().properties.age_ms;
    assert!(age_ms.is_none_or(|age| age > WRAP / MILLISECOND), "{age_ms:?}");

    cluster.run_for(5 * MINUTE);
    for node in cluster.names() {
        assert_eq!(cluster.at(&node).standing(), [long.as_str()], "on {node}");
    }
    cluster.expect_service(DEVICE);
    cluster.kill(DEVICE);
    cluster.expect("silence is still noticed", |cluster| !cluster.at("ic").member(DEVICE).present);
}

fn pause_all_for(cluster: &mut Cluster, span: Micros) {
    cluster.names().iter().for_each(|node| cluster.pause(node));
    cluster.run_for(span);
    cluster.names().iter().for_each(|node| cluster.resume(node));
}
