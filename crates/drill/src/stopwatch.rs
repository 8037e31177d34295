//! The clock of a run.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use echelon_radio::Micros;

/// Microseconds since it was started, until it is steered to agree with another host's. Clones share one time.
#[derive(Debug, Clone)]
pub(crate) struct Stopwatch(Arc<Works>);

#[derive(Debug)]
struct Works {
    start: Instant,
    offset_us: AtomicI64,
    /// It waits here after a nudge backwards.
    floor: AtomicU64,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self(Arc::new(Works { start: Instant::now(), offset_us: AtomicI64::new(0), floor: AtomicU64::new(0) }))
    }

    pub fn now(&self) -> Micros {
        let Works { start, offset_us, floor } = &*self.0;
        (start.elapsed().as_micros() as Micros).saturating_add_signed(offset_us.load(SeqCst)).max(floor.load(SeqCst))
    }

    pub fn until(&self, at: Micros) -> Duration {
        Duration::from_micros(at.saturating_sub(self.now()))
    }

    /// The time may go back, so this is only for a clock that nothing has been timed by.
    pub fn jump(&self, by_us: i64) {
        self.0.offset_us.fetch_add(by_us, SeqCst);
    }

    /// The time stands still rather than going back.
    pub fn nudge(&self, by_us: i64) {
        self.0.floor.store(self.now(), SeqCst);
        self.jump(by_us);
    }
}
