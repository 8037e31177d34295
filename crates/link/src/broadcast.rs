//! One payload for several stations of a net, sent once.
//!
//! The payload is encrypted under the sender's *net key*, which each station is given in its own session. That key proves
//! nothing, as every station has it. So each addressee also gets a *stub*: a frame number of its session, and a tag under that
//! session's key. A broadcast is thus an ordinary frame of each session, which is acknowledged, and can't be replayed.
//!
//! A broadcast says how old the net key is, by the sender's clock. So does the frame that gives the key, which the session can
//! date. Together they bound when the broadcast was built.

use echelon_incident::IdSet;
use serde::{Deserialize, Serialize};

use crate::packet::Ack;
use crate::{MILLISECOND, SECOND, Time};

/// A forger has one chance in 2^32 with each frame. At 20 kbps that takes years of the whole channel.
pub const STUB_TAG_BYTES: usize = 4;
pub const STUB_BYTES: usize = 1 + STUB_TAG_BYTES;
/// Two clocks drift apart by less than one part in so many.
const DRIFT: Time = 2_000;
/// The key is given again this often, so that the allowance for drift stays small.
const TIED_FOR: Time = 300 * SECOND;
/// Its age must fit 32 bits of milliseconds.
const KEY_LASTS: Time = 24 * 3_600 * SECOND;

pub type Secret = [u8; 16];

/// A net key with its age, as a session carries it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tie {
    secret: Secret,
    age_ms: u32,
}

impl Tie {
    pub const BYTES_MAX: usize = 20;

    /// Encrypts or decrypts. No age is used twice under one key.
    pub fn mask(self, bytes: &[u8]) -> Vec<u8> {
        let mut stream = vec![0; bytes.len()];
        let key = blake3::derive_key("echelon 1 broadcast stream", &self.secret);
        blake3::Hasher::new_keyed(&key).update(&self.age_ms.to_be_bytes()).finalize_xof().fill(&mut stream);
        stream.iter().zip(bytes).map(|(mask, byte)| mask ^ byte).collect()
    }

    /// What a stub's tag covers.
    pub fn digest(self, masked: &[u8]) -> [u8; 32] {
        blake3::Hasher::new().update(&self.secret).update(&self.age_ms.to_be_bytes()).update(masked).finalize().into()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    pub age_ms: u32,
    /// Their stubs follow in this order, and then the payload.
    pub to: IdSet,
}

/// The key of our own broadcasts.
pub struct NetKey {
    secret: Secret,
    made_at: Time,
    /// The age that the last broadcast gave.
    used_ms: u32,
    /// Everyone who has been sent it. It is replaced when one of them is forgotten, as a revoked radio is.
    pub holders: IdSet,
}

impl NetKey {
    /// Broadcasts of one moment each need an age of their own, and none may be too high. So they count up from this far back.
    const BACKDATED_MS: u32 = 32;

    pub fn new(now: Time, secret: Secret) -> Self {
        Self { secret, made_at: now, used_ms: 0, holders: IdSet::default() }
    }

    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    pub fn has_lapsed(&self, now: Time) -> bool {
        now - self.made_at > KEY_LASTS
    }

    /// Rounded up, so that broadcasts seem no later than they are.
    pub fn tie(&self, now: Time) -> Tie {
        Tie { secret: self.secret, age_ms: ((now - self.made_at) / MILLISECOND + 1) as u32 }
    }

    /// `None` once this moment has had too many.
    pub fn next(&mut self, now: Time, to: IdSet) -> Option<(Tie, Heading)> {
        let tie = self.tie(now);
        let age_ms = (self.used_ms + 1).max(tie.age_ms.saturating_sub(Self::BACKDATED_MS));
        self.used_ms = Some(age_ms).filter(|&age_ms| age_ms < tie.age_ms)?;
        Some((Tie { age_ms, ..tie }, Heading { age_ms, to }))
    }
}

/// One session's part in broadcasts.
#[derive(Default)]
pub struct Sharing {
    /// The latest frame that gave the peer's key, that key, and the earliest that it can have had that age.
    theirs: Option<(u64, Tie, Time)>,
    /// Ours, as the peer has acknowledged it, and as the frame with this number last carried it.
    given: Option<Tie>,
    offered: Option<(u64, Tie)>,
    /// When we made the last question of a roll call that the peer has answered.
    pub answered_at: Option<Time>,
}

impl Sharing {
    /// A peer that has missed the offer can't read a broadcast, and so does not acknowledge it.
    pub fn may_have(&self, key: &NetKey) -> bool {
        self.given.into_iter().chain(self.offered.map(|(_, tie)| tie)).any(|tie| tie.secret == key.secret)
    }

    pub fn needs(&self, tie: Tie) -> bool {
        let is_recent = |given: Tie| Time::from(tie.age_ms - given.age_ms) * MILLISECOND < TIED_FOR;
        !self.given.is_some_and(|given| given.secret == tie.secret && is_recent(given))
    }

    pub fn offer(&mut self, number: u64, tie: Tie) {
        self.offered = Some((number, tie));
    }

    pub fn acknowledged(&mut self, ack: Ack) {
        self.given = self.offered.take_if(|(number, _)| ack.covers(*number)).map(|(_, tie)| tie).or(self.given);
    }

    /// A frame is acknowledged even if it was overtaken, so its key counts unless a later one has come.
    pub fn take(&mut self, number: u64, tie: Tie, built_at: Time) {
        self.theirs = self.theirs.filter(|&(last, ..)| last > number).or(Some((number, tie, built_at)));
    }

    pub fn their_secret(&self) -> Option<&Secret> {
        self.theirs.as_ref().map(|(_, tie, _)| &tie.secret)
    }

    /// The key of the peer's broadcast that gives this age, and the earliest that it can have been built.
    pub fn date(&self, age_ms: u32) -> Option<(Tie, Time)> {
        let (_, tie, tied_at) = self.theirs?;
        let since = (Time::from(age_ms) - Time::from(tie.age_ms)) * MILLISECOND;
        Some((Tie { age_ms, ..tie }, tied_at + since - since.abs() / DRIFT))
    }
}
