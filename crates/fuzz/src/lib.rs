//! What the fuzz targets do with their input. Each panics if the node or the store goes wrong.
//!
//! docs/dev/testing.md says how to run them.

mod air;
mod bench;
mod calls;
mod disk;
mod past;
mod radio;
mod seeds;
mod texts;

pub use air::air;
pub use calls::calls;
pub use disk::{records, store};
pub use radio::wire;
pub use seeds::{Target, seeds};
pub use texts::texts;

/// Cuts an input into steps: two bytes that say what to do, a length, and that many bytes.
fn steps(mut input: &[u8]) -> impl Iterator<Item = ([u8; 2], &[u8])> {
    std::iter::from_fn(move || {
        let (&[first, second, length], rest) = input.split_first_chunk()?;
        let bytes;
        (bytes, input) = rest.split_at(rest.len().min(length.into()));
        Some(([first, second], bytes))
    })
}
