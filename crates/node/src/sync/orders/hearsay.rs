//! A copy of a command is *hearsay* if its end may not have reached it: it is from a disk, or no comparison has covered it
//! for a while, or it has come from a device or as hearsay. It is passed on all the same, marked so.
//!
//! Each node asks about its hearsay, and the question travels towards the issuer until a unit has a better copy or knows of the
//! end. A device shows no hearsay meanwhile. If no one in reach can say, a unit speaks for what it has kept itself. A device then
//! shows what a neighbour has told it, and withholds its own old copy unless a mate is acting on that. Neither vouches for the
//! command: what has come by hearsay stays *secondhand*, on the disk too, and is listed as unconfirmed until a unit can say.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, Entry, IdSet, Join, Numbers, Receipts, SECOND, StreamId, Time};
use echelon_incident::NodeId;

use super::Orders;
use crate::change::Change;
use crate::disk::Row;
use crate::peer::comparison::probe::ANSWERS_MAX;
use crate::peer::{Class, Key, Outbox, Part};
use crate::period::{Period, Timer};
use crate::replica::Replica;
use crate::replica::signed_part;
use crate::sync::Replicating;
use crate::sync::spread::FRESH_FOR;
use crate::wire::{Backing, Item, Remark, Section, Signed};

/// A question or its answer can die with any relay, so one that an inbox waits for is asked again after this.
const ASK_AGAIN_AFTER: Timer = Timer::new(2 * SECOND, 2);
/// Any other is asked again after each comparison with the upstream. None marks a change below, so one that goes down waits this long.
const ASK_BELOW_AGAIN_AFTER: Timer = Timer::new(20 * SECOND, 8);
/// A device tells its holder of a copy that it withholds after this long, even if its question has had no answer.
const WITHHELD_AFTER: Time = 30 * SECOND;
/// How often a unit looks for copies that no comparison covers. An end that it misses in between is no later than on a bad link.
const STRAYS_PERIOD: Time = 5 * SECOND;
/// The most questions that wait on a link, so that they hold up no comparison.
const QUESTIONS_MAX: usize = 32;
/// The most ends that one question brings. A comparison brings the rest.
const ENDS_MAX: usize = 64;

struct Doubt {
    /// Whether it is this node's own old copy. If not, a neighbour has told of it.
    is_kept: bool,
    /// Whether an inbox or a neighbour waits for the answer.
    is_awaited: bool,
    asked_at: Option<Time>,
    since: Time,
    /// On a device, whether it has found that no one in reach can say.
    is_unanswered: bool,
    /// Whether a mate in a huddle has given it.
    is_from_huddle: bool,
}

impl Doubt {
    fn new(is_kept: bool, now: Time) -> Self {
        Self { is_kept, is_awaited: false, asked_at: None, since: now, is_unanswered: false, is_from_huddle: false }
    }

    fn may_be_shown(&self) -> bool {
        self.is_unanswered && !self.is_kept
    }
}

pub struct Hearsay {
    doubts: BTreeMap<CommandId, Doubt>,
    strays_at: Time,
}

impl Hearsay {
    pub fn of_disk(replica: &Replica, now: Time) -> Self {
        // A device's copy is its own old one after a start, wherever it came from.
        let is_kept = |id| replica.is_of_device() || !replica.secondhand.contains(&id);
        let doubts = replica.standing().map(|id| (id, Doubt::new(is_kept(id), now))).collect();
        Self { doubts, strays_at: now + STRAYS_PERIOD }
    }

    pub fn has(&self, id: CommandId) -> bool {
        self.doubts.contains_key(&id)
    }

    pub fn is_own_old_copy(&self, id: CommandId) -> bool {
        self.doubts.get(&id).is_some_and(|doubt| doubt.is_kept)
    }

    pub fn is_from_huddle(&self, id: CommandId) -> bool {
        self.doubts.get(&id).is_some_and(|doubt| doubt.is_from_huddle)
    }

    /// Whether it must stay out of this device's inbox for now.
    pub fn bars(&self, id: CommandId) -> bool {
        self.doubts.get(&id).is_some_and(|doubt| !doubt.may_be_shown())
    }

