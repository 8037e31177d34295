//! A unit gets a new relay, in place of one that is burnt or stolen.

mod after_a_thief;
mod any_key;
mod evidence;
mod posts;
mod rivals;
mod voided;
mod voided_radios;

use echelon_api::*;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

fn new_relay(unit: &str, stolen: bool, key: Option<&str>) -> Request {
    let unit = NewUnit { unit: unit.to_owned(), replace: true, stolen, ..NewUnit::default() };
    Request::AddUnit { unit, key: key.map(str::to_owned) }
}

fn reaches_command(cluster: &mut Cluster, node: &str) -> bool {
    cluster.at(node).status().chain.last().is_some_and(|ic| ic.in_reach)
}

/// With one unit in each tier, those below have no way to the news but the new relay itself.
#[test]
fn those_below_find_the_new_relay_and_the_old_ones_orders_stand() {
    for (unit, stolen) in [("d1", false), (STRIKE, true), (CREW, false), (CREW, true)] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let [stands, ended] = [(); 2].map(|()| cluster.at(unit).evacuate(unit));
        cluster.at(unit).call(cancel(&ended)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(unit);
        let key = key_from(&mut cluster, "ic", new_relay(unit, stolen, None));
        cluster.start_new(unit, &key);
        let order = cluster.at(unit).evacuate(unit);
        cluster.expect_delivery(DEVICE, &order);
        cluster.expect_service(DEVICE);

        ["ic", MATE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        [&stands, &order].into_iter().for_each(|id| cluster.expect_delivery(MATE, id));
        cluster.run_for(MINUTE);
        for node in ["ic", unit] {
            let standing = cluster.at(node).standing();
            assert_eq!(
                [&stands, &ended, &order].map(|id| standing.contains(id)),
                [true, false, true],
                "{unit} at {node}"
            );
        }
    }
}

#[test]
fn an_old_relay_that_keeps_running_is_shut_out_and_its_crews_go_round_it() {
    let mut cluster = Cluster::ready("1x2x2x2", 1);
    key_from(&mut cluster, "ic", new_relay(STRIKE, false, None));
    cluster.run_for(MINUTE);
    assert!(!reaches_command(&mut cluster, STRIKE) && reaches_command(&mut cluster, DEVICE));
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.expect_service(DEVICE);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&order), []);
}

#[test]
fn a_repeat_gets_the_same_key_through_a_lost_disk_but_never_a_dead_one() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    let request = || new_relay(CREW, true, Some("once"));
    let key = key_from(&mut cluster, "ic", request());
    cluster.start_new(CREW, &key);
    for disk in [StartDisk::Kept, StartDisk::Empty] {
        cluster.run_for(20 * SECOND);
        cluster.restart("ic", disk);
        cluster.run_for(MINUTE);
        assert_eq!(key_from(&mut cluster, "ic", request()), key);
    }
    assert_ne!(key_from(&mut cluster, "ic", new_relay(CREW, false, None)), key);
    assert_eq!(cluster.at("ic").refusal(request()), ErrorCode::Conflict);
    cluster.expect("the second relay is shut out too", |cluster| !reaches_command(cluster, CREW));
}

#[test]
fn only_a_post_replaces_a_relay_and_never_a_posts() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    assert_eq!(cluster.at("d1").refusal(new_relay(CREW, false, None)), ErrorCode::WrongTier);
    assert_eq!(cluster.at("ic").refusal(new_relay(DEVICE, false, None)), ErrorCode::BadRequest);
    for post in ["ic", "ic2"] {
        assert_eq!(cluster.at("ic").refusal(new_relay(post, false, None)), ErrorCode::Forbidden);
    }
}

