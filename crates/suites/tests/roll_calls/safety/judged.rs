//! Answers and accounts in scenarios, as the checker judges them.

use echelon_sim::swarm::{scenario_text, try_seeds, with_answers, with_audiences};
use echelon_sim::{Options, run};

const SCENARIO: &str = include_str!("../../../../../scenarios/safety.toml");

#[test]
fn every_way_in_and_out_of_safety_keeps_the_promises_on_links_and_nets() {
    for nets in ["", "[net]\ntiers = ['crew', 'strike']\n"] {
        let scenario = SCENARIO.replacen("[load]", &format!("{nets}[load]"), 1).parse().unwrap();
        let report = run(&scenario, &Options::default()).unwrap();
        let spreads = &report.orders["everyone"];
        assert!(report.ok && spreads.answered_ms.n >= 20 && spreads.detailed_ms.n >= 6, "{report}");
    }
}

/// The account arrives after the `unable`, which its leader has not read. The checker fails a relay that lets it override that.
#[test]
fn a_leaders_late_account_amid_a_move_keeps_the_promises() {
    let scenario = "shape = '1x1x2x2'\nduration_s = 150\nstep = [
        { at_s = 1, do = 'command', nodes = 'ic' },
        { at_s = 10, do = 'account', nodes = 'd1-s1-c2-u2', by = 'd1', leader = 'd1-s1-c1-u1' },
        { at_s = 15, do = 'cut', nodes = 'd1-s1-c1-u1', for_s = 25 },
        { at_s = 16, do = 'account', nodes = 'd1-s1-c2-u1', by = 'd1', leader = 'd1-s1-c1-u1' },
        { at_s = 17, do = 'move', nodes = 'd1-s1-c2-u1', to = 'd1-s1-c1' },
        { at_s = 18, do = 'answer', nodes = 'd1-s1-c2-u1', reply = 'unable', over_s = 0 },
    ]";
    let report = run(&scenario.parse().unwrap(), &Options::default()).unwrap();
    assert!(report.ok, "{report}");
}

#[track_caller]
fn assert_no_fault(seeds: std::ops::RangeInclusive<u64>, draw: impl Fn(u64) -> String + Sync) {
    let tally = try_seeds(seeds, draw, None, |seed, failure| {
        failure.filter(|failure| failure.is_fault()).inspect(|failure| println!("seed {seed}: {failure}"));
    });
    assert!(tally.faults.is_empty(), "{tally}");
}

#[test]
#[ignore = "slow"]
fn the_first_seeds_of_the_swarm_show_no_fault_with_answers() {
    assert_no_fault(1..=24, |seed| with_answers(seed, &scenario_text(seed)));
    assert_no_fault(25..=32, |seed| with_audiences(seed, &with_answers(seed, &scenario_text(seed))));
}
