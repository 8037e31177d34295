//! The incident's authority, the keys that it hands to nodes, and the public half that all nodes hold.

mod warrant;

use std::sync::Arc;

use curve25519_dalek::Scalar;
use ed25519_dalek::{Digest, Sha512, Signature, Signer, SigningKey, VerifyingKey, hazmat};
use serde::{Deserialize, Serialize};
pub use warrant::Deed;

use crate::Topology;
use crate::layout::{self, Tail, layouts};
use crate::{Act, Amendment, Amounts, Ban, DepartureId, Edit, Heritage, Incident, Newcomer, NodeId, Tree, TreeChange};

/// The incident's root secret. The key of every node of the tree derives from it; no node holds it.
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
        Credentials::certify(node, &self.node_key(node), &self.signing_key())
    }

    pub(crate) fn public_keys(&self, tree: &Tree) -> PublicKeys {
        PublicKeys {
            authority: self.signing_key().verifying_key(),
            units: tree.units().map(|unit| self.node_key(unit).verifying_key().to_bytes()).collect(),
        }
    }
}

fn link_key(key: &VerifyingKey) -> [u8; 32] {
    key.to_montgomery().0
}

impl TreeChange {
    /// That of the relay which it makes.
    pub fn link_key(&self) -> Option<[u8; 32]> {
        VerifyingKey::from_bytes(self.key()?).ok().as_ref().map(link_key)
    }
}

pub fn is_signed(key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
    VerifyingKey::from_bytes(key).is_ok_and(|key| key.verify_strict(message, signature).is_ok())
}

fn certified(node: NodeId, link_key: &[u8; 32]) -> Vec<u8> {
    [b"echelon 1 certificate".as_slice(), &node.0.to_le_bytes(), link_key].concat()
}

/// One node's secret, and the certificate of the authority, or for a later node of a post, that it is that node's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub node: NodeId,
    secret: [u8; 32],
    pub certificate: Signature,
    /// An enrolled device brings its own, for crews that the news has not reached.
    #[serde(skip)]
    pub enrolment: Option<Arc<Amendment>>,
    /// A later node brings the changes to the tree that it needs to open its first links.
    #[serde(skip)]
    pub tree_changes: Vec<Arc<TreeChange>>,
}

/// The format of an enrolled device's key, and of the enrolment that its secret is derived from. Radios hold such keys.
enum EnrolledKey {}

layouts! { EnrolledKey:
    struct Amendment { change: Edit, signature: Signature }
    struct Newcomer {
        device: NodeId, name: String, kind: String, capabilities: Amounts, replaces: Vec<NodeId>, moves: Vec<u32>,
    }
    struct Heritage { decided_by: Option<[u8; 4]>, overruled: Vec<[u8; 4]> }
    struct Ban { by: NodeId, fingerprint: [u8; 16], key: [u8; 32], key_certificate: Signature }
    enum Edit {
        0 = Enrol { 0: Box<Newcomer> }, 1 = Revoke { 0: NodeId }, 2 = Replace { 0: Box<Newcomer>, 1: Box<Heritage> },
        3 = Ban { 0: Box<Ban> }, 4 = RevokeName { 0: NodeId, 1: String },
        5 = InStart { 0: Box<Newcomer>, 1: Option<Box<Heritage>>, 2: [u8; 4] },
        6 = AfterDepartures { 0: Box<Newcomer>, 1: Option<Box<Heritage>>, 2: [u8; 4], 3: Vec<DepartureId> },
    }
}

impl Credentials {
    /// How the text of a later node's credentials begins. The second is for those that bring changes to the tree, which an
    /// earlier release would leave out.
    pub const TEXT_PREFIXES: [&str; 2] = ["echelon-enrolled-1:", "echelon-enrolled-2:"];

    fn certify(node: NodeId, key: &SigningKey, by: &SigningKey) -> Self {
        let certificate = by.sign(&certified(node, &link_key(&key.verifying_key())));
        Self { node, secret: key.to_bytes(), certificate, enrolment: None, tree_changes: Vec::new() }
    }

