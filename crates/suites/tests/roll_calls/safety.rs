//! Who is safe from an evacuation, who is accounted for, and why the rest are not.

mod accounts;
mod conditions;
mod cut_off;
mod forged;
mod judged;
mod leavers;
mod lost_disks;
mod returns;
mod spares;

use echelon_api::WhyNotSafe::{Inside, LacksOrder, Mayday, NoAnswer, OnTheWay, Silent, Unable};
use echelon_api::{
    Answer, Area, CommandsQuery, ErrorCode, NewAnswer, NewCommand, NewEvent, RecordQuery, Recorded, Request, RollCall,
    RollCallQuery, Tally, WhyNotSafe, body_of,
};
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const POSTS: [&str; 2] = ["ic", "ic2"];
/// The area's northern edge, in degrees.
const EDGE: f64 = 40.0;

fn drainage() -> NewCommand {
    let ring = vec![[-112.1, 39.9], [-111.9, 39.9], [-111.9, EDGE], [-112.1, EDGE], [-112.1, 39.9]];
    NewCommand { area: Some(Area { coordinates: vec![ring] }), ..evacuation("ic") }
}

fn north(metres: f64) -> NewEvent {
    fix(EDGE + metres / 111_035.0)
}

fn safe_at(id: &str, text: &str, people: Option<u32>) -> Request {
    let answer = NewAnswer { reply: Answer::Safe, text: Some(text.to_owned()), people, given: None };
    Request::Answer { id: id.to_owned(), answer, key: None }
}

/// With a deputy. Every radio has the order.
fn ordered(shape: &str, order: NewCommand) -> (Cluster, String) {
    let mut cluster = Cluster::changing(shape, true, &[], 1);
    cluster.run_for(20 * SECOND);
    let id = cluster.at("ic").issue(order);
    cluster.expect("everyone has it", |cluster| cluster.at("ic").roll_call(&id).pending.is_empty());
    cluster.run_for(5 * SECOND);
    (cluster, id)
}

/// `None` while the node can't give it.
fn read(cluster: &mut Cluster, node: &str, id: &str) -> Option<RollCall> {
    let query = RollCallQuery { names: Some(true), last_seen: Some(true), ..RollCallQuery::default() };
    let call = cluster.call(node, Request::RollCall { id: id.to_owned(), query }).ok().map(body_of!(RollCall))?;
    let listed = call.accounted.as_ref().unwrap().len() + call.not_safe.as_ref().unwrap().len();
    assert_eq!(call.safe.unwrap() + listed as u64, call.targets, "each target is in one of the three: {call:?}");
    Some(call)
}

fn not_safe(call: &RollCall) -> Vec<(&str, WhyNotSafe)> {
    call.not_safe.iter().flatten().map(|row| (&*row.device, row.why)).collect()
}

/// On both posts.
#[track_caller]
fn expect_not_safe(cluster: &mut Cluster, id: &str, expected: &[(&str, WhyNotSafe)]) {
    for post in POSTS {
        let is_so = |cluster: &mut Cluster| read(cluster, post, id).is_some_and(|call| not_safe(&call) == expected);
        assert!(cluster.run_until(MINUTE, is_so), "{post} has {:?}", read(cluster, post, id).map(|it| it.not_safe));
    }
}

fn tally(cluster: &mut Cluster, node: &str) -> Tally {
    body_of!(Tallies)(cluster.call(node, Request::Tallies(CommandsQuery::default())).unwrap()).tallies.remove(0)
}

/// The lines about a device's safety, each with its text.
fn record(cluster: &mut Cluster, device: &str, id: &str) -> Vec<(Recorded, String)> {
    let query = RecordQuery { device: Some(device.to_owned()), id: Some(id.to_owned()), ..RecordQuery::default() };
    let lines = body_of!(Record)(cluster.call("ic", Request::Record(query)).unwrap()).lines;
    let kinds = Recorded::Accepted..=Recorded::AccountRemoved;
    lines.into_iter().filter(|it| kinds.contains(&it.what)).map(|it| (it.what, it.text.unwrap_or_default())).collect()
}

