//! A new radio takes up the contest for its call sign's crew where the last one left it.

use echelon_api::{Capabilities, NewCommand, NewDevice, Request};
use echelon_incident::Credentials;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const SECOND_CREW: &str = "d1-s1-c2";
const THIRD_CREW: &str = "d1-s1-c3";

fn replace(cluster: &mut Cluster, crew: Option<&str>) -> Credentials {
    enrol(cluster, NewDevice { crew: crew.map(str::to_owned), ..replacement(DEVICE) })
}

fn reassign(cluster: &mut Cluster, issuer: &str, to: &str) -> String {
    let id = cluster.at(issuer).issue(reassignment(DEVICE, to));
    cluster.run_for(20 * SECOND);
    id
}

#[track_caller]
fn assert_ends_in(cluster: &mut Cluster, credentials: Credentials, crew: &str, asks_of: Option<&str>) {
    let mut radio = switch_on(cluster, credentials);
    radio.run_for(cluster, MINUTE);
    let status = radio.status();
    assert_eq!((status.parent.as_deref(), status.maybe_crew.as_deref()), (Some(crew), asks_of));
    assert_eq!(cluster.at("ic").member(DEVICE).crew, crew);
}

#[test]
fn it_obeys_a_later_order_with_the_version_of_the_one_that_the_last_radio_obeyed() {
    for first in [SECOND_CREW, "d1-s2-c1"] {
        let mut cluster = Cluster::ready("1x2x3x1", 1);
        cluster.cut("d1");
        reassign(&mut cluster, "d1", first);
        cluster.kill(DEVICE);
        reassign(&mut cluster, "ic", THIRD_CREW);
        cluster.heal();
        cluster.expect("ic has heard of the move", |cluster| cluster.at("ic").member(DEVICE).crew == first);
        let credentials = replace(&mut cluster, None);
        assert_ends_in(&mut cluster, credentials, THIRD_CREW, None);
    }
}

#[test]
fn a_radio_that_was_never_switched_on_loses_no_order() {
    let mut cluster = Cluster::ready("1x1x2x1", 2);
    cluster.cut(STRIKE);
    reassign(&mut cluster, STRIKE, SECOND_CREW);
    cluster.kill(DEVICE);
    replace(&mut cluster, None);
    cluster.heal();
    cluster.run_for(MINUTE);
    let credentials = replace(&mut cluster, None);
    assert_ends_in(&mut cluster, credentials, SECOND_CREW, None);
}

#[test]
fn a_named_crew_loses_to_a_later_order_of_a_team_that_had_not_heard_of_it() {
    for radios in 1..=2 {
        let mut cluster = Cluster::ready("1x1x2x1", 3);
        cluster.kill(DEVICE);
        cluster.cut(STRIKE);
        let mut credentials = replace(&mut cluster, Some(CREW));
        cluster.run_for(15 * SECOND);
        reassign(&mut cluster, STRIKE, SECOND_CREW);
        if radios == 2 {
            credentials = replace(&mut cluster, None);
        }
        cluster.heal();
        assert_ends_in(&mut cluster, credentials, SECOND_CREW, None);
    }
}

#[test]
fn a_named_crew_holds_against_an_earlier_order_that_ic_had_not_heard_of() {
    let mut cluster = Cluster::ready("1x1x3x1", 4);
    cluster.kill(DEVICE);
    cluster.cut(STRIKE);
    reassign(&mut cluster, STRIKE, SECOND_CREW);
    let credentials = replace(&mut cluster, Some(THIRD_CREW));
    cluster.heal();
    assert_ends_in(&mut cluster, credentials, THIRD_CREW, Some(SECOND_CREW));
}

#[test]
fn an_order_that_a_named_crew_overruled_stays_so_for_every_later_radio() {
    let mut cluster = Cluster::ready("1x1x3x1", 5);
    cluster.kill(DEVICE);
    reassign(&mut cluster, "ic", SECOND_CREW);
    for crew in [Some(THIRD_CREW), None, None] {
        let credentials = replace(&mut cluster, crew);
        assert_ends_in(&mut cluster, credentials, THIRD_CREW, None);
    }
}

