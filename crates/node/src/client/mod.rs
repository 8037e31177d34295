//! What clients' reads and writes share: names and ids, errors, and whether this node may answer.

mod audience;
mod clashes;
mod ground;
mod leaders;
mod messages;
mod names;
mod own_answers;
pub mod record;
mod roll;
mod routes;
mod scope;
mod units;

pub use audience::{Whereabout, show_area};
use echelon_api::{ApiError, ErrorCode, Reply};
use echelon_crdt::Time;
use echelon_incident::Incident;
pub use leaders::{SetbackMark, is_for_leaders};
pub use names::{Measured, check_length, digest, parse_position, position};
pub use own_answers::OwnAnswers;
pub use roll::Roll;
pub use units::NO_MEMBERS;

use crate::disk::{Saver, Shown};
use crate::recovery::Progress;
use crate::replica::Replica;
use crate::{DiskError, RequestId};
use echelon_crdt::Incarnation;
use echelon_crdt::TrackId;
use echelon_incident::NodeId;

/// What any call may look up. It changes nothing.
#[derive(Clone, Copy)]
pub struct Lookup<'a> {
    pub replica: &'a Replica,
    pub saver: &'a Saver,
    pub progress: &'a Progress,
    pub incident: &'a Incident,
    pub me: NodeId,
    pub is_device: bool,
    pub incarnation: Incarnation,
    pub own_track: TrackId,
    pub started_at: Time,
    pub now: Time,
}

/// Calls that have ended.
pub type Replies = Vec<(RequestId, Outcome<Reply>)>;
pub type Outcome<T> = Result<T, ApiError>;

pub fn bad_request(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, message)
}

impl From<DiskError> for ApiError {
    fn from(error: DiskError) -> Self {
        Self::new(ErrorCode::Storage, format!("this node's disk can't be read: {error}"))
    }
}

impl Lookup<'_> {
    pub fn uptime_ms(&self) -> u64 {
        ((self.now - self.started_at) / echelon_crdt::MILLISECOND) as u64
    }

    pub fn is_revoked(&self) -> bool {
        self.replica.amendments.shut_out().contains(self.me.0)
    }

    pub fn require_on_roster(&self) -> Outcome<()> {
        let message =
            "this radio has been revoked or replaced, so no one would hear this; nothing was saved. Call by voice";
        if self.is_revoked() { Err(ApiError::new(ErrorCode::Forbidden, message)) } else { Ok(()) }
    }

    pub fn require_device(&self, what: &str) -> Outcome<()> {
        let message = || format!("only a device {what}, and {} is a unit; call a device's node", self.name(self.me));
        if self.is_device { Ok(()) } else { Err(ApiError::new(ErrorCode::WrongTier, message())) }
    }

    /// The records that must be saved here before a client sees this reply.
    pub fn shown_by(&self, reply: &Reply) -> Option<Shown> {
        match reply {
            Reply::Commands(_) | Reply::Tallies(_) => Some(Shown::Commands(None)),
            Reply::RollCall(roll_call) => Some(Shown::Commands(self.parse_command_id(&roll_call.command.id))),
            Reply::Messages(_) => Some(Shown::Messages),
            Reply::Maydays(_) => Some(Shown::Maydays),
            _ => None,
        }
    }
}