#[test]
fn of_two_relays_that_two_posts_give_one_unit_one_works_and_both_posts_say_so() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    cluster.partition([&["ic"], &["ic2"]]);
    let keys = ["ic", "ic2"].map(|post| key_from(&mut cluster, post, new_relay(CREW, false, None)));
    cluster.heal();
    let works = keys.map(|key| {
        cluster.start_new(CREW, &key);
        cluster.run_for(MINUTE);
        reaches_command(&mut cluster, DEVICE)
    });
    assert_ne!(works[0], works[1]);
    let has_alarm =
        |cluster: &mut Cluster, post| cluster.at(post).status().doubts.iter().any(|it| it.code == "change_lost");
    assert!(has_alarm(&mut cluster, "ic") && has_alarm(&mut cluster, "ic2"));
    key_from(&mut cluster, "ic", new_relay(CREW, false, None));
    assert!(!has_alarm(&mut cluster, "ic"));
}

fn alarms(cluster: &mut Cluster, post: &str, code: &str) -> Vec<String> {
    cluster
        .at(post)
        .status()
        .doubts
        .into_iter()
        .filter(|doubt| doubt.code == code)
        .flat_map(|doubt| doubt.names)
        .collect()
}

fn open_maydays(cluster: &mut Cluster, node: &str) -> u64 {
    match cluster.call(node, Request::Maydays(MaydaysQuery::default())) {
        Ok(Reply::Maydays(list)) => list.total,
        other => panic!("expected maydays, got {other:?}"),
    }
}

#[test]
fn what_a_thief_did_behind_a_ridge_is_refused_and_is_an_alarm_until_a_post_settles_it() {
    for unit in [STRIKE, CREW] {
        let mut cluster = Cluster::changing("1x2x2x2", true, &[], 1);
        let genuine = cluster.at(unit).evacuate(unit);
        cluster.run_for(20 * SECOND);
        cluster.cut(STRIKE);
        let key = key_from(&mut cluster, "ic", new_relay(unit, true, None));
        let call = NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, Some("trapped")) };
        let mayday = cluster.at(DEVICE).emit(call);
        cluster.run_for(10 * SECOND);
        let clear =
            || Request::ClearMayday { id: mayday.clone(), clearing: Clearing { text: "safe".to_owned() }, key: None };
        let forged = cluster.at(unit).evacuate(unit);
        [cancel(&genuine), clear()].into_iter().for_each(|request| _ = cluster.call(unit, request).unwrap());
        cluster.run_for(30 * SECOND);
        assert_eq!(open_maydays(&mut cluster, DEVICE), 0);

        cluster.start_new(unit, &key);
        cluster.heal();
        let deeds = [("stolen_order", &forged), ("stolen_cancellation", &genuine), ("stolen_clearing", &mayday)];
        for post in ["ic", "ic2"] {
            deeds
                .iter()
                .for_each(|(code, id)| cluster.expect(code, |cluster| alarms(cluster, post, code).contains(id)));
            assert_eq!(cluster.at(post).standing(), std::slice::from_ref(&genuine));
        }
        for (node, (code, id)) in [("ic", deeds[1]), (DEVICE, deeds[0]), (DEVICE, deeds[1])] {
            let is_in_doubt =
                |cluster: &mut Cluster| cluster.at(node).roll_call(id).command.doubts.iter().any(|it| it.code == code);
            cluster.expect(&format!("{node} has {code}"), is_in_doubt);
        }
        for node in ["ic", "ic2", unit, DEVICE, "d1-s1-c2-u1"] {
            cluster.expect("the mayday is listed again", |cluster| open_maydays(cluster, node) == 1);
        }

        [cancel(&forged), cancel(&genuine), clear()]
            .into_iter()
            .for_each(|request| _ = cluster.call("ic2", request).unwrap());
        cluster.expect("it is called off", |cluster| {
            cluster.at(DEVICE).entries_for(&forged).contains(&EntryType::Cancelled)
        });
        let order = cluster.at(unit).evacuate(unit);
        cluster.expect_delivery(DEVICE, &order);
        cluster.run_for(2 * MINUTE);
        assert!(
            deeds.iter().all(|(code, id)| !alarms(&mut cluster, "ic", code).contains(id)),
            "{:?}",
            cluster.at("ic").status().doubts
        );
        assert_eq!(open_maydays(&mut cluster, DEVICE), 0);
        assert_eq!(cluster.at(DEVICE).roll_call(&genuine).command.doubts, []);
    }
}

