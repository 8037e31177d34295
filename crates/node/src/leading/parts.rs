//! One who leads several units, and none above them all, has a roll call from each relay. This joins them.

use std::collections::BTreeSet;

use echelon_api::{Reply, Request, RollCall, RollCallQuery};
use echelon_incident::NodeId;

use super::people::{ACCEPTED, APPLIED, OUTSIDE, People};
use crate::client::Outcome;

/// It parts the relays' own cursors in a `next`.
const BETWEEN: &str = ".";

enum Part {
    Awaited,
    Unanswered,
    Answered(Box<Outcome<RollCall>>),
}

pub struct Parts {
    id: String,
    query: RollCallQuery,
    parts: Vec<(NodeId, Part)>,
}

impl Parts {
    pub fn new(id: String, query: RollCallQuery, units: Vec<NodeId>) -> Self {
        Self { id, query, parts: units.into_iter().map(|unit| (unit, Part::Awaited)).collect() }
    }

    fn cursor(&self, place: usize) -> Option<String> {
        Some(self.query.after.as_ref()?.split(BETWEEN).nth(place).unwrap_or_default().to_owned())
    }

    /// The reads that are awaited. Each asks for all names, as someone who has moved may be in two parts.
    pub fn reads(&self) -> Vec<(NodeId, Request)> {
        let awaited = self.parts.iter().enumerate().filter(|(_, (_, part))| matches!(part, Part::Awaited));
        let read = |place| RollCallQuery { after: self.cursor(place), names: Some(true), ..self.query.clone() };
        awaited
            .map(|(place, &(unit, _))| (unit, Request::RollCall { id: self.id.clone(), query: read(place) }))
            .collect()
    }

    /// `None` is no answer. Returns whether the others are to be asked again, as they are held and this one has news.
    pub fn take(&mut self, unit: NodeId, outcome: Option<Outcome<Reply>>) -> bool {
        let Some(place) = self.parts.iter().position(|&(other, _)| other == unit) else { return false };
        let (part, has_news) = match outcome {
            Some(Ok(Reply::RollCall(call))) => {
                let has_news = self.cursor(place).as_ref() != Some(&call.next);
                (Part::Answered(Ok(call).into()), has_news)
            }
            Some(Err(refusal)) => (Part::Answered(Err(refusal).into()), false),
            _ => (Part::Unanswered, false),
        };
        self.parts[place].1 = part;
        has_news && self.query.wait.take().is_some_and(|wait| wait > 0.0)
    }

    pub fn is_complete(&self) -> bool {
        !self.parts.iter().any(|(_, part)| matches!(part, Part::Awaited))
    }

    /// With no roll call, and a relay that has not answered, it gives that unit and the read.
    pub fn finish(self, name: impl Fn(NodeId) -> String) -> Result<Outcome<Reply>, (NodeId, Box<Request>)> {
        let (mut calls, mut cursors, mut lost, mut refusal) = (Vec::new(), Vec::new(), Vec::new(), None);
        let first = self.parts[0].0;
        for (unit, part) in self.parts {
            cursors.push(if let Part::Answered(read) = &part { next_of(read) } else { String::new() });
            match part {
                Part::Answered(read) => match *read {
                    Ok(call) => calls.push(call),
                    // A relay that has no such order has no one whom it is for.
                    Err(error) if error.code == echelon_api::ErrorCode::NotFound => _ = refusal.get_or_insert(error),
                    Err(error) => (refusal, _) = (Some(error), lost.push((unit, false))),
                },
                _ => lost.push((unit, true)),
            }
        }
        let is_part = |call: &RollCall| call.partial.as_ref().is_some_and(|it| it.whole_on.is_some());
        calls.sort_by_key(|call| (is_part(call), call.targets == 0));
        let silent = lost.iter().find(|(_, is_silent)| *is_silent).map(|&(unit, _)| unit);
        let mut calls = calls.into_iter();
        let mut call = match (calls.next(), silent, refusal) {
            (Some(call), ..) => call,
            (None, None, Some(refusal)) => return Ok(Err(refusal)),
            (None, silent, _) => {
                let read = Request::RollCall { id: self.id, query: self.query };
                return Err((silent.unwrap_or(first), read.into()));
            }
        };
        if is_part(&call) {
            calls.filter(|other| other.targets > 0 || other.outside > Some(0)).for_each(|other| join(&mut call, other));
            let partial = call.partial.get_or_insert_default();
            partial.out_of_reach.extend(lost.into_iter().map(|(unit, _)| name(unit)));
        }
        if self.query.names != Some(true) {
            (call.applied_names, call.accepted_names, call.outside_names) = (None, None, None);
            (call.safe_answers, call.outside_age_ms) = (None, None);
        }
        Ok(Ok(Reply::RollCall(RollCall { next: cursors.join(BETWEEN), ..call })))
    }
}

fn next_of(read: &Outcome<RollCall>) -> String {
    read.as_ref().map(|call| call.next.clone()).unwrap_or_default()
}

/// Of someone who is in both, the graver row holds.
fn join(call: &mut RollCall, mut other: RollCall) {
    // These name no fixed list, so they are kept out of the people.
    let [(mut via, mut doubts), (other_via, other_doubts)] =
        [&mut *call, &mut other].map(|call| (std::mem::take(&mut call.via), std::mem::take(&mut call.command.doubts)));
    other_via.into_iter().for_each(|(carrier, names)| via.entry(carrier).or_default().extend(names));
    doubts.extend(Vec::from_iter(other_doubts.into_iter().filter(|doubt| !doubts.contains(doubt))));

    let mut people = People::take_from(call);
    for (who, person) in People::take_from(&mut other).0 {
        let held = people.0.entry(who).or_insert_with(|| person.clone());
        if person.gravity() < held.gravity() {
            *held = person;
        }
    }
    let count = |list| people.0.values().filter(|person| person.lists.contains(&list)).count() as u64;
    (call.applied, call.accepted, call.outside) =
        (count(APPLIED), count(ACCEPTED), call.outside.map(|_| count(OUTSIDE)));
    call.safe = call.safe.map(|_| people.0.values().filter(|person| person.answer.is_some()).count() as u64);
    people.put_into(call);
    let targets = call.applied_names.iter().flatten().chain(&call.pending).chain(&call.left);
    call.targets = BTreeSet::from_iter(targets).len() as u64;
    (call.via, call.command.doubts, call.stale) = (via, doubts, call.stale || other.stale);
    call.unheard.extend(other.unheard);
}
