//! The reads that the console draws from agree with the plain ones.

use echelon_api::*;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

fn tallies(cluster: &mut Cluster, node: &str) -> Vec<Tally> {
    let query = CommandsQuery { state: Some(StateFilter::All), ..CommandsQuery::default() };
    let Ok(Reply::Tallies(list)) = cluster.call(node, Request::Tallies(query)) else { panic!("no tallies") };
    list.tallies
}

#[test]
fn whereabouts_and_summaries_follow_a_move_and_a_cut() {
    let mut cluster = Cluster::ready("2x2x2x2", 1);
    cluster.at(DEVICE).emit(fix(34.5));
    cluster.walk(DEVICE, "d1-s2-c1");
    cluster.call(DEVICE, place("d1-s2-c1")).unwrap();
    cluster.run_for(MINUTE);
    cluster.cut("d1-s2");
    cluster.run_for(MINUTE);

    let Ok(Reply::Whereabouts(all)) = cluster.call("ic", Request::Whereabouts(unit("d1"))) else { panic!() };
    let parent_of = |unit: &UnitRow| unit.parent.map(|place| &*all.units[place as usize].name);
    assert_eq!(all.units.iter().map(parent_of).collect::<Vec<_>>()[..4], [None, Some("d1"), Some("d1"), Some(STRIKE)]);
    let (devices, members) = (&all.devices, cluster.at("ic").roster("d1").members);
    assert_eq!(devices.name.len(), members.len());
    for (place, name) in devices.name.iter().enumerate() {
        let member = members.iter().find(|member| member.device == *name).unwrap();
        assert_eq!(
            (&all.units[devices.crew[place] as usize].name, devices.present[place]),
            (&member.crew, member.present)
        );
        assert_eq!(devices.lat[place], (name == DEVICE).then_some(34.5));
        assert_eq!(devices.age_ms[place] >= Some(120_000), name == DEVICE);
    }

    let Ok(Reply::Summaries(list)) = cluster.call("ic", Request::Summaries(unit("d1"))) else { panic!() };
    let counts: Vec<_> = list.summaries.iter().map(|it| (&*it.unit, it.present, it.devices)).collect();
    assert_eq!(counts, [("d1", 3, 8), (STRIKE, 3, 3), ("d1-s2", 0, 5)]);
    assert_eq!(cluster.at("d2").refusal(Request::Whereabouts(unit("d1"))), ErrorCode::OutOfView);
}

#[test]
fn a_roll_call_says_where_the_unable_and_missing_are_in_the_order_of_their_names() {
    // More than a slice, and `u10` sorts before `u2`.
    let mut cluster = Cluster::ready("1x6x5x10", 1);
    let (unable, mover) = ("d1-s6-c1-u2", "d1-s2-c1-u10");
    for (device, lat) in [(unable, 34.5), (mover, 35.5), ("d1-s2-c1-u2", 36.5)] {
        cluster.at(device).emit(fix(lat));
    }
    cluster.walk(mover, "d1-s2-c3");
    cluster.call(mover, place("d1-s2-c3")).unwrap();
    cluster.run_for(MINUTE);
    (1..6).for_each(|team| _ = cluster.cut(&format!("d1-s{team}")));
    let id = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(unable, &id);
    cluster.call(unable, answer(&id, Answer::Unable)).unwrap();
    cluster.run_for(MINUTE);

    let query = RollCallQuery { names: Some(true), last_seen: Some(true), ..RollCallQuery::default() };
    let Ok(Reply::RollCall(call)) = cluster.call("ic", Request::RollCall { id, query }) else { panic!() };
    let Ok(Reply::Whereabouts(all)) = cluster.call("ic", Request::Whereabouts(unit("ic"))) else { panic!() };
    let (seen, devices) = (call.last_seen.unwrap(), all.devices);
    assert_eq!((call.unable.len(), call.pending.len(), seen.crew.len()), (1, 250, 251));
    assert_eq!(seen.lat.iter().flatten().collect::<Vec<_>>(), [&34.5, &35.5, &36.5]);
    for (at, name) in call.unable.iter().chain(&call.pending).enumerate() {
        let place = devices.name.iter().position(|other| other == name).unwrap();
        assert_eq!(seen.crews[seen.crew[at].unwrap() as usize], all.units[devices.crew[place] as usize].name);
        assert_eq!((seen.lat[at], seen.lon[at]), (devices.lat[place], devices.lon[place]));
        assert_eq!((seen.present[at], seen.age_ms[at] >= Some(120_000)), (name == unable, seen.lat[at].is_some()));
    }
}

