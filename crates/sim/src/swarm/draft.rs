//! The text of a scenario file, as it is drawn key by key.

use std::fmt::{Display, Write};

use echelon_incident::{NodeId, Tier, Tree};
use echelon_scenario::{Generator, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;

pub(super) const STEP: &str = "\n[[step]]\n";

/// Each key with the values that it may take in place of its default.
pub(super) type Choices = &'static [(&'static str, &'static [&'static str])];

pub(super) const LINK: Choices = &[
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

pub(super) const LOAD: Choices = &[
    ("events_per_s", &["0", "0.1", "3"]),
    ("skew", &["0", "1.2"]),
    ("critical_share", &["0.01", "0.05"]),
    ("capability_changes_per_h", &["30", "200"]),
    ("moves_per_h", &["10", "60", "200"]),
    ("commands_per_min", &["0", "4", "10"]),
    ("cancel_share", &["0", "0.5"]),
];

pub(super) const COMMAND: Choices =
    &[("text_bytes", &["12", "300", "1000"]), ("expires_s", &["5", "40"]), ("cancel_after_s", &["0", "0.3", "20"])];

pub(super) struct Draft {
    pub(super) rng: Generator,
    pub(super) tree: Tree,
    duration_s: u32,
    pub(super) text: String,
}

impl Draft {
    /// Writes the top level's required keys.
    pub(super) fn new(rng: Generator, seed: u64, [d, s, c, u]: [u32; 4], duration_s: u32) -> Self {
        let shape = format!("{d}x{s}x{c}x{u}");
        let tree = Tree::from_shape(shape.parse().expect("the shape is small and has no zero"));
        let mut draft = Self { rng, tree, duration_s, text: String::new() };
        draft.word("shape", &shape);
        draft.key("duration_s", duration_s);
        // TOML's integers are signed.
        draft.key("seed", seed & (u64::MAX >> 1));
        draft
    }

    /// Goes on from the text of a scenario, and lets `amend` add keys to each of its steps.
    pub(super) fn amending(rng: Generator, plain: &Scenario, text: &str, amend: impl Fn(&mut Self, &str)) -> Self {
        let mut parts = text.split(STEP);
        let (tree, text) = (Tree::from_shape(plain.shape), parts.next().unwrap_or_default().to_owned());
        let mut draft = Self { rng, tree, duration_s: plain.duration_s as u32, text };
        for step in parts {
            draft.text += &format!("{STEP}{step}");
            amend(&mut draft, step);
        }
        draft
    }

    pub(super) fn finish(self) -> String {
        self.text
    }

    /// A step's unit may have been retired by then, or its leader may lead another unit.
    pub(super) fn add_if_valid(&mut self, add: impl FnOnce(&mut Self)) {
        let before = self.text.len();
        add(self);
        if self.text.parse::<Scenario>().is_err() {
            self.text.truncate(before);
        }
    }

    pub(super) fn key(&mut self, key: &str, value: impl Display) {
        writeln!(self.text, "{key} = {value}").expect("a string takes any text");
    }

    pub(super) fn word(&mut self, key: &str, word: &str) {
        self.key(key, format_args!("{word:?}"));
    }

    pub(super) fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).expect("there are values")
    }

    /// Sets each key with this chance.
    pub(super) fn some(&mut self, choices: Choices, chance: f64) {
        for (key, values) in choices {
            if self.rng.random_bool(chance) {
                let value = self.pick(values);
                self.key(key, value);
            }
        }
    }

    pub(super) fn table(&mut self, name: &str, choices: Choices, chance: f64) {
        self.text += &format!("\n[{name}]\n");
        self.some(choices, chance);
    }

    /// Whole seconds make steps coincide, and the fractions land others amid what those set off.
    pub(super) fn moment(&mut self) -> f64 {
        f64::from(self.rng.random_range(0..self.duration_s)) + self.pick(&[0.0, 0.0, 0.001, 0.1, 0.5])
    }

    /// No kill falls just after one, so a write that is made then has a known outcome.
    pub(super) fn quiet_moment(&mut self) -> f64 {
        f64::from(self.rng.random_range(0..self.duration_s)) + 0.27
    }

    /// By tier first, or nearly all would be crews.
    pub(super) fn unit(&mut self) -> NodeId {
        let tier = self.pick(&Tier::ALL[..4]);
        NodeId(self.rng.random_range(self.tree.ids_below(NodeId::IC, tier)))
    }

    pub(super) fn device(&mut self, unit: NodeId) -> NodeId {
        NodeId(self.rng.random_range(self.tree.ids_below(unit, Tier::Device)))
    }

    pub(super) fn step_on(&mut self, at_s: f64, verb: &str, nodes: &[NodeId]) {
        self.begin_step(at_s, verb);
        let names: Vec<_> = nodes.iter().map(|&node| self.tree.name(node)).collect();
        self.key("nodes", format_args!("{names:?}"));
    }

    pub(super) fn repeat(&mut self, every_s: f64, times: u32) {
        self.key("every_s", every_s);
        self.key("times", times);
    }

    /// All of a `command` step but its targets.
    pub(super) fn command(&mut self, issuer: NodeId, kind: &str) {
        self.word("issuer", &self.tree.name(issuer));
        self.word("kind", kind);
        if kind == "reassign" {
            self.word("to", "any");
        }
        self.some(COMMAND, 0.3);
    }

    /// A time outside the load becomes its start or its end.
    pub(super) fn begin_step(&mut self, at_s: f64, verb: &str) {
        self.text += STEP;
        self.key("at_s", (at_s.clamp(0.0, self.duration_s.into()) * 1e3).round() / 1e3);
        self.word("do", verb);
    }

    /// A few of one tier, `highest` or lower.
    pub(super) fn nodes(&mut self, highest: Tier) {
        let (tier, count) = (self.pick(&Tier::ALL[highest as usize..]), self.pick(&[1, 1, 2, 4]));
        self.key("nodes", format_args!("{{ tier = {:?}, count = {count} }}", tier.name()));
    }
}
