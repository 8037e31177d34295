//! `GET /v1/stream`. Each reader pulls from the node's logs at its own pace, so nothing queues up behind a slow one.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use echelon_api::{ApiError, CursorQuery, ErrorCode, EventClass, EventsQuery, Inbox, Request, Revisions, body_of};
use hyper::body::Frame;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use super::backlog::Account;
use super::socket::Socket;
use crate::handle::Handle;

/// The least time between two rounds of notices.
const ROUND: Duration = Duration::from_millis(100);
/// A quiet stream carries a comment this often, so that both ends notice a dead connection.
const QUIET_S: f64 = 15.0;
/// A reader that takes nothing for this long is told that what it has just read is old.
const STALL: Duration = Duration::from_secs(5);
/// A reader that takes this much has not stalled, however long the whole page takes.
const PIECE_BYTES: usize = 8 << 10;
const PAGE_EVENTS: u32 = 100;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StreamQuery {
    class: Option<EventClass>,
    after: Option<Start>,
}

/// Where a stream with no `Last-Event-ID` starts, if not at the oldest entries.
#[derive(Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
enum Start {
    Now,
}

/// How far a reader has got. Spelled as a query string, it is the stream's event id.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Cursors {
    events: Option<String>,
    inbox: Option<String>,
    /// How many entries after `inbox` it has had, as a page of those may be long.
    had: Option<usize>,
    /// The end of that page. Only a disk that shares it has the entries that `had` counts.
    of: Option<String>,
}

pub struct Body(mpsc::Receiver<Bytes>);

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.0.poll_recv(context).map(|chunk| chunk.map(|bytes| Ok(Frame::data(bytes))))
    }
}

pub fn open(
    node: Handle,
    query: StreamQuery,
    last_id: Option<String>,
    account: Account,
    socket: Option<Socket>,
) -> Body {
    let (out, chunks) = mpsc::channel(1);
    let is_local = socket.as_ref().is_some_and(|socket| socket.unread().is_some());
    let mut stream =
        Stream { node, class: query.class, cursors: Cursors::default(), out: out.clone(), account, socket, is_local };
    tokio::spawn(async move {
        tokio::select! {
            Err(error) = stream.run(last_id, query.after) => stream.send(message("error", &error, None)).await,
            () = out.closed() => {}
        }
    });
    Body(chunks)
}

struct Stream {
    node: Handle,
    class: Option<EventClass>,
    cursors: Cursors,
    out: mpsc::Sender<Bytes>,
    account: Account,
    socket: Option<Socket>,
    /// Whether the kernel says how much the reader has read.
    is_local: bool,
}

impl Stream {
    async fn run(&mut self, last_id: Option<String>, start: Option<Start>) -> Result<Infallible, ApiError> {
        match (last_id.map(|id| serde_urlencoded::from_str(&id)), start) {
            (Some(Ok(cursors)), _) => self.cursors = cursors,
            (Some(Err(_)), _) => self.send(resync("unknown_id")).await,
            (None, Some(Start::Now)) => self.skip_to_now().await?,
            (None, None) => {}
        }
        let (mut known, mut behind) = (None::<Revisions>, true);
        loop {
            let after = known.as_ref().map(|known| known.next.clone());
            let request = Request::Revisions(CursorQuery { after, wait: (!behind).then_some(QUIET_S) });
            let revisions = self.node.call(request).await.map(body_of!(Revisions))?;
            self.send(notice(known.as_ref(), &revisions)).await;
            known = Some(revisions);

            let round_end = Instant::now() + ROUND;
            loop {
                behind = self.send_inbox().await? | self.send_events().await?;
                if !behind || Instant::now() >= round_end {
                    break;
                }
            }
            sleep_until(round_end).await;
        }
    }

    /// Sends the id at once, so that a reader who reconnects before the first entry misses nothing.
    async fn skip_to_now(&mut self) -> Result<(), ApiError> {
        self.cursors = Cursors { events: Some("now".into()), inbox: Some("now".into()), ..Cursors::default() };
        self.send_inbox().await?;
        self.send_events().await?;
        self.send(format!("id: {}\n\n", self.id())).await;
        Ok(())
    }

    fn id(&self) -> String {
        serde_urlencoded::to_string(&self.cursors).expect("cursors are flat")
    }

    async fn read_inbox(&self, after: Option<String>) -> Result<Inbox, ApiError> {
        self.node.call(Request::Inbox(CursorQuery { after, wait: None })).await.map(body_of!(Inbox))
    }

