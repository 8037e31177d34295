//! Serves Cursor-on-Target to TAK apps, as a client of one node's API.
//!
//! `feeds` hold the node's latest state, and each `handset` connection sends what it has not sent yet, so nothing
//! queues up behind a slow one. `uplink` carries the other direction. `sight` judges what the node's lists prove, and
//! `memory` keeps on disk what is owed to either side.

mod agency;
mod cot;
mod feeds;
mod files;
mod handover;
mod handset;
mod memory;
mod moment;
mod node;
mod places;
mod revocations;
mod server;
mod sight;
mod tls;
mod uplink;
mod words;

pub use agency::{Agency, ServerAccess, ServerUrl};
pub use node::Find;
pub use revocations::save_revocations;
pub use server::{Options, is_local, run};
pub use tls::Certificates;

/// Where TAK apps look for plain TCP, and for TLS.
pub const TCP_PORT: u16 = 8087;
pub const TLS_PORT: u16 = 8089;

/// A short name for any text. It has no dots, at which ATAK splits the uid of a chat.
fn fingerprint(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..16].to_owned()
}
