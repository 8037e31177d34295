//! The server and client against a scripted node.

use std::net::SocketAddr;
use std::time::Duration;

use echelon_api::*;
use echelon_incident::Tier;
use http_body_util::BodyExt;
use serde_json::{from_value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::UnboundedReceiver;

use super::backlog::Backlog;
use super::reply::ErrorBody;
use super::{routes, server, stream};
use crate::handle::{Handle, Message};
use crate::{CallError, Client};

const TOKEN: &str = "a-token-for-these-tests";

async fn listen(node: Handle) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(server::serve(listener, node, TOKEN.into(), Tier::Division, Default::default()));
    address
}

/// A unit with `count` events and a roster of as many devices. Its roster changes with every look.
fn unit(count: u64) -> Handle {
    let (handle, messages) = Handle::new();
    tokio::spawn(answer_as_unit(count, messages));
    handle
}

async fn answer_as_unit(count: u64, mut messages: UnboundedReceiver<Message>) {
    while let Some(message) = messages.recv().await {
        let Message::Call(id, request, responder) = message else { continue };
        let reply = match *request {
            Request::Status => Ok(json!({"status": {
                "node": "d1", "tier": "division", "state": "ready", "counters": {"frames.bad": 3},
                "links": [{"peer": "ic", "up": true, "role": "parent", "rtt_ms": 250, "loss_out": 0.3, "loss_in": 0.2,
                           "sent_bytes": 7, "received_bytes": 8}],
            }})),
            Request::Issue { key, .. } => Ok(json!({"issued": {"id": key, "issuer": "d1"}})),
            Request::Roster(_) => {
                let member = |n| json!({"device": format!("u{n}"), "crew": "c", "present": true, "capabilities": {}});
                Ok(json!({"roster": {"unit": "d1", "digest": "", "members": Vec::from_iter((0..count).map(member))}}))
            }
            Request::Revisions(_) => Ok(json!({"revisions": Revisions { roster: id, ..Revisions::default() }})),
            Request::Events(query) => query.after.map_or(Ok(0), |after| after.parse()).or(Err(ErrorCode::BadRequest)).map(|after: u64| {
                let end = count.min(after + u64::from(query.limit.unwrap()));
                let event = |n| json!({"id": format!("e{n}"), "origin": "u", "class": "critical", "log": "l", "first": n,
                                       "last": n, "whole": true, "readings": {}, "text": "two\nlines"});
                json!({"events": {"events": Vec::from_iter((after..end).map(event)), "next": end.to_string(), "more": end < count}})
            }),
            _ => Err(ErrorCode::WrongTier),
        };
        let _ = responder.send(reply.map(|json| from_value(json).unwrap()).map_err(|code| ApiError::new(code, "no")));
    }
}

