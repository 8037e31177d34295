//! `echelon init`

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Result, anyhow, ensure};
use echelon_daemon::folder::{BASE_PORT_DEFAULT, DIR_DEFAULT, IncidentDir, local_deputy};
use echelon_incident::{Catalogue, Duplex, NodeId, Radio, ReadingKind, Roster, Settings, Shape, Tree, Worst, address};

use crate::nets::NetArgs;
use crate::{HAS_TEST_BENCH, output, parse, roster_file};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("members").required(true).args(["shape", "roster"]))]
pub struct InitArgs {
    /// The folder to make it in
    #[arg(default_value = DIR_DEFAULT)]
    dir: PathBuf,
    /// Divisions, strike teams in each, crews in each, devices in each, such as 2x2x5x10
    #[arg(long)]
    shape: Option<Shape>,
    /// A CSV file with a row for each device. Columns: division, strike_team, crew, device, and optionally kind,
    /// address, kbps and one for each capability
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// Take the roster's doubtful rows as `init` has said that it reads them
    #[arg(long, requires = "roster", conflicts_with = "shape")]
    confirm_rows: bool,
    /// The radios' rate, counting 28 bytes of headers on each packet
    #[arg(long, default_value_t = Radio::default().kbps)]
    kbps: f64,
    /// The radios' largest packet, headers included
    #[arg(long, default_value_t = Radio::default().mtu)]
    mtu: u16,
    /// With `half`, both directions of a link share its rate
    #[arg(long, default_value = "full", value_parser = parse::one_of::<Duplex>(&["full", "half"]))]
    duplex: Duplex,
    /// Add `ic2`, a second command post, which is dialled at ADDRESS or else on loopback
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, require_equals = true)]
    deputy: Option<Option<SocketAddr>>,
    /// The rate of the link between the two command posts
    #[arg(long, value_name = "KBPS", requires = "deputy", default_value_t = Settings::POSTS_KBPS_USUAL)]
    posts_kbps: f64,
    /// Leave out the ring and standby links between units
    #[arg(long)]
    no_neighbours: bool,
    /// Add a reading to the catalogue, or change one. RESOLUTION is 0.1 for a new one. WORST is the extreme that
    /// survives when events are coarsened: highest, lowest or neither
    #[arg(long = "reading", value_name = "NAME[=RESOLUTION][:WORST]")]
    readings: Vec<ReadingArg>,
    /// Add a capability to the catalogue
    #[arg(long = "capability", value_name = "NAME")]
    capabilities: Vec<String>,
    /// The port of `ic` on loopback; the other nodes count up from it
    #[arg(long, value_name = "PORT", default_value_t = BASE_PORT_DEFAULT)]
    base_port: u16,
    #[command(flatten)]
    nets: NetArgs,
}

/// What is left out stays as the catalogue has it.
#[derive(Clone)]
struct ReadingArg {
    name: String,
    resolution: Option<f64>,
    worst: Option<Worst>,
}

impl FromStr for ReadingArg {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let split = |text, mark| str::split_once(text, mark).map_or((text, None), |(head, tail)| (head, Some(tail)));
        let (rest, worst) = split(text, ':');
        let (name, resolution) = split(rest, '=');
        let worst = worst.map(|word| serde_json::from_value(word.into()).map_err(|error| error.to_string()));
        Ok(Self {
            name: name.to_owned(),
            resolution: resolution.map(parse::finite).transpose()?,
            worst: worst.transpose()?,
        })
    }
}

impl ReadingArg {
    fn apply(&self, Catalogue { readings, .. }: &mut Catalogue) {
        let index = readings.iter().position(|known| known.name == self.name).unwrap_or_else(|| {
            readings.push(ReadingKind::new(&self.name));
            readings.len() - 1
        });
        let kind = &mut readings[index];
        kind.resolution = self.resolution.unwrap_or(kind.resolution);
        kind.worst = self.worst.unwrap_or(kind.worst);
    }
}

/// Says what was made of the file wherever that is not plain from the file itself.
fn read_roster(file: &Path, catalogue: &Catalogue, port: u16, has_nets: bool, is_confirmed: bool) -> Result<Roster> {
    let roster = roster_file::read(file, catalogue, port, has_nets, is_confirmed)?;
    let Roster { tree, addresses, doubts, .. } = &roster;
    doubts.iter().try_for_each(output::line)?;
    let is_local = addresses.values().all(|address| address.ip().is_loopback());
    let is_unplaced = |unit: &NodeId| !is_local && !addresses.contains_key(unit) && !tree.is_hosted(*unit);
    let unplaced = tree.units().filter(is_unplaced).map(|unit| tree.name(unit));
    let undialled = roster.repeaters.iter().filter(|row| !is_local && row.repeater.address.is_none());
    let notes: [(&str, &[String]); 5] = [
        ("New capabilities", &roster.catalogue.capabilities[catalogue.capabilities.len()..]),
        ("Columns left out (to count one, give --capability NAME)", &roster.unused_columns),
        ("Units that share a name, and so take their parent's first", &roster.qualified),
        ("Units on loopback (to place one, give it a row of kind `relay`)", &unplaced.collect::<Vec<_>>()),
        (
            "Repeaters with no address, which no one can dial",
            &undialled.map(|row| row.repeater.name.clone()).collect::<Vec<_>>(),
        ),
    ];
    output::lines(roster_file::notes(notes))?;
    Ok(roster)
}

