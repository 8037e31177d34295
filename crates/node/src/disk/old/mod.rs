//! Converts what earlier releases saved in another form.

mod moves;

pub use moves::with_moves_converted;
