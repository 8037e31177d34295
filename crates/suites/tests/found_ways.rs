//! A unit or a radio that has lost every way up finds any relay in range, and every promise holds over that way.

use echelon_api::{Answer, CommandsQuery, NewUnit, Reply, Request, Stale};
use echelon_sim::{Cluster, MILLISECOND, Micros, SECOND};
use echelon_suites::*;

const REPEATER: &str = "r1";
/// Long enough that everyone behind the ridge is searching.
const LOST_FOR: Micros = 40 * SECOND;

/// `DRAW` in the environment draws other losses.
fn settled(shape: &str, seed: u64) -> Cluster {
    let draw: u64 = std::env::var("DRAW").map_or(0, |draw| draw.parse().unwrap());
    let mut cluster = Cluster::ready_as(&format!("shape = '{shape}'\nrepeaters = 1"), seed + 100 * draw);
    cluster.run_for(20 * SECOND);
    cluster
}

fn behind_a_ridge(shape: &str, node: &str, seed: u64) -> Cluster {
    let mut cluster = settled(shape, seed);
    cluster.cut(node);
    cluster.run_for(LOST_FOR);
    cluster
}

fn reaches_ic(cluster: &mut Cluster, node: &str) -> bool {
    cluster.at(node).status().chain.iter().any(|above| above.unit == "ic" && above.in_reach)
}

fn has_link(cluster: &mut Cluster, node: &str, peer: &str) -> bool {
    cluster.at(node).status().links.iter().any(|link| link.peer == peer)
}

fn is_whole(cluster: &mut Cluster, issuer: &str, id: &str) -> bool {
    let roll = cluster.at(issuer).roll_call(id);
    roll.pending.is_empty() && roll.partial.is_none() && !roll.stale
}

#[test]
#[ignore = "slow"]
fn whoever_is_cut_off_is_served_through_any_relay_in_range() {
    let ways = [
        (STRIKE, STRIKE, &[REPEATER, "ic", "d1-s3-c2", "d3", "d3-s2", "d3-s1-c1"][..]),
        (STRIKE, CREW, &[REPEATER, "d1", "d3-s1-c1"]),
        (CREW, CREW, &[REPEATER, "d1", "ic", "d2-s1-c1"]),
        ("d1", "d1-s2-c1", &[REPEATER, "d3-s2-c2"]),
        (DEVICE, DEVICE, &[REPEATER, STRIKE, "d1", "ic", "d2-s2"]),
        (STRIKE, DEVICE, &[REPEATER, "d1"]),
    ];
    let ways = ways.into_iter().flat_map(|(cut, from, all)| all.iter().map(move |&to| (cut, from, to)));
    for (seed, (cut, from, to)) in (1..).zip(ways) {
        println!("{cut} is cut off, and {from} hears {to}");
        let mut cluster = behind_a_ridge("3x3x2x2", cut, seed);
        let (order, mayday) = (cluster.at("d1").evacuate(DEVICE), cluster.at(DEVICE).emit(critical("mayday", "help")));
        cluster.bridge(from, to);
        cluster.expect_delivery(DEVICE, &order);
        cluster.expect("d1 has the receipt", |cluster| cluster.at("d1").roll_call(&order).applied == 1);
        cluster.expect("ic has the mayday", |cluster| list(cluster, "ic").maydays.iter().any(|it| it.id == mayday));
        cluster.expect_service(DEVICE);
        cluster.expect("it is present", |cluster| cluster.at("ic").member(DEVICE).present);
        assert_eq!(units_at(&mut cluster, "ic").units.iter().filter(|it| it.tier == "crew").count(), 18);
    }
}

#[test]
fn a_pass_of_25_s_confirms_a_team_of_50_and_brings_back_its_maydays_and_answers() {
    let mut cluster = behind_a_ridge("1x3x5x10", STRIKE, 1);
    let team = Vec::from_iter(cluster.names().into_iter().filter(|it| it.starts_with(STRIKE) && it.contains("-u")));
    for round in 0..20 {
        cluster.at("ic").issue(notice(if round % 2 == 0 { "d1-s2" } else { CREW }));
    }
    let order = cluster.at("ic").evacuate(STRIKE);
    team.iter().step_by(5).for_each(|device| _ = cluster.at(device).emit(critical("mayday", "trapped")));
    cluster.run_for(10 * SECOND);
    let pass = cluster.bridge(STRIKE, REPEATER);
    cluster.run_for(15 * SECOND);
    team.iter().for_each(|device| _ = cluster.call(device, answer(&order, Answer::Accepted)).unwrap());
    cluster.run_for(10 * SECOND);
    cluster.mend(pass);
    cluster.run_for(30 * SECOND);
    let roll = cluster.at("ic").roll_call(&order);
    assert_eq!((roll.applied, roll.accepted, list(&mut cluster, "ic").maydays.len()), (50, 50, 10));
}

