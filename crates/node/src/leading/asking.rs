//! The radio's side: its calls that are under way, and what became of its last writes.
//!
//! Nothing on the way keeps calls in order, so a write stays on the radio until the one before it is over. The relay acts on no copy of that
//! one afterwards. Accounts have a queue of their own, so that no evacuation waits for them.

use std::collections::{BTreeMap, BTreeSet};

use echelon_api::{ApiError, CommandKind, ErrorCode, LeaderRequest, Reply, Request, RequestKind, RequestState};
use echelon_crdt::{Incarnation, MILLISECOND, SECOND, Time};
use echelon_incident::NodeId;

use super::coding::{Aside, Told, key_of, lane_of, pack_request, unpack_outcome};
use super::seen::{Recent, Seen};
use super::{TRIES_FOR, WAIT_S_MAX};
use crate::RequestId;
use crate::client::Outcome;
use crate::replica::Replica;
use crate::wire::{Call, CallId, Lane, RelayTime, Response};

/// A write's client is then told that it has no outcome yet.
const CLIENT_WAITS: Time = 10 * SECOND;
const READ_LASTS: Time = (WAIT_S_MAX as Time + 9) * SECOND;
/// Each link sends a call until it has crossed, so a second try is only for one that died with a relay or a session.
const TRY_AGAIN_AFTER: [Time; 2] = [5 * SECOND, 30 * SECOND];
/// And so much later for each byte, so that the tries of a long one don't pile up on a slow radio.
const TRY_AGAIN_PER_BYTE: Time = 10 * MILLISECOND;
const ASKS_TIME_EVERY: Time = 30 * SECOND;
/// For each relay, and each of these: evacuations and cancellations, notices, accounts, and reads.
const UNDER_WAY_MAX: usize = 16;
const FINISHED_KEPT: usize = 16;

/// What a relay's last response said.
struct Clock {
    start: Incarnation,
    /// On this node's clock. It is never too early, so no deadline is too late.
    started_at: Time,
    has_key: bool,
    turn: u64,
}

struct Ask {
    id: CallId,
    unit: NodeId,
    key: Option<CallId>,
    /// With none, it only asks the time.
    request: Option<Request>,
    /// As it was when this was asked.
    aside: Aside,
    lane: Lane,
    /// Each with when it is given up on.
    clients: Vec<(RequestId, Time)>,
    asked_at: Time,
    until: Time,
    try_at: Option<Time>,
    /// When it first left the radio in a form that a relay would act on, and the starts of the relay that would.
    sent: Option<(Time, BTreeSet<Incarnation>)>,
    /// Once it is over, the relay's order or refusal.
    outcome: Option<Outcome<String>>,
}

/// A client's call is over.
pub enum Ended {
    Answered(RequestId, NodeId, Box<Outcome<Reply>>),
    /// A write, which the radio may still be sending.
    Unsettled {
        client: RequestId,
        unit: NodeId,
        has_left: bool,
    },
    /// A read that the relay has not answered.
    Unanswered(RequestId, NodeId, Request),
}

#[derive(Default)]
pub struct Asking {
    clocks: BTreeMap<NodeId, Clock>,
    under_way: Vec<Ask>,
    /// The last writes that are over, the oldest first.
    finished: Vec<Ask>,
    seen: Seen,
    /// By key, the relay that may have taken a write. Only that one is sure to know a repeat.
    takers: Recent<CallId, NodeId>,
    /// It rises whenever `requests` may have changed.
    pub revision: u64,
}

/// It takes the key out of a write, and gives its hash.
fn take_key(request: &mut Request) -> Option<CallId> {
    blake3::hash(key_of(request)?.take()?.as_bytes()).as_bytes().first_chunk().copied()
}

fn is_notice(request: &Request) -> bool {
    matches!(request, Request::Issue { command, .. } if command.kind == CommandKind::Notice)
}

impl Ask {
    fn new(now: Time, id: CallId, unit: NodeId, lasts: Time) -> Self {
        let (key, request, aside, clients, sent, outcome) = Default::default();
        let (asked_at, until, try_at) = (now, now + lasts, Some(now));
        Self { id, unit, key, request, aside, lane: Lane::Reads, clients, asked_at, until, try_at, sent, outcome }
    }

    fn is_write(&self) -> bool {
        self.lane != Lane::Reads
    }

    /// `None` unless it is a write.
    fn queue(&self) -> Option<(NodeId, Lane)> {
        self.is_write().then_some((self.unit, self.lane))
    }