#[test]
fn a_post_that_took_a_thiefs_cancellation_before_the_news_has_the_alarm_and_can_settle_it() {
    let mut cluster = Cluster::changing("1x1x1x1", true, &[], 1);
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(20 * SECOND);
    cluster.partition([&["ic"], &["ic2"]]);
    let key = key_from(&mut cluster, "ic2", new_relay(STRIKE, true, None));
    cluster.call(STRIKE, cancel(&order)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.start_new(STRIKE, &key);
    cluster.heal();
    for post in ["ic", "ic2"] {
        cluster.expect("the alarm", |cluster| alarms(cluster, post, "stolen_cancellation").contains(&order));
    }
    cluster.call("ic", cancel(&order)).unwrap();
    for post in ["ic", "ic2"] {
        cluster.expect("it is settled", |cluster| alarms(cluster, post, "stolen_cancellation").is_empty());
        assert!(cluster.at(post).standing().is_empty());
    }
}

#[test]
fn a_mayday_that_a_thief_cleared_first_stays_closed_if_a_true_clearing_has_come_since() {
    for clearer in [CREW, DEVICE] {
        let mut cluster = Cluster::ready("1x1x2x2", 1);
        let call = NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, Some("trapped")) };
        let mayday = cluster.at(DEVICE).emit(call);
        cluster.run_for(20 * SECOND);
        cluster.cut(STRIKE);
        let ridge = cluster.cut(clearer);
        for node in [STRIKE, clearer] {
            let clear = Request::ClearMayday { id: mayday.clone(), clearing: Clearing::default(), key: None };
            cluster.call(node, clear).unwrap();
        }
        cluster.run_for(10 * SECOND);
        cluster.mend(ridge);
        cluster.run_for(30 * SECOND);
        cluster.cut(CREW);
        let key = key_from(&mut cluster, "ic", new_relay(STRIKE, true, None));
        cluster.start_new(STRIKE, &key);
        assert!(!cluster.run_until(MINUTE, |cluster| open_maydays(cluster, "d1-s1-c2-u1") > 0), "{clearer}");
    }
}

#[test]
fn a_mayday_that_only_a_team_mate_has_comes_back_though_the_relay_that_vouched_for_it_was_stolen() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut(CREW);
    cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
    cluster.expect("the team-mate has it", |cluster| open_maydays(cluster, MATE) == 1);
    cluster.kill(DEVICE);
    let key = key_from(&mut cluster, "ic", new_relay(CREW, true, None));
    cluster.start_new(CREW, &key);
    cluster.heal();
    cluster.expect("ic has it", |cluster| open_maydays(cluster, "ic") == 1);
}

#[test]
fn no_two_relays_of_a_unit_send_the_same_resets() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut initials = std::collections::BTreeSet::new();
    for _ in 0..64 {
        let key = key_from(&mut cluster, "ic", new_relay(CREW, false, None));
        assert!(initials.insert(echelon_incident::Credentials::from_text(&key).unwrap().public_key()[0]));
    }
}

#[test]
fn a_thief_at_the_new_relays_address_ends_none_of_its_sessions() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    for _theft in 0..2 {
        cluster.steal(STRIKE);
        let key = key_from(&mut cluster, "ic", new_relay(STRIKE, true, None));
        cluster.start_new(STRIKE, &key);
        cluster.run_for(MINUTE);
        let opened = cluster.at(CREW).counter("sessions_opened");
        cluster.run_for(2 * MINUTE);
        assert_eq!(cluster.at(CREW).counter("sessions_opened"), opened);
        cluster.expect_service(DEVICE);
    }
}

