//! Who leads a unit, and which of a leader's calls its relay answers.

use std::collections::BTreeSet;

use echelon_api::{ApiError, CommandKind, ErrorCode, Request};
use echelon_crdt::{Answers, fingerprint};
use echelon_incident::{Act, LEADERS_MAX, NodeId};

use super::{Lookup, Outcome, bad_request};

/// A fingerprint of every "unable" and every removal of an account that a relay holds for one order. It goes out with a roll call, and
/// comes back with an account, which thus names what its leader had read.
pub type SetbackMark = u64;

/// All that a leader may ask of a relay.
pub fn is_for_leaders(request: &Request) -> bool {
    match request {
        Request::Issue { command, .. } => command.kind != CommandKind::Reassign,
        Request::Cancel { .. } | Request::Account { .. } => true,
        Request::RollCall { .. } | Request::Commands(_) | Request::Tallies(_) | Request::Maydays(_) => true,
        _ => false,
    }
}

impl Lookup<'_> {
    /// Only the radio's own division is sure to hear of its revocation, so the right holds only there.
    fn may_lead(&self, radio: NodeId, unit: NodeId) -> bool {
        let (replica, tree) = (self.replica, &self.incident.tree);
        replica.is_on_roster(radio)
            && !replica.amendments.shut_out().contains(radio.0)
            && !tree.is_retired(unit)
            && tree.division_of(replica.crew_of(radio)) == tree.division_of(unit)
    }

    pub fn leads(&self, radio: NodeId, unit: NodeId) -> bool {
        self.incident.settings.leaders_of(&self.incident.tree, unit).contains(&radio) && self.may_lead(radio, unit)
    }

    /// The highest is first.
    pub fn units_led(&self) -> Vec<NodeId> {
        let named = if self.is_device { self.incident.units_naming(self.me) } else { Vec::new() };
        named.into_iter().filter(|&unit| self.may_lead(self.me, unit)).collect()
    }

    /// The units whose relays are to answer a call that this radio has been given. With none, it answers that itself. Only a roll call
    /// may have several.
    pub fn relays_for(&self, request: &Request) -> Outcome<Vec<NodeId>> {
        let (tree, led) = (&self.incident.tree, self.units_led());
        let issuer = |id: &str| Some(self.parse_command_id(id)?.issuer());
        let unit = |name: &str| Some(self.replica.unit_of(self.find(name).ok()?));
        let chosen = match request {
            _ if led.is_empty() => None,
            Request::Issue { command, .. } => {
                let names = command.targets.iter().chain([&command.target]).filter(|name| !name.is_empty());
                let about = names.map(|name| unit(name)).chain(command.replaces.iter().map(|id| issuer(id)));
                self.lowest_over(&led, about).or(led.first().copied())
            }
            Request::Cancel { id, .. } => self.lowest_over(&led, [issuer(id)]).or(led.first().copied()),
            Request::RollCall { query, .. } if query.own == Some(true) => None,
            Request::RollCall { id, .. } => return Ok(self.relays_of_roll_call(&led, id)),
            // It goes where its roll call is read, as it names what was read there.
            Request::Account { id, account, .. } => {
                let (read_at, crews) =
                    (self.relays_of_roll_call(&led, id), account.names.iter().map(|name| unit(name)));
                let is_issuers = self.lowest_over(&led, [issuer(id)]);
                let over_all = self.lowest_over(&read_at, crews.clone()).or(self.lowest_over(&led, crews.clone()));
                let each = Option::<BTreeSet<_>>::from_iter(crews.map(|crew| self.lowest_over(&read_at, [crew])));
                if let Some(units) = each.filter(|units| units.len() > 1 && is_issuers.or(over_all).is_none()) {
                    let units = Vec::from_iter(units.into_iter().map(|unit| self.name(unit))).join(" and ");
                    let message =
                        format!("these are of {units}, which have a relay each; give one account for each unit");
                    return Err(bad_request(message + ". Nothing was sent"));
                }
                is_issuers.or(over_all).or(read_at.first().copied())
            }
            Request::Commands(query) | Request::Tallies(query) => {
                self.lowest_over(&led, [query.unit.as_deref().and_then(unit)])
            }
            // The radio has those of its own strike team.
            Request::Maydays(query) => {
                let is_far = |&unit: &NodeId| !tree.contains(tree.team_of(self.replica.unit_of(self.me)), unit);
                self.lowest_over(&led, [query.unit.as_deref().and_then(unit).filter(is_far)])
            }
            _ => None,
        };
        match chosen {
            Some(unit) if !is_for_leaders(request) => {
                let message = format!("a leader can't reassign anyone; call the node of {}", self.name(unit));
                Err(ApiError::new(ErrorCode::Forbidden, message))
            }
            chosen => Ok(chosen.into_iter().collect()),
        }
    }

    /// The lowest of `among` that has all these units, as that is the nearest. None has one that is unknown.
    fn lowest_over(&self, among: &[NodeId], units: impl IntoIterator<Item = Option<NodeId>>) -> Option<NodeId> {
        let units = Option::<Vec<_>>::from_iter(units).filter(|units| !units.is_empty())?;
        among.iter().copied().rfind(|&top| units.iter().all(|&unit| self.incident.tree.contains(top, unit)))
    }

    /// An order from above them may be for any of the units that this radio leads, and the radio may not hold it.
    fn relays_of_roll_call(&self, led: &[NodeId], order: &str) -> Vec<NodeId> {
        let (tree, id) = (&self.incident.tree, self.parse_command_id(order));
        let is_top = |&unit: &NodeId| led.iter().all(|&other| other == unit || !tree.contains(other, unit));
        let tops = Vec::from_iter(led.iter().copied().filter(is_top));
        let target = id.and_then(|id| self.replica.commands().get(&id)).map(|entry| entry.header.target);
        let only = self.lowest_over(led, [id.map(|id| id.issuer())]);
        let only = only.or(self.lowest_over(&tops, [target.filter(|&target| tree.is_unit(target))]));
        only.map_or(tops, |unit| vec![unit])
    }

    /// There is no mark while an account would have nothing to override.
    pub fn setback_mark(&self, known: &Answers) -> Option<SetbackMark> {
        let unables = Vec::from_iter(known.unables_of(known.radios_set_back().iter().map(NodeId)));
        let removals = BTreeSet::from_iter(known.removals().map(|it| it.id()));
        (!unables.is_empty() || !removals.is_empty()).then(|| fingerprint(&(unables, removals)))
    }

    pub fn mark_of_roll_call(&self, order: &str) -> Option<SetbackMark> {
        self.setback_mark(&self.replica.answers_of(self.find_command(order).ok()?.0))
    }

    /// Those who have been revoked or retired are left out.
    pub(super) fn leader_names(&self, radios: &[NodeId]) -> Vec<String> {
        let serves = |radio: &&NodeId| !self.replica.amendments.retired().contains(radio.0);
        radios.iter().filter(serves).map(|&radio| self.name(radio)).collect()
    }

    /// On a post.
    pub fn read_leaders(&self, unit: NodeId, names: &[String]) -> Outcome<Act> {
        let (tree, unit_name) = (&self.incident.tree, self.name(unit));
        if tree.is_post(unit) {
            return Err(bad_request(format!(
                "{unit_name} is a command post; only a crew, strike team or division has leaders"
            )));
        }
        let (mut radios, present) = (Vec::new(), self.incident.settings.leaders_of(tree, unit));
        for name in names {
            let radio = self.find_target(name)?;
            if tree.is_unit(radio) {
                return Err(bad_request(format!(
                    "{name} is a unit; name the radio of the person who leads {unit_name}"
                )));
            } else if !self.replica.rivals(radio).is_empty() || self.replica.amendments.contested().contains(radio.0) {
                let message = format!("two radios share the name or id of {name}, so revoke one first");
                return Err(ApiError::new(ErrorCode::Conflict, message));
            } else if !self.may_lead(radio, unit) && !present.contains(&radio) {
                let message =
                    format!("{name} is not on the roster of the division of {unit_name}, so it can't lead that");
                return Err(ApiError::new(ErrorCode::Conflict, message));
            }
            radios.extend((!radios.contains(&radio)).then_some(radio));
        }
        if radios.len() > LEADERS_MAX {
            let message = format!(
                "{unit_name} would have {} leaders, and the most is {LEADERS_MAX}; remove one first",
                radios.len()
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        Ok(Act::Leaders(radios))
    }
}
