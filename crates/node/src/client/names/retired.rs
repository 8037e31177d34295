//! The name of a retired unit or radio may be given again, though its first bearer may still be on the ground. Whatever can't be
//! undone then takes no guess at which is meant.

use echelon_api::{ApiError, ErrorCode};
use echelon_incident::{NodeId, name};

use crate::client::{Lookup, Outcome};
use crate::replica::Replica;

impl Lookup<'_> {
    /// The units of this name that are serving, or may still be on the ground.
    pub fn units_on_the_ground(&self, name: &str) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        let founder = tree.find(&name::lower(name)).map(|unit| (unit, self.name(unit)));
        let founder = founder.iter().map(|(unit, name)| (*unit, name.as_str()));
        let mut units = name::matching(name, founder.chain(tree.added_names()));
        units.retain(|&unit| tree.is_unit(unit) && (!tree.is_retired(unit) || self.replica.lingers(unit)));
        units
    }

    /// For a change that a retired unit can have as well as a serving one.
    pub fn find_sole_unit(&self, name: &str) -> Outcome<NodeId> {
        match self.units_on_the_ground(name)[..] {
            [] => self.find_unit(name),
            [unit] => Ok(unit),
            ref units => Err(self.shared_name(name, units)),
        }
    }

    pub fn shared_name(&self, name: &str, units: &[NodeId]) -> ApiError {
        let message = format!(
            "{name:?} is the name of {}; nothing was changed. Give the code of the one that you mean",
            self.codes_and_places(units)
        );
        ApiError::new(ErrorCode::Conflict, message)
    }

    pub fn codes_and_places(&self, units: &[NodeId]) -> String {
        let tree = &self.incident.tree;
        let place = |&unit: &NodeId| {
            let fate = if tree.is_retired(unit) { " (retired, but may still be on the ground)" } else { "" };
            Some(format!("{} under {}{fate}", self.sure_code(unit), self.name(tree.parent(unit)?)))
        };
        Vec::from_iter(units.iter().filter_map(place)).join(" and ")
    }

    /// In an incident that was made from a shape, a unit's code is also its name, and so may have been given again.
    fn sure_code(&self, unit: NodeId) -> String {
        let code = self.incident.tree.code(unit);
        let is_taken = self.replica.namesakes(&code).iter().any(|&other| other != unit);
        if is_taken && self.incident.tree.is_retired(unit) { format!("{}{code}", Replica::RETIRED) } else { code }
    }

    /// One by which [`Self::find_sole_unit`] finds the unit, or the one that hosts it.
    pub fn sole_name(&self, unit: NodeId) -> String {
        let (unit, name) = (self.incident.tree.host_of(unit), self.name(unit));
        if self.find_sole_unit(&name) == Ok(unit) { name } else { self.sure_code(unit) }
    }

    /// Refuses to give out the name of a retired radio that may still be on the ground, as that would end its service.
    pub fn require_no_lingering_radio(&self, name: &str) -> Outcome<()> {
        let leaving = self.replica.leaving();
        let Some(radio) = self.replica.namesakes(name).into_iter().find(|radio| leaving.contains(radio.0)) else {
            return Ok(());
        };
        let crew = self.replica.crew_of(radio);
        let if_off = match self.incident.tree.is_retired(crew) {
            true => format!("retire {} as gone first", self.sole_name(crew)),
            false => "revoke it first".to_owned(),
        };
        let message = format!(
            "{name:?} was retired, but may still be on the ground in {}; choose another name. If that radio is off, {if_off}, \
             or ask to replace it",
            self.name(crew)
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}
