//! Nothing else that a leader has asked holds up an evacuation.

use echelon_scenario::CutDirection;

use super::accounts::account;
use super::*;

fn evacuates_at_once(cluster: &mut Cluster, unit: &str) {
    let asked_at = cluster.now();
    cluster.at(DEVICE).evacuate(unit);
    assert!(cluster.now() - asked_at < 5 * SECOND, "it took {} ms", (cluster.now() - asked_at) / MILLISECOND);
}

#[test]
fn requests_that_wait_for_one_relay_refuse_no_evacuation_by_another() {
    let mut cluster = led_all(&["d1", CREW]);
    let id = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &id);
    cluster.cut(CREW);
    for turn in 0..20 {
        cluster.begin_call(DEVICE, account(&id, FAR, turn % 2 == 1));
        cluster.begin_call(DEVICE, issue(NewCommand::new(CommandKind::Evacuate, "d1", turn.to_string())));
    }
    cluster.run_for(SECOND);
    evacuates_at_once(&mut cluster, CREW);
}

#[test]
fn waiting_notices_refuse_no_evacuation() {
    let mut cluster = led("d1");
    cluster.cut(DEVICE);
    for turn in 0..20 {
        cluster.begin_call(DEVICE, issue(NewCommand::new(CommandKind::Notice, "d1", turn.to_string())));
    }
    assert_eq!(ask(&mut cluster, issue(evacuation("d1"))).unwrap_err().code, ErrorCode::OutcomeUnknown);
    cluster.heal();
    cluster.expect("it is given", |it| last_request(it) == (RequestState::Given, false));
}

#[test]
fn an_evacuation_follows_hundreds_of_accounts_at_once() {
    let mut cluster = led(CREW);
    let id = cluster.at(CREW).evacuate(CREW);
    for _ in 0..300 {
        ask(&mut cluster, account(&id, MATE, false)).unwrap();
    }
    evacuates_at_once(&mut cluster, CREW);
}

#[test]
fn long_accounts_leave_room_on_the_way_for_a_long_evacuation() {
    let mut cluster = led("d1");
    let id = cluster.at("d1").evacuate("d1");
    let account = NewAccount { names: vec![FAR.into(); 350], text: "by voice".into(), ..NewAccount::default() };
    for _ in 0..3 {
        cluster.begin_call(
            DEVICE,
            Request::Account { id: id.clone(), account: account.clone(), key: Some(cluster.now().to_string()) },
        );
        cluster.run_for(10 * SECOND);
    }
    let targets = vec![FAR.to_owned(); 350];
    cluster.begin_call(DEVICE, issue(NewCommand { targets, ..evacuation("") }));
    assert!(cluster.run_until(30 * SECOND, |it| orders_at(it, "d1") == 2));
}

#[test]
fn a_request_is_given_or_refused_when_its_leader_leaves_the_division() {
    // It is kept back, is lost on the way, or is given with no reply.
    for (cut_for, is_given) in [(MINUTE, false), (0, false), (0, true)] {
        let (mut cluster, state) = (led("d1"), if is_given { RequestState::Given } else { RequestState::NotSent });
        _ = if is_given { cluster.cut_uplink(DEVICE, CutDirection::Down) } else { cluster.cut(DEVICE) };
        cluster.run_for(cut_for);
        cluster.begin_call(DEVICE, issue(evacuation("d1")));
        cluster.run_for(3 * SECOND);
        cluster.walk(DEVICE, "d2-s1-c1");
        cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
        cluster.heal();
        let is_over = cluster.run_until(MINUTE, |it| last_request(it) == (state, false));
        assert!(is_over, "{cut_for} {is_given}: {:?}", cluster.at(DEVICE).status().requests);
        assert_eq!(orders_at(&mut cluster, "d1"), u64::from(is_given));
    }
}
