//! Crew-mates that hear no relay give each other maydays, messages and evacuations.

use echelon_scenario::FaultId;
use echelon_sim::{SECOND, StartDisk};

use super::*;

fn leave_relays(cluster: &mut Cluster, size: usize) {
    members(size).iter().for_each(|device| _ = cluster.stray(device));
}

/// For what the others are to have, and this device is to miss until it joins them out of every relay's range.
fn miss(cluster: &mut Cluster, device: &str) -> FaultId {
    cluster.cut(device)
}

fn expect_receipts(cluster: &mut Cluster, order: &str, pending: &[&str]) {
    cluster.expect("the others have it", |it| it.at("ic").roll_call(order).pending == pending);
}

#[test]
fn maydays_and_messages_reach_the_whole_crew_though_some_mates_are_hidden() {
    for seed in 1..=3 {
        let mut cluster = crews(10, 0.3, seed);
        leave_relays(&mut cluster, 10);
        cluster.run_for(10 * SECOND);
        let mayday = call_mayday(&mut cluster, DEVICE, "pinned down");
        say(&mut cluster, MATE, "meet at the saddle");
        for device in members(10) {
            cluster.expect(&format!("{device} has both, on seed {seed}"), |it| {
                maydays(it, &device) == [(DEVICE.into(), "pinned down".into())]
                    && messages(it, &device) == ["meet at the saddle"]
            });
        }
        assert_eq!(maydays(&mut cluster, "ic"), []);

        cluster.heal();
        expect_open(&mut cluster, &["ic", MATE], &[&mayday]);
        clear(&mut cluster, "ic", &mayday);
        expect_open(&mut cluster, &[DEVICE, MATE, THIRD], &[]);
        assert_eq!(messages(&mut cluster, THIRD).len(), 1);
    }
}

#[test]
fn an_evacuation_that_one_mate_holds_enters_the_others_inboxes_as_a_repeat() {
    let mut cluster = crews(3, 0.0, 1);
    let cuts = [DEVICE, MATE].map(|device| miss(&mut cluster, device));
    let (notice, order) = (cluster.at("ic").issue(notice(CREW)), cluster.at("ic").evacuate(CREW));
    expect_receipts(&mut cluster, &order, &[DEVICE, MATE]);
    leave_relays(&mut cluster, 3);
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    for device in [DEVICE, MATE] {
        cluster.expect_delivery(device, &order);
        assert_eq!(cluster.at(device).entries_for(&order), [EntryType::Repeat]);
        assert_eq!(cluster.at(device).entries_for(&notice), []);
    }
    assert_eq!(cluster.at("ic").roll_call(&order).pending, [DEVICE, MATE]);
    cluster.heal();
    expect_receipts(&mut cluster, &order, &[]);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Repeat]);
}

#[test]
fn a_cancellation_and_a_new_route_reach_a_mate_that_has_the_old_order() {
    let mut cluster = crews(3, 0.0, 1);
    let [cancelled, replaced] = [(); 2].map(|()| cluster.at("ic").evacuate(CREW));
    expect_receipts(&mut cluster, &replaced, &[]);
    let cut = miss(&mut cluster, DEVICE);
    cluster.call("ic", cancel(&cancelled)).unwrap();
    let route = cluster.at("ic").issue(NewCommand { replaces: vec![replaced], ..evacuation("") });
    expect_receipts(&mut cluster, &route, &[DEVICE]);
    expect_receipts(&mut cluster, &cancelled, &[DEVICE]);
    leave_relays(&mut cluster, 3);
    cluster.mend(cut);
    cluster.expect_delivery(DEVICE, &route);
    cluster.expect("it is cancelled", |it| it.at(DEVICE).entries_for(&cancelled).contains(&EntryType::Cancelled));
}

#[test]
fn a_call_off_reaches_a_mate_that_has_the_withdrawal_of_each_route() {
    let mut cluster = crews(3, 0.0, 1);
    let old = cluster.at("d1").evacuate(CREW);
    cluster.run_for(MINUTE);
    let apart = cluster.cut("d1");
    let change = NewCommand { replaces: vec![old], ..evacuation("") };
    let routes = ["ic", "d1"].map(|unit| (unit, cluster.at(unit).issue(change.clone())));
    cluster.mend(apart);
    cluster.run_for(MINUTE);
    let apart = cluster.cut("d1");
    routes.iter().for_each(|(unit, id)| _ = cluster.call(unit, cancel(id)).unwrap());
    cluster.mend(apart);
    cluster.run_for(MINUTE);
    let cut = miss(&mut cluster, DEVICE);
    cluster.call("ic", cancel(&routes[0].1)).unwrap();
    expect_receipts(&mut cluster, &routes[0].1, &[DEVICE]);
    leave_relays(&mut cluster, 3);
    cluster.mend(cut);
    cluster.expect("it is off", |it| {
        routes.iter().all(|(_, id)| it.at(DEVICE).entries_for(id).contains(&EntryType::Cancelled))
    });
}