#[test]
fn tallies_put_standing_evacuations_first_and_give_a_device_only_its_own() {
    let mut cluster = Cluster::ready("1x1x1x2", 2);
    let everyone = cluster.at("ic").evacuate("ic");
    let cancelled = cluster.at("ic").evacuate(DEVICE);
    cluster.expect_delivery(DEVICE, &cancelled);
    cluster.call("ic", cancel(&cancelled)).unwrap();
    cluster.call(DEVICE, answer(&everyone, Answer::Unable)).unwrap();
    let notice = cluster.at("ic").issue(NewCommand { kind: CommandKind::Notice, ..evacuation(MATE) });
    cluster.run_for(MINUTE);

    let mut brief = |node| {
        let all = tallies(&mut cluster, node);
        assert!(all.iter().all(|tally| tally.age_ms >= Some(60_000)), "{all:?}");
        all.into_iter().map(|tally| (tally.command.id, tally.applied, tally.unable)).collect::<Vec<_>>()
    };
    assert_eq!(brief("ic"), [(everyone.clone(), 2, 1), (notice, 1, 0), (cancelled.clone(), 1, 0)]);
    assert_eq!(brief(DEVICE), [(everyone, 1, 1), (cancelled, 1, 0)]);
}

#[test]
fn a_spare_link_s_loss_is_not_hidden_by_how_little_it_has_carried() {
    let mut cluster = Cluster::ready("1x1x5x10", 4);
    cluster.run_for(2 * MINUTE);
    let links = cluster.names().into_iter().flat_map(|node| cluster.at(&node).status().links);
    let losses: Vec<f64> = links.filter(|link| link.role == "spare").map(|link| link.loss_in).collect();
    let mean = losses.iter().sum::<f64>() / losses.len() as f64;
    assert!((0.22..0.38).contains(&mean), "{mean} on radios that lose 0.3");
}

#[test]
fn a_status_says_how_far_up_the_node_reaches_and_what_its_links_carry() {
    let mut cluster = Cluster::ready("1x1x1x1", 3);
    let reach = |cluster: &mut Cluster| {
        cluster.at(DEVICE).status().chain.into_iter().filter(|it| it.in_reach).map(|it| it.unit).collect::<Vec<_>>()
    };
    assert_eq!(reach(&mut cluster), [CREW, STRIKE, "d1", "ic"]);
    let ridge = cluster.cut(STRIKE);
    cluster.expect("it is cut off", |cluster| reach(cluster) == [CREW, STRIKE]);
    cluster.run_for(30 * SECOND);
    let uplink =
        |cluster: &mut Cluster| cluster.at(STRIKE).status().links.into_iter().find(|it| it.peer == "d1").unwrap();
    assert_eq!(uplink(&mut cluster).kbps_in, 0.0);

    cluster.mend(ridge);
    cluster.expect("it is back", |cluster| reach(cluster).len() == 4);
    (0..60).for_each(|_| _ = cluster.at(DEVICE).emit_critical(&"x".repeat(1_000)));
    cluster.run_for(22 * SECOND);
    let link = uplink(&mut cluster);
    assert!((10.0..=20.5).contains(&link.kbps_out) && link.kbps_in > 0.0 && link.kbps_in < 5.0, "{link:?}");
}

fn ids(tallies: Vec<Tally>) -> Vec<String> {
    tallies.into_iter().map(|tally| tally.command.id).collect()
}

#[test]
fn an_issuer_s_later_order_is_tallied_first_whatever_a_restart_does_to_the_ages() {
    for (seed, restarted) in (1..).zip([&["ic"][..], &[CREW], &[DEVICE], &["ic", "d1", STRIKE, CREW, DEVICE]]) {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        let mut newest_first = Vec::new();
        for round in 0..3 {
            for expires_s in [None, Some(9_000), None] {
                newest_first.insert(0, cluster.at("ic").issue(NewCommand { expires_s, ..evacuation("ic") }));
                cluster.run_for(round * 20 * SECOND);
            }
            cluster.run_for(MINUTE);
            restarted.iter().for_each(|node| cluster.kill(node));
            restarted.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
            cluster.run_for(MINUTE);
            for node in ["ic", CREW, DEVICE] {
                let all = tallies(&mut cluster, node);
                assert!(all.iter().all(|tally| !tally.unordered), "{all:?}");
                assert_eq!(ids(all), newest_first, "on {node}, after {restarted:?} restarted");
            }
        }
    }
}

