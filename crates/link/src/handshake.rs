//! Noise IK. The dialler knows the unit's key in advance, and proves its own with its certificate.

use std::sync::Arc;

use echelon_incident::{Credentials, NodeId};
use ed25519_dalek::Signature;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::broadcast::Secret;
use crate::cipher::Keys;
use crate::directory::Directory;
use crate::packet::{Digest, WIRE_VERSION, digest};

const PATTERN: &str = "Noise_IK_25519_ChaChaPoly_BLAKE2s";
/// For a message that only its reader can open, outside any session.
const ONE_WAY_PATTERN: &str = "Noise_N_25519_ChaChaPoly_BLAKE2s";
const MESSAGE_BYTES_MAX: usize = 192;

/// What a welcome may give a dialler to show in its next hello. See [`Offers`](crate::offers::Offers).
pub type Ticket = [u8; 4];

/// What a node says of itself in each hello and welcome. A hello may be a recording, so it counts only once a frame has followed it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The random name of its present start.
    pub start: [u8; 4],
    /// From a device: its crew.
    pub crew: Option<NodeId>,
}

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
    pub directory: Arc<dyn Directory>,
    pub node: NodeId,
    /// The one that checks its signatures.
    pub public_key: [u8; 32],
    pub greeting: Greeting,
    secret: [u8; 32],
    certificate: Signature,
    prologue: Vec<u8>,
    random: ChaCha20Rng,
}

/// A handshake that waits for its answer. `hello` is sent again unchanged.
pub struct Dial {
    state: Box<HandshakeState>,
    /// Of the key that it is for.
    pub key: Digest,
    pub hello: Vec<u8>,
    pub copies: u8,
}

/// A hello from a node of this incident. It may be a recording.
pub struct Hello {
    state: HandshakeState,
    pub peer: NodeId,
    pub key: [u8; 32],
    pub greeting: Greeting,
    pub ticket: Option<Ticket>,
}

impl Identity {
    /// Only nodes with the same `fingerprint` can read each other's hellos.
    pub fn new(
        fingerprint: [u8; 32],
        directory: Arc<dyn Directory>,
        credentials: &Credentials,
        seed: [u8; 32],
    ) -> Self {
        Self {
            prologue: [&[WIRE_VERSION], fingerprint.as_slice()].concat(),
            directory,
            node: credentials.node,
            public_key: credentials.signing_key().verifying_key().to_bytes(),
            greeting: Greeting::default(),
            secret: credentials.link_secret(),
            certificate: credentials.certificate,
            random: ChaCha20Rng::from_seed(seed),
        }
    }

    fn builder(&mut self, pattern: &str) -> Result<Builder<'_>, snow::Error> {
        let resolver = Box::new(Seeded(self.random.random()));
        Builder::with_resolver(pattern.parse()?, resolver).prologue(&self.prologue)?.local_private_key(&self.secret)
    }

    pub fn draw_secret(&mut self) -> Secret {
        self.random.random()
    }

    pub fn draw_ticket(&mut self) -> Ticket {
        self.random.random()
    }

    pub fn dial(&mut self, key: [u8; 32], ticket: Option<Ticket>) -> Option<Dial> {
        let mut state = self.builder(PATTERN).ok()?.remote_public_key(&key).ok()?.build_initiator().ok()?;
        let mut claim = postcard::to_stdvec(&(self.node, self.certificate, self.greeting)).ok()?;
        claim.extend(ticket.iter().flatten());
        let hello = write(&mut state, &claim)?;
        Some(Dial { state: Box::new(state), key: digest(&key), hello, copies: 0 })
    }

    /// `None` for a stranger.
    pub fn read_hello(&mut self, hello: &[u8]) -> Option<Hello> {
        let mut state = self.builder(PATTERN).ok()?.build_responder().ok()?;
        let claim = read(&mut state, hello)?;
        let ((peer, certificate, greeting), ticket): ((NodeId, Signature, Greeting), _) =
            postcard::take_from_bytes(&claim).ok()?;
        let key = state.get_remote_static()?.try_into().ok()?;
        let is_known = peer != self.node && self.directory.certifies(peer, &key, &certificate);
        is_known.then_some(Hello { state, peer, key, greeting, ticket: ticket.try_into().ok() })
    }

    pub fn seal_for(&mut self, key: &[u8; 32], plain: &[u8]) -> Option<Vec<u8>> {
        write(&mut self.builder(ONE_WAY_PATTERN).ok()?.remote_public_key(key).ok()?.build_initiator().ok()?, plain)
    }

    pub fn open(&mut self, sealed: &[u8]) -> Option<Vec<u8>> {
        read(&mut self.builder(ONE_WAY_PATTERN).ok()?.build_responder().ok()?, sealed)
    }
}

impl Hello {
    /// The welcome, and the keys that follow from it.
    pub fn answer(mut self, ours: Greeting, ticket: Option<Ticket>) -> Option<(Vec<u8>, Keys)> {
        let mut payload = postcard::to_stdvec(&ours).ok()?;
        payload.extend(ticket.iter().flatten());
        let welcome = write(&mut self.state, &payload)?;
        Some((welcome, Keys::new(self.state)))
    }
}

impl Dial {
    /// If this is the answer, returns its greeting and any ticket. If not, the handshake goes on as before.
    pub fn accept(&mut self, welcome: &[u8]) -> Option<(Greeting, Option<Ticket>)> {
        let payload = read(&mut self.state, welcome)?;
        let (greeting, ticket) = postcard::take_from_bytes(&payload).ok()?;
        Some((greeting, ticket.try_into().ok()))
    }

    /// Only once it has accepted an answer.
    pub fn into_keys(self) -> Keys {
        Keys::new(*self.state)
    }
}

fn read(state: &mut HandshakeState, message: &[u8]) -> Option<Vec<u8>> {
    let mut payload = [0; MESSAGE_BYTES_MAX];
    let length = state.read_message(message, &mut payload).ok()?;
    Some(payload[..length].to_vec())
}

fn write(state: &mut HandshakeState, payload: &[u8]) -> Option<Vec<u8>> {
    let mut message = [0; MESSAGE_BYTES_MAX];
    let length = state.write_message(payload, &mut message).ok()?;
    Some(message[..length].to_vec())
}
