//! Drives a scenario's conductor in virtual time.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use echelon_incident::{NodeId, Settings, Tree};
use echelon_scenario::{
    Action, Conductor, Micros, NetReading, Phase, ProgressView, Recording, Report, Scenario, Usage,
};

use crate::saved_disks::{FOUNDING_SEED, SavedDisks, start_up_of};
use crate::world::World;
use crate::{Error, address};

/// What the telemetry of all nodes together may take. A load that could overrun it runs with the two caps below.
const TELEMETRY_BUDGET_KIB: f64 = (2 << 20) as f64;
const SMALL_CAP_KIB: u32 = 16;
/// Divisions and `ic` keep enough for their observers to count each event before it goes.
const SMALL_UPPER_CAP_KIB: u32 = 1024;
/// With fewer nodes each, threads spend longer being woken for a window than working in it.
const NODES_PER_THREAD: u32 = 500;

#[derive(Debug, Clone, Default)]
pub struct Options {
    /// A JSON Lines file to write.
    pub history: Option<PathBuf>,
    /// By default the nodes' own, unless the load could then take more than 2 GiB on all disks together.
    pub telemetry_cap_kib: Option<u32>,
    /// By default as many as the incident can keep busy, up to one for each core.
    pub threads: Option<NonZeroUsize>,
    /// The nodes start on the disks in this file, which is made first if there is none.
    pub disks: Option<PathBuf>,
    /// On standard error.
    pub show_progress: bool,
    /// For a test: at random moments, each node rebuilds all that it has worked out from its tree.
    pub retrees: bool,
}

pub fn run(scenario: &Scenario, options: &Options) -> Result<Report, Error> {
    run_traced(scenario, options, None)
}

/// A hash of every datagram and every reply of a run, with their times. A change that only moves code leaves it the same.
pub fn trace(scenario: &Scenario, options: &Options) -> Result<u64, Error> {
    let mut trace = DefaultHasher::new();
    run_traced(scenario, options, Some(&mut trace))?;
    Ok(trace.finish())
}

fn run_traced(scenario: &Scenario, options: &Options, trace: Option<&mut DefaultHasher>) -> Result<Report, Error> {
    let tree = scenario.tree();
    let useful = (tree.node_count() / NODES_PER_THREAD).max(1) as usize;
    let threads = options.threads.map_or(useful.min(cores()), NonZeroUsize::get);
    rayon::ThreadPoolBuilder::new().num_threads(threads).build()?.install(|| {
        let Some(path) = &options.disks else { return play(scenario, tree, options, Disks::Empty, trace) };
        if !path.exists() {
            let options = Options { history: None, ..options.clone() };
            let report = play(&start_up_of(scenario), tree.clone(), &options, Disks::SavedTo(path), None)?;
            if !report.ok {
                return Ok(report);
            }
        }
        play(scenario, tree, options, Disks::From(path), trace)
    })
}

