//! All that a handshake asks about other nodes.

use std::sync::Arc;

use echelon_incident::{Incident, NodeId, TreeChange};
use ed25519_dalek::Signature;

use crate::enquiry::Enquiry;

/// Between a host and its hosted units.
const KBPS_IN_A_PROCESS: f64 = 10_000.0;

pub trait Directory: Send + Sync {
    /// None unless it is a unit, as only those are dialled. Several if it is unknown which of its relays was started.
    fn keys_to_dial(&self, unit: NodeId) -> Vec<[u8; 32]>;

    /// Whether a revoked post made the unit's relay, and the part of the revocation that rules on that has yet to come.
    fn awaits_ruling(&self, unit: NodeId) -> bool;

    /// For a dialler whose key for this unit may be from a stolen post.
    fn revocations_of_posts(&self) -> Vec<Vec<u8>>;

    /// Whether it is an added unit of which no news has come, or a revoked post, which may have a new relay.
    fn lacks_key(&self, unit: NodeId) -> bool;

    /// Whether packets to it go in an [`Envelope`](crate::Envelope).
    fn is_hosted(&self, unit: NodeId) -> bool;

    /// Whether the certificate shows the key to be that node's.
    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool;

    /// For a unit whose relay has been replaced, what tells a dialler which key to use.
    fn proof_of_new_key(&self, unit: NodeId, own_key: &[u8; 32]) -> Option<Vec<u8>>;

    /// What tells this relay's resets from those of the unit's others. The first relay has none.
    fn initial_of(&self, unit: NodeId, own_key: &[u8; 32]) -> Option<u8>;

    /// Whether the relay with that initial serves the unit. `None` if no news of it has come.
    fn serves(&self, unit: NodeId, initial: Option<u8>) -> Option<bool>;

    /// The unit and the link key of a genuine proof, and what follows it.
    fn read_proof<'a>(&self, bytes: &'a [u8]) -> Option<(NodeId, [u8; 32], &'a [u8])>;

    /// For an added unit, what tells a dialler its first key.
    fn proof_of_addition(&self, unit: NodeId) -> Option<Vec<u8>>;

    fn enquiry_after(&self, unit: NodeId, salt: u8) -> Enquiry;

    /// The signed changes that whoever has asked this may lack.
    fn answers_to(&self, enquiry: Enquiry) -> Vec<Vec<u8>>;

    /// The rate of a link that has one of its own, in place of its radio's.
    fn kbps_between(&self, ends: [NodeId; 2]) -> Option<f64>;
}

impl Directory for Incident {
    fn keys_to_dial(&self, unit: NodeId) -> Vec<[u8; 32]> {
        let (tree, unit) = (&self.tree, self.tree.host_of(unit));
        // The earlier relay may be the true one, and the only way to the rest of that revocation.
        match self.awaits_ruling(unit) {
            true => self.keys.link_keys_ever(tree, unit).collect(),
            false => self.keys.serving_link_keys(tree, unit),
        }
    }

    fn awaits_ruling(&self, unit: NodeId) -> bool {
        self.tree.last_replacement(self.tree.host_of(unit)).is_some_and(|change| self.tree.awaits_ruling(change))
    }

    fn revocations_of_posts(&self) -> Vec<Vec<u8>> {
        self.tree.short_revocations().flat_map(|(_, change)| postcard::to_stdvec(&**change)).collect()
    }

    fn lacks_key(&self, unit: NodeId) -> bool {
        (self.tree.is_added(unit) && self.tree.changes_of(unit).all(|change| change.key().is_none()))
            || (self.tree.was_robbed(unit) && self.keys_to_dial(unit).is_empty())
    }

    fn is_hosted(&self, unit: NodeId) -> bool {
        self.tree.is_hosted(unit)
    }

    fn certifies(&self, node: NodeId, key: &[u8; 32], certificate: &Signature) -> bool {
        let node = self.tree.host_of(node);
        !self.keys.is_replaced(&self.tree, node, key) && self.keys.certifies(&self.tree, node, key, certificate)
    }

    fn proof_of_new_key(&self, unit: NodeId, own_key: &[u8; 32]) -> Option<Vec<u8>> {
        let unit = self.tree.host_of(unit);
        let own = self.tree.serving_replacements(unit).find(|change| change.key() == Some(own_key));
        postcard::to_stdvec(&**own.or(self.tree.last_replacement(unit))?).ok()
    }

    fn initial_of(&self, unit: NodeId, own_key: &[u8; 32]) -> Option<u8> {
        self.tree.replacement_with(self.tree.host_of(unit), own_key).map(|_| own_key[0])
    }

    fn serves(&self, unit: NodeId, initial: Option<u8>) -> Option<bool> {
        let unit = self.tree.host_of(unit);
        let has_it = |change: &Arc<TreeChange>| change.is_replacement() && change.key().map(|key| key[0]) == initial;
        match initial {
            _ if self.awaits_ruling(unit) => Some(true),
            None => Some(self.tree.last_replacement(unit).is_none()),
            Some(_) => self.tree.changes_of(unit).any(has_it).then(|| self.tree.serving_replacements(unit).any(has_it)),
        }
    }

    fn read_proof<'a>(&self, bytes: &'a [u8]) -> Option<(NodeId, [u8; 32], &'a [u8])> {
        let (change, rest) = postcard::take_from_bytes::<TreeChange>(bytes).ok()?;
        let is_known = self.tree.change(change.id()).is_some_and(|held| *held.change == change);
        (is_known || change.is_genuine(self)).then_some((change.unit, change.link_key()?, rest))
    }

    fn proof_of_addition(&self, unit: NodeId) -> Option<Vec<u8>> {
        let addition = self.tree.changes_of(unit).find(|change| change.name().is_some());
        postcard::to_stdvec(&**addition?).ok()
    }

    fn enquiry_after(&self, unit: NodeId, salt: u8) -> Enquiry {
        Enquiry::after(self, unit, salt)
    }

    fn answers_to(&self, enquiry: Enquiry) -> Vec<Vec<u8>> {
        enquiry.answers(self)
    }

    fn kbps_between(&self, ends: [NodeId; 2]) -> Option<f64> {
        if self.tree.host_of(ends[0]) == self.tree.host_of(ends[1]) {
            return Some(KBPS_IN_A_PROCESS);
        }
        self.link_kbps(ends)
    }
}
