//! The radios that a departure leaves out, though they may have been in its crew.
//!
//! A crew lists the radios that it knows of, and it may never have heard one, or have lost its disk. So the record that puts a radio in
//! a crew, its card or its enrolment, names the last departures of that crew that its writer knew. The radio belongs to every other.

use std::sync::Arc;

use echelon_crdt::IdSet;
use echelon_incident::{Cause, Departure, NodeId};

use super::Replica;

/// For each departure that is due one, an unsigned copy that lists the radios whose cards put them in it.
#[derive(Default)]
pub struct Unheard(Vec<Arc<Departure>>);

impl Unheard {
    pub fn additions(&self) -> &[Arc<Departure>] {
        &self.0
    }

    pub fn crews(&self) -> IdSet {
        self.0.iter().map(|it| it.crew.0).collect()
    }

    pub fn radios(&self) -> IdSet {
        IdSet::union(self.0.iter().map(|it| &it.radios))
    }
}

/// The copies of each departure of a crew. One that was converted from an old disk has no record that could name it.
fn open_to_newcomers(all: &[Arc<Departure>]) -> impl Iterator<Item = &[Arc<Departure>]> {
    let is_open = |same: &&[Arc<Departure>]| same.iter().any(|it| it.cause != Cause::Converted);
    all.chunk_by(|one, next| one.id() == next.id()).filter(is_open)
}

fn addition_to(same: &[Arc<Departure>], radios: IdSet) -> Option<Departure> {
    let first = same.iter().find(|it| it.cause != Cause::Converted).filter(|_| !radios.is_empty())?;
    Some(Departure { radios, elsewhere: IdSet::default(), signature: None, ..Departure::clone(first) })
}

impl Replica {
    /// Works out again which cards put radios in a crew's departures. A radio leaves its own card to its units, which may know better.
    pub fn review_unheard_in(&mut self, crew: NodeId) {
        self.unheard.0.retain(|it| it.crew != crew);
        let tree = self.tree().clone();
        if tree.departures_of(crew).is_empty() {
            return;
        }
        let present = IdSet::union([self.members(crew), self.leaving_in(crew)]);
        let all = IdSet::union([self.amendments.predecessors_of(&present), present]).minus(&IdSet::of(self.me.0));
        let movers = all.intersection(self.travelled());
        for same in open_to_newcomers(tree.departures_of(crew)) {
            let omitted = movers.minus(&IdSet::union(same.iter().map(|it| &it.radios)));
            let radios = omitted.iter().filter(|&radio| self.card(NodeId(radio)).may_predate(&tree, &same[0]));
            self.unheard.0.extend(addition_to(same, radios.collect()).map(Arc::new));
        }
    }

    /// What a post or the crew must sign: those additions, and the radios that were enrolled in the crew unknown to it.
    pub fn additions_due_to(&self, crew: NodeId) -> Vec<Departure> {
        let tree = self.tree();
        let enrolled = self.on_roster(&tree.spares_in(crew).intersection(self.amendments.enrolled()));
        let due = |same: &[Arc<Departure>]| {
            let may_predate = |&radio: &u32| {
                let mut enrolments = self.amendments.of(NodeId(radio)).filter(|it| it.newcomer().is_some());
                enrolments.any(|it| tree.is_unknown_to(it.departures(), &same[0]))
            };
            let unknown = enrolled.minus(&IdSet::union(same.iter().flat_map(|it| [&it.radios, &it.elsewhere])));
            let moved_in = self.unheard.0.iter().filter(|it| it.id() == same[0].id()).map(|it| it.radios.clone());
            addition_to(same, IdSet::union(moved_in.chain([unknown.iter().filter(may_predate).collect()])))
        };
        open_to_newcomers(tree.departures_of(crew)).filter_map(due).collect()
    }

    /// On a unit, for a card that has just come. A radio that was out of contact may join a crew without knowing of a departure that
    /// this node had long held. Only memory has those times, so the card records the proof.
    pub fn prove_later_arrival(&mut self, radio: NodeId) {
        let (tree, crew) = (self.tree(), self.crew_of(radio));
        if self.is_of_device() || tree.departures_of(crew).is_empty() {
            return;
        }
        let mut card = self.card(radio);
        // Otherwise the time is that of a later placement in the same crew.
        let is_arrival = card.past.visits.0.first().is_some_and(|visit| visit.version == card.crew.version);
        let came_from = self.last_move(radio).earliest().filter(|_| is_arrival);
        let is_earlier = |it: &&Departure| self.held_departure_before(it, came_from) && card.may_predate(tree, it);
        let earlier = Vec::from_iter(tree.departures_of(crew).iter().map(Arc::as_ref).filter(is_earlier));
        card.past.name_departures(tree.last_departures_among(&earlier).iter().map(|id| id.tag));
        self.join_card(radio, &card);
    }
}
