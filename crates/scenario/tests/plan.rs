//! Reading scenarios that have a deputy, or that change the tree.

use echelon_incident::Tier;
use echelon_scenario::{Chart, Scenario};

const SHIFT_CHANGE: &str = include_str!("../../../scenarios/season-shift-change.toml");
const POST_DIES: &str = include_str!("../../../scenarios/season-post-dies.toml");

fn with_steps(steps: &[&str]) -> String {
    let steps: Vec<_> = steps.iter().zip(1..).map(|(keys, at_s)| format!("{{ at_s = {at_s}, {keys} }}")).collect();
    format!("shape = '2x2x2x2'\nduration_s = 60\nstep = [{}]\n", steps.join(", "))
}

fn additions(chart: &Chart) -> Vec<String> {
    chart.units().filter(|&unit| chart.added_with(unit) == Some(unit)).map(|unit| chart.name(unit)).collect()
}

#[test]
fn the_scenarios_of_a_season_are_valid_on_any_seed_and_number_their_units_in_advance() {
    let post_dies: Scenario = POST_DIES.parse().unwrap();
    assert!(post_dies.deputy && post_dies.posts_kbps == 256.0);
    let on_seed = |seed| {
        let scenario = Scenario { seed, ..SHIFT_CHANGE.parse().unwrap() };
        scenario.validate().unwrap();
        assert_eq!(scenario.chart().ids(Tier::Device).len(), 3000 + 200 + 6 * 50);
        additions(&scenario.chart())
    };
    let drawn: Vec<_> = (1..=10).map(on_seed).collect();
    assert!(drawn.iter().all(|names| names.len() == 7 && names[0] == "d4"));
    assert!(drawn[0] == on_seed(1) && drawn.iter().any(|names| *names != drawn[0]));
}

#[test]
fn a_steps_names_are_looked_up_at_its_time() {
    let scenario: Scenario = with_steps(&[
        "do = 'add_unit', nodes = ['d2', 'd2'], shape = '1x1'",
        "do = 'retire', nodes = ['d1-s2', 'd2-s3']",
        "do = 'move_unit', nodes = 'd2-s4', to = 'd1'",
        "do = 'add_unit', nodes = { tier = 'strike', count = 9, under = 'd1' }, shape = '3'",
        "do = 'kill', nodes = 'd2-s4-c2-u3'",
    ])
    .parse()
    .unwrap();
    assert_eq!(additions(&scenario.chart()), ["d2-s3", "d2-s4", "d1-s1-c3", "d2-s4-c2"]);
}

#[test]
fn a_change_that_could_not_be_made_is_refused_with_its_step_and_its_cause() {
    let add = "do = 'add_unit', nodes = 'd1', shape = '2x2'";
    let steal = "do = 'replace_relay', nodes = 'd1'";
    let cases: [(&[&str], &str); 22] = [
        (&["do = 'add_unit', nodes = 'd1'"], "shape"),
        (&["do = 'add_unit', nodes = 'd1', shape = 'big'"], "\"big\" must be like"),
        (&["do = 'add_unit', nodes = 'd1', shape = '20'"], "is a strike team, so its shape must be like \"5x10\""),
        (&["do = 'add_unit', nodes = { tier = 'crew' }, shape = '2'"], "no unit can go under"),
        (&["do = 'kill', nodes = 'd1-s3-c1'", add], "step 1: nodes: d1-s3-c1 is added at 2 s"),
        (&["do = 'retire', nodes = 'd1-s3'", add], "step 1: nodes: this shape has no node \"d1-s3\""),
        (&["do = 'move_unit', nodes = 'd1-s1'"], "to"),
        (&["do = 'move_unit', nodes = 'd1', to = 'any'"], "only strike teams and crews"),
        (&["do = 'move_unit', nodes = 'd1-s1', to = 'd2-s1'"], "of tier division"),
        (&["do = 'move_unit', nodes = 'd1-s1', to = 'd1'"], "under d1 by then already"),
        (
            &["do = 'retire', nodes = 'd2'", "do = 'move_unit', nodes = 'd1-s1', to = 'd2'"],
            "step 2: to: d2 has been retired",
        ),
        (&["do = 'retire', nodes = 'd2'", "do = 'move_unit', nodes = 'd1-s1', to = 'any'"], "no other division"),
        (&["do = 'retire', nodes = 'ic'"], "ic is not a division"),
        (&["do = 'retire', nodes = 'd1', for_s = 5"], "for_s"),
        (&["do = 'retire', nodes = 'd1-s1', issuer = 'd1'"], "no command post"),
        (&["do = 'retire', nodes = 'd1', issuer = 'ic2'"], "without `deputy = true`"),
        (&["do = 'replace_relay', nodes = 'd1-s1-c1-u1'"], "is not a division"),
        (&["do = 'replace_relay', nodes = 'd1', every_s = 0, times = 501"], "500 times at most"),
        (&["do = 'clear', nodes = 'd1@old'", steal], "no d1@old until after a replace_relay"),
        (&["do = 'replace_relay', nodes = 'd1', stolen = false", "do = 'clear', nodes = 'd1@old'"], "stolen = true"),
        (&[steal, "do = 'kill', nodes = 'd1@old'"], "can only issue, cancel and clear"),
        (&[steal, "do = 'retire', nodes = 'd1-s1', issuer = 'd1@old'"], "can only issue, cancel and clear"),
    ];
    let top_level = [
        ("posts_kbps = 64", "needs `deputy = true`"),
        ("deputy = true\nposts_kbps = 0", "posts_kbps"),
        ("deputy = 2", "deputy"),
        ("uplink_kbps.division = 0", "uplink_kbps.division is 0"),
        ("uplink_kbps.ic = 1000", "a command post has no uplink"),
        ("uplink_kbps.team = 1000", "`strike`"),
        ("uplink_kbps.device = 64\nnet.tiers = ['crew']", "shared net"),
    ];
    let top_level = top_level.map(|(keys, words)| (with_steps(&[]) + keys, words));
    for (text, words) in cases.map(|(steps, words)| (with_steps(steps), words)).into_iter().chain(top_level) {
        let error = text.parse::<Scenario>().expect_err(&text).to_string();
        assert!(error.contains(words), "{error:?} does not say {words}");
    }
}
