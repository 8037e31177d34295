//! Radios taking turns on channels.
//!
//! A radio with a frame waits until it senses no carrier and no voice. It then keys up by chance, or waits a slot and looks
//! again. All that is queued when the key-up ends goes back to back, and later frames need another.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use super::channel::Channel;
use super::transceiver::Frame;
use super::tuning::Terrain;
use super::{Access, Modem, NetConditions, RadioId, Transceiver, Tuning, Use};
use crate::noise::cross;
use crate::{Arrival, Loss, Micros};

/// A frame that a radio hands to its node at `at`. A node is told only the bytes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reception {
    pub at: Micros,
    pub from: RadioId,
    pub to: RadioId,
    /// As it was given to [`Medium::send`].
    pub label: u32,
    pub bytes: Vec<u8>,
}

/// Those at one instant come in this order. So frames that only touch don't collide, and with no key-up none do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    FrameEnds,
    KeyUpEnds,
    Look,
}

#[derive(Debug)]
enum State {
    Idle,
    /// For a carrier or a voice to end.
    Waiting,
    InSlot,
    KeyingUp,
    Sending {
        frame: Frame,
        on_air: Range<Micros>,
        /// How many more go behind the same key-up.
        more: usize,
    },
}

#[derive(Debug)]
struct Seat {
    radio: Transceiver,
    tuning: Tuning,
    /// When it came to this channel, and how much that had been used by then.
    since: (Micros, Use),
    state: State,
    /// Its one entry on the agenda.
    due: Option<(Micros, Due)>,
}

/// Any number of channels. They don't bear on each other, so several media with one seed may share them out.
///
/// No call's `now` may be before an earlier one's. A call comes before all that is due at that same instant.
#[derive(Debug)]
pub struct Medium {
    terrain: Terrain,
    seats: HashMap<RadioId, Seat>,
    channels: HashMap<u32, Channel>,
    agenda: BTreeSet<(Micros, Due, RadioId)>,
    receptions: Vec<Reception>,
    /// The modems that hold one frame, and are rid of it.
    emptied: Vec<RadioId>,
}

impl Medium {
    pub fn new(seed: u64, conditions: NetConditions) -> Self {
        let (seats, channels, agenda, receptions, emptied) = Default::default();
        Self { terrain: Terrain { seed, conditions }, seats, channels, agenda, receptions, emptied }
    }

    pub fn conditions(&self) -> &NetConditions {
        &self.terrain.conditions
    }

    /// Adds a radio, or changes its tuning. A frame that it is sending is lost if its channel changes.
    pub fn tune(&mut self, now: Micros, id: RadioId, tuning: Tuning) {
        self.run_until(now);
        match self.seats.get_mut(&id) {
            Some(seat) if seat.tuning.channel == tuning.channel => {
                seat.tuning = tuning;
                self.channel(tuning.channel).retune(now, (id, tuning));
                self.rouse(now, tuning.channel);
            }
            _ => {
                let radio = self.take(now, id).unwrap_or_else(|| Transceiver::new(self.terrain.seed, id));
                self.put(now, radio, tuning);
            }
        }
    }

    /// Takes a radio off its channel with all that it has queued, so that it can be [`put`](Self::put) in another medium.
    pub fn take(&mut self, now: Micros, id: RadioId) -> Option<Transceiver> {
        self.run_until(now);
        let used = self.used(now, id)?;
        self.plan(id, None);
        let Seat { mut radio, tuning, state, .. } = self.seats.remove(&id)?;
        radio.used = used;
        let channel = self.channel(tuning.channel);
        channel.radios.remove(&id);
        channel.key_down(now, id);
        if matches!(state, State::Sending { .. }) {
            self.note_emptied(id);
        }
        self.rouse(now, tuning.channel);
        Some(radio)
    }

    pub fn put(&mut self, now: Micros, radio: Transceiver, tuning: Tuning) {
        self.run_until(now);
        let (id, channel) = (radio.id, self.channel(tuning.channel));
        channel.radios.insert(id);
        let since = (now, channel.used(now));
        self.seats.insert(id, Seat { radio, tuning, since, state: State::Idle, due: None });
        self.rest(now, id);
    }

    /// The radio must have been tuned.
    pub fn set_access(&mut self, now: Micros, id: RadioId, access: Access) {
        self.run_until(now);
        self.seat(id).radio.access = access;
    }

    /// Queues a frame on a radio that has been tuned. It can't be taken back. `label` is the caller's own, and takes no air.
    pub fn send(&mut self, now: Micros, id: RadioId, bytes: Vec<u8>, label: u32) -> Result<(), Loss> {
        self.run_until(now);
        let NetConditions { pair: conditions, modem, .. } = self.terrain.conditions;
        let seat = self.seat(id);
        if modem == Modem::MeshCore && !matches!(seat.state, State::Idle) {
            return Err(Loss::QueueFull);
        }
        seat.radio.push(&conditions, bytes, label)?;
        if matches!(seat.state, State::Idle) {
            self.rest(now, id);
        }
        Ok(())
    }

    /// When something next happens, if no one calls first.
    pub fn next_event(&self) -> Option<Micros> {
        self.agenda.first().map(|&(at, ..)| at)
    }

    /// The receptions of the frames that have ended before `now`. Each is due a delay after its frame's end.
    pub fn receptions(&mut self, now: Micros) -> impl Iterator<Item = Reception> {
        self.run_until(now);
        self.receptions.drain(..)
    }

    /// The modems that hold one frame, and have got rid of one before `now`. Each tells its node so.
    pub fn emptied(&mut self, now: Micros) -> Vec<RadioId> {
        self.run_until(now);
        std::mem::take(&mut self.emptied)
    }

