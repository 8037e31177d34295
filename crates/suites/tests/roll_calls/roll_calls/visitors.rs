//! A radio of another division is a target only while it visits, whatever old cards turn up.

use echelon_api::{NewCommand, NewDevice};
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::last_word_roll_calls::move_to;
use echelon_suites::*;

const VISITOR: &str = "d2-s1-c1-u1";

/// `CREW` goes off while it has the visitor, and the units above it lose their disks. It comes back after `d1`'s evacuation.
fn with_an_old_card_of_a_visitor(goes_home_first: bool) -> (Cluster, String) {
    let mut cluster = Cluster::ready("2x1x2x1", 22);
    move_to(&mut cluster, VISITOR, CREW);
    cluster.run_for(30 * SECOND);
    cluster.kill(CREW);
    if goes_home_first {
        move_to(&mut cluster, VISITOR, "d2-s1-c1");
    }
    cluster.run_for(30 * SECOND);
    ["d1", STRIKE].iter().for_each(|unit| cluster.kill(unit));
    ["d1", STRIKE].iter().for_each(|unit| cluster.start(unit, StartDisk::Empty));
    cluster.run_for(2 * MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(MINUTE);
    cluster.start(CREW, StartDisk::Kept);
    cluster.run_for(3 * MINUTE);
    (cluster, id)
}

#[test]
fn an_old_card_of_a_visitor_who_had_gone_home_makes_no_target() {
    for (goes_home_first, targets) in [(true, 2), (false, 3)] {
        let (mut cluster, id) = with_an_old_card_of_a_visitor(goes_home_first);
        for node in ["d1", "ic"] {
            let roll = cluster.at(node).roll_call(&id);
            assert_eq!((roll.targets, roll.left.len()), (targets, 0), "on {node}");
            assert_eq!(roll.maybe_left, Vec::from_iter(goes_home_first.then_some(VISITOR)), "on {node}");
        }
    }
}

#[test]
fn a_silent_visitor_who_is_heard_of_late_stays_on_the_roll_call_when_it_is_replaced_elsewhere() {
    let mut cluster = Cluster::ready("2x1x2x1", 23);
    cluster.cut(CREW);
    cluster.walk(VISITOR, CREW);
    cluster.at(VISITOR).call(place(CREW)).unwrap();
    cluster.run_for(30 * SECOND);
    cluster.kill(VISITOR);
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    cluster.expect("it is pending", |cluster| cluster.at("d1").roll_call(&id).pending == [VISITOR]);
    enrol(&mut cluster, NewDevice { crew: Some("d2-s1-c1".to_owned()), ..replacement(VISITOR) });
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at("d1").roll_call(&id).maybe_left, [VISITOR]);
}

#[test]
fn an_old_card_of_a_forgotten_visitor_makes_no_leaver() {
    let mut cluster = Cluster::ready("2x1x2x2", 1);
    move_to(&mut cluster, VISITOR, CREW);
    cluster.run_for(30 * SECOND);
    cluster.kill(CREW);
    move_to(&mut cluster, VISITOR, "d2-s1-c1");
    cluster.run_for(30 * SECOND);
    cluster.restart(STRIKE, StartDisk::Kept);
    cluster.run_for(11 * MINUTE);
    let id = cluster.at("d1").evacuate("d1");
    cluster.expect("all four have it", |cluster| cluster.at("d1").roll_call(&id).applied == 4);
    cluster.start(CREW, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    for node in ["d1", "ic"] {
        let roll = cluster.at(node).roll_call(&id);
        assert_eq!((roll.targets, roll.left.len(), roll.maybe_left), (4, 0, vec![VISITOR.to_owned()]), "on {node}");
    }
    cluster.at("d1").call(cancel(&id)).unwrap();
    assert!(cluster.at("d1").roll_call(&id).pending.contains(&VISITOR.to_owned()));
    cluster.expect("the cancellation follows it", |cluster| cluster.at("d1").roll_call(&id).pending.is_empty());
}

/// A radio passes through `CREW` without hearing it while `d1` is dead, and goes on by way of `then`.
fn after_an_unheard_stay(radio: &str, restarts: bool, then: &[&str], disk: StartDisk) -> (Cluster, String) {
    let mut cluster = Cluster::ready("2x2x1x1", 1);
    let id = cluster.at("d1").evacuate(CREW);
    cluster.run_for(MINUTE);
    cluster.kill("d1");
    let ridge = cluster.cut(radio);
    for crew in [CREW, then[0]] {
        cluster.at(radio).call(place(crew)).unwrap();
        cluster.run_for(3 * SECOND);
    }
    if restarts {
        cluster.restart(radio, StartDisk::Kept);
    }
    cluster.mend(ridge);
    then.iter().for_each(|crew| move_to(&mut cluster, radio, crew));
    cluster.run_for(MINUTE);
    cluster.start("d1", disk);
    cluster.run_for(2 * MINUTE);
    (cluster, id)
}

#[test]
fn every_node_names_one_whose_stay_no_one_can_date_and_a_cancellation_follows_it() {
    const NEAR: &str = "d1-s2-c1";
    for (radio, then) in [(VISITOR, &[NEAR][..]), ("d1-s2-c1-u1", &[NEAR]), (VISITOR, &[NEAR, "d2-s1-c1"])] {
        let (mut cluster, id) = after_an_unheard_stay(radio, true, then, StartDisk::Empty);
        for node in ["d1", "ic", STRIKE] {
            assert_eq!(cluster.at(node).roll_call(&id).maybe_left, [radio], "bug 800, on {node} after {then:?}");
        }
        cluster.at("d1").call(cancel(&id)).unwrap();
        assert!(cluster.at("d1").roll_call(&id).pending.contains(&radio.to_owned()));
        cluster.expect("the cancellation follows it", |cluster| cluster.at("d1").roll_call(&id).pending.is_empty());
    }
}

#[test]
fn a_visitor_who_goes_home_by_way_of_another_crew_while_the_issuer_is_dead_has_left() {
    let (mut cluster, id) = after_an_unheard_stay(VISITOR, false, &["d1-s2-c1", "d2-s1-c1"], StartDisk::Kept);
    for node in ["d1", "ic"] {
        assert_eq!(cluster.at(node).roll_call(&id).left, [VISITOR], "on {node}");
    }
}

#[test]
fn a_cancellation_follows_the_heir_of_a_radio_that_showed_the_order_and_was_never_listed() {
    for issuer in ["ic", "d1"] {
        let mut cluster = Cluster::ready("2x1x1x1", 1);
        let id = cluster.at(issuer).evacuate(CREW);
        cluster.expect_delivery(DEVICE, &id);
        cluster.cut(CREW);
        cluster.walk(VISITOR, CREW);
        cluster.at(VISITOR).call(place(CREW)).unwrap();
        cluster.expect("its crew has its receipt", |cluster| cluster.at(CREW).roll_call(&id).applied == 2);
        cluster.kill(VISITOR);
        let credentials = enrol(&mut cluster, replacement(VISITOR));
        cluster.run_for(MINUTE);
        cluster.heal();
        cluster.run_for(MINUTE);
        cluster.at(issuer).call(cancel(&id)).unwrap();
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(issuer).roll_call(&id).pending, [VISITOR], "bug 941, on {issuer}");
        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(cluster.at(issuer).roll_call(&id).pending, [""; 0], "on {issuer}");
    }
}