#[test]
fn a_mate_that_knows_of_the_cancellation_never_takes_the_order_from_one_that_does_not() {
    let mut cluster = crews(3, 0.0, 1);
    let first = miss(&mut cluster, MATE);
    let order = cluster.at("ic").evacuate(CREW);
    expect_receipts(&mut cluster, &order, &[MATE]);
    let second = miss(&mut cluster, DEVICE);
    cluster.call("ic", cancel(&order)).unwrap();
    expect_receipts(&mut cluster, &order, &[DEVICE, MATE]);
    cluster.mend(first);
    expect_receipts(&mut cluster, &order, &[DEVICE]);
    cluster.kill(THIRD);
    leave_relays(&mut cluster, 2);
    cluster.mend(second);
    cluster.expect("it is cancelled", |it| it.at(DEVICE).entries_for(&order).contains(&EntryType::Cancelled));
    assert_eq!(cluster.at(MATE).entries_for(&order), []);
}

#[test]
fn a_mate_that_restarts_on_an_empty_disk_is_given_it_all_again() {
    let mut cluster = crews(3, 0.0, 1);
    let order = cluster.at("ic").evacuate("ic");
    expect_receipts(&mut cluster, &order, &[]);
    leave_relays(&mut cluster, 3);
    call_mayday(&mut cluster, MATE, "pinned down");
    cluster.expect("it has the mayday", |it| maydays(it, DEVICE).len() == 1);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.expect_delivery(DEVICE, &order);
    let lists_it = |it: &mut Cluster| matches!(it.call(DEVICE, Request::Maydays(MaydaysQuery::default())), Ok(Reply::Maydays(all)) if all.maydays.len() == 1);
    cluster.expect("it has the mayday again", lists_it);
}

#[test]
fn a_radio_that_starts_after_the_order_takes_an_evacuation_of_any_unit_above_it() {
    for disk in [StartDisk::Kept, StartDisk::Empty] {
        let mut cluster = crews(3, 0.0, 1);
        cluster.kill(DEVICE);
        let orders = ["d1", STRIKE, CREW].map(|unit| cluster.at("ic").evacuate(unit));
        let of_others = cluster.at("ic").evacuate("d1-s1-c2");
        expect_receipts(&mut cluster, &orders[2], &[DEVICE]);
        expect_receipts(&mut cluster, &of_others, &[]);
        leave_relays(&mut cluster, 3);
        cluster.start(DEVICE, disk);
        orders.iter().for_each(|order| cluster.expect_delivery(DEVICE, order));
        assert_eq!(cluster.at(DEVICE).entries_for(&of_others), []);
    }
}

#[test]
fn mates_hand_in_the_mayday_of_a_caller_whose_radio_has_died() {
    let mut cluster = crews(3, 0.0, 1);
    leave_relays(&mut cluster, 3);
    let mayday = call_mayday(&mut cluster, DEVICE, "pinned down");
    cluster.expect("a mate has it", |it| maydays(it, MATE).len() == 1);
    cluster.kill(DEVICE);
    cluster.heal();
    expect_open(&mut cluster, &["ic", "d1-s1-c2-u1"], &[&mayday]);
    assert_eq!(maydays(&mut cluster, "ic"), [(DEVICE.into(), "pinned down".into())]);
    clear(&mut cluster, "ic", &mayday);
    expect_open(&mut cluster, &[MATE, THIRD], &[]);
}

#[test]
fn a_mate_hands_in_more_maydays_than_its_link_has_room_for_at_once() {
    let mut cluster = crews(2, 0.0, 1);
    leave_relays(&mut cluster, 2);
    (0..12).for_each(|number| _ = call_mayday(&mut cluster, DEVICE, &format!("call {number}")));
    cluster.expect("its mate has them", |it| maydays(it, MATE).len() == 12);
    cluster.kill(DEVICE);
    cluster.heal();
    cluster.expect("ic has them", |it| maydays(it, "ic").len() == 12);
}

