//! Runs real nodes in virtual time, with modelled radios and disks. A seed gives the same run on any number of threads.
//!
//! [`run`] plays a scenario and gives the checker's report. [`Cluster`] is for tests that make their own calls and
//! faults.

mod air;
mod cluster;
mod command;
mod disk;
mod nets;
mod play;
mod read_errors;
mod running;
mod saved_disks;
mod seating;
mod shard;
mod solo;
mod station;
pub mod swarm;
mod world;

pub use cluster::Cluster;
pub use command::{Args, command};
pub use disk::Image;
pub use echelon_scenario::{MILLISECOND, Micros, SECOND, StartDisk};
pub use play::{Options, run, trace};
pub use running::running_node;
pub use solo::Solo;
pub use station::{address, node_at};
pub use world::Datagram;

/// A run that could not be judged. A broken promise is not an error: it is in the report.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Scenario(#[from] echelon_scenario::Error),
    #[error(transparent)]
    Setting(#[from] echelon_incident::SettingError),
    /// The node panicked, or broke its contract with its driver.
    #[error("node {node} failed at {:.6} s of virtual time: {message}", *at as f64 / 1e6)]
    Node { node: String, at: Micros, message: String },
    #[error("can't use the saved disks {}: {cause}", path.display())]
    SavedDisks { path: std::path::PathBuf, cause: String },
    #[error("can't start the simulator's threads: {0}")]
    Threads(#[from] rayon::ThreadPoolBuildError),
}
