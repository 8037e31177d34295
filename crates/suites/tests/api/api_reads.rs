//! Views, catching up, cursors and held reads.

use echelon_api::*;
use echelon_incident::{Settings, Tree};
use echelon_radio::LinkConditions;
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};
use echelon_suites::*;

fn picture_reads(name: Option<&str>, stale: Option<Stale>) -> [Request; 4] {
    let query = UnitQuery { unit: name.map(str::to_owned), stale };
    let commands = Request::Commands(CommandsQuery { unit: query.unit.clone(), state: None, stale });
    [Request::Roster(query.clone()), Request::Positions(query.clone()), Request::Summary(query), commands]
}

fn is_marked_stale(reply: Reply) -> bool {
    match reply {
        Reply::Roster(Roster { stale, .. })
        | Reply::Positions(Positions { stale, .. })
        | Reply::Summary(Summary { stale, .. })
        | Reply::Commands(Commands { stale, .. }) => stale,
        other => panic!("{other:?} is no part of the picture"),
    }
}

#[test]
fn a_unit_outside_a_nodes_view_is_refused_rather_than_shown_empty() {
    let mut cluster = Cluster::ready("2x2x2x1", 1);
    cluster.run_for(20 * SECOND);
    // Whether the node shows the unit's roster, positions, summary and commands.
    let views = [
        ("ic", "d2-s2-c2", [true, true, true, true]),
        (STRIKE, CREW, [true, true, true, true]),
        (CREW, "ic", [false, false, true, true]),
        (CREW, "d1", [true, false, true, true]),
        (CREW, "d1-s1-c2", [true, false, false, true]),
        (DEVICE, "d1-s2", [true, false, false, false]),
        ("d1", "d2", [false, false, false, false]),
    ];
    for (node, name, shown) in views {
        for (request, is_shown) in picture_reads(Some(name), None).into_iter().zip(shown) {
            let refusal = cluster.call(node, request.clone()).err().map(|error| error.code);
            assert_eq!(refusal, (!is_shown).then_some(ErrorCode::OutOfView), "{request:?} on {node}");
        }
    }
    for request in picture_reads(Some("d3"), None) {
        assert_eq!(cluster.at("ic").refusal(request), ErrorCode::NotFound);
    }
}

#[test]
fn an_empty_node_with_no_one_in_reach_takes_writes_and_is_never_current() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(STRIKE);
    cluster.cut(CREW);
    cluster.restart(STRIKE, StartDisk::Empty);
    cluster.run_for(40 * SECOND);
    let mut strike = cluster.at(STRIKE);
    assert!(!strike.is_ready());
    for (plain, lenient) in picture_reads(None, None).into_iter().zip(picture_reads(None, Some(Stale::Ok))) {
        assert_eq!(strike.refusal(plain), ErrorCode::CatchingUp);
        assert!(is_marked_stale(strike.call(lenient).unwrap()));
    }
    let order = strike.evacuate(STRIKE);
    for wait in [20 * SECOND, 10 * MINUTE] {
        cluster.run_for(wait);
        assert!(cluster.at(STRIKE).is_ready());
        for request in picture_reads(None, None) {
            assert!(is_marked_stale(cluster.call(STRIKE, request).unwrap()));
        }
    }

    cluster.heal();
    cluster.expect_delivery(DEVICE, &order);
    cluster.expect("it has heard everyone", |cluster| cluster.at(STRIKE).status().unheard.is_empty());
    for request in picture_reads(None, Some(Stale::Ok)) {
        assert!(!is_marked_stale(cluster.call(STRIKE, request).unwrap()));
    }
}

