//! How a device finds out whether its disk is an old one, when the crew that it meets can't tell.
//!
//! A comparison shows only what one crew remembers. So at each start a device also asks the other crews of its strike
//! team, as it may have been heard through them. Until it has the word of the crew that its disk names, or of a unit
//! above that, the question climbs towards `ic` as well. Relays keep no state for it.

use std::collections::BTreeMap;

use echelon_crdt::{Card, CommandId, IdSet, Incarnation, Join, SECOND, StreamId, Time};
use echelon_incident::{NodeId, Tier, Tree};
use serde::{Deserialize, Serialize};

use super::{Advert, Class, Message};
use crate::Node;
use crate::replica::Replica;

/// How long after its first comparison a device waits for the crews of its team.
const TEAM_WAIT: Time = 3 * SECOND;
/// How soon a crew is asked again: while a command's wait is running out, and at the latest. A question dies with any
/// relay on its way, so it goes more often just after the start, to have the answer before an order needs it.
const PRESSING_PERIOD: Time = 3 * SECOND;
const IDLE_PERIOD: Time = 45 * SECOND;
/// The most messages that may wait on a link before a hearing is dropped. The device asks again.
const QUEUED_MAX: usize = 32;
/// Far more streams than command one device in the hours for which receipts are kept.
const STREAMS_MAX: usize = 64;

/// What a node remembers of a device's earlier starts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    moves: u32,
    rank: u32,
    events: u64,
    /// The last command of each stream that the device has applied.
    applied: BTreeMap<StreamId, u32>,
}