#[test]
fn both_posts_have_a_safe_answer_with_its_text_count_place_and_age() {
    let (mut cluster, id) = ordered("1x1x1x2", evacuation("ic"));
    cluster.at(DEVICE).emit(fix(39.5));
    cluster.call(DEVICE, safe_at(&id, "Zone 3", Some(20))).unwrap();
    assert_eq!(tally(&mut cluster, DEVICE).safe, Some(1));
    cluster.run_for(40 * SECOND);
    // The age outlasts a restart, as it counts from the order's issue.
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(60 * SECOND);
    for post in POSTS {
        let call = read(&mut cluster, post, &id).unwrap();
        let [given] = call.safe_answers.as_deref().unwrap() else { panic!("{call:?}") };
        assert_eq!((&*given.device, &*given.text, given.people), (DEVICE, "Zone 3", Some(20)));
        assert_eq!(given.position.map(|at| at.lat), Some(39.5));
        assert!((98_000..104_000).contains(&given.age_ms.unwrap()), "{given:?}");
        assert_eq!((call.accepted, not_safe(&call)), (1, vec![(MATE, NoAnswer)]));
    }
    let lines = record(&mut cluster, DEVICE, &id);
    assert_eq!(lines[0].0, Recorded::Safe);
    assert_eq!(lines.last().unwrap().1, "Zone 3; head count 20; at 39.50000, -112.00000");
}

/// A node that restarts gets an expired copy, to whose age each link has added.
#[test]
fn an_answer_or_account_that_follows_the_expiry_looks_no_newer_than_it_is() {
    for is_crew_emptied in [false, true] {
        let (mut cluster, old) = ordered("1x1x1x2", evacuation("ic"));
        for node in ["d1", STRIKE] {
            cluster.change_uplink(node, LinkOverride { delay_ms: Some(400.0), ..LinkOverride::default() });
        }
        let id = cluster.at("ic").issue(NewCommand { replaces: vec![old], expires_s: Some(20), ..evacuation("") });
        cluster.expect("both have it", |cluster| cluster.at("ic").roll_call(&id).applied == 2);
        cluster.kill(DEVICE);
        cluster.run_for(30 * SECOND);
        cluster.restart(DEVICE, StartDisk::Kept);
        if is_crew_emptied {
            cluster.run_for(20 * SECOND);
            cluster.restart(CREW, StartDisk::Empty);
        }
        cluster.run_for(40 * SECOND);
        let mut dated = 0;
        for people in 1..=10 {
            cluster.call(DEVICE, safe_at(&id, "", Some(people))).unwrap();
            cluster.call(CREW, accounts::asking(&id, accounts::by_voice(&[MATE]))).unwrap();
            // Each round falls a tenth of a second later within the order's seconds.
            cluster.run_for(15 * SECOND + SECOND / 10);
            let call = read(&mut cluster, "ic", &id).unwrap();
            let answer = call.safe_answers.iter().flatten().filter(|it| it.people == Some(people)).map(|it| it.age_ms);
            for age_ms in answer.chain(call.accounted.iter().flatten().map(|it| it.age_ms)).flatten() {
                assert!((15_100..37_000).contains(&age_ms), "{call:?}");
                dated += 1;
            }
        }
        assert_eq!(dated, 20, "each has an age");
    }
}