    fn note_emptied(&mut self, id: RadioId) {
        self.emptied.extend((self.terrain.conditions.modem == Modem::MeshCore).then_some(id));
    }

    pub fn used(&mut self, now: Micros, id: RadioId) -> Option<Use> {
        self.run_until(now);
        let Seat { radio, tuning, since, .. } = self.seats.get(&id)?;
        let channel = &self.channels[&tuning.channel];
        let under_way = Use { sending: channel.sending_for(now, id), ..Use::default() };
        Some(radio.used + under_way + (channel.used(now) - since.1))
    }

    fn run_until(&mut self, until: Micros) {
        while let Some(&(now, due, id)) = self.agenda.first().filter(|&&(at, ..)| at < until) {
            self.plan(id, None);
            match due {
                Due::Look => self.look(now, id),
                Due::KeyUpEnds => {
                    let Seat { radio, tuning, .. } = &self.seats[&id];
                    let frames = radio.queued();
                    self.channel(tuning.channel).raise_carrier(id);
                    self.send_next(now, id, frames);
                }
                Due::FrameEnds => self.end_frame(now, id),
            }
        }
    }

    fn look(&mut self, now: Micros, id: RadioId) {
        let (terrain, tuning) = (self.terrain, self.seat(id).tuning);
        let voice_ends = terrain.voice(&tuning).and_then(|voice| voice.first(false, now, Micros::MAX));
        let (state, due) = if let Some(ends) = voice_ends.filter(|&ends| ends > now) {
            (State::Waiting, Some((ends, Due::Look)))
        } else if self.channel(tuning.channel).has_carrier_at(&terrain, &(id, tuning)) {
            (State::Waiting, None)
        } else if self.seat(id).radio.takes_its_chance() {
            self.channel(tuning.channel).key_up(now, (id, tuning));
            (State::KeyingUp, Some((now + terrain.conditions.key_up(), Due::KeyUpEnds)))
        } else {
            (State::InSlot, Some((now + self.seat(id).radio.access.slot, Due::Look)))
        };
        self.seat(id).state = state;
        self.plan(id, due);
    }

    /// Sends the next of so many frames, or ends the transmission if there are none.
    fn send_next(&mut self, now: Micros, id: RadioId, frames: usize) {
        let Some(more) = frames.checked_sub(1) else {
            let channel = self.seat(id).tuning.channel;
            let took = self.channel(channel).key_down(now, id);
            self.seat(id).radio.used.sending += took;
            self.note_emptied(id);
            self.rest(now, id);
            return self.rouse(now, channel);
        };
        let frame = self.seat(id).radio.pop().expect("no frame is taken back");
        let ends = now + self.terrain.conditions.air_time(frame.bytes.len());
        self.seat(id).state = State::Sending { frame, on_air: now..ends, more };
        self.plan(id, Some((ends, Due::FrameEnds)));
    }

    fn end_frame(&mut self, now: Micros, id: RadioId) {
        let State::Sending { frame, on_air, more } = std::mem::replace(&mut self.seat(id).state, State::Idle) else {
            unreachable!("only a radio that is sending has a frame's end due");
        };
        let (terrain, sender) = (&self.terrain, (id, self.seats[&id].tuning));
        let is_talked_over =
            terrain.voice(&sender.1).is_some_and(|voice| voice.first(true, on_air.start, now).is_some());
        let (channel, mut noise) = (&self.channels[&sender.1.channel], self.seats[&id].radio.noise.clone());
        for &to in channel.radios.iter().filter(|&&to| to != id && !is_talked_over) {
            let seat = &self.seats[&to];
            let listener = (to, seat.tuning);
            let has_heard_it_all = seat.since.0 <= on_air.start && terrain.carries(&sender, &listener);
            if has_heard_it_all && !channel.garbles(terrain, id, &on_air, &listener) {
                let (conditions, fade_seed) = terrain.between(&sender, &listener);
                let arrivals = cross(&conditions, &mut noise, fade_seed, on_air.clone(), frame.bytes.clone());
                let reception = |Arrival { at, bytes }| Reception { at, from: id, to, label: frame.label, bytes };
                self.receptions.extend(arrivals.into_iter().flatten().map(reception));
            }
        }
        self.seat(id).radio.noise = noise;
        self.send_next(now, id, more);
    }

    /// For a radio that is not sending: it looks at the channel if it has a frame.
    fn rest(&mut self, now: Micros, id: RadioId) {
        let seat = self.seat(id);
        let has_frame = seat.radio.queued() > 0;
        seat.state = if has_frame { State::Waiting } else { State::Idle };
        self.plan(id, has_frame.then_some((now, Due::Look)));
    }

    /// Something has changed on a channel, so those who wait for it look again.
    fn rouse(&mut self, now: Micros, channel: u32) {
        let radios = self.channels[&channel].radios.iter().copied();
        for id in Vec::from_iter(radios.filter(|id| matches!(self.seats[id].state, State::Waiting))) {
            self.plan(id, Some((now, Due::Look)));
        }
    }

    fn plan(&mut self, id: RadioId, next: Option<(Micros, Due)>) {
        if let Some((at, due)) = std::mem::replace(&mut self.seat(id).due, next) {
            self.agenda.remove(&(at, due, id));
        }
        self.agenda.extend(next.map(|(at, due)| (at, due, id)));
    }

    fn seat(&mut self, id: RadioId) -> &mut Seat {
        self.seats.get_mut(&id).expect("the radio has been tuned")
    }

    fn channel(&mut self, channel: u32) -> &mut Channel {
        self.channels.entry(channel).or_default()
    }
}
