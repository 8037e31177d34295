//! `echelon node`

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use echelon_daemon::Overrides;

use crate::parse;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's folder, as `init` made it
    folder: PathBuf,
    /// Where to listen for other nodes (UDP), in place of node.toml's. Port 0 is any free one
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// Where to serve the HTTP API, in place of node.toml's. Port 0 is any free one
    #[arg(long, value_name = "ADDR")]
    api: Option<SocketAddr>,
    /// Where to dial a unit, in place of the address book's entry
    #[arg(long = "peer", value_name = "NAME=ADDR", value_parser = parse::named::<SocketAddr>)]
    peers: Vec<(String, SocketAddr)>,
    /// An address book to use in place of the folder's addresses.txt
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
    /// The least that is logged to standard error: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "ECHELON_LOG", default_value = "info")]
    log: tracing::Level,
}

pub fn run(NodeArgs { folder, listen, api, peers, addresses, log }: NodeArgs) -> Result<()> {
    // Reporting a failure to log would panic when the log is on a full disk.
    let logger = tracing_subscriber::fmt().log_internal_errors(false);
    logger.with_writer(std::io::stderr).with_max_level(log).with_target(false).init();
    Ok(echelon_daemon::run(&folder, &Overrides { listen, api, addresses, peers })?)
}
