//! A target that is revoked or retired stays on the roll call. Nothing else says whether a revocation came before a command or after it,
//! so the issuer lists the radio as it leaves the roster, even for a command that otherwise needs no list. It also notes which of its
//! commands came first, as news of a retired radio's last stay may come much later.

use echelon_crdt::{CommandId, IdSet, Receipts, Time};
use echelon_incident::NodeId;

use crate::disk::Row;
use crate::peer::Source;
use crate::replica::Replica;
use crate::sync::Replicating;

/// What to add to a command's list for a radio that is being revoked. One that came after the expiry was awaited only for a
/// radio before it.
fn to_list_for(replica: &Replica, id: CommandId, radio: NodeId) -> Option<IdSet> {
    let entry = replica.commands().get(&id).filter(|entry| entry.body.is_some())?;
    let in_time =
        replica.amendments.with_predecessors(radio).filter(|&it| !replica.has_receipt(id, Receipts::LATE, it));
    let last = in_time.last().filter(|&last| replica.binds_where_left(id, entry, last))?;
    let is_new =
        replica.binds(id, entry, radio) && !Receipts::LISTS.iter().any(|&it| replica.has_receipt(id, it, last));
    is_new.then(|| IdSet::of(last.0))
}

/// The same for each of this node's own commands, while the radios are still awaited. A post does it for the other's too, as that
/// may lose its disk before it hears of the release.
pub fn to_list_on_release(replica: &Replica, radios: &IdSet) -> Vec<(CommandId, IdSet)> {
    let serving = replica.on_roster(radios);
    let to_list = |id, entry| {
        let awaited = IdSet::union([&serving, &replica.leaving_under(id, entry).intersection(radios)]);
        IdSet::union(awaited.iter().filter_map(|radio| to_list_for(replica, id, NodeId(radio))))
    };
    let others = replica.other_post().into_iter().flat_map(|post| replica.commands().range(CommandId::all_of(post)));
    replica
        .own_commands()
        .chain(others)
        .map(|(&id, entry)| (id, to_list(id, entry)))
        .filter(|(_, radios)| !radios.is_empty())
        .collect()
}

impl Replicating<'_> {
    /// Before radios leave the roster with no replacement. A post lists them in the batch that says so, and any record of its own
    /// that it is told of is old. So are those that a disk gets as it first catches up.
    pub(in crate::sync) fn list_released(&mut self, radios: &IdSet, is_own: bool, source: Source) {
        if is_own && source.is_none() {
            let radios = self.replica.on_roster(radios);
            self.replica.amendments.revoked_here.insert_all(&radios);
        } else if !is_own && self.saver.meta.filled {
            // A command that it has lost is from before its start, and what the posts send after they are heard is from later.
            let posts = self.incident.tree.posts();
            let is_news = self.progress.ready && posts.iter().all(|post| self.progress.heard.has(NodeId(post)));
            self.list_as_targets(radios, is_news);
        }
    }

    /// On the post that is releasing these radios, of which no more will be heard. Their claim that they are outside an area holds for
    /// good, if it holds now.
    pub(in crate::sync) fn list_released_outsiders(&mut self, radios: &IdSet) {
        let replica = &*self.replica;
        let uncancelled = replica.orders_to_areas().filter(|(_, entry, _)| entry.cancel.is_none());
        let outside = uncancelled.filter_map(|(id, entry, _)| {
            let said = replica.receipts.get(&id)?.rung(Receipts::OUTSIDE)?.intersection(radios);
            Some((id, replica.still_outside(entry, &said, &IdSet::default())))
        });
        for (id, radios) in Vec::from_iter(outside) {
            self.merge_receipts(id, Receipts::STAYED_OUTSIDE, &radios, None);
        }
    }

    /// For radios that are leaving the roster. If that `is_news` since the start, it is later than any command that this disk had
    /// lost, even one that has yet to come back.
    pub(in crate::sync) fn list_as_targets(&mut self, radios: &IdSet, is_news: bool) {
        if is_news && !self.is_device {
            let ours = self.replica.on_the_ground_in(self.me).intersection(radios);
            self.replica.amendments.revoked_here.insert_all(&ours);
        }
        for (id, radios) in to_list_on_release(self.replica, radios) {
            if (is_news && id.issuer() == self.me) || self.is_kept(id) {
                self.merge_receipts(id, Receipts::LISTED, &radios, None);
            }
        }
    }

    /// For a retirement that was made no earlier than `made_since`. A disk that has never caught up gets old retirements and new ones
    /// together, and only their ages tell them apart.
    pub(in crate::sync) fn list_retired_since_issue(&mut self, radios: &IdSet, made_since: Option<Time>) {
        for (id, radios) in to_list_on_release(self.replica, radios) {
            if self.is_kept(id) && id.earliest(self.replica.commands(), self.now) < made_since {
                self.merge_receipts(id, Receipts::LISTED, &radios, None);
            }
        }
    }

    /// Before radios leave the roster. Until it has heard everyone, a unit may yet get back commands that it has lost.
    pub(in crate::sync) fn note_retirements(&mut self, radios: &[NodeId]) {
        self.replica.date_retirements(radios, self.now);
        if self.is_device || !self.progress.heard.lacking(self.replica).is_empty() {
            return;
        }
        let newest = self.replica.own_commands().last().map(|(&id, _)| id);
        for &radio in radios {
            if !self.replica.amendments.retired().contains(radio.0) {
                self.replica.notes.newest_at_retirement.insert(radio, newest);
                self.saver.mark(self.now, Row::Retirement(radio));
            }
        }
    }

    /// The list for a stay that can't be dated, and that the issuer of a kept command had not heard of. That makes the device a
    /// target, unless its radio was retired before the issue.
    pub(super) fn list_for_undated_stay(&self, id: CommandId, radio: NodeId) -> Option<u8> {
        match self.replica.notes.newest_at_retirement.get(&radio) {
            Some(&newest) if Some(id) > newest => None,
            None if self.replica.amendments.retired().contains(radio.0) => Some(Receipts::MAYBE),
            _ if self.replica.has_receipt(id, Receipts::MAYBE, radio) => Some(Receipts::MAYBE),
            _ => Some(Receipts::LISTED),
        }
    }

    /// For an own command that this disk had lost, which is older than anything that this start has revoked.
    pub(super) fn list_released_meanwhile(&mut self, id: CommandId) {
        let revoked = self.replica.amendments.revoked_here.iter();
        let radios = IdSet::union(revoked.filter_map(|radio| to_list_for(self.replica, id, NodeId(radio))));
        self.merge_receipts(id, Receipts::LISTED, &radios, None);
    }
}
