//! What devices and issuers make of a disk that has gone back in time, when no one nearby can tell.

use crate::support::*;
use echelon_api::EntryType::{Applied, Repeat};
use echelon_api::{CommandKind, NewCommand, Request, RollCallQuery, Stale};
use echelon_sim::{Cluster, SECOND, StartDisk};

const STRANGER: &str = "d2-s1-c1";

fn notice(target: &str) -> NewCommand {
    NewCommand { kind: CommandKind::Notice, ..evacuation(target) }
}

/// The device applies an order from `ic` and is switched off. Returns the order, and a disk from before it.
fn apply_and_stop(cluster: &mut Cluster, command: NewCommand) -> (String, StartDisk) {
    let old = cluster.snapshot(DEVICE);
    let id = cluster.at("ic").issue(command);
    cluster.expect_delivery(DEVICE, &id);
    cluster.run_for(10 * SECOND);
    cluster.kill(DEVICE);
    (id, old)
}

fn start_with(cluster: &mut Cluster, crew: &str, disk: StartDisk) {
    cluster.walk(DEVICE, crew);
    cluster.start(DEVICE, disk);
    cluster.at(DEVICE).call(place(crew)).unwrap();
}

#[test]
fn an_old_disk_is_found_out_through_a_crew_that_never_knew_the_device() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let (id, old) = apply_and_stop(&mut cluster, notice("ic"));
    start_with(&mut cluster, STRANGER, old);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [Repeat]);
    assert_eq!(cluster.at(DEVICE).counter("rollbacks_found"), 1);
}

#[test]
fn a_sound_disk_is_cleared_through_such_a_crew() {
    let mut cluster = Cluster::ready("2x1x1x1", 2);
    apply_and_stop(&mut cluster, notice("ic"));
    let missed = cluster.at("ic").issue(notice("ic"));
    cluster.run_for(MINUTE);
    start_with(&mut cluster, STRANGER, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &missed);
    assert_eq!(cluster.at(DEVICE).entries_for(&missed), [Applied]);
}

#[test]
fn an_evacuation_is_a_prompt_repeat_when_such_a_crew_is_cut_off() {
    let mut cluster = Cluster::ready("2x1x1x1", 3);
    let (id, old) = apply_and_stop(&mut cluster, evacuation("ic"));
    cluster.cut(STRANGER);
    cluster.run_for(MINUTE);
    start_with(&mut cluster, STRANGER, old);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [Repeat]);
}

/// The device starts twice beside a crew that never knew it and is cut off. The second time, its disk names that crew.
fn start_twice_out_of_touch(cluster: &mut Cluster, disk: StartDisk) {
    cluster.run_for(10 * SECOND);
    cluster.cut(STRANGER);
    start_with(cluster, STRANGER, disk);
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
}

#[test]
fn a_sound_disk_waits_through_an_outage_and_a_restart_to_be_cleared() {
    let mut cluster = Cluster::ready("2x1x1x1", 10);
    cluster.kill(DEVICE);
    let missed = cluster.at("ic").issue(notice("ic"));
    start_twice_out_of_touch(&mut cluster, StartDisk::Kept);
    assert_eq!(cluster.at(DEVICE).standing().len(), 1);
    cluster.heal();
    cluster.expect_delivery(DEVICE, &missed);
    assert_eq!(cluster.at(DEVICE).entries_for(&missed), [Applied]);
}

#[test]
fn an_old_disk_is_not_cleared_by_a_restart_and_its_orders_are_not_held_for_good() {
    let mut cluster = Cluster::ready("2x1x1x1", 11);
    let (id, old) = apply_and_stop(&mut cluster, notice("ic"));
    start_twice_out_of_touch(&mut cluster, old);
    cluster.run_for(5 * MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [Repeat]);
}

#[test]
fn a_device_that_changes_crew_as_it_starts_is_cleared_by_the_crew_that_it_left() {
    let mut cluster = Cluster::ready("1x1x2x1", 12);
    cluster.kill(DEVICE);
    let missed = cluster.at("ic").evacuate("ic");
    cluster.run_for(10 * SECOND);
    cluster.cut(STRIKE);
    start_with(&mut cluster, "d1-s1-c2", StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &missed);
    assert_eq!(cluster.at(DEVICE).entries_for(&missed), [Applied]);
}

