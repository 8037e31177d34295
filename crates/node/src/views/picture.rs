//! A unit's summary, and its commands.

use std::collections::BTreeSet;

use echelon_api::{ApiError, Commands, CommandsQuery, ErrorCode, ReadingSummary, StateFilter, Summary, UnitQuery};
use echelon_crdt::{Body, CommandId, Entry, IdSet, Totals};
use echelon_incident::NodeId;

use super::View;
use crate::client::Outcome;
use crate::client::digest;
use crate::replica::Published;

/// The most cancelled and expired commands that a list shows. Evacuations come first.
const PAST_COMMANDS_MAX: usize = 1_000;

impl View<'_> {
    pub(super) fn summary(&self, query: &UnitQuery) -> Outcome<Summary> {
        self.require_ready(query.stale)?;
        let is_in_view = |unit| self.replica.own_interest().touches(&self.incident.tree, unit);
        let unit = self.widest_in_view(
            query.unit.as_deref(),
            "the summaries of the units above and below it only",
            is_in_view,
        )?;
        let summary = self.replica.summarise(unit, self.now).or_else(|| self.replica.summaries.get(&unit).cloned());
        let missing = || {
            ApiError::new(
                ErrorCode::CatchingUp,
                format!("no summary of {} has reached this node yet; try again", self.name(unit)),
            )
        };
        let (at, oldest, totals, is_known) = match summary {
            Some(Published { at, oldest, totals, .. }) => (at, oldest, totals, true),
            None if query.stale.is_some() => {
                let devices = self.replica.members(unit).len() as u32;
                (None, None, Totals { devices, ..Totals::default() }, false)
            }
            None => return Err(missing()),
        };

        let catalogue = &self.incident.settings.catalogue;
        let capabilities =
            catalogue.capabilities.iter().cloned().zip(totals.capabilities).filter(|&(_, total)| total != 0);
        let readings =
            catalogue.readings.iter().zip(totals.readings).filter(|(_, stat)| stat.count > 0).map(|(kind, stat)| {
                let (sum, min, max) = (kind.value(stat.sum), kind.value(stat.min.into()), kind.value(stat.max.into()));
                (kind.name.clone(), ReadingSummary { count: stat.count.into(), sum, min, max })
            });
        let (stale, unheard) = self.staleness(unit);
        Ok(Summary {
            unit: self.name(unit),
            age_ms: self.age_ms(at),
            oldest_ms: self.age_ms(oldest),
            devices: totals.devices.into(),
            present: totals.present.into(),
            capabilities: capabilities.collect(),
            events: totals.events,
            readings: readings.collect(),
            roster_digest: digest(totals.roster_digest),
            commands_digest: digest(totals.commands_digest),
            stale: stale || !is_known,
            unheard,
            doubts: self.doubts_of_roster(unit).collect(),
        })
    }

    pub(super) fn list_commands(&self, query: &CommandsQuery) -> Outcome<Commands> {
        self.require_ready(query.stale)?;
        let mut commands = self.commands_listed(query)?;
        let unordered = self.sort_by_issuer(&mut commands).into_iter().map(|id| self.command_name(id)).collect();
        let node = query.unit.as_deref().map_or(Ok(self.me), |name| self.find_near(name))?;
        let (stale, unheard) = self.staleness_of_commands(node);
        let unit = self.replica.unit_of(node);
        Ok(Commands {
            unit: self.name(if self.larger_host(unit).is_some() { node } else { self.incident.tree.place(unit) }),
            commands: commands.into_iter().map(|command| self.show_command(command)).collect(),
            unordered,
            stale,
            unheard,
            partial: self.sight_of_commands(node),
            doubts: self.doubts_of_commands(node),
        })
    }

    pub(super) fn commands_listed(&self, query: &CommandsQuery) -> Outcome<Vec<(CommandId, &Entry, &Body)>> {
        let (replica, tree, view) = (&self.replica, &self.incident.tree, self.replica.own_interest());
        let is_in_view = |unit| view.holds_commands_of(tree, unit);
        let unit = self.unit_in_view(
            query.unit.as_deref(),
            "the commands of its own strike team and chain of command only",
            is_in_view,
        )?;
        let listed = |id: CommandId| {
            let command @ (_, entry, _) = self.in_full(id)?;
            let binds = match replica.scope(id, entry) {
                Some(_) if replica.is_from_outside(id, entry) && tree.contains(unit, id.issuer()) => true,
                Some(scope) if entry.list().is_some() && !tree.contains(unit, scope) => {
                    let is_related = |to| tree.contains(unit, replica.unit_of(to)) || tree.contains(to, unit);
                    tree.contains(scope, unit) && replica.targets_of(entry).any(is_related)
                }
                Some(scope) => {
                    tree.contains(unit, scope) || (tree.is_unit(entry.header.target) && tree.contains(scope, unit))
                }
                // Its device has left the issuer's unit. It may still show the order, and is bound again on its return.
                None => tree.contains(unit, id.issuer()),
            };
            let is_named = !self.replica.awaits_name(entry.header.target, self.now);
            let is_moving = entry.is_evacuation() && tree.unsaved_moves().next().is_some();
            let binds_on_ground = || {
                let crews = replica.devices_named_by(entry).intersection(&replica.bound_by(id, entry));
                let crews = crews.iter().map(|device| replica.crew_of(NodeId(device)));
                crews.chain(replica.ground_of(id, entry)).any(|part| tree.may_contain(unit, part))
            };
            let followed = replica.followed(id);
            let follows = IdSet::union([replica.on_roster(&followed), followed.intersection(&replica.leaving())])
                .iter()
                .map(NodeId)
                .any(|radio| self.route.interest.serves(radio) && tree.contains(unit, replica.crew_of(radio)));
            let is_ours = (binds || (is_moving && binds_on_ground())) && view.wants_body(replica, id, entry);
            (is_named && (is_ours || follows)).then_some(command)
        };
        let is_withdrawn =
            |id: &CommandId| replica.commands().get(id).is_some_and(|it| it.cancel.is_some()) && self.is_in_force(*id);
        let withdrawn = replica.withdrawn_routes().map(|(id, _)| id).filter(is_withdrawn);
        let mut commands: Vec<_> = replica.standing().chain(withdrawn).filter_map(listed).collect();
        if query.state == Some(StateFilter::All) {
            let mut past: Vec<_> = replica
                .commands()
                .iter()
                .filter(|(id, entry)| entry.is_dead() && !is_withdrawn(id))
                .filter_map(|(&id, _)| listed(id))
                .collect();
            past.sort_by_key(|(_, entry, body)| std::cmp::Reverse((body.action.is_evacuation(), entry.issued.time())));
            commands.extend(past.into_iter().take(PAST_COMMANDS_MAX));
        }
        commands.retain(|&(id, ..)| !replica.is_void_twin(id));
        let ids = BTreeSet::from_iter(commands.iter().map(|&(id, ..)| id));
        commands.retain(|&(id, ..)| !replica.is_lesser_twin(id, |twin| ids.contains(&twin)));
        Ok(commands)
    }
}
