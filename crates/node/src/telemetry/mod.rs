//! How readings cross a link: newest first, coded against what the peer has acknowledged, whole where there is room.
//!
//! While a link keeps up, readings go as whole events. Once news has waited too long, the link leaps to each device's
//! newest state, with the worst of what it skipped. A crowded link rounds positions to within 10 m, and sends the exact
//! one when a device has no newer.

mod carriage;
mod codec;
mod cursor;
mod owed;
mod peaks;
mod predict;
mod receiver;
mod recent;
mod sender;
mod summaries;
#[cfg(test)]
mod tests;
mod watermark;

pub use carriage::Carriage;
pub use codec::{decode_marked, decode_samples, encode_marked, encode_samples};
use echelon_crdt::Values;
use echelon_incident::Catalogue;
pub use peaks::{AllPeaks, Peaks, SavedPeaks, Worst};
pub use receiver::{Received, Receiver, Update};
pub use recent::Recent;
pub use sender::Sender;

/// The most entries in one item.
const ENTRIES_MAX: usize = 160;

/// The readings that have a bad direction, signed so that higher is worse. Applied twice, it gives the values back.
pub fn badness(catalogue: &Catalogue, readings: &Values) -> Values {
    let sign = |place: u8| catalogue.readings.get(usize::from(place))?.worst.sign();
    readings.iter().filter_map(|(place, value)| Some((place, value.wrapping_mul(sign(place)?)))).collect()
}
