//! The swarm's own scenarios. Each seed turns on only some kinds of trouble, as a fault that is always present can
//! hide what others would show.

use echelon_incident::Tier;
use echelon_scenario::generator;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::{Choices, Draft, LINK, LOAD};
use super::{Novelty, plots, roll_calls, season};

const DEVICES_MAX: u32 = 36;
const TROUBLES_MAX: u32 = 12;
/// A plot's steps cost more than others, and get in each other's way.
const PLOTS_MAX: usize = 3;
const GUEST_CHANCE: f64 = 0.25;
const ROLL_CALL_CHANCE: f64 = 0.3;
const SECOND_DETOUR_CHANCE: f64 = 0.3;
/// Time for two detours, and for what the second lost to be overdue.
const SECOND_DETOUR_S: u32 = 130;
const LOST_ENTRY_CHANCE: f64 = 0.15;
/// What every third seed may draw as well.
const NOVELTIES: &[Novelty] =
    &[Novelty::Deputy, Novelty::AddUnit, Novelty::MoveUnit, Novelty::Retire, Novelty::ReplaceRelay];

const LINK_STEP: Choices =
    &[("kbps", &["2.4", "9.6"]), ("loss", &["0.6", "0.95"]), ("delay_ms", &["300", "2000"]), ("fade_ms", &["3000"])];
const UPLINK_STEP: Choices = &[("direction", &["\"up\"", "\"down\""])];
const KILL_STEP: Choices = &[("disk", &["\"empty\"", "\"old\"", "\"swapped\""]), ("old_by_s", &["2", "20"])];
const UNREADABLE_STEP: Choices = &[("share", &["0.05", "1"])];
const BURST_STEP: Choices = &[("count", &["3", "10"]), ("over_s", &["0", "10"])];

/// A trouble of one step.
const VERBS: [&str; 14] = [
    "cut",
    "cut_uplink",
    "link",
    "kill",
    "kill",
    "pause",
    "disk_full",
    "disk_unreadable",
    "command",
    "command",
    "move",
    "burst",
    "clear",
    "replace",
];

/// The seed's scenario, as the text of a file.
pub fn scenario_text(seed: u64) -> String {
    scenario_text_with(seed, if seed.is_multiple_of(3) { NOVELTIES } else { &[] })
}

/// The same, where the seed may draw these and no others. With none, the incident stays as `init` made it.
pub fn scenario_text_with(seed: u64, novelties: &[Novelty]) -> String {
    let mut rng = generator(seed, "swarm", 0);
    let mut fan_outs = std::iter::repeat_with(|| [3, 3, 3, 4].map(|most| rng.random_range(1..=most)));
    // With one strike team, no unit has anywhere to move to.
    let fits =
        |all: &[u32; 4]| all.iter().product::<u32>() <= DEVICES_MAX && (novelties.is_empty() || all[0] * all[1] > 1);
    let shape = fan_outs.find(fits).expect("the draws never end");
    let duration_s = rng.random_range(30..=200);
    let mut draft = Draft::new(rng, seed, shape, duration_s);
    draft.some(&[("neighbours", &["false"])], 0.25);
    draft.table("link", LINK, 0.15);
    draft.table("load", LOAD, 0.5);
    let kinds = draft.rng.random_range(1..=VERBS.len());
    let verbs: Vec<_> = VERBS.choose_multiple(&mut draft.rng, kinds).copied().collect();
    for _ in 0..draft.rng.random_range(1..=TROUBLES_MAX) {
        let verb = draft.pick(&verbs);
        step(&mut draft, verb);
    }
    for _ in 0..draft.rng.random_range(0..=PLOTS_MAX) {
        draft.pick(&plots::ALL)(&mut draft);
    }
    // These have numbers of their own, so that a seed without them draws what it always has.
    draft.rng = generator(seed, "swarm lost entries", 0);
    if draft.rng.random_bool(LOST_ENTRY_CHANCE) {
        plots::lost_entry(&mut draft);
    }
    draft.rng = generator(seed, "swarm second detours", 0);
    let has_ways_round = shape[1] > 1 && shape[2] > 1;
    if has_ways_round && duration_s >= SECOND_DETOUR_S && draft.rng.random_bool(SECOND_DETOUR_CHANCE) {
        plots::second_detour(&mut draft);
    }
    draft.rng = generator(seed, "swarm guests", 0);
    if draft.rng.random_bool(GUEST_CHANCE) {
        plots::guest(&mut draft);
    }
    draft.rng = generator(seed, "swarm roll calls", 0);
    if draft.rng.random_bool(ROLL_CALL_CHANCE) {
        draft.pick(&roll_calls::ALL)(&mut draft);
    }
    if !novelties.is_empty() {
        season::add_to(&mut draft, seed, novelties);
    }
    draft.finish()
}

