//! The rates of uplinks that are not the incident's radios, such as satellite and cellular ones.

use crate::{Act, Incident, NodeId, SettingError, Settings, Tier, Topology, Tree, within};

/// Refuses a rate that no link may be given.
pub fn check_kbps(key: &str, kbps: f64) -> Result<(), SettingError> {
    within(key, kbps, 1.0..=1e6)
}

/// The rate of a link, from each end's tier and the rate of its uplink. `None` where the radios' holds.
///
/// It is the slower end's. An upper end with no rate limits nothing, and a device's link is no part of its crew's uplink.
pub fn link_kbps(mut ends: [(Tier, Option<f64>); 2], radio_kbps: f64) -> Option<f64> {
    ends.sort_by_key(|&(tier, kbps)| (tier, kbps.is_none()));
    match ends {
        [(_, None), (_, lower)] | [_, (Tier::Device, lower)] => lower,
        [(_, Some(upper)), (_, Some(lower))] => Some(lower.min(upper)),
        [(_, Some(upper)), (_, None)] => (upper < radio_kbps).then_some(upper),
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

impl Settings {
    /// A post's word comes first, then the roster's, and then the tier's rate.
    pub fn kbps_of(&self, tree: &Topology, node: NodeId) -> Option<f64> {
        let given = tree.changes_of(node).filter_map(|change| Some((change.version(), change.act.kbps()?)));
        let listed = || {
            let may_be_listed = !self.unit_kbps.is_empty() && tree.is_unit(node) && !tree.is_added(node);
            may_be_listed.then(|| self.unit_kbps.get(&tree.name(node)))?
        };
        let set = || listed().or(self.uplink_kbps.get(&tree.tier(node))).copied();
        given.max_by_key(|&(version, _)| version).map(|(_, kbps)| kbps).or_else(set)
    }

    pub(crate) fn check_uplinks(&self) -> Result<(), SettingError> {
        if self.uplink_kbps.contains_key(&Tier::Ic) {
            return Err(SettingError("uplink_kbps.ic can't be set, as a command post has no uplink".to_owned()));
        }
        let tiers = self.uplink_kbps.iter().map(|(tier, kbps)| (format!("uplink_kbps.{}", tier.name()), kbps));
        let units = self.unit_kbps.iter().map(|(name, kbps)| (format!("unit_kbps.{name:?}"), kbps));
        tiers.chain(units).try_for_each(|(key, &kbps)| check_kbps(&key, kbps))
    }

    /// Refuses a rate for a unit that the founding tree lacks.
    pub fn check_units(&self, tree: &Tree) -> Result<(), SettingError> {
        let is_unit = |name: &str| tree.find(name).is_some_and(|node| tree.is_unit(node) && tree.name(node) == name);
        self.unit_kbps.keys().find(|name| !is_unit(name)).map_or(Ok(()), |name| {
            Err(SettingError(format!("[unit_kbps] has {name:?}; name a unit as the first roster spelled it")))
        })
    }
}

impl Incident {
    /// As [`link_kbps`], for two nodes in different processes.
    pub fn link_kbps(&self, ends: [NodeId; 2]) -> Option<f64> {
        let Self { tree, settings, .. } = self;
        let hosts = ends.map(|end| tree.host_of(end));
        link_kbps(hosts.map(|host| (tree.tier(host), settings.kbps_of(tree, host))), settings.radio.kbps)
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
