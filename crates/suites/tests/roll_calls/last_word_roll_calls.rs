//! A roll call names call signs, whatever becomes of their radios, and no one who was never a target.

use echelon_api::{Answer, NewCommand, NewDevice, Reply, Request, RollCallQuery, Stale};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const OTHER_TEAM: &str = "d1-s2-c1";
const JOINER: &str = "d1-s1-c2-u1";

pub fn move_to(cluster: &mut Cluster, device: &str, crew: &str) {
    cluster.at(device).call(place(crew)).unwrap();
    cluster.expect("the move", |cluster| {
        cluster.at("ic").roster(crew).members.iter().any(|member| member.device == device)
    });
}

#[test]
fn a_leavers_name_stays_when_its_radio_is_replaced_and_a_cancellation_follows_the_new_one() {
    for issuer in ["ic", STRIKE] {
        let mut cluster = Cluster::ready("1x2x1x2", 1);
        cluster.cut(DEVICE);
        cluster.at(DEVICE).call(place(OTHER_TEAM)).unwrap();
        let id = cluster.at(issuer).evacuate(CREW);
        cluster.run_for(20 * SECOND);
        cluster.heal();
        cluster.expect("it has left", |cluster| cluster.at(issuer).roll_call(&id).left == [DEVICE]);
        cluster.run_for(MINUTE);
        cluster.kill(DEVICE);
        let credentials = enrol(&mut cluster, replacement(DEVICE));
        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(cluster.at(issuer).roll_call(&id).left, [DEVICE]);
        cluster.at(issuer).call(cancel(&id)).unwrap();
        assert!(cluster.at(issuer).roll_call(&id).pending.contains(&DEVICE.to_owned()));
        radio.expect(&mut cluster, "no one is pending", |_, cluster| {
            cluster.at(issuer).roll_call(&id).pending.is_empty()
        });
    }
}

#[test]
fn a_replacement_confirms_the_cancellation_of_an_order_that_has_since_expired() {
    let mut cluster = Cluster::ready("1x2x1x1", 2);
    let id = cluster.at(STRIKE).issue(NewCommand { expires_s: Some(8), ..evacuation(DEVICE) });
    cluster.expect_delivery(DEVICE, &id);
    cluster.at(STRIKE).call(cancel(&id)).unwrap();
    cluster.run_for(20 * SECOND);
    move_to(&mut cluster, DEVICE, OTHER_TEAM);
    cluster.kill(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    switch_on(&cluster, credentials).run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.at(STRIKE).roll_call(&id).pending, [""; 0]);
}

#[test]
fn the_cancellation_of_a_reassignment_follows_one_whom_another_has_taken_away() {
    let mut cluster = Cluster::ready("1x2x2x1", 3);
    cluster.cut("d1");
    cluster.at(STRIKE).issue(reassignment(DEVICE, OTHER_TEAM));
    cluster.run_for(20 * SECOND);
    let id = cluster.at("ic").issue(reassignment(CREW, "d1-s1-c2"));
    cluster.at("ic").call(cancel(&id)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.heal();
    cluster.expect("no one is pending", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
}

fn leavers_after_a_forgotten_visit(restarts: bool) -> Vec<String> {
    const VISITOR: &str = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x1x2x1", 4);
    for crew in [CREW, "d2-s1-c1"] {
        move_to(&mut cluster, VISITOR, crew);
        cluster.run_for(30 * SECOND);
    }
    let id = cluster.at(CREW).evacuate(CREW);
    cluster.restart(VISITOR, StartDisk::Kept);
    assert!(cluster.run_until(20 * MINUTE, |cluster| cluster.at(CREW).counter("held_cards") == 0));
    if restarts {
        cluster.run_for(MINUTE);
        cluster.restart(CREW, StartDisk::Kept);
        cluster.run_for(MINUTE);
    }
    move_to(&mut cluster, VISITOR, "d1-s1-c2");
    cluster.run_for(MINUTE);
    cluster.at(CREW).roll_call(&id).left
}

#[test]
fn a_visit_that_the_issuer_has_forgotten_does_not_make_a_leaver() {
    assert_eq!(leavers_after_a_forgotten_visit(false), [""; 0]);
}

#[test]
fn a_forgotten_visit_makes_no_leaver_just_after_the_issuer_has_restarted() {
    assert_eq!(leavers_after_a_forgotten_visit(true), [""; 0]);
}

/// `MATE` has missed an order to its crew, which another device has joined since it expired.
fn joined_after_an_expiry() -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x1x2x2", 5);
    cluster.kill(MATE);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(15), ..evacuation(CREW) });
    cluster.run_for(40 * SECOND);
    move_to(&mut cluster, "d1-s1-c2-u1", CREW);
    cluster.run_for(MINUTE);
    (cluster, id)
}

