//! Answers each request from the node.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use echelon_api::{ErrorCode, RecordQuery, Reply, Request};
use hyper::header::CONTENT_DISPOSITION;
use hyper::{StatusCode, Uri};
use tokio::sync::{Mutex, OwnedMutexGuard, oneshot};

use super::backlog::{Account, Backlog};
use super::event_pages::EventPages;
use super::extract::{LastEventId, Query};
use super::reply::{self, ErrorBody, JSON};
use super::socket::Socket;
use super::stream::StreamQuery;
use super::{metrics, openapi, record, routes, stream};
use crate::handle::Handle;

/// A reply with more rows than this is serialised off the node's thread.
const INLINE_ROWS_MAX: usize = 500;

/// What all connections share.
pub struct Api {
    node: Handle,
    event_pages: EventPages,
    /// A list of every device is tens of megabytes until it is serialised and freed, so such lists take turns.
    list_turn: Arc<Mutex<()>>,
}

impl Api {
    pub fn new(node: Handle, backlog: &Backlog) -> Self {
        Self { event_pages: EventPages::new(node.clone(), backlog.page_bytes()), node, list_turn: Arc::default() }
    }
}

/// One connection's way to the node.
#[derive(Clone)]
pub struct Caller {
    pub api: Arc<Api>,
    pub account: Account,
    pub socket: Socket,
}

impl Caller {
    pub async fn call(self, request: Request) -> Result<Response, ErrorBody> {
        let is_list = matches!(
            request,
            Request::Roster(_) | Request::Positions(_) | Request::Whereabouts(_) | Request::Health(_)
        );
        let turn = if is_list { Some(self.api.list_turn.clone().lock_owned().await) } else { None };
        let reply = match request {
            Request::Events(query) => self.api.event_pages.read(query).await.map(Reply::Events),
            request => self.api.node.call(request).await,
        };
        let (status, body) = encode(reply?, turn).await;
        Ok(reply::new(status, JSON, self.account.hold(body)))
    }
}

pub async fn stream(
    Extension(Caller { api, account, socket }): Extension<Caller>,
    Query(query): Query<StreamQuery>,
    LastEventId(last_id): LastEventId,
) -> Response {
    let body = stream::open(api.node.clone(), query, last_id, account, Some(socket));
    // By default nginx would hold each entry back until its buffer is full.
    ([("x-accel-buffering", "no")], reply::new(StatusCode::OK, "text/event-stream", Body::new(body))).into_response()
}

pub async fn record(
    Extension(Caller { api, account, .. }): Extension<Caller>,
    Query(query): Query<RecordQuery>,
) -> Result<Response, ErrorBody> {
    let (content_type, extension) = record::file_type(query.format.unwrap_or_default());
    let body = Body::new(record::open(api.node.clone(), query, account).await?);
    let name = [(CONTENT_DISPOSITION, format!("attachment; filename=record.{extension}"))];
    Ok((name, reply::new(StatusCode::OK, content_type, body)).into_response())
}

pub async fn metrics(Extension(Caller { api, account, .. }): Extension<Caller>) -> Result<Response, ErrorBody> {
    let page = metrics::scrape(&api.node).await?;
    Ok(reply::new(StatusCode::OK, metrics::CONTENT_TYPE, account.hold(page.into())))
}

pub async fn openapi() -> Response {
    reply::new(StatusCode::OK, JSON, openapi::JSON.as_slice())
}

pub async fn not_found(uri: Uri) -> ErrorBody {
    ErrorBody::new(ErrorCode::NotFound, format!("there is no {}; docs/api.md lists the calls", uri.path()))
}

async fn encode(reply: Reply, turn: Option<OwnedMutexGuard<()>>) -> (StatusCode, Vec<u8>) {
    let rows = match &reply {
        Reply::Events(page) => page.events.len(),
        Reply::Roster(roster) => roster.members.len(),
        Reply::Positions(positions) => positions.features.len(),
        Reply::Commands(list) => list.commands.len(),
        Reply::RollCall(call) => {
            call.unable.len() + call.pending.len() + call.left.len() + call.applied_names.as_ref().map_or(0, Vec::len)
        }
        Reply::Inbox(inbox) => inbox.entries.len(),
        Reply::Health(health) => health.faults.len(),
        Reply::Whereabouts(all) => all.devices.name.len(),
        _ => 0,
    };
    if rows <= INLINE_ROWS_MAX {
        routes::encode_reply(&reply)
    } else {
        let (done, encoded) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            // The client may have gone.
            let _ = done.send(routes::encode_reply(&reply));
            // Freeing the rows takes as long as serialising them, and the client need not wait for it.
            drop((reply, turn));
        });
        encoded.await.expect("replies serialise")
    }
}
