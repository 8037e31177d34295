//! Bounds the bytes of replies that wait for their clients to take them.
//!
//! Past the bound, the connections that have kept a reply waiting longest are closed. Refusing new reads instead would
//! let a few stalled clients hide a mayday from all the others.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use echelon_incident::Tier;
use tokio::sync::Notify;

/// A reply of no more than this is not counted. The limit on connections bounds those.
const SMALL_BYTES: usize = 2048;

pub struct Backlog {
    bytes_max: usize,
    page_bytes: usize,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    /// Oldest first: each reply's size, and what closes its connection.
    replies: BTreeMap<u64, (usize, Arc<Notify>)>,
    next_ticket: u64,
    bytes: usize,
}

impl Backlog {
    /// About a quarter to a half of the memory that a node of this tier is meant to run in.
    pub fn new(tier: Tier) -> Arc<Self> {
        let mebibytes = match tier {
            Tier::Ic => 64,
            Tier::Division => 16,
            Tier::Strike | Tier::Crew => 2,
            Tier::Device => 1,
        };
        Arc::new(Self {
            bytes_max: mebibytes << 20,
            page_bytes: echelon_node::page_bytes(tier),
            waiting: Mutex::default(),
        })
    }

    /// A reply that can be cut short, and read on from, should stop at this size.
    pub fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    pub fn admit(self: &Arc<Self>) -> Account {
        Account { backlog: self.clone(), eviction: Arc::default() }
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("nothing panics while it holds the lock")
    }
}

/// One connection's part in the backlog.
#[derive(Clone)]
pub struct Account {
    backlog: Arc<Backlog>,
    eviction: Arc<Notify>,
}

impl Account {
    /// The bytes count until they have been sent or dropped. The newest reply is always kept, whatever its size.
    pub fn hold(&self, mut bytes: Vec<u8>) -> Bytes {
        if bytes.len() <= SMALL_BYTES {
            return bytes.into();
        }
        bytes.shrink_to_fit();
        let mut waiting = self.backlog.waiting();
        waiting.bytes += bytes.len();
        while waiting.bytes > self.backlog.bytes_max
            && let Some((_, (length, eviction))) = waiting.replies.pop_first()
        {
            waiting.bytes -= length;
            eviction.notify_one();
        }
        let ticket = waiting.next_ticket;
        waiting.next_ticket += 1;
        waiting.replies.insert(ticket, (bytes.len(), self.eviction.clone()));
        Bytes::from_owner(Held { bytes, ticket, backlog: self.backlog.clone() })
    }

    /// Ends when the connection must be closed.
    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }
}

struct Held {
    bytes: Vec<u8>,
    ticket: u64,
    backlog: Arc<Backlog>,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut waiting = self.backlog.waiting();
        if let Some((length, _)) = waiting.replies.remove(&self.ticket) {
            waiting.bytes -= length;
        }
    }
}
