//! Sends a handset what it does not have yet: maydays and orders first, and markers a few at a time.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Bound;
use std::time::Duration;

use echelon_api::{Command, Mayday, Position};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::Handset;
use super::chat::{self, Heard};
use super::doubts::{Chat, Voiced};
use super::post::{Letter, Owed};
use crate::cot::write::{self, Contact};
use crate::feeds::{Board, Book, End, Order, Reach};
use crate::moment::Moment;
use crate::server::Gateway;
use crate::words;

/// Within the 10 s for which ATAK's own alerts last.
const ALERTS_EVERY: Duration = Duration::from_secs(5);
/// Well within the five minutes after which ATAK purges a stale marker.
const ALL_MARKERS_EVERY: Duration = Duration::from_secs(60);
/// The most that an order waits behind.
const MARKERS_AT_ONCE: usize = 20;
/// A handset that takes nothing for this long is dropped. When it returns it is sent the state of that moment.
const STALL_MAX: Duration = Duration::from_secs(30);
/// A handset that connects is told of this many orders that have ended, and of any other that it was told of.
const ENDED_SHOWN: usize = 32;
/// A connection that has died takes writes for a while, so one counts only if the handset is heard this long after it.
const ARRIVAL_MAX: Duration = Duration::from_secs(3);
/// In place of an id, for a handset that is owed the end of being cut off.
const OUTAGE: &str = "outage";

pub async fn tell(gateway: &Gateway, handset: &Handset, mut output: impl AsyncWrite + Unpin) -> io::Result<()> {
    let feeds = &gateway.feeds;
    let (mut orders, mut maydays) = (feeds.orders.subscribe(), feeds.maydays.subscribe());
    let (mut reach, mut markers) = (feeds.reach.subscribe(), feeds.markers.subscribe());
    let (mut sender, mut role) = (handset.sender.subscribe(), gateway.role.subscribe());
    let (mut unsaid, mut post) = (handset.notes.subscribe(), gateway.post.0.subscribe());
    let (mut doubts, mut talk, mut chain) = (feeds.doubts.subscribe(), feeds.talk.subscribe(), feeds.chain.subscribe());
    sender.mark_changed();
    unsaid.mark_changed();
    let [mut alerts_due, mut markers_due] = [ALERTS_EVERY, ALL_MARKERS_EVERY].map(|period| {
        let mut timer = interval(period);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        timer
    });
    let mut told = Told::new(gateway, handset);
    loop {
        let events = tokio::select! {
            biased;
            () = handset.pinged.notified() => vec![write::pong(handset.now())],
            _ = async { tokio::select! { _ = sender.changed() => {}, _ = role.changed() => {} } } => {
                markers_due.reset();
                told.everything()
            }
            _ = orders.changed() => [told.orders(), told.doubts()].concat(),
            _ = maydays.changed() => [told.maydays(false), told.doubts()].concat(),
            _ = doubts.changed() => told.doubts(),
            _ = unsaid.changed() => handset.notes.take().iter().map(|note| told.note(note)).collect(),
            _ = chain.changed() => chat::contacts(gateway, handset),
            _ = talk.changed() => told.heard.news(gateway, handset),
            _ = reach.changed() => told.reach(),
            _ = post.changed() => told.letters(),
            _ = alerts_due.tick() => {
                told.settle();
                told.maydays(true)
            }
            () = std::future::ready(()), if told.pass.is_some() => told.some_markers(),
            _ = markers_due.tick() => {
                told.begin_pass(0);
                [vec![write::contact(&gateway.contact(), handset.now())], chat::contacts(gateway, handset), told.again()].concat()
            }
            _ = markers.changed() => {
                told.begin_pass(told.generation);
                Vec::new()
            }
        };
        if let Some(uid) = handset.uid().filter(|_| !told.begun.is_empty()) {
            gateway.post.owe_ends(&uid, std::mem::take(&mut told.begun));
            gateway.memory.flush().await;
        }
        for event in events {
            timeout(STALL_MAX, output.write_all(event.as_bytes())).await??;
        }
        timeout(STALL_MAX, output.flush()).await??;
        told.sent.extend(told.sending.drain(..).map(|id| (id, Moment::now())));
    }
}

/// What stands comes last, where a chat's reader looks first.
fn in_turn<'a>(orders: impl Iterator<Item = &'a Order>) -> Vec<&'a Order> {
    let mut orders = Vec::from_iter(orders);
    orders.sort_by_key(|order| (order.stands(), !order.is_former));
    orders
}

