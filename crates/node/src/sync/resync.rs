//! Finds what a link's cursors can't: after a new session, a new upstream or an outage, and now and then regardless.
//!
//! The lower node sends digests of ranges of the shared records, and splits those that differ. Every step is a
//! short message that stands alone, so five seconds of contact makes five seconds of progress.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;
use rand::Rng;

use super::shared::{Record, shared};
use super::{Class, Key, Message, Section};
use crate::Node;

const PERIOD: Range<Time> = 40 * SECOND..50 * SECOND;
const PROBES_MAX: usize = 8;
const EVERYTHING: Range<u64> = 0..u64::MAX;

struct Probe {
    section: Section,
    leaf: bool,
    ranges: Vec<(Range<u64>, [u8; 4])>,
}

#[derive(Default)]
struct Round {
    /// Each with whether to split it at once, because it is known or likely to differ.
    unasked: BTreeSet<(Section, u64, u64, bool)>,
    asked: BTreeMap<u32, Probe>,
    /// Commands and roster records that the upstream lacked and has not yet acknowledged.
    pushed: Vec<Key>,
    finished: Vec<Section>,
}

#[derive(Default)]
pub struct Resync {
    // On the lower node.
    round: Option<Round>,
    due: Time,
    /// Whether the next round expects differences.
    urgent: bool,
    /// Whether a round has brought commands and roster level, both ways.
    pub is_level: bool,

    // On the upper node.
    unanswered: BTreeMap<u32, Probe>,
    /// A leaf's verdict waits until the records that it calls for are delivered, and so vouches for them.
    verdicts: Vec<(Message, Vec<Key>)>,
}

impl Resync {
    /// Another round, once any that is under way has ended.
    pub fn again(&mut self) {
        self.urgent = true;
    }

    /// The link is in a new role, in which no earlier round counts.
    pub fn restart(&mut self) {
        (self.round, self.urgent, self.is_level) = (None, true, false);
    }

    pub fn is_answering(&self) -> bool {
        !self.verdicts.is_empty()
    }
}

/// Salted with its range, so that records whose hashes collide in one split are told apart in the next.
fn digest(records: &[Record], range: &Range<u64>) -> [u8; 4] {
    let sum = records.iter().fold(0u64, |sum, record| sum.wrapping_add(record.hash));
    ((sum.wrapping_mul(range.end.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1) >> 32) as u32).to_le_bytes()
}

fn within<'a>(records: &'a [Record], range: &Range<u64>) -> &'a [Record] {
    let index = |place| records.partition_point(|record| record.place < place);
    &records[index(range.start)..index(range.end)]
}

impl Probe {
    fn new(section: Section, whole: Range<u64>, records: &[Record], split: bool) -> Self {
        let mut places: Vec<u64> = records.iter().map(|record| record.place).collect();
        places.dedup();
        let step = if split { places.len().div_ceil(Message::RANGES_MAX) } else { places.len() }.max(1);
        let mut start = whole.start;
        let ends = places.into_iter().step_by(step).skip(1).chain([whole.end]);
        let ranges = ends.map(|end| std::mem::replace(&mut start, end)..end);
        let ranges = ranges.map(|range| (range.clone(), digest(within(records, &range), &range))).collect();
        Self { section, leaf: step == 1, ranges }
    }

    fn from_wire(section: Section, leaf: bool, mut start: u64, widths: Vec<(u64, [u8; 4])>) -> Self {
        let range = |(width, digest)| {
            let end = start.saturating_add(width);
            (std::mem::replace(&mut start, end)..end, digest)
        };
        Self { section, leaf, ranges: widths.into_iter().map(range).collect() }
    }

    fn span(&self) -> Range<u64> {
        self.ranges.first().zip(self.ranges.last()).map_or(0..0, |(first, last)| first.0.start..last.0.end)
    }

    fn to_wire(&self) -> Message {
        let ranges = self.ranges.iter().map(|(range, digest)| (range.end - range.start, *digest)).collect();
        Message::Probe { section: self.section, leaf: self.leaf, from: self.span().start, ranges }
    }
}

impl Node {
    /// Takes both roles as far as they can go for now.
    pub(crate) fn drive_resync(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_asking = peer.is_upstream && peer.is_alive;
        let Some(exchange) = &mut peer.exchange else { return };
        let mut verdicts = std::mem::take(&mut exchange.resync.verdicts);
        verdicts.iter_mut().for_each(|(_, owed)| exchange.drop_delivered(owed));
        let has_pieces = exchange.outbox.has_pieces();
        for (verdict, _) in verdicts.extract_if(.., |(_, owed)| owed.is_empty() && !has_pieces) {
            exchange.outbox.post(self.now, Class::Roster, verdict);
        }
        exchange.resync.verdicts = verdicts;
        if is_asking {
            self.drive_round(id);
        }
    }

