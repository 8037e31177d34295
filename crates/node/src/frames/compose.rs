//! Chooses what goes in one frame.

use std::collections::BTreeSet;

use echelon_crdt::CommandId;
use echelon_incident::NodeId;
use echelon_link::Ask;

use super::records::Records;
use crate::peer::Exchange;
use crate::peer::schedule::overtaking::{evacuating_issuers, is_new_evacuation};
use crate::peer::schedule::turn::Turn;
use crate::peer::schedule::{Sent, has_urgent_cards, is_for_roll_call};
use crate::peer::{Class, Key, Part};
use crate::telemetry::encode_samples;
use crate::wire::Report;
use crate::wire::{Item, LastItem};

/// An order may have to wait behind one whole frame, which with this much in it takes 100 ms at 20 kbps.
const FRAME_BYTES: usize = 204;
/// Room for two orders of 40 characters. Longer frames were slower for a backlog, as each loss costs more.
const ORDERS_FRAME_BYTES: usize = 268;
/// For a backlog of events or records. Half as much of the air goes on headers, and on acknowledgments.
const BULK_FRAME_BYTES: usize = 2 * FRAME_BYTES;
/// How many make a backlog: more than a few frames would take.
const BULK_EVENTS_MIN: usize = 8;
const BULK_RECORDS_MIN: usize = 48;
/// More keys than any frame takes, so that a long backlog is not copied for each one.
const KEYS_MAX: usize = 256;
/// The tag, track, first number and length around a backfill's samples.
const BACKFILL_OVERHEAD_BYTES: usize = 16;
/// Less is not worth coding samples for.
const BACKFILL_ROOM_MIN_BYTES: usize = 2 * BACKFILL_OVERHEAD_BYTES;
/// The tag, serial, numbering, age and length around a piece's bytes.
const PIECE_OVERHEAD_BYTES: usize = 18;
/// The most remarks queued before another long item is cut into pieces.
const REMARKS_MAX: usize = 48;
/// More commands than the next two frames would take.
const BACKLOG_MIN: usize = 5;
const REPEATED_CRITICALS_MAX: usize = 2;
/// All four frames are lost once in 120 times. More would only fill a fade.
const MUSTER_RIDES: u64 = 3;
const REPEATED_VERDICTS_MAX: usize = 8;
/// The devices' and the crews'. The rest of the frame is left to what they pass.
const NEW_RECEIPTS_MAX: usize = 2;

#[derive(PartialEq, Eq)]
enum Placed {
    InFrame,
    InPieces,
    NoRoom,
}

pub struct Composer<'a> {
    records: Records<'a>,
    exchange: &'a mut Exchange,
    frame: u64,
    /// Whether the leading class may send again what is still on its way.
    may_repeat: bool,
    capacity: usize,
    is_capacity_fixed: bool,
    payload: Vec<u8>,
    /// What the next item may take from the last.
    last_item: Option<LastItem>,
    sent: Vec<Sent>,
    first_class: Option<Class>,
    last_class: Option<Class>,
}

/// The room for items in a frame of this size, or in the largest that the radio takes.
fn capacity_within(records: &Records, frame_bytes: usize) -> usize {
    frame_bytes.min(records.room_bytes)
}

fn command(key: Key) -> Option<(CommandId, Part)> {
    if let Key::Command(id, part) = key { Some((id, part)) } else { None }
}

impl<'a> Composer<'a> {
    pub fn new(records: Records<'a>, exchange: &'a mut Exchange, frame: u64, may_repeat: bool) -> Self {
        let (capacity, payload, sent) = (capacity_within(&records, FRAME_BYTES), Vec::new(), Vec::new());
        Self {
            records,
            exchange,
            frame,
            may_repeat,
            capacity,
            is_capacity_fixed: false,
            payload,
            last_item: None,
            sent,
            first_class: None,
            last_class: None,
        }
    }

    pub fn fix_capacity(&mut self, bytes: usize) {
        (self.capacity, self.is_capacity_fixed) = (bytes, true);
    }

    fn resize(&mut self, frame_bytes: usize) {
        if !self.is_capacity_fixed {
            self.capacity = capacity_within(&self.records, frame_bytes);
        }
    }

