//! The replica's commands: whom each binds, when it expires, and its part in the digests.

mod evacuation;
mod findings;
mod followed;
mod old_reassignments;
mod routes;
mod said_expired;
mod twins;

use std::collections::BTreeSet;
use std::sync::Arc;

use echelon_crdt::{
    CommandId, CommandLog, Entry, IdSet, IssuedAt, Join, Receipts, StreamId, Sweep, Sweeps, Time, fingerprint,
};
use echelon_incident::{NodeId, Topology};

pub use self::findings::Finding;
pub(super) use self::followed::TakenAlong;
use super::Replica;
use crate::replica::repack::repack;

/// Whether a unit has a node in it, as far as a crew there goes.
type Contains = fn(&Topology, NodeId, NodeId, NodeId) -> bool;
const ON_PAPER: Contains = |tree, unit, node, _| tree.contains(unit, node);

impl Replica {
    pub fn is_of_device(&self) -> bool {
        self.tree().is_device(self.me)
    }

    pub fn commands(&self) -> &CommandLog {
        &self.commands
    }

    pub fn own_commands(&self) -> impl Iterator<Item = (&CommandId, &Entry)> {
        self.commands.range(CommandId::all_of(self.me))
    }

    /// The unit that a command is aimed at. For a device that is its crew, for as long as it is under the issuer. Every route of an
    /// evacuation has that of the first, whoever gave it.
    pub fn scope(&self, id: CommandId, entry: &Entry) -> Option<NodeId> {
        Some(self.unit_of(self.amendments.current_radio(entry.header.target)))
            .filter(|&unit| self.tree().may_command(entry.first_order(id).issuer(), unit))
    }

    /// Whether it is a route whose issuer is no longer above its scope. Only its body then shows whom it is for.
    pub fn is_from_outside(&self, id: CommandId, entry: &Entry) -> bool {
        !entry.replaces().is_empty()
            && self.scope(id, entry).is_some_and(|unit| !self.tree().may_command(id.issuer(), unit))
    }

    pub fn binds(&self, id: CommandId, entry: &Entry, device: NodeId) -> bool {
        self.binds_in(id, entry, device, self.crew_of(device))
    }

    /// Whether it binds a call sign in the crew where this radio is, or was when it was replaced.
    pub fn binds_where_left(&self, id: CommandId, entry: &Entry, radio: NodeId) -> bool {
        self.binds_in(id, entry, self.amendments.current_radio(radio), self.crew_of(radio))
    }

    fn is_within(&self, id: CommandId, entry: &Entry, device: NodeId, crew: NodeId) -> bool {
        self.is_within_by(ON_PAPER, id, entry, device, crew)
    }

    fn is_within_by(&self, contains: Contains, id: CommandId, entry: &Entry, device: NodeId, crew: NodeId) -> bool {
        let (tree, target) = (self.tree(), entry.header.target);
        if self.amendments.current_radio(target) == device {
            tree.is_unit(id.issuer()) && contains(tree, entry.first_order(id).issuer(), crew, crew)
        } else {
            self.names_crew_by(contains, id, entry, crew, self.amendments.with_predecessors(device))
        }
    }

    /// Whether a command to a unit is for this crew, or for one of these radios in it.
    fn names_crew_by(
        &self,
        contains: Contains,
        id: CommandId,
        entry: &Entry,
        crew: NodeId,
        radios: impl IntoIterator<Item = NodeId>,
    ) -> bool {
        let (tree, target) = (self.tree(), entry.header.target);
        let is_on = |list: &IdSet| {
            let mut by_other_chains = list.iter().map(NodeId).take_while(|_| tree.unsaved_moves().next().is_some());
            tree.lineage(crew).chain(radios).any(|node| list.contains(node.0))
                || by_other_chains.any(|unit| contains(tree, unit, crew, crew))
        };
        tree.is_unit(target)
            && contains(tree, target, crew, crew)
            && contains(tree, entry.first_order(id).issuer(), target, crew)
            && entry.list().is_none_or(is_on)
    }

    /// Whether it would bind a radio that joined this crew.
    pub fn binds_anyone_in(&self, id: CommandId, entry: &Entry, crew: NodeId) -> bool {
        let contains = if entry.is_evacuation() { Topology::may_contain_by } else { ON_PAPER };
        !entry.is_reassignment() && self.names_crew_by(contains, id, entry, crew, [])
    }

    /// Whether an evacuation binds a device only because it follows it.
    pub fn only_follows(&self, id: CommandId, entry: &Entry, device: NodeId) -> bool {
        entry.is_evacuation()
            && !self.is_within(id, entry, device, self.crew_of(device))
            && self.yet_to_apply(id, &self.to_follow(id)).contains(device.0)
    }

