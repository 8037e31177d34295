//! The device, which uses the real types as `echelon-node` does.

use std::collections::BTreeSet;

use echelon_crdt::{
    CommandId, Doubt, Entry, Gaps, Holdings, IdSet, Inbox, Incarnation, IssuedAt, Next, OWN_MOVE, Precedence, Receipts,
    Register, SECOND, Said, Span, StreamId, Time,
};
use echelon_incident::NodeId;
use serde::Serialize;

use crate::bugs::Bug;
use crate::places::{Cause, DEVICE, ISSUER, Place, binds, concerns, move_for};
use crate::store::{Delta, Part, Store};

#[derive(Clone, Default, Serialize)]
pub struct Device {
    pub store: Store,
    /// The commands that the inbox on this disk shows.
    pub lines: BTreeSet<CommandId>,
    /// It moved before it had caught up.
    is_unsettled: bool,
    /// The starts that have moved it or answered on this disk.
    movers: BTreeSet<Incarnation>,
    /// The reassignments that have entered the inbox since the one that decided its crew.
    since_cause: BTreeSet<CommandId>,
    /// A start forgets the rest.
    inbox: Inbox,
    #[serde(skip)]
    gaps: Gaps,
    /// What went into `gaps`, which tells states apart in their place.
    gaps_heard: BTreeSet<(StreamId, IdSet, IdSet)>,
    pub has_given_up: bool,
    may_apply: bool,
    /// It has compared with a crew since its start and its last move.
    pub is_caught_up: bool,
    unconfirmed: BTreeSet<CommandId>,
    pub start: Incarnation,
    /// Whether this start has written its crew.
    has_moved: bool,
    undecided: BTreeSet<CommandId>,
    decided: Span,
    was_old: bool,
    has_leapt: bool,
}

impl Device {
    pub fn start(&mut self, now: Time, bug: Option<Bug>) {
        let Self { mut store, lines, is_unsettled, movers, since_cause, .. } = std::mem::take(self);
        store.start(now, IssuedAt::Before);
        let mut inbox = Inbox::new(if bug == Some(Bug::TrustsItsDisk) { 0 } else { now });
        lines.iter().filter(|_| bug != Some(Bug::ForgetsItsInbox)).for_each(|&id| inbox.enter(id, now));
        let start = ((now / SECOND) as u32).to_be_bytes();
        let has_moved = is_unsettled && bug == Some(Bug::StandsByAnEarlierStartsMove);
        let decided = Span { earliest: None, latest: now };
        let undecided = if store.place.card.past.order.is_some() { since_cause.clone() } else { BTreeSet::new() };
        *self = Self {
            store,
            lines,
            is_unsettled,
            movers,
            since_cause,
            undecided,
            inbox,
            start,
            has_moved,
            decided,
            ..Self::default()
        };
        if bug != Some(Bug::ShowsWhatItsDiskHolds) {
            self.unconfirmed = self.standing().map(|(id, _)| id).collect();
        }
    }

    pub fn crew(&self) -> NodeId {
        self.store.place.card.crew.value
    }

    fn standing(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        self.store.log.iter().filter(|(_, entry)| entry.standing().is_some()).map(|(&id, entry)| (id, entry))
    }

    pub fn is_news(&self, delta: &Delta) -> bool {
        match delta {
            Delta::Gap(stream, gap) => self.gaps.clone().add(*stream, gap.clone(), &concerns(self.crew())),
            Delta::Command { id, part: Part::Body, .. } if self.unconfirmed.contains(id) => true,
            _ => self.store.is_news(delta),
        }
    }

    pub fn receive(&mut self, delta: &Delta, now: Time, bug: Option<Bug>) {
        let (from, had) = (self.store.place.card.crew.clone(), self.store.receipts.clone());
        if let Delta::Place(theirs) = delta {
            self.weigh(theirs, bug);
        }
        if let Delta::Receipts(id, theirs) = delta {
            self.weigh_answer(*id, theirs, bug);
        }
        self.store.merge(delta, now);
        match *delta {
            Delta::Command { id, part: Part::Body, .. } => {
                self.unconfirmed.remove(&id);
                if bug == Some(Bug::ConfirmsOnArrival) {
                    self.store.confirm(id, Receipts::APPLIED);
                }
            }
            Delta::Command { .. } => {}
            Delta::Gap(stream, ref gap) => {
                self.gaps.add(stream, gap.clone(), &concerns(self.crew()));
                self.gaps_heard.insert((stream, gap.numbers.clone(), gap.targets.clone()));
            }
            Delta::Sweep(stream, ref sweep) => {
                self.gaps.forget(stream, &sweep.numbers);
                self.inbox.forget_swept(stream, &sweep.numbers);
                if bug == Some(Bug::ForgetsAllThatIsSwept) {
                    sweep.numbers.iter().for_each(|number| self.inbox.take_back(stream.command(number)));
                }
            }
            Delta::Receipts(id, _) => {
                self.was_old |= self.store.rung(id) > had.get(&id).and_then(|had| had.highest(DEVICE));
                self.stand_by_first_answer(id, false);
            }
            Delta::Place(_) => self.was_old = true,
        }
        self.outrun_lost_moves();
        self.arrive_from(&from, bug);
    }

