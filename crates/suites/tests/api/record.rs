//! What a record says, its filters, and its gaps.

mod copies;
mod hindsight;
mod judged;

use echelon_api::Recorded::*;
use echelon_api::{
    Answer, Archiving, Clearing, ErrorCode, EventClass, NewCommand, NewEvent, RecordLine, RecordQuery, Recorded,
    Request, body_of,
};
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};
use serde_json::json;

use echelon_suites::*;

fn query(filters: serde_json::Value) -> RecordQuery {
    serde_json::from_value(filters).unwrap()
}

fn read(cluster: &mut Cluster, node: &str, filters: serde_json::Value) -> Vec<RecordLine> {
    let (mut query, mut lines) = (query(filters), Vec::new());
    loop {
        let page = cluster.call(node, Request::Record(query.clone())).map(body_of!(Record)).unwrap();
        lines.extend(page.lines);
        let Some(next) = page.next else { return lines };
        query.after = Some(next);
    }
}

fn whats(lines: &[RecordLine]) -> Vec<Recorded> {
    lines.iter().map(|line| line.what).collect()
}

fn gaps(cluster: &mut Cluster, node: &str) -> Vec<String> {
    read(cluster, node, json!({})).into_iter().filter(|line| line.what == Gap).flat_map(|line| line.kind).collect()
}

fn long_notice(target: &str, number: usize) -> NewCommand {
    NewCommand { text: format!("{number:a>900}"), expires_s: Some(30), ..notice(target) }
}

#[test]
fn a_devices_story_outlasts_the_sweep_of_its_order_and_the_release_of_its_crew() {
    let mut cluster = Cluster::changing("1x1x2x2", false, &[], 1);
    cluster.run_for(10 * SECOND);
    let id = cluster.at("ic").issue(NewCommand { text: "Go east".to_owned(), ..evacuation(STRIKE) });
    let call = NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, Some("Trapped")) };
    for request in [answer(&id, Answer::Accepted), answer(&id, Answer::Unable)] {
        cluster.run_for(10 * SECOND);
        cluster.call(DEVICE, request).unwrap();
    }
    cluster.run_for(10 * SECOND);
    let mayday = cluster.at(DEVICE).emit(call);
    cluster.run_for(10 * SECOND);
    cluster.cut(DEVICE);
    cluster.run_for(2 * MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    let clearing =
        Request::ClearMayday { id: mayday.clone(), clearing: Clearing { text: "Out".to_owned() }, key: None };
    cluster.bring_in_range(DEVICE, "d1-s1-c2");
    for (node, request) in
        [(DEVICE, clearing), ("ic", cancel(&id)), (DEVICE, place("d1-s1-c2")), ("ic", retirement("d1-s1-c2", false))]
    {
        cluster.call(node, request).unwrap();
        cluster.run_for(20 * SECOND);
    }
    cluster.run_for(HOUR + 20 * MINUTE);
    assert_eq!(cluster.at("ic").counter("held_commands"), 0);

    for node in ["ic", "d1"] {
        let lines = read(&mut cluster, node, json!({"device": DEVICE}));
        let story =
            [Gap, Contact, Targeted, Received, Accepted, Unable, Mayday, ContactLost, Contact, Cleared, Cleared];
        assert_eq!(whats(&lines)[..15], [&story[..], &[Cancelled, CancellationReceived, Moved, Released]].concat());
        assert_eq!(
            [&lines[2].text, &lines[2].kind, &lines[6].text].map(Option::as_deref),
            ["Go east", "evacuate", "Trapped"].map(Some)
        );
        assert_eq!(whats(&read(&mut cluster, node, json!({"id": mayday}))), [Gap, Mayday, Cleared, Cleared]);
        assert_eq!(lines[10].text.as_deref(), Some("Out"));
        for crew in [CREW, "d1-s1-c2"] {
            assert_eq!(
                read(&mut cluster, node, json!({"device": DEVICE, "unit": crew})),
                lines,
                "it has been in {crew}"
            );
        }
        assert_eq!(whats(&read(&mut cluster, node, json!({"device": MATE, "unit": "d1-s1-c2"}))), [Gap]);
    }
    assert_eq!(whats(&read(&mut cluster, MATE, json!({}))), [Gap, Shown, CancellationShown]);
}

