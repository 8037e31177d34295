//! Which units share one channel with their children, and on what radios.

mod waits;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::waits::Waits;
use crate::{Channels, NodeId, SettingError, Settings, Tier, Topology, within};

/// All that a node is told of the nets. It is no part of the fingerprint, so an incident can change its radios.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetSettings {
    /// Each unit of these tiers heads a net.
    pub tiers: Vec<Tier>,
    /// Counts each frame's payload and 28 bytes more.
    pub kbps: f64,
    /// The largest frame, with those 28 bytes.
    pub mtu: u16,
    /// The dead air before each transmission.
    pub key_up_ms: f64,
    /// From the end of a frame until other nodes have it.
    pub delay_ms: f64,
    #[serde(skip_serializing_if = "Channels::is_empty")]
    pub channels: Channels,
}

impl Default for NetSettings {
    fn default() -> Self {
        Self { tiers: Vec::new(), kbps: 20.0, mtu: 256, key_up_ms: 10.0, delay_ms: 20.0, channels: Channels::default() }
    }
}

impl NetSettings {
    pub const MTU_MIN: u16 = 200;
    /// The tiers whose units can head nets.
    pub const TIERS: [Tier; 2] = [Tier::Crew, Tier::Strike];
    const WAIT_MS_MAX: f64 = 10_000.0;

    pub fn validate(&self) -> Result<(), SettingError> {
        if self.tiers.is_empty() || self.tiers.iter().any(|tier| !Self::TIERS.contains(tier)) {
            let problem = "tiers must have \"crew\", \"strike\" or both, as no other unit can run a net";
            return Err(SettingError(problem.to_owned()));
        }
        within("kbps", self.kbps, 1.0..=1e6)?;
        within("mtu", self.mtu.into(), Self::MTU_MIN.into()..=u16::MAX.into())?;
        within("key_up_ms", self.key_up_ms, 0.0..=Self::WAIT_MS_MAX)?;
        within("delay_ms", self.delay_ms, 0.0..=Self::WAIT_MS_MAX)?;
        self.channels.validate()
    }

    /// Whether each unit of this tier heads a net.
    pub fn runs(&self, tier: Tier) -> bool {
        self.tiers.contains(&tier)
    }

    /// Whether the nodes of this tier reach their parents over a net, and so dial no one.
    pub fn carries(&self, tier: Tier) -> bool {
        self.tiers.iter().any(|&head| head as usize + 1 == tier as usize)
    }
}

/// What a radio is to its net. People name it by whose net that is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    #[serde(rename = "parent")]
    Child,
    #[serde(rename = "own")]
    Head,
    /// It belongs to the next unit in the head's ring.
    #[serde(rename = "standby")]
    Standby,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Child, Self::Head, Self::Standby];

    pub fn name(self) -> &'static str {
        ["parent", "own", "standby"][self as usize]
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl Settings {
    /// Whether a node of this tier can have a use for a radio in this role, in any tree.
    pub fn allows_radio(&self, tier: Tier, role: Role) -> bool {
        self.net.as_ref().is_some_and(|net| match role {
            Role::Child => net.carries(tier),
            Role::Head => net.runs(tier),
            Role::Standby => net.runs(tier) && self.neighbours,
        })
    }

    /// The same for one node. A repeater has one radio, with which it heads a net of its own on any crew's channel.
    pub fn allows_radio_on(&self, tree: &Topology, node: NodeId, role: Role) -> bool {
        match tree.is_repeater(node) {
            true => role == Role::Head && self.allows_radio(Tier::Crew, role),
            false => self.allows_radio(tree.tier(node), role),
        }
    }

    /// The head of the net that this radio belongs on, if the node has a use for it. A device's is its home crew.
    pub fn net_of(&self, tree: &Topology, node: NodeId, role: Role) -> Option<NodeId> {
        let parent = tree.parent(node).filter(|_| self.allows_radio_on(tree, node, role) && !tree.is_hosted(node))?;
        match role {
            Role::Child => Some(parent),
            Role::Head => Some(node),
            Role::Standby => tree.children(parent).find(|&sibling| tree.ring_next(sibling) == Some(node)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Authority, Incident, Tree};

    fn on(tiers: &[Tier]) -> Settings {
        Settings { net: Some(NetSettings { tiers: tiers.into(), ..NetSettings::default() }), ..Settings::default() }
    }

    #[test]
    fn a_device_has_one_radio_and_a_relay_up_to_three() {
        let tree = Topology::from(Arc::new(Tree::from_shape("1x1x3x2".parse().unwrap())));
        let nets = |settings: &Settings, name| {
            let net = |role| settings.net_of(&tree, tree.find(name).unwrap(), role);
            Role::ALL.map(|role| net(role).map(|head| tree.code(head)).unwrap_or_default())
        };
        let both = on(&NetSettings::TIERS);
        assert_eq!(nets(&both, "d1-s1-c1-u1"), ["d1-s1-c1", "", ""]);
        assert_eq!(nets(&both, "d1-s1-c1"), ["d1-s1", "d1-s1-c1", "d1-s1-c3"]);
        assert_eq!(nets(&both, "d1-s1"), ["", "d1-s1", ""]);
        assert_eq!(nets(&Settings { neighbours: false, ..both }, "d1-s1-c2"), ["d1-s1", "d1-s1-c2", ""]);
        assert_eq!(nets(&on(&[Tier::Strike]), "d1-s1-c1"), ["d1-s1", "", ""]);
    }

    #[test]
    fn nets_leave_the_fingerprint_as_it_was() {
        let (tree, authority) = (Tree::from_shape("1x1x1x1".parse().unwrap()), Authority::from_seed([1; 32]));
        let fingerprint = |settings| Incident::new(tree.clone(), settings, &authority).unwrap().fingerprint();
        assert_eq!(fingerprint(on(&NetSettings::TIERS)), fingerprint(Settings::default()));
    }
}
