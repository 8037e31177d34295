//! Messages from the fireline, and reasons for answers.

mod moved_crews;

use echelon_api::{Answer, CursorQuery, ErrorCode, Message, Messages, NewAnswer, NewMessage, NewUnit, Reply, Request};
use echelon_scenario::StartDisk;
use echelon_sim::{Cluster, SECOND};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use echelon_suites::*;

const TEAM_MATE: &str = "d1-s1-c2-u1";

fn message(to: &str, text: &str) -> Request {
    Request::Say { message: NewMessage { to: to.into(), text: text.into() }, key: None }
}

#[track_caller]
fn say(cluster: &mut Cluster, from: &str, to: &str, text: &str) -> String {
    echelon_api::body_of!(Said)(cluster.call(from, message(to, text)).unwrap()).id
}

fn page(cluster: &mut Cluster, node: &str, after: Option<String>) -> Messages {
    echelon_api::body_of!(Messages)(cluster.call(node, Request::Messages(CursorQuery { after, wait: None })).unwrap())
}

fn texts(cluster: &mut Cluster, node: &str) -> Vec<String> {
    page(cluster, node, None).messages.into_iter().map(|message| message.text).collect()
}

fn read(cluster: &mut Cluster, node: &str, id: &str) -> Message {
    echelon_api::body_of!(Message)(cluster.call(node, Request::Message { id: id.into() }).unwrap())
}

#[test]
fn a_warning_reaches_its_unit_and_those_above_within_seconds_and_no_one_else() {
    let mut cluster = Cluster::ready("1x2x2x2", 1);
    cluster.run_for(30 * SECOND);
    let wait = cluster.begin_call(MATE, Request::Messages(CursorQuery { after: Some("now".into()), wait: Some(60.0) }));
    let sent = [(DEVICE, CREW, "crew"), (DEVICE, STRIKE, "team"), (DEVICE, "d1", "division"), (CREW, STRIKE, "relay")];
    for (from, to, text) in sent {
        let id = say(&mut cluster, from, to, text);
        assert_eq!(read(&mut cluster, from, &id).received, Some(false));
        assert!(cluster.run_until(5 * SECOND, |cluster| read(cluster, from, &id).is_delivered()), "{text}");
        cluster.run_for(2 * SECOND);
    }
    assert!(cluster.take_outcome(wait).is_some());
    cluster.run_for(MINUTE);
    assert_eq!(texts(&mut cluster, MATE), ["crew", "team"]);
    assert_eq!([TEAM_MATE, "d1-s1-c2"].map(|node| texts(&mut cluster, node)), [["team"]; 2]);
    assert_eq!(texts(&mut cluster, "ic"), ["crew", "team", "division", "relay"]);
    assert_eq!(["d1-s2", "d1-s2-c1-u1"].map(|node| texts(&mut cluster, node).len()), [0, 0]);
    let last = page(&mut cluster, "ic", None).messages.pop().unwrap();
    assert!(matches!((&*last.from, &*last.to, last.age_ms), (CREW, STRIKE, Some(62_000..70_000))), "{last:?}");
}

#[test]
fn a_crew_is_warned_past_its_dead_relay_and_behind_a_ridge() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    cluster.run_for(30 * SECOND);
    cluster.cut(STRIKE);
    cluster.kill(CREW);
    let id = say(&mut cluster, DEVICE, CREW, "Spot fire below you");
    cluster.expect("its mate has it", |cluster| read(cluster, DEVICE, &id).pending == Some(Vec::new()));
    assert_eq!((texts(&mut cluster, MATE).len(), read(&mut cluster, DEVICE, &id).received), (1, Some(false)));
}

#[test]
fn no_receipt_comes_from_a_disk_that_has_not_saved_it() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.set_disk_full(MATE, true);
    let id = say(&mut cluster, DEVICE, CREW, "Snag");
    cluster.run_for(20 * SECOND);
    assert_eq!(texts(&mut cluster, MATE), ["Snag"]);
    assert_eq!(read(&mut cluster, DEVICE, &id).pending.unwrap(), [MATE]);
    assert_eq!(cluster.at(MATE).refusal(message(CREW, "Seen")), ErrorCode::Storage);
    cluster.set_disk_full(MATE, false);
    cluster.expect("it is confirmed", |cluster| read(cluster, DEVICE, &id).is_delivered());
}