#[test]
fn an_expired_order_gains_no_target_when_its_issuer_restarts() {
    let (mut cluster, id) = joined_after_an_expiry();
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [MATE]);
}

#[test]
fn an_expired_order_gains_no_target() {
    let (mut cluster, id) = joined_after_an_expiry();
    for node in [CREW, "ic"] {
        let roll = cluster.at(node).roll_call(&id);
        assert_eq!((roll.targets, roll.pending), (2, vec![MATE.to_owned()]));
    }
}

#[test]
fn an_expired_order_names_a_target_whose_move_was_heard_of_late() {
    let mut cluster = Cluster::ready("1x1x2x1", 6);
    cluster.cut(JOINER);
    cluster.at(JOINER).call(place(CREW)).unwrap();
    cluster.run_for(3 * SECOND);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(20), ..evacuation(CREW) });
    cluster.run_for(25 * SECOND);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at("ic").member(JOINER).crew, CREW);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [JOINER]);
}

fn replace_device(cluster: &mut Cluster) {
    cluster.kill(DEVICE);
    let credentials = enrol(cluster, replacement(DEVICE));
    switch_on(cluster, credentials).run_for(cluster, MINUTE);
}

#[test]
fn a_replacement_has_not_left_without_an_order_that_the_last_radio_confirmed() {
    let mut cluster = Cluster::ready("1x1x2x1", 7);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.expect_delivery(DEVICE, &id);
    move_to(&mut cluster, DEVICE, "d1-s1-c2");
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).left, [""; 0]);
    replace_device(&mut cluster);
    assert_eq!(cluster.at("ic").roll_call(&id).left, [""; 0]);
}

#[test]
fn a_replacement_is_not_pending_for_an_order_that_was_confirmed_and_has_expired() {
    let mut cluster = Cluster::ready("1x1x1x2", 8);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(15), ..evacuation(CREW) });
    cluster.run_for(40 * SECOND);
    assert_eq!(cluster.at("ic").roll_call(&id).applied, 2);
    replace_device(&mut cluster);
    assert_eq!(cluster.at("ic").roll_call(&id).pending, [""; 0]);
}

#[test]
fn a_replacement_that_was_ready_alone_obeys_no_overruled_reassignment() {
    for seed in 1..=12 {
        let mut cluster = Cluster::ready("1x1x3x1", seed);
        cluster.cut(STRIKE);
        cluster.at("ic").issue(reassignment(DEVICE, "d1-s1-c2"));
        cluster.run_for(3 * SECOND);
        cluster.at(DEVICE).call(place("d1-s1-c3")).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        let credentials = enrol(&mut cluster, replacement(DEVICE));
        cluster.heal();
        let mut radio = switch_on(&cluster, credentials);
        for _ in 0..500 {
            cluster.run_for(SECOND / 10);
            radio.exchange(cluster.now(), Vec::new());
        }
        radio.run_for(&mut cluster, MINUTE);
        assert_ne!(cluster.at("ic").member(DEVICE).crew, "d1-s1-c2", "seed {seed}");
    }
}

#[test]
fn an_expired_order_awaits_a_new_radio_only_for_a_call_sign_that_missed_it() {
    for target in ["ic", CREW, DEVICE] {
        let mut cluster = Cluster::ready("1x1x1x2", 9);
        cluster.kill(DEVICE);
        let id = cluster.at("ic").issue(NewCommand { expires_s: Some(15), ..evacuation(target) });
        cluster.run_for(40 * SECOND);
        for device in [replacement(DEVICE), replacement(MATE), newcomer("new", CREW), replacement("new")] {
            enrol(&mut cluster, device);
        }
        enrol(&mut cluster, replacement(DEVICE));
        cluster.run_for(MINUTE);
        let roll = cluster.at("ic").roll_call(&id);
        assert_eq!((roll.pending, roll.left), (vec![DEVICE.to_owned()], Vec::new()), "{target}");
    }
}

