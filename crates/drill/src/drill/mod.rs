//! `echelon drill`: plays a scenario on real processes, and judges it.

mod spread;
mod tally;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use echelon_daemon::folder::{Endpoints, IncidentDir, fresh_authority};
use echelon_incident::{FirstRepeater, NodeId};
use echelon_scenario::{
    Chart, Conductor, Deed, Draw, Fault, Ids, Nodes, Phase, ProgressView, Recording, RunArgs, Scenario, Step, TreeVerb,
    print, publish_report,
};
use tally::Tally;
use tempfile::TempDir;

use crate::EmulatorStats;
use crate::fleet::{FakeClock, LIBFAKETIME_DEFAULT, NodePlan};
use crate::rig::{Rig, RigArgs, Site, Turn};

const INTERRUPTED: &str = "the drill was interrupted, so there is no verdict";
/// The promises' 60 s, and one more as hosts don't all heal at the same instant.
const QUIET_S_MIN: u32 = 61;

#[derive(Debug, Clone, clap::Args)]
pub struct DrillArgs {
    #[command(flatten)]
    pub run: RunArgs,
    /// Also write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Make the scratch folder in here, on the disk that the nodes should use [default: the system's temporary folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Keep the scratch folder, with the nodes' data and logs
    #[arg(long)]
    pub keep: bool,
    /// The library that `clock` steps need
    #[arg(long, value_name = "PATH", default_value = LIBFAKETIME_DEFAULT)]
    pub libfaketime: PathBuf,
    #[command(flatten)]
    pub rig: RigArgs,
    /// How long to wait between the heal and the final reads. `echelon check` says if a backlog needs more
    #[arg(long, value_name = "SECONDS", requires = "hosts", default_value_t = QUIET_S_MIN)]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(QUIET_S_MIN)..))]
    pub quiet_s: u32,
    /// Sync each write's record to the disk before making the write, for a drill with power cuts
    #[arg(long, requires = "hosts")]
    pub sync_history: bool,
}

impl DrillArgs {
    fn parent_dir(&self) -> PathBuf {
        self.dir.clone().unwrap_or_else(std::env::temp_dir)
    }
}

