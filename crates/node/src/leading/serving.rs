//! The relay's side: the calls that it has taken, until their deadlines.
//!
//! A radio sends the writes of a lane in turn, so a new one ends all before it, even those of an earlier start. Only the last is kept.

use std::collections::BTreeMap;

use echelon_api::{ApiError, ErrorCode, Reply, Request};
use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use super::coding::{Aside, Told, deflate, key_of, lane_of, pack_outcome, unpack_request};
use super::folding::Folding;
use super::{Asker, SetbackMark, TRIES_FOR, WAIT_S_MAX};
use crate::RequestId;
use crate::client::{Outcome, is_for_leaders};
use crate::replica::Replica;
use crate::wire::{Age, Call, CallId, Lane, RelayTime};

/// For each leader, within their deadlines.
const READS_MAX: usize = 256;
/// Each link takes a reply whole before the next begins. A page is cut to take so long on all of them, if none loses anything.
const PAGE_TAKES_S: f64 = 2.0;
/// A crew's roll call is never cut.
const PAGE_BYTES_MIN: usize = 1_500;
/// It is far within what an item holds.
const PAGE_BYTES_MAX: usize = 16 << 10;
/// Clocks drift, and the radio may have last asked the time days ago.
const DEADLINE_SLACK: Time = 60 * SECOND;
/// A leader's reads take a quarter of the air at most.
const REST_PER_AIRTIME: Time = 4;
/// Drivers count their requests' ids up from zero, and these go down from the top.
const FIRST_ID: RequestId = RequestId::MAX;

/// Where a response goes.
#[derive(Clone)]
pub struct Caller {
    pub id: CallId,
    /// From the radio to the relay's neighbour.
    pub path: Vec<NodeId>,
    pub lane: Lane,
    /// The rate of the slowest radio on the way.
    pub kbps: f64,
}

impl Caller {
    fn page_bytes(&self) -> usize {
        ((self.kbps * 125.0 * PAGE_TAKES_S) as usize / self.path.len()).clamp(PAGE_BYTES_MIN, PAGE_BYTES_MAX)
    }
}

enum Stage {
    /// A read, which waits for its leader's share of the air.
    Resting(Box<Request>, Asker),
    Running(RequestId),
    /// A write keeps its outcome, so that a late copy of one that was refused can't be taken.
    Done(Option<Vec<u8>>),
}

struct Held {
    caller: Caller,
    unit: NodeId,
    aside: Aside,
    /// For a roll call, whose details are to come first.
    from: Option<String>,
    /// Such a read is charged like any other, but waits only for those of its kind. They have half of the share at most.
    is_of_newest_maydays: bool,
    came_at: Time,
    until: Time,
    mark: Option<SetbackMark>,
    stage: Stage,
}

pub enum Taken {
    /// It has no deadline or turn that holds here.
    NeedsTime,
    Again(Vec<u8>),
    Nothing,
    /// It has been given an id. Its outcome is to be handed to [`Serving::finish`].
    Refused(RequestId, ApiError),
}

/// A request for the node to take as a client's.
pub struct Due {
    pub id: RequestId,
    pub asker: Asker,
    pub request: Request,
    /// For a cancellation, the other routes that its caller saw standing.
    pub rivals: Vec<String>,
}

#[derive(Default)]
struct Turns {
    given: u64,
    /// That of each lane's last write.
    taken: BTreeMap<Lane, u64>,
}

#[derive(Default)]
pub struct Serving {
    /// Those of the leaders that have called in this start.
    pub keys: BTreeMap<NodeId, [u8; 32]>,
    calls: BTreeMap<(NodeId, CallId), Held>,
    turns: BTreeMap<NodeId, Turns>,
    /// By leader, and whether it is the rest for the newest maydays.
    rests_until: BTreeMap<(NodeId, bool), Time>,
    ids_given: u64,
}

fn parse(call: &Call, caller: &Caller) -> Outcome<(Request, Aside)> {
    let request = unpack_request(&call.request).filter(|(request, _)| is_for_leaders(request));
    let (mut request, aside) =
        request.ok_or_else(|| ApiError::new(ErrorCode::Forbidden, "a leader can't ask that of a relay"))?;
    if let Some(key) = key_of(&mut request) {
        *key = Some(format!("leader {} {}", call.leader.0, hex::encode(call.key.unwrap_or(call.id))));
    }
    let wait = match &mut request {
        Request::RollCall { query, .. } => query.wait.as_mut(),
        Request::Maydays(query) => {
            // The next call must not wait long behind a first page.
            query.air_bytes = Some(caller.page_bytes() / if query.from.is_none() { 2 } else { 1 });
            query.wait.as_mut()
        }
        _ => None,
    };
    wait.into_iter().for_each(|wait| *wait = wait.min(WAIT_S_MAX));
    Ok((request, aside))
}

impl Serving {
    fn next_id(&mut self) -> RequestId {
        self.ids_given += 1;
        FIRST_ID - self.ids_given
    }

