//! A request is the leader's, whichever relay takes it.

use echelon_api::{NewUnit, RollCall};

use super::accounts::account;
use super::*;

const NEXT_CREW: &str = "d1-s1-c2";
const NEXT: &str = "d1-s1-c2-u1";

fn read(cluster: &mut Cluster, id: &str, query: RollCallQuery) -> RollCall {
    body_of!(RollCall)(ask(cluster, Request::RollCall { id: id.to_owned(), query }).unwrap())
}

#[test]
fn a_new_relay_does_not_give_a_cancelled_order_again() {
    // It may hear the radio before or after it has the order back.
    for hears_radio_first in [false, true] {
        let mut cluster = led(CREW);
        cluster.cut_uplink(DEVICE, echelon_scenario::CutDirection::Down);
        cluster.begin_call(DEVICE, issue(evacuation(CREW)));
        cluster.expect("ic has it", |it| orders_at(it, "ic") == 1);
        let id = cluster.at("ic").standing().remove(0);
        cluster.expect_delivery(MATE, &id);
        cluster.call("ic", cancel(&id)).unwrap();
        cluster.expect("it is off", |it| it.at(MATE).entries_for(&id).contains(&EntryType::Cancelled));
        let unit = NewUnit { unit: CREW.into(), replace: true, ..NewUnit::default() };
        let key = key_from(&mut cluster, "ic", Request::AddUnit { unit, key: None });
        cluster.start_new(CREW, &key);
        cluster.run_for(if hears_radio_first { 0 } else { MINUTE });
        cluster.heal();
        cluster.expect("the relay has replied", |it| last_request(it) == (RequestState::Given, false));
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at("ic").standing(), [""; 0], "{hears_radio_first}");
        let shown = Vec::from_iter(cluster.at(MATE).inbox().into_iter().map(|entry| entry.entry_type));
        assert_eq!(shown, [EntryType::Applied, EntryType::Cancelled], "{hears_radio_first}");
    }
}

#[test]
fn a_repeat_with_its_key_is_one_order_though_its_target_has_moved() {
    for restarts in [false, true] {
        let mut cluster = led_all(&[STRIKE, CREW]);
        let write = Request::Issue { command: evacuation(MATE), key: Some("one".into()) };
        let first = body_of!(Issued)(ask(&mut cluster, write.clone()).unwrap());
        cluster.expect("ic has it", |it| orders_at(it, "ic") == 1);
        cluster.call("ic", cancel(&first.id)).unwrap();
        cluster.walk(MATE, NEXT_CREW);
        cluster.call(MATE, place(NEXT_CREW)).unwrap();
        restarts.then(|| cluster.restart(DEVICE, StartDisk::Empty));
        cluster.run_for(MINUTE);
        let again = body_of!(Issued)(ask(&mut cluster, write).unwrap());
        assert_eq!((again.id, again.issuer), (first.id, first.issuer), "{restarts}");
        assert_eq!(orders_at(&mut cluster, STRIKE), 0, "{restarts}");
    }
}

#[test]
fn the_leader_of_two_crews_counts_both_and_accounts_in_each() {
    let mut cluster = led_all(&[CREW, NEXT_CREW]);
    let id = cluster.at("ic").evacuate("ic");
    cluster.run_for(20 * SECOND);
    cluster.call(NEXT, answer(&id, Answer::Unable)).unwrap();
    cluster.call(MATE, answer(&id, Answer::Safe)).unwrap();
    cluster.run_for(5 * SECOND);
    let call = read(&mut cluster, &id, RollCallQuery { last_seen: Some(true), ..RollCallQuery::default() });
    assert_eq!((call.targets, call.applied, call.accepted, call.safe), (4, 4, 1, Some(1)));
    assert_eq!((&call.unable[..], call.not_safe.unwrap().len()), (&[NEXT.to_owned()][..], 3));
    assert_eq!(call.partial.unwrap().whole_on.as_deref(), Some("ic"));
    let both = NewAccount { names: vec![DEVICE.into(), NEXT.into()], text: "by voice".into(), ..NewAccount::default() };
    let refusal = ask(&mut cluster, Request::Account { id: id.clone(), account: both, key: None }).unwrap_err();
    assert!(refusal.message.contains("one account for each unit"), "{refusal:?}");
    for name in [DEVICE, NEXT] {
        ask(&mut cluster, account(&id, name, false)).unwrap();
    }

    // News from either relay ends a held read.
    let after = Some(read(&mut cluster, &id, RollCallQuery::default()).next);
    let query = RollCallQuery { after, wait: Some(10.0), ..RollCallQuery::default() };
    let held = cluster.begin_call(DEVICE, Request::RollCall { id: id.clone(), query });
    cluster.run_for(3 * SECOND);
    assert!(cluster.take_outcome(held).is_none());
    cluster.call("d1-s1-c2-u2", answer(&id, Answer::Safe)).unwrap();
    assert!(cluster.run_until(6 * SECOND, |it| it.take_outcome(held).is_some()));

    cluster.kill(NEXT_CREW);
    let call = read(&mut cluster, &id, RollCallQuery::default());
    assert_eq!((call.targets, call.partial.unwrap().out_of_reach), (2, vec![NEXT_CREW.to_owned()]));
}

#[test]
fn the_leader_of_two_teams_reads_an_order_that_only_the_far_one_has() {
    let mut cluster = led_all(&[STRIKE, "d1-s2"]);
    let id = cluster.at("d1").evacuate("d1-s2");
    cluster.run_for(20 * SECOND);
    ask(&mut cluster, account(&id, FAR, false)).unwrap();
    let call = cluster.at(DEVICE).roll_call(&id);
    assert_eq!((call.targets, &call.accounted.unwrap()[0].device[..], call.partial), (4, FAR, None));
}
