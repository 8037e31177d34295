//! Frames are sealed under the keys that the handshake gives, with AES-256 in CCM mode and an 8-byte tag (RFC 3610).
//!
//! Noise's own tag is twice as long. The 8 bytes saved are a sixth of an acknowledgment and a thirteenth of an order.
//! A forgery still takes 2^63 tries on average, and each is a packet on the air.

use aes::Aes256Enc;
use ccm::aead::{Aead, KeyInit};
use ccm::consts::U8;
use snow::HandshakeState;

pub const TAG_BYTES: usize = 8;

/// The sizes are of the tag and the nonce.
type Cipher = ccm::Ccm<Aes256Enc, U8, U8>;

/// One for each direction. A frame's number is its nonce, so no number may be sealed twice.
pub struct Keys {
    sending: [u8; 32],
    receiving: [u8; 32],
}

impl Keys {
    /// The handshake must be finished.
    pub fn new(mut handshake: HandshakeState) -> Self {
        let (first, second) = handshake.dangerously_get_raw_split();
        let (sending, receiving) = if handshake.is_initiator() { (first, second) } else { (second, first) };
        Self { sending, receiving }
    }

    pub fn seal(&self, number: u64, plain: &[u8]) -> Vec<u8> {
        let sealed = Cipher::new(&self.sending.into()).encrypt(&number.to_be_bytes().into(), plain);
        sealed.expect("a frame is far below the cipher's limit")
    }

    pub fn open(&self, number: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        Cipher::new(&self.receiving.into()).decrypt(&number.to_be_bytes().into(), sealed).ok()
    }
}