    /// A comparison has ended.
    pub fn catch_up(&mut self, now: Time, bug: Option<Bug>) {
        if bug == Some(Bug::DoubtsAllAfterARestart) && !self.may_apply && now > 0 {
            self.inbox = Inbox::new(Time::MAX / 2);
            self.lines.iter().for_each(|&id| self.inbox.enter(id, now));
        }
        (self.may_apply, self.is_caught_up, self.is_unsettled) = (true, true, false);
        self.unconfirmed.clear();
        self.lines.clone().into_iter().for_each(|id| self.stand_by_first_answer(id, true));
    }

    /// `is_top` says that the issuer is `ic`, whose orders to all bind a device wherever it is.
    pub fn next(&self, now: Time, is_top: bool, bug: Option<Bug>) -> Next {
        let needless = |stream: StreamId| {
            let concerns = if bug == Some(Bug::TrustsGapsAnywhere) { IdSet::default() } else { concerns(self.crew()) };
            let swept = self.store.sweeps.get(&stream).filter(|_| bug != Some(Bug::IgnoresSweeps));
            let gap = self.gaps.apart_from(stream, &concerns);
            IdSet::union(swept.map(|sweep| &sweep.numbers).into_iter().chain([&gap.numbers]))
        };
        let binds = |_, entry: &Entry| binds(entry, &self.store.place.card.crew);
        let next = self.inbox.next(&Holdings { log: &self.store.log, now, binds: &binds, needless: &needless }, ISSUER);
        let Next::Enters(id, doubt) = next else { return next };
        let entry = &self.store.log[&id];
        let binds_anywhere = is_top && [ISSUER, DEVICE].contains(&entry.header.target) && !entry.is_reassignment();
        if !(self.may_apply || binds_anywhere) || self.unconfirmed.contains(&id) {
            return Next::Nothing;
        }
        // The node also makes a repeat of what has a receipt. That guards against a lying relay, and no proof may rest on it.
        Next::Enters(id, doubt)
    }

    pub fn give_up(&mut self, id: CommandId, is_lost: bool) {
        self.inbox.give_up(id.stream, &IdSet::of(id.number), is_lost);
        self.has_given_up |= !is_lost;
    }

    pub fn regain(&mut self) {
        self.inbox.regain(ISSUER);
        self.has_given_up = false;
    }

    pub fn enter(&mut self, id: CommandId, doubt: Option<Doubt>, now: Time, bug: Option<Bug>) {
        if !self.store.has_receipt(id, Receipts::APPLIED) && move_for(&self.store.log[&id]).is_some() {
            self.undecided.insert(id);
        }
        self.inbox.enter(id, self.store.issued_by(id, now));
        self.lines.insert(id);
        self.store.confirm(id, Receipts::APPLIED);
        if doubt.is_none() || bug != Some(Bug::RepeatsNeverMove) {
            self.obey(id, now, bug);
        }
        if self.store.place.card.past.order == Some(id.mark()) {
            self.since_cause.clear();
        } else if move_for(&self.store.log[&id]).is_some() {
            self.since_cause.insert(id);
        }
    }

