//! Spreads maydays and their clearings.

pub(super) mod ages;
mod callers;
mod clearings;
mod lost_moves;
mod old_maydays;
mod open;

pub use ages::mayday_ages_item;
pub use old_maydays::{cleared_by_old_notices, is_reopened};
pub use open::MaydayWatch;
