//! Takes connections, holds them to their limits and checks their tokens. The router does the rest.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use echelon_api::{ApiError, ErrorCode};
use echelon_console::Site;
use echelon_incident::Tier;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{self, HeaderMap};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use super::backlog::Backlog;
use super::extract::Given;
use super::handlers::{Api, Caller};
use super::reply::ErrorBody;
use super::routes;
use super::socket::Socket;
use crate::folder::{metrics_token, read_token};
use crate::handle::Handle;
use crate::map::MapFiles;

/// Well under the usual limit of 1,024 open files.
pub const CONNECTIONS_MAX: usize = 512;
/// The longest text is 6,000 bytes when every character is escaped.
pub const BODY_BYTES_MAX: usize = 16 * 1024;
/// Room for a list of 500 of the longest names.
const ORDER_BYTES_MAX: usize = 64 * 1024;
/// An oversize body is read this far, because many clients look for a reply only once they have sent everything.
const DISCARDED_BYTES_MAX: u64 = 16 * 1024 * 1024;
const HEAD_BYTES_MAX: usize = 16 * 1024;
pub(super) const IDLE_MAX: Duration = Duration::from_secs(60);
const BODY_TIME_MAX: Duration = Duration::from_secs(10);

struct Server {
    router: TowerToHyperService<Router>,
    api: Arc<Api>,
    node: Handle,
    token: String,
    map: Arc<MapFiles>,
    backlog: Arc<Backlog>,
}

