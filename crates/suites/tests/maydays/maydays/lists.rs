//! Who lists a mayday, how soon, and with what age and position.

use super::*;

#[test]
fn after_a_restart_the_first_list_is_whole_and_has_the_newest_first() {
    let mut cluster = Cluster::ready("1x1x1x1", 6);
    let [old, cleared] = ["old", "cleared"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    (0..1_500).for_each(|_| _ = cluster.at(DEVICE).emit(critical("spot_fire", "")));
    clear(&mut cluster, DEVICE, &cleared);
    let new = cluster.at(DEVICE).emit(critical("mayday", "new"));
    cluster.restart(DEVICE, StartDisk::Kept);

    let listed: Vec<String> = list(&mut cluster, DEVICE).maydays.into_iter().map(|mayday| mayday.id).collect();
    assert_eq!(listed, [new, old]);
}

#[test]
fn a_held_read_returns_when_one_is_raised_and_when_it_is_cleared() {
    let mut cluster = Cluster::ready("1x1x1x1", 7);
    let mut total_after = |change: &dyn Fn(&mut Cluster)| {
        let after = Some(list(&mut cluster, "ic").next);
        let held = cluster
            .begin_call("ic", Request::Maydays(MaydaysQuery { after, wait: Some(300.0), ..MaydaysQuery::default() }));
        cluster.run_for(10 * SECOND);
        assert!(cluster.take_outcome(held).is_none());
        change(&mut cluster);
        cluster.run_for(20 * SECOND);
        let Some((_, Outcome::Reply(Reply::Maydays(list)))) = cluster.take_outcome(held) else { panic!("still held") };
        list.total
    };
    assert_eq!(total_after(&|cluster| _ = cluster.at(DEVICE).emit(critical("mayday", ""))), 1);
    let clear_at_crew = |cluster: &mut Cluster| {
        let id = list(cluster, CREW).maydays.remove(0).id;
        clear(cluster, CREW, &id);
    };
    assert_eq!(total_after(&clear_at_crew), 0);
}

#[test]
fn the_whole_strike_team_has_a_mayday_with_its_age_and_follows_the_caller() {
    let (neighbour, stranger) = ("d1-s1-c2-u1", "d1-s2-c1-u1");
    let mut cluster = Cluster::ready("1x2x2x2", 4);
    cluster.at(DEVICE).emit(fix(40.0));
    cluster.run_for(30 * SECOND);
    let (id, raised_at) = (cluster.at(DEVICE).emit(critical("mayday", "trapped")), cluster.now());
    expect_open(&mut cluster, &[MATE, neighbour], &[&id]);
    let first = list(&mut cluster, neighbour).maydays.remove(0);
    assert_eq!((first.position, first.last_position.map(|at| at.lat)), (None, Some(40.0)));
    assert!(first.last_position_age_ms >= Some(30_000));

    cluster.at(DEVICE).emit(fix(40.5));
    for disk in [None, Some(StartDisk::Kept), Some(StartDisk::Empty)] {
        disk.into_iter().for_each(|disk| cluster.restart(neighbour, disk));
        cluster.expect("it has the age and the newer position", |cluster| {
            let is_right =
                |mayday: &Mayday| mayday.age_ms.is_some() && mayday.last_position.map(|at| at.lat) == Some(40.5);
            list(cluster, neighbour).maydays.iter().any(is_right)
        });
        let age_ms = (cluster.now() - raised_at) / 1_000;
        assert!((age_ms..age_ms + 10_000).contains(&list(&mut cluster, neighbour).maydays[0].age_ms.unwrap()));
    }
    assert!(cluster.at(neighbour).criticals().is_empty(), "the event is not its own or a descendant's");
    expect_open(&mut cluster, &[stranger], &[]);

    move_to(&mut cluster, "d1-s2-c2");
    expect_open(&mut cluster, &[stranger], &[&id]);
    expect_open(&mut cluster, &[MATE, neighbour], &[]);
    clear(&mut cluster, DEVICE, &id);
    expect_open(&mut cluster, &[stranger], &[]);
}

#[test]
fn an_emptied_unit_has_the_open_maydays_before_it_is_current_and_long_before_its_history() {
    for emptied in [&["ic"][..], &["ic", "d1"], &["ic", "d1", STRIKE], &["ic", "d1", STRIKE, CREW]] {
        let mut cluster = Cluster::ready("1x1x1x2", 5);
        let ids = [0, 1, 2].map(|_| cluster.at(MATE).emit(critical("mayday", &garble(900, 0))));
        (0..400).for_each(|seed| _ = cluster.at(DEVICE).emit(critical("spot_fire", &garble(300, seed))));
        cluster.run_for(5 * MINUTE);
        emptied.iter().for_each(|node| cluster.restart(node, StartDisk::Empty));
        cluster.expect("its list is current", |cluster| !list(cluster, "ic").stale);
        assert_eq!(list(&mut cluster, "ic").total, ids.len() as u64, "{emptied:?}");
        assert!(cluster.at("ic").criticals().len() < 200);
    }
}

#[test]
fn every_holder_ends_with_the_caller_s_last_position_although_no_one_knows_its_age() {
    let holders = [MATE, "d1-s1-c2-u1", CREW, STRIKE, "ic"];
    let mut cluster = Cluster::ready("1x1x2x2", 10);
    let id = cluster.at(DEVICE).emit(NewEvent { position: fix(40.0).position, ..critical("mayday", "trapped") });
    expect_open(&mut cluster, &holders, &[&id]);
    cluster.cut(DEVICE);
    cluster.at(DEVICE).emit(fix(40.5));
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.kill(MATE);
    cluster.heal();
    cluster.run_for(MINUTE);
    cluster.start(MATE, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    for node in holders {
        assert_eq!(list(&mut cluster, node).maydays[0].last_position.map(|at| at.lat), Some(40.5), "{node}");
    }
}

#[test]
fn no_node_shows_the_event_of_an_open_mayday_without_listing_it() {
    for seed in 0..10 {
        let mut cluster = Cluster::ready("1x1x2x8", seed);
        (0..30).for_each(|_| _ = cluster.at(DEVICE).emit(critical("mayday", "trapped")));
        cluster.run_for(MINUTE);
        cluster.restart("ic", StartDisk::Empty);
        move_to(&mut cluster, "d1-s1-c2");
        cluster.restart("d1-s1-c2", StartDisk::Empty);
        for node in ["d1-s1-c2", "ic"].into_iter().cycle().take(600) {
            cluster.run_for(SECOND / 20);
            let (events, list) = (cluster.at(node).criticals().len() as u64, list(&mut cluster, node));
            assert!(list.total >= events || (node != "ic" && list.total == 0 && list.stale), "{node}, seed {seed}");
        }
    }
}

#[test]
fn with_no_link_between_its_crews_a_strike_team_has_a_mayday_from_the_caller_itself() {
    let neighbour = "d1-s1-c2-u1";
    let mut cluster = ready_with("1x1x2x1", echelon_incident::Settings { neighbours: false, ..Default::default() });
    cluster.run_for(MINUTE);
    cluster.kill(STRIKE);
    let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
    expect_open(&mut cluster, &[CREW, neighbour], &[&id]);
    cluster.at(DEVICE).emit(fix(40.0));
    cluster.expect("it follows the caller", |cluster| list(cluster, neighbour).maydays[0].last_position.is_some());
    clear(&mut cluster, CREW, &id);
    expect_open(&mut cluster, &[neighbour], &[]);
}

#[test]
fn a_revoked_or_replaced_radio_keeps_its_mayday_and_its_position() {
    let mut cluster = Cluster::ready("1x1x1x2", 6);
    for device in [DEVICE, MATE] {
        cluster.at(device).emit(fix(40.0));
        cluster.at(device).emit(critical("mayday", "trapped"));
    }
    cluster.run_for(20 * SECOND);
    revoke(&mut cluster, DEVICE);
    enrol(&mut cluster, replacement(MATE));
    cluster.run_for(30 * MINUTE);
    for (node, disk) in ANCESTORS.into_iter().flat_map(|node| [(node, StartDisk::Kept), (node, StartDisk::Empty)]) {
        cluster.restart(node, disk);
        cluster.run_for(MINUTE);
        let shown = list(&mut cluster, node).maydays.into_iter();
        let shown: Vec<_> = shown.map(|mayday| (mayday.revoked, mayday.last_position.map(|at| at.lat))).collect();
        assert_eq!(shown, [(true, Some(40.0)); 2], "{node}");
    }
}

#[test]
fn the_kind_makes_a_mayday_whatever_the_class() {
    let mut cluster = Cluster::ready("1x1x1x1", 7);
    let id = cluster.at(DEVICE).emit(NewEvent { class: EventClass::Telemetry, ..critical("Mayday", "trapped") });
    expect_open(&mut cluster, &ANCESTORS, &[&id]);
    assert!(cluster.at("ic").has_critical(&id));
    for kind in [" mayday\r\n", "MAY DAY!", "mayday_drill", "no mayday"] {
        cluster.at(DEVICE).emit(critical(kind, ""));
    }
    assert_eq!(list(&mut cluster, DEVICE).total, 3);
}

#[test]
fn an_enrolled_radio_s_mayday_that_was_listed_is_listed_straight_after_a_crash() {
    for seed in 0..20 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let keys = enrol(&mut cluster, newcomer("Late", CREW));
        let mut radio = switch_on(&cluster, keys);
        radio.run_for(&mut cluster, 20 * SECOND);
        radio.emit(critical("mayday", "trapped"));
        radio.run_for(&mut cluster, 10 * SECOND);
        cluster.restart("ic", StartDisk::Empty);
        for _ in 0..2_000 {
            if list(&mut cluster, "ic").total == 1 {
                break;
            }
            cluster.run_for(SECOND / 100);
        }
        cluster.restart("ic", StartDisk::Kept);
        assert_eq!(list(&mut cluster, "ic").total, 1, "seed {seed}");
    }
}

#[test]
fn a_mayday_from_the_disk_that_is_listed_by_its_caller_s_code_stays_listed_when_more_comes_from_the_caller() {
    let mut cluster = Cluster::ready("1x1x1x1", 4);
    let unnamed = echelon_incident::NodeId(cluster.incident().founding.spare_ids(cluster.id(CREW)).start);
    let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), text: None, ..Default::default() };
    let event = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
    let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[&event]);
    let mayday = |number| Item::Mayday {
        id: track_of(unnamed).event(number),
        sample: sample.clone(),
        whereabouts: None,
        witness: None,
        background: Default::default(),
        moved: None,
        wants_confirmation: true,
    };
    let mut division = Captured::take(&mut cluster, "d1");
    division.link(&mut cluster, "ic");
    division.say(&mut cluster, "ic", &[mayday(1)]);
    division.run_for(&mut cluster, 5 * SECOND);
    assert_eq!(list(&mut cluster, "ic").total, 0, "it waits for the name");

    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    assert_eq!(list(&mut cluster, "ic").total, 1);
    let mut division = Captured::with(&cluster, division.credentials);
    division.link(&mut cluster, "ic");
    division.say(&mut cluster, "ic", &[mayday(2)]);
    assert_eq!(list(&mut cluster, "ic").total, 2);
}

