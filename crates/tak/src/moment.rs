//! The gateway's clock, for every age. It is the machine's uptime, as a radio's wall clock may jump, and it counts time asleep.
//!
//! Tokio's clock stands still while the machine sleeps. It is only for waiting: for pauses, and for how long a running node is given.

use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The first moment that this process asked for.
static FIRST: LazyLock<Moment> = LazyLock::new(|| {
    let boot = echelon_daemon::boot_id().map_or_else(rand::random, |id| id as u64);
    Moment { boot, uptime: uptime() }
});

/// A time that outlasts a restart of the gateway. The default is one of an unknown boot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    boot: u64,
    uptime: Duration,
}

#[cfg(not(test))]
fn uptime() -> Duration {
    Duration::from_micros(echelon_daemon::uptime_micros())
}

/// Tests move tokio's clock by hand.
#[cfg(test)]
fn uptime() -> Duration {
    static BOOT: LazyLock<std::time::Instant> = LazyLock::new(|| std::time::Instant::now() - Duration::from_secs(1000));
    tokio::time::Instant::from_std(*BOOT).elapsed()
}

impl Moment {
    pub fn now() -> Self {
        Self { boot: FIRST.boot, uptime: uptime() }
    }

    /// It is exact unless the machine has booted since.
    pub fn least_age(self) -> Duration {
        let since = if self.boot == FIRST.boot { self } else { *FIRST };
        uptime().saturating_sub(since.uptime)
    }

    /// Whether it is in the `span` up to `end`, as far as one boot's clock shows.
    pub fn is_shortly_before(self, end: Self, span: Duration) -> bool {
        self.boot == end.boot && end.uptime.checked_sub(self.uptime).is_some_and(|gap| gap < span)
    }

    /// How long after `earlier` it is, as far as one boot's clock shows.
    pub fn since(self, earlier: Self) -> Duration {
        if self.boot == earlier.boot { self.uptime.saturating_sub(earlier.uptime) } else { Duration::ZERO }
    }

    pub fn is_surely_within(self, span: Duration) -> bool {
        self.boot == FIRST.boot && self.least_age() <= span
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_of_another_boot_is_neither_recent_nor_known_to_be_old() {
        let (now, day) = (Moment::now(), Duration::from_secs(86_400));
        let [of_this, of_another] = [now.boot, !now.boot].map(|boot| Moment { boot, uptime: Duration::ZERO });
        assert!(now.is_surely_within(day) && !of_another.is_surely_within(Duration::MAX));
        assert!(of_this.least_age() >= now.uptime && of_another.least_age() < now.uptime);
    }
}
