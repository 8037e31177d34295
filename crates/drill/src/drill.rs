//! `echelon drill`: plays a scenario on real processes, and judges it.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use echelon_daemon::folder::{AddressBook, Endpoints, IncidentDir, fresh_authority};
use echelon_incident::{NodeId, Tree};
use echelon_scenario::{
    Conductor, Deed, Draw, Fault, Micros, Nodes, Phase, ProgressView, Recording, RunArgs, Scenario, Usage,
};
use tempfile::TempDir;

use crate::fleet::{FakeClock, LIBFAKETIME_DEFAULT};
use crate::meter::Spent;
use crate::rig::{Rig, RigArgs, Site, Turn};

#[derive(Debug, Clone, clap::Args)]
pub struct DrillArgs {
    #[command(flatten)]
    pub run: RunArgs,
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
}

/// Succeeds only if every promise held. An error means that there is no verdict.
pub fn run(args: &DrillArgs) -> Result<ExitCode> {
    let scenario = args.run.prepare()?;
    let (tree, settings) = (scenario.tree(), scenario.settings());
    if tree.nodes().any(|node| may_jump(&scenario, &tree, node)) {
        FakeClock::prove(&args.libfaketime)?;
    }
    let site = Site::prepare(&args.rig, &tree, scenario.seed)?;
    let recording = Recording { telemetry_cap_kib: settings.telemetry_cap_kib, history: args.run.history.as_deref() };
    let mut conductor = Conductor::new(&scenario, recording)?;

    let (scratch, addresses) = (make_scratch(args)?, site.addresses());
    let book = AddressBook::from_fn(&tree, |unit| addresses.proxy(unit));
    let dir = IncidentDir::create(scratch.path(), tree.clone(), settings, fresh_authority(), &book)?;
    dir.add_nodes(tree.nodes(), |node| Endpoints { listen: addresses.own(node), api: addresses.own(node) })?;
    let mut rig = site.launch(&dir, |node, plan| {
        if may_jump(&scenario, &tree, node) {
            plan.clock = Some(FakeClock::new(&args.libfaketime, plan.folder.path().join("clock"))?);
        }
        Ok(())
    })?;

    let played = play(&mut rig, &mut conductor, &tree);
    let stats = rig.emulator().take_stats();
    drop(rig);
    if let Err(error) = played {
        conductor.abandon()?;
        return Err(error);
    }
    let report = conductor.finish()?;
    println!("{stats}\n");
    args.run.publish(&report)?;
    Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn make_scratch(args: &DrillArgs) -> Result<TempDir> {
    let parent = args.dir.clone().unwrap_or_else(std::env::temp_dir);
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

/// Whether a `clock` step names this node or may draw it. Devices move, so a draw may find any of them anywhere.
fn may_jump(scenario: &Scenario, tree: &Tree, node: NodeId) -> bool {
    let is_under = |unit: &str| tree.is_device(node) || tree.find(unit).is_some_and(|unit| tree.contains(unit, node));
    let mut steps =
        scenario.steps.iter().filter(|step| matches!(step.deed, Deed::Fault { fault: Fault::Clock { .. }, .. }));
    steps.any(|step| match &step.nodes {
        Nodes::Named(names) => names.contains(&tree.name(node)),
        Nodes::Drawn(Draw { tier, under, .. }) => tree.tier(node) == *tier && under.as_deref().is_none_or(is_under),
    })
}

/// Every node's totals at one moment.
struct Tally {
    at: Micros,
    air_bytes: Vec<[u64; 2]>,
    spent: Vec<Spent>,
}

impl Tally {
    fn take(rig: &Rig) -> Self {
        Self { at: rig.now(), air_bytes: rig.emulator().air_bytes(), spent: rig.meter().spent() }
    }

    fn usage_since(&self, start: &Self, index: usize, node: String, memory_kib: Option<u64>) -> Usage {
        Usage {
            node,
            over_us: self.at - start.at,
            air_up_bytes: self.air_bytes[index][0] - start.air_bytes[index][0],
            air_down_bytes: self.air_bytes[index][1] - start.air_bytes[index][1],
            memory_kib,
            cpu_us: Some(self.spent[index].cpu_us - start.spent[index].cpu_us),
            write_bytes: Some(self.spent[index].write_bytes - start.spent[index].write_bytes),
        }
    }
}

/// Rates are taken over the load. Memory is watched to the end, as it may peak in the resync after the heal.
fn play(rig: &mut Rig, conductor: &mut Conductor, tree: &Tree) -> Result<()> {
    let mut view = ProgressView::default();
    let mut play_until = |rig: &mut Rig, goal| loop {
        let turn = rig.turn(conductor)?;
        view.show(conductor.progress());
        match turn {
            Turn::Interrupted => bail!("the drill was interrupted, so there is no verdict"),
            _ if turn == goal || turn == Turn::Done => return Ok(()),
            _ => {}
        }
    };
    rig.meter().keep_sampling()?;
    play_until(rig, Turn::Began(Phase::Load))?;
    // Start-up, when every process is being started, is no part of any measure.
    rig.emulator().take_stats();
    let start = Tally::take(rig);
    play_until(rig, Turn::Began(Phase::Heal))?;
    let end = Tally::take(rig);
    play_until(rig, Turn::Done)?;
    for (node, memory_kib) in tree.nodes().zip(rig.meter().peaks_kib()) {
        conductor.handle_usage(end.usage_since(&start, node.0 as usize, tree.name(node), memory_kib));
    }
    Ok(())
}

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
        let tree = scenario.tree();
        let hit = tree.nodes().filter(|&node| may_jump(&scenario, &tree, node)).map(|node| tree.name(node));
        assert_eq!(hit.collect::<Vec<_>>(), ["ic", "d2-s1-c1", "d2-s1-c2"]);
    }
}
