//! Nodes on disks that have lost rows at random, and have been mended.

#[allow(dead_code, unused_imports, reason = "it serves the cluster suites too")]
mod support;

use std::collections::BTreeSet;

use echelon_api::{EntryType, EventClass, NewEvent, Reply, Request};
use echelon_node::{Disk, DiskError, Visit, Write};
use echelon_sim::{Cluster, SECOND, StartDisk};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::*;

struct Rows<'a>(&'a Image);

impl Disk for Rows<'_> {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        self.0.range(from.to_vec()..to.to_vec()).all(|(key, value)| visit(key, value));
        Ok(())
    }
}

/// Stops the node, and gives its disk with a third of the rows gone.
fn salvaged(cluster: &mut Cluster, name: &str, seed: u64) -> Image {
    cluster.kill(name);
    let (mut image, mut random) = (cluster.disk(name), ChaCha8Rng::seed_from_u64(seed));
    image.retain(|_, _| random.random_ratio(2, 3));
    mended(cluster, name, image)
}

fn mended(cluster: &Cluster, name: &str, mut image: Image) -> Image {
    let credentials = cluster.authority().credentials(cluster.id(name));
    for write in echelon_node::mend_salvaged(cluster.incident(), &credentials, &Rows(&image)).unwrap() {
        match write {
            Write::Put { key, value } => image.insert(key, value),
            Write::Delete { key } => image.remove(&key),
        };
    }
    image
}

/// With its critical events and its standing orders.
fn lived_in(seed: u64) -> (Cluster, BTreeSet<String>, Vec<String>) {
    let (mut cluster, mut criticals, mut orders) = (Cluster::ready("1x1x1x2", seed), BTreeSet::new(), Vec::new());
    for round in 0..8 {
        if round == 4 {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        orders.push(cluster.at("ic").evacuate("ic"));
        criticals.insert(cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), None)));
        cluster.at(DEVICE).emit(fix(34.0));
        cluster.run_for(10 * SECOND);
    }
    cluster.run_for(MINUTE);
    (cluster, criticals, orders)
}

#[test]
fn a_unit_gets_back_every_critical_event_once_and_covers_all_telemetry() {
    for (seed, name) in (1..=12).zip([CREW, "ic"].into_iter().cycle()) {
        let (mut cluster, criticals, orders) = lived_in(seed);
        let image = salvaged(&mut cluster, name, seed);
        let mut node = Guest::start(&cluster, name, cluster.id(name), image, 0).unwrap();
        node.run_for(&mut cluster, 2 * MINUTE);

        let mut listed: Vec<_> = node.criticals().into_iter().map(|event| event.id).collect();
        listed.sort();
        assert_eq!(listed, Vec::from_iter(criticals), "{name}, seed {seed}");
        let telemetry = node.page(EventClass::Telemetry, None).events;
        let numbers = telemetry.iter().flat_map(|event| (event.first..=event.last).map(|number| (&event.log, number)));
        assert_eq!(numbers.collect::<BTreeSet<_>>().len(), 8, "{name}, seed {seed}");
        assert_eq!(node.standing(), orders, "{name}, seed {seed}");
    }
}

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

/// Stops the node, and starts it for two minutes on a disk that has lost its tracks and these chunks of its history.
fn without_tracks(cluster: &mut Cluster, name: &str, chunks: &[usize]) -> Guest {
    cluster.kill(name);
    cluster.heal();
    let mut image = cluster.disk(name);
    let history = Vec::from_iter(image.keys().filter(|key| key[0] == b'h').cloned());
    image.retain(|key, _| key[0] != b'T' && chunks.iter().all(|&chunk| *key != history[chunk]));
    let mut node = Guest::start(cluster, name, cluster.id(name), mended(cluster, name, image), 0).unwrap();
    node.run_for(cluster, 2 * MINUTE);
    node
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

/// The radio makes these reports, the last two of them out of range.
fn with_unsent(reports: [NewEvent; 5]) -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for (number, report) in reports.into_iter().enumerate() {
        if number == 3 {
            cluster.cut(DEVICE);
        }
        cluster.at(DEVICE).emit(report);
        cluster.run_for(20 * SECOND);
    }
    cluster
}