#[test]
fn a_position_from_a_lost_disk_gives_way_to_a_later_one_even_where_it_arrives_after_that() {
    for seed in 0..5 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let note = echelon_crdt::Note { kind: Some("mayday".to_owned()), text: None, ..Default::default() };
        let event = echelon_crdt::Sample { note: Some(Box::new(note)), ..Default::default() };
        let sample = echelon_node::wire::encode_samples(&cluster.incident().settings.catalogue, 0, &[&event]);
        // It is from a start of a high rank, of which nothing else survives.
        let point = echelon_crdt::Point { lat: 100_000, lon: 100_000 };
        let whereabouts =
            Some(echelon_node::wire::Whereabouts { start: None, version: (50, 1), fix: Some((point, None)) });
        let id = track_of(cluster.id(DEVICE)).event(1);
        let mayday = Item::Mayday {
            id,
            sample,
            whereabouts,
            witness: None,
            background: Default::default(),
            moved: None,
            wants_confirmation: true,
        };
        let mut lost_start = Captured::take(&mut cluster, DEVICE);
        lost_start.link(&mut cluster, CREW);
        cluster.pause("d1");
        (0..5).for_each(|_| lost_start.say(&mut cluster, CREW, std::slice::from_ref(&mayday)));
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.run_for(5 * SECOND);
        cluster.at(DEVICE).emit(fix(40.5));
        cluster.run_for(5 * SECOND);
        cluster.resume("d1");
        cluster.run_for(MINUTE);
        for node in ANCESTORS {
            let shown = list(&mut cluster, node).maydays.remove(0).last_position;
            assert_eq!(shown.map(|at| at.lat), Some(40.5), "{node}, seed {seed}");
        }
    }
}

