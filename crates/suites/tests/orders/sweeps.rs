//! A cancellation outlives what it ends, however long a radio or its disk has been away.

use echelon_api::{CommandState, EntryType, ErrorCode, NewCommand, Reply, Request, RollCallQuery};
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};

use echelon_suites::*;

const ENDED: [EntryType; 2] = [EntryType::Applied, EntryType::Cancelled];

fn deliver(cluster: &mut Cluster, issuer: &str, orders: impl IntoIterator<Item = NewCommand>) -> Vec<String> {
    let ids: Vec<String> = orders.into_iter().map(|order| cluster.at(issuer).issue(order)).collect();
    cluster.expect_delivery(DEVICE, ids.last().unwrap());
    cluster.run_for(MINUTE);
    ids
}

fn cancel_all(cluster: &mut Cluster, issuer: &str, ids: &[String]) {
    ids.iter().for_each(|id| _ = cluster.at(issuer).call(cancel(id)).unwrap());
}

fn is_gone(cluster: &mut Cluster, node: &str, id: &str) -> bool {
    let read = Request::RollCall { id: id.to_owned(), query: RollCallQuery::default() };
    cluster.at(node).call(read).is_err_and(|error| error.code == ErrorCode::NotFound)
}

#[test]
fn a_disk_from_before_several_cancellations_gets_them_all_from_their_sweep() {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let ids = deliver(&mut cluster, "ic", [(); 3].map(|()| evacuation("ic")));
    let old = cluster.snapshot(DEVICE);
    cancel_all(&mut cluster, "ic", &ids);
    cluster.run_for(2 * HOUR);
    assert_eq!(cluster.at("ic").counter("held_commands"), 0);

    cluster.restart(DEVICE, old);
    cluster.run_for(MINUTE);
    ids.iter().for_each(|id| assert_eq!(cluster.at(DEVICE).entries_for(id), ENDED, "{id}"));
}

#[test]
#[ignore = "slow"]
fn a_sweep_follows_a_radio_to_another_division() {
    for seed in 0..4 {
        let mut cluster = Cluster::ready("2x1x1x1", seed);
        let ids = deliver(&mut cluster, STRIKE, [evacuation(STRIKE)]);
        let old = cluster.snapshot(DEVICE);
        cancel_all(&mut cluster, STRIKE, &ids);
        cluster.run_for(2 * HOUR);
        cluster.walk(DEVICE, "d2-s1-c1");
        cluster.restart(DEVICE, old);
        cluster.at(DEVICE).call(place("d2-s1-c1")).unwrap();
        cluster.expect("the cancellation", |cluster| cluster.at(DEVICE).entries_for(&ids[0]) == ENDED);
    }
}

#[test]
fn an_order_stays_until_an_hour_after_those_who_have_it_confirm_its_cancellation() {
    let mut cluster = Cluster::ready("1x2x1x1", 2);
    let expiring = NewCommand { expires_s: Some(600), ..evacuation("ic") };
    let ids = deliver(&mut cluster, "ic", [evacuation("ic"), expiring]);
    let ridge = cluster.cut(STRIKE);
    cancel_all(&mut cluster, "ic", &ids);
    cluster.run_for(2 * HOUR);
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(2 * HOUR);
    ids.iter().for_each(|id| assert_eq!(cluster.at("ic").roll_call(id).pending, [DEVICE]));

    cluster.mend(ridge);
    cluster.run_for(HOUR / 2);
    for id in &ids {
        assert_eq!(cluster.at(DEVICE).entries_for(id), ENDED);
        assert_eq!(cluster.at(DEVICE).roll_call(id).command.state, CommandState::Cancelled);
        assert!(cluster.at("ic").roll_call(id).pending.is_empty());
    }
    cluster.run_for(HOUR);
    cluster.names().iter().for_each(|node| assert_eq!(cluster.at(node).counter("held_commands"), 0, "{node}"));
}

#[test]
fn an_order_stays_for_a_radio_that_got_it_from_a_team_that_was_cut_off_since() {
    let mut cluster = Cluster::ready("1x2x1x2", 3);
    cluster.kill(MATE);
    cluster.run_for(HOUR / 6);
    let ids = deliver(&mut cluster, "ic", [evacuation(MATE), evacuation(DEVICE)]);
    cluster.cut(STRIKE);
    cluster.start(MATE, StartDisk::Kept);
    cluster.expect_delivery(MATE, &ids[0]);
    cancel_all(&mut cluster, "ic", &ids[..1]);
    cluster.run_for(2 * HOUR);
    assert_eq!(cluster.at("ic").roll_call(&ids[0]).pending, [MATE]);
}

#[test]
fn no_order_stays_for_a_radio_that_has_been_off_since_before_it() {
    let mut cluster = Cluster::ready("1x1x1x2", 4);
    cluster.kill(MATE);
    cluster.run_for(HOUR / 6);
    let ids = deliver(&mut cluster, "ic", [evacuation("ic")]);
    cancel_all(&mut cluster, "ic", &ids);
    cluster.run_for(2 * HOUR);
    assert!(is_gone(&mut cluster, "ic", &ids[0]));
}

