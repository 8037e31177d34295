//! Carries [leaders' calls](crate::leading) between clients, links and the parts that answer them.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;

use echelon_api::{ApiError, ErrorCode, Partial, Reply, Request};
use echelon_crdt::Route;
use echelon_incident::NodeId;
use rand::Rng;

use super::Node;
use crate::client::Outcome;
use crate::leading::{Caller, Due, Ended, Parts, Taken};
use crate::peer::{Class, Outbox};
use crate::signing::Statement;
use crate::wire::{Age, Call, CallProof, Hop, Lane, Leg, RelayTime, Remark, Response};
use crate::{Output, RequestId};

/// On one link, in each lane. It is several times what the four leaders of each unit above a crew would have.
const QUEUED_MAX: usize = 64;

// On a leader's radio.
impl Node {
    /// Gives the request back if it is for this node itself.
    pub(super) fn pass_to_relay(&mut self, client: RequestId, request: Request) -> Option<Request> {
        let relays = match self.lookup().relays_for(&request) {
            Ok(relays) if relays.is_empty() => return Some(request),
            Ok(relays) => relays,
            Err(refusal) => {
                self.outputs.push_back(Output::Reply(client, Err(refusal)));
                return None;
            }
        };
        match request {
            Request::RollCall { id, query } if relays.len() > 1 => {
                self.leading.parts.insert(client, Parts::new(id, query, relays));
                self.ask_for_parts(client);
            }
            request => {
                let taker = self.leading.asking.taker_of(&request).filter(|it| self.lookup().units_led().contains(it));
                self.begin_call(client, taker.unwrap_or(relays[0]), request);
            }
        }
        self.drive_own_calls();
        None
    }

    fn begin_call(&mut self, client: RequestId, unit: NodeId, request: Request) {
        let rivals = if let Request::Cancel { id, .. } = &request { self.rivals_seen(id) } else { None };
        if let Err(refusal) = self.leading.asking.begin(self.now, self.random.random(), client, unit, (request, rivals))
        {
            self.end_call(Ended::Answered(client, unit, Err(refusal).into()));
        }
    }

    /// The other routes that this radio shows as standing beside one, or has been told of. `None` if there are none.
    fn rivals_seen(&self, order: &String) -> Option<Vec<String>> {
        let (lookup, asking) = (self.lookup(), &self.leading.asking);
        let shown = asking.rivals_shown(order).iter().filter_map(|name| lookup.parse_command_id(name));
        let shown = shown.filter(|id| self.replica.commands().get(id).is_none_or(|entry| !entry.is_dead()));
        let held = lookup.find_command(order).map(|(id, ..)| self.replica.rivals_of(id)).unwrap_or_default();
        let mut rivals = lookup.command_names(BTreeSet::from_iter(shown.chain(held)));
        rivals.retain(|rival| !asking.has_cancelled(rival));
        rivals.truncate(Route::REPLACES_MAX);
        Some(rivals).filter(|all| !all.is_empty())
    }

    fn ask_for_parts(&mut self, client: RequestId) {
        self.leading.asking.forget(client);
        for (unit, read) in self.leading.parts.get(&client).map(Parts::reads).unwrap_or_default() {
            self.begin_call(client, unit, read);
        }
    }

    /// `None` is no answer.
    fn take_part(&mut self, client: RequestId, unit: NodeId, outcome: Option<Outcome<Reply>>) {
        let Entry::Occupied(mut parts) = self.leading.parts.entry(client) else { return };
        let has_news = parts.get_mut().take(unit, outcome);
        if parts.get().is_complete() {
            match parts.remove().finish(|unit| self.replica.name(unit)) {
                Ok(outcome) => self.outputs.push_back(Output::Reply(client, outcome)),
                Err((unit, read)) => self.read_in_place_of(unit, client, *read),
            }
        } else if has_news {
            self.ask_for_parts(client);
        }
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
        for unit in self.leading.asking.units_due(self.now) {
            let has_ended = !self.lookup().units_led().contains(&unit);
            if has_ended {
                let refusal = self.does_not_lead(self.me, unit);
                self.leading.asking.refuse_unsent(unit, &refusal).into_iter().for_each(|ended| self.end_call(ended));
            }
            // What is kept back is known not to have been given. From another division the relay never shows as in reach, and only
            // it can say what became of a write that had left.
            let way = self.replicator().way_to(unit).filter(|_| has_ended || self.replica.reach().contains(unit.0));
            let Some(way) = way else { continue };
            for (call, lane, has_key) in self.leading.asking.take_due(self.now, self.me, unit) {
                let statement = Statement::Call(call.bytes());
                let proof = match has_key {
                    true => CallProof::Bare(statement.sign(&self.signing_key)),
                    false => CallProof::WithKey(statement.sign_as_radio(&self.credentials).into()),
                };
                self.send_hop(way, Hop { path: vec![self.me], lane, leg: Leg::Out(call, proof) });
            }
        }
    }

