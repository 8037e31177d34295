//! How a device finds out whether its disk is an old one, when the crew that it meets can't tell.
//!
//! A comparison shows only what one crew remembers. So at each start a device also asks the other crews of its strike
//! team, as it may have been heard through them. If the crew that it met is not the one that its disk names, or has no
//! past of its own, the question climbs towards `ic` as well. Relays keep no state for it.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, IdSet, Incarnation, Join, SECOND, StreamId, Time};
use echelon_incident::{NodeId, Tree};
use serde::{Deserialize, Serialize};

use super::{Advert, Class, Message};
use crate::Node;
use crate::replica::Replica;

/// How long after its first comparison a device waits for the crews of its team.
const TEAM_WAIT: Time = 3 * SECOND;
/// How soon a crew is asked again: while a command waits for the answer, and otherwise.
const PRESSING_PERIOD: Time = 3 * SECOND;
const IDLE_PERIOD: Time = 45 * SECOND;
/// The most messages that may wait on a link before a hearing is dropped. The device asks again.
const QUEUED_MAX: usize = 32;
/// Far more streams than command one device in the hours for which receipts are kept.
const STREAMS_MAX: usize = 64;

/// What a node remembers of a device's earlier starts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    rank: u32,
    events: u64,
    /// The last command of each stream that the device has applied.
    applied: BTreeMap<StreamId, u32>,
}

impl Join for Memory {
    fn join(&mut self, other: &Self) -> bool {
        let before = self.clone();
        (self.rank, self.events) = (self.rank.max(other.rank), self.events.max(other.events));
        for (&stream, &number) in &other.applied {
            let last = self.applied.entry(stream).or_default();
            *last = number.max(*last);
        }
        *self != before
    }
}

/// A device's question on its way up, or the answer on its way back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hearing {
    pub device: NodeId,
    pub start: Incarnation,
    /// The units that the answer has yet to pass.
    pub trail: Vec<NodeId>,
    pub stage: Stage,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Question {
        climbs: bool,
    },
    /// All that the units on its way remember. The witnesses are those of them that are in a position to know.
    Answer {
        memory: Memory,
        witnesses: IdSet,
    },
}

impl Hearing {
    pub fn is_well_formed(&self, tree: &Tree) -> bool {
        tree.is_device(self.device)
            && self.trail.len() <= Advert::PATH_MAX
            && self.trail.iter().all(|&unit| tree.is_unit(unit))
    }

    pub fn is_question_of(&self, device: NodeId) -> bool {
        self.device == device && self.trail.is_empty() && matches!(self.stage, Stage::Question { .. })
    }
}

/// On a device, from its start until it knows.
#[derive(Default)]
pub struct Inquiry {
    terms: Option<Terms>,
    witnesses: IdSet,
    asked_at: BTreeMap<NodeId, Time>,
}

/// Known once the first comparison has ended.
#[derive(Clone, Copy)]
struct Terms {
    /// If the question must climb, the unit whose word is as good as that of `ic`.
    climbs_to: Option<NodeId>,
    team_awaited_until: Time,
}

impl Inquiry {
    pub fn set_terms(&mut self, now: Time, climbs_to: Option<NodeId>) {
        if self.terms.is_none() {
            self.terms = Some(Terms { climbs_to, team_awaited_until: now + TEAM_WAIT });
            self.asked_at.retain(|_, _| climbs_to.is_none());
        }
    }

    /// Whether the disk must count as old to this issuer's commands, for want of its word or a better one.
    pub fn suspects(&self, issuer: NodeId) -> bool {
        let is_cleared = |enough| [issuer, enough, NodeId::IC].iter().any(|unit| self.witnesses.contains(unit.0));
        self.terms.and_then(|terms| terms.climbs_to).is_some_and(|enough| !is_cleared(enough))
    }

    pub fn awaits_team(&self, now: Time, replica: &Replica) -> bool {
        let mut crews = replica.units_above().nth(1).into_iter().flat_map(|strike| replica.tree().children(strike));
        self.terms
            .is_none_or(|terms| now < terms.team_awaited_until && !crews.all(|crew| self.witnesses.contains(crew.0)))
    }
}

