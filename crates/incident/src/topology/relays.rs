//! The relays that a unit has had. It keeps its id through them all, and gains a key with each.
//!
//! Two replacements are *rivals* if neither's post had seen the other. No post knows which of them people have started, so both work
//! until one has served for a while. That one then signs a *claim*, which shuts the other out.

use std::sync::Arc;

use ed25519_dalek::Signature;

use super::Topology;
use crate::{Act, NodeId, Part, TreeChange, signature_digest};

type Key = [u8; 32];

impl Topology {
    fn replacements(&self, unit: NodeId) -> impl Iterator<Item = &Arc<TreeChange>> {
        self.changes_of(unit).filter(|change| change.is_replacement())
    }

    pub fn replacement_with(&self, unit: NodeId, key: &Key) -> Option<&Arc<TreeChange>> {
        self.replacements(unit).find(|change| change.key() == Some(key))
    }

    pub fn rivals_of(&self, unit: NodeId, key: &Key) -> impl Iterator<Item = &Arc<TreeChange>> {
        let own = self.replacement_with(unit, key);
        self.replacements(unit).filter(move |other| own.is_some_and(|own| are_rivals(own, other)))
    }

    /// The change that gave a unit its present relay, unless that is its first. Of rivals that all work, it is always the same one.
    pub fn last_replacement(&self, unit: NodeId) -> Option<&Arc<TreeChange>> {
        self.replacements(unit).max_by_key(|change| (self.may_serve(change), change.version()))
    }

    /// That one first, and then any rival that works too.
    pub fn serving_replacements(&self, unit: NodeId) -> impl Iterator<Item = &Arc<TreeChange>> {
        let last = self.last_replacement(unit);
        let rivals = self.replacements(unit).filter(move |&change| Some(change) != last && self.may_serve(change));
        last.into_iter().chain(rivals)
    }

    fn may_serve(&self, relay: &TreeChange) -> bool {
        // The authority numbers a post's relays, so there the last is the only one.
        !self.is_post(relay.unit)
            && relay.key().is_some_and(|key| !self.is_distrusted(relay.unit, key))
            && self.replacements(relay.unit).all(|other| other.is_blind_to(relay) && !self.has_ousted(other, relay))
    }

    fn has_ousted(&self, winner: &TreeChange, loser: &TreeChange) -> bool {
        are_rivals(winner, loser)
            && self.claims_over(winner, loser)
            && (winner.version() > loser.version() || !self.claims_over(loser, winner))
    }

    fn claims_over(&self, relay: &TreeChange, rival: &TreeChange) -> bool {
        let mut claims = self.changes_of(relay.unit).filter(|claim| claim.claimant() == relay.key());
        let holds = |claim: &TreeChange| relay.key().is_some_and(|key| self.is_kept(relay.unit, key, &claim.signature));
        claims.any(|claim| claim.seen.contains(&rival.version()) && holds(claim))
    }

    /// The keys that changes have given to a unit, with its present relay's first.
    pub(crate) fn keys_given(&self, unit: NodeId) -> impl Iterator<Item = &Key> {
        let last = self.last_replacement(unit);
        let earlier = self.changes_of(unit).filter(move |&change| Some(change) != last);
        last.into_iter().chain(earlier).filter_map(|change| change.key())
    }

    /// The warrants that are needed to check a change to another unit than the post that signed it.
    pub fn keys_of_signer<'a>(&'a self, change: &'a TreeChange) -> impl Iterator<Item = &'a TreeChange> {
        let of_signer = self.changes_of(change.by).map(|warrant| &**warrant);
        of_signer.filter(|warrant| change.by != change.unit && warrant.gives_post_a_key(self))
    }

    /// For each post that has found this key stolen, the signatures that it knew of.
    fn kept_of(&self, unit: NodeId, stolen: &Key) -> impl Iterator<Item = (Part, &[[u8; 12]])> {
        self.changes_of(unit).filter_map(move |change| match &change.act {
            Act::Distrust { key, kept, part } if key == stolen => Some((*part, kept.as_slice())),
            _ => None,
        })
    }

    /// Whether a post has named this key as stolen.
    pub fn is_distrusted(&self, unit: NodeId, key: &Key) -> bool {
        self.kept_of(unit, key).next().is_some()
    }

