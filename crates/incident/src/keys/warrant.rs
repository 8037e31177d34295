//! A *warrant* is a change to the tree that the authority signs. Only a warrant adds, replaces or revokes a command post.
//!
//! A post's signatures are in no order that its thief could not imitate. So a revocation lists all that stay valid, and voids any other.

use std::collections::BTreeSet;
use std::sync::Arc;

use ed25519_dalek::{Signature, SigningKey};

use super::{Authority, Credentials, EnrolledKey, PublicKeys};
use crate::layout::{self, layouts};
use crate::{Act, Amendment, DEPUTY_NAME, NodeId, Part, Topology, TreeChange, Version, signature_digest};

/// Any part shuts the relay out. This one speaks for next to no signatures, and so fits one packet.
const SLIVER: Part = Part { index: 0, count: u32::MAX };

/// Something that a post has signed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Deed {
    Tree(Arc<TreeChange>),
    Roster(Arc<Amendment>),
    /// Any that gives out no key.
    Other(Vec<Signature>),
}

layouts! { EnrolledKey:
    enum Deed { 0 = Tree { 0: Arc<TreeChange> }, 1 = Roster { 0: Arc<Amendment> }, 2 = Other { 0: Vec<Signature> } }
}

impl Deed {
    pub fn to_text(&self) -> String {
        hex::encode(layout::to_bytes::<EnrolledKey>(self))
    }

    pub fn from_text(text: &str) -> Option<Self> {
        layout::from_bytes::<EnrolledKey, _>(&hex::decode(text).ok()?).ok()
    }

    pub fn into_change(self) -> Option<Arc<TreeChange>> {
        if let Self::Tree(change) = self { Some(change) } else { None }
    }

    /// With that on the certificate of any node that it made. No record has that one, but it follows from the post's secret.
    fn signatures(&self, post: &Credentials) -> Vec<Signature> {
        let (signature, made) = match self {
            Self::Other(signatures) => return signatures.clone(),
            Self::Roster(edit) => (edit.signature, edit.newcomer().map(|_| post.for_newcomer(edit.clone()))),
            Self::Tree(change) => (change.signature, post.made_by(change)),
        };
        made.map(|node| node.certificate).into_iter().chain([signature]).collect()
    }
}

impl Credentials {
    fn made_by(&self, change: &TreeChange) -> Option<Self> {
        match change.act {
            Act::Add { parent, ref name, .. } => Some(self.for_new_unit(change.unit, parent, name, None).1),
            Act::Replace { salt, after_theft, .. } => Some(self.for_new_relay(change.unit, salt, after_theft).1),
            _ => None,
        }
    }
}

impl Authority {
    /// The credentials of a deputy for an incident that began with none. They bring the warrant that adds it.
    pub fn add_deputy(&self, tree: &Topology, address: Option<String>) -> Credentials {
        let deputy = self.credentials(tree.deputy_id());
        let act = Act::Add { parent: tree.top(), name: DEPUTY_NAME.to_owned(), key: deputy.public_key(), address };
        Credentials { tree_changes: vec![self.warrant(deputy.node, act, 0)], ..deputy }
    }

    /// New credentials for a post, which bring the warrants that shut out every relay of it with a lower `serial`. The first has 0.
    pub fn replace_post(&self, post: NodeId, serial: u32, address: Option<String>) -> Credentials {
        let new = self.post_credentials(post, serial);
        let replace = Act::Replace { key: new.public_key(), salt: [0; 8], after_theft: false };
        let acts = [replace].into_iter().chain(address.map(Act::Address));
        Credentials { tree_changes: acts.map(|act| self.warrant(post, act, serial)).collect(), ..new }
    }

    /// The warrants that shut out one relay of a post, and void all that it has signed but for `valid`.
    pub fn revoke_post(&self, post: NodeId, serial: u32, valid: &[Deed]) -> Vec<Arc<TreeChange>> {
        let old = self.post_credentials(post, serial);
        let all =
            BTreeSet::from_iter(valid.iter().flat_map(|deed| deed.signatures(&old)).map(|it| signature_digest(&it)));
        let acts = Act::distrust(old.public_key(), &all).chain([Act::distrust_in(SLIVER, old.public_key(), &all)]);
        acts.map(|act| self.warrant(post, act, 0)).collect()
    }

    fn post_credentials(&self, post: NodeId, serial: u32) -> Credentials {
        if serial == 0 {
            return self.credentials(post);
        }
        let seed = layout::to_bytes::<EnrolledKey>(&(self.seed, post, serial));
        let secret = SigningKey::from_bytes(&blake3::derive_key("echelon 1 new post", &seed));
        Credentials::certify(post, &secret, &self.signing_key())
    }

    /// The authority sees no tree, so it gives the generation outright.
    fn warrant(&self, post: NodeId, act: Act, generation: u32) -> Arc<TreeChange> {
        let seen = Vec::from_iter(generation.checked_sub(1).map(|generation| Version { generation, tag: [0; 4] }));
        let unsigned = TreeChange { unit: post, by: post, act, seen, signature: [0; 64].into() };
        Arc::new(unsigned.signed_with(&self.signing_key(), &[]))
    }
}

impl PublicKeys {
    /// For a change to a post. Besides the authority, only the post's present relay has a say, and only in its own address.
    pub(crate) fn may_change_post(&self, tree: &Topology, change: &TreeChange, statement: &[u8]) -> bool {
        let &TreeChange { unit: post, ref act, ref signature, .. } = change;
        let own = self.unit(tree, post).filter(|key| tree.trusts(post, key.as_bytes(), signature));
        let mut keys =
            own.filter(|_| matches!(act, Act::Address(_) | Act::Rate { .. })).into_iter().chain([self.authority]);
        keys.any(|key| key.verify_strict(statement, signature).is_ok())
    }

    /// The serial and the key of each relay that a post has had, from the present one back.
    pub fn relays_of_post(&self, tree: &Topology, post: NodeId) -> Vec<(u32, [u8; 32])> {
        let serial = |key| tree.replacement_with(post, &key).map_or(0, |change| change.version().generation);
        let all = BTreeSet::from_iter(self.all_of(tree, post).map(|key| (serial(key.to_bytes()), key.to_bytes())));
        all.into_iter().rev().collect()
    }
}
