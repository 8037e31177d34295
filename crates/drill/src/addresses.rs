//! Where the nodes of one run listen and are dialled.

use std::net::{Ipv4Addr, SocketAddr};

use echelon_incident::NodeId;
use rand::Rng;

/// A block of loopback addresses, `127.N.0.0/16`, and two ports. Each node has one address of the block for the whole
/// run. The ports are below those that the kernel hands out, so nothing takes a node's place while it is down.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Addresses {
    first: u32,
    nodes: u32,
    /// Even, so that two runs share both ports or neither.
    proxy_port: u16,
}

impl Addresses {
    pub const NODES_MAX: u32 = 65_534;

    /// Picks one of 1.5 million. A run holds it by binding the proxies.
    pub(crate) fn draw(nodes: u32) -> Self {
        let mut rng = rand::rng();
        let first = Ipv4Addr::new(127, rng.random_range(1..=254), 0, 1).to_bits();
        Self { first, nodes, proxy_port: 2 * rng.random_range(10_000..16_000) }
    }

    /// The emulator's stand-in for a node: all that other nodes ever see of it.
    pub fn proxy(&self, node: NodeId) -> SocketAddr {
        (Ipv4Addr::from_bits(self.first + node.0), self.proxy_port).into()
    }

    /// Where the node itself listens, for packets and for HTTP.
    pub fn own(&self, node: NodeId) -> SocketAddr {
        (self.proxy(node).ip(), self.proxy_port + 1).into()
    }

    /// The node whose own address this is.
    pub(crate) fn owner(&self, address: SocketAddr) -> Option<NodeId> {
        let SocketAddr::V4(v4) = address else { return None };
        let node = NodeId(v4.ip().to_bits().checked_sub(self.first).filter(|&id| id < self.nodes)?);
        (self.own(node) == address).then_some(node)
    }
}
