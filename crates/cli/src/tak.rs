//! `echelon tak` and `echelon tak-cert`

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use echelon_tak::{Agency, Certificates, Find, Options, ServerAccess, ServerUrl, TCP_PORT, TLS_PORT};

use crate::logging::LogArgs;
use crate::output;
use crate::session::Target;

#[derive(clap::Args)]
struct GatewayArgs {
    /// The folder of the gateway's certificates and memory [default: tak, in the node's folder]
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Node")]
    target: Target,
}

impl GatewayArgs {
    fn folder(&self) -> Result<PathBuf> {
        Ok(match &self.certs {
            Some(folder) => folder.clone(),
            None => self.target.folder()?.path().join("tak"),
        })
    }

    /// For a feed that can't see its node's folder. It must remember which alerts the server has, so as to cancel them.
    fn users_folder(&self) -> Option<PathBuf> {
        let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
        let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        let home = state.join("echelon").join(self.target.access().ok()?.0.to_string());
        std::fs::create_dir_all(&home).ok().map(|()| home.join("tak"))
    }

    fn certificates(&self) -> Result<Certificates> {
        self.folder().map(Certificates::new)
    }
}

impl Find for Target {
    fn access(&self) -> Result<(SocketAddr, String)> {
        Self::access(self)
    }

    fn check_name(&self, found: &str) -> Result<()> {
        self.check_named(|| Ok(found.to_owned()))
    }
}

#[derive(clap::Args)]
pub struct TakArgs {
    /// Where TAK apps connect. Beyond loopback they need TLS and a certificate from `tak-cert`
    /// [default: 127.0.0.1:8087, or 127.0.0.1:8089 with --tls]
    #[arg(long, value_name = "IP:PORT", env = "ECHELON_TAK_LISTEN")]
    listen: Option<SocketAddr>,
    /// Ask for TLS and certificates on loopback too
    #[arg(long)]
    tls: bool,
    /// Feed positions, maydays and orders to this TAK Server, in place of serving handsets: tcp://HOST:PORT or ssl://HOST:PORT
    #[arg(long, value_name = "URL", conflicts_with_all = ["listen", "tls"])]
    server: Option<ServerUrl>,
    /// The .p12 that the server's keeper has issued for this feed. ECHELON_TAK_PASSWORD has its password, if that is not atakatak
    #[arg(long, value_name = "FILE", requires = "server")]
    server_cert: Option<PathBuf>,
    /// The server's authority, as a PEM file or a .p12 trust store [default: the one in --server-cert]
    #[arg(long, value_name = "FILE", requires = "server")]
    server_ca: Option<PathBuf>,
    /// The name in the server's certificate, which is often takserver [default: the host in --server]
    #[arg(long, value_name = "NAME", requires = "server")]
    server_name: Option<String>,
    /// Put only this unit's devices on the map. Maydays are shown from everywhere
    #[arg(long, env = "ECHELON_TAK_UNIT")]
    unit: Option<String>,
    #[command(flatten)]
    gateway: GatewayArgs,
    #[command(flatten)]
    log: LogArgs,
}

pub fn serve(args: TakArgs) -> Result<()> {
    let TakArgs { listen, tls, server, server_cert, server_ca, server_name, unit, gateway, log } = args;
    let _log = log.start();
    let listen = listen.unwrap_or((Ipv4Addr::LOCALHOST, if tls { TLS_PORT } else { TCP_PORT }).into());
    let certificates = (tls || !echelon_tak::is_local(listen)).then(|| gateway.certificates()).transpose()?;
    let password = std::env::var("ECHELON_TAK_PASSWORD").unwrap_or_else(|_| "atakatak".to_owned());
    let access = ServerAccess { identity: server_cert, password, authority: server_ca, name: server_name };
    let agency = server.map(|url| Agency::new(url, access)).transpose()?;
    let is_anothers = agency.is_some() && gateway.certs.is_none() && gateway.target.is_apart_from_folder();
    let folder =
        gateway.folder().ok().filter(|_| !is_anothers).or_else(|| agency.as_ref().and_then(|_| gateway.users_folder()));
    let former_folder = gateway.folder().ok().filter(|_| is_anothers);
    let find_node = Box::new(gateway.target);
    echelon_tak::run(Options { listen, certificates, folder, former_folder, unit, find_node, agency })
}

#[derive(clap::Args)]
pub struct CertArgs {
    /// A name for the handset, of letters, digits, dashes and underscores
    name: String,
    /// The IPv4 address or host name at which the handset reaches the gateway
    #[arg(long, required_unless_present = "revoke")]
    host: Option<String>,
    /// The gateway's port
    #[arg(long, default_value_t = TLS_PORT)]
    port: u16,
    /// Where to write the data package [default: NAME.zip]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Shut this handset out instead
    #[arg(long, conflicts_with_all = ["host", "port", "out"])]
    revoke: bool,
    #[command(flatten)]
    gateway: GatewayArgs,
}

pub fn cert(CertArgs { name, host, port, out, gateway, .. }: CertArgs) -> Result<()> {
    let certificates = gateway.certificates()?;
    let Some(host) = host else {
        certificates.revoke(&name)?;
        let is_saved = echelon_tak::save_revocations(&certificates, Box::new(gateway.target))?;
        let caveat =
            if is_saved { "" } else { " The node has no record of it, so repeat this if you restore the folder." };
        return output::line(format_args!("Revoked {name}.{caveat}"));
    };
    let out = out.unwrap_or_else(|| format!("{name}.zip").into());
    certificates.issue(&name, &host, port, &out)?;
    output::line(format_args!(
        "Wrote {}. Import it in the TAK app, then delete it: it holds the handset's key.",
        out.display()
    ))
}
