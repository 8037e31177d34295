//! Writes, from the call to its outcome.

use echelon_api::{Cleared, Clearing, CommandKind, ErrorCode, NewCommand, Reply, Request};
use echelon_incident::NodeId;

use super::Facts;
use super::commands::{Account, Issue};
use super::events::Detail;
use crate::HistoryError;
use crate::findings::Findings;
use crate::history::{Micros, Outcome};
use crate::report::Promise;

use crate::time::{FAULT_LAG_MAX, Secs};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Saved,
    /// It may or may not have happened.
    Unknown,
    Refused,
}

#[derive(Debug, Clone, Copy)]
pub struct Call {
    pub node: NodeId,
    pub sent: Micros,
    /// [`NEVER`](crate::spans::NEVER) while the outcome is unknown.
    pub done: Micros,
    pub fate: Fate,
    /// It went to the relay that was stolen from the node.
    pub is_stolen: bool,
}

#[derive(Debug, Clone)]
pub struct Write<T> {
    pub call: Call,
    pub value: T,
}

/// A call that shuts a device's radio out, or gives its name to a new one.
pub struct Change {
    pub device: NodeId,
    pub is_revocation: bool,
    /// The new radio's, if the call or its reply says.
    pub crew: Option<NodeId>,
    /// Whether the call says, which makes it a move.
    pub names_crew: bool,
}

/// A write that has not returned, and its place in the list of its kind.
pub struct Pending {
    call: Call,
    slot: Option<(Kind, usize)>,
    /// For the clearing of a mayday, whose slot is that of its event or notice.
    clearing: Option<usize>,
    /// It was made on a leader's radio, which may never hear the relay's reply.
    is_leaders: bool,
}

#[derive(Clone, Copy)]
enum Kind {
    Event,
    Move,
    Capabilities,
    Duty,
    Issue,
    Cancel,
    Answer,
    Account,
    Message,
    Change,
}

fn append<T>(list: &mut Vec<Write<T>>, call: Call, value: T) -> usize {
    list.push(Write { call, value });
    list.len() - 1
}

