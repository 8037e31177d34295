//! Dates a fix by the node's uptime. The node drops a position that is older than its last, so a slow reply must not
//! date a fix before one that came earlier.

use std::time::Duration;

use echelon_api::Request;
use tokio::sync::watch::Sender;
use tokio::time::timeout;

use crate::moment::Moment;
use crate::node::{Node, ask};

/// The longest that word of a saved mayday waits for the node's uptime.
const PATIENCE: Duration = Duration::from_secs(2);

/// When the last fix came, and the uptime by which it is dated.
#[derive(Default)]
pub struct Dating(Sender<Option<(Moment, u64)>>);

impl Dating {
    /// The node's uptime at `lag` before that moment, or a little less. It is 0 if the node does not say.
    pub async fn uptime_at(&self, node: &Node, moment: Moment, lag: Duration) -> u64 {
        let age_ms = || moment.least_age().as_millis() as u64;
        let age_at_call = age_ms();
        let Ok(status) = ask!(node, Request::Status => Status) else { return 0 };
        let [least, most] =
            [age_ms() + lag.as_millis() as u64, age_at_call].map(|age| status.uptime_ms.saturating_sub(age));
        // One past the most is of an earlier start.
        let known = self.0.borrow().filter(|&(at, uptime_ms)| at.since(moment).is_zero() && uptime_ms <= most);
        let uptime_ms = known.map_or(least, |(_, known)| known.max(least));
        self.0.send_modify(|last| {
            if last.is_none_or(|(at, _)| at.since(moment).is_zero()) {
                *last = Some((moment, uptime_ms));
            }
        });
        uptime_ms
    }

    /// Follows a write that the node has dated itself, so that any fix from now on is dated no earlier.
    pub async fn mark(&self, node: &Node) {
        if let Ok(Ok(status)) = timeout(PATIENCE, async { ask!(node, Request::Status => Status) }).await {
            self.0.send_replace(Some((Moment::now(), status.uptime_ms)));
        }
    }
}
