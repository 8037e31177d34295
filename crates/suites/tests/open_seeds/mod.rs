//! Wrong results that the swarm has found, each under many seeds. Each has a file in `journal/bugs`, and the `open_` ones are not fixed.

use echelon_scenario::Scenario;
use echelon_sim::{Options, run};

/// Tries several seeds, so that a change of timing does not hide the bug.
fn assert_never_shows(symptom: &str, text: &str) {
    assert_shows_in_none_of(64, symptom, text);
}

fn assert_shows_in_none_of(seeds: u64, symptom: &str, text: &str) {
    let scenario: Scenario = text.parse().unwrap();
    for seed in scenario.seed..scenario.seed + seeds {
        let report = run(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
        let mut examples = report.promises.values().flat_map(|verdict| &verdict.examples);
        assert_eq!(examples.find(|example| example.contains(symptom)), None, "seed {seed}");
    }
}

#[test]
#[ignore = "slow"]
fn an_old_chains_evacuation_of_an_area_does_not_bind_a_crew_long_after_its_move() {
    assert_never_shows("which did not bind it then", include_str!("../../../../journal/bugs/2628-2621030.toml"));
}

#[test]
#[ignore = "slow"]
fn lists_of_maydays_settle_after_a_callers_crew_is_moved_and_retired_as_gone() {
    assert_never_shows("still catching up, by its maydays", &crate::once_failed("tree-2621406"));
}

#[test]
#[ignore = "slow"]
fn a_newcomer_to_a_retired_crew_has_its_true_summary_after_a_restart() {
    assert_never_shows("as the roster digest of", &crate::once_failed("tree-2620487"));
}

#[test]
#[ignore = "slow"]
fn a_message_is_not_received_before_its_units_new_relay_has_it() {
    assert_never_shows("had a false receipt for", &crate::once_failed("tree-2621254"));
}

#[test]
fn a_radio_that_asks_its_holder_may_stay_pending_after_the_issuer_has_lost_its_disk() {
    for redraw in 0..4 {
        let text = format!("redraw = {redraw}\n{}", include_str!("../../../../journal/bugs/3732-1007.toml"));
        let report = run(&text.parse().unwrap(), &Options::default()).unwrap();
        let mut examples = report.promises.values().flat_map(|verdict| &verdict.examples);
        assert_eq!(examples.find(|example| example.contains("pending true")), None, "draw {redraw}");
    }
}

/// Its nets are overloaded, and in about half of all draws have not settled by the check.
const REPLACED_RADIO_ON_NETS: &str = include_str!("../../../../journal/bugs/3004-120000249.toml");

#[test]
fn an_old_chains_evacuation_neither_follows_a_later_joiner_nor_stays_listed_for_a_replaced_radio() {
    let play = |text: &str| run(&text.parse().unwrap(), &Options::default()).unwrap();
    let report = play(include_str!("../../../../journal/bugs/3004-110001282.toml"));
    assert!(!report.has_wrong(), "bug 3004: {report}");

    let report = play(REPLACED_RADIO_ON_NETS);
    let mut examples = report.promises.values().flat_map(|verdict| &verdict.examples);
    assert!(!report.has_lasting_wrong() && !examples.any(|it| it.contains("doesn't bind")), "bug 3004: {report}");
    // A report keeps few examples, so what is only late could hide that order. Once the nets have settled, nothing can.
    let report = play(&format!("quiet_s = 300\n{REPLACED_RADIO_ON_NETS}"));
    assert!(!report.has_wrong(), "bug 3004: {report}");
}

/// All that is promised of that scenario. The first run has its own seed, and the others make the failure certain.
#[test]
#[should_panic(expected = "bug 1833")]
fn open_nets_settle_after_a_move_amid_lost_disks_and_replaced_radios() {
    let scenario: Scenario = REPLACED_RADIO_ON_NETS.parse().unwrap();
    for seed in scenario.seed..scenario.seed + 64 {
        let report = run(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
        assert!(!report.has_lasting_wrong(), "seed {seed}: {report}");
        assert!(!report.has_wrong(), "bug 1833, seed {seed}: {report}");
    }
}

#[test]
fn a_moved_crew_and_its_new_team_do_not_go_on_listing_an_old_order_to_an_area() {
    let scenario = include_str!("../../../../journal/bugs/1583-2381455.toml").parse().unwrap();
    let report = run(&scenario, &Options::default()).unwrap();
    assert!(!report.has_wrong(), "bug 1583: {report}");
}

#[test]
#[ignore = "slow"]
fn a_division_may_list_the_order_of_a_team_that_was_moved_to_it_and_retired() {
    assert_never_shows("which doesn't bind it", include_str!("../../../../journal/bugs/3100-310000077.toml"));
}

/// `roll_calls::retirees` has the same fault with no draw.
#[test]
fn an_issuer_awaits_a_retired_radio_whose_serving_crew_has_left_it() {
    let scenario = include_str!("../../../../journal/bugs/3540-420000048.toml").parse().unwrap();
    let report = run(&scenario, &Options::default()).unwrap();
    assert!(!report.has_wrong(), "bug 3540: {report}");
}

/// `units::conflicts` has the same fault with no draw.
#[test]
fn lists_of_maydays_settle_after_moves_and_a_retirement() {
    let scenario = include_str!("../../../../journal/bugs/3541-420000045.toml");
    assert_shows_in_none_of(2, "still catching up, by its maydays", scenario);
}

#[test]
fn a_unit_is_sent_back_only_once_it_has_moved() {
    assert_shows_in_none_of(1, "but left out", include_str!("../../../../journal/bugs/4061-760048.toml"));
}

#[test]
#[ignore = "slow"]
fn a_roll_call_may_await_a_crew_whose_old_team_has_moved_into_the_target_until_it_hears_that_it_had_left() {
    let scenario: Scenario = include_str!("../../../../journal/bugs/3420-old-team-moves-on.toml").parse().unwrap();
    for seed in 1..=10 {
        let report = run(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
        assert!(!report.has_wrong(), "bug 3420, seed {seed}: {report}");
    }
}

/// The checker once called each of these wrong, under any draw.
#[test]
fn the_checker_accepts_what_only_a_replaced_radio_or_a_crew_that_has_gone_could_settle() {
    let scenarios = [
        include_str!("../../../../journal/bugs/4063-replaced-sender.toml"),
        include_str!("../../../../journal/bugs/4063-stolen-order-follows.toml"),
        include_str!("../../../../journal/bugs/6403-caller-gone-unheard.toml"),
    ];
    for text in scenarios {
        let report = run(&text.parse().unwrap(), &Options::default()).unwrap();
        assert!(!report.has_wrong(), "{text}{report}");
    }
}

/// For a fault that many draws of a scenario's losses show.
fn assert_shows_in_no_draw(draws: u32, symptom: &str, text: &str) {
    (1..=draws).for_each(|redraw| assert_shows_in_none_of(1, symptom, &format!("redraw = {redraw}\n{text}")));
}

/// It shows in 17 draws of 20.
#[test]
#[should_panic(expected = "had the doubt maybe_unseen")]
fn open_a_cancelled_order_that_a_radio_has_carried_brings_no_needless_doubt() {
    assert_shows_in_no_draw(
        32,
        "had the doubt maybe_unseen",
        include_str!("../../../../journal/bugs/1741-93000840.toml"),
    );
}

/// Bug 6403. One node's lists of maydays at a time are made stale, and only the old chain's are excused.
#[test]
fn a_caller_who_has_gone_unheard_excuses_no_stale_list_on_a_post_or_in_the_new_chain() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let scenario = include_str!("../../../../journal/bugs/6403-caller-gone-unheard.toml").parse().unwrap();
    run(&scenario, &Options { history: Some(file.path().into()), ..Options::default() }).unwrap();
    let history = std::fs::read_to_string(file.path()).unwrap();
    let is_blamed = |node: &str| {
        let make_stale = |line: &str| {
            let is_its_list =
                line.contains(&format!(r#""read":{{"node":"{node}","#)) && line.contains(r#""maydays":{"#);
            if is_its_list { line.replace(r#""stale":false"#, r#""stale":true"#) } else { line.to_owned() }
        };
        std::fs::write(file.path(), Vec::from_iter(history.lines().map(make_stale)).join("\n")).unwrap();
        let report = echelon_checker::check_file(file.path()).unwrap();
        let mut examples = report.promises.values().flat_map(|verdict| &verdict.examples);
        examples.any(|it| it.starts_with(&format!("{node} at")) && it.contains("still catching up, by its maydays"))
    };
    assert_eq!(["ic", "d2", "d2-s1", "d1", "d1-s1"].map(is_blamed), [true, true, true, false, false]);
}
