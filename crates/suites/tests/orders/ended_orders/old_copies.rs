//! A copy that its end may not have reached is shown only once the units towards its issuer have been asked.

use echelon_api::{EntryType, Reply, Request};
use echelon_incident::Settings;
use echelon_radio::LinkOverride;
use echelon_sim::{Cluster, SECOND, StartDisk};

use super::{NEXT_CREW, NEXT_RADIO, join_with_an_old_copy};
use echelon_suites::*;

/// Where the radio is while `ic` gives it an evacuation and a reassignment, and then cancels a thousand orders.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Radio {
    Off,
    /// It has the orders for another crew of its team on its own disk, and joins that crew.
    HoldsThem,
    /// It runs all along, and is out of range until its division restarts.
    Away,
}

/// The division is off for the cancellations, and starts with so much to fetch that its units stop waiting. Gives the radio's
/// entries for the evacuation after a minute and at the end, and those for the reassignment.
fn after_a_mass_cancellation(radio: Radio, are_cancelled_too: bool) -> [Vec<EntryType>; 3] {
    let mut cluster = Cluster::ready("1x2x2x1", 5);
    let division: Vec<String> = cluster.names().into_iter().filter(|name| name != "ic" && name != DEVICE).collect();
    let (other_team, rest): (Vec<_>, Vec<_>) = division.iter().partition(|name| name.starts_with("d1-s2"));
    other_team.iter().for_each(|node| cluster.kill(node));
    (radio == Radio::HoldsThem).then(|| cluster.kill(NEXT_RADIO));
    (radio == Radio::Off).then(|| cluster.kill(DEVICE));
    let ridge = (radio == Radio::Away).then(|| cluster.cut(DEVICE));
    let mut ids: Vec<String> = (0..1_000).map(|_| cluster.at("ic").issue(notice("d1-s2"))).collect();
    let target = if radio == Radio::HoldsThem { NEXT_CREW } else { CREW };
    let evacuates = cluster.at("ic").evacuate(target);
    let moves = cluster.at("ic").issue(reassignment(target, "d1-s2-c1"));

    cluster.run_for(200 * SECOND);
    assert!(cluster.at(target).standing().contains(&moves));
    rest.iter().filter(|node| radio != Radio::HoldsThem || **node != NEXT_RADIO).for_each(|node| cluster.kill(node));
    (radio == Radio::HoldsThem).then(|| cluster.kill(DEVICE));
    ids.extend([evacuates.clone(), moves.clone()].into_iter().filter(|_| are_cancelled_too));
    ids.iter().for_each(|id| _ = cluster.call("ic", cancel(id)).unwrap());
    cluster.run_for(10 * SECOND);
    rest.iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    match ridge {
        Some(ridge) => cluster.mend(ridge),
        None => cluster.start(DEVICE, StartDisk::Kept),
    }
    (radio == Radio::HoldsThem).then(|| cluster.at(DEVICE).call(place(NEXT_CREW)).unwrap());
    cluster.run_for(MINUTE);
    let in_time = cluster.at(DEVICE).entries_for(&evacuates);
    cluster.run_for(2 * MINUTE);
    [in_time, cluster.at(DEVICE).entries_for(&evacuates), cluster.at(DEVICE).entries_for(&moves)]
}

#[test]
fn no_radio_shows_an_order_whose_cancellation_waits_in_its_division_s_backlog() {
    let entries =
        [Radio::Off, Radio::HoldsThem, Radio::Away].map(|radio| after_a_mass_cancellation(radio, true).concat());
    // A radio that has been off can't tell that it never showed them. The evacuation's cancellation passes the rest, within the minute.
    assert_eq!(entries, [&[EntryType::Cancelled; 3][..], &[EntryType::Cancelled; 2], &[]]);
}

#[test]
fn an_order_that_stands_does_not_wait_for_that_backlog() {
    for radio in [Radio::Off, Radio::HoldsThem, Radio::Away] {
        let [in_time, _, moves] = after_a_mass_cancellation(radio, false);
        assert_eq!(in_time.len(), 1, "{radio:?}");
        assert_eq!(moves.len(), usize::from(radio != Radio::HoldsThem), "{radio:?}");
    }
}

const HOST: &str = "d3-s1-c1";