    /// On the post that signed it: the credentials of the device that an amendment enrols.
    pub fn for_newcomer(&self, enrolment: Arc<Amendment>) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("echelon 1 newcomer");
        hasher.update(&self.secret).update(&layout::to_bytes::<EnrolledKey>(&enrolment));
        let (node, key) = (enrolment.id().device, SigningKey::from_bytes(hasher.finalize().as_bytes()));
        Self { enrolment: Some(enrolment), ..Self::certify(node, &key, &self.signing_key()) }
    }

    /// On a post: what adds a unit, and the credentials of its relay. They follow from the post's own, so no disk keeps them.
    pub fn for_new_unit(&self, unit: NodeId, parent: NodeId, name: &str, address: Option<String>) -> (Act, Self) {
        let mut hasher = blake3::Hasher::new_derive_key("echelon 1 added unit");
        hasher.update(&self.secret).update(&layout::to_bytes::<EnrolledKey>(&(unit, parent, name)));
        let secret = SigningKey::from_bytes(hasher.finalize().as_bytes());
        let act = Act::Add { parent, name: name.to_owned(), key: secret.verifying_key().to_bytes(), address };
        (act, Self::certify(unit, &secret, &self.signing_key()))
    }

    /// Likewise for a unit's next relay.
    pub fn for_new_relay(&self, unit: NodeId, salt: [u8; 8], after_theft: bool) -> (Act, Self) {
        let mut hasher = blake3::Hasher::new_derive_key("echelon 1 new relay");
        hasher.update(&self.secret).update(&layout::to_bytes::<EnrolledKey>(&(unit, salt)));
        let secret = SigningKey::from_bytes(hasher.finalize().as_bytes());
        (
            Act::Replace { key: secret.verifying_key().to_bytes(), salt, after_theft },
            Self::certify(unit, &secret, &self.signing_key()),
        )
    }

    /// With what its node needs of this tree at its first start.
    pub fn to_start_in(self, tree: &Topology) -> Self {
        let unit = tree.lineage(self.node).find(|&node| tree.is_unit(node)).expect("the top is a unit");
        Self { tree_changes: tree.changes_to_start_in(unit), ..self }
    }

    pub fn name(&self, tree: &Tree) -> String {
        let enrolled = self.enrolment.as_deref().and_then(Amendment::newcomer).map(|newcomer| newcomer.name.as_str());
        let added =
            || self.tree_changes.iter().filter(|change| change.unit == self.node).find_map(|change| change.name());
        enrolled.or_else(added).map_or_else(|| tree.name(self.node), str::to_owned)
    }

    pub fn to_text(&self) -> String {
        let Self { node, secret, certificate, enrolment, tree_changes } = self;
        let bytes =
            layout::to_bytes::<EnrolledKey>(&(node, secret, certificate, enrolment, Tail(tree_changes.clone())));
        let prefix = Self::TEXT_PREFIXES[usize::from(!tree_changes.is_empty())];
        format!("{prefix}{}", hex::encode(bytes))
    }

    pub fn from_text(text: &str) -> Option<Self> {
        let mut prefixes = Self::TEXT_PREFIXES.into_iter();
        let bytes = hex::decode(prefixes.find_map(|prefix| text.trim().strip_prefix(prefix))?).ok()?;
        let (node, secret, certificate, enrolment, Tail(tree_changes)) =
            layout::from_bytes::<EnrolledKey, _>(&bytes).ok()?;
        Some(Self { node, secret, certificate, enrolment, tree_changes })
    }

    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.secret)
    }

    pub fn public_key(&self) -> [u8; 32] {
        self.signing_key().verifying_key().to_bytes()
    }

    /// The X25519 secret for link handshakes.
    pub fn link_secret(&self) -> [u8; 32] {
        self.signing_key().to_scalar_bytes()
    }
}

/// A device's signature. No directory has its key, so that comes with it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RadioSignature {
    pub radio: NodeId,
    pub key: [u8; 32],
    pub certificate: Signature,
    pub signature: Signature,
}

impl RadioSignature {
    pub fn new(credentials: &Credentials, message: &[u8]) -> Self {
        Self::by(credentials.node, &credentials.signing_key(), credentials.certificate, message)
    }

    pub fn by(radio: NodeId, secret: &SigningKey, certificate: Signature, message: &[u8]) -> Self {
        Self { radio, key: secret.verifying_key().to_bytes(), certificate, signature: secret.sign(message) }
    }