#[test]
fn a_radio_with_a_gap_in_its_history_sends_its_last_reports() {
    // To lose the first chunk is to be trimmed.
    for case @ (position, chunk) in [(fix(39.3).position, 0), (fix(39.3).position, 1), (None, 0), (None, 1)] {
        let reports = [90.0, 80.0, 70.0, 60.0, 5.0].map(|pct| NewEvent { position, ..reading("battery_pct", pct) });
        let mut whole = with_unsent(reports.clone());
        whole.heal();
        whole.run_for(2 * MINUTE);
        let (truth, mut cluster) = (whole.at("ic").summary("ic"), with_unsent(reports));
        let mut device = without_tracks(&mut cluster, DEVICE, &[chunk]);
        // An emptied crew has nothing of its own to add.
        cluster.restart(CREW, StartDisk::Empty);
        device.run_for(&mut cluster, 2 * MINUTE);
        assert_eq!(cluster.at(CREW).summary(CREW).readings, truth.readings, "{case:?}");
        let summary = cluster.at("ic").summary("ic");
        assert_eq!((summary.events, summary.readings), (5, truth.readings), "{case:?}");
    }
}

#[test]
fn a_value_that_only_lost_history_had_outlives_a_salvage() {
    let battery = || reading("battery_pct", 50.0);
    let mut cluster = with_unsent([fix(39.3), battery(), battery(), battery(), battery()]);
    let mut device = without_tracks(&mut cluster, DEVICE, &[0]);
    assert_eq!(cluster.at("ic").summary("ic").events, 5);
    assert_eq!([device.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2]);
}

#[test]
fn a_position_from_before_a_gap_holds_unless_a_neighbour_has_a_later_one() {
    let battery = |pct| reading("battery_pct", pct);
    // The second report is lost. A crew on an old disk has only the first, and `ic` has the second too.
    for case @ (second, expected) in [(battery(80.0), 39.6), (fix(39.3), 39.3)].iter() {
        for crew_is_old in [false, true] {
            let mut cluster = Cluster::ready("1x1x1x1", 1);
            cluster.at(DEVICE).emit(fix(39.6));
            cluster.run_for(20 * SECOND);
            let backup = cluster.snapshot(CREW);
            cluster.at(DEVICE).emit(second.clone());
            cluster.run_for(20 * SECOND);
            cluster.cut(DEVICE);
            cluster.at(DEVICE).emit(battery(5.0));
            if crew_is_old {
                cluster.restart(CREW, backup);
            }
            let mut device = without_tracks(&mut cluster, DEVICE, &[1]);
            let seen = [device.latitude(DEVICE), cluster.at(CREW).latitude(DEVICE), cluster.at("ic").latitude(DEVICE)];
            assert_eq!(seen, [Some(*expected); 3], "{case:?}, {crew_is_old}");
            let summary = cluster.at("ic").summary("ic");
            assert_eq!((summary.events, summary.readings["battery_pct"].max), (3, 5.0), "{case:?}, {crew_is_old}");
        }
    }
}

#[test]
fn a_relay_with_a_gap_in_its_history_passes_on_the_reports_that_only_it_had() {
    for has_mayday in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let second = if has_mayday { NewEvent::mayday("trapped".to_owned(), fix(39.3).position) } else { fix(39.3) };
        let reports = [fix(39.6), second, reading("battery_pct", 50.0), reading("battery_pct", 5.0)];
        for (number, report) in reports.into_iter().enumerate() {
            if number == 1 {
                cluster.cut(CREW);
            }
            cluster.at(DEVICE).emit(report);
            cluster.run_for(20 * SECOND);
        }
        cluster.kill(DEVICE);
        let mut crew = without_tracks(&mut cluster, CREW, &[if has_mayday { 1 } else { 2 }]);
        assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2], "{has_mayday}");
        let summary = cluster.at("ic").summary("ic");
        assert_eq!((summary.events, summary.readings["battery_pct"].max), (4, 5.0), "{has_mayday}");
    }
}