/// The radio has been off for a time when `ic` gives an evacuation and then so many notices. It gets them from its crew behind a ridge.
fn given_behind_a_ridge(off_for: Micros, notices: usize) -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::ready("1x1x1x1", 5);
    cluster.kill(DEVICE);
    cluster.run_for(off_for);
    let mut ids = vec![cluster.at("ic").evacuate("ic")];
    ids.extend((0..notices).map(|_| cluster.at("ic").issue(notice("ic"))));
    cluster.run_for(3 * MINUTE);
    cluster.cut(CREW);
    cluster.start(DEVICE, StartDisk::Kept);
    assert!(cluster.run_until(5 * MINUTE, |cluster| cluster.at(DEVICE).counter("held_inbox_ids") == ids.len() as u64));
    (cluster, ids)
}

/// The radio is then lost, and its crew comes back without the receipts. `ic` cancels them all, and restarts.
fn lost_with_unconfirmed_orders(off_for: Micros, notices: usize) -> (Cluster, Vec<String>) {
    let (mut cluster, ids) = given_behind_a_ridge(off_for, notices);
    cluster.heal();
    cluster.cut(DEVICE);
    cluster.restart(CREW, StartDisk::Empty);
    cancel_all(&mut cluster, "ic", &ids);
    cluster.restart("ic", StartDisk::Kept);
    cluster.run_for(2 * HOUR);
    (cluster, ids)
}

#[test]
fn every_order_stays_that_a_crew_took_behind_a_ridge_while_its_radios_were_off() {
    let (mut cluster, ids) = given_behind_a_ridge(15 * MINUTE, 100);
    cancel_all(&mut cluster, "ic", &ids);
    cluster.run_for(5 * MINUTE);
    let later: Vec<String> = (0..100).map(|_| cluster.at("ic").issue(notice("ic"))).collect();
    cancel_all(&mut cluster, "ic", &later);
    for guessed in [0, 64] {
        cluster.run_for(2 * HOUR);
        assert!(ids.iter().all(|id| cluster.at("ic").roll_call(id).pending == [DEVICE]));
        assert!(cluster.at("ic").counter("held_commands") <= ids.len() as u64 + guessed);
        cluster.restart("ic", StartDisk::Kept);
    }
}

#[test]
fn a_radio_that_may_have_had_any_order_keeps_few_in_memory_and_gets_every_cancellation_if_it_returns() {
    for notices in [64, 640] {
        let (mut cluster, ids) = lost_with_unconfirmed_orders(15 * MINUTE, notices);
        assert_eq!(cluster.at("ic").counter("held_commands"), 64);
        for unit in ["d1", STRIKE, CREW] {
            let held = cluster.at(unit).counter("held_commands");
            assert!(held <= 64, "{unit} holds {held} of {notices}");
        }
        assert_eq!(cluster.at("ic").roll_call(&ids[0]).pending, [DEVICE], "an evacuation goes last");

        let mut read = cluster.at(DEVICE).inbox_after(None);
        while !read.entries.is_empty() {
            read = cluster.at(DEVICE).inbox_after(Some(read.next));
        }
        cluster.heal();
        cluster.run_for(60 * SECOND);
        let entries = cluster.at(DEVICE).inbox_after(Some(read.next)).entries;
        assert!(entries.iter().all(|entry| entry.entry_type == EntryType::Cancelled));
        assert_eq!(entries.len(), ids.len());
    }
}

#[test]
#[ignore = "slow"]
fn a_restarted_issuer_keeps_every_order_from_before_a_radio_fell_silent_and_few_others() {
    let (mut cluster, ids) = lost_with_unconfirmed_orders(0, 200);
    for _ in 0..3 {
        let later: Vec<String> = (0..100).map(|_| cluster.at("ic").issue(notice("ic"))).collect();
        cancel_all(&mut cluster, "ic", &later);
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(2 * HOUR);
        assert!(ids.iter().all(|id| cluster.at("ic").roll_call(id).pending == [DEVICE]));
        // The first order of each start stays too.
        assert!(cluster.at("ic").counter("held_commands") <= ids.len() as u64 + 64 + 3);
    }
}

