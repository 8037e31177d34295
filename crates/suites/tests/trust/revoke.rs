//! Shutting stolen radios out, and keeping every node's roster true through faults.

mod later_orders;

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_api::{
    Clearing, ErrorCode, EventClass, MaydaysQuery, NewDevice, NewEvent, Reply, Request, Revocation, Revoked,
};
use echelon_incident::{Amendment, Edit, NodeId};
use echelon_link::Endpoint;
use echelon_node::wire::Item;
use echelon_scenario::StartDisk;
use echelon_sim::{Cluster, SECOND, address};
use echelon_suites::*;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FAR_CREW: &str = "d2-s1-c1";

fn cluster() -> Cluster {
    Cluster::ready("2x2x2x2", 1)
}

/// Whether the holder of the device's key is given a session by this crew.
fn gets_in(cluster: &mut Cluster, crew: &str) -> bool {
    let mut thief = Captured::with(cluster, cluster.authority().credentials(cluster.id(DEVICE)));
    thief.dial(cluster.id(crew));
    thief.run_for(cluster, 2 * SECOND);
    !thief.peers.is_empty()
}

#[test]
fn a_revoked_radio_loses_its_sessions_and_leaves_the_counts_and_later_roll_calls() {
    let mut cluster = cluster();
    let before = cluster.at("ic").evacuate(CREW);
    cluster.expect("both have it", |cluster| cluster.at("ic").roll_call(&before).applied == 2);
    revoke(&mut cluster, DEVICE);
    revoke(&mut cluster, DEVICE);
    for crew in [CREW, "d1-s1-c2"] {
        cluster.expect("the session ends", |cluster| {
            cluster.at(crew).status().links.iter().all(|link| link.peer != DEVICE)
        });
    }
    let after = cluster.at("ic").evacuate(CREW);
    // It is refused if the radio has been told by now.
    _ = cluster.at(DEVICE).call(emit(event(EventClass::Critical, Some("false alarm"))));
    cluster.run_for(MINUTE);

    assert!(cluster.at(DEVICE).entries_for(&after).is_empty() && cluster.at(CREW).criticals().is_empty());
    for (order, targets) in [(before, vec![DEVICE, MATE]), (after, vec![MATE])] {
        let roll_call = cluster.at("ic").roll_call(&order);
        assert_eq!((roll_call.targets, roll_call.released.len()), (targets.len() as u64, targets.len() - 1));
        assert_eq!(roll_call.applied_names.unwrap(), targets);
    }
    for node in ["ic", "d1", MATE, "d1-s2-c2-u2"] {
        let summary = cluster.at(node).summary("d1");
        assert_eq!((summary.devices, summary.present, cluster.at(node).roster("d1").members.len()), (7, 7, 7));
    }
    assert_eq!(cluster.at("ic").refusal(issue(evacuation(DEVICE))), ErrorCode::NotFound);
    assert_eq!(cluster.at("ic").counter("held_amendments"), 1);
}

#[test]
fn every_crew_that_has_the_news_refuses_it_whatever_disk_it_starts_on() {
    let mut cluster = cluster();
    cluster.kill(DEVICE);
    let old = cluster.snapshot(FAR_CREW);
    cluster.cut("d2");
    revoke(&mut cluster, DEVICE);
    cluster.run_for(MINUTE);
    assert!(!gets_in(&mut cluster, CREW) && gets_in(&mut cluster, FAR_CREW));
    cluster.heal();
    cluster.run_for(MINUTE);
    assert!(!gets_in(&mut cluster, FAR_CREW));
    for disk in [old, StartDisk::Empty] {
        cluster.restart(FAR_CREW, disk);
        cluster.run_for(30 * SECOND);
        assert!(!gets_in(&mut cluster, FAR_CREW));
    }
    cluster.cut(FAR_CREW);
    cluster.restart(FAR_CREW, StartDisk::Kept);
    assert!(!gets_in(&mut cluster, FAR_CREW));
}

