//! A command post gives a unit a new relay, in place of one that is burnt or stolen.

use std::collections::BTreeSet;
use std::sync::Arc;

use echelon_api::{ApiError, Doubt, ErrorCode, NewUnit, UnitAdded};
use echelon_crdt::{CommandId, Entry, fingerprint};
use echelon_incident::{Act, NodeId, Topology, TreeChange, signature_digest};

use super::enrol::conflict;
use super::units::read_address;
use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request};

/// What a disk keeps of a reply in place of its key.
pub(super) fn stand_in(change: &TreeChange) -> String {
    let tag = change.is_replacement().then(|| format!(" {}", u32::from_be_bytes(change.id().tag)));
    change.unit.0.to_string() + &tag.unwrap_or_default()
}

impl Drafting<'_> {
    pub(super) fn draft_replacement(&self, draft: &mut Draft, name: &str, new: &NewUnit) -> Outcome<UnitAdded> {
        if !new.replace || new.parent.is_some() {
            return Err(bad_request("a new relay needs `replace`, and takes no `parent`"));
        }
        // A retired unit's key still opens links, and still counts for those who were under it.
        let unit = if new.stolen { self.find_sole_unit(name)? } else { self.find_serving_unit(name)? };
        let tree = &self.incident.tree;
        if new.repeater && !tree.is_repeater(unit) {
            return Err(bad_request(format!("{} is no repeater; leave out `repeater`", self.name(unit))));
        }
        if tree.is_post(unit) {
            let message = format!(
                "{} is a command post, and only the holder of authority.key can replace one; use `echelon post replace`",
                self.name(unit)
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let address = new.address.as_deref().map(read_address).transpose()?.map(Act::Address);
        let rate = self.read_rate(new.kbps, name, tree.tier(unit), tree.named_parent(unit))?;
        let distrust = if new.stolen { self.distrust_relays_of(unit)? } else { Vec::new() };
        // A post that has lost its disk must not give out the stolen key again.
        let first = fingerprint(&(self.incarnation, self.now, tree.changes_of(unit).count()));
        // A reset names its sender by the first byte of its key. If a thief's were the same, its resets would end every session.
        let is_distinct = |salt: &[u8; 8]| {
            let initial = self.credentials.for_new_relay(unit, *salt, new.stolen).1.public_key()[0];
            tree.changes_of(unit).filter_map(|change| change.key()).all(|key| key[0] != initial)
        };
        let mut salts = (0..256).map(|step| first.wrapping_add(step).to_be_bytes());
        let salt = salts.find(is_distinct).unwrap_or(first.to_be_bytes());
        let acts = address
            .into_iter()
            .chain(rate)
            .chain(distrust)
            .chain([self.credentials.for_new_relay(unit, salt, new.stolen).0]);
        let changes = Vec::from_iter(acts.map(|act| self.draft_tree_change(draft, unit, act)));
        self.replaced_by(&tree.with_changes(changes.clone()), changes.last().expect("the new key comes last"))
    }

    /// Any relay that the unit has had may be the stolen one, such as one that was thought to be burnt.
    fn distrust_relays_of(&self, unit: NodeId) -> Outcome<Vec<Act>> {
        let (tree, known, none) = (&self.incident.tree, self.signed_by(unit)?, BTreeSet::new());
        // What this post took from a thief before the news must not become valid by a second theft.
        let is_doubted = |key: &_| tree.is_stolen(unit, key) || tree.suspects_of(self.me, unit).any(|it| it == key);
        let keys = self.incident.keys.all_of(tree, unit).map(|key| key.to_bytes());
        let unnamed = keys.filter(|key| !tree.is_distrusted(unit, key));
        let new = unnamed.flat_map(|key| Act::distrust(key, if is_doubted(&key) { &none } else { &known }));
        // What another relay has signed may yet be voided as a thief's.
        let lists = tree.changes_of(unit).filter(|change| matches!(change.act, Act::Distrust { .. }));
        let (own, others): (Vec<_>, Vec<_>) = lists.partition(|change| change.is_under(&self.credentials.public_key()));
        let again = others.into_iter().filter(|other| own.iter().all(|it| it.act != other.act));
        Ok(new.chain(again.map(|change| change.act.clone())).collect())
    }

    /// The digests of all the unit's signatures that this post holds.
    fn signed_by(&self, unit: NodeId) -> Outcome<BTreeSet<[u8; 12]>> {
        let claims = self.incident.tree.changes_of(unit).filter(|change| change.claimant().is_some());
        let mut all = BTreeSet::from_iter(claims.map(|claim| signature_digest(&claim.signature)));
        for (id, entry) in self.replica.commands() {
            let body = entry.body.as_ref().filter(|_| id.issuer() == unit).map(|body| &body.signature);
            let cancel = entry.cancel.as_ref().filter(|cancel| cancel.by == unit).map(|cancel| &cancel.signature);
            all.extend(body.into_iter().chain(cancel).map(signature_digest));
        }
        let held =
            self.replica.sweeps().iter().filter(|(stream, _)| stream.issuer == unit).map(|(_, sweep)| sweep.clone());
        all.extend(held.chain(self.saver.sweeps_by(unit)?).map(|sweep| signature_digest(&sweep.signature)));
        let clearings = self.saver.clearings_by(&self.replica.maydays, unit)?;
        all.extend(clearings.values().filter_map(|clearing| clearing.unit_signature()).map(signature_digest));
        Ok(all)
    }

    /// No record says when a relay was stolen, so what the post knew of may be the thief's too.
    fn doubt_of_earlier_deeds(&self, unit: NodeId) -> Doubt {
        let signer = |id: &CommandId, entry: &Entry| entry.cancel.as_ref().map_or(id.issuer(), |cancel| cancel.by);
        let own = self.replica.commands().iter().filter(|(id, entry)| !entry.expired && signer(id, entry) == unit);
        let ids = Vec::from_iter(own.map(|(&id, _)| self.command_name(id)));
        let mut text = format!(
            "This post can't tell when the relay of {} was stolen. Issue again any order whose confirmations came through it since.",
            self.name(unit)
        );
        if !ids.is_empty() {
            text +=
                &format!(" These of its orders, cancellations and clearings stand, so check them: {}.", ids.join(", "));
        }
        Doubt::new("maybe_stolen", text).about(ids)
    }

    /// The reply to a replacement that this post has signed. Whoever repeats the request must not get a key that has died since.
    pub(super) fn replaced_by(&self, tree: &Topology, change: &Arc<TreeChange>) -> Outcome<UnitAdded> {
        let (unit, is_last) = (change.unit, tree.serving_replacements(change.unit).any(|it| it == change));
        let (&Act::Replace { salt, after_theft, .. }, true, Some(parent)) = (&change.act, is_last, tree.parent(unit))
        else {
            let name = self.name(unit);
            return Err(conflict(format!(
                "{name} got a relay by this request, but has had another since; nothing was changed"
            )));
        };
        Ok(UnitAdded {
            unit: self.name(unit),
            tier: tree.tier_name(unit).to_owned(),
            parent: self.name(parent),
            key: self.credentials.for_new_relay(unit, salt, after_theft).1.to_start_in(tree).to_text(),
            doubts: Vec::from_iter(after_theft.then(|| self.doubt_of_earlier_deeds(unit))),
        })
    }
}
