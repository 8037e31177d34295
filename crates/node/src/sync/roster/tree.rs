//! Merges and spreads changes to the tree, and who has saved each move or retirement.

mod departures;

use std::sync::Arc;

use echelon_crdt::{CommandId, IdSet, SECOND, Time};
use echelon_incident::{Held, NodeId, Tier, Topology, TreeChange, TreeChangeId};

use crate::change::{Change, Reshaping};
use crate::disk::Row;
use crate::peer::{Class, Cue, Key, Source};
use crate::replica::Nearness;
use crate::sync::Replicating;
use crate::sync::spread::Way;

/// Few nodes that have run for longer have yet to hear of a change.
const AGES_KEPT_FOR: Time = 24 * 3_600 * SECOND;

/// No card waits behind the changes of other divisions.
pub(in crate::sync) fn class_for(nearness: Option<Nearness>) -> Class {
    match nearness {
        Some(Nearness::Chain | Nearness::Division) => Class::Roster,
        Some(Nearness::Far) | None => Class::Repair,
        Some(Nearness::Gone) => Class::Archive,
    }
}

/// Those whose places decide which sides are near to a change.
fn units_behind(tree: &Topology, change: &TreeChange) -> IdSet {
    let retired = change.retirees().into_iter().flat_map(|retirees| retirees.units.iter().map(NodeId));
    tree.with_all_ever_above(retired.chain(change.crews().iter().map(|&(crew, _)| crew)).chain([change.unit]))
}