/// `JOINER` is in the crew, out of reach, while an order stands. It goes through these crews after the expiry.
fn maybe_targets_after_unheard_moves(crews: &[&str]) -> Vec<String> {
    let mut cluster = Cluster::ready("1x1x2x1", 10);
    cluster.cut(JOINER);
    cluster.at(JOINER).call(place(CREW)).unwrap();
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(20), ..evacuation(CREW) });
    for crew in crews {
        cluster.run_for(40 * SECOND);
        cluster.at(JOINER).call(place(crew)).unwrap();
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.at("ic").roll_call(&id).maybe_targets
}

#[test]
fn a_cancellation_is_confirmed_by_one_that_may_have_been_a_target_and_has_gone_home() {
    let (mut cluster, visitor) = (Cluster::ready("1x2x1x1", 1), "d1-s2-c1-u1");
    let id = cluster.at(STRIKE).issue(NewCommand { expires_s: Some(8), ..evacuation(STRIKE) });
    cluster.run_for(10 * SECOND);
    cluster.cut(visitor);
    cluster.at(visitor).call(place(CREW)).unwrap();
    cluster.restart(visitor, StartDisk::Kept);
    cluster.restart(STRIKE, StartDisk::Empty);
    cluster.run_for(5 * SECOND);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).maybe_targets, [visitor]);
    move_to(&mut cluster, visitor, OTHER_TEAM);
    cluster.run_for(10 * SECOND);
    cluster.call("d1", cancel(&id)).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(["ic", STRIKE].map(|node| cluster.at(node).roll_call(&id).pending.len()), [0; 2]);
}

#[test]
fn a_target_that_joins_again_after_the_expiry_is_still_named() {
    assert_eq!(maybe_targets_after_unheard_moves(&[CREW]), [JOINER]);
    assert_eq!(maybe_targets_after_unheard_moves(&["d1-s1-c2", CREW]), [JOINER]);
}

#[test]
fn a_move_that_waited_in_a_paused_relay_does_not_pass_for_one_after_the_expiry() {
    let mut cluster = Cluster::ready("1x1x2x1", 11);
    cluster.pause(STRIKE);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(5), ..evacuation(CREW) });
    cluster.at(JOINER).call(place(CREW)).unwrap();
    cluster.run_for(40 * SECOND);
    cluster.resume(STRIKE);
    cluster.run_for(MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!([roll.pending, roll.maybe_targets], [[DEVICE], [JOINER]]);
}

/// To every node, this looks like a move from before the expiry.
#[test]
fn an_expired_order_only_may_have_been_for_one_whose_restart_has_lost_the_time_of_its_move() {
    let mut cluster = Cluster::ready("1x1x2x1", 12);
    cluster.cut(JOINER);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(15), ..evacuation(CREW) });
    cluster.run_for(40 * SECOND);
    cluster.at(JOINER).call(place(CREW)).unwrap();
    cluster.restart(JOINER, StartDisk::Kept);
    cluster.heal();
    cluster.run_for(MINUTE);
    for disk in [StartDisk::Kept, StartDisk::Empty] {
        cluster.restart("ic", disk);
        cluster.run_for(MINUTE);
        for node in ["ic", CREW] {
            let roll = cluster.at(node).roll_call(&id);
            assert_eq!(
                (roll.targets, roll.pending.len(), roll.maybe_targets),
                (1, 0, vec![JOINER.to_owned()]),
                "{node}"
            );
        }
    }
    move_to(&mut cluster, JOINER, "d1-s1-c2");
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!((roll.targets, roll.maybe_left), (1, vec![JOINER.to_owned()]));
}

