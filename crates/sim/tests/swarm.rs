//! Every promise, in the scenarios that the swarm draws from fixed seeds. `echelon sim --swarm` searches further.

use echelon_sim::swarm::{scenario_text, try_seeds};
use echelon_sim::{Options, run};

/// Each of these once failed. A change to how scenarios are drawn gives them other scenarios.
const ONCE_FAILED: [u64; 51] = [
    875, 2795, 3063, 3122, 4860, 7696, 7802, 8632, 9243, 31, 40, 42, 88, 105, 117, 118, 139, 154, 227, 239, 261, 271,
    283, 295, 303, 338, 358, 413, 476, 494, 1023, 2270, 212, 326, 460, 247, 602, 524, 582, 1365, 2483, 2808, 214, 593,
    2842, 3105, 1792, 5472, 6258, 926, 4700,
];

/// These failed on commands: old and empty disks, the order of an issuer's starts, and catching up.
const ONCE_FAILED_ON_COMMANDS: &[u64] = &[
    488, 545, 627, 699, 871, 1156, 1193, 1336, 1536, 1763, 2303, 2455, 2604, 3115, 3398, 4574, 4819, 4912, 4932, 5391,
    5432, 5618, 6280, 6941, 7841, 8067, 8108, 8809, 8824, 8909, 9256, 9604, 9967, 9981, 10067, 11243, 11659, 1069,
    1149, 2568, 2997, 3590, 6694, 7855, 8125, 8359, 14897,
];

/// Most of these have a link that loses 95%, where a deadline is partly luck.
const ONCE_FAILED_ON_BAD_LINKS: &[u64] = &[
    49, 66, 409, 507, 641, 669, 924, 1791, 2110, 2561, 2749, 2817, 2910, 3098, 3730, 3820, 3988, 4138, 4410, 4520,
    4917, 4924, 5273, 5579, 5958, 6033, 6163, 6180, 6337, 6593, 6664, 6785, 6795, 7087, 7208, 7325, 7415, 7467, 7492,
    7519, 7807, 7960, 8490, 8529, 8885, 9122, 9171, 9705, 9775, 30973, 31237, 31242, 31457, 31579, 32608, 33312, 33338,
    34106, 34553, 34668, 35625, 37564, 37705, 38035, 38084, 38353, 38852, 39423, 52044, 58993, 59911,
];

fn assert_all_pass(seeds: impl Iterator<Item = u64> + Send) {
    let failed = try_seeds(seeds, None, |seed, result| println!("seed {seed}: {result:?}"));
    assert!(failed.is_empty(), "{failed:?} failed; to look into one: echelon sim --swarm-scenario SEED");
}

#[test]
fn the_first_seeds_keep_every_promise() {
    assert_all_pass(1..=28);
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    assert_all_pass(ONCE_FAILED.into_iter());
}

#[test]
fn seeds_that_once_failed_on_commands_keep_every_promise() {
    assert_all_pass(ONCE_FAILED_ON_COMMANDS.iter().copied());
}

#[test]
fn seeds_that_once_failed_on_bad_links_keep_every_promise() {
    assert_all_pass(ONCE_FAILED_ON_BAD_LINKS.iter().copied());
}

/// The swarm's incidents are too small to show what only hundreds of movers do to a link's list of present devices.
#[test]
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
fn the_whole_counts_no_event_twice_while_a_division_has_yet_to_hear_of_a_move() {
    for seed in 1..=40 {
        let text = scenario_text(8273).replace("seed = 8273", &format!("seed = {seed}"));
        let report = run(&text.parse().unwrap(), &Options::default()).unwrap();
        assert!(report.ok, "seed {seed}: {:?}", report.promises);
    }
}
