//! Whether a reassignment moves this device. It does only if it is proved to be later than whatever decided the crew.

use echelon_crdt::{Card, CommandId, IdSet, OWN_MOVE, Precedence, Receipts, Register, SECOND, Time};
use echelon_incident::NodeId;

use super::{Draft, Drafting, Own};
use crate::disk::{Effect, Table, put_receipts};
use crate::replica::Replica;

/// An order that has come sooner than this has not been held up.
const FRESH_FOR: Time = 3 * SECOND;
/// Time for the next few orders to cross a link, though some frames are lost.
const BACKLOG_WAIT: Time = 3 * SECOND;
/// The first format of records in which a device keeps its verdicts.
const FORMAT_WITH_VERDICTS: u32 = 3;

/// The wait for what follows a reassignment that was held up.
#[derive(Default)]
pub struct Backlog {
    ends_at: Option<Time>,
    has_woken: bool,
}

impl Backlog {
    /// One wait serves all the reassignments that come within as long again.
    fn is_awaited(&mut self, now: Time) -> bool {
        if self.ends_at.is_none_or(|at| self.has_woken && now >= at + BACKLOG_WAIT) {
            *self = Self { ends_at: Some(now + BACKLOG_WAIT), has_woken: false };
        }
        Some(now) < self.ends_at
    }

    /// A comparison has brought all that there is.
    pub(super) fn has_come(&mut self, now: Time) {
        *self = Self { ends_at: Some(now), has_woken: true };
    }

    /// At every tick. True once for each wait.
    pub(super) fn has_just_ended(&mut self, now: Time) -> bool {
        let has_ended = !self.has_woken && self.ends_at.is_some_and(|at| at <= now);
        if has_ended {
            self.has_come(now);
        }
        has_ended
    }
}

impl Own {
    /// Whether a reassignment will not move this device from now on.
    pub fn is_done_with(&self, replica: &Replica, me: NodeId, id: CommandId, card: &Card) -> bool {
        // A twin has the outcome of the one that was shown.
        let id = self.unshown.get(&id).and_then(|&id| self.shown_twin(replica, id)).map_or(id, |(twin, _)| twin);
        let has_moved_since = |order: &Register<NodeId>| order.version / OWN_MOVE < card.crew.version / OWN_MOVE;
        let is_over = |order| has_moved_since(&order) || !self.is_open(replica, me, id, card, &order);
        replica.move_for(id, &replica.commands()[&id], me).is_none_or(is_over)
    }

    /// Obeying one takes the card to its version or past it. So one that is below that is done with, unless it is undecided.
    /// One that its holder was not shown moves no one.
    fn is_open(&self, replica: &Replica, me: NodeId, id: CommandId, card: &Card, order: &Register<NodeId>) -> bool {
        !card.is_decided_by(id, order)
            && !self.unshown.contains(&id)
            && !self.has_outcome(replica, me, id, Receipts::OVERRULED)
            && (order.version >= card.crew.version || self.card.undecided.contains(&id))
    }

    fn has_outcome(&self, replica: &Replica, me: NodeId, id: CommandId, rung: u8) -> bool {
        replica.has_receipt(id, rung, me) || self.owed_outcomes.contains(&(id, rung))
    }
}

