//! The HTTP API, both ends.

pub mod client;
mod mapping;