#[test]
fn a_mayday_that_was_held_up_arrives_and_stays_open_after_its_radio_is_revoked() {
    let mut cluster = cluster();
    cluster.cut(STRIKE);
    let mayday =
        cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
    cluster.expect("its crew has it", |cluster| cluster.at(CREW).has_critical(&mayday));
    cluster.kill(DEVICE);
    revoke(&mut cluster, DEVICE);
    cluster.restart(STRIKE, StartDisk::Empty);
    cluster.heal();
    cluster.expect("ic has it", |cluster| cluster.at("ic").has_critical(&mayday));

    let open = |cluster: &mut Cluster| match cluster.call("ic", Request::Maydays(MaydaysQuery::default())) {
        Ok(Reply::Maydays(list)) => list.total,
        other => panic!("{other:?}"),
    };
    enrol(&mut cluster, newcomer(DEVICE, CREW));
    assert_eq!(open(&mut cluster), 1);
    cluster.call("ic", Request::ClearMayday { id: mayday, clearing: Clearing::default(), key: None }).unwrap();
    assert_eq!(open(&mut cluster), 0);
}

#[test]
fn a_captured_relay_can_neither_revoke_nor_enrol() {
    let mut cluster = cluster();
    let genuine = enrol(&mut cluster, newcomer("Engine 12", CREW)).enrolment.unwrap();
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    let mut newcomer = genuine.newcomer().unwrap().clone();
    newcomer.device = NodeId(cluster.incident().founding.spare_ids(cluster.id("d1-s1-c2")).start);
    let changes = [Edit::Revoke(cluster.id("d1-s1-c2-u1")), Edit::Enrol(Box::new(newcomer))];
    let forged = changes.map(|change| Arc::new(Amendment::sign(change, &relay.credentials)));
    relay.say(&mut cluster, STRIKE, &forged.clone().map(Item::Amendment));
    assert_eq!(cluster.at(STRIKE).counter("signatures_refused"), 2);

    let mut impostor = Captured::with(&cluster, relay.credentials.for_newcomer(forged[1].clone()));
    impostor.dial(cluster.id("d1-s1-c2"));
    impostor.run_for(&mut cluster, 2 * SECOND);
    assert!(impostor.peers.is_empty());
    assert_eq!(cluster.at("ic").summary("ic").devices, 17);
}

/// Random changes to the roster among cuts, moves and restarts. `ic` loses its disk only when what it has signed has
/// had time to leave it.
fn churn(seed: u64) {
    let (mut cluster, mut random) = (Cluster::ready("2x2x2x2", seed), ChaCha8Rng::seed_from_u64(seed));
    let names = cluster.names();
    let with_parts = |parts| names.iter().filter(|name| name.split('-').count() == parts).cloned().collect::<Vec<_>>();
    let (crews, mut running) = (with_parts(3), with_parts(4));
    let mut truth: BTreeMap<String, String> =
        running.iter().map(|device| (device.clone(), device[..CREW.len()].to_owned())).collect();
    let mut snapshots = BTreeMap::new();
    for step in 0..40 {
        let (crew, node) = (crews.choose(&mut random).unwrap(), names[1..].choose(&mut random).unwrap());
        let device = truth.keys().choose(&mut random).unwrap().clone();
        match random.random_range(0..9) {
            0 | 1 => {
                let name = if random.random() { format!("N{step}") } else { device };
                let replace = truth.insert(name.clone(), crew.clone()).is_some();
                enrol(&mut cluster, NewDevice { replace, ..newcomer(&name, crew) });
                running.retain(|other| *other != name);
            }
            2 => {
                revoke(&mut cluster, &device);
                truth.remove(&device);
                running.retain(|other| *other != device);
            }
            3 if running.contains(&device) => {
                cluster.walk(&device, crew);
                cluster.at(&device).call(place(crew)).unwrap();
                // Its disk then stays whole, so the move is not lost.
                snapshots.remove(&device);
                truth.insert(device, crew.clone());
            }
            4 => _ = cluster.cut(node),
            5 => cluster.heal(),
            6 => _ = snapshots.insert(node.clone(), cluster.snapshot(node)),
            7 if node.len() <= CREW.len() => cluster.restart(node, snapshots.remove(node).unwrap_or(StartDisk::Empty)),
            _ => cluster.restart(node, StartDisk::Kept),
        }
        cluster.run_for(random.random_range(1..8 * SECOND));
    }
    cluster.heal();
    for _ in ["as it is", "after ic has lost its disk"] {
        cluster.run_for(MINUTE);
        let units = names.iter().filter(|name| name.len() <= CREW.len());
        for (node, division) in units.chain(&running).flat_map(|node| [(node, "d1"), (node, "d2")]) {
            if node == "ic" || truth.get(node).unwrap_or(node).starts_with(division) {
                let roster = cluster.at(node).roster(division);
                let shown: Vec<_> = roster.members.iter().map(|one| (&one.device, &one.crew, one.present)).collect();
                let inside = truth.iter().filter(|(_, crew)| crew.starts_with(division));
                let expected: Vec<_> = inside.map(|(device, crew)| (device, crew, running.contains(device))).collect();
                assert_eq!(shown, expected, "seed {seed}, {division} on {node}");
                let summary = cluster.at(node).summary(division);
                assert_eq!(
                    (summary.devices, summary.roster_digest),
                    (shown.len() as u64, roster.digest),
                    "seed {seed}"
                );
            }
        }
        cluster.restart("ic", StartDisk::Empty);
    }
}