#[test]
fn a_call_sign_keeps_its_receipt_and_its_answer_when_its_radio_is_replaced_elsewhere() {
    for (issuer, target) in [("ic", CREW), (STRIKE, DEVICE)] {
        let mut cluster = Cluster::ready("1x2x1x1", 13);
        let id = cluster.at(issuer).evacuate(target);
        cluster.expect_delivery(DEVICE, &id);
        cluster.at(DEVICE).call(answer(&id, Answer::Unable)).unwrap();
        move_to(&mut cluster, DEVICE, OTHER_TEAM);
        cluster.run_for(MINUTE);
        replace_device(&mut cluster);
        for node in [issuer, "d1"] {
            let roll = cluster.at(node).roll_call(&id);
            assert_eq!((roll.targets, roll.applied, roll.unable), (1, 1, vec![DEVICE.to_owned()]));
        }
    }
}

#[test]
fn a_cancellation_before_or_after_a_replacement_keeps_the_call_sign_s_answer() {
    for (issuer, target) in [("ic", CREW), (STRIKE, DEVICE)] {
        for is_cancelled_first in [true, false] {
            let mut cluster = Cluster::ready("1x2x1x1", 13);
            let id = cluster.at(issuer).evacuate(target);
            cluster.expect_delivery(DEVICE, &id);
            cluster.at(DEVICE).call(answer(&id, Answer::Unable)).unwrap();
            move_to(&mut cluster, DEVICE, OTHER_TEAM);
            is_cancelled_first.then(|| cluster.at(issuer).call(cancel(&id)).unwrap());
            cluster.run_for(MINUTE);
            cluster.kill(DEVICE);
            let credentials = enrol(&mut cluster, replacement(DEVICE));
            let mut radio = switch_on(&cluster, credentials);
            radio.run_for(&mut cluster, MINUTE);
            cluster.at(issuer).call(cancel(&id)).unwrap();
            radio.run_for(&mut cluster, MINUTE);
            for node in [issuer, "d1"] {
                let roll = cluster.at(node).roll_call(&id);
                assert_eq!((roll.applied, roll.unable, roll.pending), (1, vec![DEVICE.to_owned()], vec![]));
            }
        }
    }
}

#[test]
fn a_second_replacement_does_not_confirm_an_expired_order_that_the_first_had_missed() {
    let mut cluster = Cluster::ready("1x1x1x1", 14);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(30), ..evacuation(CREW) });
    cluster.expect("the receipt", |cluster| cluster.at("ic").roll_call(&id).applied == 1);
    cluster.kill(DEVICE);
    for _ in 0..3 {
        enrol(&mut cluster, replacement(DEVICE));
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic").roll_call(&id).pending, [DEVICE]);
    }
}

/// `JOINER` is replaced before the issuer has heard that it has left `CREW`, whose evacuation is given before that or after.
fn leavers_once_a_replaced_radio_s_move_is_heard_of(is_issued_first: bool, restarts: bool, seed: u64) -> Vec<String> {
    const RELAY: &str = "d1-s1-c3";
    let mut cluster = Cluster::ready("1x1x3x1", seed);
    move_to(&mut cluster, JOINER, CREW);
    cluster.cut(RELAY);
    cluster.walk(JOINER, RELAY);
    cluster.at(JOINER).call(place(RELAY)).unwrap();
    cluster.expect("its new crew has heard", |cluster| cluster.at(RELAY).summary(RELAY).devices == 2);
    cluster.kill(JOINER);
    // The time of the move is lost.
    cluster.run_for(10 * SECOND);
    cluster.kill(RELAY);
    let first = is_issued_first.then(|| cluster.at(STRIKE).evacuate(CREW));
    enrol(&mut cluster, NewDevice { crew: Some("d1-s1-c2".to_owned()), ..replacement(JOINER) });
    cluster.run_for(MINUTE);
    let id = first.unwrap_or_else(|| cluster.at(STRIKE).evacuate(CREW));
    if restarts {
        cluster.restart(STRIKE, StartDisk::Kept);
    }
    cluster.start(RELAY, StartDisk::Kept);
    cluster.heal();
    cluster.run_for(MINUTE);
    let roll = cluster.at("ic").roll_call(&id);
    assert_eq!(roll.maybe_left, [""; 0]);
    roll.left
}

