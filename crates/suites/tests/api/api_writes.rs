//! Who may write what, answers, roll calls, retries and the largest writes.

mod retries;

use echelon_api::*;
use echelon_incident::{Catalogue, Radio, ReadingKind, Settings};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const OTHER_CREW: &str = "d1-s1-c2";

fn keyed(mut request: Request, name: &str) -> Request {
    let (Request::Emit { key, .. }
    | Request::Issue { key, .. }
    | Request::Cancel { key, .. }
    | Request::Answer { key, .. }) = &mut request
    else {
        panic!("{request:?} takes no key")
    };
    *key = Some(name.to_owned());
    request
}

#[test]
fn calls_on_the_wrong_tier_are_refused() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
    let for_devices = [
        emit(fix(34.0)),
        place(CREW),
        answer(&order, Answer::Accepted),
        Request::SetCapabilities([].into()),
        Request::Inbox(CursorQuery::default()),
    ];
    for request in for_devices {
        for unit in ["ic", "d1", STRIKE, CREW] {
            assert_eq!(cluster.at(unit).refusal(request.clone()), ErrorCode::WrongTier, "{request:?} on {unit}");
        }
        cluster.call(DEVICE, request).unwrap();
    }
    assert_eq!(cluster.at(DEVICE).refusal(issue(evacuation(DEVICE))), ErrorCode::WrongTier);
}

#[test]
fn a_unit_commands_only_those_who_are_under_it_now() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    for target in ["ic", STRIKE, OTHER_CREW, "d1-s1-c2-u1"] {
        assert_eq!(cluster.at(CREW).refusal(issue(evacuation(target))), ErrorCode::Forbidden, "{target}");
    }
    cluster.walk(DEVICE, OTHER_CREW);
    cluster.call(DEVICE, place(OTHER_CREW)).unwrap();
    cluster.expect("both crews know", |cluster| {
        [CREW, OTHER_CREW].iter().all(|crew| cluster.at(crew).member(DEVICE).crew == OTHER_CREW)
    });
    assert_eq!(cluster.at(CREW).refusal(issue(evacuation(DEVICE))), ErrorCode::Forbidden);
    let order = cluster.at(OTHER_CREW).evacuate(DEVICE);
    cluster.expect("ic holds that one alone", |cluster| cluster.at("ic").standing() == [order.as_str()]);
}

#[test]
fn only_the_issuer_or_a_unit_above_it_cancels() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(10 * SECOND);
    for below in [CREW, DEVICE] {
        assert_eq!(cluster.at(below).refusal(cancel(&order)), ErrorCode::Forbidden);
    }
    assert_eq!(cluster.at(DEVICE).standing(), [order.as_str()]);
    cluster.call("ic", cancel(&order)).unwrap();
    cluster.expect("the cancellation follows it", |cluster| {
        cluster.at(DEVICE).entries_for(&order) == [EntryType::Applied, EntryType::Cancelled]
    });
    assert_eq!(cluster.at(STRIKE).roll_call(&order).command.state, CommandState::Cancelled);
}