#[test]
fn a_read_by_id_tells_a_cleared_mayday_from_an_open_one_and_from_one_that_is_lost() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let [cleared, open] = ["found", "trapped"].map(|text| cluster.at(DEVICE).emit(critical("mayday", text)));
    expect_open(&mut cluster, &ANCESTORS, &[&open, &cleared]);
    clear(&mut cluster, "ic", &cleared);
    expect_open(&mut cluster, &[DEVICE, MATE], &[&open]);
    ANCESTORS.iter().for_each(|node| cluster.kill(node));
    let lost = cluster.at(DEVICE).emit(critical("mayday", "unheard"));
    cluster.restart(DEVICE, StartDisk::Empty);
    ANCESTORS.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    let by_id = |id: &str| Request::Maydays(MaydaysQuery { id: Some(id.to_owned()), ..MaydaysQuery::default() });
    for node in [DEVICE, MATE, "ic"] {
        expect_open(&mut cluster, &[node], &[&open]);
        for (id, listed, is_cleared) in [(&cleared, 0, true), (&open, 1, false), (&lost, 0, false)] {
            let Ok(Reply::Maydays(list)) = cluster.call(node, by_id(id)) else { panic!("{node} refuses {id}") };
            assert_eq!((list.maydays.len(), list.is_cleared), (listed, Some(is_cleared)), "{id} on {node}");
        }
    }
    assert_eq!(cluster.at(DEVICE).refusal(by_id("7")), ErrorCode::BadRequest);
}

