//! Units that are added, moved and retired, and the deputy.

mod deputy;
mod units;
