//! Frames are sealed under the keys that the handshake gives, with AES-256 in CCM mode and an 8-byte tag (RFC 3610).
//!
//! Noise's own tag is twice as long. The 8 bytes saved are a sixth of an acknowledgment and a thirteenth of an order.
//! Each try at a forgery is a packet on the air, and has one chance in 2^64 under each key that it is tried with.

use aes::Aes256Enc;
use ccm::aead::{Aead, KeyInit};
use ccm::consts::U8;
use snow::HandshakeState;

use crate::broadcast::STUB_TAG_BYTES;
use crate::questions::{Contact, Question};

pub const TAG_BYTES: usize = 8;
/// A key is given up after this many, so the chance that it ever passes a forgery is 2^-40. That costs a stranger three
/// days of a whole 20 kbps channel, and the link one handshake.
pub const FAILED_TAGS_MAX: u32 = 1 << 24;

/// The sizes are of the tag and the nonce.
type Cipher = ccm::Ccm<Aes256Enc, U8, U8>;

/// One for each direction. A frame's number is its nonce, so no number may be sealed twice.
pub struct Keys {
    sending: [u8; 32],
    receiving: [u8; 32],
    failed_tags: u32,
}

fn stub_tag(key: &[u8; 32], number: u64, digest: &[u8; 32]) -> [u8; STUB_TAG_BYTES] {
    let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key("echelon 1 broadcast stub", key));
    *hasher.update(&number.to_be_bytes()).update(digest).finalize().as_bytes().first_chunk().expect("a hash is longer")
}

impl Keys {
    /// The handshake must be finished.
    pub fn new(mut handshake: HandshakeState) -> Self {
        let (first, second) = handshake.dangerously_get_raw_split();
        let (sending, receiving) = if handshake.is_initiator() { (first, second) } else { (second, first) };
        Self { sending, receiving, failed_tags: 0 }
    }

    pub fn seal(&self, number: u64, plain: &[u8]) -> Vec<u8> {
        let sealed = Cipher::new(&self.sending.into()).encrypt(&number.to_be_bytes().into(), plain);
        sealed.expect("a frame is far below the cipher's limit")
    }

    pub fn open(&mut self, number: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        if self.is_worn_out() {
            return None;
        }
        let plain = Cipher::new(&self.receiving.into()).decrypt(&number.to_be_bytes().into(), sealed).ok();
        self.failed_tags += u32::from(plain.is_none());
        plain
    }

    /// The tag that makes a broadcast with this digest our frame of this number.
    pub fn stub_tag(&self, number: u64, digest: &[u8; 32]) -> [u8; STUB_TAG_BYTES] {
        stub_tag(&self.sending, number, digest)
    }

    pub fn is_stub_tag(&self, number: u64, digest: &[u8; 32], tag: [u8; STUB_TAG_BYTES]) -> bool {
        u32::from_ne_bytes(stub_tag(&self.receiving, number, digest)) == u32::from_ne_bytes(tag)
    }

    pub(crate) fn seal_answer(&self, question: &Question, contact: Contact, said: &[u8]) -> Vec<u8> {
        question.seal_answer(&self.sending, contact, said)
    }

    pub(crate) fn open_answer(
        &self,
        question: &Question,
        numbers: (u64, u64),
        bytes: &[u8],
    ) -> Option<(Contact, Vec<u8>)> {
        question.open_answer(&self.receiving, numbers, bytes)
    }

    /// Whether too many tags have failed for it to open anything more.
    pub fn is_worn_out(&self) -> bool {
        self.failed_tags >= FAILED_TAGS_MAX
    }
}