#[test]
fn an_old_message_stays_in_the_log_and_no_old_disk_opens_it_again() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let id = say(&mut cluster, DEVICE, CREW, "Lunch");
    cluster.run_for(MINUTE);
    let (old_disk, cursor) = (cluster.snapshot(DEVICE), page(&mut cluster, CREW, None).next);
    cluster.run_for(HOUR + 2 * MINUTE);
    cluster.restart(DEVICE, old_disk);
    cluster.restart(CREW, StartDisk::Kept);
    cluster.walk(TEAM_MATE, CREW);
    cluster.call(TEAM_MATE, place(CREW)).unwrap();
    cluster.run_for(2 * MINUTE);
    assert_eq!(texts(&mut cluster, TEAM_MATE).len(), 0);
    assert_eq!((texts(&mut cluster, CREW).len(), read(&mut cluster, CREW, &id).age_ms), (1, None));
    let rest = page(&mut cluster, CREW, Some(cursor.clone()));
    assert_eq!((rest.messages.len(), rest.rewound), (0, false));

    cluster.restart(CREW, StartDisk::Empty);
    say(&mut cluster, CREW, "ic", "New relay");
    let rest = page(&mut cluster, CREW, Some(cursor));
    assert_eq!((rest.messages.len(), rest.rewound), (1, true));
}

/// Bug 1721. The message goes ahead of its sender's card, so the relay takes the sender to be in its first crew.
#[test]
fn an_emptied_relay_shows_a_message_that_came_before_it_knew_of_the_sender() {
    for (seed, relay) in (1..=12).zip(["d2-s1-c1", "d2-s1", "d2"].into_iter().cycle()) {
        let mut cluster = Cluster::ready("2x1x1x2", seed);
        cluster.walk(DEVICE, "d2-s1-c1");
        cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
        cluster.run_for(MINUTE);
        cluster.restart(relay, StartDisk::Empty);
        say(&mut cluster, DEVICE, "ic", "Spot fire");
        let mut cursor = None;
        cluster.expect(&format!("a reader on {relay} gets it"), |cluster| {
            let page = page(cluster, relay, cursor.take());
            cursor = Some(page.next);
            !page.messages.is_empty()
        });
        cluster.run_for(MINUTE);
        assert_eq!(texts(&mut cluster, relay), ["Spot fire"]);
    }
}

#[test]
fn so_it_does_if_the_senders_crew_was_added() {
    for seed in 1..=8 {
        let mut cluster = Cluster::changing("2x1x1x1", false, &[(STRIKE, "1")], seed);
        bring_in(&mut cluster, &["d1-s1-c2", TEAM_MATE]);
        say(&mut cluster, TEAM_MATE, "d1-s1-c2", "Spot fire");
        cluster.run_for(MINUTE);
        cluster.restart("d1", StartDisk::Empty);
        cluster.expect("the division has it again", |cluster| texts(cluster, "d1") == ["Spot fire"]);
    }
}

/// Each message is sent just before some node is cut off, restarts, loses its disk or moves.
fn survives_faults(mut cluster: Cluster, seed: u64) {
    let (mut rng, names) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), cluster.names());
    let devices = Vec::from_iter(names.iter().filter(|name| name.starts_with(STRIKE) && name.contains("-u")));
    let mut sent = Vec::new();
    for number in 0..12 {
        let (from, node) = (*devices.choose(&mut rng).unwrap(), names.choose(&mut rng).unwrap());
        sent.push((from, say(&mut cluster, from, STRIKE, &format!("{number:02}"))));
        match rng.random_range(0..5) {
            0 => _ = cluster.cut(node),
            1 => cluster.restart(from, StartDisk::Kept),
            2 if !devices.contains(&node) => cluster.restart(node, StartDisk::Empty),
            3 => {
                let crew = *[CREW, "d1-s1-c2"].choose(&mut rng).unwrap();
                cluster.walk(from, crew);
                cluster.call(from, place(crew)).unwrap();
            }
            _ => cluster.restart(node, StartDisk::Kept),
        }
        cluster.run_for(rng.random_range(0..8 * SECOND));
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    for node in devices.iter().map(|name| name.as_str()).chain([CREW, STRIKE, "ic"]) {
        let mut held = texts(&mut cluster, node);
        held.sort();
        assert_eq!(held, Vec::from_iter((0..12).map(|number| format!("{number:02}"))), "on {node}, seed {seed}");
    }
    cluster.expect(&format!("every receipt is back, seed {seed}"), |cluster| {
        sent.iter().all(|(from, id)| read(cluster, from, id).is_delivered())
    });
}

#[test]
fn every_message_arrives_once_through_random_faults() {
    (1..=20).for_each(|seed| survives_faults(Cluster::ready("1x2x2x2", seed), seed));
}

#[test]
fn a_bad_message_is_refused_with_its_cause() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let cases = [
        (DEVICE, message(CREW, &"é".repeat(101)), "202 bytes"),
        (DEVICE, message(CREW, " "), "no text"),
        (DEVICE, message(MATE, "Hello"), "name d1-s1-c1 or d1-s1 or d1 or ic"),
        (DEVICE, message("d1-s1-c2", "Hello"), "not a unit above"),
        ("ic", message("d1", "Hello"), "give a notice"),
    ];
    for (node, request, cause) in cases {
        let error = cluster.call(node, request).unwrap_err();
        assert!(error.message.contains(cause), "{error:?} lacks {cause:?}");
    }
    (0..256).for_each(|_| _ = say(&mut cluster, DEVICE, CREW, &"é".repeat(100)));
    assert_eq!(cluster.at(DEVICE).refusal(message(CREW, "More")), ErrorCode::Forbidden);
    let call = cluster.at(DEVICE).emit_critical("help");
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.at("ic").has_critical(&call)));
}