    fn room(&self) -> usize {
        self.capacity.saturating_sub(self.payload.len())
    }

    /// Whether every item either fits an empty frame, or is long enough to be cut. A short turn on a net may have to leave one.
    fn is_full_size(&self) -> bool {
        self.capacity >= capacity_within(&self.records, FRAME_BYTES)
    }

    pub fn add_urgent(&mut self) {
        self.add_orders();
        self.add_first_receipts();
        [Class::Maydays, Class::Urgent].into_iter().for_each(|class| self.add_waiting(class));
    }

    pub fn add_all(&mut self, lead: Option<Class>) {
        self.add_advert();
        match lead {
            Some(Class::Orders) => self.add_orders(),
            Some(Class::Maydays) => {
                self.add_first_receipts();
                self.add_past_flood();
            }
            _ => {}
        }
        self.add_by_shares(lead);
    }

    /// So much waits on an advert that no backlog of orders may hold it up.
    fn add_advert(&mut self) {
        if self.exchange.outbox.waiting(Class::Roster).next() == Some(Key::Advert) {
            self.add_key(Class::Roster, Key::Advert);
        }
    }

    /// They are a few bytes, and no flood of maydays may hide who has an order.
    fn add_first_receipts(&mut self) {
        if self.add_new_receipts() {
            return;
        }
        let receipts = self.exchange.outbox.waiting(Class::Urgent).find(|key| matches!(key, Key::Receipts(..)));
        receipts.into_iter().for_each(|key| _ = self.add_key(Class::Urgent, key));
    }

    /// Those of a new evacuation, whether they have gone before or not. Returns whether there are any.
    fn add_new_receipts(&mut self) -> bool {
        let (outbox, is_on_link) = (&self.exchange.outbox, self.exchange.on_net.is_none());
        let keys = outbox.waiting(Class::Urgent).chain(outbox.in_flight(Class::Urgent));
        let keys = Vec::from_iter(keys.filter(|&key| is_on_link && self.is_new_receipts(key)).take(NEW_RECEIPTS_MAX));
        keys.iter().for_each(|&key| _ = self.add_key(Class::Urgent, key));
        !keys.is_empty()
    }

    fn is_new_receipts(&self, key: Key) -> bool {
        let Key::Receipts(id, _) = key else { return false };
        self.records.replica.commands().get(&id).is_some_and(|entry| is_new_evacuation(entry, self.records.now))
    }

    /// It goes first, and fits any frame of full size. Most ask for no acknowledgment.
    pub fn add_presence(&mut self, report: Report) {
        if !self.is_full_size() && postcard::to_stdvec(&report).is_ok_and(|bytes| bytes.len() >= self.capacity) {
            return;
        }
        let is_tracked = self.exchange.presence.sent(
            self.records.now,
            self.records.is_upstream,
            self.exchange.interest.is_device(),
            &report,
        );
        let item = Item::Presence(report.clone());
        if is_tracked {
            self.place(Class::Roster, &item);
            self.sent.push(Sent::Presence(self.records.now, Box::new(report)));
        } else {
            self.payload = postcard::to_stdvec(&item).expect("an item serialises");
        }
    }

    /// For a silent link: the first of what is urgent, so that the first frame across is of use by itself.
    /// A link that is still alive may have faded only towards us, so failing that it takes the head of the roster class.
    pub fn probe(&mut self, is_alive: bool) {
        let outbox = &mut self.exchange.outbox;
        let orders: Vec<_> = outbox.queued(Class::Orders).take(KEYS_MAX).map(|key| (Class::Orders, key)).collect();
        // Only one, as shorter probes go more often.
        let urgent = [Class::Maydays, Class::Urgent].into_iter().find_map(|class| {
            let queued = outbox.queued(class).next();
            Some((class, queued.or_else(|| outbox.next_waiting(class))?))
        });
        if self.add_until_cut(orders.into_iter().chain(urgent)).is_none() && is_alive {
            let roster: Vec<_> = self.exchange.outbox.queued(Class::Roster).take(KEYS_MAX).collect();
            self.add_until_cut(roster.into_iter().map(|key| (Class::Roster, key)));
        }
    }