#[test]
fn bad_writes_are_refused_and_leave_nothing() {
    use ErrorCode::{BadRequest, NotFound, TooLarge};
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let too_long = "é".repeat(TEXT_BYTES_MAX / 2) + "x";
    let refused = [
        (DEVICE, emit(event(EventClass::Critical, Some(&too_long))), TooLarge),
        (DEVICE, emit(NewEvent { kind: Some("k".repeat(KIND_BYTES_MAX + 1)), ..fix(0.0) }), TooLarge),
        (DEVICE, keyed(emit(fix(0.0)), &too_long), TooLarge),
        (DEVICE, emit(fix(90.1)), BadRequest),
        (DEVICE, emit(fix(f64::NAN)), BadRequest),
        (DEVICE, emit(reading("morale", 1.0)), BadRequest),
        (DEVICE, emit(reading("wind_kph", f64::INFINITY)), BadRequest),
        (DEVICE, Request::SetCapabilities([("medic".to_owned(), -1)].into()), BadRequest),
        (DEVICE, Request::SetCapabilities([("medic".to_owned(), i64::MAX)].into()), BadRequest),
        (DEVICE, place(STRIKE), BadRequest),
        (DEVICE, place("d9-s1-c1"), NotFound),
        (DEVICE, answer("ic.1.00000000.1", Answer::Accepted), NotFound),
        ("ic", issue(NewCommand { text: too_long, ..evacuation("ic") }), TooLarge),
        ("ic", issue(NewCommand { expires_s: Some(0), ..evacuation("ic") }), BadRequest),
        ("ic", issue(NewCommand { to: Some(CREW.to_owned()), ..evacuation("ic") }), BadRequest),
        ("ic", issue(NewCommand { to: None, ..reassignment(DEVICE, CREW) }), BadRequest),
        ("ic", issue(reassignment(DEVICE, DEVICE)), BadRequest),
        ("d1", issue(reassignment(DEVICE, STRIKE)), BadRequest),
        ("ic", issue(evacuation("d9")), NotFound),
        ("ic", cancel("nonsense"), NotFound),
    ];
    for (node, request, code) in refused {
        assert_eq!(cluster.at(node).refusal(request.clone()), code, "{request:?}");
    }
    cluster.run_for(20 * SECOND);
    let summary = cluster.at("ic").summary("ic");
    assert_eq!((summary.events, summary.capabilities.len(), cluster.at("ic").standing().len()), (0, 0, 0));
}

#[test]
fn a_receipt_is_not_an_answer_and_a_persons_last_answer_counts() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let order = cluster.at("ic").evacuate("ic");
    let answers = |cluster: &mut Cluster| {
        let roll = cluster.at("ic").roll_call(&order);
        (roll.applied, roll.accepted_names.unwrap(), roll.unable)
    };
    let (accepted, unable) = ((2, vec![DEVICE.to_owned()], vec![]), (2, vec![], vec![DEVICE.to_owned()]));
    cluster.expect("two receipts and no answer", |cluster| answers(cluster) == (2, vec![], vec![]));
    for (reply, shown) in [(Answer::Unable, &unable), (Answer::Accepted, &accepted), (Answer::Unable, &unable)] {
        cluster.call(DEVICE, answer(&order, reply)).unwrap();
        cluster.expect(&format!("{reply:?}"), |cluster| answers(cluster) == *shown);
    }

    // Changes made while cut off, across a restart, end with the last.
    cluster.cut(DEVICE);
    for reply in [Answer::Accepted, Answer::Unable, Answer::Accepted, Answer::Accepted] {
        cluster.call(DEVICE, answer(&order, reply)).unwrap();
        cluster.restart(DEVICE, StartDisk::Kept);
    }
    cluster.heal();
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(answers(&mut cluster), accepted);
}

#[test]
fn an_answer_from_a_restored_disk_beats_those_that_it_has_forgotten() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
    let old = cluster.snapshot(DEVICE);
    for reply in [Answer::Unable, Answer::Accepted] {
        cluster.call(DEVICE, answer(&order, reply)).unwrap();
    }
    cluster.expect("accepted", |cluster| cluster.at("ic").roll_call(&order).accepted == 1);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, old);
    cluster.call(DEVICE, answer(&order, Answer::Unable)).unwrap();
    cluster.heal();
    cluster.expect("unable", |cluster| cluster.at("ic").roll_call(&order).unable == [DEVICE]);
}

