//! Which orders a new one replaces, and what replies say of a changed route.

use std::collections::BTreeSet;
use std::sync::Arc;

use echelon_api::{ApiError, CommandKind, CommandState, Doubt, ErrorCode, NewCommand, Request};
use echelon_crdt::{Action, Audience, CommandId, Entry, Fate, Point, Route};
use echelon_incident::NodeId;

use super::{Lookup, Outcome, bad_request, parse_position};

fn conflict(message: String) -> ApiError {
    ApiError::new(ErrorCode::Conflict, message)
}

pub(super) fn parse_zone(command: &NewCommand) -> Outcome<Option<Point>> {
    if command.kind != CommandKind::Evacuate && (command.zone.is_some() || !command.replaces.is_empty()) {
        return Err(bad_request("only an evacuation takes `zone` or `replaces`; leave it out"));
    }
    let refuse = |_| bad_request("the zone is not on Earth; give its latitude and longitude in degrees of WGS 84");
    command.zone.map(parse_position).transpose().map_err(refuse)
}

/// An order that has neither a zone nor an order to replace keeps the form that it has always had.
pub(super) fn action_of(
    kind: CommandKind,
    audience: Option<Audience>,
    zone: Option<Point>,
    replaces: Box<[CommandId]>,
) -> Option<Action> {
    if zone.is_some() || !replaces.is_empty() {
        return Some(Action::Routed(Arc::new(Route { audience, zone, replaces, leader: None })));
    }
    Some(Action::Narrowed { is_evacuation: kind == CommandKind::Evacuate, audience: Arc::new(audience?) })
}

