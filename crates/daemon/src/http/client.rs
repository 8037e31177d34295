//! Calls a node's API.

use std::error::Error;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use echelon_api::{ApiError, ErrorCode, NewEvent, RecordQuery, Reply, Request};
use http_body_util::{BodyExt, Full};
use hyper::Method;
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::IgnoredAny;

use super::extract::IDEMPOTENCY_KEY;
use super::reply::{ErrorBody, JSON, to_json};
use super::routes;

/// Below the time after which a node closes an idle connection, so that no call races that close.
const IDLE_MAX: Duration = Duration::from_secs(50);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The node said no, or the request could not be put into HTTP.
    #[error(transparent)]
    Refused(ApiError),
    /// No connection was made, so the request had no effect.
    #[error("can't connect to the node: {0}")]
    Unreachable(String),
    /// No usable answer came, or the node says that the write may not last. Repeat it with the same idempotency key.
    #[error("{0}")]
    OutcomeUnknown(Doubt),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("the node gave no answer: {0}")]
    Unanswered(String),
    #[error(transparent)]
    Unconfirmed(ApiError),
}

/// The parts of an HTTP request that carry meaning.
pub struct Call {
    method: Method,
    path: String,
    query: String,
    key: Option<String>,
    body: Vec<u8>,
}

impl Call {
    pub fn new(method: Method, path: &str) -> Self {
        Self { method, path: path.to_owned(), query: String::new(), key: None, body: Vec::new() }
    }

    pub fn id(self, id: &str) -> Self {
        Self { path: self.path.replace("{id}", &utf8_percent_encode(id, NON_ALPHANUMERIC).to_string()), ..self }
    }

    pub fn key(self, key: &Option<String>) -> Self {
        Self { key: key.clone(), ..self }
    }

    pub fn query(self, query: &impl Serialize) -> Self {
        Self { query: serde_urlencoded::to_string(query).expect("queries are flat"), ..self }
    }

    pub fn body(self, body: &impl Serialize) -> Self {
        Self { body: to_json(body), ..self }
    }

    pub fn event(self, event: &NewEvent) -> Self {
        self.body(event)
    }
}

/// Connects on first use and keeps its connections; calls made at once each get their own. Clones share them.
#[derive(Clone)]
pub struct Client {
    api: SocketAddr,
    authorization: String,
    pool: legacy::Client<HttpConnector, Full<Bytes>>,
}

impl Client {
    pub fn new(api: SocketAddr, token: &str) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let pool = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_MAX)
            .build(connector);
        Self { api, authorization: format!("Bearer {token}"), pool }
    }

    pub fn api(&self) -> SocketAddr {
        self.api
    }

    /// Has no time limit of its own. Dropping the future closes its connection, and the node forgets a held read.
    pub async fn call(&self, request: Request) -> Result<Reply, CallError> {
        let (call, read_reply) = routes::encode_request(&request);
        read_reply(&self.fetch(call).await?).map_err(outcome_unknown)
    }

    pub async fn call_within(&self, patience: Duration, request: Request) -> Result<Reply, CallError> {
        within(patience, self.call(request)).await
    }

    /// The reply as the node spelled it, which saves reading and writing a long one again.
    pub async fn json_within(&self, patience: Duration, request: Request) -> Result<String, CallError> {
        let body = within(patience, self.fetch(routes::encode_request(&request).0)).await?;
        let json = String::from_utf8(body.into()).map_err(outcome_unknown)?;
        serde_json::from_str::<IgnoredAny>(&json).map_err(outcome_unknown)?;
        Ok(json)
    }

    /// `GET /v1/record`. `patience` is for each piece of it.
    pub async fn record(&self, patience: Duration, query: &RecordQuery) -> Result<Download, CallError> {
        let body = within(patience, self.begin(Call::new(Method::GET, routes::RECORD).query(query))).await?;
        Ok(Download { body, patience })
    }

    async fn fetch(&self, call: Call) -> Result<Bytes, CallError> {
        Ok(self.begin(call).await?.collect().await.map_err(outcome_unknown)?.to_bytes())
    }

    /// The body of a success, yet to be read.
    async fn begin(&self, call: Call) -> Result<Incoming, CallError> {
        let response = self.pool.request(self.http_request(call)?).await.map_err(|error| match error.is_connect() {
            true => CallError::Unreachable(root_cause(&error)),
            false => outcome_unknown(error),
        })?;
        if response.status().is_success() {
            return Ok(response.into_body());
        }
        let body = response.into_body().collect().await.map_err(outcome_unknown)?.to_bytes();
        match serde_json::from_slice::<ErrorBody>(&body).map_err(outcome_unknown)?.error {
            error if error.code == ErrorCode::OutcomeUnknown => {
                Err(CallError::OutcomeUnknown(Doubt::Unconfirmed(error)))
            }
            error => Err(CallError::Refused(error)),
        }
    }

    fn http_request(&self, call: Call) -> Result<hyper::Request<Full<Bytes>>, CallError> {
        let separator = if call.query.is_empty() { "" } else { "?" };
        let mut request = hyper::Request::builder()
            .method(call.method)
            .uri(format!("http://{}{}{separator}{}", self.api, call.path, call.query))
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, JSON);
        if let Some(key) = call.key {
            request = request.header(IDEMPOTENCY_KEY, key);
        }
        request.body(call.body.into()).map_err(|error| {
            let message = format!("the token, key or id can't be sent over HTTP: {error}");
            CallError::Refused(ApiError::new(ErrorCode::BadRequest, message))
        })
    }
}

/// A reply that may be too long to hold.
pub struct Download {
    body: Incoming,
    patience: Duration,
}

impl Download {
    /// `None` at its end.
    pub async fn piece(&mut self) -> Result<Option<Bytes>, CallError> {
        let frame = within(self.patience, async { self.body.frame().await.transpose().map_err(outcome_unknown) });
        Ok(frame.await?.and_then(|frame| frame.into_data().ok()))
    }
}

async fn within<T>(patience: Duration, call: impl Future<Output = Result<T, CallError>>) -> Result<T, CallError> {
    let result = tokio::time::timeout(patience, call).await;
    result.unwrap_or_else(|_| Err(CallError::OutcomeUnknown(Doubt::Unanswered(format!("waited {patience:?}")))))
}

fn outcome_unknown(error: impl Error) -> CallError {
    CallError::OutcomeUnknown(Doubt::Unanswered(root_cause(&error)))
}

fn root_cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
