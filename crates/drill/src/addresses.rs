//! Where the nodes of one run listen and are dialled.

use std::net::{Ipv4Addr, SocketAddr};

use echelon_incident::NodeId;
use echelon_radio::RadioId;
use rand::Rng;

/// A block of loopback addresses, `127.N.0.0/16`, and five ports. Each node has one address of the block for the whole
/// run. The ports are below those that the kernel hands out, so nothing takes a node's place while it is down.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Addresses {
    first: u32,
    nodes: u32,
    /// A multiple of five, so that two runs share all their ports or none.
    proxy_port: u16,
}

impl Addresses {
    pub const NODES_MAX: u32 = 65_534;

    /// Picks one of 600,000. A run holds it by binding the proxies.
    pub(crate) fn draw(nodes: u32) -> Self {
        let mut rng = rand::rng();
        let first = Ipv4Addr::new(127, rng.random_range(1..=254), 0, 1).to_bits();
        Self { first, nodes, proxy_port: 5 * rng.random_range(4_000..6_400) }
    }

    /// The emulator's stand-in for a node: all that other nodes ever see of it.
    pub fn proxy(&self, node: NodeId) -> SocketAddr {
        (Ipv4Addr::from_bits(self.first + node.0), self.proxy_port).into()
    }

    /// Where the node itself listens, for packets and for HTTP.
    pub fn own(&self, node: NodeId) -> SocketAddr {
        (self.proxy(node).ip(), self.proxy_port + 1).into()
    }

    /// Where a radio on a net speaks KISS over TCP, once it has been tuned.
    pub fn modem(&self, radio: RadioId) -> SocketAddr {
        (self.proxy(NodeId(radio.station)).ip(), self.proxy_port + 2 + radio.role as u16).into()
    }

    /// The node whose own address this is.
    pub(crate) fn owner(&self, address: SocketAddr) -> Option<NodeId> {
        let SocketAddr::V4(v4) = address else { return None };
        let node = NodeId(v4.ip().to_bits().checked_sub(self.first).filter(|&id| id < self.nodes)?);
        (self.own(node) == address).then_some(node)
    }
}
