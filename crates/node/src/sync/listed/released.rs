//! A target that is revoked stays on the roll call. Nothing else says whether a revocation came before a command or after it,
//! so the issuer lists the radio as it leaves the roster, even for a command that otherwise needs no list. It also notes which of its
//! commands came first, as word of a retired radio's last stay may come much later.

use echelon_crdt::{CommandId, IdSet, Receipts};
use echelon_incident::{Amendment, Edit, NodeId};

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

/// The same for each of this node's own commands, while the radio is still on the roster.
pub fn to_list_on_release(replica: &Replica, radio: NodeId) -> Vec<(CommandId, IdSet)> {
    let own = replica.own_commands().filter(|_| replica.is_on_roster(radio));
    own.filter_map(|(&id, _)| Some((id, to_list_for(replica, id, radio)?))).collect()
}

impl Replicating<'_> {
    /// Before an amendment is joined. A post lists a radio in the batch that revokes it, and any of its own revocations that it is
    /// told of is old. So are those that a disk gets as it first catches up.
    pub(in crate::sync) fn list_released(&mut self, amendment: &Amendment, source: Source) {
        let Edit::Revoke(radio) = amendment.change else { return };
        let tree = &self.incident.tree;
        if tree.is_post(self.me) && !tree.other_post(self.me).is_some_and(|post| amendment.is_by(self.incident, post)) {
            if source.is_none() && self.replica.is_on_roster(radio) {
                self.replica.amendments.revoked_here.insert(radio.0);
            }
        } else if self.saver.meta.filled {
            for (id, radios) in to_list_on_release(self.replica, radio) {
                if self.is_kept(id) {
                    self.merge_receipts(id, Receipts::LISTED, &radios, None);
                }
            }
        }
    }

    /// Before an amendment is joined. Until it has heard everyone, a unit may yet get back commands that it has lost.
    pub(in crate::sync) fn note_retirements(&mut self, amendment: &Amendment) {
        if self.is_device || !self.progress.heard.lacking(self.replica).is_empty() {
            return;
        }
        let newest = self.replica.own_commands().last().map(|(&id, _)| id);
        for &radio in amendment.retires() {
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
