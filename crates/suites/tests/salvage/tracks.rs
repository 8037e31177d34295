//! Tracks that are made again from their events, and never beat a true copy.

use echelon_api::{EventClass, NewEvent, Reply, Request};
use echelon_sim::{Cluster, SECOND, StartDisk};

use crate::{mended, without_tracks};
use echelon_suites::*;

#[test]
fn telemetry_whose_track_is_lost_still_leaves_the_device() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.at(DEVICE).emit(fix(30.0));
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Kept);
    for latitude in [31.0, 32.0, 33.0] {
        cluster.at(DEVICE).emit(fix(latitude));
    }
    cluster.kill(DEVICE);
    cluster.heal();
    let mut image = cluster.disk(DEVICE);
    let newest = image.iter().rfind(|(key, _)| key[0] == b'h').unwrap().1[..4].to_vec();
    image.retain(|key, _| key[0] != b'T' || !key.ends_with(&newest));
    let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
    device.expect(&mut cluster, "ic has them all", |_, cluster| {
        cluster.at("ic").summary("ic").events == 4 && cluster.at("ic").latitude(DEVICE) == Some(33.0)
    });
}

#[test]
fn a_track_that_is_made_again_never_beats_the_true_one() {
    let valued =
        |class, lat, battery| NewEvent { class, position: fix(lat).position, ..reading("battery_pct", battery) };
    let (old, new) = (valued(EventClass::Telemetry, 39.60001, 90.0), valued(EventClass::Critical, 39.30001, 5.0));
    let (bare, newer) = (|class| event(class, Some("more")), NewEvent { class: EventClass::Telemetry, ..new.clone() });
    let histories = [
        [old.clone(), new.clone(), bare(EventClass::Critical)],
        [old.clone(), new, bare(EventClass::Telemetry)],
        [old, newer, bare(EventClass::Telemetry)],
    ];
    let places = [(DEVICE, false), (CREW, false), ("ic", false), (CREW, true), ("ic", true)];
    for (events, (name, is_past)) in histories.iter().flat_map(|events| places.map(|place| (events, place))) {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        for event in events {
            cluster.at(DEVICE).emit(event.clone());
            cluster.run_for(20 * SECOND);
        }
        if is_past {
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.run_for(MINUTE);
        }
        let truth = cluster.at("ic").summary("ic");
        cluster.kill(name);
        let (mut image, is_history) = (cluster.disk(name), |key: &&Vec<u8>| key[0] == b'h');
        // With three of telemetry, the one in the middle is lost too.
        let chunks = Vec::from_iter(image.keys().filter(is_history).cloned());
        image.retain(|key, _| key[0] != b'T' && (chunks.len() < 3 || *key != chunks[1]));
        let mut node = Guest::start(&cluster, name, cluster.id(name), mended(&cluster, name, image), 0).unwrap();
        node.run_for(&mut cluster, 2 * MINUTE);
        let mut seen = vec![(node.latitude(DEVICE), node.summary(CREW))];
        seen.push((cluster.at("d1").latitude(DEVICE), cluster.at("d1").summary(CREW)));
        for (latitude, summary) in seen {
            let expected = (Some(39.30001), &truth.readings, 3);
            assert_eq!((latitude, &summary.readings, summary.events), expected, "{name}: {events:?}");
        }
    }
}

#[test]
fn a_track_that_is_made_again_from_the_only_copy_has_the_last_position() {
    // The time between a last critical event and the last report, whether the crew restarts, and the chunks that it loses.
    let cases: [(_, _, &[usize]); 4] =
        [(Some(20 * SECOND), false, &[]), (Some(SECOND), false, &[]), (None, true, &[]), (None, false, &[0])];
    for case @ (apart, restarts, chunks) in cases {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), fix(39.1).position));
        cluster.at(DEVICE).emit(fix(39.2));
        cluster.run_for(MINUTE);
        if restarts {
            cluster.restart(CREW, StartDisk::Kept);
            cluster.run_for(MINUTE);
        }
        cluster.cut(CREW);
        cluster.at(DEVICE).emit(fix(39.22));
        cluster.run_for(20 * SECOND);
        if let Some(apart) = apart {
            cluster.at(DEVICE).emit(NewEvent { class: EventClass::Critical, ..fix(39.25) });
            cluster.run_for(apart);
        }
        cluster.at(DEVICE).emit(fix(39.3));
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        let mut crew = without_tracks(&mut cluster, CREW, chunks);
        assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2], "{case:?}");
        let Ok(Reply::Maydays(list)) = cluster.call("ic", Request::Maydays(Default::default())) else { panic!() };
        assert_eq!(list.maydays[0].last_position, fix(39.3).position, "{case:?}");
    }
}

