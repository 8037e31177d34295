//! One thread of the emulator: it reads some of the proxies, and hands over what they got when it is due.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use echelon_incident::NodeId;
use echelon_radio::{Arrival, Micros};
use echelon_scenario::SECOND;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollEvent, EpollTimeout};

use super::port::Buffers;
use super::{Air, EmulatorStats};
use crate::hosts::Radio;

/// How soon an idle shard sees that it must stop.
pub(super) const SLEEP_MAX: Duration = Duration::from_millis(50);
/// The longest that a busy shard leaves its proxies unread.
const NAP_MAX: Duration = Duration::from_millis(4);
/// The shortest nap, so that in a burst one waking serves several packets.
const NAP_MIN: Duration = Duration::from_micros(250);
/// How many packets one proxy gives before the next has its turn. A unit's gets many times a device's, so at one for
/// each turn a shard that is short of time would make the units' links one-way.
const TURN_PACKETS_MAX: usize = 64;
/// A packet from another host that is later than this is dropped. The link would by then be recorded as cut.
const CROSSING_MAX: Micros = SECOND;

#[derive(Default)]
struct Flights {
    /// By time of arrival, then by order of sending. The links' queues and delays bound it.
    due: BTreeMap<(Micros, u64), Radio>,
    sequence: u64,
}

pub(super) struct Shard {
    air: Arc<Air>,
    index: usize,
    buffers: Buffers,
    flights: Flights,
}

impl Shard {
    pub fn new(air: Arc<Air>, index: usize) -> Self {
        Self { air, index, buffers: Buffers::default(), flights: Flights::default() }
    }

    fn epoll(&self) -> &Epoll {
        &self.air.epolls[self.index]
    }

    pub fn run(mut self) -> io::Result<()> {
        let (mut events, mut ready) = ([EpollEvent::empty(); 256], 0);
        while !self.air.stopping.load(Ordering::Relaxed) {
            self.hand_over_due()?;
            let rested = if ready == events.len() { Ok(()) } else { self.sleep(ready > 0) };
            ready = match rested.and_then(|()| self.epoll().wait(&mut events, EpollTimeout::ZERO)) {
                Err(Errno::EINTR) => 0,
                ready => ready?,
            };
            for event in &events[..ready] {
                for _ in 0..TURN_PACKETS_MAX {
                    // A packet that waits to be read loses no time, and one that is due does.
                    self.hand_over_due()?;
                    if !self.take_in(event.data())? {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// Until a packet is due, or comes in. `epoll`'s own timeout counts whole milliseconds.
    ///
    /// Waking a thread costs the sender more than its packet does. So a shard with traffic naps instead, for a fraction
    /// of the shortest link's delay, and reads what has come meanwhile. Hosts set their clocks over the mesh, which
    /// therefore always wakes it.
    fn sleep(&self, has_just_read: bool) -> nix::Result<()> {
        let next_due = self.flights.due.keys().next().map(|&(at, _)| self.air.clock.until(at));
        let nap = (self.air.links.least_delay() / 4).min(NAP_MAX);
        let (watched, timeout) = if nap >= NAP_MIN && (has_just_read || next_due.is_some()) {
            let mesh = self.air.mesh.as_ref().filter(|_| self.index == 0);
            (mesh.map(|mesh| mesh.port.socket.as_fd()), next_due.unwrap_or(nap).clamp(NAP_MIN, nap))
        } else {
            (Some(self.epoll().0.as_fd()), next_due.unwrap_or(SLEEP_MAX).min(SLEEP_MAX))
        };
        ppoll(watched.map(|fd| PollFd::new(fd, PollFlags::POLLIN)).as_mut_slice(), Some(timeout.into()), None).map(drop)
    }

    /// Reads one packet from a proxy or the mesh, and says whether there was one.
    fn take_in(&mut self, source: u64) -> io::Result<bool> {
        let air = &*self.air;
        let mesh = air.mesh.as_ref().filter(|_| source == Air::MESH);
        let to = NodeId(source as u32);
        let port = mesh.map_or_else(|| air.port(to), |mesh| Ok(&mesh.port))?;
        let Some(packet) = port.receive(&air.clock, &mut self.buffers)? else { return Ok(false) };
        let stats = &mut *air.stats[self.index].lock();
        stats.mislaid += u64::from(packet.overflowed);
        if let Some(mesh) = mesh {
            match mesh.open(packet.bytes, packet.at) {
                Some(radio) if radio.at + CROSSING_MAX < air.clock.now() => stats.mislaid += 1,
                Some(radio) => {
                    stats.came_from_hosts += 1;
                    self.flights.route(air, radio, stats);
                }
                None => {}
            }
        } else if let Some(from) = air.addresses.owner(packet.source) {
            let from = air.sharers.read().iter().find(|sharer| sharer.0 == from).map_or(from, |sharer| sharer.1);
            let radio = Radio { from, to, carried: false, at: packet.at, bytes: packet.bytes.to_vec() };
            self.flights.route(air, radio, stats);
        } else {
            stats.lost += 1;
        }
        Ok(true)
    }

    fn hand_over_due(&mut self) -> io::Result<()> {
        let air = &*self.air;
        while let Some(due) = self.flights.due.first_entry().filter(|first| first.key().0 <= air.clock.now()) {
            let Radio { from, to, at, bytes, .. } = due.remove();
            let sent = air.port(from)?.socket.send_to(&bytes, air.addresses.own(to));
            let sharers = air.sharers.read();
            let mut copies = sharers.iter().filter(|sharer| sharer.1 == to).map(|sharer| air.addresses.own(sharer.0));
            let sent =
                sent.and_then(|_| copies.try_for_each(|to| air.port(from)?.socket.send_to(&bytes, to).map(drop)));
            let mut stats = air.stats[self.index].lock();
            match sent {
                Ok(_) => stats.lateness_us.saturating_record(air.clock.now().saturating_sub(at)),
                Err(_) => stats.mislaid += 1,
            }
        }
        Ok(())
    }
}

impl Flights {
    /// Takes a packet one step on: through its link, to another host, or into the air towards a node of this one.
    fn route(&mut self, air: &Air, radio: Radio, stats: &mut EmulatorStats) {
        let Radio { from, to, carried, at, .. } = radio;
        match air.mesh_to(to) {
            Some(mesh) if carried || !air.links.knows(from, to) => match mesh.send_radio(radio) {
                true => stats.sent_to_hosts += 1,
                false => stats.mislaid += 1,
            },
            None if carried => {
                self.sequence += 1;
                self.due.insert((at, self.sequence), radio);
            }
            _ => match air.links.carry(from, to, at, &radio.bytes) {
                Some(arrivals) => arrivals.for_each(|Arrival { at, bytes }| {
                    self.route(air, Radio { from, to, carried: true, at, bytes }, stats);
                }),
                None => stats.lost += 1,
            },
        }
    }
}