#[test]
fn a_guess_with_a_gap_gives_way_to_the_radio_s_own_copy() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.cut(CREW);
    for report in [fix(39.6), fix(39.3), reading("battery_pct", 5.0)] {
        cluster.at(DEVICE).emit(report);
        cluster.run_for(20 * SECOND);
    }
    cluster.kill(DEVICE);
    let mut crew = without_tracks(&mut cluster, CREW, &[1]);
    cluster.start(DEVICE, StartDisk::Kept);
    crew.run_for(&mut cluster, 2 * MINUTE);
    let seen = [cluster.at(DEVICE).latitude(DEVICE), crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)];
    assert_eq!(seen, [Some(39.3); 3]);
}

#[test]
fn a_start_whose_track_is_lost_keeps_its_place_among_the_others() {
    let mayday = || NewEvent::mayday("trapped".to_owned(), fix(39.3).position);
    // The first start reports from 39.0 and the second from 39.3, out of range.
    for (disk, second, lost, restarts) in [
        (StartDisk::Kept, mayday(), 1, 0),
        (StartDisk::Kept, mayday(), 1, 2),
        (StartDisk::Kept, fix(39.3), 0, 0),
        (StartDisk::Empty, fix(39.3), 0, 0),
    ] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let first = cluster.at(DEVICE).emit(fix(39.0));
        cluster.run_for(MINUTE);
        cluster.cut(DEVICE);
        cluster.restart(DEVICE, disk);
        let start = [first, cluster.at(DEVICE).emit(second)][lost].split('.').nth(1).unwrap().to_owned();
        for _ in 0..restarts {
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.run_for(SECOND);
        }
        if disk == StartDisk::Empty {
            cluster.heal();
            cluster.run_for(2 * MINUTE);
        }
        cluster.kill(DEVICE);
        cluster.heal();
        let (mut image, start) = (cluster.disk(DEVICE), u32::from_str_radix(&start, 16).unwrap().to_be_bytes());
        let row = image.keys().find(|key| key[0] == b'T' && key.ends_with(&start)).unwrap().clone();
        image.remove(&row);
        let mut device =
            Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
        device.run_for(&mut cluster, 2 * MINUTE);
        let seen = [device.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)];
        assert_eq!(seen, [Some(39.3); 2], "{disk:?}, {lost}, {restarts}");
    }
}

#[test]
fn a_salvage_s_last_resort_keeps_the_order_of_starts_that_no_one_has_heard_of() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.cut(DEVICE);
        for latitude in [39.1, 39.4, 39.2, 39.3] {
            cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), fix(latitude).position));
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.run_for(10 * SECOND);
        }
        cluster.kill(DEVICE);
        cluster.heal();
        let mut image = cluster.disk(DEVICE);
        image.retain(|key, value| {
            let row = Write::Put { key: key.clone(), value: value.clone() };
            row.is_last_resort() || row.is_own_start()
        });
        let image = mended(&cluster, DEVICE, image);
        let id = cluster.id(DEVICE);
        Guest::start(&cluster, DEVICE, id, image, 0).unwrap().run_for(&mut cluster, 2 * MINUTE);
        assert_eq!(cluster.at("ic").latitude(DEVICE), Some(39.3), "seed {seed}");
    }
}

#[test]
fn an_order_whose_own_row_is_lost_is_confirmed_and_can_be_answered() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(15 * SECOND);
    cluster.cut_uplink(DEVICE, echelon_scenario::CutDirection::Up);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("it has the order", |cluster| !cluster.at(DEVICE).inbox().is_empty());
    cluster.kill(DEVICE);
    assert_eq!(cluster.at("ic").roll_call(&order).pending, [DEVICE]);
    cluster.heal();
    let mut image = cluster.disk(DEVICE);
    image.retain(|key, _| !b"OR".contains(&key[0]));
    let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
    device.expect(&mut cluster, "it confirms", |_, cluster| cluster.at("ic").roll_call(&order).pending.is_empty());
    device.call(answer(&order, echelon_api::Answer::Unable)).unwrap();
}