    fn take_response(&mut self, response: &Response, signature: &ed25519_dalek::Signature) {
        let Some(unit) = self.leading.asking.unit_of(response.id) else { return };
        if !Statement::Response(self.me, response.bytes()).is_by(&self.incident, unit, signature) {
            return self.counters.signatures_refused += 1;
        }
        let ended = self.leading.asking.take_response(self.now, response, &self.replica);
        ended.into_iter().for_each(|ended| self.end_call(ended));
        self.drive_own_calls();
    }

    fn end_call(&mut self, ended: Ended) {
        let (client, outcome) = match ended {
            Ended::Answered(client, unit, outcome) if self.leading.parts.contains_key(&client) => {
                return self.take_part(client, unit, Some(*outcome));
            }
            Ended::Unanswered(client, unit, _) if self.leading.parts.contains_key(&client) => {
                return self.take_part(client, unit, None);
            }
            Ended::Answered(client, _, outcome) => (client, *outcome),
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
            self.finish_call(id, outcome);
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
                    let settings = &self.incident.settings;
                    let kbps = settings.net.iter().map(|net| net.kbps).fold(settings.radio.kbps, f64::min);
                    // Nothing else bounds how many orders come from a radio that is this relay's neighbour.
                    if hop.lane != Lane::Orders || from != call.leader || self.is_allowed(from, &hop) {
                        self.take_call(
                            call,
                            proof,
                            Caller { id: call.id, path: hop.path.clone(), lane: hop.lane, kbps },
                        );
                    }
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
        let is_free = hop.lane == Lane::Reads && matches!(hop.leg, Leg::Back(..));
        !self.incident.units_naming(hop.path[0]).is_empty() && (is_free || self.is_allowed(from, hop))
    }

    fn is_allowed(&mut self, from: NodeId, hop: &Hop) -> bool {
        let bytes = postcard::to_stdvec(hop).expect("a hop serialises").len();
        self.leading.allowances.admit(self.now, [from, hop.path[0]], hop.lane, bytes)
    }

    fn send_hop(&mut self, to: NodeId, hop: Hop) {
        let class = match (hop.lane, &hop.leg) {
            (Lane::Orders, _) => Class::Maydays,
            (Lane::Accounts, _) => Class::Urgent,
            (Lane::Reads, Leg::Out(..)) => Class::Roster,
            (Lane::Reads, Leg::Back(..)) => Class::Repair,
        };
        let (lane, remark) = (hop.lane, Remark::Leader(hop.into()));
        let has_room = |outbox: &Outbox| {
            outbox.count_remarks(|other| matches!(other, Remark::Leader(hop) if hop.lane == lane)) < QUEUED_MAX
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
        let right = if leads { Ok(()) } else { Err(self.does_not_lead(call.leader, self.me)) };
        let has_key = self.leading.serving.keys.contains_key(&call.leader);
        match self.leading.serving.take(self.now, self.relay_time(), call, caller.clone(), right) {
            Taken::NeedsTime => self.respond(caller, has_key, Age::default(), None),
            Taken::Again(outcome) => self.respond(caller, has_key, Age::default(), Some(outcome)),
            Taken::Refused(id, refusal) => self.finish_call(id, Err(refusal)),
            Taken::Nothing => self.serve_due_calls(),
        }
    }

    fn does_not_lead(&self, radio: NodeId, unit: NodeId) -> ApiError {
        let [radio, unit] = [radio, unit].map(|node| self.lookup().name(node));
        ApiError::new(ErrorCode::Forbidden, format!("{radio} does not lead {unit}, so nothing was done; ask command"))
    }

    fn serve_due_calls(&mut self) {
        while let Some(Due { id, asker, request, rivals }) = self.leading.serving.next_due(self.now) {
            if let Request::RollCall { id: order, .. } = &request {
                let mark = self.lookup().mark_of_roll_call(order);
                self.leading.serving.set_mark(id, mark);
            }
            let rivals = rivals.iter().take(Route::REPLACES_MAX).filter_map(|it| self.lookup().parse_command_id(it));
            self.own.note_rivals_seen(id, rivals.collect());
            self.own.leaders.insert(id, asker);
            self.take_request(id, request);
        }
    }

    fn finish_call(&mut self, id: RequestId, outcome: Outcome<Reply>) {
        self.own.leaders.remove(&id);
        let Some((caller, held, bytes)) = self.leading.serving.finish(self.now, id, outcome, &self.replica) else {
            return;
        };
        let has_key = self.leading.serving.keys.contains_key(&caller.path[0]);
        self.respond(caller, has_key, held, Some(bytes));
    }

    fn relay_time(&self) -> RelayTime {
        RelayTime::new(self.incarnation, self.now - self.started_at)
    }

    fn respond(&mut self, Caller { id, path, lane, .. }: Caller, has_key: bool, held: Age, outcome: Option<Vec<u8>>) {
        let (Some(&leader), Some(&next)) = (path.first(), path.last()) else { return };
        let turn = self.leading.serving.turn_for(leader, lane != Lane::Reads || outcome.is_none());
        let response = Response { id, now: self.relay_time(), has_key, turn, held, outcome };
        let signature = Statement::Response(leader, response.bytes()).sign(&self.signing_key);
        self.send_hop(next, Hop { path, lane, leg: Leg::Back(response, signature) });
    }
}
