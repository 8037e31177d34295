//! The bytes of a datagram, outside and just inside the encryption.

use echelon_incident::NodeId;

use crate::enquiry::{Enquiry, Tip};
use crate::hails::Reach;

use crate::marks::Mark;
use crate::{MILLISECOND, Time};

/// Goes into every handshake, so that nodes of different wire formats can't misread each other.
pub const WIRE_VERSION: u8 = 10;

const LONG: u8 = 0x80;
const LONG_END: u8 = 0xa0;
/// Wires 1 and 2 take this for a frame, and give themselves away by their answer.
const TERMS: u8 = 0xbf;
const HELLO: u8 = 0xc0;
const WELCOME: u8 = 0xc1;
const RESET: u8 = 0xc2;
const BECKON: u8 = 0xc3;
const DISMISSAL: u8 = 0xc4;
const HAIL: u8 = 0xc5;
const INVITATION: u8 = 0xc6;
const ENVELOPE: u8 = 0xcb;
const KEY_WANTED: u8 = 0xcc;
const NEW_KEY: u8 = 0xcd;
const PROTEST: u8 = 0xce;
const SUMMONS: u8 = 0xcf;
const TIP: u8 = 0xde;
const ENQUIRY: u8 = 0xdf;

/// A hosted unit is dialled at its host's address, so a packet to it begins with its id.
pub struct Envelope;

impl Envelope {
    pub const BYTES: usize = 5;

    pub fn around(unit: NodeId, packet: &[u8]) -> Vec<u8> {
        [&[ENVELOPE][..], &unit.0.to_be_bytes(), packet].concat()
    }

    pub fn open(bytes: &[u8]) -> Option<(NodeId, &[u8])> {
        let (&unit, packet) = bytes.strip_prefix(&[ENVELOPE])?.split_first_chunk()?;
        Some((NodeId(u32::from_be_bytes(unit)), packet))
    }
}

/// Enough to tell a few things apart. It is no defence against a forger.
pub type Digest = [u8; 4];

pub fn digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

/// The low bits of a frame's number. The receiver takes the number nearest to the one that it expects.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ShortNumber {
    Bits7(u8),
    Bits29(u32),
}

impl ShortNumber {
    /// `unconfirmed` is how many frames have gone out since the last one known to have arrived.
    pub fn new(number: u64, unconfirmed: u64) -> Self {
        if unconfirmed < 48 { Self::Bits7(number as u8 & 0x7f) } else { Self::Bits29(number as u32 & 0x1fff_ffff) }
    }