    fn state(&self) -> RequestState {
        match &self.outcome {
            Some(Ok(_)) => RequestState::Given,
            Some(Err(error)) if error.code != ErrorCode::OutcomeUnknown => RequestState::NotSent,
            None if self.sent.is_none() => RequestState::NotSent,
            _ => RequestState::Unknown,
        }
    }

    /// A refusal speaks only for the start of the relay that gave it.
    fn weigh(&self, outcome: Outcome<Reply>, start: Incarnation) -> Outcome<Reply> {
        let had_other_chance = self.sent.iter().flat_map(|(_, starts)| starts).any(|&other| other != start);
        outcome.map_err(|error| match self.is_write() && had_other_chance {
            true => ApiError::new(
                ErrorCode::OutcomeUnknown,
                format!("the relay has restarted, and may have taken this before that. It now says: {error}"),
            ),
            false => error,
        })
    }
}

impl Asking {
    /// The relay that has been asked a write with this key, unless it is known not to have taken it.
    pub fn taker_of(&self, request: &Request) -> Option<NodeId> {
        let key = take_key(&mut request.clone())?;
        let waiting = self.under_way.iter().find(|ask| ask.key == Some(key));
        waiting.map(|ask| ask.unit).or(self.takers.get(&key).copied())
    }

    /// The other routes that the relays have shown beside an order.
    pub fn rivals_shown(&self, order: &String) -> &[String] {
        self.seen.rivals.get(order).map_or(&[], Vec::as_slice)
    }

    /// Whether this radio has asked to cancel an order, and has not been refused.
    pub fn has_cancelled(&self, order: &str) -> bool {
        let asked =
            self.under_way.iter().chain(self.finished.iter().filter(|ask| ask.state() != RequestState::NotSent));
        asked.into_iter().any(|ask| matches!(&ask.request, Some(Request::Cancel { id, .. }) if id == order))
    }

