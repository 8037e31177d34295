//! Small scenarios drawn from a seed, to find the failures that no one thought to write a scenario for.
//!
//! Each seed turns on only some kinds of trouble, as a fault that is always present can hide what others would show.

use std::fmt::Write;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::{iter, thread};

use echelon_incident::{NodeId, Tier, Tree};
use echelon_scenario::{Generator, Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::play::cores;
use crate::{Options, run};

const DEVICES_MAX: u32 = 36;
const STEPS_MAX: u32 = 12;

/// Each key with the values that it may take in place of its default.
type Choices = &'static [(&'static str, &'static [&'static str])];

const LINK: Choices = &[
    ("kbps", &["9.6", "64"]),
    ("loss", &["0", "0.1", "0.4"]),
    ("fade_ms", &["100", "1000"]),
    ("delay_ms", &["2", "100", "600"]),
    ("jitter_ms", &["10", "200"]),
    ("duplicate", &["0.02", "0.2"]),
    ("corrupt", &["0.01", "0.1"]),
    ("mtu", &["256", "576"]),
    ("queue_bytes", &["1500", "30000"]),
    ("duplex", &["\"half\""]),
];

const LOAD: Choices = &[
    ("events_per_s", &["0", "0.1", "3"]),
    ("skew", &["0", "1.2"]),
    ("critical_share", &["0.01", "0.05"]),
    ("capability_changes_per_h", &["30", "200"]),
    ("moves_per_h", &["10", "60", "200"]),
    ("commands_per_min", &["0", "4", "10"]),
    ("cancel_share", &["0", "0.5"]),
];

const LINK_STEP: Choices =
    &[("kbps", &["2.4", "9.6"]), ("loss", &["0.6", "0.95"]), ("delay_ms", &["300", "2000"]), ("fade_ms", &["3000"])];
const UPLINK_STEP: Choices = &[("direction", &["\"up\"", "\"down\""])];
const KILL_STEP: Choices = &[("disk", &["\"empty\"", "\"old\""]), ("old_by_s", &["2", "20"])];
const COMMAND_STEP: Choices =
    &[("text_bytes", &["12", "300", "1000"]), ("expires_s", &["5", "40"]), ("cancel_after_s", &["0", "0.3", "20"])];
const BURST_STEP: Choices = &[("class", &["\"telemetry\""]), ("count", &["3", "10"]), ("over_s", &["0", "10"])];

const VERBS: [&str; 11] =
    ["cut", "cut_uplink", "link", "kill", "kill", "pause", "disk_full", "command", "command", "move", "burst"];

/// The seed's scenario, as the text of a file.
pub fn scenario_text(seed: u64) -> String {
    let mut rng = generator(seed, "swarm", 0);
    let mut fan_outs = std::iter::repeat_with(|| [3, 3, 3, 4].map(|most| rng.random_range(1..=most)));
    let [d, s, c, u] = fan_outs.find(|all| all.iter().product::<u32>() <= DEVICES_MAX).expect("the draws never end");
    let shape = format!("{d}x{s}x{c}x{u}");
    let tree = Tree::from_shape(shape.parse().expect("the shape is small and has no zero"));
    let mut draft = Draft { duration_s: rng.random_range(30..=200), rng, tree, text: String::new() };

    draft.key("shape", format_args!("{shape:?}"));
    draft.key("duration_s", draft.duration_s);
    // TOML's integers are signed.
    draft.key("seed", seed & (u64::MAX >> 1));
    draft.some(&[("neighbours", &["false"])], 0.25);
    draft.text += "\n[link]\n";
    draft.some(LINK, 0.15);
    draft.text += "\n[load]\n";
    draft.some(LOAD, 0.5);
    let kinds = draft.rng.random_range(1..=VERBS.len());
    let verbs: Vec<_> = VERBS.choose_multiple(&mut draft.rng, kinds).copied().collect();
    for _ in 0..draft.rng.random_range(1..=STEPS_MAX) {
        let verb = draft.pick(&verbs);
        draft.step(verb);
    }
    draft.text
}

/// Runs the seed's scenario. An error says what failed: each broken promise with an example, or the node's panic.
fn try_seed(seed: u64) -> Result<(), String> {
    let scenario: Scenario = scenario_text(seed).parse().expect("the swarm draws valid scenarios");
    let report = run(&scenario, &Options::default()).map_err(|error| error.to_string())?;
    let broken = report.promises.iter().filter(|(_, verdict)| verdict.violations > 0).map(|(promise, verdict)| {
        format!("{promise} ({}): {}", verdict.violations, verdict.examples.first().map_or("", String::as_str))
    });
    if report.ok { Ok(()) } else { Err(broken.collect::<Vec<_>>().join("\n")) }
}

