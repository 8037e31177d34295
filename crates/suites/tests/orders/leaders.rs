//! A leader orders and counts a unit from a handheld.

mod accounts;
mod cancellations;
mod captured;
mod lanes;
mod reads;
mod relays;
mod turns;

use echelon_api::{
    Answer, ApiError, CommandKind, CommandState, EntryType, ErrorCode, MaydaysQuery, NewAccount, NewCommand, Reply,
    Request, RequestState, RollCallQuery, UnitChange, body_of,
};
use echelon_sim::{Cluster, MILLISECOND, Micros, SECOND, StartDisk};

use echelon_suites::*;

/// In the leader's division, and in another strike team.
const FAR: &str = "d1-s2-c1-u1";

fn naming(unit: &str, leaders: &[&str]) -> Request {
    let leaders = Some(leaders.iter().map(|name| name.to_string()).collect());
    Request::ChangeUnit { name: unit.to_owned(), change: UnitChange { leaders, ..UnitChange::default() }, key: None }
}

/// `DEVICE` leads it.
fn led(unit: &str) -> Cluster {
    led_all(&[unit])
}

/// The highest is first.
fn led_all(units: &[&str]) -> Cluster {
    let mut cluster = Cluster::changing("2x2x2x2", true, &[], 1);
    units.iter().for_each(|unit| _ = cluster.call("ic", naming(unit, &[DEVICE])).unwrap());
    cluster.expect("its radio knows", |it| it.at(DEVICE).status().leads == units);
    cluster.run_for(40 * SECOND);
    cluster
}

/// A call on `DEVICE`, which may take longer than any call on a node itself.
fn ask(cluster: &mut Cluster, request: Request) -> Result<Reply, ApiError> {
    cluster.call(DEVICE, request)
}

fn last_request(cluster: &mut Cluster) -> (RequestState, bool) {
    let request = cluster.at(DEVICE).status().requests.remove(0);
    (request.state, request.trying)
}

fn orders_at(cluster: &mut Cluster, node: &str) -> u64 {
    cluster.at(node).standing().len() as u64
}

fn air(cluster: &mut Cluster, span: Micros) -> u64 {
    let before: u64 = cluster.air_bytes(DEVICE).iter().sum();
    cluster.run_for(span);
    cluster.air_bytes(DEVICE).iter().sum::<u64>() - before
}

#[test]
fn a_supervisor_evacuates_counts_and_releases_the_division_with_no_post() {
    let mut cluster = led("d1");
    ["ic", "ic2"].into_iter().for_each(|post| cluster.kill(post));
    cluster.kill(MATE);
    let old = cluster.at(DEVICE).evacuate("d1");
    let new = cluster.at(DEVICE).issue(NewCommand { replaces: vec![old], ..evacuation("") });
    cluster.expect_delivery(FAR, &new);
    let entry = cluster.at(FAR).inbox().pop().unwrap();
    assert_eq!((&*entry.issuer, entry.by.as_deref()), ("d1", Some(DEVICE)));
    assert_eq!(cluster.at(DEVICE).status().requests[0].order, Some(new.clone()));

    cluster.call(FAR, answer(&new, Answer::Safe)).unwrap();
    let account = NewAccount { names: vec![MATE.into()], text: "by voice".into(), ..NewAccount::default() };
    assert_eq!(
        body_of!(Accounted)(ask(&mut cluster, Request::Account { id: new.clone(), account, key: None }).unwrap()).by,
        DEVICE
    );
    let mayday = cluster.at("d1-s2-c2-u1").emit(critical("mayday", "Trapped"));
    cluster.run_for(20 * SECOND);
    let roll = cluster.at(DEVICE).roll_call(&new);
    assert_eq!((roll.targets, roll.pending, roll.safe, roll.partial), (8, vec![MATE.into()], Some(1), None));
    assert_eq!(roll.accounted.unwrap()[0].by, DEVICE);
    let own =
        Request::RollCall { id: new.clone(), query: RollCallQuery { own: Some(true), ..RollCallQuery::default() } };
    assert_eq!(body_of!(RollCall)(ask(&mut cluster, own).unwrap()).targets, 1);
    let query = MaydaysQuery { unit: Some("d1".into()), ..MaydaysQuery::default() };
    assert_eq!(body_of!(Maydays)(ask(&mut cluster, Request::Maydays(query)).unwrap()).maydays[0].id, mayday);

    assert_eq!(body_of!(Cancelled)(ask(&mut cluster, cancel(&new)).unwrap()).state, CommandState::Cancelled);
    cluster.expect("it is off", |it| it.at(FAR).entries_for(&new).contains(&EntryType::Cancelled));
}

