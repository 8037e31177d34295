//! A reply says how far it sees, and a broken sensor costs only its own value.

use echelon_api::*;
use echelon_crdt::fingerprint;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const OTHER_CREW: &str = "d1-s1-c2";

fn commands(cluster: &mut Cluster, node: &str, unit: Option<&str>) -> Commands {
    let query = CommandsQuery { unit: unit.map(str::to_owned), ..CommandsQuery::default() };
    let Ok(Reply::Commands(list)) = cluster.call(node, Request::Commands(query)) else { panic!("no list") };
    list
}

fn whole_on(unit: &str) -> Option<Partial> {
    Some(Partial { whole_on: Some(unit.to_owned()), ..Partial::default() })
}

#[test]
fn with_every_link_up_no_node_s_own_lists_are_partial() {
    let mut cluster = Cluster::ready("2x2x2x2", 1);
    cluster.run_for(MINUTE);
    for node in cluster.names() {
        assert_eq!(commands(&mut cluster, &node, None).partial, None, "{node}");
        assert_eq!(list(&mut cluster, &node).partial, None, "{node}");
    }
    assert_eq!(commands(&mut cluster, DEVICE, Some(STRIKE)).partial, None);
    assert_eq!(commands(&mut cluster, "d1", Some("ic")).partial, whole_on("ic"));
}

#[test]
fn both_sides_of_a_ridge_say_whom_they_can_t_hear() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    cluster.cut(CREW);
    cluster.run_for(2 * MINUTE);
    let team = MaydaysQuery { unit: Some(STRIKE.to_owned()), ..MaydaysQuery::default() };
    let Ok(Reply::Maydays(of_team)) = cluster.call(CREW, Request::Maydays(team)) else { panic!("no list") };
    assert_eq!(
        of_team.partial,
        Some(Partial { out_of_reach: vec![STRIKE.to_owned()], absent: 2, ..Partial::default() })
    );
    assert_eq!(list(&mut cluster, CREW).partial, None);
    assert_eq!(list(&mut cluster, "ic").partial.unwrap().absent, 2);
    assert_eq!(commands(&mut cluster, CREW, None).partial.unwrap().out_of_reach, [STRIKE, "d1", "ic"]);
    assert_eq!(commands(&mut cluster, "ic", None).partial.unwrap().out_of_reach, [CREW]);
    assert_eq!(commands(&mut cluster, "ic", Some(OTHER_CREW)).partial, None);
}

#[test]
fn no_unit_gives_an_all_clear_once_its_status_shows_a_link_below_it_down() {
    for (above, lost) in [("ic", "d1"), ("d1", STRIKE), (STRIKE, CREW), (CREW, DEVICE)] {
        let mut cluster = Cluster::ready("2x1x2x2", 1);
        cluster.run_for(MINUTE);
        let after = Some(list(&mut cluster, above).next);
        let held = MaydaysQuery { after, wait: Some(300.0), ..MaydaysQuery::default() };
        let held = cluster.begin_call(above, Request::Maydays(held));
        cluster.cut(lost);
        cluster.at(DEVICE).emit(critical("mayday", "trapped"));
        cluster.expect("the link is down", |cluster| {
            cluster.at(above).status().links.iter().any(|link| link.peer == lost && !link.up)
        });
        cluster.run_for(SECOND);
        assert!(cluster.take_outcome(held).is_some(), "{lost}");
        let partial = list(&mut cluster, above).partial.expect(lost);
        assert_eq!(partial.out_of_reach, Vec::from_iter((lost != DEVICE).then_some(lost)));
        assert!(partial.absent > 0, "{lost}");
        cluster.run_for(10 * SECOND);
        assert!(lost == DEVICE || list(&mut cluster, "ic").partial.is_some(), "{lost}");
        cluster.expect("ic knows", |cluster| list(cluster, "ic").partial.is_some());
        assert_eq!(list(&mut cluster, "d2").partial, None, "{lost}");
        cluster.heal();
        cluster.expect("ic sees all", |cluster| list(cluster, "ic").partial.is_none());
        assert_eq!(list(&mut cluster, "ic").total, 1, "{lost}");
    }
}

