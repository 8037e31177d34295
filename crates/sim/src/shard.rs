//! A share of the world's stations, which one thread takes through a window of time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::panic::{AssertUnwindSafe, catch_unwind};

use echelon_scenario::Micros;

use crate::Error;
use crate::air::Air;
use crate::station::{Effects, Event, Provision, Station};

struct Due {
    at: Micros,
    /// Events at the same time keep the order in which they were scheduled.
    order: u64,
    station: usize,
    event: Event,
}

/// The earliest is the greatest, for the heap.
impl Ord for Due {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.order).cmp(&(self.at, self.order))
    }
}

impl PartialOrd for Due {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Due {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Due {}

#[derive(Default)]
struct Agenda {
    heap: BinaryHeap<Due>,
    scheduled: u64,
}

impl Agenda {
    fn push(&mut self, at: Micros, station: usize, event: Event) {
        self.scheduled += 1;
        self.heap.push(Due { at, order: self.scheduled, station, event });
    }

    fn pop_before(&mut self, end: Micros) -> Option<Due> {
        self.heap.peek_mut().filter(|due| due.at < end).map(PeekMut::pop)
    }
}

pub(crate) struct Shard {
    pub(crate) stations: Vec<Station>,
    pub(crate) air: Air,
    pub(crate) effects: Effects,
    /// The first. It ends the run.
    pub(crate) failure: Option<Error>,
    agenda: Agenda,
    /// Events from outside, which the shard's own thread puts on the agenda.
    inbound: Vec<(Micros, usize, Event)>,
    next_event: Micros,
}

impl Shard {
    pub(crate) fn new(stations: Vec<Station>, seed: u64) -> Self {
        Self {
            stations,
            air: Air::new(seed),
            effects: Effects::default(),
            failure: None,
            agenda: Agenda::default(),
            inbound: Vec::new(),
            next_event: Micros::MAX,
        }
    }

    pub(crate) fn schedule(&mut self, at: Micros, station: usize, event: Event) {
        self.inbound.push((at, station, event));
        self.next_event = self.next_event.min(at);
    }

    /// Packets that wait to be carried are due at once.
    pub(crate) fn next_event(&self) -> Micros {
        if self.air.sent.is_empty() { self.next_event } else { 0 }
    }

    /// Carries the packets of the window that ended at `now`, and runs the events of the one that ends at `end`.
    pub(crate) fn run(&mut self, now: Micros, end: Micros, provision: &Provision) {
        self.air.carry(now);
        self.inbound.drain(..).for_each(|(at, station, event)| self.agenda.push(at, station, event));
        while let Some(Due { at, station: index, event, .. }) = self.agenda.pop_before(end) {
            let station = &mut self.stations[index];
            // Nothing looks at a station again once it has panicked.
            let handle = AssertUnwindSafe(|| station.handle(at, event, provision, &mut self.effects));
            if let Err(panic) = catch_unwind(handle) {
                let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                let (node, message) = (provision.incident.tree.name(station.id), text.unwrap_or("a panic").to_owned());
                self.failure = Some(Error::Node { node, at, message });
                return;
            }
            self.effects.later.drain(..).for_each(|(at, event)| self.agenda.push(at, index, event));
        }
        self.next_event = self.agenda.heap.peek().map_or(Micros::MAX, |due| due.at);
    }
}
