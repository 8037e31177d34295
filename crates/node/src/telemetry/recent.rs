//! The last few minutes of whole telemetry, kept to send on and to fill in short outages.
//!
//! Every tier keeps a copy, so events are packed: each takes about 25 bytes, in a block with its neighbours in number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::{SECOND, Sample, Time, TrackId};
use echelon_incident::Tier;
use smallvec::SmallVec;

use super::peaks::AllPeaks;

const BLOCK_EVENTS: u32 = u16::BITS;
/// About what a block takes in memory with its keys, before any event.
const BLOCK_BYTES: usize = 120;
/// Before each event, its length and its place in the block. No event's length needs more than the 12 bits.
const HEAD_BYTES: usize = 2;
const RUN_TEXT_BYTES_MAX: usize = 512;
/// How far behind whole events can be on nets that have room for them.
const ON_NETS_FOR: Time = 45 * SECOND;
/// The part of [`Recent::KEPT_FOR`] in which to drain what an outage has held back.
const DRAINED_WITHIN: Time = 60 * SECOND;

/// A track, and the number of an event divided by `BLOCK_EVENTS`.
type BlockId = (TrackId, u32);

#[derive(Default)]
struct Block {
    /// A bit for each event held.
    held: u16,
    grew_at: Time,
    /// In order of arrival, each event's head and its encoding.
    bytes: Vec<u8>,
}

impl Block {
    fn numbers(&self, index: u32) -> impl DoubleEndedIterator<Item = u32> + '_ {
        (0..BLOCK_EVENTS).filter(|place| self.held >> place & 1 == 1).map(move |place| index * BLOCK_EVENTS + place)
    }
}

pub struct Recent {
    blocks: BTreeMap<BlockId, Block>,
    /// Each block, by when it began, or last grew if it has been looked at since.
    queue: BTreeSet<(Time, BlockId)>,
    bytes: usize,
    bytes_max: usize,
    /// When the way up last worked before an outage, and until when the events of about that time are kept.
    outage: Option<(Time, Time)>,
    /// Since when backfill has waited for a comparison on the way up, and until when nothing is too old for that reason.
    held_up_since: Option<Time>,
    kept_until: Time,
    pub peaks: AllPeaks,
}

impl Recent {
    /// An outage of 60 s, the time to notice its end, and the time to drain what it held back.
    pub const KEPT_FOR: Time = 180 * SECOND;

    pub fn new(tier: Tier) -> Self {
        // More than this would not cross the uplink in `KEPT_FOR`.
        let bytes_max = if tier == Tier::Device { 512 << 10 } else { 1 << 20 };
        Self {
            blocks: BTreeMap::new(),
            queue: BTreeSet::new(),
            bytes: 0,
            bytes_max,
            outage: None,
            held_up_since: None,
            kept_until: Time::MIN,
            peaks: AllPeaks::default(),
        }
    }

    /// Returns whether it is new here.
    pub fn insert(&mut self, now: Time, track: TrackId, number: u32, sample: &Sample) -> bool {
        let (id, place) = ((track, number / BLOCK_EVENTS), number % BLOCK_EVENTS);
        let block = self.blocks.entry(id).or_insert_with(|| {
            self.queue.insert((now, id));
            self.bytes += BLOCK_BYTES;
            Block::default()
        });
        if block.held >> place & 1 == 1 {
            return false;
        }
        let entry: SmallVec<[u8; 64]> = postcard::to_extend(sample, SmallVec::new()).expect("an event serialises");
        let (capacity, size) = (block.bytes.capacity(), HEAD_BYTES + entry.len());
        if block.bytes.len() + size > capacity {
            // Room for the rest of the block at once, unless this event is unusually long.
            block.bytes.reserve_exact(size.max(size.min(32) * block.held.count_zeros() as usize));
        }
        block.bytes.extend(((entry.len() as u32 * BLOCK_EVENTS + place) as u16).to_le_bytes());
        block.bytes.extend_from_slice(&entry);
        (block.held, block.grew_at) = (block.held | 1 << place, now);
        self.bytes += block.bytes.capacity() - capacity;
        self.drop_old(now);
        true
    }

    /// At each tick while the way up is dead. What was still crossing a net when it died is kept through the outage, however long.
    pub fn note_outage(&mut self, now: Time, since: Time) {
        self.outage = Some((self.outage.map_or(since, |(first, _)| first), now + Self::KEPT_FOR));
    }

    /// At each tick. A flood can draw out a comparison for minutes, and the time to drain an outage begins only after it.
    pub fn note_backfill(&mut self, now: Time, is_held_up: bool) {
        self.held_up_since = is_held_up.then(|| self.held_up_since.unwrap_or(now));
        if self.held_up_since.is_some_and(|since| now - since > DRAINED_WITHIN) {
            self.kept_until = now + DRAINED_WITHIN;
        }
    }

    pub fn drop_old(&mut self, now: Time) {
        self.outage.take_if(|&mut (_, until)| until < now);
        while let Some(&(at, id)) = self.queue.first()
            && ((now - at > Self::KEPT_FOR && now > self.kept_until) || self.bytes > self.bytes_max)
        {
            self.queue.pop_first();
            let block = &self.blocks[&id];
            if block.grew_at > at {
                self.queue.insert((block.grew_at, id));
            } else if self.bytes <= self.bytes_max
                && self.outage.is_some_and(|(since, _)| (block.grew_at - since).abs() < ON_NETS_FOR)
            {
                self.queue.insert((at + ON_NETS_FOR, id));
            } else {
                self.bytes -= BLOCK_BYTES + block.bytes.capacity();
                self.blocks.remove(&id);
            }
        }
    }

    /// The last of `numbers`, and those before it as far as they are held and might share a frame with it.
    pub fn run_before(&self, track: TrackId, numbers: Range<u32>) -> Vec<Sample> {
        let (mut run, mut text_bytes) = (Vec::new(), 0);
        for sample in numbers.rev().map_while(|number| self.get(track, number)) {
            text_bytes += sample.text().len();
            if text_bytes > RUN_TEXT_BYTES_MAX && !run.is_empty() {
                break;
            }
            run.push(sample);
        }
        run.reverse();
        run
    }

    fn get(&self, track: TrackId, number: u32) -> Option<Sample> {
        let mut rest = self.blocks.get(&(track, number / BLOCK_EVENTS))?.bytes.as_slice();
        loop {
            let (head, tail) = rest.split_first_chunk()?;
            let head = u32::from(u16::from_le_bytes(*head));
            rest = tail.get((head / BLOCK_EVENTS) as usize..)?;
            if head % BLOCK_EVENTS == number % BLOCK_EVENTS {
                return postcard::from_bytes(tail).ok();
            }
        }
    }

    pub fn last_within(&self, track: TrackId, numbers: Range<u32>) -> Option<u32> {
        let blocks = self.blocks.range((track, numbers.start / BLOCK_EVENTS)..=(track, numbers.end / BLOCK_EVENTS));
        blocks.flat_map(|(&(_, index), block)| block.numbers(index)).rfind(|number| numbers.contains(number))
    }

    pub fn all(&self) -> impl Iterator<Item = (TrackId, u32)> + '_ {
        self.blocks.iter().flat_map(|(&(track, index), block)| block.numbers(index).map(move |number| (track, number)))
    }
}
