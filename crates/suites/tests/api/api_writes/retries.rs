//! A write that is repeated on an emptied disk, before its first try has come back, is saved twice and shown once.

use echelon_api::{Answer, CommandState, EntryType, EventClass, MaydaysQuery, NewCommand, NewEvent, Reply, Request};
use echelon_crdt::{Action, Body};
use echelon_node::wire::Signed;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::keyed;
use echelon_suites::*;

fn id_of(cluster: &mut Cluster, node: &str, write: &Request) -> String {
    match cluster.call(node, write.clone()) {
        Ok(Reply::Issued(issued)) => issued.id,
        Ok(Reply::Emitted(emitted)) => emitted.id,
        other => panic!("{other:?}"),
    }
}

/// The node is left cut off, so it has the second try alone.
fn tried_twice(node: &str, write: Request) -> (Cluster, [String; 2]) {
    let (mut cluster, write) = (Cluster::ready("1x1x1x2", 1), keyed(write, "a"));
    cluster.run_for(20 * SECOND);
    let first = id_of(&mut cluster, node, &write);
    cluster.run_for(20 * SECOND);
    cluster.cut(if node == "ic" { "d1" } else { node });
    cluster.restart(node, StartDisk::Empty);
    let second = id_of(&mut cluster, node, &write);
    assert_ne!(first, second);
    (cluster, [first, second])
}

fn settle(cluster: &mut Cluster) {
    cluster.heal();
    cluster.run_for(MINUTE);
}

fn inbox(cluster: &mut Cluster, device: &str) -> Vec<EntryType> {
    cluster.at(device).inbox().into_iter().map(|entry| entry.entry_type).collect()
}

#[test]
fn an_order_has_one_entry_one_row_and_one_roll_call() {
    let (mut cluster, ids) = tried_twice("ic", issue(evacuation("ic")));
    cluster.call(DEVICE, answer(&ids[0], Answer::Unable)).unwrap();
    settle(&mut cluster);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.restart(MATE, StartDisk::Empty);
    settle(&mut cluster);
    assert_eq!([DEVICE, MATE].map(|device| inbox(&mut cluster, device)), [[EntryType::Applied], [EntryType::Repeat]]);
    for node in ["ic", CREW, DEVICE] {
        assert_eq!(cluster.at(node).standing().len(), 1, "{node}");
    }
    for id in &ids {
        let call = cluster.at("ic").roll_call(id);
        assert_eq!((call.targets, call.applied, call.unable), (2, 2, vec![DEVICE.to_owned()]));
    }
    // Neither holds up the next.
    let next = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &next);
}

#[test]
fn to_cancel_either_try_of_an_order_is_to_cancel_both_whether_or_not_the_other_is_back() {
    for (which, is_back) in [(0, true), (1, true), (1, false)] {
        let (mut cluster, ids) = tried_twice("ic", issue(evacuation("ic")));
        if is_back {
            settle(&mut cluster);
        }
        cluster.call("ic", cancel(&ids[which])).unwrap();
        settle(&mut cluster);
        assert_eq!(inbox(&mut cluster, DEVICE), [EntryType::Applied, EntryType::Cancelled]);
        assert_eq!(cluster.at(DEVICE).entries_for(&ids[0]).len(), 2);
        for id in &ids {
            let call = cluster.at("ic").roll_call(id);
            assert_eq!((call.command.state, call.pending), (CommandState::Cancelled, Vec::new()));
        }
        cluster.run_for(70 * MINUTE);
        assert_eq!((cluster.at(DEVICE).counter("held_commands") < 2, inbox(&mut cluster, DEVICE).len()), (true, 2));
    }
}

/// The issuer is cut off as soon as the crew has `id`, so it can't cancel that for its twin's sake.
fn leave_with_the_crew(cluster: &mut Cluster, id: &str) {
    let read = Request::RollCall { id: id.to_owned(), query: Default::default() };
    cluster.heal();
    assert!(cluster.run_until(MINUTE, |cluster| cluster.call(CREW, read.clone()).is_ok()));
    cluster.cut("d1");
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at(CREW).roll_call(id).command.state, CommandState::Standing, "its cancellation was too quick");
}

