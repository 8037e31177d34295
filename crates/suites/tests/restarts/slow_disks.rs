//! What a node shows while its disk has only its reserve, or has stalled.

mod orders;
mod revocations;
mod unreadable;

use echelon_api::*;
use echelon_node::{DiskError, Output};
use echelon_scenario::Outcome;
use echelon_sim::{Cluster, MILLISECOND, SECOND, StartDisk};

use echelon_suites::*;

fn raise(cluster: &mut Cluster) -> String {
    cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), Some(Position { lat: 39.1, lon: -120.9 })))
}

/// The crew is killed as soon as it shows something, and restarts alone.
fn assert_keeps_what_it_shows(cause: impl Fn(&mut Cluster), shows: impl Fn(&mut Cluster) -> bool) {
    for seed in 1..=4 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.set_disk_only_reserve(CREW, true);
        cluster.at(DEVICE).emit(fix(34.0));
        cluster.expect("telemetry is refused", |cluster| cluster.at(CREW).counter("disk_errors") > 0);
        cause(&mut cluster);
        let end = cluster.now() + MINUTE;
        while !shows(&mut cluster) {
            assert!(cluster.now() < end, "it is never shown");
            cluster.run_for(MILLISECOND);
        }
        cluster.set_disk_full(CREW, true);
        cluster.cut(CREW);
        cluster.kill(DEVICE);
        cluster.restart(CREW, StartDisk::Kept);
        cluster.set_disk_full(CREW, false);
        cluster.run_for(MINUTE);
        assert!(shows(&mut cluster), "seed {seed}");
    }
}

#[test]
fn a_mayday_takes_no_backlog_of_telemetry_into_the_reserve() {
    for restarts in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        cluster.set_disk_only_reserve(CREW, true);
        for _ in 0..100 {
            cluster.at(DEVICE).emit(event(EventClass::Telemetry, Some(&"calm ".repeat(100))));
            cluster.run_for(SECOND);
        }
        cluster.run_for(10 * SECOND);
        let size = |cluster: &Cluster| cluster.disk(CREW).values().map(Vec::len).sum::<usize>();
        let before = size(&cluster);
        let mayday = raise(&mut cluster);
        cluster.expect("it is shown", |cluster| cluster.at(CREW).has_critical(&mayday));
        assert!(size(&cluster) - before < 2_000, "{} B", size(&cluster) - before);

        if restarts {
            cluster.restart(CREW, StartDisk::Kept);
        }
        cluster.set_disk_only_reserve(CREW, false);
        cluster.run_for(MINUTE);
        let events = cluster.at(CREW).page(EventClass::Telemetry, None).events;
        let covered = std::collections::BTreeSet::from_iter(events.iter().flat_map(|event| event.first..=event.last));
        assert!(covered.into_iter().eq(1..=100), "{restarts}");
        assert!(restarts || events.iter().filter(|event| event.whole).count() > 90);
    }
}

#[test]
fn a_range_that_stands_in_for_a_backlog_has_only_its_own_worst() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(reading("wind_kph", 120.0));
    cluster.run_for(MINUTE);
    cluster.set_disk_only_reserve(CREW, true);
    for number in 0..60 {
        cluster.at(DEVICE).emit(reading("wind_kph", if number == 30 { 20.0 } else { 5.0 }));
        cluster.run_for(SECOND);
    }
    cluster.run_for(10 * SECOND);
    let mayday = raise(&mut cluster);
    cluster.expect("it is shown", |cluster| cluster.at(CREW).has_critical(&mayday));
    let range = cluster.at(CREW).page(EventClass::Telemetry, None).events.pop().unwrap();
    assert_eq!((range.first, range.last, range.worst), (2, 61, reading("wind_kph", 20.0).readings));
}

#[test]
fn a_full_disk_saves_a_mayday_in_its_reserve_before_it_is_listed() {
    assert_keeps_what_it_shows(|cluster| _ = raise(cluster), |cluster| list(cluster, CREW).total == 1);
}

#[test]
fn a_full_disk_saves_a_critical_event_in_its_reserve_before_it_is_fed() {
    assert_keeps_what_it_shows(|cluster| _ = raise(cluster), |cluster| cluster.at(CREW).criticals().len() == 1);
}

