//! Searches, fuzzers and long scenarios.

mod hostile_disk;
mod hostile_wire;
mod last_word_search;
mod open_bounds;
mod open_deadlines;
mod regressions;
mod season;
mod void_records;
