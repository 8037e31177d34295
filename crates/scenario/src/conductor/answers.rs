//! Plays the people who answer evacuations, and the units that account for them.

use std::collections::BTreeMap;
use std::ops::Range;

use echelon_api::{Answer, CommandKind, EntryType, Inbox, NewAccount, NewAnswer, Request, TARGETS_MAX};
use echelon_incident::{NodeId, Tier};
use rand::Rng;

use super::writes::{Desk, Write};
use super::{Conductor, Task};
use crate::{AnswerStep, Generator, Micros, SECOND, micros};

/// In an endless run, how long after an evacuation has come its holder accepts it, and reaches safety.
const ACCEPTS_AFTER: Range<Micros> = SECOND..5 * SECOND;
const IS_SAFE_AFTER: Range<Micros> = 6 * SECOND..25 * SECOND;

#[derive(Default)]
pub(super) struct People {
    /// The evacuations that have entered each inbox and not been cancelled, the newest last.
    evacuations: BTreeMap<NodeId, Vec<String>>,
    /// The last evacuation that a step or the load has given.
    pub(super) last_evacuation: Option<String>,
    /// Whether they answer each evacuation by themselves.
    answer_unasked: bool,
}

/// An answer that a person is about to give. Without an order, it is to the newest.
pub(super) struct DueAnswer {
    device: NodeId,
    order: Option<String>,
    answer: NewAnswer,
}

/// A crew goes to one safety zone.
fn answer_with(reply: Answer, crew: NodeId, rng: &mut Generator) -> NewAnswer {
    let zone = (reply == Answer::Safe).then(|| (format!("Zone {}", 1 + crew.0 % 3), rng.random_range(1..=20)));
    let (text, people) = zone.unzip();
    NewAnswer { reply, text, people, given: None }
}

impl Conductor {
    /// For an endless run: each person accepts any evacuation, and soon afterwards is safe.
    pub fn play_people(&mut self) {
        self.people.answer_unasked = true;
        self.watch_inboxes();
    }

    pub(super) fn note_evacuations(&mut self, at: Micros, device: NodeId, inbox: &Inbox) {
        let crew = self.whereabouts().unit(device);
        for entry in inbox.entries.iter().filter(|entry| entry.kind == CommandKind::Evacuate) {
            let held = self.people.evacuations.entry(device).or_default();
            let is_new = !held.contains(&entry.id);
            held.retain(|id| *id != entry.id);
            if entry.entry_type == EntryType::Cancelled {
                continue;
            }
            held.push(entry.id.clone());
            let replies = [(Answer::Accepted, ACCEPTS_AFTER), (Answer::Safe, IS_SAFE_AFTER)];
            for (reply, after) in replies.into_iter().take(if is_new && self.people.answer_unasked { 2 } else { 0 }) {
                let (due, answer) = (at + self.rng.random_range(after), answer_with(reply, crew, &mut self.rng));
                self.schedule(due, Task::Answer(DueAnswer { device, order: Some(entry.id.clone()), answer }));
            }
        }
    }

    fn devices_below(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let mut devices = Vec::from_iter(nodes.flat_map(|node| self.whereabouts().below(node, Tier::Device)));
        devices.sort_unstable();
        devices.dedup();
        devices
    }

    pub(super) fn begin_answers(
        &mut self,
        due: Micros,
        step: &AnswerStep,
        nodes: impl Iterator<Item = NodeId>,
        rng: &mut Generator,
    ) {
        for device in self.devices_below(nodes) {
            let (at, answer) = (
                due + micros(step.over_s * rng.random::<f64>()),
                answer_with(step.reply, self.whereabouts().unit(device), rng),
            );
            if self.share().has(device) {
                self.schedule(at, Task::Answer(DueAnswer { device, order: None, answer }));
            }
        }
    }

    pub(super) fn answer(&mut self, due: Micros, DueAnswer { device, order, answer }: DueAnswer) {
        let mut held = self.people.evacuations.get(&device).into_iter().flatten();
        if let Some(id) = held.rfind(|&id| order.as_ref().is_none_or(|order| order == id)).cloned() {
            self.write(due, device, Request::Answer { id, answer, key: None }, None, Write::Plain);
        }
    }

    /// Each device is named in the newest evacuation in its inbox, or else in the last that was given.
    pub(super) fn account(&mut self, due: Micros, by: Desk, remove: bool, nodes: impl Iterator<Item = NodeId>) {
        let mut by_order = BTreeMap::<String, Vec<String>>::new();
        for device in self.devices_below(nodes) {
            let newest = self.people.evacuations.get(&device).and_then(|held| held.last());
            if let Some(id) = newest.or(self.people.last_evacuation.as_ref()) {
                by_order.entry(id.clone()).or_default().push(self.name(device));
            }
        }
        for (id, names) in by_order {
            for names in names.chunks(TARGETS_MAX) {
                let account =
                    NewAccount { names: names.to_vec(), text: "by voice".to_owned(), remove, ..NewAccount::default() };
                self.write(due, by, Request::Account { id: id.clone(), account, key: None }, None, Write::Plain);
            }
        }
    }
}
