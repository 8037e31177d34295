//! The bytes of a frame on a net.

use echelon_incident::{NodeId, Role};
use serde::{Deserialize, Serialize};

use crate::Need;
use crate::incidents::Mark;
use crate::timing::Size;

/// In place of its role.
const LOST_CHILD: u8 = 3;
/// No child calls. So that role with the bit for a call says that a [`Via`] follows, with the true ones.
const CARRIED: u8 = LOST_CHILD | 1 << 2;
/// Likewise this says that the sender is cut off, and that the true bits follow in a byte of their own.
const CUT_OFF: u8 = Role::Child as u8 | 1 << 2;

/// What tells one of a unit's relays from the others, as one that was replaced may run on beside its successor. A unit's first relay
/// has none, and nor has a device.
pub type Initial = Option<u8>;

/// Sealed bytes for one station, or with no addressee for all who can read them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Letter {
    pub to: Option<NodeId>,
    pub bytes: Vec<u8>,
}

/// Which part of a letter that is too long for one frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    /// A check of the whole letter.
    pub of: [u8; 2],
    pub index: u8,
    /// Of the whole letter.
    pub length: u16,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Call {
    /// From when this frame is heard until the first turn.
    pub lead_ms: u32,
    /// After each turn.
    pub gap_ms: u8,
    /// How long a station may wait for a turn, in quarters of a second.
    pub period: u8,
    /// How many follow the turns.
    pub doors: u8,
    /// Whether the caller has long had no air to spare.
    pub is_crowded: bool,
    /// In a roll call, what the stations are to answer.
    pub question: Option<Vec<u8>>,
    /// Whether few of the newcomers that have long knocked in vain are to try these doors.
    pub is_thin: bool,
    /// The caller that has the channel after this round.
    pub next: Option<NodeId>,
    pub turns: Vec<(NodeId, Size)>,
    /// Whose each of those is.
    pub initials: Vec<Initial>,
}

