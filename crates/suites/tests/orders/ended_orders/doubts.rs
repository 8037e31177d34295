//! A node that can't tell whether an order has ended says so, until it can.

use echelon_api::{CommandState, CommandsQuery, EntryType, NewCommand, Reply, Request, Stale, StateFilter};
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{NEXT_RADIO, join_with_an_old_copy};
use echelon_suites::*;

/// The order's state on that node, and the codes of its doubts.
pub fn listed(cluster: &mut Cluster, node: &str, id: &str) -> Option<(CommandState, Vec<String>)> {
    let query = CommandsQuery { unit: None, state: Some(StateFilter::All), stale: Some(Stale::Ok) };
    let Ok(Reply::Tallies(list)) = cluster.call(node, Request::Tallies(query)) else { return None };
    let order = list.tallies.into_iter().map(|tally| tally.command).find(|order| order.id == id)?;
    Some((order.state, codes(&order.doubts)))
}

#[test]
fn an_order_of_unknown_age_may_have_expired() {
    for is_one_left_on in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let brief = cluster.at("ic").issue(NewCommand { expires_s: Some(600), ..evacuation("ic") });
        let lasting = cluster.at("ic").evacuate("ic");
        cluster.run_for(10 * SECOND);
        assert_eq!(listed(&mut cluster, "ic", &brief), Some(with(CommandState::Standing, &[])));
        let off: Vec<String> = cluster.names().into_iter().filter(|node| !is_one_left_on || node != "d1").collect();
        off.iter().for_each(|node| cluster.kill(node));
        cluster.run_for(MINUTE);
        off.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
        cluster.run_for(MINUTE);
        let doubts: &[&str] = if is_one_left_on { &[] } else { &["maybe_expired"] };
        for node in cluster.names() {
            assert_eq!(listed(&mut cluster, &node, &brief), Some(with(CommandState::Standing, doubts)), "{node}");
            assert_eq!(listed(&mut cluster, &node, &lasting), Some(with(CommandState::Standing, &[])), "{node}");
        }
        assert_eq!(entered(&mut cluster, DEVICE, &brief), [with(EntryType::Applied, doubts)]);
        cluster.run_for(10 * MINUTE);
        assert_eq!(listed(&mut cluster, "ic", &brief), Some(with(CommandState::Expired, &[])));
    }
}

/// An emptied radio's mate returns on an old disk, and their crew restarts behind a ridge.
fn beside_an_old_disk(is_swept: bool, crews_disk: StartDisk) -> (Cluster, String) {
    let mut cluster = Cluster::ready("1x1x1x2", 1);
    let id = cluster.at("ic").evacuate(CREW);
    [DEVICE, MATE].into_iter().for_each(|device| cluster.expect_delivery(device, &id));
    cluster.run_for(10 * SECOND);
    let old = cluster.snapshot(DEVICE);
    if is_swept {
        cluster.at("ic").call(cancel(&id)).unwrap();
        assert!(cluster.run_until(120 * MINUTE, |cluster| cluster.at(CREW).counter("held_commands") == 0));
    }
    cluster.run_for(MINUTE);
    cluster.cut(CREW);
    cluster.restart(CREW, crews_disk);
    cluster.restart(MATE, StartDisk::Empty);
    cluster.restart(DEVICE, old);
    cluster.run_for(3 * MINUTE);
    (cluster, id)
}

#[test]
fn a_crew_that_has_kept_its_sweeps_passes_on_no_ended_order() {
    let (mut cluster, id) = beside_an_old_disk(true, StartDisk::Kept);
    assert_eq!(cluster.at(MATE).entries_for(&id), []);
}

