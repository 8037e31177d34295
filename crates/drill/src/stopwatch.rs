//! The clock of a run.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use echelon_radio::Micros;
use echelon_scenario::{MILLISECOND, SECOND};
use parking_lot::Mutex;

/// The checker allows a fault this long to take effect after its record.
pub(crate) const GAP_MAX: Micros = SECOND;
/// Readings are remembered no more often than this, as many threads take them.
const GRAIN: Micros = 10 * MILLISECOND;

/// Microseconds since it was started, until it is steered to agree with another host's. Clones share one time.
#[derive(Debug, Clone)]
pub(crate) struct Stopwatch(Arc<Works>);

#[derive(Debug)]
struct Works {
    start: Instant,
    offset_us: AtomicI64,
    /// A recent reading, below which no later one goes.
    floor: AtomicU64,
    standstill: Mutex<Option<Range<Micros>>>,
}

impl Stopwatch {
    pub fn start() -> Self {
        let (offset_us, floor, standstill) = Default::default();
        Self(Arc::new(Works { start: Instant::now(), offset_us, floor, standstill }))
    }

    pub fn now(&self) -> Micros {
        let Works { floor, standstill, .. } = &*self.0;
        let mut now = self.read();
        if now > floor.load(SeqCst) + GRAIN {
            let mut standstill = standstill.lock();
            // The clock may have been set meanwhile.
            now = self.read();
            let last = floor.fetch_max(now, SeqCst);
            if now > last + GAP_MAX {
                *standstill = Some(last..now);
            }
        }
        now.max(floor.load(SeqCst))
    }

    fn read(&self) -> Micros {
        (self.0.start.elapsed().as_micros() as Micros).saturating_add_signed(self.0.offset_us.load(SeqCst))
    }

    /// The latest long span in which no thread read the time, once. Whichever wakes first ends it, so nothing is timed
    /// within it.
    pub fn take_standstill(&self) -> Option<Range<Micros>> {
        self.0.standstill.lock().take()
    }

    pub fn until(&self, at: Micros) -> Duration {
        Duration::from_micros(at.saturating_sub(self.now()))
    }

    /// The time may go back, so this is only for a clock that nothing has been timed by.
    pub fn jump(&self, by_us: i64) {
        let mut standstill = self.0.standstill.lock();
        self.0.offset_us.fetch_add(by_us, SeqCst);
        self.0.floor.store(self.read(), SeqCst);
        *standstill = None;
    }

    /// The time stands still rather than going back.
    pub fn nudge(&self, by_us: i64) {
        self.0.floor.fetch_max(self.now(), SeqCst);
        self.0.offset_us.fetch_add(by_us, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standstill_ends_with_the_first_reading_on_any_thread() {
        let clock = Stopwatch::start();
        clock.jump(5 * SECOND as i64);
        assert_eq!(clock.take_standstill(), None, "setting the clock is no pause");
        let before = clock.now();
        clock.nudge(3 * SECOND as i64);
        let woke = std::thread::scope(|scope| scope.spawn(|| clock.now()).join().unwrap());
        clock.nudge(50 * MILLISECOND as i64);
        assert!(clock.now() > woke);
        let standstill = clock.take_standstill().unwrap();
        assert!(standstill.start >= before && standstill.end == woke, "{standstill:?}, from {before} to {woke}");
        assert_eq!(clock.take_standstill(), None);
    }
}
