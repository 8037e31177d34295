//! A scenario file: its top level and its `[load]`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::str::FromStr;

use echelon_checker::history::{self, Header};
use echelon_incident::{Settings, Shape, Tier, Tree};
use echelon_radio::LinkConditions;
use serde::Deserialize;

use crate::plan::Plan;
use crate::{Chart, Error, Fault, Micros, Nets, SECOND, START_UP_USUAL, Step, micros};

/// Ten years, which keeps every sum of times far from overflow.
pub(crate) const SECONDS: RangeInclusive<f64> = 0.0..=315_360_000.0;
/// What the promises allow for converging.
const QUIET_S_MIN: f64 = 60.0;

#[derive(Debug, Clone, PartialEq)]
pub struct Scenario {
    pub shape: Shape,
    /// The most that the load waits for the nodes to be ready.
    pub startup_s: f64,
    pub duration_s: f64,
    /// The least time between the heal and the check.
    pub quiet_s: f64,
    pub seed: u64,
    /// Which draw of the losses and delays the simulator makes. The load and the steps do not depend on it.
    pub redraw: u32,
    /// Whether ring and standby links exist.
    pub neighbours: bool,
    /// Whether `ic2` exists.
    pub deputy: bool,
    /// How many there are. They are named `r1`, `r2` and so on.
    pub repeaters: u32,
    /// The rate of the link between the posts.
    pub posts_kbps: f64,
    /// The rate of each uplink in a tier, in place of `link`'s.
    pub uplink_kbps: BTreeMap<Tier, f64>,
    pub link: LinkConditions,
    pub net: Option<Nets>,
    pub load: Load,
    pub steps: Vec<Step>,
}

/// Background traffic.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// The mean for each device.
    pub events_per_s: f64,
    /// The Zipf exponent of event rates and of command targets.
    pub skew: f64,
    pub critical_share: f64,
    /// For each device.
    pub capability_changes_per_h: f64,
    /// For each device.
    pub moves_per_h: f64,
    /// For each strike team, each division and `ic`.
    pub commands_per_min: f64,
    pub cancel_share: f64,
    /// For people to read. A scenario's texts are cut to an exact length.
    #[serde(skip)]
    pub whole_sentences: bool,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            events_per_s: 1.0,
            skew: 0.5,
            critical_share: 0.001,
            capability_changes_per_h: 1.0,
            moves_per_h: 0.2,
            commands_per_min: 1.0,
            cancel_share: 0.1,
            whole_sentences: false,
        }
    }
}

impl Load {
    fn validate(&self) -> Result<(), String> {
        within("events_per_s", self.events_per_s, 0.0..=1000.0)?;
        within("skew", self.skew, 0.0..=10.0)?;
        within("critical_share", self.critical_share, 0.0..=1.0)?;
        within("capability_changes_per_h", self.capability_changes_per_h, 0.0..=36_000.0)?;
        within("moves_per_h", self.moves_per_h, 0.0..=36_000.0)?;
        within("commands_per_min", self.commands_per_min, 0.0..=6000.0)?;
        within("cancel_share", self.cancel_share, 0.0..=1.0)
    }
}