    pub fn expand(self, expected: u64) -> u64 {
        let (low, window) = match self {
            Self::Bits7(low) => (u64::from(low), 1 << 7),
            Self::Bits29(low) => (u64::from(low), 1 << 29),
        };
        let floor = expected.saturating_sub(window / 2);
        floor + (low.wrapping_sub(floor) & (window - 1))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    Sealed(ShortNumber, &'a [u8]),
    /// The two messages of a handshake. A hello says how many copies went before it, in seven bits and their parity.
    Hello(u8, &'a [u8]),
    Welcome(&'a [u8]),
    /// "I can't read this frame of yours." Only a hint: it is not authenticated.
    /// It has the digest of the welcome that the node is waiting to have taken up from there, or else zeros.
    /// A unit's new relay adds the first byte of its key.
    Reset(Mark, Digest, Option<u8>),
    /// As wires 1 and 2 send it.
    OldReset(NodeId),
    /// "I am this crew; dial me." For a device that has lost the disk that said where it was. Also only a hint.
    Beckon(NodeId),
    /// "Do you reach what I don't?" From a device that is looking for a crew.
    Hail(Reach),
    /// "I am this crew, and I do." Both are only hints.
    Invitation(NodeId),
    Terms(&'a [u8]),
    Dismissal(&'a [u8]),
    /// A piece of what a node must know before it can dial the sender.
    Summons(&'a [u8]),
    /// A piece of a radio's answer to a dismissal.
    Protest(&'a [u8]),
    /// In answer to a hello that may have been meant for an earlier relay. It is signed, and so needs no seal.
    /// Its digest goes first, to tell it from noise.
    NewKey(&'a [u8]),
    /// "I would dial you, but lack your key." It is padded, so that the answer is no longer.
    KeyWanted(&'a [u8]),
    /// "Does this unit still have this key and address?" With so many zeros after it, as the answer may be no longer.
    Enquiry(Enquiry, usize),
    Tip(Tip),
}

impl<'a> Packet<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&first, rest) = bytes.split_first()?;
        let node = || Some(NodeId(u32::from_be_bytes(rest.try_into().ok()?)));
        Some(match first {
            ..LONG => Self::Sealed(ShortNumber::Bits7(first), rest),
            LONG..LONG_END => {
                let (number, sealed) = bytes.split_first_chunk()?;
                Self::Sealed(ShortNumber::Bits29(u32::from_be_bytes(*number) & 0x1fff_ffff), sealed)
            }
            HELLO => {
                let (count, message) = rest.split_first().filter(|(count, _)| count.count_ones() % 2 == 0)?;
                Self::Hello(count >> 1, message)
            }
            WELCOME => Self::Welcome(rest),
            RESET => match rest.split_first_chunk()? {
                (_, []) => Self::OldReset(node()?),
                (&mark, &[a, b, c, d, relay]) => Self::Reset(mark, [a, b, c, d], Some(relay)),
                (&mark, welcome) => Self::Reset(mark, welcome.try_into().ok()?, None),
            },
            BECKON => Self::Beckon(node()?),
            HAIL => Self::Hail(Reach::parse(rest)?),
            INVITATION => Self::Invitation(node()?),
            TERMS => Self::Terms(rest),
            DISMISSAL => Self::Dismissal(rest),
            SUMMONS => Self::Summons(rest),
            NEW_KEY => Self::NewKey(rest.split_first_chunk().filter(|(check, proof)| **check == digest(proof))?.1),
            KEY_WANTED => Self::KeyWanted(Some(rest).filter(|rest| rest.first_chunk() == Some(&[0; 4]))?),
            PROTEST => Self::Protest(rest),
            ENQUIRY => {
                let padding = rest.get(Enquiry::BYTES..).filter(|rest| rest.iter().all(|&byte| byte == 0))?;
                Self::Enquiry(Enquiry::parse(rest)?, padding.len())
            }
            TIP => Self::Tip(Tip::parse(rest)?),
            _ => return None,
        })
    }

    /// Whether two answers say the same, whichever frames they quote.
    pub fn are_alike(one: &[u8], other: &[u8]) -> bool {
        match (Packet::parse(one), Packet::parse(other)) {
            (Some(Packet::Reset(_, one, _)), Some(Packet::Reset(_, other, _))) => one == other,
            _ => one == other,
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let join = |head: &[u8], rest: &[u8]| [head, rest].concat();
        match *self {
            Self::Sealed(ShortNumber::Bits7(low), sealed) => join(&[low], sealed),
            Self::Sealed(ShortNumber::Bits29(low), sealed) => {
                join(&(low | u32::from(LONG) << 24).to_be_bytes(), sealed)
            }
            Self::Hello(count, message) => join(&[HELLO, count << 1 | ((count << 1).count_ones() % 2) as u8], message),
            Self::Welcome(message) => join(&[WELCOME], message),
            Self::Reset(mark, welcome, relay) => [&[RESET][..], &mark, &welcome, relay.as_slice()].concat(),
            Self::OldReset(node) => join(&[RESET], &node.0.to_be_bytes()),
            Self::Terms(terms) => join(&[TERMS], terms),
            Self::Dismissal(sealed) => join(&[DISMISSAL], sealed),
            Self::Summons(sealed) => join(&[SUMMONS], sealed),
            Self::NewKey(proof) => [&[NEW_KEY][..], &digest(proof), proof].concat(),
            Self::KeyWanted(padding) => join(&[KEY_WANTED], padding),
            Self::Enquiry(enquiry, padding) => [vec![ENQUIRY], enquiry.to_bytes(), vec![0; padding]].concat(),
            Self::Tip(Tip { from, bytes }) => [&[TIP][..], &from.0.to_be_bytes(), &bytes.to_be_bytes()].concat(),
            Self::Protest(sealed) => join(&[PROTEST], sealed),
            Self::Beckon(node) => join(&[BECKON], &node.0.to_be_bytes()),
            Self::Hail(ref reach) => join(&[HAIL], &reach.to_bytes()),
            Self::Invitation(node) => join(&[INVITATION], &node.0.to_be_bytes()),
        }
    }
}

/// How soon a frame wants its acknowledgment. A later one has more chance of riding on a frame that goes anyway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ask {
    Never,
    Later,
    Soon,
    Now,
}

impl Ask {
    pub(crate) fn delay(self) -> Option<Time> {
        [None, Some(1_500 * MILLISECOND), Some(100 * MILLISECOND), Some(0)][self as usize]
    }
}

/// A moment on the sender's own clock, which wraps after nine minutes. Only the differences between stamps mean anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stamp(u16);

impl Stamp {
    pub const STEP: Time = 8 * MILLISECOND;

    pub fn new(at: Time) -> Self {
        Self((at / Self::STEP) as u16)
    }

    pub fn since(self, at: Time) -> Time {
        self.after(Self::new(at))
    }

    pub fn after(self, earlier: Self) -> Time {
        Time::from(self.0.wrapping_sub(earlier.0) as i16) * Self::STEP
    }
}

/// Starts every frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ack {
    /// One more than the highest number received, in full so that no outage can make it ambiguous. The low two bits
    /// are this frame's own [`Ask`].
    head: u64,
    /// Bit n says whether the frame n + 1 below the highest was received.
    pub earlier: u8,
    /// How long ago the highest arrived, rounded down.
    held: u32,
    /// When it arrived. Only a link whose trips are long spends bytes on this.
    pub arrived: Option<Stamp>,
    /// Frames that came before those, each by how far it is below the last one named. The list ends at a zero.
    older: [u16; Self::OLDER_MAX],
}

impl Ack {
    pub const EARLIER_BITS: u64 = 8;
    pub const OLDER_MAX: usize = 4;
    pub const BYTES_MAX: usize = 12;
    const HELD_STEP: Time = 16 * MILLISECOND;

    pub fn new(ask: Ask, expected: u64, earlier: u8, held: Time, arrived: Option<Stamp>) -> Self {
        let held = u32::try_from(held / Self::HELD_STEP).ok().filter(|held| held >> 30 == 0).unwrap_or(0);
        Self { head: expected << 2 | ask as u64, earlier, held, arrived, older: [0; _] }
    }

    /// Also names as many of these as fit, if `earlier` can't. They are in falling order.
    pub fn with_older(mut self, numbers: impl Iterator<Item = u64>) -> Self {
        let floor = self.floor();
        let mut last = floor;
        for (index, number) in numbers.filter(|&number| number < floor).take(Self::OLDER_MAX).enumerate() {
            let mut longer = self;
            longer.older[index] = u16::try_from(last - number).unwrap_or(0);
            if longer.older[index] == 0 || longer.to_bytes().len() > Self::BYTES_MAX {
                break;
            }
            (self, last) = (longer, number);
        }
        self
    }

    /// The lowest number that `earlier` speaks for.
    pub fn floor(self) -> u64 {
        self.highest().unwrap_or(0).saturating_sub(Self::EARLIER_BITS)
    }

    fn steps(&self) -> &[u16] {
        self.older.split(|&step| step == 0).next().unwrap_or_default()
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let flags = u32::from(!self.steps().is_empty()) << 1 | u32::from(self.arrived.is_some());
        let fixed = (self.head, self.earlier, self.held << 2 | flags);
        let mut bytes = postcard::to_stdvec(&fixed).expect("numbers serialise");
        bytes.extend(self.arrived.into_iter().flat_map(|stamp| stamp.0.to_be_bytes()));
        if !self.steps().is_empty() {
            bytes = postcard::to_extend(self.steps(), bytes).expect("numbers serialise");
        }
        bytes
    }

    /// With the bytes that follow it.
    pub fn parse(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let ((head, earlier, held), mut rest): ((u64, u8, u32), _) = postcard::take_from_bytes(bytes).ok()?;
        let mut ack = Self { head, earlier, held: held >> 2, arrived: None, older: [0; _] };
        if held & 1 != 0 {
            let (stamp, after) = rest.split_first_chunk()?;
            (ack.arrived, rest) = (Some(Stamp(u16::from_be_bytes(*stamp))), after);
        }
        if held & 2 != 0 {
            let steps: Vec<u16>;
            (steps, rest) = postcard::take_from_bytes(rest).ok()?;
            ack.older.get_mut(..steps.len())?.copy_from_slice(&steps);
        }
        Some((ack, rest))
    }

    pub fn ask(self) -> Ask {
        [Ask::Never, Ask::Later, Ask::Soon, Ask::Now][(self.head & 3) as usize]
    }

    pub fn highest(self) -> Option<u64> {
        (self.head >> 2).checked_sub(1)
    }

    pub fn held(self) -> Time {
        Time::from(self.held) * Self::HELD_STEP
    }

    pub fn covers(self, number: u64) -> bool {
        match self.highest().and_then(|highest| highest.checked_sub(number)) {
            Some(0) => true,
            Some(below @ ..=Self::EARLIER_BITS) => self.earlier >> (below - 1) & 1 == 1,
            Some(below) => {
                let mut named = Self::EARLIER_BITS;
                self.steps().iter().any(|&step| {
                    named += u64::from(step);
                    named == below
                })
            }
            None => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_recovered_after_any_outage() {
        for confirmed in [0u64, 100, 127, 1 << 30, 5 << 30] {
            for unconfirmed in [0, 1, 47, 48, 200, 1_000_000] {
                let number = confirmed + unconfirmed;
                let bytes = Packet::Sealed(ShortNumber::new(number, unconfirmed), b"x").to_bytes();
                let Some(Packet::Sealed(short, b"x")) = Packet::parse(&bytes) else { panic!("{bytes:?}") };
                assert_eq!((short.expand(confirmed), short.expand(number)), (number, number));
            }
        }
    }
}
