//! An evacuation's issuer may not know who was in a crew when that was moved out. So the order goes after each crew that left without
//! having answered it, and the roll call awaits that crew's word, which follows its cards.
//!
//! The units from the issuer up then weigh each radio of a gone crew once, in whatever order they have heard of the evacuation, the
//! move and the radio. One that was there in time is carried off (`carried.rs`).

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, IdSet, Receipts, Time};
use echelon_incident::{NodeId, Tier, Topology};

use crate::peer::Part;
use crate::sync::Replicating;
use crate::sync::spread::Way;

/// For each evacuation and gone crew, the radios that this start has weighed.
pub type Weighed = BTreeMap<(CommandId, NodeId), IdSet>;

impl Replicating<'_> {
    /// After a change to the tree, which has taken these crews from where they were `before`, or has told of them for the first time.
    pub(in crate::sync) fn ask_gone_crews(&mut self, before: &Topology, crews: &IdSet) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let held = replica.standing_evacuations().filter(|&(id, _)| self.route.interest.holds_roll_call(replica, id));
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
                !replica.has_receipt(id, Receipts::CREWS, crew)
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
        for id in Vec::from_iter(self.replica.standing_evacuations().map(|(id, _)| id)) {
            self.each_onward(None, |replica, _, way, exchange| {
                let goes = way == Way::Down && exchange.interest.has_awaited_gone_crew(replica, id);
                if goes {
                    exchange.queue_command(false, id, Part::Body);
                }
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
        self.state.weighed.retain(|&(id, crew), _| replica.is_gone_from(id, crew));
        tree.moved_crews().iter().for_each(|crew| self.review_gone_crew(NodeId(crew)));
    }

    pub(super) fn review_gone_crew(&mut self, crew: NodeId) {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        if tree.tier(self.me) >= Tier::Crew || !tree.has_moved(crew) {
            return;
        }
        let has_cards = replica.own_interest().wants_roster_of(tree, crew);
        let ids = replica.standing_evacuations().map(|(id, _)| id).take_while(|_| has_cards);
        let ids = ids.filter(|&id| tree.may_command(self.me, id.issuer()) && replica.is_gone_from(id, crew));
        for id in Vec::from_iter(ids) {
            let replica = &*self.replica;
            let has_answered = replica.has_receipt(id, Receipts::CREWS, crew);
            let mut radios = IdSet::union([replica.members(crew), replica.leaving_in(crew)]);
            if !has_answered {
                radios.insert_all(&self.leavers_since(id, crew));
            }
            // An earlier start has weighed them, and knew the times.
            let was_weighed = has_answered && replica.departure_from(id, &replica.commands()[&id], crew).is_none();
            let at_first = || if was_weighed { radios.clone() } else { IdSet::default() };
            let weighed = self.state.weighed.entry((id, crew)).or_insert_with(at_first);
            let new = radios.minus(weighed);
            weighed.insert_all(&new);
            for radio in new.iter() {
                if let Some(rung) = self.weigh(id, crew, NodeId(radio), has_answered) {
                    self.merge_receipts(id, rung, &IdSet::of(radio), None);
                }
            }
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

    /// The rung on which a radio that is or was in a gone crew belongs.
    fn weigh(&self, id: CommandId, crew: NodeId, radio: NodeId, has_answered: bool) -> Option<u8> {
        let (replica, tree) = (&*self.replica, self.replica.tree());
        let (entry, has) = (&replica.commands()[&id], |rung, radio| replica.has_receipt(id, rung, radio));
        let departure = replica.departure_from(id, entry, crew);
        let left_by = departure.unwrap_or(replica.undated_departures_by(self.now));
        let is_lacking = |&radio: &NodeId| !has(Receipts::APPLIED, radio) && !has(Receipts::OUTSIDE, radio);
        if self.is_from_after(id, Some(left_by)) || !is_lacking(&radio) || replica.binds(id, entry, radio) {
            return None;
        }
        if replica.crew_of(radio) != crew {
            return (!has(Receipts::LISTED, radio)).then_some(Receipts::MAYBE);
        }
        // A new radio is owed whatever the last of its call sign was.
        let radios = replica.amendments.with_predecessors(radio).filter(is_lacking);
        let arrivals = radios.filter(|&it| replica.crew_of(it) == crew).map(|it| (it, self.arrival_of(it)));
        let open = Vec::from_iter(arrivals.filter(|&(_, (earliest, _))| earliest <= Some(left_by)));
        if open.iter().any(|&(_, (_, latest))| Some(latest) < departure) {
            return Some(Receipts::CARRIED_OFF);
        }
        let others = tree.posts().intersection(replica.reach()).minus(&IdSet::of(self.me.0));
        let knows_better = |post, radio| !tree.is_post(self.me) || self.is_only_enrolled_by(post, radio);
        let has_last_word = open.iter().any(|&(radio, _)| !others.iter().any(|post| knows_better(NodeId(post), radio)));
        // After the crew's word, those who came in time are few among those who come over the following days.
        has_last_word.then_some(if has_answered { Receipts::MAYBE } else { Receipts::CARRIED_OFF })
    }

    /// Whether a radio is still where this post's enrolment put it.
    fn is_only_enrolled_by(&self, post: NodeId, radio: NodeId) -> bool {
        let mut enrolments = self.replica.amendments.of(radio).filter(|held| held.newcomer().is_some());
        self.replica.card(radio).crew.version == 0 && enrolments.any(|held| held.is_by(self.incident, post))
    }

    /// The earliest and the latest that a radio can have come into its crew. Only the post that made an enrolment can date it.
    fn arrival_of(&self, radio: NodeId) -> (Option<Time>, Time) {
        let (replica, moved) = (&*self.replica, self.replica.last_move(radio));
        match replica.amendments.enrolled_here.iter().find(|&&(_, enrolled)| enrolled == radio) {
            _ if replica.travelled().contains(radio.0) => (moved.earliest(), moved.by),
            Some(&(at, _)) => (Some(at), at),
            None if replica.tree().is_listed(radio) => (None, Time::MIN),
            None if replica.tree().is_post(self.me) && self.is_only_enrolled_by(self.me, radio) => {
                (None, self.started_at)
            }
            None => (None, self.now),
        }
    }
}