#[derive(Clone, Copy)]
enum Disks<'a> {
    Empty,
    /// They begin empty, and are written there if every promise holds.
    SavedTo(&'a Path),
    From(&'a Path),
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn play(
    scenario: &Scenario,
    tree: Tree,
    options: &Options,
    disks: Disks<'_>,
    mut trace: Option<&mut DefaultHasher>,
) -> Result<Report, Error> {
    let settings = scenario.settings();
    let [telemetry_cap_kib, upper_cap_kib] =
        options.telemetry_cap_kib.map_or_else(|| default_caps_kib(scenario, &tree, &settings), |cap| [cap; 2]);
    let key_seed = if matches!(disks, Disks::From(_)) { FOUNDING_SEED } else { scenario.seed };
    let settings = Settings { telemetry_cap_kib, ..settings };
    let mut world = World::new(tree, scenario.chart(), settings, upper_cap_kib, key_seed, scenario.seed)?;
    let air_seed = scenario.air_seed();
    world.seed_links(air_seed);
    scenario.net.iter().for_each(|nets| world.add_nets(nets.clone(), air_seed));
    world.provision.retrees = options.retrees;
    world.captured = trace.is_some().then(Vec::new);
    let mut conductor = Conductor::new(scenario, Recording { telemetry_cap_kib, history: options.history.as_deref() })?;
    if let Disks::From(path) = disks {
        let saved = SavedDisks::read(path)?;
        saved.put_into(&mut world, path)?;
        conductor.take_as_equipped(&saved.capabilities);
    }
    let mut meter = AirMeter::default();
    let (mut view, mut shown) = (options.show_progress.then(ProgressView::default), None);
    while !conductor.is_done() {
        let end = world.window_end(conductor.poll_timeout());
        let mut now = world.now();
        while conductor.poll_timeout().max(now) < end {
            now = conductor.poll_timeout().max(now);
            while let Some(action) = conductor.poll_action(now) {
                match action {
                    Action::Phase(Phase::Load) => meter = AirMeter::start(&mut world, now),
                    Action::Phase(Phase::Heal) => {
                        meter.read(&mut world, now).into_iter().for_each(|used| conductor.handle_usage(used))
                    }
                    action => world.apply(now, action.addressed(world.chart(), |unit| address(unit).socket())),
                }
            }
        }
        if let Err(failure) = world.step(end) {
            conductor.abandon()?;
            return Err(failure);
        }
        let outcomes = world.take_outcomes();
        if let Some(trace) = &mut trace {
            world.captured.replace(Vec::new()).iter().flatten().for_each(|datagram| datagram.hash(trace));
            outcomes.iter().for_each(|outcome| format!("{outcome:?}").hash(trace));
        }
        for (at, id, outcome) in outcomes {
            conductor.handle_outcome(at, id, outcome);
        }
        // A window can take less time than the bar does to update.
        if let Some(view) = &mut view
            && shown.replace(conductor.progress()) != shown
        {
            view.show(conductor.progress());
        }
    }
    let to_save = match disks {
        Disks::SavedTo(path) => Some((SavedDisks::of(&world, conductor.capabilities()), path)),
        _ => None,
    };
    // The judge needs the room.
    world.dismantle();
    let report = conductor.finish()?;
    to_save.filter(|_| report.ok).map(|(saved, path)| saved.write(path)).transpose()?;
    Ok(report)
}

/// A cap matters only if a node could reach it, so it is lowered only if the load could overrun the budget. The second
/// is for divisions and `ic`.
fn default_caps_kib(scenario: &Scenario, tree: &Tree, settings: &Settings) -> [u32; 2] {
    /// An event as five tiers keep it, generously.
    const EVENT_KIB: f64 = 0.25;
    let events = f64::from(tree.device_count()) * scenario.load.events_per_s * scenario.duration_s;
    if events * EVENT_KIB <= TELEMETRY_BUDGET_KIB {
        return [settings.telemetry_cap_kib; 2];
    }
    [SMALL_CAP_KIB, SMALL_UPPER_CAP_KIB]
}

/// What had been used of the air when the load began.
#[derive(Default)]
struct AirMeter {
    since: Micros,
    bytes: Vec<[u64; 2]>,
    /// Empty if there are no nets.
    radios: Vec<NetReading>,
}

impl AirMeter {
    fn start(world: &mut World, now: Micros) -> Self {
        let (nodes, window_began) = (world.chart().nodes(), world.now());
        let radios = world.nets.as_mut().map(|nets| nodes.map(|node| nets.reading(window_began, node)).collect());
        Self { since: now, bytes: world.air_bytes(), radios: radios.unwrap_or_default() }
    }

    fn read(&self, world: &mut World, now: Micros) -> Vec<Usage> {
        let (last, tree) = (Self::start(world, now), world.chart());
        let usage = |node: NodeId| {
            let at = node.0 as usize;
            Usage {
                node: tree.name(node),
                over_us: now - self.since,
                air_up_bytes: last.bytes[at][0] - self.bytes[at][0],
                air_down_bytes: last.bytes[at][1] - self.bytes[at][1],
                net: self.radios.get(at).and_then(|before| last.radios[at].since(before)),
                ..Usage::default()
            }
        };
        tree.nodes().map(usage).collect()
    }
}
