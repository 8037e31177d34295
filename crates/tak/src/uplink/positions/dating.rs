//! Dates a fix by the node's uptime.

use std::time::Duration;

use echelon_api::Request;

use crate::moment::Moment;
use crate::node::{Node, ask};

/// The earliest and the latest uptime of a fix that came at that moment, and may have been `lag` old. A clock that is slow looks
/// the same as such a lag, so only the arrival bounds the latest. Each is 0 if it is unknown.
pub async fn uptimes(node: &Node, came_at: Moment, lag: Option<Duration>) -> [u64; 2] {
    let age_at_call = came_at.least_age();
    let Ok(status) = ask!(node, Request::Status => Status) else { return [0; 2] };
    let before = |age: Duration| status.uptime_ms.saturating_sub(age.as_millis() as u64);
    [lag.map_or(0, |lag| before(came_at.least_age() + lag)), before(age_at_call)]
}