    /// For a lossy link: the keys that are due first. An evacuation takes its issuer's earlier commands with it.
    pub fn add_by_deadline(&mut self) {
        if self.add_passing() {
            return;
        }
        let issuers = self.evacuating_issuers();
        let is_evacuation = |key| command(key).is_some_and(|(id, _)| issuers.contains(&id.issuer()));
        let keys = self.exchange.scheduler.deadlines.next(is_evacuation);
        self.exchange.scheduler.deadlines.is_stuck &= self.add_in_order(keys).is_none();
    }

    /// On a lossy link, copies of what is periodic would make every frame longer, and so the tries fewer.
    pub fn fill(&mut self, lead: Option<Class>, &Turn { repeats_criticals, is_lossy, is_sparing, .. }: &Turn) {
        // An order's roll call waits for a muster, so that rides on the next frames too.
        let (outbox, has_muster) = (&self.exchange.outbox, self.exchange.ours.1.word.muster.is_some());
        let has_ridden = || {
            outbox.first_sent_before(Class::Roster, self.frame.saturating_sub(MUSTER_RIDES)).next() == Some(Key::Advert)
        };
        if has_muster
            && !is_sparing
            && outbox.is_queued(Class::Roster, Key::Advert)
            && !has_ridden()
            && !outbox.is_in_pieces(Key::Advert)
        {
            self.add_key(Class::Roster, Key::Advert);
        } else {
            self.add_advert();
        }
        let is_crowded = self.exchange.telemetry.is_crowded();
        if !matches!(lead, Some(Class::Orders | Class::Maydays)) {
            let riding = [(Class::Maydays, is_crowded), (Class::Urgent, repeats_criticals)];
            riding.into_iter().filter(|&(_, rides)| rides).for_each(|(class, _)| self.add_overdue_events(class));
        }
        if lead.is_some_and(|class| self.has_backlog(class)) && !is_lossy {
            self.resize(BULK_FRAME_BYTES);
        }
        // A lost verdict would cost a comparison a round trip. Another copy costs a few bytes.
        if lead == Some(Class::Roster) && self.exchange.scheduler.repeat_at.is_some() {
            let verdicts = self.exchange.outbox.verdicts_in_flight();
            verdicts.into_iter().take(REPEATED_VERDICTS_MAX).for_each(|key| _ = self.add_key(Class::Roster, key));
        }
        match lead {
            // These frames stay lean, as every byte in them is time.
            Some(Class::Orders) => self.add_orders(),
            Some(Class::Maydays) => {
                self.add_first_receipts();
                self.add_past_flood();
                self.add_eagerly(Class::Maydays, is_lossy, |_| true);
                // A crowd calls so often that lean frames would age everyone's position.
                if is_crowded && !is_lossy {
                    self.add_by_shares(lead);
                }
            }
            Some(Class::Urgent) if self.exchange.outbox.has_any(Class::Urgent, is_for_roll_call) => {
                if self.exchange.outbox.waiting(Class::Urgent).any(|key| !self.is_new_receipts(key)) {
                    self.add_new_receipts();
                }
                self.add_eagerly(Class::Urgent, is_lossy, is_for_roll_call);
            }
            _ => {
                if let Some(class @ (Class::Urgent | Class::Roster | Class::Repair | Class::Archive)) =
                    lead.filter(|&class| !self.exchange.outbox.has_waiting(class))
                {
                    self.add_eagerly(class, is_lossy, |key| !(is_lossy && key.is_periodic()));
                }
                self.add_by_shares(lead);
            }
        }
    }

    /// What has not gone yet of the leading class, and then of the others.
    fn add_by_shares(&mut self, lead: Option<Class>) {
        let is_lean = self.exchange.scheduler.spares_telemetry && lead.is_some_and(|lead| lead < Class::Readings);
        let rides = |&class: &Class| Some(class) != lead && !(is_lean && class >= Class::Readings);
        let riders = self.exchange.scheduler.shares.order().into_iter().filter(rides);
        for class in lead.into_iter().chain(riders) {
            self.add_waiting(class);
            match class {
                Class::Readings => self.add_readings(),
                Class::Backfill if lead == Some(class) || self.has_air_to_spare() => self.add_backfill(),
                _ => {}
            }
        }
    }

