//! Who has been a command's target. Its issuer lists them, and the list is replicated like its receipts. So whoever has
//! left is the same at every node, in whatever order it hears of commands and moves.
//!
//! A device of which it can't prove that it was in the target while the command stood goes on a second list. It is named all the
//! same, but as one that may have been a target.

mod following;
mod latecomers;
mod left_behind;
mod lost_newcomers;
mod possible;
mod released;
mod unconfirmed_movers;

use echelon_crdt::{CommandId, Entry, IdSet, IssuedAt, Receipts, Time, Visit};
use echelon_incident::NodeId;
pub use released::to_list_on_release;

use super::RollCalls;
use crate::disk::Saver;
use crate::peer::Class;
use crate::replica::Replica;
use crate::sync::spread::Way;
use crate::sync::{Departure, Leavers, Replicating};

impl RollCalls {
    /// Whether this disk has held one of its node's commands ever since the issue.
    pub fn has_kept(&self, id: CommandId, saver: &Saver) -> bool {
        let start = id.stream.incarnation;
        saver.is_this_start(start) || (self.issued_on_disk.contains(&id) && saver.has_run(start))
    }
}

impl Replicating<'_> {
    /// A command has been saved with its first list. Others may have come meanwhile.
    pub(crate) fn list_as_saved(&mut self, id: CommandId, listed: &IdSet) {
        self.merge_receipts(id, Receipts::LISTED, listed, None);
        if let Some(entry) = self.replica.commands().get(&id).filter(|_| id.issuer() == self.me) {
            self.list_left_behind(id, entry.header.target);
            self.list_among(id, &self.progress.heard_for(self.replica, id).members(self.replica));
        }
    }

    /// A neighbour has brought part of a command. If this node had issued and lost it, its list may be lost too, and no one
    /// has listed those who came meanwhile.
    pub(in crate::sync) fn list_regained(&mut self, id: CommandId) {
        if self.replica.commands().get(&id).is_none_or(|entry| entry.body.is_none()) || self.is_kept(id) {
            return;
        }
        let leavers = self.leavers().all(id, Departure::Left);
        self.merge_receipts(id, Receipts::LISTED, &leavers, None);
        if id.issuer() != self.me {
            return;
        }
        self.list_released_meanwhile(id);
        // A crew counts as heard to itself from its start, but learns from above who has left.
        if self.replica.parent().is_none_or(|parent| self.progress.heard.has(parent)) {
            self.list_among(id, &self.progress.heard.members(self.replica));
        }
    }

    /// A command's body is new here, so this node has never weighed the stays that it knows of against it. That is done only
    /// once, as a later restart may lose the times that had ruled a device out.
    pub(in crate::sync) fn list_undated_leavers(&mut self, id: CommandId) {
        if !self.is_kept(id) {
            self.list_left_behind(id, self.replica.commands()[&id].header.target);
            let undated = self.leavers().all(id, Departure::MayHaveLeft);
            let unnamed = undated.iter().filter(|&radio| self.would_go_unnamed(id, NodeId(radio))).collect();
            self.merge_receipts(id, Receipts::MAYBE, &unnamed, None);
        }
    }

    /// Whether a radio that may have left a command's target is in no other node's roll call, unless this one lists it.
    fn would_go_unnamed(&self, id: CommandId, radio: NodeId) -> bool {
        let (replica, entry) = (&*self.replica, &self.replica.commands()[&id]);
        !entry.expired
            && !replica.binds(id, entry, replica.amendments.current_radio(radio))
            && ![Receipts::LISTED, Receipts::APPLIED].iter().any(|&rung| replica.has_receipt(id, rung, radio))
    }

    /// Once more of the roster is known to be current.
    pub(in crate::sync) fn list_heard_targets(&mut self) {
        let own = self.own_commands();
        let (progress, replica) = (self.progress, &*self.replica);
        let are_alike = |&one: &CommandId, &other: &CommandId| {
            std::ptr::eq(progress.heard_for(replica, one), progress.heard_for(replica, other))
        };
        for ids in Vec::from_iter(own.chunk_by(are_alike)) {
            let heard = progress.heard_for(self.replica, ids[0]).members(self.replica);
            ids.iter().for_each(|&id| self.list_among(id, &heard));
        }
    }

    /// A device is about to be moved out of a crew that has not been heard. It was a target of what this disk has issued
    /// meanwhile, unless it is known to have gone by then. A command that the disk had lost may be far newer than its cards.
    pub(in crate::sync) fn list_leaver(&mut self, device: NodeId, moved_by: Time) {
        if self.progress.heard.has(self.replica.crew_of(device)) {
            return;
        }
        for id in self.own_commands() {
            let had_gone = id.earliest(self.replica.commands(), self.now) > Some(moved_by);
            if !self.is_kept(id) || self.progress.heard_for(self.replica, id).has(self.replica.crew_of(device)) {
                continue;
            }
            if !had_gone {
                self.list_among(id, &IdSet::of(device.0));
            } else if !self.replica.binds(id, &self.replica.commands()[&id], device) {
                continue;
            } else if self.incident.tree.has_moved(self.replica.crew_of(device)) {
                // Its card was not held here until its crew came, so it has been named, and a cancellation must follow it.
                self.merge_receipts(id, Receipts::MAYBE, &IdSet::of(device.0), None);
            } else if self.replica.needs_list(id, &self.replica.commands()[&id]) {
                self.merge_receipts(id, Receipts::POSSIBLE, &IdSet::of(device.0), None);
            }
        }
    }

    /// These devices are about to be moved with their unit, so no card will tell of their stays. An issuer that has lost its list
    /// may have them from old cards, or none.
    pub(in crate::sync) fn list_unit_leavers(&mut self, devices: &IdSet) {
        let is_heard = |&device: &u32| self.progress.heard.has(self.replica.crew_of(NodeId(device)));
        let heard: IdSet = devices.iter().filter(is_heard).collect();
        for id in if devices.is_empty() { Vec::new() } else { self.own_commands() } {
            let (replica, is_kept) = (&*self.replica, self.is_kept(id));
            let issued = replica.span_of(id, self.now).latest - IssuedAt::ERROR_MAX;
            let is_sure = |&device: &u32| {
                is_kept || heard.contains(device) || replica.last_move(NodeId(device)).earliest() >= Some(issued)
            };
            let sure: IdSet = devices.iter().filter(is_sure).collect();
            let unsure = to_list(replica, id, &replica.commands()[&id], &devices.minus(&sure)).intersection(devices);
            let unsure =
                unsure.iter().filter(|&device| !replica.has_receipt(id, Receipts::LISTED, NodeId(device))).collect();
            self.list_among(id, &sure);
            self.merge_receipts(id, Receipts::MAYBE, &unsure, None);
        }
    }

    /// A card tells of stays that this node had not heard of. The device was a target there, even if they are over.
    pub(in crate::sync) fn list_visits(&mut self, device: NodeId, visits: &[Visit]) {
        if visits.is_empty() || self.is_device {
            return;
        }
        let leavers = self.leavers();
        let list_for = |id, visit| match leavers.judge(id, device, visit) {
            Departure::Left => Some(Receipts::LISTED),
            Departure::MayHaveLeft
                if self.is_kept(id) && leavers.keeps_card_of(device) && leavers.ended_in_time(id, device, visit) =>
            {
                self.list_for_undated_stay(id, device)
            }
            // It may have heard of this stay before and known better, or the issuer for which it stands in may have.
            Departure::MayHaveLeft if self.would_go_unnamed(id, device) => Some(Receipts::MAYBE),
            _ => None,
        };
        // Until the device left the issuer's division, its stays were for the issuer to weigh, and that may have been dead.
        let (tree, all) = (&self.incident.tree, self.replica.card(device).past.visits.0);
        let unweighed = |id: CommandId| {
            let was_near = visits.iter().any(|visit| tree.contains(tree.division_of(id.issuer()), visit.crew));
            if was_near && id.issuer() != self.me { &all[..] } else { visits }
        };
        let ids = self.replica.commands().keys().copied().filter(|&id| leavers.answers_for(id, device));
        let stays = ids.flat_map(|id| unweighed(id).iter().map(move |visit| (id, visit)));
        for (id, rung) in Vec::from_iter(stays.filter_map(|(id, visit)| Some((id, list_for(id, visit)?)))) {
            self.merge_receipts(id, rung, &IdSet::of(device.0), None);
        }
    }

    fn is_kept(&self, id: CommandId) -> bool {
        id.issuer() == self.me && self.state.roll_calls.has_kept(id, self.saver)
    }

    fn leavers(&self) -> Leavers<'_> {
        Leavers { replica: self.replica, me: self.me, started_at: self.started_at, now: self.now }
    }

    /// A device has moved, or been enrolled.
    pub(in crate::sync) fn follow_in_roll_calls(&mut self, device: NodeId) {
        let one = IdSet::of(device.0);
        if self.incident.tree.contains(self.me, self.replica.crew_of(device)) {
            self.replica.past_visitors.remove(device.0);
        }
        // An old card, which a later one is about to replace, must not list anyone.
        for id in self.own_commands() {
            let is_heard = self.progress.heard_for(self.replica, id).has(self.replica.crew_of(device));
            self.list_among(id, &if is_heard { one.clone() } else { IdSet::default() });
        }
        for id in if self.incident.tree.is_retired(device) { self.own_commands() } else { Vec::new() } {
            let awaited = self.replica.leaving_under(id, &self.replica.commands()[&id]).intersection(&one);
            self.merge_receipts(id, Receipts::LISTED, &awaited, None);
        }
        self.list_heir(device);
        self.each_onward(None, |replica, _, way, exchange| {
            let is_there = way == Way::Down && exchange.interest.serves(device);
            for rung in Receipts::LISTS.into_iter().filter(|_| is_there) {
                for (&id, _) in replica.receipts.iter().filter(|(_, all)| all.has(rung, device)) {
                    if replica.commands().get(&id).is_some_and(|entry| !replica.plainly_binds(id, entry, device)) {
                        exchange.outbox.owe_receipts(Class::Roster, id, rung, &one);
                    }
                }
            }
            is_there
        });
    }

    /// A roll call names a call sign, so a new radio is listed wherever the last was, and any cancellation follows it. The issuer
    /// may be out of reach, and `ic` is not.
    fn list_heir(&mut self, device: NodeId) {
        let earlier: IdSet = self.replica.amendments.with_replaced(device).map(|radio| radio.0).collect();
        if earlier.len() < 2 {
            return;
        }
        let replaced = earlier.minus(&IdSet::of(device.0));
        let was_shown = |all: &Receipts| {
            Receipts::HAVE_SHOWN.iter().filter_map(|&rung| all.rung(rung)).any(|by| by.meets(&replaced))
        };
        let shown = Vec::from_iter(self.replica.receipts.iter().filter(|(_, all)| was_shown(all)).map(|(&id, _)| id));
        shown.into_iter().for_each(|id| self.list_heirs_of(id, &replaced));
        for rung in Receipts::LISTS.into_iter().chain(Receipts::INHERITED) {
            let was_there = |&(&id, receipts): &(&CommandId, &Receipts)| {
                self.speaks_for_heirs(id) && receipts.rung(rung).is_some_and(|radios| radios.meets(&earlier))
            };
            for id in self.replica.receipts.iter().filter(was_there).map(|(&id, _)| id).collect::<Vec<_>>() {
                self.merge_receipts(id, rung, &IdSet::of(device.0), None);
            }
        }
    }

    /// These radios are new on a rung, and some may have been replaced already.
    pub(super) fn pass_outcome_to_heirs(&mut self, id: CommandId, rung: u8, radios: &IdSet) {
        if Receipts::INHERITED.contains(&rung) && self.speaks_for_heirs(id) {
            self.merge_receipts(id, rung, &self.replica.amendments.successors_of(radios), None);
        } else if Receipts::HAVE_SHOWN.contains(&rung) {
            self.list_heirs_of(id, radios);
        }
    }

    /// These radios have shown a command, and may have been replaced before anyone could list them.
    fn list_heirs_of(&mut self, id: CommandId, radios: &IdSet) {
        let replica = &*self.replica;
        if self.speaks_for_heirs(id) && replica.commands().get(&id).is_none_or(|entry| replica.needs_list(id, entry)) {
            self.merge_receipts(id, Receipts::LISTED, &replica.amendments.successors_of(radios), None);
        }
    }

    fn speaks_for_heirs(&self, id: CommandId) -> bool {
        id.issuer() == self.me || self.incident.tree.is_post(self.me)
    }

    /// Receipts that came ahead of their command could not be sent to its target, which was not known.
    pub(in crate::sync) fn spread_roll_call(&mut self, id: CommandId) {
        let Some(receipts) = self.replica.receipts.get(&id).cloned() else { return };
        self.each_onward(None, |replica, _, way, exchange| {
            let goes = way == Way::Down && exchange.interest.holds_roll_call(replica, id);
            receipts
                .rungs()
                .filter(|_| goes)
                .for_each(|(rung, all)| exchange.outbox.owe_receipts(Class::Roster, id, rung, all));
            goes
        });
    }

    /// Those that have ended too, as their roll calls go on.
    fn own_commands(&self) -> Vec<CommandId> {
        self.replica.own_commands().filter(|(_, entry)| entry.body.is_some()).map(|(&id, _)| id).collect()
    }

    fn list_among(&mut self, id: CommandId, among: &IdSet) {
        let (replica, entry) = (&*self.replica, &self.replica.commands()[&id]);
        let rung = |rung| replica.receipts.get(&id).and_then(|all| all.rung(rung)).cloned().unwrap_or_default();
        let listed = rung(Receipts::LISTED);
        let new = to_list(replica, id, entry, among).minus(&listed).minus(&rung(Receipts::LATE));
        let unproved: IdSet = new.iter().filter(|&device| !self.was_surely_bound(id, entry, NodeId(device))).collect();
        let listed = IdSet::union([new.minus(&unproved), replica.amendments.successors_of(&listed)]);
        self.merge_receipts(id, Receipts::LISTED, &listed, None);
        self.merge_receipts(id, Receipts::MAYBE, &unproved.minus(&listed), None);
    }

    /// For a device that is in the target by its card, and was not at the issue as far as the issuer knew.
    fn was_surely_bound(&self, id: CommandId, entry: &Entry, device: NodeId) -> bool {
        let (replica, tree) = (&*self.replica, &self.incident.tree);
        let is_named = entry.list().is_some() && replica.targets_of(entry).any(|target| target == device);
        if !tree.is_unit(entry.header.target) || entry.is_reassignment() || is_named {
            return true;
        }
        // A division keeps no card of another's device that is elsewhere, so it can't tell an old one from news.
        let is_visitor = !tree.is_post(self.me) && !tree.contains(tree.division_of(self.me), device);
        let at_latest = if self.saver.is_this_start(id.stream.incarnation) { self.now } else { self.started_at };
        let issued = replica.span_of(id, self.now).latest.min(at_latest);
        // A move of about that time is news like any other device's.
        let came_since = replica.last_move(device).earliest() >= Some(issued - IssuedAt::ERROR_MAX);
        (!is_visitor || came_since) && (!entry.expired || self.came_before_expiry(id, entry, device))
    }
}

/// Those of `placed`, whose crews are known, that a command binds. One to a device lists whichever radio has that name,
/// wherever it is, as its roll call does.
pub fn to_list(replica: &Replica, id: CommandId, entry: &Entry, placed: &IdSet) -> IdSet {
    let target = replica.amendments.current_radio(entry.header.target);
    match replica.needs_list(id, entry) {
        false => IdSet::default(),
        true if replica.tree().is_unit(target) => {
            IdSet::union([replica.bound_by(id, entry).intersection(placed), replica.devices_named_by(entry)])
        }
        true => replica.members(target),
    }
}
