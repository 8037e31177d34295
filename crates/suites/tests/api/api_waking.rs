//! Over random histories, a reply that differs has a new revision, and a held read of it has returned.

use echelon_api::*;
use echelon_crdt::fingerprint;
use echelon_sim::{Cluster, SECOND};
use echelon_suites::*;
use serde_json::{Value, to_value};

const CREWS: [&str; 2] = [CREW, "d1-s1-c2"];
const DEVICES: [&str; 3] = [DEVICE, MATE, "d1-s1-c2-u1"];
const READERS: [&str; 3] = [DEVICE, "d1-s1-c2", "ic"];

/// Ages, counters and the figures of links change with time alone, and `next` is judged by the held read.
fn timeless(mut value: Value) -> Value {
    match &mut value {
        Value::Object(fields) => {
            let is_figure = |name: &str| ["_ms", "_bytes", "_in", "_out"].iter().any(|end| name.ends_with(end));
            fields.retain(|name, _| !is_figure(name) && name != "counters" && name != "next");
            fields.values_mut().for_each(|field| *field = timeless(field.take()));
        }
        Value::Array(items) => items.iter_mut().for_each(|item| *item = timeless(item.take())),
        _ => {}
    }
    value
}

/// Each read, with the sum of the revisions that cover it. The list of maydays is first.
fn reads(all: &Revisions, orders: &[String]) -> Vec<(Request, u64)> {
    let (unit, every) = (UnitQuery::default, || CommandsQuery { state: Some(StateFilter::All), ..Default::default() });
    let roll_call = |id: &String| Request::RollCall { id: id.clone(), query: RollCallQuery::default() };
    let mut reads = vec![
        (Request::Maydays(MaydaysQuery::default()), all.maydays),
        (Request::Status, all.status),
        (Request::Commands(every()), all.commands),
        (Request::Tallies(every()), all.commands + all.roll_calls),
        (Request::Roster(unit()), all.roster),
        (Request::Positions(unit()), all.readings),
        (Request::Whereabouts(unit()), all.roster + all.readings),
        (Request::Summary(unit()), all.readings + all.roster + all.commands),
        (Request::Events(EventsQuery::default()), all.events),
        (Request::Inbox(CursorQuery::default()), all.inbox),
        (Request::Messages(CursorQuery::default()), all.messages),
    ];
    reads.extend(orders.iter().map(|id| (roll_call(id), all.roll_calls)));
    reads
}

/// Each reply or refusal, between two readings of its revision.
fn look(cluster: &mut Cluster, node: &str, orders: &[String]) -> (Vec<u64>, Vec<Value>, Vec<u64>) {
    let now = |cluster: &mut Cluster| -> (Vec<Request>, Vec<u64>) {
        let all = cluster.call(node, Request::Revisions(CursorQuery::default())).map(body_of!(Revisions));
        reads(&all.unwrap(), orders).into_iter().unzip()
    };
    let (requests, before) = now(cluster);
    let replies = requests.into_iter().map(|read| timeless(to_value(cluster.call(node, read).ok()).unwrap())).collect();
    (before, replies, now(cluster).1)
}

fn act(cluster: &mut Cluster, draw: u64) {
    let (device, crew) = (DEVICES[(draw >> 8) as usize % 3], CREWS[(draw >> 16) as usize % 2]);
    // A revoked radio refuses its writes.
    match draw % 7 {
        0 => _ = cluster.call(device, emit(critical("mayday", ""))),
        1 | 2 => _ = cluster.call(device, emit(fix((draw >> 24) as u8 as f64 / 10.0 + 1.0))),
        3 => {
            cluster.walk(device, crew);
            _ = cluster.call(device, place(crew));
        }
        4 => _ = cluster.call("ic", issue(evacuation(device))),
        5 => list(cluster, "ic").maydays.iter().take(1).for_each(|open| _ = cluster.call("ic", clearing(&open.id))),
        _ => {}
    }
}

/// It draws on its own, beside `act`.
fn answer_or_cancel(cluster: &mut Cluster, draw: u64, orders: &[String]) {
    let (device, order) = (DEVICES[(draw >> 8) as usize % 3], &orders[(draw >> 16) as usize % orders.len()]);
    _ = match draw % 16 {
        0 | 1 => cluster.call(device, answer(order, Answer::Accepted)),
        2 | 3 => cluster.call(device, answer(order, Answer::Unable)),
        4 => cluster.call("ic", cancel(order)),
        5 => cluster.call(device, emit(reading("wind_kph", f64::from((draw >> 24) as u8)))),
        6 => cluster.call(device, Request::SetCapabilities([("medic".to_owned(), (draw >> 24) as i64 % 3)].into())),
        _ => return,
    };
}