    /// `is_bulk` is whether the roster class was due at once, rather than riding along.
    pub fn finish(mut self, is_bulk: bool) -> (Vec<u8>, Ask, Vec<Sent>) {
        // The link keeps this until the frame's fate is known.
        self.sent.shrink_to(4);
        let ask = match (self.first_class, self.last_class) {
            (None, _) => Ask::Never,
            (Some(Class::Orders | Class::Maydays | Class::Urgent), _) => Ask::Now,
            (_, Some(Class::Roster)) if !is_bulk => Ask::Later,
            _ => Ask::Soon,
        };
        (self.payload, ask, self.sent)
    }

    fn is_under_post(&self) -> bool {
        let replica = self.records.replica;
        replica.parent().is_some_and(|parent| replica.tree().is_post(parent))
    }

    /// Maydays keep to short frames even in a flood, as the next may be another device's first. But on the last hop to a
    /// team-mate each has a signature, and a short frame would take only one.
    fn has_backlog(&self, class: Class) -> bool {
        let outbox = &self.exchange.outbox;
        match class {
            // All of a division's events cross its uplink. There, those of a long frame that was lost go again in a long one.
            Class::Repair if self.records.is_upstream && self.is_under_post() => {
                outbox.waiting(class).chain(outbox.backlog(class).map(Key::Critical)).nth(BULK_EVENTS_MIN).is_some()
            }
            Class::Repair => outbox.backlog(class).nth(BULK_EVENTS_MIN).is_some(),
            Class::Maydays if self.exchange.interest.is_device() && !self.records.is_upstream => {
                outbox.backlog(class).nth(BULK_EVENTS_MIN).is_some()
            }
            // Beside a division's presence and its advert, a short frame takes only one of a muster's cards.
            Class::Urgent => has_urgent_cards(outbox),
            Class::Roster => outbox.waiting(class).nth(BULK_RECORDS_MIN).is_some(),
            _ => false,
        }
    }

    /// Backfill in the rest of this frame would hold up the next.
    fn has_air_to_spare(&self) -> bool {
        let is_waiting = |class| class != Class::Backfill && self.exchange.outbox.has_waiting(class);
        self.exchange.may_backfill(self.records.is_upstream)
            && !self.exchange.telemetry.is_crowded()
            && !Class::ALL.into_iter().any(is_waiting)
    }

    fn evacuating_issuers(&self) -> BTreeSet<NodeId> {
        evacuating_issuers(self.records.replica, &self.exchange.outbox)
    }

    /// The evacuations, and their cancellations, that a backlog would hold up. Returns whether they have taken the frame.
    fn add_passing(&mut self) -> bool {
        let Records { replica, now, .. } = self.records;
        self.exchange.send_headers_ahead(replica);
        let passing = self.exchange.passing(replica, now);
        let Some(&(first, part)) = passing.first() else { return false };
        self.add_in_order(passing.into_iter().map(|(id, part)| (Class::Orders, Key::Command(id, part))));
        if !self.has(Key::Command(first, part)) {
            return false;
        }
        // A radio that lacks none of what it has passed can then take it into its inbox too.
        if is_new_evacuation(&replica.commands()[&first], now) {
            let (outbox, head) = (&self.exchange.outbox, first.stream.command(1));
            let is_owed =
                head != first && [Part::Body, Part::Header].iter().any(|&it| outbox.is_pending(Key::Command(head, it)));
            let header =
                is_owed.then(|| self.records.read(self.exchange, Key::Command(head, Part::Header)).ok()?).flatten();
            for item in self.exchange.gap_passed_by(replica, first).into_iter().chain(header) {
                self.place(Class::Orders, &item);
            }
        }
        true
    }