    pub fn holds(&self, incident: &Incident, message: &[u8]) -> bool {
        VerifyingKey::from_bytes(&self.key).is_ok_and(|key| {
            incident.keys.certifies(&incident.tree, self.radio, &link_key(&key), &self.certificate)
                && key.verify_strict(message, &self.signature).is_ok()
        })
    }
}

/// An ordinary signature, which only its signer can tell to have been made under `mark`, by [`mark_test`]. An empty mark gives the usual one.
///
/// Ed25519 takes its nonce from a secret prefix and the message. Here the prefix also depends on the mark, so no nonce serves two messages.
pub fn sign_marked(key: &SigningKey, mark: &[u8], message: &[u8]) -> Signature {
    hazmat::raw_sign::<Sha512>(&marked_secret(key, mark), message, &key.verifying_key())
}

/// Tells whether one of this key's signatures of a message was made under `mark`.
///
/// A signature's scalar is its nonce plus the challenge times the secret. So this takes two hashes, and no arithmetic on the curve.
pub fn mark_test(key: &SigningKey, mark: &[u8]) -> impl Fn(&[u8], &Signature) -> bool + use<> {
    let (secret, public) = (marked_secret(key, mark), key.verifying_key());
    move |message, signature| {
        let hash = |start: Sha512| Scalar::from_bytes_mod_order_wide(&start.chain_update(message).finalize().into());
        let nonce = hash(Sha512::new_with_prefix(secret.hash_prefix));
        let challenge = hash(Sha512::new_with_prefix(signature.r_bytes()).chain_update(public.as_bytes()));
        nonce + challenge * secret.scalar == Scalar::from_bytes_mod_order(*signature.s_bytes())
    }
}

fn marked_secret(key: &SigningKey, mark: &[u8]) -> hazmat::ExpandedSecretKey {
    let mut secret = hazmat::ExpandedSecretKey::from(key.as_bytes());
    if !mark.is_empty() {
        secret.hash_prefix = blake3::keyed_hash(&secret.hash_prefix, mark).into();
    }
    secret
}

/// The authority's key and every unit's. Devices prove theirs with a certificate instead.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKeys {
    authority: VerifyingKey,
    units: Vec<[u8; 32]>,
}

impl PublicKeys {
    pub(crate) fn authority_bytes(&self) -> &[u8; 32] {
        self.authority.as_bytes()
    }

    /// Every key that checks a unit's signatures. The first is its present relay's.
    pub fn all_of<'a>(&'a self, tree: &'a Topology, unit: NodeId) -> impl Iterator<Item = VerifyingKey> + 'a {
        let first = if tree.is_deputy(unit) { tree.deputy_key() } else { self.units.get(unit.0 as usize) };
        tree.keys_given(unit).chain(first).filter_map(|key| VerifyingKey::from_bytes(key).ok())
    }

    pub fn link_keys_ever<'a>(&'a self, tree: &'a Topology, unit: NodeId) -> impl Iterator<Item = [u8; 32]> + 'a {
        self.all_of(tree, unit).map(|key| link_key(&key))
    }

    /// The key of a unit's present relay.
    pub fn unit(&self, tree: &Topology, unit: NodeId) -> Option<VerifyingKey> {
        self.all_of(tree, unit).next()
    }

    pub fn is_by(&self, tree: &Topology, unit: NodeId, statement: &[u8], signature: &Signature) -> bool {
        let mut trusted = self.all_of(tree, unit).filter(|key| tree.trusts(unit, key.as_bytes(), signature));
        trusted.any(|key| key.verify_strict(statement, signature).is_ok())
    }

    /// Whether a thief has signed it for the unit: on a stolen relay, unknown to the post that said so, or on one that a stolen post made.
    pub fn is_by_thief(&self, tree: &Topology, unit: NodeId, statement: &[u8], signature: &Signature) -> bool {
        let voided = tree.voided_keys(unit).filter_map(|key| VerifyingKey::from_bytes(key).ok());
        let known = self.all_of(tree, unit).chain(voided);
        let mut stolen = known.filter(|key| !tree.trusts(unit, key.as_bytes(), signature));
        (tree.was_robbed(unit) && stolen.any(|key| key.verify_strict(statement, signature).is_ok()))
            || tree.void_relays_of(unit).any(|relay| self.is_by_void_relay(tree, relay, statement, signature))
    }

