//! What a device adds to its inbox in the next batch.

use echelon_crdt::{Body, CommandId, Doubt, Entry, Holdings, IdSet, Next, Numbers, Receipts, StreamId};
use echelon_incident::NodeId;

use super::Draft;
use super::Drafting;
use super::draft::BATCH_WRITES_MAX;
use crate::disk::{Effect, InboxLine, LineKind, Table, put};
use crate::signing::Statement;

/// Choosing an entry may look at every command. A batch looks at about so many, as a mayday may be waiting to be saved.
const LOOKED_AT_MAX: usize = 500_000;

impl Drafting<'_> {
    pub(super) fn draft_inbox(&mut self, draft: &mut Draft) {
        self.draft_late_entries(draft);
        self.draft_cancellations(draft);
        self.draft_late_move(draft);
        if draft.card.is_some() {
            self.own.inbox_may_grow = true;
        } else if self.saver.has_room_for_lines() {
            self.draft_outlasting_twins(draft);
            self.draft_routes_in_force(draft);
            self.draft_deliveries(draft);
        }
        // After a move, other commands bind it.
        if draft.card.is_none() {
            self.raise_alerts(draft);
        }
    }

    /// For the entries that this batch is the first to save, and those whose receipt a salvage has lost with their command.
    pub(super) fn draft_receipts(&self, draft: &mut Draft) {
        let replica = &self.replica;
        let is_owed = |id: &CommandId| {
            !replica.has_receipt(*id, Receipts::APPLIED, self.me) && replica.commands().contains_key(id)
        };
        let applied = self.own.inbox.ids().filter(is_owed).flat_map(|id| self.receipts_for(id));
        for (id, rung) in applied.chain(self.own.owed_outcomes.iter().copied()) {
            draft.own.effects.push(Effect::Receipt(id, rung));
            draft.own.needs_meta = true;
        }
    }

    /// The entries and the move that are due while the disk takes none. A batch can work their receipts out again, but not the
    /// outcome of an order that has ended by then.
    pub fn draft_unsaved(&mut self) -> Vec<Effect> {
        let mut draft = Draft::default();
        let is_due = self.saver.shows_lines_unsaved() && self.saver.has_room_for_lines();
        if is_due && std::mem::take(&mut self.own.inbox_may_grow) {
            self.draft_inbox(&mut draft);
            self.finish_card(&mut draft);
        }
        draft.own.effects.retain(|effect| !matches!(effect, Effect::Receipt(_, Receipts::APPLIED | Receipts::ENDED)));
        draft.own.effects
    }

    fn draft_deliveries(&mut self, draft: &mut Draft) {
        let (mut drafted, mut awaited) = (Vec::new(), Numbers::new());
        let entries_max = (LOOKED_AT_MAX / (self.replica.commands().len() + 1)).clamp(1, BATCH_WRITES_MAX);
        self.await_hearsay();
        'issuers: for issuer in self.replica.issuers_over_us().into_iter().rev() {
            loop {
                match self.next_to_show(issuer) {
                    Next::Enters(id, doubt) => {
                        self.draft_delivery(draft, id, doubt);
                        self.draft_move(draft, id);
                        self.own.inbox.enter(id, self.lookup.replica.issued_by(id, self.lookup.now));
                        drafted.push(id);
                    }
                    Next::Waits(numbers) => break awaited.extend(numbers),
                    // What was out of reach for these commands may be in reach for the next.
                    Next::Nothing => break self.own.inbox.regain(issuer),
                }
                // After a move, other commands bind it.
                if draft.card.is_some() || drafted.len() == entries_max {
                    self.own.inbox_may_grow = true;
                    break 'issuers;
                }
            }
        }
        // A move that waited for a reassignment which could not enter is saved with the entries that call for it.
        if draft.card.is_none() && drafted.iter().any(|id| self.replica.commands()[id].is_reassignment()) {
            self.draft_late_move(draft);
        }
        for id in drafted {
            self.own.inbox.take_back(id);
            self.own.unshown.remove(&id);
        }
        self.replicator.orders.set_awaited(self.lookup.now, self.lookup.replica.path_period, awaited);
    }

    /// Has the replicator ask about the hearsay that is due. A reassignment in the inbox may have yet to move the device.
    fn await_hearsay(&mut self) {
        let (replica, inbox, me) = (self.lookup.replica, &self.own.inbox, self.me);
        self.replicator.orders.await_hearsay(|id| {
            let is_due = |entry: &Entry| (entry.is_reassignment() || !inbox.has(id)) && replica.binds(id, entry, me);
            replica.commands().get(&id).is_some_and(is_due)
        });
    }

    /// Of the commands that `count`.
    pub(super) fn next_of(&self, issuer: NodeId, counts: impl Fn(CommandId) -> bool) -> Next {
        let replica = &self.replica;
        let needless = |stream: StreamId| {
            let mut concerns: IdSet = replica.units_above().map(|unit| unit.0).collect();
            replica.amendments.with_predecessors(self.me).for_each(|radio| _ = concerns.insert(radio.0));
            let swept = replica.sweeps().get(&stream).map(|sweep| &sweep.numbers);
            let replaced = replica.routes().replacements.replaced().filter(|id| id.stream == stream);
            let replaced: IdSet = replaced.map(|id| id.number).collect();
            IdSet::union(swept.into_iter().chain([&replica.gaps.apart_from(stream, &concerns).numbers, &replaced]))
        };
        // They get no receipt either, so no roll call says that anyone obeys them.
        let void = replica.twins_of_cancelled(issuer);
        let binds = |id, entry: &Entry| !void.contains(&id) && self.takes(id, entry) && counts(id);
        let held = Holdings { log: replica.commands(), now: self.now, binds: &binds, needless: &needless };
        self.own.inbox.next(&held, issuer)
    }

    /// Whether the command is one for this device to show, now or in its turn.
    pub(super) fn takes(&self, id: CommandId, entry: &Entry) -> bool {
        self.replica.binds(id, entry, self.me)
            && !self.own.is_spared(id, entry)
            && self.replica.still_takes(id)
            && !self.is_thiefs(id, entry)
    }

    /// A radio may have taken an order before the news of a theft, and be bound by it only afterwards.
    fn is_thiefs(&self, id: CommandId, entry: &Entry) -> bool {
        let is_stolen = |body: &Body| {
            Statement::of_command(id, &entry.header, body).is_by_thief(self.incident, id.issuer(), &body.signature)
        };
        !self.own.inbox.has(id) && entry.standing().is_some_and(is_stolen)
    }

    /// A closer date may end a doubt. It also decides between rival reassignments, and can't be had once one has moved the device.
    pub(super) fn waits_for_age(&mut self, id: CommandId, doubt: Option<Doubt>) -> bool {
        if self.waits_for_backlog(id) {
            return true;
        }
        let entry = &self.replica.commands()[&id];
        (doubt.is_some() || entry.is_reassignment())
            && self.replicator.orders.awaits_closer_date(id, entry, self.started_at, self.now)
    }

    /// Whatever move its disk has lost: the command binds it anywhere, or its holder has said where it is. A reassignment needs
    /// a neighbour, who knows which moves came before.
    pub(super) fn surely_binds(&self, id: CommandId) -> bool {
        let entry = &self.replica.commands()[&id];
        let binds_anywhere = self.incident.tree.is_post(entry.first_order(id).issuer())
            && entry.targets().any(|target| [self.incident.tree.top(), self.me].contains(&target));
        let was_placed = self.own.card.decided().earliest.is_some();
        (binds_anywhere || was_placed) && !entry.is_reassignment()
    }

    /// Until a neighbour has said where it is, it shows only what surely binds it.
    pub(super) fn may_show(&self, id: CommandId) -> bool {
        let entry = &self.replica.commands()[&id];
        // The last radio's card, which comes with the roster, may show a move that came after its reassignment.
        // Being ready is not enough, as an empty disk gets there alone.
        let lacks_card = !(self.progress.ready && self.saver.meta.filled) && self.replica.is_inherited(entry, self.me);
        // Its holder must not walk off to an added crew that it can't dial.
        let mut crews = entry.body.iter().filter_map(|body| body.action.destination());
        let can_go = crews.all(|crew| self.replica.tree().is_placed(crew));
        // In a huddle no neighbour will say, and only evacuations come.
        (self.progress.may_apply || self.surely_binds(id) || self.replicator.orders.hearsay().is_from_huddle(id))
            && can_go
            && !lacks_card
            && !self.replicator.orders.hearsay().bars(id)
    }

    fn draft_delivery(&mut self, draft: &mut Draft, id: CommandId, doubt: Option<Doubt>) {
        let (replica, entry) = (self.lookup.replica, &self.lookup.replica.commands()[&id]);
        let kind = match doubt {
            _ if self.own.shown_twin(replica, id).is_some() => LineKind::Twin,
            Some(Doubt::AgeUnknown) => LineKind::AgeUnknown,
            Some(Doubt::BeforeStart) => LineKind::BeforeStart,
            // Whatever age a relay gives it, a receipt shows that some start has had it.
            _ if replica.has_receipt(id, Receipts::APPLIED, self.me) => LineKind::BeforeStart,
            Some(Doubt::OrderUnknown) => LineKind::OrderUnknown,
            None if self.may_pass_one_over(id) => LineKind::OrderUnknown,
            None if self.own.has_had_twin(replica, id, self.me) => LineKind::Repeat,
            None => LineKind::Applied,
        };
        self.own.unshown.extend((kind == LineKind::Twin).then_some(id));
        self.draft_line(draft, kind, id, entry.body.as_deref().expect("a command that is due has its body"));
        self.draft_receipts_for(draft, id);
    }

    pub(super) fn draft_receipts_for(&self, draft: &mut Draft, id: CommandId) {
        draft.own.effects.extend(self.receipts_for(id).map(|(id, rung)| Effect::Receipt(id, rung)));
    }

    /// An order that has followed this radio would no longer bind it once it is confirmed, unless it also says that.
    fn receipts_for(&self, id: CommandId) -> impl Iterator<Item = (CommandId, u8)> + use<> {
        let has_followed = self.replica.only_follows(id, &self.replica.commands()[&id], self.me);
        has_followed.then_some((id, Receipts::CARRIED_OFF)).into_iter().chain([(id, Receipts::APPLIED)])
    }

    /// Whether an earlier command that it has walked away from may turn out to bind it still.
    fn may_pass_one_over(&self, id: CommandId) -> bool {
        let Some(crew) = self.replicator.orders.may_not_have_left() else { return false };
        let mut earlier = self.replica.commands().range(*CommandId::all_of(id.issuer()).start()..id);
        earlier.any(|(&id, entry)| {
            let is_owed = entry.standing().is_some() && !self.own.inbox.has(id) && entry.header.target != crew;
            is_owed && self.replica.binds_in(id, entry, self.me, crew) && !self.replica.binds(id, entry, self.me)
        })
    }

    pub(super) fn draft_line(&self, draft: &mut Draft, kind: LineKind, id: CommandId, body: &Body) {
        let (at, action) = (self.replica.issued_by(id, self.now), self.action_to_show(id, &body.action));
        self.draft_words(draft, InboxLine { kind, id, at, action, text: body.text.clone() });
    }

    pub(super) fn draft_words(&self, draft: &mut Draft, line: InboxLine) {
        draft.own.writes.push(put(Table::Inbox.nth(draft.own.ledger.counts.inbox), &line));
        draft.own.effects.push(Effect::Inbox(line));
        draft.own.ledger.counts.inbox += 1;
        draft.own.needs_meta = true;
    }
}