    /// A command enters no inbox until its issuer's earlier ones have arrived too, so a backlog crosses one issuer at a
    /// time: those with an evacuation waiting, or else the highest.
    fn add_orders(&mut self) {
        if self.add_passing() {
            return;
        }
        let outbox = &self.exchange.outbox;
        let mut issuers = self.evacuating_issuers();
        if issuers.is_empty() {
            issuers.extend(outbox.queued(Class::Orders).find_map(command).map(|(id, _)| id.issuer()));
        }
        let is_next = |key: &Key| {
            command(*key).is_none_or(|(id, _)| issuers.contains(&id.issuer())) && !self.exchange.is_overtaken(*key)
        };
        let mut waiting: Vec<Key> = outbox.waiting(Class::Orders).filter(is_next).take(KEYS_MAX).collect();
        if waiting.is_empty() && !self.may_repeat {
            waiting
                .extend(outbox.waiting(Class::Orders).filter(|&key| !self.exchange.is_overtaken(key)).take(KEYS_MAX));
        }
        let in_flight: Vec<Key> = outbox.in_flight(Class::Orders).into_iter().filter(is_next).collect();

        // Padding a backlog with repeats would keep the radio busy when the next of it comes.
        let is_passing = !self.exchange.scheduler.overtaken.is_empty() && self.exchange.on_net.is_none();
        let repeats_all = (self.may_repeat || is_passing) && (waiting.is_empty() || in_flight.len() == 1);
        // But the rest of it is of no use without its head, so at first nothing passes what is unacknowledged.
        let repeats_head =
            self.exchange.scheduler.is_at_head(self.records.now) && in_flight.iter().all(|&key| command(key).is_some());
        if repeats_all || repeats_head {
            waiting.extend(in_flight);
        }
        if repeats_head {
            waiting.sort_unstable();
        }
        // An order that has crossed may wait for a header of a few bytes, and long bodies can follow each other for minutes.
        if waiting.iter().any(|key| matches!(key, Key::Remark(_))) {
            let is_new_header =
                |key| matches!(key, Key::Command(_, Part::Header)) && outbox.is_waiting(Class::Orders, key);
            waiting.sort_by_key(|&key| !is_new_header(key));
        }
        // Sweeps follow the head of a backlog, so that the peer drops what is over before it takes in the rest.
        let is_sweep = |key: &Key| matches!(key, Key::Sweep(_)) && waiting.len() >= BACKLOG_MIN;
        let sweeps: Vec<Key> = outbox.waiting(Class::Roster).filter(is_sweep).collect();
        let mut orders = waiting.into_iter().map(|key| (Class::Orders, key));
        let keys = orders.next().into_iter().chain(sweeps.into_iter().map(|key| (Class::Roster, key))).chain(orders);
        self.add_in_order(keys);
    }

    /// Fills a frame of the size for orders, and returns the last key that it took.
    fn add_in_order(&mut self, keys: impl IntoIterator<Item = (Class, Key)>) -> Option<(Class, Key)> {
        self.resize(ORDERS_FRAME_BYTES);
        self.add_until_cut(keys)
    }

    pub fn add_until_cut(&mut self, keys: impl IntoIterator<Item = (Class, Key)>) -> Option<(Class, Key)> {
        let (remarks, mut last) = (self.exchange.outbox.remark_count(), None);
        for (class, key) in keys {
            // Once a long record has been cut, its pieces go before another is.
            if self.exchange.outbox.remark_count() > remarks || !self.add_key(class, key) {
                break;
            }
            last = Some((class, key));
        }
        last
    }

    /// On a full link, a critical event rides on every frame from when its first acknowledgment could have come. In a
    /// flood of them, that would only slow the rest.
    fn add_overdue_events(&mut self, class: Class) {
        let outbox = &self.exchange.outbox;
        let overdue = outbox.first_sent_before(class, self.frame.saturating_sub(1));
        let overdue: Vec<Key> = overdue.filter(|key| key.event().is_some()).take(REPEATED_CRITICALS_MAX + 1).collect();
        if overdue.len() <= REPEATED_CRITICALS_MAX {
            overdue.into_iter().for_each(|key| _ = self.add_key(class, key));
        }
    }

