//! A change on paper takes no one off the ground, so it makes no reply whole.

use echelon_api::{EntryType, Maydays, Message, NewMessage, Request, body_of};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const TEAM_MATE: &str = "d1-s1-c2-u1";

fn running(shape: &str, has_deputy: bool) -> Cluster {
    let mut cluster = Cluster::changing(shape, has_deputy, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster
}

fn maydays(cluster: &mut Cluster, node: &str) -> Maydays {
    body_of!(Maydays)(cluster.call(node, Request::Maydays(Default::default())).unwrap())
}

fn warn(cluster: &mut Cluster, from: &str, to: &str) -> String {
    let message = NewMessage { to: to.into(), text: "Spot fire below you".into() };
    body_of!(Said)(cluster.call(from, Request::Say { message, key: None }).unwrap()).id
}

fn receipt(cluster: &mut Cluster, node: &str, id: &str) -> Message {
    body_of!(Message)(cluster.call(node, Request::Message { id: id.into() }).unwrap())
}

/// Its radios stay in touch through the other crew.
fn hide_relay(cluster: &mut Cluster) {
    cluster.partition([&[CREW], &["ic", DEVICE]]);
}

#[track_caller]
fn await_saved_moves(cluster: &mut Cluster, node: &str) {
    cluster.expect("the move is saved", |it| units_at(it, node).units.iter().all(|it| it.also_under.is_empty()));
}

#[track_caller]
fn expect_all_clear(cluster: &mut Cluster, node: &str, id: &str) {
    let is_clear = cluster.run_until(MINUTE, |cluster| {
        let roll = cluster.at(node).roll_call(id);
        roll.partial.is_none() && !roll.stale && roll.applied == roll.targets
    });
    assert!(is_clear, "on {node}: {:?}", cluster.at(node).roll_call(id));
}

#[test]
fn a_hidden_crew_that_is_being_moved_keeps_its_old_chain_partial() {
    for (unit, parent, target) in [(CREW, "d2-s1", "d1"), (CREW, "d1-s2", STRIKE), (STRIKE, "d2", "d1")] {
        let mut cluster = running("2x2x2x1", false);
        hide_relay(&mut cluster);
        cluster.call("ic", transfer(unit, parent)).unwrap();
        cluster.run_for(20 * SECOND);
        let id = cluster.at("ic").evacuate(target);
        cluster.run_for(2 * MINUTE);
        for node in ["ic", target] {
            for partial in [cluster.at(node).roll_call(&id).partial, maydays(&mut cluster, node).partial] {
                assert_eq!(partial.unwrap_or_default().out_of_reach, [CREW], "{unit} to {parent}, on {node}");
            }
        }
        cluster.heal();
        ["ic", target].into_iter().for_each(|node| expect_all_clear(&mut cluster, node, &id));
    }
}

#[test]
fn a_crew_that_can_not_save_its_move_answers_its_old_chain() {
    let mut cluster = running("2x2x2x1", false);
    cluster.set_disk_stalled(CREW, true);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(2 * MINUTE);
    for issuer in ["ic", "d1"] {
        let id = cluster.at(issuer).evacuate("d1");
        cluster.run_for(10 * SECOND);
        ["ic", "d1"].into_iter().for_each(|node| expect_all_clear(&mut cluster, node, &id));
        assert_eq!(cluster.at("d1").roll_call(&id).targets, 4);
    }
}

#[test]
fn the_old_chain_keeps_a_unit_until_its_new_parent_has_the_move() {
    for (unit, parent) in [(STRIKE, "d2"), (CREW, "d2-s1")] {
        let mut cluster = running("2x2x1x1", false);
        cluster.cut("d2");
        cluster.call("ic", transfer(unit, parent)).unwrap();
        cluster.run_for(MINUTE);
        let [old, new] = ["d1", "d2"].map(|division| cluster.at(division).evacuate(division));
        cluster.expect_delivery(DEVICE, &old);
        assert!([CREW, DEVICE].iter().all(|node| cluster.at(node).standing().contains(&old)));
        cluster.heal();
        cluster.expect_delivery(DEVICE, &new);
        await_saved_moves(&mut cluster, "ic");
    }
}

#[test]
fn a_whole_roll_call_is_as_old_as_the_last_word_of_a_silent_post() {
    for (silent, node, target) in [("ic", "ic2", "ic"), ("ic2", "ic", "ic"), ("ic", "d1", "d1"), ("ic2", "d1", "d1")] {
        let mut cluster = running("2x1x1x1", true);
        cluster.kill(silent);
        let since = cluster.now();
        let [id, to_crew] = [target, CREW].map(|target| cluster.at(node).evacuate(target));
        // A division has no date of the deputy's, and goes by whether it is in reach.
        cluster.run_for(if (silent, node) == ("ic2", "d1") { 20 * SECOND } else { 0 });
        for _ in 0..100 {
            cluster.run_for(SECOND);
            let silent_ms = (cluster.now() - since) / 1_000;
            let age = cluster.at(node).roll_call(&id).targets_age_ms;
            assert!(age.is_none_or(|age| age >= silent_ms), "{age:?} on {node}, {silent_ms} ms after {silent}");
        }
        assert!(cluster.at(node).roll_call(&id).targets_age_ms.is_some_and(|age| age < 200_000));
        assert!(cluster.at(node).roll_call(&to_crew).targets_age_ms.is_some_and(|age| age < 40_000));
    }
}

#[test]
fn a_silent_post_may_have_heard_a_mayday() {
    let mut cluster = running("2x1x1x1", true);
    cluster.kill("ic");
    cluster.run_for(2 * MINUTE);
    assert_eq!(maydays(&mut cluster, "ic2").partial.unwrap_or_default().out_of_reach, ["ic"]);
    assert_eq!(maydays(&mut cluster, "d1").partial, None);
    cluster.start("ic", StartDisk::Kept);
    cluster.expect("the list is whole", |cluster| maydays(cluster, "ic2").partial.is_none());
}

#[test]
fn an_evacuation_follows_a_radio_that_was_out_of_range_as_its_unit_was_moved() {
    for (unit, parent) in [(CREW, "d2-s1"), (STRIKE, "d2")] {
        let mut cluster = running("2x2x2x2", false);
        let ridge = cluster.cut(DEVICE);
        cluster.run_for(20 * SECOND);
        let orders = [("d1", "d1"), ("ic", "d1"), ("d1", CREW), ("d1", DEVICE)];
        let orders = orders.map(|(issuer, target)| cluster.at(issuer).evacuate(target));
        cluster.run_for(20 * SECOND);
        cluster.call("ic", transfer(unit, parent)).unwrap();
        cluster.relink(unit, parent);
        await_saved_moves(&mut cluster, "ic");
        cluster.settle(unit);
        cluster.run_for(20 * SECOND);
        let later = cluster.at("d1").evacuate("d1");
        [CREW, "d2", "d1"].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        cluster.run_for(MINUTE);
        for id in &orders {
            assert_eq!(["d1", "ic"].map(|node| cluster.at(node).roll_call(id).pending), [[DEVICE]; 2], "{id}");
        }
        cluster.mend(ridge);
        for id in &orders {
            cluster.expect_delivery(DEVICE, id);
            expect_all_clear(&mut cluster, "d1", id);
        }
        assert_eq!(cluster.at(DEVICE).entries_for(&later), []);
        cluster.call("d1", cancel(&orders[0])).unwrap();
        cluster.expect("it is cancelled", |it| it.at(DEVICE).entries_for(&orders[0]).contains(&EntryType::Cancelled));
    }
}

#[test]
fn an_evacuation_follows_a_unit_that_was_moved_while_its_issuer_was_cut_off() {
    let mut cluster = running("2x2x1x1", false);
    cluster.partition([&["d1"], &["ic", STRIKE, "d1-s2"]]);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(MINUTE);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    await_saved_moves(&mut cluster, "ic");
    cluster.heal();
    cluster.expect_delivery(DEVICE, &id);
    expect_all_clear(&mut cluster, "d1", &id);
}

#[test]
fn a_radio_that_has_not_heard_of_its_retirement_may_have_a_mayday_and_lack_a_warning() {
    let mut cluster = running("1x1x2x2", false);
    cluster.cut(DEVICE);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(2 * MINUTE);
    let id = warn(&mut cluster, TEAM_MATE, STRIKE);
    cluster.run_for(20 * SECOND);
    for node in ["ic", "d1", STRIKE, TEAM_MATE] {
        assert_eq!(maydays(&mut cluster, node).partial.unwrap_or_default().absent, 1, "{node}");
        assert_eq!(receipt(&mut cluster, node, &id).pending.unwrap(), [DEVICE], "{node}");
    }
    cluster.heal();
    for node in ["ic", TEAM_MATE] {
        cluster.expect("the list is whole", |cluster| maydays(cluster, node).partial.is_none());
        cluster.expect("all have it", |cluster| receipt(cluster, node, &id).is_delivered());
    }
}

#[test]
fn a_warning_is_not_delivered_while_a_crew_of_its_team_is_hidden() {
    for is_moved in [false, true] {
        let mut cluster = running("2x1x2x1", false);
        hide_relay(&mut cluster);
        if is_moved {
            cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
        }
        let id = warn(&mut cluster, TEAM_MATE, STRIKE);
        for _ in 0..120 {
            cluster.run_for(SECOND);
            assert!(!receipt(&mut cluster, TEAM_MATE, &id).is_delivered());
        }
        assert!(receipt(&mut cluster, "ic", &id).stale);
        cluster.heal();
        for node in ["ic", TEAM_MATE] {
            cluster.expect("all have it", |cluster| receipt(cluster, node, &id).is_delivered());
        }
    }
}

/// With the id of an evacuation that awaits the radio. Its team's disk is stalled.
fn after_a_missed_undoing() -> (Cluster, String) {
    let mut cluster = running("2x2x1x2", false);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.relink(STRIKE, "d2");
    cluster.run_for(MINUTE);
    let id = cluster.at("ic").evacuate("d1");
    let fade = cluster.cut(DEVICE);
    cluster.set_disk_stalled(STRIKE, true);
    for division in ["d1", "d2"] {
        cluster.call("ic", transfer(STRIKE, division)).unwrap();
        cluster.run_for(20 * SECOND);
    }
    cluster.mend(fade);
    cluster.run_for(30 * SECOND);
    (cluster, id)
}

#[test]
fn a_radio_that_missed_a_move_that_was_undone_gets_the_evacuation_that_awaits_it() {
    let (mut cluster, id) = after_a_missed_undoing();
    cluster.set_disk_stalled(STRIKE, false);
    cluster.expect_delivery(DEVICE, &id);
    await_saved_moves(&mut cluster, "ic");
}

#[test]
fn a_list_of_maydays_is_soon_whole_after_a_relay_that_held_some_back_has_restarted() {
    let mut cluster = running("1x1x1x2", false);
    let ridge = cluster.cut(CREW);
    (0..30).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", &"trapped ".repeat(100))));
    cluster.run_for(20 * SECOND);
    cluster.mend(ridge);
    cluster.expect("the first have come", |cluster| maydays(cluster, STRIKE).total > 0);
    cluster.restart(CREW, StartDisk::Kept);
    cluster.expect("the list is whole", |cluster| maydays(cluster, STRIKE).partial.is_none());
    assert_eq!(maydays(&mut cluster, STRIKE).total, 30);
}

#[test]
fn an_evacuation_follows_a_new_radio_of_the_same_name_and_stays_on_its_list() {
    let mut cluster = running("2x1x2x1", false);
    cluster.kill(DEVICE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(20 * SECOND);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(MINUTE);
    let key = key_from(&mut cluster, "ic", enrolment(replacement(DEVICE)));
    cluster.start_new(DEVICE, &key);
    cluster.expect_delivery(DEVICE, &id);
    expect_all_clear(&mut cluster, "d1", &id);
    cluster.run_for(20 * SECOND);
    assert!([CREW, DEVICE].iter().all(|node| cluster.at(node).standing().contains(&id)));
}

#[test]
fn a_radio_does_not_await_a_crew_of_its_team_that_has_gone_home() {
    let mut cluster = running("1x1x2x2", false);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    cluster.run_for(MINUTE);
    cluster.switch_off(CREW);
    cluster.run_for(2 * MINUTE);
    let id = warn(&mut cluster, TEAM_MATE, STRIKE);
    cluster.expect("all have it", |cluster| receipt(cluster, TEAM_MATE, &id).is_delivered());
    assert_eq!(maydays(&mut cluster, TEAM_MATE).partial, None);
}

#[test]
fn a_preview_and_a_search_for_help_name_a_hidden_crew() {
    let mut cluster = running("1x1x2x1", false);
    hide_relay(&mut cluster);
    cluster.run_for(2 * MINUTE);
    let near = serde_json::from_str(r#"{"lat": 40, "lon": -112}"#).unwrap();
    for request in [Request::Preview(evacuation("d1")), Request::Nearest(near)] {
        let reply = serde_json::to_string(&cluster.call("ic", request).unwrap()).unwrap();
        assert!(reply.contains(&format!(r#""out_of_reach":["{CREW}"]"#)), "{reply}");
    }
}

#[test]
fn a_moved_team_with_no_standby_keeps_its_old_way_until_it_hears_its_new_parent() {
    let mut cluster = ready_with("2x1x1x1", echelon_incident::Settings { neighbours: false, ..Default::default() });
    cluster.sever(|lower, upper| (lower, upper) == (STRIKE, "d2"));
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.expect_service(DEVICE);
}

#[test]
fn an_evacuation_follows_a_unit_that_was_moved_just_before_its_cut_off_issuer_gave_it() {
    let mut cluster = running("2x2x1x1", false);
    cluster.partition([&["d1"], &["ic", STRIKE, "d1-s2"]]);
    cluster.set_disk_stalled(STRIKE, true);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.set_disk_stalled(STRIKE, false);
    await_saved_moves(&mut cluster, "ic");
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("d1").roll_call(&id).targets, 2);
    assert_ne!(cluster.at(DEVICE).entries_for(&id), []);
    expect_all_clear(&mut cluster, "d1", &id);
}

#[test]
fn an_evacuation_follows_a_unit_if_its_cut_off_issuer_can_no_longer_date_it() {
    let mut cluster = running("2x2x1x1", false);
    cluster.partition([&["d1"], &["ic", STRIKE, "d1-s2"]]);
    let id = cluster.at("d1").evacuate("d1");
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    await_saved_moves(&mut cluster, "ic");
    cluster.run_for(MINUTE);
    cluster.names().iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    cluster.heal();
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn an_evacuation_does_not_follow_a_unit_that_had_left_before_its_cut_off_issuer_gave_it() {
    for divisions in [&["d2"][..], &["d2", "d3"]] {
        let mut cluster = running("3x2x1x1", false);
        cluster.partition([&["d1"], &["ic", STRIKE, "d1-s2"]]);
        for division in divisions {
            cluster.call("ic", transfer(STRIKE, division)).unwrap();
            cluster.relink(STRIKE, division);
            await_saved_moves(&mut cluster, "ic");
        }
        cluster.run_for(5 * SECOND);
        let id = cluster.at("d1").evacuate("d1");
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("d1").roll_call(&id).left, [DEVICE]);
        assert_eq!(cluster.at(DEVICE).entries_for(&id), []);
    }
}

#[test]
fn a_warning_follows_a_radio_that_was_off_as_its_crew_was_moved() {
    for is_crew_hidden in [false, true] {
        let mut cluster = running("2x1x2x1", false);
        cluster.kill(DEVICE);
        if is_crew_hidden {
            cluster.partition([&[STRIKE], &["ic", CREW]]);
        }
        let id = warn(&mut cluster, TEAM_MATE, STRIKE);
        cluster.run_for(20 * SECOND);
        cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
        cluster.relink(CREW, "d2-s1");
        cluster.run_for(2 * MINUTE);
        cluster.heal();
        await_saved_moves(&mut cluster, "ic");
        cluster.settle(CREW);
        cluster.run_for(MINUTE);
        for node in ["ic", TEAM_MATE] {
            assert_eq!(receipt(&mut cluster, node, &id).pending.unwrap(), [DEVICE], "{node}, {is_crew_hidden}");
        }
        cluster.start(DEVICE, StartDisk::Kept);
        for node in ["ic", TEAM_MATE] {
            cluster.expect("all have it", |cluster| receipt(cluster, node, &id).is_delivered());
        }
        assert_eq!(receipt(&mut cluster, DEVICE, &id).from, TEAM_MATE);
    }
}

#[test]
fn a_radio_that_missed_an_undone_move_gets_its_evacuation_though_its_team_saves_nothing() {
    let (mut cluster, id) = after_a_missed_undoing();
    cluster.expect_delivery(DEVICE, &id);
    cluster.expect("no one is pending", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
}

#[test]
fn a_caller_who_has_gone_home_keeps_no_list_stale() {
    let mut cluster = running("2x2x2x1", false);
    cluster.at(DEVICE).emit(critical("mayday", "Broken leg"));
    cluster.expect("it is listed", |cluster| maydays(cluster, "ic").total == 1);
    cluster.switch_off(CREW);
    cluster.call("ic", transfer(STRIKE, "d2")).unwrap();
    cluster.relink(STRIKE, "d2");
    cluster.call("ic", retirement(CREW, true)).unwrap();
    cluster.run_for(2 * MINUTE);
    assert_eq!(
        ["d1", "d2"].map(|node| maydays(&mut cluster, node)).map(|it| (it.total, it.stale)),
        [(0, false), (1, false)]
    );
}

#[test]
fn a_warning_from_behind_a_ridge_follows_a_crew_that_was_moved_meanwhile() {
    let mut cluster = running("2x1x2x1", false);
    cluster.cut(TEAM_MATE);
    let id = warn(&mut cluster, TEAM_MATE, STRIKE);
    cluster.run_for(20 * SECOND);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    await_saved_moves(&mut cluster, "ic");
    cluster.run_for(20 * SECOND);
    cluster.kill(DEVICE);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert!(!receipt(&mut cluster, TEAM_MATE, &id).is_delivered());
}

#[test]
fn a_cut_off_issuers_evacuation_follows_a_newcomer_whose_crew_is_then_moved() {
    let mut cluster = running("2x1x2x1", false);
    cluster.partition([&["d1"], &["ic", STRIKE, CREW, "d1-s1-c2"]]);
    cluster.call("ic", enrolment(newcomer("Sawyer", CREW))).unwrap();
    cluster.run_for(MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(8 * SECOND);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    await_saved_moves(&mut cluster, "ic");
    cluster.run_for(5 * SECOND);
    cluster.heal();
    cluster.run_for(MINUTE);
    let roll = cluster.at("d1").roll_call(&id);
    assert_eq!(roll.applied, 2);
    assert_eq!(roll.pending, ["Sawyer"]);
}