impl Drafting<'_> {
    /// A reassignment that an outage has held up may have a later one just behind it, which its move would leave out of reach.
    pub(super) fn waits_for_backlog(&mut self, id: CommandId) -> bool {
        let (entry, now) = (&self.lookup.replica.commands()[&id], self.now);
        let leads_away =
            self.replica.move_for(id, entry, self.me).is_some_and(|order| order.value != self.replica.crew_of(self.me));
        let is_fresh = entry.issued.known().is_some_and(|at| now - at < FRESH_FOR);
        if !leads_away || is_fresh || !self.may_show(id) {
            return false;
        }
        self.own.card.backlog.is_awaited(now)
    }

    /// As a command enters the inbox. Every reassignment that is here enters before any moves the device out of its reach.
    pub(super) fn draft_move(&mut self, draft: &mut Draft, id: CommandId) {
        let replica = self.lookup.replica;
        if replica.move_for(id, &replica.commands()[&id], self.me).is_none() {
            return;
        }
        // One that was shown unsaved is weighed again, unless a restart has also lost the order that took its place.
        let card = replica.card(self.me);
        let has_lost_cause = card.past.order.is_some() && card.cause_in(replica.commands()).is_none();
        let has_receipt = |rung| replica.has_receipt(id, rung, self.me);
        if !(has_receipt(Receipts::APPLIED) || (has_receipt(Receipts::SHOWN) && has_lost_cause)) {
            self.own.card.undecided.insert(id);
        }
        let is_waiting = |other: CommandId| {
            let entry = &replica.commands()[&other];
            other != id && entry.is_reassignment() && !self.own.inbox.has(other) && replica.binds(other, entry, self.me)
        };
        if replica.standing().any(is_waiting) {
            self.own.inbox_may_grow = true;
        } else {
            self.weigh_reassignments(draft, Some(id));
        }
    }

    /// An age or a lost card may have come since a reassignment entered the inbox.
    pub(super) fn draft_late_move(&mut self, draft: &mut Draft) {
        self.draft_questions(draft);
        self.weigh_reassignments(draft, None);
    }

    fn weigh_reassignments(&mut self, draft: &mut Draft, entering: Option<CommandId>) {
        let (replica, card) = (self.lookup.replica, self.replica.card_in_contest(self.me));
        self.drop_settled_orders(&card);
        let is_in_time = |id| replica.commands()[&id].expires_at().is_none_or(|at| at > self.now);
        let shown = self.reassignments_in_inbox().filter(|&id| self.may_show(id) && is_in_time(id)).chain(entering);
        let orders = shown.filter_map(|id| Some((id, replica.move_for(id, &replica.commands()[&id], self.me)?)));
        let mut open: Vec<_> = orders.filter(|(id, order)| self.is_open(*id, &card, order)).collect();
        open.sort_by_key(|(id, order)| (replica.span_of(*id, self.now).earliest, order.version));
        self.own.card.undecided.retain(|id| replica.commands().get(id).is_some_and(|entry| !entry.is_dead()));
        self.own.card.rival = None;
        while let Some((id, order)) = open.pop().filter(|_| draft.card.is_none()) {
            self.decide(draft, id, card.clone(), &order);
        }
        self.own.card.rival = self.own.card.rival.or(replica.unheard_crew_of_predecessor(self.me));
        if draft.card.is_none() {
            self.tell_outcomes(draft, &card, entering);
        }
    }

    /// An inbox that lacks the order which decided the crew can't say what came before that one. Receipts can.
    fn drop_settled_orders(&mut self, card: &Card) {
        let (replica, me) = (self.lookup.replica, self.me);
        let is_in_inbox = |cause| self.own.inbox.has(cause);
        if card.past.order.is_some() && !card.cause_in(replica.commands()).is_some_and(is_in_inbox) {
            self.own.card.undecided.retain(|&id| !replica.has_receipt(id, Receipts::MOVED, me));
        }
    }

    /// Once nothing is left to obey. An order that is in doubt has no outcome yet, so its roll call still awaits this device.
    /// No one need vouch for an order to say what became of it.
    fn tell_outcomes(&self, draft: &mut Draft, card: &Card, entering: Option<CommandId>) {
        let replica = self.lookup.replica;
        for id in self.reassignments_in_inbox().chain(entering) {
            let entry = &replica.commands()[&id];
            if entry.standing().and_then(|body| body.action.destination()) == Some(card.crew.value)
                || self.was_obeyed_unsaved(id, card)
            {
                self.tell_outcome(draft, id, Receipts::MOVED);
            } else if self.own.is_done_with(replica, self.me, id, card) {
                self.tell_outcome(draft, id, Receipts::OVERRULED);
            }
        }
        // A stop may have lost the receipt of the last move, whose order may have ended since.
        if let Some(id) = replica.card(self.me).cause_in(replica.commands()) {
            self.tell_outcome(draft, id, Receipts::MOVED);
        }
    }

    /// A restart has lost the outcome. But it showed the order, and was where that leads until a later one moved it.
    fn was_obeyed_unsaved(&self, id: CommandId, card: &Card) -> bool {
        let was_there = |order: Register<NodeId>| {
            let mut stays = card.past.visits.0.iter().filter(|visit| visit.crew == order.value);
            stays.any(|visit| visit.version > order.version && visit.version / OWN_MOVE == order.version / OWN_MOVE)
        };
        self.replica.has_receipt(id, Receipts::SHOWN, self.me)
            && self.replica.move_for(id, &self.replica.commands()[&id], self.me).is_some_and(was_there)
    }

    fn tell_outcome(&self, draft: &mut Draft, id: CommandId, rung: u8) {
        let is_told = [rung, Receipts::MOVED].iter().any(|&rung| self.own.has_outcome(self.replica, self.me, id, rung));
        if self.owes_outcome(id) && !is_told {
            draft.own.effects.push(Effect::Receipt(id, rung));
            draft.own.needs_meta = true;
        }
    }

    fn owes_outcome(&self, id: CommandId) -> bool {
        self.replica.commands()[&id].asks_outcome()
            || self.own.has_outcome(self.replica, self.me, id, Receipts::DOUBTED)
    }

    fn reassignments_in_inbox(&self) -> impl Iterator<Item = CommandId> {
        self.replica.standing().filter(|&id| self.replica.commands()[&id].is_reassignment() && self.own.inbox.has(id))
    }

    /// In the batch that gives a disk the present format. Earlier releases weighed each reassignment as it came, and kept no verdict.
    pub(super) fn record_old_verdicts(&self, draft: &mut Draft) {
        let (replica, card) = (self.lookup.replica, self.replica.card(self.me));
        let format = self.saver.get::<u32>(&Table::Format.key(&[])).ok().flatten();
        if format.is_none_or(|format| format >= FORMAT_WITH_VERDICTS) {
            return;
        }
        let was_weighed = |id| card.crew.version > 0 || replica.was_obeyed_in_place(id, self.me);
        for id in replica.standing().filter(|&id| self.own.inbox.has(id) && was_weighed(id)) {
            let order = replica.move_for(id, &replica.commands()[&id], self.me);
            if order.is_some_and(|order| self.is_open(id, &card, &order)) {
                let mut receipts = replica.receipts.get(&id).cloned().unwrap_or_default();
                receipts.add(Receipts::OVERRULED, &IdSet::of(self.me.0));
                draft.own.writes.push(put_receipts(id, &receipts));
                draft.own.effects.push(Effect::Receipt(id, Receipts::OVERRULED));
            }
        }
    }

    /// Whether an earlier release may have weighed it, on a disk whose verdicts were never recorded.
    fn may_have_lost_unrecorded(&self, id: CommandId, card: &Card) -> bool {
        card.crew.version > 0
            && card.last_move().is_none()
            && !self.replica.commands()[&id].asks_outcome()
            && !self.own.card.undecided.contains(&id)
    }

    fn is_open(&self, id: CommandId, card: &Card, order: &Register<NodeId>) -> bool {
        self.own.is_open(self.replica, self.me, id, card, order)
    }

    fn decide(&mut self, draft: &mut Draft, id: CommandId, mut card: Card, order: &Register<NodeId>) {
        match self.precedence(id, &card, order) {
            Precedence::Later => {
                card.obey(id, order);
                self.tell_outcome(draft, id, Receipts::MOVED);
                draft.own.effects.push(Effect::Reassigned(id, self.replica.span_of(id, self.now)));
                (draft.card, draft.own.needs_meta) = (Some(card), true);
            }
            Precedence::Earlier => {
                self.own.card.undecided.remove(&id);
                // The ages that proved it are in memory alone, so the verdict is replicated.
                if order.version >= card.crew.version {
                    draft.own.effects.push(Effect::Receipt(id, Receipts::OVERRULED));
                    draft.own.needs_meta = true;
                }
            }
            Precedence::Unknown if order.value != card.crew.value => {
                self.own.card.rival.get_or_insert(order.value);
                if !self.owes_outcome(id) {
                    draft.own.effects.push(Effect::Receipt(id, Receipts::DOUBTED));
                    draft.own.needs_meta = true;
                }
            }
            Precedence::Unknown => {}
        }
    }

    fn precedence(&self, id: CommandId, card: &Card, order: &Register<NodeId>) -> Precedence {
        // Its issuer had heard of a move that this disk has not. That came before any move of this start.
        let mover = card.past.moved_by.last().filter(|_| order.version / OWN_MOVE > card.crew.version / OWN_MOVE);
        match mover {
            _ if self.may_have_lost_unrecorded(id, card) => Precedence::Unknown,
            Some(start) if start == self.incarnation => Precedence::Earlier,
            Some(start) if self.saver.has_run(start) => Precedence::Unknown,
            _ => card.precedence(
                order,
                card.named(id, order, self.replica.commands()),
                self.replica.span_of(id, self.now),
                self.replica.decided(self.me, card, self.now).within(self.own.card.decided()),
            ),
        }
    }
}
