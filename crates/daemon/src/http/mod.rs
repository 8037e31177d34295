//! The HTTP API, both ends.

mod backlog;
pub mod client;
mod event_pages;
mod extract;
mod handlers;
mod lenient;
mod map;
mod metrics;
mod openapi;
mod record;
mod reply;
mod routes;
pub mod server;
mod socket;
mod stream;
mod unread;

#[cfg(test)]
mod tests;
