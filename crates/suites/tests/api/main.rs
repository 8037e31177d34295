//! What clients can write and read, and what the simulator does to nodes.

mod api_long_lists;
mod api_overview;
mod api_reads;
mod api_sight;
mod api_waking;
mod api_writes;
mod catalogues;
mod duty;
mod nearest;
mod record;
mod values;
mod world;
