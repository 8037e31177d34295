//! What a node's radios have used of their nets, as both drivers report it.

use echelon_incident::NodeId;
use echelon_radio::{Medium, RadioId, Role, Use};

use crate::{ChannelUsage, Micros, NetUsage};

/// One node's totals at one moment.
#[derive(Debug, Clone, Copy)]
pub struct NetReading {
    /// For each role in which it has a radio.
    used: [Option<Use>; 3],
    kbps: f64,
}

impl NetReading {
    pub fn take(medium: &mut Medium, now: Micros, node: NodeId) -> Self {
        let used = Role::ALL.map(|role| medium.used(now, RadioId { station: node.0, role }));
        Self { used, kbps: medium.conditions().pair.kbps }
    }

    /// `None` if the node has no radio.
    pub fn since(&self, before: &Self) -> Option<NetUsage> {
        let used = |role: Role| Some(self.used[role as usize]? - before.used[role as usize].unwrap_or_default());
        let sending = Role::ALL.into_iter().filter_map(used).map(|used| used.sending).reduce(|sum, more| sum + more)?;
        Some(NetUsage {
            sent_bytes: (sending as f64 * self.kbps / 8e3) as u64,
            own: used(Role::Head).map(|used| ChannelUsage { busy_us: used.busy, collided_us: used.collided }),
        })
    }
}
