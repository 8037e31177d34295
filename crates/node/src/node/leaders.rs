//! Carries [leaders' calls](crate::leading) between clients, links and the parts that answer them.

use echelon_api::{ApiError, ErrorCode, Partial, Reply, Request};
use echelon_incident::NodeId;
use rand::Rng;

use super::Node;
use crate::client::Outcome;
use crate::leading::{Caller, Ended, Taken};
use crate::peer::{Class, Outbox};
use crate::signing::Statement;
use crate::wire::{Age, Call, CallProof, Hop, Leg, RelayTime, Remark, Response};
use crate::{Output, RequestId};

/// On one link. It is several times what the four leaders of each unit above a crew would have.
const QUEUED_MAX: usize = 64;

// On a leader's radio.
impl Node {
    /// Gives the request back if it is for this node itself.
    pub(super) fn pass_to_relay(&mut self, client: RequestId, request: Request) -> Option<Request> {
        let begun = match self.lookup().relay_for(&request) {
            Ok(None) => return Some(request),
            Ok(Some(unit)) => self.leading.asking.begin(self.now, self.random.random(), client, unit, request),
            Err(refusal) => Err(refusal),
        };
        self.outputs.extend(begun.err().map(|refusal| Output::Reply(client, Err(refusal))));
        self.drive_own_calls();
        None
    }

    pub(super) fn tick_leaders(&mut self) {
        for unit in self.lookup().units_led() {
            if self.leading.asking.lacks_clock_of(unit) {
                self.leading.asking.ask_time(self.now, self.random.random(), unit);
            }
        }
        self.drive_own_calls();
        self.serve_due_calls();
    }

    fn drive_own_calls(&mut self) {
        let reach = self.replica.reach();
        let ended = self.leading.asking.give_up(self.now, |unit| reach.contains(unit.0));
        ended.into_iter().for_each(|ended| self.end_call(ended));
        // What is kept back is known not to have been given.
        for unit in self.leading.asking.units_due(self.now) {
            let way = self.replicator().way_to(unit).filter(|_| self.replica.reach().contains(unit.0));
            let Some(way) = way else { continue };
            for (call, is_urgent, has_key) in self.leading.asking.take_due(self.now, self.me, unit) {
                let statement = Statement::Call(call.bytes());
                let proof = match has_key {
                    true => CallProof::Bare(statement.sign(&self.signing_key)),
                    false => CallProof::WithKey(statement.sign_as_radio(&self.credentials).into()),
                };
                self.send_hop(way, Hop { path: vec![self.me], is_urgent, leg: Leg::Out(call, proof) });
            }
        }
    }

    fn take_response(&mut self, response: &Response, signature: &ed25519_dalek::Signature) {
        let Some(unit) = self.leading.asking.unit_of(response.id) else { return };
        if !Statement::Response(self.me, response.bytes()).is_by(&self.incident, unit, signature) {
            return self.counters.signatures_refused += 1;
        }
        self.leading.asking.take_response(self.now, response).into_iter().for_each(|ended| self.end_call(ended));
        self.drive_own_calls();
    }

    fn end_call(&mut self, ended: Ended) {
        let (client, outcome) = match ended {
            Ended::Answered(client, outcome) => (client, *outcome),
            Ended::Unsettled { client, unit, has_left } => {
                let unit = self.lookup().name(unit);
                let so_far = match has_left {
                    true => format!("{unit} has not replied, so this may or may not have been given"),
                    false => {
                        format!("this has NOT been sent, as the relay of {unit} can't be reached, or has yet to answer")
                    }
                };
                let remark = format!(
                    "{so_far}. The radio keeps trying for five minutes, and its status says how that ends. Use voice now"
                );
                (client, Err(ApiError::new(ErrorCode::OutcomeUnknown, remark)))
            }
            Ended::Unanswered(client, unit, request) => return self.read_in_place_of(unit, client, request),
        };
        self.outputs.push_back(Output::Reply(client, outcome));
    }

    /// The radio gives the part of a roll call or of a list that it has.
    fn read_in_place_of(&mut self, unit: NodeId, client: RequestId, mut request: Request) {
        let has_waited = self.replica.reach().contains(unit.0);
        let wait = match &mut request {
            Request::RollCall { id, query } if self.lookup().find_command(id).is_ok() => &mut query.wait,
            Request::Maydays(query) => {
                query.unit = None;
                &mut query.wait
            }
            Request::Commands(query) => {
                query.unit = None;
                &mut None
            }
            _ => {
                let remark = format!(
                    "the relay of {} can't be reached, and this radio lacks that; ask by voice",
                    self.lookup().name(unit)
                );
                return self.outputs.push_back(Output::Reply(client, Err(ApiError::new(ErrorCode::OutOfView, remark))));
            }
        };
        *wait = wait.filter(|_| !has_waited);
        self.read_in_place.insert(client, unit);
        self.take_request(client, request);
    }

    /// Gives the outcome back unless it is of a leader's call on this relay.
    pub(super) fn review_reply(&mut self, id: RequestId, mut outcome: Outcome<Reply>) -> Option<Outcome<Reply>> {
        if self.leading.serving.has_given(id) {
            self.finish_call(id, &outcome);
            return None;
        }
        let lost = self.read_in_place.remove(&id).map(|unit| self.lookup().name(unit));
        let partial = match &mut outcome {
            Ok(Reply::RollCall(roll_call)) => Some(&mut roll_call.partial),
            Ok(Reply::Maydays(maydays)) => Some(&mut maydays.partial),
            Ok(Reply::Commands(commands)) => Some(&mut commands.partial),
            _ => None,
        };
        if let Some((unit, partial)) = lost.zip(partial) {
            let Partial { out_of_reach, .. } = partial.get_or_insert_default();
            out_of_reach.extend((!out_of_reach.contains(&unit)).then_some(unit));
        }
        Some(outcome)
    }
}

