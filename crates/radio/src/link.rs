//! The state of one link: what waits at each end, and when the air is next free.

use std::collections::VecDeque;

use echelon_incident::Duplex;
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

use crate::fade::is_faded;
use crate::{HEADER_BYTES, LinkConditions, Micros};

/// `Up` leaves the lower node, which in a ring is the one that names the other as next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    Up,
    Down,
}

/// Why a packet never arrives.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    /// Over the MTU. It used no air time.
    TooLarge,
    /// It used no air time.
    QueueFull,
    /// It used its air time.
    Cut,
    /// Lost by chance or in a fade. It used its air time.
    Noise,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Arrival {
    pub at: Micros,
    pub bytes: Vec<u8>,
}

/// The radio at one end.
#[derive(Debug, Clone)]
struct Sender {
    /// One for each end, so that its luck doesn't depend on what the other sends.
    rng: SplitMix64,
    busy_until: Micros,
    air_bytes: u64,
    queued_bytes: u32,
    cut: bool,
}

#[derive(Debug, Clone)]
struct Queued {
    on_air_at: Micros,
    bytes: u32,
}

/// Conditions are passed with each packet, so that many links can share them and they can change at any time.
#[derive(Debug, Clone)]
pub struct Link {
    fade_seed: u64,
    senders: [Sender; 2],
    /// They allocate nothing until a packet has to wait.
    queues: [VecDeque<Queued>; 2],
}

impl Link {
    /// Any two seeds give unrelated links.
    pub fn new(seed: u64) -> Self {
        let mut seeds = SplitMix64::seed_from_u64(seed);
        let senders = [(); 2].map(|()| Sender {
            rng: SplitMix64::from_rng(&mut seeds),
            busy_until: 0,
            air_bytes: 0,
            queued_bytes: 0,
            cut: false,
        });
        Self { fade_seed: seeds.random(), senders, queues: Default::default() }
    }

    /// A cut loses what is sent from now on. Packets that were sent earlier still arrive.
    pub fn set_cut(&mut self, direction: Direction, cut: bool) {
        self.senders[direction as usize].cut = cut;
    }

    /// All bytes given air time so far, headers and lost packets included.
    pub fn air_bytes(&self, direction: Direction) -> u64 {
        self.senders[direction as usize].air_bytes
    }

    /// Decides a packet's fate at once: it arrives once or twice, after `now`, or is lost. `now` must not go back.
    pub fn send(
        &mut self,
        conditions: &LinkConditions,
        direction: Direction,
        now: Micros,
        mut bytes: Vec<u8>,
    ) -> Result<impl Iterator<Item = Arrival> + use<>, Loss> {
        let size = u16::try_from(bytes.len() + HEADER_BYTES).ok().filter(|&size| size <= conditions.mtu);
        let (start, end) = self.take_air(conditions, direction, now, size.ok_or(Loss::TooLarge)?.into())?;
        let Sender { rng, cut, .. } = &mut self.senders[direction as usize];
        if *cut {
            return Err(Loss::Cut);
        }
        // One instant decides, so that the share lost is `loss` for packets of any size.
        let lost = if conditions.fade_ms > 0.0 {
            is_faded(self.fade_seed, conditions, start.midpoint(end))
        } else {
            rng.random_bool(conditions.loss)
        };
        if lost {
            return Err(Loss::Noise);
        }
        if rng.random_bool(conditions.corrupt) {
            flip_bits(rng, &mut bytes);
        }
        let copy = rng.random_bool(conditions.duplicate).then(|| bytes.clone());
        let mut arrive = |bytes| {
            let delay_ms = conditions.delay_ms + conditions.jitter_ms * rng.random::<f64>();
            Arrival { at: end + (delay_ms * 1e3) as Micros, bytes }
        };
        Ok(std::iter::once(arrive(bytes)).chain(copy.map(arrive)))
    }

    /// Books the next free stretch of air, and returns its start and end.
    fn take_air(
        &mut self,
        conditions: &LinkConditions,
        direction: Direction,
        now: Micros,
        bytes: u32,
    ) -> Result<(Micros, Micros), Loss> {
        let free_at = match conditions.duplex {
            Duplex::Full => self.senders[direction as usize].busy_until,
            Duplex::Half => self.senders[0].busy_until.max(self.senders[1].busy_until),
        };
        let (sender, queue) = (&mut self.senders[direction as usize], &mut self.queues[direction as usize]);
        while let Some(gone) = queue.pop_front_if(|queued| queued.on_air_at <= now) {
            sender.queued_bytes -= gone.bytes;
        }
        if free_at > now {
            let queued_bytes = sender.queued_bytes.checked_add(bytes).filter(|&sum| sum <= conditions.queue_bytes);
            sender.queued_bytes = queued_bytes.ok_or(Loss::QueueFull)?;
            queue.push_back(Queued { on_air_at: free_at, bytes });
        }
        let start = free_at.max(now);
        sender.busy_until = start + (f64::from(bytes) * 8e3 / conditions.kbps).ceil() as Micros;
        sender.air_bytes += u64::from(bytes);
        Ok((start, sender.busy_until))
    }
}

/// Flips one bit or three. An odd number can't cancel out.
fn flip_bits(rng: &mut impl Rng, bytes: &mut [u8]) {
    if bytes.is_empty() {
        return;
    }
    for _ in 0..if rng.random() { 1 } else { 3 } {
        bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    }
}
