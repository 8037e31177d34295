use std::collections::BTreeMap;

use echelon_api::Position;
use echelon_radio::LinkConditions;

use super::*;
use crate::{Fault, FaultId};

fn setup(shape: &str, load: Load) -> (Traffic, LinkGraph) {
    let tree = Chart::new(shape.parse().unwrap(), false, &[]).unwrap();
    (Traffic::new(&tree, &Share::whole_chart(&tree), load, 1), LinkGraph::new(tree, true, LinkConditions::default()))
}

fn play(traffic: &mut Traffic, graph: &LinkGraph, stream: Stream, seconds: u64) -> Vec<(NodeId, Wish)> {
    let (mut at, mut wishes) = (0, Vec::new());
    while let Some(next) = traffic.gap(stream).map(|gap| at + gap).filter(|&next| next < seconds * SECOND) {
        at = next;
        wishes.extend(traffic.arrival(stream, at, graph));
    }
    wishes
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value / expected - 1.0).abs() < tolerance, "{value} is not near {expected}");
}

fn share<T>(all: &[T], test: impl Fn(&T) -> bool) -> f64 {
    all.iter().filter(|item| test(item)).count() as f64 / all.len() as f64
}

fn metres(one: Position, other: Position) -> f64 {
    111_320.0 * (one.lat - other.lat).hypot((one.lon - other.lon) * one.lat.to_radians().cos())
}

#[test]
fn event_rates_follow_a_capped_zipf_law_around_the_mean() {
    let (mut traffic, graph) = setup("1x4x5x10", Load { skew: 1.0, critical_share: 0.05, ..Load::default() });
    let events = play(&mut traffic, &graph, Stream::Events, 1000);
    assert_near(events.len() as f64, 200_000.0, 0.01);
    let is_critical =
        |event: &NewEvent| event.class == EventClass::Critical && event.text.as_ref().unwrap().len() == 40;
    assert_near(share(&events, |(_, wish)| matches!(wish, Wish::Emit(event) if is_critical(event))), 0.05, 0.05);

    let mut counts = BTreeMap::<_, u32>::new();
    events.iter().for_each(|(device, _)| *counts.entry(device).or_default() += 1);
    let mut ranked: Vec<_> = counts.values().copied().collect();
    ranked.sort_unstable_by(|one, other| other.cmp(one));
    assert!(ranked[0] != *counts.values().next().unwrap(), "ranks are shuffled");
    // The first rank would have 34 times the mean and is capped at 20; the second has 17.
    assert_near(f64::from(ranked[0]) / f64::from(ranked[1]), 20.0 / 17.01, 0.04);
    assert_near(f64::from(ranked[1]) / f64::from(ranked[7]), 4.0, 0.08);
}

#[test]
fn a_rate_of_zero_has_no_arrivals() {
    let (mut traffic, _) = setup("1x1x1x1", Load { moves_per_h: 0.0, ..Load::default() });
    assert_eq!(traffic.gap(Stream::Moves), None);
}

#[test]
fn devices_come_in_four_kinds_that_move_at_their_speeds() {
    let (mut traffic, graph) = setup("1x4x5x10", Load::default());
    let rng = &mut generator(1, "test", 0);
    let mut speeds = BTreeMap::<String, Vec<f64>>::new();
    for device in graph.whereabouts().below(NodeId::IC, Tier::Device) {
        let [first, second] = [0, 30].map(|s| traffic.event(rng, device, s * SECOND, EventClass::Telemetry, 0));
        let names = first.readings.keys().map(String::as_str).collect::<Vec<_>>().join(" ");
        speeds.entry(names).or_default().push(metres(first.position.unwrap(), second.position.unwrap()) / 30.0);
    }
    let kinds = [
        ("battery_pct", 140, 1.0),
        ("water_l", 30, 10.0),
        // Two fixes with 3 m of noise on each axis are 5.3 m apart on average.
        ("humidity_pct temperature_c wind_deg wind_kph", 20, 5.3 / 30.0),
        ("altitude_m battery_pct", 10, 20.0),
    ];
    for (readings, count, speed) in kinds {
        assert_eq!(speeds[readings].len(), count);
        assert_near(speeds[readings].iter().sum::<f64>() / count as f64, speed, 0.25);
    }
}

