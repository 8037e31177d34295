//! A scenario's changes to the tree, drawn before the run, so that every node that it will have gets its slot and its name.
//!
//! Each is drawn from the tree as it would be if all before it had been made at once. If a post refuses one, it will also
//! refuse those that rest on it.

use std::collections::BTreeMap;

use echelon_checker::chart::{Addition, Chart, DEPUTY_NAME, Groundwork, TOP, TreeChange};
use echelon_checker::history::STOLEN_SUFFIX;
use echelon_incident::{NodeId, Tier};
use rand::seq::IndexedRandom;

use crate::file::in_step;
use crate::{
    ANY, Deed, Draw, Error, Generator, Micros, Nodes, SECOND, Scenario, TreeStep, TreeVerb, generator, micros,
};

/// Planning takes time by the square of the count.
const CHANGES_MAX: usize = 500;

pub(crate) struct Plan {
    /// As the run begins.
    pub(crate) chart: Chart,
    pub(crate) additions: Vec<Addition>,
    /// By step and round.
    pub(crate) changes: BTreeMap<(usize, u32), Vec<TreeChange>>,
    /// When each added unit, and each stolen relay, gets its name.
    named_at: BTreeMap<String, Micros>,
}

/// A plan up to some time of the load.
struct Draft<'a> {
    scenario: &'a Scenario,
    plan: Plan,
    /// The tree after all that is `done`.
    paper: Chart,
    done: Vec<Groundwork>,
}

impl Plan {
    /// The steps' times must be valid.
    pub(crate) fn new(scenario: &Scenario) -> Result<Self, Error> {
        let mut rounds = Vec::new();
        for (index, step) in scenario.steps.iter().enumerate() {
            if let Deed::Tree(deed) = &step.deed {
                let times = step.rounds(micros(scenario.duration_s));
                rounds.extend(times.map(|(round, at)| (at, index, round, &step.nodes, deed)));
            }
        }
        rounds.sort_by_key(|&(at, index, round, ..)| (at, index, round));
        let chart = Chart::new(scenario.shape, scenario.deputy, &[]).map_err(Error::Scenario)?;
        let chart = chart.with_repeaters(scenario.repeaters);
        let (additions, changes, named_at) = Default::default();
        let plan = Self { chart: chart.clone(), additions, changes, named_at };
        let mut draft = Draft { scenario, plan, paper: chart, done: Vec::new() };
        for (at, index, round, nodes, deed) in rounds {
            let rng = &mut generator(scenario.seed, "tree", (index as u64) << 32 | u64::from(round));
            let changes = draft.round(at, nodes, deed, rng).map_err(in_step(index))?;
            draft.plan.changes.insert((index, round), changes);
        }
        Ok(draft.plan)
    }

    /// A node that has come by `at`, from the start of the load. `key` is for the message.
    pub(crate) fn find(&self, key: &str, name: &str, at: Micros) -> Result<NodeId, String> {
        let chart = &self.chart;
        let node = chart.find(name).ok_or_else(|| match name {
            DEPUTY_NAME => format!("{key}: there is no {name} without `deputy = true` at the top of the file"),
            _ if name.ends_with(STOLEN_SUFFIX) => {
                format!("{key}: {name} is a stolen relay, which can only issue, cancel and clear")
            }
            _ => {
                let last = chart.name(NodeId(chart.node_count() - 1));
                format!("{key}: this shape has no node {name:?}; names run from ic, d1 and d1-s1 to {last}")
            }
        })?;
        match chart.added_with(node).map(|unit| self.named_at[&chart.name(unit)]) {
            Some(added) if added >= at => {
                Err(format!("{key}: {name} is added at {} s; name it only after that", added as f64 / SECOND as f64))
            }
            _ => Ok(node),
        }
    }

    /// The same, where the name of a stolen relay will also do.
    pub(crate) fn find_writer(&self, key: &str, name: &str, at: Micros) -> Result<NodeId, String> {
        let unit = name.strip_suffix(STOLEN_SUFFIX);
        if unit.is_some() && self.named_at.get(name).is_none_or(|&stolen| stolen >= at) {
            return Err(format!(
                "{key}: there is no {name} until after a replace_relay of that unit with stolen = true"
            ));
        }
        self.find(key, unit.unwrap_or(name), at)
    }
}

