//! What a rig hears from its nodes, from other hosts and from its user.

use echelon_scenario::{CallId, HostId, Micros, Outcome};

#[derive(Debug)]
pub enum Event {
    /// `at` is read as the call ends, however long the event then waits.
    Outcome { at: Micros, id: CallId, outcome: Box<Outcome> },
    /// Another host stopped answering at that time, or began again.
    Silence { at: Micros, host: HostId, silent: bool },
    /// The run can't go on, unless it is only that a node has [`Stopped`].
    Failed(anyhow::Error),
    /// The user wants it to stop.
    Interrupted,
}

/// A node's process has ended, and no order ended it. The words say how. The other nodes run on.
#[derive(Debug)]
pub struct Stopped(pub String);

impl std::fmt::Display for Stopped {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}
