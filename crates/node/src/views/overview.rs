//! Reads that give a display all that it shows of a large unit in a few calls.

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::{
    Command, CommandKind, CommandsQuery, DeviceColumns, Reply, StateFilter, Summaries, Tallies, Tally, UnitQuery,
    UnitRow, Whereabouts,
};
use echelon_crdt::{Action, Body, CommandId, Detail, Entry};
use echelon_incident::NodeId;

use super::View;
use super::listing::{Lane, Read, Rows};
use crate::client::Outcome;
use crate::replica::cleared_by;
use echelon_crdt::IdSet;

const TALLIES_MAX: usize = 200;
/// This many standing evacuations need not wait for their turn.
const EVACUATIONS_FIRST: usize = 150;

struct WhereaboutsRows {
    all: Whereabouts,
    /// Each unit comes after its parent.
    places: BTreeMap<NodeId, u32>,
    units: BTreeMap<u32, UnitRow>,
}

impl Rows for WhereaboutsRows {
    fn add(&mut self, view: &View, id: NodeId) {
        let (tree, devices) = (&view.incident.tree, &mut self.all.devices);
        let parent = view.replica.parent_of(id).and_then(|parent| self.places.get(&tree.host_of(parent)).copied());
        if let Some(&place) = self.places.get(&id) {
            self.units.insert(place, UnitRow { name: view.name(id), tier: tree.tier(id).name().to_owned(), parent });
            return;
        }
        // It may have left since the read began.
        let Some(crew) = parent else { return };
        let (point, age_ms) = view.last_position(id);
        devices.off_shift.extend(view.is_off_shift(id).then_some(devices.name.len() as u32));
        devices.name.push(view.name(id));
        devices.crew.push(crew);
        devices.present.push(view.replica.is_present(id));
        devices.lat.push(point.map(|point| point.lat));
        devices.lon.push(point.map(|point| point.lon));
        devices.age_ms.push(age_ms);
        devices.kind.push(view.replica.listing(id).map(|listing| listing.kind.to_owned()).unwrap_or_default());
    }

    fn finish(self: Box<Self>) -> Reply {
        Reply::Whereabouts(Whereabouts { units: self.units.into_values().collect(), ..self.all })
    }
}