/// Checks each reply that is neither stale nor partial, and counts them. `orders` are for everyone, and `maydays` are `DEVICE`'s.
fn check_whole_replies(cluster: &mut Cluster, orders: &[String], maydays: u64, story: &str) -> usize {
    let mut count = 0;
    for node in ["ic", "d1", "d2", STRIKE, CREW, OTHER_CREW, DEVICE, MATE, "d1-s1-c2-u1"] {
        let mut reads = vec![Request::Maydays(MaydaysQuery::default()), Request::Commands(CommandsQuery::default())];
        reads.push(Request::Tallies(CommandsQuery::default()));
        reads.extend(orders.iter().map(|id| Request::RollCall { id: id.clone(), query: RollCallQuery::default() }));
        for reply in Vec::from_iter(reads.into_iter().filter_map(|read| cluster.call(node, read).ok())) {
            let is_true = match &reply {
                Reply::Maydays(list @ Maydays { stale: false, partial: None, .. }) => {
                    list.total == if ["d2", OTHER_CREW].contains(&node) { 0 } else { maydays }
                }
                Reply::Commands(Commands { stale: false, partial: None, commands, .. }) => {
                    commands.len() == orders.len()
                }
                Reply::Tallies(Tallies { stale: false, partial: None, total, .. }) => *total == orders.len() as u64,
                Reply::RollCall(RollCall { stale: false, partial: None, targets, .. }) => *targets == 8,
                _ => continue,
            };
            assert!(is_true, "{story}, on {node}: {reply:?}");
            count += 1;
        }
    }
    count
}

#[test]
fn no_reply_passes_for_whole_on_a_node_that_is_cut_off_stale_restored_or_beside_the_issuer() {
    for lost in ["ic", "d1", STRIKE, CREW, MATE] {
        for fault in ["cut off", "restarted", "restored", "emptied"] {
            let (mut cluster, story) = (Cluster::ready("2x1x2x2", 1), format!("{lost} is {fault}"));
            let backup = cluster.snapshot(lost);
            let mut orders = vec![cluster.at("ic").evacuate("ic")];
            cluster.at(DEVICE).emit(critical("mayday", "first"));
            cluster.run_for(MINUTE);
            let sides = if lost == "ic" { vec!["d1", "d2"] } else { vec![lost] };
            sides.into_iter().for_each(|side| _ = cluster.cut(side));
            match fault {
                "restarted" => cluster.restart(lost, StartDisk::Kept),
                "restored" => cluster.restart(lost, backup),
                "emptied" => cluster.restart(lost, StartDisk::Empty),
                _ => {}
            }
            for _ in 0..15 {
                check_whole_replies(&mut cluster, &orders, 1, &story);
                cluster.run_for(5 * SECOND);
            }
            orders.push(cluster.at("ic").evacuate("ic"));
            cluster.at(DEVICE).emit(critical("mayday", "second"));
            cluster.run_for(MINUTE);
            check_whole_replies(&mut cluster, &orders, 2, &story);
            cluster.heal();
            cluster.run_for(2 * MINUTE);
            // Three lists on each of nine nodes, and two roll calls on `ic`.
            assert_eq!(check_whole_replies(&mut cluster, &orders, 2, &story), 29, "{story}");
        }
    }
}

#[test]
fn no_list_passes_for_whole_until_what_an_outage_held_back_has_come() {
    for (seed, lost) in (0..8).zip(["d1", STRIKE, CREW, MATE].into_iter().cycle()) {
        let mut cluster = Cluster::ready("2x1x2x2", seed);
        let long = |n| (0..60).map(|part| format!("{:016x}", fingerprint(&(n, part)))).collect();
        cluster.cut(lost);
        let mut orders = Vec::from_iter((0..20).map(|n| NewCommand { text: long(n), ..notice("ic") }));
        orders.push(evacuation("ic"));
        let orders = Vec::from_iter(orders.into_iter().map(|order| cluster.at("ic").issue(order)));
        (0..4).for_each(|n| _ = cluster.at(DEVICE).emit(critical("mayday", &long(n))));
        cluster.run_for(90 * SECOND);
        // Half of the returns are in a new session.
        if seed >= 4 {
            cluster.restart(if lost == MATE { CREW } else { lost }, StartDisk::Kept);
            cluster.run_for(MINUTE);
        }
        cluster.heal();
        let story = format!("{lost} returns, in seed {seed}");
        let is_over = cluster.run_until(3 * MINUTE, |cluster| check_whole_replies(cluster, &orders, 4, &story) == 48);
        assert!(is_over, "{story}");
    }
}

