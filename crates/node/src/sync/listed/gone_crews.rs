//! An evacuation's issuer may not know who was in a crew when that was moved out. So the order goes after each crew that left without
//! having answered it, and the roll call awaits that crew's word, which follows its cards.
//!
//! The crew first weighs the radios that it took along, as no post may be running. The units from the issuer up weigh each radio of a
//! gone crew too, in whatever order they have heard of the evacuation, the move and the radio, as the crew may not have heard of an
//! enrolment in time. One that was there in time is carried off (`carried.rs`). If the order has ended by then, it is only named.

use std::collections::{BTreeMap, VecDeque};

use echelon_crdt::{CommandId, IdSet, Receipts, Time};
use echelon_incident::{NodeId, Tier, Topology};

use crate::replica::AGES_KEPT_FOR;
use crate::sync::Replicating;
use crate::sync::spread::Way;

#[derive(Default)]
pub struct Weighed {
    /// For each evacuation and gone crew, the radios that this start has weighed.
    radios: BTreeMap<(CommandId, NodeId), IdSet>,
    /// When each enrolment of about the last day came here, the oldest first.
    enrolments: VecDeque<(Time, NodeId)>,
}

enum Verdict {
    Goes(u8),
    Spared,
    /// A post that is in reach can date its arrival. It is weighed again until that has spoken.
    LeftToPost,
}