    /// `None` unless it is a reassignment that could still move the device.
    fn precedence(&self, id: CommandId, now: Time, bug: Option<Bug>) -> Option<Precedence> {
        let (card, order) = (&self.store.place.card, move_for(&self.store.log[&id])?);
        if card.is_decided_by(id, &order) {
            return None;
        } else if bug == Some(Bug::ReassignmentsAlwaysMove) && self.undecided.contains(&id) {
            return Some(Precedence::Later);
        } else if order.version < card.crew.version && !self.undecided.contains(&id) {
            return None;
        }
        let unknown = Span { earliest: None, latest: now };
        let (issued, last) = match bug {
            Some(Bug::IgnoresAgesOfReassignments) => (unknown, unknown),
            Some(Bug::ForgetsWhenItWasReassigned) => (self.span_of(id, now), Span { latest: 0, ..unknown }),
            _ => (self.span_of(id, now), self.crew_decided(now)),
        };
        let named = match bug {
            Some(Bug::TakesAHigherVersionForALater) if order.version > card.crew.version => Precedence::Later,
            Some(Bug::TakesOneMoveForAnother) if card.past.order.is_none() => Precedence::Later,
            _ => card.named(id, &order, &self.store.log),
        };
        let is_ahead = order.version / OWN_MOVE > card.crew.version / OWN_MOVE;
        Some(match card.past.moved_by.last().filter(|_| is_ahead && bug != Some(Bug::ObeysWhatFollowsALostMove)) {
            Some(start) if start == self.start => Precedence::Earlier,
            Some(start) if self.movers.contains(&start) => Precedence::Unknown,
            _ => card.precedence(&order, named, issued, last),
        })
    }

    pub fn obey(&mut self, id: CommandId, now: Time, bug: Option<Bug>) {
        match self.precedence(id, now, bug) {
            Some(Precedence::Later) => {
                let (from, order) = (self.store.place.card.crew.clone(), move_for(&self.store.log[&id]).unwrap());
                self.store.place.card.obey(id, &order);
                (self.decided, self.has_moved) = (self.span_of(id, now), false);
                self.undecided.remove(&id);
                self.arrive_from(&from, bug);
            }
            Some(Precedence::Earlier) => _ = self.undecided.remove(&id),
            Some(Precedence::Unknown) | None => {}
        }
    }

    fn shown(&self) -> impl Iterator<Item = CommandId> {
        let standing = self.standing().map(|(id, _)| id);
        standing.filter(|id| self.lines.contains(id) && self.may_apply && !self.unconfirmed.contains(id))
    }

    /// The standing reassignment in its inbox that has turned out to be the later, if any.
    pub fn late_move(&self, now: Time, bug: Option<Bug>) -> Option<CommandId> {
        let later = self.shown().filter(|&id| self.precedence(id, now, bug) == Some(Precedence::Later));
        later.max_by_key(|&id| (self.span_of(id, now).earliest, move_for(&self.store.log[&id])))
    }

    /// Whether its holder is asked about this reassignment.
    pub fn asks_of(&self, id: CommandId, now: Time) -> bool {
        self.precedence(id, now, None) == Some(Precedence::Unknown)
    }

    fn span_of(&self, id: CommandId, now: Time) -> Span {
        let by_its_age = self.store.log[&id].issued.known().map_or(now, |at| at + IssuedAt::ERROR_MAX);
        Span { earliest: id.earliest(&self.store.log, now), latest: self.store.issued_by(id, now).min(by_its_age) }
    }

    fn crew_decided(&self, now: Time) -> Span {
        let issued = self.store.place.card.cause_in(&self.store.log).map(|id| self.span_of(id, now));
        issued.map_or(self.decided, |issued| Span {
            earliest: issued.earliest.max(self.decided.earliest),
            latest: issued.latest.min(self.decided.latest),
        })
    }

    pub fn move_to(&mut self, crew: NodeId, cause: Cause, now: Time, bug: Option<Bug>) {
        let (from, card) = (self.store.place.card.crew.clone(), &mut self.store.place.card);
        card.place(crew, self.start);
        if bug == Some(Bug::OwnMovesTakeOneStep) {
            card.crew.version = from.version + 1;
        }
        if !self.may_apply && !self.has_moved {
            card.crew.leap();
        }
        self.store.place.cause = cause;
        self.movers.insert(self.start);
        self.has_moved = true;
        self.decided = Span { earliest: Some(now), latest: now };
        self.is_unsettled |= !self.may_apply;
        self.outrun_lost_moves();
        self.arrive_from(&from, bug);
    }

    /// Before a neighbour's card is merged.
    fn weigh(&mut self, theirs: &Place, bug: Option<Bug>) {
        let Place { card, cause } = &mut self.store.place;
        if theirs.card.crew_rank() <= card.crew_rank() {
            return;
        }
        let moved_by = &card.past.moved_by;
        let is_own = moved_by.last().is_some_and(|start| self.movers.contains(&start));
        let stands_by = match bug {
            Some(Bug::ForgetsItsOwnMove) => false,
            Some(Bug::TakesAnyHigherCard) => self.has_moved,
            _ => self.has_moved || moved_by.rule_on(&theirs.card.past.moved_by, is_own, self.is_unsettled).stands_by,
        };
        if stands_by {
            card.overrule_crew(&theirs.card, self.start);
            *cause = Cause { own_moves: cause.own_moves | theirs.cause.own_moves, order: None };
            self.movers.insert(self.start);
            self.has_moved = true;
        } else {
            self.decided = Span { earliest: None, latest: Time::from(u32::from_be_bytes(self.start)) * SECOND };
        }
    }

