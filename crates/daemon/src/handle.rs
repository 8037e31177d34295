//! How the HTTP side calls the node.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use echelon_api::{ApiError, ErrorCode, Reply, Request, Status};
use echelon_node::{Micros, RequestId};
use tokio::sync::{mpsc, oneshot};

use crate::clock;

/// A hosted unit that takes longer is still opening its store, and so has no links.
const HOSTED_WAIT: Duration = Duration::from_millis(250);

/// Whether a counter is of the disk, or of what was refused. The rest count records, which pass through the host too.
fn counts_for_the_machine(name: &str) -> bool {
    const KINDS: [&str; 9] =
        ["store_", "disk_", "packets_", "items_", "handshakes_", "signatures_", "identity_", "keys_", "records_over_"];
    KINDS.iter().any(|kind| name.starts_with(kind))
}

pub type Responder = oneshot::Sender<Result<Reply, ApiError>>;

pub enum Message {
    Call(RequestId, Box<Request>, Responder),
    Forget(RequestId),
    Stop,
}

#[derive(Clone)]
pub struct Handle {
    /// Bounded by the server's limit on connections, as each has one call out at most.
    messages: mpsc::UnboundedSender<Message>,
    next_id: Arc<AtomicU64>,
    /// The calls that were refused as busy before they reached the node, and so are in no count of its own.
    turned_away: Arc<AtomicU64>,
    hosted: Arc<Mutex<Vec<Self>>>,
    /// When a client last set the duty, of which another client must know.
    duty_set_at: Arc<Mutex<Option<Micros>>>,
}

impl Handle {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Message>) {
        let (messages, receiver) = mpsc::unbounded_channel();
        (
            Self {
                messages,
                next_id: Arc::default(),
                turned_away: Arc::default(),
                hosted: Arc::default(),
                duty_set_at: Arc::default(),
            },
            receiver,
        )
    }

    /// For a unit that this node hosts. Its links, its faults and the state of its disk are shown as this node's.
    pub fn add_hosted(&self) -> mpsc::UnboundedReceiver<Message> {
        let (handle, receiver) = Self::new();
        self.hosted.lock().expect("nothing panics under this lock").push(handle);
        receiver
    }

    /// The node saves all that it holds first.
    pub fn stop(&self) {
        _ = self.messages.send(Message::Stop);
    }

    pub fn count_busy(&self) {
        self.turned_away.fetch_add(1, Ordering::Relaxed);
    }

    fn duty_set_at(&self) -> MutexGuard<'_, Option<Micros>> {
        self.duty_set_at.lock().expect("nothing panics under this lock")
    }

    /// Dropping the future makes the node forget a read. A write goes ahead.
    pub async fn call(&self, request: Request) -> Result<Reply, ApiError> {
        let came_at = matches!(request, Request::SetDuty(_)).then(clock::now);
        let mut reply = self.ask(request).await;
        match &mut reply {
            Ok(Reply::Status(status)) => self.complete(status).await,
            Ok(Reply::Duty(_)) => *self.duty_set_at() = came_at,
            Ok(Reply::Tallies(list)) => list.duty_age_ms = self.duty_set_at().map(|at| (clock::now() - at) / 1000),
            _ => {}
        }
        reply
    }

    async fn complete(&self, status: &mut Status) {
        let busy = self.turned_away.load(Ordering::Relaxed);
        *status.counters.entry("requests_busy".to_owned()).or_default() += busy;
        let hosted = self.hosted.lock().expect("nothing panics under this lock").clone();
        for unit in hosted {
            if let Ok(Ok(Reply::Status(part))) = tokio::time::timeout(HOSTED_WAIT, unit.ask(Request::Status)).await {
                status.links.extend(part.links);
                status.cannot_save |= part.cannot_save;
                for (name, count) in part.counters.into_iter().filter(|(name, _)| counts_for_the_machine(name)) {
                    *status.counters.entry(name).or_default() += count;
                }
                let clashes = Vec::from_iter(part.clashes.into_iter().filter(|it| !status.clashes.contains(it)));
                status.clashes.extend(clashes);
                let is_new = |doubt: &_| !status.doubts.contains(doubt);
                let of_store = part.doubts.into_iter().find(|doubt| doubt.code == "store_unread").filter(is_new);
                status.doubts.extend(of_store);
            }
        }
    }

    async fn ask(&self, request: Request) -> Result<Reply, ApiError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let mut guard = ForgetOnDrop { handle: self, id: Some(id) };
        let (responder, response) = oneshot::channel();
        // A failure to send drops the responder, which is reported below.
        let _ = self.messages.send(Message::Call(id, Box::new(request), responder));
        let reply = response.await;
        guard.id = None;
        reply.unwrap_or_else(|_| Err(ApiError::new(ErrorCode::Busy, "the node is restarting; try again")))
    }
}

struct ForgetOnDrop<'a> {
    handle: &'a Handle,
    id: Option<RequestId>,
}

impl Drop for ForgetOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            // A node that has stopped holds nothing.
            let _ = self.handle.messages.send(Message::Forget(id));
        }
    }
}
