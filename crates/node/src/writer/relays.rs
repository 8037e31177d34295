//! A command post gives a unit a new relay, in place of one that is burnt or stolen.

use std::collections::BTreeSet;
use std::sync::Arc;

use echelon_api::{ApiError, Doubt, ErrorCode, NewUnit, UnitAdded};
use echelon_crdt::{CommandId, Entry, fingerprint};
use echelon_incident::{Act, NodeId, Part, Topology, TreeChange, signature_digest};

use super::enrol::conflict;
use super::units::read_address;
use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request};
use crate::wire::Item;

/// The most signatures that one change can keep.
const KEPT_MAX: usize = (Item::BYTES_MAX - 256) / 12;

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
        let (tree, unit) = (&self.incident.tree, self.find_serving_unit(name)?);
        if tree.is_post(unit) {
            let message = format!(
                "{} is a command post, and only the holder of authority.key can replace one; use `echelon post replace`",
                self.name(unit)
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let address = new.address.as_deref().map(read_address).transpose()?.map(Act::Address);
        let rate = self.read_rate(new.kbps, name, tree.tier(unit), tree.named_parent(unit))?;
        let kept = new.stolen.then(|| self.signed_by(unit)).transpose()?;
        let present = self.incident.keys.unit(tree, unit).expect("a serving unit has a key").to_bytes();
        let stolen = tree.rivals_of(unit, &present).filter_map(|rival| rival.key()).chain([&present]);
        // What this post took from a thief before the news must not become valid by a second theft.
        let is_doubted = |key: &_| tree.is_stolen(unit, key) || tree.suspects_of(self.me, unit).any(|it| it == key);
        let kept_of = |key| kept.clone().map(|kept| if is_doubted(&key) { Vec::new() } else { kept });
        let distrust = stolen.filter_map(|&key| Some(Act::Distrust { key, kept: kept_of(key)?, part: Part::WHOLE }));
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

    /// The digests of all the unit's signatures that this post holds.
    fn signed_by(&self, unit: NodeId) -> Outcome<Vec<[u8; 12]>> {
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
        if all.len() > KEPT_MAX {
            let message = format!(
                "{} has signed {} things that still count, and the most is {KEPT_MAX}; leave out `stolen`, which still shuts the relay out",
                self.name(unit),
                all.len()
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        Ok(all.into_iter().collect())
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
            tier: tree.tier(unit).name().to_owned(),
            parent: self.name(parent),
            key: self.credentials.for_new_relay(unit, salt, after_theft).1.to_start_in(tree).to_text(),
            doubts: Vec::from_iter(after_theft.then(|| self.doubt_of_earlier_deeds(unit))),
        })
    }
}