/// `CHURN_SEEDS` asks for more.
#[test]
fn every_node_ends_with_the_true_roster() {
    (1..=std::env::var("CHURN_SEEDS").map_or(3, |seeds| seeds.parse().unwrap())).for_each(churn);
}

#[test]
fn a_crew_that_stops_just_after_it_hears_of_a_revocation_still_knows_of_it() {
    let mut cluster = cluster();
    cluster.run_for(MINUTE);
    revoke(&mut cluster, DEVICE);
    while cluster.at(CREW).status().links.iter().any(|link| link.peer == DEVICE) {
        cluster.run_for(SECOND / 100);
    }
    cluster.run_for(SECOND / 50);
    ["d1-s1", "d1-s2", "d1-s1-c2"].into_iter().for_each(|neighbour| cluster.kill(neighbour));
    cluster.restart(CREW, StartDisk::Kept);
    assert!(!gets_in(&mut cluster, CREW));
}

#[test]
fn a_revoked_or_replaced_radio_learns_of_it_keeps_it_and_falls_silent() {
    // The longest name takes the amendment more than one packet.
    let kind = Some("k".repeat(echelon_incident::name::BYTES_MAX));
    for request in
        [revocation(DEVICE), enrolment(replacement(DEVICE)), enrolment(NewDevice { kind, ..replacement(DEVICE) })]
    {
        for is_off in [false, true] {
            let mut cluster = cluster();
            let is_told = |cluster: &mut Cluster| cluster.at(DEVICE).status().revoked;
            if is_off {
                cluster.kill(DEVICE);
            }
            cluster.call("ic", request.clone()).unwrap();
            if is_off {
                cluster.run_for(MINUTE);
                cluster.start(DEVICE, StartDisk::Empty);
            }
            assert!(cluster.run_until(20 * SECOND, is_told));
            cluster.run_for(MINUTE);
            let sent = cluster.capture(|cluster| cluster.run_for(MINUTE));
            assert!(sent.iter().all(|datagram| datagram.from != cluster.id(DEVICE)));
            assert!(cluster.at(DEVICE).status().links.iter().all(|link| !link.up));
            cluster.cut(DEVICE);
            cluster.restart(DEVICE, StartDisk::Kept);
            assert!(is_told(&mut cluster));
            assert_eq!(cluster.at(DEVICE).refusal(emit(event(EventClass::Critical, None))), ErrorCode::Forbidden);
        }
    }
}

#[test]
fn a_radio_is_retired_by_nothing_but_ics_signature_on_its_own_retirement() {
    let mut cluster = cluster();
    let (device, crew) = (cluster.id(DEVICE), cluster.id(CREW));
    let [ic, relay, own] = [NodeId::IC, crew, device].map(|node| cluster.authority().credentials(node));
    let forged = Amendment::sign(Edit::Revoke(device), &relay);
    let anothers = Amendment::sign(Edit::Revoke(cluster.id(MATE)), &ic);
    let genuine = Amendment::sign(Edit::Revoke(device), &ic);
    for (amendment, outcome) in [(forged, [0, 1]), (anothers, [0, 2]), (genuine, [1, 2])] {
        let [mut dialler, mut relay] =
            [&own, &relay].map(|keys| Endpoint::<()>::new(cluster.incident().clone(), keys, [7; 32]));
        relay.receive(0, address(device), &dialler.dial(0, crew).unwrap().0.bytes);
        let dismissal = relay.dismiss(device, &postcard::to_stdvec(&amendment).unwrap()).unwrap();
        cluster.inject(crew, device, dismissal.bytes);
        cluster.run_for(1);
        assert_eq!(["held_amendments", "signatures_refused"].map(|name| cluster.at(DEVICE).counter(name)), outcome);
    }
}

