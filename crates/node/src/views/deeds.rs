//! All that one relay of a command post has signed, so that a person can say where its thief took over.

use std::ops::Range;

use echelon_api::{ApiError, Deeds, DeedsQuery, ErrorCode};
use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::{Act, Amendment, Deed, NodeId, TreeChange, signature_digest};
use ed25519_dalek::Signature;

use super::View;
use crate::client::{Outcome, bad_request};
use crate::peer::{Key as Record, Part};
use crate::replica::clearing_in;
use crate::signing::Statement;

type Key = [u8; 32];
type Row = echelon_api::Deed;

/// An age that has crossed links errs towards the old. This allows for the slowest of them.
const AGE_SLACK: Time = 30 * SECOND;
/// Of each of three kinds. Each one's signature is checked, and no order is taken meanwhile.
const PAGE_RECORDS: usize = 300;

/// The first node of its page, and the time of the list's first page.
fn read_cursor(cursor: &str, prefix: &str) -> Outcome<(u32, Time)> {
    let parts = cursor.strip_prefix(prefix).and_then(|rest| rest.split_once('.'));
    parts.and_then(|(first, began)| first.parse().ok().zip(began.parse().ok())).ok_or_else(|| {
        let cause = "this node has restarted since, the post has a new relay, or it is no page's `next`";
        ApiError::new(ErrorCode::Conflict, format!("after is {cursor:?}, but {cause}; read from the first page"))
    })
}

fn id_of(signature: &Signature) -> String {
    hex::encode(&signature_digest(signature)[..6])
}

/// When a deed was made.
#[derive(Default)]
struct Made {
    earliest: Option<Time>,
    latest: Option<Time>,
    /// When this post saw it come.
    came_at: Option<Time>,
}

