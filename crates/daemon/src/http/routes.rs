//! The calls of the API. The client, the server and the OpenAPI document all go by the one table here.

use aide::OperationInput;
use aide::generate::GenContext;
use aide::openapi::Operation;
use aide::operation::{OperationHandler, OperationOutput};
use axum::handler::Handler;
use axum::routing::{MethodRouter, delete, get, post, put};
use axum::{Extension, Router};
use echelon_api::{Reply, Request};
use hyper::{Method, StatusCode};

use super::client::Call;
use super::extract::Given;
use super::handlers::{self, Caller};
use super::openapi::{self, Success};
use super::{extract, map, reply};
use crate::map::{MapIndex, Overlay};

pub const METRICS: &str = "/metrics";
pub const OPENAPI: &str = "/openapi.json";
pub const RECORD: &str = "/v1/record";

pub type ReadReply = fn(&[u8]) -> serde_json::Result<Reply>;

/// A handler, and what it takes to describe it. Describing is left until someone asks, as a device has little memory.
pub struct Route {
    /// In lower case, as OpenAPI has it.
    pub method: &'static str,
    pub path: &'static str,
    pub id: &'static str,
    pub summary: &'static str,
    pub describe_inputs: fn(&mut GenContext, &mut Operation),
    pub success: Success,
    handler: MethodRouter,
}

impl Route {
    fn new<H, T: 'static, I: OperationInput, O: OperationOutput>(
        (method, path): (Method, &'static str),
        (id, summary): (&'static str, &'static str),
        handler: H,
        success: Success,
    ) -> Self
    where
        H: Handler<T, ()> + OperationHandler<I, O>,
    {
        let (method, handler) = match method {
            Method::GET => ("get", get(handler)),
            Method::POST => ("post", post(handler)),
            Method::PUT => ("put", put(handler)),
            Method::DELETE => ("delete", delete(handler)),
            _ => unreachable!("the table has no other methods"),
        };
        Self { method, path, id, summary, describe_inputs: I::operation_input, success, handler }
    }
}

/// The server adds each request's `Caller`, and what it was `Given`.
pub fn router() -> Router {
    let router = Router::new().route(OPENAPI, get(handlers::openapi));
    all().fold(router, |router, route| router.route(route.path, route.handler)).fallback(handlers::not_found)
}

/// The node's own calls, then those that are made of several and answered in another format.
pub fn all() -> impl Iterator<Item = Route> {
    node_calls().into_iter().chain([
        Route::new(
            (Method::GET, "/v1/map"),
            ("Map", "Which of the map's files this node has"),
            map::index,
            openapi::json_of::<MapIndex>(StatusCode::OK),
        ),
        Route::new(
            (Method::GET, "/v1/map/overlay"),
            ("MapOverlay", "The shapes of the map's overlay"),
            map::overlay,
            openapi::json_of::<Overlay>(StatusCode::OK),
        ),
        Route::new(
            (Method::GET, "/v1/map/tile"),
            ("MapTile", "One image of the map's terrain"),
            map::tile,
            Success::Text(map::TILE),
        ),
        Route::new(
            (Method::GET, "/v1/stream"),
            ("Stream", "Server-sent events: entries, and notices of what changed"),
            handlers::stream,
            Success::Text("text/event-stream"),
        ),
        Route::new(
            (Method::GET, RECORD),
            ("RecordFile", "Who was told what and when, as CSV or JSON Lines"),
            handlers::record,
            Success::Text("text/csv"),
        ),
        Route::new(
            (Method::GET, METRICS),
            ("Metrics", "Metrics for Prometheus"),
            handlers::metrics,
            Success::Text("text/plain"),
        ),
    ])
}

/// The server's extractor for each place in which a field can travel.
macro_rules! extractor {
    (id) => { extract::Id };
    (key) => { extract::Key };
    (query) => { extract::Query<_> };
    (body) => { extract::Body<_> };
    (event) => { extract::Event };
}

/// Each row is a summary, a route, its request with the place where each field travels, and its reply with its status.
/// A place has an extractor, and a method of the client's `Call`. The body comes last, as axum requires.
macro_rules! routes {
    ($(
        #[doc = $summary:literal]
        $method:ident $path:literal: $request:ident { $($field:tt: $place:ident),* } => $status:ident $reply:ident;
    )*) => {
        pub fn node_calls() -> Vec<Route> {
            vec![$(Route::new(
                (Method::$method, $path),
                (stringify!($request), $summary.trim()),
                |Extension(caller): Extension<Caller>, Extension(given): Extension<Given>, $($place: extractor!($place)),*| async move {
                    given.fits(&[$(stringify!($place)),*])?;
                    caller.call(Request::$request { $($field: $place.0),* }).await
                },
                openapi::json(StatusCode::$status, Reply::$reply),
            )),*]
        }

        /// The call to make, and how to read the body of its success.
        pub fn encode_request(request: &Request) -> (Call, ReadReply) {
            match request {$(
                Request::$request { $($field: $place),* } => (
                    Call::new(Method::$method, $path)$(.$place($place))*,
                    |body| serde_json::from_slice(body).map(Reply::$reply),
                ),
            )*}
        }

        pub fn encode_reply(reply: &Reply) -> (StatusCode, Vec<u8>) {
            match reply {$(
                Reply::$reply(body) => (StatusCode::$status, reply::to_json(body)),
            )*}
        }
    };
}