    /// Whether a node that has only a command's header can tell that it is for this device.
    pub fn plainly_binds(&self, id: CommandId, entry: &Entry, device: NodeId) -> bool {
        !self.names_no_one(entry)
            && self.is_within(id, entry, device, self.crew_of(device))
            && self.binds(id, entry, device)
    }

    /// An evacuation binds a moved unit by both its chains, until each crew has departed. It then follows those who have yet to get it.
    ///
    /// A reassignment binds only those whom its issuer listed. It follows those whom an earlier one has taken away,
    /// and a call sign that it has moved itself until that confirms it, as a failing disk may lose it after the move.
    pub fn binds_in(&self, id: CommandId, entry: &Entry, device: NodeId, crew: NodeId) -> bool {
        if entry.is_evacuation() {
            return self.is_within_by(Topology::may_contain_by, id, entry, device, crew)
                || self.followed(id).contains(device.0);
        }
        let (tree, is_within) = (self.tree(), self.is_within(id, entry, device, crew));
        if !entry.is_reassignment() {
            return is_within || self.has_receipt(id, Receipts::CARRIED_OFF, device);
        }
        let follows = || {
            let card = self.card_in_contest(device);
            let has_confirmed = |radio| self.has_receipt(id, Receipts::APPLIED, radio);
            let is_unconfirmed =
                || entry.asks_outcome() && !self.amendments.with_predecessors(device).any(has_confirmed);
            match self.move_for(id, entry, device) {
                Some(order) => card.crew.awaits(&order) || (card.crew == order && is_unconfirmed()),
                None => card.past.order == Some(id.mark()) && is_unconfirmed(),
            }
        };
        self.listing_in(id, entry, device).is_some()
            && (is_within || (tree.may_command(id.issuer(), crew) && follows()))
    }

    /// All that it binds now. Only a device itself can tell that it is outside an area, so that makes no difference here.
    pub fn bound_by(&self, id: CommandId, entry: &Entry) -> IdSet {
        let mut bound = self.bound_in_target(id, entry);
        bound.insert_all(&self.on_roster(&self.followed(id)));
        bound
    }

    fn bound_in_target(&self, id: CommandId, entry: &Entry) -> IdSet {
        let target = self.amendments.current_radio(entry.header.target);
        let members = |node| if entry.is_evacuation() { self.on_the_ground_in(node) } else { self.members(node) };
        let members = match entry.list() {
            Some(_) => IdSet::union(self.targets_of(entry).map(members)).intersection(&members(target)),
            None => members(target),
        };
        let issuer = entry.first_order(id).issuer();
        if self.tree().is_unit(target) && !entry.is_reassignment() && self.tree().may_command(issuer, target) {
            let gone = self.tree().crews_not_brought_into(issuer);
            return gone.fold(members, |rest, crew| rest.minus(&self.members(crew)));
        }
        let candidates = IdSet::union([members, self.on_roster(&self.movers_of(entry))]);
        candidates.iter().filter(|&device| self.binds(id, entry, NodeId(device))).collect()
    }

    /// Those whom a reassignment of a unit lists, by their present radios.
    pub fn movers_of(&self, entry: &Entry) -> IdSet {
        let Some(movers) = entry.movers() else { return IdSet::default() };
        let radios = movers.devices().intersection(&self.tree().devices());
        let replaced = radios.intersection(self.amendments.retired());
        IdSet::union([replaced.iter().map(|radio| self.amendments.current_radio(NodeId(radio)).0).collect(), radios])
    }

    /// The radio that a reassignment lists, which is this device or one that it replaces, and the version that it gives.
    pub(super) fn listing_in(&self, id: CommandId, entry: &Entry, device: NodeId) -> Option<(NodeId, u64)> {
        let action = &entry.body.as_ref()?.action;
        let version = |radio| match self.names_no_one(entry) {
            true => self.version_in_old_reassignment(id, entry.header.target, radio),
            false => action.version_for(entry.header.target, radio),
        };
        self.amendments.with_predecessors(device).find_map(|radio| Some((radio, version(radio)?)))
    }

    pub fn has_receipt(&self, id: CommandId, rung: u8, device: NodeId) -> bool {
        self.receipts.get(&id).is_some_and(|receipts| receipts.has(rung, device))
    }

    /// Whether a device owes its receipt for a cancellation that is held here.
    pub fn is_to_confirm_end(&self, id: CommandId, device: NodeId) -> bool {
        !self.has_receipt(id, Receipts::ENDED, device)
            && (self.binds(id, &self.commands[&id], device)
                || self.receipts.get(&id).is_some_and(|all| all.concerns(&IdSet::of(device.0))))
    }

    /// Those of which it holds a command or a gap.
    pub fn streams_of(&self, issuer: NodeId) -> BTreeSet<StreamId> {
        let held = self.commands.range(CommandId::all_of(issuer)).map(|(id, _)| id.stream);
        held.chain(self.gaps.streams().filter(|stream| stream.issuer == issuer)).collect()
    }

