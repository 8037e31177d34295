//! A leader's reads cross three slow links in seconds, however large the unit is.

use echelon_api::{Maydays, NewAnswer, NewEvent, Position, RollCall, Stale, WhyNotSafe};
use echelon_incident::{Settings, Tree};
use echelon_radio::LinkConditions;
use echelon_scenario::Outcome;

use super::*;

const GOAL: Micros = 10 * SECOND;

/// As a phone or the verb asks.
fn in_full() -> RollCallQuery {
    RollCallQuery { names: Some(true), last_seen: Some(true), stale: Some(Stale::Ok), ..RollCallQuery::default() }
}

fn read(cluster: &mut Cluster, node: &str, id: &str, query: RollCallQuery) -> RollCall {
    let asked_at = cluster.now();
    let call = body_of!(RollCall)(cluster.call(node, Request::RollCall { id: id.to_owned(), query }).unwrap());
    println!("{node} read {} targets in {} ms", call.targets, (cluster.now() - asked_at) / MILLISECOND);
    assert!(cluster.now() - asked_at < GOAL, "it took {} ms", (cluster.now() - asked_at) / MILLISECOND);
    call
}

/// `DEVICE` leads a division of 2,000, whose other nodes are off unless `runs` names them. Returns its radios that run.
fn division(runs: impl Fn(&str) -> bool) -> (Cluster, Vec<String>) {
    let tree = Tree::from_shape("1x40x5x10".parse().unwrap());
    let mut cluster = Cluster::new(tree.clone(), Settings::default(), LinkConditions::default(), 1);
    let is_on = |name: &String| ["ic", "d1", STRIKE, CREW, DEVICE].contains(&&name[..]) || runs(name);
    let (on, off): (Vec<_>, Vec<_>) = tree.nodes().map(|node| tree.name(node)).partition(is_on);
    off.iter().for_each(|name| cluster.kill(name));
    cluster.run_for(MINUTE);
    cluster.call("ic", naming("d1", &[DEVICE])).unwrap();
    cluster.expect("its radio knows", |it| it.at(DEVICE).status().leads == ["d1"]);
    cluster.run_for(5 * SECOND);
    (cluster, on.into_iter().filter(|name| name.contains("-u")).collect())
}

/// Each radio gives a position, and then one of four answers or none, in no pattern.
fn answer_variously(cluster: &mut Cluster, radios: &[String], id: &str) {
    for radio in radios {
        let [a, b, choice, ..] = *blake3::hash(radio.as_bytes()).as_bytes();
        let position = Some(Position { lat: 39.0 + f64::from(a) / 997.0, lon: -121.0 - f64::from(b) / 991.0 });
        cluster.begin_call(radio, emit(NewEvent { position, ..fix(39.0) }));
        let (reply, text) = match choice {
            0..8 => (Answer::Unable, format!("Fire across the road at mile {a}")),
            8..100 => (Answer::Accepted, String::new()),
            100..200 => (Answer::Safe, format!("Zone {b}")),
            _ => continue,
        };
        let answer: NewAnswer = serde_json::from_value(serde_json::json!({"reply": reply, "text": text})).unwrap();
        cluster.begin_call(radio, Request::Answer { id: id.to_owned(), answer, key: None });
    }
}

/// Every count and every list of names.
fn names_in(call: &RollCall) -> impl PartialEq + std::fmt::Debug + use<> {
    let RollCall { targets, applied, accepted, safe, unable, pending, left, applied_names, accepted_names, .. } =
        call.clone();
    let not_safe =
        Vec::from_iter(call.not_safe.iter().flatten().map(|it| (it.device.clone(), it.why, it.crew.clone())));
    let said_safe = Vec::from_iter(call.safe_answers.iter().flatten().map(|it| it.device.clone()));
    let seen = call.last_seen.as_ref().unwrap();
    let crews = Vec::from_iter(seen.crew.iter().map(|crew| crew.map(|crew| seen.crews[crew as usize].clone())));
    let lists = (unable, pending, left, applied_names, accepted_names, not_safe, said_safe);
    ((targets, applied, accepted, safe), lists, crews, seen.present.clone())
}

fn abridged_at(call: &RollCall) -> Option<String> {
    call.command.doubts.iter().find(|doubt| doubt.code == "abridged")?.names.first().cloned()
}

