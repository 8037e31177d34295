//! Gives a drawn scenario a deputy, and changes to its tree. Its other troubles then meet those.

use echelon_incident::{NodeId, Tier};
use echelon_scenario::{Scenario, generator};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::draft::{Choices, Draft};
use super::season_plots::PLOTS;

const DEPUTY_CHANCE: f64 = 0.8;
const PLOTS_MAX: usize = 4;
const POSTS_LINK: Choices = &[("posts_kbps", &["20", "2000"])];

/// Something that only an incident which changes has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Novelty {
    Deputy,
    AddUnit,
    MoveUnit,
    Retire,
    ReplaceRelay,
}

/// A draft, with what its seed has turned on.
pub(super) struct Season<'a> {
    pub(super) draft: &'a mut Draft,
    pub(super) has_deputy: bool,
    /// The kinds of step.
    changes: Vec<Novelty>,
    /// It and the units above it are never moved or retired, so a radio that is left behind has a crew to join.
    haven: NodeId,
}

pub(super) fn add_to(draft: &mut Draft, seed: u64, allowed: &[Novelty]) {
    draft.rng = generator(seed, "swarm season", 0);
    let kinds = Vec::from_iter(allowed.iter().copied().filter(|&kind| kind != Novelty::Deputy));
    let count = draft.rng.random_range(1..=kinds.len().max(1));
    let changes: Vec<_> = kinds.choose_multiple(&mut draft.rng, count).copied().collect();
    let has_deputy = allowed.contains(&Novelty::Deputy) && (changes.is_empty() || draft.rng.random_bool(DEPUTY_CHANCE));
    if has_deputy {
        add_deputy(draft);
    }
    let haven = NodeId(draft.rng.random_range(draft.tree.ids_below(NodeId::IC, Tier::Crew)));
    let mut season = Season { draft, has_deputy, changes, haven };
    let plots = Vec::from_iter(PLOTS.iter().filter(|(need, _)| need.is_none_or(|need| season.has(need))));
    for _ in 0..season.draft.rng.random_range(1..=PLOTS_MAX) {
        let before = season.draft.text.len();
        season.draft.pick(&plots).1(&mut season);
        // It may have moved a unit that another plot has retired by then.
        if season.draft.text.parse::<Scenario>().is_err() {
            season.draft.text.truncate(before);
        }
    }
}

/// The deputy also takes over half of the orders that were drawn for `ic`.
fn add_deputy(draft: &mut Draft) {
    let drawn = std::mem::take(&mut draft.text);
    draft.key("deputy", true);
    draft.some(POSTS_LINK, 0.3);
    for line in drawn.split_inclusive('\n') {
        if line == "issuer = \"ic\"\n" && draft.rng.random() {
            draft.word("issuer", "ic2");
        } else {
            draft.text += line;
        }
    }
}

impl Season<'_> {
    pub(super) fn has(&self, novelty: Novelty) -> bool {
        if novelty == Novelty::Deputy { self.has_deputy } else { self.changes.contains(&novelty) }
    }

    /// One post and the other, which without a deputy are the same.
    pub(super) fn posts(&mut self) -> [&'static str; 2] {
        if self.has_deputy { self.draft.pick(&[["ic", "ic2"], ["ic2", "ic"]]) } else { ["ic"; 2] }
    }

    /// A founding unit that may be changed, of tier `highest` or lower. There are two strike teams at least.
    pub(super) fn unit(&mut self, highest: Tier) -> NodeId {
        loop {
            let (unit, tree) = (self.draft.unit(), &self.draft.tree);
            if tree.tier(unit) >= highest && !tree.contains(unit, self.haven) {
                return unit;
            }
        }
    }

    /// Another parent than a unit's first, if the founders have one.
    pub(super) fn other_parent(&mut self, unit: NodeId) -> Option<NodeId> {
        let tree = &self.draft.tree;
        let first = tree.parent(unit)?;
        let others = Vec::from_iter(tree.below(NodeId::IC, tree.tier(first)).filter(|&other| other != first));
        others.choose(&mut self.draft.rng).copied()
    }

    /// A team or a crew, with a parent that it can be moved to.
    pub(super) fn transfer(&mut self) -> (NodeId, NodeId) {
        loop {
            let unit = self.unit(Tier::Strike);
            if let Some(parent) = self.other_parent(unit) {
                return (unit, parent);
            }
        }
    }

    /// All but the keys that are the verb's own.
    pub(super) fn step(&mut self, at_s: f64, verb: &str, issuer: &str, node: &str) {
        // A history goes by names, so it can't tell that the deputy has retired a radio which `ic` had just replaced.
        let issuer = if verb == "retire" && self.draft.text.contains("do = \"replace\"") { "ic" } else { issuer };
        self.draft.begin_step(at_s, verb);
        self.draft.word("nodes", node);
        self.draft.word("issuer", issuer);
    }

    /// Any change that the seed has turned on. An addition goes beside the unit.
    pub(super) fn change(&mut self, at_s: f64, post: &str, unit: NodeId) {
        let name = self.draft.tree.name(unit);
        match self.changes.choose(&mut self.draft.rng) {
            Some(Novelty::AddUnit) => self.add(at_s, post, self.draft.tree.parent(unit).expect("it is no post")),
            Some(Novelty::MoveUnit) => self.move_unit(at_s, post, &name, "any"),
            Some(Novelty::Retire) => self.step(at_s, "retire", post, &name),
            Some(Novelty::ReplaceRelay) => {
                self.step(at_s, "replace_relay", post, &name);
                self.draft.some(&[("stolen", &["false"])], 0.5);
            }
            Some(Novelty::Deputy) | None => {}
        }
    }

    pub(super) fn add(&mut self, at_s: f64, post: &str, parent: NodeId) {
        self.step(at_s, "add_unit", post, &self.draft.tree.name(parent));
        let tiers = self.draft.tree.tier(parent) as usize..Tier::Crew as usize;
        let shape = Vec::from_iter(tiers.map(|_| self.draft.pick(&["1", "2"])));
        self.draft.word("shape", &shape.join("x"));
    }

    pub(super) fn move_unit(&mut self, at_s: f64, post: &str, unit: &str, to: &str) {
        self.step(at_s, "move_unit", post, unit);
        self.draft.word("to", to);
    }

    /// The names of the unit that was last added under `parent`, and of a crew in it.
    pub(super) fn last_added(&self, parent: NodeId) -> Option<[String; 2]> {
        let chart = self.draft.text.parse::<Scenario>().ok()?.chart();
        let unit = chart.natives(chart.find(&self.draft.tree.name(parent))?).next_back()?;
        Some([unit, chart.newcomers(unit).find(|&node| chart.is_crew(node))?].map(|node| chart.name(node)))
    }
}
