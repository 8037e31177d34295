//! Spreads messages: up to `ic` as critical events go, and from a device to the rest of its crew or strike team.
//!
//! A message is *open* while nodes hold it in memory and compare it, so it reaches whoever returns, joins or has lost a disk. A post
//! closes it once all whom it is for have long had it. It then stays on disk alone.

mod following;
mod unread;

use echelon_crdt::{IdSet, Join, Message, MessageId, Rulings, SECOND, Time};

use super::Replicating;
use crate::change::Change;
use crate::disk::record::Fact;
use crate::disk::{MessageRow, Row};
use crate::peer::{Class, Cue, Key, Source};
use crate::replica::{Filed, Interest, LogPoint, OPEN_MESSAGES_MAX, Replica};
use crate::wire::{Age, Item};

const HOUR: Time = 3_600 * SECOND;
/// How long a post keeps a message open that has reached everyone, and one that has not.
const OPEN_FOR: [Time; 2] = [HOUR, 24 * HOUR];
const REVIEW_PERIOD: Time = 60 * SECOND;
/// An older message is part of a backlog, and so is one past so many of its sender's in that time.
const URGENT_FOR: Time = 15 * SECOND;
const URGENT_MAX: usize = 4;

pub struct Messages {
    review_at: Time,
}

impl Messages {
    pub(super) fn new(now: Time) -> Self {
        Self { review_at: now }
    }
}

/// A device speaks only for itself.
pub fn message_item(replica: &Replica, now: Time, id: MessageId) -> Option<Item> {
    let message = &replica.messages.open.get(&id)?.message;
    (!replica.is_of_device() || replica.speaks_for(id.from)).then(|| item_of_message(message, now))
}

pub fn item_of_message(Message { id, to, is_direct, text, at, rulings, .. }: &Message, now: Time) -> Item {
    Item::Message {
        id: *id,
        to: *to,
        is_direct: *is_direct,
        text: text.clone(),
        age: at.map(|at| Age::at_least(now - at)),
        rulings: rulings.clone().on_moves(),
    }
}

/// `side` is that of a link down.
pub fn message_receipts_item(replica: &Replica, side: Option<&Interest>, id: MessageId) -> Option<Item> {
    let message = &replica.messages.open.get(&id)?.message;
    let (nodes, rulings) = match side {
        Some(side) => (side.share_of_message(replica, message, &message.received), side.rulings_of(replica, message)),
        None if replica.is_of_device() => {
            (message.received.intersection(&IdSet::of(replica.receives_as(message)?.0)), Rulings::default())
        }
        None => (message.received.clone(), message.rulings.clone()),
    };
    (!nodes.is_empty() || rulings != Rulings::default()).then_some(Item::MessageReceipts(id, nodes, rulings))
}

