//! Reads what earlier releases saved in another form.

pub(super) mod inherited;
mod moves;

pub use moves::with_moves_converted;