/// The comparison of the rest takes longer than this.
#[test]
fn an_evacuation_crosses_a_short_pass_ahead_of_a_backlog_for_others() {
    for seed in 1..=3 {
        let mut cluster = behind_a_ridge("1x3x2x2", STRIKE, seed);
        for round in 0..100 {
            cluster.at(STRIKE).issue(echelon_api::NewCommand { text: long_text(round, 200), ..notice(CREW) });
            cluster.at("ic").issue(notice("d1-s2"));
        }
        let order = cluster.at("ic").evacuate(STRIKE);
        cluster.run_for(30 * SECOND);
        cluster.bridge(STRIKE, REPEATER);
        let is_confirmed = cluster.run_until(6 * SECOND, |cluster| cluster.at("ic").roll_call(&order).applied == 4);
        assert!(is_confirmed, "seed {seed}");
    }
}

#[test]
fn a_later_pass_brings_a_cancellation_and_revives_no_order_that_the_repeater_has_kept() {
    let mut cluster = settled("1x3x2x2", 1);
    cluster.cut(STRIKE);
    cluster.cut("d1-s1-c2");
    cluster.run_for(LOST_FOR);
    let order = cluster.at("ic").evacuate(STRIKE);
    let pass = cluster.bridge(STRIKE, REPEATER);
    cluster.expect("one crew has confirmed", |cluster| cluster.at("ic").roll_call(&order).applied == 2);
    cluster.mend(pass);
    cluster.run_for(LOST_FOR);
    assert!(cluster.at("ic").roll_call(&order).partial.is_some());
    cluster.call("ic", cancel(&order)).unwrap();
    cluster.run_for(5 * SECOND);

    cluster.bridge("d1-s1-c2", REPEATER);
    cluster.bridge(STRIKE, REPEATER);
    cluster.expect("all have confirmed the cancellation", |cluster| is_whole(cluster, "ic", &order));
    assert!(cluster.at(DEVICE).standing().is_empty());
    let entries = cluster.at("d1-s1-c2-u1").entries_for(&order);
    assert!(entries.iter().all(|&entry| entry == echelon_api::EntryType::Cancelled), "{entries:?}");
}

#[test]
fn a_roll_call_over_a_found_way_is_not_whole_without_one_who_has_joined_behind_the_ridge() {
    const NEWCOMER: &str = "d1-s2-c1-u1";
    for (seed, to) in (1..).zip([REPEATER, "d2-s2-c1"]) {
        let mut cluster = behind_a_ridge("2x3x2x2", STRIKE, seed);
        cluster.walk(NEWCOMER, CREW);
        cluster.at(NEWCOMER).call(place(CREW)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(NEWCOMER);
        let order = cluster.at("ic").evacuate(STRIKE);
        cluster.bridge(STRIKE, to);
        cluster.expect("it is no longer partial", |cluster| cluster.at("ic").roll_call(&order).partial.is_none());
        assert!(cluster.at("ic").roll_call(&order).pending.contains(&NEWCOMER.to_owned()), "through {to}");
    }
}

#[test]
fn a_found_way_is_left_once_the_parent_or_the_standby_is_back() {
    for (seed, back) in (1..).zip(["d1", "d2"]) {
        let mut cluster = behind_a_ridge("2x3x2x2", STRIKE, seed);
        cluster.bridge(STRIKE, REPEATER);
        cluster.expect("it is found", |cluster| reaches_ic(cluster, STRIKE));
        cluster.bridge(STRIKE, back);
        assert!(has_link(&mut cluster, STRIKE, REPEATER));
        cluster.expect("its link is dropped", |cluster| !has_link(cluster, STRIKE, REPEATER));
        cluster.expect_service(DEVICE);
    }
    let mut cluster = behind_a_ridge("2x3x2x2", DEVICE, 3);
    cluster.bridge(DEVICE, REPEATER);
    cluster.expect("it is found", |cluster| reaches_ic(cluster, DEVICE));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.at(DEVICE).status().stranger, None);
    cluster.bridge(DEVICE, CREW);
    cluster.expect("its link is dropped", |cluster| !has_link(cluster, DEVICE, REPEATER));
}

