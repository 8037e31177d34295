//! Calls the node, wherever it is listening now.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use echelon_api::{ErrorCode, Reply, Request};
use echelon_daemon::{CallError, Client};

/// The longest that the node is asked to hold a read, in seconds.
pub const HOLD_S: f64 = 5.0;
const PATIENCE: Duration = Duration::from_secs(HOLD_S as u64 + 5);
/// The pause after a call that failed.
pub const RETRY: Duration = Duration::from_secs(1);

/// Looks up the node's address and token.
pub type Finder = Box<dyn Fn() -> Result<(SocketAddr, String)> + Send + Sync>;

pub struct Node {
    find: Finder,
    /// With the fingerprint of its token.
    client: Mutex<(Client, String)>,
}

/// Makes a call and unwraps the variant of `Reply` that goes with it.
macro_rules! ask {
    ($node:expr, $request:expr => $variant:ident) => {
        $node.call($request).await.map(echelon_api::body_of!($variant))
    };
}
pub(crate) use ask;

impl Node {
    pub fn new(find: Finder) -> Result<Self> {
        Ok(Self { client: Mutex::new(connect(&find)?), find })
    }

    pub fn token_fingerprint(&self) -> String {
        self.client.lock().expect("no holder panics").1.clone()
    }

    pub async fn call(&self, request: Request) -> Result<Reply, CallError> {
        let client = self.client.lock().expect("no holder panics").0.clone();
        let result = client.call_within(PATIENCE, request).await;
        // A node that has started again may be on another port, and another node on its old one.
        if let Err(error) = &result
            && code(error).is_none_or(|code| code == ErrorCode::Unauthorized)
            && let Ok(client) = connect(&self.find)
        {
            *self.client.lock().expect("no holder panics") = client;
        }
        result
    }
}

fn connect(find: &Finder) -> Result<(Client, String)> {
    find().map(|(api, token)| (Client::new(api, &token), crate::fingerprint(&token)))
}

pub fn code(error: &CallError) -> Option<ErrorCode> {
    match error {
        CallError::Refused(refusal) => Some(refusal.code),
        CallError::Unreachable(_) | CallError::OutcomeUnknown(_) => None,
    }
}

/// Whether the same call may succeed later.
pub fn may_pass(error: &CallError) -> bool {
    use ErrorCode::{Busy, CatchingUp, Storage, Unauthorized};
    matches!(code(error), None | Some(Busy | CatchingUp | Storage | Unauthorized))
}