#[test]
fn a_division_that_has_never_heard_from_ic_vouches_for_its_own_orders() {
    let mut cluster = Cluster::ready("1x1x1x2", 13);
    cluster.names().iter().for_each(|node| cluster.kill(node));
    ["d1", STRIKE, CREW, DEVICE].iter().for_each(|node| cluster.start(node, StartDisk::Empty));
    cluster.run_for(MINUTE);
    let old = cluster.snapshot(DEVICE);
    let order = cluster.at("d1").evacuate("d1");
    cluster.run_for(10 * SECOND);
    cluster.restart(DEVICE, old);
    cluster.start(MATE, StartDisk::Empty);
    cluster.run_for(10 * SECOND);
    assert_eq!([DEVICE, MATE].map(|device| cluster.at(device).entries_for(&order)), [[Repeat], [Applied]]);
}

#[test]
fn with_its_crew_and_strike_team_dead_a_device_takes_the_word_of_the_crew_that_stands_by() {
    let mut cluster = Cluster::ready("1x1x2x2", 14);
    cluster.run_for(MINUTE);
    cluster.kill(MATE);
    let (id, old) = apply_and_stop(&mut cluster, evacuation("ic"));
    [CREW, STRIKE].iter().for_each(|node| cluster.kill(node));
    cluster.start(DEVICE, old);
    cluster.start(MATE, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    assert_eq!([DEVICE, MATE].map(|device| cluster.at(device).entries_for(&id)), [[Repeat], [Applied]]);
}

#[test]
fn a_device_that_is_answered_only_after_it_has_paged_out_its_past_does_not_doubt_its_disk() {
    let mut cluster = Cluster::ready("1x1x1x1", 15);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let missed = cluster.at("ic").issue(notice("ic"));
    cluster.cut(DEVICE);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.run_for(HOUR / 4);
    cluster.heal();
    cluster.expect_delivery(DEVICE, &missed);
    assert_eq!(cluster.at(DEVICE).entries_for(&missed), [Applied]);
}

#[test]
fn an_emptied_issuer_learns_of_its_past_within_seconds_although_ic_is_away() {
    let mut cluster = Cluster::ready("1x1x1x1", 16);
    let first = cluster.at("d1").issue(notice("d1"));
    cluster.expect_delivery(DEVICE, &first);
    ["ic", DEVICE].iter().for_each(|node| cluster.kill(node));
    cluster.restart("d1", StartDisk::Empty);
    let second = cluster.at("d1").issue(notice("d1"));
    cluster.run_for(10 * SECOND);
    ["d1", STRIKE, CREW].iter().for_each(|node| cluster.kill(node));
    cluster.names().iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.expect_delivery(DEVICE, &second);
    assert_eq!(cluster.at(DEVICE).entries_for(&second), [Applied]);
}

#[test]
fn a_repeated_reassignment_does_not_undo_a_placement_that_was_made_on_an_empty_disk() {
    let mut cluster = Cluster::ready("1x1x3x1", 17);
    cluster.at(DEVICE).call(place("d1-s1-c2")).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let to = Some("d1-s1-c3".to_owned());
    let id = cluster.at("ic").issue(NewCommand { kind: CommandKind::Reassign, to, ..evacuation(DEVICE) });
    cluster.run_for(10 * SECOND);
    start_with(&mut cluster, "d1-s1-c2", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [Repeat]);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, "d1-s1-c2");
}

#[test]
fn an_old_disk_is_found_out_by_another_crew_of_the_team() {
    let mut cluster = Cluster::ready("1x1x2x1", 4);
    cluster.pause(CREW);
    cluster.run_for(MINUTE);
    let (id, old) = apply_and_stop(&mut cluster, evacuation("ic"));
    cluster.resume(CREW);
    cluster.start(DEVICE, old);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [Repeat]);
}

#[test]
fn what_is_issued_overnight_is_no_repeat_on_a_device_that_once_lost_its_disk() {
    let mut cluster = Cluster::ready("1x1x1x1", 5);
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(MINUTE);
    apply_and_stop(&mut cluster, notice("ic"));
    let missed = cluster.at("ic").issue(notice("ic"));
    cluster.run_for(HOUR / 2);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &missed);
    assert_eq!(cluster.at(DEVICE).entries_for(&missed), [Applied]);
}