pub(crate) fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Result<(), String> {
    echelon_incident::within(key, value, range).map_err(|error| error.0)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopLevel {
    shape: Shape,
    duration_s: f64,
    startup_s: Option<f64>,
    quiet_s: Option<f64>,
    seed: Option<u64>,
    redraw: Option<u32>,
    neighbours: Option<bool>,
    #[serde(default)]
    deputy: bool,
    #[serde(default)]
    repeaters: u32,
    posts_kbps: Option<f64>,
    #[serde(default)]
    uplink_kbps: BTreeMap<Tier, f64>,
    #[serde(default)]
    link: LinkConditions,
    net: Option<toml::Table>,
    #[serde(default)]
    load: Load,
    #[serde(default)]
    step: Vec<toml::Table>,
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(Error::file(path))?;
        text.parse().map_err(|error| Error::Scenario(format!("{}: {error}", path.display())))
    }

    /// As `init` makes it.
    pub fn tree(&self) -> Tree {
        Tree::from_shape(self.shape)
    }

    /// As the run begins, with a slot for every node that it may have. Panics unless the scenario is valid.
    pub fn chart(&self) -> Chart {
        self.plan().chart
    }

    pub(crate) fn plan(&self) -> Plan {
        Plan::new(self).expect("the scenario was validated")
    }

    /// It decides the losses and delays, and which pairs on a net are hidden.
    pub fn air_seed(&self) -> u64 {
        self.seed ^ u64::from(self.redraw) << 32
    }

    pub fn start_up(&self) -> Micros {
        micros(self.startup_s)
    }

    /// All that the nodes are told.
    pub fn settings(&self) -> Settings {
        Settings {
            neighbours: self.neighbours,
            posts_kbps: self.posts_kbps,
            uplink_kbps: self.uplink_kbps.clone(),
            radio: self.link.radio(),
            net: self.net.as_ref().map(Nets::told),
            leaders: self.leaders(),
            ..Settings::default()
        }
    }

    /// Each unit's, from the steps that a leader makes.
    fn leaders(&self) -> BTreeMap<String, Vec<String>> {
        let mut all = BTreeMap::<String, Vec<String>>::new();
        for step in &self.steps {
            if let Some((unit, leader)) = step.deed.leader() {
                let leaders = all.entry(unit.clone()).or_default();
                leaders.extend((!leaders.contains(leader)).then(|| leader.clone()));
            }
        }
        all
    }

    /// A radio that led two units would choose between their relays itself.
    fn check_leaders(&self) -> Result<(), String> {
        let settings = Settings { leaders: self.leaders(), ..Settings::default() };
        let mut seen = std::collections::BTreeSet::new();
        if let Some(leader) = settings.leaders.values().flatten().find(|leader| !seen.insert(*leader)) {
            return Err(format!("{leader} is `by` for two issuers; give each its own leaders"));
        }
        let tree = (!seen.is_empty()).then(|| echelon_incident::Tree::from_shape(self.shape));
        tree.iter().try_for_each(|tree| settings.check_units(tree)).map_err(|problem| format!("`by`: {problem}"))
    }

    /// Whether a link ever loses over 75%, or runs at under a third of its rate, or a net is as bad. A deadline is then partly chance.
    pub fn has_bad_link(&self) -> bool {
        let changed = self.steps.iter().filter_map(|step| match step.fault()? {
            Fault::Link(changes) => Some(self.link.with(&changes)),
            _ => None,
        });
        changed.chain([self.link]).any(|link| link.loss > 0.75 || link.kbps * 3.0 < self.link.kbps)
            || self.net.as_ref().is_some_and(|nets| nets.is_ever_bad(&self.steps))
    }

    /// The first record of a history, for nodes with this setting.
    pub fn header(&self, telemetry_cap_kib: u32) -> Header {
        let (&Self { shape, deputy, repeaters, neighbours, seed, .. }, additions) = (self, self.plan().additions);
        let (link, catalogue) = (goodput_terms(&self.link), self.settings().catalogue);
        let nets = self.net.as_ref().map(Nets::terms);
        Header {
            shape,
            deputy,
            repeaters,
            additions,
            neighbours,
            link,
            nets,
            catalogue,
            telemetry_cap_kib,
            seed,
            clocks: history::Clocks::default(),
        }
    }

    /// Parsing does this already. It is for a scenario that was built or changed in code.
    pub fn validate(&self) -> Result<(), Error> {
        within("duration_s", self.duration_s, SECONDS).map_err(Error::Scenario)?;
        within("quiet_s", self.quiet_s, QUIET_S_MIN..=*SECONDS.end()).map_err(Error::Scenario)?;
        within("startup_s", self.startup_s, SECONDS).map_err(Error::Scenario)?;
        within("repeaters", self.repeaters.into(), 0.0..=u64::BITS.into()).map_err(Error::Scenario)?;
        let link =
            self.link.validate().and_then(|()| Settings { radio: self.link.radio(), ..Settings::default() }.validate());
        link.map_err(|error| Error::Scenario(format!("[link]: {error}")))?;
        let posts_link = LinkConditions { kbps: self.posts_kbps, ..self.link };
        posts_link.validate().map_err(|error| Error::Scenario(format!("posts_kbps: {error}")))?;
        self.net.iter().try_for_each(Nets::validate).map_err(in_net)?;
        self.settings().check_uplinks().map_err(|error| Error::Scenario(error.0))?;
        self.check_leaders().map_err(Error::Scenario)?;
        self.load.validate().map_err(|error| Error::Scenario(format!("[load]: {error}")))?;
        let partitions = self.steps.iter().filter(|step| step.is_partition()).count();
        within("the count of partition steps", partitions as f64, 0.0..=u64::BITS.into()).map_err(Error::Scenario)?;
        let steps = || self.steps.iter().enumerate();
        steps().try_for_each(|(index, step)| step.validate_times(self.duration_s).map_err(in_step(index)))?;
        let plan = Plan::new(self)?;
        steps().try_for_each(|(index, step)| {
            step.validate(&plan, self.net.as_ref(), self.duration_s).map_err(in_step(index))
        })
    }
}

pub(crate) fn goodput_terms(link: &LinkConditions) -> history::LinkConditions {
    let &LinkConditions { kbps, loss, corrupt, duplex, .. } = link;
    history::LinkConditions { kbps, loss, corrupt, duplex }
}

fn in_net(error: String) -> Error {
    Error::Scenario(format!("[net]: {error}"))
}

pub(crate) fn in_step(index: usize) -> impl FnOnce(String) -> Error {
    move |error| Error::Scenario(format!("step {}: {error}", index + 1))
}

impl FromStr for Scenario {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let top: TopLevel = toml::from_str(text).map_err(|error| Error::Scenario(error.to_string()))?;
        if top.posts_kbps.is_some() && !top.deputy {
            return Err(Error::Scenario(
                "`posts_kbps` needs `deputy = true`, as one post has no link to another".to_owned(),
            ));
        }
        let steps = top.step.into_iter().enumerate();
        let scenario = Self {
            shape: top.shape,
            startup_s: top.startup_s.unwrap_or((START_UP_USUAL / SECOND) as f64),
            duration_s: top.duration_s,
            quiet_s: top.quiet_s.unwrap_or(QUIET_S_MIN),
            seed: top.seed.unwrap_or(1),
            redraw: top.redraw.unwrap_or(0),
            neighbours: top.neighbours.unwrap_or(true),
            deputy: top.deputy,
            repeaters: top.repeaters,
            uplink_kbps: top.uplink_kbps,
            posts_kbps: top.posts_kbps.unwrap_or_else(|| Settings::default().posts_kbps),
            link: top.link,
            net: top.net.map(|keys| Nets::from_keys(keys, top.link)).transpose().map_err(in_net)?,
            load: top.load,
            steps: steps
                .map(|(index, keys)| Step::from_keys(keys).map_err(in_step(index)))
                .collect::<Result<_, _>>()?,
        };
        scenario.validate()?;
        Ok(scenario)
    }
}
