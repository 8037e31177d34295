//! One channel: who is on it, who has been sending, and how much it has been used.

use std::collections::BTreeSet;
use std::ops::Range;

use super::tuning::{Terrain, Tuned};
use super::{RadioId, Use};
use crate::Micros;

/// The end of a transmission that goes on.
const OPEN: Micros = Micros::MAX;

#[derive(Debug)]
struct Transmission {
    sender: Tuned,
    /// From the start of its key-up.
    time: Range<Micros>,
    /// Whether its key-up is over.
    has_carrier: bool,
}

#[derive(Debug, Default)]
pub(super) struct Channel {
    pub(super) radios: BTreeSet<RadioId>,
    /// Those that go on, and those that may have overlapped them.
    transmissions: Vec<Transmission>,
    used: Use,
    counted_until: Micros,
}

impl Channel {
    pub(super) fn key_up(&mut self, now: Micros, sender: Tuned) {
        self.count(now);
        self.transmissions.push(Transmission { sender, time: now..OPEN, has_carrier: false });
    }

    pub(super) fn raise_carrier(&mut self, radio: RadioId) {
        self.open_of(radio).for_each(|open| open.has_carrier = true);
    }

    /// For a radio that stays on the channel.
    pub(super) fn retune(&mut self, now: Micros, sender: Tuned) {
        self.count(now);
        self.open_of(sender.0).for_each(|open| open.sender = sender);
    }

    /// Ends the radio's transmission, if it has one, and says how long that took.
    pub(super) fn key_down(&mut self, now: Micros, radio: RadioId) -> Micros {
        let took = self.sending_for(now, radio);
        self.count(now);
        self.open_of(radio).for_each(|open| open.time.end = now);
        let oldest = self.open().map(|open| open.time.start).min().unwrap_or(now);
        self.transmissions.retain(|each| each.time.end > oldest);
        took
    }

    pub(super) fn sending_for(&self, now: Micros, radio: RadioId) -> Micros {
        self.open().filter(|open| open.sender.0 == radio).map(|open| now - open.time.start).sum()
    }

    pub(super) fn has_carrier_at(&self, terrain: &Terrain, listener: &Tuned) -> bool {
        self.open().any(|open| open.has_carrier && terrain.carries(&open.sender, listener))
    }

    /// Whether the listener was sending while a frame was on the air, or could hear another that was.
    pub(super) fn garbles(&self, terrain: &Terrain, from: RadioId, frame: &Range<Micros>, listener: &Tuned) -> bool {
        let overlaps = |other: &&Transmission| other.time.start < frame.end && frame.start < other.time.end;
        let mut others = self.transmissions.iter().filter(|other| other.sender.0 != from).filter(overlaps);
        others.any(|other| other.sender.0 == listener.0 || terrain.carries(&other.sender, listener))
    }

    pub(super) fn used(&self, now: Micros) -> Use {
        let mut open = self.open().enumerate();
        let is_busy = self.open().next().is_some();
        let is_collided =
            open.any(|(place, one)| self.open().take(place).any(|other| !other.sender.1.is_apart_from(&one.sender.1)));
        let since = |is_so: bool| if is_so { now - self.counted_until } else { 0 };
        self.used + Use { sending: 0, busy: since(is_busy), collided: since(is_collided) }
    }

    fn count(&mut self, now: Micros) {
        (self.used, self.counted_until) = (self.used(now), now);
    }

    fn open(&self) -> impl Iterator<Item = &Transmission> {
        self.transmissions.iter().filter(|each| each.time.end == OPEN)
    }

    fn open_of(&mut self, radio: RadioId) -> impl Iterator<Item = &mut Transmission> {
        self.transmissions.iter_mut().filter(move |each| each.time.end == OPEN && each.sender.0 == radio)
    }
}