/// Its team's restart loses the time of the radio's last move, and its next move tells that again.
#[test]
fn a_name_in_doubt_stays_when_a_later_move_dates_its_stay() {
    let mut cluster = Cluster::ready("1x2x2x1", 1);
    let (radio, id) = ("d1-s2-c1-u1", cluster.at("ic").evacuate(CREW));
    cluster.run_for(MINUTE);
    cluster.restart("ic", StartDisk::Empty);
    cluster.cut("d1-s2");
    let ridge = cluster.cut(radio);
    for crew in [CREW, "d1-s2-c1"] {
        cluster.at(radio).call(place(crew)).unwrap();
        cluster.run_for(3 * SECOND);
    }
    cluster.mend(ridge);
    cluster.run_for(MINUTE);
    ["d1-s2", "d1-s2-c1", "d1-s2-c2"].iter().for_each(|unit| cluster.restart(unit, StartDisk::Kept));
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).maybe_left, [radio]);
    move_to(&mut cluster, radio, "d1-s2-c2");
    cluster.run_for(MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!([roll.left, roll.maybe_left].concat(), [radio], "bug 943");
}

#[test]
fn a_name_stays_when_its_radio_is_replaced_out_of_a_crew_that_the_issuer_has_not_heard() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    ["d1-s2-c1", "d1-s2-c1-u1"].into_iter().for_each(|node| cluster.kill(node));
    cluster.restart("d1-s2", StartDisk::Empty);
    cluster.run_for(MINUTE);
    let order = cluster.at("d1-s2").evacuate("d1-s2");
    cluster.cut("d1");
    cluster.call(DEVICE, place("d1-s2-c1")).unwrap();
    cluster.expect("it is awaited", |cluster| cluster.at("d1-s2").roll_call(&order).targets == 2);
    cluster.kill(DEVICE);
    enrol(&mut cluster, replacement(DEVICE));
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("d1-s2").roll_call(&order).targets, 2);
}

/// The issuer dies before it hears of the stay. The only copy that `ic` gets has expired, and has crossed a long link.
#[test]
#[should_panic(expected = "bug 3731")]
fn open_an_expired_copy_makes_no_leaver_of_a_visitor_who_left_just_before_the_order() {
    for before_ms in [100, 300, 500, 700, 900] {
        let mut cluster = Cluster::ready("2x1x1x1", 1);
        cluster.change_uplink(STRIKE, LinkOverride { delay_ms: Some(1_000.0), ..LinkOverride::default() });
        cluster.run_for(20 * SECOND);
        let (ridge, divisions_ridge) = (cluster.cut(VISITOR), cluster.cut("d1"));
        cluster.at(VISITOR).call(place(CREW)).unwrap();
        cluster.run_for(3 * SECOND);
        cluster.at(VISITOR).call(place("d2-s1-c1")).unwrap();
        cluster.run_for(before_ms * SECOND / 1_000);
        let id = cluster.at("d1").issue(NewCommand { expires_s: Some(10), ..evacuation("d1") });
        cluster.mend(ridge);
        cluster.run_for(40 * SECOND);
        cluster.kill("d1");
        cluster.run_for(20 * SECOND);
        cluster.mend(divisions_ridge);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic").roll_call(&id).left, [""; 0], "bug 3731, {before_ms} ms before");
    }
}
