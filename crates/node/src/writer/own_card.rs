//! How a device keeps its own card true, against its lost disks and its relays.

use std::collections::BTreeSet;

use echelon_crdt::{
    Card, CommandId, Duty, Incarnation, LOST_WRITES_MAX, Lineage, Register, Ruling, SECOND, Shift, Span, Time, Values,
    fingerprint, store_version,
};
use echelon_incident::{NodeId, RadioSignature};
use ed25519_dalek::{Signature, SigningKey};

use super::Writing;
use super::duty::DutySource;
use super::reassigned::Backlog;
use super::stays::Stays;
use crate::disk::{CardParts, InboxLine};
use crate::peer::Key;
use crate::period::Timer;
use crate::replica::{LastMove, Replica};

/// The first question may have gone up before every unit was in reach.
const ASK_PERIOD: Timer = Timer::new(20 * SECOND, 6);

#[derive(Default)]
pub struct OwnCard {
    /// What this start has written. That is newer than anything its neighbours hold, whatever the versions say.
    written: CardParts,
    /// Whether each of those two has been raised clear of a lost disk's versions.
    has_leapt: CardParts,
    /// When the present crew was decided, as far as this start can tell.
    decided: Span,
    /// Whether a neighbour has remembered something of this device that its disk did not.
    was_old: bool,
    /// The reassignments in the inbox that it has neither obeyed nor found to be overtaken.
    pub(super) undecided: BTreeSet<CommandId>,
    /// Where a reassignment leads that may be later than the present crew, or earlier.
    pub(super) rival: Option<NodeId>,
    /// When it may next ask the units above it how old its last move is.
    asks_at: Time,
    pub(super) backlog: Backlog,
    pub(super) stays: Stays,
    pub(super) duty: DutySource,
    has_duty_leapt: bool,
    is_newly_on_shift: bool,
    /// A digest of what it has last seen of its call sign's earlier radios.
    evidence: u64,
    /// What it has set aside, of two disks' writes that can't be put in order.
    pub(super) other_crew: Option<NodeId>,
    pub(super) other_capabilities: Option<Values>,
    /// Whether the disk may have a row for those two. `None` until it has been read.
    pub(super) has_question_row: Option<bool>,
    /// Those of its call sign's last radio, which `ic` had not heard of. Or else its card's question, which outlives a lost disk.
    unheard_capabilities: Option<Values>,
}

impl OwnCard {
    pub fn new(started_at: Time) -> Self {
        Self { decided: Span { earliest: None, latest: started_at }, ..Self::default() }
    }

    pub fn decided(&self) -> Span {
        self.decided
    }

    /// For its holder to settle.
    pub fn maybe_crew(&self) -> Option<NodeId> {
        self.rival.or(self.other_crew)
    }

    pub fn maybe_capabilities(&self) -> Option<&Values> {
        self.other_capabilities.as_ref().or(self.unheard_capabilities.as_ref())
    }

    /// For each line of the inbox at a start. What came after the order that decided the crew is weighed again.
    pub fn recall(&mut self, line: &InboxLine, replica: &Replica, me: NodeId) {
        if !line.kind.is_order() || line.action.destination().is_none() {
            return;
        }
        match replica.card(me).past.order {
            Some(mark) if mark == line.id.mark() => self.undecided.clear(),
            Some(_) if replica.commands().contains_key(&line.id) => _ = self.undecided.insert(line.id),
            _ => {}
        }
    }

    pub fn reassigned(&mut self, id: CommandId, issued: Span) {
        self.undecided.remove(&id);
        (self.decided, self.written.crew, self.rival, self.other_crew) = (issued, false, None, None);
    }

    /// Until a device has caught up, a reassignment may be on its way that follows a lost disk's moves. This one beats that
    /// by its version.
    pub(super) fn place(&self, card: &mut Card, crew: NodeId, start: Incarnation, has_compared: bool) {
        card.place(crew, start);
        if !has_compared {
            card.past.moved_by.keep_last();
        }
        if !has_compared && !self.written.crew {
            card.crew.leap();
        }
    }

