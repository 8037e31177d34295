//! All that a handshake asks about other nodes.

use echelon_incident::{Incident, NodeId};
use ed25519_dalek::Signature;

pub trait Directory: Send + Sync {
    /// `None` unless it is a unit, as only those are dialled.
    fn key_to_dial(&self, unit: NodeId) -> Option<[u8; 32]>;

    /// Whether the certificate shows the key to be that node's.
    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool;

    /// For a unit whose relay has been replaced, what tells a dialler which key to use.
    fn proof_of_new_key(&self, unit: NodeId) -> Option<Vec<u8>>;

    /// The rate of a link that has one of its own, in place of its radio's.
    fn kbps_between(&self, ends: [NodeId; 2]) -> Option<f64>;
}

impl Directory for Incident {
    fn key_to_dial(&self, unit: NodeId) -> Option<[u8; 32]> {
        self.keys.unit_link_key(&self.tree, unit)
    }

    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool {
        !self.keys.is_replaced(&self.tree, node, key) && self.keys.certifies(&self.tree, node, key, certificate)
    }

    fn proof_of_new_key(&self, unit: NodeId) -> Option<Vec<u8>> {
        postcard::to_stdvec(&**self.tree.last_replacement(unit)?).ok()
    }

    fn kbps_between(&self, ends: [NodeId; 2]) -> Option<f64> {
        ends.iter().all(|&end| self.tree.is_post(end)).then_some(self.settings.posts_kbps)
    }
}
