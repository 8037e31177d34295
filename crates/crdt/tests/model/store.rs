//! What every node holds, and the deltas that it is sent in. The relay is no more than this.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{CommandId, CommandLog, Entry, Gap, IdSet, IssuedAt, Join, Receipts, StreamId, Sweep, Sweeps, Time};
use serde::Serialize;

use crate::places::{DEVICE, Place};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Header,
    Body,
    Cancel,
}

impl Part {
    const ALL: [Self; 3] = [Self::Header, Self::Body, Self::Cancel];

    /// The entry that carries this part, if it is to be sent.
    fn of(self, entry: &Entry) -> Option<Entry> {
        let bare = || Entry { expired: entry.expired, ..Entry::new(entry.header.clone(), entry.issued) };
        match self {
            Self::Header => Some(bare()),
            Self::Body => entry.standing().map(|_| Entry { body: entry.body.clone(), ..bare() }),
            Self::Cancel => entry.cancel.as_ref().map(|_| Entry { cancel: entry.cancel.clone(), ..bare() }),
        }
    }
}

#[derive(Clone)]
pub enum Delta {
    Command { id: CommandId, part: Part, entry: Entry, issued_by: Option<Time> },
    Gap(StreamId, Gap),
    Sweep(StreamId, Arc<Sweep>),
    Receipts(CommandId, Receipts),
    Place(Place),
}

#[derive(Clone, Default, PartialEq, Serialize)]
pub struct Store {
    pub log: CommandLog,
    pub sweeps: Sweeps,
    pub receipts: BTreeMap<CommandId, Receipts>,
    pub place: Place,
    /// For each command, a time by which it had been issued. No disk keeps these.
    issued_by: BTreeMap<CommandId, Time>,
}

impl Store {
    pub fn is_swept(&self, id: CommandId) -> bool {
        self.sweeps.get(&id.stream).is_some_and(|sweep| sweep.numbers.contains(id.number))
    }

    pub fn is_cancelled(&self, id: CommandId) -> bool {
        self.log.get(&id).is_some_and(|entry| entry.cancel.is_some())
    }

    /// Whether it can answer a device that waits for this command.
    pub fn can_bring(&self, id: CommandId) -> bool {
        self.is_swept(id) || self.log.get(&id).is_some_and(|entry| entry.body.is_some() || entry.is_dead())
    }

    pub fn issued_by(&self, id: CommandId, now: Time) -> Time {
        self.issued_by.get(&id).copied().unwrap_or(now)
    }

    pub fn has_receipt(&self, id: CommandId, rung: u8) -> bool {
        self.receipts.get(&id).is_some_and(|receipts| receipts.has(rung, DEVICE))
    }

    pub fn rung(&self, id: CommandId) -> Option<u8> {
        self.receipts.get(&id)?.highest(DEVICE)
    }

    /// `Some(true)` for "accepted".
    pub fn answer(&self, id: CommandId) -> Option<bool> {
        self.receipts.get(&id)?.answer(DEVICE).map(|is_unable| !is_unable)
    }

    pub fn confirm(&mut self, id: CommandId, rung: u8) {
        self.receipts.entry(id).or_default().add(rung, &IdSet::of(DEVICE.0));
    }

    /// All that it holds. The place comes first, as it decides what else a device needs.
    pub fn deltas(&self) -> impl Iterator<Item = Delta> {
        let receipts = self.receipts.iter().map(|(&id, receipts)| Delta::Receipts(id, receipts.clone()));
        let sweeps = self.sweeps.iter().map(|(&stream, sweep)| Delta::Sweep(stream, sweep.clone()));
        let commands = self.log.iter().flat_map(|(&id, entry)| {
            let issued_by = self.issued_by.get(&id).copied();
            let delta = move |part: Part| Some(Delta::Command { id, part, entry: part.of(entry)?, issued_by });
            Part::ALL.into_iter().filter_map(delta)
        });
        [Delta::Place(self.place.clone())].into_iter().chain(receipts).chain(sweeps).chain(commands)
    }

    pub fn is_news(&self, delta: &Delta) -> bool {
        match delta {
            Delta::Command { id, entry, .. } => {
                !self.is_swept(*id) && self.log.get(id).is_none_or(|known| known.clone().absorb(entry))
            }
            Delta::Gap(..) => false,
            Delta::Sweep(stream, sweep) => self.sweeps.get(stream).is_none_or(|known| known.clone().join(sweep)),
            Delta::Receipts(id, receipts) => {
                !self.is_swept(*id) && self.receipts.get(id).is_none_or(|known| known.clone().join(receipts))
            }
            Delta::Place(place) => place.card.crew_rank() > self.place.card.crew_rank(),
        }
    }

    pub fn merge(&mut self, delta: &Delta, now: Time) {
        match delta {
            Delta::Command { id, .. } | Delta::Receipts(id, _) if self.is_swept(*id) => {}
            Delta::Command { id, entry, issued_by, .. } => {
                self.log.entry(*id).or_insert_with(|| entry.clone()).absorb(entry);
                self.issued_by.insert(*id, self.issued_by(*id, now).min(issued_by.unwrap_or(now)));
                self.expire(now);
            }
            Delta::Gap(..) => {}
            Delta::Sweep(stream, sweep) => {
                self.sweeps.entry(*stream).or_insert_with(|| sweep.clone()).join(sweep);
                for id in self.sweeps[stream].numbers.iter().map(|number| stream.command(number)) {
                    _ = (self.log.remove(&id), self.receipts.remove(&id), self.issued_by.remove(&id));
                }
            }
            Delta::Receipts(id, receipts) => _ = self.receipts.entry(*id).or_default().join(receipts),
            Delta::Place(place) => {
                if self.place.card.join(&place.card) {
                    self.place.cause = place.cause;
                }
            }
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.log.values_mut().for_each(|entry| entry.expired |= entry.expires_at().is_some_and(|at| at <= now));
    }

    /// A clock stands still while its disk is not running, so at worst every command looks new at a start.
    pub fn start(&mut self, now: Time, dating: fn(Time) -> IssuedAt) {
        self.issued_by.clear();
        self.log.values_mut().for_each(|entry| entry.issued = dating(now));
    }
}