#[test]
fn a_full_disk_saves_an_order_in_its_reserve_before_it_is_listed() {
    let shows = |cluster: &mut Cluster| cluster.at(CREW).standing().len() == 1;
    assert_keeps_what_it_shows(|cluster| _ = cluster.at("ic").evacuate("ic"), shows);
}

#[test]
fn a_stalled_disk_hides_no_mayday_or_order_and_makes_none_look_fresh() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(10 * SECOND);
    let after = Some(list(&mut cluster, STRIKE).next);
    let poll = cluster
        .begin_call(STRIKE, Request::Maydays(MaydaysQuery { after, wait: Some(300.0), ..MaydaysQuery::default() }));
    cluster.set_disk_stalled(STRIKE, true);
    let (mayday, raised) = (raise(&mut cluster), cluster.now());
    cluster.run_for(20 * SECOND);
    let Some((came, Outcome::Reply(Reply::Maydays(reply)))) = cluster.take_outcome(poll) else {
        panic!("the mayday is still hidden")
    };
    let (listed, true_ms) = (&reply.maydays[0], (came - raised) / MILLISECOND);
    assert!(true_ms > 3_000, "the disk was not waited for");
    assert!(listed.age_ms >= Some(true_ms) && listed.last_position_age_ms >= Some(true_ms), "{true_ms}: {listed:?}");

    let (order, later) = (cluster.at("ic").evacuate("ic"), cluster.at(DEVICE).emit_critical("later"));
    cluster.expect("it shows all", |cluster| {
        cluster.at(STRIKE).has_critical(&later) && cluster.at(STRIKE).standing() == [order.clone()]
    });
    let page = cluster.at(STRIKE).page(EventClass::Critical, None);
    assert_eq!(page.events.iter().map(|event| &event.id).collect::<Vec<_>>(), [&mayday, &later]);

    cluster.set_disk_stalled(STRIKE, false);
    cluster.run_for(2 * SECOND);
    cluster.restart(STRIKE, StartDisk::Kept);
    assert_eq!(cluster.at(STRIKE).criticals().len(), 2);
    assert_eq!(cluster.at(STRIKE).page(EventClass::Critical, Some(page.next)).events, []);
}

#[test]
fn a_reply_that_waits_for_the_disk_is_dropped_when_its_client_goes() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let credentials = cluster.authority().credentials(cluster.id(DEVICE));
    let start = |image| echelon_sim::Solo::start(cluster.incident().clone(), credentials.clone(), image, [1; 32], 0);
    let mut solo = start(Image::new()).unwrap();
    solo.node.handle_request(0, 0, emit(NewEvent::mayday("trapped".to_owned(), None)));
    solo.drain();
    // A start that finds a mayday only among the events has that mayday's row to save.
    let mut image = solo.image();
    image.retain(|key, _| !matches!(key[0], b'Y' | b'Z'));
    let mut solo = start(image).unwrap();
    for id in [1, 2] {
        solo.node.handle_request(0, id, Request::Maydays(MaydaysQuery::default()));
    }
    solo.node.forget_request(1);
    let replies = solo.drain().into_iter().filter_map(|output| match output {
        Output::Reply(id, _) => Some(id),
        _ => None,
    });
    assert_eq!(replies.collect::<Vec<_>>(), [2]);
}