impl Facts {
    pub(super) fn call(
        &mut self,
        id: u64,
        call: Call,
        due: Micros,
        [label, by]: [Option<&String>; 2],
        request: &Request,
    ) -> Result<(), HistoryError> {
        let node = call.node;
        let (tree, index, commands) = (&self.setup.tree, node.0 as usize, &mut self.commands);
        let mut clearing = None;
        // A write that names no node, or commands from a device, has no slot: it can only be refused.
        let slot = match request {
            Request::Issue { .. } | Request::Cancel { .. } if tree.is_device(node) => None,
            Request::Emit { event, .. } => Some((Kind::Event, self.events.call(&self.setup, call, due, label, event))),
            Request::Place(placement) => {
                let crew = tree.find(&placement.crew).filter(|&crew| tree.is_crew(crew));
                crew.map(|crew| (Kind::Move, append(&mut self.moves[index], call, crew)))
            }
            Request::SetCapabilities(set) => {
                Some((Kind::Capabilities, append(&mut self.capabilities[index], call, self.pictures.intern(set))))
            }
            Request::Say { message, .. } => {
                Some((Kind::Message, append(&mut self.messages.said, call, message.clone())))
            }
            Request::SetDuty(duty) => Some((Kind::Duty, append(&mut self.off_shift[index], call, !duty.on))),
            Request::Issue { command, .. } if !command.replaces.is_empty() => {
                commands.replacement(command, due).map(|issue| {
                    (
                        Kind::Issue,
                        append(&mut commands.issues, call, Issue { label: label.cloned(), by: by.cloned(), ..issue }),
                    )
                })
            }
            Request::Issue { command, .. } => Issue::new(&self.setup, node, command.clone(), due).map(|issue| {
                (
                    Kind::Issue,
                    append(&mut commands.issues, call, Issue { label: label.cloned(), by: by.cloned(), ..issue }),
                )
            }),
            Request::Cancel { id, .. } => {
                let id = commands.id(id);
                Some((Kind::Cancel, append(&mut commands.cancels, call, id)))
            }
            Request::Answer { id, answer, .. } => {
                let id = commands.id(id);
                Some((Kind::Answer, append(&mut commands.answers, call, (id, answer.clone()))))
            }
            Request::Account { id, account, .. } => {
                let devices = account.names.iter().filter_map(|name| self.setup.device(name)).collect();
                let leader = by.and_then(|name| self.setup.device(name));
                let account = Account { id: commands.id(id), devices, is_removal: account.remove, leader };
                Some((Kind::Account, append(&mut commands.accounts, call, account)))
            }
            Request::ClearMayday { id, clearing: Clearing { text }, .. } => self.maydays.find(id).map(|mayday| {
                clearing = Some(append(&mut self.maydays.clearings, call, mayday));
                if tree.is_device(node) {
                    return (Kind::Event, self.events.call_clearing(&self.setup, call, due, text));
                }
                let (kind, target) = (CommandKind::Notice, self.maydays.get(mayday).device);
                let command = NewCommand::new(kind, tree.name(target), text.clone());
                let issue = Issue {
                    command,
                    target,
                    list: Vec::new(),
                    due,
                    label: None,
                    id: None,
                    thiefs_id: None,
                    is_clearing: true,
                    by: None,
                    replaces: Vec::new(),
                };
                (Kind::Issue, append(&mut commands.issues, call, issue))
            }),
            Request::Enrol { device, .. } => {
                let crew = device.crew.as_ref().and_then(|name| tree.find(name)).filter(|&crew| tree.is_crew(crew));
                let change = Change {
                    device: self.setup.node(&device.device)?,
                    is_revocation: false,
                    crew,
                    names_crew: crew.is_some(),
                };
                let last =
                    self.changes.iter().rfind(|it| it.value.device == change.device && it.call.fate != Fate::Refused);
                let may_be_lost = last.is_some_and(|last| !self.faults.of(call.node).keeps(last.call.sent));
                self.pictures.twins.enrolments.extend(may_be_lost.then_some((change.device, call)));
                Some((Kind::Change, append(&mut self.changes, call, change)))
            }
            Request::Revoke { revocation, .. } => {
                let change = Change {
                    device: self.setup.node(&revocation.device)?,
                    is_revocation: true,
                    crew: None,
                    names_crew: false,
                };
                Some((Kind::Change, append(&mut self.changes, call, change)))
            }
            _ => return Err(HistoryError(format!("call {id} is a read; record it as one when it is answered"))),
        };
        self.last_write = self.last_write.max(self.now);
        match self.pending.insert(id, Pending { call, slot, clearing, is_leaders: by.is_some() }) {
            None => Ok(()),
            Some(_) => Err(HistoryError(format!("two calls in flight have the id {id}"))),
        }
    }