impl Replica {
    fn memory_of(&self, device: NodeId, start: Incarnation) -> Memory {
        let (current, earlier): (Vec<_>, Vec<_>) =
            self.tracks_in_order(device).into_iter().partition(|(id, _)| id.incarnation == start);
        let applied = self.receipts.keys().filter(|&&id| self.has_receipt(id, device));
        Memory {
            rank: earlier.last().map_or(0, |(_, track)| track.rank),
            events: self.latest(device).0 - current.iter().map(|(_, track)| track.snapshot.events()).sum::<u64>(),
            applied: applied.map(|&CommandId { stream, number }| (stream, number)).collect(),
        }
    }
}

impl Node {
    pub(crate) fn drive_inquiry(&mut self) {
        self.own.inbox_may_grow |= !self.own.held_since.is_empty();
        let is_device = self.is_device();
        let Some(inquiry) = self.own.inquiry.as_mut().filter(|_| is_device) else { return };
        let must_climb = inquiry.suspects(NodeId::IC);
        if !must_climb && !inquiry.awaits_team(self.now, &self.replica) {
            self.own.inquiry = None;
            return;
        }
        let period = if self.own.held_since.is_empty() { IDLE_PERIOD } else { PRESSING_PERIOD };
        let mut questions = Vec::new();
        for (&crew, peer) in self.peers.iter().filter(|(_, peer)| peer.exchange.is_some()) {
            let climbs = must_climb && peer.is_upstream;
            let is_due = inquiry.asked_at.get(&crew).is_none_or(|&at| self.now - at >= period);
            if is_due && (climbs || !inquiry.witnesses.contains(crew.0)) {
                inquiry.asked_at.insert(crew, self.now);
                questions.push((crew, Stage::Question { climbs }));
            }
        }
        for (crew, stage) in questions {
            self.post_hearing(crew, Hearing { device: self.me, start: self.incarnation, trail: Vec::new(), stage });
        }
    }

    pub(crate) fn receive_hearing(&mut self, mut hearing: Hearing) {
        if self.is_device() {
            return self.take_answer(hearing);
        }
        let upstream = self.peers.live_upstreams().next().map(|(id, _)| id);
        let (mut memory, mut witnesses) = match (hearing.stage.clone(), upstream) {
            (Stage::Question { climbs: true }, Some(id)) if !hearing.trail.contains(&id) => {
                let trail = [hearing.trail.as_slice(), &[self.me]].concat();
                self.post_hearing(id, Hearing { trail, ..hearing.clone() });
                // The next unit may have just died, and our own word is enough for our own commands.
                Default::default()
            }
            (Stage::Question { .. }, _) => Default::default(),
            (Stage::Answer { memory, witnesses }, _) => (memory, witnesses),
        };
        memory.join(&self.replica.memory_of(hearing.device, hearing.start));
        while memory.applied.len() > STREAMS_MAX {
            memory.applied.pop_last();
        }
        if self.progress.standing.is_anchored && (self.progress.gathered || self.saver.meta.filled) {
            witnesses.insert(self.me.0);
        }
        let back = hearing.trail.pop().unwrap_or(hearing.device);
        self.post_hearing(back, Hearing { stage: Stage::Answer { memory, witnesses }, ..hearing });
    }

    fn take_answer(&mut self, Hearing { device, start, stage, .. }: Hearing) {
        let inquiry = self.own.inquiry.as_mut().filter(|_| (device, start) == (self.me, self.incarnation));
        let (Some(inquiry), Stage::Answer { mut memory, witnesses }) = (inquiry, stage) else { return };
        let was_suspect = inquiry.suspects(NodeId::IC);
        inquiry.witnesses.join(&witnesses);
        if was_suspect && !inquiry.suspects(NodeId::IC) {
            self.saver.save_soon(self.now);
        }
        self.own.inbox_may_grow = true;
        // A sweep may not yet have reached all who answered.
        memory.applied.retain(|stream, &mut number| !self.replica.is_swept(stream.command(number)));
        if self.replica.memory_of(device, start).join(&memory) {
            self.doubt_own_disk();
        }
    }

    fn post_hearing(&mut self, id: NodeId, hearing: Hearing) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.wake();
        // What is urgent is tried several times a second, even on a dead link.
        let class = if peer.is_spare() { Class::Roster } else { Class::Urgent };
        if let Some(exchange) = peer.exchange.as_mut().filter(|to| to.outbox.message_count() < QUEUED_MAX) {
            exchange.outbox.post(self.now, class, Message::Hearing(hearing));
        }
    }
}
