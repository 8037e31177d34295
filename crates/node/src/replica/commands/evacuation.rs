//! What belongs to an evacuation, and so holds on each of its routes: its people, and their setbacks.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use echelon_crdt::{Answers, CommandId, Entry, Fate, IdSet, Join, Receipts};
use echelon_incident::NodeId;

use crate::replica::Replica;

impl Replica {
    /// The other routes of an order's evacuation. Its twins are the same route.
    fn other_routes(&self, id: CommandId) -> BTreeSet<CommandId> {
        let same = Vec::from_iter(self.twins(id).map(|(twin, _)| twin).chain([id]));
        same.iter().flat_map(|&twin| self.evacuations.others(twin)).filter(|other| !same.contains(other)).collect()
    }

    pub fn answers_of(&self, id: CommandId) -> Answers<'_> {
        static NONE: BTreeMap<CommandId, Receipts> = BTreeMap::new();
        self.answers_with(id, &NONE)
    }

    /// With what a batch has `drafted`.
    pub fn answers_with<'a>(&'a self, id: CommandId, drafted: &'a BTreeMap<CommandId, Receipts>) -> Answers<'a> {
        let mut own: Cow<Receipts> = self.receipts_of(id).unwrap_or_default();
        drafted.get(&id).into_iter().for_each(|more| _ = own.to_mut().join(more));
        let receipts = |other| Some((other, drafted.get(&other).or(self.receipts.get(&other))?));
        let replaces = self.commands.get(&id).map_or(&[][..], Entry::replaces);
        Answers::new((id, own), replaces, self.other_routes(id).into_iter().filter_map(receipts))
    }

    /// Those whose last answer is an "unable" on another route, by their present radios, each with its reason.
    pub fn unable_elsewhere<'a>(&self, answers: &'a Answers) -> impl Iterator<Item = (NodeId, &'a str)> {
        answers.set_back_elsewhere().iter().map(NodeId).filter_map(move |radio| {
            let (reason, device) = (answers.unable_elsewhere(radio)?, self.amendments.current_radio(radio));
            let last = self.amendments.with_replaced(device).filter(|&radio| answers.has_answered(radio)).last();
            (last == Some(radio)).then_some((device, reason))
        })
    }

    /// The radios that have shown any route of an order's evacuation. Every route binds their holders, wherever they are.
    pub fn holders(&self, id: CommandId) -> IdSet {
        self.on_any_of(self.evacuations.others(id).chain([id]), &Receipts::HAVE_SHOWN)
    }

    /// The radios that have shown another route, or that one follows.
    pub fn bound_by_other_routes(&self, id: CommandId) -> IdSet {
        self.on_any_of(self.evacuations.others(id), &[Receipts::APPLIED, Receipts::SHOWN, Receipts::CARRIED_OFF])
    }

    pub fn on_any_of(&self, orders: impl Iterator<Item = CommandId>, rungs: &[u8]) -> IdSet {
        let all = orders.filter_map(|order| self.receipts.get(&order));
        IdSet::union(all.flat_map(|receipts| rungs.iter().filter_map(|&rung| receipts.rung(rung))))
    }

    /// Whether an order's roll call is that of its evacuation, as no other route has taken its place.
    pub fn speaks_for_evacuation(&self, id: CommandId) -> bool {
        self.commands.contains_key(&id) && !matches!(self.routes().fate(id), Fate::Replaced | Fate::Cancelled)
    }

    /// Once an evacuation is called off, those who may still take another of its last routes. They may have confirmed that this one was
    /// withdrawn, but no radio confirms the end of its last route while the evacuation goes on.
    pub fn yet_to_end_a_rival(&self, id: CommandId) -> IdSet {
        if !self.evacuations.has(id) || self.routes().goes_on(id) {
            return IdSet::default();
        }
        let unconfirmed = |rival| {
            let entry =
                self.commands.get(&rival).filter(|it| it.cancel.is_some() && it.body.is_some() && !it.replaced)?;
            let may_have = self.on_any_of([rival].into_iter(), &Receipts::HAVE_SHOWN);
            let radios = IdSet::union([may_have, self.bound_by(rival, entry)]);
            Some(radios.minus(&self.rung_of(rival, Receipts::ENDED)))
        };
        IdSet::union(self.other_routes(id).into_iter().filter_map(unconfirmed))
    }

    /// Whom the other routes put on such a roll call, on the rungs that say how.
    pub fn roll_of_other_routes(&self, id: CommandId, entry: &Entry) -> Receipts {
        let mut roll = Receipts::default();
        if !self.evacuations.has(id) || !self.speaks_for_evacuation(id) {
            return roll;
        }
        let others = self.other_routes(id);
        let on = |rungs: &[u8]| self.on_any_of(others.iter().copied(), rungs);
        // A route that it has replaced goes on listing newcomers after this one's expiry.
        let came_after = self.on_any_of(entry.expired.then_some(id).into_iter(), &[Receipts::LATE, Receipts::MAYBE]);
        roll.add(Receipts::LISTED, &on(&[Receipts::LISTED, Receipts::CARRIED_OFF]).minus(&came_after));
        roll.add(Receipts::LISTED, &on(&Receipts::HAVE_SHOWN));
        roll.add(Receipts::MAYBE, &on(&[Receipts::MAYBE]));
        // A radio that has been released says no more of where it is.
        let unexpired = others.iter().copied().filter(|id| self.commands.get(id).is_some_and(|it| !it.expired));
        for (rung, radios) in [
            (Receipts::OUTSIDE, on(&[Receipts::OUTSIDE])),
            (Receipts::STAYED_OUTSIDE, self.on_any_of(unexpired, &[Receipts::STAYED_OUTSIDE])),
        ] {
            roll.add(rung, &radios.intersection(self.amendments.retired()).minus(&self.leaving()));
        }
        roll
    }
}
