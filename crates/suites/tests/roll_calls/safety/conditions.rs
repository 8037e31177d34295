//! An answer or an account that has waited undoes nothing that was said later.

use std::collections::BTreeMap;

use echelon_api::Answer::{Accepted, Safe};
use echelon_api::{Answered, ApiError, Given, NewAccount, NewDevice, Position};

use super::accounts::{asking, by_voice};
use super::*;

/// What a client notes as its holder answers.
struct Tap {
    reply: Answer,
    seen: Option<String>,
    at: i64,
    position: Option<Position>,
    follows: Vec<String>,
    key: String,
}

fn tap(cluster: &mut Cluster, reply: Answer) -> Tap {
    let (seen, at) = (tally(cluster, DEVICE).answer_mark, cluster.now() as i64 / 1000);
    cluster.run_for(SECOND / 10);
    Tap { reply, seen, at, position: None, follows: Vec::new(), key: format!("tap {at}") }
}

fn deliver(cluster: &mut Cluster, id: &str, tap: &Tap) -> Result<Answered, ApiError> {
    let uptime_ms = body_of!(Status)(cluster.call(DEVICE, Request::Status).unwrap()).uptime_ms as i64;
    let at = Some(uptime_ms - (cluster.now() as i64 / 1000 - tap.at));
    let (position, seen, follows) = (tap.position, tap.seen.clone(), tap.follows.clone());
    let given = Some(Given { earliest_ms: at, latest_ms: at, waited: true, position, seen, follows });
    let (answer, key) = (NewAnswer { given, ..tap.reply.into() }, Some(tap.key.clone()));
    cluster.call(DEVICE, Request::Answer { id: id.to_owned(), answer, key }).map(body_of!(Answered))
}

#[track_caller]
fn expect_overtaken<T: std::fmt::Debug>(outcome: Result<T, ApiError>, cause: &str) {
    let refusal = outcome.unwrap_err();
    assert!(refusal.code == ErrorCode::Overtaken && refusal.message.contains(cause), "{refusal}, and not {cause}");
}

fn standing(cluster: &mut Cluster) -> Option<Answer> {
    let Tally { safe, accepted, unable, .. } = tally(cluster, DEVICE);
    let counts = [(safe.unwrap(), Safe), (accepted, Accepted), (unable, Answer::Unable)];
    counts.into_iter().find_map(|(count, answer)| (count > 0).then_some(answer))
}

fn restart(cluster: &mut Cluster) {
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
}

fn pairs() -> impl Iterator<Item = (Answer, Answer)> {
    let all = [Accepted, Answer::Unable, Safe];
    all.into_iter().flat_map(move |one| all.map(|other| (one, other))).filter(|(one, other)| one != other)
}

#[test]
fn of_two_answers_the_later_stands_whichever_comes_first() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    for (earlier, later) in pairs() {
        for is_swapped in [false, true] {
            let (first, second) = (tap(&mut cluster, earlier), tap(&mut cluster, later));
            cluster.run_for(5 * SECOND);
            if is_swapped {
                deliver(&mut cluster, &id, &second).unwrap();
                expect_overtaken(deliver(&mut cluster, &id, &first), "stands");
            } else {
                [first, second].iter().for_each(|tap| _ = deliver(&mut cluster, &id, tap).unwrap());
            }
            assert_eq!(standing(&mut cluster), Some(later), "after {earlier:?}, swapped: {is_swapped}");
        }
    }
}

#[test]
fn where_a_restart_hides_which_is_later_only_unable_is_taken() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    for (waiting, other) in pairs() {
        let waited = tap(&mut cluster, waiting);
        cluster.call(DEVICE, answer(&id, other)).unwrap();
        restart(&mut cluster);
        let is_taken = deliver(&mut cluster, &id, &waited).is_ok();
        assert_eq!(is_taken, waiting == Answer::Unable, "{waiting:?} after {other:?}");
        assert_eq!(standing(&mut cluster), Some(if is_taken { waiting } else { other }));
    }
}

#[test]
fn after_a_restart_an_answer_follows_what_its_giver_had_seen_or_given() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    for is_seen in [true, false] {
        let (unable, unseen) = (tap(&mut cluster, Answer::Unable), tap(&mut cluster, Accepted));
        deliver(&mut cluster, &id, &unable).unwrap();
        let accepted = if is_seen { tap(&mut cluster, Accepted) } else { Tap { follows: vec![unable.key], ..unseen } };
        restart(&mut cluster);
        deliver(&mut cluster, &id, &accepted).unwrap();
        assert_eq!(standing(&mut cluster), Some(Accepted));
    }
}

#[test]
fn a_retry_gets_its_first_result_and_changes_nothing() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    let safe = tap(&mut cluster, Safe);
    let first = deliver(&mut cluster, &id, &safe).unwrap();
    assert_eq!(first.answer_mark, tally(&mut cluster, DEVICE).answer_mark);
    cluster.call(DEVICE, answer(&id, Answer::Unable)).unwrap();
    restart(&mut cluster);
    assert_eq!(deliver(&mut cluster, &id, &safe), Ok(first));
    assert_eq!(standing(&mut cluster), Some(Answer::Unable));
}