#[test]
fn a_guest_s_list_is_not_whole_until_its_host_has_fetched_its_orders() {
    for (seed, crew) in (1..).zip(["d1-s2-c1", "d2-s1-c1"]) {
        let mut cluster = Cluster::ready("2x2x1x1", seed);
        for n in 0..30 {
            let text = (0..60).map(|part| format!("{:016x}", fingerprint(&(n, part)))).collect();
            cluster.at("ic").issue(NewCommand { text, ..notice(crew) });
        }
        cluster.run_for(2 * MINUTE);
        cluster.call(DEVICE, place(crew)).unwrap();
        let is_whole = cluster.run_until(3 * MINUTE, |cluster| {
            let list = commands(cluster, DEVICE, None);
            let has_all = list.commands.len() == 30;
            assert!(has_all || list.stale || list.partial.is_some(), "{crew}");
            has_all && list.partial.is_none()
        });
        assert!(is_whole, "{crew}");
    }
}

#[test]
fn lists_are_whole_again_on_a_detour_and_after_a_move() {
    let mut cluster = Cluster::ready("2x2x2x2", 1);
    let is_whole = |cluster: &mut Cluster| {
        cluster
            .names()
            .iter()
            .all(|node| [commands(cluster, node, None).partial, list(cluster, node).partial] == [None, None])
    };
    for unit in [CREW, STRIKE, "d1"] {
        let fault = cluster.cut_uplink(unit, Default::default());
        cluster.run_for(MINUTE);
        cluster.expect(unit, is_whole);
        cluster.mend(fault);
    }
    cluster.walk(DEVICE, "d2-s1-c1");
    cluster.call(DEVICE, place("d2-s1-c1")).unwrap();
    cluster.run_for(MINUTE);
    cluster.expect("the move has settled", is_whole);
}

#[test]
fn a_roll_call_that_counts_only_some_says_where_the_whole_is() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let [everyone, one] = ["ic", DEVICE].map(|target| cluster.at("ic").evacuate(target));
    let crew_s = cluster.at(CREW).evacuate(CREW);
    cluster.run_for(MINUTE);
    for (node, id, partial) in [
        ("ic", &everyone, None),
        (CREW, &everyone, whole_on("ic")),
        (CREW, &one, None),
        (OTHER_CREW, &one, whole_on("ic")),
        (STRIKE, &crew_s, None),
        (OTHER_CREW, &crew_s, whole_on(CREW)),
    ] {
        assert_eq!(cluster.at(node).roll_call(id).partial, partial, "{id} on {node}");
    }
}

#[test]
fn an_order_stays_listed_when_its_device_leaves_the_issuer_s_unit() {
    let mut cluster = Cluster::ready("1x1x2x2", 1);
    let id = cluster.at(CREW).evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &id);
    cluster.walk(DEVICE, OTHER_CREW);
    cluster.call(DEVICE, place(OTHER_CREW)).unwrap();
    cluster.run_for(MINUTE);
    for node in [CREW, STRIKE, "ic"] {
        assert_eq!(cluster.at(node).standing(), [id.as_str()], "{node}");
    }
    assert!(cluster.at(OTHER_CREW).standing().is_empty());
}

#[test]
fn a_wild_value_costs_telemetry_nothing_else() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    for (lat, wild) in [(30.0, 4_294_967_295.0), (31.0, -3.4e38), (32.0, f64::NAN)] {
        let event = NewEvent { position: fix(lat).position, ..reading("wind_kph", wild) };
        let Ok(Reply::Emitted(saved)) = cluster.call(DEVICE, emit(event)) else { panic!("{wild} was refused") };
        assert_eq!((saved.ignored.len(), cluster.at(DEVICE).latitude(DEVICE)), (1, Some(lat)));
    }
    let event = NewEvent { position: fix(f64::NAN).position, ..reading("wind_kph", 80.0) };
    let Ok(Reply::Emitted(saved)) = cluster.call(DEVICE, emit(event)) else { panic!("it was refused") };
    assert_eq!(saved.ignored.len(), 1);
}

#[test]
fn a_cursor_of_a_lost_disk_is_said_to_be_rewound() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at(DEVICE).emit_critical("spot fire");
    cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&id));
    let after = cluster.at("ic").page(EventClass::Critical, None).next;
    for (disk, is_rewound) in [(StartDisk::Kept, false), (StartDisk::Empty, true)] {
        cluster.restart("ic", disk);
        assert_eq!(cluster.at("ic").page(EventClass::Critical, Some(after.clone())).rewound, is_rewound);
    }
}

