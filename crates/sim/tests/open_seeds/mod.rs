//! Wrong results that the swarm has found, and that are not fixed. Each has a file in `journal/bugs`.

use echelon_scenario::Scenario;
use echelon_sim::{Options, run};

/// Tries several seeds, so that a change of timing does not hide the bug.
fn assert_never_shows(symptom: &str, text: &str) {
    let scenario: Scenario = text.parse().unwrap();
    for seed in scenario.seed..scenario.seed + 64 {
        let report = run(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
        let mut examples = report.promises.values().flat_map(|verdict| &verdict.examples);
        assert_eq!(examples.find(|example| example.contains(symptom)), None, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "which did not bind it then")]
fn open_2628_an_old_chains_evacuation_of_an_area_does_not_bind_a_crew_long_after_its_move() {
    assert_never_shows("which did not bind it then", include_str!("../../../../journal/bugs/2628-2621030.toml"));
}