#[test]
fn a_reason_goes_with_its_answer_and_outlives_a_lost_disk() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &id);
    let because = |reply, text: Option<&str>| Request::Answer {
        id: id.clone(),
        answer: NewAnswer { reply, text: text.map(str::to_owned), people: None, given: None },
        key: None,
    };
    for (reply, text) in
        [(Answer::Accepted, Some("Ten minutes")), (Answer::Accepted, None), (Answer::Unable, Some("Road is cut"))]
    {
        assert!(matches!(cluster.call(DEVICE, because(reply, text)), Ok(Reply::Answered(_))));
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.restart("ic", StartDisk::Empty);
        cluster.run_for(MINUTE);
        let roll_call = cluster.at("ic").roll_call(&id);
        assert_eq!(roll_call.reasons.get(DEVICE).map(String::as_str), text);
        assert_eq!(roll_call.accepted, u64::from(reply == Answer::Accepted));
    }
    assert_eq!(cluster.at(DEVICE).refusal(because(Answer::Unable, Some(&"x".repeat(201)))), ErrorCode::TooLarge);
}

#[test]
fn a_sender_in_another_division_gives_no_false_receipt() {
    let mut cluster = Cluster::ready("2x1x2x2", 1);
    let join = |cluster: &mut Cluster, device, crew| {
        cluster.walk(device, crew);
        cluster.call(device, place(crew)).unwrap();
        cluster.run_for(MINUTE);
    };
    cluster.kill(MATE);
    let id = say(&mut cluster, DEVICE, CREW, "Spot fire");
    cluster.run_for(10 * SECOND);
    join(&mut cluster, DEVICE, "d2-s1-c1");
    assert_eq!(read(&mut cluster, "ic", &id).pending, Some(vec![MATE.to_owned()]));
    cluster.restart(MATE, StartDisk::Kept);
    join(&mut cluster, MATE, "d1-s1-c2");
    assert!(read(&mut cluster, "ic", &id).is_delivered());
    let Message { pending, stale, .. } = read(&mut cluster, DEVICE, &id);
    assert_eq!((pending, stale), (Some(Vec::new()), true), "it goes by a roster that it does not follow");
}

/// Bug 2244. No comparison covers it once its sender has left that side.
#[test]
fn a_dead_guests_last_message_is_handed_up() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    cluster.sever(|lower, _| lower == DEVICE);
    cluster.partition([&["d1-s2", "d1-s2-c1"], &["d1", STRIKE]]);
    say(&mut cluster, DEVICE, "ic", "last words");
    cluster.run_for(20 * SECOND);
    cluster.bring_in_range(DEVICE, "d1-s2-c1");
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.run_for(MINUTE);
    ["d1-s2", "d1-s2-c1"].into_iter().for_each(|relay| cluster.restart(relay, StartDisk::Kept));
    cluster.heal();
    cluster.expect("ic has it", |cluster| texts(cluster, "ic") == ["last words"]);
}

/// Bug 2720. It enters the log with the fsync after the one that saves it.
#[test]
fn a_message_is_listed_from_the_first_moment_of_a_start_that_follows_its_fsync() {
    for seed in 1..=12 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.cut(DEVICE);
        let call = cluster.begin_call(DEVICE, message(CREW, "Snag"));
        while cluster.take_outcome(call).is_none() {
            cluster.run_for(50);
        }
        cluster.restart(DEVICE, StartDisk::Kept);
        assert_eq!(texts(&mut cluster, DEVICE), ["Snag"], "seed {seed}");
    }
}

/// Bug 2626.
#[test]
fn a_stolen_relays_receipt_counts_for_no_one_who_knows_of_the_theft() {
    let mut cluster = Cluster::ready("1x2x1x2", 1);
    cluster.steal(STRIKE);
    let id = say(&mut cluster, DEVICE, STRIKE, "Spot fire");
    cluster.expect("the thief confirms it", |cluster| read(cluster, DEVICE, &id).received == Some(true));
    let unit = NewUnit { unit: STRIKE.into(), replace: true, stolen: true, ..NewUnit::default() };
    let key = key_from(&mut cluster, "ic", Request::AddUnit { unit, key: None });
    cluster.run_for(MINUTE);
    let receipts = |cluster: &mut Cluster| [DEVICE, CREW, "ic"].map(|node| read(cluster, node, &id).received);
    assert_eq!(receipts(&mut cluster), [Some(false); 3]);

    cluster.start_new(STRIKE, &key);
    cluster.expect("the new relay confirms it", |cluster| receipts(cluster) == [Some(true); 3]);
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.restart(CREW, StartDisk::Empty);
    cluster.run_for(MINUTE);
    assert_eq!(receipts(&mut cluster), [Some(true); 3]);
}