#[test]
fn a_cancellation_follows_an_order_whose_own_row_is_lost() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.call("ic", cancel(&order)).unwrap();
    cluster.run_for(10 * SECOND);
    let mut image = cluster.disk(DEVICE);
    image.retain(|key, _| key[0] != b'O');
    let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
    device.expect(&mut cluster, "it confirms", |_, cluster| cluster.at("ic").roll_call(&order).pending.is_empty());
    let inbox = device.inbox();
    assert_eq!((inbox.len(), inbox[1].entry_type, &inbox[1].text), (2, EntryType::Cancelled, &inbox[0].text));
}

#[test]
fn a_salvage_without_room_keeps_the_keys_of_what_it_keeps() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let keyed = |event: NewEvent, key: &str| Request::Emit { event, key: Some(key.to_owned()) };
    let (mayday, telemetry) = (keyed(NewEvent::mayday("trapped".to_owned(), None), "m"), keyed(fix(34.0), "t"));
    let order = Request::Issue { command: evacuation("ic"), key: Some("o".to_owned()) };
    let (vital, last_resort): (fn(&Write) -> bool, _) = (Write::is_vital, |_: &Write| false);
    let cases = [
        ("ic", &order, vital, true),
        ("ic", &order, last_resort, false),
        (DEVICE, &mayday, vital, true),
        (DEVICE, &mayday, last_resort, true),
        (DEVICE, &telemetry, vital, false),
    ];
    for (name, request, is_wanted, is_kept) in cases {
        let (first, mut image) = (cluster.call(name, request.clone()).unwrap(), cluster.disk(name));
        image.retain(|key, value| {
            let row = Write::Put { key: key.clone(), value: value.clone() };
            row.is_last_resort() || is_wanted(&row)
        });
        let mut node = Guest::start(&cluster, name, cluster.id(name), mended(&cluster, name, image), 0).unwrap();
        assert_eq!(node.call(request.clone()).unwrap() == first, is_kept, "{request:?}");
    }
}

#[test]
fn a_salvage_makes_no_event_of_a_team_mate_s_mayday() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    cluster.at("d1-s1-c2-u1").emit(NewEvent::mayday("trapped".to_owned(), None));
    cluster.run_for(MINUTE);
    for name in [DEVICE, CREW] {
        let image = mended(&cluster, name, cluster.disk(name));
        assert!(image.keys().any(|key| key[0] == b'Y'));
        // A crew has the event itself if the caller has sent it that way too.
        let held = if name == DEVICE { 0 } else { cluster.at(name).criticals().len() };
        assert_eq!(Guest::start(&cluster, name, cluster.id(name), image, 0).unwrap().criticals().len(), held, "{name}");
    }
}

/// A salvage of the log keeps the pages that a damaged commit replaced, with the rows that it deleted.
#[test]
fn a_revived_row_does_not_open_the_cleared_mayday_of_a_caller_who_has_left() {
    let (mut cluster, caller) = (Cluster::ready("1x2x1x2", 1), "d1-s1-c1-u2");
    let mayday = cluster.at(caller).emit(NewEvent::mayday("trapped".to_owned(), None));
    cluster.run_for(MINUTE);
    let is_open = |key: &[u8]| key[0] == b'Y';
    let row = cluster.disk(DEVICE).into_iter().find(|(key, _)| is_open(key)).unwrap();
    cluster.walk(caller, "d1-s2-c1");
    cluster.call(caller, place("d1-s2-c1")).unwrap();
    assert!(cluster.run_until(25 * MINUTE, |cluster| !cluster.disk(DEVICE).keys().any(|key| is_open(key))));
    cluster.cut(DEVICE);
    cluster.call("ic", Request::ClearMayday { id: mayday, clearing: Default::default(), key: None }).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.heal();
    let mut image = cluster.disk(DEVICE);
    image.extend([row]);
    let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended(&cluster, DEVICE, image), 0).unwrap();
    for second in 0..180 {
        if second == 90 {
            cluster.walk(caller, CREW);
            cluster.call(caller, place(CREW)).unwrap();
        }
        let list = Request::Maydays(Default::default());
        for reply in [device.call(list.clone()), cluster.call(CREW, list.clone()), cluster.call("ic", list)] {
            assert!(matches!(&reply, Ok(Reply::Maydays(list)) if list.total == 0), "at {second} s: {reply:?}");
        }
        device.run_for(&mut cluster, SECOND);
    }
}

