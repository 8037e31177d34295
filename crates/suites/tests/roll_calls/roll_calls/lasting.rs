//! What keeps a reply from being an all-clear outlasts a restart, and a node does not vouch for what it is no longer told.

use echelon_api::{NewMessage, Request, body_of};
use echelon_node::wire::{Advert, Item};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const NEWCOMER: &str = "d1-s1-c2-u1";

fn named_by(cluster: &mut Cluster, node: &str, id: &str, code: &str) -> Option<Vec<String>> {
    cluster.at(node).roll_call(id).command.doubts.into_iter().find(|doubt| doubt.code == code).map(|doubt| doubt.names)
}

#[test]
fn a_newcomer_whom_a_reassignment_left_behind_is_named_whoever_restarts() {
    for (early, late) in [(None, Some("ic")), (Some("ic"), None), (Some("d1"), Some("ic"))] {
        let mut cluster = Cluster::ready("1x2x2x2", 1);
        cluster.run_for(20 * SECOND);
        cluster.cut("d1");
        cluster.at(NEWCOMER).call(place(CREW)).unwrap();
        cluster.run_for(30 * SECOND);
        let id = cluster.at("ic").issue(reassignment(CREW, "d1-s2-c1"));
        early.into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        cluster.heal();
        cluster.run_for(MINUTE);
        cluster.at("d1-s1-c2-u2").call(place(CREW)).unwrap();
        late.into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        cluster.run_for(MINUTE);
        assert_eq!(named_by(&mut cluster, "ic", &id, "left_behind").unwrap_or_default(), [NEWCOMER], "{early:?}");
    }
}

#[test]
fn a_former_team_does_not_vouch_for_the_order_of_a_crew_that_has_gone() {
    let mut cluster = Cluster::changing("2x2x1x1", false, &[], 1);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.expect_delivery(DEVICE, &id);
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.relink(CREW, "d2-s1");
    cluster.run_for(MINUTE);
    for node in [STRIKE, "d1", "ic", "d2-s1", CREW, DEVICE] {
        assert_eq!(
            named_by(&mut cluster, node, &id, "maybe_ended").is_some(),
            [STRIKE, "d1"].contains(&node),
            "{node}"
        );
    }
}

#[test]
fn a_relay_that_was_packed_before_its_retirement_is_named() {
    let mut cluster = Cluster::changing("1x1x2x1", false, &[], 1);
    cluster.kill(CREW);
    for gone in [false, true] {
        cluster.call("ic", retirement(CREW, gone)).unwrap();
        cluster.run_for(MINUTE);
        let names = Vec::from_iter(cluster.at("ic").status().doubts.into_iter().flat_map(|doubt| doubt.names));
        assert_eq!(names, if gone { &[][..] } else { &[CREW] });
    }
}

#[test]
fn a_repeated_message_has_its_true_age_and_receipt() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let message = NewMessage { to: CREW.into(), text: "Spot fire".into() };
    let say = |cluster: &mut Cluster| {
        body_of!(Said)(cluster.call(DEVICE, Request::Say { message: message.clone(), key: Some("k".into()) }).unwrap())
    };
    let id = say(&mut cluster).id;
    cluster.run_for(20 * SECOND);
    let again = say(&mut cluster);
    assert!(again.age_ms >= Some(20_000) && again.is_delivered(), "{again:?}");
    cluster.restart(DEVICE, StartDisk::Kept);
    let again = say(&mut cluster);
    assert_eq!((again.id, again.age_ms), (id, None));
}

#[test]
fn a_target_that_one_post_revokes_stays_on_the_order_of_the_other_which_has_lost_its_disk() {
    let mut cluster = Cluster::changing("2x1x1x2", true, &[], 1);
    cluster.kill(DEVICE);
    let id = cluster.at("ic2").evacuate("ic");
    cluster.run_for(20 * SECOND);
    cluster.kill("ic2");
    revoke(&mut cluster, DEVICE);
    cluster.start("ic2", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(["ic", "ic2"].map(|post| cluster.at(post).roll_call(&id).left), [[DEVICE]; 2]);
}

#[test]
fn a_message_follows_its_sender_to_the_units_of_another_division() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("2x1x2x2", seed);
        let message = NewMessage { to: CREW.into(), text: "Spot fire".into() };
        let id = body_of!(Said)(cluster.call(DEVICE, Request::Say { message, key: None }).unwrap()).id;
        cluster.run_for(10 * SECOND);
        super::leave(&mut cluster, DEVICE);
        cluster.run_for(MINUTE);
        for node in ["d2", "d2-s1", "d2-s1-c1"] {
            assert!(cluster.call(node, Request::Message { id: id.clone() }).is_ok(), "{node}, seed {seed}");
        }
    }
}