    /// This device's own old copies that its inbox waits for in vain.
    pub fn withheld(&self, now: Time) -> impl Iterator<Item = CommandId> {
        let is_withheld = move |doubt: &Doubt| {
            doubt.is_kept && doubt.is_awaited && (doubt.is_unanswered || now - doubt.since >= WITHHELD_AFTER)
        };
        self.doubts.iter().filter(move |(_, doubt)| is_withheld(doubt)).map(|(&id, _)| id)
    }

    /// That no one could say of one before counts no longer.
    fn keep(&mut self, now: Time, ids: impl Iterator<Item = CommandId>) {
        for id in ids {
            if self.doubts.get(&id).is_none_or(|doubt| doubt.is_unanswered) {
                self.doubts.insert(id, Doubt::new(true, now));
            }
        }
    }

    fn among(&self, stream: StreamId, numbers: &IdSet, that: impl Fn(&Doubt) -> bool) -> IdSet {
        let doubts = self.doubts.range(stream.commands());
        doubts.filter(|(id, doubt)| numbers.contains(id.number) && that(doubt)).map(|(id, _)| id.number).collect()
    }
}

impl Orders {
    pub fn hearsay(&self) -> &Hearsay {
        &self.hearsay
    }

    /// Says which hearsay this device's inbox waits for.
    pub fn await_hearsay(&mut self, is_due: impl Fn(CommandId) -> bool) {
        self.hearsay.doubts.iter_mut().for_each(|(&id, doubt)| doubt.is_awaited = !doubt.may_be_shown() && is_due(id));
    }
}

