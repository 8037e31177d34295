//! The bytes of a command's receipts on disk, with its answers and accounts. Released disks hold them, as with `layouts.rs`.

use std::sync::Arc;

use echelon_crdt::{Account, Detail, IdSet, Point, Receipts, Safe, Said, Setback, Setbacks};
use echelon_incident::NodeId;
use echelon_incident::layout::{Decode, Encode, Result, Tail, encode_list, layouts};
use ed25519_dalek::Signature;

use super::layouts::Stored;

/// More sets than records 3 had rungs.
const SETS_BEFORE_ANSWERS: usize = 40;
/// More sets than there can be rungs.
const SETS_BEFORE_ACCOUNTS: usize = 64;

layouts! { Stored:
    struct Setback { start: [u8; 4], last: u32, last_unable: u32 }
    struct Setbacks { 0: Box<[Setback]> }
    struct Safe {
        knew: Setbacks, has_mayday: bool, people: Option<u32>, place: Option<Point>, is_place_old: bool,
        after_s: Option<u32>,
    }
    enum Detail { 0 = None, 1 = Safe { 0: Box<Safe> }, 2 = Withdrawn }
    struct Account {
        unit: NodeId, leader: Option<NodeId>, is_removal: bool, devices: IdSet, text: String, after_s: Option<u32>,
        knew: Vec<(NodeId, Setbacks)>, follows: Vec<[u8; 6]>, signature: Signature,
    }
}

/// The set of each rung, up to the highest that has anyone. From [`SETS_BEFORE_ANSWERS`] on, a list of answers follows, and
/// from [`SETS_BEFORE_ACCOUNTS`] on a list of accounts.
impl Encode<Stored> for Receipts {
    fn encode(&self, out: &mut Vec<u8>) {
        let (said, no_one) = (self.all_said(), IdSet::default());
        let used = self.rungs().next_back().map_or(0, |(highest, _)| usize::from(highest) + 1);
        let count = match (self.accounts(), said) {
            ([], []) => used,
            ([], _) => used.max(SETS_BEFORE_ANSWERS),
            _ => SETS_BEFORE_ACCOUNTS,
        };
        let sets = (0..).take(count).map(|rung| self.rung(rung).unwrap_or(&no_one));
        encode_list::<Stored>(count, sets, out);
        if count >= SETS_BEFORE_ANSWERS {
            Encode::<Stored>::encode(&said, out);
        }
        if count >= SETS_BEFORE_ACCOUNTS {
            Encode::<Stored>::encode(&self.accounts(), out);
        }
    }
}

/// What a flag or a count says is there, or else its default.
fn decode_if<T: Decode<Stored> + Default>(is_there: bool, bytes: &mut &[u8]) -> Result<T> {
    if is_there { T::decode(bytes) } else { Ok(T::default()) }
}

impl Decode<Stored> for Receipts {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let sets: Vec<IdSet> = Decode::<Stored>::decode(bytes)?;
        let answers: Vec<(NodeId, Said)> = decode_if(sets.len() >= SETS_BEFORE_ANSWERS, bytes)?;
        let accounts: Vec<Arc<Account>> = decode_if(sets.len() >= SETS_BEFORE_ACCOUNTS, bytes)?;
        let mut receipts = Self::from(sets);
        for (device, said) in answers {
            if receipts.has(Self::APPLIED, device) && said.is_sound() {
                receipts.record(device, said);
            }
        }
        accounts.iter().for_each(|account| _ = receipts.add_account(account));
        Ok(receipts)
    }
}

const IS_UNABLE: u8 = 1;
/// These are in the byte that was a flag for the first alone, so that an answer without them keeps its bytes.
const HAS_REASON: u8 = 2;
const HAS_MORE: u8 = 4;

impl Encode<Stored> for Said {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { version, is_unable, by, reason, detail, others } = self;
        let has_more = *detail != Detail::None || !others.is_empty();
        let flags = u8::from(*is_unable) * IS_UNABLE
            + u8::from(!reason.is_empty()) * HAS_REASON
            + u8::from(has_more) * HAS_MORE;
        Encode::<Stored>::encode(&(version, flags, by, Tail(reason.clone())), out);
        if has_more {
            Encode::<Stored>::encode(&(detail, others), out);
        }
    }
}

impl Decode<Stored> for Said {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let (version, flags, by): (_, u8, _) = Decode::<Stored>::decode(bytes)?;
        let reason = decode_if(flags & HAS_REASON != 0, bytes)?;
        let (detail, others) = decode_if(flags & HAS_MORE != 0, bytes)?;
        Ok(Self { version, is_unable: flags & IS_UNABLE != 0, by, reason, detail, others })
    }
}