/// `ic`'s two orders have higher versions than the team's later one.
fn settled_against_higher_versions() -> Cluster {
    let mut cluster = Cluster::ready("1x1x3x1", 6);
    cluster.cut(STRIKE);
    for (issuer, to) in [("ic", CREW), ("ic", SECOND_CREW), (STRIKE, THIRD_CREW)] {
        reassign(&mut cluster, issuer, to);
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!((cluster.at(DEVICE).inbox().len(), cluster.at("ic").member(DEVICE).crew), (3, THIRD_CREW.to_owned()));
    cluster
}

#[test]
fn an_order_that_has_lost_moves_no_new_radio() {
    let mut cluster = settled_against_higher_versions();
    cluster.kill(DEVICE);
    let credentials = replace(&mut cluster, None);
    assert_ends_in(&mut cluster, credentials, THIRD_CREW, None);
}

#[test]
fn an_order_that_has_lost_moves_no_empty_disk_though_no_node_knows_an_age() {
    let mut cluster = settled_against_higher_versions();
    let nodes = cluster.names();
    nodes.iter().for_each(|node| cluster.kill(node));
    nodes.iter().for_each(|node| cluster.start(node, if node == DEVICE { StartDisk::Empty } else { StartDisk::Kept }));
    cluster.run_for(2 * MINUTE);
    let status = cluster.at(DEVICE).status();
    assert_eq!((status.parent.as_deref(), status.maybe_crew), (Some(THIRD_CREW), None));
}

#[test]
fn a_move_of_the_last_radio_that_ic_had_not_heard_of_ends_an_order() {
    for (last, asks_of) in [(CREW, None), (THIRD_CREW, Some(THIRD_CREW))] {
        let mut cluster = Cluster::ready("1x1x3x1", 7);
        cluster.cut("d1");
        reassign(&mut cluster, STRIKE, SECOND_CREW);
        cluster.at(DEVICE).call(place(last)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        let credentials = replace(&mut cluster, None);
        cluster.heal();
        assert_ends_in(&mut cluster, credentials, CREW, asks_of);
    }
}

#[test]
fn one_that_has_obeyed_an_order_before_news_of_the_last_radios_move_asks_its_holder() {
    const AWAY: &str = "d1-s2-c1";
    let mut cluster = Cluster::ready("1x2x2x1", 9);
    cluster.cut("d1-s2");
    cluster.walk(DEVICE, AWAY);
    cluster.at(DEVICE).call(place(AWAY)).unwrap();
    cluster.expect("its new crew has heard", |cluster| cluster.at(AWAY).summary(AWAY).devices == 2);
    cluster.kill(DEVICE);
    assert_eq!(cluster.at("ic").member(DEVICE).crew, CREW);
    reassign(&mut cluster, "ic", SECOND_CREW);
    let credentials = replace(&mut cluster, None);
    let mut radio = switch_on(&cluster, credentials);
    radio.expect(&mut cluster, "the move", |radio, _| radio.status().parent.unwrap() == SECOND_CREW);
    cluster.heal();
    radio.expect(&mut cluster, "the question", |radio, _| radio.status().maybe_crew.as_deref() == Some(AWAY));
}

/// `ic` reassigns a radio that is out of range, and replaces it while another team is behind a ridge. Until the ridge ends, no node
/// in reach can tell whether the old radio had moved to that team.
#[test]
fn it_obeys_an_order_that_a_move_behind_a_ridge_may_have_overruled_and_asks_once_it_hears_of_one() {
    const FAR_CREW: &str = "d1-s2-c1";
    for has_moved in [true, false] {
        let mut cluster = Cluster::ready("1x2x2x1", 7);
        cluster.cut(DEVICE);
        let id = reassign(&mut cluster, "ic", SECOND_CREW);
        has_moved.then(|| cluster.at(DEVICE).call(place(FAR_CREW)).unwrap());
        cluster.kill(DEVICE);
        cluster.heal();
        cluster.cut("d1-s2");
        if has_moved {
            cluster.walk(DEVICE, FAR_CREW);
            cluster.start(DEVICE, StartDisk::Kept);
            cluster.run_for(MINUTE);
            assert!(cluster.at("d1-s2").roster(FAR_CREW).members.iter().any(|member| member.device == DEVICE));
            cluster.kill(DEVICE);
        }
        let credentials = replace(&mut cluster, None);
        let mut radio = switch_on(&cluster, credentials);
        for (knowing, question) in [(&["ic", "d1"][..], None), (&["ic", "d1", "d1-s2"], has_moved.then_some(FAR_CREW))]
        {
            radio.run_for(&mut cluster, MINUTE);
            let status = radio.status();
            assert_eq!((status.parent.as_deref(), status.maybe_crew.as_deref()), (Some(SECOND_CREW), question));
            assert!(knowing.iter().all(|unit| cluster.at(unit).member(DEVICE).crew == SECOND_CREW), "{has_moved}");
            assert_eq!(cluster.at("ic").roll_call(&id).applied_names.unwrap(), [DEVICE], "{has_moved}");
            cluster.heal();
        }
    }
}

/// An enrolment has room for fewer than these.
#[test]
fn it_asks_about_none_of_any_number_of_orders_that_have_lost() {
    let mut cluster = Cluster::ready("1x1x3x1", 10);
    cluster.cut(STRIKE);
    for _ in 0..40 {
        cluster.at("ic").issue(reassignment(DEVICE, SECOND_CREW));
    }
    cluster.run_for(30 * SECOND);
    reassign(&mut cluster, STRIKE, THIRD_CREW);
    cluster.heal();
    cluster.run_for(2 * MINUTE);
    assert_eq!(cluster.at(DEVICE).status().maybe_crew, None);
    cluster.kill(DEVICE);
    // No node then knows an age.
    let units = ["ic", "d1", STRIKE, CREW, SECOND_CREW, THIRD_CREW];
    units.iter().for_each(|unit| cluster.kill(unit));
    units.iter().for_each(|unit| cluster.start(unit, StartDisk::Kept));
    cluster.run_for(MINUTE);
    let credentials = replace(&mut cluster, None);
    assert_ends_in(&mut cluster, credentials, THIRD_CREW, None);
}

#[test]
fn it_asks_about_a_reassignment_that_the_last_radio_obeyed_unheard_and_that_has_ended() {
    for expires_s in [None, Some(20)] {
        let mut cluster = Cluster::ready("1x1x2x1", 11);
        cluster.cut(STRIKE);
        let id = cluster.at(STRIKE).issue(NewCommand { expires_s, ..reassignment(DEVICE, SECOND_CREW) });
        cluster.run_for(30 * SECOND);
        if expires_s.is_none() {
            cluster.call(STRIKE, cancel(&id)).unwrap();
        }
        cluster.kill(DEVICE);
        let credentials = replace(&mut cluster, None);
        cluster.heal();
        assert_ends_in(&mut cluster, credentials, CREW, Some(SECOND_CREW));
    }
}

#[test]
fn a_visitor_s_replacement_hears_of_the_last_radio_s_way_home() {
    const VISITED: &str = "d2-s1-c1";
    for is_ordered in [false, true] {
        let mut cluster = Cluster::ready("2x1x2x1", 12);
        cluster.walk(DEVICE, VISITED);
        cluster.at(DEVICE).call(place(VISITED)).unwrap();
        cluster.run_for(MINUTE);
        cluster.cut("d1");
        cluster.walk(DEVICE, CREW);
        cluster.at(DEVICE).call(place(CREW)).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        if is_ordered {
            reassign(&mut cluster, "ic", "d2-s1-c2");
        }
        let credentials = replace(&mut cluster, None);
        cluster.heal();
        cluster.run_for(20 * MINUTE);
        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        let status = radio.status();
        assert_eq!((status.parent.as_deref(), status.maybe_crew.as_deref()), (Some(VISITED), Some(CREW)));
    }
}

#[test]
fn it_asks_about_capabilities_that_ic_had_not_heard_of_unless_it_was_given_its_own() {
    let medics = |count| Capabilities::from([("medic".to_owned(), count)]);
    for (is_heard, given, asks_of) in
        [(false, None, Some(medics(2))), (false, Some(medics(3)), None), (true, None, None)]
    {
        let mut cluster = Cluster::ready("1x1x1x1", 13);
        if !is_heard {
            cluster.cut(STRIKE);
        }
        cluster.at(DEVICE).call(Request::SetCapabilities(medics(2))).unwrap();
        cluster.run_for(20 * SECOND);
        cluster.kill(DEVICE);
        let credentials = enrol(&mut cluster, NewDevice { capabilities: given, ..replacement(DEVICE) });
        cluster.heal();
        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(radio.status().maybe_capabilities, asks_of);
        radio.call(Request::SetCapabilities(medics(1))).unwrap();
        assert_eq!(radio.status().maybe_capabilities, None);
    }
}