impl Draft<'_> {
    fn round(
        &mut self,
        at: Micros,
        nodes: &Nodes,
        step: &TreeStep,
        rng: &mut Generator,
    ) -> Result<Vec<TreeChange>, String> {
        if !self.paper.is_post(self.find("issuer", &step.issuer, at)?) {
            return Err(format!("issuer {} is no command post; only ic and ic2 change the tree", step.issuer));
        }
        // An addition renumbers the slots, so only names last.
        let names = match nodes {
            Nodes::Named(names) => names.clone(),
            Nodes::Drawn(Draw { in_each: Some(_), .. }) => {
                return Err("a change to the tree takes no `in_each`".to_owned());
            }
            Nodes::Drawn(draw) => {
                let under = draw.under.as_ref().map_or(Ok(TOP), |name| self.find("under", name, at))?;
                let mut units = self.paper.below(under, draw.tier);
                units.retain(|&unit| Some(unit) != self.paper.deputy());
                units.choose_multiple(rng, draw.count).map(|&unit| self.paper.name(unit)).collect()
            }
        };
        if self.plan.changes.values().map(Vec::len).sum::<usize>() + names.len() > CHANGES_MAX {
            return Err(format!("a scenario may change the tree {CHANGES_MAX} times at most"));
        }
        let is_drawn = matches!(nodes, Nodes::Drawn(_));
        let change = |name: String| {
            // A draw may fall on a unit that this very moment has added.
            let node = self.find("nodes", &name, at + Micros::from(is_drawn))?;
            self.change(at, node, &step.verb, rng)
        };
        names.into_iter().map(change).collect()
    }

    fn find(&self, key: &str, name: &str, at: Micros) -> Result<NodeId, String> {
        let node = Some(self.plan.find(key, name, at)?).filter(|&node| self.paper.exists(node));
        node.ok_or_else(|| format!("{key}: {name} has been retired by then"))
    }

    fn change(&mut self, at: Micros, node: NodeId, verb: &TreeVerb, rng: &mut Generator) -> Result<TreeChange, String> {
        let unit = self.paper.name(node);
        let (change, work) = match verb {
            TreeVerb::AddUnit { shape } => {
                let unit = self.add(Addition { parent: unit, shape: shape.0.clone() })?;
                self.plan.named_at.insert(unit.clone(), at);
                (TreeChange::AddUnit { unit: unit.clone() }, Some(Groundwork::Arrived { unit }))
            }
            TreeVerb::MoveUnit { to } => {
                let parent = self.paper.name(self.destination(at, node, to, rng)?);
                let work = Groundwork::Moved { unit: unit.clone(), parent: parent.clone() };
                (TreeChange::MoveUnit { unit, parent }, Some(work))
            }
            &TreeVerb::ReplaceRelay { stolen } => {
                if stolen {
                    self.plan.named_at.entry(format!("{unit}{STOLEN_SUFFIX}")).or_insert(at);
                }
                (TreeChange::ReplaceRelay { unit, stolen }, None)
            }
            TreeVerb::Retire { .. } => {
                let nodes = Tier::ALL.iter().flat_map(|&tier| self.paper.below(node, tier));
                let work = Groundwork::Gone { nodes: nodes.map(|node| self.paper.name(node)).collect() };
                (TreeChange::Retire { unit }, Some(work))
            }
        };
        change.resolve(&self.paper)?;
        work.iter().try_for_each(|work| self.paper.apply(work))?;
        self.done.extend(work);
        Ok(change)
    }

    /// Makes the slots for one more unit, and gives its name.
    fn add(&mut self, addition: Addition) -> Result<String, String> {
        let parent = addition.parent.clone();
        self.plan.additions.push(addition);
        self.plan.chart = Chart::new(self.scenario.shape, self.scenario.deputy, &self.plan.additions)?
            .with_repeaters(self.scenario.repeaters);
        self.paper = self.plan.chart.clone();
        self.done.iter().try_for_each(|work| self.paper.apply(work))?;
        let unit = self.paper.find(&parent).and_then(|parent| self.paper.natives(parent).next_back());
        Ok(self.paper.name(unit.expect("it is its parent's last")))
    }

    fn destination(&self, at: Micros, unit: NodeId, to: &str, rng: &mut Generator) -> Result<NodeId, String> {
        let (paper, name) = (&self.paper, self.paper.name(unit));
        let old = paper.parent(unit).filter(|_| [Tier::Strike, Tier::Crew].contains(&paper.tier(unit)));
        let old = old.ok_or_else(|| format!("nodes has {name}; only strike teams and crews can change parents"))?;
        if to != ANY {
            let parent = Some(self.find("to", to, at)?).filter(|&parent| parent != old);
            return parent.ok_or_else(|| format!("to: {name} is under {to} by then already"));
        }
        let mut others = paper.below(TOP, paper.tier(old));
        others.retain(|&other| other != old);
        others
            .choose(rng)
            .copied()
            .ok_or_else(|| format!("to: there is no other {} for {name}", paper.tier(old).name()))
    }
}