#[test]
fn a_node_on_an_old_disk_has_what_it_missed_by_the_time_that_it_is_ready() {
    for node in ["ic", STRIKE, MATE] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let old = cluster.snapshot(node);
        let order = cluster.at("d1").evacuate("d1");
        cluster.call(DEVICE, Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.restart(node, old);
        assert_eq!(cluster.at(node).refusal(Request::Roster(unit("d1"))), ErrorCode::CatchingUp);
        cluster.expect("it is ready", |cluster| cluster.at(node).is_ready());
        assert_eq!(cluster.at(node).standing(), [order], "on {node}");
        assert_eq!(cluster.at(node).member(DEVICE).capabilities["medic"], 1, "on {node}");
    }
}

#[test]
fn an_event_cursor_goes_on_after_a_restart_and_skips_nothing_after_an_old_or_empty_disk() {
    let texts = |page: Events| -> Vec<String> { page.events.into_iter().filter_map(|event| event.text).collect() };
    let report = |cluster: &mut Cluster, text| {
        let critical = cluster.at(DEVICE).emit_critical(text);
        cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&critical));
    };
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    report(&mut cluster, "a");
    let old = cluster.snapshot("ic");
    ["b", "c"].into_iter().for_each(|text| report(&mut cluster, text));
    let cursor = cluster.at("ic").page(EventClass::Critical, None).next;
    report(&mut cluster, "d");

    let starts = [(StartDisk::Kept, &["d"][..]), (old, &["b", "c", "d"]), (StartDisk::Empty, &["a", "b", "c", "d"])];
    for (disk, expected) in starts {
        cluster.restart("ic", disk);
        cluster.run_for(MINUTE);
        let mut seen = texts(cluster.at("ic").page(EventClass::Critical, Some(cursor.clone())));
        seen.sort();
        assert_eq!(seen, expected, "{disk:?}");
    }
}

#[test]
fn an_inbox_cursor_from_a_lost_disk_hides_no_order() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let old = cluster.snapshot(DEVICE);
    let forgotten = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &forgotten);
    let cursor = cluster.at(DEVICE).inbox_after(None).next;
    cluster.kill(DEVICE);
    cluster.call("ic", cancel(&forgotten)).unwrap();
    // It takes the place in the inbox that the cursor has passed.
    let order = cluster.at("ic").evacuate("ic");
    cluster.run_for(10 * SECOND);
    for disk in [old, StartDisk::Empty] {
        cluster.restart(DEVICE, disk);
        cluster.expect_delivery(DEVICE, &order);
        let seen = cluster.at(DEVICE).inbox_after(Some(cursor.clone())).entries;
        assert_eq!(seen.iter().map(|entry| &entry.id).collect::<Vec<_>>(), [&order], "{disk:?}");
    }
}

#[test]
fn small_pages_give_every_event_once() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut saved: Vec<_> =
        (0..10).flat_map(|_| [cluster.at(DEVICE).emit_critical("x"), cluster.at(DEVICE).emit(fix(1.0))]).collect();
    let (mut seen, mut query) = (Vec::new(), EventsQuery { limit: Some(3), ..EventsQuery::default() });
    for _ in 0..saved.len() {
        let Ok(Reply::Events(page)) = cluster.call(DEVICE, Request::Events(query.clone())) else { panic!() };
        assert!(page.events.len() <= 4);
        seen.extend(page.events.into_iter().map(|event| event.id));
        assert_eq!(page.more, seen.len() < saved.len());
        query.after = Some(page.next);
    }
    seen.sort();
    saved.sort();
    assert_eq!(seen, saved);
}

#[test]
fn bad_cursors_limits_and_waits_are_refused() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let of_the_inbox = cluster.at(DEVICE).inbox_after(None).next;
    let query = EventsQuery::default;
    let cursors =
        ["", "zz.1.1", "0.-1.0", &of_the_inbox].map(|after| EventsQuery { after: Some(after.to_owned()), ..query() });
    let limits = [0, 10_001].map(|limit| EventsQuery { limit: Some(limit), ..query() });
    let waits = [-1.0, f64::NAN, WAIT_S_MAX + 1.0].map(|wait| EventsQuery { wait: Some(wait), ..query() });
    for bad in cursors.into_iter().chain(limits).chain(waits) {
        assert_eq!(cluster.at(DEVICE).refusal(Request::Events(bad.clone())), ErrorCode::BadRequest, "{bad:?}");
    }
}

