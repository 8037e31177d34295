//! Runs a node on real sockets and disks, and serves its HTTP API.
//!
//! One thread runs the node, its socket, its timer and the HTTP connections. A second one commits to the store, so
//! that no fsync delays a packet. A third reads it, so that no read can hang the node. One more comes and goes to serialise large
//! replies, and another to open a radio's modem. An alarm has one too.

mod alarm;
mod boot;
mod clock;
mod driver;
pub mod folder;
mod gps;
mod handle;
mod http;
mod map;
mod monitor;
mod reader;
mod run;
mod writer;

pub use alarm::AlarmCommand;
pub use clock::{boot_id, now as uptime_micros};
pub use driver::ModemAddress;
pub use echelon_node::WIRE_VERSION;
pub use gps::{GpsAddress, GpsReports};
pub use http::client::{CallError, Client, Doubt};
pub use map::MapFiles;
pub use run::{Overrides, RunError, run};