    /// Sends one page, and says whether there may be another.
    async fn send_inbox(&mut self) -> Result<bool, ApiError> {
        let (after, had, of) = (self.cursors.inbox.take(), self.cursors.had.take(), self.cursors.of.take());
        let is_page_shared = of.is_some() && self.read_inbox(of).await.is_ok_and(|rest| !rest.rewound);
        match self.read_inbox(after.clone()).await {
            Ok(mut page) => {
                let may_be_more = !page.entries.is_empty();
                let is_rewound = page.rewound || (had.is_some() && !is_page_shared);
                let had = had.filter(|_| !is_rewound).unwrap_or(0);
                self.tell_if_rewound(is_rewound).await;
                let mut passed = page.entries.drain(..had.min(page.entries.len())).count();
                (self.cursors.inbox, self.cursors.of) = (after, Some(page.next.clone()));
                while page.entries.len() > PAGE_EVENTS as usize {
                    let part = Vec::from_iter(page.entries.drain(..PAGE_EVENTS as usize));
                    passed += part.len();
                    self.cursors.had = Some(passed);
                    self.send_page("inbox", part).await;
                }
                (self.cursors.inbox, self.cursors.had, self.cursors.of) = (Some(page.next), None, None);
                self.send_page("inbox", page.entries).await;
                Ok(may_be_more)
            }
            Err(error) if error.code == ErrorCode::WrongTier => Ok(false),
            Err(error) => self.start_again(after, error).await,
        }
    }

    /// Sends one page, and says whether there may be another.
    async fn send_events(&mut self) -> Result<bool, ApiError> {
        let after = self.cursors.events.take();
        let query =
            EventsQuery { class: self.class, after: after.clone(), limit: Some(PAGE_EVENTS), ..Default::default() };
        match self.node.call(Request::Events(query)).await.map(body_of!(Events)) {
            Ok(page) => {
                self.tell_if_rewound(page.rewound).await;
                self.cursors.events = Some(page.next);
                self.send_page("event", page.events).await;
                Ok(page.more)
            }
            Err(error) => self.start_again(after, error).await,
        }
    }

    async fn tell_if_rewound(&self, is_rewound: bool) {
        if is_rewound {
            self.send(resync("unknown_id")).await;
        }
    }

    /// If it was the cursor that the node refused, that log is read again from its start.
    async fn start_again(&self, cursor: Option<String>, error: ApiError) -> Result<bool, ApiError> {
        if cursor.is_none() || error.code != ErrorCode::BadRequest {
            return Err(error);
        }
        self.send(resync("unknown_id")).await;
        Ok(true)
    }

    /// Cursors mark the ends of pages, so only the last entry carries an id.
    async fn send_page(&self, name: &str, mut entries: Vec<impl Serialize>) {
        let Some(last) = entries.pop().map(|last| message(name, &last, Some(&self.id()))) else { return };
        let text = entries.into_iter().map(|entry| message(name, &entry, None)).chain([last]).collect();
        self.send(text).await;
    }

    /// Failures are left to `open`, which ends the stream once its reader has gone.
    async fn send(&self, text: String) {
        if self.write(text).await || !self.is_read_within(STALL).await {
            // It can't wait until the reader is back, as the connection may be cut before then.
            self.write(resync("slow_reader")).await;
            self.is_read_within(Duration::MAX).await;
        }
    }

    /// Returns whether the connection has stalled meanwhile.
    async fn write(&self, text: String) -> bool {
        let (mut rest, mut has_stalled) = (self.account.hold(text.into()), false);
        while !rest.is_empty() {
            let start = Instant::now();
            let length = if self.socket.is_some() { rest.len().min(PIECE_BYTES) } else { rest.len() };
            let _ = self.out.send(rest.split_to(length)).await;
            // What is read next is fresh only if nothing waits ahead of it.
            if let Some(socket) = &self.socket
                && self.out.reserve().await.is_ok()
            {
                let _ = socket.drained().await;
            }
            has_stalled |= start.elapsed() >= STALL;
        }
        has_stalled
    }

    /// Waits until a reader on this machine has read all, or has taken too long over one piece.
    async fn is_read_within(&self, patience: Duration) -> bool {
        while let Some(socket) = self.socket.as_ref().filter(|_| self.is_local)
            && let Some(unread @ 1..) = socket.unread()
        {
            if !matches!(timeout(patience, socket.read_down_to(unread.saturating_sub(PIECE_BYTES))).await, Ok(Ok(()))) {
                return false;
            }
        }
        true
    }
}

fn message(name: &str, data: &impl Serialize, id: Option<&str>) -> String {
    let data = serde_json::to_string(data).expect("API types have string keys");
    let id = id.map(|id| format!("id: {id}\n")).unwrap_or_default();
    format!("event: {name}\n{id}data: {data}\n\n")
}

fn resync(reason: &str) -> String {
    message("resync", &json!({ "reason": reason }), None)
}

/// Names the reads whose answers may have changed: all of them at first, and after the node has restarted.
fn notice(known: Option<&Revisions>, now: &Revisions) -> String {
    let parts = |revisions: &Revisions| {
        let &Revisions { status, roster, readings, commands, roll_calls, maydays, messages, .. } = revisions;
        [
            ("status", status),
            ("roster", roster),
            ("positions", readings),
            ("summary", readings + roster + commands),
            ("commands", commands),
            ("roll_calls", roll_calls),
            ("maydays", maydays),
            ("messages", messages),
        ]
    };
    let known = known.filter(|known| known.boot == now.boot).map(parts);
    let changed = parts(now).into_iter().filter(|part| !known.is_some_and(|known| known.contains(part)));
    match changed.map(|(name, _)| name).collect::<Vec<_>>().as_slice() {
        [] => ":\n\n".to_owned(),
        parts => message("changed", &json!({ "parts": parts }), None),
    }
}