impl Replicating<'_> {
    pub(crate) fn own_message_was_saved(&mut self, message: Message) {
        self.replica.messages.sent = message.id.number;
        self.merge_message(message, None);
    }

    pub(super) fn merge_message(&mut self, message: Message, source: Source) {
        let (id, messages) = (message.id, &self.replica.messages);
        // A running start knows all of its own.
        if source.is_some() && (id.from, id.start) == (self.me, self.incarnation) && id.number > messages.sent {
            return self.counters.items_unauthorised += 1;
        }
        let is_open = messages.open.contains_key(&id);
        // Our own new one needs no read.
        let filed = match source.map_or(Ok(None), |_| self.saver.message(messages, &self.incident.tree, id)) {
            Ok(Some(filed)) if filed.is_closed => {
                return self.answer_source(source, Key::MessageClosed(id), !self.is_device);
            }
            _ if is_open => {
                self.answer_source(source, Key::Message(id), false);
                return self.merge_message_receipts(id, &IdSet::default(), &message.rulings, source);
            }
            _ if messages.open_of(id.from).count() >= 2 * OPEN_MESSAGES_MAX => {
                return self.counters.records_over_limit += 1;
            }
            Ok(earlier) => self.file(message, earlier),
            Err(_) => {
                self.note_unread_message(id);
                self.file(message, None)
            }
        };
        let (at, recent) = (filed.message.at, self.now - URGENT_FOR);
        let is_in_flood =
            self.replica.messages.open_of(id.from).filter(|other| other.since > recent).count() >= URGENT_MAX;
        let class = if at > Some(recent) && !is_in_flood { Class::Urgent } else { Class::Repair };
        self.replica.messages.leaving.remove(&id);
        self.replica.messages.open.insert(id, filed);
        self.spare_earlier_departures(id);
        self.log_message(id);
        self.ask_name(id.from, source);
        self.answer_source(source, Key::Message(id), false);
        if class == Class::Urgent {
            self.guard(Key::Message(id), source);
        }
        let message = self.replica.messages.open[&id].message.clone();
        self.spread(
            source,
            |replica, side| side.wants_message(replica, &message),
            |outbox| outbox.mark(class, Key::Message(id)),
        );
    }

    /// It depends on where the sender is, which may be learned only later.
    fn shows(&self, message: &Message) -> bool {
        let (tree, me) = (&self.incident.tree, self.me);
        self.is_device
            || [message.to, self.replica.unit_of(message.id.from)].iter().any(|&unit| tree.contains(me, unit))
            || (message.is_for_devices(tree) && tree.may_contain(message.to, me))
            || self.replica.departures_followed_by(message).iter().any(|(departure, _)| departure.crew == me)
    }

    /// At a start. The last may have stopped between the fsync of its own message and that of the log.
    pub(crate) fn log_saved_messages(&mut self) {
        let unlogged = self.replica.messages.open.values().filter(|filed| filed.is_shown && filed.point.count == 0);
        let mut unlogged = Vec::from_iter(unlogged.map(|filed| (filed.since, filed.message.id)));
        unlogged.sort_unstable();
        unlogged.into_iter().for_each(|(_, id)| self.log_message(id));
    }

    fn show_messages_of_newcomers(&mut self) {
        let due = self.replica.messages.open.values().filter(|filed| !filed.is_shown && self.shows(&filed.message));
        for id in Vec::from_iter(due.map(|filed| filed.message.id)) {
            self.replica.messages.open.entry(id).and_modify(|filed| filed.is_shown = true);
            self.log_message(id);
        }
    }

    /// One that this node has held `earlier` keeps its place in the log.
    fn file(&self, mut message: Message, earlier: Option<Filed>) -> Filed {
        let is_shown = self.shows(&message);
        let (point, was_shown) = earlier.as_ref().map_or((LogPoint::default(), false), |it| (it.point, it.is_shown));
        if let Some(Filed { message: Message { received, rulings, .. }, .. }) = earlier {
            message.rulings.join(&rulings);
            message = Message { received, ..message };
        }
        Filed {
            message,
            point,
            start: self.incarnation,
            since: self.now,
            is_shown: is_shown || was_shown,
            is_closed: false,
            spared_crews: IdSet::default(),
        }
    }

    fn log_message(&mut self, id: MessageId) {
        if !self.saver.unread_messages.contains(&id) && self.replica.messages.log(id).is_some() {
            let Message { to, text, .. } = &self.replica.messages.open[&id].message;
            self.saver.note(self.now, id.from, || Fact::Message { to: *to, text: text.clone() });
            self.saver.mark(self.now, Row::Message(id, MessageRow::InLog));
            self.changes.push_back(Change::Messages);
        }
        [MessageRow::Whole, MessageRow::Open]
            .into_iter()
            .for_each(|row| self.saver.mark(self.now, Row::Message(id, row)));
        self.saver.save_soon(self.now);
    }

    pub(super) fn merge_message_receipts(&mut self, id: MessageId, nodes: &IdSet, rulings: &Rulings, source: Source) {
        let Some(Filed { message, .. }) = self.replica.messages.open.get_mut(&id) else {
            let exchange = source.and_then(|id| self.peers.exchange_mut(id));
            return exchange.into_iter().for_each(|exchange| exchange.resync.note(self.now, Cue::MayDiffer));
        };
        let (new, has_new_rulings) = (nodes.minus(&message.received), message.rulings.join(rulings));
        message.received.insert_all(nodes);
        let message = message.clone();
        self.tell_of_sparing(&message, source);
        if new.is_empty() && !has_new_rulings {
            return;
        }
        self.saver.mark(self.now, Row::Message(id, MessageRow::Whole));
        self.changes.push_back(Change::Messages);
        self.spread(
            source,
            |replica, side| {
                let needs_rulings = has_new_rulings && side.holds_receipts_of(replica, &message);
                side.wants_message(replica, &message)
                    && (needs_rulings || !side.share_of_message(replica, &message, &new).is_empty())
            },
            |outbox| outbox.mark(Class::Roster, Key::MessageReceipts(id)),
        );
    }

    /// After every batch.
    pub(super) fn confirm_messages(&mut self) {
        let (messages, saver) = (&mut self.replica.messages, &self.saver);
        let is_saved = |id, row| saver.has_saved_row(Row::Message(id, row));
        let saved = Vec::from_iter(messages.unsaved.extract_if(.., |_, id| is_saved(*id, MessageRow::InLog)));
        messages.leaving.retain(|&id, _| !is_saved(id, MessageRow::Open));
        saved.into_iter().for_each(|(_, id)| self.confirm_message(id));
    }

    /// A crew's receipt also says that it has passed on its newcomers, as with an order (`roll_call_crews.rs`).
    fn confirm_message(&mut self, id: MessageId) {
        let Some(Filed { message, since, .. }) = self.replica.messages.open.get(&id) else { return };
        let Some(node) = self.replica.receives_as(message) else { return };
        let is_addressee = self.replica.addressees_of(message).contains(node.0);
        if message.received.contains(node.0)
            && !(is_addressee && message.rulings.thefts < self.replica.thefts_for(message))
        {
            return;
        }
        let has_placed_all = || self.progress.ready && self.unplaced_since().is_none_or(|at| *since < at);
        let thefts = if is_addressee { self.replica.thefts_for(message) } else { 0 };
        if !self.incident.tree.is_crew(self.me) || has_placed_all() {
            self.merge_message_receipts(id, &IdSet::of(node.0), &Rulings { thefts, ..Rulings::default() }, None);
        }
    }

    fn confirm_saved_messages(&mut self) {
        let messages = &self.replica.messages;
        let saved =
            messages.open.values().filter(|it| it.point.count > 0 && !messages.unsaved.contains_key(&it.point.count));
        Vec::from_iter(saved.map(|filed| filed.message.id)).into_iter().for_each(|id| self.confirm_message(id));
    }

    pub(super) fn close_message(&mut self, id: MessageId, source: Source) {
        let Some(message) = self.put_away(id, true).filter(|_| !self.is_device) else { return };
        self.spread(
            source,
            |replica, side| side.wants_message(replica, &message),
            |outbox| outbox.mark(Class::Roster, Key::MessageClosed(id)),
        );
    }

    fn put_away(&mut self, id: MessageId, is_closed: bool) -> Option<Message> {
        let message = &self.replica.messages.open.get(&id)?.message;
        let doubted = self.replica.may_be_with_thief(message).then(|| self.replica.addressees_of(message));
        let mut filed = self.replica.messages.open.remove(&id)?;
        filed.message.received = filed.message.received.minus(&doubted.unwrap_or_default());
        self.replica.messages.leaving.insert(id, Filed { is_closed, ..filed.clone() });
        [MessageRow::Whole, MessageRow::Open]
            .into_iter()
            .for_each(|row| self.saver.mark(self.now, Row::Message(id, row)));
        Some(filed.message)
    }

    /// At every tick.
    pub(super) fn review_messages(&mut self) {
        self.look_up_unread_messages();
        self.show_messages_of_newcomers();
        self.confirm_saved_messages();
        self.review_followed();
        if self.now < self.state.messages.review_at {
            return;
        }
        self.state.messages.review_at = self.now + REVIEW_PERIOD;
        for id in Vec::from_iter(self.replica.messages.open.keys().copied()) {
            let Filed { message, since, .. } = &self.replica.messages.open[&id];
            let [is_old, is_overdue] = OPEN_FOR.map(|span| self.now - since >= span);
            let has_reached_all = || {
                self.replica.is_received(message) && self.replica.yet_to_receive(message).is_none_or(|it| it.is_empty())
            };
            if self.is_acting_post() && (is_overdue || (is_old && has_reached_all())) {
                self.close_message(id, None);
            } else if is_old
                && self.peers.is_level_with_upstream()
                && !self.route.interest.wants_message(self.replica, message)
            {
                self.hand_up_stray_message(id, is_overdue);
            }
        }
    }

    /// No comparison covers a message whose sender has gone elsewhere, and ours may be its last copy. So it goes up once an hour,
    /// until a closing answers it or a day has passed.
    fn hand_up_stray_message(&mut self, id: MessageId, is_overdue: bool) {
        if self.is_device || is_overdue {
            self.put_away(id, false);
        } else if (self.now - self.replica.messages.open[&id].since) % HOUR <= REVIEW_PERIOD {
            self.spread(None, |_, _| false, |outbox| outbox.mark(Class::Repair, Key::Message(id)));
        }
    }
}
