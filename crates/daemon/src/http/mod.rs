//! The HTTP API, both ends.

pub mod client;
mod mapping;
mod metrics;
mod openapi;
mod pages;
pub mod server;
mod stream;

#[cfg(test)]
mod tests;
