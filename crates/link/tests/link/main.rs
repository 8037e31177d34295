//! The link's public API, over emulated radios in virtual time.

mod broadcasts;
mod frames;
mod pacing;
mod pair;
mod radios;
mod refusals;
mod replays;
mod sessions;
mod times;