    /// A mayday on its way to `ic` waits for no piece of a flood, and is repeated although more of the flood waits.
    fn add_past_flood(&mut self) {
        let Records { custody, replica, now, .. } = self.records;
        let outbox = &self.exchange.outbox;
        if !outbox.has_any(Class::Maydays, |key| outbox.is_one_of_many(key)) {
            return;
        }
        let calls = custody.maydays().filter(|&id| !replica.maydays.is_in_flood(id, now));
        for id in calls {
            let (outbox, key) = (&mut self.exchange.outbox, Key::Mayday(id));
            outbox.call_up(id);
            let is_due = outbox.waiting(Class::Maydays).any(|other| other == key)
                || (self.may_repeat && outbox.has_any(Class::Maydays, |other| other == key));
            if is_due && !self.add_key(Class::Maydays, key) {
                break;
            }
        }
    }

    /// What has not gone yet, and with it again what is still unacknowledged.
    fn add_eagerly(&mut self, class: Class, is_lossy: bool, repeats: impl Fn(Key) -> bool) {
        let mut in_flight = self.exchange.outbox.in_flight(class);
        in_flight.retain(|&key| !self.has(key));
        in_flight.retain(|&key| !self.exchange.outbox.is_one_of_many(key));
        in_flight.retain(|&key| is_lossy || self.exchange.is_worth_a_copy(class, key));
        self.add_waiting(class);
        if self.may_repeat && !self.exchange.outbox.has_waiting(class) {
            for key in in_flight.into_iter().filter(|&key| repeats(key)) {
                if !self.add_key(class, key) {
                    break;
                }
            }
        }
    }

    /// Whether it is in this frame.
    fn has(&self, key: Key) -> bool {
        self.sent.iter().any(|sent| match *sent {
            Sent::Key(_, gone) => gone == key,
            Sent::Receipts(_, id, rung, _) => Key::Receipts(id, rung) == key,
            _ => false,
        })
    }

    fn add_waiting(&mut self, class: Class) {
        while self.exchange.outbox.next_waiting(class).is_some_and(|key| self.add_key(class, key)) {}
    }

    /// Returns whether there may be room for more.
    fn add_key(&mut self, class: Class, key: Key) -> bool {
        let is_needless = key.event().is_some_and(|id| self.exchange.is_origin_of(id));
        if let Key::Mayday(id) = key {
            let has_many = self.records.replica.maydays.is_in_flood(id, self.records.now);
            self.exchange.outbox.set_has_many_maydays(id.device(), has_many);
        }
        if self.exchange.scheduler.behind_cards.hold(class, key, self.records.replica, &mut self.exchange.outbox) {
            return true;
        }
        let item = match if is_needless { Ok(None) } else { self.records.read(self.exchange, key) } {
            Ok(Some(item)) => item,
            Ok(None) => {
                self.exchange.outbox.forget(key);
                return true;
            }
            Err(_) => {
                self.exchange.outbox.put_off(class, key);
                return false;
            }
        };
        let placed = self.place_for(class, Some(key), &item);
        let outbox = &mut self.exchange.outbox;
        match (placed, item) {
            (Placed::NoRoom, _) => return false,
            (Placed::InFrame, Item::Receipts { id, rung, devices }) => {
                outbox.carried(class, key, self.frame);
                self.sent.push(Sent::Receipts(class, id, rung, devices));
            }
            (Placed::InFrame, _) => {
                outbox.carried(class, key, self.frame);
                self.exchange.scheduler.deadlines.went(class, key);
                self.sent.push(Sent::Key(class, key));
                // An urgent card is mostly queued in its usual class too, and need not go twice.
                if class == Class::Urgent && matches!(key, Key::Card(_)) && outbox.is_queued(Class::Roster, key) {
                    outbox.carried(Class::Roster, key, self.frame);
                    self.sent.push(Sent::Key(Class::Roster, key));
                }
            }
            (Placed::InPieces, Item::Receipts { id, rung, devices }) => outbox.receipts_delivered(id, rung, &devices),
            (Placed::InPieces, _) => outbox.forget(key),
        }
        // An order is of no use until the peer knows that the numbers before it are for others.
        if let (Class::Orders, Key::Command(id, Part::Body)) = (class, key)
            && let gap = Key::Gap(id.stream)
            && self.exchange.outbox.has_any(Class::Roster, |key| key == gap)
            && !self.has(gap)
        {
            self.add_key(Class::Roster, gap);
        }
        true
    }

    fn place(&mut self, class: Class, item: &Item) -> Placed {
        self.place_for(class, None, item)
    }