#[test]
fn a_revocation_on_an_old_disk_shuts_out_the_replacement_that_it_had_lost() {
    let mut cluster = cluster();
    let old = cluster.snapshot("ic");
    cluster.kill(DEVICE);
    let radio = enrol(&mut cluster, replacement(DEVICE));
    cluster.run_for(MINUTE);
    ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut(division));
    cluster.restart("ic", old);
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    revoke(&mut cluster, DEVICE);
    cluster.restart("ic", StartDisk::Kept);

    cluster.heal();
    cluster.run_for(MINUTE);
    let mut thief = Captured::with(&cluster, radio);
    thief.dial(cluster.id(CREW));
    thief.run_for(&mut cluster, 5 * SECOND);
    assert!(thief.peers.is_empty());

    enrol(&mut cluster, replacement(DEVICE));
    cluster.run_for(MINUTE);
    assert!(cluster.at("ic").roster("ic").members.iter().any(|member| member.device == DEVICE), "a later radio stays");
}

#[test]
fn a_repeated_enrolment_gives_out_no_key_that_has_died_since() {
    let mut cluster = cluster();
    let request = |key: &str| Request::Enrol { device: replacement(DEVICE), key: Some(key.to_owned()) };
    cluster.call("ic", request("monday")).unwrap();
    let backup = cluster.snapshot("ic");
    let latest = cluster.call("ic", request("friday")).unwrap();
    assert_eq!(cluster.at("ic").refusal(request("monday")), ErrorCode::Conflict);
    assert_eq!(cluster.call("ic", request("friday")).unwrap(), latest);

    cluster.run_for(MINUTE);
    cluster.restart("ic", backup);
    assert_eq!(cluster.at("ic").refusal(request("monday")), ErrorCode::CatchingUp);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").refusal(request("monday")), ErrorCode::Conflict);
}

#[test]
fn a_revocation_outlives_the_disk_of_ic_unless_its_reply_says_that_it_is_only_there() {
    for cut_for in [None, Some(0), Some(MINUTE)] {
        let mut cluster = cluster();
        if let Some(span) = cut_for {
            ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut(division));
            cluster.run_for(span);
        }
        let request =
            Request::Revoke { revocation: Revocation { device: DEVICE.to_owned() }, key: Some("k".to_owned()) };
        let reply = |only_here| Ok(Reply::Revoked(Revoked { device: DEVICE.to_owned(), only_here }));
        assert_eq!(cluster.call("ic", request.clone()), reply(cut_for.is_some()));
        if cut_for.is_some() {
            cluster.restart("ic", StartDisk::Kept);
            assert_eq!(cluster.call("ic", request.clone()), reply(true));
            cluster.heal();
            cluster.run_for(10 * SECOND);
            assert_eq!(cluster.call("ic", request), reply(false));
        }
        cluster.restart("ic", StartDisk::Empty);
        cluster.expect("the radio is shut out", |cluster| cluster.at(DEVICE).status().revoked);
    }
}

/// `ic` has revoked the device while a division was unheard, and that division is back in reach.
fn with_open_revocation(prepare: impl Fn(&mut Cluster)) -> (Cluster, StartDisk) {
    let mut cluster = cluster();
    cluster.cut("d2");
    cluster.restart("ic", StartDisk::Kept);
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    revoke(&mut cluster, DEVICE);
    let backup = cluster.snapshot("ic");
    prepare(&mut cluster);
    cluster.heal();
    cluster.run_for(MINUTE);
    (cluster, backup)
}

#[test]
fn a_backup_with_an_open_revocation_spares_the_radios_that_came_after_it() {
    for radios in 1..=2 {
        let (mut cluster, backup) = with_open_revocation(|_| ());
        (0..radios).for_each(|_| _ = enrol(&mut cluster, replacement(DEVICE)));
        cluster.run_for(MINUTE);
        cluster.restart("ic", backup);
        cluster.run_for(2 * MINUTE);
        assert!(cluster.at("ic").roster("ic").members.iter().any(|member| member.device == DEVICE));
    }
}

