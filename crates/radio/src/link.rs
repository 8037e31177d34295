//! The state of one link: what waits at each end, and when the air is next free.

use std::collections::VecDeque;

use echelon_incident::Duplex;
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

use crate::noise::{air_time, cross, size};
use crate::{Arrival, LinkConditions, Loss, Micros};

/// `Up` leaves the lower node, which in a ring is the one that names the other as next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    Up,
    Down,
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
        bytes: Vec<u8>,
    ) -> Result<impl Iterator<Item = Arrival> + use<>, Loss> {
        let (start, end) = self.take_air(conditions, direction, now, size(conditions, &bytes)?)?;
        let Sender { rng, cut, .. } = &mut self.senders[direction as usize];
        if *cut {
            return Err(Loss::Cut);
        }
        cross(conditions, rng, self.fade_seed, start..end, bytes)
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
        sender.busy_until = start + air_time(conditions, bytes);
        sender.air_bytes += u64::from(bytes);
        Ok((start, sender.busy_until))
    }
}
