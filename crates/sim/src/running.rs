//! Which node's code a thread is in, so that a test's allocator can tell a node's memory from the simulator's.

use std::cell::Cell;

use echelon_incident::NodeId;

thread_local! {
    static RUNNING: Cell<Option<NodeId>> = const { Cell::new(None) };
}

/// Allocates nothing.
pub fn running_node() -> Option<NodeId> {
    RUNNING.get()
}

pub(crate) fn as_node<R>(id: NodeId, work: impl FnOnce() -> R) -> R {
    RUNNING.set(Some(id));
    let result = work();
    RUNNING.set(None);
    result
}
