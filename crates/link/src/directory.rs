//! All that a handshake asks about other nodes.

use echelon_incident::{Incident, NodeId, TreeChange};
use ed25519_dalek::Signature;

pub trait Directory: Send + Sync {
    /// None unless it is a unit, as only those are dialled. Several if it is unknown which of its relays was started.
    fn keys_to_dial(&self, unit: NodeId) -> Vec<[u8; 32]>;

    /// Whether the certificate shows the key to be that node's.
    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool;

    /// For a unit whose relay has been replaced, what tells a dialler which key to use.
    fn proof_of_new_key(&self, unit: NodeId, own_key: &[u8; 32]) -> Option<Vec<u8>>;

    /// The unit and the link key of a genuine proof, and what follows it.
    fn read_proof<'a>(&self, bytes: &'a [u8]) -> Option<(NodeId, [u8; 32], &'a [u8])>;

    /// The rate of a link that has one of its own, in place of its radio's.
    fn kbps_between(&self, ends: [NodeId; 2]) -> Option<f64>;
}

impl Directory for Incident {
    fn keys_to_dial(&self, unit: NodeId) -> Vec<[u8; 32]> {
        self.keys.serving_link_keys(&self.tree, unit)
    }

    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool {
        !self.keys.is_replaced(&self.tree, node, key) && self.keys.certifies(&self.tree, node, key, certificate)
    }

    fn proof_of_new_key(&self, unit: NodeId, own_key: &[u8; 32]) -> Option<Vec<u8>> {
        let own = self.tree.serving_replacements(unit).find(|change| change.key() == Some(own_key));
        postcard::to_stdvec(&**own.or(self.tree.last_replacement(unit))?).ok()
    }

    fn read_proof<'a>(&self, bytes: &'a [u8]) -> Option<(NodeId, [u8; 32], &'a [u8])> {
        let (change, rest) = postcard::take_from_bytes::<TreeChange>(bytes).ok()?;
        let is_known = self.tree.change(change.id()).is_some_and(|held| *held.change == change);
        (is_known || change.is_genuine(self)).then_some((change.unit, change.link_key()?, rest))
    }

    fn kbps_between(&self, ends: [NodeId; 2]) -> Option<f64> {
        ends.iter().all(|&end| self.tree.is_post(end)).then_some(self.settings.posts_kbps)
    }
}