#[test]
fn a_replaced_radio_s_stay_makes_no_leaver_for_an_order_given_since() {
    for seed in 1..=4 {
        assert_eq!(leavers_once_a_replaced_radio_s_move_is_heard_of(false, false, seed), [""; 0]);
        assert_eq!(leavers_once_a_replaced_radio_s_move_is_heard_of(true, false, seed), [JOINER]);
    }
}

#[test]
fn a_replaced_radio_s_stay_makes_no_leaver_though_the_issuer_has_restarted() {
    for seed in 1..=4 {
        assert_eq!(leavers_once_a_replaced_radio_s_move_is_heard_of(false, true, seed), [""; 0]);
        assert_eq!(leavers_once_a_replaced_radio_s_move_is_heard_of(true, true, seed), [JOINER]);
    }
}

#[test]
fn a_replacement_is_not_pending_for_an_order_that_had_expired_before_ic_heard_of_it() {
    for (wait, pending) in [(0, vec![DEVICE]), (2 * MINUTE, Vec::new())] {
        let mut cluster = Cluster::ready("1x1x1x1", 16);
        cluster.cut("d1");
        let id = cluster.at(STRIKE).issue(NewCommand { expires_s: Some(70), ..evacuation(CREW) });
        cluster.expect("the receipt", |cluster| cluster.at(STRIKE).roll_call(&id).applied == 1);
        cluster.kill(DEVICE);
        cluster.run_for(wait);
        enrol(&mut cluster, replacement(DEVICE));
        cluster.run_for(2 * MINUTE);
        cluster.heal();
        cluster.run_for(MINUTE);
        for node in [CREW, STRIKE, "ic"] {
            assert_eq!(cluster.at(node).roll_call(&id).pending, pending, "{node}");
        }
    }
}

#[test]
fn a_radio_that_an_earlier_release_enrolled_only_may_have_been_a_target_of_what_has_expired() {
    for target in ["ic", CREW] {
        let mut cluster = Cluster::ready("1x1x1x1", 17);
        cluster.kill(DEVICE);
        let id = cluster.at("ic").issue(NewCommand { expires_s: Some(15), ..evacuation(target) });
        // Such a release left the same rows for an enrolment after the expiry.
        enrol(&mut cluster, newcomer("Ash", CREW));
        enrol(&mut cluster, replacement(DEVICE));
        cluster.run_for(2 * MINUTE);
        cluster.kill("ic");
        let mut image = cluster.disk("ic");
        image.insert(b"!".to_vec(), vec![2]);
        let mut upgraded = Guest::start(&cluster, "ic", cluster.id("ic"), image, 0).unwrap();
        upgraded.run_for(&mut cluster, 2 * MINUTE);
        cluster.start("ic", StartDisk::Empty);
        cluster.run_for(2 * MINUTE);
        for node in ["ic", CREW] {
            let roll = cluster.at(node).roll_call(&id);
            assert_eq!([roll.pending, roll.maybe_targets], [[DEVICE], ["Ash"]], "{target} at {node}");
        }
    }
}

#[test]
fn no_replacement_after_an_expiry_undoes_a_confirmation() {
    let paths = [[CREW, CREW], [OTHER_TEAM, CREW], [CREW, OTHER_TEAM], ["d1-s1-c2", CREW]];
    for (issuer, target) in [("ic", "ic"), ("ic", CREW), ("ic", DEVICE), (STRIKE, CREW), (STRIKE, DEVICE)] {
        for (crews, in_time) in paths.into_iter().flat_map(|crews| [(crews, 0), (crews, 1)]) {
            // A radio that the order binds while it stands must confirm for itself.
            let is_excused = target == CREW && crews[0] != CREW;
            if in_time > 0 && !is_excused {
                continue;
            }
            let mut cluster = Cluster::ready("1x2x2x1", 15);
            let id = cluster.at(issuer).issue(NewCommand { expires_s: Some(60), ..evacuation(target) });
            cluster.expect("the receipts", |cluster| cluster.at(issuer).roll_call(&id).pending.is_empty());
            cluster.kill(DEVICE);
            for (nth, crew) in crews.into_iter().enumerate() {
                cluster.run_for(if nth < in_time { 0 } else { MINUTE });
                enrol(&mut cluster, NewDevice { crew: Some(crew.to_owned()), ..replacement(DEVICE) });
            }
            for disk in [StartDisk::Kept, StartDisk::Empty] {
                cluster.run_for(MINUTE);
                for node in ["ic", "d1", issuer] {
                    let roll = cluster.at(node).roll_call(&id);
                    let case = format!("{issuer} to {target}, by way of {crews:?}, at {node}");
                    assert_eq!((roll.pending, roll.left), (Vec::new(), Vec::new()), "{case}");
                }
                cluster.restart("d1", disk);
                cluster.restart("ic", StartDisk::Kept);
            }
        }
    }
}

