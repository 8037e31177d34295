//! A command waits for its issuer's earlier ones for as long as they can be fetched. The device asks for them, and the
//! question travels towards the issuer until a node has them, or has no one left to ask.

mod words;

use std::collections::BTreeMap;

use echelon_crdt::{Body, CommandId, Entry, IdSet, Join, Numbers, SECOND, StreamId, Time};
use echelon_incident::NodeId;
pub use words::WordsAsked;

use super::Orders;
use crate::change::Change;
use crate::peer::{Class, Key, Outbox, Part, Peer, share_net};
use crate::period::{Period, Timer};
use crate::replica::signed_part;
use crate::signing::Statement;
use crate::sync::Replicating;
use crate::wire::{Item, Remark, Section};

/// Most commands that come out of order are a lost frame's, which is sent again sooner than this.
const ASK_AFTER: Timer = Timer::new(SECOND, 1);
/// A question or its answer can die with any relay, so it is asked again this often.
const ASK_PERIOD: Timer = Timer::new(3 * SECOND, 2);
/// After a pause or an outage, links come back one by one, so the first question with no way to go doesn't count.
const STRANDED_AFTER: Timer = Timer::new(2 * SECOND, 1);
/// A node that is catching up may yet get the commands. But that can take minutes, and an evacuation may be waiting.
const HOPEFUL_FOR: Timer = Timer::new(20 * SECOND, 5);
/// The first runs are asked for first.
const RUNS_MAX: usize = 32;
/// The most streams that are asked about at once. Each that is answered makes room for another.
const STREAMS_MAX: usize = 64;
/// The most commands that one question gets in place of a gap. They take a link less time than it takes to ask again.
const IN_PLACE_OF_GAP_MAX: usize = 16;
/// The most questions and answers that wait on a link. The rest come with the next question.
const QUEUED_MAX: usize = 4 * STREAMS_MAX;

#[derive(Default)]
pub struct Missing {
    /// On a device, what its next commands wait for.
    awaited: Numbers,
    ask_at: Option<Time>,
    /// What has been asked for lately, and when first.
    asked: BTreeMap<StreamId, (Time, IdSet)>,
    /// When the present run of questions with no way to go began, and when the last of them came.
    stranded: Option<(Time, Time)>,
}

impl Orders {
    pub fn awaited(&self) -> &Numbers {
        &self.missing.awaited
    }

    /// What this device's next commands wait for, and so is to be fetched.
    pub fn set_awaited(&mut self, now: Time, path: Period, awaited: Numbers) {
        let missing = &mut self.missing;
        missing.ask_at = (!awaited.is_empty()).then(|| missing.ask_at.unwrap_or(now + ASK_AFTER.at(path)));
        missing.awaited = awaited;
    }
}

impl Missing {
    /// For a question that has no way to go.
    fn stranded_for(&mut self, now: Time, path: Period) -> Time {
        let since =
            self.stranded.filter(|&(_, last)| now - last < 3 * ASK_PERIOD.at(path)).map_or(now, |(since, _)| since);
        self.stranded = Some((since, now));
        now - since
    }

    /// Those of the numbers that no one else's question has just covered.
    fn unasked(&mut self, now: Time, path: Period, stream: StreamId, numbers: &IdSet) -> IdSet {
        self.asked.retain(|_, (at, _)| now - *at < ASK_PERIOD.at(path) - SECOND);
        if self.asked.len() >= STREAMS_MAX {
            return IdSet::default();
        }
        let (_, asked) = self.asked.entry(stream).or_insert((now, IdSet::default()));
        let new: IdSet = numbers.minus(asked).runs().take(RUNS_MAX).collect();
        asked.join(&new);
        new
    }
}