#[test]
#[ignore = "slow"]
fn every_filter_gives_just_those_lines_of_the_whole_that_pass_it_whether_they_are_indexed_or_not() {
    let mut cluster = Cluster::ready("1x2x1x150", 1);
    cluster.kill("d1");
    let targets = ["ic", CREW, DEVICE, "d1-s2-c1-u150", "d1-s2"];
    for number in 0..250 {
        cluster.at("ic").issue(long_notice(targets[number % targets.len()], number));
        cluster.run_for(if number % 20 == 0 { MINUTE } else { 10 * MILLISECOND });
    }
    assert!(cluster.disk("ic").keys().filter(|key| key.starts_with(b"es")).count() > 4, "it has several spans");
    let all = read(&mut cluster, "ic", json!({}));
    let mut assert_gives = |filters: serde_json::Value, passes: &dyn Fn(&RecordLine) -> bool| {
        let expected = Vec::from_iter(all.iter().filter(|line| passes(line)).cloned());
        assert!(expected.len() > 1 && read(&mut cluster, "ic", filters.clone()) == expected, "{filters}");
    };
    for device in [DEVICE, "d1-s2-c1-u150"] {
        assert_gives(json!({"device": device}), &|line| line.what == Gap || line.device.as_deref() == Some(device));
    }
    let is_in_team = |line: &RecordLine| line.device.iter().chain(&line.unit).any(|name| name.starts_with("d1-s2"));
    assert_gives(json!({"unit": "d1-s2"}), &|line| line.what == Gap || is_in_team(line));
    let orders = Vec::from_iter(all.iter().filter(|line| line.what == Order));
    assert_eq!(orders.len(), 250);
    for order in orders.iter().step_by(31) {
        assert_gives(json!({"id": order.id}), &|line| line.id == order.id);
        let times = &order.time..&orders[249].time;
        assert_gives(json!({"from": times.start, "to": times.end}), &|line| times.contains(&&line.time));
    }
}

#[test]
fn an_order_is_on_record_though_its_issuer_or_its_target_stops_at_once() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at("ic").evacuate(DEVICE);
    cluster.restart("ic", StartDisk::Kept);
    while cluster.at(DEVICE).inbox().is_empty() {
        cluster.run_for(10 * MILLISECOND);
    }
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(whats(&read(&mut cluster, "ic", json!({"id": id}))), [Order, Targeted, Gap, Targeted, Received]);
    assert_eq!(whats(&read(&mut cluster, DEVICE, json!({}))), [Gap, Gap, Gap, Shown]);
    assert_eq!(gaps(&mut cluster, DEVICE), ["empty_disk", "restart", "undated"]);

    cluster.call("ic", retirement(CREW, true)).unwrap();
    cluster.restart("ic", StartDisk::Kept);
    assert!(whats(&read(&mut cluster, "ic", json!({}))).ends_with(&[UnitRetired, Released, Gap]));
}

#[test]
fn an_old_disk_and_a_time_when_the_node_was_off_are_said() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let old = cluster.snapshot("ic");
    cluster.at("ic").evacuate(DEVICE);
    cluster.run_for(MINUTE);
    cluster.kill("ic");
    cluster.run_for(10 * MINUTE);
    cluster.start("ic", old);
    cluster.run_for(MINUTE);
    assert_eq!(gaps(&mut cluster, "ic"), ["empty_disk", "restart", "old_disk"]);
    let while_off = json!({"device": DEVICE, "from": "2027-08-13 17:05-07:00", "to": "2027-08-14T00:06"});
    assert_eq!(whats(&read(&mut cluster, "ic", while_off)), [Gap, Gap]);
}

#[test]
fn a_full_disk_loses_lines_only_past_a_bound_and_says_so() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.set_disk_full(DEVICE, true);
    for number in 0..100 {
        cluster.at(CREW).issue(long_notice(DEVICE, number));
        cluster.run_for(3 * SECOND);
    }
    cluster.set_disk_full(DEVICE, false);
    cluster.run_for(MINUTE);
    cluster.restart(DEVICE, StartDisk::Kept);
    assert!(whats(&read(&mut cluster, DEVICE, json!({})))[1..50].iter().all(|&what| what == Shown));
    assert_eq!(gaps(&mut cluster, DEVICE), ["empty_disk", "full_disk", "restart"]);

    cluster.set_disk_only_reserve("d1", true);
    cluster.run_for(2 * MINUTE);
    let id = cluster.at("d1").evacuate(DEVICE);
    assert_eq!(whats(&read(&mut cluster, "d1", json!({"id": id})))[0], Order);
    cluster.restart("d1", StartDisk::Kept);
    assert_eq!(gaps(&mut cluster, "d1"), ["empty_disk", "full_disk"]);
}