routes! {
    /// The node's state, links and counters
    GET "/v1/status": Status {} => OK Status;
    /// Save an event on a device
    POST "/v1/events": Emit { key: key, event: event } => CREATED Emitted;
    /// Critical events, then telemetry, in the order in which this node learned them
    GET "/v1/events": Events { 0: query } => OK Events;
    /// Replace what a device can do
    PUT "/v1/capabilities": SetCapabilities { 0: body } => OK Capabilities;
    /// Say that a device's holder is on shift or off
    PUT "/v1/duty": SetDuty { 0: body } => OK Duty;
    /// Move a device to a crew
    PUT "/v1/placement": Place { 0: body } => OK Placed;
    /// A unit's devices, their presence and capabilities
    GET "/v1/roster": Roster { 0: query } => OK Roster;
    /// Where a unit's devices last were, as GeoJSON
    GET "/v1/positions": Positions { 0: query } => OK Positions;
    /// The devices with a capability that are nearest to a point
    GET "/v1/nearest": Nearest { 0: query } => OK Nearest;
    /// What is wrong with a unit's radios and relays, by name
    GET "/v1/health": Health { 0: query } => OK Health;
    /// A unit's totals and readings, and their age
    GET "/v1/summary": Summary { 0: query } => OK Summary;
    /// Issue a command from a unit
    POST "/v1/commands": Issue { key: key, command: body } => CREATED Issued;
    /// Whom a command would be for. It gives no order
    POST "/v1/commands/preview": Preview { 0: body } => OK Preview;
    /// Cancel a command, on its issuer or a unit above it
    POST "/v1/commands/{id}/cancel": Cancel { id: id, key: key } => OK Cancelled;
    /// The commands that bind a unit or anything in it
    GET "/v1/commands": Commands { 0: query } => OK Commands;
    /// A command and its roll call
    GET "/v1/commands/{id}": RollCall { id: id, query: query } => OK RollCall;
    /// The commands that a device has applied, and their cancellations
    GET "/v1/inbox": Inbox { 0: query } => OK Inbox;
    /// Record a person's answer to a command, on a device
    POST "/v1/commands/{id}/reply": Answer { id: id, key: key, answer: body } => OK Answered;
    /// Say that some of an evacuation's targets are safe, or take that back, on a unit above them
    POST "/v1/commands/{id}/accounted": Account { id: id, key: key, account: body } => OK Accounted;
    /// Send word to a unit above, or from a device to everyone in its crew or strike team
    POST "/v1/messages": Say { key: key, message: body } => CREATED Said;
    /// Messages, in the order in which this node learned them
    GET "/v1/messages": Messages { 0: query } => OK Messages;
    /// One message, with its receipt
    GET "/v1/messages/{id}": Message { id: id } => OK Message;
    /// Add a device to the running incident, or replace its radio, on `ic`
    POST "/v1/enrolments": Enrol { key: key, device: body } => CREATED Enrolled;
    /// Shut a device's radio out, and take it off the roster, on `ic`
    POST "/v1/revocations": Revoke { key: key, revocation: body } => OK Revoked;
    /// Every unit that is not retired, with its tier and parent
    GET "/v1/units": Units {} => OK Units;
    /// Add a unit to the running incident, on a command post
    POST "/v1/units": AddUnit { key: key, unit: body } => CREATED UnitAdded;
    /// Move a unit, or say where it is dialled, on a command post
    PUT "/v1/units/{id}": ChangeUnit { name: id, key: key, change: body } => OK Unit;
    /// Retire a unit with all that is below it, on a command post
    DELETE "/v1/units/{id}": RetireUnit { name: id, key: key, retirement: query } => OK UnitRetired;
    /// Add, replace or revoke a command post, by a warrant that the authority's key has signed
    POST "/v1/warrants": Warrant { 0: body } => OK Warranted;
    /// All that a command post has signed, on a command post
    GET "/v1/units/{id}/deeds": Deeds { name: id, query: query } => OK Deeds;
    /// Record that a certificate of this node's TAK gateway is revoked
    POST "/v1/bans": Ban { 0: body } => OK Banned;
    /// The certificates that this node's TAK gateway must shut out
    GET "/v1/bans": Bans {} => OK Bans;
    /// How often each part of the node's picture has changed
    GET "/v1/revisions": Revisions { 0: query } => OK Revisions;
    /// The maydays that no one has cleared
    GET "/v1/maydays": Maydays { 0: query } => OK Maydays;
    /// Clear a mayday, on its device or a unit above it
    POST "/v1/maydays/{id}/clear": ClearMayday { id: id, key: key, clearing: body } => OK Cleared;
    /// The summaries of a unit and of those directly below it
    GET "/v1/summaries": Summaries { 0: query } => OK Summaries;
    /// A unit's tree, roster and positions, in columns
    GET "/v1/whereabouts": Whereabouts { 0: query } => OK Whereabouts;
    /// The most pressing commands, each with its age and the counts of its roll call
    GET "/v1/tallies": Tallies { 0: query } => OK Tallies;
    /// A page of the record
    GET "/v1/record/lines": Record { 0: query } => OK Record;
    /// Drop old lines of the record, of which the caller has a copy
    DELETE "/v1/record": Archive { 0: query } => OK Archived;
}
