//! `echelon up`: a whole incident on this machine or several, until it is stopped.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc;

use anyhow::{Result, ensure};
use echelon_daemon::folder::{BASE_PORT_DEFAULT, DIR_DEFAULT, IncidentDir};
use echelon_incident::{NetSettings, NodeId, Radio, Settings, Shape, Tree};
use echelon_radio::{LinkConditions, NetConditions};
use echelon_scenario::{Conductor, Endless, Load, Nets, ProgressView, START_UP_USUAL, Share, Stage, print};

use crate::field::Field;
use crate::rig::{LOGS, RigArgs, Site, Turn};

const SHAPE_DEFAULT: &str = "2x2x5x10";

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

/// Runs until SIGINT, SIGTERM or SIGHUP. `net` is for a new incident.
pub fn run(args: &UpArgs, net: Option<NetSettings>) -> Result<ExitCode> {
    let existing = IncidentDir::exists(&args.dir).then(|| reopen(args, net.as_ref())).transpose()?;
    let shape = args.shape.map_or_else(|| SHAPE_DEFAULT.parse(), Ok)?;
    let tree = existing.as_ref().map_or_else(|| Tree::from_shape(shape), |dir| Tree::clone(&dir.incident().founding));
    let seed = rand::random();
    net.iter().try_for_each(|net| net.check_room(&tree))?;
    let settings = existing
        .as_ref()
        .map_or_else(|| Settings { net, ..Settings::default() }, |dir| dir.incident().settings.clone());
    let hosts = args.rig.hosts.resolve(&tree, &(&tree, &settings))?;
    let share = hosts.as_ref().map_or_else(|| Share::whole(&tree), |hosts| hosts.share.clone());
    existing.iter().try_for_each(|dir| check_nodes(dir, &share))?;
    // There is no history for the hosts' notes to go in.
    let mut site =
        Site::prepare(&args.rig, &tree.clone().into(), seed, hosts.as_ref().map(|hosts| (hosts, mpsc::channel().0)))?;
    nets(&settings).iter().try_for_each(|nets| site.add_nets(nets, seed))?;
    if hosts.is_some() && site.join()?.is_none() {
        return Ok(ExitCode::SUCCESS);
    }
    let dir = match (existing, hosts) {
        (Some(dir), _) => dir,
        (None, Some(hosts)) => hosts.create_incident(&args.dir, &tree, settings)?,
        (None, None) => IncidentDir::init(&args.dir, shape, settings, BASE_PORT_DEFAULT)?,
    };

    let result = serve(args, site, &dir, seed);
    // A killed node leaves its address behind, and the next run will have other ones.
    for folder in share.nodes().map(|node| dir.node(node)) {
        if let Ok(_claim) = folder.claim() {
            folder.withdraw();
        }
    }
    result?;
    eprintln!("Stopped every node. Their data stays in {}.", args.dir.display());
    Ok(ExitCode::SUCCESS)
}

fn nets(settings: &Settings) -> Option<Nets> {
    let told = settings.net.as_ref()?;
    Some(Nets { tiers: told.tiers.clone(), conditions: NetConditions::of(told, LinkConditions::default()) })
}

fn reopen(args: &UpArgs, net: Option<&NetSettings>) -> Result<IncidentDir> {
    let dir = IncidentDir::open(&args.dir)?;
    let tree = &*dir.incident().founding;
    ensure!(
        args.shape.is_none_or(|shape| Tree::from_shape(shape) == *tree),
        "{} holds an incident of another shape; leave out --shape to start it, or name another folder",
        args.dir.display()
    );
    let held = dir.incident().settings.net.clone().map(|held| NetSettings { channels: Default::default(), ..held });
    ensure!(
        net.is_none() || net == held.as_ref(),
        "{} holds an incident with other radios; leave out --nets to start it, or name another folder",
        args.dir.display()
    );
    Ok(dir)
}

