//! `console`

use std::io::{self, IsTerminal, Write};
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, ensure};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};

use crate::output::line;
use crate::session::{NamedNode, SessionArgs};

#[derive(clap::Args)]
pub struct ConsoleArgs {
    /// A link that shows everything and can change nothing, as for a wall map
    #[arg(long)]
    read_only: bool,
    /// A link that a phone can open, with its QR code
    #[arg(long)]
    qr: bool,
    #[command(flatten)]
    node: NamedNode,
}

/// The node is called first, so that a link that is printed works.
pub fn console(ConsoleArgs { node, read_only, qr }: ConsoleArgs) -> Result<()> {
    let args = SessionArgs::from(node);
    let ((api, mut token), folder) = (args.target.access()?, args.target.folder());
    let session = args.open()?;
    session.status()?;
    if read_only && !token.starts_with("read-") {
        token = echelon_daemon::folder::read_token(&token);
        // The link works without the file.
        folder.iter().for_each(|folder| _ = folder.write_read_token());
    }
    let listening = folder.ok().and_then(|folder| folder.bound()).map(|bound| bound.api);
    let addresses = if qr { for_a_phone(api, listening)? } else { vec![api] };
    let link = echelon_console::link(addresses[0], &token);
    session.show(&serde_json::json!({ "link": link }), |_| {
        if qr {
            print_code(&link)?;
        }
        line(&link)?;
        let hint = |other| line(format_args!("For a phone on another of this machine's networks, add --api {other}"));
        addresses[1..].iter().try_for_each(hint)
    })
}

/// Where another machine can call the node, the likeliest first. There is one at least.
fn for_a_phone(api: SocketAddr, listening: Option<SocketAddr>) -> Result<Vec<SocketAddr>> {
    if !api.ip().is_loopback() && !api.ip().is_unspecified() {
        return Ok(vec![api]);
    }
    let (port, is_everywhere) =
        (api.port(), |bound: &SocketAddr| bound.ip().is_unspecified() && bound.port() == api.port());
    let bound = listening.into_iter().chain([api]).find(is_everywhere).with_context(|| {
        format!(
            "no phone can open {api}, as only this machine reaches it; start the node with --api 0.0.0.0:{port}, or put that in its \
             node.toml as `api`"
        )
    })?;
    let mut found = Vec::new();
    for interface in getifaddrs()?.filter(|it| it.flags.contains(InterfaceFlags::IFF_UP)) {
        let Some(address) = interface.address else { continue };
        let v4 = address.as_sockaddr_in().map(|it| IpAddr::V4(it.ip()));
        let v6 =
            address.as_sockaddr_in6().map(|it| it.ip()).filter(|ip| bound.is_ipv6() && !ip.is_unicast_link_local());
        let Some(ip) = v4.or(v6.map(IpAddr::V6)).filter(|ip| !ip.is_loopback()) else { continue };
        let is_idle = !interface.flags.contains(InterfaceFlags::IFF_RUNNING);
        found.push((is_idle, rank(&interface.interface_name), SocketAddr::new(ip, port)));
    }
    ensure!(!found.is_empty(), "this machine is on no network that a phone could join; bring up its Wi-Fi first");
    found.sort();
    Ok(found.into_iter().map(|(.., address)| address).collect())
}

/// Phones come by Wi-Fi, Bluetooth or USB, and never by a container's bridge.
fn rank(interface: &str) -> u8 {
    let is_among = |prefixes: &[&str]| prefixes.iter().any(|prefix| interface.starts_with(prefix));
    match () {
        () if is_among(&["wl", "ap", "uap", "bnep", "pan", "usb"]) => 0,
        () if is_among(&["docker", "br-", "virbr", "veth"]) => 2,
        () => 1,
    }
}

/// A terminal is told to draw it black on white, as many cameras can't read the reverse.
fn print_code(link: &str) -> Result<()> {
    let code = QrCode::with_error_correction_level(link, EcLevel::L)?.render::<Dense1x2>().build();
    let (before, after) = if io::stdout().is_terminal() { ("\x1b[30;107m", "\x1b[0m") } else { ("", "") };
    Ok(code.lines().try_for_each(|row| writeln!(io::stdout(), "{before}{row}{after}"))?)
}
