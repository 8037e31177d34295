//! Whole scenarios under the checker. Each is played with one seed or draw after another, until one shows its bug.

use echelon_scenario::{Promise, Scenario};
use echelon_sim::{Options, run};

use super::SEEDS;

#[track_caller]
fn assert_never_says(bug: &str, promise: Promise, words: &str, scenarios: impl Iterator<Item = Scenario>) {
    for scenario in scenarios {
        let report = run(&scenario, &Options::default()).unwrap();
        let found = report.promises[&promise].examples.iter().find(|example| example.contains(words));
        assert_eq!(found, None, "bug {bug}, seed {}, draw {}", scenario.seed, scenario.redraw);
    }
}

fn seeds(text: &str) -> impl Iterator<Item = Scenario> {
    SEEDS.map(|seed| Scenario { seed, ..text.parse().unwrap() })
}

/// The same load and faults, with other losses.
fn draws(text: &str) -> impl Iterator<Item = Scenario> {
    (0..16).map(|redraw| Scenario { redraw, ..text.parse().unwrap() })
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 1160")]
fn open_two_crews_that_merge_on_narrowband_have_each_evacuation_in_a_minute() {
    let text = include_str!("../../../../journal/bugs/1160-two-crews-merge.toml");
    assert_never_says("1160", Promise::Delivered, "was due in the inbox", seeds(text));
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 5030")]
fn open_no_one_in_reach_shows_as_absent_after_batteries_are_changed_on_narrowband() {
    let text = include_str!("../../../../journal/bugs/5030-batteries-on-narrowband.toml");
    assert_never_says("5030", Promise::CountedOnce, "not present", seeds(text));
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 5030")]
fn open_no_one_in_reach_shows_as_absent_while_people_talk_on_the_channel() {
    let text = include_str!("../../../../journal/bugs/5030-task-force-under-voice.toml");
    assert_never_says("5030", Promise::CountedOnce, "not present", seeds(text));
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 5032")]
fn open_a_flood_of_critical_events_crosses_slow_links_in_time() {
    let text = include_str!("../../../../journal/bugs/5032-110000512.toml");
    assert_never_says("5032", Promise::Critical, "was due at ic", draws(text));
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 5034")]
fn open_a_message_reaches_a_whole_team_in_a_minute_on_sound_links() {
    let text = include_str!("../../../../journal/bugs/5034-110001070.toml");
    assert_never_says("5034", Promise::Critical, "lacked the message", draws(text));
}

/// The swarm's long quiet period rules out what is only late.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 6102")]
fn open_no_list_ends_without_a_mayday_after_thefts() {
    let texts = [
        include_str!("../../../../journal/bugs/6102/66001918.toml"),
        include_str!("../../../../journal/bugs/6102/66001953.toml"),
        include_str!("../../../../journal/bugs/6102/66001203.toml"),
        include_str!("../../../../journal/bugs/6102/66000075.toml"),
    ];
    for (redraw, text) in (0..16).flat_map(|redraw| texts.map(|text| (redraw, text))) {
        let scenario = Scenario { redraw, ..format!("quiet_s = 300\n{text}").parse().unwrap() };
        let report = run(&scenario, &Options::default()).unwrap();
        let mut examples = report.promises.values().flat_map(|verdict| &verdict.examples);
        let found = examples.find(|example| example.contains("ended without the mayday"));
        assert_eq!(found, None, "bug 6102, seed {}, draw {redraw}", scenario.seed);
    }
}