#[test]
fn a_device_that_moved_before_an_order_came_has_left_and_one_that_moved_after_has_applied() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    let cut = cluster.cut(DEVICE);
    let orders = [cluster.at(STRIKE).evacuate(CREW), cluster.at(STRIKE).evacuate(DEVICE)];
    cluster.expect_delivery(MATE, &orders[0]);
    for device in [DEVICE, MATE] {
        cluster.call(device, place("d1-s2-c1")).unwrap();
        cluster.walk(device, "d1-s2-c1");
    }
    cluster.mend(cut);
    cluster.run_for(MINUTE);
    for restarted in [false, true] {
        for (order, applied) in orders.iter().zip([1, 0]) {
            let roll = cluster.at(STRIKE).roll_call(order);
            let counts = (roll.targets, roll.applied, roll.pending.len());
            assert_eq!((counts, roll.left), ((applied + 1, applied, 0), vec![DEVICE.to_owned()]), "{restarted}");
        }
        cluster.restart(STRIKE, StartDisk::Kept);
        cluster.run_until_ready();
    }
    assert_eq!(cluster.at(DEVICE).inbox(), []);
    for node in ["ic", "d1", DEVICE] {
        let sizes = [STRIKE, "d1-s2"].map(|team| cluster.at(node).roster(team).members.len());
        assert_eq!(sizes, [0, 4], "on {node}");
    }
}

#[test]
fn a_retry_gets_the_first_result_even_after_a_restart() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let [order, doomed] = [(); 2].map(|()| cluster.at("ic").evacuate("ic"));
    cluster.expect_delivery(DEVICE, &doomed);
    let writes = [
        (DEVICE, keyed(emit(event(EventClass::Critical, Some("help"))), "a")),
        (DEVICE, keyed(answer(&order, Answer::Unable), "b")),
        ("ic", keyed(issue(evacuation(CREW)), "a")),
        ("ic", keyed(cancel(&doomed), "b")),
    ];
    let firsts = writes.clone().map(|(node, write)| cluster.call(node, write).unwrap());
    cluster.call(DEVICE, answer(&order, Answer::Accepted)).unwrap();
    for _ in 0..2 {
        for ((node, write), first) in writes.iter().zip(&firsts) {
            assert_eq!(cluster.call(node, write.clone()).as_ref(), Ok(first));
        }
        [DEVICE, "ic"].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    }
    assert_eq!(cluster.at(DEVICE).refusal(keyed(emit(fix(34.0)), "a")), ErrorCode::Conflict);

    cluster.run_for(MINUTE);
    let mut ic = cluster.at("ic");
    assert_eq!((ic.criticals().len(), ic.standing().len(), ic.roll_call(&order).accepted), (1, 2, 1));
}

#[test]
fn no_amount_of_telemetry_pushes_out_a_mayday_s_key() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mayday = keyed(emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Telemetry, None) }), "m");
    let reading = |number: u32| keyed(emit(fix(34.0)), &number.to_string());
    let firsts = [mayday.clone(), reading(0)].map(|write| cluster.call(DEVICE, write).unwrap());
    for batch in 0..1_001 {
        (1..100).for_each(|number| _ = cluster.begin_call(DEVICE, reading(100 * batch + number)));
        cluster.call(DEVICE, reading(100 * batch + 100)).unwrap();
    }
    assert_eq!(cluster.call(DEVICE, mayday).as_ref(), Ok(&firsts[0]));
    assert_ne!(cluster.call(DEVICE, reading(0)).as_ref(), Ok(&firsts[1]), "the keys of telemetry have a limit");
}

