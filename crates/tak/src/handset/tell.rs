//! Sends a handset what it does not have yet: maydays and orders first, and markers a few at a time.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Bound;
use std::time::Duration;

use echelon_api::CommandState;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::Handset;
use crate::cot::write;
use crate::feeds::Reach;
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

pub async fn tell(
    gateway: &Gateway,
    handset: &Handset,
    mut unsaid: mpsc::Receiver<String>,
    mut output: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let feeds = &gateway.feeds;
    let (mut orders, mut maydays) = (feeds.orders.subscribe(), feeds.maydays.subscribe());
    let (mut reach, mut markers) = (feeds.reach.subscribe(), feeds.markers.subscribe());
    let mut contact = handset.contact.subscribe();
    contact.mark_changed();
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
            _ = contact.changed() => {
                markers_due.reset();
                told.everything()
            }
            _ = orders.changed() => told.orders(),
            _ = maydays.changed() => told.maydays(),
            Some(note) = unsaid.recv(), if handset.uid().is_some() => told.note(&note),
            _ = reach.changed() => told.reach(),
            _ = alerts_due.tick() => {
                told.raised.clear();
                told.maydays()
            }
            () = std::future::ready(()), if told.pass.is_some() => told.some_markers(),
            _ = markers_due.tick() => {
                told.begin_pass(0);
                vec![write::contact(&gateway.contact, handset.now())]
            }
            _ = markers.changed() => {
                told.begin_pass(told.generation);
                Vec::new()
            }
        };
        for event in events {
            timeout(STALL_MAX, output.write_all(event.as_bytes())).await??;
        }
        timeout(STALL_MAX, output.flush()).await??;
    }
}

/// One walk through the markers in the order of their names.
struct Pass {
    newer_than: u64,
    after: Bound<String>,
}

struct Told<'a> {
    gateway: &'a Gateway,
    handset: &'a Handset,
    orders: HashMap<String, CommandState>,
    raised: HashSet<String>,
    cancelled: HashSet<String>,
    reach: Reach,
    /// Of the markers, when the last pass began.
    generation: u64,
    pass: Option<Pass>,
}

impl<'a> Told<'a> {
    fn new(gateway: &'a Gateway, handset: &'a Handset) -> Self {
        let (orders, raised, cancelled, reach) = Default::default();
        Self { gateway, handset, orders, raised, cancelled, reach, generation: 0, pass: None }
    }

    /// For a handset that has just said who it is and what time it has.
    fn everything(&mut self) -> Vec<String> {
        *self = Self::new(self.gateway, self.handset);
        self.begin_pass(0);
        let contact = vec![write::contact(&self.gateway.contact, self.handset.now())];
        [contact, self.maydays(), self.reach(), self.orders()].concat()
    }

    /// A chat can't be addressed until the handset has named itself.
    fn chat(&self, subject: &str, text: &str) -> Option<String> {
        let to = self.handset.contact.borrow().clone()?;
        Some(write::chat(&self.gateway.contact, &to, subject, text, self.handset.now()))
    }

    fn note(&self, text: &str) -> Vec<String> {
        self.chat(&rand::random::<u128>().to_string(), text).into_iter().collect()
    }

    fn reach(&mut self) -> Vec<String> {
        let reach = self.gateway.feeds.reach.borrow().clone();
        if std::mem::replace(&mut self.reach, reach) == self.reach {
            Vec::new()
        } else {
            self.note(&words::reach(&self.reach))
        }
    }

    /// What stands comes last, where a chat's reader looks first.
    fn orders(&mut self) -> Vec<String> {
        let orders = self.gateway.feeds.orders.borrow();
        let mut news: Vec<_> = orders.iter().filter(|order| self.orders.get(&order.id) != Some(&order.state)).collect();
        news.sort_by_key(|order| order.state == CommandState::Standing);
        self.orders = orders.iter().map(|order| (order.id.clone(), order.state)).collect();
        let chats = news.into_iter().filter_map(|order| {
            self.chat(&format!("{} {:?}", order.id, order.state), &words::order(order, &orders, self.gateway.is_device))
        });
        chats.collect()
    }

    fn maydays(&mut self) -> Vec<String> {
        let (board, markers) = (self.gateway.feeds.maydays.borrow(), self.gateway.feeds.markers.borrow());
        let now = self.handset.now();
        let alerts = board.open.iter().filter(|mayday| !self.raised.contains(&mayday.id)).map(|mayday| {
            let last_known = markers.by_device.get(&mayday.device).map(|marker| marker.position);
            write::alert(mayday, mayday.position.or(last_known), now)
        });
        let cleared = board.cleared.iter().filter(|mayday| !self.cancelled.contains(&mayday.id));
        let events = alerts.chain(cleared.map(|mayday| write::cancel(mayday, now))).collect();
        [self.raised, self.cancelled] =
            [&board.open, &board.cleared].map(|list| list.iter().map(|mayday| mayday.id.clone()).collect());
        events
    }

    fn begin_pass(&mut self, newer_than: u64) {
        self.generation = self.gateway.feeds.markers.borrow().generation;
        self.pass = Some(Pass { newer_than, after: Bound::Unbounded });
    }

    fn some_markers(&mut self) -> Vec<String> {
        // A device holds only its own position, which its carrier's map shows already.
        let is_carrier = self.handset.uid().is_some_and(|uid| self.gateway.uplink.is_carrier(&uid));
        let Some(Pass { newer_than, after }) = self.pass.take().filter(|_| !is_carrier) else { return Vec::new() };
        let (markers, now) = (self.gateway.feeds.markers.borrow(), self.handset.now());
        let rest = markers.by_device.range((after, Bound::Unbounded));
        let some: Vec<_> = rest.filter(|(_, marker)| marker.generation > newer_than).take(MARKERS_AT_ONCE).collect();
        self.pass = some.last().map(|&(device, _)| Pass { newer_than, after: Bound::Excluded(device.clone()) });
        let events = some.iter().map(|(device, at)| write::marker(device, at.position, at.age(), at.battery_pct, now));
        events.collect()
    }
}
