//! Finds what a link's cursors can't: after a new session, a new upstream or an outage, and now and then regardless.
//!
//! The lower node sends digests of ranges of the shared records, and splits those that differ. Every step is a
//! short message that stands alone, so five seconds of contact makes five seconds of progress.

mod stall;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use echelon_crdt::{SECOND, StreamId, Time};
use echelon_incident::NodeId;
use rand::Rng;
use stall::Stall;

use super::Replicating;
use super::probe::{ANSWERS_MAX, Probe, probes_max, within};
use super::repair::MANY_STARTS;
use super::shared::{Record, shared};
use crate::change::Change;
use crate::peer::{Class, Exchange, Key, Part, Peer};
use crate::telemetry::Carriage;
use crate::wire::{Message, Section, Verdict};

const PERIOD: Range<Time> = 40 * SECOND..50 * SECOND;
const BACKLOG_PATIENCE: Time = 300 * SECOND;
/// Time for what an outage held back to cross, or to show as a backlog.
const SETTLING: Time = 5 * SECOND;
const EVERYTHING: Range<u64> = 0..u64::MAX;

/// An early comparison holds these back, as the upper node may be about to learn of their cancellation.
fn may_be_cancelled(section: Section, key: Key) -> bool {
    section == Section::Orders && matches!(key, Key::Command(_, Part::Body))
}

#[derive(Default)]
struct Round {
    began_at: Time,
    /// Each with whether to split it at once, because it is known or likely to differ.
    unasked: BTreeSet<(Section, u64, u64, bool)>,
    /// A map takes room for eleven at once, and a routine round asks four.
    asked: BTreeMap<u32, Box<Probe>>,
    /// Commands and roster records that the upstream lacked, or a device's questions about cards, until they are acknowledged.
    pushed: Vec<Key>,
    /// Whether any was of a visitor's card. The upstream may answer one with a later card, which no comparison covers.
    awaits_cards: bool,
    finished: Vec<Section>,
    /// Whether commands are being compared while the upstream still lacks those above it. That gets their receipts and
    /// ages across meanwhile, and counts for nothing else.
    is_early: bool,
    /// The streams whose ages it has asked for.
    undated: BTreeSet<StreamId>,
    /// On a unit that has just started, the streams of standing commands that the upstream lacked, and so may have swept.
    unvouched: BTreeSet<StreamId>,
}

impl Round {
    fn compare_orders_afresh(&mut self) {
        self.is_early = false;
        self.asked.retain(|_, probe| probe.section != Section::Orders);
        self.unasked.retain(|range| range.0 != Section::Orders);
        self.unasked.insert((Section::Orders, EVERYTHING.start, EVERYTHING.end, true));
    }

    fn has_taken_all(&self) -> bool {
        Section::PICTURE.iter().all(|section| self.finished.contains(section)) && !self.awaits_cards
    }

    fn is_level(&self) -> bool {
        self.has_taken_all() && self.pushed.is_empty()
    }

    /// The verdict on an empty range waits for the cards that the upstream has queued.
    fn ask_for_later_cards(&mut self) {
        if self.awaits_cards && self.pushed.is_empty() && self.finished.contains(&Section::Roster) {
            self.awaits_cards = false;
            self.finished.retain(|&section| section != Section::Roster);
            self.unasked.insert((Section::Roster, 0, 0, false));
        }
    }
}

#[derive(Default)]
pub struct Resync {
    // On the lower node.
    round: Option<Round>,
    /// When the next routine round is. A round clears it, and sets it as it ends.
    due: Option<Time>,
    /// Whether the next round expects differences.
    urgent: bool,
    /// Whether a round has left the tracks out, as most of what differs was still on its way.
    owes_tracks: bool,
    /// Whether a device has found rows that its crew lacks, and will drop them if a crew that reaches `ic` still does.
    awaits_ic: bool,
    /// Whether a round has brought commands and roster level, both ways.
    pub is_level: bool,
    /// Whether that was since our side last grew.
    pub is_current: bool,
    /// Whether it has grown since this round began to compare them.
    is_wider: bool,
    pub stall: Stall,