#[test]
fn a_reassignment_in_place_is_applied_though_another_follows_it_onto_a_full_disk() {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("1x1x2x1", seed);
        cluster.set_disk_full(DEVICE, true);
        let ids = [(CREW, CREW), ("ic", "d1-s1-c2")].map(|(issuer, to)| {
            let id = cluster.at(issuer).issue(reassignment(CREW, to));
            cluster.expect_delivery(DEVICE, &id);
            cluster.run_for(3 * SECOND);
            id
        });
        cluster.set_disk_full(DEVICE, false);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic").member(DEVICE).crew, "d1-s1-c2");
        for roll in ids.map(|id| cluster.at("ic").roll_call(&id)) {
            assert_eq!((roll.applied, roll.left), (1, Vec::new()));
        }
    }
}

#[test]
fn a_name_that_may_have_left_stays_when_its_radio_is_replaced() {
    let mut cluster = Cluster::ready("1x1x2x1", 17);
    cluster.cut(JOINER);
    cluster.at(JOINER).call(place(CREW)).unwrap();
    let id = cluster.at("ic").evacuate(CREW);
    cluster.run_for(20 * SECOND);
    cluster.at(JOINER).call(place("d1-s1-c2")).unwrap();
    cluster.restart(JOINER, StartDisk::Kept);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&id).maybe_left, [JOINER]);
    enrol(&mut cluster, replacement(JOINER));
    assert_eq!(cluster.at("ic").roll_call(&id).maybe_left, [JOINER]);
}

#[test]
fn a_replacement_that_was_away_while_an_order_stood_is_not_pending_when_it_returns() {
    let mut cluster = Cluster::ready("1x1x2x2", 21);
    cluster.kill(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.run_for(&mut cluster, MINUTE);
    radio.call(place("d1-s1-c2")).unwrap();
    radio.run_for(&mut cluster, MINUTE);
    let id = cluster.at("ic").issue(NewCommand { expires_s: Some(10), ..evacuation(CREW) });
    radio.run_for(&mut cluster, MINUTE);
    radio.call(place(CREW)).unwrap();
    radio.run_for(&mut cluster, MINUTE);
    for node in ["ic", CREW] {
        let roll = cluster.at(node).roll_call(&id);
        assert_eq!((roll.targets, roll.applied, roll.pending.len()), (1, 1, 0), "{node}");
    }
}

#[test]
fn a_cancellation_awaits_one_whom_an_emptied_issuer_named_before_it_heard_of_a_move() {
    let mut cluster = Cluster::ready("2x1x1x2", 1);
    move_to(&mut cluster, DEVICE, "d2-s1-c1");
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.restart("d1", StartDisk::Empty);
    let id = cluster.at("d1").evacuate("d1");
    cluster.at("d1").call(cancel(&id)).unwrap();
    let query = RollCallQuery { names: Some(true), stale: Some(Stale::Ok), ..RollCallQuery::default() };
    let first = cluster.call("d1", Request::RollCall { id: id.clone(), query });
    assert!(matches!(first, Ok(Reply::RollCall(roll)) if roll.pending.iter().any(|name| name == DEVICE)));
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("d1").roll_call(&id).pending, [DEVICE]);
    cluster.heal();
    cluster.expect("it has confirmed", |cluster| cluster.at("d1").roll_call(&id).pending.is_empty());
}
