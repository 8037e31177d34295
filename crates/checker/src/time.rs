//! Spans of time that the promises name, and how times are shown.

use std::fmt;

use crate::history::{Clocks, Micros};

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
/// How long a path must stay up, and how long the incident must be quiet, before a promise falls due.
pub const GRACE: Micros = 60 * SECOND;
/// How long a node may take to notice that it has lost a path, or that what comes by one is held up.
pub const NOTICED_WITHIN: Micros = 75 * SECOND;
/// How long before an issue a device must have been in touch, to be held to the usual standard.
pub const SETTLING: Micros = 10 * SECOND;
/// How far out a node's idea of a command's age may be.
pub const AGE_ERROR_MAX: Micros = 20 * SECOND;

/// A fault is recorded before it takes effect, by up to this much.
pub const FAULT_LAG_MAX: Micros = SECOND;

/// Shows a time of the history, or a span, in seconds.
pub struct Secs(pub Micros);

impl fmt::Display for Secs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:03} s", self.0 / SECOND, self.0 % SECOND / MILLISECOND)
    }
}

impl Clocks {
    /// The earliest moment that data shown with this age, by a read sent at `sent`, may date from. Ages are whole
    /// milliseconds, so one more is allowed.
    pub(crate) fn dated(self, sent: Micros, age_ms: u64) -> Micros {
        sent.saturating_sub(age_ms.saturating_add(1).saturating_mul(MILLISECOND)).saturating_sub(self.doubt(age_ms))
    }

    /// How far a node may be from the history in timing so long a span.
    pub(crate) fn doubt(self, span_ms: u64) -> Micros {
        self.error_us.saturating_add(span_ms.saturating_mul(self.drift_ppm) / MILLISECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_may_be_short_by_its_rounding_and_the_clocks_doubt_alone() {
        assert_eq!(Clocks::default().dated(500 * SECOND, 400_000), 100 * SECOND - MILLISECOND);
        let clocks = Clocks { error_us: 3 * MILLISECOND, drift_ppm: 100 };
        assert_eq!(clocks.dated(500 * SECOND, 400_000), 100 * SECOND - (1 + 3 + 40) * MILLISECOND);
    }
}
