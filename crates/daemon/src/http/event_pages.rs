//! Reads a large page of events as several small ones, so that packets and orders get their turn in between.

use echelon_api::{
    ApiError, Event, Events, EventsQuery, PAGE_EVENTS_DEFAULT, PAGE_EVENTS_MAX, Request, WAIT_S_MAX, body_of,
};
use tokio::sync::Mutex;

use crate::handle::Handle;

/// About half a millisecond's work.
const SLICE_EVENTS: u32 = 250;

pub struct EventPages {
    node: Handle,
    bytes_max: usize,
    /// Pages are built one at a time, so that many readers at once need no more memory than one.
    turn: Mutex<()>,
}

/// About its length as JSON, where a control code takes six bytes.
fn bytes_of(event: &Event) -> usize {
    let text = event.text.as_deref().unwrap_or_default();
    let escapes = text.bytes().filter(u8::is_ascii_control).count();
    let position = if event.position.is_some() { 30 } else { 0 };
    230 + position + 20 * (event.readings.len() + event.worst.len()) + text.len() + 5 * escapes
}

impl EventPages {
    pub fn new(node: Handle, bytes_max: usize) -> Self {
        Self { node, bytes_max, turn: Mutex::default() }
    }

    pub async fn read(&self, query: EventsQuery) -> Result<Events, ApiError> {
        let limit = query.limit.unwrap_or(PAGE_EVENTS_DEFAULT);
        if limit > PAGE_EVENTS_MAX || query.wait.is_some_and(|wait| !(0.0..=WAIT_S_MAX).contains(&wait)) {
            // The node words the refusal.
            return self.node.call(Request::Events(query)).await.map(body_of!(Events));
        }
        let read = async |after, wait, wanted: u32| {
            let query = EventsQuery { after, wait, limit: Some(wanted.min(SLICE_EVENTS)), ..query.clone() };
            self.node.call(Request::Events(query)).await.map(body_of!(Events))
        };
        let turn = self.turn.lock().await;
        let mut page = read(query.after.clone(), None, limit).await?;
        if page.events.is_empty() && !page.more && !page.rewound && query.wait.is_some() {
            drop(turn);
            return read(Some(page.next), query.wait, limit).await;
        }
        // A short slice has looked through as much as one read may.
        let (mut found, mut bytes) = (page.events.len(), page.events.iter().map(bytes_of).sum::<usize>());
        while page.more && found >= SLICE_EVENTS as usize && page.events.len() < limit as usize {
            // The next slice is taken to be like those before it.
            if bytes + bytes / page.events.len() * SLICE_EVENTS as usize > self.bytes_max {
                break;
            }
            let mut slice = read(Some(page.next), None, limit - page.events.len() as u32).await?;
            (found, page.next, page.more) = (slice.events.len(), slice.next, slice.more);
            bytes += slice.events.iter().map(bytes_of).sum::<usize>();
            page.events.append(&mut slice.events);
        }
        Ok(page)
    }
}