#[test]
fn every_reading_has_fresh_noise_of_three_last_digits() {
    let (mut traffic, graph) = setup("1x1x1x20", Load::default());
    let rng = &mut generator(1, "test", 0);
    for device in graph.whereabouts().below(NodeId::IC, Tier::Device) {
        let events: Vec<_> = (0..2000).map(|_| traffic.event(rng, device, 0, EventClass::Telemetry, 0)).collect();
        for name in events[0].readings.keys() {
            let squares = events.windows(2).map(|pair| (pair[0].readings[name] - pair[1].readings[name]).powi(2));
            assert!((squares.sum::<f64>() / 4000.0).sqrt() > 0.27, "{name}");
        }
    }
}

#[test]
fn each_change_of_capabilities_changes_something() {
    let (mut traffic, graph) = setup("1x1x1x20", Load { capability_changes_per_h: 100.0, ..Load::default() });
    let devices = graph.whereabouts().below(NodeId::IC, Tier::Device).into_iter();
    let mut held: BTreeMap<_, _> = devices.map(|device| (device, traffic.capabilities(device))).collect();
    let changes = play(&mut traffic, &graph, Stream::Capabilities, 3600);
    assert_near(changes.len() as f64, 2000.0, 0.1);
    for (device, wish) in changes {
        let Wish::SetCapabilities(new) = wish else { panic!("{wish:?}") };
        assert_ne!(held.insert(device, new.clone()), Some(new));
    }
}

#[test]
fn moves_are_mostly_short_and_never_cross_a_cut() {
    let (mut traffic, mut graph) = setup("20x20x3x1", Load { moves_per_h: 10.0, ..Load::default() });
    let tree = graph.whereabouts().tree().clone();
    let ridge = tree.find("d1-s1").unwrap();
    graph.begin(ridge, FaultId(1), Fault::Cut {});
    let moves = play(&mut traffic, &graph, Stream::Moves, 3600).into_iter().map(|(device, wish)| match wish {
        Wish::Move { crew } => (tree.parent(device).unwrap(), crew),
        wish => panic!("{wish:?}"),
    });
    let moves: Vec<_> = moves.collect();
    assert_near(moves.len() as f64, 12_000.0, 0.03);
    assert!(moves.iter().all(|&(from, to)| from != to && tree.contains(ridge, from) == tree.contains(ridge, to)));
    let inside = |tier| share(&moves, |&(from, to)| tree.ancestor(from, tier) == tree.ancestor(to, tier));
    assert_near(inside(Tier::Strike), 0.61, 0.03);
    assert_near(inside(Tier::Division), 0.905, 0.02);
}

#[test]
fn notices_go_to_the_issuers_own_people_with_distinct_texts() {
    let (mut traffic, graph) = setup("3x4x2x5", Load::default());
    let tree = graph.whereabouts().tree();
    let notices = play(&mut traffic, &graph, Stream::Commands, 36_000).into_iter().map(|(issuer, wish)| match wish {
        Wish::Issue { command, cancel_after } => {
            (issuer, tree.find(&command.target).unwrap(), command.text, cancel_after)
        }
        wish => panic!("{wish:?}"),
    });
    let notices: Vec<_> = notices.collect();
    assert_near(notices.len() as f64, 16.0 * 600.0, 0.03);
    assert!(
        notices.iter().all(|&(issuer, target, ..)| tree.tier(issuer) <= Tier::Strike && tree.contains(issuer, target))
    );
    assert_near(share(&notices, |(issuer, target, ..)| issuer == target), 0.2, 0.06);
    assert_near(share(&notices, |&(_, target, ..)| tree.is_device(target)), 0.3, 0.06);
    assert_near(share(&notices, |(.., cancel_after)| cancel_after.is_some()), 0.1, 0.1);
    let texts: BTreeSet<_> = notices.iter().map(|(_, _, text, _)| text).filter(|text| text.len() == 40).collect();
    assert_eq!(texts.len(), notices.len());
}

#[test]
fn text_has_exactly_the_length_asked_for() {
    let rng = &mut generator(1, "test", 0);
    for bytes in 0..=1000 {
        let text = text::text(rng, false, bytes);
        assert!(text.len() == bytes && !text.contains(['{', '}']) && text.trim() == text, "{text:?}");
    }
}
