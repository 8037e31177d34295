//! A node's statement that a certificate of its own TAK gateway is revoked. It is kept and spread as an [`Amendment`].

use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use crate::{Amendment, Credentials, Edit, NodeId, RadioSignature};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ban {
    pub by: NodeId,
    /// Of the certificate that is banned.
    pub fingerprint: [u8; 16],
    /// No directory has a device's key, so each ban brings its signer's, with the certificate that it is that node's.
    pub key: [u8; 32],
    pub key_certificate: Signature,
}

impl Ban {
    /// So that a captured key can't fill every unit's memory.
    pub const PER_NODE_MAX: usize = 256;

    /// One fingerprint always gives the same record.
    pub fn sign(fingerprint: [u8; 16], by: &Credentials) -> Amendment {
        let key = by.signing_key().verifying_key().to_bytes();
        let ban = Self { by: by.node, fingerprint, key, key_certificate: by.certificate };
        Amendment::sign(Edit::Ban(Box::new(ban)), by)
    }

    pub(crate) fn signed_with(&self, signature: Signature) -> RadioSignature {
        RadioSignature { radio: self.by, key: self.key, certificate: self.key_certificate, signature }
    }
}