async fn raw(api: SocketAddr, line: &str, body: &str) -> String {
    let mut socket = TcpStream::connect(api).await.unwrap();
    let headers = format!("Authorization: bearer {TOKEN}\r\nIdempotency-Key: k1\r\nConnection: close");
    let request = format!("{line} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

fn refusal(result: Result<Reply, CallError>) -> ErrorCode {
    match result {
        Err(CallError::Refused(error)) => error.code,
        other => panic!("{other:?}"),
    }
}

/// A node that refuses every call, with the call itself as the message.
async fn echo() -> SocketAddr {
    let (handle, mut messages) = Handle::new();
    tokio::spawn(async move {
        while let Some(Message::Call(_, request, responder)) = messages.recv().await {
            let _ = responder.send(Err(ApiError::new(ErrorCode::Conflict, format!("{request:?}"))));
        }
    });
    listen(handle).await
}

#[tokio::test]
async fn every_request_survives_the_trip() {
    let id = "a/b ?%é";
    let requests = json!([
        "status",
        {"emit": {"event": {"class": "critical", "position": {"lat": 1.5, "lon": -2.0}}, "key": "k"}},
        {"events": {"class": "telemetry", "origin": "d1", "after": "a&b=c", "limit": 3}},
        {"set_capabilities": {"medic": 1}},
        {"place": {"crew": "d1-s1-c1"}},
        {"roster": {"unit": "d1", "stale": "ok"}},
        {"positions": {}},
        {"health": {"unit": "d1", "stale": "ok"}},
        {"account": {"id": id, "account": {"names": [id], "text": "by voice"}, "key": "k"}},
        {"nearest": {"capability": "medic", "lat": 39.5, "lon": -121.25, "limit": 3}},
        {"summary": {"unit": "ic"}},
        {"issue": {"command": {"kind": "notice", "target": "ic", "text": "hello"}}},
        {"preview": {"kind": "evacuate", "area": {"type": "Polygon", "coordinates": [[[1, 2], [3, 4], [5.5, 0]]]}}},
        {"cancel": {"id": id, "key": "k"}},
        {"commands": {"state": "all"}},
        {"roll_call": {"id": id, "query": {"names": true, "wait": 2.0}}},
        {"inbox": {"after": "7"}},
        {"answer": {"id": id, "answer": {"reply": "unable"}}},
        {"set_duty": {"on": false}},
        {"say": {"message": {"to": "ic", "text": id}, "key": "k"}},
        {"messages": {"after": "7", "wait": 2.0}},
        {"message": {"id": id}},
        {"revisions": {}},
        {"archive": {"to": "2027-08-14"}},
        {"record": {"device": id, "from": "2027-08-14T08:30+02:00", "after": "7"}},
        {"enrol": {"device": {"device": id, "replace": true}, "key": "k"}},
        {"revoke": {"revocation": {"device": id}}},
        {"maydays": {"unit": "d1", "after": "7", "wait": 2.0}},
        {"clear_mayday": {"id": id, "clearing": {"text": "safe"}, "key": "k"}},
        {"summaries": {"unit": "ic"}},
        {"whereabouts": {"stale": "ok"}},
        {"tallies": {"state": "all"}},
        {"ban": {"certificate": "00112233445566778899aabbccddeeff"}},
        "bans",
        "units",
        {"warrant": {"warrant": "00ff"}},
        {"deeds": {"name": id, "query": {"back": 1}}},
        {"add_unit": {"unit": {"unit": id, "parent": "d1"}, "key": "k"}},
        {"change_unit": {"name": id, "change": {"parent": "d2"}}},
        {"retire_unit": {"name": id, "retirement": {"gone": true}}},
    ]);
    let requests: Vec<Request> = from_value(requests).unwrap();
    assert_eq!(requests.len(), routes::node_calls().len());
    let client = Client::new(echo().await, TOKEN);
    for request in requests {
        let echoed = ApiError::new(ErrorCode::Conflict, format!("{request:?}"));
        assert_eq!(client.call(request).await, Err(CallError::Refused(echoed)));
    }
}

async fn raw_refusal(api: SocketAddr, line: &str, body: &str) -> ApiError {
    let response = raw(api, line, body).await;
    serde_json::from_str::<ErrorBody>(response.split_once("\r\n\r\n").unwrap().1).expect(&response).error
}

#[tokio::test]
async fn empty_parameters_count_as_left_out() {
    let echoed = raw_refusal(echo().await, "GET /v1/maydays?unit=&after=&wait=", "").await.message;
    assert_eq!(echoed, format!("{:?}", Request::Maydays(Default::default())));
}

#[tokio::test]
async fn what_is_not_a_number_refuses_telemetry_but_not_a_mayday() {
    let api = echo().await;
    let values = r#""position": {"lat": null, "lon": 2}, "readings": {"wind_kph": "n/a", "battery_pct": 7}"#;
    let post = async |fields| raw_refusal(api, "POST /v1/events", &format!("{{{fields}, {values}}}")).await;
    for fields in [r#""class": "critical""#, r#""class": "telemetry", "kind": "mayday""#] {
        let echoed = post(fields).await.message;
        for part in ["Emit", "lat: NaN", r#""wind_kph": NaN"#, r#""battery_pct": 7.0"#, r#"key: Some("k1")"#] {
            assert!(echoed.contains(part), "{echoed}");
        }
    }
    let refusal = post(r#""class": "telemetry""#).await;
    assert!(refusal.code == ErrorCode::BadRequest && refusal.message.contains("position.lat"), "{refusal:?}");
}

#[tokio::test]
async fn refusals_name_the_cause() {
    let api = echo().await;
    for (line, body, code, cause) in [
        ("GET /v1/nothing", "", ErrorCode::NotFound, "/v1/nothing"),
        ("PUT /v1/events", "", ErrorCode::MethodNotAllowed, "takes POST or GET, not PUT"),
        ("GET /v1/commands/%ff", "", ErrorCode::BadRequest, "UTF-8"),
        ("GET /v1/inbox?wait=soon", "", ErrorCode::BadRequest, "wait"),
        ("GET /v1/roster?unti=d1", "", ErrorCode::BadRequest, "unti"),
        ("POST /v1/events", r#"{"class": "x"}"#, ErrorCode::BadRequest, "telemetry"),
        ("PUT /v1/capabilities", r#"{"medic": 0.5}"#, ErrorCode::BadRequest, "this call takes: medic"),
        ("PUT /v1/capabilities", "{} {}", ErrorCode::BadRequest, "trailing"),
        ("PUT /v1/capabilities", "", ErrorCode::BadRequest, "the body"),
        ("POST /v1/commands?expires_s=5", r#"{"kind": "notice", "target": "ic"}"#, ErrorCode::BadRequest, "expires_s"),
        ("POST /v1/commands/A/cancel", r#"{"target": "one crew"}"#, ErrorCode::BadRequest, "takes no body"),
        ("POST /v1/commands/A/cancel", "{ }", ErrorCode::Conflict, "Cancel"),
        ("GET /v1/status?unit=d1", "", ErrorCode::BadRequest, "unit"),
    ] {
        let error = raw_refusal(api, line, body).await;
        assert!(error.code == code && error.message.contains(cause), "{line}: {error:?}");
    }
}

#[tokio::test]
async fn replies_have_their_statuses_and_bodies() {
    let api = listen(unit(0)).await;
    let oversize = " ".repeat(100 * server::BODY_BYTES_MAX);
    for (line, body, status, part) in [
        ("POST /v1/commands", r#"{"kind": "notice", "target": "d1"}"#, 201, r#"{"id":"k1","issuer":"d1"}"#),
        ("POST /v1/commands", "{", 400, r#"{"error":{"code":"bad_request""#),
        ("POST /v1/commands", &oversize, 413, r#""code":"too_large""#),
        ("HEAD /", "", 200, "text/html"),
        ("GET /v2/status", "", 404, r#""code":"not_found""#),
        ("DELETE /v1/commands", "", 405, "allow: POST, GET"),
        ("POST /metrics", "", 405, "allow: GET"),
        ("GET /v1/stream?class=all", "", 400, "critical"),
        ("GET /v1/inbox", "", 409, r#""code":"wrong_tier""#),
        ("GET /metrics", "", 200, "\nechelon_frames_bad 3\n"),
        ("GET /metrics", "", 200, "\nechelon_link_rtt_seconds{peer=\"ic\",role=\"parent\"} 0.25\n"),
    ] {
        let response = raw(api, line, body).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")) && response.contains(part), "{line}: {response}");
    }
}

#[tokio::test]
async fn the_client_tells_replies_refusals_and_lost_answers_apart() {
    let api = listen(unit(3000)).await;
    let roster = Client::new(api, TOKEN).call(Request::Roster(UnitQuery::default())).await;
    assert!(matches!(roster, Ok(Reply::Roster(roster)) if roster.members.len() == 3000));
    for wrong in ["", &TOKEN[1..], &TOKEN.to_uppercase()] {
        assert_eq!(refusal(Client::new(api, wrong).call(Request::Status).await), ErrorCode::Unauthorized);
    }

    // The socket stays bound throughout, so the port can't become anyone else's.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = Client::new(socket.local_addr().unwrap(), TOKEN);
    assert!(matches!(client.call(Request::Status).await, Err(CallError::Unreachable(_))));
    let listener = socket.listen(1).unwrap();
    let (result, ()) = tokio::join!(client.call(Request::Status), async { drop(listener.accept().await) });
    assert!(matches!(result, Err(CallError::OutcomeUnknown(_))));
}

#[tokio::test]
async fn a_held_read_is_forgotten_when_its_client_goes() {
    let (handle, mut messages) = Handle::new();
    let client = Client::new(listen(handle).await, TOKEN);
    let read = tokio::spawn(async move { client.call(Request::Inbox(CursorQuery::default())).await });
    let Some(Message::Call(id, _, _responder)) = messages.recv().await else { panic!("expected a call") };
    read.abort();
    assert!(matches!(messages.recv().await, Some(Message::Forget(forgotten)) if forgotten == id));
}

#[tokio::test]
async fn connections_past_the_limit_are_refused_until_one_closes() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let raised = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, raised).unwrap();
    let api = listen(unit(0)).await;
    let mut clients: Vec<_> = (0..server::CONNECTIONS_MAX).map(|_| Client::new(api, TOKEN)).collect();
    for client in &clients {
        client.call(Request::Status).await.unwrap();
    }
    let extra = Client::new(api, TOKEN);
    assert_eq!(refusal(extra.call(Request::Status).await), ErrorCode::Busy);
    let status = clients[0].call(Request::Status).await.map(body_of!(Status)).expect("it reuses its connection");
    assert_eq!(status.counters["requests_busy"], 1);
    clients.pop();
    while let Err(error) = extra.call(Request::Status).await {
        assert_eq!(refusal(Err(error)), ErrorCode::Busy);
    }
}

fn open_stream(node: &Handle, last_id: Option<&str>) -> stream::Body {
    stream::open(
        node.clone(),
        from_value(json!({})).unwrap(),
        last_id.map(str::to_owned),
        Backlog::new(Tier::Division).admit(),
        None,
    )
}

async fn read_until(body: &mut stream::Body, end: &str) -> String {
    let mut text = String::new();
    while !text.contains(end) {
        text += str::from_utf8(&body.frame().await.unwrap().unwrap().into_data().unwrap()).unwrap();
    }
    text
}

#[tokio::test(start_paused = true)]
async fn a_stream_resumes_after_its_last_id_and_names_what_changed() {
    let node = unit(250);
    let first = read_until(&mut open_stream(&node, None), "\nid: ").await;
    assert!(first.starts_with("event: changed\ndata: {\"parts\":[\"status\",\"roster\","));
    assert_eq!(first.matches("event: event\n").count(), 100);

    let mut resumed = open_stream(&node, first.lines().find_map(|line| line.strip_prefix("id: ")));
    let rest = read_until(&mut resumed, "\"e249\"").await;
    assert!(rest.contains("\"e100\"") && rest.matches("event: event\n").count() == 150);
    assert_eq!(
        read_until(&mut resumed, "changed").await,
        "event: changed\ndata: {\"parts\":[\"roster\",\"summary\"]}\n\n"
    );
}

#[tokio::test(start_paused = true)]
async fn an_unknown_id_starts_the_stream_again_with_a_resync() {
    for id in ["nonsense", "events=nonsense"] {
        assert!(read_until(&mut open_stream(&unit(1), Some(id)), "\"e0\"").await.contains("unknown_id"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_delays_no_one_misses_nothing_and_is_told_to_resync() {
    let node = unit(1000);
    let mut stalled = open_stream(&node, None);
    assert!(!read_until(&mut open_stream(&node, None), "\"e999\"").await.contains("resync"));
    tokio::time::sleep(Duration::from_secs(60)).await;
    let late = read_until(&mut stalled, "\"e999\"").await;
    assert!(late.contains("slow_reader") && late.matches("event: event\n").count() == 1000);
}

#[tokio::test]
async fn a_large_page_of_events_is_whole_but_holds_the_node_for_a_slice_at_a_time() {
    let ((front, mut calls), node) = (Handle::new(), unit(2_600));
    tokio::spawn(async move {
        while let Some(Message::Call(_, request, responder)) = calls.recv().await {
            assert!(matches!(*request, Request::Events(EventsQuery { limit: Some(..=250), .. })), "{request:?}");
            let _ = responder.send(node.call(*request).await);
        }
    });
    let client = Client::new(listen(front).await, TOKEN);
    for (limit, end) in [(Some(7), 7), (None, 1_000), (Some(1_234), 1_234), (Some(10_000), 2_600)] {
        let read = client.call(Request::Events(EventsQuery { limit, ..EventsQuery::default() }));
        let page = read.await.map(body_of!(Events)).unwrap();
        assert!(page.events.iter().map(|event| event.first).eq(0..end));
        assert_eq!((page.next, page.more), (end.to_string(), end < 2_600));
    }
}

#[tokio::test]
async fn a_page_that_is_made_of_slices_keeps_to_its_size() {
    let page = raw(listen(unit(10_000)).await, "GET /v1/events?limit=10000", "").await;
    assert!((1 << 19..1 << 20).contains(&page.len()) && page.contains(r#""more":true"#), "{}", page.len());
}

/// A device with 250 entries in its inbox, which end at the cursor `end`. Its disk shares only `start` with any other.
fn device(end: &'static str) -> Handle {
    let ((front, mut calls), node) = (Handle::new(), unit(0));
    tokio::spawn(async move {
        while let Some(Message::Call(_, request, responder)) = calls.recv().await {
            let Request::Inbox(CursorQuery { after, .. }) = *request else {
                let _ = responder.send(node.call(*request).await);
                continue;
            };
            let entry =
                |n| json!({"type": "applied", "id": format!("o{n}"), "issuer": "ic", "kind": "notice", "text": ""});
            let entries = Vec::from_iter((0..250).filter(|_| after.as_deref() != Some(end)).map(entry));
            let is_rewound = after.is_some_and(|after| !["start", end].contains(&after.as_str()));
            let page = json!({"entries": entries, "next": end, "rewound": is_rewound});
            let _ = responder.send(Ok(Reply::Inbox(from_value(page).unwrap())));
        }
    });
    front
}

#[tokio::test(start_paused = true)]
async fn a_long_inbox_has_an_id_in_every_hundred_entries_and_a_rewound_one_a_resync() {
    let first = read_until(&mut open_stream(&device("end"), None), "\nid: ").await;
    assert_eq!(first.matches("event: inbox\n").count(), 100);
    let id = first.lines().find_map(|line| line.strip_prefix("id: "));
    let rest = read_until(&mut open_stream(&device("end"), id), "\"o249\"").await;
    assert!(rest.matches("event: inbox\n").count() == 150 && !rest.contains("resync"));
    assert!(
        read_until(&mut open_stream(&device("end"), Some("inbox=lost&had=100")), "\"o0\"").await.contains("unknown_id")
    );
}

#[tokio::test(start_paused = true)]
async fn an_id_within_a_page_of_a_lost_disk_skips_nothing_on_the_next() {
    for start in [None, Some("inbox=start")] {
        let first = read_until(&mut open_stream(&device("end"), start), "\nid: ").await;
        let id = first.lines().find_map(|line| line.strip_prefix("id: "));
        let rest = read_until(&mut open_stream(&device("other"), id), "\"o249\"").await;
        assert_eq!((rest.matches("event: inbox\n").count(), rest.matches("unknown_id").count()), (250, 1));
    }
}

#[tokio::test]
async fn a_page_of_events_that_is_empty_and_rewound_does_not_wait() {
    let (front, mut calls) = Handle::new();
    tokio::spawn(async move {
        while let Some(Message::Call(_, request, responder)) = calls.recv().await {
            let Request::Events(query) = *request else { continue };
            let page = json!({"events": [], "next": "0", "more": false, "rewound": query.after.unwrap() != "0"});
            let _ = responder.send(Ok(Reply::Events(from_value(page).unwrap())));
        }
    });
    assert!(raw(listen(front).await, "GET /v1/events?after=lost&wait=5", "").await.contains(r#""rewound":true"#));
}

/// What a reader with a buffer of that size gets of a hundred events. It stalls at first, and rests after each kilobyte.
async fn read_slowly(node: Handle, buffer_bytes: u32, stall_s: u64, rest_ms: u64) -> String {
    read_slowly_from(listen(node).await, buffer_bytes, stall_s, rest_ms).await
}

async fn read_slowly_from(api: SocketAddr, buffer_bytes: u32, stall_s: u64, rest_ms: u64) -> String {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(buffer_bytes).unwrap();
    let mut socket = socket.connect(api).await.unwrap();
    let request = format!("GET /v1/stream HTTP/1.0\r\nAuthorization: Bearer {TOKEN}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(stall_s)).await;
    let (mut late, mut bytes) = (String::new(), [0; 1024]);
    while !late.split_once("\"e99\"").is_some_and(|(_, rest)| rest.contains("changed")) {
        let read = tokio::time::timeout(Duration::from_secs(1), socket.read(&mut bytes)).await;
        let length = read.expect("nothing more comes").unwrap();
        assert!(length > 0);
        late += str::from_utf8(&bytes[..length]).unwrap();
        tokio::time::sleep(Duration::from_millis(rest_ms)).await;
    }
    late
}

#[tokio::test]
async fn a_reader_that_is_slow_but_steady_is_not_told_to_resync() {
    let ((front, mut calls), node) = (Handle::new(), unit(100));
    tokio::spawn(async move {
        while let Some(Message::Call(_, request, responder)) = calls.recv().await {
            let mut reply = node.call(*request).await;
            if let Ok(Reply::Events(page)) = &mut reply {
                page.events.iter_mut().for_each(|event| event.text = Some("x".repeat(1000)));
            }
            let _ = responder.send(reply);
        }
    });
    assert!(!read_slowly(front, 16 << 10, 0, 70).await.contains("slow_reader"));
}

#[tokio::test]
async fn a_reader_that_stalls_with_little_to_read_is_told_to_resync() {
    assert!(!read_slowly(unit(100), 4096, 0, 0).await.contains("slow_reader"));
    let late = read_slowly(unit(100), 4096, 6, 0).await;
    assert_eq!((late.matches("slow_reader").count(), late.matches("event: event\n").count()), (1, 100));
}

#[tokio::test]
async fn a_reader_whose_own_machine_takes_all_is_told_to_resync() {
    assert!(!read_slowly(unit(100), 128 << 10, 0, 0).await.contains("slow_reader"));
    let late = read_slowly(unit(100), 128 << 10, 6, 0).await;
    let (_, fresh) = late.split_once("slow_reader").expect("it is told");
    assert_eq!(fresh.matches("event: event\n").count(), 100, "no event is read from the node during the stall");
}

/// It may be cut off before it reads again, and nothing can be added then.
#[tokio::test]
async fn a_reader_is_told_to_resync_while_it_is_still_stalled() {
    let mut socket = tokio::net::TcpStream::connect(listen(unit(1)).await).await.unwrap();
    let request = format!("GET /v1/stream HTTP/1.0\r\nAuthorization: Bearer {TOKEN}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let (mut unread, end) = ([0; 4096], tokio::time::Instant::now() + Duration::from_secs(20));
    while !String::from_utf8_lossy(&unread).contains("slow_reader") {
        assert!(tokio::time::Instant::now() < end, "it was not told");
        tokio::time::sleep(Duration::from_millis(100)).await;
        socket.peek(&mut unread).await.unwrap();
    }
}

/// To the node, a tunnel is a reader that keeps up. So it says nothing of a stall beyond one, and skips nothing for it.
#[tokio::test]
async fn a_reader_that_stalls_behind_a_tunnel_gets_every_entry() {
    let (api, tunnel) = (listen(unit(100)).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let entrance = tunnel.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut near, mut far) = (tunnel.accept().await?.0, TcpStream::connect(api).await?);
        tokio::io::copy_bidirectional(&mut near, &mut far).await
    });
    let late = read_slowly_from(entrance, 128 << 10, 6, 0).await;
    assert_eq!((event_numbers(&late), late.contains("resync")), (Vec::from_iter(0..100), false));
}

fn event_numbers(stream: &str) -> Vec<u64> {
    let data =
        stream.split("event: event\n").skip(1).filter_map(|entry| entry.split_once("data: ")?.1.split_once('\n'));
    data.map(|(json, _)| serde_json::from_str::<Event>(json).unwrap().first).collect()
}

/// No `resync` can reach a reader whose buffer stays full until it is cut off. What the node had sent by then is lost with it.
#[tokio::test]
async fn a_reader_that_is_cut_off_with_a_full_buffer_resumes_with_nothing_skipped() {
    let api = listen(unit(1000)).await;
    let read_to = async |last_id: &str, end: &str| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let (mut socket, mut read) = (socket.connect(api).await.unwrap(), Vec::new());
        let request = format!("GET /v1/stream HTTP/1.0\r\nAuthorization: Bearer {TOKEN}\r\n{last_id}\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        while !(read.ends_with(b"\n\n") && str::from_utf8(&read).unwrap().contains(end)) {
            read.push(socket.read_u8().await.unwrap());
        }
        (socket, String::from_utf8(read).unwrap())
    };
    let (stalled, first) = read_to("", "\"e149\"").await;
    tokio::time::sleep(Duration::from_secs(6)).await;
    drop(stalled);
    let id = first.lines().rfind(|line| line.starts_with("id: ")).unwrap();
    let (_, second) = read_to(&format!("Last-Event-{}\r\n", id.replace("id", "ID")), "\"e999\"").await;
    assert_eq!([&first, &second].map(|part| event_numbers(part)), [0..150, 100..1000].map(Vec::from_iter));
    let (before_any_entry, _) = second.split_once("event: event").unwrap();
    assert!(before_any_entry.contains("event: changed") && before_any_entry.contains("maydays"));
}