    pub fn join_entry(&mut self, id: CommandId, entry: &Entry, now: Time) -> bool {
        let is_new = !self.commands.contains_key(&id);
        let joined = self.commands.entry(id).or_insert_with(|| entry.clone());
        let was_due = joined.expires_at().is_some_and(|at| self.expiries.remove(&(at, id)));
        let target = joined.header.target;
        let mut changed = is_new | joined.absorb(entry);
        // Only a lie can have aged it by this much.
        if joined.expired && joined.issued.known().is_some() && joined.expires_at() > Some(now + IssuedAt::ERROR_MAX) {
            (joined.expired, changed) = (false, true);
        }
        // Without an age, it may only be said to have expired.
        match joined.expires_at().filter(|_| !joined.expired || joined.issued.known().is_none()) {
            Some(at) if at <= now => changed |= !std::mem::replace(&mut joined.expired, true) || was_due,
            Some(at) => _ = self.expiries.insert((at, id)),
            None => {}
        }
        self.outsiders.orders.extend(joined.area().map(|_| id));
        if joined.cancel.is_some() {
            self.cancelled.entry(id).or_insert(now);
        }
        // A captured issuer can sign one id for two targets.
        if joined.header.target != target
            && let Some(Some(unit)) = self.standing.remove(&(target, id))
        {
            self.rollup.get_mut().add_command(&self.incident.tree, unit, fingerprint(&id).wrapping_neg());
        }
        self.review_replacement(id);
        self.recount_command(id);
        changed
    }

    pub fn issued_by(&self, id: CommandId, now: Time) -> Time {
        self.issued_by.get(&id).copied().unwrap_or(now)
    }

    pub fn note_issued_by(&mut self, id: CommandId, by: Time) {
        if self.commands.contains_key(&id) {
            self.issued_by.entry(id).and_modify(|known| *known = by.min(*known)).or_insert(by);
            self.surely_issued_by.entry(id).and_modify(|known| *known = by.min(*known));
        }
    }

    /// An expired copy hides the slack of its age, so `about` may be too early by what each link has added.
    pub fn note_age_of_expired_copy(&mut self, id: CommandId, about: Time, now: Time) {
        let sure = self.surely_issued_by(id, now);
        self.note_issued_by(id, about);
        if self.commands.get(&id).is_some_and(|entry| entry.body.is_none() || entry.is_evacuation()) {
            self.surely_issued_by.insert(id, sure);
        }
    }

    /// For an evacuation, this rests on no expired copy.
    pub fn surely_issued_by(&self, id: CommandId, now: Time) -> Time {
        self.surely_issued_by.get(&id).copied().unwrap_or_else(|| self.issued_by(id, now))
    }

    pub fn cancelled_at(&self, id: CommandId) -> Option<Time> {
        self.cancelled.get(&id).copied()
    }

    /// Forgets a command and its receipts.
    pub fn remove_command(&mut self, id: CommandId) -> Option<Entry> {
        self.receipts.remove(&id);
        self.secondhand.remove(&id);
        self.issued_by.remove(&id);
        self.surely_issued_by.remove(&id);
        self.cancelled.remove(&id);
        self.taken_along.get_mut().remove(&id);
        // Ending it takes it out of the digests.
        let entry = self.commands.get_mut(&id)?;
        let before = entry.clone();
        entry.expired = true;
        self.recount_command(id);
        before.expires_at().into_iter().for_each(|at| _ = self.expiries.remove(&(at, id)));
        self.commands.remove(&id);
        self.outsiders.orders.remove(&id);
        self.forget_route(id);
        Some(before)
    }

    pub fn repack_commands(&mut self) {
        repack(&mut self.commands);
        repack(&mut self.issued_by);
        repack(&mut self.surely_issued_by);
        repack(&mut self.expiries);
        repack(&mut self.receipts);
        repack(&mut self.standing);
    }

    pub fn sweeps(&self) -> &Sweeps {
        &self.sweeps
    }

    pub fn is_swept(&self, id: CommandId) -> bool {
        self.sweeps.get(&id.stream).is_some_and(|sweep| sweep.numbers.contains(id.number))
    }

