//! The first few seeds of each swarm, judged as the whole swarm is. The rest are slow. Nets have theirs in `net_movers`.

use echelon_sim::swarm::{
    bad_link_text, departure_text, on_nets, scenario_text, scenario_text_with, try_seeds, with_answers, with_audiences,
    with_extras, with_leaders, with_radios, with_reach, with_routes, with_setbacks,
};

use crate::{assert_no_fault, once_failed};

type Extra = fn(u64, &str) -> String;

fn drawn_with(extras: &[Extra]) -> impl Fn(u64) -> String + Sync {
    move |seed| extras.iter().fold(scenario_text(seed), |text, add| add(seed, &text))
}

#[track_caller]
fn assert_nothing_wrong(seeds: impl Iterator<Item = u64> + Send, draw: impl Fn(u64) -> String + Sync) {
    let tally = try_seeds(seeds, draw, None, |seed, failure| {
        failure.inspect(|failure| println!("seed {seed}: {failure}"));
    });
    assert!(tally.wrong.is_empty(), "{tally}");
}

#[test]
fn plain() {
    assert_no_fault(1..=3, scenario_text);
}

#[test]
fn on_a_fixed_tree() {
    assert_no_fault([3, 6].into_iter(), |seed| scenario_text_with(seed, &[]));
}

#[test]
fn with_orders_to_lists_and_areas() {
    assert_no_fault(1..=3, drawn_with(&[with_audiences]));
}

#[test]
fn with_messages_shifts_and_retirements_as_gone() {
    assert_no_fault(1..=3, drawn_with(&[with_extras]));
}

#[test]
fn with_changed_routes() {
    assert_no_fault(2..=3, drawn_with(&[with_routes]));
}

#[test]
fn with_answers_and_accounts() {
    assert_no_fault(1..=3, drawn_with(&[with_answers]));
}

#[test]
fn with_rivals_removals_revocations_and_thefts() {
    assert_no_fault(1..=3, drawn_with(&[with_answers, with_routes, with_setbacks]));
}

#[test]
fn with_orders_from_leaders() {
    assert_no_fault([1, 3].into_iter(), drawn_with(&[with_leaders]));
}

#[test]
fn with_crews_that_leave_an_issuer() {
    assert_no_fault(1..=4, departure_text);
}

#[test]
fn with_a_bad_link() {
    assert_no_fault(1..=32, bad_link_text);
}

#[test]
fn with_bridges_and_repeaters() {
    assert_nothing_wrong(1..=3, drawn_with(&[with_reach]));
}

#[test]
fn on_the_radios_that_crews_carry() {
    assert_nothing_wrong(1..=2, drawn_with(&[on_nets, with_radios]));
}

#[test]
fn of_those_that_once_failed() {
    assert_no_fault([31, 40, 42].into_iter(), |seed| once_failed(&seed.to_string()));
}
