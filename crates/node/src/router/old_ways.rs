//! A change to the tree gives a node other neighbours, but it may have no link to those yet. So it goes on dialling the old
//! ones until it hears its parent or that parent's standby, and after that for as long as either end sends up by the link.
//! A moved unit dials them again whenever it hears neither.

use echelon_incident::{Act, IdSet, NodeId, TreeChange};

use super::Routing;
use crate::change::Reshaping;
use crate::peer::Cue;

/// How many of its former parents a unit tries after a start.
const FORMER_PARENTS: usize = 3;

impl Routing<'_> {
    /// At a start. No disk says whether a moved unit had heard its new parent.
    pub fn recall_old_ways(&mut self) {
        let (tree, me) = (&self.incident.tree, self.me);
        let formers = tree.parents_ever(me).filter(|&former| Some(former) != tree.parent(me)).take(FORMER_PARENTS);
        let with_standby =
            |former| [Some(former), tree.ring_next(former).filter(|_| self.incident.settings.neighbours)];
        self.route.old_ways = formers.flat_map(with_standby).flatten().collect();
    }

    pub(super) fn follow_tree(&mut self, Reshaping { before, change, is_fresh }: &Reshaping) {
        // No session says whose key it was opened with.
        let has_other_keys = change.is_replacement() || change.claimant().is_some();
        if has_other_keys {
            self.shut_out(change.unit);
            self.incident.tree.hosted_by(change.unit).into_iter().for_each(|unit| self.shut_out(unit));
        }
        self.follow_revocation(change);
        let side_before = self.route.interest.clone();
        self.retree();
        let (old, new) = (side_before.surroundings(before), self.route.interest.surroundings(&self.incident.tree));
        // The history of units that have gone comes long after the picture, and changes nothing in it.
        let differ = |one: &IdSet, other: &IdSet| {
            let gone = before.listed_as_gone();
            one != other && (gone.is_empty() || one.minus(gone) != other.minus(gone))
        };
        let has_new_key =
            (has_other_keys || change.key().is_some()) && !before.listed_as_gone().contains(change.unit.0);
        let is_of_chain = differ(&side_before.issuers(before), &self.route.interest.issuers(&self.incident.tree))
            || (has_new_key && change.changes_any(&new.chain))
            || differ(&old.chain, &new.chain);
        // A unit that has just been added has only those records that have overtaken it.
        // A deputy's may be orders, which were refused.
        let is_new = *is_fresh && change.name().is_some() && !self.incident.tree.is_deputy(change.unit);
        let cue = match () {
            () if is_new => Cue::MayDiffer,
            () if !is_of_chain && new.divisions.minus(&old.divisions).is_empty() => Cue::DivisionShrank,
            () => Cue::TreeChanged { is_of_chain },
        };
        if is_of_chain || differ(&old.divisions, &new.divisions) {
            self.peers.exchanges_mut().for_each(|exchange| exchange.resync.note(self.now, cue));
        }
        let (wanted, dialled) = (self.wanted_neighbours(), self.peers.iter().filter(|(_, peer)| peer.is_dialled));
        self.route.old_ways = dialled.map(|(&id, _)| id).filter(|id| !wanted.contains(id)).collect();
        self.choose_neighbours();
    }

    /// A stolen post can have certified a key for any unit or enrolled radio. So they all dial again, once it is known which
    /// certificates hold.
    fn follow_revocation(&mut self, change: &TreeChange) {
        let (tree, post) = (&self.incident.tree, change.unit);
        let (Act::Distrust { key, part, .. }, true) = (&change.act, tree.is_post(post)) else { return };
        let (is_whole, is_out) =
            (tree.has_whole_list(post, key, part.count), self.incident.keys.serving_link_keys(tree, post).is_empty());
        let may_be_false = |id| !tree.is_post(id) && (tree.is_unit(id) || tree.is_spare(id));
        let ended = self.peers.iter().filter(|&(&id, peer)| {
            (tree.host_of(id) == post && is_out) || (is_whole && !peer.is_dialled && may_be_false(id))
        });
        Vec::from_iter(ended.map(|(&id, _)| id)).into_iter().for_each(|id| self.shut_out(id));
    }

    /// At every tick.
    pub(super) fn review_old_ways(&mut self) {
        let has_moved = self.incident.tree.changes_of(self.me).any(|change| change.is_move());
        let Some(parent) = self.replica.parent().filter(|_| has_moved || !self.route.old_ways.is_empty()) else {
            return;
        };
        let live = |id: NodeId| self.peers.get(&id).filter(|peer| peer.is_alive);
        let standby = self.incident.tree.ring_next(parent).filter(|_| self.incident.settings.neighbours);
        let has_new_way = [parent].into_iter().chain(standby).any(|id| live(id).is_some());
        let count = self.route.old_ways.len();
        self.route
            .old_ways
            .retain(|&id| !has_new_way || live(id).is_some_and(|peer| peer.is_upstream || peer.is_attached()));
        // Those that it was dialling at its last move may have gone too, while an earlier parent is still in range.
        if !has_new_way && self.route.old_ways.iter().all(|&id| live(id).is_none()) {
            let dialled = std::mem::take(&mut self.route.old_ways);
            self.recall_old_ways();
            let others = Vec::from_iter(dialled.into_iter().filter(|id| !self.route.old_ways.contains(id)));
            self.route.old_ways.extend(others);
        }
        if self.route.old_ways.len() != count {
            self.choose_neighbours();
        }
    }
}
