//! One thread of the emulator: it reads some of the proxies, and hands over what they got when it is due.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use echelon_incident::NodeId;
use echelon_radio::{Arrival, Micros};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};

use super::Air;
use super::port::Buffers;

/// How soon an idle shard sees that it must stop.
const SLEEP_MAX: Duration = Duration::from_millis(50);
/// How many packets one proxy gives before the next has its turn. A unit's gets many times a device's, so at one for
/// each turn a shard that is short of time would make the units' links one-way.
const TURN_PACKETS_MAX: usize = 64;

struct InFlight {
    from: NodeId,
    to: NodeId,
    bytes: Vec<u8>,
}

pub(super) struct Shard {
    air: Arc<Air>,
    index: usize,
    epoll: Epoll,
    buffers: Buffers,
    /// By time of arrival, then by order of sending. The links' queues and delays bound it.
    in_flight: BTreeMap<(Micros, u64), InFlight>,
    sequence: u64,
}

impl Shard {
    /// Neighbouring nodes go to different shards, which spreads a unit's burst to its children.
    pub fn new(air: Arc<Air>, index: usize) -> io::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        for (port, node) in air.ports.iter().zip(0..).skip(index).step_by(air.stats.len()) {
            epoll.add(&port.socket, EpollEvent::new(EpollFlags::EPOLLIN, node))?;
        }
        Ok(Self { air, index, epoll, buffers: Buffers::default(), in_flight: BTreeMap::new(), sequence: 0 })
    }

    pub fn run(mut self) -> io::Result<()> {
        let mut events = [EpollEvent::empty(); 256];
        while !self.air.stopping.load(Ordering::Relaxed) {
            self.hand_over_due();
            let ready = match self.sleep().and_then(|()| self.epoll.wait(&mut events, EpollTimeout::ZERO)) {
                Err(Errno::EINTR) => 0,
                ready => ready?,
            };
            for event in &events[..ready] {
                for _ in 0..TURN_PACKETS_MAX {
                    // A packet that waits to be read loses no time, and one that is due does.
                    self.hand_over_due();
                    if !self.take_in(NodeId(event.data() as u32))? {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// Until a packet comes in or is due. `epoll`'s own timeout counts whole milliseconds.
    fn sleep(&self) -> nix::Result<()> {
        let next_due = self.in_flight.keys().next().map(|&(at, _)| self.air.clock.until(at));
        let timeout = next_due.unwrap_or(SLEEP_MAX).min(SLEEP_MAX);
        ppoll(&mut [PollFd::new(self.epoll.0.as_fd(), PollFlags::POLLIN)], Some(timeout.into()), None).map(drop)
    }

    /// Says whether there was a packet.
    fn take_in(&mut self, to: NodeId) -> io::Result<bool> {
        let air = &*self.air;
        let Some(packet) = air.ports[to.0 as usize].receive(air.clock, &mut self.buffers)? else { return Ok(false) };
        let sender = air.addresses.owner(packet.source);
        let carried = sender.and_then(|from| Some((from, air.links.carry(from, to, packet.at, packet.bytes)?)));
        let mut stats = air.stats[self.index].lock();
        stats.mislaid += u64::from(packet.overflowed);
        let Some((from, arrivals)) = carried else {
            stats.lost += 1;
            return Ok(true);
        };
        for Arrival { at, bytes } in arrivals {
            self.sequence += 1;
            self.in_flight.insert((at, self.sequence), InFlight { from, to, bytes });
        }
        Ok(true)
    }

    fn hand_over_due(&mut self) {
        let air = &*self.air;
        while let Some(due) = self.in_flight.first_entry().filter(|first| first.key().0 <= air.clock.now()) {
            let ((at, _), InFlight { from, to, bytes }) = due.remove_entry();
            let sent = air.ports[from.0 as usize].socket.send_to(&bytes, air.addresses.own(to));
            let mut stats = air.stats[self.index].lock();
            match sent {
                Ok(_) => stats.lateness_us.saturating_record(air.clock.now() - at),
                Err(_) => stats.mislaid += 1,
            }
        }
    }
}
