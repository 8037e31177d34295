//! How the HTTP side calls the node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use echelon_api::{ApiError, ErrorCode, Reply, Request};
use echelon_node::RequestId;
use tokio::sync::{mpsc, oneshot};

pub type Responder = oneshot::Sender<Result<Reply, ApiError>>;

pub enum Message {
    Call(RequestId, Box<Request>, Responder),
    Forget(RequestId),
}

#[derive(Clone)]
pub struct Handle {
    /// Bounded by the server's limit on connections, as each has one call out at most.
    messages: mpsc::UnboundedSender<Message>,
    next_id: Arc<AtomicU64>,
    /// The calls that were refused as busy before they reached the node, and so are in no count of its own.
    turned_away: Arc<AtomicU64>,
}

impl Handle {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Message>) {
        let (messages, receiver) = mpsc::unbounded_channel();
        (Self { messages, next_id: Arc::default(), turned_away: Arc::default() }, receiver)
    }

    pub fn count_busy(&self) {
        self.turned_away.fetch_add(1, Ordering::Relaxed);
    }

    /// Dropping the future makes the node forget a read. A write goes ahead.
    pub async fn call(&self, request: Request) -> Result<Reply, ApiError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let mut guard = ForgetOnDrop { handle: self, id: Some(id) };
        let (responder, response) = oneshot::channel();
        // A failure to send drops the responder, which is reported below.
        let _ = self.messages.send(Message::Call(id, Box::new(request), responder));
        let mut reply = response.await;
        guard.id = None;
        if let Ok(Ok(Reply::Status(status))) = &mut reply {
            *status.counters.entry("requests_busy".to_owned()).or_default() += self.turned_away.load(Ordering::Relaxed);
        }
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
