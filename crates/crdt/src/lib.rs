//! Echelon's replicated types.
//!
//! Each is a join-semilattice whose small values are its own deltas. Nearly every record has one writer, so its
//! causal metadata is one version, whatever the number of devices.

mod answer;
mod audience;
mod command;
mod course;
mod duty;
mod evacuation;
mod gaps;
mod guess;
mod layout;
mod lineage;
mod mayday;
mod message;
mod moves;
mod order;
mod packed;
mod receipts;
mod register;
mod rollup;
mod route;
mod safety;
mod stamp;
mod track;
mod values;
mod visits;

pub use answer::{Detail, Said};
pub use audience::{Area, Audience, Ground};
pub use command::{Action, Body, Cancel, CommandId, CommandLog, Entry, Header, IssuedAt, StreamId, Sweep, Sweeps};
pub use course::{Course, GivenFix, SourceId};
pub use duty::{Duty, Shift};
pub use echelon_incident::IdSet;
pub use evacuation::Evacuations;
pub use gaps::{Gap, Gaps};
pub use guess::Guess;
pub use lineage::{Lineage, Ruling};
pub use mayday::{Caller, Clearing, Location, Sighting, Witness};
pub use message::{Message, MessageId, Rulings};
pub use moves::{LOST_WRITES_MAX, Mark, Movers, OWN_MOVE, Precedence, Span, load_version, store_version};
pub use order::{Doubt, Holdings, Inbox, Issuing, Next, Numbers, Turn, turns};
pub use packed::{Packed, PackedMap, Sifted};
pub use receipts::Receipts;
pub use register::{Card, Provenance, Register};
pub use rollup::{Member, Rollup, Stat, Totals};
pub use route::{Fate, Replacements, Route, Routes};
pub use safety::{Account, AccountId, Answers, Safe, Setback, Setbacks, Trail, Verdict};
use serde::Serialize;
use smallvec::SmallVec;
pub use stamp::{EventToken, OrderToken, Proof, Seal, Stamp};
pub use track::{EventId, Fix, Note, Point, Sample, Snapshot, Track, TrackId};
pub use values::Values;
pub use visits::{Visit, Visits};

/// Microseconds on one node's own clock, which counts its running time. Links translate times between clocks, always
/// towards the past, so a time in a record means "no earlier than this" and nothing looks fresher than it is.
pub type Time = i64;

pub const MILLISECOND: Time = 1_000;
pub const SECOND: Time = 1_000_000;
/// Before any clock began, yet near enough that the span since then does not overflow.
pub const LONG_AGO: Time = Time::MIN / 2;

/// A random name for one start of one node. No counter on a disk could serve, as the disk may be an old one.
pub type Incarnation = [u8; 4];

/// A join that is commutative, associative and idempotent.
pub trait Join {
    /// Returns whether `self` learned something that its neighbours should hear.
    fn join(&mut self, other: &Self) -> bool;
}

/// A hash that is the same on every machine. Digests are wrapping sums of these, so they update by difference.
pub fn fingerprint(value: &impl Serialize) -> u64 {
    let bytes = postcard::to_extend(value, SmallVec::<[u8; 128]>::new()).expect("records serialise");
    xxhash_rust::xxh3::xxh3_64(&bytes)
}

/// The join of a total order.
fn raise<T: Ord + Clone>(mine: &mut T, theirs: &T) -> bool {
    let higher = theirs > mine;
    if higher {
        mine.clone_from(theirs);
    }
    higher
}

impl Join for IdSet {
    fn join(&mut self, other: &Self) -> bool {
        self.insert_all(other)
    }
}
