//! The radios on nets: a KISS modem for each, on a TCP port of its node's loopback address, and one [`Medium`] behind them all.
//!
//! A frame enters the medium at the kernel's stamp, and the medium moves on only once the sockets have been read. So a
//! thread that is held up hands frames over late, but makes no collision of its own. The exception is two writes by one
//! client between reads, which both get the later stamp.
//!
//! [`Medium`]: echelon_radio::Medium

mod bank;
mod client;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bank::Bank;
use echelon_radio::NetConditions;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

use super::EmulatorStats;
use super::shard::SLEEP_MAX;
use crate::{Addresses, Stopwatch};

pub(super) struct Modems {
    bank: Mutex<Bank>,
    clock: Stopwatch,
    /// All of the bank's sockets.
    epoll: Arc<Epoll>,
    /// Wakes the thread when another has changed what is due.
    bell: EventFd,
}

impl Modems {
    pub fn new(addresses: Addresses, clock: Stopwatch, seed: u64, conditions: NetConditions) -> io::Result<Self> {
        let epoll = Arc::new(Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?);
        let bank = Mutex::new(Bank::new(addresses, clock.clone(), epoll.clone(), seed, conditions));
        Ok(Self { bank, clock, epoll, bell: EventFd::from_flags(EfdFlags::EFD_CLOEXEC)? })
    }

    pub fn run(&self, stopping: &AtomicBool) -> io::Result<()> {
        while !stopping.load(Ordering::Relaxed) {
            let mut bank = self.bank.lock();
            bank.serve()?;
            let next = bank.next_due();
            drop(bank);
            let timeout = next.map_or(SLEEP_MAX, |at| self.clock.until(at).min(SLEEP_MAX));
            let mut watched = [self.bell.as_fd(), self.epoll.0.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
            match ppoll(&mut watched, Some(timeout.into()), None) {
                Ok(_) if watched[0].any() == Some(true) => _ = self.bell.read()?,
                Ok(_) | Err(Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Acts on the bank at the present time, after what its clients have already written.
    pub fn with_bank<T>(&self, act: impl FnOnce(&mut Bank) -> io::Result<T>) -> io::Result<T> {
        let mut bank = self.bank.lock();
        bank.serve()?;
        self.bell.write(1)?;
        act(&mut bank)
    }

    pub fn take_stats(&self) -> EmulatorStats {
        std::mem::take(&mut self.bank.lock().stats)
    }
}

#[cfg(test)]
mod tests;
