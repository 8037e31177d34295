//! Adding devices to a running incident, and replacing lost radios.

mod clashes;
mod two_posts;

use echelon_api::{Answer, EntryType, ErrorCode, EventsQuery, NewDevice, Reply, Request};
use echelon_incident::Tree;
use echelon_scenario::StartDisk;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;

const ENGINE: &str = "Engine 12";

fn cluster() -> Cluster {
    Cluster::ready("2x2x2x2", 1)
}

fn lists(cluster: &mut Cluster, node: &str, unit: &str, device: &str) -> bool {
    cluster.at(node).roster(unit).members.iter().any(|member| member.device == device && member.present)
}

#[test]
fn a_newcomer_is_missing_until_it_is_switched_on_and_then_is_like_any_other() {
    let mut cluster = cluster();
    let order = cluster.at("ic").evacuate("d1");
    let capabilities = Some([("pump_lpm".to_owned(), 1900)].into());
    let new = NewDevice { kind: Some("engine".to_owned()), capabilities, ..newcomer(ENGINE, CREW) };
    let credentials = enrol(&mut cluster, new);
    cluster.expect("only it is missing", |cluster| cluster.at("ic").roll_call(&order).pending == [ENGINE]);
    cluster.expect("its division knows it", |cluster| cluster.at("d1-s2-c1-u1").roster("d1").members.len() == 9);
    let member = cluster.at("d1-s2-c1-u1").member(ENGINE);
    assert_eq!(
        (member.present, member.kind.as_deref(), member.capabilities["pump_lpm"]),
        (false, Some("engine"), 1900)
    );
    assert_eq!(cluster.at("d2-s1-c1").counter("held_amendments"), 0);

    let mut radio = switch_on(&cluster, credentials);
    let direct = cluster.at("ic").evacuate(ENGINE);
    radio.expect(&mut cluster, "its receipt", |_, cluster| cluster.at("ic").roll_call(&direct).applied == 1);
    assert_eq!(radio.entries_for(&order), [EntryType::Repeat]);
    radio.emit_critical("help");
    radio.emit(fix(34.5));
    radio.expect(&mut cluster, "its events", |_, cluster| {
        let mut ic = cluster.at("ic");
        let summary = ic.summary("ic");
        ic.latitude(ENGINE) == Some(34.5) && (summary.devices, summary.present, summary.events) == (17, 17, 2)
    });
    radio.expect(&mut cluster, "its event", |_, cluster| {
        cluster.at("ic").criticals().iter().any(|one| one.origin == ENGINE)
    });
}

#[test]
fn a_replacement_gets_the_standing_orders_and_answers_for_itself() {
    let mut cluster = cluster();
    cluster.at(DEVICE).call(Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    let orders = [cluster.at("ic").evacuate(CREW), cluster.at("d1").evacuate(DEVICE)];
    cluster.expect_delivery(DEVICE, &orders[0]);
    cluster.at(DEVICE).call(answer(&orders[0], Answer::Accepted)).unwrap();
    cluster.expect("its answer", |cluster| cluster.at("ic").roll_call(&orders[0]).accepted == 1);
    cluster.at(DEVICE).emit_critical("before");
    cluster.run_for(10 * SECOND);

    let credentials = enrol(&mut cluster, replacement(DEVICE));
    for order in &orders {
        let roll_call = cluster.at("ic").roll_call(order);
        assert_eq!((roll_call.pending, roll_call.accepted), (vec![DEVICE.to_owned()], 0));
    }
    cluster.run_for(10 * SECOND);
    let later = cluster.at("d1").evacuate(DEVICE);
    assert_eq!(
        cluster.at(DEVICE).refusal(emit(event(echelon_api::EventClass::Critical, Some("from the thief")))),
        ErrorCode::Forbidden
    );
    let mut radio = switch_on(&cluster, credentials);
    radio.emit_critical("after");
    radio.run_for(&mut cluster, MINUTE);
    for order in orders.iter().chain([&later]) {
        assert_eq!(radio.entries_for(order), [EntryType::Repeat]);
        assert!(cluster.at("ic").roll_call(order).pending.is_empty());
    }
    assert!(cluster.at(DEVICE).entries_for(&later).is_empty());
    let of_name = Request::Events(EventsQuery { origin: Some(DEVICE.to_owned()), ..EventsQuery::default() });
    let Ok(Reply::Events(page)) = cluster.call("ic", of_name) else { panic!() };
    assert_eq!(page.events.iter().flat_map(|event| event.text.as_deref()).collect::<Vec<_>>(), ["before", "after"]);
    let summary = cluster.at("ic").summary("ic");
    assert_eq!((summary.devices, summary.present, summary.capabilities["medic"]), (16, 16, 1));

    cluster.at("d1").call(cancel(&orders[1])).unwrap();
    radio.expect(&mut cluster, "the cancellation", |radio, _| radio.entries_for(&orders[1]).len() == 2);
}

#[test]
fn a_replacement_applies_nothing_twice_through_compaction_and_restarts_on_any_disk() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let inherited = cluster.at("ic").evacuate(DEVICE);
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials.clone());
    radio.emit_critical("before any order");
    let old = radio.image();
    radio.emit(fix(34.5));
    radio.run_for(&mut cluster, 11 * MINUTE);
    for image in [radio.image(), old, Image::new()] {
        [CREW, "ic"].into_iter().for_each(|unit| cluster.restart(unit, StartDisk::Kept));
        let mut radio = Guest::with(&cluster, credentials.clone(), ELSEWHERE, image, 0).unwrap();
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(radio.entries_for(&inherited), [EntryType::Repeat]);
        assert_eq!(cluster.at("ic").roll_call(&inherited).applied_names.unwrap(), [DEVICE]);
        assert_eq!((cluster.at("ic").summary("ic").present, cluster.at("ic").latitude(DEVICE)), (2, Some(34.5)));
    }
}

