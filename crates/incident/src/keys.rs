//! The incident's authority, the keys that it hands to nodes, and the public half that all nodes hold.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{NodeId, Tree};

/// The incident's root secret. Every node's key derives from it; no node holds it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    seed: [u8; 32],
}

impl Authority {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed }
    }

    fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&blake3::derive_key("echelon 1 authority", &self.seed))
    }

    fn node_key(&self, node: NodeId) -> SigningKey {
        let mut hasher = blake3::Hasher::new_derive_key("echelon 1 node");
        SigningKey::from_bytes(hasher.update(&self.seed).update(&node.0.to_le_bytes()).finalize().as_bytes())
    }

    pub fn credentials(&self, node: NodeId) -> Credentials {
        let key = self.node_key(node);
        let certificate = self.signing_key().sign(&certified(node, &key.verifying_key().to_montgomery().0));
        Credentials { node, secret: key.to_bytes(), certificate }
    }

    pub(crate) fn public_keys(&self, tree: &Tree) -> PublicKeys {
        PublicKeys {
            authority: self.signing_key().verifying_key(),
            units: tree.units().map(|unit| self.node_key(unit).verifying_key().to_bytes()).collect(),
        }
    }
}

fn certified(node: NodeId, link_key: &[u8; 32]) -> Vec<u8> {
    [b"echelon 1 certificate".as_slice(), &node.0.to_le_bytes(), link_key].concat()
}

/// One node's secret, and the authority's word that it is that node's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub node: NodeId,
    secret: [u8; 32],
    pub certificate: Signature,
}

impl Credentials {
    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.secret)
    }

    /// The X25519 secret for link handshakes.
    pub fn link_secret(&self) -> [u8; 32] {
        self.signing_key().to_scalar_bytes()
    }
}

/// The authority's key and every unit's. Devices prove theirs with a certificate instead.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PublicKeys {
    authority: VerifyingKey,
    units: Vec<[u8; 32]>,
}

impl PublicKeys {
    pub(crate) fn authority_bytes(&self) -> &[u8; 32] {
        self.authority.as_bytes()
    }

    /// The key that checks a unit's commands.
    pub fn unit(&self, unit: NodeId) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(self.units.get(unit.0 as usize)?).ok()
    }

    /// The X25519 key with which a unit answers handshakes.
    pub fn unit_link_key(&self, unit: NodeId) -> Option<[u8; 32]> {
        Some(self.unit(unit)?.to_montgomery().0)
    }

    pub fn certifies(&self, node: NodeId, link_key: &[u8; 32], certificate: &Signature) -> bool {
        self.authority.verify_strict(&certified(node, link_key), certificate).is_ok()
    }

    /// Whether these credentials were made for this incident.
    pub fn issued(&self, credentials: &Credentials) -> bool {
        let link_key = credentials.signing_key().verifying_key().to_montgomery().0;
        self.certifies(credentials.node, &link_key, &credentials.certificate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_hold_for_one_node_of_one_incident() {
        let tree = Tree::from_shape("1x1x1x2".parse().unwrap());
        let authority = Authority::from_seed([1; 32]);
        let keys = authority.public_keys(&tree);
        let mut credentials = authority.credentials(NodeId(4));
        assert!(keys.issued(&credentials));
        assert!(!keys.issued(&Authority::from_seed([2; 32]).credentials(NodeId(4))));
        credentials.node = NodeId(5);
        assert!(!keys.issued(&credentials));
    }
}
