//! The relay's side: the calls that it has taken, until their deadlines.

use std::collections::BTreeMap;

use echelon_api::{ApiError, ErrorCode, Reply, Request};
use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use super::coding::{key_of, pack_outcome, unpack_request};
use super::{Asker, SetbackMark, TRIES_FOR, WAIT_S_MAX};
use crate::RequestId;
use crate::client::{Outcome, is_for_leaders};
use crate::wire::{Age, Call, CallId, RelayTime};

/// For each leader. Any more are dropped, and their radio sends them again.
const CALLS_MAX: usize = 256;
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
    pub is_urgent: bool,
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
    is_write: bool,
    came_at: Time,
    until: Time,
    /// For a roll call. It is taken before the reply is made, so it stands for nothing that the reply lacks.
    mark: Option<SetbackMark>,
    stage: Stage,
}

pub enum Taken {
    /// It has no deadline that holds here.
    NeedsTime,
    Again(Vec<u8>),
    Nothing,
    /// It has been given an id. Its outcome is to be handed to [`Serving::finish`].
    Refused(RequestId, ApiError),
}

#[derive(Default)]
pub struct Serving {
    /// Those of the leaders that have called in this start.
    pub keys: BTreeMap<NodeId, [u8; 32]>,
    calls: BTreeMap<(NodeId, CallId), Held>,
    rests_until: BTreeMap<NodeId, Time>,
    ids_given: u64,
}

fn parse(call: &Call) -> Outcome<(Request, Option<SetbackMark>)> {
    let request = unpack_request(&call.request).filter(|(request, _)| is_for_leaders(request));
    let (mut request, has_read) =
        request.ok_or_else(|| ApiError::new(ErrorCode::Forbidden, "a leader can't ask that of a relay"))?;
    if let Some(key) = key_of(&mut request) {
        *key = Some(format!("leader {} {}", call.leader.0, hex::encode(call.key.unwrap_or(call.id))));
    }
    let wait = match &mut request {
        Request::RollCall { query, .. } => query.wait.as_mut(),
        Request::Maydays(query) => query.wait.as_mut(),
        _ => None,
    };
    wait.into_iter().for_each(|wait| *wait = wait.min(WAIT_S_MAX));
    Ok((request, has_read))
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
        if self.calls.range((call.leader, [0; 8])..=(call.leader, [u8::MAX; 8])).count() >= CALLS_MAX {
            return Taken::Nothing;
        }
        let mut request = parse(call);
        let is_write = request.as_mut().map_or(true, |(request, _)| key_of(request).is_some());
        let (stage, taken) = match right.and(request) {
            Ok((request, has_read)) => {
                // A write's deadline is `TRIES_FOR` after it was asked, and the clock is read to the second.
                let asked_at = (now + left - TRIES_FOR - SECOND).min(now);
                (Stage::Resting(request.into(), Asker { leader: call.leader, asked_at, has_read }), Taken::Nothing)
            }
            Err(error) => {
                let id = self.next_id();
                (Stage::Running(id), Taken::Refused(id, error))
            }
        };
        self.calls.insert(
            (call.leader, call.id),
            Held { caller, is_write, came_at: now, until: now + left + SECOND, mark: None, stage },
        );
        taken
    }

    /// The next request for the node to take as a client's, with the leader who makes it.
    pub fn next_due(&mut self, now: Time) -> Option<(RequestId, Asker, Request)> {
        self.calls.retain(|_, held| held.until > now || matches!(held.stage, Stage::Running(_)));
        self.rests_until.retain(|_, until| *until > now);
        let is_due = |(leader, _): &(NodeId, CallId), held: &Held| {
            matches!(held.stage, Stage::Resting(..)) && (held.is_write || !self.rests_until.contains_key(leader))
        };
        let (&key, _) =
            self.calls.iter().filter(|(key, held)| is_due(key, held)).min_by_key(|(_, held)| held.came_at)?;
        let id = self.next_id();
        match std::mem::replace(&mut self.calls.get_mut(&key)?.stage, Stage::Running(id)) {
            Stage::Resting(request, asker) => Some((id, asker, *request)),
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

    /// Returns whom to tell, how long the call was held, and what to say. `kbps` is the rate of the slowest radio on the way.
    pub fn finish(
        &mut self,
        now: Time,
        id: RequestId,
        outcome: &Outcome<Reply>,
        kbps: f64,
    ) -> Option<(Caller, Age, Vec<u8>)> {
        let is_it = |(_, held): &(_, &mut Held)| matches!(held.stage, Stage::Running(running) if running == id);
        let (&(leader, _), held) = self.calls.iter_mut().find(is_it)?;
        let bytes = pack_outcome(outcome, held.mark);
        held.stage = Stage::Done(held.is_write.then(|| bytes.clone()));
        if !held.is_write {
            let airtime = (bytes.len() as f64 * 8e-3 / kbps * SECOND as f64) as Time;
            *self.rests_until.entry(leader).or_insert(now) += REST_PER_AIRTIME * airtime;
        }
        Some((held.caller.clone(), Age::at_most(now - held.came_at), bytes))
    }
}
