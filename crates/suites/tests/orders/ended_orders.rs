//! An order that has ended comes back from no old copy, and its roll call can be read wherever it could have been before.

pub mod doubts;
mod last_copies;
mod leavers;
mod lost_entries;
mod old_copies;

use echelon_api::{Answer, CommandState, EntryType, NewCommand, Reply, Request, RollCallQuery};
use echelon_incident::Settings;
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const NEXT_CREW: &str = "d1-s1-c2";
const NEXT_RADIO: &str = "d1-s1-c2-u1";

#[track_caller]
fn expect_cancelled(cluster: &mut Cluster, nodes: &[&str], id: &str, pending: &str) {
    for node in nodes {
        let read = || Request::RollCall { id: id.to_owned(), query: RollCallQuery::default() };
        cluster.expect(&format!("{node} names {pending}"), |cluster| {
            cluster.at(node).call(read()).is_ok() && {
                let roll = cluster.at(node).roll_call(id);
                roll.command.state == CommandState::Cancelled && roll.pending == [pending]
            }
        });
    }
}

/// `DEVICE` has the order, and misses its cancellation.
fn issue_and_cancel(cluster: &mut Cluster, issuer: &str) -> String {
    let id = cluster.at(issuer).evacuate(issuer);
    cluster.expect_delivery(DEVICE, &id);
    cluster.run_for(10 * SECOND);
    cluster.kill(DEVICE);
    cluster.at(issuer).call(cancel(&id)).unwrap();
    cluster.run_for(10 * SECOND);
    id
}

#[test]
fn units_above_get_an_order_that_was_cancelled_behind_a_ridge() {
    for outage in [0, 10 * MINUTE] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        let ridge = cluster.cut(CREW);
        let id = issue_and_cancel(&mut cluster, CREW);
        cluster.run_for(outage);
        cluster.mend(ridge);
        expect_cancelled(&mut cluster, &["ic", "d1", STRIKE], &id, DEVICE);
    }
}

#[test]
fn units_that_lose_their_disks_get_a_cancelled_order_back() {
    let mut cluster = Cluster::ready("1x1x1x2", 2);
    let id = issue_and_cancel(&mut cluster, "ic");
    for lost in [&["ic"][..], &[STRIKE, CREW], &["ic", "d1", STRIKE, CREW]] {
        lost.iter().for_each(|unit| cluster.kill(unit));
        lost.iter().for_each(|unit| cluster.start(unit, StartDisk::Empty));
        expect_cancelled(&mut cluster, lost, &id, DEVICE);
    }
}

#[test]
fn units_get_an_order_that_expired_before_it_had_crossed_with_its_answers() {
    for (issuer, away) in [(CREW, STRIKE), ("ic", "d1-s1-c2")] {
        let mut cluster = ready_with("1x1x2x1", Settings { neighbours: false, ..Settings::default() });
        cluster.kill(away);
        let id = cluster.at(issuer).issue(NewCommand { expires_s: Some(30), ..evacuation(CREW) });
        cluster.expect_delivery(DEVICE, &id);
        cluster.at(DEVICE).call(answer(&id, Answer::Unable)).unwrap();
        cluster.run_for(45 * SECOND);
        cluster.start(away, StartDisk::Kept);
        (issuer == "ic").then(|| cluster.restart(CREW, StartDisk::Empty));
        let read = || Request::RollCall { id: id.clone(), query: RollCallQuery::default() };
        for node in ["ic", "d1", STRIKE, CREW] {
            cluster.expect(&format!("{node} has the roll call of {issuer}'s order"), |cluster| {
                matches!(cluster.call(node, read()), Ok(Reply::RollCall(roll))
                    if roll.command.state == CommandState::Expired && roll.unable == [DEVICE])
            });
        }
        assert_eq!(cluster.at(DEVICE).entries_for(&id), [EntryType::Applied]);
    }
}

