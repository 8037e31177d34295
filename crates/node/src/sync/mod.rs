//! The replicator: it merges records, and works out what each neighbour lacks. Each folder is a part, whose state only that
//! folder can touch. The files beside them serve all parts. Start at `replicator.rs`, `receive.rs` and `spread.rs`.

mod compact;
mod comparison;
mod contacts;
mod custody;
mod gifts;
mod handover;
mod maydays;
mod merging;
mod messages;
mod orders;
mod receive;
mod replicator;
mod roll_calls;
mod roster;
mod spread;
mod telemetry;

pub use comparison::shared;
pub use custody::Custody;
pub use gifts::authorship;
pub use handover::Handover;
pub use maydays::{cleared_by_old_notices, is_reopened, mayday_ages_item};
pub use messages::{item_of_message, message_item, message_receipts_item};
pub use orders::{Hearsay, dates_item};
pub use receive::Origin;
pub use replicator::{Replicating, Replicator};
pub use roll_calls::{Departure, Leavers, to_list, to_list_on_release};
pub use roster::last_heard_at;
pub use spread::FRESH_FOR;
pub use telemetry::{bare, mates_item};
