//! What passes between a node and whatever drives it.

use echelon_api::{ApiError, Reply};
use echelon_incident::{NodeId, Role};
pub use echelon_link::{Address, Cause, Mismatch, RadioId, WIRE_VERSION};

/// Microseconds on a clock that never goes back and keeps running through a pause. Its origin may be anything,
/// and may change with each start.
pub type Micros = u64;

/// The driver's own name for a request, handed back with the reply.
pub type RequestId = u64;

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "outputs are taken at once, never kept")]
pub enum Output {
    /// Send a datagram now; it is already paced. Without `heard_at`, dial the peer's configured address.
    Send {
        peer: NodeId,
        heard_at: Option<Address>,
        bytes: Vec<u8>,
    },
    /// Hand a frame to the radio in this role now. Frames that come together must go behind one key-up.
    Frame {
        role: Role,
        bytes: Vec<u8>,
    },
    /// Write these atomically, in order, with an fsync, then call `handle_persisted`. One batch is out at a time.
    Persist(Vec<Write>),
    Reply(RequestId, Result<Reply, ApiError>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Write {
    Put { key: Vec<u8>, value: Vec<u8> },
    Delete { key: Vec<u8> },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DiskError(pub String);

/// Takes a key and its value, and says whether to go on.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// Reads what earlier batches wrote. A batch that is still out is seen whole or not at all.
pub trait Disk {
    /// Visits the keys in `from..to` in byte order.
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError>;
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// The data can't be trusted. Set it aside and start on an empty disk.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The data may be sound but is not for this node: another identity, incident or a newer format. Leave it alone.
    #[error("{0}")]
    Refused(String),
}