    /// Every node of the division holds the card. So it does not name the starts that make the two usual writes: the first of
    /// all, and the same again.
    pub(super) fn set(&self, card: &mut Card, values: Values, start: Incarnation, has_compared: bool) {
        let is_usual = card.capabilities.value == values || (has_compared && card.capabilities.version == 0);
        if !is_usual {
            card.past.set_by.sign(start);
            if !has_compared {
                card.past.set_by.keep_last();
            }
        } else if card.past.set_by.last() != Some(start) {
            card.past.set_by.forget();
        }
        card.capabilities.overwrite(values);
        card.past.maybe_set = None;
    }
}

/// `None` if it has never moved.
pub(super) fn tag_of(crew: &Register<NodeId>, key: &SigningKey) -> Option<[u8; 4]> {
    let key = blake3::derive_key("echelon 3 moves", key.as_bytes());
    // A version that is stored in 32 bits is tagged in as many, as disks hold such tags.
    let stored = store_version(crew.version);
    let version = &stored.to_be_bytes()[if u32::try_from(stored).is_ok() { 4 } else { 0 }..];
    let hash = blake3::keyed_hash(&key, &[version, &crew.value.0.to_be_bytes()].concat());
    hash.as_bytes().first_chunk().copied().filter(|_| crew.version > 0)
}

/// For a card that the device writes in place of `held`. Only a move gives it a tag, so a card with none has not moved since
/// release 0.2.
pub(super) fn retag(card: &mut Card, held: &Card, key: &SigningKey, me: NodeId, certificate: Signature) {
    card.past.proof = card.to_prove().map(|statement| RadioSignature::by(me, key, certificate, &statement).into());
    if card.crew != held.crew || held.tag.is_some() {
        card.tag = tag_of(&card.crew, key);
    }
}

