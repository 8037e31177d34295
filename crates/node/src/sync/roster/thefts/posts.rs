//! What a node does when a warrant makes a post's deeds void, or a second one makes them stand again. The tree and the roster work
//! out by themselves which records stand. The post's orders and clearings fare as a stolen relay's do.

use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::{Act, Amendment, Held, NodeId, Topology, TreeChange, signature_digest};

use super::Replicating;
use crate::change::{Change, Reshaping};
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::Cue;

/// The changes that stand in one tree, and are void in another.
fn void_in<'a>(void: &'a Topology, standing: &'a Topology) -> impl Iterator<Item = &'a Arc<TreeChange>> {
    void.void_changes().iter().map(|Held { change, .. }| change).filter(|it| standing.change(it.id()).is_some())
}

impl Replicating<'_> {
    /// Before a warrant is joined, as roll calls must list those whom it retires again while they are still on the roster.
    pub(in crate::sync) fn prepare_for_warrant(&mut self, after: &Topology) {
        let before = self.replica.tree().clone();
        for retirees in void_in(&before, after).filter_map(|change| change.retirees()) {
            self.list_released(&retirees.devices, false, None);
            self.note_retirements(&Vec::from_iter(retirees.devices.iter().map(NodeId)));
        }
        for unit in void_in(after, &before).filter(|change| change.name().is_some()).map(|change| change.unit) {
            self.note_voided(unit, &before);
        }
    }

    /// Once it has been joined.
    pub(in crate::sync) fn follow_warrant(&mut self, warrant: &TreeChange, before: &Topology) {
        let (after, retired) = (self.replica.tree().clone(), self.replica.amendments.retired().clone());
        let changes = Vec::from_iter(void_in(&after, before).chain(void_in(before, &after)));
        let [void, standing] = self.amendments_ruled_on_by(warrant);
        if warrant.revokes_post(&after) {
            self.lift_bars();
        }
        if changes.is_empty() && void.is_empty() && standing.is_empty() {
            return;
        }
        for amendment in &void {
            let id = amendment.id();
            amendment.newcomer().into_iter().for_each(|_| self.note_voided(id.device, before));
            if self.replica.resting.get(id.device).is_some() {
                let rows = [Row::Resting(id.device), Row::OldEnrolment(id), Row::Amendment(id)];
                rows.into_iter().for_each(|row| self.saver.mark(self.now, row));
            }
        }
        self.replica.refold_roster(void, self.now);
        standing.iter().for_each(|amendment| self.merge_amendment(amendment, None));
        self.forget_undone_retirements();
        self.saver.save_soon(self.now);
        self.changes.extend([Change::TreeForgotten, Change::Card]);
        let back = retired.minus(self.replica.amendments.retired());
        let placed = IdSet::union([back, self.replica.amendments.bearers()]);
        let reshaping =
            |change: &Arc<TreeChange>| Reshaping { before: before.clone(), change: change.clone(), is_fresh: false };
        self.changes.extend(changes.into_iter().map(|change| Change::Tree(Box::new(reshaping(change)))));
        self.changes.extend(placed.iter().map(NodeId).map(Change::Placed));
        let cue = Cue::TreeChanged { is_of_chain: true };
        self.peers.exchanges_mut().for_each(|exchange| exchange.resync.note(self.now, cue));
    }

    /// At a start. The last one may have ended just after it had saved a warrant.
    pub(crate) fn review_warrants(&mut self) {
        if self.incident.tree.may_name_void_changes() {
            self.lift_bars();
            self.forget_undone_retirements();
        }
    }

    /// Those that stand and are void now, and those that were void and stand now.
    fn amendments_ruled_on_by(&mut self, warrant: &TreeChange) -> [Vec<Arc<Amendment>>; 2] {
        let Act::Distrust { part, ref key, .. } = warrant.act else { return Default::default() };
        let (incident, amendments) = (&self.replica.incident, &self.replica.amendments);
        // A ban goes by its signer's certificate, which any part may speak for.
        let is_covered = |it: &&Arc<Amendment>| it.ban().is_some() || part.covers(&signature_digest(&it.signature));
        let standing = amendments.void().values().filter(is_covered).filter(|it| !it.is_by_thief(incident));
        let void = amendments.records().values().filter(is_covered).filter(|it| it.is_by_thief(incident));
        let [mut void, standing] = [Vec::from_iter(void.cloned()), Vec::from_iter(standing.cloned())];
        // The resting radios' enrolments are on the disk alone, so they are read only once all the list's parts have come.
        let is_part = |it: &&Arc<TreeChange>| matches!(&it.act, Act::Distrust { key: other, .. } if other == key);
        if incident.tree.changes_of(warrant.unit).filter(is_part).count() >= part.count as usize {
            let visit = |it: Arc<Amendment>| void.extend(it.is_by_thief(incident).then_some(it));
            self.counters.disk_errors += u64::from(self.saver.each_resting_enrolment(self.replica, visit).is_err());
        }
        [void, standing]
    }

    /// While the node still has its name.
    fn note_voided(&mut self, node: NodeId, tree: &Topology) {
        let (name, parent) = (self.replica.name(node), tree.parent(node).unwrap_or(tree.top()));
        self.saver.note(self.now, node, || Fact::Voided { name, parent });
    }

    fn forget_undone_retirements(&mut self) {
        let retired = self.replica.amendments.retired();
        let back = self.replica.notes.newest_at_retirement.extract_if(.., |radio, _| !retired.contains(radio.0));
        back.for_each(|(radio, _)| self.saver.mark(self.now, Row::Retirement(radio)));
    }
}
