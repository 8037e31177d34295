//! A radio whose crews don't lead to `ic` looks for one that does.

use super::{OTHER_TEAM, call_mayday, maydays_on};
use echelon_incident::{Settings, Tree};
use echelon_radio::LinkConditions;
use echelon_sim::{Cluster, Micros, SECOND, StartDisk};
use echelon_suites::*;

#[test]
fn a_radio_whose_team_is_cut_off_is_served_by_a_crew_that_is_not() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    let ridge = cluster.cut(STRIKE);
    cluster.bring_in_range(DEVICE, OTHER_TEAM);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &order);
    call_mayday(&mut cluster, DEVICE, "trapped");
    cluster.expect("the mayday", |cluster| ["ic", CREW].iter().all(|node| maydays_on(cluster, node) == ["trapped"]));
    let own = cluster.at(STRIKE).evacuate(STRIKE);
    cluster.expect_delivery(DEVICE, &own);
    cluster.mend(ridge);
    cluster.expect("it lets its host go", |cluster| cluster.at(DEVICE).status().links.len() == 1);
}

#[test]
fn radios_that_each_hear_one_crew_of_another_team_all_find_it_within_a_minute() {
    let mut cluster = Cluster::ready("1x14x5x1", 2);
    let pairs: Vec<_> = (0..12)
        .map(|n| (format!("d1-s{}-c{}-u1", 1 + n / 5, 1 + n % 5), format!("d1-s{}-c{}", 6 + n % 9, 1 + n % 5)))
        .collect();
    cluster.sever(|lower, _| pairs.iter().any(|(device, _)| device == lower));
    for (device, crew) in &pairs {
        cluster.bring_in_range(device, crew);
        call_mayday(&mut cluster, device, "trapped");
    }
    cluster.expect("every mayday", |cluster| maydays_on(cluster, "ic").len() == pairs.len());
}

#[test]
fn a_radio_that_hears_every_team_dials_none_because_ic_is_dead() {
    let mut cluster = Cluster::ready("1x8x1x1", 3);
    (2..=8).for_each(|team| cluster.bring_in_range(DEVICE, &format!("d1-s{team}-c1")));
    let sessions = cluster.at(DEVICE).counter("sessions_opened");
    cluster.kill("ic");
    cluster.run_for(300 * SECOND);
    assert_eq!(cluster.at(DEVICE).counter("sessions_opened"), sessions);
}

/// How long the mayday takes of a radio that restarts beside this crew. Only the units above the crew are running.
fn time_to_find(shape: &str, crew: &str) -> Micros {
    let tree = Tree::from_shape(shape.parse().unwrap());
    let mut cluster = Cluster::new(tree, Settings::default(), LinkConditions::default(), 10);
    let is_needed =
        |name: &String| name == "ic" || name == DEVICE || format!("{crew}-").starts_with(&format!("{name}-"));
    cluster.names().iter().filter(|name| !is_needed(name)).for_each(|name| cluster.kill(name));
    cluster.run_for(2 * MINUTE);
    cluster.walk(DEVICE, crew);
    cluster.restart(DEVICE, StartDisk::Kept);
    let began = cluster.now();
    call_mayday(&mut cluster, DEVICE, "trapped");
    let has_arrived =
        |cluster: &mut Cluster| maydays_on(cluster, "ic") == ["trapped"] && !cluster.at("ic").criticals().is_empty();
    assert!(cluster.run_until(20 * MINUTE, has_arrived));
    cluster.now() - began
}

#[test]
fn a_lost_radio_finds_the_last_of_many_teams_within_a_minute() {
    assert!(time_to_find("10x12x1x1", "d10-s12-c1") < MINUTE);
    assert!(time_to_find("1x40x5x1", "d1-s40-c5") < MINUTE);
}

#[test]
#[should_panic(expected = "bug 124")]
fn open_a_lost_radio_finds_the_last_of_two_thousand_crews_within_a_minute() {
    let took = time_to_find("10x40x5x1", "d10-s40-c5");
    assert!(took < MINUTE, "bug 124: {} s", took / SECOND);
}