#[test]
fn an_order_that_an_emptied_issuer_gives_at_once_is_applied_even_where_it_has_no_age() {
    let mut cluster = Cluster::ready("1x1x1x1", 6);
    let (first, _) = apply_and_stop(&mut cluster, notice("ic"));
    cluster.restart("ic", StartDisk::Empty);
    let second = cluster.at("ic").issue(notice("ic"));
    cluster.run_for(MINUTE);
    cluster.names().iter().filter(|&node| node != DEVICE).for_each(|node| cluster.kill(node));
    cluster.names().iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.expect_delivery(DEVICE, &second);
    assert_eq!([&first, &second].map(|id| cluster.at(DEVICE).entries_for(id)), [[Applied], [Applied]]);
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
fn a_device_whose_move_home_went_with_its_disk_stays_with_the_crew_that_it_hears() {
    let mut cluster = Cluster::ready("2x1x1x1", 8);
    cluster.walk(DEVICE, STRANGER);
    cluster.at(DEVICE).call(place(STRANGER)).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.walk(DEVICE, CREW);
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.expect("it is back on its crew's roster", |cluster| cluster.at("ic").summary(CREW).present == 1);
    cluster.expect_service(DEVICE);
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
fn a_division_vouches_for_a_sound_disk_although_ic_has_just_died() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    cluster.kill(DEVICE);
    let order = cluster.at("d1").evacuate("d1");
    cluster.run_for(10 * SECOND);
    cluster.kill(CREW);
    cluster.start(DEVICE, StartDisk::Kept);
    // It turns to the other crew after 10 s.
    cluster.run_for(9 * SECOND);
    cluster.kill("ic");
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), [Applied]);
}

#[test]
fn a_lost_disk_makes_no_repeat_of_a_later_nights_order_from_an_issuer_that_had_given_none() {
    let mut cluster = Cluster::ready("1x1x1x1", 18);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let missed = cluster.at("d1").issue(notice("d1"));
    cluster.run_for(HOUR / 2);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &missed);
    assert_eq!(cluster.at(DEVICE).counter("rollbacks_found"), 0);
    assert_eq!(cluster.at(DEVICE).entries_for(&missed), [Applied]);
}

#[test]
fn what_a_lost_disk_had_applied_in_another_team_is_still_a_repeat_long_after() {
    const AWAY: &str = "d1-s2-c1";
    let mut cluster = Cluster::ready("1x2x1x1", 19);
    let (id, _) = apply_and_stop(&mut cluster, notice(STRIKE));
    start_with(&mut cluster, AWAY, StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    cluster.kill(DEVICE);
    start_with(&mut cluster, CREW, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), [Repeat]);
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
fn a_lost_command_that_turns_up_late_makes_no_repeat_of_the_next_from_the_present_start() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        cluster.cut("d1");
        let lost = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        ["ic", "d2", "d2-s1"].iter().for_each(|node| cluster.kill(node));
        cluster.heal();
        cluster.start("ic", StartDisk::Empty);
        let first = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery(DEVICE, &first);
        cluster.cut(DEVICE);
        let second = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);

        // The issuer never learns of its past, and no one is left who knows an age.
        ["ic", "d1", STRIKE, CREW].iter().for_each(|node| cluster.kill(node));
        ["d2", "d1", STRIKE, CREW].iter().for_each(|node| cluster.start(node, StartDisk::Kept));
        cluster.run_for(MINUTE);
        cluster.heal();
        [&lost, &second].iter().for_each(|id| cluster.expect_delivery(DEVICE, id));
        let entries = [&first, &second, &lost].map(|id| cluster.at(DEVICE).entries_for(id));
        assert_eq!(entries, [[Applied], [Applied], [Repeat]], "seed {seed}");
    }
}

/// The device starts in `crew`, of a division whose node is dead and which has no way to the rest.
fn start_in_lost_division(cluster: &mut Cluster, crew: &str, disk: StartDisk) {
    cluster.run_for(10 * SECOND);
    cluster.kill("d2");
    cluster.cut("d2");
    start_with(cluster, crew, disk);
    cluster.run_for(15 * SECOND);
}

#[test]
fn a_sound_disk_is_cleared_for_a_divisions_orders_by_any_crew_that_has_its_roster() {
    let mut cluster = Cluster::ready("2x2x1x1", 22);
    let order = cluster.at("d2").evacuate("d2");
    cluster.kill(DEVICE);
    start_in_lost_division(&mut cluster, STRANGER, StartDisk::Kept);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), [Applied]);
}

#[test]
fn an_old_disk_is_found_out_by_any_crew_of_the_division_that_it_had_moved_to() {
    // The two moves have the same version, and either may win.
    for [lost, next] in [[STRANGER, "d2-s2-c1"], ["d2-s2-c1", STRANGER]] {
        let mut cluster = Cluster::ready("2x2x1x1", 23);
        let (order, old) = (cluster.at("d2").evacuate("d2"), cluster.snapshot(DEVICE));
        cluster.walk(DEVICE, lost);
        cluster.at(DEVICE).call(place(lost)).unwrap();
        cluster.expect_delivery(DEVICE, &order);
        cluster.run_for(10 * SECOND);
        cluster.kill(DEVICE);
        cluster.cut("d2-s1");
        start_in_lost_division(&mut cluster, next, old);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [Repeat], "{lost}, then {next}");
    }
}