    /// The keys of which nothing is kept. This node may lack the changes that gave them, as those may be void.
    pub(crate) fn voided_keys(&self, unit: NodeId) -> impl Iterator<Item = &Key> {
        self.changes_of(unit).filter_map(|change| match &change.act {
            Act::Distrust { key, kept, part: Part::WHOLE } if kept.is_empty() => Some(key),
            _ => None,
        })
    }

    fn is_kept(&self, unit: NodeId, key: &Key, signature: &Signature) -> bool {
        let mut lists =
            self.kept_of(unit, key).filter(|(part, _)| part.covers(&signature_digest(signature))).peekable();
        lists.peek().is_none() || lists.any(|(_, kept)| kept.binary_search(&signature_digest(signature)).is_ok())
    }

    /// Whether a signature counts that this key of the unit has made.
    pub fn trusts(&self, unit: NodeId, key: &Key, signature: &Signature) -> bool {
        if self.is_distrusted(unit, key) { self.is_kept(unit, key, signature) } else { !self.is_stolen(unit, key) }
    }

    /// A post can't name a key that it has not seen. So when the relay that it made after a theft shuts out a rival, that rival
    /// counts as stolen too.
    pub fn is_stolen(&self, unit: NodeId, key: &Key) -> bool {
        let mut after_thefts = self.replacements(unit).filter(|change| change.tells_of_theft());
        self.is_distrusted(unit, key)
            || self.replacement_with(unit, key).is_some_and(|own| after_thefts.any(|it| self.has_ousted(it, own)))
    }

    /// The keys that may be the one which this post has called stolen, until a claim says which relay is running.
    pub fn suspects_of(&self, post: NodeId, unit: NodeId) -> impl Iterator<Item = &Key> {
        let own = self.serving_replacements(unit).find(|change| change.by == post && change.tells_of_theft());
        let rivals = own.and_then(|own| own.key()).into_iter().flat_map(move |key| self.rivals_of(unit, key));
        rivals.filter_map(|change| change.key()).filter(move |key| !self.is_stolen(unit, key))
    }

    pub fn is_revoked_post(&self, unit: NodeId, key: &Key) -> bool {
        self.is_post(unit) && self.is_distrusted(unit, key)
    }

    /// For each relay of a post that is revoked, the shortest part of that revocation. Only that is sure to fit a packet.
    pub fn short_revocations(&self) -> impl Iterator<Item = (&Key, &Arc<TreeChange>)> {
        let all = self.chain_of_command(self.top()).flat_map(|post| self.changes_of(post));
        let mut parts = Vec::from_iter(all.filter_map(|change| match &change.act {
            Act::Distrust { key, kept, .. } => Some((key, kept.len(), change)),
            _ => None,
        }));
        parts.sort_by_key(|&(key, length, _)| (key, length));
        parts.dedup_by_key(|&mut (key, ..)| key);
        parts.into_iter().map(|(key, _, change)| (key, change))
    }

    /// Whether its signer is revoked, and the part that says whether this stays valid has yet to come.
    pub fn awaits_ruling(&self, change: &TreeChange) -> bool {
        let is_ruled_on =
            |key| self.kept_of(change.by, key).any(|(it, _)| it.covers(&signature_digest(&change.signature)));
        self.was_robbed(change.by) && self.short_revocations().any(|(key, _)| !is_ruled_on(key) && change.is_under(key))
    }

    /// Whether every part has come of a list of so many parts.
    pub fn has_whole_list(&self, unit: NodeId, key: &Key, count: u32) -> bool {
        (0..count).all(|index| self.kept_of(unit, key).any(|(part, _)| part == Part { index, count }))
    }

    /// The serving units whose relays link to a post.
    pub fn relays_under_posts(&self) -> Vec<NodeId> {
        let units = self.units_in(self.top()).minus(self.retired()).minus(&self.posts());
        let is_next = |&unit: &NodeId| !self.is_hosted(unit) && self.named_parent(unit) == Some(self.top());
        units.iter().map(NodeId).filter(is_next).collect()
    }

    pub fn was_robbed(&self, unit: NodeId) -> bool {
        self.overlay.robbed.contains(unit.0)
    }
}

fn are_rivals(one: &TreeChange, other: &TreeChange) -> bool {
    one != other && one.is_blind_to(other) && other.is_blind_to(one)
}