    fn outrun_lost_moves(&mut self) {
        if self.has_moved && self.was_old && !std::mem::replace(&mut self.has_leapt, true) {
            self.store.place.card.crew.leap();
        }
    }

    fn arrive_from(&mut self, from: &Register<NodeId>, bug: Option<Bug>) {
        if from.value != self.crew() {
            self.is_caught_up = false;
            let unbound = self.standing().filter(|(_, entry)| !binds(entry, from)).map(|(id, _)| id);
            let unbound: Vec<_> = unbound.filter(|_| bug != Some(Bug::ShowsAtOnceAfterAMove)).collect();
            self.unconfirmed.extend(unbound);
        }
    }

    /// The cancellations that it has saved, and has yet to say so.
    pub fn unconfirmed_ends(&self, bug: Option<Bug>) -> impl Iterator<Item = CommandId> {
        let is_owed = move |&(&id, entry): &(&CommandId, &Entry)| {
            let has_concerned = self.store.receipts.get(&id).is_some_and(|all| all.concerns(&IdSet::of(DEVICE.0)));
            (entry.cancel.is_some() || bug == Some(Bug::ConfirmsAnEndUnseen))
                && (binds(entry, &self.store.place.card.crew) || has_concerned)
                && !self.store.has_receipt(id, Receipts::ENDED)
        };
        self.store.log.iter().filter(is_owed).map(|(&id, _)| id)
    }

    /// Whether the inbox gets a cancellation as the device confirms it.
    pub fn tells_of_end(&self, id: CommandId, now: Time, bug: Option<Bug>) -> bool {
        let started_at = Time::from(u32::from_be_bytes(self.start)) * SECOND;
        self.lines.contains(&id)
            || match bug {
                Some(Bug::TellsOnlyWhatItsInboxHolds) => false,
                Some(Bug::TellsOnlyWhatHasAReceipt) => self.store.has_receipt(id, Receipts::APPLIED),
                _ => id.earliest(&self.store.log, now) <= Some(started_at),
            }
    }

    pub fn answer(&mut self, id: CommandId, accepts: bool) {
        self.put_answer(id, self.store.receipts[&id].say(DEVICE, !accepts, self.start, &[]));
    }

    /// Before a neighbour's receipts are merged.
    fn weigh_answer(&mut self, id: CommandId, theirs: &Receipts, bug: Option<Bug>) {
        let ours = self.store.receipts.get(&id).and_then(|ours| ours.said(DEVICE));
        let Some((ours, (_, theirs))) = ours.zip(theirs.later_answers().next()) else { return };
        let stands = match bug {
            Some(Bug::ForgetsItsAnswer) => false,
            Some(Bug::StandsByAnyAnswer) => ours.by.last().is_some_and(|start| self.movers.contains(&start)),
            _ => ours.stands_against(theirs, self.start, |start| self.movers.contains(&start)),
        };
        if theirs > ours && stands {
            self.put_answer(id, ours.above(theirs, self.start));
        }
    }

    fn stand_by_first_answer(&mut self, id: CommandId, has_compared: bool) {
        let Some(receipts) = self.store.receipts.get(&id) else { return };
        let is_of_this_start = receipts.said(DEVICE).is_some_and(|said| said.by.last() == Some(self.start));
        let is_due = is_of_this_start || has_compared;
        if let Some(again) = self.say_again(receipts).filter(|_| is_due) {
            self.put_answer(id, again);
        }
    }

    fn say_again(&self, receipts: &Receipts) -> Option<Said> {
        receipts.say_again(DEVICE, self.start, &[], |start| self.movers.contains(&start))
    }

    fn put_answer(&mut self, id: CommandId, said: Said) {
        if said.is_first() {
            self.store.confirm(id, said.rung());
        }
        self.store.receipts.entry(id).or_default().record(DEVICE, said);
        self.movers.insert(self.start);
    }

    /// Whether it has yet to answer a lost disk's first answer.
    pub fn owes_an_answer(&self) -> bool {
        self.store.receipts.values().any(|receipts| self.say_again(receipts).is_some())
    }
}