/// Each of this host's nodes must have its folder, and must not be running.
fn check_nodes(dir: &IncidentDir, share: &Share) -> Result<()> {
    for folder in share.nodes().map(|node| dir.node(node)) {
        ensure!(
            folder.path().exists(),
            "{} is missing; if the incident was made with --hosts, give as many hosts and the same index",
            folder.path().display()
        );
        folder.claim()?;
    }
    Ok(())
}

fn serve(args: &UpArgs, site: Site, dir: &IncidentDir, seed: u64) -> Result<()> {
    let (tree, settings, addresses) = (&*dir.incident().founding, &dir.incident().settings, site.addresses());
    let Radio { kbps, mtu, duplex } = settings.radio;
    let endless = Endless {
        tree: tree.clone(),
        neighbours: settings.neighbours,
        link: LinkConditions { kbps, mtu, duplex, ..LinkConditions::default() },
        net: nets(settings),
        start_up: START_UP_USUAL,
        load: (!args.no_traffic).then(|| sample_load(tree)),
        seed,
    };
    let mut rig = site.launch(dir, |_, _| Ok(()))?;
    let share = rig.share().clone();
    let mut conductor = Conductor::endless(endless, share.clone(), rig.now());
    rig.start_nodes();

    eprintln!("Starting the nodes. Over these radios they need a while to catch up with each other.");
    let mut view = ProgressView::default();
    while conductor.progress().stage == Stage::StartUp {
        view.show(conductor.progress());
        if rig.turn(&mut conductor)? == Turn::Interrupted {
            return Ok(());
        }
    }
    drop(view);
    let (nodes, devices) = (share.nodes().count(), share.nodes().filter(|&node| tree.is_device(node)).count());
    let loss_pct = LinkConditions::default().loss * 100.0;
    print(format_args!(
        "{nodes} nodes are up, {devices} of them devices, on {kbps} kbps radios with {loss_pct}% loss.\n"
    ));
    if let Some(NetSettings { tiers, kbps, key_up_ms, .. }) = &settings.net {
        let heads = tree.units().filter(|&unit| tiers.contains(&tree.tier(unit))).count();
        print(format_args!("Shared channels: {heads}, at {kbps} kbps with a key-up of {key_up_ms} ms.\n"));
    }
    if let late @ 1.. = conductor.progress().late_nodes {
        print(format_args!(
            "{late} of them are still catching up; see their logs in {}.\n",
            dir.path().join(LOGS).display()
        ));
    }
    let console = |node| Ok(echelon_console::link(addresses.own(node), &dir.node(node).token()?));
    // A ridge would cut only this machine's links.
    let field = share.is_whole().then(|| Field::serve(tree.clone(), tree.nodes().map(console).collect::<Result<_>>()?));
    let mut field = field.transpose()?;
    if share.has(NodeId::IC) {
        print(format_args!("\nIncident command's console:\n\n    {}\n\n", console(NodeId::IC)?));
        if let Some(field) = &field {
            print(format_args!(
                "To send a strike team behind a ridge, or open any device's page:\n\n    {}\n\n",
                field.link()
            ));
        }
        print(format_args!("Or in another terminal, try:\n\n    {}\n\n", example_order(&args.dir)?));
    }
    print(format_args!("Ctrl-C stops every node{}.\n", if share.is_whole() { "" } else { " on this machine" }));
    while rig.turn(&mut conductor)? != Turn::Interrupted {
        field.iter_mut().for_each(|field| field.apply(&mut conductor));
    }
    Ok(())
}

/// Devices report as in a scenario. Maydays and notices are rare enough for one person to read them all.
fn sample_load(tree: &Tree) -> Load {
    let (load, devices) = (Load::default(), f64::from(tree.node_count() - tree.unit_count()));
    let one_a_minute = 1.0 / (60.0 * devices * load.events_per_s);
    let capability_changes_per_h = if tree.listings().is_some() { 0.0 } else { load.capability_changes_per_h };
    Load {
        capability_changes_per_h,
        critical_share: load.critical_share.min(one_a_minute),
        commands_per_min: 0.1,
        whole_sentences: true,
        ..load
    }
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