fn assert_whole_in_time(runs: impl Fn(&str) -> bool) {
    let (mut cluster, radios) = division(runs);
    let id = cluster.at(DEVICE).evacuate("d1");
    assert_eq!(read(&mut cluster, DEVICE, &id, in_full()).targets, 2_000);
    cluster.run_for(20 * SECOND);
    answer_variously(&mut cluster, &radios, &id);
    for _ in 0..10 {
        cluster.run_for(3 * SECOND);
        assert_eq!(read(&mut cluster, DEVICE, &id, in_full()).targets, 2_000);
    }
    cluster.run_for(MINUTE);
    let [ours, whole] = [DEVICE, "d1"].map(|node| read(&mut cluster, node, &id, in_full()));
    assert!(names_in(&ours) == names_in(&whole) && abridged_at(&ours).is_some());

    // The gravest have their places and reasons, and the next page has those of the next.
    let rows = whole.not_safe.as_ref().unwrap();
    assert_eq!(rows[0].why, WhyNotSafe::Unable);
    let (mut page, mut first) = (ours, 0);
    for _ in 0..2 {
        let from = abridged_at(&page);
        let end = rows.iter().position(|row| Some(&row.device) == from.as_ref()).unwrap_or(first + 1);
        for (shown, row) in page.not_safe.iter().flatten().zip(rows).take(end).skip(first) {
            assert_eq!((shown.position, page.reasons.get(&row.device)), (row.position, whole.reasons.get(&row.device)));
        }
        (page, first) = (read(&mut cluster, DEVICE, &id, RollCallQuery { from, ..in_full() }), end);
    }
}

#[test]
fn the_leader_of_a_division_has_every_name_and_the_gravest_details_in_ten_seconds() {
    assert_whole_in_time(|name| {
        name.starts_with("d1-s2-") || name.starts_with("d1-s3-") || ["d1-s2", "d1-s3"].contains(&name)
    });
}

#[test]
#[ignore = "slow"]
fn that_holds_with_all_two_thousand_radios_on() {
    assert_whole_in_time(|_| true);
}

#[test]
fn a_small_roll_call_comes_whole_and_names_a_radio_that_the_leader_has_not_heard_of() {
    let mut cluster = led("d1");
    let id = cluster.at("d1").evacuate("d1");
    cluster.run_for(20 * SECOND);
    answer_variously(&mut cluster, &[DEVICE, MATE, FAR, "d1-s2-c2-u1"].map(String::from), &id);
    ask(&mut cluster, super::accounts::account(&id, "d1-s2-c2-u2", false)).unwrap();
    cluster.run_for(30 * SECOND);
    for name in ["Ortiz", "Baker", "Chen", "Diaz", "Evans"] {
        // The read races the enrolment down the same links.
        enrol(&mut cluster, newcomer(name, "d1-s2-c1"));
        cluster.expect("d1 has it", |it| it.at("d1").roll_call(&id).pending.contains(&name.to_owned()));
        let [ours, whole] = [DEVICE, "d1"].map(|node| read(&mut cluster, node, &id, in_full()));
        assert_eq!((names_in(&ours), &ours.reasons, abridged_at(&ours)), (names_in(&whole), &whole.reasons, None));
        assert!(ours.pending.contains(&name.to_owned()));
    }
}

#[test]
#[ignore = "slow"]
fn a_new_mayday_shows_in_ten_seconds_among_four_hundred_and_the_pages_have_them_all() {
    let (mut cluster, radios) = division(|name| name.starts_with("d1-s2-") || name == "d1-s2");
    let id = cluster.at(DEVICE).evacuate("d1");
    for (turn, radio) in radios[1..].iter().cycle().take(400).enumerate() {
        let text = &blake3::hash(&turn.to_be_bytes()).to_hex()[..];
        cluster
            .at(radio)
            .emit(NewEvent { position: fix(39.0 + turn as f64 / 997.0).position, ..critical("mayday", text) });
        cluster.run_for(100 * MILLISECOND);
    }
    cluster.expect("d1 has them", |it| list(it, "d1").total == 400);

    // A phone holds a read of each kind.
    let query = |after, from| MaydaysQuery {
        unit: Some("d1".into()),
        wait: Some(10.0),
        after,
        from,
        ..MaydaysQuery::default()
    };
    let roll_call = || Request::RollCall { id: id.clone(), query: in_full() };
    let mut reads = [Request::Maydays(query(None, None)), roll_call()].map(|read| cluster.begin_call(DEVICE, read));
    for radio in &radios[1..21] {
        let (new, called_at) = (cluster.at(radio).emit(critical("mayday", "Trapped")), cluster.now());
        let is_shown = |cluster: &mut Cluster| {
            if cluster.take_outcome(reads[1]).is_some() {
                reads[1] = cluster.begin_call(DEVICE, roll_call());
            }
            let Some((_, Outcome::Reply(Reply::Maydays(page)))) = cluster.take_outcome(reads[0]) else { return false };
            reads[0] = cluster.begin_call(DEVICE, Request::Maydays(query(Some(page.next), None)));
            page.maydays.iter().any(|mayday| mayday.id == new)
        };
        assert!(cluster.run_until(GOAL, is_shown), "the call of {radio} is late");
        println!("the call of {radio} took {} ms", (cluster.now() - called_at) / MILLISECOND);
    }

    let (mut all, mut from) = (std::collections::BTreeSet::new(), None);
    loop {
        let Maydays { maydays, rest, .. } =
            body_of!(Maydays)(ask(&mut cluster, Request::Maydays(query(None, from))).unwrap());
        all.extend(maydays.into_iter().map(|mayday| mayday.id));
        let Some(rest) = rest else { break };
        from = Some(rest);
    }
    assert_eq!(all.len(), 420);
}