impl Lookup<'_> {
    /// One command for each target that the old orders have. They have several only if a name was given to several.
    pub(super) fn replacing(
        &self,
        command: &NewCommand,
        zone: Option<Point>,
    ) -> Outcome<Vec<(NodeId, Option<Action>)>> {
        if !command.target.is_empty() || !command.targets.is_empty() || command.area.is_some() {
            let message =
                "a replacement is for those whom the old order binds; leave out `target`, `targets` and `area`";
            return Err(bad_request(message));
        }
        let named = command.replaces.iter().map(|name| self.replaceable(name)).collect::<Outcome<Vec<_>>>()?;
        let with_twins = |id| self.replica.twins(id).map(|(twin, _)| twin).chain([id]);
        let with_earlier = |id: CommandId| self.replica.commands()[&id].replaces().iter().copied().chain([id]);
        let evacuation_of = |id| BTreeSet::from_iter(with_twins(id).flat_map(with_earlier));
        if let Some(&other) = named.iter().find(|&&id| evacuation_of(id).is_disjoint(&evacuation_of(named[0]))) {
            let [one, other] = [named[0], other].map(|id| self.command_name(id));
            return Err(bad_request(format!("{one} and {other} are different evacuations; replace each by itself")));
        }
        let olds = BTreeSet::from_iter(named.iter().copied().flat_map(with_twins));
        let entry = |id: &CommandId| &self.replica.commands()[id];
        let mut all = Vec::new();
        for target in BTreeSet::from_iter(olds.iter().map(|id| entry(id).header.target)) {
            let olds = Vec::from_iter(olds.iter().copied().filter(|id| entry(id).header.target == target));
            let mut seen = BTreeSet::new();
            let is_ours = |id: &CommandId| self.incident.tree.has_ever_commanded(self.me, id.issuer());
            let replaces: Box<[_]> =
                olds.iter().copied().flat_map(with_earlier).filter(|&id| seen.insert(id)).filter(is_ours).collect();
            if replaces.len() > Route::REPLACES_MAX {
                let most = Route::REPLACES_MAX;
                let message = format!(
                    "this route has been changed {most} times; give a new evacuation, and then cancel this one"
                );
                return Err(ApiError::new(ErrorCode::TooLarge, message));
            }
            let audience = entry(&olds[0]).body.as_ref().and_then(|body| body.action.audience()).cloned();
            all.push((target, action_of(command.kind, audience, zone, replaces)));
        }
        Ok(all)
    }

    fn replaceable(&self, name: &str) -> Outcome<CommandId> {
        let (id, entry, _) = self.find_command(name)?;
        if !entry.is_evacuation() {
            return Err(bad_request(format!(
                "{name} is not an evacuation, so it can't be replaced; cancel it, and give another"
            )));
        }
        self.require_authority_over(id, "replace")?;
        let ended = |how| {
            conflict(format!("{name} {how}, so nothing was replaced; give a new evacuation if people must leave"))
        };
        match self.replica.routes().fate(id) {
            Fate::Replaced => Err(self.already_replaced(id, "replace")),
            Fate::Cancelled => Err(ended("has been cancelled")),
            Fate::Expired => Err(ended("has expired")),
            Fate::Standing | Fate::AwaitsRival | Fate::LostRivals => Ok(id),
        }
    }

    pub fn require_authority_over(&self, id: CommandId, verb: &str) -> Outcome<()> {
        if self.incident.tree.may_command(self.me, id.issuer()) {
            return Ok(());
        }
        let above = if self.incident.tree.is_post(id.issuer()) { "" } else { " or a unit above it" };
        let message = format!("only {}{above} can {verb} this command", self.name(id.issuer()));
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    pub fn already_replaced(&self, id: CommandId, verb: &str) -> ApiError {
        let (name, by) =
            (self.command_name(id), self.command_names(self.replica.routes().replaced_by(id)).join(" and "));
        let advice = match self.replica.routes().in_force(id).next() {
            Some(_) => format!("{verb} that instead"),
            None => "that evacuation is over".to_owned(),
        };
        conflict(format!("{name} has been replaced by {by}, so nothing was changed; {advice}"))
    }

    pub fn command_names(&self, ids: impl IntoIterator<Item = CommandId>) -> Vec<String> {
        ids.into_iter().map(|id| self.command_name(id)).collect()
    }

    /// A void order replaces nothing.
    pub fn names_replaced_by(&self, id: CommandId, action: &Action) -> Vec<String> {
        if self.replica.is_void_route(id) { Vec::new() } else { self.command_names(action.replaces().iter().copied()) }
    }

    /// The orders whose fate a write depends on.
    pub fn orders_named_by(&self, request: &Request) -> Vec<CommandId> {
        let names = match request {
            Request::Issue { command, .. } => &command.replaces[..],
            Request::Cancel { id, .. } | Request::Account { id, .. } => std::slice::from_ref(id),
            _ => &[],
        };
        names.iter().filter_map(|name| self.parse_command_id(name)).collect()
    }

    /// For a cancellation that has just been asked for, the other routes that stand. Its caller means to keep those.
    pub fn rivals_seen_by(&self, request: &Request) -> Vec<CommandId> {
        let Request::Cancel { id, .. } = request else { return Vec::new() };
        self.parse_command_id(id).map(|id| self.replica.rivals_of(id)).unwrap_or_default()
    }

    /// `entry` may be a draft, which is ahead of the replica.
    pub(super) fn state_of(&self, id: CommandId, entry: &Entry) -> CommandState {
        let is_held = self.replica.commands().get(&id).is_some_and(|held| held.cancel == entry.cancel);
        match is_held.then(|| self.replica.routes().fate(id)) {
            Some(Fate::Replaced) => CommandState::Replaced,
            Some(fate) if fate.is_in_force() => CommandState::Standing,
            _ if entry.has_lapsed(id) => CommandState::Expired,
            _ if entry.cancel.is_some() => CommandState::Cancelled,
            _ if entry.expired => CommandState::Expired,
            _ => CommandState::Standing,
        }
    }

    pub fn doubt_of_route(&self, id: CommandId, entry: &Entry) -> Option<Doubt> {
        entry.replaces().first()?;
        let rivals = self.replica.rivals_of(id);
        match self.replica.routes().fate(id) {
            Fate::Standing if !rivals.is_empty() => {
                let issuers = BTreeSet::from_iter(rivals.iter().map(|rival| self.name(rival.issuer())));
                let advice = match self.is_device {
                    true => "Leave now, and ask your crew boss which to take.",
                    false => "Give one replacement that names both, or cancel one.",
                };
                let issuers = Vec::from_iter(issuers).join(" and ");
                let text = format!(
                    "This evacuation also has another route, which {issuers} gave unaware of this one. {advice}"
                );
                Some(Doubt::new("rival_route", text).about(self.command_names(rivals)))
            }
            Fate::AwaitsRival => {
                let text = "This route has been cancelled, but the evacuation has not. Its other route has yet to come. Go on \
                            leaving, and ask which way.";
                Some(Doubt::new("route_withdrawn", text).about(self.command_names(entry.rivals_left().iter().copied())))
            }
            Fate::LostRivals => {
                let advice = match self.is_device {
                    true => "Go on leaving, and ask which way.",
                    false => "Replace this order to give a route, or cancel it again to call the evacuation off.",
                };
                let text = format!(
                    "Each route was cancelled in favour of another, so the evacuation goes on with none. {advice}"
                );
                Some(Doubt::new("route_withdrawn", text))
            }
            _ => None,
        }
    }
}