#[test]
fn a_retry_of_an_order_that_was_cancelled_enters_no_inbox_and_no_list() {
    let (mut cluster, write) = (Cluster::ready("1x1x1x2", 1), keyed(issue(evacuation("ic")), "a"));
    let first = id_of(&mut cluster, "ic", &write);
    cluster.run_for(20 * SECOND);
    cluster.call("ic", cancel(&first)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.cut("d1");
    cluster.restart("ic", StartDisk::Empty);
    let second = id_of(&mut cluster, "ic", &write);
    leave_with_the_crew(&mut cluster, &second);
    let told = [EntryType::Applied, EntryType::Cancelled];
    assert_eq!([DEVICE, MATE].map(|device| inbox(&mut cluster, device)), [told; 2]);
    assert_eq!([CREW, DEVICE].map(|node| cluster.at(node).standing().len()), [0; 2]);
    assert_eq!(cluster.at(CREW).roll_call(&second).applied, 0, "no one obeys it");

    // It holds up no other, and ends once its issuer has the first back.
    let next = cluster.at("ic").evacuate("ic");
    settle(&mut cluster);
    cluster.expect_delivery(DEVICE, &next);
    assert_eq!(inbox(&mut cluster, DEVICE).len(), 3);
    let call = cluster.at("ic").roll_call(&second);
    assert_eq!((call.command.state, call.pending), (CommandState::Cancelled, Vec::new()));
}

#[test]
fn a_first_try_that_comes_after_its_retry_s_cancellation_enters_no_inbox() {
    let (mut cluster, write) = (Cluster::ready("1x1x1x2", 1), keyed(issue(evacuation("ic")), "a"));
    // Only one radio keeps the first try.
    cluster.cut(DEVICE);
    let first = id_of(&mut cluster, "ic", &write);
    cluster.expect_delivery(MATE, &first);
    cluster.heal();
    cluster.cut(MATE);
    ["ic", "d1", "d1-s1", CREW].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    let second = id_of(&mut cluster, "ic", &write);
    cluster.run_for(MINUTE);
    cluster.call("ic", cancel(&second)).unwrap();
    cluster.run_for(20 * SECOND);
    let told = inbox(&mut cluster, DEVICE);
    assert_eq!(told[1..], [EntryType::Cancelled]);

    cluster.heal();
    cluster.cut("d1");
    cluster.run_for(MINUTE);
    assert_eq!(inbox(&mut cluster, DEVICE), told);
    assert_eq!(cluster.at(CREW).standing().len(), 1, "the other radio still obeys the first");
    settle(&mut cluster);
    assert_eq!(inbox(&mut cluster, DEVICE), told);
    assert_eq!(inbox(&mut cluster, MATE), [EntryType::Applied, EntryType::Cancelled]);
}

#[test]
fn a_retry_of_a_reassignment_does_not_undo_a_later_one() {
    for target in [DEVICE, CREW] {
        let (mut cluster, away) = (Cluster::ready("1x1x2x1", 1), "d1-s1-c2");
        let write = keyed(issue(reassignment(target, away)), "a");
        let first = id_of(&mut cluster, "ic", &write);
        cluster.run_for(20 * SECOND);
        let back = id_of(&mut cluster, "ic", &issue(reassignment(DEVICE, CREW)));
        cluster.run_for(20 * SECOND);
        cluster.cut("d1");
        cluster.restart("ic", StartDisk::Empty);
        let second = id_of(&mut cluster, "ic", &write);
        assert_ne!(first, second);
        for disk in [StartDisk::Kept, StartDisk::Empty] {
            settle(&mut cluster);
            assert_eq!(cluster.at(DEVICE).status().parent.as_deref(), Some(CREW), "{target}");
            assert_eq!(inbox(&mut cluster, DEVICE).len(), 2);
            cluster.restart(DEVICE, disk);
        }
        settle(&mut cluster);
        assert_eq!(cluster.at(DEVICE).status().parent.as_deref(), Some(CREW), "{target}");
        for id in [first, back, second] {
            let call = cluster.at("ic").roll_call(&id);
            assert_eq!((call.targets, call.applied), (1, 1), "{target}, {id}");
        }
    }
}

/// The two expire apart, and the roll call says that everyone has the second.
#[test]
fn a_retry_that_outlasts_its_first_try_is_shown_when_that_expires() {
    let order = NewCommand { expires_s: Some(200), ..evacuation("ic") };
    let (mut cluster, [first, second]) = tried_twice("ic", issue(order));
    settle(&mut cluster);
    assert_eq!(inbox(&mut cluster, DEVICE), [EntryType::Applied]);
    cluster.run_for(130 * SECOND);
    let states = [&first, &second].map(|id| cluster.at("ic").roll_call(id).command.state);
    assert_eq!(states, [CommandState::Expired, CommandState::Standing]);
    for _ in 0..2 {
        assert_eq!(inbox(&mut cluster, DEVICE), [EntryType::Applied, EntryType::Repeat]);
        assert_eq!(cluster.at(DEVICE).entries_for(&second).len(), 1);
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(3 * SECOND);
    }
    cluster.call("ic", cancel(&second)).unwrap();
    settle(&mut cluster);
    assert_eq!(cluster.at(DEVICE).entries_for(&second).len(), 2);
}

#[test]
fn a_retry_that_comes_after_its_first_try_has_expired_is_a_repeat() {
    for is_at_once in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let write = keyed(issue(NewCommand { expires_s: Some(100), ..evacuation("ic") }), "a");
        cluster.run_for(20 * SECOND);
        let first = id_of(&mut cluster, "ic", &write);
        cluster.run_for(4 * MINUTE);
        cluster.restart("ic", StartDisk::Empty);
        if !is_at_once {
            settle(&mut cluster);
        }
        let is_known = id_of(&mut cluster, "ic", &write) == first;
        settle(&mut cluster);
        let expected = &[EntryType::Applied, EntryType::Repeat][..if is_at_once { 2 } else { 1 }];
        assert_eq!((is_known, &inbox(&mut cluster, DEVICE)[..]), (!is_at_once, expected));
    }
}

