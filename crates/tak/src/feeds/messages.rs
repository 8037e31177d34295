//! The last messages that the node holds.

use std::time::Duration;

use echelon_api::{CursorQuery, Message, Request};

use super::or_pause;
use crate::moment::Moment;
use crate::node::{HOLD_S, ask};
use crate::server::Gateway;

/// No read waits for a receipt, so this is how soon one is seen.
const RECEIPT_POLL_S: f64 = 2.0;
/// A handset that connects is sent those of this many that may be recent.
const KEPT_MAX: usize = 100;

#[derive(Default)]
pub struct Talk {
    pub messages: Vec<Message>,
    read_at: Moment,
}

impl Talk {
    pub fn age(&self, message: &Message) -> Option<Duration> {
        message.age_ms.map(|ms| Duration::from_millis(ms).saturating_add(self.read_at.least_age()))
    }
}

pub async fn follow(gateway: &Gateway) {
    let read =
        async |after, wait| ask!(gateway.node, Request::Messages(CursorQuery { after: Some(after), wait }) => Messages);
    loop {
        let read_at = Moment::now();
        let Some(page) = or_pause(read(format!("recent:{KEPT_MAX}"), None).await).await else { continue };
        let awaits_receipt = page.messages.iter().any(|it| it.from == gateway.node_name() && !it.is_delivered());
        gateway.feeds.talk.send_replace(Talk { messages: page.messages, read_at });
        or_pause(read(page.next, Some(if awaits_receipt { RECEIPT_POLL_S } else { HOLD_S })).await).await;
    }
}
