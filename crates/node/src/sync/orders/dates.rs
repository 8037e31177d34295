//! A node that restarts can't know how long it was off, and so how long its commands have left. Its neighbours tell it,
//! a stream at a time, in about three bytes for each command.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use echelon_crdt::{CommandId, Entry, IssuedAt, SECOND, StreamId, Time};
use echelon_incident::NodeId;

use super::Orders;
use crate::change::Change;
use crate::peer::{Class, Exchange, Key};
use crate::period::{Period, Timer};
use crate::replica::Replica;
use crate::sync::Replicating;
use crate::wire::{Age, Item};

/// One item has the ages of a block of so many numbers.
const BLOCK: u32 = 2_000;
/// The rest are taken to be up to [`IssuedAt::ERROR_MAX`] younger than their ages.
const LEAST_AGES_MAX: usize = 200;

/// Time for a question and its answer on each link of a path. It only spares a repeat.
const CLOSER_DATE_WAIT: Timer = Timer::new(5 * SECOND, 2);

/// Whether the command would stand for too long here, for want of its age, or could not be told from a later
/// reassignment.
pub fn lacks_date(entry: &Entry) -> bool {
    (entry.header.expires_s.is_some() || entry.is_reassignment()) && !entry.is_dead() && entry.issued.known().is_none()
}

/// The key that sends this command's age.
fn key_of(id: CommandId) -> Key {
    match id.number / BLOCK {
        0 => Key::Dates(id.stream, false),
        block => Key::LaterDates(id.stream.command(block * BLOCK)),
    }
}

/// A device shows the cancellation of an order that it lacks, unless the order is younger than its start. A unit needs such an age
/// only to pass on, and is told only if it asks.
fn is_worth_dating(entry: &Entry, to: &Exchange) -> bool {
    !entry.is_dead() || (entry.cancel.is_some() && (to.interest.is_device() || to.wants_cancelled_dated))
}

fn is_loosely_cancelled(entry: &Entry) -> bool {
    entry.cancel.is_some() && matches!(entry.issued, IssuedAt::Between(..))
}

/// For the block that begins at `first`.
pub fn dates_item(replica: &Replica, now: Time, first: CommandId, is_question: bool, to: &Exchange) -> Item {
    let stream = first.stream;
    let block = first..stream.command(first.number.saturating_add(BLOCK));
    // A captured device must not be able to age a command, so devices only ask.
    let is_believed = !replica.is_of_device();
    let open = replica.commands().range(block).filter(|(_, entry)| is_believed && is_worth_dating(entry, to));
    let (mut ages, mut least_ages, mut last) = (Vec::new(), Vec::new(), 0);
    for (id, entry, at) in open.filter_map(|(&id, entry)| Some((id, entry, entry.issued.known()?))) {
        ages.push((id.number - std::mem::replace(&mut last, id.number), Age::at_least(now - at)));
        if entry.is_reassignment() && least_ages.len() < LEAST_AGES_MAX {
            least_ages.push((id.number, Age::at_most(now - replica.issued_by(id, now))));
        }
    }
    // To name a cancelled command is to ask for the ages of those too.
    let mut asked = replica.commands().range(stream.commands()).take_while(|_| is_believed && is_question);
    if let Some((&id, _)) = asked.find(|(_, entry)| is_loosely_cancelled(entry)) {
        least_ages.push((id.number, Age::at_most(now - replica.issued_by(id, now))));
    }
    Item::Dates { stream, ages, least_ages, is_question }
}

fn may_be_dated_soon(entry: &Entry, started_at: Time, now: Time) -> bool {
    let is_evacuation = entry.standing().is_some_and(|body| body.action.is_evacuation());
    match entry.issued {
        IssuedAt::Known(_) => false,
        // After so long without an age, one is too unlikely to hold an evacuation for.
        IssuedAt::Before(latest) if is_evacuation && latest <= now - CLOSER_DATE_WAIT.at(Period::NONE) => false,
        IssuedAt::Before(latest) | IssuedAt::Between(_, latest) => latest > started_at,
    }
}

impl Orders {
    /// Whether a doubt of a command's age may be about to end.
    pub fn awaits_closer_date(&self, id: CommandId, entry: &Entry, started_at: Time, now: Time) -> bool {
        self.dates_due_at.contains_key(&id) && may_be_dated_soon(entry, started_at, now)
    }
}