#[test]
fn a_record_that_the_node_cannot_read_costs_no_other() {
    let (mut cluster, _, orders) = lived_in(1);
    cluster.kill("ic");
    let mut image = cluster.disk("ic");
    image.extend(b"ACLRSTW".map(|table| (vec![table], vec![0xff])));
    let mut node = Guest::start(&cluster, "ic", cluster.id("ic"), mended(&cluster, "ic", image), 0).unwrap();
    let query = echelon_api::CommandsQuery { stale: Some(echelon_api::Stale::Ok), ..Default::default() };
    let Ok(echelon_api::Reply::Commands(list)) = node.call(echelon_api::Request::Commands(query)) else { panic!() };
    assert_eq!(list.commands.len(), orders.len());
}

#[test]
fn a_device_shows_each_order_once_and_applies_none_again() {
    for seed in 1..=12 {
        let (mut cluster, _, orders) = lived_in(seed);
        let image = salvaged(&mut cluster, DEVICE, seed);
        let mut device = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, 0).unwrap();
        let kept = device.inbox().len();
        device.run_for(&mut cluster, 2 * MINUTE);

        let entries: Vec<_> = orders.iter().map(|order| device.entries_for(order)).collect();
        assert!(entries.iter().all(|entries| entries.len() == 1), "seed {seed}: {entries:?}");
        assert!(device.inbox()[kept..].iter().all(|entry| entry.entry_type == EntryType::Repeat), "seed {seed}");
        let critical = device.emit_critical("again");
        device.expect(&mut cluster, "ic has the new one", |_, cluster| cluster.at("ic").has_critical(&critical));
    }
}

/// The steps of an upgrade go by it.
#[test]
fn a_salvage_keeps_the_format_of_an_earlier_release() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let (mut image, key) = (cluster.disk("ic"), b"!".to_vec());
    let present = image.remove(&key).unwrap();
    for (found, left) in [(None, &present[..]), (Some(0), &present[..]), (Some(1), &[1][..]), (Some(2), &[2][..])] {
        image.extend(found.map(|format| (key.clone(), vec![format])));
        assert_eq!(mended(&cluster, "ic", image.clone())[&key], left);
    }
}

#[test]
fn a_salvage_knows_a_disk_of_release_0_2_by_its_tables_if_its_format_is_lost() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let mut image = cluster.disk("ic");
    image.retain(|key, _| b"MBGUACORSWTKkhIDd".contains(&key[0]));
    assert_eq!(mended(&cluster, "ic", image)[&b"!"[..]], [1]);
}

/// The strike team's disk in records of this format, with a critical event that an earlier build saved as `May Day`.
fn with_old_may_day(format: u8) -> (Cluster, Image) {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(NewEvent { kind: Some("Hay Day".to_owned()), ..event(EventClass::Critical, None) });
    cluster.run_for(MINUTE);
    cluster.kill(STRIKE);
    let mut image = cluster.disk(STRIKE);
    let row = image.iter_mut().find(|(key, _)| key[0] == b'K').unwrap().1;
    let at = row.windows(7).position(|window| window == b"Hay Day").unwrap();
    row[at] = b'M';
    image.insert(b"!".to_vec(), vec![format]);
    (cluster, image)
}

/// Runs the strike team on that disk. Returns how many maydays `ic` then lists, and what has become of the disk.
fn maydays_after(cluster: &mut Cluster, image: Image) -> (u64, Image) {
    let mut team = Guest::start(cluster, STRIKE, cluster.id(STRIKE), image, 0).unwrap();
    team.run_for(cluster, 2 * MINUTE);
    let Ok(Reply::Maydays(list)) = cluster.call("ic", Request::Maydays(Default::default())) else { panic!() };
    (list.total, team.image())
}