#[test]
fn each_target_is_listed_by_the_first_reason_that_holds() {
    let device = |number| format!("{CREW}-u{number}");
    let mut cluster = Cluster::changing("1x1x1x8", true, &[], 1);
    cluster.run_for(20 * SECOND);
    cluster.kill(&device(5));
    cluster.at(&device(3)).emit(north(-500.0));
    let id = cluster.at("ic").issue(drainage());
    cluster.expect("the rest have it", |cluster| cluster.at("ic").roll_call(&id).applied == 7);
    let replies = [(1, Answer::Accepted), (3, Answer::Accepted), (4, Answer::Accepted), (6, Answer::Unable)];
    for (number, reply) in replies.into_iter().chain([(7, Answer::Unable), (8, Answer::Safe)]) {
        cluster.call(&device(number), answer(&id, reply)).unwrap();
    }
    cluster.at(&device(7)).emit(critical("mayday", "trapped"));
    cluster.run_for(5 * SECOND);
    [4, 6, 8].into_iter().for_each(|number| cluster.kill(&device(number)));
    cluster.run_for(30 * SECOND);
    let names = [7, 6, 5, 4, 3, 2, 1].map(device);
    let whys = [Mayday, Unable, LacksOrder, Silent, Inside, NoAnswer, OnTheWay];
    expect_not_safe(&mut cluster, &id, &Vec::from_iter(names.iter().map(String::as_str).zip(whys)));

    let rows = read(&mut cluster, "ic", &id).unwrap().not_safe.unwrap();
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| row.silent_ms > Some(25_000))),
        [false, true, true, true, false, false, false]
    );
    assert!(rows[4].position.is_some() && rows[4].crew.as_deref() == Some(CREW), "{:?}", rows[4]);
}

#[test]
fn bad_answers_are_refused_and_change_nothing() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    let other = cluster.at("ic").issue(notice("ic"));
    cluster.expect_delivery(DEVICE, &other);
    let counted = NewAnswer { people: Some(3), ..Answer::Accepted.into() };
    for request in [
        answer(&other, Answer::Safe),
        safe_at(&id, "", Some(0)),
        safe_at(&id, "", Some(10_001)),
        Request::Answer { id: id.clone(), answer: counted, key: None },
    ] {
        assert_eq!(cluster.at(DEVICE).refusal(request), ErrorCode::BadRequest);
    }
    assert_eq!(cluster.at(CREW).refusal(answer(&id, Answer::Safe)), ErrorCode::WrongTier);
    cluster.run_for(10 * SECOND);
    let call = cluster.at("ic").roll_call(&other);
    assert_eq!((call.accepted, call.safe, call.not_safe), (0, None, None));
    expect_not_safe(&mut cluster, &id, &[(DEVICE, NoAnswer)]);
}

#[test]
fn any_later_answer_ends_safe_until_it_is_said_again() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    for (reply, why) in [(Answer::Accepted, OnTheWay), (Answer::Unable, Unable), (Answer::Accepted, OnTheWay)] {
        cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
        expect_not_safe(&mut cluster, &id, &[]);
        cluster.call(DEVICE, answer(&id, reply)).unwrap();
        expect_not_safe(&mut cluster, &id, &[(DEVICE, why)]);
    }
}

#[test]
fn no_one_is_safe_while_their_mayday_is_open() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    for is_said_first in [true, false] {
        is_said_first.then(|| cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap());
        let mayday = cluster.at(DEVICE).emit(critical("mayday", "burned"));
        (!is_said_first).then(|| cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap());
        cluster.run_for(10 * SECOND);
        expect_not_safe(&mut cluster, &id, &[(DEVICE, Mayday)]);
        clear(&mut cluster, "ic", &mayday);
        expect_not_safe(&mut cluster, &id, &[]);
    }
}

#[test]
fn an_issuer_that_no_longer_hears_a_targets_maydays_still_counts_one() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let id = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &id);
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(read(&mut cluster, "d1", &id).unwrap().safe, Some(1));
    cluster.at(DEVICE).emit(critical("mayday", "burned"));
    cluster.expect("d1 counts it", |cluster| not_safe(&read(cluster, "d1", &id).unwrap()) == [(DEVICE, Mayday)]);
}

