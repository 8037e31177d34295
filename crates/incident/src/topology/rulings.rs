//! Which of the changes that a node holds stand, once a post has been replaced or revoked.
//!
//! A change that a warrant has made *void* counts as never made. It is kept beside the others, as a second revocation may keep it,
//! and as it shows which keys the thief gave out. Whether a change is void follows from the changes held, in whatever order they came.

use std::sync::Arc;

use super::{Held, Topology};
use crate::{Act, NodeId, PublicKeys, TreeChange, TreeChangeId, signature_digest};

impl TreeChange {
    /// Whether only the authority can have signed it. No such change is ever void.
    pub fn is_warrant(&self, tree: &Topology) -> bool {
        tree.is_post(self.unit) && !matches!(self.act, Act::Address(_) | Act::Rate { .. })
    }

    /// Whether its unit's own relay signs it, under a key that a post may have given.
    fn is_by_relay(&self) -> bool {
        self.claimant().is_some() || self.adds_to_berth()
    }

    /// For a warrant, whether it can make a change void, or make it stand again.
    fn rules_on(&self, change: &Self) -> bool {
        match self.act {
            Act::Distrust { part, .. } => part.covers(&signature_digest(&change.signature)),
            _ => change.unit == self.unit,
        }
    }
}

impl Topology {
    /// With the keys that tell which changes a warrant makes void.
    pub(crate) fn with_keys(self, keys: Arc<PublicKeys>) -> Self {
        Self { keys: Some(keys), ..self }
    }

    /// With these too. Each is well formed, and has been found genuine, if only before a warrant came.
    pub fn with_changes(&self, changes: impl IntoIterator<Item = impl Into<Held>>) -> Self {
        let (warrants, deeds): (Vec<Held>, Vec<Held>) =
            changes.into_iter().map(Into::into).partition(|it| it.change.is_warrant(self));
        let is_ruled_on = |post| self.was_robbed(post) || self.last_replacement(post).is_some();
        let has_rulings = !warrants.is_empty() || self.chain_of_command(self.top()).any(is_ruled_on);
        let Some(keys) = self.keys.as_deref().filter(|_| has_rulings) else {
            return self.with_standing(warrants.into_iter().chain(deeds));
        };
        // A signature is checked again only if something new bears on it.
        let may_change_keys = !warrants.is_empty() || deeds.iter().any(|it| it.change.key().is_some());
        let is_in_doubt = |it: &&Held| match &*it.change {
            change if change.is_by_relay() => may_change_keys,
            change => !change.is_warrant(self) && warrants.iter().any(|warrant| warrant.change.rules_on(change)),
        };
        let doubted = Vec::from_iter(self.all_changes().chain(self.void_changes()).filter(is_in_doubt).cloned());
        let mut ids = Vec::from_iter(doubted.iter().map(|it| it.change.id()));
        ids.sort_unstable();
        let tree = if may_change_keys { self.without(&ids).with_standing(warrants) } else { self.clone() };
        // The warrants say which posts' keys hold, and the posts' changes say which relays' keys do.
        let (by_relays, by_posts) = doubted.into_iter().chain(deeds).partition(|it| it.change.is_by_relay());
        tree.with_judged(keys, by_posts).with_judged(keys, by_relays)
    }

    fn with_judged(self, keys: &PublicKeys, changes: Vec<Held>) -> Self {
        let (void, standing): (Vec<Held>, Vec<Held>) = changes.into_iter().partition(|it| self.voids(keys, &it.change));
        let mut tree = if standing.is_empty() { self } else { self.with_standing(standing) };
        for held in void {
            let all = Arc::make_mut(&mut tree.void);
            match all.binary_search_by_key(&held.change.id(), |it| it.change.id()) {
                Ok(place) => _ = all[place].saved_by.insert_all(&held.saved_by),
                Err(place) => all.insert(place, held),
            }
        }
        tree
    }

    fn voids(&self, keys: &PublicKeys, change: &TreeChange) -> bool {
        let (bytes, signature) = (change.signed_bytes(), &change.signature);
        if change.is_by_relay() {
            self.void_relays_of(change.by).any(|relay| keys.is_by_void_relay(self, relay, &bytes, signature))
        } else if self.is_post(change.unit) {
            !keys.may_change_post(self, change, &bytes)
        } else {
            keys.is_by_thief(self, change.by, &bytes, signature)
        }
    }

    /// `ids` are sorted, and may be of void changes too.
    pub fn without(&self, ids: &[TreeChangeId]) -> Self {
        let void = self.void.iter().filter(|it| ids.binary_search(&it.change.id()).is_err()).cloned();
        Self { void: Arc::new(void.collect()), ..self.without_standing(ids) }
    }

    /// In the order of their ids.
    pub fn void_changes(&self) -> &[Held] {
        &self.void
    }

    /// Whether it stands or is void.
    pub fn record(&self, id: TreeChangeId) -> Option<&Held> {
        let void = || self.void.binary_search_by_key(&id, |it| it.change.id()).ok().map(|place| &self.void[place]);
        self.change(id).or_else(void)
    }

    /// Whether a relay of this unit was stolen, or was made by a stolen post.
    pub fn has_had_thief(&self, unit: NodeId) -> bool {
        self.was_robbed(unit) || self.void_relays_of(unit).next().is_some()
    }

    /// The void changes that gave this unit a key.
    pub fn void_relays_of(&self, unit: NodeId) -> impl Iterator<Item = &Arc<TreeChange>> {
        let of_unit = &self.void[super::overlay::of_unit(&self.void, unit)];
        of_unit.iter().map(|it| &it.change).filter(|change| change.key().is_some())
    }
}