/// The three nodes have the same disks and packets in both histories.
#[test]
fn an_order_that_only_a_mate_has_carried_is_unconfirmed_until_a_unit_can_say() {
    for is_swept in [true, false] {
        let (mut cluster, id) = beside_an_old_disk(is_swept, StartDisk::Empty);
        let unconfirmed = [with(EntryType::Repeat, &["unconfirmed"])];
        assert_eq!(entered(&mut cluster, MATE, &id), unconfirmed);
        assert_eq!(listed(&mut cluster, CREW, &id), Some(with(CommandState::Standing, &["unconfirmed"])));
        cluster.restart(MATE, StartDisk::Kept);
        assert_eq!(entered(&mut cluster, MATE, &id), unconfirmed);

        cluster.heal();
        let sure = [with(EntryType::Repeat, &[]), with(EntryType::Cancelled, &[])];
        cluster.expect("the doubt ends", |cluster| entered(cluster, MATE, &id) == sure[..1 + usize::from(is_swept)]);
    }
}

#[test]
fn a_radio_tells_its_holder_of_an_evacuation_that_it_keeps_out_of_the_inbox() {
    for (is_cancelled, entry) in [(false, EntryType::Repeat), (true, EntryType::Cancelled)] {
        let (mut cluster, id) = join_with_an_old_copy(is_cancelled);
        let doubts = cluster.at(DEVICE).status().doubts;
        assert_eq!(codes(&doubts), ["withheld_evacuation"]);
        assert!(doubts[0].text.contains(&evacuation(DEVICE).text) && doubts[0].names == [id.clone()], "{doubts:?}");
        assert_eq!(cluster.at(DEVICE).inbox(), []);

        let revision = |cluster: &mut Cluster| match cluster.call(DEVICE, Request::Revisions(Default::default())) {
            Ok(Reply::Revisions(revisions)) => revisions.status,
            other => panic!("{other:?}"),
        };
        cluster.start(STRIKE, StartDisk::Kept);
        let mut before = revision(&mut cluster);
        while !cluster.at(DEVICE).status().doubts.is_empty() {
            before = revision(&mut cluster);
            cluster.run_for(SECOND / 100);
            assert!(cluster.at(DEVICE).inbox().len() <= 1 && cluster.now() < HOUR);
        }
        cluster.run_for(SECOND);
        assert!(revision(&mut cluster) > before);
        cluster.expect("the inbox says", |cluster| cluster.at(DEVICE).entries_for(&id) == [entry]);
    }
}

#[test]
fn a_radio_whose_crew_answers_raises_no_such_alarm() {
    let mut cluster = Cluster::ready("1x1x2x1", 1);
    let id = cluster.at("ic").evacuate(super::NEXT_CREW);
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    cluster.call("ic", cancel(&id)).unwrap();
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.call(DEVICE, place(super::NEXT_CREW)).unwrap();
    assert!(!cluster.run_until(MINUTE, |cluster| !cluster.at(DEVICE).status().doubts.is_empty()));
}

#[test]
fn a_carrier_that_follows_its_mates_is_as_unsure_as_they_are() {
    let (mut cluster, id) = join_with_an_old_copy(true);
    cluster.start(NEXT_RADIO, StartDisk::Kept);
    for device in [NEXT_RADIO, DEVICE] {
        cluster.expect_delivery(device, &id);
        assert_eq!(entered(&mut cluster, device, &id), [with(EntryType::Repeat, &["unconfirmed"])], "{device}");
    }
    assert_eq!(cluster.at(DEVICE).status().doubts, []);
}

/// Bug 812. The first question finds no one who can say.
#[test]
fn the_units_above_an_issuer_end_their_doubt_when_it_returns() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    let id = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.run_for(MINUTE);
    let emptied = ["ic", "d1", "d1-s2", CREW];
    emptied.into_iter().chain([STRIKE]).for_each(|unit| cluster.kill(unit));
    emptied.into_iter().for_each(|unit| cluster.start(unit, StartDisk::Empty));
    cluster.run_for(2 * MINUTE);
    assert_eq!(listed(&mut cluster, "ic", &id), Some(with(CommandState::Standing, &["unconfirmed"])));
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    for unit in ["d1", "ic"] {
        assert_eq!(listed(&mut cluster, unit, &id), Some(with(CommandState::Standing, &[])), "{unit}");
    }
}