#[test]
fn a_cursor_repeats_and_skips_no_event_that_was_shown_unsaved_before_a_restart() {
    for (restarts, limit) in [(true, 1), (true, 1_000), (false, 1)] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let mut sent = vec![cluster.at(DEVICE).emit_critical("saved")];
        cluster.run_for(10 * SECOND);
        cluster.set_disk_full(CREW, true);
        let (mut read, mut after) = (Vec::new(), None);
        for round in 0..4 {
            sent.extend([raise(&mut cluster), cluster.at(MATE).emit_critical("unsaved")]);
            cluster.expect("all are shown", |cluster| cluster.at(CREW).criticals().len() == sent.len());
            // The reader is one event behind at each restart.
            while read.len() + usize::from(limit == 1 && round < 3) < sent.len() {
                let query =
                    EventsQuery { class: Some(EventClass::Critical), after, limit: Some(limit), ..Default::default() };
                let Ok(Reply::Events(page)) = cluster.call(CREW, Request::Events(query)) else { panic!() };
                assert!(!page.events.is_empty());
                read.extend(page.events.into_iter().map(|event| event.id));
                after = Some(page.next);
            }
            if restarts && round < 3 {
                cluster.restart(CREW, StartDisk::Kept);
            }
            cluster.set_disk_full(CREW, round == 0);
        }
        let last = cluster.at(CREW).page(EventClass::Critical, after);
        assert!(last.events.is_empty() && !last.next.contains('_'), "{last:?}");
        read.sort();
        sent.sort();
        assert_eq!(read, sent);
    }
}

/// The disk is the same whether or not the mayday came.
#[test]
fn a_disk_that_takes_no_write_says_so_and_its_copy_gets_what_was_shown_again_under_the_same_id() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.set_disk_full(CREW, true);
    let before = cluster.disk(CREW);
    let mayday = raise(&mut cluster);
    cluster.expect("it is shown", |cluster| cluster.at(CREW).has_critical(&mayday));
    assert!(cluster.at(CREW).status().cannot_save);
    assert_eq!(cluster.disk(CREW), before);
    cluster.kill(CREW);
    let mut copy = Guest::start(&cluster, CREW, cluster.id(CREW), before, 0).unwrap();
    assert!(matches!(copy.call(Request::Maydays(MaydaysQuery::default())), Ok(Reply::Maydays(list)) if list.stale));
    copy.run_for(&mut cluster, MINUTE);
    assert_eq!(Vec::from_iter(copy.criticals().into_iter().map(|event| event.id)), [mayday]);
}

#[test]
fn a_cursor_that_can_not_name_all_the_unsaved_events_says_when_it_repeats_them() {
    let mut cluster = Cluster::ready("1x3x3x30", 1);
    cluster.set_disk_full("ic", true);
    let devices = cluster.at("ic").roster("ic").members;
    let mut sent = Vec::from_iter(devices.iter().map(|member| cluster.at(&member.device).emit_critical("unsaved")));
    cluster.expect("all are shown", |cluster| cluster.at("ic").criticals().len() == sent.len());
    let after = Some(cluster.at("ic").page(EventClass::Critical, None).next);
    cluster.restart("ic", StartDisk::Kept);
    cluster.set_disk_full("ic", false);
    cluster.expect("all are back", |cluster| cluster.at("ic").criticals().len() == sent.len());
    let page = cluster.at("ic").page(EventClass::Critical, after);
    let mut again = Vec::from_iter(page.events.into_iter().map(|event| event.id));
    [&mut sent, &mut again].into_iter().for_each(|ids| ids.sort());
    assert_eq!((page.rewound, again), (true, sent));
}

#[test]
fn a_cap_that_is_lowered_makes_no_batch_large() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    (0..2_000).for_each(|_| _ = cluster.at(DEVICE).emit(fix(34.0)));
    let mut incident = echelon_incident::Incident::clone(cluster.incident());
    incident.settings.telemetry_cap_kib = 16;
    let credentials = cluster.authority().credentials(cluster.id(DEVICE));
    let mut radio = echelon_sim::Solo::start(incident.into(), credentials, cluster.disk(DEVICE), [1; 32], 0).unwrap();
    radio.node.handle_request(0, 0, emit(NewEvent::mayday("trapped".to_owned(), None)));
    let outputs = std::iter::from_fn(|| radio.node.poll_output(0));
    let sizes = outputs.filter_map(|output| if let Output::Persist(batch) = output { Some(batch.len()) } else { None });
    assert!(matches!(Vec::from_iter(sizes)[..], [..=50]));

    radio.node.handle_persisted(0, Err(DiskError("full".to_owned())));
    radio.now = 2 * SECOND;
    radio.drain();
    let history = radio.image().into_iter().filter(|(key, _)| key[0] == b'h');
    assert!(history.map(|(_, chunk)| chunk.len()).sum::<usize>() <= 16 << 10);
}
