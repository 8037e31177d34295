//! What a rig hears from its nodes, from other hosts and from its user.

use echelon_scenario::{CallId, HostId, Micros, Outcome};

#[derive(Debug)]
pub enum Event {
    /// `at` is read as the call ends, however long the event then waits.
    Outcome { at: Micros, id: CallId, outcome: Box<Outcome> },
    /// Another host stopped answering at that time, or began again.
    Silence { at: Micros, host: HostId, silent: bool },
    /// The run can't go on.
    Failed(anyhow::Error),
    /// The user wants it to stop.
    Interrupted,
}