#[test]
fn bridges_that_come_and_go_make_no_lasting_loop_and_count_no_one_twice() {
    let mut cluster = settled("2x2x2x2", 1);
    cluster.cut(STRIKE);
    cluster.cut("d1-s2");
    cluster.run_for(LOST_FOR);
    let ends = [(STRIKE, REPEATER), (CREW, "d1-s2-c2"), ("d1-s2", "d2-s1-c1"), ("d1-s1-c2", "d1-s2"), (CREW, "d1")];
    let (order, mut bridges) = (cluster.at("ic").evacuate("d1"), [None; 5]);
    for second in 0..240 {
        for (place, (bridge, (from, to))) in bridges.iter_mut().zip(ends).enumerate() {
            if second % [3, 5, 7, 11, 13][place] == 0 {
                match bridge.take() {
                    Some(fault) => cluster.mend(fault),
                    None => *bridge = Some(cluster.bridge(from, to)),
                }
            }
        }
        cluster.run_for(SECOND);
        for (reader, unit, devices) in [("ic", "ic", 16), ("ic", "d1", 8), ("d1", "d1", 8), ("d2", "d2", 8)] {
            let summary = cluster.at(reader).summary(unit);
            assert!(summary.devices == devices && summary.present <= devices, "{reader} at {second} s: {summary:?}");
        }
    }
    assert_eq!(cluster.at("ic").roll_call(&order).applied, 8);
    bridges.into_iter().flatten().for_each(|fault| cluster.mend(fault));
    cluster.bridge(CREW, "d1-s2-c2");
    cluster.run_for(70 * SECOND);
    // The two teams now hear only each other, and a loop would go on claiming a way to `ic`.
    assert!([STRIKE, CREW, "d1-s2", "d1-s2-c2"].into_iter().all(|unit| !reaches_ic(&mut cluster, unit)));
    assert!(has_link(&mut cluster, "d1-s2-c2", CREW));
    assert_eq!(cluster.at("ic").summary("d1").present, 0);
}

#[test]
fn a_repeater_that_has_landed_makes_nothing_stale_or_partial() {
    let mut cluster = settled("2x2x2x2", 1);
    cluster.kill(REPEATER);
    ["ic", "d1", STRIKE].into_iter().for_each(|node| cluster.restart(node, echelon_scenario::StartDisk::Empty));
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect("the roll call is whole", |cluster| is_whole(cluster, "ic", &order));
    expect_open(&mut cluster, &["ic", "d1", DEVICE], &[]);
    assert!(list(&mut cluster, "ic").partial.is_none());
}

#[test]
fn maydays_that_are_still_crossing_a_repeater_keep_the_list_partial_under_their_teams_name() {
    let mut cluster = behind_a_ridge("1x2x2x2", STRIKE, 1);
    (0..8).for_each(|seed| _ = cluster.at(DEVICE).emit(critical("mayday", &garble(900, seed))));
    cluster.run_for(30 * SECOND);
    cluster.bridge(STRIKE, REPEATER);
    cluster.expect("all have come", |cluster| {
        let list = list(cluster, "ic");
        let named = list.partial.iter().flat_map(|partial| partial.behind.iter().chain(&partial.out_of_reach));
        assert!(named.clone().all(|name| name != REPEATER) && (list.maydays.len() == 8 || named.count() > 0));
        list.partial.is_none()
    });
}

#[test]
fn a_repeater_that_is_added_after_the_cut_is_found_too() {
    for (seed, heard) in (1..).zip([STRIKE, CREW, DEVICE]) {
        let mut cluster = behind_a_ridge("2x2x2x2", STRIKE, seed);
        let unit = NewUnit { unit: "Air Attack".into(), repeater: true, ..NewUnit::default() };
        let key = key_from(&mut cluster, "ic", Request::AddUnit { unit, key: None });
        cluster.start_new(REPEATER, &key);
        if heard == DEVICE {
            // A radio has no address, and learns of it from its crew.
            let pass = cluster.bridge(CREW, REPEATER);
            cluster.expect("its crew has been found", |cluster| reaches_ic(cluster, DEVICE));
            cluster.run_for(20 * SECOND);
            cluster.mend(pass);
        }
        cluster.bridge(heard, REPEATER);
        cluster.expect_service(DEVICE);
    }
}

