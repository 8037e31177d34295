//! What one neighbour has yet to acknowledge.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::{CommandId, EventId, IdSet, Join, Receipts, Time, TrackId};
use echelon_incident::NodeId;

use super::backlog::Backlog;
use super::{Class, Key, Part};
use crate::replica::repack::repack;
use crate::wire::{Age, Item, Remark};

/// The first and the latest frame to carry a key's present value, and how many have.
type Carried = (u64, u64, u8);

const GATHERED_FOR_TICKS: u8 = 3;
/// Enough to keep a link busy.
const BACKFILL_PIECES_MAX: u32 = 16;
/// Fewer orders are as quick to look through as to sift.
const SIFTED_ORDERS_MIN: u32 = 32;

#[derive(Default)]
pub struct Outbox {
    /// Few of a long queue are on their way at once, so the rest keep no room for their frames.
    keys: BTreeMap<(Class, Key), Option<Box<Carried>>>,
    /// How many keys each class has. Each turn of a link asks about every class, and nearly all are empty.
    counts: [u32; Class::ALL.len()],
    /// In a backlog of orders, those that `sift_orders` has left, and any that have come since.
    pressing: Option<BTreeSet<Key>>,
    /// The devices that each `Key::Receipts` stands for.
    receipts: BTreeMap<(CommandId, u8), IdSet>,
    /// Receipts that wait for the rest of their roll call, and for how many ticks they have.
    gathered: BTreeMap<CommandId, (u8, IdSet)>,
    /// Maydays and other critical events become keys one at a time. None of these is empty.
    backlogs: BTreeMap<Class, Box<Backlog>>,
    /// The devices that had many maydays open when their last went.
    many_maydays: IdSet,
    /// The open maydays that the peer has sent or acknowledged in this session.
    held_maydays: BTreeMap<TrackId, IdSet>,
    /// The devices of which it has acknowledged a mayday, and so a card, since records were last dropped.
    known_callers: IdSet,
    /// Of the devices whose cards are queued, those of which only the capabilities have changed.
    unmoved: IdSet,
    /// The records that are on their way in pieces, each with the serials of those.
    cut: Vec<(Class, Key, Range<u32>)>,
    /// What the disk failed to give, until the next tick.
    unread: Vec<(Class, Key)>,
    /// Answers of crews that wait for those crews' cards.
    held: Vec<(Class, Key)>,
    /// With when each was queued.
    remarks: BTreeMap<u32, (Box<Remark>, Time)>,
    next_serial: u32,
    /// How many items were too long to send, since that was last asked.
    too_long: u32,
}

/// An emptied map keeps up to a kilobyte, on each of a crew's fifty links.
fn release_if_empty<K, V>(map: &mut BTreeMap<K, V>) {
    if map.is_empty() {
        map.clear();
    }
}

fn event_key(class: Class, id: EventId) -> Key {
    if class == Class::Maydays { Key::Mayday(id) } else { Key::Critical(id) }
}

impl Outbox {
    /// A rung of receipts that only links carry. It has digests in place of ids (`sync/custody/crew_proofs.rs`).
    pub const CREW_PROOFS: u8 = u8::MAX;

    pub fn mark(&mut self, class: Class, key: Key) {
        debug_assert!(key.classes().contains(&class), "{key:?} would never leave {class:?}");
        self.counts[class as usize] += u32::from(self.keys.insert((class, key), None).is_none());
        self.end_unmoved(class, key);
        self.pressing.iter_mut().filter(|_| class == Class::Orders).for_each(|keys| _ = keys.insert(key));
    }

    /// Each turn of a link asks whether anyone waits for its orders, and a backlog is mostly of those that no one ever will.
    pub fn sift_orders(&mut self, may_press: impl Fn(Key) -> bool) {
        if self.counts[Class::Orders as usize] < SIFTED_ORDERS_MIN {
            self.pressing = None;
            return;
        }
        let mut keys = self.pressing.take().unwrap_or_else(|| self.queued(Class::Orders).collect());
        keys.retain(|&key| self.is_queued(Class::Orders, key) && may_press(key));
        self.pressing = Some(keys);
    }

