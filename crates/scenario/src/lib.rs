//! Scenario files, their load, and the clients that play them.
//!
//! A [`Scenario`] says what happens. A [`Conductor`] plays it, with no sockets or clock of its own: it tells a driver what
//! to do to the nodes and links, and writes what comes back into a history for the checker.

mod args;
mod conductor;
mod driver;
mod file;
mod graph;
mod ids;
mod load;
mod net_reading;
mod nets;
mod plan;
mod random;
mod report_file;
mod share;
mod step;
mod tree_step;
mod view;
mod whereabouts;

pub use args::RunArgs;
pub use conductor::{Conductor, Endless, Recording, START_UP_USUAL};
pub use driver::*;
pub use echelon_checker::chart::{Addition, Chart, Groundwork, TreeChange};
pub use echelon_checker::history::{ChannelUsage, Micros, NetUsage, Outcome, Phase, TreeOutcome, Usage};
pub use echelon_checker::{Promise, Report};
pub use file::{Load, Scenario};
pub use graph::{FaultId, LinkChange, LinkGraph, REPEATER_ROLE};
pub use ids::Ids;
pub use net_reading::NetReading;
pub use nets::Nets;
pub use random::{Generator, generator};
pub use report_file::{clear_report, print, publish_report};
pub use share::{HostId, Share};
pub use step::*;
pub use tree_step::{TreeStep, TreeVerb, UnitShape};
pub use view::ProgressView;
pub use whereabouts::Whereabouts;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

fn micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

/// A run that can't start or can't be judged. A broken promise is not an error: it is in the [`Report`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The message names the key or value, and says what would do.
    #[error("{0}")]
    Scenario(String),
    #[error("can't use {}: {cause}", path.display())]
    File { path: std::path::PathBuf, cause: std::io::Error },
    #[error("the run's history is unusable: {0}")]
    History(#[from] echelon_checker::HistoryError),
}

impl Error {
    fn file(path: &std::path::Path) -> impl FnOnce(std::io::Error) -> Self {
        |cause| Self::File { path: path.to_owned(), cause }
    }
}
