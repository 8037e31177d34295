//! Sends an evacuation after the radios that it follows (`replica/commands/followed.rs`), and records what only some units can tell
//! of them. Each such receipt is proved by what its writer holds, so any unit may write it at any time.

use std::sync::Arc;

use echelon_crdt::{CommandId, IdSet, Receipts};
use echelon_incident::{Cause, Departure, NodeId, Tier, TreeChange};

use crate::peer::Part;
use crate::replica::Finding;
use crate::sync::Replicating;

impl Replicating<'_> {
    /// A departure is new here.
    pub(in crate::sync) fn follow_departure(&mut self, departure: &Departure) {
        self.add_unheard_newcomers(departure.crew);
        let radios = IdSet::union([&departure.radios, &self.replica.amendments.successors_of(&departure.radios)]);
        for id in Vec::from_iter(self.replica.evacuations().map(|(id, _)| id)) {
            self.weigh_departures_from(id);
            let followed = self.replica.followed(id).intersection(&radios);
            followed.iter().for_each(|radio| self.send_after(NodeId(radio), id, Part::Body));
        }
    }

    /// A move may have come after its departures, and a retirement may say that their radios have gone home.
    pub(in crate::sync) fn review_departures_after(&mut self, change: &TreeChange) {
        if change.is_move() {
            let crews = self.replica.tree().units_of_tier(change.unit, Tier::Crew);
            crews.iter().for_each(|crew| self.add_unheard_newcomers(NodeId(crew)));
        } else if change.retirees().is_some() {
            self.state.roll_calls.are_departures_weighed = false;
        }
    }

    /// A radio may have come into its crew before a departure that leaves it out.
    pub(in crate::sync) fn review_departures_of_crew_of(&mut self, radio: NodeId) {
        let (replica, crew) = (&*self.replica, self.replica.crew_of(radio));
        let omits = |departure: &Arc<Departure>| !departure.radios.contains(radio.0);
        if replica.travelled().contains(radio.0) && replica.tree().departures_of(crew).iter().any(omits) {
            self.add_unheard_newcomers(crew);
        }
    }

    /// At every tick.
    pub(in crate::sync) fn review_departures(&mut self) {
        Vec::from_iter(self.replica.evacuations_in_force().map(|(id, _)| id))
            .into_iter()
            .for_each(|id| self.bind_holders(id));
        self.vouch_for_accounts();
        self.replica.unheard.crews().iter().for_each(|crew| self.replica.review_unheard_in(NodeId(crew)));
        let are_weighed = std::mem::replace(&mut self.state.roll_calls.are_departures_weighed, true);
        let all = self.replica.evacuations().take_while(|_| !self.replica.tree().departures().is_empty());
        for id in Vec::from_iter(all.map(|(id, _)| id)) {
            if are_weighed {
                self.ask_names_in(id)
            } else {
                self.weigh_departures_from(id)
            }
            self.release_retirees_taken_along(id);
        }
    }

    /// On a post, which has every radio's card once it has heard the crew.
    fn release_retirees_taken_along(&mut self, id: CommandId) {
        let replica = &*self.replica;
        if !self.progress.ready || !replica.tree().is_post(self.me) {
            return;
        }
        let heard = replica.retirees_taken_along(id).into_iter().filter(|&(crew, _)| self.progress.heard.has(crew));
        let confirming = if replica.commands()[&id].cancel.is_some() { Receipts::ENDED } else { Receipts::APPLIED };
        let awaited = IdSet::union(heard.map(|(_, radios)| radios)).minus(&replica.rung_of(id, confirming));
        let went = replica.rung_of(id, Receipts::WENT_HOME).minus(&replica.rung_of(id, confirming));
        if awaited.is_empty() && went.is_empty() {
            return;
        }
        let (leaving, home) = (replica.leaving(), replica.gone_home(id));
        let going = awaited.minus(&leaving);
        let turning = IdSet::union([&going, &home.intersection(&replica.staying_on())]).intersection(&went);
        let turn = |radio| Receipts::mark_of(Finding::Turned(radio, replica.turns_of(id, radio)));
        self.merge_receipts(id, Receipts::FINDINGS, &turning.iter().map(NodeId).map(turn).collect(), None);
        self.merge_receipts(id, Receipts::WENT_HOME, &going, None);
    }

    /// Whoever has shown an evacuation is bound by each route that is in force. Those who hold the roll call record that where the
    /// radio's own units could not tell: it is outside the target, or is a new one that a fix could spare.
    fn bind_holders(&mut self, id: CommandId) {
        let (replica, entry) = (&*self.replica, &self.replica.commands()[&id]);
        let may_gain = replica.routes().evacuations.has(id) || (entry.is_evacuation() && entry.area().is_some());
        if !may_gain || !replica.routes().fate(id).is_in_force() || !self.route.interest.holds_roll_call(replica, id) {
            return;
        }
        // One that has confirmed this route may yet come back on a disk that has only another.
        let owed = replica.on_roster(&replica.with_heirs(replica.bound_by_other_routes(id)));
        let outside_target = if owed.is_empty() { owed } else { owed.minus(&replica.bound_by(id, entry)) };
        let heirs = entry.area().map(|_| replica.amendments.successors_of(&replica.holders(id))).unwrap_or_default();
        let heirs = heirs.minus(&replica.rung_of(id, Receipts::APPLIED));
        for (rung, radios) in [(Receipts::CARRIED_OFF, outside_target), (Receipts::UNSPARED, heirs)] {
            if !radios.is_empty() {
                self.merge_receipts(id, rung, &radios, None);
            }
        }
    }

    /// Whenever an order has changed, and before any part of it is passed on.
    pub(in crate::sync) fn weigh_departures_from(&mut self, id: CommandId) {
        self.bind_holders(id);
        let replica = &*self.replica;
        let mut later = Vec::new();
        if !self.is_device {
            later.extend(replica.later_departures(id).into_iter().map(|(it, radios)| (it, radios, true)));
            later.extend(replica.later_additions(id).into_iter().map(|(it, radios)| (it, radios, false)));
        }
        if later.is_empty() {
            return;
        }
        let holds_roll_call = self.route.interest.holds_roll_call(replica, id);
        let first = replica.commands()[&id].first_order(id);
        let proved = replica.on_any_of(replica.routes().evacuations.others(id), &[Receipts::EARLIER_DEPARTURES]);
        let (issued, known) = (first.earliest(replica.commands(), self.now), self.known_on_the_ground(id));
        let [mut earlier, mut taken, mut others] = <[IdSet; 3]>::default();
        for (departure, radios, is_record) in later {
            let is_bound = is_record && !replica.may_go_unnamed(departure);
            let owed = match holds_roll_call && !is_bound {
                true => self.also_owed(id, departure, &radios, &known),
                false => IdSet::default(),
            };
            let mark = Receipts::mark_of(departure.id());
            if (is_bound || !owed.is_empty())
                && (proved.contains(mark) || replica.held_departure_before(departure, issued))
            {
                earlier.insert(mark);
            } else {
                taken.insert_all(&if is_bound && holds_roll_call { radios } else { IdSet::default() });
                others.insert_all(&owed);
            }
        }
        // An order that has ended follows no one. Its cancellation or expiry follows all who are on its lists.
        let (rung, radios) = match replica.commands()[&id].is_dead() {
            true => {
                let settled = IdSet::union([Receipts::LISTED, Receipts::LATE].map(|rung| replica.rung_of(id, rung)));
                (Receipts::MAYBE, replica.yet_to_apply(id, &IdSet::union([taken, others])).minus(&settled))
            }
            false => (Receipts::CARRIED_OFF, replica.yet_to_apply(id, &others)),
        };
        self.merge_receipts(id, Receipts::EARLIER_DEPARTURES, &earlier, None);
        self.merge_receipts(id, rung, &radios, None);
        self.ask_names_in(id);
    }

    /// Those whom an order's issuer has listed, and those who are proved to have been retired only after it.
    fn known_on_the_ground(&self, id: CommandId) -> IdSet {
        let (replica, issued_by) = (&*self.replica, self.replica.issued_by(id, self.now));
        let later = replica.tree_changed_at.iter().filter(|&(_, &at)| at > issued_by);
        let retired = later.filter_map(|(&change, _)| replica.tree().change(change)?.change.retirees());
        IdSet::union(retired.map(|it| &it.devices).chain([&replica.rung_of(id, Receipts::LISTED)]))
    }

    /// The radios that left with a crew and are owed an order, though the departure alone does not bind them.
    fn also_owed(&self, id: CommandId, departure: &Departure, radios: &IdSet, known: &IdSet) -> IdSet {
        let (replica, crew) = (&*self.replica, departure.crew);
        if replica.tree().is_over(departure) {
            radios.intersection(known)
        } else if departure.cause == Cause::Converted {
            // For a crew that has answered, the earlier release has recorded whom the order follows.
            let has = |rung| replica.has_receipt(id, rung, crew);
            // An issuer that hears only afterwards that the crew has been in its target has those radios as possible targets.
            let is_listed = known.meets(radios) || replica.rung_of(id, Receipts::MAYBE).meets(radios);
            let is_owed = (has(Receipts::CREWS_ASKED) || is_listed) && !has(Receipts::CREWS);
            if is_owed { radios.clone() } else { IdSet::default() }
        } else {
            // Their cards put them in it, and no post has signed that yet.
            radios.clone()
        }
    }

    /// A departure goes everywhere, but the enrolments of its radios do not.
    fn ask_names_in(&mut self, id: CommandId) {
        let replica = &*self.replica;
        if self.route.interest.holds_roll_call(replica, id) {
            let (taken, upstream) = (replica.taken_along(id), self.peers.live_upstreams().next().map(|(id, _)| id));
            let unknown = taken.minus(&replica.on_roster(&taken)).minus(replica.amendments.retired());
            unknown.iter().for_each(|radio| self.ask_name(NodeId(radio), upstream));
        }
    }
}