/// To `ic` it looks like a radio that has been lost for good, whose orders it can't keep all season.
#[test]
fn an_issuer_names_a_radio_whose_cancellations_it_has_swept_until_that_catches_up_or_is_revoked() {
    let doubts = |cluster: &mut Cluster| {
        let reads = [Request::Commands, Request::Tallies].map(|read| cluster.call("ic", read(Default::default())));
        let [Ok(Reply::Commands(list)), Ok(Reply::Tallies(tallies))] = reads else { panic!("{reads:?}") };
        assert_eq!(list.doubts, tallies.doubts);
        list.doubts
    };
    for returns in [true, false] {
        let (mut cluster, ids) = lost_with_unconfirmed_orders(15 * MINUTE, 75);
        assert_eq!(ids.iter().filter(|id| is_gone(&mut cluster, "ic", id)).count(), 12);
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(2 * MINUTE);
        let [doubt] = &doubts(&mut cluster)[..] else { panic!("there should be one doubt") };
        assert_eq!((&*doubt.code, &doubt.names), ("may_still_obey", &vec![DEVICE.to_owned()]));
        assert!(doubt.text.contains(&format!("{DEVICE} (12)")), "{}", doubt.text);

        if returns {
            cluster.heal()
        } else {
            revoke(&mut cluster, DEVICE)
        }
        assert!(cluster.run_until(3 * MINUTE, |cluster| doubts(cluster).is_empty()));
        assert!(!returns || cluster.at(DEVICE).standing().is_empty());
        cluster.run_for(5 * SECOND);
        cluster.restart("ic", StartDisk::Kept);
        assert!(!cluster.disk("ic").keys().any(|key| key[0] == b'u'));
    }
}

#[test]
fn an_issuer_that_loses_its_disk_still_names_a_radio_whose_cancellations_it_had_swept() {
    let named = |cluster: &mut Cluster| match cluster.call("ic", Request::Commands(Default::default())) {
        Ok(Reply::Commands(list)) => Vec::from_iter(list.doubts.into_iter().map(|doubt| (doubt.code, doubt.names))),
        other => panic!("{other:?}"),
    };
    let (mut cluster, _) = lost_with_unconfirmed_orders(15 * MINUTE, 75);
    cluster.restart("ic", StartDisk::Empty);
    for wait in [2 * MINUTE, 2 * HOUR] {
        cluster.run_for(wait);
        assert_eq!(named(&mut cluster), [("may_still_obey".to_owned(), vec![DEVICE.to_owned()])]);
    }
    cluster.heal();
    assert!(cluster.run_until(3 * MINUTE, |cluster| named(cluster).is_empty()));
}

#[test]
fn an_issuer_names_a_lost_radio_in_the_roll_call_of_every_order_that_it_may_have_and_keeps_no_others() {
    let mut cluster = Cluster::ready("1x1x1x1", 6);
    let mut ids = deliver(&mut cluster, "ic", (0..65).map(|_| evacuation("ic")));
    cluster.cut(DEVICE);
    // These have no receipt, but come within moments of the last that was heard of it.
    ids.extend((0..65).map(|_| cluster.at("ic").evacuate("ic")));
    cluster.run_for(5 * MINUTE);
    let later: Vec<String> = (0..640).map(|_| cluster.at("ic").issue(notice("ic"))).collect();
    [&ids, &later].into_iter().for_each(|ids| cancel_all(&mut cluster, "ic", ids));
    cluster.run_for(2 * HOUR);
    assert!(!ids.iter().any(|id| is_gone(&mut cluster, "ic", id)));
    assert_eq!(cluster.at(CREW).counter("held_commands"), ids.len() as u64);
}

#[test]
fn a_lost_radio_gets_the_cancellations_of_hundreds_of_orders_that_it_had_confirmed() {
    let mut cluster = Cluster::ready("1x1x1x1", 5);
    let ids: Vec<String> = (0..10).flat_map(|_| deliver(&mut cluster, "ic", (0..64).map(|_| notice("ic")))).collect();
    let ridge = cluster.cut(DEVICE);
    cancel_all(&mut cluster, "ic", &ids);
    cluster.run_for(2 * HOUR);
    let before = cluster.at(DEVICE).inbox_after(None).next;
    cluster.mend(ridge);
    cluster.run_for(60 * SECOND);
    let entries = cluster.at(DEVICE).inbox_after(Some(before)).entries;
    assert!(entries.iter().all(|entry| entry.entry_type == EntryType::Cancelled));
    assert_eq!(entries.len(), ids.len());
}

#[test]
fn a_team_mate_that_comes_and_goes_keeps_few_orders_for_a_radio_that_was_lost_with_its_crew() {
    let mut cluster = Cluster::ready("1x1x2x1", 7);
    [DEVICE, CREW].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(10 * MINUTE);
    let ids: Vec<String> = (0..200).map(|_| cluster.at("ic").issue(notice("ic"))).collect();
    cancel_all(&mut cluster, "ic", &ids);
    for _ in 0..5 {
        cluster.run_for(5 * MINUTE);
        let ridge = cluster.cut("d1-s1-c2-u1");
        cluster.run_for(25 * MINUTE);
        cluster.mend(ridge);
    }
    assert_eq!(cluster.at("ic").counter("held_commands"), 64);
}

/// Bug 2374.
#[test]
fn an_issuer_that_restarts_more_than_once_an_hour_still_sweeps_its_cancelled_orders() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let id = cluster.at("ic").evacuate("ic");
    cluster.call("ic", cancel(&id)).unwrap();
    for held in [1, 0] {
        cluster.restart("ic", StartDisk::Kept);
        cluster.run_for(50 * MINUTE);
        assert_eq!(["ic", DEVICE].map(|node| cluster.at(node).counter("held_commands")), [held; 2]);
    }
}