pub fn run(args: InitArgs) -> Result<()> {
    let radio = Radio { kbps: args.kbps, mtu: args.mtu, duplex: args.duplex };
    let mut settings =
        Settings { neighbours: !args.no_neighbours, posts_kbps: args.posts_kbps, radio, ..Settings::default() };
    settings.net = args.nets.settings(args.kbps)?;
    let catalogue = &mut settings.catalogue;
    catalogue.capabilities.retain(|known| !args.capabilities.contains(known));
    catalogue.capabilities.extend(args.capabilities);
    args.readings.iter().for_each(|reading| reading.apply(catalogue));

    let mut repeaters = Vec::new();
    let (tree, mut addresses, named) = match (args.shape, &args.roster) {
        (Some(shape), _) => (Tree::from_shape(shape), BTreeMap::new(), BTreeMap::new()),
        (None, file) => {
            let file = file.as_ref().expect("one of the two is required");
            let roster = read_roster(file, catalogue, args.base_port, settings.net.is_some(), args.confirm_rows)?;
            *catalogue = roster.catalogue;
            settings.unit_kbps = roster.kbps.iter().map(|(&unit, &kbps)| (roster.tree.name(unit), kbps)).collect();
            let names = |radios: &Vec<NodeId>| radios.iter().map(|&radio| roster.tree.name(radio)).collect();
            settings.leaders = roster
                .leaders
                .iter()
                .flatten()
                .map(|(&unit, radios)| (roster.tree.name(unit), names(radios)))
                .collect();
            if let Some(net) = &mut settings.net {
                net.channels = roster.channels;
            }
            repeaters.extend(roster.repeaters.into_iter().map(|row| row.repeater));
            (roster.tree, roster.addresses, roster.named)
        }
    };
    let (deputy, local) = local_deputy(&tree, args.base_port);
    if let Some(given) = args.deputy {
        let is_local = addresses.get(&NodeId::IC).is_none_or(|address| address.ip().is_loopback());
        ensure!(
            given.is_some() || is_local,
            "ic is not on loopback, so the deputy needs an address too, and nothing was made; give --deputy=ADDRESS"
        );
        if let Some(given) = given {
            let refusal = |problem| anyhow!("{given} can't be the deputy's address, and nothing was made; {problem}");
            given.to_string().parse::<address::Addresses>().map_err(refusal)?;
            if let Some((&node, _)) = addresses.iter().find(|&(_, &taken)| taken == given) {
                return Err(refusal(format!("{} has it", tree.name(node))));
            }
        }
        addresses.insert(deputy, given.unwrap_or(local));
    }
    let waits = settings.net.as_ref().map(|net| net.check_room(&tree)).transpose()?.flatten();
    settings.check_units(&tree)?;
    let dir = IncidentDir::init_by_names(&args.dir, tree, &addresses, named, repeaters, settings, args.base_port)?;
    let (tree, path, ic) = (&dir.incident().founding, args.dir.to_string_lossy(), dir.node(NodeId::IC));
    let named = tree.units().filter(|&unit| !tree.is_hosted(unit)).count();
    let (units, devices) = (
        named + usize::from(args.deputy.is_some()) + dir.incident().tree.repeaters().len() as usize,
        tree.device_count(),
    );
    let plural = if devices == 1 { "" } else { "s" };
    output::line(format_args!("Made {path} with {units} units and {devices} device{plural}."))?;
    waits.iter().try_for_each(|waits| output::line(format_args!("{waits}")))?;
    let start_ic = output::command(&["node", &ic.path().to_string_lossy()])?;
    if !HAS_TEST_BENCH {
        return output::line(format_args!("Start each node from its folder, as in: {start_ic}"));
    }
    // Sample maydays and orders would stay in folders that are bound for the field.
    let quietly = if args.roster.is_some() { " --no-traffic" } else { "" };
    output::line(format_args!("Start them all: {}{quietly}", output::command(&["up", &path])?))?;
    output::line(format_args!("Or start one:   {start_ic}"))
}
