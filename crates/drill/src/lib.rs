//! Runs an incident on this machine or several, with one process for each node and emulated radios between them.
//!
//! [`drill`] plays a scenario and judges it; [`up`] keeps an incident running. Both put a conductor from
//! `echelon-scenario` on a rig: an [`Emulator`] for the links, and a fleet of processes that is reached by the public
//! API alone. Linux only. On several machines, [`check`] gives a drill's verdict.

mod addresses;
pub mod check;
pub mod drill;
mod emulator;
mod event;
mod field;
mod fleet;
mod history;
mod hosts;
mod meter;
mod newcomers;
mod rig;
mod stopwatch;
mod terrain;
pub mod up;

pub use addresses::Addresses;
pub use check::CheckArgs;
pub use drill::DrillArgs;
pub use emulator::{Emulator, EmulatorStats, ModemStats};
use stopwatch::Stopwatch;
pub use up::UpArgs;
