//! No wrong result in any scenario, and no late one unless a link is bad. Lateness on bad links is partly chance, so
//! it is judged by its rate. `echelon sim --swarm` searches further.

mod open_seeds;
mod swarm_sample;

use std::fs;
use std::path::Path;

use echelon_sim::swarm::{Tally, bad_link_text, scenario_text, scenario_text_with, try_seeds};
use echelon_sim::{Options, run, trace};
use rayon::prelude::*;

/// Each is named for the seed that drew it when it failed, after `tree-` if it was drawn with changes to the tree.
const ONCE_FAILED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/once-failed");

const BAD_LINK_SEEDS: u64 = 4_000;
/// The release `ffcb3ca` failed this many of the first [`BASELINE_SEEDS`] scenarios of [`bad_link_text`].
const BASELINE_FAILED: f64 = 2_425.0;
const BASELINE_SEEDS: u64 = 20_000;
/// Of those scenarios' texts. If it changes, the baseline has to be measured again.
const BASELINE_HASH: &str = "5e3cf3c6954302ad";
/// Standard errors. A node that is no worse goes past it once in 740 times.
const ALLOWANCE: f64 = 3.0;

fn once_failed(name: &str) -> String {
    fs::read_to_string(Path::new(ONCE_FAILED).join(format!("{name}.toml"))).unwrap()
}

#[track_caller]
fn assert_no_fault(seeds: impl Iterator<Item = u64> + Send, draw: impl Fn(u64) -> String + Sync) -> Tally {
    let tally = try_seeds(seeds, draw, None, |seed, failure| {
        failure.filter(|failure| failure.is_fault()).inspect(|failure| println!("seed {seed}: {failure}"));
    });
    assert!(tally.faults.is_empty(), "wrong, or late with no bad link: {:?}", tally.faults);
    tally
}

#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault() {
    assert_no_fault(1..=100, scenario_text);
}

/// Every third seed draws a deputy or changes to the tree, which could hide what its other troubles would show.
#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault_on_a_fixed_tree() {
    assert_no_fault((3..=100).step_by(3), |seed| scenario_text_with(seed, &[]));
}

#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault_with_orders_to_lists_and_areas() {
    assert_no_fault(1..=24, |seed| echelon_sim::swarm::with_audiences(seed, &scenario_text(seed)));
}

#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault_with_changed_routes() {
    use echelon_sim::swarm::{departure_text, with_audiences, with_routes};
    assert_no_fault(1..=36, |seed| match seed % 4 {
        0 => with_routes(seed, &departure_text(seed)),
        1 => with_routes(seed, &with_audiences(seed, &scenario_text(seed))),
        _ => with_routes(seed, &scenario_text(seed)),
    });
}

#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault_with_leaders() {
    use echelon_sim::swarm::{with_leaders, with_routes};
    let draw = |seed| with_leaders(seed, &scenario_text(seed));
    assert_no_fault(1..=24, |seed| if seed % 2 == 0 { with_routes(seed, &draw(seed)) } else { draw(seed) });
}

/// Lateness is not judged, as these seeds meet the needless repeats of bug K32.
#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_wrong_result_with_bridges_and_repeaters() {
    let draw = |seed| echelon_sim::swarm::with_reach(seed, &scenario_text(seed));
    let tally = try_seeds(1..=24, draw, None, |seed, failure| {
        failure.inspect(|failure| println!("seed {seed}: {failure}"));
    });
    assert!(tally.wrong.is_empty(), "wrong: {:?}", tally.wrong);
}

#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault_with_messages_shifts_and_retirements_as_gone() {
    assert_no_fault(1..=24, |seed| echelon_sim::swarm::with_extras(seed, &scenario_text(seed)));
}

#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault_when_crews_are_moved_away_from_an_issuer() {
    assert_no_fault(1..=60, echelon_sim::swarm::departure_text);
}

#[test]
#[ignore = "slow"]
fn rebuilding_from_the_tree_at_random_changes_no_reply_and_no_packet() {
    (1..=24).into_par_iter().for_each(|seed| {
        let scenario = scenario_text_with(seed, &[]).parse().unwrap();
        let [plain, rebuilt] =
            [false, true].map(|retrees| trace(&scenario, &Options { retrees, ..Options::default() }));
        assert_eq!(plain.unwrap(), rebuilt.unwrap(), "seed {seed}");
    });
}

/// A guest's steps come last, and could hide what the others would show.
#[test]
#[ignore = "slow"]
fn the_first_seeds_show_no_fault_without_their_guests() {
    let without_guest = |seed| {
        let text = scenario_text_with(seed, &[]);
        let stay = text.find("do = \"stay\"")?;
        Some(text[..text[..stay].rfind("[[step]]").unwrap()].to_owned())
    };
    let seeds = (1..=100).filter(|&seed| without_guest(seed).is_some());
    assert!(assert_no_fault(seeds, |seed| without_guest(seed).unwrap()).seeds > 0);
}