/// Runs seeds side by side, by default one on each core, and tells of each as it ends. Gives those that failed, sorted.
pub fn try_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    threads: Option<NonZeroUsize>,
    ended: impl Fn(u64, &Result<(), String>) + Sync,
) -> Vec<u64> {
    let seeds = Mutex::new(seeds);
    let fails = |&seed: &u64| {
        let result = try_seed(seed);
        ended(seed, &result);
        result.is_err()
    };
    // Plain threads, as one of rayon's would take up further seeds while it waited for a run's own pool.
    let work =
        || iter::from_fn(|| seeds.lock().expect("counting can't panic").next()).filter(fails).collect::<Vec<_>>();
    let mut failed: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.map_or_else(cores, NonZeroUsize::get)).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("the test bench itself panicked")).collect()
    });
    failed.sort_unstable();
    failed
}

struct Draft {
    rng: Generator,
    tree: Tree,
    duration_s: u32,
    text: String,
}

impl Draft {
    fn key(&mut self, key: &str, value: impl std::fmt::Display) {
        writeln!(self.text, "{key} = {value}").expect("a string takes any text");
    }

    fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).expect("there are values")
    }

    /// Sets each key with this chance.
    fn some(&mut self, choices: Choices, chance: f64) {
        for (key, values) in choices {
            if self.rng.random_bool(chance) {
                let value = self.pick(values);
                self.key(key, value);
            }
        }
    }

    fn step(&mut self, verb: &str) {
        self.text += "\n[[step]]\n";
        // Whole seconds make steps coincide, and the fractions land others amid what those set off.
        let at_s = f64::from(self.rng.random_range(0..self.duration_s)) + self.pick(&[0.0, 0.0, 0.001, 0.1, 0.5]);
        self.key("at_s", at_s);
        if self.rng.random_bool(0.4) {
            let (every_s, times) = (self.pick(&[1, 7, 30]), self.rng.random_range(2..=5));
            self.key("every_s", every_s);
            self.key("times", times);
        }
        self.key("do", format_args!("{verb:?}"));
        match verb {
            "command" => self.command(),
            "move" => {
                self.nodes(Tier::Device);
                self.key("to", "\"any\"");
            }
            "burst" => {
                self.nodes(Tier::Strike);
                self.some(BURST_STEP, 0.5);
            }
            "cut" => self.fault(Tier::Division, &[]),
            "cut_uplink" => self.fault(Tier::Division, UPLINK_STEP),
            "link" => self.fault(Tier::Division, LINK_STEP),
            "kill" => self.fault(Tier::Ic, KILL_STEP),
            _ => self.fault(Tier::Ic, &[]),
        }
    }

    /// From one tier, `highest` or lower.
    fn nodes(&mut self, highest: Tier) {
        let (tier, count) = (self.pick(&Tier::ALL[highest as usize..]), self.pick(&[1, 1, 2, 4]));
        self.key("nodes", format_args!("{{ tier = {:?}, count = {count} }}", tier.name()));
    }

    fn fault(&mut self, highest: Tier, choices: Choices) {
        self.nodes(highest);
        self.some(&[("for_s", &["0.1", "3", "20", "75"])], 0.85);
        self.some(choices, 0.5);
    }

    fn command(&mut self) {
        let tier = self.pick(&Tier::ALL[..4]);
        let issuer = NodeId(self.rng.random_range(self.tree.ids_below(NodeId::IC, tier)));
        self.key("issuer", format_args!("{:?}", self.tree.name(issuer)));
        let kind = self.pick(&["evacuate", "notice", "reassign"]);
        self.key("kind", format_args!("{kind:?}"));
        if kind == "reassign" {
            self.nodes(Tier::Device);
            self.key("to", "\"any\"");
        } else {
            self.nodes(tier);
        }
        self.some(COMMAND_STEP, 0.3);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_draws_a_valid_scenario_and_all_verbs_come_up() {
        let texts: Vec<_> = (0..500).chain([u64::MAX]).map(scenario_text).collect();
        for text in &texts {
            text.parse::<Scenario>().unwrap_or_else(|error| panic!("{error}\n{text}"));
        }
        for verb in VERBS {
            assert!(texts.iter().any(|text| text.contains(&format!("do = {verb:?}"))), "{verb}");
        }
    }
}
