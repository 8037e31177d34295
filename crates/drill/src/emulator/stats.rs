//! How well the emulator kept up.

use std::fmt;
use std::iter::Sum;
use std::ops::Add;

use echelon_kiss::Dropped;
use hdrhistogram::Histogram;

const LATENESS_US_MAX: u64 = 3_600_000_000;

#[derive(Debug, Clone)]
pub struct EmulatorStats {
    /// For each packet handed over, the time from when its link said that it arrives until the node's socket had it.
    pub lateness_us: Histogram<u64>,
    /// Packets that their link lost, or that had no link.
    pub lost: u64,
    /// Packets lost by the emulator's own sockets, on top of what the scenario asks for.
    pub mislaid: u64,
    pub sent_to_hosts: u64,
    pub came_from_hosts: u64,
    pub modems: ModemStats,
}

/// What passed between the radios on nets and their clients.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ModemStats {
    pub dials: u64,
    /// Frames that a radio took to send.
    pub queued: u64,
    /// Frames that its queue had no room for.
    pub refused: u64,
    /// What clients wrote that was no frame for a radio.
    pub dropped: Dropped,
    /// Frames that a radio heard while it had no client, or one that had stopped reading.
    pub unread: u64,
}

impl Add for ModemStats {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            dials: self.dials + other.dials,
            queued: self.queued + other.queued,
            refused: self.refused + other.refused,
            dropped: self.dropped + other.dropped,
            unread: self.unread + other.unread,
        }
    }
}

impl EmulatorStats {
    /// The median, p99 and largest.
    pub fn lateness_ms(&self) -> [f64; 3] {
        [0.5, 0.99, 1.0].map(|quantile| self.lateness_us.value_at_quantile(quantile) as f64 / 1e3)
    }
}

impl Default for EmulatorStats {
    fn default() -> Self {
        let lateness_us = Histogram::new_with_max(LATENESS_US_MAX, 2).expect("the bounds are valid");
        Self { lateness_us, lost: 0, mislaid: 0, sent_to_hosts: 0, came_from_hosts: 0, modems: ModemStats::default() }
    }
}

impl Sum for EmulatorStats {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            lateness_us: sum.lateness_us + part.lateness_us,
            lost: sum.lost + part.lost,
            mislaid: sum.mislaid + part.mislaid,
            sent_to_hosts: sum.sent_to_hosts + part.sent_to_hosts,
            came_from_hosts: sum.came_from_hosts + part.came_from_hosts,
            modems: sum.modems + part.modems,
        })
    }
}

impl fmt::Display for EmulatorStats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lateness_us, lost, mislaid, modems, .. } = self;
        let [p50, p99, max] = self.lateness_ms();
        write!(f, "emulator: {} packets handed over, ", lateness_us.len())?;
        write!(f, "late by {p50:.2} ms (p50), {p99:.2} ms (p99), {max:.2} ms (max); ")?;
        write!(f, "{lost} lost on the air, {mislaid} lost by the emulator itself")?;
        if *modems != ModemStats::default() {
            let (ModemStats { dials, queued, refused, unread, .. }, dropped) = (modems, modems.dropped.total());
            write!(f, "; modems: {dials} dials, {queued} frames queued, {refused} refused, ")?;
            write!(f, "{dropped} unusable, {unread} heard and not read")?;
        }
        Ok(())
    }
}
