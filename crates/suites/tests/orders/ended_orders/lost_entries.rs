//! A radio confirms a cancellation only once it has shown it to a holder who may have seen the order.

use echelon_api::{Answer, CommandState, EntryType, NewCommand};
use echelon_scenario::CutDirection;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::doubts::listed;
use echelon_suites::*;

/// The radio's entries for the order, each with the codes of its doubts, at the moment that `ic` first has no one pending.
fn when_confirmed(cluster: &mut Cluster, id: &str) -> Vec<(EntryType, String)> {
    cluster.expect("no one is pending", |cluster| cluster.at("ic").roll_call(id).pending.is_empty());
    let entries = cluster.at(DEVICE).inbox().into_iter().filter(|entry| entry.id == id);
    entries
        .inspect(|entry| assert_eq!(entry.text, evacuation(DEVICE).text))
        .map(|entry| (entry.entry_type, entry.doubts.into_iter().map(|doubt| doubt.code).collect()))
        .collect()
}

fn maybe_unseen() -> Vec<(EntryType, String)> {
    vec![(EntryType::Cancelled, "maybe_unseen".to_owned())]
}

#[test]
fn a_radio_that_has_lost_its_disk_shows_the_cancellation_of_an_order_that_it_had_accepted() {
    for (target, is_old, is_back_first) in
        [("ic", false, false), (CREW, true, false), (DEVICE, false, false), (CREW, false, true), ("d1", true, true)]
    {
        let mut cluster = Cluster::ready("2x1x1x2", 1);
        let disk = if is_old { cluster.snapshot(DEVICE) } else { StartDisk::Empty };
        let id = cluster.at("ic").evacuate(target);
        cluster.expect_delivery(DEVICE, &id);
        cluster.call(DEVICE, answer(&id, Answer::Accepted)).unwrap();
        cluster.run_for(10 * SECOND);
        if is_back_first {
            // The order is not for its new crew, so only the cancellation comes there.
            cluster.walk(DEVICE, "d2-s1-c1");
            cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
            cluster.run_for(MINUTE);
            cluster.restart(DEVICE, disk);
            cluster.run_for(2 * MINUTE);
            cluster.call("ic", cancel(&id)).unwrap();
            cluster.run_for(10 * SECOND);
            assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Cancelled], "{target}");
        } else {
            cluster.kill(DEVICE);
            cluster.call("ic", cancel(&id)).unwrap();
            cluster.run_for(10 * SECOND);
            cluster.start(DEVICE, disk);
        }
        assert_eq!(when_confirmed(&mut cluster, &id), maybe_unseen(), "{target}");
    }
}

#[test]
fn so_does_one_whose_receipt_was_lost_with_its_whole_team() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at("ic").evacuate(CREW);
    while cluster.at(DEVICE).entries_for(&id).is_empty() {
        cluster.run_for(SECOND / 1_000);
    }
    let lost = [DEVICE, CREW, STRIKE];
    lost.iter().for_each(|node| cluster.kill(node));
    cluster.call("ic", cancel(&id)).unwrap();
    assert_eq!(cluster.at("ic").roll_call(&id).applied, 0);
    lost.iter().for_each(|node| cluster.start(node, StartDisk::Empty));
    assert_eq!(when_confirmed(&mut cluster, &id), maybe_unseen());
    assert_eq!(listed(&mut cluster, DEVICE, &id), Some(with(CommandState::Cancelled, &["maybe_unseen"])));
}

#[test]
fn so_does_a_new_radio_whose_holder_saw_the_order_on_the_last() {
    for (target, moves_to) in [(CREW, None), (DEVICE, None), (CREW, Some("d1-s1-c2")), (CREW, Some("d2-s1-c1"))] {
        let mut cluster = Cluster::ready("2x1x2x1", 1);
        let id = cluster.at("ic").evacuate(target);
        cluster.expect_delivery(DEVICE, &id);
        if let Some(crew) = moves_to {
            cluster.walk(DEVICE, crew);
            cluster.call(DEVICE, place(crew)).unwrap();
        }
        cluster.run_for(30 * SECOND);
        cluster.kill(DEVICE);
        let credentials = enrol(&mut cluster, replacement(DEVICE));
        cluster.call("ic", cancel(&id)).unwrap();
        assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
        cluster.run_for(10 * SECOND);
        let mut radio = switch_on(&cluster, credentials);
        radio.expect(&mut cluster, "it confirms", |_, cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
        assert_eq!(radio.entries_for(&id), [EntryType::Cancelled], "{target}, {moves_to:?}");
    }
}

#[test]
fn the_words_of_many_cancelled_orders_hold_up_no_standing_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill(DEVICE);
    let ids: Vec<String> = (0..100).map(|_| cluster.at("ic").issue(notice(CREW))).collect();
    ids.iter().for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
    let standing = cluster.at("ic").evacuate(CREW);
    cluster.run_for(2 * MINUTE);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &standing);
    assert!(cluster.at(DEVICE).inbox().len() < 10);
    cluster
        .expect("all are confirmed", |cluster| ids.iter().all(|id| cluster.at("ic").roll_call(id).pending.is_empty()));
    assert_eq!(cluster.at(DEVICE).inbox().len(), ids.len() + 1);
}