/// One walk through the markers in the order of their names.
struct Pass {
    newer_than: u64,
    after: Bound<String>,
}

struct Told<'a> {
    gateway: &'a Gateway,
    handset: &'a Handset,
    /// By id, the subject of each order's last chat. None until the orders have gone out once.
    orders: Option<HashMap<String, String>>,
    /// Those of them that it has been sent.
    shown: HashSet<String>,
    doubts: Voiced,
    heard: Heard,
    /// The open maydays, each with where it was drawn.
    raised: HashMap<String, Option<Position>>,
    ended: HashMap<String, End>,
    letters: HashSet<String>,
    /// The orders and maydays that are about to go out, whose ends will then be owed.
    begun: Vec<String>,
    /// The ends and letters that are about to go out, and those that may not have arrived yet.
    sending: Vec<String>,
    sent: Vec<(String, Moment)>,
    reach: Option<Reach>,
    /// The last chat about that.
    reach_chat: Option<Chat>,
    /// Of the markers, when the last pass began.
    generation: u64,
    pass: Option<Pass>,
}

impl<'a> Told<'a> {
    fn new(gateway: &'a Gateway, handset: &'a Handset) -> Self {
        let (orders, raised, ended, letters, reach, begun, sending, sent, shown, doubts) = Default::default();
        Self {
            gateway,
            handset,
            orders,
            shown,
            doubts,
            raised,
            ended,
            letters,
            begun,
            sending,
            sent,
            reach,
            reach_chat: None,
            heard: Heard::default(),
            generation: 0,
            pass: None,
        }
    }

    fn owed(&self) -> Owed {
        self.handset.uid().map(|uid| self.gateway.post.owed(&uid)).unwrap_or_default()
    }

    fn settle(&mut self) {
        let heard_at = self.handset.place.heard_at();
        let arrived = self.sent.extract_if(.., |(_, at)| heard_at.since(*at) >= ARRIVAL_MAX);
        let arrived: HashSet<_> = arrived.map(|(id, _)| id).collect();
        if let Some(uid) = self.handset.uid().filter(|_| !arrived.is_empty()) {
            self.gateway.post.settle(&uid, &arrived);
        }
    }

    fn letters(&mut self) -> Vec<String> {
        let (letters, mut chats) = (self.owed().letters, Vec::new());
        for Letter { id, text, said_on } in letters.iter().filter(|letter| !self.letters.contains(&letter.id)) {
            if !said_on.is_same(&self.handset.notes) {
                chats.push(self.chat(id, &format!("About what you sent on an earlier connection:\n{text}")));
            }
            self.sending.push(id.clone());
        }
        self.letters = letters.into_iter().map(|letter| letter.id).collect();
        chats
    }

    /// For a handset that has just said who it is and what time it has.
    fn everything(&mut self) -> Vec<String> {
        *self = Self::new(self.gateway, self.handset);
        self.begin_pass(0);
        let contact = vec![write::contact(&self.gateway.contact(), self.handset.now())];
        let is_due = self.gateway.is_device() && self.handset.uid().is_some();
        let greeting = Vec::from_iter(is_due.then(|| self.note(words::GREETING)));
        let talk = [chat::contacts(self.gateway, self.handset), self.heard.news(self.gateway, self.handset)].concat();
        [contact, greeting, self.letters(), self.maydays(true), self.reach(), self.orders(), self.doubts(), talk]
            .concat()
    }

    fn chat(&self, subject: &str, text: &str) -> String {
        let to = self.handset.contact().unwrap_or_else(Contact::everyone);
        // An app keeps one chat of each id, and may get an order from both its radio and a server.
        let subject = &if self.gateway.has_onlookers { format!("fed {subject}") } else { subject.to_owned() };
        write::chat(&self.gateway.contact(), &to, subject, text, self.handset.now())
    }

    fn note(&self, text: &str) -> String {
        self.chat(&rand::random::<u128>().to_string(), text)
    }

    fn reach(&mut self) -> Vec<String> {
        let reach = self.gateway.feeds.reach.borrow().clone();
        let Some(reach) = reach.filter(|_| self.handset.uid().is_some()) else { return Vec::new() };
        let is_cut_off = reach != Reach::Command;
        let is_news = match self.reach.replace(reach.clone()) {
            Some(told) => told != reach,
            None => is_cut_off || self.owed().ends.contains(OUTAGE),
        };
        if !is_news {
            return Vec::new();
        }
        self.track(OUTAGE, is_cut_off);
        let (subject, text) = (rand::random::<u128>().to_string(), words::reach(&reach));
        let chat = self.chat(&subject, &text);
        self.reach_chat = Some((subject, text));
        vec![chat]
    }