#[test]
fn a_read_that_may_wait_says_at_once_that_it_is_rewound() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let order = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &order);
    cluster.at(DEVICE).emit_critical("spot fire");
    let Ok(Reply::Inbox(inbox)) = cluster.call(DEVICE, Request::Inbox(CursorQuery::default())) else { panic!() };
    let after = cluster.at(DEVICE).page(EventClass::Critical, None).next;
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    let wait = Some(2.0);
    let read = cluster.call(DEVICE, Request::Inbox(CursorQuery { after: Some(inbox.next), wait }));
    assert!(matches!(read, Ok(Reply::Inbox(Inbox { rewound: true, .. }))), "{read:?}");
    let read = cluster.call(DEVICE, Request::Events(EventsQuery { after: Some(after), wait, ..Default::default() }));
    assert!(matches!(read, Ok(Reply::Events(Events { rewound: true, .. }))), "{read:?}");
}

#[test]
fn a_device_that_has_heard_no_one_gives_a_stale_summary_if_asked_to() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    let read = Request::Summary(UnitQuery { unit: None, stale: Some(Stale::Ok) });
    let Ok(Reply::Summary(summary)) = cluster.call(DEVICE, read) else { panic!("it was refused") };
    assert_eq!((summary.stale, summary.devices, summary.age_ms), (true, 2, None));
}

#[test]
fn a_device_still_says_who_cleared_its_mayday_after_a_restart() {
    let (mut cluster, mut ids) = (Cluster::ready("1x1x1x1", 1), Vec::new());
    let cleared = |cluster: &mut Cluster| Vec::from_iter(list(cluster, DEVICE).cleared.into_iter().map(|it| it.id));
    for disk in [StartDisk::Kept, StartDisk::Kept, StartDisk::Kept, StartDisk::Empty] {
        for _ in 0..3 {
            let id = cluster.at(DEVICE).emit(critical("mayday", "trapped"));
            cluster.expect("ic has it", |cluster| list(cluster, "ic").total == 1);
            clear(&mut cluster, "ic", &id);
            ids.insert(0, id);
            ids.truncate(8);
            cluster.expect("the device is told", |cluster| cleared(cluster) == ids);
        }
        assert!(list(&mut cluster, DEVICE).cleared[0].learned_ms.is_some());
        cluster.run_for(MINUTE);
        cluster.restart(DEVICE, disk);
        cluster.run_for(MINUTE);
        assert_eq!(cleared(&mut cluster), ids);
        assert!(list(&mut cluster, DEVICE).cleared.iter().all(|it| it.by == "ic" && it.learned_ms.is_none()));
        // Clients of earlier releases take only a number there.
        let sent = serde_json::to_value(list(&mut cluster, DEVICE)).unwrap();
        assert_eq!(sent["cleared"][0]["learned_ms"], 9_007_199_254_740_991_u64);
        assert_eq!(serde_json::from_value::<Maydays>(sent).unwrap().cleared[0].learned_ms, None);
    }
}

#[test]
fn no_list_passes_for_whole_while_one_returning_device_s_maydays_cross() {
    for (count, restarts) in [(1, false), (30, false), (1, true), (30, true)] {
        for seed in 1..=10 {
            let mut cluster = Cluster::ready("1x1x2x1", seed);
            cluster.cut(DEVICE);
            for n in 0..count {
                let text: String = (0..60).map(|part| format!("{:016x}", fingerprint(&(n, part)))).collect();
                cluster.at(DEVICE).emit(critical("mayday", &text));
            }
            if restarts {
                cluster.restart(DEVICE, StartDisk::Kept);
            }
            cluster.run_for(90 * SECOND);
            cluster.heal();
            let mut doubting = vec!["ic", STRIKE, CREW, "d1-s1-c2-u1"];
            let end = cluster.now() + MINUTE;
            while !doubting.is_empty() {
                assert!(cluster.now() < end, "{doubting:?} still doubt");
                cluster.run_for(SECOND / 10);
                doubting.retain(|node| {
                    let list = list(&mut cluster, node);
                    assert!(
                        list.partial.is_some() || list.total == count,
                        "{node} has {} of {count}, seed {seed}",
                        list.total
                    );
                    list.partial.is_some()
                });
            }
        }
    }
}