#[test]
fn a_query_that_cannot_be_meant_is_refused() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    assert_eq!(cluster.at(CREW).refusal(Request::Record(RecordQuery::default())), ErrorCode::WrongTier);
    for (filters, cause) in [
        (json!({"from": "8/14/27"}), "give one like"),
        (json!({"from": "2027-08-16", "to": "2027-08-14"}), "is after"),
        (json!({"device": CREW}), "is a unit"),
        (json!({"unit": DEVICE}), "is a device"),
        (json!({"device": "nobody"}), "knows no"),
        (json!({"id": "7"}), "not the id"),
        (json!({"after": "7"}), "earlier page"),
    ] {
        let refusal = cluster.call("ic", Request::Record(query(filters))).unwrap_err();
        assert!(refusal.message.contains(cause), "{refusal}");
    }
}

#[test]
fn archiving_drops_only_lines_that_the_copy_has_and_leaves_a_gap_and_no_rows() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill("d1");
    for number in 0..200 {
        cluster.at("ic").issue(long_notice(DEVICE, number));
        cluster.run_for(if number % 20 == 0 { 2 * MINUTE } else { SECOND });
    }
    let archiving = Request::Archive(Archiving { to: "2027-08-14T00:18".to_owned(), from: None, start: None });
    assert_eq!(cluster.at("ic").refusal(archiving.clone()), ErrorCode::BadRequest, "they are not a day old");
    cluster.set_wall_clock("ic", 2 * 86_400);
    let (all, copy) =
        (read(&mut cluster, "ic", json!({})), read(&mut cluster, "ic", json!({"to": "2027-08-14T00:18"})));
    // Each key of the log, the spans, the shelves and the subjects ends in the number of an entry.
    let least = |cluster: &Cluster, table: &str| {
        let keys = cluster.disk("ic").into_keys().filter(|key| key.starts_with(table.as_bytes()));
        keys.map(|key| u64::from_be_bytes(*key.last_chunk().unwrap())).min().unwrap()
    };
    let bytes = |cluster: &Cluster| -> usize {
        cluster.disk("ic").iter().filter(|(key, _)| b"Ee".contains(&key[0])).map(|(_, value)| value.len()).sum()
    };
    let before = bytes(&cluster);
    cluster.call("ic", archiving).unwrap();
    let kept = read(&mut cluster, "ic", json!({}));
    assert_eq!(kept[0].kind.as_deref(), Some("archived"));
    assert!(all.ends_with(&kept[1..]) && copy.starts_with(&all[..all.len() + 1 - kept.len()]));

    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(10 * MINUTE);
    assert!(read(&mut cluster, "ic", json!({})).starts_with(&kept));
    assert!(bytes(&cluster) * all.len() < before * (kept.len() + 20), "{} of {before} bytes are left", bytes(&cluster));
    let dropped = (all.len() + 1 - kept.len()) as u64;
    let firsts = ["E", "es", "en", "ei"].map(|table| least(&cluster, table));
    assert!(dropped > 100 && firsts.iter().all(|first| first + 10 > dropped), "{firsts:?} after {dropped} lines");
}

#[test]
fn a_name_gives_the_lines_of_its_earlier_radios_after_those_have_left_memory() {
    let mut cluster = Cluster::changing("1x1x3x1", false, &[], 1);
    for crew in ["d1-s1-c2", "d1-s1-c3"] {
        cluster.call("ic", enrolment(newcomer("Engine 7", crew))).unwrap();
        cluster.call("ic", retirement(crew, true)).unwrap();
        cluster.run_for(25 * MINUTE);
    }
    assert!(cluster.at("ic").counter("held_amendments") < 2);
    let lines = read(&mut cluster, "ic", json!({"device": "Engine 7"}));
    assert_eq!(whats(&lines).iter().filter(|&&what| what == Enrolled).count(), 2, "{lines:?}");
}

/// Bug 2211.
#[test]
fn lines_of_a_clock_that_was_years_ahead_are_archived_with_those_around_them() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for (days, notices) in [(3_000, 5), (0, 100), (5, 1)] {
        cluster.set_wall_clock("ic", days * 86_400);
        for number in 0..notices {
            cluster.run_for(SECOND);
            cluster.at("ic").issue(long_notice(DEVICE, number));
        }
    }
    cluster.run_for(10 * MINUTE);
    let [all, old, ahead] = [json!({}), json!({"to": "2027-08-15"}), json!({"from": "2027-08-25"})]
        .map(|filters| read(&mut cluster, "ic", filters));
    for (copied, drops) in
        [(json!({"to": "2027-08-15"}), false), (json!({"to": "2027-08-15", "from": "2027-08-25"}), true)]
    {
        cluster.call("ic", Request::Archive(serde_json::from_value(copied).unwrap())).unwrap();
        let dropped = all.len() + 1 - read(&mut cluster, "ic", json!({})).len();
        assert_eq!(dropped > all.len() / 2, drops, "{dropped} of {}", all.len());
        assert!(all[..dropped].iter().all(|line| old.contains(line) || ahead.contains(line)));
    }
}
