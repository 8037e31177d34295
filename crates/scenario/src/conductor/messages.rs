//! Sends messages, and waits for each one's receipt as `say --wait` does.

use echelon_api::{CursorQuery, NewMessage, Reply, Request};
use echelon_incident::{NodeId, Tier};

use super::writes::Write;
use super::{Conductor, Purpose, Task};
use crate::{MILLISECOND, Micros, Outcome, Stage};

const ASK_EVERY: Micros = 500 * MILLISECOND;

/// A message whose sender has yet to say that everyone has it.
pub(super) struct Awaited {
    pub(super) sender: NodeId,
    pub(super) to: NodeId,
    pub(super) id: String,
    pub(super) is_received: bool,
}

impl Conductor {
    pub(super) fn say(&mut self, due: Micros, sender: NodeId, tier: Tier, text: String) {
        let to = self.tree().ancestor(self.whereabouts().unit(sender), tier).expect("the step was validated");
        let request = Request::Say { message: NewMessage { to: self.name(to), text }, key: None };
        self.write(due, sender, request, None, Write::Say { to });
    }

    pub(super) fn ask_for_receipt(&mut self, awaited: Awaited) {
        if self.can_look_at(awaited.sender) {
            self.read(awaited.sender, Request::Message { id: awaited.id.clone() }, Purpose::Receipt(awaited));
        } else {
            self.schedule(self.now + ASK_EVERY, Task::AskForReceipt(awaited));
        }
    }

    pub(super) fn follow_receipt(&mut self, at: Micros, mut awaited: Awaited, outcome: &Outcome) -> bool {
        if let Outcome::Reply(Reply::Message(message)) = outcome
            && self.stage <= Stage::Quiet
        {
            if message.received == Some(true) && !std::mem::replace(&mut awaited.is_received, true) {
                self.look_at_messages(awaited.to);
            }
            if message.is_delivered() {
                let mates = message.pending.as_ref().map(|_| self.whereabouts().below(awaited.to, Tier::Device));
                mates.into_iter().flatten().for_each(|mate| self.look_at_messages(mate));
                return true;
            }
        }
        self.schedule(at + ASK_EVERY, Task::AskForReceipt(awaited));
        self.stage <= Stage::Quiet
    }

    pub(super) fn look_at_messages(&mut self, node: NodeId) {
        if self.can_look_at(node) && self.script().has_messages {
            self.read(node, Request::Messages(CursorQuery::default()), Purpose::Sample);
        }
    }
}
