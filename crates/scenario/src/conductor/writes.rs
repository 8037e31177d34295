//! The clients that write. They are open loop: none waits for an earlier call, and none tries again.

use echelon_api::{Placement, Reply, Request};
use echelon_checker::history::{Entry, STOLEN_SUFFIX};
use echelon_incident::NodeId;

use super::messages::Awaited;
use super::replacements::Replacement;
use super::routes::RouteChange;
use super::{Conductor, Errand, Task};
use crate::load::{Stream, Traffic, Wish};
use crate::{Action, CallId, Micros, Outcome, SECOND, Stage, TreeAction};

/// From the heal. Each write puts off the check, so a radio that could never join its crew would keep a run from ending.
/// It then ends with no check, which fails it.
const HOLDERS_GIVE_UP_AFTER: Micros = 600 * SECOND;

/// Where a call goes: to a node, or to the relay that was stolen from it.
#[derive(Clone, Copy)]
pub(super) struct Desk {
    pub(super) node: NodeId,
    pub(super) is_stolen: bool,
    /// The leader on whose radio it is made.
    pub(super) by: Option<NodeId>,
}

impl From<NodeId> for Desk {
    fn from(node: NodeId) -> Self {
        Self { node, is_stolen: false, by: None }
    }
}

impl Desk {
    pub(super) fn call(self, id: CallId, request: Request) -> Action {
        let node = self.by.unwrap_or(self.node);
        if self.is_stolen {
            Action::Tree(TreeAction::CallStolen { id, node, request })
        } else {
            Action::Call { id, node, request }
        }
    }
}

/// What has to follow a write.
pub(super) enum Write {
    Plain,
    Equip,
    Move {
        crew: NodeId,
    },
    /// With when it is to be cancelled, and by whom. No client reads a stolen relay's roll calls.
    Issue {
        cancel: Option<(Micros, Desk)>,
        changes: Vec<RouteChange>,
        watched_on: Option<NodeId>,
        is_stolen: bool,
    },
    Cancel {
        issuer: NodeId,
    },
    Say {
        to: NodeId,
    },
    Enrol(Replacement),
    Revoke {
        replacement: Replacement,
        enrol_at: Micros,
    },
}

impl Conductor {
    pub(super) fn traffic(&mut self) -> &mut Traffic {
        self.traffic.as_mut().expect("only a run with a load writes")
    }

    pub(super) fn schedule_arrival(&mut self, after: Micros, stream: Stream) {
        if let Some(gap) = self.traffic().gap(stream) {
            self.schedule(after.saturating_add(gap), Task::Arrival(stream));
        }
    }

    pub(super) fn arrive(&mut self, due: Micros, stream: Stream) {
        // The load's own time starts with the load, so that it is the same however long start-up took.
        let at = due - self.stage_began;
        if let Some((node, wish)) = self.traffic.as_mut().and_then(|traffic| traffic.arrival(stream, at, &self.graph)) {
            if let Wish::Move { crew } = wish {
                self.graph.plan_move(node, crew);
            }
            self.grant(due, node, wish, None);
        }
        self.schedule_arrival(due, stream);
    }

    pub(super) fn grant(&mut self, due: Micros, node: NodeId, wish: Wish, label: Option<String>) {
        if self.stage == Stage::Quiet && self.now > self.stage_began + HOLDERS_GIVE_UP_AFTER {
            return self.stage = Stage::Done;
        }
        let (request, write) = match wish {
            Wish::Emit(event) => (Request::Emit { event, key: None }, Write::Plain),
            Wish::SetCapabilities(capabilities) => (Request::SetCapabilities(capabilities), Write::Plain),
            Wish::SetDuty(duty) => (Request::SetDuty(duty), Write::Plain),
            Wish::Move { crew } => (Request::Place(Placement { crew: self.name(crew) }), Write::Move { crew }),
            Wish::Issue { command, cancel_after } => (
                Request::Issue { command, key: None },
                Write::Issue {
                    cancel: cancel_after.map(|gap| (due + gap, node.into())),
                    changes: Vec::new(),
                    watched_on: None,
                    is_stolen: false,
                },
            ),
        };
        self.write(due, node, request, label, write);
    }

    pub(super) fn cancel(&mut self, due: Micros, by: Desk, issuer: NodeId, id: String) {
        self.write(due, by, Request::Cancel { id, key: None }, None, Write::Cancel { issuer });
    }

    pub(super) fn write(
        &mut self,
        due: Micros,
        desk: impl Into<Desk>,
        request: Request,
        label: Option<String>,
        write: Write,
    ) {
        let desk @ Desk { node, is_stolen, by } = desk.into();
        if self.is_away || !self.share().has(node) || (is_stolen && !self.contact(node).health.was_stolen) {
            return;
        }
        let id = CallId(self.next_id());
        let name = self.name(node) + if is_stolen { STOLEN_SUFFIX } else { "" };
        let call = Entry::Call {
            id: id.0,
            node: name,
            due_us: due,
            label,
            by: by.map(|leader| self.name(leader)),
            request: request.clone(),
        };
        self.record(self.now, call);
        self.errands.insert(id, (node, Errand::Write(write)));
        if is_stolen || self.contact(by.unwrap_or(node)).health.admits_write() {
            self.actions.push_back(desk.call(id, request));
        } else {
            self.handle_outcome(self.now, id, Outcome::NotSent);
        }
    }

    pub(super) fn follow_write(&mut self, at: Micros, node: NodeId, write: Write, outcome: &mut Outcome) {
        let saved = matches!(outcome, Outcome::Reply(_));
        match (write, outcome) {
            (Write::Equip, _) => self.follow_equip(at, node, saved),
            (Write::Revoke { replacement, enrol_at }, outcome) => {
                self.follow_revocation(enrol_at.max(at), replacement, outcome);
            }
            (Write::Enrol(replacement), outcome) => self.follow_enrolment(at, replacement, outcome),
            (Write::Say { to }, Outcome::Reply(Reply::Said(message))) => {
                let awaited = Awaited { sender: node, to, id: message.id.clone(), is_received: false };
                self.schedule(at, Task::AskForReceipt(awaited));
            }
            (Write::Move { crew }, outcome) => self.follow_move(at, node, crew, outcome),
            (Write::Issue { cancel, changes, watched_on, is_stolen }, Outcome::Reply(Reply::Issued(issued))) => {
                if self.script.is_some() && !is_stolen && self.finals.note_issued(node, &issued.id) {
                    self.watch_roll_call(at, node, &issued.id);
                    watched_on.into_iter().for_each(|unit| self.watch_for_all_clear(at, unit, &issued.id));
                }
                for mut change in changes {
                    change.command.replaces.push(issued.id.clone());
                    self.schedule(change.at.max(at), Task::ChangeRoute(change.into()));
                }
                if let Some((cancel_at, by)) = cancel {
                    self.schedule(cancel_at.max(at), Task::Cancel { by, issuer: node, id: issued.id.clone() });
                }
            }
            (Write::Cancel { issuer }, Outcome::Reply(Reply::Cancelled(command))) if self.script.is_some() => {
                self.watch_roll_call(at, issuer, &command.id);
            }
            _ => {}
        }
    }
}
