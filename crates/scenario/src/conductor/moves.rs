//! Keeps each device's links with the crew that it has joined.
//!
//! A move that is known to be saved changes the links at once. Where there is doubt (a call with no answer, a
//! `reassign`, a restart), the device's status decides. A device that lost its disk may have forgotten a move, though,
//! and has not walked back for that. If the crew that it names is out of its radio's reach, its user asks it to join
//! the one that it is with. It may learn of such a move only later, so its user also looks at it from then on, and does
//! the same when it says that it hears a strange crew.

use echelon_api::{CommandKind, Inbox, Reply, Request, Status};
use echelon_incident::NodeId;

use super::observers::RETRY_AFTER;
use super::{Conductor, Purpose, Task};
use crate::load::Wish;
use crate::{Micros, Outcome, SECOND};

/// In an endless run, people move devices behind the conductor's back. And the later of two reassignments may move a
/// device some time after it has entered the inbox.
const LOCATE_EVERY: Micros = 2 * SECOND;
const GLANCE_EVERY: Micros = 5 * SECOND;
const REJOIN_AGAIN_AFTER: Micros = SECOND;

#[derive(Default)]
pub(super) struct Trail {
    /// Only the answer to the latest question counts.
    turn: u64,
    /// It has lost a disk, and has not yet named a crew within its reach.
    lost: bool,
    /// Its user looks at it now and then.
    is_watched: bool,
    reassignments: usize,
}

impl Conductor {
    pub(super) fn locate(&mut self, due: Micros, device: NodeId) {
        let turn = self.next_id();
        self.contact(device).trail.turn = turn;
        self.schedule(due, Task::Locate { device, turn });
    }

    pub(super) fn follow_lost_disk(&mut self, device: NodeId) {
        let trail = &mut self.contact(device).trail;
        trail.lost = true;
        if !std::mem::replace(&mut trail.is_watched, true) {
            self.schedule(self.now + GLANCE_EVERY, Task::Glance(device));
        }
    }

    pub(super) fn glance(&mut self, device: NodeId) {
        if self.contact(device).health.is_running() {
            self.read(device, Request::Status, Purpose::Glance);
        }
        self.schedule(self.now + GLANCE_EVERY, Task::Glance(device));
    }

    pub(super) fn follow_glance(&mut self, at: Micros, device: NodeId, outcome: &Outcome) -> bool {
        if matches!(outcome, Outcome::Reply(Reply::Status(Status { stranger: Some(_), .. }))) {
            self.schedule(at, Task::Rejoin(device));
        }
        true
    }

    /// A killed device is located when it starts.
    pub(super) fn ask_location(&mut self, device: NodeId, turn: u64) {
        let contact = self.contact(device);
        if contact.trail.turn == turn && !contact.health.killed {
            self.read(device, Request::Status, Purpose::Locate { turn });
        }
    }

    pub(super) fn follow_location(&mut self, at: Micros, device: NodeId, turn: u64, outcome: &Outcome) -> bool {
        if self.contact(device).trail.turn == turn {
            match outcome {
                Outcome::Reply(Reply::Status(status)) => self.follow_parent(at, device, status),
                _ => self.locate(at + RETRY_AFTER, device),
            }
            if self.script.is_none() || self.contact(device).trail.reassignments > 1 {
                self.locate(at + LOCATE_EVERY, device);
            }
        }
        true
    }

    pub(super) fn follow_parent(&mut self, at: Micros, node: NodeId, status: &Status) {
        let Some(named) = self.crew(status.parent.as_deref()) else { return };
        let actual = self.whereabouts().unit(node);
        if !self.contact(node).trail.lost {
            self.relocate(at, node, named);
        } else if self.tree().parent(named) == self.tree().parent(actual) {
            self.contact(node).trail.lost = false;
        } else {
            self.schedule(at, Task::Rejoin(node));
        }
    }

    pub(super) fn rejoin(&mut self, due: Micros, device: NodeId) {
        self.grant(due, device, Wish::Move { crew: self.whereabouts().unit(device) }, None);
    }

    pub(super) fn follow_move(&mut self, at: Micros, device: NodeId, crew: NodeId, outcome: &Outcome) {
        match outcome {
            Outcome::Reply(_) => {
                self.relocate(at, device, crew);
                self.locate(at, device);
            }
            Outcome::Unknown => self.locate(at, device),
            _ if self.contact(device).trail.lost => self.locate(at + REJOIN_AGAIN_AFTER, device),
            _ => {}
        }
    }

    pub(super) fn follow_inbox(&mut self, at: Micros, device: NodeId, inbox: &Inbox) {
        let count = inbox.entries.iter().filter(|entry| entry.kind == CommandKind::Reassign).count();
        self.contact(device).trail.reassignments += count;
        if count > 0 {
            self.locate(at, device);
        }
    }

    pub(super) fn crew(&self, name: Option<&str>) -> Option<NodeId> {
        self.tree().find(name?).filter(|&node| self.tree().is_crew(node))
    }

    pub(super) fn relocate(&mut self, at: Micros, device: NodeId, crew: NodeId) {
        if self.tree().is_device(device) {
            self.contact(device).trail.lost = false;
            let has_moved = self.whereabouts().unit(device) != crew;
            let changes = self.graph.relocate(device, crew);
            self.change_links(at, changes);
            if has_moved {
                self.look_for_crew(device);
            }
        }
    }
}