    /// Returns the commands that it removes, or `None` if it is not news.
    pub fn join_sweep(&mut self, stream: StreamId, sweep: Arc<Sweep>) -> Option<Vec<(CommandId, Option<Entry>)>> {
        let is_new = !self.sweeps.contains_key(&stream);
        if !(is_new | self.sweeps.entry(stream).or_insert_with(|| sweep.clone()).join(&sweep)) {
            return None;
        }
        let held = self
            .commands
            .range(stream.commands())
            .map(|(&id, _)| id)
            .chain(self.receipts.range(stream.commands()).map(|(&id, _)| id));
        let ended: BTreeSet<CommandId> = held.filter(|id| sweep.numbers.contains(id.number)).collect();
        // Its issuer did not know of the route by which the evacuation goes on, where its setbacks still count.
        let goes_on = Vec::from_iter(ended.iter().filter(|&&id| self.routes().goes_on(id)));
        let kept = Vec::from_iter(goes_on.into_iter().filter_map(|id| self.receipts.remove_entry(id)));
        let ended = ended.into_iter().map(|id| (id, self.remove_command(id))).collect();
        let kept = Vec::from_iter(kept.into_iter().filter(|&(id, _)| self.routes().goes_on(id)));
        self.receipts.extend(kept);
        Some(ended)
    }

    /// Whether a command that we hold, of those that `count`, may have to wait for one of this stream, or has a fate that depends on one.
    pub fn is_live(&self, stream: StreamId, counts: impl Fn(CommandId, &Entry) -> bool) -> bool {
        let mut later = self.commands.range(stream.command(0)..=*CommandId::all_of(stream.issuer).end());
        let rests_on_it = |(id, entry): (CommandId, &Entry)| {
            entry.rivals_left().iter().any(|other| other.stream == stream) && counts(id, entry)
        };
        later.any(|(&id, entry)| {
            (id.stream == stream || entry.header.after.iter().any(|last| last.stream == stream)) && counts(id, entry)
        }) || self.withdrawn_routes().any(rests_on_it)
    }

    pub fn drop_sweep(&mut self, stream: StreamId) {
        self.sweeps.remove(&stream);
    }

    /// Marks the next command whose time is up.
    pub fn expire_next(&mut self, now: Time) -> Option<CommandId> {
        let (_, id) = self.expiries.first().copied().filter(|&(at, _)| at <= now)?;
        self.expiries.pop_first();
        self.commands.get_mut(&id)?.expired = true;
        self.review_replacement(id);
        self.recount_command(id);
        Some(id)
    }

    pub fn standing(&self) -> impl Iterator<Item = CommandId> + '_ {
        self.standing.keys().map(|&(_, id)| id)
    }

    /// A radio inherits the commands to those that it has replaced.
    pub fn standing_for(&self, target: NodeId) -> impl Iterator<Item = CommandId> + '_ {
        let first = *CommandId::all_of(NodeId::MIN).start();
        self.amendments.with_predecessors(target).flat_map(move |target| {
            self.standing.range((target, first)..).map_while(move |(&(to, id), _)| (to == target).then_some(id))
        })
    }

    /// The standing commands that must follow a device wherever it goes.
    pub fn following(&self, device: NodeId) -> impl Iterator<Item = CommandId> + '_ {
        let follows = move |&id: &CommandId| {
            let entry = &self.commands[&id];
            let may_follow = entry.is_reassignment() || self.followed(id).contains(device.0);
            may_follow && self.amendments.current_radio(entry.header.target) != device && self.binds(id, entry, device)
        };
        self.standing_for(device).chain(self.standing().filter(follows))
    }

    /// The standing commands that bind a device where it is now.
    pub fn standing_over(&self, device: NodeId) -> impl Iterator<Item = CommandId> + '_ {
        let targets = self.tree().lineage(self.crew_of(device)).chain([device]);
        targets
            .flat_map(|target| self.standing_for(target))
            .filter(move |id| self.binds(*id, &self.commands[id], device))
    }

    pub fn cancelled(&self) -> impl Iterator<Item = CommandId> + '_ {
        self.cancelled.keys().copied()
    }

    /// The cancellations that must follow a device wherever it goes.
    pub fn cancelled_for(&self, device: NodeId) -> impl Iterator<Item = CommandId> + '_ {
        let concerns = move |id: &CommandId| {
            Receipts::MAY_HAVE.iter().any(|&rung| self.has_receipt(*id, rung, device))
                || self.amendments.current_radio(self.commands[id].header.target) == device
        };
        self.cancelled().filter(concerns)
    }

    pub(super) fn recount_commands_for(&mut self, device: NodeId) {
        for id in self.standing_for(device).collect::<Vec<_>>() {
            self.recount_command(id);
        }
    }

    fn recount_command(&mut self, id: CommandId) {
        let entry = &self.commands[&id];
        let (key, digest) = ((entry.header.target, id), fingerprint(&id));
        let scope = entry.standing().map(|_| self.scope(id, entry));
        let counted = match scope {
            Some(scope) => self.standing.insert(key, scope),
            None => self.standing.remove(&key),
        };
        for (unit, digest) in [(counted.flatten(), digest.wrapping_neg()), (scope.flatten(), digest)] {
            if let Some(unit) = unit {
                self.rollup.get_mut().add_command(&self.incident.tree, unit, digest);
            }
        }
    }
}