#[test]
fn a_call_of_a_later_start_is_listed_ahead_of_undated_ones_that_came_after_it() {
    for seed in 1..=6 {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        let ridge = cluster.cut(DEVICE);
        ["one", "two", "three"].into_iter().for_each(|text| _ = cluster.at(DEVICE).emit(critical("mayday", text)));
        cluster.restart(DEVICE, StartDisk::Kept);
        cluster.run_for(5 * SECOND);
        cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.mend(ridge);
        cluster.run_for(60 * SECOND);
        let assert_in_order = |cluster: &mut Cluster, node| {
            let calls = list(cluster, node).maydays;
            let texts = Vec::from_iter(calls.iter().map(|call| &call.text));
            assert_eq!(texts, ["trapped", "three", "two", "one"], "{node}, seed {seed}");
            assert!(calls.iter().all(|call| call.doubts.is_empty()), "{node}, seed {seed}");
        };
        [DEVICE, CREW, "ic", MATE].into_iter().for_each(|node| assert_in_order(&mut cluster, node));
        cluster.cut(MATE);
        cluster.restart(MATE, StartDisk::Kept);
        assert_in_order(&mut cluster, MATE);
    }
}

#[test]
fn calls_of_two_starts_that_nothing_puts_in_order_say_so() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut(DEVICE);
    let mut call_from = |disk, text| {
        cluster.restart(DEVICE, disk);
        let id = cluster.at(DEVICE).emit(critical("mayday", text));
        (id, cluster.snapshot(DEVICE))
    };
    let (first, one_disk) = call_from(StartDisk::Empty, "first");
    let (second, other_disk) = call_from(StartDisk::Empty, "second");
    // Each disk gives its call to the crew, and is gone before it has heard of the other.
    for (disk, total) in [(one_disk, 1), (other_disk, 2)] {
        cluster.restart(DEVICE, disk);
        cluster.heal();
        cluster.expect("the crew has it", |cluster| list(cluster, CREW).total == total);
        cluster.kill(DEVICE);
    }
    cluster.run_for(MINUTE);
    for node in [MATE, "ic"] {
        let calls = list(&mut cluster, node).maydays;
        for (id, other) in [(&first, &second), (&second, &first)] {
            let doubts = &calls.iter().find(|call| call.id == *id).unwrap().doubts;
            assert_eq!(
                Vec::from_iter(doubts.iter().map(|it| (&*it.code, &it.names[..]))),
                [("unordered", &[other.clone()][..])],
                "{node}"
            );
        }
    }
}

/// Bug 3008.
#[test]
fn a_list_names_the_unit_that_it_covers() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let nodes = [DEVICE, CREW, "d1", "ic"];
    assert_eq!(nodes.map(|node| list(&mut cluster, node).unit), [STRIKE, CREW, "d1", "ic"]);
    let orders = |node| cluster.call(node, echelon_api::Request::Commands(Default::default())).unwrap();
    assert_eq!(nodes.map(orders).map(|reply| echelon_api::body_of!(Commands)(reply).unit), [CREW, CREW, "d1", "ic"]);
}