#[test]
#[ignore = "slow"]
fn scenarios_that_once_failed_show_no_fault() {
    let files = fs::read_dir(ONCE_FAILED).unwrap().map(|file| file.unwrap().path());
    let names = Vec::from_iter(files.map(|path| path.file_stem().unwrap().to_str().unwrap().to_owned()));
    let (changing, fixed): (Vec<_>, Vec<_>) = names.iter().partition(|name| name.starts_with("tree-"));
    for (prefix, names) in [("tree-", changing), ("", fixed)] {
        println!("playing {prefix}SEED.toml");
        let seeds = names.into_iter().map(|name| name[prefix.len()..].parse().unwrap());
        assert!(assert_no_fault(seeds, |seed| once_failed(&format!("{prefix}{seed}"))).seeds > 0);
    }
}

/// The most late runs that are still consistent with the baseline's rate, by a one-sided test of two proportions.
fn late_max() -> f64 {
    let (seeds, baseline_seeds) = (BAD_LINK_SEEDS as f64, BASELINE_SEEDS as f64);
    let rate = BASELINE_FAILED / baseline_seeds;
    let standard_error = (rate * (1.0 - rate) * (1.0 / seeds + 1.0 / baseline_seeds)).sqrt();
    seeds * (rate + ALLOWANCE * standard_error)
}

#[test]
#[ignore = "slow"]
fn bad_links_give_no_wrong_result_and_are_late_no_more_often_than_at_the_baseline() {
    let texts: String = (1..=BASELINE_SEEDS).map(bad_link_text).collect();
    assert_eq!(&blake3::hash(texts.as_bytes()).to_hex()[..16], BASELINE_HASH, "the scenarios have changed");
    let late = assert_no_fault(1..=BAD_LINK_SEEDS, bad_link_text).late.len();
    println!("{late} of {BAD_LINK_SEEDS} were late, and the limit is {:.0}", late_max().floor());
    assert!(late as f64 <= late_max(), "to list them: echelon sim --bad-links --swarm 1..{BAD_LINK_SEEDS}");
}

/// The swarm's incidents are too small to show what only hundreds of movers do to a link's list of present devices.
#[test]
#[ignore = "slow"]
fn presence_settles_in_a_division_that_moves_have_shuffled() {
    let scenario = r#"
        shape = "1x6x3x70"
        duration_s = 143
        seed = 20064
        load = { skew = 1.2, moves_per_h = 10, commands_per_min = 0 }
        step = [
            { at_s = 53, do = "kill", nodes = "d1", for_s = 75 },
            { at_s = 80, do = "cut", nodes = { tier = "strike", count = 2 } },
        ]
    "#;
    let report = run(&scenario.parse().unwrap(), &Options::default()).unwrap();
    assert!(report.ok, "{:?}", report.promises);
}

/// One in twenty of these once counted a mover's last events in two divisions, in the moment after `ic` resumed.
#[test]
#[ignore = "slow"]
fn the_whole_counts_no_event_twice_while_a_division_has_yet_to_hear_of_a_move() {
    assert_no_fault(1..=40, |seed| once_failed("8273").replace("seed = 8273", &format!("seed = {seed}")));
}

/// Bug 2115.
#[test]
fn a_message_that_is_saved_while_reads_of_the_disk_fail_is_still_sent() {
    let scenario = r#"
        shape = "1x1x1x2"
        duration_s = 20
        step = [
            { at_s = 1, do = "disk_unreadable", nodes = "d1-s1-c1-u1", share = 1, for_s = 5 },
            { at_s = 2, do = "say", nodes = "d1-s1-c1-u1", to = "crew" },
        ]
    "#;
    let report = run(&scenario.parse().unwrap(), &Options::default()).unwrap();
    assert!(report.ok, "{:?}", report.promises);
}

/// Bug 3246.
#[test]
fn a_new_radio_has_a_current_list_of_maydays_though_the_old_one_was_last_in_a_crew_that_has_gone_home() {
    let scenario = r#"
        shape = "1x1x1x2"
        duration_s = 60
        load = { moves_per_h = 0, commands_per_min = 0, critical_share = 0 }
        step = [
            { at_s = 1, do = "burst", kind = "mayday", nodes = "d1-s1-c1-u1" },
            { at_s = 2, do = "add_unit", nodes = "ic", shape = "1x1x1" },
            { at_s = 20, do = "move", nodes = "d1-s1-c1-u1", to = "d2-s1-c1" },
            { at_s = 20.05, do = "retire", nodes = "d2" },
            { at_s = 35, do = "replace", nodes = "d1-s1-c1-u1" },
        ]
    "#;
    assert_no_fault(1..=4, |seed| format!("seed = {seed}\n{scenario}"));
}