#[test]
fn such_a_crew_cannot_tell_whether_a_later_order_from_above_the_division_was_applied() {
    let mut cluster = Cluster::ready("2x1x1x1", 29);
    let earlier = cluster.at("ic").evacuate("d2");
    let (_, old) = apply_and_stop(&mut cluster, evacuation("d1"));
    start_in_lost_division(&mut cluster, STRANGER, old);
    assert_eq!(cluster.at(DEVICE).entries_for(&earlier), [Repeat]);
}

#[test]
fn a_device_that_is_sent_away_as_it_starts_asks_its_old_crew_before_it_is_out_of_range() {
    for (is_sound, entry) in [(true, Applied), (false, Repeat)] {
        let mut cluster = Cluster::ready("2x1x1x1", 24);
        let old = cluster.snapshot(DEVICE);
        cluster.at(DEVICE).mayday("which the old disk lacks");
        cluster.run_for(10 * SECOND);
        cluster.kill(DEVICE);
        // A crew that still had a session with it would beckon it.
        cluster.restart(CREW, StartDisk::Kept);
        let order = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        cluster.cut("d2");
        cluster.start(DEVICE, if is_sound { StartDisk::Kept } else { old });
        cluster.at(DEVICE).call(place(STRANGER)).unwrap();
        cluster.run_for(5 * SECOND);
        cluster.walk(DEVICE, STRANGER);
        cluster.expect_delivery(DEVICE, &order);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [entry]);
    }
}

#[test]
fn a_disk_that_has_just_been_cleared_after_a_move_needs_only_its_new_crews_word() {
    let mut cluster = Cluster::ready("2x1x1x1", 28);
    cluster.kill(DEVICE);
    start_with(&mut cluster, STRANGER, StartDisk::Kept);
    cluster.run_for(10 * SECOND);
    cluster.kill(DEVICE);
    let missed = cluster.at("ic").evacuate("ic");
    cluster.run_for(10 * SECOND);
    cluster.cut(STRANGER);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &missed);
    assert_eq!(cluster.at(DEVICE).entries_for(&missed), [Applied]);
}

/// `ic`, which is cut off, issues an evacuation. Returns the order, and a disk that has it.
fn issue_unheard(cluster: &mut Cluster) -> (String, StartDisk) {
    cluster.run_for(SECOND);
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(20 * SECOND);
    (order, cluster.snapshot("ic"))
}

#[test]
fn orders_from_a_lost_disks_stand_in_are_applied_although_it_restarts_before_it_hears_anyone() {
    for (seed, is_copy) in (1..=6).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let old = cluster.snapshot("ic");
        let mut orders = vec![cluster.at("ic").evacuate("ic")];
        cluster.expect_delivery(DEVICE, &orders[0]);
        cluster.cut("d1");
        if is_copy {
            cluster.restart_on_copy("ic", old)
        } else {
            cluster.restart("ic", StartDisk::Empty)
        }
        for _ in 0..2 {
            orders.push(issue_unheard(&mut cluster).0);
            cluster.restart("ic", StartDisk::Kept);
        }
        orders.push(cluster.at("ic").evacuate("ic"));
        cluster.heal();
        cluster.run_for(MINUTE);
        orders.push(cluster.at("ic").evacuate("ic"));
        cluster.run_for(10 * SECOND);
        let entries: Vec<_> = orders.iter().map(|id| cluster.at(DEVICE).entries_for(id)).collect();
        assert_eq!(entries, [[Applied]; 5], "seed {seed}");
    }
}

/// `ic` loses its disk, issues an evacuation and starts again, on a full disk. So it can't name its earlier starts.
fn issue_between_loss_and_restart(cluster: &mut Cluster, order: NewCommand) -> String {
    // Ages can't order what is closer together than their error.
    cluster.run_for(2 * SECOND);
    cluster.restart("ic", StartDisk::Empty);
    let order = cluster.at("ic").issue(order);
    cluster.restart("ic", StartDisk::Kept);
    cluster.set_disk_full("ic", true);
    order
}

