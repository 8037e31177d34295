//! Noise IK. The dialler knows the unit's key in advance, and proves its own with its certificate.

use std::sync::Arc;

use echelon_incident::{Credentials, Incident, NodeId};
use ed25519_dalek::Signature;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::cipher::Keys;
use crate::packet::WIRE_VERSION;

const PATTERN: &str = "Noise_IK_25519_ChaChaPoly_BLAKE2s";
const MESSAGE_BYTES_MAX: usize = 192;

/// Snow's own primitives, with randomness from the node's seed instead of the operating system.
struct Seeded([u8; 32]);

struct SeededRandom(ChaCha20Rng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(ChaCha20Rng::from_seed(self.0))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

pub struct Identity {
    incident: Arc<Incident>,
    pub node: NodeId,
    secret: [u8; 32],
    certificate: Signature,
    prologue: Vec<u8>,
    random: ChaCha20Rng,
}

/// A handshake that waits for its answer. `hello` is sent again unchanged.
pub struct Dial {
    state: Box<HandshakeState>,
    pub hello: Vec<u8>,
    pub copies: u8,
}

pub struct Answer {
    pub peer: NodeId,
    pub keys: Keys,
    pub welcome: Vec<u8>,
}

impl Identity {
    pub fn new(incident: Arc<Incident>, credentials: &Credentials, seed: [u8; 32]) -> Self {
        Self {
            prologue: [&[WIRE_VERSION], incident.fingerprint().as_slice()].concat(),
            incident,
            node: credentials.node,
            secret: credentials.link_secret(),
            certificate: credentials.certificate,
            random: ChaCha20Rng::from_seed(seed),
        }
    }

    fn builder(&mut self) -> Result<Builder<'_>, snow::Error> {
        let resolver = Box::new(Seeded(self.random.random()));
        Builder::with_resolver(PATTERN.parse()?, resolver).prologue(&self.prologue)?.local_private_key(&self.secret)
    }

    /// `None` unless `unit` is a unit of this incident.
    pub fn dial(&mut self, unit: NodeId) -> Option<Dial> {
        let key = self.incident.keys.unit_link_key(unit)?;
        let mut state = self.builder().ok()?.remote_public_key(&key).ok()?.build_initiator().ok()?;
        let hello = write(&mut state, &postcard::to_stdvec(&(self.node, self.certificate)).ok()?)?;
        Some(Dial { state: Box::new(state), hello, copies: 0 })
    }

    /// `None` for a stranger.
    pub fn answer(&mut self, hello: &[u8]) -> Option<Answer> {
        let mut state = self.builder().ok()?.build_responder().ok()?;
        let mut claim = [0; MESSAGE_BYTES_MAX];
        let length = state.read_message(hello, &mut claim).ok()?;
        let (peer, certificate): (NodeId, Signature) = postcard::from_bytes(&claim[..length]).ok()?;
        let key = state.get_remote_static()?.try_into().ok()?;
        let Incident { tree, keys, .. } = &*self.incident;
        if peer == self.node || !keys.certifies(tree, peer, key, &certificate) {
            return None;
        }
        let welcome = write(&mut state, &[])?;
        Some(Answer { peer, keys: Keys::new(state), welcome })
    }
}

impl Dial {
    /// Whether this is the answer. If not, the handshake goes on as before.
    pub fn accepts(&mut self, welcome: &[u8]) -> bool {
        self.state.read_message(welcome, &mut []).is_ok()
    }

    /// Only once it has accepted an answer.
    pub fn into_keys(self) -> Keys {
        Keys::new(*self.state)
    }
}

fn write(state: &mut HandshakeState, payload: &[u8]) -> Option<Vec<u8>> {
    let mut message = [0; MESSAGE_BYTES_MAX];
    let length = state.write_message(payload, &mut message).ok()?;
    Some(message[..length].to_vec())
}
