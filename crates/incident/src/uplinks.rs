//! The rates of uplinks that are not the incident's radios, such as satellite and cellular ones.

use crate::{Act, Incident, NodeId, SettingError, Settings, Tier, Topology, Tree, within};

/// Refuses a rate that no link may be given.
pub fn check_kbps(key: &str, kbps: f64) -> Result<(), SettingError> {
    within(key, kbps, 1.0..=1e6)
}

/// A node's tier, and the rate of its uplink if that has one of its own.
pub type Uplink = (Tier, Option<f64>);

/// The rate of a link, or `None` where the usual one holds.
///
/// It is the slower end's. An upper end with no rate limits nothing, and a device's link is no part of its crew's uplink.
pub fn link_kbps(mut ends: [Uplink; 2], usual_kbps: f64) -> Option<f64> {
    ends.sort_by_key(|&(tier, kbps)| (tier, kbps.is_none()));
    match ends {
        [(_, None), (_, lower)] | [_, (Tier::Device, lower)] => lower,
        [(_, Some(upper)), (_, Some(lower))] => Some(lower.min(upper)),
        [(_, Some(upper)), (_, None)] => (upper < usual_kbps).then_some(upper),
    }
}

impl Act {
    pub fn rate(kbps: f64) -> Result<Self, SettingError> {
        check_kbps("kbps", kbps).map(|()| Self::Rate { bits_per_s: (kbps * 1e3).round() as u32 })
    }

    pub fn kbps(&self) -> Option<f64> {
        if let Self::Rate { bits_per_s } = *self { Some(f64::from(bits_per_s) / 1e3) } else { None }
    }
}

impl Topology {
    /// The rate that a post has given a unit's uplink.
    pub fn given_kbps(&self, unit: NodeId) -> Option<f64> {
        let given = self.changes_of(unit).filter_map(|change| change.act.kbps().map(|kbps| (change.version(), kbps)));
        given.max_by_key(|&(version, _)| version).map(|(_, kbps)| kbps)
    }
}

impl Settings {
    /// A post's choice comes first, then the roster's, and then the tier's rate.
    pub fn kbps_of(&self, tree: &Topology, node: NodeId) -> Option<f64> {
        let listed = || {
            let may_be_listed = !self.unit_kbps.is_empty() && tree.is_unit(node) && !tree.is_added(node);
            may_be_listed.then(|| self.unit_kbps.get(&tree.name(node)))?
        };
        tree.given_kbps(node).or_else(|| listed().or(self.uplink_kbps.get(&tree.tier(node))).copied())
    }

    /// Refuses a rate for `whom` if its uplink is a net. One that works directly for a higher unit has a private link.
    pub fn check_private_uplink(&self, whom: &str, tier: Tier, is_direct: bool) -> Result<(), SettingError> {
        if !is_direct && self.net.as_ref().is_some_and(|net| net.carries(tier)) {
            let cause = "that uplink is a shared net, which has one rate for all its stations";
            return Err(SettingError(format!("no rate can be given for {whom}, as {cause}")));
        }
        Ok(())
    }

    pub fn check_uplinks(&self) -> Result<(), SettingError> {
        if self.uplink_kbps.contains_key(&Tier::Ic) {
            return Err(SettingError("uplink_kbps.ic can't be set, as a command post has no uplink".to_owned()));
        }
        for (&tier, &kbps) in &self.uplink_kbps {
            let key = format!("uplink_kbps.{}", tier.name());
            check_kbps(&key, kbps)?;
            self.check_private_uplink(&key, tier, false)?;
        }
        self.unit_kbps.iter().try_for_each(|(name, &kbps)| check_kbps(&format!("unit_kbps.{name:?}"), kbps))
    }

    /// Refuses a rate or a leader for a unit that the founding tree lacks, and a rate for one that it has on a net.
    pub fn check_units(&self, tree: &Tree) -> Result<(), SettingError> {
        self.check_leaders(tree)?;
        self.unit_kbps.keys().try_for_each(|name| {
            let Some(unit) = tree.find(name).filter(|&node| tree.is_unit(node) && tree.name(node) == *name) else {
                return Err(SettingError(format!(
                    "[unit_kbps] has {name:?}; name a unit as the first roster spelled it"
                )));
            };
            self.check_private_uplink(name, tree.tier(unit), tree.named_parent(unit) != tree.parent(unit))
        })
    }
}

impl Incident {
    /// The rate of the private link between two nodes in different processes, or `None` where the radios' holds.
    pub fn link_kbps(&self, ends: [NodeId; 2]) -> Option<f64> {
        let Self { tree, settings, .. } = self;
        let hosts = ends.map(|end| tree.host_of(end));
        let between_posts = ends.iter().all(|&end| tree.is_post(end)).then_some(settings.posts_kbps);
        let uplinks = hosts.map(|host| (tree.tier(host), settings.kbps_of(tree, host)));
        link_kbps(uplinks, between_posts.unwrap_or(settings.radio.kbps)).or(between_posts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tier::{Crew, Device, Strike};

    #[test]
    fn both_ends_find_the_slower_rate() {
        let cases = [
            ((Strike, None), (Crew, Some(900.0)), Some(900.0)),
            ((Strike, Some(64.0)), (Crew, Some(900.0)), Some(64.0)),
            ((Strike, Some(900.0)), (Crew, None), None),
            ((Strike, Some(9.6)), (Crew, None), Some(9.6)),
            ((Crew, Some(900.0)), (Crew, None), None),
            ((Crew, Some(2.4)), (Device, None), None),
        ];
        for (one, other, kbps) in cases {
            assert_eq!([link_kbps([one, other], 20.0), link_kbps([other, one], 20.0)], [kbps; 2], "{one:?} {other:?}");
        }
    }
}