#[test]
fn only_unable_is_taken_after_a_later_mayday() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    let [accepted, unable] = [Accepted, Answer::Unable].map(|reply| tap(&mut cluster, reply));
    cluster.at(DEVICE).emit(critical("mayday", "burned"));
    cluster.run_for(SECOND);
    expect_overtaken(deliver(&mut cluster, &id, &accepted), "MAYDAY");
    for tap in [unable, tap(&mut cluster, Accepted)] {
        deliver(&mut cluster, &id, &tap).unwrap();
    }
}

#[test]
fn a_safe_that_has_waited_keeps_its_own_place_and_time() {
    for is_back_first in [false, true] {
        let (mut cluster, id) = ordered("1x1x1x1", drainage());
        let outside = north(5_000.0).position;
        let safe = Tap { position: outside, ..tap(&mut cluster, Safe) };
        cluster.run_for(30 * SECOND);
        if is_back_first {
            cluster.at(DEVICE).emit(north(-5_000.0));
            expect_overtaken(deliver(&mut cluster, &id, &safe), "seen in the area");
            continue;
        }
        deliver(&mut cluster, &id, &safe).unwrap();
        let given = read(&mut cluster, DEVICE, &id).unwrap().safe_answers.unwrap().remove(0);
        assert!((given.position.unwrap().lat - outside.unwrap().lat).abs() < 1e-4, "{given:?}");
        assert!((30_000..36_000).contains(&given.age_ms.unwrap()), "{given:?}");
        cluster.at(DEVICE).emit(north(-5_000.0));
        expect_not_safe(&mut cluster, &id, &[(DEVICE, Inside)]);
    }
}

#[test]
fn an_answer_to_an_old_route_is_put_in_order_with_those_to_the_new_and_names_that() {
    let (mut cluster, old) = ordered("1x1x1x1", evacuation("ic"));
    let on_old = tap(&mut cluster, Safe);
    let new = cluster.at("ic").issue(NewCommand { replaces: vec![old.clone()], ..evacuation("") });
    cluster.run_for(20 * SECOND);
    expect_overtaken(deliver(&mut cluster, &old, &on_old), &new);
    let on_new = tap(&mut cluster, Safe);
    let unable = body_of!(Answered)(cluster.call(DEVICE, answer(&old, Answer::Unable)).unwrap());
    assert!(unable.note.unwrap().contains(&new));
    expect_overtaken(deliver(&mut cluster, &new, &on_new), "UNABLE stands");
}

#[test]
fn a_safe_that_has_waited_is_taken_only_if_it_followed_an_unable_to_another_evacuation() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    let before = tap(&mut cluster, Safe);
    let other = cluster.at(CREW).issue(evacuation(CREW));
    cluster.run_for(20 * SECOND);
    unable_because(&mut cluster, &other, "Cut off");
    expect_overtaken(deliver(&mut cluster, &id, &before), &other);
    let after = tap(&mut cluster, Safe);
    deliver(&mut cluster, &id, &after).unwrap();
}

fn unable_because(cluster: &mut Cluster, id: &str, why: &str) {
    let answer = NewAnswer { text: Some(why.to_owned()), ..Answer::Unable.into() };
    cluster.call(DEVICE, Request::Answer { id: id.to_owned(), answer, key: None }).unwrap();
    cluster.run_for(20 * SECOND);
}

#[test]
fn an_account_covers_only_the_unable_that_its_giver_has_seen() {
    let (mut cluster, id) = ordered("1x1x1x2", evacuation("ic"));
    let having_seen = |seen_unable| asking(&id, NewAccount { seen_unable, ..by_voice(&[DEVICE, MATE]) });
    let seen = |why: &str| Some(BTreeMap::from([(DEVICE.to_owned(), why.to_owned())]));
    unable_because(&mut cluster, &id, "Flat tyre");
    expect_overtaken(cluster.call("ic", having_seen(Some(BTreeMap::new()))), "Flat tyre");
    unable_because(&mut cluster, &id, "Trapped");
    expect_overtaken(cluster.call("ic", having_seen(seen("Flat tyre"))), "Trapped");
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Unable), (MATE, NoAnswer)]);
    let saved = body_of!(Accounted)(cluster.call("ic", having_seen(seen("Trapped"))).unwrap());
    assert_eq!(Some(saved.unable), seen("Trapped"));
    expect_not_safe(&mut cluster, &id, &[]);
}

#[test]
fn a_kind_leaves_out_a_device_on_which_a_person_has_answered() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    let engine = |device| NewDevice { kind: Some("engine".into()), ..device };
    let manned = body_of!(Enrolled)(cluster.call("ic", enrolment(engine(replacement(DEVICE)))).unwrap());
    enrol(&mut cluster, engine(newcomer("E-2", CREW)));
    cluster.start_new(DEVICE, &manned.key);
    cluster.run_for(MINUTE);
    unable_because(&mut cluster, &id, "Stuck");
    let engines = asking(&id, NewAccount { kind: Some("engine".into()), ..by_voice(&[]) });
    let saved = body_of!(Accounted)(cluster.call("ic", engines).unwrap());
    assert_eq!([saved.devices, saved.left_out], [["E-2"], [DEVICE]]);
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Unable)]);
}