#[test]
fn a_radio_that_has_run_since_before_the_order_and_never_had_it_shows_nothing() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(30 * SECOND);
    let ridge = cluster.cut(DEVICE);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.run_for(10 * SECOND);
    cluster.call("ic", cancel(&id)).unwrap();
    cluster.run_for(MINUTE);
    cluster.mend(ridge);
    assert_eq!(when_confirmed(&mut cluster, &id), []);

    // Its confirmation outlives its disk.
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).inbox(), []);
}

/// What the inbox has of an order that was shown on a full disk, and cancelled while the radio was off, once it has confirmed that.
fn after_a_lost_entry(order: NewCommand, is_heard: bool, then: fn(&mut Cluster)) -> Vec<EntryType> {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    cluster.run_for(15 * SECOND);
    cluster.set_disk_full(DEVICE, true);
    let id = cluster.at("ic").issue(order);
    while cluster.at(DEVICE).entries_for(&id).is_empty() {
        cluster.run_for(SECOND / 1_000);
    }
    if is_heard {
        cluster.run_for(10 * SECOND);
    }
    then(&mut cluster);
    cluster.kill(DEVICE);
    cluster.at("ic").call(cancel(&id)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.set_disk_full(DEVICE, false);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect("no one is pending", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
    let confirmed = cluster.at(DEVICE).entries_for(&id);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), confirmed);
    confirmed
}

#[test]
fn a_radio_that_lost_an_unsaved_order_shows_the_cancellation_that_it_confirms() {
    let events: [fn(&mut Cluster); 2] = [|_| (), |cluster| cluster.restart(CREW, StartDisk::Empty)];
    for order in [evacuation(DEVICE), evacuation(CREW), evacuation("ic"), reassignment(DEVICE, "d2-s1-c1")] {
        for then in events {
            assert_eq!(after_a_lost_entry(order.clone(), true, then), [EntryType::Cancelled], "{order:?}");
        }
    }
}

#[test]
fn a_radio_that_lost_an_unsaved_order_shows_its_cancellation_wherever_it_comes_back() {
    for (crew, joins, is_cancelled_first) in
        [("d1-s1-c3", false, true), ("d2-s1-c1", true, true), ("d2-s1-c1", true, false)]
    {
        let mut cluster = Cluster::ready("2x1x4x1", 1);
        cluster.run_for(15 * SECOND);
        cluster.set_disk_full(DEVICE, true);
        let id = cluster.at("ic").evacuate(CREW);
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        if is_cancelled_first {
            cluster.call("ic", cancel(&id)).unwrap();
        }
        cluster.run_for(10 * SECOND);
        cluster.walk(DEVICE, crew);
        cluster.sever(|lower, upper| lower == DEVICE && upper != crew);
        cluster.set_disk_full(DEVICE, false);
        cluster.start(DEVICE, StartDisk::Kept);
        if joins {
            cluster.call(DEVICE, place(crew)).unwrap();
        }
        cluster.run_for(15 * SECOND);
        if !is_cancelled_first {
            cluster.call("ic", cancel(&id)).unwrap();
        }
        cluster.expect(&format!("it is told in {crew}, {is_cancelled_first}"), |cluster| {
            cluster.at(DEVICE).entries_for(&id) == [EntryType::Cancelled]
                && cluster.at("ic").roll_call(&id).pending.is_empty()
        });
    }
}

/// No disk and no other node differs from a history in which the radio was off all along.
#[test]
fn a_radio_that_stops_unheard_with_an_unsaved_order_shows_the_cancellation_that_it_confirms() {
    let cut_off = |cluster: &mut Cluster| cluster.restart(CREW, StartDisk::Kept);
    assert_eq!(after_a_lost_entry(evacuation(DEVICE), false, cut_off), [EntryType::Cancelled]);
}

/// The first frame after a silence may have been made at any time since, so it can't date the order.
#[test]
fn a_radio_that_was_only_cut_off_confirms_unseen_what_was_given_and_cancelled_meanwhile() {
    for seed in 1..=12 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_until_ready();
        cluster.cut(DEVICE);
        cluster.run_for(2 * SECOND);
        let id = cluster.at("ic").evacuate(CREW);
        cluster.call("ic", cancel(&id)).unwrap();
        cluster.run_for(seed * 3 * SECOND);
        cluster.heal();
        assert_eq!(when_confirmed(&mut cluster, &id), [], "{seed}");
    }
}

/// Bug 1741. `ic` answers a frame that has waited out its pause, so the division can date the order only loosely.
#[test]
fn a_unit_asks_for_the_age_of_a_cancelled_order_that_it_has_dated_loosely() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.run_for(20 * SECOND);
        cluster.pause("ic");
        cluster.at(DEVICE).emit_critical("spot fire");
        cluster.run_for(2 * SECOND);
        let outage = cluster.cut_uplink("d1", CutDirection::Up);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(8 * SECOND);
        cluster.resume("ic");
        let id = cluster.at("ic").evacuate(CREW);
        cluster.call("ic", cancel(&id)).unwrap();
        cluster.run_for(SECOND / 2);
        cluster.mend(outage);
        assert_eq!(when_confirmed(&mut cluster, &id), [], "{seed}");
    }
}