#[test]
fn a_replacement_in_another_division_is_followed_by_its_own_orders() {
    let mut cluster = cluster();
    let order = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &order);
    enrol(&mut cluster, replacement(DEVICE));
    let credentials = enrol(&mut cluster, NewDevice { replace: true, ..newcomer(DEVICE, "d2-s2-c2") });
    let mut radio = switch_on(&cluster, credentials);
    radio.expect(&mut cluster, "the order", |_, cluster| cluster.at("ic").roll_call(&order).applied == 1);
    assert_eq!(radio.entries_for(&order), [EntryType::Repeat]);
    assert_eq!(cluster.at("d2").summary("d2").devices, 9, "its receipt came this way");
    radio.expect(&mut cluster, "each division counts it where it is", |_, cluster| {
        ["d1", "d2"].map(|unit| cluster.at(unit).summary(unit).devices) == [7, 9]
    });
}

#[test]
fn an_inherited_reassignment_moves_a_replacement_only_if_it_was_not_yet_obeyed() {
    let mut cluster = cluster();
    let obeyed = cluster.at("ic").issue(reassignment(DEVICE, "d1-s1-c2"));
    cluster.expect_delivery(DEVICE, &obeyed);
    cluster.at(DEVICE).call(place(CREW)).unwrap();
    cluster.kill(MATE);
    let missed = cluster.at("ic").issue(reassignment(MATE, "d1-s1-c2"));
    cluster.run_for(10 * SECOND);
    for (device, order, crew) in [(DEVICE, obeyed, CREW), (MATE, missed, "d1-s1-c2")] {
        let credentials = enrol(&mut cluster, replacement(device));
        let mut radio = switch_on(&cluster, credentials);
        radio.expect(&mut cluster, "the order", |radio, _| !radio.entries_for(&order).is_empty());
        assert_eq!(radio.status().parent.unwrap(), crew);
    }
}

#[test]
fn a_replacement_brings_the_news_to_a_team_that_is_cut_off() {
    let mut cluster = cluster();
    cluster.cut(STRIKE);
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    enrol(&mut cluster, replacement(DEVICE));
    let credentials = enrol(&mut cluster, replacement(DEVICE));
    let mut radio = switch_on(&cluster, credentials);
    radio.expect(&mut cluster, "the order", |radio, _| !radio.entries_for(&order).is_empty());
    radio.run_for(&mut cluster, MINUTE);
    assert!(cluster.at(DEVICE).status().links.iter().all(|link| !link.up));
    let summary = cluster.at(STRIKE).summary(STRIKE);
    assert_eq!((summary.devices, summary.present), (4, 4));
}

#[test]
fn a_division_learns_the_name_of_a_newcomer_that_walks_in() {
    let mut cluster = cluster();
    let credentials = enrol(&mut cluster, newcomer(ENGINE, CREW));
    let mut radio = switch_on(&cluster, credentials);
    radio.expect(&mut cluster, "it is at home", |_, cluster| lists(cluster, "ic", "d1", ENGINE));
    radio.call(place("d2-s1-c1")).unwrap();
    radio.run_for(&mut cluster, 20 * SECOND);
    assert!(lists(&mut cluster, "d2-s2-c2-u2", "d2", ENGINE) && lists(&mut cluster, "ic", "d2", ENGINE));
    assert_eq!(cluster.at(MATE).roster("d1").members.len(), 8);
}

#[test]
fn enrolments_at_the_same_moment_get_their_own_ids_and_a_name_goes_to_one() {
    let mut cluster = cluster();
    let calls = ["A", "B", "a", "C"].map(|name| cluster.begin_call("ic", enrolment(newcomer(name, CREW))));
    cluster.run_for(SECOND);
    let granted =
        calls.map(|call| matches!(cluster.take_outcome(call), Some((_, echelon_scenario::Outcome::Reply(_)))));
    assert_eq!(granted, [true, true, false, true]);
    let names: Vec<_> = cluster.at("ic").roster(CREW).members.into_iter().map(|member| member.device).collect();
    assert_eq!(names, ["A", "B", "C", DEVICE, MATE]);
}

