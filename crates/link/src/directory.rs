//! All that a handshake asks about other nodes.

use echelon_incident::{Incident, NodeId};
use ed25519_dalek::Signature;

pub trait Directory: Send + Sync {
    /// `None` unless it is a unit, as only those are dialled.
    fn key_to_dial(&self, unit: NodeId) -> Option<[u8; 32]>;

    /// Whether the certificate shows the key to be that node's.
    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool;
}

impl Directory for Incident {
    fn key_to_dial(&self, unit: NodeId) -> Option<[u8; 32]> {
        self.keys.unit_link_key(unit)
    }

    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool {
        self.keys.certifies(&self.tree, node, key, certificate)
    }
}