    /// Its signature has been checked. `clock` is this relay's, and `right` says whether the radio leads it now.
    pub fn take(&mut self, now: Time, clock: RelayTime, call: &Call, caller: Caller, right: Outcome<()>) -> Taken {
        let left = call.deadline.filter(|it| it.start == clock.start).map(|it| it.uptime() - clock.uptime());
        let Some(left) = left.filter(|left| (1..=TRIES_FOR + DEADLINE_SLACK).contains(left)) else {
            return Taken::NeedsTime;
        };
        if let Some(held) = self.calls.get_mut(&(call.leader, call.id)) {
            (held.caller, held.until) = (caller, held.until.max(now + left + SECOND));
            return if let Stage::Done(Some(outcome)) = &held.stage {
                Taken::Again(outcome.clone())
            } else {
                Taken::Nothing
            };
        }
        let (request, leader, lane) = (parse(call, &caller), call.leader, caller.lane);
        // Its lane is not signed, and a relay on the way that changes that has withheld it.
        if request.as_ref().is_ok_and(|(request, _)| lane_of(request) != lane) {
            return Taken::Nothing;
        }
        let is_alike = |key: &(NodeId, CallId), held: &Held| (key.0, held.caller.lane) == (leader, lane);
        if lane != Lane::Reads {
            let turns = self.turns.entry(leader).or_default();
            if turns.taken.get(&lane) >= Some(&call.turn) {
                return Taken::NeedsTime;
            }
            turns.taken.insert(lane, call.turn);
            turns.given = turns.given.max(call.turn);
            self.calls.retain(|key, held| !is_alike(key, held));
        } else if self.calls.iter().filter(|(key, held)| is_alike(key, held)).count() >= READS_MAX {
            let message = "the relay has too many of this radio's reads; try again shortly";
            return Taken::Again(pack_outcome(&Err(ApiError::new(ErrorCode::Busy, message)).into()));
        }
        let is_of_newest_maydays = matches!(&request, Ok((Request::Maydays(query), _)) if query.from.is_none());
        let (mut aside, mut from) = Default::default();
        let (stage, taken) = match right.and(request) {
            Ok((request, beside)) => {
                // A write's deadline is `TRIES_FOR` after it was asked, and the clock is read to the second.
                let asked_at = (now + left - TRIES_FOR - SECOND).min(now);
                let asker = Asker { leader, asked_at, has_read: beside.mark };
                from = if let Request::RollCall { query, .. } = &request { query.from.clone() } else { None };
                aside = beside;
                (Stage::Resting(request.into(), asker), Taken::Nothing)
            }
            Err(error) => {
                let id = self.next_id();
                (Stage::Running(id), Taken::Refused(id, error))
            }
        };
        let until = now + left + SECOND;
        let held =
            Held { caller, unit: call.unit, aside, from, is_of_newest_maydays, came_at: now, until, mark: None, stage };
        self.calls.insert((leader, call.id), held);
        taken
    }

    /// For a response. Only one that lets a write follow needs a new one, and a low one takes fewer bytes.
    pub fn turn_for(&mut self, leader: NodeId, is_new: bool) -> u64 {
        let turns = self.turns.entry(leader).or_default();
        turns.given = turns.given.saturating_add(is_new.into());
        turns.given
    }

    pub fn next_due(&mut self, now: Time) -> Option<Due> {
        self.calls.retain(|_, held| held.until > now || matches!(held.stage, Stage::Running(_)));
        self.rests_until.retain(|_, until| *until > now);
        let is_due = |(leader, _): &(NodeId, CallId), held: &Held| {
            matches!(held.stage, Stage::Resting(..))
                && (held.caller.lane != Lane::Reads
                    || !self.rests_until.contains_key(&(*leader, held.is_of_newest_maydays)))
        };
        let (&key, _) =
            self.calls.iter().filter(|(key, held)| is_due(key, held)).min_by_key(|(_, held)| held.came_at)?;
        let id = self.next_id();
        let held = self.calls.get_mut(&key)?;
        match std::mem::replace(&mut held.stage, Stage::Running(id)) {
            Stage::Resting(request, asker) => {
                Some(Due { id, asker, request: *request, rivals: held.aside.rivals.take().unwrap_or_default() })
            }
            _ => None,
        }
    }

    /// The mark goes back with the reply to this request.
    pub fn set_mark(&mut self, id: RequestId, mark: Option<SetbackMark>) {
        let is_it = |held: &&mut Held| matches!(held.stage, Stage::Running(running) if running == id);
        self.calls.values_mut().filter(is_it).for_each(|held| held.mark = mark);
    }

    pub fn has_given(&self, id: RequestId) -> bool {
        id >= FIRST_ID - self.ids_given && id != FIRST_ID
    }

    /// Returns whom to tell, how long the call was held, and what to say.
    pub fn finish(
        &mut self,
        now: Time,
        id: RequestId,
        outcome: Outcome<Reply>,
        replica: &Replica,
    ) -> Option<(Caller, Age, Vec<u8>)> {
        let is_it = |(_, held): &(_, &mut Held)| matches!(held.stage, Stage::Running(running) if running == id);
        let (&(leader, _), held) = self.calls.iter_mut().find(is_it)?;
        let bytes = pack_outcome(&held.tell(outcome, replica));
        let is_read = held.caller.lane == Lane::Reads;
        held.stage = Stage::Done((!is_read).then(|| bytes.clone()));
        if is_read {
            let airtime = (bytes.len() as f64 * 8e-3 / held.caller.kbps * SECOND as f64) as Time;
            *self.rests_until.entry((leader, false)).or_insert(now) += REST_PER_AIRTIME * airtime;
            if held.is_of_newest_maydays {
                *self.rests_until.entry((leader, true)).or_insert(now) += 2 * REST_PER_AIRTIME * airtime;
            }
        }
        Some((held.caller.clone(), Age::at_most(now - held.came_at), bytes))
    }
}

impl Held {
    fn tell(&self, outcome: Outcome<Reply>, replica: &Replica) -> Told {
        let Ok(Reply::RollCall(call)) = outcome else { return outcome.into() };
        // The radio has the roster of its whole division.
        let named = replica.members(self.unit).minus(&self.aside.unnamed.clone().unwrap_or_default());
        let told = |call, folded| Told { outcome: Ok(Reply::RollCall(call)), mark: self.mark, folded: Some(folded) };
        let fits = |told: &Told| deflate(told).len() <= self.caller.page_bytes();
        Folding::new(replica, named, call).cut(self.from.as_deref(), told, fits)
    }
}