#[test]
fn a_tally_whose_place_is_a_guess_says_so() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.at("ic").evacuate("ic");
    cluster.run_for(MINUTE);
    cluster.kill("d1");
    cluster.kill(STRIKE);
    cluster.restart("ic", StartDisk::Empty);
    cluster.at("ic").evacuate("ic");
    let nodes = cluster.names();
    ["ic", CREW, DEVICE].iter().for_each(|node| cluster.kill(node));
    nodes.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    cluster.run_for(2 * MINUTE);
    assert_eq!(Vec::from_iter(tallies(&mut cluster, CREW).iter().map(|tally| tally.unordered)), [true, false]);
}

const CREWS: [&str; 3] = [CREW, "d1-s1-c2", "d1-s1-c3"];

/// Every read of it must agree.
#[track_caller]
fn unmoved(cluster: &mut Cluster, id: &str) -> Option<Unmoved> {
    let command = cluster.at(DEVICE).roll_call(id).command;
    let listed = cluster.call(DEVICE, Request::Commands(CommandsQuery::default())).map(body_of!(Commands)).unwrap();
    let others = tallies(cluster, DEVICE).into_iter().map(|tally| tally.command).chain(listed.commands);
    others.filter(|other| other.id == id).for_each(|other| assert_eq!(other, command));
    assert_eq!(command.note.is_some(), command.unmoved.is_some());
    command.unmoved
}

#[test]
fn a_device_says_that_a_reassignment_is_overruled_whether_or_not_it_had_obeyed() {
    let mut cluster = Cluster::ready("1x1x3x1", 6);
    let old = cluster.snapshot(DEVICE);
    cluster.cut(STRIKE);
    cluster.at(DEVICE).call(place(CREWS[1])).unwrap();
    let mut orders = vec![cluster.at("ic").issue(reassignment(DEVICE, CREWS[2]))];
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(unmoved(&mut cluster, &orders[0]), Some(Unmoved::Overruled));
    assert_eq!(cluster.at("ic").roll_call(&orders[0]).command.unmoved, None);
    for to in [CREWS[0], CREWS[1]] {
        let id = cluster.at("ic").issue(reassignment(DEVICE, to));
        cluster.expect_delivery(DEVICE, &id);
        assert_eq!(unmoved(&mut cluster, &id), None);
        orders.push(id);
        cluster.run_for(MINUTE);
    }
    for disk in [StartDisk::Kept, old, StartDisk::Empty] {
        cluster.restart(DEVICE, disk);
        cluster.run_for(MINUTE);
        let said = Vec::from_iter(orders.iter().map(|id| unmoved(&mut cluster, id)));
        assert_eq!(said, [Some(Unmoved::Overruled), Some(Unmoved::Overruled), None]);
    }
}

#[test]
fn a_device_says_that_a_reassignment_is_in_doubt_until_its_holder_has_chosen() {
    for (chosen, outcome) in [(CREWS[1], Some(Unmoved::Overruled)), (CREWS[2], None)] {
        let mut cluster = Cluster::ready("1x1x3x1", 1);
        cluster.cut(STRIKE);
        let id = cluster.at("ic").issue(reassignment(DEVICE, CREWS[2]));
        cluster.at(STRIKE).issue(reassignment(DEVICE, CREWS[1]));
        cluster.run_for(30 * SECOND);
        ["ic", "d1"].iter().for_each(|node| cluster.kill(node));
        ["ic", "d1"].iter().for_each(|node| cluster.start(node, StartDisk::Kept));
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(unmoved(&mut cluster, &id), Some(Unmoved::Undecided));
        cluster.at(DEVICE).call(place(chosen)).unwrap();
        assert_eq!(unmoved(&mut cluster, &id), outcome);
    }
}

#[test]
fn a_device_says_that_its_crew_s_reassignment_from_before_it_joined_is_not_for_it() {
    let mut cluster = Cluster::ready("1x1x3x1", 1);
    let id = cluster.at("ic").issue(reassignment(CREWS[1], CREWS[2]));
    cluster.run_for(10 * SECOND);
    cluster.at(DEVICE).call(place(CREWS[1])).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(unmoved(&mut cluster, &id), Some(Unmoved::NotForIt));
}