#[test]
fn a_salvage_makes_no_mayday_of_an_earlier_builds_plain_event() {
    for has_started in [false, true] {
        let (mut cluster, mut image) = with_old_may_day(2);
        if has_started {
            image = maydays_after(&mut cluster, image).1;
        }
        for salvages in 1..=2 {
            let (salvaged, listed);
            salvaged = mended(&cluster, STRIKE, image);
            (listed, image) = maydays_after(&mut cluster, salvaged);
            assert_eq!(listed, 0, "{has_started}, {salvages}");
        }
    }
}

#[test]
fn a_salvage_finds_a_later_may_day_again_whose_own_row_is_lost() {
    let (mut cluster, image) = with_old_may_day(2);
    cluster.cut(CREW);
    let image = maydays_after(&mut cluster, image).1;
    cluster.heal();
    cluster.at(DEVICE).emit(NewEvent { kind: Some("May Day".to_owned()), ..event(EventClass::Critical, None) });
    let mut image = maydays_after(&mut cluster, image).1;
    image.retain(|key, _| key[0] != b'Y');
    let mut team = Guest::start(&cluster, STRIKE, cluster.id(STRIKE), mended(&cluster, STRIKE, image), 0).unwrap();
    assert!(matches!(team.call(Request::Maydays(Default::default())), Ok(Reply::Maydays(list)) if list.total == 1));
}

#[test]
fn a_salvage_makes_no_mayday_of_an_old_plain_event_that_came_after_the_upgrade() {
    let (mut cluster, image) = with_old_may_day(2);
    // The team has the only copy, until an empty division fetches it.
    ["ic", "d1", CREW, DEVICE].iter().for_each(|node| cluster.kill(node));
    ["ic", "d1"].iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
    assert_eq!(maydays_after(&mut cluster, image).0, 0);
    assert_eq!(cluster.at("ic").criticals()[0].kind.as_deref(), Some("May Day"));
    cluster.kill("d1");
    let mut division =
        Guest::start(&cluster, "d1", cluster.id("d1"), mended(&cluster, "d1", cluster.disk("d1")), 0).unwrap();
    assert!(matches!(division.call(Request::Maydays(Default::default())), Ok(Reply::Maydays(list)) if list.total == 0));
}

/// Records 3 don't say how such an event came, but their list of maydays does, for as long as the disk is sound.
#[test]
fn an_upgrade_from_records_3_marks_the_plain_events_unless_a_salvage_comes_first() {
    for (has_started, listed) in [(true, 0), (false, 1)] {
        let (mut cluster, mut image) = with_old_may_day(3);
        if has_started {
            image = maydays_after(&mut cluster, image).1;
        }
        let image = mended(&cluster, STRIKE, image);
        let (total, image) = maydays_after(&mut cluster, image);
        assert_eq!(total, listed);
        cluster.at(DEVICE).emit(NewEvent { kind: Some("May Day".to_owned()), ..event(EventClass::Critical, None) });
        maydays_after(&mut cluster, image);
        let Ok(Reply::Maydays(list)) = cluster.call("ic", Request::Maydays(Default::default())) else { panic!() };
        let doubts = list.maydays.iter().flat_map(|mayday| &mayday.doubts).filter(|doubt| doubt.code == "maybe_plain");
        assert_eq!((doubts.count() as u64, list.total), (listed, listed + 1), "only the old one is in doubt");
    }
}

#[test]
fn an_event_that_was_saved_as_plain_is_a_mayday_once_it_comes_as_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(NewEvent { kind: Some("May Day".to_owned()), ..event(EventClass::Critical, None) });
    cluster.run_for(MINUTE);
    cluster.kill(STRIKE);
    let lose_its_row = |mut image: Image| {
        image.retain(|key, _| key[0] != b'Y');
        image
    };
    let mut image = lose_its_row(cluster.disk(STRIKE));
    image.iter_mut().find(|(key, _)| key[0] == b'K').unwrap().1.push(1);
    let image = lose_its_row(maydays_after(&mut cluster, image).1);
    let mut team = Guest::start(&cluster, STRIKE, cluster.id(STRIKE), mended(&cluster, STRIKE, image), 0).unwrap();
    assert!(matches!(team.call(Request::Maydays(Default::default())), Ok(Reply::Maydays(list)) if list.total == 1));
}

