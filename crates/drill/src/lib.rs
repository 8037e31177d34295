//! Runs an incident on this machine, with one process for each node and emulated radios between them.
//!
//! [`drill`] plays a scenario and judges it; [`up`] keeps an incident running. Both put a conductor from
//! `echelon-scenario` on a rig: an [`Emulator`] for the links, and a fleet of processes that is reached by the public
//! API alone. Linux only.

mod addresses;
pub mod drill;
mod emulator;
mod fleet;
mod meter;
mod rig;
pub mod up;

use std::time::{Duration, Instant};

pub use addresses::Addresses;
pub use drill::DrillArgs;
use echelon_radio::Micros;
pub use emulator::{Emulator, EmulatorStats};
pub use rig::RigArgs;
pub use up::UpArgs;

/// Microseconds since it was started.
#[derive(Debug, Clone, Copy)]
struct Stopwatch(Instant);

impl Stopwatch {
    fn start() -> Self {
        Self(Instant::now())
    }

    fn now(self) -> Micros {
        self.0.elapsed().as_micros() as Micros
    }

    fn until(self, at: Micros) -> Duration {
        Duration::from_micros(at.saturating_sub(self.now()))
    }
}