#[test]
fn a_radio_leaves_a_thief_once_the_new_relay_hears_its_frames() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.change_uplink(DEVICE, echelon_radio::LinkOverride { loss: Some(0.0), ..Default::default() });
    cluster.steal(CREW);
    let key = key_from(&mut cluster, "ic", new_relay(CREW, true, None));
    cluster.at(DEVICE).emit(event(EventClass::Critical, None));
    cluster.run_for(SECOND / 2);
    cluster.start_new(CREW, &key);
    let order = cluster.at(CREW).evacuate(CREW);
    // The thief's answers keep the session sound.
    for _ in 0..40 {
        cluster.at(DEVICE).emit(event(EventClass::Critical, None));
        cluster.run_for(SECOND / 4);
    }
    assert_ne!(cluster.at(DEVICE).entries_for(&order), []);
}

#[test]
fn a_post_names_what_a_stolen_relay_signed_before_anyone_knew() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let [order, _] = [STRIKE, "d1"].map(|issuer| cluster.at(issuer).evacuate(STRIKE));
    cluster.run_for(20 * SECOND);
    let Ok(Reply::UnitAdded(added)) = cluster.call("ic", new_relay(STRIKE, true, None)) else {
        panic!("it was refused")
    };
    assert_eq!((added.doubts[0].code.as_str(), &added.doubts[0].names), ("maybe_stolen", &vec![order]));
}

#[test]
fn a_radio_that_has_the_news_does_not_obey_the_thief_when_it_joins_that_crew() {
    let (mut cluster, mover) = (Cluster::ready("1x1x2x1", 1), "d1-s1-c2-u1");
    cluster.cut(STRIKE);
    let forged = cluster.at(CREW).evacuate(CREW);
    cluster.run_for(20 * SECOND);
    let key = key_from(&mut cluster, "ic", new_relay(CREW, true, None));
    cluster.start_new(CREW, &key);
    cluster.run_for(MINUTE);
    cluster.walk(mover, CREW);
    cluster.call(mover, place(CREW)).unwrap();
    let order = cluster.at(CREW).evacuate(CREW);
    cluster.expect_delivery(mover, &order);
    assert_eq!(cluster.at(mover).entries_for(&forged), []);
}

/// Bug 3520.
#[test]
fn a_radio_does_not_wait_for_a_stolen_relays_order_that_its_new_crew_had_taken() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    cluster.run_for(20 * SECOND);
    // The post keeps only the orders that have reached it, and a lost frame leaves a hole among those.
    let ridge = cluster.cut_uplink("d1", echelon_scenario::CutDirection::Both);
    let notices = Vec::from_iter((0..40).map(|_| cluster.at("d1").issue(notice("d1-s2"))));
    cluster.expect_delivery("d1-s2-c1-u1", &notices[39]);
    cluster.mend(ridge);
    let hole = |cluster: &mut Cluster| {
        let held = cluster.at("ic").standing();
        notices.windows(2).find(|pair| !held.contains(&pair[0]) && held.contains(&pair[1])).map(|pair| pair[0].clone())
    };
    cluster.expect("ic lacks one", |cluster| hole(cluster).is_some());
    cluster.kill("d1");
    let (refused, key) = (hole(&mut cluster).unwrap(), key_from(&mut cluster, "ic", new_relay("d1", true, None)));
    cluster.start_new("d1", &key);
    cluster.run_for(MINUTE);
    cluster.walk(DEVICE, "d1-s2-c1");
    cluster.at(DEVICE).call(place("d1-s2-c1")).unwrap();
    cluster.run_for(10 * SECOND);
    let order = cluster.at("d1").evacuate("d1");
    assert!(cluster.run_until(15 * SECOND, |cluster| !cluster.at(DEVICE).entries_for(&order).is_empty()));
    assert_eq!(cluster.at(DEVICE).entries_for(&refused), []);
}
