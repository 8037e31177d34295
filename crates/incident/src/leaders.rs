//! The radios whose holders may give a unit's orders through its relay.

use crate::{Act, Incident, NodeId, SettingError, Settings, Tier, Topology, Tree};

pub const LEADERS_MAX: usize = 4;

impl Topology {
    /// `None` if no post has named its leaders.
    pub fn given_leaders(&self, unit: NodeId) -> Option<&[NodeId]> {
        let given = self.changes_of(unit).filter_map(|change| match &change.act {
            Act::Leaders(radios) => Some((change.version(), &radios[..])),
            _ => None,
        });
        given.max_by_key(|&(version, _)| version).map(|(_, radios)| radios)
    }
}

impl Settings {
    /// A post's choice comes first, and then the roster's. Some may have been revoked or retired since.
    pub fn leaders_of(&self, tree: &Topology, unit: NodeId) -> Vec<NodeId> {
        let listed = || {
            let names = (!self.leaders.is_empty() && !tree.is_added(unit)).then(|| self.leaders.get(&tree.name(unit)));
            names.flatten().into_iter().flatten().filter_map(|name| tree.find(name)).collect()
        };
        tree.given_leaders(unit).map_or_else(listed, <[_]>::to_vec)
    }

    pub(crate) fn check_leaders(&self, tree: &Tree) -> Result<(), SettingError> {
        let find = |name: &String| tree.find(name).filter(|&node| tree.name(node) == *name);
        for (name, leaders) in &self.leaders {
            let refuse = |advice: String| Err(SettingError(format!("[leaders] has {name:?}; {advice}")));
            if find(name).is_none_or(|unit| !tree.is_unit(unit) || tree.tier(unit) == Tier::Ic) {
                return refuse("name a crew, strike team or division as the first roster spelled it".to_owned());
            } else if leaders.len() > LEADERS_MAX {
                return refuse(format!("give it {LEADERS_MAX} leaders at most"));
            } else if let Some(other) = leaders.iter().find(|it| find(it).is_none_or(|node| tree.is_unit(node))) {
                return refuse(format!("{other:?} is no device of the first roster, so it can't lead that"));
            }
        }
        Ok(())
    }
}

impl Incident {
    /// The units that have this radio among their leaders, the highest first.
    pub fn units_naming(&self, radio: NodeId) -> Vec<NodeId> {
        let Self { tree, settings, .. } = self;
        let changed =
            tree.changes().iter().filter(|it| matches!(&it.change.act, Act::Leaders(all) if all.contains(&radio)));
        let name = (!settings.leaders.is_empty() && tree.is_listed(radio)).then(|| tree.name(radio));
        let listed = settings.leaders.iter().filter(|(_, all)| name.as_ref().is_some_and(|name| all.contains(name)));
        let units = changed.map(|it| it.change.unit).chain(listed.filter_map(|(unit, _)| self.founding.find(unit)));
        let mut units = Vec::from_iter(units.filter(|&unit| settings.leaders_of(tree, unit).contains(&radio)));
        units.sort_by_key(|&unit| (tree.tier(unit), unit));
        units.dedup();
        units
    }
}