/// A guest leaves its team's evacuation and mayday with a crew of another division, and goes home. Its mate is then switched on
/// beside that crew. Gives the mate's entries, and whether it ever listed the mayday.
fn second_guest(seed: u64, have_ended: bool) -> (Vec<EntryType>, bool) {
    let mut cluster = Cluster::ready("3x1x1x3", seed);
    cluster.change_uplink("d3", LinkOverride { delay_ms: Some(600.0), ..LinkOverride::default() });
    cluster.run_for(2 * MINUTE);
    cluster.kill(MATE);
    let order = cluster.at(STRIKE).evacuate(STRIKE);
    let mayday = cluster.at("d1-s1-c1-u3").emit(critical("mayday", "burned hand"));
    cluster.run_for(10 * SECOND);
    cluster.walk(DEVICE, HOST);
    cluster.run_for(90 * SECOND);
    assert_eq!(cluster.at(DEVICE).status().stranger.as_deref(), Some(HOST));
    expect_open(&mut cluster, &[DEVICE], &[&mayday]);
    cluster.walk(DEVICE, CREW);
    cluster.run_for(MINUTE);
    if have_ended {
        cluster.at(STRIKE).call(cancel(&order)).unwrap();
        clear(&mut cluster, "ic", &mayday);
    }
    cluster.run_for(MINUTE);
    cluster.walk(MATE, HOST);
    cluster.start(MATE, StartDisk::Kept);
    let lists_it = |reply| matches!(reply, Ok(Reply::Maydays(list)) if list.total > 0);
    let is_listed =
        cluster.run_until(MINUTE, |cluster| lists_it(cluster.call(MATE, Request::Maydays(Default::default()))));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.at(MATE).status().stranger.as_deref(), Some(HOST));
    (cluster.at(MATE).entries_for(&order), is_listed)
}

#[test]
fn a_former_host_gives_a_new_guest_no_order_that_has_ended() {
    (0..8).for_each(|seed| assert_eq!(second_guest(seed, true).0, [EntryType::Cancelled], "seed {seed}"));
}

#[test]
fn a_former_host_gives_a_new_guest_no_mayday_that_has_been_cleared() {
    (0..8).for_each(|seed| assert!(!second_guest(seed, true).1, "seed {seed}"));
}

#[test]
fn a_former_host_gives_a_new_guest_what_still_stands() {
    (0..4).for_each(|seed| assert_eq!(second_guest(seed, false), (vec![EntryType::Repeat], true), "seed {seed}"));
}

#[test]
fn a_radio_shows_the_order_that_it_has_carried_to_a_cut_off_crew_once_that_crew_s_radios_do() {
    let (mut cluster, id) = join_with_an_old_copy(false);
    cluster.start(NEXT_RADIO, StartDisk::Kept);
    [NEXT_RADIO, DEVICE].into_iter().for_each(|device| cluster.expect_delivery(device, &id));
}

#[test]
fn a_restart_of_its_crew_does_not_make_a_radio_s_copy_true() {
    let (mut cluster, id) = join_with_an_old_copy(true);
    cluster.restart(NEXT_CREW, StartDisk::Kept);
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).entries_for(&id), []);
}

#[test]
fn a_crew_speaks_for_a_radio_s_copy_after_a_restart_once_a_unit_has_vouched_for_it() {
    let (mut cluster, id) = join_with_an_old_copy(false);
    cluster.kill(DEVICE);
    cluster.start(STRIKE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    cluster.kill(STRIKE);
    cluster.restart(NEXT_CREW, StartDisk::Kept);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn a_crew_that_restarts_behind_a_ridge_speaks_for_its_own_disk() {
    let mut cluster = ready_with("1x1x1x1", Settings { neighbours: false, ..Settings::default() });
    cluster.kill(DEVICE);
    let id = cluster.at("ic").evacuate(CREW);
    cluster.run_for(10 * SECOND);
    cluster.cut(STRIKE);
    cluster.restart(STRIKE, StartDisk::Empty);
    cluster.restart(CREW, StartDisk::Kept);
    cluster.start(DEVICE, StartDisk::Kept);
    cluster.expect_delivery(DEVICE, &id);
}

#[test]
fn a_division_on_a_detour_speaks_for_a_reassignment_whose_issuer_is_away() {
    let (radio, mut cluster) = ("d3-s1-c1-u1", Cluster::ready("3x1x2x1", 6));
    cluster.kill(radio);
    let id = cluster.at("ic").issue(reassignment(radio, "d3-s1-c2"));
    cluster.run_for(10 * SECOND);
    cluster.kill("ic");
    ["d3", "d3-s1", "d3-s1-c1", "d3-s1-c2"].into_iter().for_each(|unit| cluster.restart(unit, StartDisk::Kept));
    cluster.start(radio, StartDisk::Kept);
    cluster.expect_delivery(radio, &id);
}