/// On a frame to or from a stray.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Via {
    pub mate: NodeId,
    /// Whether it is the mate that sends this copy.
    pub is_repeat: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct CutOff {
    /// Whether it has just heard a repeater call, which its own head may not have.
    pub hears_repeater: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Frame {
    /// The head of the sender's net.
    pub net: NodeId,
    pub from: NodeId,
    /// Those of the head that the sender follows, and of the sender.
    pub net_initial: Initial,
    pub initial: Initial,
    pub role: Role,
    /// The turn that the sender would like next, and how soon.
    pub wish: Size,
    pub need: Need,
    /// Whether the sender's head is not serving it, so that the standby should.
    pub is_lost: bool,
    /// For a sender that has no way to a post but a repeater.
    pub cut_off: Option<CutOff>,
    /// Whether it begins a station's turn.
    pub is_first: bool,
    /// How long the round lasts from when this frame is heard, in steps.
    pub taken: u8,
    pub via: Option<Via>,
    pub call: Option<Call>,
    pub letters: Vec<(Letter, Option<Part>)>,
}

/// It tells damage and other programs' frames from ours. It is no defence against a forger.
pub(crate) fn check(bytes: &[u8]) -> [u8; 2] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

fn put(bytes: &mut Vec<u8>, value: impl Serialize) {
    postcard::to_io(&value, bytes).expect("numbers and bytes serialise");
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

fn code(node: Option<NodeId>) -> u64 {
    node.map_or(0, |node| u64::from(node.0) + 1)
}

fn node(code: u64) -> Option<NodeId> {
    code.checked_sub(1).map(|id| NodeId(id as u32))
}

impl Letter {
    fn write(&self, part: Option<Part>, bytes: &mut Vec<u8>) {
        put(bytes, (code(self.to) << 1 | u64::from(part.is_some())) + 1);
        part.into_iter().for_each(|part| put(bytes, part));
        put(bytes, &self.bytes);
    }

    /// With its address and its length.
    pub(crate) fn length(&self, part: Option<Part>) -> usize {
        let mut bytes = Vec::new();
        self.write(part, &mut bytes);
        bytes.len()
    }
}

impl Call {
    fn write(&self, bytes: &mut Vec<u8>) {
        let mut last = 0;
        let step = |&(station, size): &(NodeId, Size)| {
            let step = station.0.wrapping_sub(std::mem::replace(&mut last, station.0)).cast_signed();
            i64::from(step) << Size::BITS | i64::from(size.0)
        };
        let steps: Vec<i64> = self.turns.iter().map(step).collect();
        put(
            bytes,
            (
                self.lead_ms,
                self.gap_ms,
                self.period,
                self.doors << 2 | u8::from(self.question.is_some()) << 1 | u8::from(self.is_crowded),
                code(self.next) << 1 | u64::from(self.is_thin),
                steps,
            ),
        );
        self.question.iter().for_each(|question| put(bytes, question));
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let (lead_ms, gap_ms, period, doors, next, steps): (_, _, _, u8, u64, Vec<i64>) = take(bytes)?;
        let mut last = 0u32;
        let turn = |step: i64| {
            last = last.wrapping_add((step >> Size::BITS) as u32);
            (NodeId(last), Size(step as u8 & Size::MAX.0))
        };
        let (doors, is_roll_call, is_crowded) = (doors >> 2, doors & 2 == 2, doors & 1 == 1);
        Some(Self {
            lead_ms,
            gap_ms,
            period,
            doors,
            is_crowded,
            question: if is_roll_call { Some(take::<&[u8]>(bytes)?.to_vec()) } else { None },
            is_thin: next & 1 == 1,
            next: node(next >> 1),
            turns: steps.into_iter().map(turn).collect(),
            initials: Vec::new(),
        })
    }
}

impl Frame {
    /// Modems drop shorter ones.
    pub const BYTES_MIN: usize = 15;
    const CHECK_BYTES: usize = 2;

    fn unpadded(&self) -> Vec<u8> {
        // With an odd first byte, no modem takes it for AX.25.
        let role = if self.is_lost { LOST_CHILD } else { self.role as u8 };
        let kind = role | u8::from(self.call.is_some()) << 2;
        let outer = if self.via.is_some() { CARRIED } else { kind };
        let first = 1 | if self.cut_off.is_some() { CUT_OFF } else { outer } << 1 | self.wish.0 << 4;
        let flags = (self.need.min(Need::Urgent) as u64) << 1 | u64::from(self.is_first);
        let mut bytes = vec![first];
        put(&mut bytes, (u64::from(self.net.0) << 3 | flags, self.from, self.taken));
        bytes.extend(self.cut_off.map(|it| outer | u8::from(it.hears_repeater) << 3));
        let via = |via: Via| u64::from(via.mate.0) << 4 | u64::from(via.is_repeat) << 3 | u64::from(kind);
        self.via.into_iter().for_each(|it| put(&mut bytes, via(it)));
        self.call.iter().for_each(|call| call.write(&mut bytes));
        self.letters.iter().for_each(|(letter, part)| letter.write(*part, &mut bytes));
        let mut initials = vec![self.net_initial, self.initial];
        initials.extend(self.call.iter().flat_map(|call| &call.initials));
        if let Some(last) = initials.iter().rposition(Option::is_some) {
            // They follow the mark that ends the letters, so that padding reads as none.
            bytes.push(0);
            initials[..=last].iter().for_each(|initial| put(&mut bytes, initial.map_or(0, |it| u16::from(it) + 1)));
        }
        bytes
    }

    /// Before any padding.
    pub fn length(&self) -> usize {
        self.unpadded().len() + Self::CHECK_BYTES
    }

    /// The mark of the sender's incident is added to the check.
    pub fn to_bytes(&self, mark: Mark) -> Vec<u8> {
        let mut bytes = self.unpadded();
        bytes.resize(bytes.len().max(Self::BYTES_MIN - Self::CHECK_BYTES), 0);
        bytes.extend(Mark::from_be_bytes(check(&bytes)).wrapping_add(mark).to_be_bytes());
        bytes
    }

    /// Damage gives any mark at all.
    pub fn mark(bytes: &[u8]) -> Option<Mark> {
        let (body, sum) = bytes.split_last_chunk()?;
        Some(Mark::from_be_bytes(*sum).wrapping_sub(Mark::from_be_bytes(check(body))))
    }

    /// For a frame whose [`Self::mark`] is a known one.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (mut bytes, _) = bytes.split_last_chunk::<{ Self::CHECK_BYTES }>()?;
        let (first, flags, from, taken): (u8, u64, _, _) = take(&mut bytes)?;
        let (net, is_first) = (NodeId((flags >> 3) as u32), flags & 1 == 1);
        let need = [Need::None, Need::Spare, Need::Soon, Need::Urgent][(flags >> 1 & 3) as usize];
        let kind = (first & 1 == 1).then_some(first >> 1 & 7)?;
        let inner: Option<u8> = if kind == CUT_OFF { Some(take(&mut bytes)?) } else { None };
        let (kind, cut_off) = (inner.map_or(kind, |it| it & 7), inner.map(|it| CutOff { hears_repeater: it & 8 == 8 }));
        let via: Option<u64> = if kind == CARRIED { Some(take(&mut bytes)?) } else { None };
        let kind = via.map_or(kind, |via| via as u8 & 7);
        let via = via.map(|via| Via { mate: NodeId((via >> 4) as u32), is_repeat: via & 8 == 8 });
        let (role, has_call) = (kind & 3, kind & 4 == 4);
        let (is_lost, role) = (role == LOST_CHILD, *Role::ALL.get(usize::from(role)).unwrap_or(&Role::Child));
        let mut call = if has_call { Some(Call::read(&mut bytes)?) } else { None };
        let mut letters = Vec::new();
        while let Some(head) = take::<u64>(&mut bytes).and_then(|head| head.checked_sub(1)) {
            let part = if head & 1 == 1 { Some(take(&mut bytes)?) } else { None };
            letters.push((Letter { to: node(head >> 1), bytes: take::<&[u8]>(&mut bytes)?.to_vec() }, part));
        }
        let mut next_initial = || u8::try_from(take::<u16>(&mut bytes)?.checked_sub(1)?).ok();
        let (net_initial, initial, wish) = (next_initial(), next_initial(), Size(first >> 4));
        call.iter_mut().for_each(|call| call.initials = call.turns.iter().map(|_| next_initial()).collect());
        Some(Self {
            net,
            from,
            net_initial,
            initial,
            role,
            wish,
            need,
            is_lost,
            cut_off,
            is_first,
            taken,
            via,
            call,
            letters,
        })
    }
}