    fn drive_round(&mut self, id: NodeId) {
        let Some(exchange) = self.peers.get_mut(&id).and_then(|peer| peer.exchange.as_mut()) else { return };
        let mut round = match exchange.resync.round.take() {
            Some(round) => round,
            // The upstream must know what this side needs before it can compare.
            None if exchange.outbox.is_pending(Key::Advert) || self.route.is_stale => return,
            None if !exchange.resync.urgent && self.now < exchange.resync.due => return,
            None => {
                self.counters.resync_rounds += 1;
                let split = std::mem::take(&mut exchange.resync.urgent) && !exchange.resync.is_level;
                let unasked = Section::ALL.map(|section| (section, EVERYTHING.start, EVERYTHING.end, split));
                Round { unasked: unasked.into(), ..Round::default() }
            }
        };
        while round.asked.len() < PROBES_MAX
            && let Some((section, start, end, split)) = round.unasked.pop_first()
        {
            let records = shared(&self.replica, &self.route.interest, section, start..end);
            let probe = Probe::new(section, start..end, &records, split);
            round.asked.insert(exchange.outbox.post(self.now, Class::Roster, probe.to_wire()), probe);
        }

        exchange.drop_delivered(&mut round.pushed);
        let is_open = |section: &Section| {
            round.asked.values().any(|probe| probe.section == *section)
                || round.unasked.iter().any(|range| range.0 == *section)
        };
        let ended: Vec<Section> =
            Section::ALL.into_iter().filter(|section| !is_open(section) && !round.finished.contains(section)).collect();
        round.finished.extend(&ended);
        let is_level = [Section::Orders, Section::Roster].iter().all(|section| round.finished.contains(section))
            && round.pushed.is_empty();
        if is_level && !std::mem::replace(&mut exchange.resync.is_level, true) {
            self.route.is_stale = true;
        }
        if is_level && round.finished.len() == Section::ALL.len() {
            exchange.resync.due = self.now + self.random.random_range(PERIOD);
        } else {
            exchange.resync.round = Some(round);
        }
        let root = exchange.root();
        ended.into_iter().for_each(|section| self.section_synced(section, root));
    }

    pub(crate) fn receive_verdict(&mut self, id: NodeId, serial: u32, differs: u16, empty: u16) {
        let is_device = self.is_device();
        let Some(exchange) = self.peers.get_mut(&id).and_then(|peer| peer.exchange.as_mut()) else { return };
        let reaches_ic = exchange.root() == Some(NodeId::IC);
        let Some(round) = &mut exchange.resync.round else { return };
        let Some(probe) = round.asked.remove(&serial).filter(|_| differs != 0) else { return };
        let records = shared(&self.replica, &self.route.interest, probe.section, probe.span());
        let (mut lacked, mut disowned) = (Vec::new(), Vec::new());
        for (index, (range, sent)) in probe.ranges.iter().enumerate().filter(|(index, _)| differs >> index & 1 == 1) {
            if !probe.leaf && empty >> index & 1 == 0 {
                round.unasked.insert((probe.section, range.start, range.end, true));
                continue;
            }
            let records = within(&records, range);
            let is_unchanged = digest(records, range) == *sent;
            for &Record { key, .. } in records {
                match key {
                    // A device can't vouch for another, so its copy of the roster follows its crew's.
                    Key::Card(node) | Key::Heard(node) if is_device && node != self.me => {
                        disowned.extend((is_unchanged && reaches_ic).then_some(key));
                    }
                    // It has just been replaced. Had the upstream's copy been older, it was answered with ours.
                    Key::Card(_) | Key::Heard(_) if probe.leaf && records.len() == 1 && !is_unchanged => {}
                    _ => lacked.push(key),
                }
            }
        }
        if probe.section != Section::History {
            round.pushed.extend(&lacked);
        }
        lacked.into_iter().for_each(|key| self.repair(id, key));
        disowned.into_iter().for_each(|key| self.disown(key));
    }

    pub(crate) fn receive_probe(&mut self, id: NodeId, serial: u32, probe: Message) {
        let Message::Probe { section, leaf, from, ranges } = probe else { return };
        let Some(exchange) = self.peers.get_mut(&id).and_then(|peer| peer.exchange.as_mut()) else { return };
        let resync = &mut exchange.resync;
        resync.unanswered.insert(serial, Probe::from_wire(section, leaf, from, ranges));
        // Only the probes of rounds that the peer has given up can take these past their bounds.
        if resync.unanswered.len() > 2 * PROBES_MAX {
            resync.unanswered.pop_first();
        }
        if resync.verdicts.len() > 4 * PROBES_MAX {
            resync.verdicts.remove(0);
        }
        self.answer_probes(id);
    }

    pub(crate) fn answer_held_probes(&mut self) {
        let is_waiting = |resync: &Resync| !resync.unanswered.is_empty();
        let waiting =
            self.peers.iter().filter(|(_, peer)| peer.exchange.as_ref().is_some_and(|with| is_waiting(&with.resync)));
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.answer_probes(id);
        }
    }

    fn answer_probes(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.wake();
        let Some(exchange) = &mut peer.exchange else { return };
        // A peer that never acknowledges must not make messages pile up.
        let has_room = exchange.outbox.message_count() < 16 * PROBES_MAX;
        let answerable = |_: &u32, probe: &mut Probe| has_room && self.progress.can_answer(probe.section);
        let mut repairs = Vec::new();
        for (serial, probe) in exchange.resync.unanswered.extract_if(.., answerable) {
            let records = shared(&self.replica, &exchange.interest, probe.section, probe.span());
            let (mut differs, mut empty, mut owed) = (0, 0, Vec::new());
            for (index, (range, theirs)) in probe.ranges.iter().enumerate() {
                let records = within(&records, range);
                if digest(records, range) == *theirs {
                    continue;
                }
                let is_theirs = |record: &Record| probe.leaf && digest(&[*record], range) == *theirs;
                differs |= u16::from(!records.iter().any(is_theirs)) << index;
                empty |= u16::from(records.is_empty()) << index;
                owed.extend(records.iter().filter(|record| probe.leaf && !is_theirs(record)).map(|record| record.key));
            }
            repairs.extend(&owed);
            exchange.resync.verdicts.push((Message::Verdict { probe: serial, differs, empty }, owed));
        }
        repairs.into_iter().for_each(|key| self.repair(id, key));
    }
}
