//! One host's part in a drill on several machines. It ends with a history, and `echelon check` gives the verdict.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use echelon_checker::history::Disk;
use echelon_daemon::folder::IncidentDir;
use echelon_scenario::{Conductor, SECOND, Scenario, Stage, print};

use super::{DrillArgs, INTERRUPTED, give_clock, play};
use crate::history::{Opening, Scribe};
use crate::hosts::{Hosts, Standing};
use crate::rig::{Rig, Site, Turn};

/// How long a host stays after the run is over, so that those who ask it hear of that.
const LINGER: Duration = Duration::from_secs(1);

pub(super) fn run(args: &DrillArgs, scenario: &Scenario, hosts: &Hosts) -> Result<()> {
    scenario.fits(&hosts.share)?;
    let history =
        args.run.history.as_ref().context("with --hosts, give --history a folder; `echelon check` reads it")?;
    ensure!(args.report.is_none(), "no one host has the verdict; give --report to `echelon check`");
    std::fs::create_dir_all(history).with_context(|| format!("can't make {}", history.display()))?;
    let (tree, settings, share) = (scenario.chart(), scenario.settings(), &hosts.share);
    let notes = mpsc::channel();
    let site = Site::prepare(&args.rig, &tree, scenario.seed, Some((hosts, notes.0.clone())))?;
    let run = site.join()?.context(INTERRUPTED)?;

    // The name leads a host that is started again to its data, and a new run away from it.
    let path = args.parent_dir().join(format!("echelon-drill-{:016x}-host-{}", run.id, share.host()));
    let header = scenario.header(settings.telemetry_cap_kib);
    let (dir, disk) = match IncidentDir::exists(&path) {
        true => (IncidentDir::open(&path)?, Disk::Kept),
        false => (hosts.create_incident(&path, &scenario.tree(), &tree, settings)?, Disk::Empty),
    };
    eprintln!("host {} has {} nodes, in {}", share.host(), share.nodes().count(), path.display());
    let mut rig = site.launch(&dir, |node, plan| give_clock(args, scenario, &tree, node, plan))?;
    let at_us = rig.now();
    let mut conductor = Conductor::shared(scenario, share.clone(), at_us, u64::from(args.quiet_s) * SECOND)?;
    if let Some(load_at) = run.load_at {
        let load_s = at_us.saturating_sub(load_at) as f64 / 1e6;
        ensure!(load_s < scenario.duration_s, "the load is over, so it is too late to rejoin this drill");
        eprintln!("rejoining {load_s:.0} s into the load");
        conductor.rejoin_at(load_at, at_us, disk);
    } else {
        rig.start_nodes();
    }
    let (host, nodes) = (share.host(), share.nodes().map(|node| tree.name(node)).collect());
    let (hosts, rejoined) = (args.rig.hosts.hosts.len().try_into()?, run.load_at.is_some());
    let opening = Opening { run: run.id, host, hosts, at_us, header, nodes, rejoined, disk };
    rig.scribe = Some(Scribe::start(history, opening, notes, args.sync_history)?);

    let [start, end] = play(&mut rig, &mut conductor, &tree, |rig, conductor| {
        if conductor.progress().stage == Stage::StartUp {
            rig.pulse().set_standing(if conductor.is_ready() { Standing::Ready } else { Standing::Starting });
            rig.pulse().run().and_then(|run| run.load_at).into_iter().for_each(|at| conductor.load_at(at));
        }
    })?;
    let mut scribe = rig.scribe.take().expect("it was set above");
    scribe.write(conductor.take_records())?;
    let folder = scribe.close(end.machine_since(&start))?;
    print(format_args!(
        "{}\nThis host's history is in {}. `echelon check` judges all hosts' together.\n",
        end.emulator,
        folder.display()
    ));
    wait_for_the_others(&mut rig, &mut conductor)?;
    drop(rig);
    if !args.keep {
        std::fs::remove_dir_all(&path).with_context(|| format!("can't remove {}", path.display()))?;
    }
    Ok(())
}

/// Their nodes would miss ours while they are being read.
fn wait_for_the_others(rig: &mut Rig, conductor: &mut Conductor) -> Result<()> {
    rig.pulse().set_standing(Standing::Done);
    while rig.pulse().run().is_some_and(|run| !run.is_over) && rig.turn(conductor)? != Turn::Interrupted {
        std::thread::sleep(LINGER / 10);
    }
    std::thread::sleep(LINGER);
    Ok(())
}