#[test]
fn a_relay_ranks_a_start_whose_track_is_lost_after_those_that_it_had_heard_before() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at(DEVICE).emit(fix(39.0));
    cluster.run_for(MINUTE);
    cluster.cut(CREW);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let last = cluster.at(DEVICE).emit(fix(39.3));
    cluster.run_for(MINUTE);
    [DEVICE, CREW].iter().for_each(|node| cluster.kill(node));
    cluster.heal();
    let start = u32::from_str_radix(last.split('.').nth(1).unwrap(), 16).unwrap().to_be_bytes();
    let mut image = cluster.disk(CREW);
    image.retain(|key, _| key[0] != b'T' || !key.ends_with(&start));
    let mut crew = Guest::start(&cluster, CREW, cluster.id(CREW), mended(&cluster, CREW, image), 0).unwrap();
    crew.run_for(&mut cluster, 2 * MINUTE);
    assert_eq!([crew.latitude(DEVICE), cluster.at("ic").latitude(DEVICE)], [Some(39.3); 2]);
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

#[test]
fn a_guess_with_every_event_beats_one_with_a_gap() {
    use echelon_crdt::{Guess, Join, Snapshot};
    let guess = |guess| Snapshot { telemetry: 5, criticals: 1, guess: Some(Box::new(guess)), ..Snapshot::default() };
    let mut joined = guess(Guess { as_of: 2, has_later_fix: false, later_readings: 0 });
    joined.join(&guess(Guess::OF_ORDER));
    assert_eq!(joined, guess(Guess::OF_ORDER));
}

fn messages_after(node: &mut impl Client, after: Option<String>) -> echelon_api::Messages {
    let request = Request::Messages(echelon_api::CursorQuery { after, wait: None });
    echelon_api::body_of!(Messages)(node.call(request).unwrap())
}

#[test]
fn each_message_is_listed_once_and_a_reader_misses_none_and_is_told_of_repeats() {
    for (seed, name) in (1..=9).zip([CREW, "ic", MATE].into_iter().cycle()) {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        let sent = Vec::from_iter((10..30).map(|number| number.to_string()));
        for text in &sent {
            let message = echelon_api::NewMessage { to: CREW.into(), text: text.clone() };
            cluster.call(DEVICE, Request::Say { message, key: None }).unwrap();
        }
        cluster.run_for(MINUTE);
        let cursor = messages_after(&mut cluster.at(name), None).next;
        let image = salvaged(&mut cluster, name, seed);
        let mut node = Guest::start(&cluster, name, cluster.id(name), image, 0).unwrap();
        node.run_for(&mut cluster, MINUTE);

        let mut listed = Vec::from_iter(messages_after(&mut node, None).messages.into_iter().map(|it| it.text));
        listed.sort();
        assert_eq!(listed, sent, "{name}, seed {seed}");
        let resumed = messages_after(&mut node, Some(cursor));
        assert_eq!(resumed.messages.len(), if resumed.rewound { sent.len() } else { 0 }, "{name}, seed {seed}");
    }
}

#[test]
fn a_mayday_that_is_retried_is_listed_once_though_the_row_of_its_token_was_lost() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let call = || Request::Emit { event: NewEvent::mayday("trapped".to_owned(), None), key: Some("once".to_owned()) };
    cluster.call(DEVICE, call()).unwrap();
    cluster.run_for(MINUTE);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.call(DEVICE, call()).unwrap();
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").criticals().len(), 1);
    cluster.kill("ic");
    let mut image = cluster.disk("ic");
    image.retain(|key, _| key[0] != b'j');
    let mut post = Guest::start(&cluster, "ic", cluster.id("ic"), mended(&cluster, "ic", image), 0).unwrap();
    post.run_for(&mut cluster, MINUTE);
    assert_eq!(post.criticals().len(), 1);
}