#[test]
fn a_retry_gets_the_first_result_on_a_restored_disk_that_has_its_order_back() {
    for order in [evacuation("ic"), notice(DEVICE), reassignment(DEVICE, "d1-s1-c2")] {
        for (is_emptied, restarts_after_copy) in [(false, false), (false, true), (true, false)] {
            let mut cluster = Cluster::ready("1x1x2x1", 1);
            let (backup, write) = (cluster.snapshot("ic"), keyed(issue(order.clone()), "a"));
            if restarts_after_copy {
                cluster.restart("ic", StartDisk::Kept);
                cluster.run_until_ready();
            }
            let first = cluster.call("ic", write.clone()).unwrap();
            cluster.expect("the device has it", |cluster| cluster.at(DEVICE).inbox().len() == 1);
            cluster.restart("ic", if is_emptied { StartDisk::Empty } else { backup });
            cluster
                .expect("it is back", |cluster| cluster.at("ic").is_ready() && cluster.at("ic").standing().len() == 1);
            assert_eq!(cluster.call("ic", write).unwrap(), first);

            let changed = NewCommand { expires_s: Some(60), ..order.clone() };
            assert_eq!(cluster.at("ic").refusal(keyed(issue(changed), "a")), ErrorCode::Conflict);
            let reworded = NewCommand { text: "other words".to_owned(), ..order.clone() };
            assert_eq!(cluster.at("ic").refusal(keyed(issue(reworded), "a")), ErrorCode::Conflict);
            assert_ne!(cluster.call("ic", keyed(issue(order.clone()), "b")).unwrap(), first);
        }
    }
}

#[test]
fn a_repeated_change_of_the_roster_does_nothing_twice_on_an_emptied_disk() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let revoke = Request::Revoke { revocation: Revocation { device: DEVICE.to_owned() }, key: Some("a".to_owned()) };
    let writes = [revoke, Request::Enrol { device: replacement(DEVICE), key: Some("b".to_owned()) }];
    let firsts = writes.clone().map(|write| cluster.call("ic", write).unwrap());
    cluster.run_for(MINUTE);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(writes.map(|write| cluster.call("ic", write).unwrap()), firsts);
    assert_eq!(cluster.at("ic").counter("held_amendments"), 2);
}

/// `ic` is copied while it runs, issues these orders, and has got them back after a restore. Gives the first one's reply.
fn restored_from_a_running_copy(writes: &[Request]) -> (Cluster, Reply) {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let backup = cluster.snapshot("ic");
    let first = cluster.call("ic", writes[0].clone()).unwrap();
    cluster.run_for(10 * SECOND);
    writes[1..].iter().for_each(|write| _ = cluster.call("ic", write.clone()).unwrap());
    cluster.expect("the device has them", |cluster| cluster.at(DEVICE).inbox().len() == writes.len());
    cluster.restart("ic", backup);
    cluster.expect("they are back", |cluster| {
        cluster.at("ic").is_ready() && cluster.at("ic").standing().len() == writes.len()
    });
    (cluster, first)
}

#[test]
fn a_reworded_retry_is_refused_on_a_copy_that_was_taken_from_a_running_node() {
    let (mut cluster, _) = restored_from_a_running_copy(&[keyed(issue(evacuation("ic")), "a")]);
    let reworded = keyed(issue(NewCommand { text: "other words".to_owned(), ..evacuation("ic") }), "a");
    assert_eq!(cluster.call("ic", reworded).map_err(|error| error.code), Err(ErrorCode::Conflict));
}

#[test]
fn a_retry_gets_the_first_result_behind_many_like_orders_on_a_copy_that_was_taken_from_a_running_node() {
    let writes: Vec<_> = (0..70).map(|key| keyed(issue(notice("ic")), &key.to_string())).collect();
    let (mut cluster, first) = restored_from_a_running_copy(&writes);
    let reworded = keyed(issue(NewCommand { text: "other words".to_owned(), ..notice("ic") }), "0");
    // At the second start they are all on the disk, and their keys still are not.
    for _ in 0..2 {
        assert_eq!(cluster.call("ic", writes[0].clone()).unwrap(), first);
        assert_eq!(cluster.at("ic").refusal(reworded.clone()), ErrorCode::Conflict);
        cluster.run_for(MINUTE);
        cluster.restart("ic", StartDisk::Kept);
    }
}

