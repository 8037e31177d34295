//! Cursor-on-Target as ATAK speaks it.

mod framer;
mod read;
pub mod write;
pub mod xml;

pub use framer::Framer;
pub use read::{Alert, Incoming, Message, Report, read};

#[cfg(test)]
mod tests;