#[test]
fn the_same_words_under_another_key_are_another_order_and_another_mayday() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for key in ["a", "b"] {
        ["ic", DEVICE].into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        cluster.call("ic", keyed(issue(evacuation("ic")), key)).unwrap();
        cluster.call(DEVICE, keyed(emit(NewEvent::mayday("trapped".to_owned(), None)), key)).unwrap();
        settle(&mut cluster);
    }
    assert_eq!((cluster.at(DEVICE).inbox().len(), cluster.at("ic").standing().len()), (2, 2));
    assert_eq!((list(&mut cluster, "ic").total, cluster.at("ic").criticals().len()), (2, 2));
}

#[test]
fn a_critical_event_has_one_entry_on_every_node() {
    let (mut cluster, _) = tried_twice(DEVICE, emit(event(EventClass::Critical, Some("spot fire"))));
    settle(&mut cluster);
    cluster.restart("ic", StartDisk::Empty);
    cluster.restart(CREW, StartDisk::Kept);
    settle(&mut cluster);
    for node in [DEVICE, CREW, "ic"] {
        assert_eq!(cluster.at(node).criticals().len(), 1, "{node}");
    }
    assert_eq!([CREW, "d1", "ic"].map(|unit| cluster.at(unit).summary(unit).events), [1; 3]);
}

#[test]
fn a_critical_event_counts_once_wherever_its_radio_goes() {
    const FAR_CREW: &str = "d2-s1-c1";
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let mut ids = std::collections::BTreeSet::new();
    for key in ["a", "a", "b", "a"] {
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, StartDisk::Empty);
        ids.insert(id_of(&mut cluster, DEVICE, &keyed(emit(event(EventClass::Critical, Some("spot fire"))), key)));
        settle(&mut cluster);
    }
    assert_eq!((ids.len(), cluster.at(CREW).summary(CREW).events), (4, 2));
    cluster.call(DEVICE, place(FAR_CREW)).unwrap();
    settle(&mut cluster);
    [DEVICE, FAR_CREW, "d2-s1", "d2", "ic"].into_iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
    settle(&mut cluster);
    assert_eq!([CREW, FAR_CREW, "d2", "ic"].map(|unit| cluster.at(unit).summary(unit).events), [0, 2, 2, 2]);
}