impl Writing<'_> {
    pub(super) fn own_card_was_saved(&mut self, card: &Card, written: CardParts) {
        let (own, now) = (&mut self.own.card, self.sync.now);
        own.written = own.written.or(written);
        if written.crew {
            (own.decided, own.rival, own.other_crew) = (Span { earliest: Some(now), latest: now }, None, None);
            self.own.inbox_may_grow = true;
        }
        self.own.inbox_may_grow |= own.other_capabilities.take_if(|_| written.capabilities).is_some();
        own.unheard_capabilities.take_if(|_| written.capabilities);
        self.sync.saver.meta.unsettled = self.sync.saver.meta.unsettled_after(written, self.sync.progress.may_apply);
        // A lost disk's card may have come during the fsync.
        let (mut card, held) = (card.clone(), self.sync.replica.card(self.sync.me));
        let beaten = CardParts {
            crew: written.crew && held.crew_rank() > card.crew_rank(),
            capabilities: written.capabilities && held.capabilities_rank() > card.capabilities_rank(),
        };
        self.overrule(&mut card, &held, beaten);
        let (saved_duty, has_last_left) = (card.past.duty, !self.sync.peers.is_pending(Key::Card(self.sync.me)));
        card.past.duty = self.own.card.duty.rule(saved_duty, held.past.duty);
        let moved = LastMove { by: now, is_exact: true, slack: 0 };
        if beaten.any() || card.past.duty != saved_duty {
            self.rewrite_own_card(card, moved)
        } else {
            self.sync.merge_card(self.sync.me, &card, moved, None)
        }
        if saved_duty > held.past.duty {
            self.own.card.is_newly_on_shift = saved_duty.shift() == Shift::On;
        }
        self.outrun_unheard_shifts(has_last_left);
    }

    fn rewrite_own_card(&mut self, mut card: Card, moved: LastMove) {
        retag(
            &mut card,
            &self.sync.replica.card(self.sync.me),
            self.sync.signing_key,
            self.sync.me,
            self.sync.saver.meta.certificate,
        );
        self.sync.merge_card(self.sync.me, &card, moved, None);
        self.sync.saver.save_soon(self.sync.now);
        // A question is saved with the version that it is about.
        self.own.inbox_may_grow = true;
    }

    fn overrule(&self, card: &mut Card, theirs: &Card, parts: CardParts) {
        if parts.crew {
            card.overrule_crew(theirs, self.sync.incarnation);
        }
        if parts.capabilities {
            card.overrule_capabilities(theirs, self.sync.incarnation);
        }
    }

    /// Before a neighbour's card is merged. If it is this device's, it replaces only what it is known to have followed.
    pub fn weigh_own_card(&mut self, device: NodeId, theirs: &Card) {
        if device != self.sync.me {
            return;
        }
        self.refute_false_move(theirs);
        self.weigh_duty(theirs.past.duty);
        let mut card = self.sync.replica.card(device);
        let beaten = CardParts {
            crew: theirs.crew_rank() > card.crew_rank() && self.stands_by_crew(&card, theirs),
            capabilities: theirs.capabilities_rank() > card.capabilities_rank()
                && self.stands_by_capabilities(&card, theirs),
        };
        if beaten.any() {
            self.own_disk_was_old();
            self.own.card.written = self.own.card.written.or(beaten);
            self.overrule(&mut card, theirs, beaten);
            self.rewrite_own_card(card, self.sync.replica.last_move(device));
        }
    }

    fn weigh_duty(&mut self, theirs: Duty) {
        let mut card = self.sync.replica.card(self.sync.me);
        let ours = card.past.duty;
        card.past.duty = self.own.card.duty.rule(ours, theirs);
        if card.past.duty > ours.max(theirs) {
            self.own_disk_was_old();
            self.rewrite_own_card(card, self.sync.replica.last_move(self.sync.me));
        }
    }

    fn rule(&self, ours: &Lineage, theirs: &Lineage, is_written: bool, is_unsettled: bool) -> Ruling {
        if is_written {
            return Ruling { stands_by: true, is_proved: true };
        }
        ours.rule_on(theirs, ours.last().is_some_and(|start| self.sync.saver.has_run(start)), is_unsettled)
    }

    fn stands_by_crew(&mut self, ours: &Card, theirs: &Card) -> bool {
        let (moved_by, is_unsettled) = (&ours.past.moved_by, self.sync.saver.meta.unsettled.crew);
        let Ruling { stands_by, is_proved } =
            self.rule(moved_by, &theirs.past.moved_by, self.own.card.written.crew, is_unsettled);
        let own = &mut self.own.card;
        // If only reassignments have moved it, those are weighed again against theirs.
        if !is_proved && (moved_by.last().is_some() || is_unsettled) && ours.crew.value != theirs.crew.value {
            own.other_crew = Some(if stands_by { theirs } else { ours }.crew.value);
        }
        if !stands_by {
            own.decided = Span { earliest: None, latest: self.sync.started_at };
            own.other_crew.take_if(|crew| *crew == theirs.crew.value);
        }
        stands_by
    }

    fn stands_by_capabilities(&mut self, ours: &Card, theirs: &Card) -> bool {
        let (is_written, is_unsettled) =
            (self.own.card.written.capabilities, self.sync.saver.meta.unsettled.capabilities);
        let Ruling { stands_by, is_proved } =
            self.rule(&ours.past.set_by, &theirs.past.set_by, is_written, is_unsettled);
        if !is_proved && ours.capabilities.version > 0 && ours.capabilities.value != theirs.capabilities.value {
            self.own.card.other_capabilities = Some(if stands_by { theirs } else { ours }.capabilities.value.clone());
        }
        stands_by
    }

    /// At every tick. A reassignment may wait for the last radio's card, or for the age of this one's last move.
    pub(super) fn seek_proof(&mut self) {
        self.recall_questions();
        let replica = &self.sync.replica;
        self.own.card.unheard_capabilities = replica
            .unheard_capabilities_of_predecessor(self.sync.me)
            .or_else(|| replica.cards().get(&self.sync.me)?.past.maybe_set);
        self.put_question_on_card();
        let replica = &self.sync.replica;
        let earlier = replica.amendments.with_replaced(self.sync.me).filter(|&radio| radio != self.sync.me);
        let evidence = earlier
            .map(|radio| {
                fingerprint(&(self.sync.progress.ready && self.sync.saver.meta.filled, replica.card(radio).crew))
            })
            .fold(0, u64::wrapping_add);
        self.own.inbox_may_grow |= std::mem::replace(&mut self.own.card.evidence, evidence) != evidence;
        self.own.inbox_may_grow |= self.own.card.backlog.has_just_ended(self.sync.now);
        if self.own.card.rival.is_some() && self.sync.now >= self.own.card.asks_at {
            self.own.card.asks_at = self.sync.now + ASK_PERIOD.at(self.sync.replica.path_period);
            self.sync.ask_since_when();
        }
    }

    /// So that command does not take as fact what only its holder can tell.
    fn put_question_on_card(&mut self) {
        let (me, replica) = (self.sync.me, &self.sync.replica);
        let Some(other) = self.own.card.maybe_capabilities().cloned() else { return };
        let mut card = replica.card(me);
        let asked = card.past.maybe_set.replace(other.clone());
        if asked.as_ref() != Some(&other) && other != card.capabilities.value {
            // At one version, only the higher of two questions would spread.
            if asked.is_some() {
                card.capabilities.overwrite(card.capabilities.value.clone());
            }
            self.rewrite_own_card(card, replica.last_move(me));
        }
    }

    /// At every tick. A lost disk's last writes may be held up somewhere, with reassignments that follow them. What a person
    /// has set since is given a version far above theirs.
    pub(super) fn outrun_lost_cards(&mut self) {
        let own = &mut self.own.card;
        let leaps = CardParts {
            crew: own.written.crew && !own.has_leapt.crew,
            capabilities: own.written.capabilities && !own.has_leapt.capabilities,
        };
        let duty_leaps = matches!(own.duty, DutySource::Holder(_)) && !own.has_duty_leapt;
        if !own.was_old || !(leaps.any() || duty_leaps) {
            return;
        }
        own.has_leapt = own.written;
        let mut card = self.sync.replica.card(self.sync.me);
        if duty_leaps {
            (card.past.duty, own.has_duty_leapt) = (card.past.duty.leap(), true);
        }
        if leaps.crew {
            card.leap();
        }
        if leaps.capabilities {
            card.capabilities.version = card.capabilities.version.saturating_add(LOST_WRITES_MAX);
            card.past.set_by.sign(self.sync.incarnation);
        }
        self.rewrite_own_card(card, self.sync.replica.last_move(self.sync.me));
    }

    /// After a write, and at every tick. Another disk may hold more choices than this one that never left it, and be put back. So the
    /// choice that its holder is on shift is raised above those, once it has left. If the link is idle that is done at once, to save a second card.
    pub(super) fn outrun_unheard_shifts(&mut self, has_last_left: bool) {
        let own = &mut self.own.card;
        let (peers, key) = (&self.sync.peers, Key::Card(self.sync.me));
        if own.is_newly_on_shift && peers.is_level_with_upstream() && (has_last_left || !peers.is_pending(key)) {
            own.is_newly_on_shift = false;
            let mut card = self.sync.replica.card(self.sync.me);
            card.past.duty = card.past.duty.leap();
            self.rewrite_own_card(card, self.sync.replica.last_move(self.sync.me));
        }
    }

    /// A device that has caught up and hears its crew knows where it is, whatever a relay says. But a move with its own tag
    /// is true, though its disk has lost it.
    fn refute_false_move(&mut self, theirs: &Card) {
        // Until then the card may tell of such a move from a release that had no tags.
        let is_current = self.sync.replica.superiors().all(|unit| self.sync.progress.heard.has(unit));
        let mut card = self.sync.replica.card(self.sync.me);
        let is_with_crew = self.sync.peers.get(&card.crew.value).is_some_and(|crew| crew.is_alive);
        let is_true = || theirs.tag == tag_of(&theirs.crew, self.sync.signing_key);
        if is_current && is_with_crew && theirs.crew > card.crew && theirs.crew.value != card.crew.value && !is_true() {
            card.crew.version = theirs.crew.version.saturating_add(1);
            self.rewrite_own_card(card, self.sync.replica.last_move(self.sync.me));
        }
    }

    /// Nothing that it shows depends on this, as a disk can be old without any sign.
    pub(super) fn own_disk_was_old(&mut self) {
        self.sync.counters.rollbacks_found += u64::from(!std::mem::replace(&mut self.own.card.was_old, true));
    }

    pub(super) fn settle_own_card(&mut self) {
        self.own.card.backlog.has_come(self.sync.now);
        if std::mem::take(&mut self.sync.saver.meta.unsettled).any() {
            self.sync.saver.save_soon(self.sync.now);
        }
    }
}