impl Replicating<'_> {
    pub(in crate::sync) fn receive_tree_change(
        &mut self,
        change: &Arc<TreeChange>,
        made_since: Option<Time>,
        from: NodeId,
    ) {
        let tree = &self.incident.tree;
        if tree.change(change.id()).is_none() && !change.is_genuine(self.incident) {
            self.counters.signatures_refused += 1;
            return;
        }
        self.answer_source(Some(from), Key::TreeChange(change.id()), false);
        // The history that a list has gone ahead of shows no one to be behind.
        if change.gone().is_some()
            || (tree.listed_as_gone().contains(change.unit.0) && tree.change(change.id()).is_none())
        {
            return self.merge_tree_change(change, made_since, Some(from));
        }
        // A side that offers what is held here lacks a change, or news of one, that has taken those units elsewhere. The two ends
        // then compare it in different sections, or in none if it is history.
        let is_behind = match self.is_lower_end(from) {
            // No answer is an addition, so the two ends can't answer each other for ever.
            true => tree.is_spent(change) && change.name().is_some(),
            false => tree.is_spent(change) || tree.change(change.id()).is_some(),
        };
        let units = if is_behind { units_behind(tree, change) } else { IdSet::default() };
        let moves_them = |held: &TreeChange| (held.is_move() || held.retirees().is_some()) && held.changes_any(&units);
        let others = tree.changes().iter().map(|held| &held.change).take_while(|_| !units.is_empty());
        // An upper end sends superseded changes as a matter of course.
        let is_outdated = !(change.is_of_register() && self.is_lower_end(from));
        let later = tree.changes_of(change.unit).filter(|held| is_outdated && held.supersedes(change));
        let mut departures = Vec::new();
        for id in later.chain(others.filter(|held| moves_them(held))).map(|answer| answer.id()) {
            self.answer_source(Some(from), Key::TreeChange(id), id != change.id());
            self.answer_source(Some(from), Key::TreeSaved(id), true);
            departures.extend(tree.departures().iter().filter(|it| it.moved == id && tree.can_pass_on(it)));
        }
        departures.iter().for_each(|departure| self.answer_source(Some(from), Key::Departure(departure.key()), true));
        // An addition may first have come with no age, from its own relay's key.
        let is_fresh = made_since >= Some(self.started_at);
        if is_fresh
            && change.name().is_some()
            && tree.change(change.id()).is_some()
            && !self.progress.heard.has(change.unit)
        {
            self.changes.push_back(Change::Tree(Box::new(Reshaping {
                before: tree.clone(),
                change: change.clone(),
                is_fresh,
            })));
        }
        self.merge_tree_change(change, made_since, Some(from));
    }

    /// Of a spare link, it is the end of the lower tier, or else of the higher id.
    fn is_lower_end(&self, peer: NodeId) -> bool {
        let rank = |node| (self.incident.tree.tier(node), node);
        let is_below_us = self.peers.get(&peer).is_some_and(|peer| peer.is_attached());
        self.is_from_above(Some(peer)) || (!is_below_us && rank(peer) < rank(self.me))
    }

    /// Anyone can send one, so only a post's signature counts.
    pub(crate) fn receive_summons(&mut self, news: &[u8]) {
        let holds =
            |change: &TreeChange| change.is_well_formed(&self.incident.tree) && change.is_genuine(self.incident);
        match postcard::from_bytes(news).ok().filter(holds) {
            Some(change) => self.merge_tree_change(&Arc::new(change), None, None),
            None => self.counters.signatures_refused += 1,
        }
    }

    /// Its signature has been checked.
    pub(crate) fn merge_tree_change(&mut self, change: &Arc<TreeChange>, made_since: Option<Time>, source: Source) {
        let (id, before) = (change.id(), self.replica.tree().clone());
        let later = before.changes_of(id.unit).find(|held| held.supersedes(change));
        if before.change(id).is_some() || (later.is_some() && !change.is_of_register()) {
            return;
        }
        self.replica.tree_changed_at.extend(made_since.filter(|_| !self.is_device).map(|at| (id, at)));
        self.note_arrival_of(Key::TreeChange(id));
        self.saver.mark(self.now, Row::TreeChange(id));
        if let Some(later) = later {
            // It may show that a unit had left a parent which the later move still names.
            self.reshape(later.clone(), before.with_changes([change.clone()]), None);
            return self.spread_tree_change(change, &before, source);
        }
        let listed = change.gone().map(|[_, devices]| devices.minus(before.retired()));
        if let Some(devices) = listed.or_else(|| Some(change.retirees()?.devices.minus(before.listed_as_gone()))) {
            self.list_released(&devices, change.by == self.me, source);
            if change.retirees().is_some_and(|it| it.gone) && change.by == self.me && source.is_none() {
                self.list_released_outsiders(&devices);
            }
            // A list is later than its retirements, so its age says nothing of theirs.
            let made_since = made_since.filter(|_| change.gone().is_none());
            if source.is_some() && made_since >= Some(self.started_at) {
                self.list_as_targets(&devices, true);
            } else if !self.saver.meta.filled {
                self.list_retired_since_issue(&devices, made_since);
            }
            self.note_retirements(&Vec::from_iter(devices.iter().map(NodeId)));
            self.state.roster.has_listed_gone = false;
        }
        for earlier in
            before.changes_of(change.unit).filter(|earlier| !earlier.is_of_register() && change.supersedes(earlier))
        {
            self.saver.mark(self.now, Row::TreeChange(earlier.id()));
            self.replica.tree_changed_at.remove(&earlier.id());
        }
        // An addition has no age if it comes from its relay's key, or its post has restarted. It is new all the same if every unit
        // in view has been heard, and none knew of it.
        let is_new = change.name().is_some()
            && self.progress.ready
            && self.progress.heard.lacking(self.replica).minus(&before.posts()).is_empty();
        let made_since = made_since.or(is_new.then_some(self.started_at));
        let (after, is_warrant) = (before.with_changes([change.clone()]), change.is_warrant(&before));
        is_warrant.then(|| self.prepare_for_warrant(&after));
        self.reshape(change.clone(), after, made_since);
        is_warrant.then(|| self.follow_warrant(change, &before));
        if change.is_move() && !self.is_device {
            let movers = self.replica.members(change.unit);
            movers.iter().for_each(|device| self.list_if_brought_in_unknown(NodeId(device), Some(&before), source));
        }
        self.spread_tree_change(change, &before, source);
        self.add_crews_unknown_to(change);
        if is_warrant {
            self.depart_by_warrant(change, &before);
        }
        if change.awaited().contains(self.me.0) {
            self.saver.save_soon(self.now);
        }
    }

    fn spread_tree_change(&mut self, change: &TreeChange, before: &Topology, source: Source) {
        if self.is_history(Key::TreeChange(change.id()), &self.route.interest) {
            return;
        }
        self.each_onward(source, |replica, _, way, exchange| {
            let class = match way {
                Way::Up => Class::Roster,
                Way::Down => [before, replica.tree()]
                    .map(|tree| class_for(exchange.interest.surroundings(tree).nearness(change)))
                    .into_iter()
                    .min()
                    .expect("there are two"),
                Way::Spare => return false,
            };
            exchange.outbox.mark(class, Key::TreeChange(change.id()));
            true
        });
    }

    pub(in crate::sync) fn merge_tree_saved(&mut self, id: TreeChangeId, nodes: &IdSet, source: Source) {
        let Some(Held { change, saved_by }) = self.replica.tree().change(id).cloned() else {
            let exchange = source.and_then(|id| self.peers.exchange_mut(id));
            return exchange.into_iter().for_each(|exchange| exchange.resync.note(self.now, Cue::MayDiffer));
        };
        let (tree, awaited) = (self.replica.tree(), change.awaited());
        let is_team = tree.tier(change.unit) == Tier::Strike;
        let may_say = |&node: &u32| match tree.tier(NodeId(node)) {
            Tier::Crew if change.is_move() => is_team && !awaited.contains(node),
            Tier::Device if change.is_move() => true,
            _ => awaited.contains(node),
        };
        let new = Held { saved_by: nodes.minus(&saved_by).iter().filter(may_say).collect(), change };
        if new.saved_by.is_empty() {
            return;
        }
        self.saver.mark(self.now, Row::TreeChange(id));
        self.reshape(new.change.clone(), self.replica.tree().with_changes([new.clone()]), None);
        self.each_onward(source, |replica, _, way, exchange| {
            let is_needed = || !exchange.interest.surroundings(replica.tree()).share_of(&new).is_empty();
            let goes = way == Way::Up || (way == Way::Down && is_needed());
            if goes {
                // It must not overtake its change, nor the receipts of the orders that had been waiting for those radios.
                exchange.outbox.hurry_receipts();
                let is_behind = exchange.outbox.is_queued(Class::Repair, Key::TreeChange(id));
                exchange.outbox.mark(if is_behind { Class::Repair } else { Class::Roster }, Key::TreeSaved(id));
            }
            goes
        });
    }

    /// Takes the tree as it is `after` a change, or after more is known of that. To all else, the devices of a unit that has moved
    /// are devices that have moved.
    fn reshape(&mut self, change: Arc<TreeChange>, after: Topology, made_since: Option<Time>) {
        let before = self.replica.tree().clone();
        let is_new = before.change(change.id()).is_none();
        if !is_new && !change.is_move() {
            self.replica.set_tree(after);
            return self.changes.push_back(Change::RetirementSaved);
        }
        let bound_before: Vec<CommandId> =
            if self.is_device { self.replica.standing_over(self.me).collect() } else { Vec::new() };
        let side = &self.route.interest;
        let is_near = |&unit: &NodeId| {
            [&before, &after].iter().any(|tree| side.holds_commands_of(tree, unit) || tree.may_contain(self.me, unit))
        };
        let moved = Vec::from_iter(after.moved_since(&before).filter(is_near));
        let movers = IdSet::union(moved.iter().map(|&unit| self.replica.placed_in(unit)));
        self.list_unit_leavers(&movers);
        let outside = self.outside_expired_commands(&movers);
        if is_new {
            self.replica.retree(after)
        } else {
            self.replica.set_tree(after)
        }
        self.note_late_units(outside, made_since);
        if self.is_device && movers.contains(self.me.0) {
            self.doubt_after_move(&bound_before);
        }
        if self.replica.tree().moves_to_give_up(self.me).any(|moved| !before.has_lost(moved)) {
            self.state.maydays.note_move(self.now);
        }
        let is_fresh = made_since >= Some(self.started_at);
        self.changes.push_back(Change::Tree(Box::new(Reshaping { before, change, is_fresh })));
        self.changes.extend(movers.iter().map(NodeId).map(Change::Placed));
    }

    /// On any node but a post, which keeps a season's. A neighbour that brings one of these back is answered from there.
    pub(in crate::sync) fn drop_history_of_tree(&mut self) {
        let (mut ids, mut departures) = self.replica.needless_history(&self.route.interest, &IdSet::default());
        // Only the change that gave a unit its key can show that its clearing has become void.
        if !ids.is_empty() && !self.replica.maydays.cleared().is_empty() {
            let Ok(clearings) = self.saver.clearings_where(&self.replica.maydays, |it| it.by_unit().is_some()) else {
                return;
            };
            let signers = clearings.values().filter_map(|it| it.by_unit()).map(|(unit, _)| unit.0).collect();
            (ids, departures) = self.replica.needless_history(&self.route.interest, &signers);
        }
        if !(ids.is_empty() && departures.is_empty()) {
            ids.iter().for_each(|&id| self.saver.mark(self.now, Row::TreeChange(id)));
            departures.iter().for_each(|&key| self.saver.mark(self.now, Row::Departure(key)));
            self.replica.retree(self.replica.tree().without(&ids).without_departures(&departures));
            self.changes.push_back(Change::TreeForgotten);
        }
        self.replica.tree_changed_at.retain(|_, at| self.now - *at < AGES_KEPT_FOR);
        let tree = self.replica.tree().clone();
        self.replica.departures_came_at.retain(|id, _| tree.departures_of(id.crew).iter().any(|it| it.id() == *id));
    }

    /// After a batch, and at every tick. Says that this node has saved its retirement, or a move of its own, its team's or a new child's.
    ///
    /// A unit's report that it has saved its move ends its old chain's evacuations, so it follows that of the new parent, whose evacuations take their place. A move
    /// that has lost gives it no new parent.
    pub(in crate::sync) fn confirm_tree_changes(&mut self) {
        self.sign_converted_departures();
        self.list_gone();
        let (tree, me) = (self.replica.tree(), self.me);
        let is_open = |held: &&Held| !self.is_device && held.change.is_move() && !tree.has_saved(me, held.change.id());
        let (mut due, mut ours) = (Vec::from_iter(tree.retirements_of(me).map(|change| change.id())), Vec::new());
        for Held { change, saved_by } in tree.changes().iter().filter(is_open) {
            let Some(parent) = change.parents().next().filter(|&parent| tree.is_placed(parent)) else { continue };
            let is_our_turn = if change.unit == me {
                saved_by.contains(parent.0) || tree.has_lost(change.id())
            } else {
                saved_by.contains(change.unit.0) && tree.takes_along(change, me)
            };
            due.extend((parent == me).then(|| change.id()));
            ours.extend(is_our_turn.then(|| change.id()));
        }
        if self.is_device && !due.is_empty() && !self.has_answered_evacuations() {
            return;
        }
        // A crew that has yet to catch up may not know all its radios.
        let knows_its_radios = self.progress.ready && self.peers.is_level_with_upstream();
        if !tree.is_crew(me) || knows_its_radios {
            due.extend(ours);
        }
        // Each report of another that has saved the change makes its row unsaved again.
        if due.extract_if(.., |id| !self.saver.has_saved_row(Row::TreeChange(*id))).count() > 0 {
            self.saver.save_soon(self.now);
        }
        for id in due {
            let is_move = self.replica.tree().change(id).is_some_and(|held| held.change.is_move());
            let mut nodes = IdSet::of(me.0);
            if is_move {
                self.state.maydays.note_move(self.now);
                nodes.insert_all(&self.radios_taken_along());
            }
            if let Some(held) = self.replica.tree().change(id).filter(|held| held.change.unit == me) {
                nodes.insert_all(&self.replica.tree().crews_missed_by(&held.change));
            }
            self.merge_tree_saved(id, &nodes, None);
            if is_move && self.replica.tree().is_crew(me) {
                self.depart(id);
            }
        }
        knows_its_radios.then(|| self.give_up_lost_moves());
    }
}
