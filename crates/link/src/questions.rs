//! A roll call's question to the stations of a net, and their short answers.
//!
//! A question is encrypted under the caller's net key, and proves nothing. It begins with a random number, so that no one can collect
//! an answer to it in advance.
//!
//! An answer is a short frame of its session, so it is acknowledged, can't be replayed, and ends with that session. Its tag also
//! covers the whole question. So it can't be taken for the answer to another, and it was built after that question was.

use crate::Time;
use crate::broadcast::{STUB_TAG_BYTES, Secret};
use crate::packet::{Ack, Ask, ShortNumber};

pub type Nonce = [u8; 4];
type Tag = [u8; STUB_TAG_BYTES];

/// What an answer adds to what it says: its tag, a byte of its number, and a byte of acknowledgment.
pub const ANSWER_OVERHEAD_BYTES: usize = STUB_TAG_BYTES + 2;
/// That byte has the low bits of the next frame that the station expects, and says which of the few before its highest have come.
const EARLIER_BITS: u32 = 3;
const EXPECTED_WINDOW: u64 = 1 << (u8::BITS - EARLIER_BITS);

#[derive(Debug, Clone)]
pub struct Question {
    nonce: Nonce,
    text: Vec<u8>,
    /// When the caller made it, or the station read it.
    pub(crate) at: Time,
}

/// An answer's place in its session.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Contact {
    pub number: u64,
    /// One more than the highest frame that the station has.
    expected: u64,
    earlier: u8,
}

fn masked(key: &[u8; 32], context: &[&[u8]], bytes: &[u8]) -> Vec<u8> {
    let (mut hasher, mut stream) = (blake3::Hasher::new_keyed(key), vec![0; bytes.len()]);
    context.iter().for_each(|part| _ = hasher.update(part));
    hasher.finalize_xof().fill(&mut stream);
    stream.iter().zip(bytes).map(|(mask, byte)| mask ^ byte).collect()
}

impl Contact {
    pub fn new(number: u64, ack: Ack) -> Self {
        let expected = ack.highest().map_or(0, |highest| highest + 1);
        Self { number, expected, earlier: ack.earlier % (1 << EARLIER_BITS) }
    }

    /// It names too few frames to show that any was lost.
    pub fn ack(self) -> Ack {
        Ack::new(Ask::Never, self.expected, self.earlier, 0, None)
    }

    fn to_bytes(self) -> [u8; 2] {
        [self.number as u8 & 0x7f, (self.expected as u8) << EARLIER_BITS | self.earlier]
    }

    /// For a caller that expects this frame, and will send that one next. The tag covers the whole numbers, so a wrong guess at them
    /// only loses the answer.
    fn parse([low, ack]: [u8; 2], (expected, next_number): (u64, u64)) -> Option<Self> {
        let behind = next_number.wrapping_sub((ack >> EARLIER_BITS).into()) % EXPECTED_WINDOW;
        let number = (low <= 0x7f).then(|| ShortNumber::Bits7(low).expand(expected))?;
        Some(Self { number, expected: next_number.checked_sub(behind)?, earlier: ack % (1 << EARLIER_BITS) })
    }
}

impl Question {
    pub(crate) fn new(at: Time, nonce: Nonce, text: &[u8]) -> Self {
        Self { nonce, text: text.to_vec(), at }
    }

    pub fn text(&self) -> &[u8] {
        &self.text
    }

    fn mask(net_key: &Secret, nonce: &Nonce, bytes: &[u8]) -> Vec<u8> {
        masked(&blake3::derive_key("echelon 1 question stream", net_key), &[nonce], bytes)
    }

    pub(crate) fn seal(&self, net_key: &Secret) -> Vec<u8> {
        [&self.nonce[..], &Self::mask(net_key, &self.nonce, &self.text)].concat()
    }

    /// Under the wrong key it gives another question, and the caller can open no answer to that.
    pub(crate) fn open(at: Time, net_key: &Secret, bytes: &[u8]) -> Option<Self> {
        let (&nonce, text) = bytes.split_first_chunk()?;
        Some(Self { nonce, text: Self::mask(net_key, &nonce, text), at })
    }

    fn tag(&self, session_key: &[u8; 32], contact: Contact, said: &[u8]) -> Tag {
        let all = (self.nonce, &self.text, contact.number, contact.expected, contact.earlier, said);
        let all = postcard::to_stdvec(&all).expect("numbers and bytes serialise");
        let hash = blake3::keyed_hash(&blake3::derive_key("echelon 1 answer tag", session_key), &all);
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }

    /// The key stream depends on the tag, so no two answers share one.
    fn mask_answer(&self, session_key: &[u8; 32], tag: &Tag, bytes: &[u8]) -> Vec<u8> {
        masked(&blake3::derive_key("echelon 1 answer stream", session_key), &[&self.nonce, tag], bytes)
    }

    pub(crate) fn seal_answer(&self, session_key: &[u8; 32], contact: Contact, said: &[u8]) -> Vec<u8> {
        let tag = self.tag(session_key, contact, said);
        [&tag[..], &self.mask_answer(session_key, &tag, &[&contact.to_bytes(), said].concat())].concat()
    }

    /// `numbers` are those of the next frame that the caller expects in this session, and of the next that it will send.
    pub(crate) fn open_answer(
        &self,
        session_key: &[u8; 32],
        numbers: (u64, u64),
        bytes: &[u8],
    ) -> Option<(Contact, Vec<u8>)> {
        let (tag, rest) = bytes.split_first_chunk()?;
        let plain = self.mask_answer(session_key, tag, rest);
        let (&first, said) = plain.split_first_chunk()?;
        let contact = Contact::parse(first, numbers)?;
        let is_genuine = u32::from_ne_bytes(self.tag(session_key, contact, said)) == u32::from_ne_bytes(*tag);
        is_genuine.then(|| (contact, said.to_vec()))
    }
}