    /// They are direct chats, so they wait until the handset has named itself.
    fn orders(&mut self) -> Vec<String> {
        let book = self.gateway.feeds.orders.borrow();
        if self.handset.uid().is_none() || !book.is_open {
            return Vec::new();
        }
        let state = |order: &Order| (order.command.id.clone(), order.subject());
        let owed = self.owed().ends;
        let told = self.orders.replace(book.orders.iter().map(state).collect()).unwrap_or_else(|| {
            let older = book.orders.iter().rev().filter(|order| !order.stands()).skip(ENDED_SHOWN);
            older
                .filter(|order| !owed.contains(&order.command.id) && order.command.doubts.is_empty())
                .map(state)
                .collect()
        });
        let is_news = |order: &&Order| told.get(&order.command.id) != Some(&state(order).1);
        let mut chats = Vec::new();
        for order in in_turn(book.orders.iter().filter(is_news)) {
            let id = &order.command.id;
            if self.gateway.has_onlookers && !order.stands() {
                chats.extend(order.command.area.as_ref().map(|area| write::blank_area(id, area, self.handset.now())));
                chats.extend(order.command.zone.map(|zone| write::blank_zone(id, zone, self.handset.now())));
            }
            chats.extend(self.order(order, &book));
            self.track(id, order.stands());
            self.shown.insert(id.clone());
        }
        self.shown.retain(|id| self.orders.as_ref().is_some_and(|known| known.contains_key(id)));
        chats
    }

    fn order(&self, order: &Order, book: &Book) -> Vec<String> {
        let chat = self.chat(&order.subject(), &words::order(order, book, self.gateway.is_device()));
        [chat].into_iter().chain(self.area(order)).chain(self.zone(order)).collect()
    }

    fn area(&self, order: &Order) -> Option<String> {
        let (Command { id, text, area, .. }, now) = (&order.command, self.handset.now());
        let (area, label) = (area.as_ref()?, words::area_label(&order.command));
        Some(if order.stands() { write::area(id, area, &label, text, now) } else { write::erase_area(id, now) })
    }

    fn zone(&self, order: &Order) -> Option<String> {
        let (Command { id, text, zone, .. }, now) = (&order.command, self.handset.now());
        let (zone, label) = ((*zone)?, words::zone_label(&order.command));
        Some(if order.stands() { write::zone(id, zone, &label, text, now) } else { write::erase_zone(id, now) })
    }

    /// A handset gets the standing areas and zones again, as its holder can delete or drag one by accident. A server's users come and go
    /// unseen, so it gets all that they may have missed. Each chat keeps its subject, and an app that has it adds nothing.
    fn again(&mut self) -> Vec<String> {
        if !self.gateway.has_onlookers {
            return self.standing_areas();
        }
        self.doubts = Voiced::default();
        let reach = Vec::from_iter(self.reach_chat.iter().map(|(subject, text)| self.chat(subject, text)));
        let events = [self.ended_maydays(), self.shown_orders()].concat();
        [events, reach, self.doubts()].concat()
    }

    fn standing_areas(&self) -> Vec<String> {
        let book = self.gateway.feeds.orders.borrow();
        let shown = book.orders.iter().filter(|order| order.stands() && self.shown.contains(&order.command.id));
        shown.flat_map(|order| self.area(order).into_iter().chain(self.zone(order))).collect()
    }

    /// All that stand, and the last that have ended.
    fn shown_orders(&self) -> Vec<String> {
        let book = self.gateway.feeds.orders.borrow();
        let shown = book.orders.iter().filter(|order| self.shown.contains(&order.command.id));
        let (standing, ended): (Vec<_>, Vec<_>) = shown.partition(|order| order.stands());
        let last = ended.into_iter().rev().take(ENDED_SHOWN).rev();
        in_turn(last.chain(standing)).into_iter().flat_map(|order| self.order(order, &book)).collect()
    }

