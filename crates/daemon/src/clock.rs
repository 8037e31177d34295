//! The node's clock and timer. Both are `CLOCK_BOOTTIME`, which ignores the wall clock and counts time asleep.

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use echelon_node::Micros;
use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const READINGS_APART_MAX: Micros = 10_000;

pub fn now() -> Micros {
    let time = time::clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// Tells this boot of the machine from any other, in which [`now`] counts from another moment.
pub fn boot_id() -> Option<u128> {
    let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&text.trim().replace('-', ""), 16).ok()
}

/// [`now`], and the wall clock at that moment in microseconds since 1970.
pub fn with_wall_clock() -> (Micros, i64) {
    loop {
        let (before, wall) = (now(), UNIX_EPOCH.elapsed());
        // A pause between the two readings would look like a jump.
        if now() - before < READINGS_APART_MAX {
            let unix_us =
                wall.map_or_else(|early| -(early.duration().as_micros() as i64), |late| late.as_micros() as i64);
            return (before, unix_us);
        }
    }
}

/// Whether the kernel says that something, such as NTP, keeps the wall clock right.
pub fn is_synchronised() -> bool {
    fn ask() -> libc::c_int {
        // SAFETY: all zeros are a valid `timex`, with which the call only reads the clock's state.
        unsafe { libc::adjtimex(&mut std::mem::zeroed()) }
    }
    // Where a service may not ask, systemd kills it for asking. So a child asks first, and exits before it would run anything.
    static MAY_ASK: LazyLock<bool> = LazyLock::new(|| {
        let mut child = Command::new("/");
        // SAFETY: the child makes two system calls, and neither allocates nor takes a lock.
        unsafe { child.pre_exec(|| libc::_exit((ask() < 0).into())) };
        child.status().is_ok_and(|status| status.success())
    });
    *MAY_ASK && (libc::TIME_OK..libc::TIME_ERROR).contains(&ask())
}

/// A timerfd, because tokio's own timers round up to whole milliseconds and stand still while the machine sleeps.
pub struct Timer {
    fd: AsyncFd<OwnedFd>,
    set_for: Option<Micros>,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let fd = time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned, and never closed or replaced while it is registered.
        let fd = unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE) }?;
        Ok(Self { fd, set_for: None })
    }

    /// May return early, once, if an earlier deadline passed while no one was waiting.
    pub async fn sleep_until(&mut self, deadline: Micros) -> io::Result<()> {
        if self.set_for != Some(deadline) {
            // The extra nanosecond keeps the value from zero, which would switch the timer off.
            let at = Timespec { tv_sec: (deadline / 1_000_000) as _, tv_nsec: (deadline % 1_000_000 * 1000 + 1) as _ };
            let once = Itimerspec { it_interval: Timespec::default(), it_value: at };
            time::timerfd_settime(&self.fd, TimerfdTimerFlags::ABSTIME, &once)?;
            self.set_for = Some(deadline);
        }
        // Setting the timer again clears its count, so there is no need to read it.
        poll_fn(|context| self.fd.poll_read_ready(context)).await?.clear_ready();
        self.set_for = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn the_timer_fires_for_past_and_future_deadlines_and_not_before() {
        let mut timer = Timer::new().unwrap();
        for deadline in [0, 0, now() + 3000, now() + 6000] {
            timer.sleep_until(deadline).await.unwrap();
            assert!(now() >= deadline);
        }
        assert!(tokio::time::timeout(Duration::from_millis(5), timer.sleep_until(Micros::MAX)).await.is_err());
    }
}