#[test]
fn a_radio_that_another_division_serves_finds_a_crew_of_its_own_while_the_two_are_apart() {
    let radio = "d2-s1-c1-u1";
    let mut cluster = Cluster::ready("2x2x1x1", 1);
    cluster.kill("ic");
    cluster.sever(|lower, upper| lower == radio || lower[..2] != upper[..2]);
    cluster.bring_in_range(radio, CREW);
    assert!(cluster.run_until(5 * MINUTE, |cluster| cluster.at(radio).status().stranger.as_deref() == Some(CREW)));
    cluster.run_for(30 * SECOND);
    cluster.bring_in_range(radio, "d2-s2-c1");
    let order = cluster.at("d2").evacuate("d2");
    call_mayday(&mut cluster, radio, "trapped");
    cluster.run_for(MINUTE);
    let arrived = (cluster.at(radio).entries_for(&order).len(), maydays_on(&mut cluster, "d2").len());
    assert_eq!(arrived, (1, 1));
}

/// The radio reaches `ic` through `way`, while its division is cut off with `crew`, which then comes into range.
fn assert_found_past_a_way_to_ic(shape: &str, is_beyond: fn(&str) -> bool, way: &str, crew: &str) {
    let (radio, issuer) = ("d2-s1-c1-u1", "d2");
    let mut cluster = Cluster::ready(shape, 1);
    cluster.bring_in_range(radio, way);
    cluster.sever(|lower, upper| is_beyond(lower) != is_beyond(upper));
    cluster.run_for(MINUTE);
    let order = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(radio, &order);
    cluster.bring_in_range(radio, crew);
    let order = cluster.at(issuer).evacuate(issuer);
    call_mayday(&mut cluster, radio, "trapped");
    cluster.expect("the order and the mayday", |cluster| {
        cluster.at(radio).entries_for(&order).len() == 1
            && [issuer, "ic"].iter().all(|unit| maydays_on(cluster, unit) == ["trapped"])
    });
}

#[test]
fn a_radio_that_reaches_ic_finds_its_division_where_that_is_cut_off() {
    assert_found_past_a_way_to_ic("2x2x1x1", |name| name == "d2" || name.starts_with("d2-s2"), "d2-s1-c1", "d2-s2-c1");
}

#[test]
fn a_radio_that_reaches_ic_finds_its_division_through_a_crew_of_another() {
    assert_found_past_a_way_to_ic("3x1x1x1", |name| name == "d2" || name.starts_with("d1"), "d2-s1-c1", "d1-s1-c1");
}

#[test]
fn a_radio_that_reaches_ic_finds_its_division_through_a_crew_whose_root_that_is() {
    assert_found_past_a_way_to_ic("3x1x1x1", |name| name == "d2" || name.starts_with("d3"), CREW, "d3-s1-c1");
}

#[test]
fn a_radio_that_hears_every_team_dials_none_because_its_division_is_dead() {
    let mut cluster = Cluster::ready("1x8x1x1", 3);
    (2..=8).for_each(|team| cluster.bring_in_range(DEVICE, &format!("d1-s{team}-c1")));
    let sessions = cluster.at(DEVICE).counter("sessions_opened");
    cluster.kill("d1");
    cluster.run_for(300 * SECOND);
    cluster.restart("d1", StartDisk::Kept);
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).counter("sessions_opened"), sessions);
}

#[test]
fn radios_that_hear_other_divisions_too_get_their_cut_off_teams_order_in_time() {
    for seed in 1..=8 {
        let mut cluster = Cluster::ready("3x2x1x3", seed);
        let radios = Vec::from_iter((1..=2).flat_map(|team| (1..=3).map(move |n| format!("d3-s{team}-c1-u{n}"))));
        cluster.sever(|lower, upper| match radios.iter().any(|radio| radio == lower) {
            true => lower[..5] == upper[..5],
            false => lower.starts_with("d3") != upper.starts_with("d3"),
        });
        for radio in &radios {
            let crews = ["d1-s1-c1", "d1-s2-c1", "d2-s1-c1", "d2-s2-c1", "d3-s1-c1", "d3-s2-c1"];
            crews.iter().filter(|&crew| !radio.starts_with(crew)).for_each(|crew| cluster.bring_in_range(radio, crew));
        }
        cluster.run_for(3 * SECOND);
        let orders = ["d3-s1", "d3-s2"].map(|team| cluster.at(team).evacuate(team));
        let have_it = |cluster: &mut Cluster| {
            radios.iter().enumerate().all(|(n, radio)| cluster.at(radio).entries_for(&orders[n / 3]).len() == 1)
        };
        // It takes 10 s each to give up on its own crews, and to be sure that the two parts are apart. No wait begins again.
        assert!(cluster.run_until(40 * SECOND, have_it), "seed {seed}");
    }
}