impl Replicating<'_> {
    /// A frame that has waited out a pause can be dated only loosely. The next can do better. Likewise a
    /// command that a device has handed on has no age, and its dated copy is seldom far behind.
    pub(in crate::sync) fn ask_for_closer_date(&mut self, id: CommandId, from: NodeId) {
        // A unit can't know when its devices started.
        let may_be_before_start = |at| !self.is_device || at <= self.started_at;
        let matters = |entry: &Entry| {
            entry.standing().is_some()
                || (entry.cancel.is_some() && entry.issued.earliest().is_some_and(may_be_before_start))
        };
        if self
            .replica
            .commands()
            .get(&id)
            .is_some_and(|entry| matters(entry) && may_be_dated_soon(entry, self.started_at, self.now))
        {
            let way = if self.incident.tree.is_device(from) { self.way_to(id.issuer()) } else { Some(from) };
            way.into_iter().for_each(|way| self.peers.queue(way, Class::Roster, Key::Dates(id.stream, true)));
            self.state
                .orders
                .dates_due_at
                .entry(id)
                .or_insert(self.now + CLOSER_DATE_WAIT.at(self.replica.path_period));
        }
    }

    /// At every tick.
    pub(in crate::sync) fn review_dates(&mut self) {
        if self.state.orders.dates_due_at.extract_if(.., |_, at| *at <= self.now).count() > 0 {
            self.changes.push_back(Change::DateWaitEnded);
        }
        self.ask_for_ages_of_evacuations();
    }

    /// The ages of answers and accounts count from their evacuation's. Nothing waits for that, so no comparison brings it. A node
    /// asks the units next to it once it has caught up.
    fn ask_for_ages_of_evacuations(&mut self) {
        let undated = self.replica.standing_evacuations().filter(|(_, entry)| entry.issued.known().is_none());
        let is_due = |stream: &StreamId| self.progress.ready && !self.state.orders.ages_asked.contains(stream);
        for stream in BTreeSet::from_iter(undated.map(|(id, _)| id.stream).filter(is_due)) {
            let linked =
                self.peers.iter().filter(|(_, peer)| peer.is_alive && (peer.is_upstream || peer.is_attached()));
            for peer in Vec::from_iter(linked.map(|(&id, _)| id).filter(|&id| self.incident.tree.is_unit(id))) {
                self.peers.queue(peer, Class::Roster, Key::Dates(stream, true));
                self.state.orders.ages_asked.insert(stream);
            }
        }
    }

    /// `built` is when the item was made, if that is known closely enough.
    pub(in crate::sync) fn receive_dates(
        &mut self,
        from: NodeId,
        built: Option<RangeInclusive<Time>>,
        stream: StreamId,
        [ages, least_ages]: [Vec<(u32, Age)>; 2],
        is_question: bool,
    ) {
        self.peers.exchange_mut(from).into_iter().for_each(|exchange| exchange.resync.dates_have_come(stream));
        if let Some(exchange) = self.peers.exchange_mut(from).filter(|_| is_question && !self.is_device) {
            let mut named =
                least_ages.iter().filter_map(|&(number, _)| self.replica.commands().get(&stream.command(number)));
            exchange.wants_cancelled_dated |= named.any(|entry| entry.cancel.is_some());
            let held =
                self.replica.commands().range(stream.commands()).filter(|(_, entry)| is_worth_dating(entry, exchange));
            let keys: BTreeSet<Key> = held.map(|(&id, _)| key_of(id)).chain([Key::Dates(stream, false)]).collect();
            keys.into_iter().for_each(|key| self.answer_source(Some(from), key, true));
        }
        let Some(built) = built else { return };
        for (number, age) in least_ages {
            self.replica.note_issued_by(stream.command(number), built.end() - age.span());
        }
        let (mut number, mut learned) = (0u32, BTreeSet::new());
        for (step, age) in ages {
            number = number.saturating_add(step);
            let id = stream.command(number);
            if let Some(entry) = self.replica.commands().get(&id).filter(|entry| entry.issued.known().is_none()) {
                let dated = Entry::new(entry.header.clone(), IssuedAt::Known(built.start() - age.span()));
                self.replica.join_entry(id, &dated, self.now);
                self.command_changed(id);
                learned.insert(key_of(id));
            }
        }
        // Once a stream's ages have begun to come, the rest are seldom far behind.
        for (_, due) in self.state.orders.dates_due_at.range_mut(stream.commands()).filter(|_| number > 0) {
            *due = self.now + CLOSER_DATE_WAIT.at(self.replica.path_period);
        }
        // Its neighbours may have restarted with it.
        if !learned.is_empty() && !self.is_device {
            self.spread(
                Some(from),
                |replica, side| side.holds_commands_of(replica.tree(), stream.issuer),
                |outbox| learned.iter().for_each(|&key| outbox.mark(Class::Roster, key)),
            );
        }
    }
}
