//! Which units share one channel with their children, and on what radios.

use std::cmp::Reverse;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Channels, NodeId, SettingError, Settings, Tier, Topology, Tree, within};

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
    /// With longer rounds, some orders never arrived (journal/net-swarm.md).
    const ROUND_S_MAX: f64 = 5.0;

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

    /// Refuses a net on which a station could wait too long for its turn. It is for a new incident only, as a node that refused to
    /// start because its crew had grown would be worse than a slow one.
    pub fn check_room(&self, tree: &Tree) -> Result<(), SettingError> {
        let heads = tree.units().filter(|&unit| self.runs(tree.tier(unit)) && !tree.is_hosted(unit));
        let Some(head) = heads.min_by_key(|&head| Reverse(tree.child_ids(head).len())) else { return Ok(()) };
        let (&Self { kbps, mtu, key_up_ms, delay_ms, .. }, children) = (self, tree.child_ids(head).len());
        // Larger frames only carry more in a turn.
        let bytes = mtu.min(Self::default().mtu);
        let air_ms = f64::from(bytes) * 8.0 / kbps;
        let (turn_ms, stations, most_s) = (air_ms + 2.0 * key_up_ms, children + 1, Self::ROUND_S_MAX);
        let round_s = (stations as f64 * turn_ms + 2.0 * delay_ms) / 1e3;
        if round_s <= most_s {
            return Ok(());
        }
        let advice = match ((most_s * 1e3 - 2.0 * delay_ms) / turn_ms) as usize {
            0 | 1 => String::new(),
            fit => format!(", or give a unit at most {} members", fit - 1),
        };
        Err(SettingError(format!(
            "the net of {} can't work. A turn takes {turn_ms:.0} ms: {air_ms:.0} ms for {bytes} B at {kbps} kbps, and a key-up and a gap of \
             {key_up_ms} ms each. With {stations} stations and a delay of {delay_ms} ms each way, a round takes {round_s:.1} s, and the most \
             is {most_s} s. Use faster radios{advice}",
            tree.name(head)
        )))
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

    /// The head of the net that this radio belongs on, if the node has a use for it. A device's is its home crew.
    pub fn net_of(&self, tree: &Topology, node: NodeId, role: Role) -> Option<NodeId> {
        let parent = tree.parent(node).filter(|_| self.allows_radio(tree.tier(node), role) && !tree.is_hosted(node))?;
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
    use crate::{Authority, Incident};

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
