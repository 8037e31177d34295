//! Critical events through floods, failing disks and many starts.

use std::collections::BTreeSet;

use echelon_api::*;
use echelon_incident::Settings;
use echelon_node::wire::Item;
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};
use echelon_suites::*;

/// Follows a node's events as a client would.
struct Feed {
    node: &'static str,
    class: EventClass,
    after: Option<String>,
    events: Vec<Event>,
    /// The size of the longest page so far.
    page_bytes: usize,
}

impl Feed {
    fn of(node: &'static str, class: EventClass) -> Self {
        Self { node, class, after: None, events: Vec::new(), page_bytes: 0 }
    }

    fn read(&mut self, cluster: &mut Cluster) -> &[Event] {
        loop {
            let page = cluster.at(self.node).page(self.class, self.after.take());
            self.page_bytes = self.page_bytes.max(serde_json::to_vec(&page).unwrap().len());
            self.events.extend(page.events);
            self.after = Some(page.next);
            if !page.more {
                return &self.events;
            }
        }
    }

    fn count_from(&mut self, cluster: &mut Cluster, origin: &str) -> usize {
        self.read(cluster).iter().filter(|event| event.origin == origin).count()
    }

    /// How long it takes until the node shows the event, while `meanwhile` happens twice a second.
    fn wait_for(&mut self, cluster: &mut Cluster, id: &str, mut meanwhile: impl FnMut(&mut Cluster)) -> Micros {
        let since = cluster.now();
        while !self.read(cluster).iter().any(|event| event.id == id) && cluster.now() < since + MINUTE {
            meanwhile(cluster);
            cluster.run_for(SECOND / 2);
        }
        cluster.now() - since
    }
}

fn burst(cluster: &mut Cluster, device: &str, kind: &str, count: u64, text_bytes: usize) {
    (0..count).for_each(|seed| _ = cluster.at(device).emit(critical(kind, &garble(text_bytes, seed))));
}

#[test]
fn one_device_s_flood_holds_up_no_other_s_mayday_or_critical_event() {
    for (flood, kind) in [("sensor", "mayday"), ("sensor", "spot_fire"), ("mayday", "mayday")] {
        let (mut cluster, mut feed) = (Cluster::ready("1x1x1x2", 1), Feed::of("ic", EventClass::Critical));
        // Its uplink is slower than the device's own, so that the backlog builds up where the two share the air.
        let slow = echelon_radio::LinkOverride { kbps: Some(12.0), ..Default::default() };
        cluster.change_uplink(CREW, slow);
        let flooding = |cluster: &mut Cluster| burst(cluster, DEVICE, flood, 2, 1_000);
        for _ in 0..120 {
            flooding(&mut cluster);
            cluster.run_for(SECOND / 2);
        }
        for _ in 0..5 {
            let id = cluster.at(MATE).emit(critical(kind, "help"));
            let wait = feed.wait_for(&mut cluster, &id, flooding);
            assert!(wait < 10 * SECOND, "a {kind} waited {wait} µs behind a flood of {flood}");
        }
    }
}

#[test]
fn a_mayday_passes_its_own_device_s_backlog_after_an_outage() {
    let (mut cluster, mut feed) = (Cluster::ready("1x1x1x1", 2), Feed::of("ic", EventClass::Critical));
    cluster.cut(DEVICE);
    burst(&mut cluster, DEVICE, "sensor", 150, 1_000);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    burst(&mut cluster, DEVICE, "sensor", 150, 1_000);
    cluster.run_for(30 * SECOND);
    cluster.heal();
    feed.wait_for(&mut cluster, &id, |_| {});
    assert!(feed.events.iter().take(5).any(|event| event.id == id), "it came after {}", feed.events.len());
}

#[test]
fn devices_with_backlogs_get_equal_shares_of_the_air() {
    let (mut cluster, mut feed) = (Cluster::ready("1x1x1x2", 3), Feed::of(STRIKE, EventClass::Critical));
    cluster.cut(CREW);
    burst(&mut cluster, DEVICE, "sensor", 100, 900);
    burst(&mut cluster, MATE, "sensor", 600, 150);
    cluster.run_for(4 * MINUTE);
    cluster.heal();
    cluster.run_for(MINUTE);
    let [long, short] = [DEVICE, MATE].map(|device| feed.count_from(&mut cluster, device));
    assert!(long > 10 && (4 * long..7 * long).contains(&short), "{long} long ones and {short} short");
}

