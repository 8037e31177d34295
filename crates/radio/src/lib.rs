//! Models of a two-way radio [`Link`], and of the shared [`Medium`] of nets. They have no IO or clock of their own, and the
//! same seed and calls give the same packets.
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
mod net;
mod noise;

pub use conditions::{LinkConditions, LinkOverride};
pub use link::{Direction, Link};
pub use net::{
    Access, Medium, Modem, NetConditions, RadioId, Reception, Role, Sides, Transceiver, Tuning, Uplink, Use, Voice,
};
pub use noise::{Arrival, Loss};

/// Microseconds on the driver's clock.
pub type Micros = u64;

/// What IPv4 and UDP add to each payload.
pub const HEADER_BYTES: usize = 28;