/// Bug 2363.
#[test]
fn a_record_that_has_lost_all_since_its_archive_has_the_lines_that_come_next() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill("d1");
    (0..200).for_each(|number| {
        _ = cluster.at("ic").issue(echelon_api::NewCommand { text: format!("{number:0500}"), ..notice(DEVICE) })
    });
    cluster.run_for(10 * MINUTE);
    cluster.set_wall_clock("ic", 3 * 86_400);
    cluster.run_for(SECOND);
    cluster
        .call("ic", Request::Archive(echelon_api::Archiving { to: "2027-08-15".to_owned(), from: None, start: None }))
        .unwrap();
    cluster.run_for(10 * MINUTE);
    cluster.kill("ic");
    let mut image = cluster.disk("ic");
    image.retain(|key, _| !key.starts_with(b"E") && !key.starts_with(b"es"));
    let mut post = Guest::start(&cluster, "ic", cluster.id("ic"), mended(&cluster, "ic", image), 0).unwrap();
    let order = post.evacuate("ic");
    post.run_for(&mut cluster, 10 * SECOND);
    let record = post.call(Request::Record(Default::default())).map(echelon_api::body_of!(Record)).unwrap();
    assert!(record.lines.iter().any(|line| line.id.as_ref() == Some(&order)));
}

/// How many rows of a post's disk change one of these reads, if that row alone is missing. A large store serves while it is checked,
/// so for a while nothing has mended it.
fn rows_that_mislead(reads: &[Request], right: &[usize]) -> usize {
    let lived_in = || {
        let mut cluster = Cluster::ready("1x1x2x1", 1);
        let [_, ended] = ["ic", DEVICE].map(|target| cluster.at("ic").evacuate(target));
        cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
        cluster.at(DEVICE).emit_critical("Spot fire");
        cluster.run_for(10 * SECOND);
        cluster.call("ic", cancel(&ended)).unwrap();
        revoke(&mut cluster, "d1-s1-c2-u1");
        cluster.run_for(MINUTE);
        cluster.kill("ic");
        cluster
    };
    let answers = |lost: &[u8]| {
        let mut cluster = lived_in();
        let mut image = cluster.disk("ic");
        image.remove(lost);
        let Ok(mut post) = Guest::start(&cluster, "ic", cluster.id("ic"), image, 0) else { return Vec::new() };
        post.set_store_unchecked(!lost.is_empty());
        post.run_for(&mut cluster, MINUTE);
        Vec::from_iter(reads.iter().map(|read| match post.call(read.clone()).ok()? {
            Reply::Maydays(list) => Some(list.maydays.len()),
            Reply::Commands(list) => Some(list.commands.len()),
            Reply::Summary(summary) => Some(summary.devices as usize),
            Reply::Record(record)
                if record.lines.iter().any(|line| line.kind.as_deref() == Some("store_unchecked")) =>
            {
                None
            }
            Reply::Record(record) => {
                Some(record.lines.iter().filter(|line| line.what == echelon_api::Recorded::Order).count())
            }
            _ => unreachable!(),
        }))
    };
    assert_eq!(answers(b""), Vec::from_iter(right.iter().copied().map(Some)));
    let misleads =
        |key: &Vec<u8>| answers(key).iter().zip(right).any(|(got, &right)| got.is_some_and(|it| it != right));
    lived_in().disk("ic").into_keys().filter(misleads).count()
}

/// Bug 2375.
#[test]
fn no_single_row_that_is_missing_unnoticed_gives_a_wrong_picture() {
    let reads = [
        Request::Maydays(Default::default()),
        Request::Commands(Default::default()),
        Request::Summary(Default::default()),
    ];
    assert_eq!(rows_that_mislead(&reads, &[1, 1, 1]), 0);
}

#[test]
fn no_single_row_that_is_missing_unnoticed_takes_an_order_from_the_record_with_no_gap() {
    assert_eq!(rows_that_mislead(&[Request::Record(Default::default())], &[2]), 0);
}
