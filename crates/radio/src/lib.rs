//! A model of one two-way radio link, with no IO or clock of its own. The same seed and calls give the same packets.
//!
//! ```
//! use echelon_radio::{Direction, Link, LinkConditions};
//!
//! let conditions = LinkConditions { loss: 0.0, ..LinkConditions::default() };
//! let mut link = Link::new(7);
//! let arrivals: Vec<_> = link.send(&conditions, Direction::Up, 0, vec![0; 72]).unwrap().collect();
//! // 100 bytes take 40 ms at 20 kbps, and the delay is 20 ms.
//! assert_eq!(arrivals[0].at, 60_000);
//! ```

mod conditions;
mod fade;
mod link;

pub use conditions::{LinkConditions, LinkOverride};
pub use link::{Arrival, Direction, Link, Loss};

/// Microseconds on the driver's clock.
pub type Micros = u64;

/// What IPv4 and UDP add to each payload.
pub const HEADER_BYTES: usize = 28;