/// Succeeds only if every promise held. An error means that there is no verdict.
pub fn run(args: &DrillArgs) -> Result<ExitCode> {
    let scenario = args.run.prepare(args.report.as_deref())?;
    if scenario.steps.iter().any(|step| matches!(step.deed, Deed::Fault { fault: Fault::DiskUnreadable { .. }, .. })) {
        bail!("a drill can't make a real disk fail its reads; run a scenario with disk_unreadable in `echelon sim`");
    }
    let is_theft =
        |step: &Step| matches!(&step.deed, Deed::Tree(step) if step.verb == TreeVerb::ReplaceRelay { stolen: true });
    if scenario.net.is_some() && scenario.steps.iter().any(is_theft) {
        bail!("a drill's modems serve one node each; run a scenario with a stolen relay on nets in `echelon sim`");
    }
    let (tree, settings) = (scenario.chart(), scenario.settings());
    if tree.stations().any(|node| may_jump(&scenario, &tree, node)) {
        FakeClock::prove(&args.libfaketime)?;
    }
    if let Some(mut hosts) = args.rig.hosts.resolve(&tree, &(&scenario, args.quiet_s))? {
        if scenario.net.is_some() {
            bail!("nets can't span machines, so run them without --hosts");
        }
        if scenario.repeaters > 0 || scenario.steps.iter().any(Step::is_of_reach) {
            bail!("repeaters and bridges can't span machines, so run them without --hosts");
        }
        hosts.start_up = scenario.start_up();
        return spread::run(args, &scenario, &hosts).map(|()| ExitCode::SUCCESS);
    }
    let site = Site::prepare(&args.rig, &tree, scenario.seed, None)?;
    let recording = Recording { telemetry_cap_kib: settings.telemetry_cap_kib, history: args.run.history.as_deref() };
    let mut conductor = Conductor::new(&scenario, recording)?;

    let (_scratch, mut rig) = launch(args, &scenario, site)?;
    rig.start_nodes();

    let played = play(&mut rig, &mut conductor, &tree, |_, _| {});
    let since_heal = rig.emulator().take_stats();
    drop(rig);
    // Start-up, when every process is being started, is no part of any measure.
    let stats: EmulatorStats = match played {
        Ok([_, load]) => [load.emulator, since_heal].into_iter().sum(),
        Err(error) => {
            conductor.abandon()?;
            return Err(error);
        }
    };
    let report = conductor.finish()?;
    print(format_args!("{stats}\n\n"));
    publish_report(args.report.as_deref(), &report)?;
    Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Makes the nodes' folders and radios on one machine. The rig must be dropped before the folder.
fn launch(args: &DrillArgs, scenario: &Scenario, mut site: Site) -> Result<(TempDir, Rig)> {
    if let Some(nets) = &scenario.net {
        site.add_nets(nets, scenario.air_seed())?;
    }
    let (tree, chart, scratch, addresses) = (scenario.tree(), scenario.chart(), make_scratch(args)?, site.addresses());
    let (book, mut ids) = (site.address_book(&tree), Ids::new(&chart));
    let repeater =
        |slot| FirstRepeater { name: chart.name(slot), address: Some(addresses.proxy(slot).into()), kbps: None };
    let (repeaters, settings) = (Vec::from_iter(chart.repeaters().map(repeater)), scenario.settings());
    let dir = IncidentDir::create_with_repeaters(
        scratch.path(),
        tree.clone(),
        settings,
        fresh_authority(),
        &book,
        &repeaters,
    )?;
    let repeaters = Vec::from_iter(dir.incident().tree.repeaters().iter().map(NodeId));
    repeaters.iter().zip(chart.repeaters()).for_each(|(&id, slot)| ids.learn(id, slot));
    let own = |id| addresses.own(ids.slot(id).or(chart.deputy()).expect("each founder has a slot"));
    let all = tree.nodes().chain(dir.incident().tree.deputy()).chain(repeaters);
    dir.add_nodes(all, |id| Endpoints { listen: own(id), api: own(id) })?;
    let rig = site.launch(&dir, |node, plan| give_clock(args, scenario, &chart, node, plan))?;
    Ok((scratch, rig))
}

fn make_scratch(args: &DrillArgs) -> Result<TempDir> {
    let parent = args.parent_dir();
    let made = std::fs::create_dir_all(&parent).and_then(|()| {
        tempfile::Builder::new().prefix("echelon-drill-").disable_cleanup(args.keep).tempdir_in(&parent)
    });
    let scratch =
        made.with_context(|| format!("can't make a folder in {}; give another with --dir", parent.display()))?;
    if args.keep {
        eprintln!("keeping the nodes' folders and logs in {}", scratch.path().display());
    }
    Ok(scratch)
}

fn give_clock(args: &DrillArgs, scenario: &Scenario, tree: &Chart, node: NodeId, plan: &mut NodePlan) -> Result<()> {
    if may_jump(scenario, tree, node) {
        plan.clock = Some(FakeClock::new(&args.libfaketime, plan.log.with_extension("clock"))?);
    }
    Ok(())
}

/// Whether a `clock` step names this node or may draw it. Devices move, so a draw may find any of them anywhere.
fn may_jump(scenario: &Scenario, tree: &Chart, node: NodeId) -> bool {
    let is_under = |unit: &str| tree.is_device(node) || tree.find(unit).is_some_and(|unit| tree.contains(unit, node));
    let mut steps =
        scenario.steps.iter().filter(|step| matches!(step.deed, Deed::Fault { fault: Fault::Clock { .. }, .. }));
    steps.any(|step| match &step.nodes {
        Nodes::Named(names) => names.contains(&tree.name(node)),
        Nodes::Drawn(Draw { tier, under, .. }) => tree.tier(node) == *tier && under.as_deref().is_none_or(is_under),
    })
}

/// Gives the tallies at the two ends of the load, which rates are taken over. Memory is watched to the end, as it may
/// peak in the resync after the heal. `attend` is called between turns.
fn play(
    rig: &mut Rig,
    conductor: &mut Conductor,
    tree: &Chart,
    mut attend: impl FnMut(&Rig, &mut Conductor),
) -> Result<[Tally; 2]> {
    let mut view = ProgressView::default();
    let mut play_until = |rig: &mut Rig, goal| loop {
        attend(rig, conductor);
        let turn = rig.turn(conductor)?;
        view.show(conductor.progress());
        match turn {
            Turn::Interrupted => bail!(INTERRUPTED),
            _ if turn == goal || turn == Turn::Done => return Ok(()),
            _ => {}
        }
    };
    rig.meter().keep_sampling()?;
    play_until(rig, Turn::Began(Phase::Load))?;
    let start = Tally::take(rig)?;
    play_until(rig, Turn::Began(Phase::Heal))?;
    let end = Tally::take(rig)?;
    play_until(rig, Turn::Done)?;
    let peaks = rig.meter().peaks_kib();
    for node in rig.share().nodes() {
        conductor.handle_usage(end.usage_since(&start, node, tree.name(node), peaks[node.0 as usize]));
    }
    Ok([start, end])
}

#[cfg(test)]
mod net_tests;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nodes_that_a_clock_step_can_hit_get_a_false_clock() {
        let text = r#"
            shape = "2x1x2x1"
            duration_s = 10
            step = [
                { at_s = 1, do = "clock", offset_s = 5, nodes = "ic" },
                { at_s = 1, do = "clock", offset_s = 5, nodes = { tier = "crew", count = 1, under = "d2" } },
                { at_s = 1, do = "pause", nodes = "d1" },
            ]"#;
        let scenario: Scenario = text.parse().unwrap();
        let tree = scenario.chart();
        let hit = tree.nodes().filter(|&node| may_jump(&scenario, &tree, node)).map(|node| tree.name(node));
        assert_eq!(hit.collect::<Vec<_>>(), ["ic", "d2-s1-c1", "d2-s1-c2"]);
    }
}
