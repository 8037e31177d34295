//! A share of the world's stations, which one thread takes through a window of time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::panic::{AssertUnwindSafe, catch_unwind};

use echelon_scenario::Micros;

use crate::Error;
use crate::air::{Air, Packet};
use crate::seating::Seating;
use crate::station::{Effects, Event, Provision, Station};

struct Due {
    at: Micros,
    /// Events at the same time keep the order in which they were scheduled.
    order: u64,
    station: u32,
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
    fn push(&mut self, at: Micros, station: u32, event: Event) {
        self.scheduled += 1;
        self.heap.push(Due { at, order: self.scheduled, station, event });
    }

    fn pop_before(&mut self, end: Micros) -> Option<Due> {
        self.heap.peek_mut().filter(|due| due.at < end).map(PeekMut::pop)
    }
}

pub(crate) struct Shard {
    pub(crate) stations: Vec<Station>,
    /// The links with both ends here.
    pub(crate) air: Air,
    /// Between windows, its `sent` holds the packets for other shards.
    pub(crate) effects: Effects,
    /// The first. It ends the run.
    pub(crate) failure: Option<Error>,
    agenda: Agenda,
    /// Events from outside, which the shard's own thread puts on the agenda.
    inbound: Vec<(Micros, u32, Event)>,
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

    pub(crate) fn schedule(&mut self, at: Micros, station: u32, event: Event) {
        self.inbound.push((at, station, event));
        self.next_event = self.next_event.min(at);
    }

    pub(crate) fn next_event(&self) -> Micros {
        self.next_event
    }

    /// Runs the events of the window that ends at `end`.
    pub(crate) fn run(&mut self, end: Micros, provision: &Provision) {
        self.inbound.drain(..).for_each(|(at, station, event)| self.agenda.push(at, station, event));
        while let Some(Due { at, station: index, event, .. }) = self.agenda.pop_before(end) {
            let station = &mut self.stations[index as usize];
            // Nothing looks at a station again once it has panicked.
            let handle = AssertUnwindSafe(|| station.handle(at, event, provision, &mut self.effects));
            if let Err(panic) = catch_unwind(handle) {
                let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                let (node, message) = (provision.chart.name(station.slot), text.unwrap_or("a panic").to_owned());
                self.failure = Some(Error::Node { node, at, message });
                return;
            }
            self.effects.later.drain(..).for_each(|(at, event)| self.agenda.push(at, index, event));
        }
    }

    /// Takes the packets that stay within the shard over their links.
    pub(crate) fn carry(&mut self, end: Micros, seating: &Seating) {
        let stays = |packet: &mut Packet| seating.common_shard(packet.from, packet.to).is_some();
        self.air.sent.extend(self.effects.sent.extract_if(.., stays));
        self.air.carry(end);
        for Packet { at, from, to, bytes, .. } in self.air.arrivals.drain(..) {
            self.agenda.push(at.max(end), seating.seat(to).place, Event::Datagram { from, bytes });
        }
        self.next_event = self.agenda.heap.peek().map_or(Micros::MAX, |due| due.at);
    }
}
