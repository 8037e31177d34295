//! `echelon up`: a whole incident on this machine or several, until it is stopped.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;

use anyhow::{Result, ensure};
use echelon_daemon::folder::{BASE_PORT_DEFAULT, DIR_DEFAULT, IncidentDir, NodeFolder, local_deputy};
use echelon_incident::{NetSettings, NodeId, Radio, Settings, Shape, Tree};
use echelon_radio::{LinkConditions, NetConditions};
use echelon_scenario::{Chart, Conductor, Endless, Load, Nets, ProgressView, START_UP_USUAL, Share, Stage, print};

use crate::event::Stopped;
use crate::field::Field;
use crate::newcomers::Newcomers;
use crate::rig::{LOGS, RigArgs, Site, Turn};
use crate::terrain::{Place, Terrain};

const SHAPE_DEFAULT: &str = "2x2x5x10";

#[derive(Debug, Clone, clap::Args)]
pub struct UpArgs {
    /// The incident's folder. One that exists is started with its data
    #[arg(default_value = DIR_DEFAULT)]
    pub dir: PathBuf,
    /// For a new incident: divisions, strike teams in each, crews in each, devices in each [default: 2x2x5x10]
    #[arg(long)]
    pub shape: Option<Shape>,
    /// For a new incident: a second command post, ic2
    #[arg(long, conflicts_with = "hosts")]
    pub deputy: bool,
    /// Feed the nodes no sample events, moves or notices
    #[arg(long)]
    pub no_traffic: bool,
    /// Play the people too: each accepts any evacuation, and is safe within half a minute. No one calls mayday
    #[arg(long)]
    pub people: bool,
    #[command(flatten)]
    pub rig: RigArgs,
}

