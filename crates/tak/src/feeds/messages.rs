//! The last hour's messages that are for this node's handsets.

use std::collections::HashMap;
use std::time::Duration;

use echelon_api::{CursorQuery, ErrorCode, Message, Messages, Request};
use echelon_daemon::CallError;

use super::or_pause;
use crate::moment::Moment;
use crate::node::{HOLD_S, ask, code};
use crate::server::Gateway;

/// No read waits for a receipt, so this is how soon one is seen.
const RECEIPT_POLL_S: f64 = 2.0;
const OLD_AFTER: Duration = Duration::from_secs(3_600);
/// As many as the node gives at once.
const PAGE: usize = 100;
/// A restart leaves the whole season's messages with no age. The last so many of those are kept.
const UNDATED_MAX: usize = 100;

struct Held {
    message: Message,
    read_at: Moment,
}

impl Held {
    fn age(&self) -> Option<Duration> {
        self.message.age_ms.map(|ms| Duration::from_millis(ms).saturating_add(self.read_at.least_age()))
    }

    fn is_old(&self) -> bool {
        self.age() >= Some(OLD_AFTER)
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Talk(Vec<Held>);

impl Talk {
    /// Those that may be from the last hour, each with its age.
    pub fn recent(&self) -> impl Iterator<Item = (&Message, Option<Duration>)> {
        self.0.iter().filter(|held| !held.is_old()).map(|held| (&held.message, held.age()))
    }

    /// Those that it has already keep their places.
    fn take(&mut self, messages: impl IntoIterator<Item = Message>, is_earlier: bool) {
        let places: HashMap<_, _> = self.0.iter().map(|held| held.message.id.clone()).zip(0..).collect();
        let mut new = Vec::new();
        for held in messages.into_iter().map(|message| Held { message, read_at: Moment::now() }) {
            match places.get(&held.message.id) {
                Some(&place) => self.0[place] = held,
                None => new.push(held),
            }
        }
        let at = if is_earlier { 0 } else { self.0.len() };
        self.0.splice(at..at, new);
        self.0.retain(|held| !held.is_old());
        let excess = self.undated().saturating_sub(UNDATED_MAX);
        self.0.extract_if(.., |held| held.age().is_none()).take(excess).for_each(drop);
    }

    fn undated(&self) -> usize {
        self.0.iter().filter(|held| held.age().is_none()).count()
    }
}

pub async fn follow(gateway: &Gateway) {
    gateway.feeds.talk.send_replace(Talk::default());
    // People's messages stay inside the incident.
    if gateway.has_onlookers {
        return;
    }
    loop {
        or_pause(follow_log(gateway).await).await;
    }
}

/// The newest are read first, so that no number of older ones holds them up. It ends if the node has lost its log.
async fn follow_log(gateway: &Gateway) -> Result<(), CallError> {
    let (mut after, mut depth, mut wait) = (format!("recent:{PAGE}"), Some(2 * PAGE), None);
    loop {
        let page = read(gateway, Some(after), wait).await?;
        if page.rewound {
            return Ok(());
        }
        take(gateway, page.messages, false);
        if let Some(far) = depth {
            depth = read_earlier(gateway, far).await?.then_some(far + PAGE);
        }
        let awaits_receipt = read_receipts(gateway).await?;
        (after, wait) = (page.next, depth.is_none().then_some(if awaits_receipt { RECEIPT_POLL_S } else { HOLD_S }));
    }
}

async fn read(gateway: &Gateway, after: Option<String>, wait: Option<f64>) -> Result<Messages, CallError> {
    ask!(gateway.node, Request::Messages(CursorQuery { after, wait }) => Messages)
}

/// A unit also holds what those below it say to other units, and has the receipts of that.
fn take(gateway: &Gateway, mut messages: Vec<Message>, is_earlier: bool) {
    let own = gateway.role.borrow().as_ref().map(|role| role.addressed_as.clone());
    messages.retain(|it| gateway.is_device() || own.as_ref() == Some(&it.to) || it.received.is_none());
    gateway.feeds.talk.send_modify(|talk| talk.take(messages, is_earlier));
}

/// Reads the page that starts so far from the log's end. Returns whether those before it may be wanted too.
async fn read_earlier(gateway: &Gateway, depth: usize) -> Result<bool, CallError> {
    let first = read(gateway, None, None).await?;
    let page = read(gateway, Some(format!("recent:{depth}")), None).await?;
    let is_old = |message: &Message| message.age_ms.map(Duration::from_millis) >= Some(OLD_AFTER);
    let is_far_enough = page.next == first.next || (!page.messages.is_empty() && page.messages.iter().all(is_old));
    take(gateway, page.messages, true);
    Ok(!is_far_enough && gateway.feeds.talk.borrow().undated() < UNDATED_MAX)
}

/// Returns whether any was awaited.
async fn read_receipts(gateway: &Gateway) -> Result<bool, CallError> {
    let (talk, me) = (&gateway.feeds.talk, gateway.node_name());
    let id_of = |(it, _): (&Message, _)| (it.from == me && !it.is_delivered()).then(|| it.id.clone());
    let awaited = Vec::from_iter(talk.borrow().recent().filter_map(id_of));
    for id in &awaited {
        match ask!(gateway.node, Request::Message { id: id.clone() } => Message) {
            // The node has lost it with its disk.
            Err(error) if code(&error) == Some(ErrorCode::NotFound) => {
                talk.send_modify(|talk| talk.0.retain(|held| held.message.id != *id))
            }
            message => take(gateway, vec![message?], false),
        }
    }
    Ok(!awaited.is_empty())
}
