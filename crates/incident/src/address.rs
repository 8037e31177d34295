//! Where a node's radio may be told to listen.

use std::net::{IpAddr, SocketAddr};

/// The longest that a change to the tree may give.
pub const BYTES_MAX: usize = 1_024;

/// An IP address, with or without a port. The error says what to give instead.
pub fn read(text: &str, default_port: u16) -> Result<SocketAddr, String> {
    let spellings = [text.to_owned(), format!("{text}:{default_port}"), format!("[{text}]:{default_port}")];
    match spellings.iter().find_map(|spelling| spelling.parse().ok()) {
        Some(address) => check(address),
        None if text.contains('%') => Err(ZONE.to_owned()),
        None => Err("give an IP address, with or without a port, such as 192.0.2.7:17000".to_owned()),
    }
}

const ZONE: &str =
    "a link-local address needs its interface's number, which `ip link` shows, as in fe80::1%2 or [fe80::1%2]:17000";

/// Refuses one at which no machine could ever listen.
pub fn check(address: SocketAddr) -> Result<SocketAddr, String> {
    let ip = address.ip().to_canonical();
    match address {
        SocketAddr::V6(v6) if v6.ip().is_unicast_link_local() && v6.scope_id() == 0 => Err(ZONE.to_owned()),
        _ if ip.is_multicast() || matches!(ip, IpAddr::V4(ip) if ip.is_broadcast()) => {
            Err("that is the address of a group, so give the radio's own".to_owned())
        }
        _ => Ok(address),
    }
}
