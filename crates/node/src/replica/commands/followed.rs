//! The radios that an evacuation follows, as their crews have left its target. The rule itself is in `Topology::followed_among`.

#[cfg(test)]
mod model;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_crdt::{Action, Audience, CommandId, Entry, IdSet, Receipts, Time};
use echelon_incident::{Addressed, Cause, Departure, DepartureId, NodeId};

use crate::replica::{Interest, Replica};

/// The last answers of [`Replica::taken_along`], as a post holds a season's departures. Each is with what it rests on beside the
/// tree: the order's signature, and the counts of its earlier departures and of the replaced radios.
pub type TakenAlong = RefCell<BTreeMap<CommandId, (([u8; 32], u64, u64), IdSet)>>;

impl Replica {
    pub fn rung_of(&self, id: CommandId, rung: u8) -> IdSet {
        self.receipts.get(&id).and_then(|all| all.rung(rung)).cloned().unwrap_or_default()
    }

    pub fn standing_evacuations(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        self.standing().map(|id| (id, &self.commands[&id])).filter(|(_, entry)| entry.is_evacuation())
    }

    /// Those that have ended too, as their roll calls go on.
    pub fn evacuations(&self) -> impl Iterator<Item = (CommandId, &Entry)> {
        self.commands.iter().filter(|(_, entry)| entry.is_evacuation()).map(|(&id, entry)| (id, entry))
    }

    /// The units and radios that an order names, and the radios that have replaced those.
    fn named_by(&self, target: NodeId, action: &Action) -> IdSet {
        let named = if let Some(Audience::List(list)) = action.audience() { list.clone() } else { IdSet::of(target.0) };
        IdSet::union([self.amendments.successors_of(&named), named])
    }

    /// For an order that this node is about to sign.
    ///
    /// Every route follows the same crews, so it names what the first named. What is proved later is in the receipts.
    pub fn departures_to_sign(&self, target: NodeId, action: &Action) -> Box<[DepartureId]> {
        if let Some(first) = action.replaces().iter().find_map(|old| self.commands.get(old)?.body.as_ref()) {
            return first.departures.clone();
        }
        let to = Addressed { issuer: self.me, named: &self.named_by(target, action) };
        let came_at = |id| self.departures_came_at.get(&id).copied();
        if action.is_evacuation() { self.tree().departures_to_sign(to, came_at).into() } else { Box::default() }
    }

