//! A mayday and its clearing follow the caller through moves and lost disks.

use super::*;

#[test]
fn a_mayday_follows_its_device_to_another_crew() {
    let mut cluster = Cluster::ready("1x1x2x2", 5);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
    cluster.call(DEVICE, place("d1-s1-c2")).unwrap();
    expect_open(&mut cluster, &["d1-s1-c2", STRIKE, "ic"], &[&id]);
    expect_open(&mut cluster, &[CREW], &[]);
}

#[test]
fn a_cleared_mayday_stays_cleared_through_a_move_and_every_lost_disk() {
    let new_chain = ["d2-s1-c1-u1", "d2-s1-c1", "d2-s1", "d2", "ic"];
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
    let while_open = cluster.snapshot(DEVICE);
    let notice = clear(&mut cluster, CREW, &id).unwrap();
    expect_open(&mut cluster, &[DEVICE, "ic"], &[]);
    move_to(&mut cluster, "d2-s1-c1");
    assert_never_open(&mut cluster, &new_chain, MINUTE);
    cluster.at(CREW).call(cancel(&notice)).unwrap();
    assert_never_open(&mut cluster, &new_chain, 2 * MINUTE);

    for node in [DEVICE, CREW, STRIKE, "d1"].into_iter().chain(new_chain) {
        cluster.restart(node, StartDisk::Empty);
        assert_never_open(&mut cluster, &new_chain, MINUTE);
    }
    cluster.restart(DEVICE, while_open);
    // Its old disk has the mayday open, so it may list that until it has heard better.
    cluster.expect("its list is current", |cluster| {
        let others = [&new_chain[..], &[CREW]].concat();
        others.iter().for_each(|node| assert_eq!(list(cluster, node).total, 0, "{node}"));
        !list(cluster, DEVICE).stale
    });
    assert_never_open(&mut cluster, &[&new_chain[..], &[DEVICE, CREW]].concat(), 2 * MINUTE);
}

#[test]
fn what_a_cut_off_crew_alone_holds_of_a_device_that_has_left_reaches_its_new_units() {
    let mut cluster = Cluster::ready("2x1x1x1", 2);
    let cleared = cluster.at(DEVICE).emit(critical("mayday", "found"));
    expect_open(&mut cluster, &ANCESTORS, &[&cleared]);
    let before = cluster.snapshot(DEVICE);
    cluster.cut(CREW);
    let open = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    cluster.expect("the crew has both", |cluster| list(cluster, CREW).total == 2);
    clear(&mut cluster, CREW, &cleared);
    cluster.restart(DEVICE, before);
    cluster.at(DEVICE).call(place("d2-s1-c1")).unwrap();
    cluster.walk(DEVICE, "d2-s1-c1");
    expect_open(&mut cluster, &["d2-s1-c1"], &[&cleared]);

    cluster.restart(CREW, StartDisk::Kept);
    cluster.heal();
    expect_open(&mut cluster, &[DEVICE, "d2-s1-c1", "d2", "ic"], &[&open]);
}

#[test]
fn a_team_mate_hands_back_the_last_copies_of_a_mayday_and_a_clearing_wherever_it_has_gone() {
    for crew in [CREW, "d2-s1-c1"] {
        let mut cluster = Cluster::ready("2x1x1x2", 11);
        let cleared = cluster.at(DEVICE).emit(critical("mayday", "found"));
        expect_open(&mut cluster, &[MATE, "ic"], &[&cleared]);
        cluster.cut(CREW);
        let disks = [DEVICE, CREW].map(|node| (node, cluster.snapshot(node)));
        clear(&mut cluster, DEVICE, &cleared);
        let open = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.run_for(10 * SECOND);
        cluster.cut(MATE);
        disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        cluster.walk(MATE, crew);
        cluster.at(MATE).call(place(crew)).unwrap();
        cluster.heal();
        expect_open(&mut cluster, &[DEVICE, CREW, "ic"], &[&open]);
        cluster.expect("ic has the event", |cluster| cluster.at("ic").has_critical(&open));
    }
}

