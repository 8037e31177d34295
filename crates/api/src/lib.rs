//! The requests and replies of a node's public interface. The JSON of the HTTP API is these types.

mod area;
mod ban;
mod doubt;
mod enrolment;
mod error;
mod health;
mod leader;
mod mayday;
mod message;
mod nearest;
mod nets;
mod overview;
mod partial;
mod posts;
mod record;
mod reply;
mod request;
mod safety;
mod units;

pub use area::{Area, Preview, audience_in_words, foreign_crs};
pub use ban::{Ban, Bans};
pub use doubt::Doubt;
pub use enrolment::*;
pub use error::{ApiError, ErrorCode};
pub use health::*;
pub use leader::*;
pub use mayday::*;
pub use message::*;
pub use nearest::*;
pub use nets::NetStatus;
pub use overview::*;
pub use partial::Partial;
pub use posts::*;
pub use record::*;
pub use reply::*;
pub use request::*;
pub use safety::*;
pub use units::*;

/// The longest text of a command or event, in bytes of UTF-8.
pub const TEXT_BYTES_MAX: usize = 1000;
/// The most names in the `targets` of one command.
pub const TARGETS_MAX: usize = 500;
/// The longest `kind` of an event, in bytes of UTF-8.
pub const KIND_BYTES_MAX: usize = 32;
/// The most events that a page may be asked for, and how many it has otherwise.
pub const PAGE_EVENTS_MAX: u32 = 10_000;
pub const PAGE_EVENTS_DEFAULT: u32 = 1_000;
/// The longest that `wait` holds a read, in seconds.
pub const WAIT_S_MAX: f64 = 300.0;
