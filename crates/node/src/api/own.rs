//! What a node knows of its own writes, and how a device mends them after an old or empty disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use echelon_api::{Answer, ApiError, EntryType, ErrorCode, Request};
use echelon_crdt::{Body, Card, CommandId, Entry, IdSet, Inbox, Incarnation, Issuing, SECOND, Time, Values};
use echelon_incident::NodeId;

use super::Outcome;
use super::inbox::Hold;
use super::roll_call::{answer_of, rung_for};
use crate::disk::{InboxLine, Row};
use crate::replica::Replica;
use crate::sync::{Inquiry, Source};
use crate::{Node, RequestId};

const REQUESTS_MAX: usize = 1_024;
/// Time for dozens of hellos to the crews that a card names.
const ASTRAY_MAX: Time = 20 * SECOND;
/// Time for a unit in reach to have sent all its headers.
const IN_STEP_AFTER: Time = 30 * SECOND;
/// Older receipts, and more, are left to a comparison.
const RECEIPTS_FRESH_FOR: Time = 60 * SECOND;
const FRESH_RECEIPTS_MAX: usize = 8;
/// More versions than a lost disk can have written without this device's crew hearing of any.
const VERSION_LEAP: u32 = 64;

#[derive(Default)]
pub struct Own {
    /// Writes that wait for the next batch.
    pub(super) requests: VecDeque<(RequestId, Request)>,

    pub inbox: Inbox,
    /// The commands whose cancellation is in the inbox.
    pub(super) cancellations: BTreeSet<CommandId>,
    /// Commands in the inbox that were swept before their cancellation came.
    pub(super) ended_unseen: BTreeMap<CommandId, Arc<Body>>,
    /// Whether anything has changed that could let another command in.
    pub inbox_may_grow: bool,
    /// For each issuer whose next command waits for proof.
    pub holds: BTreeMap<NodeId, Hold>,
    pub inquiry: Option<Inquiry>,
    /// After a lost disk, since when it has been in step with each issuer that it has yet to narrow its doubt for.
    in_step_since: BTreeMap<NodeId, Time>,
    /// Its last few receipts, each with when it was saved.
    fresh_receipts: VecDeque<(Time, CommandId, u8)>,
    /// Since when it has heard its guide alone.
    astray_since: Option<Time>,
    /// The crew that the card named, until that crew's team told of moves that the disk did not hold.
    left_unawares: Option<NodeId>,
    /// What this device has written that is newer than anything its neighbours hold, whatever the versions say.
    crew: Option<NodeId>,
    capabilities: Option<Values>,
    /// Whether each of those two has been raised clear of a lost disk's versions.
    has_leapt: [bool; 2],
    answers: BTreeMap<CommandId, Answer>,

    /// When a person last put it in a crew. After a lost disk, the card's version may not show that as a move.
    pub placed_at: Option<Time>,

    /// The last command that this start has issued.
    last_issued: Option<CommandId>,
    /// See [`Issuing::heir`].
    pub heir: Option<Incarnation>,
    /// Since when this issuer may have known of commands of its own that it does not hold.
    pub lost_since: Option<Time>,
}

impl Own {
    pub fn new(doubt_before: Option<Time>) -> Self {
        let mut inbox = Inbox::default();
        doubt_before.into_iter().for_each(|start| _ = inbox.doubt(start));
        Self { inbox, ..Self::default() }
    }

    pub(super) fn queue(&mut self, id: RequestId, request: Request) -> Outcome<()> {
        if self.requests.len() >= REQUESTS_MAX {
            let message =
                format!("{REQUESTS_MAX} writes are waiting for the disk; nothing was saved. Try again shortly");
            return Err(ApiError::new(ErrorCode::Busy, message));
        }
        self.requests.push_back((id, request));
        Ok(())
    }

    /// A new upstream gets these at once. A reassignment's own receipt is one, as the move ends the link that it was on.
    pub fn fresh_receipts(&self, now: Time) -> impl Iterator<Item = (CommandId, u8)> + '_ {
        self.fresh_receipts
            .iter()
            .filter(move |(at, ..)| now - at < RECEIPTS_FRESH_FOR)
            .map(|&(_, id, rung)| (id, rung))
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn enter(&mut self, line: &InboxLine) {
        match line.entry_type {
            EntryType::Cancelled if self.ended_unseen.remove(&line.id).is_some() => {}
            EntryType::Cancelled => _ = self.cancellations.insert(line.id),
            kind => self.inbox.enter(line.id, line.at, kind == EntryType::Repeat),
        }
    }