#[test]
fn all_of_a_long_flood_arrives_and_the_link_then_falls_quiet() {
    let (mut cluster, mut feed) = (Cluster::ready("1x1x1x1", 4), Feed::of("ic", EventClass::Critical));
    for seed in 0..9_000 {
        cluster.begin_call(DEVICE, emit(critical("sensor", &garble(200, seed))));
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(20 * MINUTE);
    assert_eq!(feed.read(&mut cluster).len(), 9_000);
    let [before, _] = cluster.air_bytes(CREW);
    cluster.run_for(2 * MINUTE);
    assert!(cluster.air_bytes(CREW)[0] - before < 120 * 400);
}

#[test]
fn a_unit_that_can_write_nothing_shows_maydays_and_critical_events_through_a_flood_and_each_once() {
    let (mut cluster, mut feed) = (Cluster::ready("1x1x1x2", 5), Feed::of(CREW, EventClass::Critical));
    cluster.set_disk_full(CREW, true);
    burst(&mut cluster, DEVICE, "sensor", 2_200, 0);
    cluster.run_for(3 * MINUTE);
    let ids =
        [(DEVICE, "mayday"), (MATE, "spot_fire")].map(|(device, kind)| cluster.at(device).emit(critical(kind, "")));
    for node in [CREW, "ic"] {
        cluster
            .expect("it lists the mayday", |cluster| list(cluster, node).maydays.iter().any(|open| open.id == ids[0]));
    }
    assert!(feed.wait_for(&mut cluster, &ids[1], |_| {}) < MINUTE);

    cluster.set_disk_full(CREW, false);
    cluster.run_for(5 * MINUTE);
    let shown: Vec<&String> = feed.read(&mut cluster).iter().map(|event| &event.id).collect();
    assert_eq!((shown.len(), shown.iter().collect::<BTreeSet<_>>().len()), (2_202, 2_202));
}

#[test]
fn a_reader_of_unsaved_events_misses_none_after_a_restart() {
    let (mut cluster, mut feed) = (Cluster::ready("1x1x1x2", 6), Feed::of(CREW, EventClass::Critical));
    cluster.set_disk_full(CREW, true);
    cluster.restart(CREW, StartDisk::Kept);
    let first = cluster.at(DEVICE).emit_critical("first");
    assert!(feed.wait_for(&mut cluster, &first, |_| {}) < MINUTE);
    cluster.kill(CREW);
    cluster.kill(DEVICE);
    cluster.cut(CREW);
    let second = cluster.at(MATE).emit_critical("second");
    cluster.start(CREW, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    assert!(feed.wait_for(&mut cluster, &second, |_| {}) < MINUTE);
}

#[test]
fn a_failed_read_drops_no_event_from_a_queue() {
    for seed in 0..5 {
        let (mut cluster, mut feed) = (Cluster::ready("1x1x1x1", seed), Feed::of("ic", EventClass::Critical));
        cluster.run_for(10 * SECOND);
        cluster.set_disk_unreadable(DEVICE, 1.0);
        // The first few are in custody, and need no read.
        (0..20).for_each(|_| _ = cluster.at(DEVICE).emit(critical("spot_fire", "")));
        let id = cluster.at(DEVICE).emit(critical("spot_fire", "behind us"));
        let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        assert!(feed.wait_for(&mut cluster, &mayday, |_| {}) < 5 * SECOND, "a mayday needs no read");
        cluster.set_disk_unreadable(DEVICE, 0.0);
        assert!(feed.wait_for(&mut cluster, &id, |_| {}) < 5 * SECOND, "it waited for a comparison");
        assert!(cluster.at(DEVICE).counter("disk_errors") > 0);
    }
}

#[test]
fn the_events_of_a_new_start_wait_whole_for_a_unit_that_can_not_read_the_earlier_ones() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(HOUR / 2);
    cluster.set_disk_unreadable(STRIKE, 1.0);
    cluster.restart(DEVICE, StartDisk::Kept);
    for speed in 1..=10 {
        cluster.at(DEVICE).emit(reading("wind_kph", speed.into()));
        cluster.run_for(SECOND);
    }
    let id = cluster.at(DEVICE).emit(critical("spot_fire", "behind us"));
    cluster.run_for(10 * SECOND);
    cluster.set_disk_unreadable(STRIKE, 0.0);
    cluster.run_for(10 * SECOND);
    assert!(cluster.at("ic").has_critical(&id));
    assert_eq!(Feed::of("ic", EventClass::Telemetry).read(&mut cluster).iter().filter(|event| event.whole).count(), 10);
}

#[test]
fn what_was_shown_as_a_disk_began_to_work_again_is_not_shown_twice() {
    let (mut cluster, mut feed) = (Cluster::ready("1x1x1x8", 1), Feed::of(CREW, EventClass::Critical));
    for step in 0..30_000 {
        if step % 1_000 == 0 {
            cluster.set_disk_full(CREW, step % 2_000 == 0);
        }
        if step % 5 == 0 {
            cluster.begin_call(&format!("{CREW}-u{}", 1 + step / 5 % 8), emit(critical("sensor", "")));
        }
        cluster.run_for(SECOND / 1_000);
        feed.read(&mut cluster);
    }
    assert!(feed.events.len() > 1_000);
    assert_eq!(feed.events.iter().map(|event| &event.id).collect::<BTreeSet<_>>().len(), feed.events.len());
}

#[test]
fn a_held_read_gets_the_event_of_a_radio_whose_name_never_comes() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let query = EventsQuery { class: Some(EventClass::Critical), wait: Some(300.0), ..EventsQuery::default() };
    let held = cluster.begin_call("ic", Request::Events(query));
    let unknown = echelon_incident::NodeId(cluster.incident().founding.node_count());
    let event = Item::Critical { track: track_of(unknown), number: 1, sample: sample_bytes(&cluster, "help") };
    relay.say(&mut cluster, STRIKE, &[event]);
    relay.run_for(&mut cluster, 30 * SECOND);
    assert!(cluster.take_outcome(held).is_some());
}

