//! What passes between the conductor and a driver.

use std::fmt;
use std::net::SocketAddr;

use echelon_api::Request;
use echelon_incident::NodeId;
use echelon_radio::{LinkConditions, RadioId, Tuning};

use crate::{Chart, Phase};

/// The longest `wait` that the conductor puts on a read, in seconds.
pub const POLL_WAIT_S: f64 = 120.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Names a copy of one node's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(pub u64);

/// Something for the driver to do now. Actions on one node must take effect in order; calls need not wait for each
/// other. A node is given by its slot in the scenario's [`Chart`](crate::Chart).
#[derive(Debug, Clone, PartialEq)]
pub enum Action {
    /// Every call gets exactly one outcome, unless the run ends first. Never retry one. A call to a paused node waits.
    Call {
        id: CallId,
        node: NodeId,
        request: Request,
    },
    /// A link appears, changes or (with `None`) is gone. A pair without a link passes nothing.
    Link {
        ends: LinkEnds,
        state: Option<LinkState>,
    },
    /// A radio appears on a net, or its tuning changes. It is a box of its own, so it outlives a kill of its node.
    Tune {
        radio: RadioId,
        tuning: Tuning,
    },
    /// The node is running or paused.
    Kill {
        node: NodeId,
    },
    /// The node was killed, or has just been added. It starts unpaused.
    Start {
        node: NodeId,
        disk: StartDisk,
    },
    /// Copy the node's disk as a power cut would leave it. The node may be running, paused or killed.
    Snapshot {
        node: NodeId,
        snapshot: SnapshotId,
    },
    /// The node is running.
    Pause {
        node: NodeId,
    },
    Resume {
        node: NodeId,
    },
    /// Holds across kills and starts, and may come while the node is killed.
    DiskFull {
        node: NodeId,
        full: bool,
    },
    /// This share of its reads fail from now on. Holds across kills and starts, and may come while the node is killed.
    DiskUnreadable {
        node: NodeId,
        share: f64,
    },
    /// The node is killed, or has yet to start. From its next start it is the radio or relay whose `node.key` has this text.
    NewKey {
        node: NodeId,
        key: String,
    },
    /// The wall clock's whole error. Holds across kills and starts, and may come while the node is killed.
    Clock {
        node: NodeId,
        offset_s: i64,
    },
    /// Only a scenario with a stolen relay has these.
    Tree(TreeAction),
    /// A part of the run begins. Count usage from `Load`, and hand it in at `Heal`.
    Phase(Phase),
}

impl Action {
    /// Lets a request for a new unit say where that is dialled, which only the driver knows.
    #[must_use]
    pub fn addressed(mut self, chart: &Chart, address: impl FnOnce(NodeId) -> SocketAddr) -> Self {
        if let Self::Call { request: Request::AddUnit { unit, .. }, .. } = &mut self {
            unit.address = chart.find(&unit.unit).map(|slot| address(slot).to_string());
        }
        self
    }
}

#[derive(Debug, Clone, PartialEq)]
pub enum TreeAction {
    /// In place of an [`Action::Kill`], and the same for all later actions. But the process lives on, unpaused, as the unit's
    /// stolen relay, which ignores its revocation. It sends and hears wherever the unit has a link or a radio. It takes the
    /// place of any earlier one.
    Steal { node: NodeId },
    /// As an [`Action::Call`], to the relay that was stolen from the unit.
    CallStolen { id: CallId, node: NodeId, request: Request },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StartDisk {
    Kept,
    Empty,
    /// A snapshot is restored once at most.
    Old(SnapshotId),
}

/// Two nodes share one link at most, and it is always named the same way round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkEnds {
    /// The end that dials, and whose usage the link's air time counts towards. Packets from it go `Up`.
    pub lower: NodeId,
    pub upper: NodeId,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct LinkState {
    pub conditions: LinkConditions,
    pub cut_up: bool,
    pub cut_down: bool,
    /// So it is on a bridge. On any other link only the lower end dials.
    pub either_dials: bool,
}

impl LinkState {
    pub fn whole(conditions: LinkConditions) -> Self {
        Self { conditions, cut_up: false, cut_down: false, either_dials: false }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    StartUp,
    Load,
    Quiet,
    Check,
    Done,
    /// Several hosts' histories are being judged.
    Merge,
}

/// How far the present stage has come: in nodes during `StartUp` and `Check`, otherwise in seconds. An endless load
/// has a `total` of 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    pub stage: Stage,
    pub done: u64,
    pub total: u64,
    /// Nodes that were still not ready when start-up ran out of time. The load starts without them.
    pub late_nodes: u64,
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stage, done, total, late_nodes } = self;
        match stage {
            Stage::StartUp => write!(f, "start-up: {done} of {total} nodes ready"),
            Stage::Load if *total == 0 => write!(f, "running for {done} s"),
            Stage::Load => write!(f, "load: {done} of {total} s"),
            Stage::Quiet => write!(f, "healed and quiet: {done} of {total} s"),
            Stage::Check => write!(f, "check: {done} of {total} nodes read"),
            Stage::Merge => write!(f, "merging: {done} of {total} s of history"),
            Stage::Done => write!(f, "done"),
        }?;
        if *late_nodes > 0 {
            write!(f, " ({late_nodes} nodes were not ready at the start)")?;
        }
        Ok(())
    }
}