#[test]
fn an_order_from_between_a_lost_disk_and_a_restart_is_applied_though_its_issuer_never_names_the_lost_starts() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let mut orders = vec![cluster.at("ic").evacuate("ic")];
        cluster.expect_delivery(DEVICE, &orders[0]);
        for _ in 0..2 {
            orders.push(issue_between_loss_and_restart(&mut cluster, evacuation("ic")));
            cluster.expect_delivery(DEVICE, orders.last().unwrap());
            cluster.set_disk_full("ic", false);
        }
        let entries: Vec<_> = orders.iter().map(|id| cluster.at(DEVICE).entries_for(id)).collect();
        assert_eq!(entries, [[Applied]; 3], "seed {seed}");
    }
}

#[test]
fn such_an_order_is_applied_however_soon_after_it_the_issuer_falls_silent() {
    for seed in 1..=120 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let earlier = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery(DEVICE, &earlier);
        cluster.cut("d1");
        let text = "Q7 zx#K ".repeat(1 + seed as usize % 40);
        let order = issue_between_loss_and_restart(&mut cluster, NewCommand { text, ..evacuation("ic") });
        cluster.run_for(15 * SECOND);
        cluster.heal();
        cluster.set_disk_full("ic", true);
        let read = Request::RollCall {
            id: order.clone(),
            query: RollCallQuery { stale: Some(Stale::Ok), ..RollCallQuery::default() },
        };
        cluster.expect("d1 has the order", |cluster| cluster.call("d1", read.clone()).is_ok());
        cluster.kill("ic");
        cluster.expect_delivery(DEVICE, &order);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [Applied], "seed {seed}");
    }
}

#[test]
fn such_an_order_is_a_repeat_if_it_turns_up_after_one_from_a_still_later_disk() {
    let mut cluster = Cluster::ready("2x1x1x1", 30);
    cluster.cut("d1");
    let first = issue_between_loss_and_restart(&mut cluster, evacuation("ic"));
    cluster.expect_delivery("d2-s1-c1-u1", &first);
    cluster.kill("ic");
    cluster.set_disk_full("ic", false);
    let holders = ["d2", "d2-s1"];
    holders.iter().for_each(|node| cluster.pause(node));
    cluster.heal();
    cluster.cut("d2");
    cluster.start("ic", StartDisk::Empty);
    let second = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &second);
    cluster.kill("ic");
    cluster.heal();
    holders.iter().for_each(|node| cluster.resume(node));
    cluster.expect_delivery(DEVICE, &first);
    assert_eq!(cluster.at(DEVICE).entries_for(&first), [Repeat]);
}

#[test]
fn an_unheard_order_on_a_copy_that_is_put_back_is_a_repeat_after_a_later_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 25);
    cluster.cut("d1");
    cluster.restart("ic", StartDisk::Empty);
    let (first, copy) = issue_unheard(&mut cluster);
    cluster.restart("ic", StartDisk::Empty);
    cluster.heal();
    let second = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &second);
    cluster.cut("d1");
    cluster.restart_on_copy("ic", copy);
    cluster.run_for(10 * SECOND);
    cluster.restart("ic", StartDisk::Kept);
    cluster.heal();
    cluster.expect_delivery(DEVICE, &first);
    assert_eq!(cluster.at(DEVICE).entries_for(&first), [Repeat]);
}

#[test]
fn a_device_that_learns_of_its_lost_moves_one_by_one_still_stays_with_the_crew_that_it_hears() {
    let mut cluster = Cluster::ready("2x2x1x1", 26);
    for crew in [STRANGER, "d2-s2-c1"] {
        cluster.walk(DEVICE, crew);
        cluster.at(DEVICE).call(place(crew)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.cut(CREW);
    }
    cluster.kill(DEVICE);
    start_beside(&mut cluster, CREW);
    cluster.heal();
    cluster.expect("it is back on its crew's roster", |cluster| cluster.at("ic").summary(CREW).present == 1);
}

#[test]
fn a_device_whose_crew_is_dead_rejoins_it_when_another_of_the_team_tells_of_a_lost_move() {
    let mut cluster = Cluster::ready("2x1x2x1", 27);
    cluster.walk(DEVICE, STRANGER);
    cluster.at(DEVICE).call(place(STRANGER)).unwrap();
    cluster.run_for(MINUTE);
    [DEVICE, CREW].iter().for_each(|node| cluster.kill(node));
    start_beside(&mut cluster, CREW);
    cluster.expect("it is back on its crew's roster", |cluster| cluster.at("ic").summary(CREW).present == 1);
}

/// On an empty disk, and no one tells it where it is.
fn start_beside(cluster: &mut Cluster, crew: &str) {
    cluster.walk(DEVICE, crew);
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.run_for(5 * SECOND);
}