#[test]
fn a_last_range_is_later_than_the_mayday_that_it_spans() {
    for is_spanned in [true, false] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let mayday = |latitude| NewEvent::mayday("trapped".to_owned(), fix(latitude).position);
        cluster.at(DEVICE).emit(fix(39.0));
        cluster.run_for(MINUTE);
        cluster.cut(DEVICE);
        cluster.at(DEVICE).emit(if is_spanned { mayday(39.1) } else { fix(39.1) });
        for _ in 0..100 {
            cluster.run_for(SECOND);
            cluster.at(DEVICE).emit(fix(if is_spanned { 39.3 } else { 39.2 }));
        }
        cluster.heal();
        cluster.cut(CREW);
        cluster.run_for(MINUTE);
        if !is_spanned {
            cluster.at(DEVICE).emit(mayday(39.3));
            cluster.run_for(20 * SECOND);
        }
        cluster.kill(DEVICE);
        let mut crew = without_tracks(&mut cluster, CREW, &[]);
        assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2], "{is_spanned}");
    }
}

#[test]
fn a_range_that_spans_one_mayday_is_not_taken_to_span_the_next() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mayday = |latitude| NewEvent::mayday("trapped".to_owned(), fix(latitude).position);
    cluster.at(DEVICE).emit(fix(39.0));
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.at(DEVICE).emit(mayday(39.1));
    for _ in 0..100 {
        cluster.run_for(SECOND);
        cluster.at(DEVICE).emit(fix(39.2));
    }
    cluster.heal();
    cluster.cut(CREW);
    cluster.run_for(MINUTE);
    cluster.at(DEVICE).emit(mayday(39.3));
    cluster.run_for(20 * SECOND);
    cluster.kill(DEVICE);
    let mut crew = without_tracks(&mut cluster, CREW, &[]);
    assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2]);
}

#[test]
fn an_emptied_radio_keeps_the_last_position_of_a_track_that_its_crew_made_again() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(CREW);
    cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), fix(39.1).position));
    cluster.run_for(MINUTE);
    cluster.restart(CREW, StartDisk::Kept);
    cluster.run_for(MINUTE);
    cluster.at(DEVICE).emit(fix(39.3));
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let mut crew = without_tracks(&mut cluster, CREW, &[]);
    assert_eq!(cluster.at("ic").latitude(DEVICE), Some(39.3));
    cluster.start(DEVICE, StartDisk::Empty);
    crew.run_for(&mut cluster, 3 * MINUTE);
    assert_eq!(cluster.at("ic").latitude(DEVICE), Some(39.3));
    assert_eq!(cluster.at("ic").summary("ic").events, 2);
}

#[test]
fn a_guess_at_the_order_of_events_gives_way_to_a_true_copy() {
    for classes in [[EventClass::Critical, EventClass::Telemetry], [EventClass::Telemetry, EventClass::Critical]] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        cluster.cut(DEVICE);
        for (class, latitude) in classes.into_iter().zip([39.60001, 39.30001]) {
            cluster.at(DEVICE).emit(NewEvent { class, ..fix(latitude) });
        }
        cluster.heal();
        cluster.run_for(2 * MINUTE);
        cluster.kill(DEVICE);
        let mut crew = without_tracks(&mut cluster, CREW, &[]);
        let seen = (crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE), crew.summary(CREW).events);
        assert_eq!(seen, (Some(39.30001), Some(39.30001), 2), "{classes:?}");
    }
}

#[test]
fn a_salvage_goes_by_the_whole_events_that_have_filled_in_a_range() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(fix(39.0));
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    for latitude in [39.1, 39.2] {
        cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), fix(latitude).position));
        cluster.run_for(4 * SECOND);
    }
    for _ in 0..10 {
        cluster.run_for(SECOND);
        cluster.at(DEVICE).emit(fix(39.3));
    }
    cluster.heal();
    cluster.cut(CREW);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let mut crew = without_tracks(&mut cluster, CREW, &[]);
    assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2]);
}
