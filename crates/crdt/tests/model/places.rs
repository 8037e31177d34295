//! Who issues, who is commanded, and where that device can be.

use echelon_crdt::Header;
use echelon_incident::NodeId;
use serde::Serialize;

pub const ISSUER: NodeId = NodeId(1);
/// The device's first crew, and one in another of the issuer's strike teams.
pub const HOME: NodeId = NodeId(2);
pub const AWAY: NodeId = NodeId(3);
/// A crew that is not under the issuer.
pub const OUTSIDE: NodeId = NodeId(4);
pub const DEVICE: NodeId = NodeId(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Order {
    ToAll,
    ToHome,
    ToAway,
    ToDevice,
    /// Sends the device to `AWAY`.
    Reassign,
}

impl Order {
    pub fn target(self) -> NodeId {
        match self {
            Self::ToAll => ISSUER,
            Self::ToHome => HOME,
            Self::ToAway => AWAY,
            Self::ToDevice | Self::Reassign => DEVICE,
        }
    }
}

/// Whether a command binds the device while it is in `crew`.
pub fn binds(header: &Header, crew: NodeId) -> bool {
    crew != OUTSIDE && [ISSUER, DEVICE, crew].contains(&header.target)
}