#[test]
fn an_order_beyond_the_unit_or_the_right_is_refused_and_changes_nothing() {
    let mut cluster = led(STRIKE);
    let above = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &above);
    for (request, cause) in [
        (issue(evacuation("d1")), "not under d1-s1"),
        (issue(notice(FAR)), "not under d1-s1"),
        (issue(reassignment(MATE, "d1-s1-c2")), "can't reassign"),
        (issue(NewCommand { replaces: vec![above.clone()], ..evacuation("") }), "only d1 or"),
        (cancel(&above), "only d1 or"),
    ] {
        let refusal = ask(&mut cluster, request).unwrap_err();
        assert!(refusal.code == ErrorCode::Forbidden && refusal.message.contains(cause), "{refusal:?}");
        assert_eq!(last_request(&mut cluster), (RequestState::NotSent, false));
    }
    assert_eq!(cluster.at(MATE).refusal(issue(evacuation(CREW))), ErrorCode::WrongTier);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").standing(), [above]);
}

#[test]
fn only_a_post_names_leaders_and_only_four_devices_of_the_division() {
    let mut cluster = led(CREW);
    let five = [DEVICE, MATE, FAR, "d1-s1-c2-u1", "d1-s1-c2-u2"];
    for (node, request, code) in [
        ("d1", naming(CREW, &[MATE]), ErrorCode::WrongTier),
        ("ic", naming("ic", &[MATE]), ErrorCode::BadRequest),
        ("ic", naming(CREW, &[STRIKE]), ErrorCode::BadRequest),
        ("ic", naming(CREW, &["nobody"]), ErrorCode::NotFound),
        ("ic", naming("d2", &[MATE]), ErrorCode::Conflict),
        ("ic", naming("d1", &five), ErrorCode::TooLarge),
    ] {
        assert_eq!(cluster.at(node).refusal(request.clone()), code, "{request:?}");
    }
    cluster.call("ic2", naming("d1-s2", &five[..4])).unwrap();
    cluster.expect("its radio knows", |it| it.at(DEVICE).status().leads == ["d1-s2", CREW]);
    let [near, far] =
        [CREW, FAR].map(|target| body_of!(Issued)(ask(&mut cluster, issue(notice(target))).unwrap()).issuer);
    assert_eq!([near, far], [CREW, "d1-s2"]);
}

#[test]
fn a_removal_a_revocation_or_a_retirement_ends_the_right() {
    for end in [naming("d1", &[]), revocation(DEVICE), retirement(CREW, false)] {
        let mut cluster = led("d1");
        // The request waits on the radio, which has yet to hear.
        let ridge = cluster.cut(STRIKE);
        cluster.cut(CREW);
        cluster.cut("d1-s1-c2");
        assert_eq!(ask(&mut cluster, issue(evacuation("d1"))).unwrap_err().code, ErrorCode::OutcomeUnknown);
        cluster.call("ic", end.clone()).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.mend(ridge);
        cluster.heal();
        cluster.run_for(6 * MINUTE);
        assert_eq!((orders_at(&mut cluster, "d1"), cluster.at(DEVICE).status().leads.len()), (0, 0), "{end:?}");
        assert!(units_at(&mut cluster, "ic").units.iter().all(|unit| unit.leaders.is_empty()), "{end:?}");
    }
}

#[test]
fn a_request_is_not_sent_while_its_relay_is_out_of_reach_and_is_given_once_it_is_back() {
    for (away, given) in [(2 * MINUTE, 1), (6 * MINUTE, 0)] {
        let mut cluster = led("d1");
        cluster.kill("d1");
        cluster.run_for(MINUTE);
        for _ in 0..2 {
            let refusal = ask(&mut cluster, issue(evacuation("d1"))).unwrap_err();
            assert!(
                refusal.code == ErrorCode::OutcomeUnknown && refusal.message.contains("NOT been sent"),
                "{refusal:?}"
            );
        }
        assert_eq!(last_request(&mut cluster), (RequestState::NotSent, true));
        cluster.run_for(away);
        cluster.start("d1", StartDisk::Kept);
        cluster.run_for(MINUTE);
        let state = if given == 1 { RequestState::Given } else { RequestState::NotSent };
        assert_eq!((last_request(&mut cluster), orders_at(&mut cluster, "d1")), ((state, false), given));
    }
}

