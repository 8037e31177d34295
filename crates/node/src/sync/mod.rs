//! What each neighbour lacks, and the items that bring it.

mod allowance;
mod amend;
mod arrival;
mod bypass;
mod dates;
mod inquiry;
mod key;
mod merge;
mod merge_events;
mod onward;
mod outbox;
mod prelude;
pub mod probe;
mod publish;
mod reopening;
mod resync;
mod sequel;
pub mod shared;
mod spread;
mod strays;
mod sweep;
mod wire;

pub use allowance::UnfoundedReceipts;
pub use arrival::Arrival;
pub use dates::dates_item;
pub use inquiry::{Hearing, Inquiry};
pub use key::{Class, Key, Part};
pub use outbox::{Outbox, Pieces};
pub use prelude::{Brief, Prelude, Preludes, PreludesOnLink};
pub use reopening::RecentCommands;
pub use resync::Resync;
pub use sequel::{Prequel, Sequel};
pub use shared::Section;
pub use spread::Source;
pub use strays::{Stock, Strays};
pub use wire::{Advert, Age, Attachment, Item, Message, Signed, Verdict};