#[test]
fn whatever_changes_a_reply_wakes_those_who_wait_for_it() {
    for seed in 0..6_u64 {
        let (mut cluster, mut ridge) = (Cluster::ready("1x1x2x2", seed), None);
        cluster.at(MATE).emit(critical("mayday", ""));
        let expiring = cluster.call("ic", issue(NewCommand { expires_s: Some(60), ..notice("ic") }));
        let mut orders = vec![expiring.map(body_of!(Issued)).unwrap().id];
        orders.extend([("ic", "ic"), (STRIKE, CREW)].map(|(issuer, target)| cluster.at(issuer).evacuate(target)));
        for step in 0..40_u64 {
            let before = READERS.map(|node| look(&mut cluster, node, &orders));
            let held = READERS.map(|node| {
                let mut first = list(&mut cluster, node);
                let after = Some(std::mem::take(&mut first.next));
                let read = MaydaysQuery { after, wait: Some(300.0), ..MaydaysQuery::default() };
                (timeless(to_value(Reply::Maydays(first)).unwrap()), cluster.begin_call(node, Request::Maydays(read)))
            });
            match step {
                10 => ridge = Some(cluster.cut(CREW)),
                25 => cluster.mend(ridge.take().unwrap()),
                35 => {
                    let revocation = serde_json::from_value(serde_json::json!({"device": MATE})).unwrap();
                    cluster.call("ic", Request::Revoke { revocation, key: None }).unwrap();
                }
                _ => act(&mut cluster, fingerprint(&(seed, step))),
            }
            answer_or_cancel(&mut cluster, fingerprint(&(step, seed, 1)), &orders);
            cluster.run_for(6 * SECOND);
            let after = READERS.map(|node| look(&mut cluster, node, &orders));
            cluster.run_for(2 * SECOND);
            for (at, node) in READERS.iter().enumerate() {
                let ((old_revisions, old, _), (_, new, new_revisions)) = (&before[at], &after[at]);
                for part in (0..old.len()).filter(|&part| old[part] != new[part]) {
                    let change = format!("seed {seed}, step {step}, {node}: {} became {}", old[part], new[part]);
                    assert!(new_revisions[part] > old_revisions[part], "{change}");
                }
                let (first, call) = &held[at];
                let has_returned = cluster.take_outcome(*call).is_some();
                assert!(
                    has_returned || *first == new[0],
                    "seed {seed}, step {step}, {node}: {first} became {}",
                    new[0]
                );
            }
        }
    }
}

/// Bug 2305. The break is out of the readers' own sight, so none of their links changes.
#[test]
fn a_far_break_and_a_revocation_raise_the_revisions_of_the_status_and_of_messages() {
    let mut cluster = Cluster::ready("1x2x2x2", 1);
    cluster.kill(MATE);
    let message = NewMessage { to: STRIKE.into(), text: "Spot fire below you".into() };
    cluster.call(DEVICE, Request::Say { message, key: None }).unwrap();
    cluster.run_for(2 * MINUTE);
    let mut missed = Vec::new();
    for step in 0..160 {
        let before = READERS.map(|node| look(&mut cluster, node, &[]));
        match step {
            0 => _ = cluster.cut("d1"),
            40 => _ = cluster.cut("d1-s1-c2"),
            80 => cluster.heal(),
            120 => _ = cluster.call("ic", revocation(MATE)).unwrap(),
            _ => {}
        }
        cluster.run_for(2 * SECOND);
        for (node, (old_revisions, old, _)) in READERS.into_iter().zip(before) {
            let (_, new, new_revisions) = look(&mut cluster, node, &[]);
            let parts = (0..old.len()).filter(|&it| old[it] != new[it] && old_revisions[it] == new_revisions[it]);
            missed.extend(parts.map(|part| format!("step {step}, {node}: {} became {}", old[part], new[part])));
        }
    }
    assert!(missed.is_empty(), "{}", missed.join("\n"));
}

fn revisions(cluster: &mut Cluster, node: &str) -> Revisions {
    cluster.call(node, Request::Revisions(CursorQuery::default())).map(body_of!(Revisions)).unwrap()
}

/// Follows a reply through the next two minutes, in which it must change.
fn assert_each_change_is_told<T: PartialEq + std::fmt::Debug, Cue: PartialEq>(
    cluster: &mut Cluster,
    mut read: impl FnMut(&mut Cluster) -> (T, Cue),
) {
    let (mut last, mut changes) = (read(cluster), 0);
    for _ in 0..6_000 {
        cluster.run_for(SECOND / 50);
        let now = read(cluster);
        assert!(now.0 == last.0 || now.1 != last.1, "{:?} became {:?}", last.0, now.0);
        changes += u32::from(now.0 != last.0);
        last = now;
    }
    assert!(changes > 0);
}

/// Bug 2455.
#[test]
fn a_pending_radio_that_falls_silent_raises_the_revision_of_roll_calls() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let id = cluster.at("ic").evacuate(CREW);
    assert_each_change_is_told(&mut cluster, |it| {
        (it.at("ic").roll_call(&id).command.doubts, revisions(it, "ic").roll_calls)
    });
}

/// Bug 2455.
#[test]
fn a_saved_retirement_raises_the_revision_of_the_roster() {
    let mut cluster = Cluster::changing("1x1x2x2", false, &[], 1);
    cluster.call("ic", retirement(CREW, false)).unwrap();
    assert_each_change_is_told(&mut cluster, |it| (units_at(it, "ic").doubts, revisions(it, "ic").roster));
}

/// Bug 2456.
#[test]
fn a_unit_that_comes_back_into_reach_changes_the_cursor_of_a_roll_call() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let id = cluster.at(CREW).evacuate(CREW);
    cluster.run_for(20 * SECOND);
    cluster.cut(CREW);
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    assert_each_change_is_told(&mut cluster, |cluster| {
        let call = cluster.at("ic").roll_call(&id);
        (call.partial, call.next)
    });
}

/// Bug 2664.
#[test]
fn a_doubt_of_the_channel_raises_the_revision_of_status() {
    use echelon_incident::{NetSettings, Settings, Tier, Tree};
    let net = Some(NetSettings { tiers: vec![Tier::Crew], ..NetSettings::default() });
    let (tree, settings) = (Tree::from_shape("1x1x1x1".parse().unwrap()), Settings { net, ..Settings::default() });
    let mut cluster = Cluster::new(tree, settings, Default::default(), 1);
    cluster.kill(CREW);
    assert_each_change_is_told(&mut cluster, |it| {
        let doubts = it.call(DEVICE, Request::Status).map(body_of!(Status)).unwrap().doubts;
        (doubts.iter().any(|doubt| doubt.code == "maybe_wrong_channel"), revisions(it, DEVICE).status)
    });
}