impl Replicating<'_> {
    /// After a change to the tree, which has taken these crews from where they were `before`, or has told of them for the first time.
    pub(in crate::sync) fn ask_gone_crews(&mut self, before: &Topology, crews: &IdSet) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let held = replica.evacuations().filter(|&(id, _)| self.route.interest.holds_roll_call(replica, id));
        let asked = Vec::from_iter(held.map(|(id, entry)| {
            let has_left = |crew| {
                let is_news = |unit| before.may_contain(unit, crew) || !before.has_ever_held(unit, crew);
                let has_missed_a_move = tree.lineage(crew).any(|unit| tree.skips_a_move_since(before, unit));
                replica.once_bound_anyone_in(id, entry, crew)
                    && !replica.binds_anyone_in(id, entry, crew)
                    && replica.ties_of(id, entry, crew).any(|unit| has_missed_a_move || is_news(unit))
            };
            // A disk that is catching up also hears of moves from long before the order.
            let may_be_later = |crew| {
                let is_listed = |radio| replica.has_receipt(id, Receipts::LISTED, NodeId(radio));
                self.is_kept(id) || replica.placed_in(crew).iter().any(is_listed)
            };
            let is_owed = |&crew: &NodeId| {
                !replica.has_word_of_crew(id, crew)
                    && has_left(crew)
                    && may_be_later(crew)
                    && !self.is_from_after(id, replica.departure_from(id, entry, crew))
            };
            (id, crews.iter().map(NodeId).filter(is_owed).map(|crew| crew.0).collect::<IdSet>())
        }));
        asked.into_iter().for_each(|(id, crews)| self.merge_receipts(id, Receipts::CREWS_ASKED, &crews, None));
    }

    /// More crews have been asked.
    pub(in crate::sync) fn send_after_gone_crews(&mut self) {
        let ids = self.replica.evacuations().map(|(id, _)| id);
        for id in Vec::from_iter(ids.filter(|&id| !self.replica.awaited_gone_crews(id).is_empty())) {
            self.each_onward(None, |replica, _, way, exchange| {
                let goes = way == Way::Down && exchange.interest.has_awaited_gone_crew(replica, id);
                let part = exchange.interest.fullest_part(replica, id, &replica.commands()[&id]);
                part.filter(|_| goes).into_iter().for_each(|part| exchange.queue_command(false, id, part));
                goes
            });
            self.answer_as_crew(id);
        }
        self.review_gone_crews();
    }

    /// At every tick, and when the tree has changed.
    pub(in crate::sync) fn review_gone_crews(&mut self) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        if tree.tier(self.me) >= Tier::Crew {
            return;
        }
        let Weighed { radios, enrolments } = &mut self.state.weighed;
        radios.retain(|&(id, crew), _| replica.is_gone_from(id, crew));
        while enrolments.pop_front_if(|&mut (at, _)| at < self.now - AGES_KEPT_FOR).is_some() {}
        let crews = tree.moved_crews();
        let ids = Vec::from_iter(replica.evacuations().map(|(id, _)| id).take_while(|_| !crews.is_empty()));
        crews.iter().for_each(|crew| self.weigh_crew(NodeId(crew), &ids));
    }

    pub(in crate::sync) fn note_enrolment(&mut self, radio: NodeId) {
        if self.incident.tree.tier(self.me) < Tier::Crew {
            self.state.weighed.enrolments.push_back((self.now, radio));
        }
    }

    pub(super) fn review_gone_crew(&mut self, crew: NodeId) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        if tree.tier(self.me) < Tier::Crew && tree.has_moved(crew) {
            self.weigh_crew(crew, &Vec::from_iter(replica.evacuations().map(|(id, _)| id)));
        }
    }

    fn weigh_crew(&mut self, crew: NodeId, evacuations: &[CommandId]) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let has_cards = replica.own_interest().wants_roster_of(tree, crew);
        let ids = evacuations.iter().copied().take_while(|_| has_cards);
        let ids = ids.filter(|&id| tree.may_command(self.me, id.issuer()) && replica.is_gone_from(id, crew));
        Vec::from_iter(ids).into_iter().for_each(|id| self.weigh_radios(id, crew));
    }

    /// On a crew, before it answers a command.
    pub(in crate::sync) fn weigh_own_radios(&mut self, id: CommandId) {
        if self.replica.awaited_gone_crews(id).contains(self.me.0) && self.replica.is_gone_from(id, self.me) {
            self.weigh_radios(id, self.me);
            self.state.weighed.radios.clear();
        }
    }

    fn weigh_radios(&mut self, id: CommandId, crew: NodeId) {
        let replica = &*self.replica;
        let has_answered = replica.has_word_of_crew(id, crew);
        let mut radios = IdSet::union([replica.members(crew), replica.leaving_in(crew)]);
        if !has_answered {
            radios.insert_all(&self.leavers_since(id, crew));
        }
        // The times are lost. The crew has weighed all but those whose enrolments it lacked, and each verdict on those is recorded.
        let was_weighed = has_answered && replica.departure_from(id, &replica.commands()[&id], crew).is_none();
        let only_enrolled = || replica.amendments.enrolled().minus(replica.travelled());
        let at_first = || if was_weighed { radios.minus(&only_enrolled()) } else { IdSet::default() };
        for radio in radios.minus(self.state.weighed.radios.entry((id, crew)).or_insert_with(at_first)).iter() {
            match self.weigh(id, crew, NodeId(radio), has_answered) {
                Verdict::Goes(rung) => self.merge_receipts(id, rung, &IdSet::of(radio), None),
                Verdict::Spared => {}
                Verdict::LeftToPost => continue,
            }
            self.state.weighed.radios.entry((id, crew)).or_default().insert(radio);
        }
    }

    /// Those who have left a crew, and may have done so after an order was given.
    fn leavers_since(&self, id: CommandId, crew: NodeId) -> IdSet {
        let replica = &*self.replica;
        let was_there = |radio| {
            let mut visits = replica.card(radio).past.visits.0.into_iter();
            visits
                .any(|visit| visit.crew == crew && !self.is_from_after(id, Some(replica.stay_ended_by(radio, &visit))))
        };
        replica.travelled().iter().filter(|&radio| was_there(NodeId(radio))).collect()
    }

    /// For a radio that is or was in a gone crew.
    fn weigh(&self, id: CommandId, crew: NodeId, radio: NodeId, has_answered: bool) -> Verdict {
        let (replica, entry) = (&*self.replica, &self.replica.commands()[&id]);
        let has = |rung| replica.has_receipt(id, rung, radio);
        let departure = replica.departure_from(id, entry, crew);
        let left_by = departure.unwrap_or(replica.undated_departures_by(self.now));
        if self.is_from_after(id, Some(left_by)) || !self.is_lacking(id, radio) || replica.binds(id, entry, radio) {
            return Verdict::Spared;
        }
        let named = if has(Receipts::LISTED) { Verdict::Spared } else { Verdict::Goes(Receipts::MAYBE) };
        if replica.crew_of(radio) != crew {
            return named;
        }
        match self.weigh_arrival(id, radio, has_answered) {
            // A verdict that rests on a guess at the departure must not bind the other units.
            Verdict::Spared if departure.is_some() && self.is_only_enrolled_by(self.me, radio) => {
                Verdict::Goes(Receipts::RULED_OUT)
            }
            Verdict::Goes(_) if entry.standing().is_none() => named,
            Verdict::LeftToPost if has(Receipts::MAYBE) || (entry.standing().is_none() && has(Receipts::LISTED)) => {
                Verdict::Spared
            }
            verdict => verdict,
        }
    }

    fn is_lacking(&self, id: CommandId, radio: NodeId) -> bool {
        ![Receipts::APPLIED, Receipts::OUTSIDE].iter().any(|&rung| self.replica.has_receipt(id, rung, radio))
    }

    /// Whether a radio came into its crew only after that had left, or else a post that is in reach will know.
    pub(super) fn is_latecomer_to_gone_crew(&self, id: CommandId, radio: NodeId) -> bool {
        let (replica, crew) = (&*self.replica, self.replica.crew_of(radio));
        self.is_lacking(id, radio)
            && match self.weigh_arrival(id, radio, false) {
                Verdict::Goes(_) => false,
                Verdict::Spared => replica.departure_from(id, &replica.commands()[&id], crew).is_some(),
                Verdict::LeftToPost => replica.amendments.enrolled().contains(radio.0),
            }
    }

    /// For a radio in a gone crew, by when it came there.
    fn weigh_arrival(&self, id: CommandId, radio: NodeId, has_answered: bool) -> Verdict {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let (entry, crew) = (&replica.commands()[&id], replica.crew_of(radio));
        let departure = replica.departure_from(id, entry, crew);
        let expiry = self.expired_by(id, entry).filter(|_| entry.expired && entry.cancel.is_none());
        let left_by = departure.unwrap_or(replica.undated_departures_by(self.now)).min(expiry.unwrap_or(Time::MAX));
        // A new radio is owed whatever the last of its call sign was.
        let may_be_owed = |&it: &NodeId| self.is_lacking(id, it) && !replica.has_receipt(id, Receipts::RULED_OUT, it);
        let radios = replica.amendments.with_predecessors(radio).filter(may_be_owed);
        let arrivals = radios.filter(|&it| replica.crew_of(it) == crew).map(|it| (it, self.arrival_of(it)));
        let open = Vec::from_iter(arrivals.filter(|&(_, (earliest, _))| earliest <= Some(left_by)));
        if crew == self.me {
            // Its word on a move leaves out the callers that it had not heard.
            let is_taken = |radio: NodeId| replica.moves_of_crew(crew).any(|held| held.saved_by.contains(radio.0));
            let was_there = |radio| is_taken(radio) || replica.maydays.open_of(radio).next().is_some();
            let is_owed = open.iter().any(|&(radio, _)| was_there(radio));
            return if is_owed { Verdict::Goes(Receipts::CARRIED_OFF) } else { Verdict::Spared };
        }
        let stayed_until = if tree.is_post(self.me) { departure } else { departure.min(self.first_moved_since(crew)) };
        if open.iter().any(|&(_, (_, latest))| Some(latest) < stayed_until) {
            return Verdict::Goes(Receipts::CARRIED_OFF);
        }
        let others = tree.posts().intersection(replica.reach()).minus(&IdSet::of(self.me.0));
        let knows_better = |post, radio| !tree.is_post(self.me) || self.is_only_enrolled_by(post, radio);
        match open.iter().any(|&(radio, _)| !others.iter().any(|post| knows_better(NodeId(post), radio))) {
            // After the crew's word, those who came in time are few among those who come over the following days.
            true => Verdict::Goes(if has_answered { Receipts::MAYBE } else { Receipts::CARRIED_OFF }),
            false if open.is_empty() => Verdict::Spared,
            false => Verdict::LeftToPost,
        }
    }

    /// A unit that hears of a move late takes a crew that has been added since to have left only then.
    fn first_moved_since(&self, crew: NodeId) -> Option<Time> {
        let tree = self.replica.tree();
        let moves = tree.lineage(crew).flat_map(|unit| tree.changes_of(unit)).filter(|change| change.is_move());
        moves.filter_map(|change| self.replica.tree_changed_at.get(&change.id()).copied()).min()
    }

    /// Whether a radio is still where this post's enrolment put it.
    fn is_only_enrolled_by(&self, post: NodeId, radio: NodeId) -> bool {
        let mut enrolments = self.replica.amendments.of(radio).filter(|held| held.newcomer().is_some());
        self.incident.tree.is_post(post)
            && self.replica.card(radio).crew.version == 0
            && enrolments.any(|held| held.is_by(self.incident, post))
    }

    /// The earliest and the latest that a radio can have come into its crew. Only the post that made an enrolment can date it.
    fn arrival_of(&self, radio: NodeId) -> (Option<Time>, Time) {
        let (replica, moved) = (&*self.replica, self.replica.last_move(radio));
        match replica.amendments.enrolled_here.iter().find(|&&(_, enrolled)| enrolled == radio) {
            _ if replica.travelled().contains(radio.0) => (moved.earliest(), moved.by),
            Some(&(at, _)) => (Some(at), at),
            None if replica.tree().is_listed(radio) => (None, Time::MIN),
            None if self.is_only_enrolled_by(self.me, radio) => (None, self.started_at),
            None => {
                let came = self.state.weighed.enrolments.iter().rev().find(|&&(_, enrolled)| enrolled == radio);
                (None, came.map_or(replica.undated_departures_by(self.now), |&(at, _)| at))
            }
        }
    }
}