impl Join for Memory {
    fn join(&mut self, other: &Self) -> bool {
        let before = self.clone();
        self.moves = self.moves.max(other.moves);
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
        /// Others, which can speak for their own commands alone, as they have run ever since they issued them.
        issuers: IdSet,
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
pub struct Inquiry {
    /// The lowest unit that would have heard of any past that the disk lacks. Those above it would have too.
    guarantor: NodeId,
    witnesses: IdSet,
    issuers: IdSet,
    /// Set when the first comparison ends.
    team_awaited_until: Option<Time>,
    /// When each crew was last asked, and whether that question climbed.
    asked: BTreeMap<NodeId, (Time, bool)>,
}

impl Inquiry {
    /// `crew` is the one that the disk names. `owed` is the guarantor of an earlier start that got no answer.
    pub fn new(tree: &Tree, crew: NodeId, owed: Option<NodeId>) -> Self {
        let guarantor = tree.lineage(crew).find(|&unit| owed.is_none_or(|owed| tree.contains(unit, owed)));
        Self {
            guarantor: guarantor.unwrap_or(NodeId::IC),
            witnesses: IdSet::default(),
            issuers: IdSet::default(),
            team_awaited_until: None,
            asked: BTreeMap::new(),
        }
    }

    /// A comparison has ended. One with a crew that would remember the device is as good as its answer.
    pub fn compared(&mut self, now: Time, witness: Option<NodeId>) {
        self.team_awaited_until.get_or_insert(now + TEAM_WAIT);
        witness.into_iter().for_each(|crew| _ = self.witnesses.insert(crew.0));
    }

    /// The guarantor, until it or a unit above it has answered.
    pub fn owed(&self, tree: &Tree) -> Option<NodeId> {
        Some(self.guarantor).filter(|&unit| !tree.lineage(unit).any(|unit| self.witnesses.contains(unit.0)))
    }

    /// Whether the disk may be old as far as this issuer's commands go. An issuer's word is enough for its own.
    pub fn suspects(&self, tree: &Tree, issuer: NodeId) -> bool {
        self.owed(tree).is_some() && !self.witnesses.contains(issuer.0) && !self.issuers.contains(issuer.0)
    }

    /// Whether a unit has answered that would have heard something of a past in which this issuer's commands were applied.
    /// The crew that stands by for the guarantor is sent the device's receipts. If the device had first to move to be
    /// under the issuer, that whole division is sent its card. Such word is taken only when no better comes in time.
    pub fn has_second_hand_word(&self, tree: &Tree, issuer: NodeId) -> bool {
        let standby = tree.ring_next(self.guarantor).filter(|_| tree.is_crew(self.guarantor));
        let needs_move = !tree.contains(issuer, self.guarantor) && !tree.contains(self.guarantor, issuer);
        let division = tree.ancestor(issuer, Tier::Division).filter(|_| needs_move);
        let has_heard = |unit| Some(unit) == standby || division.is_some_and(|division| tree.contains(division, unit));
        self.witnesses.iter().map(NodeId).any(has_heard)
    }

    pub fn awaits_team(&self, now: Time, replica: &Replica) -> bool {
        let mut crews = replica.units_above().nth(1).into_iter().flat_map(|strike| replica.tree().children(strike));
        self.team_awaited_until.is_none_or(|until| now < until && !crews.all(|crew| self.witnesses.contains(crew.0)))
    }
}

impl Replica {
    fn memory_of(&self, device: NodeId, start: Incarnation) -> Memory {
        let tracks = self.tracks_in_order(device);
        let current = tracks.iter().find(|(id, _)| id.incarnation == start).map(|(_, track)| track);
        // Earlier starts may have been paged out. The present one ranks just above those that the device knew of.
        let ranks = tracks.iter().map(|(id, track)| track.rank.saturating_sub(u32::from(id.incarnation == start)));
        let applied = self.receipts.keys().filter(|&&id| self.has_receipt(id, device));
        Memory {
            moves: self.card(device).crew.version,
            rank: ranks.max().unwrap_or(0),
            events: self.latest(device).0 - current.map_or(0, |track| track.snapshot.events()),
            applied: applied.map(|&CommandId { stream, number }| (stream, number)).collect(),
        }
    }
}

impl Node {
    pub(crate) fn drive_inquiry(&mut self) {
        self.own.inbox_may_grow |= !self.own.holds.is_empty();
        let Some(inquiry) = &mut self.own.inquiry else { return };
        let owed = inquiry.owed(&self.incident.tree);
        if owed.is_none() && !inquiry.awaits_team(self.now, &self.replica) {
            // Or the next start would need the same distant word again.
            if inquiry.guarantor != self.replica.crew_of(self.me) {
                self.saver.save_soon(self.now);
            }
            self.own.inquiry = None;
            return;
        }
        let is_pressing = self.own.holds.values().any(|hold| hold.is_pressing());
        let period = if is_pressing { 0 } else { (self.now - self.started_at) / 3 }.clamp(PRESSING_PERIOD, IDLE_PERIOD);
        let mut questions = Vec::new();
        for (&crew, peer) in self.peers.iter().filter(|(_, peer)| peer.exchange.is_some()) {
            // The guarantor's own comparison usually settles it.
            let climbs = peer.is_upstream && owed.is_some_and(|owed| owed != crew || self.progress.may_apply);
            let is_due =
                inquiry.asked.get(&crew).is_none_or(|&(at, climbed)| self.now - at >= period || (climbs && !climbed));
            if is_due && (climbs || !inquiry.witnesses.contains(crew.0)) {
                inquiry.asked.insert(crew, (self.now, climbs));
                questions.push((crew, Stage::Question { climbs }));
            }
        }
        for (crew, stage) in questions {
            self.post_hearing(crew, Hearing { device: self.me, start: self.incarnation, trail: Vec::new(), stage });
        }
    }

    /// The crew whose word the device needs, if it has left that crew's team. It may be in range for a while yet.
    pub(crate) fn former_crew(&self) -> Option<NodeId> {
        let tree = &self.incident.tree;
        let owed = self.own.inquiry.as_ref()?.owed(tree)?;
        (tree.is_crew(owed) && tree.parent(owed) != tree.parent(self.replica.crew_of(self.me))).then_some(owed)
    }

    /// A move that is made on an old disk can have the version of one that the disk has lost, and then wipe out all
    /// trace of it. So the device is told at once.
    pub(crate) fn tell_of_rival_move(&mut self, device: NodeId, theirs: &Card) {
        let known = self.replica.card(device).crew;
        if known.version == theirs.crew.version
            && known.value != theirs.crew.value
            && let Some(start) = self.peers.get(&device).and_then(|peer| peer.starts[0])
        {
            let memory = Memory { moves: known.version.saturating_add(1), ..Memory::default() };
            let stage = Stage::Answer { memory, witnesses: IdSet::default(), issuers: IdSet::default() };
            self.post_hearing(device, Hearing { device, start, trail: Vec::new(), stage });
        }
    }

    pub(crate) fn receive_hearing(&mut self, mut hearing: Hearing) {
        if self.is_device() {
            return self.take_answer(hearing);
        }
        let upstream = self.peers.live_upstreams().next().map(|(id, _)| id);
        let (mut memory, mut witnesses, mut issuers) = match (hearing.stage.clone(), upstream) {
            (Stage::Question { climbs: true }, Some(id)) if !hearing.trail.contains(&id) => {
                let trail = [hearing.trail.as_slice(), &[self.me]].concat();
                self.post_hearing(id, Hearing { trail, ..hearing.clone() });
                // The next unit may have just died, and our own word is enough for our own commands.
                Default::default()
            }
            (Stage::Question { .. }, _) => Default::default(),
            (Stage::Answer { memory, witnesses, issuers }, _) => (memory, witnesses, issuers),
        };
        memory.join(&self.replica.memory_of(hearing.device, hearing.start));
        while memory.applied.len() > STREAMS_MAX {
            memory.applied.pop_last();
        }
        if self.progress.standing.is_anchored && (self.progress.gathered || self.saver.meta.filled) {
            witnesses.insert(self.me.0);
        } else if self.progress.gathered && self.issuing().has_no_earlier_start() {
            issuers.insert(self.me.0);
        }
        let back = hearing.trail.pop().unwrap_or(hearing.device);
        self.post_hearing(back, Hearing { stage: Stage::Answer { memory, witnesses, issuers }, ..hearing });
    }

    fn take_answer(&mut self, Hearing { device, start, stage, .. }: Hearing) {
        let inquiry = self.own.inquiry.as_mut().filter(|_| (device, start) == (self.me, self.incarnation));
        let (Some(inquiry), Stage::Answer { mut memory, witnesses, issuers }) = (inquiry, stage) else { return };
        inquiry.witnesses.join(&witnesses);
        inquiry.issuers.join(&issuers);
        self.own.inbox_may_grow = true;
        // A sweep may not yet have reached all who answered.
        memory.applied.retain(|stream, &mut number| !self.refuses_as_swept(stream.command(number), None));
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