    /// Those of these departures from an evacuation's target that it does not name, each with its radios.
    fn unnamed_among<'a>(&'a self, id: CommandId, all: &'a [Arc<Departure>]) -> Vec<(&'a Departure, IdSet)> {
        let entry = self.commands.get(&id).filter(|it| it.is_evacuation() && !all.is_empty());
        let Some(entry @ Entry { header, body: Some(body), .. }) = entry else { return Vec::new() };
        let to =
            Addressed { issuer: entry.first_order(id).issuer(), named: &self.named_by(header.target, &body.action) };
        self.tree().followed_among(all, to, |it| body.departures.binary_search(&it.id()).is_ok()).collect()
    }

    /// Those of them that are not proved to be earlier than the order.
    fn later_among<'a>(&'a self, id: CommandId, all: &'a [Arc<Departure>]) -> Vec<(&'a Departure, IdSet)> {
        let mut all = self.unnamed_among(id, all);
        all.retain(|(departure, _)| !self.is_proved_earlier(id, departure.id()));
        all
    }

    pub fn later_departures(&self, id: CommandId) -> Vec<(&Departure, IdSet)> {
        self.later_among(id, self.tree().departures())
    }

    /// Likewise for the radios that those leave out.
    pub fn later_additions(&self, id: CommandId) -> Vec<(&Departure, IdSet)> {
        self.later_among(id, self.unheard.additions())
    }

    fn is_proved_earlier(&self, id: CommandId, departure: DepartureId) -> bool {
        self.has_receipt(id, Receipts::EARLIER_DEPARTURES, NodeId(Receipts::mark_of(departure)))
    }

    /// Those whom an order follows until they confirm it. A radio knows best whether it has shown another route. The units learn that
    /// from those who hold the roll call.
    pub(super) fn to_follow(&self, id: CommandId) -> IdSet {
        let mut radios = self.taken_along(id);
        if self.is_of_device() && self.bound_by_other_routes(id).contains(self.me.0) {
            radios.insert(self.me.0);
        }
        radios
    }

    /// The listed radios whose crews are out of an evacuation's target, though no departure here says so. A crew's next move takes it
    /// out too, and can overtake that departure.
    pub fn gone_without_departure(&self, id: CommandId, entry: &Entry) -> IdSet {
        if !entry.is_evacuation() || self.tree().changes().is_empty() {
            return IdSet::default();
        }
        let listed = self.on_roster(&self.rung_of(id, Receipts::LISTED)).minus(self.travelled());
        let gone = listed.minus(&self.bound_by(id, entry)).minus(&self.taken_along(id));
        let unnamed = if gone.is_empty() { Vec::new() } else { self.unnamed_among(id, self.tree().departures()) };
        let departed = IdSet::union(unnamed.into_iter().map(|(_, radios)| radios));
        let gone = gone.minus(&self.amendments.successors_of(&departed)).minus(&departed);
        gone.iter().filter(|&radio| self.tree().has_moved(NodeId(radio))).collect()
    }

    /// Whether an order may leave a departure out though its issuer knew it: no earlier release named any, and no order names a
    /// crew that has gone home. It then follows only those who are recorded as carried off.
    pub fn may_go_unnamed(&self, departure: &Departure) -> bool {
        departure.cause == Cause::Converted || self.tree().is_over(departure)
    }

    /// All the radios that left an evacuation's target with their crews, unknown to its issuer.
    pub fn taken_along(&self, id: CommandId) -> IdSet {
        let entry = self.commands.get(&id).filter(|it| it.is_evacuation() && !self.tree().departures().is_empty());
        let Some(body) = entry.and_then(|entry| entry.body.as_ref()) else { return IdSet::default() };
        let earlier = self.rung_of(id, Receipts::EARLIER_DEPARTURES);
        let inputs = (*body.signature.r_bytes(), earlier.len(), self.amendments.retired().len());
        if let Some((_, radios)) = self.taken_along.borrow().get(&id).filter(|(known, _)| *known == inputs) {
            return radios.clone();
        }
        let all = self.later_departures(id).into_iter().filter(|(departure, _)| !self.may_go_unnamed(departure));
        let radios = IdSet::union(all.map(|(_, radios)| radios));
        self.taken_along.borrow_mut().insert(id, (inputs, radios.clone()));
        radios
    }

    /// The retired radios that an evacuation follows with a crew that still serves, by crew. That crew may have left the issuer's
    /// division, which then gets no more of their cards. So they stay on until a post says that they [went home](Receipts::WENT_HOME).
    pub fn retirees_taken_along(&self, id: CommandId) -> Vec<(NodeId, IdSet)> {
        let retired = self.taken_along(id).intersection(self.tree().retired());
        let open = retired.minus(self.amendments.shut_out()).minus(&self.gone_home(id));
        let departures = if open.is_empty() { Vec::new() } else { self.later_departures(id) };
        let serving = departures.into_iter().filter(|(departure, _)| !self.tree().is_retired(departure.crew));
        serving.map(|(departure, radios)| (departure.crew, radios.intersection(&open))).collect()
    }

    /// The radios that have the names of these now, unless that name has confirmed the order.
    pub fn yet_to_apply(&self, id: CommandId, radios: &IdSet) -> IdSet {
        let applied = self.rung_of(id, Receipts::APPLIED).minus(&self.amendments.contested());
        let has_heir_there = |&radio: &u32| self.amendments.successors_of(&IdSet::of(radio)).meets(radios);
        let replaced = radios.intersection(self.amendments.retired()).iter().filter(has_heir_there).collect();
        let last = radios.minus(&replaced).minus(&applied);
        IdSet::union([self.amendments.successors_of(&last).minus(&applied), last])
    }

    /// The radios that an order binds wherever they are.
    pub fn followed(&self, id: CommandId) -> IdSet {
        let standing = self.commands.get(&id).filter(|entry| !entry.is_dead());
        let taken = standing.map(|_| self.to_follow(id)).unwrap_or_default();
        let carried = self.rung_of(id, Receipts::CARRIED_OFF);
        if taken.is_empty() { carried } else { IdSet::union([carried, self.yet_to_apply(id, &taken)]) }
    }

    /// Whether this node already had a departure at that time, which proves that the crew had left by then.
    pub fn held_departure_before(&self, departure: &Departure, at: Option<Time>) -> bool {
        Some(self.departures_came_at.get(&departure.id()).copied().unwrap_or(self.started_at)) < at
    }
}

impl Interest {
    /// Those on its roll calls whose claim that they are outside an area holds only while they are present.
    pub fn followed_outsiders(&self, replica: &Replica) -> IdSet {
        let held =
            replica.orders_to_areas().filter(|&(id, entry, _)| !entry.is_dead() && self.holds_roll_call(replica, id));
        IdSet::union(held.map(|(id, ..)| replica.followed(id)))
    }

    pub fn serves_followed(&self, replica: &Replica, id: CommandId) -> bool {
        let followed = replica.followed(id);
        self.served().any(|served| served.meets(&followed))
    }

    /// Of these marks of departures, the ones that name a radio on that side.
    pub fn share_of_departures(&self, replica: &Replica, marks: &IdSet) -> IdSet {
        let ours = replica.tree().departures().iter().filter(|it| self.served().any(|served| served.meets(&it.radios)));
        ours.map(|departure| Receipts::mark_of(departure.id())).filter(|&mark| marks.contains(mark)).collect()
    }
}