fn step(draft: &mut Draft, verb: &str) {
    let at_s = if verb == "replace" { draft.quiet_moment() } else { draft.moment() };
    draft.begin_step(at_s, verb);
    if draft.rng.random_bool(0.4) {
        let (every_s, times) = (draft.pick(&[1.0, 7.0, 30.0]), draft.rng.random_range(2..=5));
        draft.repeat(every_s, times);
    }
    match verb {
        "command" => command(draft),
        "move" => {
            draft.nodes(Tier::Device);
            draft.word("to", "any");
        }
        "burst" => {
            draft.nodes(Tier::Strike);
            draft.some(BURST_STEP, 0.5);
            match draft.rng.random_range(0..3) {
                0 => draft.word("class", "telemetry"),
                1 => draft.word("kind", "mayday"),
                _ => {}
            }
        }
        "clear" => draft.nodes(Tier::Ic),
        "replace" => draft.nodes(Tier::Device),
        "cut" => fault(draft, Tier::Division, &[]),
        "cut_uplink" => fault(draft, Tier::Division, UPLINK_STEP),
        "link" => fault(draft, Tier::Division, LINK_STEP),
        "kill" => fault(draft, Tier::Ic, KILL_STEP),
        "disk_unreadable" => fault(draft, Tier::Ic, UNREADABLE_STEP),
        _ => fault(draft, Tier::Ic, &[]),
    }
}

fn fault(draft: &mut Draft, highest: Tier, choices: Choices) {
    draft.nodes(highest);
    draft.some(&[("for_s", &["0.1", "3", "20", "75"])], 0.85);
    draft.some(choices, 0.5);
}

fn command(draft: &mut Draft) {
    let issuer = draft.unit();
    let kind = draft.pick(&["evacuate", "notice", "reassign"]);
    draft.command(issuer, kind);
    draft.nodes(draft.tree.tier(issuer));
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;
    use echelon_scenario::Scenario;

    use super::*;

    #[test]
    fn every_seed_draws_a_valid_scenario_and_all_verbs_come_up() {
        let texts: Vec<_> = (0..2000).chain([u64::MAX]).map(scenario_text).collect();
        for text in &texts {
            text.parse::<Scenario>().unwrap_or_else(|error| panic!("{error}\n{text}"));
        }
        for verb in VERBS.into_iter().chain(["stay"]) {
            assert!(texts.iter().any(|text| text.contains(&format!("do = {verb:?}"))), "{verb}");
        }
    }

    /// A plot that makes a scenario invalid is dropped, so one that always did would never be seen.
    #[test]
    fn each_novelty_comes_up_often_and_only_where_it_is_allowed() {
        let marks = ["deputy = true", "\"add_unit\"", "\"move_unit\"", "\"retire\"", "@old"];
        for (&novelty, own) in Novelty::value_variants().iter().zip(marks) {
            let texts: Vec<_> = (0..60).map(|seed| scenario_text_with(seed, &[novelty])).collect();
            assert!(texts.iter().all(|text| text.parse::<Scenario>().is_ok()));
            for mark in marks {
                let count = texts.iter().filter(|text| text.contains(mark)).count();
                assert!(if mark == own { count >= 20 } else { count == 0 }, "{count} of {novelty:?} have {mark}");
            }
        }
    }
}