#[test]
#[ignore = "slow"]
fn a_request_is_one_order_wherever_its_relay_or_its_way_dies() {
    let mut unknown = 0;
    for (victim, disk) in [("d1", StartDisk::Kept), ("d1", StartDisk::Empty), (STRIKE, StartDisk::Kept)] {
        for after_ms in [50, 200, 300, 400, 500, 700] {
            let mut cluster = led("d1");
            cluster.begin_call(DEVICE, issue(evacuation("d1")));
            cluster.run_for(after_ms * MILLISECOND);
            cluster.kill(victim);
            cluster.run_for(3 * SECOND);
            unknown += u32::from(last_request(&mut cluster) == (RequestState::Unknown, true));
            cluster.start(victim, disk);
            cluster.run_for(90 * SECOND);
            assert_eq!(last_request(&mut cluster), (RequestState::Given, false), "{victim} after {after_ms} ms");
            let shown = cluster.at(FAR).inbox().into_iter().filter(|entry| entry.kind == CommandKind::Evacuate).count();
            assert!(
                shown == 1 || matches!(disk, StartDisk::Empty) && shown == 0,
                "{shown}, {victim} after {after_ms} ms"
            );
        }
    }
    assert!(unknown > 0, "no kill came while a request was on its way");
}

#[test]
fn a_key_makes_one_order_of_tries_from_two_starts_of_the_radio() {
    let (mut cluster, write) = (led("d1"), Request::Issue { command: evacuation("d1"), key: Some("a".into()) });
    let first = ask(&mut cluster, write.clone()).unwrap();
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.expect("its radio knows", |it| it.at(DEVICE).status().leads == ["d1"]);
    assert_eq!(ask(&mut cluster, write).unwrap(), first);
}

#[test]
fn with_its_relay_out_of_reach_a_read_gives_what_the_radio_has_and_says_so() {
    let mut cluster = led("d1");
    let id = cluster.at(DEVICE).evacuate("d1");
    cluster.run_for(20 * SECOND);
    cluster.kill("d1");
    for _ in 0..2 {
        let roll = cluster.at(DEVICE).roll_call(&id);
        assert!(roll.targets == 1 && roll.partial.unwrap().out_of_reach.contains(&"d1".to_owned()));
        let query = MaydaysQuery { unit: Some("d1".into()), ..MaydaysQuery::default() };
        let maydays = body_of!(Maydays)(ask(&mut cluster, Request::Maydays(query)).unwrap());
        assert!(maydays.partial.unwrap().out_of_reach.contains(&"d1".to_owned()));
        cluster.run_for(MINUTE);
    }
}

#[test]
fn an_age_in_a_reply_counts_its_time_on_the_way() {
    let mut cluster = led("d1");
    cluster.at(FAR).emit(critical("mayday", "Trapped"));
    let called_at = cluster.now();
    cluster.run_for(20 * SECOND);
    let query = MaydaysQuery { unit: Some("d1".into()), ..MaydaysQuery::default() };
    let slow = echelon_radio::LinkOverride { delay_ms: Some(1_500.0), ..Default::default() };
    cluster.change_uplink(STRIKE, slow);
    let age_ms = body_of!(Maydays)(ask(&mut cluster, Request::Maydays(query)).unwrap()).maydays[0].age_ms.unwrap();
    assert!(age_ms >= (cluster.now() - called_at) / MILLISECOND - 1, "{age_ms}");
}

#[test]
fn a_leader_who_reads_nothing_costs_no_air() {
    let [with, without] = [&[DEVICE][..], &[MATE]].map(|leaders| {
        let mut cluster = Cluster::changing("1x1x1x2", false, &[], 1);
        cluster.call("ic", naming("d1", leaders)).unwrap();
        cluster.run_for(2 * MINUTE);
        air(&mut cluster, 30 * MINUTE)
    });
    assert!(with * 100 < without * 105, "{with} B against {without} B");
}