    // On the upper node.
    /// A leaf's verdict waits until the records that it calls for are delivered, and so vouches for them.
    verdicts: Vec<(Section, Message, Vec<Key>)>,

    // On both.
    /// The devices whose clearings the peer may lack, and the disk has failed to list.
    pub(super) unlisted: BTreeSet<NodeId>,
}

impl Resync {
    /// Whether we have the upstream's commands and roster, though it may not yet have ours.
    pub fn has_taken_all(&self) -> bool {
        self.is_level || self.round.as_ref().is_some_and(Round::has_taken_all)
    }

    /// Another round, once any that is under way has ended.
    pub fn again(&mut self) {
        self.urgent = true;
    }

    /// Our side has grown, by units whose records no round has covered.
    pub fn widen(&mut self) {
        (self.urgent, self.is_current, self.is_wider) = (true, false, true);
    }

    /// A routine round falls due, as the link has been dead.
    pub fn resume(&mut self, now: Time) {
        self.due = Some(now + SETTLING);
    }

    /// Our side has gained a device, of which it may hold records that no round has covered.
    pub fn soon(&mut self, now: Time) {
        self.start_by(now + SETTLING);
    }

    fn start_by(&mut self, at: Time) {
        self.due = Some(self.due.map_or(at, |due| due.min(at)));
    }

    /// The link is in a new role, in which no earlier round counts.
    pub fn restart(&mut self) {
        (self.round, self.urgent, self.is_level) = (None, true, false);
        self.is_current = false;
    }

    pub fn dates_have_come(&mut self, stream: StreamId) {
        self.round.iter_mut().for_each(|round| _ = round.undated.remove(&stream));
    }

    /// A device's clearings have been queued after all, and what waited for their names now waits for them to cross.
    pub(super) fn have_been_listed(&mut self, device: NodeId, keys: &[Key]) {
        self.unlisted.remove(&device);
        let verdicts = self.verdicts.iter_mut().filter(|(section, ..)| *section == Section::Roster);
        let pushed = self.round.iter_mut().map(|round| &mut round.pushed);
        verdicts.map(|(.., owed)| owed).chain(pushed).for_each(|awaited| awaited.extend(keys));
    }

    /// Sends an answer once that record has crossed.
    pub(super) fn answer_after(&mut self, key: Key, answer: Message) {
        self.verdicts.push((Section::Orders, answer, vec![key]));
    }

    pub(super) fn answers_waiting(&self) -> usize {
        self.verdicts.len()
    }

    pub fn is_answering(&self) -> bool {
        !self.verdicts.is_empty()
    }
}

