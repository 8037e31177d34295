//! `echelon node` and `confirm-capabilities`, which work on a node's folder.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use echelon_daemon::folder::NodeFolder;
use echelon_daemon::{AlarmCommand, GpsAddress, MapFiles, ModemAddress, Overrides};
use echelon_incident::Role;

use crate::logging::LogArgs;
use crate::output::line;
use crate::parse;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's folder, as `init` made it
    folder: PathBuf,
    /// Where to listen for other nodes (UDP), in place of node.toml's. Port 0 is any free one
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve the HTTP API, in place of node.toml's. Port 0 is any free one
    #[arg(long, value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// Where to dial a unit, in place of the address book's entry
    #[arg(long = "peer", value_name = "NAME=IP:PORT", value_parser = parse::named::<SocketAddr>)]
    peers: Vec<(String, SocketAddr)>,
    /// An address book to use in place of the folder's addresses.txt
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
    /// A radio on a net, in place of node.toml's. ROLE is parent, own or standby. ADDRESS is kiss+tcp://HOST:PORT or
    /// kiss:///dev/NAME?baud=N. For MeshCore's modem, add its tuning: mhz, khz, sf, cr and dbm
    #[arg(long = "radio", value_name = "ROLE=ADDRESS", value_parser = radio)]
    radios: Vec<(Role, ModemAddress)>,
    /// On a device, report its own fixes from this gpsd, once a second
    #[arg(long, value_name = "gpsd://HOST:PORT")]
    gps: Option<GpsAddress>,
    /// On a device, run this program over and over while an evacuation is unanswered or a team-mate's mayday is new. It gets no
    /// shell, and has the facts in its environment
    #[arg(long, value_name = "COMMAND")]
    alarm: Option<AlarmCommand>,
    /// Terrain for the console's map: an MBTiles file of images
    #[arg(long, value_name = "FILE")]
    tiles: Option<PathBuf>,
    /// Shapes for the console's map, such as the fire's perimeter: a GeoJSON file, which may be replaced at any time
    #[arg(long, value_name = "FILE")]
    overlay: Option<PathBuf>,
    #[command(flatten)]
    log: LogArgs,
}

fn radio(text: &str) -> Result<(Role, ModemAddress), String> {
    let split = |role: Role| Some((role, text.strip_prefix(role.name())?.strip_prefix('=')?));
    let (role, address) =
        Role::ALL.into_iter().find_map(split).ok_or("it must start with parent=, own= or standby=")?;
    Ok((role, address.parse()?))
}

pub fn run(
    NodeArgs { folder, listen, api, peers, addresses, radios, gps, alarm, tiles, overlay, log }: NodeArgs,
) -> Result<()> {
    for role in Role::ALL {
        ensure!(radios.iter().filter(|(given, _)| *given == role).count() < 2, "--radio {role}= is given twice");
    }
    let _log = log.start();
    Ok(echelon_daemon::run(
        &folder,
        &Overrides { listen, api, addresses, peers, radios, gps, alarm, map: MapFiles { tiles, overlay } },
    )?)
}

pub fn confirm_capabilities(folder: &Path) -> Result<()> {
    match NodeFolder::open(folder)?.confirm_capabilities()?.join(", ").as_str() {
        "" => line("The roster has no capabilities to confirm."),
        names => {
            line(format_args!("The roster's capabilities are fixed as {names}. Restart this node if it is running."))
        }
    }
}
