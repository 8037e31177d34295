//! Settles which relay a unit has, when two posts have each made it one.

use std::sync::Arc;

use echelon_crdt::{CommandId, Entry, SECOND, Time};
use echelon_incident::{NodeId, TreeChange};

use super::Replicating;
use crate::period::Timer;
use crate::signing::{Statement, is_genuine};
use crate::wire::{Forgery, Signed};

/// For how long its neighbours must have served a relay, and not its rival.
const CLAIM_AFTER: Timer = Timer::new(20 * SECOND, 16);
/// A replacement can overtake its news of a theft by this much.
const RELEASE_AFTER: Timer = Timer::new(20 * SECOND, 16);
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
        let withheld = &mut self.state.roster.forgeries.withheld;
        // Any more come again in the comparison after the claim.
        if is_by_suspect && withheld.len() < WITHHELD_MAX {
            withheld.insert(key, (self.now, entry.clone()));
        }
        is_by_suspect
    }

    /// At every tick and change, so that no list is whole without them or their alarms. A claim ends the doubt at once, and so does
    /// news of a theft. A further replacement does so too, and then no claim will come.
    pub(super) fn release_withheld(&mut self, claimed: Option<NodeId>) {
        for (key @ (id, _), (at, entry)) in std::mem::take(&mut self.state.roster.forgeries.withheld) {
            let signers = || entry.cancel.iter().map(|cancel| cancel.by).chain([id.issuer()]);
            let has_rival = signers().any(|unit| self.replica.tree().suspects_of(self.me, unit).next().is_some());
            let is_claimed = signers().any(|unit| Some(unit) == claimed);
            if has_rival && !is_claimed {
                self.state.roster.forgeries.withheld.insert(key, (self.now, entry));
            } else if !is_genuine(&self.replica.incident, id, &entry, self.replica.commands().get(&id)) {
                let signed = entry.cancel.map(Signed::Cancel).or(entry.body.map(Signed::Body));
                signed.into_iter().for_each(|it| self.report_forgery(Forgery::Command(id, entry.header.clone(), it)));
            } else if !is_claimed && self.now - at < RELEASE_AFTER.at(self.replica.path_period) {
                self.state.roster.forgeries.withheld.insert(key, (at, entry));
            } else if !self.withholds(id, &entry) {
                self.merge_entry(id, &entry, None);
            }
        }
    }

    fn is_by_suspect(&self, id: CommandId, entry: &Entry) -> bool {
        let body =
            entry.body.iter().map(|it| (Statement::of_command(id, &entry.header, it), id.issuer(), it.signature));
        let cancel = entry.cancel.iter().map(|it| (Statement::of_cancel(id, &entry.header, it), it.by, it.signature));
        body.chain(cancel).any(|(statement, unit, signature)| {
            self.incident.tree.suspects_of(self.me, unit).any(|key| statement.is_under(key, &signature))
        })
    }
}
