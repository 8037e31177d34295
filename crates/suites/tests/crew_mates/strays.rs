//! A radio that hears neither its head nor the standby is served through a crew-mate.

use echelon_sim::{Options, SECOND, StartDisk, run};

use super::*;

fn with_stray(size: usize, seed: u64) -> Cluster {
    let mut cluster = crews(size, 0.0, seed);
    cluster.stray(DEVICE);
    cluster.run_for(5 * SECOND);
    cluster
}

#[test]
fn a_stray_is_evacuated_and_its_receipt_answer_mayday_and_message_come_back() {
    for seed in 1..=3 {
        let mut cluster = with_stray(4, seed);
        let order = cluster.at("ic").evacuate(CREW);
        cluster.expect_delivery(DEVICE, &order);
        assert_eq!(cluster.at(DEVICE).entries_for(&order), [EntryType::Applied], "its session proves the order new");
        cluster.call(DEVICE, answer(&order, Answer::Unable)).unwrap();
        cluster.expect("ic has its answer", |it| it.at("ic").roll_call(&order).unable == [DEVICE]);

        let mayday = call_mayday(&mut cluster, DEVICE, "pinned down");
        expect_open(&mut cluster, &["ic", MATE], &[&mayday]);
        say(&mut cluster, DEVICE, "on my way");
        say(&mut cluster, MATE, "stay put");
        cluster.expect("its message comes", |it| messages(it, CREW).len() == 2 && messages(it, DEVICE).len() == 2);

        cluster.call("ic", cancel(&order)).unwrap();
        cluster.expect("it hears of the end", |it| it.at(DEVICE).entries_for(&order).contains(&EntryType::Cancelled));
    }
}

#[test]
fn a_stray_stays_present_and_its_positions_come_within_half_a_minute() {
    let mut cluster = with_stray(4, 1);
    for step in 0..10 {
        let latitude = 40.0 + f64::from(step) / 100.0;
        cluster.at(DEVICE).emit(fix(latitude));
        let has_it = |it: &mut Cluster| it.at("ic").latitude(DEVICE).is_some_and(|at| (at - latitude).abs() < 1e-3);
        assert!(cluster.run_until(30 * SECOND, has_it), "fix {step}");
        for _ in 0..10 {
            cluster.run_for(2 * SECOND);
            assert!(cluster.at("ic").member(DEVICE).present, "after fix {step}");
        }
    }
}

#[test]
fn a_stray_that_starts_on_an_empty_disk_has_its_hello_carried() {
    let mut cluster = with_stray(6, 1);
    let order = cluster.at("ic").evacuate(CREW);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.expect_delivery(DEVICE, &order);
    cluster.expect_service(DEVICE);
}

#[test]
fn a_strays_hello_is_carried_where_no_frame_can_hold_it() {
    for seed in 1..=2 {
        let mut cluster = Cluster::ready_on_nets("1x1x2x6", "tiers = ['crew']\nhidden = 0.0\nmtu = 200", seed);
        cluster.stray(DEVICE);
        let order = cluster.at("ic").evacuate(CREW);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.expect("it has confirmed", |it| it.at("ic").roll_call(&order).pending.is_empty());
    }
}

#[test]
fn any_one_mate_will_do() {
    for last in [MATE, THIRD] {
        let mut cluster = with_stray(3, 1);
        cluster.expect_service(DEVICE);
        cluster.kill(if last == MATE { THIRD } else { MATE });
        cluster.expect_service(DEVICE);
    }
}

#[test]
fn with_no_mate_a_stray_stays_pending_and_is_served_directly_when_it_is_back() {
    let mut cluster = with_stray(2, 1);
    cluster.expect_service(DEVICE);
    cluster.kill(MATE);
    let order = cluster.at("ic").evacuate(DEVICE);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&order).pending, [DEVICE]);
    assert!(!cluster.at("ic").member(DEVICE).present);
    cluster.heal();
    cluster.expect_service(DEVICE);
}

#[test]
fn a_stray_is_carried_to_the_standby_when_its_head_dies() {
    let mut cluster = with_stray(6, 1);
    cluster.expect_service(DEVICE);
    cluster.kill(CREW);
    cluster.expect_service(DEVICE);
}

#[test]
fn a_stray_that_joins_another_crew_is_carried_there() {
    let (mut cluster, crew) = (with_stray(4, 1), "d1-s1-c2");
    cluster.expect_service(DEVICE);
    cluster.call(DEVICE, place(crew)).unwrap();
    cluster.walk(DEVICE, crew);
    cluster.expect_service(DEVICE);
    assert!(cluster.at(DEVICE).status().via.is_some_and(|mate| mate.starts_with(crew)));
}

#[test]
fn a_stray_names_only_a_mate_that_has_carried_it() {
    let mut cluster = with_stray(3, 1);
    cluster.expect_service(DEVICE);
    let carrier = cluster.at(DEVICE).status().via.unwrap();
    cluster.cut(DEVICE);
    call_mayday(&mut cluster, DEVICE, "pinned down");
    for _ in 0..40 {
        cluster.run_for(SECOND);
        assert!(cluster.at(DEVICE).status().via.is_none_or(|via| via == carrier));
    }
    assert_eq!(cluster.at(DEVICE).status().via, None);
}

#[test]
fn a_revoked_stray_gets_no_order_and_calls_no_mayday() {
    let mut cluster = with_stray(4, 1);
    cluster.expect_service(DEVICE);
    let cut = cluster.cut(DEVICE);
    revoke(&mut cluster, DEVICE);
    cluster.run_for(20 * SECOND);
    call_mayday(&mut cluster, DEVICE, "a thief's");
    let order = cluster.at("ic").evacuate(CREW);
    cluster.mend(cut);
    cluster.expect_delivery(MATE, &order);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), []);
    assert_eq!(maydays(&mut cluster, "ic"), []);
    assert!(cluster.at(CREW).counter("handshakes_refused") > 0, "a mate has carried its hello");
}

#[test]
fn with_two_strays_in_each_crew_every_promise_holds_under_load() {
    let text = "shape = '1x1x2x10'
        duration_s = 120
        net = { tiers = ['crew', 'strike'] }
        step = [
            { at_s = 0, do = 'stray', nodes = { tier = 'device', count = 2, in_each = 'crew' } },
            { at_s = 15, every_s = 20, times = 5, do = 'command', nodes = 'ic', cancel_after_s = 30 },
            { at_s = 20, do = 'burst', kind = 'mayday', nodes = 'd1-s1-c1', over_s = 60 },
        ]";
    let report = run(&text.parse().unwrap(), &Options::default()).unwrap();
    assert!(report.ok, "{report}");
}