    /// The last that have ended.
    fn ended_maydays(&self) -> Vec<String> {
        let board = self.gateway.feeds.maydays.borrow();
        let last = board.ended.iter().filter(|_| board.is_loaded).take(ENDED_SHOWN);
        let event = |(mayday, end): &(Mayday, End)| match end {
            End::Cleared => Some(write::cancel(mayday, self.handset.now())),
            End::OutOfView => self.mayday_end(&board, mayday, *end),
        };
        last.filter_map(event).collect()
    }

    fn mayday_end(&self, board: &Board, mayday: &Mayday, end: End) -> Option<String> {
        let device = self.gateway.node_name();
        let has_another = board.open.iter().any(|open| open.mayday.device == device);
        let text = words::mayday_end(mayday, end, mayday.device == device, has_another)?;
        let spell = board.reopened.get(&mayday.id).map(|spell| format!(" {spell}")).unwrap_or_default();
        Some(self.chat(&format!("{} {end:?}{spell}", mayday.id), &text))
    }

    /// They are direct chats too.
    fn doubts(&mut self) -> Vec<String> {
        let news = self.handset.uid().map(|_| self.doubts.news(&self.gateway.feeds, &self.shown));
        news.iter().flatten().map(|(subject, text)| self.chat(subject, text)).collect()
    }

    fn track(&mut self, id: &str, has_begun: bool) {
        self.sent.retain(|(other, _)| other != id);
        if self.handset.uid().is_some() {
            if has_begun { &mut self.begun } else { &mut self.sending }.push(id.to_owned());
        }
    }

    /// The alerts that are new or have moved, or else all of them, and the ends that are new.
    fn maydays(&mut self, sends_all: bool) -> Vec<String> {
        let (board, now) = (self.gateway.feeds.maydays.borrow(), self.handset.now());
        if !board.is_loaded {
            return Vec::new();
        }
        let (mut events, mut raised, device) = (Vec::new(), HashMap::new(), self.gateway.node_name());
        let kind = if self.gateway.has_onlookers { write::FED_ALERT } else { write::ALERT };
        for open in &board.open {
            let ((at, age), id) = (open.whereabouts(), &open.mayday.id);
            if sends_all || self.raised.get(id) != Some(&at) {
                events.push(write::alert(&open.mayday, kind, at, age, now));
            }
            if !self.raised.contains_key(id) {
                self.track(id, true);
                if let Some(spell) = board.reopened.get(id).filter(|_| open.mayday.device == device) {
                    events.push(self.chat(&format!("{id} open {spell}"), &words::mayday_again(&open.mayday)));
                }
            }
            raised.insert(id.clone(), at);
        }
        let owed = self.owed().ends;
        let told = std::mem::take(&mut self.ended);
        for (mayday, end) in board.ended.iter().filter(|(mayday, end)| told.get(&mayday.id) != Some(end)) {
            events.extend((*end == End::Cleared).then(|| write::cancel(mayday, now)));
            if self.raised.contains_key(&mayday.id) || owed.contains(&mayday.id) {
                events.extend(self.mayday_end(&board, mayday, *end));
                self.track(&mayday.id, false);
            }
        }
        (self.raised, self.ended) =
            (raised, board.ended.iter().map(|(mayday, end)| (mayday.id.clone(), *end)).collect());
        events
    }

    fn begin_pass(&mut self, newer_than: u64) {
        self.generation = self.gateway.feeds.markers.borrow().generation;
        self.pass = Some(Pass { newer_than, after: Bound::Unbounded });
    }

    fn some_markers(&mut self) -> Vec<String> {
        // Its carrier's map shows a device's own position already.
        let is_carrier = self.handset.uid().is_some_and(|uid| self.gateway.uplink.positions.is_carrier(&uid));
        let Some(Pass { newer_than, after }) = self.pass.take() else { return Vec::new() };
        let own = is_carrier.then(|| self.gateway.node_name());
        let (markers, now) = (self.gateway.feeds.markers.borrow(), self.handset.now());
        let rest =
            markers.by_device.range((after, Bound::Unbounded)).filter(|&(device, _)| Some(device) != own.as_ref());
        let some: Vec<_> = rest.filter(|(_, marker)| marker.generation > newer_than).take(MARKERS_AT_ONCE).collect();
        self.pass = some.last().map(|&(device, _)| Pass { newer_than, after: Bound::Excluded(device.clone()) });
        let events = some.iter().map(|(key, at)| {
            write::marker(key, &at.device, at.position, at.age(), at.battery_pct, at.is_off_shift, now)
        });
        events.collect()
    }
}