#[test]
fn a_retry_gets_the_same_key_even_after_a_restart() {
    let mut cluster = cluster();
    let request = Request::Enrol { device: replacement(DEVICE), key: Some("once".to_owned()) };
    let first = cluster.call("ic", request.clone()).unwrap();
    cluster.restart("ic", StartDisk::Kept);
    // This disk may be an old one, and that key may be dead.
    assert_eq!(cluster.at("ic").refusal(request.clone()), ErrorCode::CatchingUp);
    cluster.expect("ic has heard all", |cluster| cluster.at("ic").status().unheard.is_empty());
    assert_eq!(cluster.call("ic", request).unwrap(), first);
    assert_eq!(cluster.at("ic").counter("held_amendments"), 1);
}

#[test]
fn what_cannot_be_enrolled_is_refused_and_changes_nothing() {
    let mut cluster = cluster();
    let unknown_capability = NewDevice { capabilities: Some([("wings".to_owned(), 1)].into()), ..newcomer("A", CREW) };
    for (request, code) in [
        (enrolment(newcomer(&DEVICE.to_uppercase(), CREW)), ErrorCode::Conflict),
        (enrolment(replacement(CREW)), ErrorCode::Conflict),
        (enrolment(replacement("nobody")), ErrorCode::NotFound),
        (enrolment(newcomer("A", DEVICE)), ErrorCode::BadRequest),
        (enrolment(NewDevice { crew: None, ..newcomer("A", CREW) }), ErrorCode::BadRequest),
        (enrolment(newcomer(" ", CREW)), ErrorCode::BadRequest),
        (enrolment(newcomer("A\u{1b}", CREW)), ErrorCode::BadRequest),
        (enrolment(unknown_capability), ErrorCode::BadRequest),
        (revocation(CREW), ErrorCode::Conflict),
        (revocation("nobody"), ErrorCode::NotFound),
    ] {
        assert_eq!(cluster.at("ic").refusal(request.clone()), code, "{request:?}");
    }
    assert_eq!(cluster.at("d1").refusal(revocation(DEVICE)), ErrorCode::WrongTier);
    cluster.set_disk_full("ic", true);
    assert_eq!(cluster.at("ic").refusal(revocation(DEVICE)), ErrorCode::Storage);
    assert_eq!(cluster.at("ic").counter("held_amendments"), 0);
    cluster.set_disk_full("ic", false);
    cluster.restart("ic", StartDisk::Empty);
    assert_eq!(cluster.at("ic").refusal(enrolment(newcomer("A", CREW))), ErrorCode::CatchingUp);
}

#[test]
fn a_crew_takes_its_share_of_enrolments_and_no_more() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    (0..Tree::SPARES_PER_CREW).for_each(|number| _ = enrol(&mut cluster, newcomer(&format!("N{number}"), CREW)));
    assert_eq!(cluster.at("ic").refusal(enrolment(newcomer("one more", CREW))), ErrorCode::Conflict);
    cluster.expect("the device has them all", |cluster| cluster.at(DEVICE).roster(CREW).members.len() == 257);
}

#[test]
fn no_unit_shows_a_newcomers_events_before_it_knows_its_name() {
    const AWAY: &str = "d2-s1-c1";
    for seed in 0..4 {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        let credentials = enrol(&mut cluster, newcomer(ENGINE, CREW));
        let mut radio = switch_on(&cluster, credentials);
        radio.call(place(AWAY)).unwrap();
        for emptied in [None, Some("ic"), Some("d2")] {
            emptied.into_iter().for_each(|unit| cluster.restart(unit, StartDisk::Empty));
            radio.emit(fix(34.5));
            let critical = radio.emit_critical("help");
            for _ in 0..300 {
                radio.run_for(&mut cluster, SECOND / 10);
                for unit in [AWAY, "d2-s1", "d2", "ic"] {
                    let Ok(Reply::Events(page)) = cluster.call(unit, Request::Events(EventsQuery::default())) else {
                        panic!("{unit} gave no events")
                    };
                    assert!(page.events.iter().all(|event| event.origin == ENGINE), "{unit}: {page:?}");
                }
            }
            assert!(cluster.at("ic").has_critical(&critical));
        }
    }
}

#[test]
fn an_enrolment_signs_the_last_departure_of_its_crew_and_comes_back_from_every_disk() {
    let mut cluster = Cluster::changing("1x3x1x1", false, &[], 1);
    let mut named = Vec::new();
    for (name, parent) in [("First", None), ("Second", Some("d1-s2")), ("Third", Some("d1-s3"))] {
        if let Some(parent) = parent {
            cluster.call("ic", transfer(CREW, parent)).unwrap();
            cluster.relink(CREW, parent);
            cluster.run_for(MINUTE);
        }
        let key = enrol(&mut cluster, newcomer(name, CREW));
        assert!(cluster.incident().owns(&key));
        named.push(key.enrolment.unwrap().departures().to_vec());
    }
    assert_eq!(Vec::from_iter(named.iter().map(Vec::len)), [0, 1, 1]);
    assert!(named[1] != named[2] && named[2][0].crew == cluster.id(CREW));

    cluster.run_for(MINUTE);
    for (node, disk) in [("d1", StartDisk::Kept), ("ic", StartDisk::Empty)] {
        cluster.restart(node, disk);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(node).member("Third").crew, CREW);
    }
}