#[test]
fn a_clearing_is_handed_on_when_word_of_the_move_comes_in_the_middle_of_a_comparison() {
    for seed in 0..30 {
        let mut cluster = Cluster::ready("1x2x1x20", seed);
        let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        expect_open(&mut cluster, &[CREW, "ic"], &[&id]);
        cluster.cut(CREW);
        cluster.kill(DEVICE);
        cluster.restart(CREW, StartDisk::Kept);
        clear(&mut cluster, CREW, &id);
        cluster.walk(DEVICE, "d1-s2-c1");
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).call(place("d1-s2-c1")).unwrap();
        cluster.run_for(30 * SECOND);
        cluster.heal();
        expect_open(&mut cluster, &["ic"], &[]);
    }
}

#[test]
fn a_team_mate_goes_on_listing_a_newcomer_s_mayday_while_its_crew_s_old_disk_lacks_the_move() {
    let caller = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 14);
    cluster.cut(CREW);
    let old = cluster.snapshot(CREW);
    cluster.walk(caller, CREW);
    cluster.at(caller).call(place(CREW)).unwrap();
    let id = cluster.at(caller).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[DEVICE], &[&id]);
    cluster.pause(caller);
    cluster.restart(CREW, old);
    cluster.heal();
    for step in 0..1_800 {
        if step == 1_200 {
            cluster.resume(caller);
        }
        cluster.run_for(SECOND / 10);
        assert_eq!(list(&mut cluster, DEVICE).total, 1, "at step {step}");
    }
}

const CALLER: &str = "d2-s1-c1-u1";

/// `DEVICE` alone remembers that `CALLER` has joined its crew. The caller is paused, and within reach of `within_reach`.
fn after_a_lost_move(within_reach: &str) -> (Cluster, String) {
    after_a_lost_move_with(17, within_reach)
}

fn after_a_lost_move_with(seed: u64, within_reach: &str) -> (Cluster, String) {
    let mut cluster = Cluster::ready("3x1x1x1", seed);
    let id = cluster.at(CALLER).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &["ic"], &[&id]);
    cluster.cut(CREW);
    let disks = [CALLER, CREW].map(|node| (node, cluster.snapshot(node)));
    cluster.walk(CALLER, CREW);
    cluster.at(CALLER).call(place(CREW)).unwrap();
    cluster.run_for(10 * SECOND);
    disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.walk(CALLER, within_reach);
    cluster.heal();
    cluster.pause(CALLER);
    cluster.run_for(15 * MINUTE);
    let shown = list(&mut cluster, DEVICE);
    assert_eq!((shown.total, shown.stale), (1, true));
    (cluster, id)
}

#[test]
fn a_caller_s_move_that_one_team_mate_alone_remembers_is_brought_back_to_it() {
    let (mut cluster, id) = after_a_lost_move("d2-s1-c1");
    cluster.resume(CALLER);
    expect_open(&mut cluster, &[DEVICE, CREW, "d1", "ic"], &[&id]);
    assert_eq!(list(&mut cluster, CALLER).maydays[0].crew, CREW);
    expect_open(&mut cluster, &["d2-s1-c1", "d2"], &[]);
}

#[test]
fn a_mayday_that_is_listed_by_a_move_that_all_others_have_lost_ends_with_its_clearing_or_the_next_move() {
    let (mut cluster, id) = after_a_lost_move("d2-s1-c1");
    clear(&mut cluster, "d2", &id);
    expect_open(&mut cluster, &[DEVICE], &[]);

    let (mut cluster, id) = after_a_lost_move("d3-s1-c1");
    cluster.resume(CALLER);
    cluster.at(CALLER).call(place("d3-s1-c1")).unwrap();
    expect_open(&mut cluster, &[DEVICE], &[]);
    expect_open(&mut cluster, &["d3-s1-c1"], &[&id]);
}

/// The team-mate asks every ten seconds. In one run of twenty, a relay once lost a confirmation meanwhile, and passed no question on again.
#[test]
#[ignore = "slow"]
fn no_relay_stops_asking_after_a_caller_for_want_of_one_confirmation() {
    for seed in 1..=60 {
        let (mut cluster, _) = after_a_lost_move_with(seed, "d3-s1-c1");
        cluster.resume(CALLER);
        cluster.at(CALLER).call(place("d3-s1-c1")).unwrap();
        cluster.expect(&format!("seed {seed}"), |cluster| list(cluster, DEVICE).total == 0);
    }
}