impl View<'_> {
    pub(super) fn deeds(&self, name: &str, query: &DeedsQuery) -> Outcome<Deeds> {
        let (tree, post) = (&self.incident.tree, self.find_unit(name)?);
        if !tree.is_post(self.me) {
            return Err(ApiError::new(ErrorCode::WrongTier, "only a command post holds all that a post has signed"));
        }
        if !tree.is_post(post) {
            return Err(bad_request(format!("{} is no command post", self.name(post))));
        }
        let relays = self.incident.keys.relays_of_post(tree, post);
        let Some((serial, key)) = relays.get(query.back as usize) else {
            let message = format!("this node knows of {} earlier relays of {}", relays.len() - 1, self.name(post));
            return Err(ApiError::new(ErrorCode::NotFound, message));
        };
        let prefix = format!("{}.{serial}.", hex::encode(self.incarnation));
        let cursor = query.after.as_ref().map(|cursor| read_cursor(cursor, &prefix)).transpose()?;
        let (first, began) = cursor.unwrap_or((0, self.now));
        let end = self.end_of_deeds_page(first);
        let nodes = first..end.unwrap_or(u32::MAX);

        let mut deeds = Vec::from_iter(if cursor.is_none() { self.old_deeds(post)? } else { None });
        deeds.extend(self.changes_under(post, key, &nodes));
        deeds.extend(self.amendments_under(key, &nodes)?);
        if cursor.is_none() {
            deeds.extend(self.commands_under(post, key));
        }
        let since_ms = self.age_ms(Some(began)).unwrap_or(0);
        for deed in &mut deeds {
            deed.age_ms = deed.age_ms.map(|age| age.saturating_sub(since_ms));
            deed.min_age_ms = deed.min_age_ms.saturating_sub(since_ms);
            deed.held_ms = deed.held_ms.saturating_sub(since_ms);
        }
        let ((stale, unheard), next) = (self.staleness_of_deeds(), end.map(|end| format!("{prefix}{end}.{began}")));
        Ok(Deeds { post: self.name(post), serial: *serial, deeds, stale, unheard, next }.sorted())
    }

    /// Whatever has left a post has gone to the other one, or to a relay right below them.
    fn staleness_of_deeds(&self) -> (bool, Vec<String>) {
        let (tree, (stale, mut unheard)) = (&self.incident.tree, self.staleness(self.me));
        let lost = tree.relays_under_posts().into_iter().filter(|unit| !self.replica.reach().contains(unit.0));
        unheard.extend(lost.map(|unit| self.name(unit)));
        unheard.sort();
        unheard.dedup();
        (stale || !unheard.is_empty() || self.lacks_history(), unheard)
    }

    /// The records of those who have gone home come last of all. The lists of them come first, and say which there must be.
    fn lacks_history(&self) -> bool {
        let (tree, listed) = (&self.incident.tree, self.incident.tree.listed_as_gone());
        let retirees = tree.all_changes().filter_map(|held| held.change.retirees());
        let retired = IdSet::union(retirees.flat_map(|it| [&it.units, &it.devices]));
        let is_unnamed = |node| match tree.is_device(node) {
            true => self.replica.lacks_name(node),
            false => !tree.is_placed(node),
        };
        !listed.minus(&retired).is_empty() || listed.iter().map(NodeId).any(is_unnamed)
    }

    /// A page is for a range of nodes, so none is missed as records come and go. `None` for the last page.
    fn end_of_deeds_page(&self, first: u32) -> Option<u32> {
        let end = |nodes: &mut dyn Iterator<Item = NodeId>| nodes.filter(|node| node.0 > first).nth(PAGE_RECORDS);
        let mut units = Vec::from_iter(self.incident.tree.all_changes().map(|held| held.change.unit));
        units.sort_unstable();
        let ends = [
            end(&mut units.into_iter()),
            end(&mut self.replica.amendments.records().keys().map(|id| id.device)),
            end(&mut self.replica.resting.enrolments(first..u32::MAX).map(|id| id.device)),
        ];
        ends.into_iter().flatten().min().map(|node| node.0)
    }

    /// The age that a deed is said to have bounds it from both sides only if this post has not seen it come.
    fn made(&self, deed: Record, said_at: Option<Time>) -> Made {
        match self.replicator.roster.forgeries.witnessed(deed) {
            Some((earliest, came_at)) => Made {
                earliest: earliest.max(said_at).min(Some(came_at)),
                latest: Some(came_at),
                came_at: Some(came_at),
            },
            None => Made { earliest: said_at, latest: said_at.map(|at| at + AGE_SLACK), came_at: None },
        }
    }

    fn deed(&self, signature: &Signature, what: String, made: Made, record: Deed) -> Row {
        let min_age_ms = self.age_ms(made.latest.map(|at| at.min(self.now))).unwrap_or(0);
        let came_by = made.came_at.or(self.replicator.roster.forgeries.unwitnessed_by()).max(Some(self.started_at));
        let (tree, digest) = (&self.incident.tree, signature_digest(signature));
        let mut warrants = tree.chain_of_command(tree.top()).flat_map(|post| tree.changes_of(post));
        let kept =
            warrants.any(|it| matches!(&it.act, Act::Distrust { kept, .. } if kept.binary_search(&digest).is_ok()));
        Row {
            id: id_of(signature),
            what,
            kept,
            age_ms: self.age_ms(made.earliest),
            min_age_ms,
            held_ms: self.age_ms(came_by).unwrap_or(0),
            record: record.to_text(),
            ..Row::default()
        }
    }

    fn changes_under(&self, post: NodeId, key: &Key, nodes: &Range<u32>) -> impl Iterator<Item = Row> {
        let changes = self.incident.tree.all_changes().map(|held| &held.change);
        // No revocation keeps a list of those who have gone, so each retirement stands or falls by itself.
        let changes = changes.filter(|change| nodes.contains(&change.unit.0) && change.gone().is_none());
        changes.filter(move |change| change.by == post && change.is_under(key)).map(|change| {
            let at =
                self.made(Record::TreeChange(change.id()), self.replica.tree_changed_at.get(&change.id()).copied());
            let (from, earlier) = self.way_back(change, key).unzip();
            let moved = from.map(|from| [change.unit, from].map(|unit| self.sure_name(unit)));
            let filler = change.parents().next().map(Act::add_hosted);
            let harmless = self
                .incident
                .tree
                .changes_of(change.unit)
                .all(|each| Some(&each.act) == filler.as_ref() || each.gone().is_some());
            let row = self.deed(&change.signature, self.describe_change(change), at, Deed::Tree(change.clone()));
            Row { moved, earlier: earlier.flatten(), harmless, ..row }
        })
    }

    /// For a move that no other signer's has superseded: the parent that its unit has without it, and the id of the move just before
    /// it if that is under this key too.
    fn way_back(&self, change: &TreeChange, key: &Key) -> Option<(NodeId, Option<String>)> {
        let (tree, from) = (&self.incident.tree, change.parents().nth(1)?);
        if tree.moves_of(change.unit).any(|it| it.supersedes(change) && !it.is_under(key)) {
            return None;
        }
        let rivals = tree.changes_of(change.unit).filter(|it| it.is_move() && !it.is_under(key));
        if let Some(rival) = rivals.max_by_key(|it| it.version()).filter(|_| !tree.is_superseded(change.id())) {
            return Some((rival.parents().next()?, None));
        }
        let earlier = tree.moves_of(change.unit).filter(|it| change.supersedes(it)).max_by_key(|it| it.version());
        Some((from, earlier.filter(|it| it.is_under(key)).map(|it| id_of(&it.signature))))
    }

    fn describe_change(&self, change: &TreeChange) -> String {
        let unit = self.name(change.unit);
        match &change.act {
            Act::Add { .. } if self.incident.tree.is_hosted(change.unit) => {
                format!("let {unit} stand in for a {}", self.incident.tree.tier(change.unit).name())
            }
            Act::Add { parent, .. } => format!("added {unit} under {}", self.name(*parent)),
            Act::Move { parent, .. } => format!("moved {unit} under {}", self.name(*parent)),
            Act::Rate { .. } => format!("set the rate of the uplink of {unit}"),
            Act::Leaders(radios) => format!(
                "named the leaders of {unit}: {}",
                self.sorted_names(&radios.iter().map(|it| it.0).collect()).join(", ")
            ),
            Act::Address(address) => format!("gave {unit} the address {address}"),
            Act::Retire(_) => format!("retired {unit}"),
            Act::ListGone { .. } => format!("listed those who have gone from {unit}"),
            Act::Replace { .. } | Act::Claim { .. } => format!("gave {unit} a new relay"),
            Act::Distrust { .. } => format!("called the relay of {unit} stolen"),
        }
    }

    fn amendments_under(&self, key: &Key, nodes: &Range<u32>) -> Outcome<Vec<Row>> {
        let describe = |amendment: &Amendment| match amendment.newcomer() {
            Some(newcomer) if newcomer.replaces.is_empty() => format!("enrolled {}", newcomer.name),
            Some(newcomer) => format!("gave {} a new radio", newcomer.name),
            None => format!("revoked {}", self.name(amendment.id().device)),
        };
        let held = self.replica.amendments.records().keys().copied().filter(|id| nodes.contains(&id.device.0));
        let mut deeds = Vec::new();
        for id in held.chain(self.replica.resting.enrolments(nodes.clone())) {
            if let Some(it) =
                self.saver.amendment(self.replica, id)?.filter(|it| it.ban().is_none() && it.is_under(key))
            {
                deeds.push(self.deed(
                    &it.signature,
                    describe(&it),
                    self.made(Record::Amendment(id), None),
                    Deed::Roster(it.clone()),
                ));
            }
        }
        Ok(deeds)
    }

    /// A clearing goes with its notice.
    fn commands_under(&self, post: NodeId, key: &Key) -> Vec<Row> {
        let mut deeds = Vec::new();
        for (&id, entry) in self.replica.commands() {
            let (order, at) =
                (format!("{} to {}", self.command_name(id), self.name(entry.header.target)), entry.issued.known());
            if let Some(body) = entry.body.as_ref().filter(|_| id.issuer() == post)
                && Statement::of_command(id, &entry.header, body).is_under(key, &body.signature)
            {
                let clearing = clearing_in(id, entry).and_then(|(_, clearing)| clearing.unit_signature().copied());
                let record = Deed::Other(clearing.into_iter().chain([body.signature]).collect());
                deeds.push(self.deed(
                    &body.signature,
                    format!("gave {order}: {:?}", body.text),
                    self.made(Record::Command(id, Part::Body), at),
                    record,
                ));
            }
            if let Some(cancel) = entry.cancel.as_ref().filter(|cancel| cancel.by == post)
                && Statement::of_cancel(id, &entry.header, cancel).is_under(key, &cancel.signature)
            {
                deeds.push(self.deed(
                    &cancel.signature,
                    format!("cancelled {order}"),
                    Made { earliest: at, ..self.made(Record::Command(id, Part::Cancel), None) },
                    Deed::Other(vec![cancel.signature]),
                ));
            }
        }
        deeds
    }

    /// The sweeps, and the clearings whose notices have been swept.
    fn old_deeds(&self, post: NodeId) -> Outcome<Option<Row>> {
        let mut clearings = self.saver.clearings_by(&self.replica.maydays, post)?;
        let notices = self.replica.commands().iter().filter(|(id, _)| id.issuer() == post);
        notices.filter_map(|(&id, entry)| clearing_in(id, entry)).for_each(|(mayday, _)| _ = clearings.remove(&mayday));
        clearings.retain(|_, clearing| clearing.copied_from().is_none());
        let held = self.replica.sweeps().iter().filter(|(stream, _)| stream.issuer == post).map(|(_, it)| it.clone());
        let sweeps = held.chain(self.saver.sweeps_by(post)?).map(|sweep| sweep.signature);
        let all = Vec::from_iter(clearings.values().filter_map(|it| it.unit_signature().copied()).chain(sweeps));
        let what = format!("cleared {} maydays long ago, and swept ended orders", clearings.len());
        Ok(all.first().map(|first| self.deed(first, what, Made::default(), Deed::Other(all.clone()))))
    }
}