    /// `id` is random. The same write again, while it is under way, waits for the first. Without a key, it is the same only if nothing was
    /// asked in between. `rivals` are for a cancellation.
    pub fn begin(
        &mut self,
        now: Time,
        id: CallId,
        client: RequestId,
        unit: NodeId,
        (mut request, rivals): (Request, Option<Vec<String>>),
    ) -> Outcome<()> {
        let (key, lane) = (take_key(&mut request), lane_of(&request));
        let is_write = lane != Lane::Reads;
        let client = (client, now + if is_write { CLIENT_WAITS } else { READ_LASTS });
        let ahead = self.under_way.iter_mut().rev().filter(|ask| ask.queue() == Some((unit, lane)));
        let mut ahead = ahead.take(if key.is_some() { usize::MAX } else { 1 });
        if let Some(ask) = ahead.find(|ask| (ask.key, ask.request.as_ref()) == (key, Some(&request))) {
            ask.clients.push(client);
            return Ok(());
        }
        let mark = match &request {
            Request::Account { id, .. } => self.seen.marks.get(&(unit, id.clone())).copied(),
            _ => None,
        };
        let aside = Aside { mark, rivals, unnamed: None };
        if pack_request(&request, &aside).len() > Call::REQUEST_BYTES_MAX {
            let message =
                "this is too long to send from a leader's radio, so nothing was sent; name units, or fewer devices";
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let is_alike = |ask: &&Ask| {
            (ask.unit, ask.lane, ask.request.as_ref().map(is_notice)) == (unit, lane, Some(is_notice(&request)))
        };
        if self.under_way.iter().filter(is_alike).count() >= UNDER_WAY_MAX {
            let message =
                format!("{UNDER_WAY_MAX} such calls are waiting for the relay, so this one was not sent; use voice");
            return Err(ApiError::new(ErrorCode::Busy, message));
        }
        let ask = Ask::new(now, id, unit, if is_write { TRIES_FOR } else { READ_LASTS });
        self.under_way.push(Ask { key, request: Some(request), aside, lane, clients: vec![client], ..ask });
        self.revision += u64::from(is_write);
        Ok(())
    }

    pub fn lacks_clock_of(&self, unit: NodeId) -> bool {
        self.clocks.get(&unit).is_none_or(|clock| !clock.has_key) && self.under_way.iter().all(|ask| ask.unit != unit)
    }

    pub fn ask_time(&mut self, now: Time, id: CallId, unit: NodeId) {
        self.under_way.push(Ask::new(now, id, unit, ASKS_TIME_EVERY));
    }

    /// A write goes on without its client.
    pub fn forget(&mut self, client: RequestId) {
        self.under_way.iter_mut().for_each(|ask| ask.clients.retain(|&(other, _)| other != client));
        self.under_way.retain(|ask| ask.is_write() || ask.request.is_none() || !ask.clients.is_empty());
    }

    /// The places of the calls that are to be sent now.
    fn due(&self, now: Time) -> Vec<usize> {
        let mut taken = BTreeSet::new();
        let mut is_due = |ask: &Ask| {
            ask.queue().is_none_or(|queue| taken.insert(queue))
                && now < ask.until
                && ask.try_at.is_some_and(|at| at <= now)
        };
        (0..self.under_way.len()).filter(|&place| is_due(&self.under_way[place])).collect()
    }

    /// The units for which a call is due.
    pub fn units_due(&self, now: Time) -> BTreeSet<NodeId> {
        self.due(now).into_iter().map(|place| self.under_way[place].unit).collect()
    }

    /// For a unit that this radio no longer leads. Those writes that have not left it never will.
    pub fn refuse_unsent(&mut self, unit: NodeId, refusal: &ApiError) -> Vec<Ended> {
        let is_unsent = |ask: &mut Ask| ask.unit == unit && ask.is_write() && ask.sent.is_none();
        let mut ended = Vec::new();
        for mut ask in Vec::from_iter(self.under_way.extract_if(.., is_unsent)) {
            ended.extend(
                ask.clients.drain(..).map(|(client, _)| Ended::Answered(client, unit, Err(refusal.clone()).into())),
            );
            self.finish(Ask { outcome: Some(Err(refusal.clone())), ..ask });
        }
        ended
    }

    /// Each call that is due for a unit, with its lane, and whether the relay has this radio's key. They count as sent.
    pub fn take_due(&mut self, now: Time, leader: NodeId, unit: NodeId) -> Vec<(Call, Lane, bool)> {
        let (clock, due, mut calls) = (self.clocks.get(&unit), self.due(now), Vec::new());
        for (_, ask) in self.under_way.iter_mut().enumerate().filter(|(at, ask)| ask.unit == unit && due.contains(at)) {
            let whole = clock.zip(ask.request.as_ref());
            let deadline = whole.map(|(clock, _)| RelayTime::new(clock.start, ask.until - clock.started_at));
            if let Some(deadline) = deadline {
                self.revision += u64::from(ask.is_write() && ask.sent.is_none());
                ask.sent.get_or_insert((now, BTreeSet::new())).1.insert(deadline.start);
            }
            let request = whole.map(|(_, request)| pack_request(request, &ask.aside)).unwrap_or_default();
            let [least, most] = TRY_AGAIN_AFTER;
            let pause = ((now - ask.asked_at) / 4).clamp(least, most) + request.len() as Time * TRY_AGAIN_PER_BYTE;
            ask.try_at = ask.is_write().then_some(now + pause);
            let turn = clock.filter(|_| ask.is_write()).map_or(0, |clock| clock.turn);
            let call = Call { leader, unit, id: ask.id, key: ask.key, deadline, turn, request };
            calls.push((call, ask.lane, clock.is_some_and(|clock| clock.has_key)));
        }
        calls
    }

    /// The unit that must have signed a response with this id.
    pub fn unit_of(&self, id: CallId) -> Option<NodeId> {
        self.under_way.iter().find(|ask| ask.id == id).map(|ask| ask.unit)
    }

    /// Its signature has been checked.
    pub fn take_response(&mut self, now: Time, response: &Response, replica: &Replica) -> Vec<Ended> {
        let Some(place) = self.under_way.iter().position(|ask| ask.id == response.id) else { return Vec::new() };
        let (ask, start, started_at) = (&mut self.under_way[place], response.now.start, now - response.now.uptime());
        let known = self.clocks.get(&ask.unit).filter(|clock| clock.start == start);
        let turn = known.map_or(0, |clock| clock.turn).max(response.turn);
        self.clocks.insert(ask.unit, Clock { start, started_at, has_key: response.has_key, turn });
        // A start that had ended before the call left can't have acted on it.
        if let Some((_, starts)) = ask.sent.as_mut().filter(|(at, _)| started_at < *at) {
            starts.retain(|&other| other == start);
        }
        let on_the_way = now - ask.sent.as_ref().map_or(ask.asked_at, |&(at, _)| at) - response.held.span();
        let told = response.outcome.as_deref().and_then(|bytes| unpack_outcome(bytes, on_the_way));
        let Some(Told { mut outcome, mark, folded }) = told else {
            ask.try_at = ask.request.is_some().then_some(now);
            return Vec::new();
        };
        if let (Some(folded), Ok(Reply::RollCall(call))) = (folded, &mut outcome)
            && let Err(unnamed) = folded.unfold(replica, call)
        {
            // To the relay it is a new call, which has nothing to wait for.
            ask.id = u64::from_be_bytes(ask.id).wrapping_add(1).to_be_bytes();
            ask.aside.unnamed.get_or_insert_default().insert_all(&unnamed);
            if let Some(Request::RollCall { query, .. }) = &mut ask.request {
                query.wait = None;
            }
            (ask.try_at, ask.sent) = (Some(now), None);
            return Vec::new();
        }
        let mut ask = self.under_way.remove(place);
        if let (Ok(reply), false) = (&outcome, ask.clients.is_empty()) {
            self.seen.note(reply);
            if let Some(Request::RollCall { id, .. }) = &ask.request {
                self.seen.marks.set((ask.unit, id.clone()), mark);
            }
        }
        let (outcome, unit) = (ask.weigh(outcome, start), ask.unit);
        let ended =
            ask.clients.drain(..).map(|(client, _)| Ended::Answered(client, unit, outcome.clone().into())).collect();
        ask.outcome = Some(outcome.map(|reply| match reply {
            Reply::Issued(issued) => issued.id,
            Reply::Cancelled(command) => command.id,
            Reply::Accounted(account) => account.id,
            _ => String::new(),
        }));
        self.finish(ask);
        ended
    }

    fn finish(&mut self, ask: Ask) {
        if let Some(key) = ask.key.filter(|_| ask.state() != RequestState::NotSent) {
            self.takers.set(key, Some(ask.unit));
        }
        if ask.is_write() {
            self.finished.drain(..self.finished.len().saturating_sub(FINISHED_KEPT - 1));
            self.finished.push(ask);
            self.revision += 1;
        }
    }

    /// Ends the calls whose time is up, and the reads for units that are out of reach.
    pub fn give_up(&mut self, now: Time, is_in_reach: impl Fn(NodeId) -> bool) -> Vec<Ended> {
        let mut ended = Vec::new();
        for ask in &mut self.under_way {
            let Some(request) = &ask.request else { continue };
            let is_over = ask.until <= now || !(ask.is_write() || is_in_reach(ask.unit));
            ask.until = if is_over { ask.until.min(now) } else { ask.until };
            let is_write = ask.is_write();
            for (client, _) in ask.clients.extract_if(.., |&mut (_, until)| is_over || until <= now) {
                ended.push(match is_write {
                    true => Ended::Unsettled { client, unit: ask.unit, has_left: ask.sent.is_some() },
                    false => Ended::Unanswered(client, ask.unit, request.clone()),
                });
            }
        }
        Vec::from_iter(self.under_way.extract_if(.., |ask| ask.until <= now))
            .into_iter()
            .for_each(|ask| self.finish(ask));
        ended
    }

    /// The writes, the newest first.
    pub fn requests(&self, now: Time, name: impl Fn(NodeId) -> String) -> Vec<LeaderRequest> {
        let all = self.finished.iter().map(|ask| (ask, false)).chain(self.under_way.iter().map(|ask| (ask, true)));
        let show = |(ask, trying): (&Ask, bool)| {
            let (kind, text) = match ask.request.as_ref()? {
                Request::Issue { command, .. } if command.kind == CommandKind::Evacuate => {
                    (RequestKind::Evacuate, &command.text)
                }
                Request::Issue { command, .. } => (RequestKind::Notice, &command.text),
                Request::Cancel { id, .. } => (RequestKind::Cancel, id),
                Request::Account { account, .. } => (RequestKind::Account, &account.text),
                _ => return None,
            };
            Some(LeaderRequest {
                id: hex::encode(ask.id),
                unit: name(ask.unit),
                kind,
                text: text.clone(),
                state: ask.state(),
                trying,
                order: ask.outcome.clone().and_then(Result::ok),
                error: ask.outcome.clone().and_then(Result::err).map(|error| error.message),
                age_ms: ((now - ask.asked_at) / MILLISECOND) as u64,
            })
        };
        let mut requests = Vec::from_iter(all.rev().filter_map(show));
        requests.sort_by_key(|request| request.age_ms);
        requests
    }
}