/// A radio holds another crew's order, and is off. That crew has never had it, and is the only unit that runs when the radio
/// joins it.
fn join_with_an_old_copy(is_cancelled: bool) -> (Cluster, String) {
    let mut cluster = ready_with("1x2x2x1", Settings { neighbours: false, ..Settings::default() });
    [NEXT_CREW, NEXT_RADIO].into_iter().for_each(|node| cluster.kill(node));
    let id = cluster.at("ic").evacuate(NEXT_CREW);
    cluster.expect("the radio holds it", |cluster| cluster.at(DEVICE).counter("held_commands") == 1);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    is_cancelled.then(|| cluster.at("ic").call(cancel(&id)).unwrap());
    cluster.run_for(10 * SECOND);
    [STRIKE, CREW].into_iter().for_each(|unit| cluster.kill(unit));
    cluster.start(NEXT_CREW, StartDisk::Kept);
    cluster.run_for(30 * SECOND);
    cluster.walk(DEVICE, NEXT_CREW);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.at(DEVICE).call(place(NEXT_CREW)).unwrap();
    cluster.run_for(3 * MINUTE);
    (cluster, id)
}

#[test]
fn a_radio_shows_its_own_copy_of_an_order_only_once_a_unit_has_another() {
    for (is_cancelled, entries) in [(true, [EntryType::Cancelled]), (false, [EntryType::Repeat])] {
        let (mut cluster, id) = join_with_an_old_copy(is_cancelled);
        assert_eq!(cluster.at(DEVICE).entries_for(&id), []);
        cluster.start(STRIKE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(DEVICE).entries_for(&id), entries);
    }
}

#[test]
fn a_radio_shows_the_last_copy_of_an_order_once_its_issuer_has_it_back() {
    let (mut cluster, id) = join_with_an_old_copy(false);
    ["ic", "d1"].into_iter().for_each(|unit| cluster.restart(unit, StartDisk::Empty));
    cluster.start(STRIKE, StartDisk::Empty);
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn a_second_start_does_not_make_a_radio_s_copy_true() {
    let (mut cluster, id) = join_with_an_old_copy(true);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), []);
}

#[test]
fn a_copy_that_no_unit_vouches_for_holds_up_no_later_order() {
    let (mut cluster, first) = join_with_an_old_copy(false);
    // The crew's own radio brings the next from another team, which has no use for the first.
    cluster.walk(NEXT_RADIO, "d1-s2-c1");
    cluster.start(NEXT_RADIO, StartDisk::Kept);
    cluster.at(NEXT_RADIO).call(place("d1-s2-c1")).unwrap();
    let next = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(NEXT_RADIO, &next);
    cluster.walk(NEXT_RADIO, NEXT_CREW);
    cluster.at(NEXT_RADIO).call(place(NEXT_CREW)).unwrap();
    cluster.expect_delivery(DEVICE, &next);
    assert_eq!(cluster.at(DEVICE).entries_for(&first), []);
    assert_eq!(cluster.at(DEVICE).entries_for(&next), [EntryType::Repeat]);
}

#[test]
#[ignore = "slow"]
fn no_swept_order_enters_the_inbox_of_a_radio_that_was_off() {
    for seed in 0..10 {
        let mut cluster = Cluster::ready("1x1x2x1", seed);
        let cancelled = cluster.at(CREW).evacuate(CREW);
        cluster.at(CREW).issue(NewCommand { expires_s: Some(600), ..evacuation(CREW) });
        cluster.run_for(MINUTE);
        cluster.kill(NEXT_RADIO);
        cluster.at(CREW).call(cancel(&cancelled)).unwrap();
        cluster.run_for(2 * HOUR);
        let reassigned = cluster.at(STRIKE).issue(reassignment(NEXT_RADIO, CREW));
        cluster.start(NEXT_RADIO, StartDisk::Kept);
        cluster.run_for(MINUTE);
        let entered: Vec<String> = cluster.at(NEXT_RADIO).inbox().into_iter().map(|entry| entry.id).collect();
        assert_eq!(entered, [reassigned], "seed {seed}");
    }
}

#[test]
fn nor_one_that_its_crew_held_while_both_were_off() {
    for seed in 0..10 {
        let mut cluster = Cluster::ready("1x1x1x1", seed);
        cluster.kill(DEVICE);
        cluster.at("ic").issue(NewCommand { expires_s: Some(600), ..evacuation("ic") });
        cluster.run_for(MINUTE);
        cluster.kill(CREW);
        cluster.run_for(2 * HOUR);
        [CREW, DEVICE].into_iter().for_each(|node| cluster.start(node, StartDisk::Kept));
        cluster.run_for(MINUTE);
        assert_eq!(cluster.at(DEVICE).inbox(), [], "seed {seed}");
    }
}
