//! One radio: its queue, its settings and its luck, all of which it takes along when its knob is turned.

use std::collections::VecDeque;
use std::ops::{Add, Sub};

use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

use super::RadioId;
use super::tuning::{Draw, seed_for};
use crate::noise::size;
use crate::{LinkConditions, Loss, Micros};

/// How a radio takes a free channel. These are KISS's P and slot time, with its defaults.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Access {
    /// It sends with the chance (`persistence` + 1) / 256.
    pub persistence: u8,
    /// Otherwise it waits this long, and looks again.
    pub slot: Micros,
}

impl Default for Access {
    fn default() -> Self {
        Self { persistence: 63, slot: 100_000 }
    }
}

/// What a radio has sent so far, and how the channels that it was on were used meanwhile.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Use {
    /// Its own transmissions, key-ups included.
    pub sending: Micros,
    /// Some radio was sending.
    pub busy: Micros,
    /// Two were, with no ridge between them.
    pub collided: Micros,
}

impl Add for Use {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (busy, collided) = (self.busy + other.busy, self.collided + other.collided);
        Self { sending: self.sending + other.sending, busy, collided }
    }
}

impl Sub for Use {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let (busy, collided) = (self.busy - other.busy, self.collided - other.collided);
        Self { sending: self.sending - other.sending, busy, collided }
    }
}

#[derive(Debug, Clone)]
pub(super) struct Frame {
    pub(super) bytes: Vec<u8>,
    /// With its headers.
    pub(super) size: u32,
    pub(super) label: u32,
}

#[derive(Debug, Clone)]
pub struct Transceiver {
    pub(super) id: RadioId,
    pub(super) access: Access,
    /// The frames that have yet to take the air.
    queue: VecDeque<Frame>,
    queued_bytes: u32,
    /// Apart from `noise`, so that when it sends does not depend on who listens.
    persistence: SplitMix64,
    pub(super) noise: SplitMix64,
    /// Before it came to its present channel, and its own sending since.
    pub(super) used: Use,
}

impl Transceiver {
    pub(super) fn new(seed: u64, id: RadioId) -> Self {
        let generator =
            |draw| SplitMix64::seed_from_u64(seed_for(seed, draw, u64::from(id.station) << 2 | id.role as u64));
        Self {
            id,
            access: Access::default(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            persistence: generator(Draw::Persistence),
            noise: generator(Draw::Noise),
            used: Use::default(),
        }
    }

    pub(super) fn push(&mut self, conditions: &LinkConditions, bytes: Vec<u8>, label: u32) -> Result<(), Loss> {
        let size = size(conditions, &bytes)?;
        let queued_bytes = self.queued_bytes.checked_add(size).filter(|&sum| sum <= conditions.queue_bytes);
        self.queued_bytes = queued_bytes.ok_or(Loss::QueueFull)?;
        self.queue.push_back(Frame { bytes, size, label });
        Ok(())
    }

    pub(super) fn pop(&mut self) -> Option<Frame> {
        self.queue.pop_front().inspect(|frame| self.queued_bytes -= frame.size)
    }

    pub(super) fn queued(&self) -> usize {
        self.queue.len()
    }

    pub(super) fn takes_its_chance(&mut self) -> bool {
        self.persistence.random::<u8>() <= self.access.persistence
    }
}
