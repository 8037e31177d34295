//! `echelon up`: a whole incident on this machine, until it is stopped.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use echelon_daemon::folder::{AddressBook, BASE_PORT_DEFAULT, DIR_DEFAULT, IncidentDir};
use echelon_incident::{NodeId, Radio, Settings, Shape, Tier, Tree};
use echelon_radio::LinkConditions;
use echelon_scenario::{Conductor, Endless, Load, ProgressView, Stage};

use crate::rig::{LOGS, RigArgs, Site, Turn};

const SHAPE_DEFAULT: &str = "2x2x5x10";
const EMULATED_ADDRESSES: &str = "emulated-addresses.txt";

#[derive(Debug, Clone, clap::Args)]
pub struct UpArgs {
    /// The incident's folder. One that exists is started with its data
    #[arg(default_value = DIR_DEFAULT)]
    pub dir: PathBuf,
    /// For a new incident: divisions, strike teams in each, crews in each, devices in each [default: 2x2x5x10]
    #[arg(long)]
    pub shape: Option<Shape>,
    /// Feed the nodes no sample events, moves or notices
    #[arg(long)]
    pub no_traffic: bool,
    #[command(flatten)]
    pub rig: RigArgs,
}

/// Runs until SIGINT, SIGTERM or SIGHUP.
pub fn run(args: &UpArgs) -> Result<ExitCode> {
    let existing = IncidentDir::exists(&args.dir).then(|| reopen(args)).transpose()?;
    let shape = args.shape.map_or_else(|| SHAPE_DEFAULT.parse(), Ok)?;
    let tree = existing.as_ref().map_or_else(|| Tree::from_shape(shape), |dir| dir.incident().tree.clone());
    let seed = rand::random();
    let site = Site::prepare(&args.rig, &tree, seed)?;
    let dir =
        existing.map_or_else(|| IncidentDir::init(&args.dir, shape, Settings::default(), BASE_PORT_DEFAULT), Ok)?;

    let result = serve(args, site, &dir, seed);
    // A killed node leaves its address behind, and the next run will have other ones.
    for folder in tree.nodes().map(|node| dir.node(node)) {
        if let Ok(_claim) = folder.claim() {
            folder.withdraw();
        }
    }
    result?;
    eprintln!("Stopped every node. Their data stays in {}.", args.dir.display());
    Ok(ExitCode::SUCCESS)
}

fn reopen(args: &UpArgs) -> Result<IncidentDir> {
    let dir = IncidentDir::open(&args.dir)?;
    let tree = &dir.incident().tree;
    ensure!(
        args.shape.is_none_or(|shape| Tree::from_shape(shape) == *tree),
        "{} holds an incident of another shape; leave out --shape to start it, or name another folder",
        args.dir.display()
    );
    tree.nodes().try_for_each(|node| dir.node(node).claim().map(drop))?;
    Ok(dir)
}

fn serve(args: &UpArgs, site: Site, dir: &IncidentDir, seed: u64) -> Result<()> {
    let (tree, settings, addresses) = (&dir.incident().tree, &dir.incident().settings, site.addresses());
    let Radio { kbps, mtu, duplex } = settings.radio;
    let mut conductor = Conductor::endless(Endless {
        tree: tree.clone(),
        neighbours: settings.neighbours,
        link: LinkConditions { kbps, mtu, duplex, ..LinkConditions::default() },
        load: (!args.no_traffic).then(Load::default),
        seed,
    });
    // Addresses are given on the command line, so the nodes' folders stay fit for a plain `echelon node`.
    let book = dir.path().join(EMULATED_ADDRESSES);
    AddressBook::from_fn(tree, |unit| addresses.proxy(unit)).write(&book, tree)?;
    let mut rig = site.launch(dir, |node, plan| {
        plan.args.extend(["listen", "api"].map(|option| format!("--{option}={}", addresses.own(node)).into()));
        plan.args.extend(["--addresses".into(), book.clone().into()]);
        Ok(())
    })?;

    let mut view = ProgressView::default();
    while conductor.progress().stage == Stage::StartUp {
        view.show(conductor.progress());
        if rig.turn(&mut conductor)? == Turn::Interrupted {
            return Ok(());
        }
    }
    drop(view);
    let (nodes, devices) = (tree.node_count(), tree.ids_below(NodeId::IC, Tier::Device).len());
    let loss_pct = LinkConditions::default().loss * 100.0;
    println!("{nodes} nodes are up, {devices} of them devices, on {kbps} kbps radios with {loss_pct}% loss.");
    if let late @ 1.. = conductor.progress().late_nodes {
        println!("{late} of them are still catching up; see their logs in {}.", dir.path().join(LOGS).display());
    }
    println!("Incident command's API: http://{}", addresses.own(NodeId::IC));
    println!("Its token is in:        {}\n", dir.node(NodeId::IC).path().join("api.token").display());
    println!("In another terminal, try:\n\n    {}\n\nCtrl-C stops every node.", example_order(&args.dir)?);
    while rig.turn(&mut conductor)? != Turn::Interrupted {}
    Ok(())
}

/// Names the program as the user did, since after `cargo run` it isn't on the path.
fn example_order(dir: &Path) -> Result<String> {
    let (program, dir) = (std::env::args_os().next().unwrap_or_default(), dir.to_string_lossy());
    let program = program.to_string_lossy();
    let mut words = vec![&*program, "order", "evacuate", "ic", "Leave by the south road", "--wait"];
    if dir != DIR_DEFAULT {
        words.extend(["--dir", &dir]);
    }
    Ok(shlex::try_join(words)?)
}