    /// Whether it is under the key that this void change gave, and nothing that stands has given the unit that key.
    pub fn is_by_void_relay(
        &self,
        tree: &Topology,
        void: &TreeChange,
        statement: &[u8],
        signature: &Signature,
    ) -> bool {
        let is_given = |key: &[u8; 32]| self.all_of(tree, void.unit).any(|given| given.as_bytes() == key);
        void.key().is_some_and(|key| !is_given(key) && is_signed(key, statement, signature))
    }

    /// Whether it is the key of a relay that has been replaced. One that is unknown may be a later relay's.
    pub fn is_replaced(&self, tree: &Topology, unit: NodeId, key: &[u8; 32]) -> bool {
        (tree.last_replacement(unit).is_some() || tree.was_robbed(unit))
            && self.link_keys_ever(tree, unit).any(|known| known == *key)
            && !self.serving_link_keys(tree, unit).contains(key)
    }

    /// The keys of the relays that work for a unit. There are several only while replacements are rivals.
    pub fn serving_link_keys(&self, tree: &Topology, unit: NodeId) -> Vec<[u8; 32]> {
        let rivals = tree.serving_replacements(unit).skip(1).filter_map(|rival| rival.link_key());
        let present = self.unit(tree, unit).filter(|key| !tree.is_revoked_post(unit, key.as_bytes()));
        present.iter().map(link_key).chain(rivals).collect()
    }

    /// The X25519 key with which a unit answers handshakes.
    pub fn unit_link_key(&self, tree: &Topology, unit: NodeId) -> Option<[u8; 32]> {
        self.unit(tree, unit).as_ref().map(link_key)
    }

    /// The authority speaks for the founders and the posts, and either post for the nodes and relays that come later.
    pub fn certifies(&self, tree: &Topology, node: NodeId, link_key: &[u8; 32], certificate: &Signature) -> bool {
        let statement = certified(node, link_key);
        if tree.is_spare(node) || tree.is_added(node) {
            self.is_by_post(tree, &statement, certificate)
        } else {
            let is_new_relay =
                || tree.is_unit(node) && !tree.is_post(node) && self.is_by_post(tree, &statement, certificate);
            (tree.has(node) && self.authority.verify_strict(&statement, certificate).is_ok()) || is_new_relay()
        }
    }

    pub(crate) fn is_by_post(&self, tree: &Topology, statement: &[u8], signature: &Signature) -> bool {
        tree.chain_of_command(tree.top()).any(|post| self.is_by(tree, post, statement, signature))
    }

    /// Whether these credentials were made for this incident.
    pub(crate) fn issued(&self, tree: &Topology, credentials: &Credentials) -> bool {
        let link_key = link_key(&credentials.signing_key().verifying_key());
        self.certifies(tree, tree.host_of(credentials.node), &link_key, &credentials.certificate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_passes_the_test_of_its_own_mark_and_message_only() {
        let (key, marks) = (SigningKey::from_bytes(&[1; 32]), [&b""[..], b"a", b"b"]);
        for made in marks {
            let signature = sign_marked(&key, made, b"order");
            for tested in marks {
                let has_mark = mark_test(&key, tested);
                assert_eq!((has_mark(b"order", &signature), has_mark(b"other", &signature)), (made == tested, false));
            }
        }
    }

    #[test]
    fn credentials_hold_for_one_node_of_one_incident() {
        let tree = Tree::from_shape("1x1x1x2".parse().unwrap());
        let authority = Authority::from_seed([1; 32]);
        let keys = authority.public_keys(&tree);
        let tree = Topology::from(Arc::new(tree));
        let mut credentials = authority.credentials(NodeId(4));
        assert!(keys.issued(&tree, &credentials));
        assert!(!keys.issued(&tree, &Authority::from_seed([2; 32]).credentials(NodeId(4))));
        credentials.node = NodeId(5);
        assert!(!keys.issued(&tree, &credentials));
    }
}