#[test]
fn a_radio_withdraws_safe_only_for_a_measured_fix_that_is_inside_and_far_from_where_it_was_said() {
    let (mut cluster, id) = ordered("1x1x1x1", drainage());
    cluster.at(DEVICE).emit(north(-3_000.0));
    cluster.run_for(SECOND);
    cluster.at(DEVICE).emit(north(-500.0));
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    for harmless in [north(-690.0), north(150.0), NewEvent { estimated: true, ..north(-900.0) }, north(-500.0)] {
        cluster.run_for(5 * SECOND);
        cluster.at(DEVICE).emit(harmless);
        assert_eq!(tally(&mut cluster, DEVICE).safe, Some(1));
    }
    expect_not_safe(&mut cluster, &id, &[]);

    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(SECOND);
    cluster.at(DEVICE).emit(north(-710.0));
    cluster.run_for(5 * SECOND);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.heal();
    cluster.expect("ic has the withdrawal", |it| it.at("ic").roll_call(&id).reasons.contains_key(DEVICE));
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Inside)]);
    assert!(
        tally(&mut cluster, DEVICE).withdrawn && cluster.at("ic").roll_call(&id).reasons[DEVICE].contains("withdrawn")
    );
    assert_eq!(record(&mut cluster, DEVICE, &id).last().unwrap().0, Recorded::SafeWithdrawn);

    cluster.at(DEVICE).emit(north(-710.0));
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    cluster.at(DEVICE).emit(north(-720.0));
    expect_not_safe(&mut cluster, &id, &[]);
}

#[test]
fn an_unable_from_an_old_disk_ends_a_safe_of_a_higher_version_though_the_radio_then_dies() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    let old = cluster.snapshot(DEVICE);
    for reply in [Answer::Unable, Answer::Accepted, Answer::Safe] {
        cluster.call(DEVICE, answer(&id, reply)).unwrap();
    }
    expect_not_safe(&mut cluster, &id, &[]);
    // Its crew has lost that answer too, so nothing tells the radio of it.
    cluster.partition([&["ic", "ic2", "d1", STRIKE], &[CREW, DEVICE]]);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.restart(DEVICE, old);
    cluster.run_for(30 * SECOND);
    cluster.call(DEVICE, answer(&id, Answer::Unable)).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.kill(DEVICE);
    cluster.heal();
    expect_not_safe(&mut cluster, &id, &[(DEVICE, Unable)]);
}

#[test]
fn a_safe_from_an_old_disk_holds_over_a_lost_unable_only_if_its_own_start_hears_of_that() {
    for (restarts, expected) in [(false, &[][..]), (true, &[(DEVICE, Unable)])] {
        let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
        let old = cluster.snapshot(DEVICE);
        cluster.call(DEVICE, answer(&id, Answer::Unable)).unwrap();
        expect_not_safe(&mut cluster, &id, &[(DEVICE, Unable)]);
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, old);
        cluster.run_for(SECOND);
        cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
        restarts.then(|| cluster.restart(DEVICE, StartDisk::Kept));
        cluster.heal();
        cluster.run_for(MINUTE);
        expect_not_safe(&mut cluster, &id, expected);
    }
}

#[test]
fn answers_and_their_details_come_back_to_every_node_that_has_lost_its_disk() {
    let (mut cluster, id) = ordered("1x1x1x2", evacuation("ic"));
    cluster.call(DEVICE, safe_at(&id, "Zone 3", Some(4))).unwrap();
    cluster.call(MATE, answer(&id, Answer::Safe)).unwrap();
    cluster.call(MATE, answer(&id, Answer::Accepted)).unwrap();
    cluster.run_for(10 * SECOND);
    for losers in [&["ic", "ic2", "d1", STRIKE, CREW][..], &[DEVICE, MATE], &["ic", "ic2", "d1", STRIKE, CREW]] {
        losers.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        for _ in 0..600 {
            cluster.run_for(SECOND / 10);
            let call = read(&mut cluster, "ic", &id).filter(|call| !call.stale);
            assert!(call.as_ref().is_none_or(|call| call.safe < Some(2)), "{call:?}");
        }
        expect_not_safe(&mut cluster, &id, &[(MATE, OnTheWay)]);
        assert_eq!(read(&mut cluster, "ic2", &id).unwrap().safe_answers.unwrap()[0].people, Some(4));
    }
}

#[test]
fn a_new_radio_must_say_for_itself_that_its_holder_is_safe() {
    let (mut cluster, id) = ordered("1x1x1x1", evacuation("ic"));
    cluster.call(DEVICE, answer(&id, Answer::Safe)).unwrap();
    expect_not_safe(&mut cluster, &id, &[]);
    enrol(&mut cluster, replacement(DEVICE));
    expect_not_safe(&mut cluster, &id, &[(DEVICE, LacksOrder)]);
}
