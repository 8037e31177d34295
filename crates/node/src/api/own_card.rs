//! How a device keeps its own card true, against its lost disks and its relays.

use echelon_crdt::{Card, CommandId, SECOND, Time, Values};
use echelon_incident::NodeId;

use crate::Node;
use crate::disk::CardParts;
use crate::sync::Source;

/// Time for dozens of hellos to the crews that a card names.
const ASTRAY_MAX: Time = 20 * SECOND;
/// More versions than a lost disk can have written without this device's crew hearing of any.
const VERSION_LEAP: u32 = 64;

#[derive(Default)]
pub struct OwnCard {
    /// What this device has written that is newer than anything its neighbours hold, whatever the versions say.
    crew: Option<NodeId>,
    capabilities: Option<Values>,
    /// Whether each of those two has been raised clear of a lost disk's versions.
    has_leapt: CardParts,
    /// When a person last put it in a crew. After a lost disk, the card's version may not show that as a move.
    pub placed_at: Option<Time>,
    /// Since when it has heard its guide alone.
    astray_since: Option<Time>,
    /// The crew that the card named, until that crew's team told of moves that the disk did not hold.
    left_unawares: Option<NodeId>,
}

impl OwnCard {
    /// Stands by the card's crew, its capabilities, or both.
    pub fn reassert(&mut self, card: &Card, CardParts { crew, capabilities }: CardParts) {
        self.crew = crew.then_some(card.crew.value).or(self.crew);
        self.capabilities = capabilities.then(|| card.capabilities.value.clone()).or(self.capabilities.take());
    }
}

impl Node {
    pub(crate) fn own_card_was_saved(&mut self, card: &Card, written: CardParts) {
        self.own.card.reassert(card, written);
        self.saver.meta.unsettled = self.unsettled_after(written);
        self.merge_card(self.me, card, None);
        self.stand_by_own_card();
    }

    pub(crate) fn unsettled_after(&self, written: CardParts) -> CardParts {
        let unsettled = self.saver.meta.unsettled;
        if self.progress.may_apply { unsettled } else { unsettled.or(written) }
    }

    fn rewrite_own_card(&mut self, card: &Card) {
        self.merge_card(self.me, card, None);
        self.saver.save_soon(self.now);
    }

    /// Writes again, above the version that beat it, whatever this device wrote after that version was made.
    fn stand_by_own_card(&mut self) {
        let mut card = self.replica.card(self.me);
        let moved = self.own.card.crew.is_some_and(|crew| card.crew.write(crew));
        if self.own.card.capabilities.clone().is_some_and(|capabilities| card.capabilities.write(capabilities)) | moved
        {
            self.rewrite_own_card(&card);
        }
    }

    /// At every tick. A lost disk's last writes may be held up somewhere, and turn up when a later start no longer knows
    /// that they are the older. So what a person has set since is given a version far above theirs.
    pub(crate) fn outrun_lost_cards(&mut self) {
        let own = &mut self.own.card;
        let is_written = CardParts { crew: own.placed_at.is_some(), capabilities: own.capabilities.is_some() };
        let leaps = CardParts {
            crew: is_written.crew && !own.has_leapt.crew,
            capabilities: is_written.capabilities && !own.has_leapt.capabilities,
        };
        if self.own.inbox.doubt_before() != Some(self.started_at) || !leaps.any() {
            return;
        }
        own.has_leapt = is_written;
        let mut card = self.replica.card(self.me);
        for (version, leaps) in
            [(&mut card.crew.version, leaps.crew), (&mut card.capabilities.version, leaps.capabilities)]
        {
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
        self.own.card.left_unawares =
            source.and_then(|crew| if is_told_there(crew) { Some(from) } else { self.own.card.left_unawares });
        self.own.card.astray_since = None;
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
            self.own.card.astray_since = None;
        } else if heard.any(|crew| crew != guide) {
            self.route.guide = None;
            self.choose_neighbours();
        } else if self.now - *self.own.card.astray_since.get_or_insert(self.now) >= ASTRAY_MAX
            && self.own.card.crew.is_none()
            && let Some(crew) = self.own.card.left_unawares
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

    pub(crate) fn settle_own_card(&mut self) {
        if std::mem::take(&mut self.saver.meta.unsettled).any() {
            self.saver.save_soon(self.now);
        }
    }
}
