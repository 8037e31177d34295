//! Takes back what a revoked post did to the tree and the roster. Its orders and clearings fare as a stolen relay's do.

mod made;

use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::{Act, Amendment, NodeId, TreeChange, signature_digest};
use ed25519_dalek::Signature;

use super::Replicating;
use crate::change::{Change, Reshaping};
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::Cue;

impl Replicating<'_> {
    pub(super) fn follow_warrant(&mut self, change: &TreeChange) {
        match change.act {
            _ if !self.incident.tree.is_post(change.unit) => self.disown_relay_if_void(change),
            Act::Distrust { part, ref key, .. } => {
                self.lift_bars();
                let resting = self.distrusted_at_rest(change.unit, key, part.count);
                let is_covered = |signature: &Signature| part.covers(&signature_digest(signature));
                self.void_among(|it| is_covered(&it.signature), |it| is_covered(&it.signature), &resting);
            }
            Act::Replace { .. } => self.void_among(|it| it.unit == change.unit, |_| false, &[]),
            _ => {}
        }
    }

    /// At a start. Its key may have brought void changes, or the last start may have ended before it had saved their end.
    pub(crate) fn review_warrants(&mut self) {
        if self.incident.tree.posts().iter().any(|post| self.incident.tree.was_robbed(NodeId(post))) {
            self.lift_bars();
        }
        let tree = &self.incident.tree;
        let has_warrant = |post| tree.was_robbed(post) || tree.last_replacement(post).is_some();
        if tree.chain_of_command(tree.top()).any(has_warrant) {
            self.void_among(|_| true, |amendment| !amendment.retires().is_empty(), &[]);
        }
    }

    /// The resting radios' enrolments that a revocation in so many parts does not keep. They are on the disk alone, so they are read
    /// only once all its parts have come.
    fn distrusted_at_rest(&mut self, post: NodeId, stolen: &[u8; 32], parts: u32) -> Vec<Arc<Amendment>> {
        let (tree, mut found) = (self.replica.tree(), Vec::new());
        let is_part = |it: &&Arc<TreeChange>| matches!(&it.act, Act::Distrust { key, .. } if key == stolen);
        if tree.changes_of(post).filter(is_part).count() >= parts as usize {
            let visit = |it: Arc<Amendment>| found.extend((!tree.trusts(post, stolen, &it.signature)).then_some(it));
            self.counters.disk_errors += u64::from(self.saver.each_resting_enrolment(self.replica, visit).is_err());
        }
        found
    }

    /// It checks the signatures of those that it is told to.
    fn void_among(
        &mut self,
        changes: impl Fn(&TreeChange) -> bool,
        amendments: impl Fn(&Amendment) -> bool,
        resting: &[Arc<Amendment>],
    ) {
        let incident = self.replica.incident.clone();
        let (before, all) = (&incident.tree, || incident.tree.all_changes().map(|held| &held.change));
        let unsigned = Vec::from_iter(all().filter(|change| changes(change) && !change.is_genuine(&incident)));
        let is_orphan =
            |claim: &TreeChange| claim.claimant().is_some_and(|key| unsigned.iter().any(|it| it.key() == Some(key)));
        let changes = Vec::<&Arc<TreeChange>>::from_iter(all().filter(|it| unsigned.contains(it) || is_orphan(it)));
        let records = self.replica.amendments.records().values().filter(|it| amendments(it)).chain(resting);
        let records = Vec::from_iter(records.filter(|it| !it.is_genuine(&incident)));
        let amendments = Vec::from_iter(records.iter().map(|it| it.id()));
        let newcomers = Vec::from_iter(records.iter().filter_map(|it| it.newcomer().cloned()));
        if changes.is_empty() && amendments.is_empty() {
            return;
        }
        let (mut ids, retired) =
            (Vec::from_iter(changes.iter().map(|it| it.id())), self.replica.amendments.retired().clone());
        ids.sort_unstable();
        let moved = IdSet::union(changes.iter().filter(|it| it.is_move()).map(|it| self.replica.placed_in(it.unit)));
        self.list_unit_leavers(&moved);
        for &id in amendments.iter().filter(|id| self.replica.resting.get(id.device).is_some()) {
            [Row::Resting(id.device), Row::OldEnrolment(id)].into_iter().for_each(|row| self.saver.mark(self.now, row));
        }
        let units = changes.iter().filter(|it| it.name().is_some()).map(|it| it.unit);
        for node in units.chain(newcomers.iter().map(|it| it.device)) {
            let (name, parent) = (self.replica.name(node), before.parent(node).unwrap_or(before.top()));
            self.saver.note(self.now, node, || Fact::Voided { name, parent });
        }
        self.replica.take_back(before.without(&ids), &amendments, self.now);
        let back = retired.minus(self.replica.amendments.retired());
        self.replica.notes.newest_at_retirement.retain(|radio, _| !back.contains(radio.0));
        let rows = ids.into_iter().map(Row::TreeChange).chain(amendments.into_iter().map(Row::Amendment));
        rows.chain(back.iter().map(NodeId).map(Row::Retirement)).for_each(|row| self.saver.mark(self.now, row));
        self.saver.save_soon(self.now);
        let reshaping =
            |change: &Arc<TreeChange>| Reshaping { before: before.clone(), change: change.clone(), is_fresh: false };
        self.changes.extend([Change::TreeForgotten, Change::Card]);
        self.changes.extend(changes.into_iter().map(|change| Change::Tree(Box::new(reshaping(change)))));
        self.changes.extend(IdSet::union([back, moved]).iter().map(NodeId).map(Change::Placed));
        let cue = Cue::TreeChanged { is_of_chain: true };
        self.peers.exchanges_mut().for_each(|exchange| exchange.resync.note(self.now, cue));
        newcomers.iter().for_each(|radio| self.pass_orders_back(radio));
    }
}
