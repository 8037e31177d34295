//! `echelon init`

use std::path::PathBuf;

use anyhow::Result;
use echelon_daemon::folder::{BASE_PORT_DEFAULT, IncidentDir};
use echelon_incident::{Duplex, NodeId, Radio, ReadingKind, Settings, Shape};

use crate::{DIR_DEFAULT, output, parse};

#[derive(clap::Args)]
pub struct InitArgs {
    /// The folder to make it in
    #[arg(default_value = DIR_DEFAULT)]
    dir: PathBuf,
    /// Divisions, strike teams in each, crews in each, devices in each, such as 2x2x5x10
    #[arg(long)]
    shape: Shape,
    /// The radios' rate, counting 28 bytes of headers on each packet
    #[arg(long, default_value_t = Radio::default().kbps)]
    kbps: f64,
    /// The radios' largest packet, headers included
    #[arg(long, default_value_t = Radio::default().mtu)]
    mtu: u16,
    /// With `half`, both directions of a link share its rate
    #[arg(long, default_value = "full", value_parser = parse::one_of::<Duplex>(&["full", "half"]))]
    duplex: Duplex,
    /// Leave out the ring and standby links between units
    #[arg(long)]
    no_neighbours: bool,
    /// Add a reading to the catalogue, or change its resolution from 0.1
    #[arg(long = "reading", value_name = "NAME[=RESOLUTION]", value_parser = reading_kind)]
    readings: Vec<ReadingKind>,
    /// Add a capability to the catalogue
    #[arg(long = "capability", value_name = "NAME")]
    capabilities: Vec<String>,
    /// The port of `ic` on loopback; the other nodes count up from it
    #[arg(long, value_name = "PORT", default_value_t = BASE_PORT_DEFAULT)]
    base_port: u16,
}

fn reading_kind(text: &str) -> Result<ReadingKind, String> {
    if !text.contains('=') {
        return Ok(ReadingKind::new(text));
    }
    parse::reading(text).map(|(name, resolution)| ReadingKind { resolution, ..ReadingKind::new(&name) })
}

pub fn run(args: InitArgs) -> Result<()> {
    let radio = Radio { kbps: args.kbps, mtu: args.mtu, duplex: args.duplex };
    let mut settings = Settings { neighbours: !args.no_neighbours, radio, ..Settings::default() };
    let catalogue = &mut settings.catalogue;
    catalogue.capabilities.retain(|known| !args.capabilities.contains(known));
    catalogue.capabilities.extend(args.capabilities);
    catalogue.readings.retain(|known| args.readings.iter().all(|kind| kind.name != known.name));
    catalogue.readings.extend(args.readings);

    let dir = IncidentDir::init(&args.dir, args.shape, settings, args.base_port)?;
    let (nodes, units) = (dir.incident().tree.node_count(), dir.incident().tree.unit_count());
    let path = args.dir.display();
    output::line(format_args!("Made {path} with {units} units and {} devices.", nodes - units))?;
    output::line(format_args!("Start them all: echelon up {path}"))?;
    output::line(format_args!("Or start one:   echelon node {}", dir.node(NodeId::IC).path().display()))
}