impl View<'_> {
    pub(super) fn summaries(&self, query: &UnitQuery) -> Outcome<Summaries> {
        let mut summaries = vec![self.summary(query)?];
        let unit = query.unit.as_deref().map_or(Ok(self.replica.unit_of(self.me)), |name| self.find_near(name))?;
        let tree = &self.incident.tree;
        let is_held =
            |&child: &NodeId| tree.is_unit(child) && tree.contains(self.me, child) && self.replica.is_in_picture(child);
        for child in tree.named_children(unit).into_iter().filter(is_held) {
            summaries.push(self.summary(&UnitQuery { unit: Some(self.sure_name(child)), stale: query.stale })?);
        }
        Ok(Summaries { summaries })
    }

    pub(super) fn whereabouts(&self, query: &UnitQuery) -> Outcome<Read> {
        self.require_ready(query.stale)?;
        let (tree, node) = (&self.incident.tree, self.own_or_below(query.unit.as_deref(), "positions")?);
        let units = tree.units_in(tree.place(self.replica.unit_of(node)));
        let units = units.iter().map(NodeId).filter(|&unit| self.replica.is_in_picture(unit));
        let units: IdSet = units.map(|unit| tree.host_of(unit).0).collect();
        let mut top_down: Vec<NodeId> = units.iter().map(NodeId).collect();
        top_down.sort_by_key(|&unit| tree.rank(unit));
        let (ids, places) =
            (IdSet::union([units, self.replica.members(node)]), top_down.into_iter().zip(0..).collect());
        let (stale, unheard) = self.staleness(node);
        let all = Whereabouts { units: Vec::new(), devices: DeviceColumns::default(), stale, unheard };
        Ok(Read::listing(Lane::Picture, ids, WhereaboutsRows { all, places, units: BTreeMap::new() }))
    }

    /// Those in a device's inbox that have not been swept.
    fn commands_entered(&self, query: &CommandsQuery) -> Vec<(CommandId, &Entry, &Body)> {
        let is_cancelled_alone = |&id: &CommandId| self.own.has_cancellation(id) && !self.own.inbox.has(id);
        let entered = self.own.inbox.ids().chain(self.replica.cancelled().filter(is_cancelled_alone));
        let held = entered.filter(|id| !self.own.unshown.contains(id)).filter_map(|id| self.in_full(id));
        held.filter(|&(id, ..)| query.state == Some(StateFilter::All) || self.is_in_force(id)).collect()
    }

    /// `commands` are newest first. Each kind and state takes its turn, so that no flood of one hides another.
    /// Cancellations that some device lacks have a turn of their own.
    fn keep_a_share_of_each(&self, commands: &mut Vec<(CommandId, &Entry, &Body)>) {
        if commands.len() <= TALLIES_MAX {
            return;
        }
        let (mut counts, mut turns) = (BTreeMap::new(), BTreeMap::new());
        for &(id, entry, body) in commands.iter() {
            let (kind, _) = self.describe_action(&body.action);
            let may_be_obeyed = entry.cancel.is_some() && !self.roll(id, entry).pending.is_empty();
            let count: &mut usize = counts.entry((kind, !self.is_in_force(id), may_be_obeyed)).or_default();
            let lead = if kind == CommandKind::Evacuate && self.is_in_force(id) { EVACUATIONS_FIRST } else { 0 };
            turns.insert(id, count.saturating_sub(lead));
            *count += 1;
        }
        let mut ids = Vec::from_iter(commands.iter().map(|&(id, ..)| id));
        ids.sort_by_key(|id| turns[id]);
        let kept = BTreeSet::from_iter(&ids[..TALLIES_MAX]);
        commands.retain(|(id, ..)| kept.contains(id));
    }

    /// Those that were for this unit in a chain that it has left, and are not among the `listed`.
    fn former_evacuations(&self, listed: &[(CommandId, &Entry, &Body)]) -> Vec<Command> {
        let tree = &self.incident.tree;
        let (mut ever, mut next) = (BTreeSet::new(), Vec::from_iter((!self.is_device).then_some(self.me)));
        while let Some(unit) = next.pop() {
            if ever.insert(unit) {
                next.extend(tree.parents_ever(unit));
            }
        }
        let is_left = |unit: NodeId| ever.contains(&unit) && !tree.contains(unit, self.me);
        let is_former = |&(id, entry, _): &(CommandId, &Entry, &Body)| {
            let was_for_it =
                |to| is_left(to) || (is_left(id.issuer()) && tree.contains(self.me, self.replica.unit_of(to)));
            entry.is_evacuation()
                && self.replica.targets_of(entry).any(was_for_it)
                && listed.iter().all(|(other, ..)| *other != id)
        };
        let standing = self.replica.standing().filter_map(|id| self.in_full(id));
        standing.filter(is_former).map(|command| self.show_command(command)).collect()
    }

    pub(super) fn tallies(&self, query: &CommandsQuery) -> Outcome<Tallies> {
        self.require_ready(query.stale)?;
        let mut commands = if self.is_device { self.commands_entered(query) } else { self.commands_listed(query)? };
        let (total, former) = (commands.len() as u64, self.former_evacuations(&commands));
        let standing = commands.iter().filter(|&&(id, ..)| self.is_in_force(id)).count() as u64;
        let unordered = self.sort_newest_first(&mut commands);
        self.keep_a_share_of_each(&mut commands);
        commands.sort_by_key(|&(id, entry, body)| match body.action {
            _ if body.action.is_evacuation() && self.is_in_force(id) => 0,
            Action::Reassign { .. } | Action::ReassignUnlisted { .. } if !entry.is_dead() => 1,
            _ => 2,
        });
        let node = query.unit.as_deref().map_or(Ok(self.me), |name| self.find_near(name))?;
        let (stale, unheard) = self.staleness_of_commands(node);
        let tally = |&(id, entry, body): &(CommandId, &Entry, &Body)| {
            let roll = self.roll(id, entry);
            let said = self.replica.receipts.get(&id).and_then(|receipts| receipts.said(self.me));
            let (partial, safety) = (self.sight_of_roll_call(id, entry), self.safety(id, entry, &roll));
            Tally {
                command: self.show_command((id, entry, body)),
                age_ms: self.age_ms(entry.issued.known()),
                unordered: unordered.contains(&id),
                expires_s: entry.header.expires_s,
                clears: cleared_by(entry).map(|(mayday, _)| self.mayday_name(mayday)),
                applied: roll.applied.len(),
                accepted: roll.accepted.len(),
                unable: roll.unable.len(),
                safe: safety.as_ref().map(|safety| safety.safe.len()),
                accounted: safety.as_ref().map(|safety| safety.accounted.len()),
                not_safe: safety.map(|safety| self.replica.head_count(&safety.not_safe)),
                withdrawn: said.is_some_and(|said| said.detail == Detail::Withdrawn),
                pending: self.replica.head_count(&roll.pending),
                left: self.replica.head_count(&roll.left),
                outside: entry.area().map(|_| roll.outside.len()),
                released: self.replica.head_count(&roll.released),
                maybe_left: roll.maybe_left.len(),
                maybe_targets: roll.maybe_targets.len(),
                answer_version: said.map(|said| said.version),
                answer_mark: self.own_answers(id, &Default::default()).mark(),
                targets_age_ms: self.targets_age_ms(id, entry).filter(|_| !stale && partial.is_none()),
                partial,
            }
        };
        let tallies = commands.iter().map(tally).collect();
        Ok(Tallies {
            tallies,
            // The daemon adds it.
            duty_age_ms: None,
            duty_version: self.is_device.then(|| self.replica.card(self.me).past.duty.0),
            former: if node == self.me { former } else { Vec::new() },
            total,
            standing,
            stale,
            unheard,
            partial: self.sight_of_commands(node),
            doubts: self.doubts_of_commands(node),
        })
    }
}