#[test]
fn a_dead_callers_mayday_outlasts_a_restart_of_every_mate_and_is_handed_on_and_in() {
    for last in [MATE, THIRD] {
        let mut cluster = crews(3, 0.0, 1);
        leave_relays(&mut cluster, 3);
        cluster.kill(THIRD);
        let mayday = call_mayday(&mut cluster, DEVICE, "pinned down");
        cluster.expect("a mate has it", |it| maydays(it, MATE).len() == 1);
        cluster.kill(DEVICE);
        cluster.run_for(SECOND);
        cluster.restart(MATE, StartDisk::Kept);
        if last == THIRD {
            cluster.start(THIRD, StartDisk::Kept);
            cluster.run_for(MINUTE);
            cluster.kill(MATE);
            cluster.restart(THIRD, StartDisk::Kept);
        }
        cluster.heal();
        expect_open(&mut cluster, &["ic"], &[&mayday]);
        assert_eq!(maydays(&mut cluster, "ic"), [(DEVICE.into(), "pinned down".into())]);
    }
}

#[test]
fn a_radio_that_joins_from_another_division_shares_evacuations_and_maydays_with_its_new_mates() {
    let (mut cluster, newcomer) =
        (Cluster::ready_on_nets("2x1x2x3", "tiers = ['crew']\nhidden = 0.0", 1), "d2-s1-c1-u1");
    let cut = miss(&mut cluster, newcomer);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(MATE, &order);
    leave_relays(&mut cluster, 3);
    cluster.stray(newcomer);
    cluster.call(newcomer, place(CREW)).unwrap();
    cluster.walk(newcomer, CREW);
    cluster.mend(cut);
    cluster.expect_delivery(newcomer, &order);
    call_mayday(&mut cluster, newcomer, "pinned down");
    call_mayday(&mut cluster, MATE, "trapped");
    cluster.expect("each has both", |it| [newcomer, MATE, THIRD].iter().all(|radio| maydays(it, radio).len() == 2));
    cluster.kill(newcomer);
    cluster.heal();
    cluster.expect("ic has both", |it| maydays(it, "ic").len() == 2);
}

#[test]
fn a_radio_that_another_division_has_revoked_gets_nothing() {
    let (mut cluster, stolen) = (Cluster::ready_on_nets("2x1x2x3", "tiers = ['crew']\nhidden = 0.0", 1), "d2-s1-c1-u1");
    let cut = miss(&mut cluster, stolen);
    revoke(&mut cluster, stolen);
    cluster.run_for(3 * MINUTE);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(MATE, &order);
    leave_relays(&mut cluster, 3);
    cluster.stray(stolen);
    cluster.walk(stolen, CREW);
    cluster.mend(cut);
    cluster.run_for(90 * SECOND);
    assert_eq!(cluster.at(stolen).entries_for(&order), []);
    assert!(cluster.at(MATE).counter("handshakes_refused") > 0, "they hear each other");
}

#[test]
fn a_radio_that_hears_only_a_stray_gets_its_evacuation_and_gives_it_a_mayday() {
    for seed in 1..=3 {
        let mut cluster = crews(3, 0.0, seed);
        leave_relays(&mut cluster, 2);
        cluster.partition([&[DEVICE], &[THIRD]]);
        cluster.run_for(MINUTE);
        let order = cluster.at("ic").evacuate(CREW);
        call_mayday(&mut cluster, DEVICE, "pinned down");
        cluster.expect_delivery(DEVICE, &order);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Repeat]);
        cluster.expect("its mate has the mayday", |it| maydays(it, MATE).len() == 1);
        cluster.expect("and hands it in", |it| maydays(it, "ic").len() == 1);
        expect_receipts(&mut cluster, &order, &[DEVICE]);
    }
}

#[test]
fn a_radio_that_is_known_to_be_revoked_gets_nothing_and_gives_nothing() {
    let mut cluster = crews(3, 0.0, 1);
    let cut = miss(&mut cluster, DEVICE);
    revoke(&mut cluster, DEVICE);
    // No order names it any more.
    cluster.run_for(3 * MINUTE);
    let order = cluster.at("ic").evacuate(CREW);
    cluster.expect_delivery(MATE, &order);
    cluster.run_for(30 * SECOND);
    leave_relays(&mut cluster, 3);
    cluster.mend(cut);
    call_mayday(&mut cluster, DEVICE, "a thief's");
    call_mayday(&mut cluster, MATE, "pinned down");
    say(&mut cluster, MATE, "meet at the saddle");
    cluster.run_for(90 * SECOND);
    assert_eq!(maydays(&mut cluster, THIRD), [(MATE.into(), "pinned down".into())]);
    assert_eq!(maydays(&mut cluster, DEVICE), [(DEVICE.into(), "a thief's".into())]);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), []);
    assert_eq!(messages(&mut cluster, DEVICE), [""; 0]);
    assert!(cluster.at(MATE).counter("handshakes_refused") > 0);
}