#[test]
fn a_second_revocation_on_an_old_disk_shuts_out_the_radio_that_followed_the_first() {
    let (mut cluster, backup) = with_open_revocation(|_| ());
    enrol(&mut cluster, replacement(DEVICE));
    cluster.run_for(MINUTE);
    ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut(division));
    cluster.restart("ic", backup);
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    revoke(&mut cluster, DEVICE);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert!(cluster.at("ic").roster("ic").members.iter().all(|member| member.device != DEVICE));
}

/// `ic` has heard every unit, and the enrolment is in the new radio's folder alone.
#[test]
fn a_revocation_shuts_out_a_radio_of_that_name_from_a_lost_disk_whenever_it_turns_up() {
    let mut cluster = cluster();
    ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut(division));
    let lost = enrol(&mut cluster, replacement(DEVICE));
    cluster.restart("ic", StartDisk::Empty);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at("ic").status().unheard, [""; 0]);
    revoke(&mut cluster, DEVICE);
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(10 * MINUTE);
    let mut radio = switch_on(&cluster, lost);
    radio.run_for(&mut cluster, 2 * MINUTE);
    assert!(cluster.at("ic").roster("ic").members.iter().all(|member| member.device != DEVICE));
    assert!(radio.status().revoked);

    enrol(&mut cluster, newcomer(DEVICE, CREW));
    cluster.run_for(MINUTE);
    assert!(cluster.at("ic").roster("ic").members.iter().any(|member| member.device == DEVICE));
}

#[test]
fn a_forgotten_radio_is_an_alarm_if_the_disk_that_revoked_its_name_is_lost_too() {
    let mut cluster = cluster();
    let alarms = |cluster: &mut Cluster| {
        let doubts = cluster.at("ic").status().doubts.into_iter().chain(cluster.at("ic").roster("ic").doubts);
        Vec::from_iter(doubts.filter(|doubt| doubt.code == "maybe_revoked").flat_map(|doubt| doubt.names))
    };
    ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut(division));
    let lost = enrol(&mut cluster, replacement(DEVICE));
    cluster.restart("ic", StartDisk::Empty);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    revoke(&mut cluster, DEVICE);
    cluster.restart("ic", StartDisk::Empty);
    cluster.run_for(2 * MINUTE);
    assert_eq!(alarms(&mut cluster), [""; 0]);
    let mut radio = switch_on(&cluster, lost);
    radio.run_for(&mut cluster, 2 * MINUTE);
    assert_eq!(alarms(&mut cluster), [DEVICE; 2]);

    revoke(&mut cluster, DEVICE);
    enrol(&mut cluster, newcomer(DEVICE, CREW));
    radio.run_for(&mut cluster, MINUTE);
    assert!(radio.status().revoked);
    assert_eq!(alarms(&mut cluster), [""; 0]);
}

#[test]
fn a_revoked_name_gets_a_new_radio_on_a_disk_that_has_only_its_reserve() {
    let (mut cluster, _) = with_open_revocation(|cluster| cluster.set_disk_only_reserve("ic", true));
    enrol(&mut cluster, replacement(DEVICE));
}

/// The only copy is destroyed, so no later node can tell this history from one in which nothing was revoked.
#[test]
fn a_revocation_that_is_lost_with_a_cut_off_disk_had_warned_of_that_and_can_be_made_again() {
    let mut cluster = cluster();
    ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut(division));
    let reply = |only_here| Ok(Reply::Revoked(Revoked { device: DEVICE.to_owned(), only_here }));
    assert_eq!(cluster.call("ic", revocation(DEVICE)), reply(true));
    cluster.restart("ic", StartDisk::Empty);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    // The roster tells the truth, which is that the radio still works.
    assert!(!cluster.at(DEVICE).status().revoked);
    assert!(cluster.at("ic").roster("ic").members.iter().any(|member| member.device == DEVICE));
    assert_eq!(cluster.call("ic", revocation(DEVICE)), reply(false));
    cluster.expect("the radio is shut out", |cluster| cluster.at(DEVICE).status().revoked);
}