#[test]
fn a_page_of_events_or_of_the_inbox_has_a_limit_in_bytes_and_the_pages_add_up() {
    let mut cluster = Cluster::ready("1x1x1x1", 7);
    // Each of these takes six bytes in JSON.
    let text = "\u{1}".repeat(1_000);
    for class in [EventClass::Critical, EventClass::Telemetry] {
        (0..100).for_each(|_| _ = cluster.at(DEVICE).emit(event(class, Some(&text))));
        let mut feed = Feed::of(DEVICE, class);
        assert!(feed.read(&mut cluster).iter().map(|event| event.last).eq(1..=100));
        assert!(feed.page_bytes < 140_000, "{class:?}: {} B", feed.page_bytes);
    }

    let notice = NewCommand { kind: CommandKind::Notice, text, ..evacuation(DEVICE) };
    let issued: Vec<String> = (0..50).map(|_| cluster.at(CREW).issue(notice.clone())).collect();
    cluster.run_for(5 * MINUTE);
    let (mut shown, mut after) = (Vec::new(), None);
    while shown.len() < issued.len() {
        let page = cluster.at(DEVICE).inbox_after(after);
        assert!((6_000..140_000).contains(&serde_json::to_vec(&page).unwrap().len()));
        shown.extend(page.entries.into_iter().map(|entry| entry.id));
        after = Some(page.next);
    }
    assert_eq!(shown, issued);
}

#[test]
fn the_ranges_that_stand_in_for_trimmed_history_come_in_pages_too() {
    let mut cluster = ready_with("1x1x1x1", Settings { telemetry_cap_kib: 16, ..Settings::default() });
    cluster.cut(DEVICE);
    for _ in 0..700 {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).emit(NewEvent { text: Some(garble(100, 0)), ..fix(40.0) });
    }
    let mut feed = Feed::of(DEVICE, EventClass::Telemetry);
    assert_eq!(feed.read(&mut cluster).iter().map(|event| &event.log).collect::<BTreeSet<_>>().len(), 700);
    assert!(feed.page_bytes < 140_000, "{} B", feed.page_bytes);
}

#[test]
fn no_number_of_starts_loses_an_event_or_fills_memory() {
    const STARTS: u64 = 1_200;
    let chain = [DEVICE, CREW, STRIKE, "d1", "ic"];
    let check_memory = |cluster: &mut Cluster| {
        for node in chain {
            let held = cluster.at(node).counter("held_tracks");
            assert!(held < 300, "{node} holds {held} tracks");
        }
    };
    for behind_ridge in [DEVICE, CREW] {
        let mut cluster = Cluster::ready("1x1x1x1", 8);
        cluster.cut(behind_ridge);
        let mayday = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.at(DEVICE).emit(fix(40.0));
        for start in 0..STARTS {
            cluster.restart(DEVICE, StartDisk::Kept);
            let class = if start % 10 == 0 { EventClass::Critical } else { EventClass::Telemetry };
            cluster.at(DEVICE).emit(NewEvent { class, ..reading("wind_kph", (start % 100) as f64) });
            cluster.run_for(SECOND);
            check_memory(&mut cluster);
        }
        cluster.heal();
        cluster
            .expect("ic lists the mayday", |cluster| list(cluster, "ic").maydays.iter().any(|open| open.id == mayday));

        for emptied in [None, Some("ic"), Some(DEVICE)] {
            emptied.into_iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
            let node = emptied.unwrap_or("ic");
            cluster.run_until_ready();
            let is_whole = cluster.run_until(3 * MINUTE, |cluster| {
                check_memory(cluster);
                cluster.at(node).summary(CREW).events == STARTS + 2
                    && cluster.at(node).criticals().len() as u64 == STARTS / 10 + 1
                    && cluster.at(node).latitude(DEVICE) == Some(40.0)
            });
            assert!(
                is_whole,
                "{node} after {emptied:?}, with {behind_ridge} cut: {:?}",
                cluster.at(node).summary(CREW)
            );
            assert_eq!(cluster.at(node).summary(CREW).readings["wind_kph"].max, 99.0);
        }
        cluster.run_for(10 * MINUTE);
        let records = chain.map(|node| cluster.at(node).counter("resync_records"));
        cluster.run_for(5 * MINUTE);
        assert_eq!(chain.map(|node| cluster.at(node).counter("resync_records")), records, "they never agree");
    }
}