#[test]
fn a_held_read_ends_with_news_or_when_its_time_is_up() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let began = cluster.now();
    let [short, long] = [5.0, 100.0]
        .map(|wait| cluster.begin_call(DEVICE, Request::Inbox(CursorQuery { after: None, wait: Some(wait) })));
    cluster.run_for(20 * SECOND);
    cluster.at("ic").evacuate("ic");
    cluster.run_for(10 * SECOND);
    let [short, long] = [short, long].map(|call| match cluster.take_outcome(call) {
        Some((at, Outcome::Reply(Reply::Inbox(inbox)))) => ((at - began) / SECOND, inbox.entries.len()),
        other => panic!("{other:?}"),
    });
    assert_eq!(short, (5, 0));
    assert!(matches!(long, (20..30, 1)), "{long:?}");
}

#[test]
fn no_age_is_rounded_down_on_its_way() {
    // On a quick, clean link nothing but rounding is left to make an age differ from the truth.
    let link = LinkConditions { kbps: 1e4, loss: 0.0, delay_ms: 1.0, ..Default::default() };
    let settings = Settings { radio: link.radio(), ..Default::default() };
    let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
    let mut cluster = Cluster::new(tree, settings, link, 1);
    cluster.run_until_ready();
    for round in 1..60 {
        let lat = f64::from(round);
        cluster.at(DEVICE).emit(fix(lat));
        let saved_by = cluster.now();
        cluster.expect("ic has it", |cluster| cluster.at("ic").latitude(DEVICE) == Some(lat));
        for node in ["ic", CREW] {
            let at_least_ms = (cluster.now() - saved_by) / MILLISECOND;
            let age_ms = cluster.at(node).position(DEVICE).unwrap().properties.age_ms.unwrap();
            assert!((at_least_ms..at_least_ms + 2_000).contains(&age_ms), "{age_ms} for {at_least_ms} on {node}");
        }
    }
}

#[test]
fn lists_longer_than_a_slice_are_whole_and_sorted_when_several_are_read_at_once() {
    let mut cluster = Cluster::ready("1x6x5x10", 1);
    let tree = cluster.incident().founding.clone();
    let mut names: Vec<_> = tree.nodes().filter(|&node| tree.is_device(node)).map(|node| tree.name(node)).collect();
    names.sort();
    names.iter().for_each(|name| _ = cluster.begin_call(name, emit(fix(40.0))));
    cluster.run_for(40 * SECOND);
    cluster.cut("d1");
    let id = cluster.at("ic").evacuate("ic");

    let roll_call = Request::RollCall { id, query: RollCallQuery::default() };
    let reads =
        [Request::Roster(unit("ic")), Request::Positions(unit("ic")), Request::Whereabouts(unit("ic")), roll_call];
    let calls = reads.map(|read| cluster.begin_call("ic", read));
    cluster.run_for(MILLISECOND);
    let replies = calls.map(|call| match cluster.take_outcome(call) {
        Some((_, Outcome::Reply(reply))) => reply,
        other => panic!("{other:?}"),
    });
    let [Reply::Roster(roster), Reply::Positions(positions), Reply::Whereabouts(all), Reply::RollCall(call)] = replies
    else {
        panic!("a reply is of the wrong kind")
    };
    assert_eq!(roster.digest, cluster.at("ic").summary("ic").roster_digest);
    assert_eq!(Vec::from_iter(roster.members.into_iter().map(|member| member.device)), names);
    assert_eq!(call.pending, names);
    assert_eq!(all.units.len() as u32, tree.unit_count());
    for mut listed in [all.devices.name, positions.features.into_iter().map(|one| one.properties.device).collect()] {
        listed.sort();
        assert_eq!(listed, names);
    }
}