/// To this node, it is just like a new order.
#[test]
fn a_retry_raises_no_second_mayday_on_an_emptied_disk_that_has_the_first_back() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let write = keyed(emit(NewEvent::mayday("trapped".to_owned(), None)), "a");
    let first = cluster.call(DEVICE, write.clone()).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.expect("it is back", |cluster| cluster.at(DEVICE).criticals().len() == 1);
    assert_eq!(cluster.call(DEVICE, write).unwrap(), first);
}

#[test]
fn a_retry_of_a_write_whose_outcome_is_unknown_saves_it_once() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for round in 1..=20 {
        let write = keyed(emit(event(EventClass::Critical, None)), &round.to_string());
        cluster.begin_call(DEVICE, write.clone());
        cluster.run_for(100);
        cluster.restart(DEVICE, StartDisk::Kept);
        // Two retries race.
        cluster.begin_call(DEVICE, write.clone());
        cluster.call(DEVICE, write).unwrap();
        assert_eq!(cluster.at(DEVICE).criticals().len(), round);
    }
}

#[test]
fn a_key_is_not_used_up_by_a_write_that_the_disk_refused() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let write = keyed(issue(evacuation("ic")), "a");
    cluster.set_disk_full("ic", true);
    assert_eq!(cluster.at("ic").refusal(write.clone()), ErrorCode::Storage);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.at(DEVICE).inbox(), []);
    cluster.set_disk_full("ic", false);
    cluster.call("ic", write).unwrap();
    cluster.expect("one order", |cluster| cluster.at(DEVICE).inbox().len() == 1);
}

#[test]
fn the_longest_texts_and_fullest_catalogue_cross_the_smallest_packets() {
    let names: Vec<String> = (0..Catalogue::ENTRIES_MAX).map(|place| format!("n{place}")).collect();
    let catalogue =
        Catalogue { readings: names.iter().map(|name| ReadingKind::new(name)).collect(), capabilities: names.clone() };
    let radio = Radio { mtu: Settings::MTU_MIN, ..Radio::default() };
    let mut cluster = ready_with("1x1x1x2", Settings { catalogue, radio, ..Settings::default() });
    let text = "火é".repeat(TEXT_BYTES_MAX / 5);
    let capabilities: Capabilities = names.iter().map(|name| (name.clone(), i32::MAX.into())).collect();
    let fullest = |class, value: f64| NewEvent {
        position: Some(Position { lat: -90.0, lon: 180.0 }),
        readings: names.iter().cloned().zip([value, -value].into_iter().cycle()).collect(),
        kind: Some("k".repeat(KIND_BYTES_MAX)),
        text: Some(text.clone()),
        ..NewEvent::new(class)
    };
    let events = [fullest(EventClass::Critical, 1e8), fullest(EventClass::Telemetry, -1e8)];

    let sent = cluster.capture(|cluster| {
        cluster.call(DEVICE, Request::SetCapabilities(capabilities.clone())).unwrap();
        events.iter().for_each(|event| _ = cluster.at(DEVICE).emit(event.clone()));
        cluster.at("ic").issue(NewCommand { text: text.clone(), ..evacuation("ic") });
        cluster.run_for(MINUTE);
    });
    assert!(sent.iter().all(|datagram| datagram.bytes.len() + 28 <= Settings::MTU_MIN.into()));
    assert_eq!(cluster.at(MATE).inbox()[0].text, text);
    assert_eq!(cluster.at(MATE).member(DEVICE).capabilities, capabilities);
    for event in events {
        let page = cluster.at("ic").page(event.class, None).events;
        let Event { class, position, readings, kind, text, .. } = page.into_iter().find(|event| event.whole).unwrap();
        assert_eq!(NewEvent { position, readings, kind, text, ..NewEvent::new(class) }, event);
    }
    let [at_ic, on_a_device] = ["ic", MATE].map(|node| cluster.at(node).summary("ic"));
    assert_eq!(at_ic.readings.len(), Catalogue::ENTRIES_MAX);
    assert_eq!((on_a_device.readings, on_a_device.capabilities), (at_ic.readings, capabilities));
}