#[test]
fn starts_that_have_gathered_at_a_relay_cross_long_links_together() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for node in [DEVICE, CREW, STRIKE, "d1"] {
        cluster.change_uplink(
            node,
            echelon_radio::LinkOverride { delay_ms: Some(600.0), loss: Some(0.0), ..Default::default() },
        );
    }
    cluster.cut(CREW);
    for _ in 0..15 {
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.at(DEVICE).emit(fix(40.0));
        cluster.run_for(8 * SECOND);
    }
    cluster.heal();
    let since = cluster.now();
    cluster.expect("ic counts them all", |cluster| cluster.at("ic").summary("ic").events == 15);
    assert!(cluster.now() - since < 7 * SECOND, "{} µs", cluster.now() - since);
}

#[test]
fn what_is_shown_of_many_starts_is_counted_although_the_device_then_loses_its_disk() {
    for seed in 0..10 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.cut(DEVICE);
        for _ in 0..40 {
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.at(DEVICE).emit(fix(40.0));
        }
        cluster.heal();
        cluster.expect("its crew has some", |cluster| {
            !cluster.at(CREW).page(EventClass::Telemetry, None).events.is_empty()
        });
        cluster.restart(DEVICE, StartDisk::Empty);
        cluster.run_for(2 * MINUTE);
        let shown = cluster.at("ic").page(EventClass::Telemetry, None).events;
        let logs: BTreeSet<String> = shown.into_iter().map(|event| event.log).collect();
        assert_eq!(cluster.at("ic").summary("ic").events, logs.len() as u64, "seed {seed}");
    }
}

/// The original and a copy of its folder, in another crew, each report once a second.
#[test]
fn one_folder_running_twice_is_named_by_every_common_ancestor_until_one_stops() {
    let mut cluster = Cluster::ready("1x1x2x1", 9);
    let mut copy = Guest::start(&cluster, DEVICE, ELSEWHERE, Image::new(), 0).unwrap();
    copy.call(place("d1-s1-c2")).unwrap();
    for _ in 0..30 {
        cluster.at(DEVICE).emit(fix(39.0));
        copy.emit(fix(40.0));
        copy.run_for(&mut cluster, SECOND);
    }
    for node in [STRIKE, "d1", "ic"] {
        assert_eq!(cluster.at(node).status().clashes, [DEVICE], "{node}");
    }
    for _ in 0..70 {
        cluster.at(DEVICE).emit(fix(39.0));
        cluster.run_for(10 * SECOND);
    }
    assert!(cluster.at("ic").status().clashes.is_empty());
}

#[test]
fn restarts_and_events_that_come_late_are_no_clash() {
    let mut cluster = Cluster::ready("1x1x2x1", 10);
    let report = |cluster: &mut Cluster, seconds| {
        for _ in 0..seconds {
            cluster.at(DEVICE).emit(fix(39.0));
            cluster.run_for(SECOND);
        }
    };
    for (round, crew) in [CREW, "d1-s1-c2"].into_iter().cycle().take(8).enumerate() {
        // This crew holds the last events of one start back, until the next has reported by way of the other.
        cluster.at(DEVICE).call(place(crew)).unwrap();
        report(&mut cluster, 10);
        let cut = cluster.cut(crew);
        report(&mut cluster, 3);
        cluster.restart(DEVICE, if round % 3 == 2 { StartDisk::Empty } else { StartDisk::Kept });
        cluster.at(DEVICE).call(place(if crew == CREW { "d1-s1-c2" } else { CREW })).unwrap();
        report(&mut cluster, 15);
        cluster.mend(cut);
        report(&mut cluster, 15);
    }
    for node in cluster.names() {
        assert_eq!((cluster.at(&node).status().clashes.len(), cluster.at(&node).counter("identity_clashes")), (0, 0));
    }
}