    pub(super) fn end_call(&mut self, id: u64, outcome: &Outcome, findings: &mut Findings) -> Result<(), HistoryError> {
        let pending = self.pending.remove(&id).ok_or_else(|| HistoryError(format!("call {id} is not in flight")))?;
        let fate = match outcome {
            // What a stolen relay has saved may or may not count anywhere else.
            Outcome::Reply(reply) if pending.call.is_stolen => {
                if let (Reply::Issued(issued), Some((Kind::Issue, slot))) = (reply, pending.slot) {
                    self.commands.issues[slot].value.thiefs_id = Some(self.commands.id(&issued.id));
                }
                return Ok(());
            }
            Outcome::Reply(_) => Fate::Saved,
            Outcome::Refused(error) if error.code == ErrorCode::OutcomeUnknown => {
                if !pending.is_leaders {
                    self.judge_unknown_outcome(pending.call, findings);
                }
                return Ok(());
            }
            Outcome::Refused(_) | Outcome::NotSent => Fate::Refused,
            Outcome::Unknown => return Ok(()),
        };
        let call = Call { done: self.now, fate, ..pending.call };
        let Some((kind, slot)) = pending.slot else { return Ok(()) };
        if fate == Fate::Saved {
            self.last_write = self.last_write.max(self.now);
        }
        if let Some(clearing) = pending.clearing {
            self.maydays.clearings[clearing].call = call;
        } else if matches!(kind, Kind::Event | Kind::Issue | Kind::Message) {
            // Only a post knows without a roster that a device is its own.
            let is_to_device = || {
                let Issue { target, list, .. } = &self.commands.issues[slot].value;
                list.iter().chain([target]).any(|&node| self.setup.tree.is_device(node))
            };
            let needs_roster = matches!(kind, Kind::Issue) && !self.setup.tree.is_post(call.node) && is_to_device();
            // A unit that has yet to get an order back can't replace it.
            let needs_order = matches!(kind, Kind::Issue) && !self.commands.issues[slot].value.replaces.is_empty();
            let is_put_off = matches!(outcome, Outcome::Refused(error) if error.code == ErrorCode::CatchingUp);
            if (needs_roster || needs_order) && is_put_off {
                self.commands.put_off.extend((!needs_order).then_some(slot));
            } else {
                self.judge_outcome(call, outcome, findings);
            }
        }
        let node = call.node.0 as usize;
        match (kind, outcome) {
            (Kind::Event, Outcome::Reply(Reply::Emitted(emitted))) => {
                self.events.save(&self.setup, call, slot, emitted, findings);
                let is_mayday = self.events.of(call.node).details.get(&slot).is_some_and(Detail::is_mayday);
                if is_mayday && self.setup.tree.is_device(call.node) {
                    self.maydays.name(&emitted.id, call.node, slot);
                }
            }
            (Kind::Issue, Outcome::Reply(Reply::Cleared(Cleared { notice: Some(id), .. }))) => {
                self.commands.issued(&self.setup, call, slot, id, findings);
                let mayday = pending.clearing.map(|clearing| self.maydays.clearings[clearing].value);
                self.maydays.notices.extend(mayday.map(|mayday| (self.commands.id(id), mayday)));
            }
            // Whether it saved anything new shows only in later reads.
            (_, Outcome::Reply(Reply::Cleared(_))) => {}
            (Kind::Issue, Outcome::Reply(Reply::Issued(issued))) => {
                self.commands.issued(&self.setup, call, slot, &issued.id, findings);
            }
            (Kind::Event | Kind::Issue, Outcome::Reply(reply)) => {
                return Err(HistoryError(format!("{reply:?} is not a reply to call {id}")));
            }
            (Kind::Change, Outcome::Reply(Reply::Enrolled(enrolled))) => {
                self.changes[slot].value.crew = Some(self.setup.node(&enrolled.crew)?);
                self.changes[slot].call = call;
            }
            (Kind::Change, _) => self.changes[slot].call = call,
            (Kind::Event, _) => self.events.refuse(call, slot),
            (Kind::Issue, _) => self.commands.issues[slot].call = call,
            (Kind::Move, _) => self.moves[node][slot].call = call,
            (Kind::Capabilities, _) => self.capabilities[node][slot].call = call,
            (Kind::Duty, _) => self.off_shift[node][slot].call = call,
            (Kind::Message, _) => self.messages.said[slot].call = call,
            (Kind::Cancel, _) => self.commands.cancels[slot].call = call,
            (Kind::Account, _) => self.commands.accounts[slot].call = call,
            (Kind::Answer, _) => self.commands.answers[slot].call = call,
        }
        Ok(())
    }

    /// A node knows whether it has saved its own client's write, unless its disk fails meanwhile.
    fn judge_unknown_outcome(&self, call: Call, findings: &mut Findings) {
        let faults = self.faults.of(call.node);
        let has_failed = [&faults.disk_full, &faults.unreadable].iter().any(|it| it.touches(call.sent, self.now));
        findings.check(Promise::Saved, has_failed, || {
            let name = self.setup.tree.name(call.node);
            format!("a write sent to {name} at {} ended in outcome_unknown, on a sound disk", Secs(call.sent))
        });
    }

    /// For events, commands and messages, which always need the disk, and never wait for a node to catch up.
    fn judge_outcome(&self, call: Call, outcome: &Outcome, findings: &mut Findings) {
        let write = || format!("a write sent to {} at {}", self.setup.tree.name(call.node), Secs(call.sent));
        match outcome {
            Outcome::Reply(_) => {
                let full =
                    self.faults.of(call.node).disk_full.covers(call.sent.saturating_sub(FAULT_LAG_MAX), call.done);
                findings.check(Promise::Saved, !full, || format!("{} succeeded while the disk was full", write()));
            }
            Outcome::Refused(error) if error.code == ErrorCode::CatchingUp => {
                findings.fail(Promise::CaughtUp, || format!("{} was refused as the node was catching up", write()));
            }
            _ => {}
        }
    }
}