    pub fn command_was_swept(&mut self, id: CommandId, entry: Option<Entry>, replica: &Replica) {
        self.answers.remove(&id);
        self.inbox.doubted.get_mut(&id.issuer()).into_iter().for_each(|doubted| _ = doubted.remove(&id));
        let is_unannounced = !self.cancellations.remove(&id) && self.inbox.entered.contains_key(&id);
        if let Some(entry) = entry.filter(|entry| is_unannounced && entry.header.expires_s.is_none()) {
            self.ended_unseen.extend(entry.body.map(|body| (id, body)));
        }
        self.inbox.forget_swept(replica.commands(), id.issuer());
    }

    /// Stands by the card's crew, its capabilities, or both.
    pub fn reassert(&mut self, card: &Card, [crew, capabilities]: [bool; 2]) {
        self.crew = crew.then_some(card.crew.value).or(self.crew);
        self.capabilities = capabilities.then(|| card.capabilities.value.clone()).or(self.capabilities.take());
    }
}

impl Node {
    pub(crate) fn own_card_was_saved(&mut self, card: &Card, written: [bool; 2]) {
        self.own.reassert(card, written);
        let unsettled = &mut self.saver.meta.unsettled;
        *unsettled = [0, 1].map(|part| unsettled[part] || (written[part] && !self.progress.may_apply));
        self.merge_card(self.me, card, None);
        self.stand_by_own_card();
    }

    fn rewrite_own_card(&mut self, card: &Card) {
        self.merge_card(self.me, card, None);
        self.saver.save_soon(self.now);
    }

    /// Writes again, above the version that beat it, whatever this device wrote after that version was made.
    fn stand_by_own_card(&mut self) {
        let mut card = self.replica.card(self.me);
        let moved = self.own.crew.is_some_and(|crew| card.crew.write(crew));
        if self.own.capabilities.clone().is_some_and(|capabilities| card.capabilities.write(capabilities)) | moved {
            self.rewrite_own_card(&card);
        }
    }

    /// At every tick. A lost disk's last writes may be held up somewhere, and turn up when a later start no longer knows
    /// that they are the older. So what a person has set since is given a version far above theirs.
    pub(crate) fn outrun_lost_cards(&mut self) {
        let is_written = [self.own.placed_at.is_some(), self.own.capabilities.is_some()];
        let leaps = [0, 1].map(|part| is_written[part] && !self.own.has_leapt[part]);
        if self.own.inbox.doubt_before() != Some(self.started_at) || leaps == [false; 2] {
            return;
        }
        self.own.has_leapt = is_written;
        let mut card = self.replica.card(self.me);
        for (version, leaps) in [&mut card.crew.version, &mut card.capabilities.version].into_iter().zip(leaps) {
            *version = version.saturating_add(if leaps { VERSION_LEAP } else { 0 });
        }
        self.rewrite_own_card(&card);
    }

    /// Cards are not signed. A device that has caught up and hears its crew knows where it is, whatever a relay says.
    pub(crate) fn refute_false_move(&mut self, device: NodeId, theirs: &Card) {
        if device != self.me || !self.progress.may_apply {
            return;
        }
        let mut card = self.replica.card(device);
        let is_with_crew = self.peers.get(&card.crew.value).is_some_and(|crew| crew.is_alive);
        if is_with_crew && theirs.crew > card.crew && theirs.crew.value != card.crew.value {
            card.crew.version = theirs.crew.version.saturating_add(1);
            self.rewrite_own_card(&card);
        }
    }

    pub(crate) fn follow_own_move(&mut self, from: NodeId, bound_before: &[CommandId], source: Source) {
        let [team, left] = [self.replica.crew_of(self.me), from].map(|crew| self.incident.tree.parent(crew));
        if team != left {
            self.arrive(from, bound_before);
        }
        // The card may be from before a move back, which went with the disk. So the crew that told of it is kept.
        self.route.guide = source.filter(|&crew| self.incident.tree.parent(crew) != team);
        let is_told_there = |crew| self.incident.tree.parent(crew) == left;
        self.own.left_unawares =
            source.and_then(|crew| if is_told_there(crew) { Some(from) } else { self.own.left_unawares });
        self.own.astray_since = None;
        self.own.inbox_may_grow = true;
        self.revisions.status += 1;
        self.choose_neighbours();
    }

