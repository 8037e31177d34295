//! Settles which relay a unit has, when two posts have each made it one.

use std::sync::Arc;

use echelon_crdt::{CommandId, Entry, SECOND, Time};
use echelon_incident::TreeChange;

use super::Replicating;
use crate::period::Timer;
use crate::signing::{Statement, is_genuine};

/// For how long its neighbours must have served a relay, and not its rival.
const CLAIM_AFTER: Timer = Timer::new(20 * SECOND, 16);
const WITHHELD_MAX: usize = 1_024;

impl Replicating<'_> {
    /// At every tick. Takes and gives back since when this relay has been served while it had a rival.
    pub(super) fn review_rivals(&mut self, since: Option<Time>) -> Option<Time> {
        let (tree, key) = (&self.incident.tree, self.signing_key.verifying_key().to_bytes());
        let serving = || tree.serving_replacements(self.me);
        let has_rival = serving().count() > 1 && serving().any(|change| change.key() == Some(&key));
        // A neighbour that has let the rival in sends no reset to that one's address.
        for peer in self.peers.values_mut().filter(|peer| has_rival && peer.is_dialled && !peer.is_alive) {
            peer.hello.get_or_insert((self.now, 0));
            peer.wake();
        }
        let is_served = || self.peers.values().any(|peer| peer.is_dialled && peer.is_alive);
        let since = (has_rival && is_served()).then(|| since.unwrap_or(self.now))?;
        // A link that has ended seems alive for a while.
        let sessions = self.peers.iter().filter(|(_, peer)| peer.is_dialled).map(|(&id, _)| self.endpoint.session(id));
        if sessions.flatten().any(|session| session.heard_at() - since >= CLAIM_AFTER.at(self.replica.path_period)) {
            let claim = Arc::new(TreeChange::claim(tree, self.me, self.signing_key));
            self.merge_tree_change(&claim, Some(self.now), None);
        }
        Some(since)
    }

    /// A post sets aside what may be by the relay that it has called stolen, until a claim says which is running.
    pub(in crate::sync) fn withholds(&mut self, id: CommandId, entry: &Entry) -> bool {
        let (is_by_suspect, key) = (self.is_by_suspect(id, entry), (id, entry.cancel.is_some()));
        let withheld = &mut self.state.forgeries.withheld;
        // Any more come again in the comparison after the claim.
        if is_by_suspect && withheld.len() < WITHHELD_MAX {
            withheld.insert(key, entry.clone());
        }
        is_by_suspect
    }

    /// At once, so that no list is whole without them. Only a claim will do, as a replacement can overtake its word of a theft.
    pub(super) fn release_withheld(&mut self, change: &TreeChange) {
        let is_settled = |&(id, _): &(CommandId, bool), entry: &mut Entry| {
            let mut signers = entry.cancel.iter().map(|cancel| cancel.by).chain([id.issuer()]);
            change.claimant().is_some() && signers.any(|unit| unit == change.unit)
        };
        for ((id, _), entry) in Vec::from_iter(self.state.forgeries.withheld.extract_if(.., is_settled)) {
            if is_genuine(self.incident, id, &entry, self.replica.commands().get(&id)) && !self.withholds(id, &entry) {
                self.merge_entry(id, &entry, None);
            }
        }
    }

    fn is_by_suspect(&self, id: CommandId, entry: &Entry) -> bool {
        let body =
            entry.body.iter().map(|it| (Statement::of_command(id, &entry.header, it), id.issuer(), it.signature));
        let cancel = entry.cancel.iter().map(|it| (Statement::Cancel(id, &entry.header), it.by, it.signature));
        body.chain(cancel).any(|(statement, unit, signature)| {
            self.incident.tree.suspects_of(self.me, unit).any(|key| statement.is_under(key, &signature))
        })
    }
}