#[test]
fn a_mayday_is_listed_once_and_one_clearing_ends_both_tries_whenever_it_comes() {
    for (clearer, which, is_back) in
        [("ic", 0, true), ("ic", 1, true), ("ic", 0, false), (DEVICE, 0, true), (DEVICE, 1, false)]
    {
        let (mut cluster, ids) = tried_twice(DEVICE, emit(NewEvent::mayday("trapped".to_owned(), None)));
        if is_back {
            settle(&mut cluster);
            assert_eq!([DEVICE, MATE, "ic"].map(|node| list(&mut cluster, node).total), [1; 3]);
        }
        clear(&mut cluster, clearer, &ids[which]);
        cluster.run_for(10 * SECOND);
        settle(&mut cluster);
        for (node, id) in [DEVICE, MATE, "ic"].into_iter().flat_map(|node| ids.clone().map(|id| (node, id))) {
            let query = Request::Maydays(MaydaysQuery { id: Some(id), ..MaydaysQuery::default() });
            let Ok(Reply::Maydays(one)) = cluster.call(node, query) else { panic!("{node} gave no list") };
            assert_eq!((one.total, one.is_cleared), (0, Some(true)), "{node}, after {clearer} cleared {which}");
        }
    }
}

#[test]
fn a_token_adds_five_bytes_to_an_order_and_its_absence_none() {
    let bytes = |token| {
        let body = Body {
            action: Action::Evacuate,
            text: String::new(),
            token,
            shuts_out: [].into(),
            departures: [].into(),
            signature: [0; 64].into(),
        };
        postcard::to_stdvec(&Signed::Body(body.into())).unwrap().len()
    };
    // Its kind, its action, three for its empty text, and its signature.
    assert_eq!([None, Some([9; 4])].map(bytes), [69, 74]);
}

#[test]
fn an_emptied_unit_refuses_another_list_under_a_key_that_it_has_got_back() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let [first, other] = [[DEVICE, MATE], [DEVICE, CREW]]
        .map(|names| keyed(issue(NewCommand { targets: names.map(String::from).into(), ..notice("") }), "a"));
    let id = id_of(&mut cluster, "ic", &first);
    cluster.expect_delivery(DEVICE, &id);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_until_ready();
    assert_eq!(cluster.at("ic").refusal(other), echelon_api::ErrorCode::Conflict);
    assert_eq!(id_of(&mut cluster, "ic", &first), id);
}

#[test]
fn each_of_two_writes_that_a_lost_disk_let_share_a_key_is_known_by_its_retry() {
    let order = |text: &str| issue(NewCommand { text: text.to_owned(), ..evacuation("ic") });
    let mayday = |text: &str| emit(NewEvent::mayday(text.to_owned(), None));
    let texts = ["north", "south", "east"];
    for (node, writes) in [("ic", texts.map(order)), (DEVICE, texts.map(mayday))] {
        let (mut cluster, [first, second, third]) = (Cluster::ready("1x1x1x1", 1), writes.map(|it| keyed(it, "a")));
        let first_id = id_of(&mut cluster, node, &first);
        cluster.run_for(20 * SECOND);
        cluster.cut(if node == "ic" { "d1" } else { node });
        cluster.restart(node, StartDisk::Empty);
        let ids = [first_id, id_of(&mut cluster, node, &second)];
        for disk in [StartDisk::Kept, StartDisk::Empty, StartDisk::Kept] {
            settle(&mut cluster);
            assert_eq!([&first, &second].map(|write| id_of(&mut cluster, node, write)), ids);
            // Nothing but its whole request finds an event whose key went with a disk.
            if node == "ic" {
                assert_eq!(cluster.at(node).refusal(third.clone()), echelon_api::ErrorCode::Conflict);
            }
            cluster.restart(node, disk);
        }
    }
}