#[test]
fn no_one_hails_while_all_is_well_and_a_search_keeps_to_its_share_of_the_air() {
    let mut cluster = settled("1x20x5x1", 1);
    let bytes_to_strangers = |cluster: &mut Cluster, node: &str| {
        let peers = cluster.at(node).status().links.into_iter().map(|link| link.peer);
        let (node, peers) = (cluster.id(node), Vec::from_iter(peers.map(|peer| cluster.id(&peer))));
        let sent = cluster.capture(|cluster| cluster.run_for(10 * SECOND));
        let hails = sent.iter().filter(|it| it.from == node && !peers.contains(&it.to));
        hails.map(|it| it.bytes.len() + echelon_radio::HEADER_BYTES).sum::<usize>() / 10
    };
    assert_eq!([STRIKE, CREW, DEVICE, REPEATER].map(|node| bytes_to_strangers(&mut cluster, node)), [0; 4]);
    cluster.cut(STRIKE);
    cluster.run_for(LOST_FOR);
    let rates = [STRIKE, CREW, DEVICE].map(|node| bytes_to_strangers(&mut cluster, node));
    println!("B/s: {rates:?}");
    assert!(rates.into_iter().zip([2_100, 600, 900]).all(|(rate, most)| (1..=most).contains(&rate)), "{rates:?}");
}

#[test]
fn a_revoked_radio_gets_no_order_and_raises_no_mayday_by_a_found_way() {
    for (seed, to) in (1..).zip([REPEATER, "ic", "d2-s1"]) {
        let mut cluster = behind_a_ridge("2x2x2x2", DEVICE, seed);
        revoke(&mut cluster, DEVICE);
        cluster.run_for(20 * SECOND);
        let order = cluster.at("ic").evacuate("ic");
        cluster.at(DEVICE).emit(critical("mayday", "false"));
        cluster.bridge(DEVICE, to);
        cluster.expect("it is told", |cluster| cluster.at(DEVICE).status().revoked);
        cluster.run_for(20 * SECOND);
        assert_eq!((cluster.at(DEVICE).entries_for(&order), list(&mut cluster, "ic").maydays.len()), (vec![], 0));
    }
}

#[test]
fn a_stolen_relay_gets_no_way_up_from_any_relay() {
    for (seed, to) in (1..).zip([REPEATER, "ic", "d2-s1-c1"]) {
        let mut cluster = behind_a_ridge("2x2x2x2", STRIKE, seed);
        let unit = NewUnit { unit: STRIKE.into(), replace: true, stolen: true, ..NewUnit::default() };
        cluster.call("ic", Request::AddUnit { unit, key: None }).unwrap();
        cluster.run_for(20 * SECOND);
        let (order, refused) = (cluster.at("ic").evacuate("ic"), cluster.at(to).counter("handshakes_refused"));
        cluster.bridge(STRIKE, to);
        for _ in 0..300 {
            cluster.run_for(100 * MILLISECOND);
            assert!(!reaches_ic(&mut cluster, STRIKE));
        }
        assert!(cluster.at(to).counter("handshakes_refused") > refused);
        assert!(cluster.at(DEVICE).entries_for(&order).is_empty());
    }
}

/// A radio of the revoked one's crew, which must get the order.
const HONEST: &str = "d1-s1-c1-u2";

/// The order is given once orders have stopped naming the radio.
fn revoke_and_order_later(cluster: &mut Cluster) -> String {
    [DEVICE, HONEST].into_iter().for_each(|radio| _ = cluster.cut(radio));
    revoke(cluster, DEVICE);
    cluster.run_for(75 * SECOND);
    cluster.at("ic").evacuate("ic")
}

fn bring_guests(cluster: &mut Cluster, host: &str) {
    [DEVICE, HONEST].into_iter().for_each(|radio| _ = cluster.bridge(radio, host));
}