#[test]
fn an_emptied_issuers_doubt_outlasts_its_restart_and_is_the_same_below() {
    let mut cluster = Cluster::ready("2x1x1x1", 18);
    cluster.cut(CREW);
    super::leave(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    let ridges = ["d1", "d2"].map(|division| cluster.cut(division));
    cluster.restart("ic", StartDisk::Empty);
    let id = cluster.at("ic").evacuate("d1");
    ridges.into_iter().for_each(|ridge| cluster.mend(ridge));
    cluster.run_for(2 * MINUTE);
    cluster.restart("ic", StartDisk::Kept);
    for named in [&[DEVICE][..], &[]] {
        cluster.run_for(MINUTE);
        assert_eq!(["ic", "d1"].map(|node| cluster.at(node).roll_call(&id).maybe_left), [named; 2]);
        cluster.heal();
    }
}

#[test]
fn a_restart_gives_a_post_no_doubt_of_its_own() {
    let mut cluster = super::cluster(1);
    let id = cluster.at(CREW).evacuate(CREW);
    let visitor = "d2-s1-c1-u1";
    for crew in [CREW, super::AWAY] {
        cluster.walk(visitor, crew);
        cluster.at(visitor).call(place(crew)).unwrap();
        cluster.run_for(2 * MINUTE);
    }
    let later = cluster.at(CREW).evacuate(CREW);
    cluster.run_for(MINUTE);
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(MINUTE);
    for id in [id, later] {
        assert_eq!(["ic", CREW].map(|node| cluster.at(node).roll_call(&id).maybe_left), [[""; 0]; 2]);
    }
}

#[test]
fn a_team_doubts_another_teams_crew_that_is_empty_and_out_of_reach() {
    let mut cluster = Cluster::ready("2x2x2x1", 1);
    super::leave(&mut cluster, DEVICE);
    cluster.cut(CREW);
    cluster.run_for(2 * MINUTE);
    for node in ["d1-s2", "d1-s2-c1-u1"] {
        let doubts = cluster.at(node).roster("d1").doubts;
        assert_eq!(Vec::from_iter(doubts.into_iter().flat_map(|doubt| doubt.names)), [CREW], "{node}");
    }
}

/// A private link takes both in one frame, and a net may not.
#[test]
fn a_newcomer_that_names_its_crew_and_falls_silent_before_its_card_is_named() {
    let (mut cluster, newcomer) = (Cluster::ready("1x2x1x1", 1), "d1-s2-c1-u1");
    let mut radio = Captured::take(&mut cluster, newcomer);
    radio.link(&mut cluster, CREW);
    let advert = Advert { crew: Some(cluster.id(CREW)), ..Advert::default() };
    radio.say(&mut cluster, CREW, &[Item::Advert { version: 1, advert }]);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.expect("it is whole", |cluster| cluster.at("ic").roll_call(&id).partial.is_none());
    assert_eq!(cluster.at("ic").roll_call(&id).maybe_left, [newcomer]);
}

#[test]
fn a_reassignment_names_a_radio_that_the_other_post_had_enrolled() {
    let mut cluster = Cluster::changing("1x2x1x1", true, &[], 1);
    cluster.partition([&["ic"], &["ic2", "d1"]]);
    cluster.call("ic2", enrolment(newcomer("Rookie", CREW))).unwrap();
    cluster.run_for(30 * SECOND);
    let id = cluster.at("ic").issue(reassignment(CREW, "d1-s2-c1"));
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    cluster.call("ic2", enrolment(newcomer("Latecomer", CREW))).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(named_by(&mut cluster, "ic", &id, "left_behind").unwrap_or_default(), ["Rookie"]);
}

#[test]
fn a_list_that_overtakes_an_enrolment_is_not_whole_without_that_radio() {
    for seed in 1..=6 {
        let mut cluster = Cluster::changing("1x1x1x1", true, &[], seed);
        cluster.run_for(20 * SECOND);
        cluster.partition([&["ic"], &["ic2", "d1"]]);
        cluster.call("ic", enrolment(newcomer("Rookie", CREW))).unwrap();
        let targets = [DEVICE, "Rookie"].map(String::from).into();
        let id = cluster.at("ic").issue(echelon_api::NewCommand { targets, ..evacuation("") });
        cluster.run_for(2 * SECOND);
        cluster.heal();
        for _ in 0..1_000 {
            cluster.run_for(SECOND / 200);
            let read = cluster.call("ic2", Request::RollCall { id: id.clone(), query: Default::default() });
            let roll = read.ok().map(body_of!(RollCall));
            assert!(roll.is_none_or(|roll| roll.targets == 2 || roll.partial.is_some()), "seed {seed}");
        }
    }
}

#[test]
fn a_reassignment_names_a_crew_that_had_been_moved_into_its_target() {
    let mut cluster = Cluster::changing("2x2x1x1", false, &[], 1);
    cluster.cut("d2");
    cluster.call("ic", transfer(CREW, "d2-s1")).unwrap();
    cluster.run_for(30 * SECOND);
    let id = cluster.at("d2").issue(reassignment("d2-s1", "d2-s2-c1"));
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    cluster.call("ic", transfer("d1-s2-c1", "d2-s1")).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(named_by(&mut cluster, "d2", &id, "left_behind").unwrap_or_default(), [DEVICE]);
}