/// Runs until SIGINT, SIGTERM or SIGHUP. `net` is for a new incident.
pub fn run(args: &UpArgs, net: Option<NetSettings>) -> Result<ExitCode> {
    let existing = IncidentDir::exists(&args.dir).then(|| reopen(args, net.as_ref())).transpose()?;
    let shape = args.shape.map_or_else(|| SHAPE_DEFAULT.parse(), Ok)?;
    let tree = existing.as_ref().map_or_else(|| Tree::from_shape(shape), |dir| Tree::clone(&dir.incident().founding));
    let seed = rand::random();
    net.iter().try_for_each(|net| net.check_room(&tree).map(drop))?;
    let settings = existing
        .as_ref()
        .map_or_else(|| Settings { net, ..Settings::default() }, |dir| dir.incident().settings.clone());
    let has_deputy = existing.as_ref().map_or(args.deputy, |dir| dir.incident().tree.deputy().is_some());
    let chart = Chart::founded(tree.clone(), has_deputy);
    let hosts = args.rig.hosts.resolve(&chart, &(&tree, &settings))?;
    ensure!(!has_deputy || hosts.is_none(), "an incident with a deputy runs on one machine; leave out --hosts");
    ensure!(
        hosts.is_none() || tree.units().all(|unit| !tree.is_hosted(unit) && !tree.child_ids(unit).is_empty()),
        "an incident whose roster skips tiers or has empty units runs on one machine; leave out --hosts"
    );
    let share = hosts.as_ref().map_or_else(|| Share::whole_chart(&chart), |hosts| hosts.share.clone());
    let folders = Vec::from_iter(share.nodes().map(|node| NodeFolder::in_incident(&args.dir, &chart.name(node))));
    existing.iter().try_for_each(|_| check_nodes(&folders))?;
    // There is no history for the hosts' notes to go in.
    let mut site = Site::prepare(&args.rig, &chart, seed, hosts.as_ref().map(|hosts| (hosts, mpsc::channel().0)))?;
    nets(&settings).iter().try_for_each(|nets| site.add_nets(nets, seed))?;
    if hosts.is_some() && site.join()?.is_none() {
        return Ok(ExitCode::SUCCESS);
    }
    let dir = match (existing, hosts) {
        (Some(dir), _) => dir,
        (None, Some(hosts)) => hosts.create_incident(&args.dir, &tree, &chart, settings)?,
        (None, None) => {
            let given = has_deputy.then(|| local_deputy(&tree, BASE_PORT_DEFAULT)).into_iter().collect();
            IncidentDir::init_at(&args.dir, tree, &given, settings, BASE_PORT_DEFAULT)?
        }
    };

    let result = serve(args, site, &dir, &chart, seed);
    // A killed node leaves its address behind, and the next run will have other ones.
    for folder in folders {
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
    ensure!(
        !args.deputy || dir.incident().tree.deputy().is_some(),
        "{} holds an incident that was made with no deputy; leave out --deputy to start it, or name another folder",
        args.dir.display()
    );
    Ok(dir)
}

/// Each of this host's nodes must have its folder, and must not be running.
fn check_nodes(folders: &[NodeFolder]) -> Result<()> {
    for folder in folders {
        ensure!(
            folder.path().exists(),
            "{} is missing; if the incident was made with --hosts, give as many hosts and the same index",
            folder.path().display()
        );
        folder.claim()?;
    }
    Ok(())
}

fn serve(args: &UpArgs, site: Site, dir: &IncidentDir, tree: &Chart, seed: u64) -> Result<()> {
    let (settings, addresses) = (&dir.incident().settings, site.addresses());
    let Radio { kbps, mtu, duplex } = settings.radio;
    let link = LinkConditions { kbps, mtu, duplex, ..LinkConditions::default() };
    let endless = Endless {
        tree: tree.clone(),
        neighbours: settings.neighbours,
        link,
        posts_kbps: settings.posts_kbps,
        net: nets(settings),
        start_up: START_UP_USUAL,
        load: (!args.no_traffic && tree.devices().next().is_some()).then(|| sample_load(tree, args.people)),
        seed,
    };
    let mut rig = site.launch(dir, |_, _| Ok(()))?;
    let share = rig.share().clone();
    let mut conductor = Conductor::endless(endless, share.clone(), rig.now());
    // The conductor plans no links to a unit that serves devices itself.
    let is_unplanned = tree.units().any(|unit| !tree.exists(unit));
    if is_unplanned {
        rig.emulator().link_on_demand(link, Vec::new());
    }
    let founding = &dir.incident().tree;
    let kbps_of = |node| settings.kbps_of(founding, founding.find(&tree.name(node))?);
    rig.emulator().set_uplinks(tree.nodes().map(|node| (tree.tier(node), kbps_of(node))));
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
    if args.people {
        conductor.play_people();
    }
    let nodes = share.nodes().filter(|&node| tree.exists(node)).count();
    let devices = share.nodes().filter(|&node| tree.is_device(node)).count();
    let loss_pct = LinkConditions::default().loss * 100.0;
    print(format_args!(
        "{nodes} nodes are up, {devices} of them devices, on {kbps} kbps radios with {loss_pct}% loss.\n"
    ));
    if let Some(NetSettings { tiers, kbps, key_up_ms, .. }) = &settings.net {
        let heads = tree.units().filter(|&unit| tiers.contains(&tree.tier(unit)) && tree.exists(unit)).count();
        print(format_args!("Shared channels: {heads}, at {kbps} kbps with a key-up of {key_up_ms} ms.\n"));
    }
    if let late @ 1.. = conductor.progress().late_nodes {
        print(format_args!(
            "{late} of them are still catching up; see their logs in {}.\n",
            dir.path().join(LOGS).display()
        ));
    }
    let place = |node| {
        let folder = NodeFolder::in_incident(dir.path(), &tree.name(node));
        let parent = tree.lineage(node).skip(1).find(|&unit| tree.exists(unit) && tree.exists(node));
        let mut place = Place::new((tree.name(node), tree.tier(node)), parent, addresses.own(node), &folder)?;
        place.kbps = kbps_of(node);
        anyhow::Ok(place)
    };
    let (mut field, mut newcomers) = (None, None);
    // A ridge would cut only this machine's links.
    if share.is_whole() {
        let mut terrain = Terrain::default();
        tree.nodes().try_for_each(|node| place(node).map(|place| _ = terrain.add(place)))?;
        terrain.has_changed = is_unplanned;
        newcomers = Some(Newcomers::new(dir, &terrain));
        field = Some(Field::serve(terrain)?);
    }
    if share.has(NodeId::IC) {
        print(format_args!("\nIncident command's console:\n\n    {}\n\n", place(NodeId::IC)?.console));
        if let Some(deputy) = tree.deputy() {
            print(format_args!("The deputy's:\n\n    {}\n\n", place(deputy)?.console));
        }
        if let Some(field) = &field {
            print(format_args!(
                "To send a strike team behind a ridge, or open any device's page:\n\n    {}\n\n",
                field.link()
            ));
        }
        print(format_args!("Or in another terminal, try:\n\n    {}\n\n", example_order(args)?));
    }
    print(format_args!("Ctrl-C stops every node{}.\n", if share.is_whole() { "" } else { " on this machine" }));
    loop {
        match rig.turn(&mut conductor) {
            Ok(Turn::Interrupted) => return Ok(()),
            Ok(_) => {}
            // An incident outlives any of its nodes, and people kill one to see that.
            Err(error) if error.is::<Stopped>() => eprintln!("{error:#}\nThe other nodes go on without it."),
            Err(error) => return Err(error),
        }
        if let Some((field, newcomers)) = field.as_mut().zip(newcomers.as_mut()) {
            newcomers.start_any(&mut rig, field.terrain())?;
            field.apply(&mut conductor, rig.emulator(), link);
        }
    }
}

/// Devices report as in a scenario. Maydays and notices are rare enough for one person to read them all.
fn sample_load(tree: &Chart, is_everyone_safe: bool) -> Load {
    let (load, devices) = (Load::default(), f64::from(tree.node_count() - tree.unit_count()));
    let one_a_minute = 1.0 / (60.0 * devices * load.events_per_s);
    let capability_changes_per_h = if tree.is_listed() { 0.0 } else { load.capability_changes_per_h };
    Load {
        capability_changes_per_h,
        critical_share: if is_everyone_safe { 0.0 } else { load.critical_share.min(one_a_minute) },
        commands_per_min: 0.1,
        whole_sentences: true,
        ..load
    }
}

/// Names the program as the user did, since after `cargo run` it isn't on the path.
fn example_order(args: &UpArgs) -> Result<String> {
    let (program, dir) = (std::env::args_os().next().unwrap_or_default(), args.dir.to_string_lossy());
    let program = program.to_string_lossy();
    let mut words = vec![&*program, "order", "evacuate", "ic", "Leave by the south road", "--wait"];
    words.extend(args.people.then_some("safe"));
    if dir != DIR_DEFAULT {
        words.extend(["--dir", &dir]);
    }
    Ok(shlex::try_join(words)?)
}