fn has_revoked_guest_got(cluster: &mut Cluster, order: &str) -> bool {
    cluster.expect_delivery(HONEST, order);
    cluster.expect("it is told", |cluster| cluster.at(DEVICE).status().revoked);
    !cluster.at(DEVICE).entries_for(order).is_empty()
}

/// Whether the radio gets the order, if it is a guest when the host's way returns.
fn leaks_on_return(host: &str, is_emptied: bool, seed: u64) -> bool {
    let mut cluster = settled("2x2x2x2", seed);
    let away = cluster.cut(host);
    let order = revoke_and_order_later(&mut cluster);
    bring_guests(&mut cluster, host);
    cluster.expect("it serves both", |cluster| has_link(cluster, host, DEVICE) && has_link(cluster, host, HONEST));
    cluster.run_for(20 * SECOND);
    if is_emptied {
        cluster.restart(host, echelon_scenario::StartDisk::Empty);
    }
    cluster.mend(away);
    has_revoked_guest_got(&mut cluster, &order)
}

#[test]
fn a_repeater_that_missed_a_revocation_gives_that_guest_no_later_order_when_it_returns() {
    assert_eq!((1..=5).find(|&seed| leaks_on_return(REPEATER, false, seed)), None);
}

#[test]
fn nor_does_a_repeater_that_has_been_emptied_beside_that_guest() {
    assert_eq!((1..=5).find(|&seed| leaks_on_return(REPEATER, true, seed)), None);
}

/// Its uplink lasts only until it has the order, and it meets the radio after that.
fn leaks_after_a_short_pass(host: &str, restarts: bool, seed: u64) -> bool {
    let mut cluster = settled("2x2x2x2", seed);
    let away = cluster.cut(host);
    let order = revoke_and_order_later(&mut cluster);
    cluster.mend(away);
    cluster.expect("it has the order", |cluster| {
        let query = CommandsQuery { stale: Some(Stale::Ok), ..CommandsQuery::default() };
        let reply = cluster.call(host, Request::Commands(query));
        matches!(reply, Ok(Reply::Commands(list)) if list.commands.iter().any(|it| it.id == order))
    });
    let away = cluster.cut(host);
    cluster.run_for(90 * SECOND);
    if restarts {
        cluster.restart(host, echelon_scenario::StartDisk::Kept);
    }
    bring_guests(&mut cluster, host);
    cluster.expect_delivery(HONEST, &order);
    cluster.run_for(30 * SECOND);
    cluster.mend(away);
    has_revoked_guest_got(&mut cluster, &order)
}

#[test]
fn nor_does_a_repeater_that_meets_it_after_a_short_pass() {
    assert_eq!((1..=5).find(|&seed| leaks_after_a_short_pass(REPEATER, false, seed)), None);
}

#[test]
fn nor_does_a_team_that_meets_it_after_a_short_pass() {
    assert!(!(1..=8).any(|seed| leaks_after_a_short_pass("d2-s1", false, seed)), "bug 3926");
}

#[test]
fn nor_does_a_team_that_serves_it_when_it_returns() {
    assert!(!(1..=8).any(|seed| leaks_on_return("d2-s1", false, seed)), "bug 3926");
}

#[test]
fn nor_does_a_division_or_a_crew_or_a_relay_that_was_emptied() {
    for (seed, host) in (1..=2).flat_map(|seed| ["d2", "d2-s1-c1"].map(|host| (seed, host))) {
        assert!(!leaks_on_return(host, seed == 2, seed), "{host} returns");
        assert!(!leaks_after_a_short_pass(host, false, seed), "{host} has a short pass");
    }
}

#[test]
fn nor_does_a_relay_that_has_restarted_since_its_short_pass() {
    assert_eq!((1..=3).find(|&seed| leaks_after_a_short_pass("d2-s1", true, seed)), None);
}

/// An invitation is not sealed, so noise can make one.
#[test]
fn a_stray_invitation_stops_no_node() {
    let mut cluster = settled("1x1x1x1", 1);
    let nodes = ["ic", "d1", "d1-s1", CREW, DEVICE, REPEATER].map(|name| cluster.id(name));
    for (from, to) in nodes.into_iter().flat_map(|from| nodes.map(|to| (from, to))) {
        cluster.inject(from, to, [&[0xc6], &from.0.to_be_bytes()[..]].concat());
    }
    cluster.run_for(SECOND);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
}
