//! A person's last answer stands, whichever disk it was given on.

use echelon_api::Answer::{self, Accepted, Unable};
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};
use echelon_suites::*;

const ORDERS: [[Answer; 2]; 2] = [[Accepted, Unable], [Unable, Accepted]];

fn with_an_order() -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &id);
    (cluster, id)
}

fn say(cluster: &mut Cluster, id: &str, reply: Answer) {
    cluster.at(DEVICE).call(answer(id, reply)).unwrap();
    cluster.run_for(5 * SECOND);
}

fn shown(cluster: &mut Cluster, node: &str, id: &str) -> Option<Answer> {
    let roll = cluster.at(node).roll_call(id);
    match (roll.accepted, roll.unable.len()) {
        (1, 0) => Some(Accepted),
        (0, 1) => Some(Unable),
        _ => None,
    }
}

#[track_caller]
fn assert_stands(cluster: &mut Cluster, id: &str, last: Answer) {
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!([DEVICE, CREW, "ic"].map(|node| shown(cluster, node, id)), [Some(last); 3]);
}

#[test]
fn one_given_out_of_reach_on_a_restored_disk_outlives_a_restart() {
    for ([other, last], count) in ORDERS.into_iter().flat_map(|order| (1..=4).map(move |count| (order, count))) {
        let (mut cluster, id) = with_an_order();
        let backup = cluster.snapshot(DEVICE);
        for before_end in (0..count).rev() {
            say(&mut cluster, &id, [other, last][before_end % 2]);
        }
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, backup);
        say(&mut cluster, &id, last);
        cluster.restart(DEVICE, StartDisk::Kept);
        assert_stands(&mut cluster, &id, last);
    }
}

#[test]
fn the_same_again_on_a_restored_disk_beats_the_change_that_it_has_forgotten() {
    for [last, other] in ORDERS {
        let (mut cluster, id) = with_an_order();
        say(&mut cluster, &id, last);
        let backup = cluster.snapshot(DEVICE);
        say(&mut cluster, &id, other);
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, backup);
        say(&mut cluster, &id, last);
        cluster.restart(DEVICE, StartDisk::Kept);
        assert_stands(&mut cluster, &id, last);
    }
}

#[test]
fn a_backup_that_is_put_back_undoes_no_later_answer() {
    for ([first, last], disk) in
        ORDERS.into_iter().flat_map(|order| [StartDisk::Kept, StartDisk::Empty].map(|disk| (order, disk)))
    {
        let (mut cluster, id) = with_an_order();
        cluster.cut(DEVICE);
        say(&mut cluster, &id, first);
        let backup = cluster.snapshot(DEVICE);
        cluster.heal();
        cluster.run_for(MINUTE);
        cluster.restart(DEVICE, disk);
        cluster.run_for(MINUTE);
        say(&mut cluster, &id, last);
        cluster.restart(DEVICE, backup);
        assert_stands(&mut cluster, &id, last);
    }
}

#[test]
fn an_answer_can_be_changed_any_number_of_times_and_outlives_every_restart() {
    let (mut cluster, id) = with_an_order();
    for turn in 0..300 {
        cluster.at(DEVICE).call(answer(&id, [Accepted, Unable][turn % 2])).unwrap();
    }
    assert_stands(&mut cluster, &id, Unable);
    for (reply, disk) in [(Accepted, StartDisk::Kept), (Unable, StartDisk::Empty)] {
        say(&mut cluster, &id, reply);
        assert_eq!(shown(&mut cluster, "ic", &id), Some(reply));
        cluster.restart(DEVICE, disk);
        cluster.restart("ic", disk);
        assert_stands(&mut cluster, &id, reply);
    }
}

#[test]
fn a_backup_s_unable_undoes_no_answer_of_five_later_starts() {
    let (mut cluster, id) = with_an_order();
    say(&mut cluster, &id, Unable);
    let backup = cluster.snapshot(DEVICE);
    for _ in 0..5 {
        cluster.restart(DEVICE, StartDisk::Kept);
        say(&mut cluster, &id, Accepted);
    }
    assert_stands(&mut cluster, &id, Accepted);
    cluster.restart(DEVICE, backup);
    cluster.run_for(MINUTE);
    assert_eq!(shown(&mut cluster, "ic", &id), Some(Accepted));
}

#[test]
fn a_backup_s_first_unable_undoes_no_answer_given_many_starts_after_a_lost_disk() {
    // In the last, the answer is given before the lost disk's starts have come back.
    for (before_loss, after_loss, wait) in [(0, 4, MINUTE), (0, 20, MINUTE), (20, 0, MINUTE), (20, 0, 0)] {
        let (mut cluster, id) = with_an_order();
        say(&mut cluster, &id, Unable);
        let backup = cluster.snapshot(DEVICE);
        let kept = |count| vec![StartDisk::Kept; count];
        for disk in [kept(before_loss), vec![StartDisk::Empty], kept(after_loss)].concat() {
            cluster.run_for(MINUTE);
            cluster.restart(DEVICE, disk);
        }
        cluster.expect_delivery(DEVICE, &id);
        cluster.run_for(wait);
        say(&mut cluster, &id, Accepted);
        assert_stands(&mut cluster, &id, Accepted);
        cluster.restart(DEVICE, backup);
        assert_stands(&mut cluster, &id, Accepted);
    }
}

/// The start that answers is cut off so long after the order has come back, and stops.
fn stands_after_a_short_start(lasts: Micros) -> bool {
    let (mut cluster, id) = with_an_order();
    say(&mut cluster, &id, Unable);
    let backup = cluster.snapshot(DEVICE);
    for disk in [vec![StartDisk::Kept; 40], vec![StartDisk::Empty]].concat() {
        cluster.run_for(MINUTE);
        cluster.restart(DEVICE, disk);
    }
    while cluster.at(DEVICE).entries_for(&id).is_empty() {
        cluster.run_for(SECOND / 100);
    }
    cluster.run_for(lasts);
    cluster.cut(DEVICE);
    say(&mut cluster, &id, Accepted);
    cluster.restart(DEVICE, StartDisk::Kept);
    assert_stands(&mut cluster, &id, Accepted);
    cluster.restart(DEVICE, backup);
    cluster.run_for(MINUTE);
    shown(&mut cluster, "ic", &id) == Some(Accepted)
}

#[test]
#[ignore = "slow"]
fn a_backup_s_first_unable_undoes_no_answer_of_a_start_that_stopped_before_it_had_caught_up() {
    let lost: Vec<Micros> =
        (0..20).map(|step| step * SECOND / 10).filter(|&at| !stands_after_a_short_start(at)).collect();
    assert!(lost.is_empty(), "{lost:?}");
}

/// The emptied disk has the order back before its receipts, so the holder's `unable` is a first answer there.
#[test]
fn a_backup_s_first_accepted_undoes_no_unable_that_was_given_before_it_had_come_back() {
    let (mut cluster, id) = with_an_order();
    cluster.cut(DEVICE);
    say(&mut cluster, &id, Accepted);
    let backup = cluster.snapshot(DEVICE);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Empty);
    while cluster.at(DEVICE).entries_for(&id).is_empty() {
        cluster.run_for(SECOND / 100);
    }
    cluster.cut(DEVICE);
    say(&mut cluster, &id, Unable);
    cluster.restart(DEVICE, StartDisk::Kept);
    assert_stands(&mut cluster, &id, Unable);
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, backup);
    assert_stands(&mut cluster, &id, Unable);
}