    /// The queued orders in their order, but for those that have been sifted out.
    pub fn pressing_orders(&self) -> impl Iterator<Item = Key> + '_ {
        let sifted = self.pressing.iter().flatten().copied().filter(|&key| self.is_queued(Class::Orders, key));
        self.queued(Class::Orders).take_while(|_| self.pressing.is_none()).chain(sifted)
    }

    /// For a card that says nothing new of where its device is.
    pub fn mark_capabilities(&mut self, device: NodeId) {
        let is_unmoved = self.unmoved.contains(device.0) || !self.is_pending(Key::Card(device));
        self.mark(Class::Roster, Key::Card(device));
        if is_unmoved {
            self.unmoved.insert(device.0);
        }
    }

    fn end_unmoved(&mut self, class: Class, key: Key) {
        if let (Class::Roster, Key::Card(device)) = (class, key) {
            self.unmoved.remove(device.0);
        }
    }

    fn is_unmoved(&self, key: Key) -> bool {
        matches!(key, Key::Card(device) if self.unmoved.contains(device.0))
    }

    fn unmark(&mut self, class: Class, key: Key) {
        self.end_unmoved(class, key);
        let count = &mut self.counts[class as usize];
        *count -= u32::from(*count > 0 && self.keys.remove(&(class, key)).is_some());
    }

    /// The peer has it, or no longer needs it.
    pub fn forget(&mut self, key: Key) {
        key.classes().iter().for_each(|&class| self.unmark(class, key));
        match key {
            Key::Remark(serial) => {
                self.remarks.remove(&serial);
                self.cut.retain(|(.., serials)| self.remarks.range(serials.clone()).next().is_some());
                self.cut.shrink_to_fit();
            }
            Key::Receipts(id, rung) => _ = self.receipts.remove(&(id, rung)),
            _ => {}
        }
        release_if_empty(&mut self.keys);
        release_if_empty(&mut self.remarks);
        release_if_empty(&mut self.receipts);
    }

    /// Someone waits for this record, so it leaves the archive's class, and so do its pieces.
    pub fn promote(&mut self, key: Key) {
        let mut keys = vec![key];
        for (class, _, serials) in self.cut.iter_mut().filter(|cut| (cut.0, cut.1) == (Class::Archive, key)) {
            *class = Class::Roster;
            keys.extend(serials.clone().map(Key::Remark));
        }
        for key in keys.into_iter().filter(|key| key.classes().contains(&Class::Roster)) {
            if let Some(carried) = self.keys.remove(&(Class::Archive, key)) {
                self.counts[Class::Archive as usize] -= 1;
                let was_queued = self.is_queued(Class::Roster, key);
                self.mark(Class::Roster, key);
                self.keys.insert((Class::Roster, key), carried.filter(|_| !was_queued));
            }
        }
    }

    /// Through an outage, commands and receipts wait here until they are swept.
    pub fn repack(&mut self) {
        repack(&mut self.keys);
        repack(&mut self.receipts);
    }

    pub fn forget_command(&mut self, id: CommandId) {
        self.gathered.remove(&id);
        let rungs = self.receipts.range((id, 0)..=(id, u8::MAX)).map(|(&(_, rung), _)| Key::Receipts(id, rung));
        let parts = [Part::Cancel, Part::Body, Part::Header].map(|part| Key::Command(id, part));
        rungs.chain(parts).collect::<Vec<_>>().into_iter().for_each(|key| self.forget(key));
    }

    pub fn is_pending(&self, key: Key) -> bool {
        if let Key::Receipts(id, rung) = key {
            return self.receipts.contains_key(&(id, rung))
                || self.gathered.contains_key(&id)
                || self.is_in_pieces(key);
        }
        let is_in_backlog =
            |class| key.event().zip(self.backlogs.get(&class)).is_some_and(|(id, all)| all.contains(id));
        key.classes().iter().any(|&class| self.keys.contains_key(&(class, key)) || is_in_backlog(class))
            || self.set_apart().any(|(_, other)| other == key)
    }

    pub fn in_pieces(&self) -> impl Iterator<Item = Key> + '_ {
        self.cut.iter().map(|&(_, key, _)| key)
    }

    pub fn is_in_pieces(&self, key: Key) -> bool {
        self.in_pieces().any(|other| other == key)
    }

    /// What is owed, and is neither a key nor in a backlog.
    fn set_apart(&self) -> impl Iterator<Item = (Class, Key)> + '_ {
        self.cut.iter().map(|&(class, key, _)| (class, key)).chain(self.unread.iter().chain(&self.held).copied())
    }

    /// Drops every record. Adverts and remarks belong to the session, and stay.
    pub fn drop_records(&mut self) {
        for ((class, _), _) in self.keys.extract_if(.., |(_, key), _| !matches!(key, Key::Advert | Key::Remark(_))) {
            self.counts[class as usize] -= 1;
        }
        self.receipts.clear();
        self.gathered.clear();
        self.backlogs.clear();
        self.unread.clear();
        self.held.clear();
        (self.known_callers, self.unmoved) = Default::default();
    }

    fn of_class(&self, class: Class) -> impl Iterator<Item = (Key, Option<Carried>)> + '_ {
        let count = self.counts[class as usize] as usize;
        let keys = if count == 0 { Default::default() } else { self.keys.range((class, Key::Advert)..) };
        keys.take(count).map(|(&(_, key), carried)| (key, carried.as_deref().copied()))
    }

    pub fn queued(&self, class: Class) -> impl Iterator<Item = Key> + '_ {
        self.of_class(class).map(|(key, _)| key)
    }

    /// The events that have yet to become keys.
    pub fn backlog(&self, class: Class) -> impl Iterator<Item = EventId> + '_ {
        self.backlogs.get(&class).into_iter().flat_map(|backlog| backlog.events())
    }

    /// What is queued or in pieces, and then the events that have yet to become keys.
    pub fn owed(&self, class: Class) -> impl Iterator<Item = Key> + '_ {
        self.owed_keys(class).chain(self.backlog(class).map(move |id| event_key(class, id)))
    }

    fn owed_keys(&self, class: Class) -> impl Iterator<Item = Key> + '_ {
        let set_apart = self.set_apart().filter_map(move |(of, key)| (of == class).then_some(key));
        self.queued(class).filter(|key| !matches!(key, Key::Remark(_))).chain(set_apart)
    }

    /// A long record that keeps changing is cut again only once its last pieces have crossed, or it would fill the link.
    pub fn waiting(&self, class: Class) -> impl Iterator<Item = Key> + '_ {
        self.of_class(class).filter_map(move |(key, carried)| (carried.is_none() && self.may_go(key)).then_some(key))
    }

    pub fn is_waiting(&self, class: Class, key: Key) -> bool {
        self.keys.get(&(class, key)) == Some(&None) && self.may_go(key)
    }

    fn may_go(&self, key: Key) -> bool {
        !self.is_in_pieces(key) && !self.follows_clearings(key)
    }

    /// A card can put its device's old maydays back on a list, so it waits until their clearings have crossed.
    fn follows_clearings(&self, key: Key) -> bool {
        let Key::Card(device) = key else { return false };
        let (first, last) = EventId::all_of(device).into_inner();
        let is_owed = |&class: &Class| {
            self.keys.range((class, Key::Clearing(first))..=(class, Key::Clearing(last))).next().is_some()
        };
        Key::Clearing(first).classes().iter().any(is_owed)
    }

    /// The keys that are on their way, the longest gone first.
    pub fn in_flight(&self, class: Class) -> Vec<Key> {
        let mut keys: Vec<_> = self.of_class(class).filter_map(|(key, carried)| Some((carried?.1, key))).collect();
        keys.sort_unstable();
        keys.into_iter().map(|(_, key)| key).collect()
    }

    /// How many copies of it are on their way.
    pub fn copies(&self, class: Class, key: Key) -> u8 {
        self.keys.get(&(class, key)).and_then(Option::as_deref).map_or(0, |carried| carried.2)
    }

    pub fn first_sent_before(&self, class: Class, frame: u64) -> impl Iterator<Item = Key> + '_ {
        self.of_class(class).filter_map(move |(key, carried)| (carried?.0 < frame).then_some(key))
    }

    pub fn has_waiting(&self, class: Class) -> bool {
        self.waiting(class).next().is_some() || self.owes_criticals(class)
    }

    /// Whether any have yet to become keys.
    pub fn owes_criticals(&self, class: Class) -> bool {
        self.backlogs.contains_key(&class)
    }

    pub fn is_queued(&self, class: Class, key: Key) -> bool {
        self.keys.contains_key(&(class, key))
    }

    pub fn has_any(&self, class: Class, that: impl Fn(Key) -> bool) -> bool {
        self.of_class(class).any(|(key, _)| that(key))
    }

    pub fn set_has_many_maydays(&mut self, device: NodeId, has_many: bool) {
        if has_many { _ = self.many_maydays.insert(device.0) } else { self.many_maydays.remove(device.0) }
    }

    /// Whether it is one of a flood of maydays, or a piece of one. Those go again only on loss.
    pub fn is_one_of_many(&self, key: Key) -> bool {
        matches!(self.whole(key), Some(Key::Mayday(id)) if self.many_maydays.contains(id.device().0))
    }

    pub fn next_waiting(&mut self, class: Class) -> Option<Key> {
        let first = self.waiting(class).next();
        // Capabilities may change so often that the cards of the last devices would never have their turn.
        let passing = first.filter(|&key| class == Class::Roster && self.is_unmoved(key)).and_then(|_| {
            self.waiting(class).take_while(|key| matches!(key, Key::Card(_))).find(|&key| !self.is_unmoved(key))
        });
        passing.or(first).or_else(|| self.next_critical(class))
    }

    /// Makes a key of one more critical event.
    pub fn next_critical(&mut self, class: Class) -> Option<Key> {
        let key = event_key(class, self.change_backlog(class, Backlog::take)??);
        self.mark(class, key);
        Some(key)
    }

    /// Makes a key of a mayday that waits for its turn.
    pub fn call_up(&mut self, id: EventId) {
        if self.backlogs.get(&Class::Maydays).is_some_and(|backlog| backlog.contains(id)) {
            self.change_backlog(Class::Maydays, |backlog| backlog.remove(id));
            self.mark(Class::Maydays, Key::Mayday(id));
        }
    }

    fn change_backlog<T>(&mut self, class: Class, change: impl FnOnce(&mut Backlog) -> T) -> Option<T> {
        let backlog = self.backlogs.get_mut(&class)?;
        let outcome = change(backlog);
        if backlog.is_empty() {
            self.backlogs.remove(&class);
            release_if_empty(&mut self.backlogs);
        }
        Some(outcome)
    }

    /// If it is an event or a piece of one, the air that it has taken counts against its device's next turn.
    pub fn charge(&mut self, class: Class, key: Key, bytes: usize) {
        if let Some((id, backlog)) = self.whole(key).and_then(Key::event).zip(self.backlogs.get_mut(&class)) {
            backlog.charge(id.device(), bytes as u64);
        }
    }

    /// For a remark, the record that it is a piece of.
    fn whole(&self, key: Key) -> Option<Key> {
        let Key::Remark(serial) = key else { return Some(key) };
        self.cut.iter().find(|(.., serials)| serials.contains(&serial)).map(|&(_, key, _)| key)
    }

    /// Its record could not be read. It is tried again later, and holds up nothing meanwhile.
    pub fn put_off(&mut self, class: Class, key: Key) {
        self.forget(key);
        self.unread.push((class, key));
    }

    /// It stays owed, and does not go until it is released.
    pub fn hold(&mut self, class: Class, key: Key) {
        self.forget(key);
        self.held.retain(|&(_, other)| other != key);
        self.held.push((class, key));
    }

    pub fn held(&self) -> impl Iterator<Item = Key> + '_ {
        self.held.iter().map(|&(_, key)| key)
    }

    pub fn release(&mut self, may_go: impl Fn(Key) -> bool) {
        for (class, key) in Vec::from_iter(self.held.extract_if(.., |(_, key)| may_go(*key))) {
            self.mark(class, key);
        }
        self.held.shrink_to_fit();
    }

    /// The devices whose cards the peer has yet to acknowledge, and may need in order to place them.
    pub fn owed_cards(&self) -> impl Iterator<Item = NodeId> + '_ {
        let placing = self.owed(Class::Roster).filter(|&key| !self.is_unmoved(key));
        placing.filter_map(|key| if let Key::Card(device) = key { Some(device) } else { None })
    }

    /// Returns how many there were.
    pub fn retry_unread(&mut self) -> usize {
        let unread = std::mem::take(&mut self.unread);
        unread.iter().for_each(|&(class, key)| self.owe(class, key));
        unread.len()
    }

    fn owe(&mut self, class: Class, key: Key) {
        match key.event() {
            Some(id) => self.owe_events(class, id.track, &IdSet::of(id.number)),
            None => self.mark(class, key),
        }
    }

    pub fn carried(&mut self, class: Class, key: Key, frame: u64) {
        if let Some(carried) = self.keys.get_mut(&(class, key)) {
            let (_, latest, copies) = &mut **carried.get_or_insert_with(|| Box::new((frame, frame, 0)));
            (*latest, *copies) = (frame, copies.saturating_add(1));
        }
    }

    pub fn settle(&mut self, class: Class, key: Key, frame: u64, delivered: bool) {
        // It may have been promoted on its way.
        let class = if class == Class::Archive && !self.is_queued(class, key) { Class::Roster } else { class };
        match self.keys.get(&(class, key)).and_then(Option::as_deref) {
            // That was an extra copy. The card may have changed since, and been queued in its usual class.
            Some(_) if delivered && class == Class::Urgent && matches!(key, Key::Card(_)) => self.unmark(class, key),
            Some(&(first, ..)) if delivered && first <= frame => {
                self.forget(key);
                key.event().into_iter().for_each(|id| self.withdraw_critical(id));
                if let Key::Mayday(id) = key {
                    self.note_held_mayday(id);
                    self.known_callers.insert(id.device().0);
                } else if let Key::Clearing(id) = key {
                    self.held_maydays.entry(id.track).and_modify(|numbers| numbers.remove(id.number));
                }
            }
            Some(&(_, latest, _)) if !delivered && latest == frame => _ = self.keys.insert((class, key), None),
            _ => {}
        }
    }

    pub fn owe_receipts(&mut self, class: Class, id: CommandId, rung: u8, devices: &IdSet) {
        let before = self.receipts.len();
        if !devices.is_empty() && self.receipts.entry((id, rung)).or_default().join(devices) {
            self.mark(class, Key::Receipts(id, rung));
        }
        // A backlog comes in order, which leaves the trees half empty. They are packed four times for each doubling.
        let owed = self.receipts.len();
        if owed > before.max(15) && owed.is_multiple_of(owed.next_power_of_two() / 8) {
            self.repack();
        }
    }

    /// Those who have applied a command wait a few ticks for the rest, unless they are the last.
    pub fn gather_receipts(&mut self, id: CommandId, devices: &IdSet, are_last: bool) {
        self.gathered.entry(id).or_default().1.join(devices);
        if let Some((_, all)) = are_last.then(|| self.gathered.remove(&id)).flatten() {
            self.owe_receipts(Class::Roster, id, Receipts::APPLIED, &all);
        }
    }

    /// Those that are being gathered wait no longer, and go ahead of the roster.
    pub fn hurry_receipts(&mut self) {
        for (id, (_, devices)) in std::mem::take(&mut self.gathered) {
            self.owe_receipts(Class::Urgent, id, Receipts::APPLIED, &devices);
        }
    }

    /// At every tick.
    pub fn release_receipts(&mut self) {
        self.gathered.values_mut().for_each(|(ticks, _)| *ticks += 1);
        let due = self.gathered.extract_if(.., |_, (ticks, _)| *ticks >= GATHERED_FOR_TICKS);
        for (id, (_, devices)) in due.collect::<Vec<_>>() {
            self.owe_receipts(Class::Roster, id, Receipts::APPLIED, &devices);
        }
        release_if_empty(&mut self.gathered);
    }

    pub fn owed_receipts(&self, id: CommandId, rung: u8) -> Option<&IdSet> {
        self.receipts.get(&(id, rung))
    }

    pub fn receipts_delivered(&mut self, id: CommandId, rung: u8, devices: &IdSet) {
        let Some(owed) = self.receipts.get_mut(&(id, rung)) else { return };
        *owed = owed.minus(devices);
        let key = Key::Receipts(id, rung);
        if owed.is_empty() {
            return self.forget(key);
        }
        // The rest may not have fitted that frame.
        for &class in key.classes() {
            self.keys.entry((class, key)).and_modify(|carried| *carried = None);
        }
    }

    /// Critical events, or in their own class maydays.
    pub fn owe_events(&mut self, class: Class, track: TrackId, numbers: &IdSet) {
        if !numbers.is_empty() {
            self.backlogs.entry(class).or_default().owe(track, numbers);
        }
    }

    /// The critical events that a comparison has found the peer to lack.
    pub fn owe_history(&mut self, track: TrackId, numbers: &IdSet) {
        let queued = [Class::Urgent, Class::Repair].into_iter().flat_map(|class| self.queued(class));
        let on_their_way = queued.chain(self.set_apart().map(|(_, key)| key)).filter_map(Key::event);
        let numbers = numbers.minus(&on_their_way.filter(|id| id.track == track).map(|id| id.number).collect());
        if !numbers.is_empty() {
            self.backlogs.entry(Class::Repair).or_default().owe_earlier(track, &numbers);
        }
    }

    /// The peer has the event.
    pub fn withdraw_critical(&mut self, id: EventId) {
        self.forget(Key::Critical(id));
        for &class in Key::Critical(id).classes() {
            self.change_backlog(class, |backlog| backlog.remove(id));
        }
    }

    pub fn owe_mayday(&mut self, id: EventId) {
        // One that is on its way may have left without its age, which the next comparison brings.
        if !self.is_pending(Key::Mayday(id)) {
            self.owe(Class::Maydays, Key::Mayday(id));
        }
    }

    /// For an upstream, which is sent every change to a card.
    pub fn has_card_of_caller(&self, device: NodeId) -> bool {
        self.known_callers.contains(device.0) && !self.is_pending(Key::Card(device))
    }

    pub fn note_held_mayday(&mut self, id: EventId) {
        self.held_maydays.entry(id.track).or_default().insert(id.number);
    }

    /// A unit keeps a mayday until it is cleared, so one that has crossed need not cross again when its caller moves.
    pub fn has_held_mayday(&self, id: EventId) -> bool {
        self.held_maydays.get(&id.track).is_some_and(|numbers| numbers.contains(id.number))
    }

    /// What is owed in the class of maydays, but for those that the peer has held. It takes no look at each of those in the backlog.
    pub fn unheld_maydays(&self, most_of_a_track: usize) -> impl Iterator<Item = Key> + '_ {
        let tracks = self.backlogs.get(&Class::Maydays).into_iter().flat_map(|backlog| backlog.by_track());
        let waiting = tracks.flat_map(move |(track, owed)| {
            let unheld = self.held_maydays.get(&track).map(|held| owed.minus(held)).unwrap_or(owed);
            Vec::from_iter(unheld.iter().take(most_of_a_track).map(|number| Key::Mayday(track.event(number))))
        });
        let keys = self.owed_keys(Class::Maydays);
        keys.filter(|key| !key.event().is_some_and(|id| self.has_held_mayday(id))).chain(waiting)
    }

    pub fn forget_held_maydays(&mut self, is_open: impl Fn(EventId) -> bool) {
        self.held_maydays.retain(|track, numbers| {
            *numbers = numbers.iter().filter(|&number| is_open(track.event(number))).collect();
            !numbers.is_empty()
        });
        release_if_empty(&mut self.held_maydays);
    }

    /// Returns whether it was owed.
    pub fn withdraw_mayday(&mut self, id: EventId) -> bool {
        let was_owed = self.is_pending(Key::Mayday(id));
        self.forget(Key::Mayday(id));
        self.change_backlog(Class::Maydays, |backlog| backlog.remove(id));
        was_owed
    }

    /// Takes on what an earlier way up left undelivered and can't wait for a comparison. That comes to history last, and
    /// if the way keeps changing it may never reach the roster.
    pub fn inherit(&mut self, last: &Self) {
        for (class, key) in last.keys.keys().copied().chain(last.set_apart()) {
            match key {
                Key::Card(_) | Key::Clearing(_) | Key::Mayday(_) => self.owe(class, key),
                Key::Critical(_) => self.owe(Class::Repair, key),
                _ => {}
            }
        }
        for (&class, backlog) in &last.backlogs {
            self.owe_all(if class == Class::Maydays { class } else { Class::Repair }, backlog);
        }
    }

    fn owe_all(&mut self, class: Class, backlog: &Backlog) {
        self.backlogs.entry(class).or_default().owe_all(backlog);
    }

    /// For a link that comes back to life.
    pub fn demote_backlog(&mut self) {
        if let Some(backlog) = self.backlogs.remove(&Class::Urgent) {
            self.owe_all(Class::Repair, &backlog);
        }
    }

    /// Returns its serial.
    pub fn post(&mut self, now: Time, class: Class, remark: Remark) -> u32 {
        let serial = self.next_serial;
        self.next_serial += 1;
        self.remarks.insert(serial, (Box::new(remark), now));
        self.mark(class, Key::Remark(serial));
        serial
    }

    pub fn remark(&self, now: Time, serial: u32) -> Option<Remark> {
        let (remark, posted_at) = self.remarks.get(&serial)?;
        let mut remark = Remark::clone(remark);
        if let Remark::Piece { held, .. } = &mut remark {
            *held = Age::at_least(now - posted_at);
        }
        Some(remark)
    }

    /// Queues an item that is too long for a frame. Its record stays owed until all its pieces have crossed. An item that the
    /// peer would refuse for its length is only counted.
    pub fn post_in_pieces(&mut self, now: Time, class: Class, key: Option<Key>, item: &[u8], piece_bytes: usize) {
        let piece_bytes = item.len().div_ceil(item.len().div_ceil(piece_bytes));
        let count = u8::try_from(item.len().div_ceil(piece_bytes)).ok();
        let Some(count) = count.filter(|_| item.len() <= Item::BYTES_MAX) else {
            self.too_long += 1;
            return;
        };
        let serials = self.next_serial..self.next_serial + u32::from(count);
        self.cut.extend(key.map(|key| (class, key, serials)));
        for (index, bytes) in (0..count).zip(item.chunks(piece_bytes)) {
            self.post(now, class, Remark::Piece { index, count, held: Age::at_most(0), bytes: bytes.to_vec() });
        }
    }

    pub fn verdicts_in_flight(&self) -> Vec<Key> {
        let verdicts = self.remarks.iter().filter(|(_, (remark, _))| matches!(**remark, Remark::Verdict(_)));
        let keys = verdicts.map(|(&serial, _)| Key::Remark(serial));
        keys.filter(|&key| matches!(self.keys.get(&(Class::Roster, key)), Some(Some(_)))).collect()
    }

    pub fn remark_count(&self) -> usize {
        self.remarks.len()
    }

    pub fn count_remarks(&self, that: impl Fn(&Remark) -> bool) -> usize {
        self.remarks.values().filter(|(remark, _)| that(remark)).count()
    }

    pub fn take_too_long(&mut self) -> u32 {
        std::mem::take(&mut self.too_long)
    }

    /// Long events are cut into pieces a few at a time, and none before its turn.
    pub fn has_room_for_backfill(&self) -> bool {
        self.counts[Class::Backfill as usize] < BACKFILL_PIECES_MAX && !self.has_waiting(Class::Backfill)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "bug 2039")]
    fn open_an_advert_goes_though_every_other_device_is_a_guest() {
        let goes = |devices: u32| {
            let guests = [(NodeId(9), (3_000..3_000 + devices).step_by(2).collect())].into();
            let item = Item::Advert { version: 1, advert: crate::wire::Advert { guests, ..Default::default() } };
            let mut outbox = Outbox::default();
            outbox.post_in_pieces(0, Class::Roster, Some(Key::Advert), &postcard::to_stdvec(&item).unwrap(), 186);
            outbox.is_in_pieces(Key::Advert)
        };
        assert!(goes(10_000));
        assert!(goes(40_000), "bug 2039");
    }

    /// Bug 5027.
    #[test]
    fn a_backlog_of_orders_is_looked_through_once() {
        let stream = echelon_crdt::StreamId { issuer: NodeId(1), epoch: 1, incarnation: [1; 4] };
        let (mut outbox, looks) = (Outbox::default(), std::cell::Cell::new(0));
        let body = |number| Key::Command(stream.command(number), Part::Body);
        (1..=17_000).for_each(|number| outbox.mark(Class::Orders, body(number)));
        for _ in 0..100 {
            outbox.sift_orders(|key| {
                looks.set(looks.get() + 1);
                [body(7), body(9_000)].contains(&key)
            });
        }
        assert_eq!(looks.get(), 17_000 + 99 * 2);

        outbox.forget(body(7));
        [17_001, 3].into_iter().for_each(|number| outbox.mark(Class::Orders, body(number)));
        assert_eq!(Vec::from_iter(outbox.pressing_orders()), [3, 9_000, 17_001].map(body));
    }

    /// Bug 2344.
    #[test]
    fn a_change_of_capabilities_neither_holds_up_a_move_nor_passes_for_one() {
        let (mut outbox, [busy, mover]) = (Outbox::default(), [7, 9].map(NodeId));
        outbox.mark(Class::Roster, Key::Card(mover));
        [busy, mover].into_iter().for_each(|device| outbox.mark_capabilities(device));
        outbox.carried(Class::Roster, Key::Card(busy), 0);
        outbox.settle(Class::Roster, Key::Card(busy), 0, false);
        assert_eq!(outbox.next_waiting(Class::Roster), Some(Key::Card(mover)));
        assert_eq!(Vec::from_iter(outbox.owed_cards()), [mover]);
        outbox.mark(Class::Roster, Key::Card(busy));
        assert_eq!(Vec::from_iter(outbox.owed_cards()), [busy, mover]);
    }
}