    /// A device that hears no crew of the team that its card names, but does hear its guide, is with the guide's team. It
    /// says so only if its own disk did too: otherwise its team may just be behind a ridge, and no one has asked it to move.
    pub(crate) fn review_guide(&mut self) {
        let Some(guide) = self.route.guide else { return };
        let mut heard = self.peers.iter().filter(|(_, peer)| peer.is_alive).map(|(&id, _)| id).peekable();
        if heard.peek().is_none() {
            self.own.astray_since = None;
        } else if heard.any(|crew| crew != guide) {
            self.route.guide = None;
            self.choose_neighbours();
        } else if self.now - *self.own.astray_since.get_or_insert(self.now) >= ASTRAY_MAX
            && self.own.crew.is_none()
            && let Some(crew) = self.own.left_unawares
            && self.incident.tree.parent(crew) == self.incident.tree.parent(guide)
        {
            let mut card = self.replica.card(self.me);
            card.crew.write(crew);
            self.rewrite_own_card(&card);
        }
    }

    /// A neighbour held a newer card of ours than the disk did.
    pub(crate) fn own_card_was_overtaken(&mut self) {
        self.doubt_own_disk();
        self.stand_by_own_card();
    }

    pub(crate) fn own_receipt_was_saved(&mut self, id: CommandId, rung: u8) {
        if self.own.fresh_receipts.len() == FRESH_RECEIPTS_MAX {
            self.own.fresh_receipts.pop_front();
        }
        self.own.fresh_receipts.push_back((self.now, id, rung));
        self.own.answers.extend(answer_of(rung).map(|answer| (id, answer)));
        self.merge_receipts(id, rung, &IdSet::of(self.me.0), None);
        self.stand_by_own_answer(id);
    }

    /// A person's answer in this start comes after any that the disk has forgotten.
    pub(crate) fn stand_by_own_answer(&mut self, id: CommandId) {
        let rung =
            self.own.answers.get(&id).and_then(|&answer| rung_for(self.replica.receipts.get(&id)?, self.me, answer));
        if let Some(rung) = rung {
            self.merge_receipts(id, rung, &IdSet::of(self.me.0), None);
            self.saver.save_soon(self.now);
        }
    }

    pub(crate) fn settle_own_card(&mut self) {
        if std::mem::take(&mut self.saver.meta.unsettled) != [false; 2] {
            self.saver.save_soon(self.now);
        }
    }

    /// A neighbour remembers something of this device that its disk does not.
    pub(crate) fn doubt_own_disk(&mut self) {
        (self.own.inquiry, self.own.inbox_may_grow) = (None, true);
        if self.own.inbox.doubt(self.started_at) {
            self.counters.rollbacks_found += 1;
            self.saver.save_soon(self.now);
        }
    }

    /// At every tick. A device's clock stands still while it is off, so by their ages alone, the commands of every later
    /// night would seem to be from before its lost disk.
    pub(crate) fn review_doubt(&mut self) {
        let in_step_since = std::mem::take(&mut self.own.in_step_since);
        if self.own.inbox.doubt_before().is_none() || !self.is_device() || !self.is_level_with_upstream() {
            return;
        }
        for issuer in self.replica.units_above().filter(|unit| self.replica.reach().contains(unit.0)) {
            let since = in_step_since.get(&issuer).copied().unwrap_or(self.now);
            if self.own.inbox.doubted.contains_key(&issuer) {
                continue;
            } else if self.now - since < IN_STEP_AFTER {
                self.own.in_step_since.insert(issuer, since);
            } else {
                self.own.inbox.narrow_doubt(self.replica.commands(), issuer);
                self.saver.mark(self.now, Row::Doubted);
                self.saver.save_soon(self.now);
            }
        }
    }

    pub(crate) fn issuing(&self) -> Issuing<'_> {
        let (log, last) = (self.replica.commands(), self.own.last_issued);
        Issuing { log, issuer: self.me, incarnation: self.incarnation, last, heir: self.own.heir }
    }

    pub(crate) fn own_command_was_saved(&mut self, id: CommandId, entry: &Entry) {
        if entry.cancel.is_none() && id.stream.incarnation == self.incarnation {
            self.own.last_issued = Some(id);
            self.replica.issued_by.insert(id, self.now);
        }
        self.merge_entry(id, entry, None);
        if self.replica.commands().get(&id) == Some(entry) {
            self.saver.unmark(Row::Command(id));
        }
    }
}