// On the relays.
impl Node {
    pub(super) fn take_hops(&mut self) {
        for (from, mut hop) in std::mem::take(&mut self.replicator.hops) {
            let next = match &hop.leg {
                Leg::Back(..) if hop.path.pop() != Some(self.me) => None,
                Leg::Back(response, signature) if hop.path.is_empty() => {
                    self.take_response(response, signature);
                    None
                }
                Leg::Back(..) => hop.path.last().copied(),
                Leg::Out(..) if self.replica.is_of_device() || hop.path.last() != Some(&from) => None,
                Leg::Out(call, proof) if call.unit == self.me => {
                    self.take_call(
                        call,
                        proof,
                        Caller { id: call.id, path: hop.path.clone(), is_urgent: hop.is_urgent },
                    );
                    None
                }
                Leg::Out(call, _) => {
                    hop.path.push(self.me);
                    self.replicator().way_to(call.unit).filter(|way| !hop.path.contains(way))
                }
            };
            if let Some(next) = next.filter(|_| self.may_pass_on(from, &hop)) {
                self.send_hop(next, hop);
            }
        }
    }

    /// The relay that gives a read's reply keeps it to its share of the air.
    fn may_pass_on(&mut self, from: NodeId, hop: &Hop) -> bool {
        let (leader, bytes) = (hop.path[0], postcard::to_stdvec(hop).expect("a hop serialises").len());
        let is_free = !hop.is_urgent && matches!(hop.leg, Leg::Back(..));
        !self.incident.units_naming(leader).is_empty()
            && (is_free || self.leading.allowances.admit(self.now, [from, leader], bytes))
    }

    fn send_hop(&mut self, to: NodeId, hop: Hop) {
        let class = match hop.leg {
            _ if hop.is_urgent => Class::Maydays,
            Leg::Out(..) => Class::Roster,
            Leg::Back(..) => Class::Repair,
        };
        let remark = Remark::Leader(hop.into());
        let has_room = |outbox: &Outbox| {
            outbox.count_remarks(|other| matches!(other, Remark::Leader(_))) < QUEUED_MAX
                && outbox.count_remarks(|other| *other == remark) == 0
        };
        self.peers.post(self.now, to, class, remark.clone(), has_room);
    }

    fn take_call(&mut self, call: &Call, proof: &CallProof, caller: Caller) {
        let (statement, leads) = (Statement::Call(call.bytes()), self.lookup().leads(call.leader, self.me));
        let keys = &mut self.leading.serving.keys;
        match proof {
            CallProof::WithKey(signed)
                if signed.radio == call.leader && statement.is_by_radio(&self.incident, signed) =>
            {
                keys.extend(leads.then_some((call.leader, signed.key)));
            }
            CallProof::WithKey(_) => return self.counters.signatures_refused += 1,
            CallProof::Bare(signature)
                if keys.get(&call.leader).is_some_and(|key| statement.is_under(key, signature)) => {}
            CallProof::Bare(_) => return self.respond(caller, false, Age::default(), None),
        }
        // A start may have yet to get back the change that names this leader, so the radio is left to try again.
        let is_sure = self.progress.ready && self.progress.has_whole_tree;
        if !leads && !is_sure {
            return;
        }
        let [leader, unit] = [call.leader, self.me].map(|node| self.lookup().name(node));
        let refusal = || {
            ApiError::new(
                ErrorCode::Forbidden,
                format!("{leader} does not lead {unit}, so nothing was done; ask command"),
            )
        };
        let (right, has_key) =
            (leads.then_some(()).ok_or_else(refusal), self.leading.serving.keys.contains_key(&call.leader));
        match self.leading.serving.take(self.now, self.relay_time(), call, caller.clone(), right) {
            Taken::NeedsTime => self.respond(caller, has_key, Age::default(), None),
            Taken::Again(outcome) => self.respond(caller, has_key, Age::default(), Some(outcome)),
            Taken::Refused(id, refusal) => self.finish_call(id, &Err(refusal)),
            Taken::Nothing => self.serve_due_calls(),
        }
    }

    fn serve_due_calls(&mut self) {
        while let Some((id, asker, request)) = self.leading.serving.next_due(self.now) {
            if let Request::RollCall { id: order, .. } = &request {
                let mark = self.lookup().mark_of_roll_call(order);
                self.leading.serving.set_mark(id, mark);
            }
            self.own.leaders.insert(id, asker);
            self.take_request(id, request);
        }
    }

    fn finish_call(&mut self, id: RequestId, outcome: &Outcome<Reply>) {
        self.own.leaders.remove(&id);
        let settings = &self.incident.settings;
        let kbps = settings.net.iter().map(|net| net.kbps).fold(settings.radio.kbps, f64::min);
        let Some((caller, held, bytes)) = self.leading.serving.finish(self.now, id, outcome, kbps) else { return };
        let has_key = self.leading.serving.keys.contains_key(&caller.path[0]);
        self.respond(caller, has_key, held, Some(bytes));
    }

    fn relay_time(&self) -> RelayTime {
        RelayTime::new(self.incarnation, self.now - self.started_at)
    }

    fn respond(&mut self, Caller { id, path, is_urgent }: Caller, has_key: bool, held: Age, outcome: Option<Vec<u8>>) {
        let (Some(&leader), Some(&next)) = (path.first(), path.last()) else { return };
        let response = Response { id, now: self.relay_time(), has_key, held, outcome };
        let signature = Statement::Response(leader, response.bytes()).sign(&self.signing_key);
        self.send_hop(next, Hop { path, is_urgent, leg: Leg::Back(response, signature) });
    }
}