impl Replicating<'_> {
    /// Once a command's part has been merged. `is_new` is whether its body was lacking.
    pub(in crate::sync) fn weigh_copy(&mut self, id: CommandId, signed: &Signed, from: NodeId, is_new: bool) {
        match signed {
            // A unit sends this only if it knows of no cancellation.
            Signed::Body(_) if self.incident.tree.is_unit(from) => self.vouch(id.stream, &IdSet::of(id.number)),
            Signed::Body(_) | Signed::Hearsay(_) | Signed::SaidExpired(_) if is_new && id.issuer() != self.me => {
                self.state.orders.hearsay.doubts.insert(id, Doubt::new(false, self.now));
                self.replica.secondhand.insert(id);
            }
            _ => {}
        }
    }

    /// This device has joined another team. It may not have heard of the ends of those that did not bind it.
    pub(in crate::sync) fn doubt_after_move(&mut self, bound_before: &[CommandId]) {
        self.state.orders.hearsay.keep(self.now, self.replica.standing().filter(|id| !bound_before.contains(id)));
    }

    /// A device that moves within its strike team has current copies, but may have missed its new crew's move out of that team.
    /// An evacuation must not wait behind a notice for that.
    pub(in crate::sync) fn doubt_notices_after_move(&mut self, bound_before: &[CommandId]) {
        let new = Vec::from_iter(self.replica.standing_over(self.me).filter(|id| !bound_before.contains(id)));
        let is_notice = |entry: &Entry| !entry.is_evacuation() && !entry.is_reassignment();
        if new.iter().all(|id| is_notice(&self.replica.commands()[id])) {
            self.state.orders.hearsay.keep(self.now, new.into_iter());
        }
    }

    /// A copy that stands by for a dead unit is on its way still.
    fn doubt_strays(&mut self) {
        let (replica, interest, now) = (&self.replica, &self.route.interest, self.now);
        let is_stray = |&id: &CommandId| {
            let entry = &replica.commands()[&id];
            entry.issued.known().is_none_or(|at| now - at > FRESH_FOR.at(Period::NONE))
                && !interest.wants_body(replica, id, entry)
        };
        self.state.orders.hearsay.keep(
            now,
            replica.standing().filter(|id| !interest.has_over(replica.tree(), id.issuer())).filter(is_stray),
        );
    }

    /// At every tick.
    pub(in crate::sync) fn review_hearsay(&mut self) {
        if !self.is_device && self.now >= self.state.orders.hearsay.strays_at {
            self.state.orders.hearsay.strays_at = self.now + STRAYS_PERIOD;
            self.doubt_strays();
        }
        let (doubts, commands) = (&mut self.state.orders.hearsay.doubts, self.replica.commands());
        doubts.retain(|id, _| commands.get(id).is_some_and(|entry| entry.standing().is_some()));
        if doubts.is_empty() {
            // An emptied map keeps its last node.
            doubts.clear();
        }
        self.pass_on_ends();
        self.ask_about_hearsay();
    }

    /// An end goes only where its command is needed, which may not be where the question came from.
    fn pass_on_ends(&mut self) {
        let mut ended = Vec::new();
        for (&id, peer) in self.peers.iter_mut() {
            let Some(exchange) = &mut peer.exchange else { continue };
            exchange.doubted.retain(|&stream, asked| {
                let left = self.state.orders.hearsay.among(stream, asked, |_| true);
                let is_left_out = |&number: &u32| {
                    let held = self.replica.commands().get_key_value(&stream.command(number));
                    held.is_some_and(|(&id, entry)| !exchange.interest.wants_body(self.replica, id, entry))
                };
                let numbers: IdSet = asked.minus(&left).iter().filter(is_left_out).collect();
                ended.extend((!numbers.is_empty()).then_some((id, stream, numbers)));
                *asked = left;
                !asked.is_empty()
            });
        }
        ended.into_iter().for_each(|(id, stream, numbers)| self.receive_doubted(id, stream, &numbers));
    }

    /// The way up is new, or has just been given what it lacked.
    pub(in crate::sync) fn ask_about_hearsay_afresh(&mut self) {
        for (&id, doubt) in &mut self.state.orders.hearsay.doubts {
            doubt.asked_at = None;
            doubt.is_awaited |= self.route.interest.keeps_for_visitor(self.replica, id);
        }
        self.ask_about_hearsay();
    }

    /// Seldom about all that this side needs, and often about what is awaited, which goes first.
    pub(in crate::sync) fn ask_about_hearsay(&mut self) {
        let (replica, interest) = (&self.replica, &self.route.interest);
        let (mut awaited, mut needed, mut own) = (Numbers::new(), Numbers::new(), Numbers::new());
        for (&id, doubt) in &self.state.orders.hearsay.doubts {
            let is_needed = || replica.commands().get(&id).is_some_and(|entry| interest.wants_body(replica, id, entry));
            let is_overdue_below = |at| {
                self.now - at >= ASK_BELOW_AGAIN_AFTER.at(replica.path_period)
                    && replica.tree().may_command(self.me, id.issuer())
            };
            let list = match doubt.asked_at {
                // Its issuer has no better copy, and a unit above may have cancelled it, which the first comparison tells.
                _ if doubt.is_kept && !self.is_device && replica.tree().may_command(self.me, id.issuer()) => &mut own,
                at if doubt.is_awaited
                    && at.is_none_or(|at| self.now - at >= ASK_AGAIN_AFTER.at(replica.path_period)) =>
                {
                    &mut awaited
                }
                at if at.is_none_or(is_overdue_below) && is_needed() => &mut needed,
                _ => continue,
            };
            list.entry(id.stream).or_default().insert(id.number);
        }
        if self.progress.readiness.can_answer(Section::Orders) {
            own.iter().for_each(|(&stream, numbers)| self.vouch(stream, numbers));
        }
        for (stream, numbers) in awaited.into_iter().chain(needed) {
            let numbers: IdSet = numbers.runs().take(Item::RUNS_MAX).collect();
            match self.way_to(stream.issuer) {
                Some(way) if self.post_question(way, stream, &numbers) => {}
                None if !self.may_find_a_way(stream.issuer) => self.go_without_answer(stream, &numbers),
                _ => continue,
            }
            let asked = self.state.orders.hearsay.doubts.range_mut(stream.commands());
            for (_, doubt) in asked.filter(|(id, _)| numbers.contains(id.number)) {
                // A unit's neighbours ask again, and a device's inbox does not.
                (doubt.asked_at, doubt.is_awaited) = (Some(self.now), doubt.is_awaited && self.is_device);
            }
        }
    }

    /// Returns whether there was room.
    fn post_question(&mut self, to: NodeId, stream: StreamId, numbers: &IdSet) -> bool {
        let is_question = |remark: &Remark| matches!(remark, Remark::Doubted(..));
        let has_room = |outbox: &Outbox| outbox.count_remarks(is_question) < QUESTIONS_MAX;
        self.peers.post(self.now, to, Class::Roster, Remark::Doubted(stream, numbers.clone()), has_room)
    }

    /// A command that is not here comes with the asker's comparison, after which it asks again.
    pub(in crate::sync) fn receive_doubted(&mut self, from: NodeId, stream: StreamId, numbers: &IdSet) {
        if self.is_device {
            return;
        }
        let (mut standing, mut ends) = (IdSet::default(), Vec::new());
        let mut unknown = numbers.clone();
        // A radio that has missed its new crew's move would take the old chain's order. It shows an evacuation all the same.
        let side = self.peers.get(&from).and_then(|peer| peer.exchange.as_ref()).map(|with| &with.interest);
        let is_misled = |id, entry: &Entry| {
            let is_to_unit = !entry.is_evacuation() && self.incident.tree.is_unit(entry.header.target);
            is_to_unit && side.is_some_and(|side| side.is_device() && !side.wants_body(self.replica, id, entry))
        };
        for (&id, entry) in self.replica.commands().range(stream.commands()) {
            match signed_part(entry).or(entry.expired.then_some(Part::Header)) {
                _ if !numbers.contains(id.number) || self.replica.is_only_said_expired(id) => {}
                Some(Part::Body) if is_misled(id, entry) => {}
                Some(Part::Body) => _ = standing.insert(id.number),
                None if entry.replaced => {
                    let held = self
                        .replica
                        .routes()
                        .replaced_by(id)
                        .filter(|new| self.replica.commands().contains_key(new))
                        .collect::<Vec<_>>();
                    ends.extend(held.into_iter().map(|new| Key::Command(new, Part::Body)));
                }
                end => ends.extend(end.map(|part| Key::Command(id, part))),
            }
            unknown.remove(id.number);
        }
        if !unknown.is_empty() {
            self.recall_sweep(stream);
            let is_swept = self.replica.sweeps().get(&stream).is_some_and(|sweep| sweep.numbers.meets(&unknown));
            is_swept.then(|| self.answer_source(Some(from), Key::Sweep(stream), true));
        }
        ends.into_iter().take(ENDS_MAX).for_each(|key| self.repair(from, key));

        let doubted = self.state.orders.hearsay.among(stream, &standing, |_| true);
        self.post_answer(from, stream, standing.minus(&doubted), Backing::Unit);
        let Some(exchange) = self.peers.exchange_mut(from).filter(|_| !doubted.is_empty()) else { return };
        exchange.doubted.entry(stream).or_default().join(&doubted);
        let doubts = self.state.orders.hearsay.doubts.range_mut(stream.commands());
        doubts.filter(|(id, _)| doubted.contains(id.number)).for_each(|(_, doubt)| doubt.is_awaited = true);
        self.ask_about_hearsay();
    }

    pub(in crate::sync) fn receive_standing(
        &mut self,
        from: NodeId,
        stream: StreamId,
        numbers: &IdSet,
        backing: Backing,
    ) {
        match backing {
            Backing::Unit => self.vouch(stream, numbers),
            _ if self.way_to(stream.issuer) != Some(from) => {}
            Backing::Mate if self.is_device => self.follow_mates(stream, numbers),
            Backing::Mate | Backing::NoOne => self.go_without_answer(stream, numbers),
        }
    }

    /// A device is not left behind by others that are acting on a command. Its own copy then counts as theirs.
    fn follow_mates(&mut self, stream: StreamId, numbers: &IdSet) {
        let awaited = self.state.orders.hearsay.among(stream, numbers, |doubt| doubt.is_awaited);
        awaited.iter().for_each(|number| self.take_mates_word(stream.command(number), false));
    }

    /// No unit is in reach to say more.
    pub(in crate::sync) fn take_mates_word(&mut self, id: CommandId, is_in_huddle: bool) {
        if let Some(doubt) = self.state.orders.hearsay.doubts.get_mut(&id) {
            (doubt.is_kept, doubt.is_unanswered) = (false, true);
            doubt.is_from_huddle |= is_in_huddle;
            self.replica.secondhand.insert(id);
            self.saver.mark(self.now, Row::Command(id));
            self.changes.push_back(Change::Vouched);
        }
    }

    fn vouch(&mut self, stream: StreamId, numbers: &IdSet) {
        let doubts = &mut self.state.orders.hearsay.doubts;
        let vouched = doubts.extract_if(stream.commands(), |id, _| numbers.contains(id.number));
        let stands = |id: &CommandId| self.replica.commands().get(id).is_some_and(|entry| entry.standing().is_some());
        let vouched: IdSet = vouched.map(|(id, _)| id).filter(stands).map(|id| id.number).collect();
        if vouched.is_empty() {
            return;
        }
        self.changes.push_back(Change::Vouched);
        for id in self.replica.secondhand.extract_if(stream.commands(), |id| vouched.contains(id.number)) {
            self.saver.mark(self.now, Row::Command(id));
        }
        for (asker, numbers) in self.take_askers(stream, &vouched) {
            self.post_answer(asker, stream, numbers, Backing::Unit);
        }
    }

    /// No one in reach has a better copy.
    fn go_without_answer(&mut self, stream: StreamId, numbers: &IdSet) {
        if self.is_device {
            let doubts = self.state.orders.hearsay.doubts.range_mut(stream.commands());
            let mut is_news = false;
            for (_, doubt) in doubts.filter(|(id, _)| numbers.contains(id.number)) {
                is_news |= !std::mem::replace(&mut doubt.is_unanswered, true);
            }
            return self.changes.extend(is_news.then_some(Change::Vouched));
        }
        self.vouch(stream, &self.state.orders.hearsay.among(stream, numbers, |doubt| doubt.is_kept));
        let stands = |id: CommandId| self.replica.commands().get(&id).is_some_and(|entry| entry.standing().is_some());
        let mut left = self.state.orders.hearsay.among(stream, numbers, |_| true);
        left = left.iter().filter(|&number| stands(stream.command(number))).collect();
        for (asker, numbers) in self.take_askers(stream, &left) {
            let is_obeyed = |&number: &u32| {
                let applied =
                    self.replica.receipts.get(&stream.command(number)).and_then(|all| all.rung(Receipts::APPLIED));
                let mut devices = applied.into_iter().flat_map(IdSet::iter).map(NodeId);
                devices.any(|device| device != asker && self.peers.get(&device).is_some_and(|peer| peer.is_alive))
            };
            let obeyed: IdSet =
                numbers.iter().filter(|_| self.incident.tree.is_device(asker)).filter(is_obeyed).collect();
            self.post_answer(asker, stream, numbers.minus(&obeyed), Backing::NoOne);
            self.post_answer(asker, stream, obeyed, Backing::Mate);
        }
    }

    /// The neighbours that wait to hear of any of these, each with which.
    fn take_askers(&mut self, stream: StreamId, numbers: &IdSet) -> Vec<(NodeId, IdSet)> {
        let mut askers = Vec::new();
        for (&id, peer) in self.peers.iter_mut() {
            let Some(all) = peer.exchange.as_mut().map(|exchange| &mut exchange.doubted) else { continue };
            let Some(asked) = all.remove(&stream) else { continue };
            let left = asked.minus(numbers);
            all.extend((!left.is_empty()).then_some((stream, left)));
            askers.push((id, asked.intersection(numbers)));
        }
        askers
    }

    fn post_answer(&mut self, to: NodeId, stream: StreamId, numbers: IdSet, backing: Backing) {
        if numbers.is_empty() {
            return;
        }
        let is_answer = |remark: &Remark| matches!(remark, Remark::Standing { .. });
        let has_room = |outbox: &Outbox| outbox.count_remarks(is_answer) < ANSWERS_MAX;
        let numbers = numbers.runs().take(Item::RUNS_MAX).collect();
        self.peers.post(self.now, to, Class::Roster, Remark::Standing { stream, numbers, backing }, has_room);
    }
}