pub async fn serve(listener: TcpListener, node: Handle, token: String, tier: Tier, map: Arc<MapFiles>) {
    let backlog = Backlog::new(tier);
    let api = Arc::new(Api::new(node.clone(), &backlog));
    // Without `with_state`, axum would make a service of the handler anew for each request.
    let router = TowerToHyperService::new(routes::router().with_state(()));
    let server = Arc::new(Server { router, api, node, token, map, backlog });
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let (server, place) = (server.clone(), places.clone().try_acquire_owned().ok());
                tokio::spawn(async move {
                    if let Err(error) = server.converse(socket, place.is_some()).await {
                        debug!(%error, "a connection ended early");
                    }
                    drop(place);
                });
            }
            Err(error) => {
                warn!(%error, "can't accept a connection");
                sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

impl Server {
    /// A connection that is not admitted gets one refusal, if it asks promptly.
    async fn converse(&self, socket: TcpStream, admitted: bool) -> Result<(), Box<dyn std::error::Error>> {
        socket.set_nodelay(true)?;
        // Hyper times no write, so a client that had vanished or stopped reading would keep its place for ever.
        rustix::net::sockopt::set_tcp_user_timeout(&socket, IDLE_MAX.as_millis() as u32)?;
        let (socket, io) = Socket::share(socket);
        let caller = &Caller { api: self.api.clone(), account: self.backlog.admit(), socket };
        let service = service_fn(|request| async move {
            let result = if admitted { self.answer(request, caller).await } else { Err(self.turn_away()) };
            Ok::<_, Infallible>(result.map_err(ErrorBody::from).into_response())
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(if admitted { IDLE_MAX } else { Duration::from_secs(1) })
            .keep_alive(admitted)
            // A radio's clock may be wrong, and hyper panics at a date before 1970.
            .auto_date_header(false)
            .max_buf_size(HEAD_BYTES_MAX)
            .serve_connection(TokioIo::new(io), service);
        tokio::select! {
            result = connection => Ok(result?),
            () = caller.account.evicted() => Err("its client was too slow to take a reply, and others needed the memory".into()),
        }
    }

    fn turn_away(&self) -> ApiError {
        self.node.count_busy();
        ApiError::new(
            ErrorCode::Busy,
            format!("the node has {CONNECTIONS_MAX} connections open; close some or reuse them"),
        )
    }

    async fn answer(&self, request: Request<Incoming>, caller: &Caller) -> Result<Response, ApiError> {
        let (mut head, body) = request.into_parts();
        let (method, uri) = (head.method.clone(), head.uri.clone());
        if let (&Method::GET | &Method::HEAD, Some(file)) = (&method, Site::Console.get(uri.path())) {
            return Ok(file.map(Body::from));
        }
        authorize(&head.headers, &self.token).or_else(|refusal| match (&method, uri.path()) {
            // It is the same on every node, and tools fetch it before they know how to authenticate.
            (&Method::GET | &Method::HEAD, routes::OPENAPI) => Ok(()),
            _ if authorize(&head.headers, &read_token(&self.token)).is_ok() => allow_if_read(&method, uri.path()),
            (_, routes::METRICS) => authorize(&head.headers, &metrics_token(&self.token)),
            _ => Err(refusal),
        })?;
        let bytes_max = if uri.path().starts_with("/v1/commands") { ORDER_BYTES_MAX } else { BODY_BYTES_MAX };
        let body = timeout(BODY_TIME_MAX, read_body(body, bytes_max)).await.map_err(|_| {
            ApiError::new(ErrorCode::BadRequest, format!("the body must arrive within {BODY_TIME_MAX:?}"))
        })??;
        head.extensions.insert(caller.clone());
        head.extensions.insert(self.map.clone());
        head.extensions.insert(Given::new(uri.query(), &body));
        let Ok(response) = self.router.call(Request::from_parts(head, Body::from(body))).await;
        Ok(explain_wrong_method(response, &method, uri.path()))
    }
}

/// The router lists a path's methods only once its handlers are done, so none of them can word this refusal.
fn explain_wrong_method(response: Response, method: &Method, path: &str) -> Response {
    let allow = response.headers().get(header::ALLOW).filter(|_| response.status() == StatusCode::METHOD_NOT_ALLOWED);
    let Some(allow) = allow.and_then(|allow| allow.to_str().ok()) else { return response };
    let methods: Vec<_> = allow.split(',').filter(|&method| method != "HEAD").collect();
    let message = format!("{path} takes {}, not {method}", methods.join(" or "));
    ([(header::ALLOW, allow.replace(',', ", "))], ErrorBody::new(ErrorCode::MethodNotAllowed, message)).into_response()
}

fn allow_if_read(method: &Method, path: &str) -> Result<(), ApiError> {
    if matches!((method, path), (&Method::GET | &Method::HEAD, _) | (&Method::POST, "/v1/commands/preview")) {
        return Ok(());
    }
    Err(ApiError::new(
        ErrorCode::Forbidden,
        "this token only reads, so nothing was done; a write needs the node's api.token",
    ))
}

fn authorize(headers: &HeaderMap, expected: &str) -> Result<(), ApiError> {
    let given = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let message = match given.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) {
        Some((_, token)) if token.trim().as_bytes().ct_eq(expected.as_bytes()).into() => return Ok(()),
        Some(_) => "the token is wrong; each node has its own, in api.token in its folder",
        None => "send `Authorization: Bearer` with the text of api.token in the node's folder",
    };
    Err(ApiError::new(ErrorCode::Unauthorized, message))
}

async fn read_body(mut body: Incoming, bytes_max: usize) -> Result<Vec<u8>, ApiError> {
    let too_large = || ApiError::new(ErrorCode::TooLarge, format!("a body can be {bytes_max} bytes at most"));
    let (mut kept, mut length) = (Vec::new(), 0);
    while body.size_hint().lower().saturating_add(length) <= DISCARDED_BYTES_MAX {
        let Some(frame) = body.frame().await else {
            return if length == kept.len() as u64 { Ok(kept) } else { Err(too_large()) };
        };
        let frame =
            frame.map_err(|error| ApiError::new(ErrorCode::BadRequest, format!("the body broke off: {error}")))?;
        let data = frame.into_data().unwrap_or_default();
        length += data.len() as u64;
        if length <= bytes_max as u64 {
            kept.extend_from_slice(&data);
        }
    }
    Err(too_large())
}
