//! Calls the node, wherever it is listening now, and notices when another has taken its place.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use echelon_api::{ApiError, ErrorCode, Reply, Request, Status};
use echelon_daemon::{CallError, Client};
use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;

/// The longest that the node is asked to hold a read, in seconds.
pub const HOLD_S: f64 = 5.0;
const PATIENCE: Duration = Duration::from_secs(HOLD_S as u64 + 5);
/// The pause after a call that failed.
pub const RETRY: Duration = Duration::from_secs(1);

pub type Finder = Box<dyn Find + Send + Sync>;

pub trait Find {
    /// Looks up the node's address and token.
    fn access(&self) -> Result<(SocketAddr, String)>;

    /// Fails if the node that has answered there, with this name, is not the one that was asked for.
    fn check_name(&self, found: &str) -> Result<()>;
}

/// Which node it is.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub name: String,
    /// The fingerprint of its token, as another incident or a replacement radio has the same name.
    pub token: String,
}

/// One address and token.
struct Access {
    client: Client,
    token: String,
    /// Whether the owner has answered there since the last call that failed.
    is_checked: AtomicBool,
}

pub struct Node {
    find: Finder,
    access: Mutex<Arc<Access>>,
    /// Calls reach no other. It is the first that answers.
    owner: Mutex<Option<Owner>>,
    /// Another that has answered in its place.
    successor: Sender<Option<(Owner, Status)>>,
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
        Ok(Self { access: Mutex::new(connect(&find)?), find, owner: Mutex::default(), successor: Sender::new(None) })
    }

    /// Whether calls bear this one's token. The node need not have answered.
    pub fn has_token_of(&self, owner: &Owner) -> bool {
        self.access.lock().expect("no holder panics").token == owner.token
    }

    /// A call must have succeeded.
    pub fn owner(&self) -> Owner {
        self.owner.lock().expect("no holder panics").clone().expect("the node has answered")
    }

    /// Ends when another node answers in this one's place. Calls go to that one from then on.
    pub async fn replaced(&self) -> Status {
        _ = self.successor.subscribe().wait_for(Option::is_some).await;
        let (owner, status) = self.successor.send_replace(None).expect("it has waited for one");
        *self.owner.lock().expect("no holder panics") = Some(owner);
        status
    }

    pub async fn call(&self, request: Request) -> Result<Reply, CallError> {
        let access = self.access.lock().expect("no holder panics").clone();
        let result = match self.check(&access).await {
            Ok(()) => access.client.call_within(PATIENCE, request).await,
            Err(error) => Err(error),
        };
        // A node that has started again may be on another port, and another node on its old one.
        if let Err(error) = &result
            && code(error).is_none_or(|code| code == ErrorCode::Unauthorized)
        {
            access.is_checked.store(false, Relaxed);
            if let Ok(access) = connect(&self.find) {
                *self.access.lock().expect("no holder panics") = access;
            }
        }
        result
    }

    async fn check(&self, access: &Access) -> Result<(), CallError> {
        if !access.is_checked.load(Relaxed) {
            let status = echelon_api::body_of!(Status)(access.client.call_within(PATIENCE, Request::Status).await?);
            let refuse =
                |why: anyhow::Error| CallError::Refused(ApiError::new(ErrorCode::Unauthorized, why.to_string()));
            self.find.check_name(&status.node).map_err(refuse)?;
            let found = Owner { name: status.node.clone(), token: access.token.clone() };
            if *self.owner.lock().expect("no holder panics").get_or_insert_with(|| found.clone()) != found {
                self.successor.send_replace(Some((found, status)));
                return Err(CallError::Unreachable("another radio has taken its place".into()));
            }
            access.is_checked.store(true, Relaxed);
        }
        Ok(())
    }
}

fn connect(find: &Finder) -> Result<Arc<Access>> {
    let (api, token) = find.access()?;
    let (client, token) = (Client::new(api, &token), crate::fingerprint(&token));
    Ok(Arc::new(Access { client, token, is_checked: AtomicBool::new(false) }))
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