    fn place_for(&mut self, class: Class, key: Option<Key>, item: &Item) -> Placed {
        let next = self.last_item.as_ref().and_then(|last_item| last_item.shorten(item));
        let next = self.records.in_dense_form(item).or(next);
        let bytes = postcard::to_stdvec(next.as_ref().unwrap_or(item)).expect("an item serialises");
        if self.payload.len() + bytes.len() <= self.capacity {
            self.exchange.scheduler.shares.charge(class, bytes.len(), self.exchange.telemetry.has_returns());
            key.into_iter().for_each(|key| self.exchange.outbox.charge(class, key, bytes.len()));
            self.payload.extend(bytes);
            self.last_item = LastItem::of(item);
            self.first_class = Some(self.first_class.map_or(class, |first| first.min(class)));
            self.last_class = self.last_class.max(Some(class));
            return Placed::InFrame;
        }
        // Pieces are cut for the smallest frame, so that any frame can take one.
        let smallest = capacity_within(&self.records, FRAME_BYTES);
        let outbox = &self.exchange.outbox;
        // Orders and maydays wait for no pieces but those of their own class.
        let ahead = if class <= Class::Maydays {
            outbox.queued(class).take_while(|key| matches!(key, Key::Remark(_))).count()
        } else {
            outbox.remark_count()
        };
        // An advert goes ahead of all pieces, so they could never make room for it.
        let has_room = ahead < REMARKS_MAX || (key == Some(Key::Advert) && !outbox.is_in_pieces(Key::Advert));
        if bytes.len() <= self.capacity.max(smallest) || !self.payload.is_empty() || !has_room {
            return Placed::NoRoom;
        }
        let bytes = postcard::to_stdvec(item).expect("an item serialises");
        self.exchange.outbox.post_in_pieces(self.records.now, class, key, &bytes, smallest - PIECE_OVERHEAD_BYTES);
        Placed::InPieces
    }

    fn add_readings(&mut self) {
        if !self.exchange.readings_in_pieces.is_empty() {
            return;
        }
        // The item's tag and length take three bytes at most.
        let room = self.room().saturating_sub(3);
        let must = self.payload.is_empty() && self.is_full_size() && self.exchange.outbox.remark_count() < REMARKS_MAX;
        let Records { replica, recent, saver, now, .. } = self.records;
        let encoded = self.exchange.telemetry.encode(replica, recent, |id| saver.is_unnamed(id), now, room, must);
        let Some((bytes, devices)) = encoded else { return };
        self.exchange.telemetry.sent_at = self.records.now;
        match self.place(Class::Readings, &Item::Readings(bytes)) {
            Placed::InFrame => self.sent.push(Sent::Readings(devices)),
            Placed::InPieces => self.exchange.readings_in_pieces = devices,
            // They are encoded to fit, or to go in pieces. Should they not, they go again, as if this frame were lost.
            Placed::NoRoom => devices.into_iter().for_each(|device| self.exchange.telemetry.settle(now, device, false)),
        }
    }

    fn add_backfill(&mut self) {
        let catalogue = &self.records.replica.incident.settings.catalogue;
        while self.room() > BACKFILL_ROOM_MIN_BYTES
            && self.exchange.outbox.has_room_for_backfill()
            && let Some((track, first, samples)) = self.exchange.telemetry.take_backfill(self.records.recent)
        {
            let end = first + samples.len() as u32;
            let mut count = samples.len();
            let item = loop {
                let bytes = encode_samples(catalogue, self.records.now, &samples[samples.len() - count..]);
                let fits = self.payload.len() + bytes.len() + BACKFILL_OVERHEAD_BYTES <= self.capacity;
                if fits || count == 1 {
                    break Item::Backfill { track, first: end - count as u32, samples: bytes };
                }
                count = count * 2 / 3;
            };
            let placed = self.place(Class::Backfill, &item);
            let unsent = if placed == Placed::NoRoom { end } else { end - count as u32 };
            self.exchange.telemetry.give_back(track, first..unsent);
            if placed != Placed::InFrame {
                return;
            }
            self.sent.push(Sent::Backfill(track, unsent..end));
        }
    }
}