impl Replicating<'_> {
    /// Queues what has become due on a link, such as the verdicts whose records have crossed.
    pub fn drive_answers(&mut self, id: NodeId) {
        self.announce_arrival(id);
        self.queue_owed_starts(id);
        self.withdraw_standby_copies(id);
        let Some(peer) = self.peers.get_mut(&id) else { return };

        let Some(exchange) = &mut peer.exchange else { return };
        let mut verdicts = std::mem::take(&mut exchange.resync.verdicts);
        verdicts.iter_mut().for_each(|(.., owed)| exchange.drop_delivered(owed));
        let is_listed = |section| section != Section::Roster || exchange.resync.unlisted.is_empty();
        for (_, verdict, _) in verdicts.extract_if(.., |(section, _, owed)| owed.is_empty() && is_listed(*section)) {
            exchange.outbox.post(self.now, Class::Roster, verdict);
        }
        exchange.resync.verdicts = verdicts;
        if exchange.advance_fence() {
            self.changes.push_back(Change::Level);
        }
    }

    /// Whatever has become of a question or its answer, the comparison goes on.
    fn ask_again_if_stalled(&mut self, id: NodeId) {
        let Some(Peer { is_alive, exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        let Exchange { resync: Resync { round, stall, .. }, outbox, .. } = &mut **exchange;
        let is_open = |round: &Round| !round.asked.is_empty() || !round.undated.is_empty();
        let is_question = |message: &Message| matches!(message, Message::Probe { .. } | Message::AskStock(..));
        let is_waiting = *is_alive && round.as_ref().is_some_and(is_open) && outbox.count_messages(is_question) == 0;
        if !stall.review(self.now, is_waiting) {
            return;
        }
        self.counters.resync_stalls += 1;
        let Some(round) = round else { return };
        for probe in std::mem::take(&mut round.asked).into_values() {
            let Range { start, end } = probe.span();
            round.unasked.insert((probe.section, start, end, probe.leaf || probe.ranges().nth(1).is_some()));
        }
        round.undated.iter().for_each(|&stream| outbox.mark(Class::Roster, Key::Dates(stream, true)));
    }

    /// Takes a comparison with a live upstream as far as it can go for now.
    pub fn drive_round(&mut self, id: NodeId) {
        self.ask_again_if_stalled(id);
        let reaches_ic = self.is_device && self.all_upstreams_reach_a_post();
        let Some(Peer { is_upstream: true, is_alive: true, exchange: Some(exchange), .. }) = self.peers.get_mut(&id)
        else {
            return;
        };
        if reaches_ic {
            exchange.resync.urgent |= std::mem::take(&mut exchange.resync.awaits_ic);
        }
        // A routine round would find little but the backlog that is already on its way. A lossy link has no air for one.
        let is_put_off = || {
            [Class::Repair, Class::Archive].into_iter().any(|class| exchange.outbox.has_waiting(class))
                || self.endpoint.session(id).is_some_and(|session| session.estimate().is_lossy())
        };
        let is_due = |due| self.now >= due && (self.now >= due + BACKLOG_PATIENCE || !is_put_off());
        let is_owed = exchange.resync.owes_tracks && !exchange.telemetry.is_introducing();
        // The upstream must know what this side needs before it can compare.
        let is_changing = exchange.outbox.is_pending(Key::Advert) || self.route.is_stale;
        let readiness = exchange.advert().map(|advert| advert.readiness).unwrap_or_default();
        let mut round = match exchange.resync.round.take() {
            // The rest of a round can take long, and commands and the roster must not wait for it.
            Some(mut round) if exchange.resync.is_wider && round.is_level() && !is_changing => {
                exchange.resync.is_wider = false;
                round.finished.retain(|section| !Section::PICTURE.contains(section));
                round
                    .unasked
                    .extend(Section::PICTURE.map(|section| (section, EVERYTHING.start, EVERYTHING.end, false)));
                round
            }
            Some(round) => round,
            None if is_changing => return,
            None if !exchange.resync.urgent && !is_owed && !exchange.resync.due.is_some_and(is_due) => return,
            None => {
                self.counters.resync_rounds += 1;
                (exchange.resync.due, exchange.resync.is_wider) = (None, false);
                let split = std::mem::take(&mut exchange.resync.urgent) && !exchange.resync.is_level;
                let owes_tracks = exchange.telemetry.is_introducing();
                exchange.resync.owes_tracks = owes_tracks;
                let sections = Section::ALL.into_iter().filter(|&section| !(owes_tracks && section == Section::Tracks));
                let unasked = sections.map(|section| (section, EVERYTHING.start, EVERYTHING.end, split));
                let is_early = !self.is_device && !readiness.can_answer(Section::Orders);
                Round { began_at: self.now, unasked: unasked.collect(), is_early, ..Round::default() }
            }
        };
        if round.is_early && readiness.can_answer(Section::Orders) {
            round.compare_orders_afresh();
        }
        let is_early = round.is_early;
        let may_ask = |section| readiness.can_answer(section) || (section == Section::Orders && is_early);
        let trip = self.endpoint.session(id).and_then(|session| session.estimate().round_trip()).unwrap_or(0);
        exchange.drop_delivered(&mut round.pushed);
        round.ask_for_later_cards();
        round.unvouched.retain(|&stream| exchange.strays.awaits(stream));
        while round.asked.len() < probes_max(trip)
            && let Some((section, start, end, split)) = round.unasked.extract_if(.., |range| may_ask(range.0)).next()
        {
            let link = Carriage { out: &exchange.telemetry, back: &exchange.readings };
            let records = shared(self.replica, &self.route.interest, Some(link), section, start..end);
            let probe = Probe::new(section, start..end, &records, split);
            if split && probe.is_worth_skipping(trip) {
                round.unasked.extend(probe.ranges().map(|range| (section, range.start, range.end, true)));
                continue;
            }
            round.asked.insert(exchange.outbox.post(self.now, Class::Roster, probe.to_wire()), Box::new(probe));
        }

        let is_open = |section: &Section| {
            round.asked.values().any(|probe| probe.section == *section)
                || round.unasked.iter().any(|range| range.0 == *section)
                || (*section == Section::Orders && (round.is_early || !round.undated.is_empty()))
                || (*section == Section::Orders && !round.unvouched.is_empty())
        };
        let ended: Vec<Section> =
            Section::ALL.into_iter().filter(|section| !is_open(section) && !round.finished.contains(section)).collect();
        round.finished.extend(&ended);
        let is_level = round.is_level() && exchange.resync.unlisted.is_empty();
        if is_level && !std::mem::replace(&mut exchange.resync.is_level, true) {
            self.changes.push_back(Change::Level);
        }
        if is_level && !exchange.resync.is_wider && !std::mem::replace(&mut exchange.resync.is_current, true) {
            self.changes.push_back(Change::Level);
        }
        if is_level && round.finished.len() == Section::ALL.len() {
            // What it compared first may have differed ever since, however long the rest took.
            exchange.resync.start_by((round.began_at + self.random.random_range(PERIOD)).max(self.now + SETTLING));
        } else {
            exchange.resync.round = Some(round);
        }

        self.changes.extend(ended.into_iter().map(|section| Change::Compared(section, id)));
    }

    /// A device may have two. Its own crew, while cut off, can know of moves that the other does not.
    fn all_upstreams_reach_a_post(&self) -> bool {
        self.peers.live_upstreams().all(|(_, peer)| peer.leads_to_post(&self.incident.tree))
    }

    pub(crate) fn receive_verdict(&mut self, id: NodeId, verdict: Verdict) {
        let is_device = self.is_device;
        let reaches_ic = self.all_upstreams_reach_a_post();
        let (tree, interest) = (&self.incident.tree, &self.route.interest);
        let is_visitor = |device: NodeId| !interest.wants_roster_of(tree, device);
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        let is_first = !exchange.resync.is_level;
        let link = Carriage { out: &exchange.telemetry, back: &exchange.readings };
        let Some(round) = &mut exchange.resync.round else { return };
        let Some(probe) = round.asked.remove(&verdict.probe) else { return };
        exchange.resync.stall.end();
        if verdict.differs == 0 {
            return;
        }
        let is_early = round.is_early;
        let records = shared(self.replica, &self.route.interest, Some(link), probe.section, probe.span());
        let (mut lacked, mut disowned) = (Vec::new(), Vec::new());
        for finding in probe.findings(verdict) {
            let range = finding.range;
            if !finding.is_final {
                round.unasked.insert((probe.section, range.start, range.end, true));
                continue;
            }
            let records = within(&records, range);
            let is_all_unchanged = finding.is_about(records);
            for record @ &Record { key, .. } in records.iter().filter(|record| probe.covers(record)) {
                // Others may have come into its range since.
                let is_unchanged = is_all_unchanged || finding.is_about(&[*record]);
                match key {
                    // A device can't vouch for another, so its copy of the roster follows its crew's.
                    Key::Card(node) if is_device && node != self.me => {
                        if is_unchanged && is_first && is_visitor(node) {
                            // It may have gone on to a division whose roster we don't hold.
                            let question = exchange.outbox.post(self.now, Class::Roster, Message::WhoIs(node));
                            round.pushed.push(Key::Message(question));
                            round.awaits_cards = true;
                        }
                        disowned.extend((is_unchanged && reaches_ic).then_some(node));
                        exchange.resync.awaits_ic |= !reaches_ic;
                    }
                    // It has just been replaced. Had the upstream's copy been older, it was answered with ours.
                    Key::Card(_) if probe.leaf && records.len() == 1 && !is_unchanged => {}
                    // Others have come from the upstream since, and we may have had this one from it.
                    Key::Mayday(_) if probe.leaf && !is_unchanged => {}
                    _ => {
                        round.awaits_cards |= is_first && matches!(key, Key::Card(node) if is_visitor(node));
                        lacked.push(key);
                    }
                }
            }
        }
        let mut lacked: Vec<Key> = lacked.into_iter().flat_map(|key| self.spell_out(id, key)).collect();
        lacked.retain(|&key| !(is_early && may_be_cancelled(probe.section, key)));
        lacked.iter().for_each(|&key| self.repair(id, key));
        lacked.retain(|_| Section::PICTURE.contains(&probe.section));
        self.ask_after_sweeps(id, &lacked);
        if let Some(round) = self.peers.exchange_mut(id).and_then(|exchange| exchange.resync.round.as_mut()) {
            round.undated.extend(
                lacked.iter().filter_map(|key| if let Key::Dates(stream, _) = key { Some(stream) } else { None }),
            );
            round.pushed.append(&mut lacked);
        }
        if let Some(exchange) = self.peers.exchange_mut(id) {
            // The upstream may have got it since it looked.
            exchange.resync.urgent |= !disowned.is_empty();
        }
        disowned.into_iter().for_each(|device| self.disown(device));
    }

    /// A finished stream's sweep is not compared, so the first comparison of a unit's start asks for those that it may need.
    fn ask_after_sweeps(&mut self, upstream: NodeId, lacked: &[Key]) {
        let is_first = !self.is_device && !self.progress.readiness.can_answer(Section::Orders);
        let Some(exchange) = self.peers.exchange_mut(upstream).filter(|_| is_first) else { return };
        let Some(round) = &mut exchange.resync.round else { return };
        for key in lacked {
            // An issuer below us stands between us and its targets, and knows its own sweeps.
            if let Key::Command(id, Part::Body) = key
                && (id.issuer() == self.me || !self.incident.tree.may_command(self.me, id.issuer()))
                && round.unvouched.insert(id.stream)
            {
                exchange.strays.add(id.stream);
            }
        }
    }

    pub(crate) fn receive_probe(&mut self, id: NodeId, serial: u32, probe: &Probe) {
        let Some(exchange) = self.peers.exchange_mut(id) else { return };
        let queued = exchange.outbox.count_messages(|message| matches!(message, Message::Verdict(_)));
        if exchange.resync.verdicts.len() + queued > ANSWERS_MAX {
            self.counters.items_unauthorised += 1;
            return;
        }
        let link = Carriage { out: &exchange.telemetry, back: &exchange.readings };
        let records = shared(self.replica, &exchange.interest, Some(link), probe.section, probe.span());
        let (verdict, mut owed) = probe.answer(serial, &records);
        let is_early = !exchange.ours.1.readiness.can_answer(Section::Orders);
        owed.retain(|record| !(is_early && may_be_cancelled(probe.section, record.key)));
        let mut awaited = Vec::new();
        if probe.span().is_empty() {
            awaited.extend(exchange.outbox.owed(Class::Roster).filter(|key| matches!(key, Key::Card(_))));
        }
        for record in owed {
            let keys = self.spell_out(id, record.key);
            keys.iter().for_each(|&key| self.repair(id, key));
            // A verdict that waited for them all would hold up the device's orders.
            if keys.len() <= MANY_STARTS || probe.section == Section::Roster {
                awaited.extend(keys);
            }
        }
        if let Some(exchange) = self.peers.exchange_mut(id) {
            for &key in &awaited {
                if let Key::Track(track) = key {
                    exchange.telemetry.put_first(track);
                }
            }
            exchange.resync.verdicts.push((probe.section, Message::Verdict(verdict), awaited));
        }
    }
}
