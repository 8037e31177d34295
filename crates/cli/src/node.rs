//! `echelon node` and `confirm-capabilities`, which work on a node's folder.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use echelon_daemon::Overrides;
use echelon_daemon::folder::NodeFolder;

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
    #[command(flatten)]
    log: LogArgs,
}

pub fn run(NodeArgs { folder, listen, api, peers, addresses, log }: NodeArgs) -> Result<()> {
    let _log = log.start();
    Ok(echelon_daemon::run(&folder, &Overrides { listen, api, addresses, peers })?)
}

pub fn confirm_capabilities(folder: &Path) -> Result<()> {
    match NodeFolder::open(folder)?.confirm_capabilities()?.join(", ").as_str() {
        "" => line("The roster has no capabilities to confirm."),
        names => {
            line(format_args!("The roster's capabilities are fixed as {names}. Restart this node if it is running."))
        }
    }
}