#[test]
fn a_lost_move_leaves_no_list_stale_once_the_caller_is_revoked_or_if_it_was_within_the_team() {
    let mut cluster = Cluster::ready("1x2x2x1", 23);
    let callers = ["d1-s1-c2-u1", "d1-s2-c1-u1"];
    let ids = callers.map(|caller| cluster.at(caller).emit(critical("mayday", "trapped")));
    cluster.expect("ic has them", |cluster| list(cluster, "ic").total == 2);
    cluster.cut(CREW);
    let old = cluster.snapshot(CREW);
    for caller in callers {
        cluster.cut("d1-s1-c2");
        cluster.walk(caller, CREW);
        cluster.at(caller).call(place(CREW)).unwrap();
    }
    cluster.run_for(10 * SECOND);
    callers.into_iter().for_each(|caller| cluster.kill(caller));
    cluster.restart(CREW, old);
    cluster.restart("d1-s1-c2", StartDisk::Empty);
    cluster.heal();
    cluster.run_for(3 * MINUTE);
    let shown = list(&mut cluster, DEVICE);
    assert_eq!((shown.stale, shown.total), (true, 2));
    revoke(&mut cluster, callers[1]);
    expect_open(&mut cluster, &[DEVICE], &[&ids[0]]);
    expect_open(&mut cluster, &["d1-s2"], &[&ids[1]]);
}

#[test]
fn no_device_moves_a_caller_by_a_move_that_it_never_made() {
    let mut cluster = Cluster::ready("2x1x1x2", 18);
    let id = cluster.at(CALLER).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &["ic"], &[&id]);
    let mut mate = Captured::take(&mut cluster, MATE);
    mate.link(&mut cluster, CREW);
    for (serial, tag) in (0..).zip([None, Some([1; 4])]) {
        let mut card = echelon_crdt::Card { tag, ..echelon_crdt::Card::at_home(cluster.id(CREW), Default::default()) };
        card.crew.version = 5_000;
        let remark = echelon_node::wire::Remark::LostMove(cluster.id(CALLER), Box::new(card));
        mate.say(&mut cluster, CREW, &[Item::Remark { serial, remark }]);
    }
    mate.run_for(&mut cluster, 30 * SECOND);
    assert_eq!(cluster.at(CALLER).counter("signatures_refused"), 2);
    expect_open(&mut cluster, &["d2-s1-c1"], &[&id]);
}

#[test]
fn a_team_mate_goes_on_listing_a_newcomer_s_mayday_when_it_alone_has_the_newcomer_s_last_card() {
    let caller = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x1x1", 15);
    cluster.walk(caller, CREW);
    cluster.at(caller).call(place(CREW)).unwrap();
    let id = cluster.at(caller).emit(critical("mayday", "trapped"));
    cluster.run_for(MINUTE);
    expect_open(&mut cluster, &[DEVICE], &[&id]);
    cluster.cut(CREW);
    let disks = [caller, CREW].map(|node| (node, cluster.snapshot(node)));
    cluster.at(caller).call(Request::SetCapabilities([("medic".to_owned(), 7)].into())).unwrap();
    cluster.run_for(10 * SECOND);
    disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.heal();
    for step in 0..2_400 {
        cluster.run_for(SECOND / 20);
        assert_eq!(list(&mut cluster, DEVICE).total, 1, "at step {step}");
    }
}

#[test]
fn a_crew_lists_a_newcomer_s_mayday_as_soon_as_it_has_it() {
    for seed in 0..10 {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        move_to(&mut cluster, "d2-s1-c1");
        cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        for _ in 0..500 {
            cluster.run_for(SECOND / 100);
            for node in ["d2-s1-c1", "d2-s1"] {
                assert_eq!(list(&mut cluster, node).total, cluster.at(node).counter("held_maydays"), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_team_mate_hands_back_the_last_copy_however_the_caller_moves_meanwhile() {
    for step in 0..20 {
        let mut cluster = Cluster::ready("1x3x1x2", step);
        cluster.cut(CREW);
        let disks = [DEVICE, CREW].map(|node| (node, cluster.snapshot(node)));
        let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.run_for(10 * SECOND);
        cluster.cut(MATE);
        disks.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
        move_to(&mut cluster, "d1-s2-c1");
        cluster.run_for(20 * SECOND);
        cluster.walk(MATE, "d1-s2-c1");
        cluster.at(MATE).call(place("d1-s2-c1")).unwrap();
        cluster.heal();
        cluster.expect("it finds the caller in its new team", |cluster| list(cluster, MATE).total == 1);
        cluster.run_for(step * SECOND / 4);
        move_to(&mut cluster, "d1-s3-c1");
        expect_open(&mut cluster, &["ic"], &[&id]);
    }
}
