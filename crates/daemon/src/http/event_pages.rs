//! Reads a large page of events as several small ones, so that packets and orders get their turn in between.

use echelon_api::{ApiError, EventsQuery, PAGE_EVENTS_DEFAULT, PAGE_EVENTS_MAX, Reply, Request, body_of};

use crate::handle::Handle;

/// About half a millisecond's work.
const SLICE_EVENTS: u32 = 250;

pub async fn read_events(node: &Handle, query: EventsQuery) -> Result<Reply, ApiError> {
    let limit = query.limit.unwrap_or(PAGE_EVENTS_DEFAULT);
    if limit > PAGE_EVENTS_MAX {
        // The node words the refusal.
        return node.call(Request::Events(query)).await;
    }
    let read = async |after, wait, wanted: u32| {
        let query = EventsQuery { after, wait, limit: Some(wanted.min(SLICE_EVENTS)), ..query.clone() };
        node.call(Request::Events(query)).await.map(body_of!(Events))
    };
    let mut page = read(query.after.clone(), query.wait, limit).await?;
    // A short slice has looked through as much as one read may.
    let mut found = page.events.len();
    while page.more && found >= SLICE_EVENTS as usize && page.events.len() < limit as usize {
        let mut slice = read(Some(page.next), None, limit - page.events.len() as u32).await?;
        (found, page.next, page.more) = (slice.events.len(), slice.next, slice.more);
        page.events.append(&mut slice.events);
    }
    Ok(Reply::Events(page))
}
