//! Runs a node on real sockets and disks, and serves its HTTP API.

pub mod folder;
mod http;

pub use http::client::{CallError, Client};