impl Replicating<'_> {
    /// At every tick.
    pub(crate) fn ask_for_awaited(&mut self) {
        self.forget_told_gaps();
        if self.state.orders.missing.ask_at.is_some_and(|at| at <= self.now) {
            self.state.orders.missing.ask_at = Some(self.now + ASK_PERIOD.at(self.replica.path_period));
            self.state
                .orders
                .missing
                .awaited
                .clone()
                .iter()
                .for_each(|(&stream, numbers)| self.fetch(stream, numbers, None));
        }
    }

    pub(crate) fn receive_missing(&mut self, from: NodeId, stream: StreamId, numbers: &IdSet) {
        self.recall_sweep(stream);
        let (replica, is_device) = (&self.replica, self.is_device);
        let Some(peer) = self.peers.get_mut(&from).filter(|_| !is_device) else { return };
        let Some(exchange) = &mut peer.exchange else { return };
        exchange.asked_until = self.now + 2 * ASK_PERIOD.at(replica.path_period);
        let mut lacked: IdSet = numbers.runs().take(RUNS_MAX).collect();
        if let Some(sweep) = replica.sweeps().get(&stream).filter(|sweep| sweep.numbers.meets(&lacked)) {
            lacked = lacked.minus(&sweep.numbers);
            exchange.outbox.mark(Class::Roster, Key::Sweep(stream));
        }
        if !peer.is_upstream {
            let mut gap = exchange.interest.gap_in(replica, stream);
            gap.numbers.remove_run(0..lacked.iter().next().unwrap_or(u32::MAX));
            if gap.numbers.meets(&lacked) {
                let covered = lacked.intersection(&gap.numbers).runs().take(RUNS_MAX).collect();
                let in_vain = exchange.note_asked_past_gap(self.now, stream, &covered);
                lacked = lacked.minus(&gap.numbers);
                lacked.join(&in_vain.iter().take(IN_PLACE_OF_GAP_MAX).collect());
                exchange.owe_gap(replica, Class::Orders, stream, &gap);
            }
        }
        // While commands are crossing, the question is older than some of them.
        let is_being_served = exchange.outbox.has_any(Class::Orders, |key| matches!(key, Key::Command(..)));
        for (&id, entry) in replica.commands().range(stream.commands()) {
            let part = signed_part(entry).or(entry.is_dead().then_some(Part::Header));
            if let Some(part) = part.filter(|_| lacked.contains(id.number) && !replica.is_only_said_expired(id)) {
                lacked.remove(id.number);
                let may_queue = !is_being_served || exchange.is_on_crowded_net();
                if may_queue && !exchange.was_just_given(self.now, Key::Command(id, part)) {
                    exchange.queue_command(peer.is_upstream, id, part);
                }
            }
        }
        if !lacked.is_empty() {
            self.fetch(stream, &lacked, Some(from));
        }
    }

    fn fetch(&mut self, stream: StreamId, numbers: &IdSet, asker: Option<NodeId>) {
        let path = self.replica.path_period;
        match self.way_to(stream.issuer).filter(|&way| Some(way) != asker) {
            Some(way) => {
                let numbers = self.state.orders.missing.unasked(self.now, path, stream, numbers);
                if !numbers.is_empty() {
                    self.post_on_missing(way, Remark::Missing(stream, numbers));
                }
            }
            None => {
                let is_hopeful = self.may_find_a_way(stream.issuer);
                let is_lost = stream.issuer == self.me && !is_hopeful;
                let patience = if is_hopeful { HOPEFUL_FOR } else { STRANDED_AFTER };
                if is_lost || self.state.orders.missing.stranded_for(self.now, path) >= patience.at(path) {
                    self.receive_out_of_reach(stream, numbers, is_lost);
                }
            }
        }
    }

    pub(crate) fn way_to(&self, issuer: NodeId) -> Option<NodeId> {
        let carriers = self.peers.iter().filter(|(_, peer)| peer.is_alive && peer.carries(issuer));
        let mut below = carriers.filter(|_| self.may_be_below(issuer));
        let root = |peer: &Peer| Some(self.incident.tree.rank(peer.exchange.as_ref()?.root()?));
        // A device may send up into two parts of the incident, and the issuer may be in the lower.
        let misses = |peer: &Peer| peer.advert().is_some_and(|advert| !advert.reach.contains(issuer.0));
        let above = self.peers.live_upstreams().min_by_key(|(_, peer)| (misses(peer), root(peer)));
        below.next().map(|(&id, _)| id).or(above.map(|(id, _)| id)).filter(|_| issuer != self.me)
    }

    /// Whether to believe a neighbour that claims to carry the unit. An ancestor sends up through us only if our way leads
    /// past it to a higher one.
    pub(crate) fn may_be_below(&self, unit: NodeId) -> bool {
        let mut paths = self.peers.live_upstreams().filter_map(|(_, peer)| Some(&peer.advert()?.path));
        let tree = &self.incident.tree;
        let is_higher = |&root: &NodeId| tree.rank(root) < tree.rank(unit);
        !tree.contains(unit, self.me)
            || is_higher(&self.me)
            || paths.any(|path| path.first().is_some_and(is_higher) && !path.contains(&unit))
    }

    pub(super) fn may_find_a_way(&self, issuer: NodeId) -> bool {
        let is_starting = !self.progress.readiness.can_answer(Section::Orders);
        let may_regain_own =
            !self.progress.gathered || (!self.progress.ready && self.peers.live_upstreams().next().is_some());
        is_starting
            || self.peers.is_joining_net(self.now)
            || self.route.wants_detour()
            || (issuer == self.me && may_regain_own)
    }

    /// For a command that has been refused. A neighbour that took it before the news of the theft answers each question with it,
    /// and so never says that it is out of reach.
    pub(in crate::sync) fn give_up_if_thiefs(&mut self, id: CommandId, entry: &Entry, from: NodeId) {
        let is_thiefs = |body: &Body| {
            Statement::of_command(id, &entry.header, body).is_by_thief(self.incident, id.issuer(), &body.signature)
        };
        if self.way_to(id.issuer()) == Some(from) && entry.body.as_deref().is_some_and(is_thiefs) {
            self.receive_out_of_reach(id.stream, &IdSet::of(id.number), false);
        }
    }

    pub(crate) fn receive_out_of_reach(&mut self, stream: StreamId, numbers: &IdSet, is_lost: bool) {
        if let Some(awaited) = self.state.orders.missing.awaited.get(&stream) {
            self.changes.push_back(Change::OutOfReach { stream, numbers: awaited.intersection(numbers), is_lost });
        }
        let now = self.now;
        let has_asked = |id: &NodeId| self.peers[id].exchange.as_ref().is_some_and(|with| with.asked_until > now);
        let way = self.way_to(stream.issuer);
        for id in self.peers.keys().copied().filter(|&id| Some(id) != way).filter(has_asked).collect::<Vec<_>>() {
            self.post_on_missing(
                id,
                Remark::OutOfReach(stream, numbers.runs().take(Item::RUNS_MAX).collect(), is_lost),
            );
        }
    }

    fn post_on_missing(&mut self, id: NodeId, remark: Remark) {
        // A turn on a net is too short to let a comparison's probes go first.
        let class = if share_net(self.incident, self.me, id) && matches!(remark, Remark::Missing(..)) {
            Class::Orders
        } else {
            Class::Roster
        };
        let is_new = |outbox: &Outbox| class == Class::Roster || outbox.count_remarks(|other| *other == remark) == 0;
        self.peers
            .post(self.now, id, class, remark.clone(), |outbox| outbox.remark_count() < QUEUED_MAX && is_new(outbox));
    }
}
