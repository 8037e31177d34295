//! The crews that a device's card says it has left. It drops an old stay only once every unit above that crew has had time to
//! hear of it, as any of them may have given an order there.

use std::collections::BTreeMap;

use echelon_crdt::{Card, Visit};
use echelon_incident::NodeId;

use super::{Draft, Drafting, Writing};
use crate::disk::{Table, put};

/// A deadline's worth. A pause of the process is one tick, however long.
const HEARD_AFTER_TICKS: u8 = 60;

/// A crew, with the version of the move that ended the stay there, or with the card's if it goes on.
type Stay = (NodeId, u64);

fn stay_of(visit: &Visit) -> Stay {
    (visit.crew, visit.version)
}

/// For how many ticks in a row each stay's units have all been in reach, until that is enough.
#[derive(Default)]
pub struct Stays(BTreeMap<Stay, u8>);

impl Writing<'_> {
    /// At every tick.
    pub(super) fn review_stays(&mut self) {
        let (replica, me) = (&self.sync.replica, self.sync.me);
        if replica.cards().get(&me).is_none() {
            return;
        }
        let (card, known) = (replica.card(me), std::mem::take(&mut self.own.card.stays.0));
        for stay in card.past.visits.0.iter().map(stay_of).chain([(card.crew.value, card.crew.version)]) {
            let is_in_reach = replica.tree().lineage(stay.0).all(|unit| replica.reach().contains(unit.0));
            let ticks = known.get(&stay).copied().unwrap_or(0);
            if ticks == HEARD_AFTER_TICKS || (is_in_reach && self.sync.progress.ready) {
                self.own.card.stays.0.insert(stay, HEARD_AFTER_TICKS.min(ticks + 1));
            }
        }
    }
}

impl Drafting<'_> {
    /// A card that changes the crew also says which it has left, how long after the move before, and which of the new crew's
    /// departures it knew.
    pub(super) fn note_departure(&self, draft: &mut Draft, card: &mut Card) {
        let (held, last) = (self.replica.card(self.me).crew, self.replica.last_move(self.me));
        if card.crew == held {
            return;
        }
        // A device can't tell which units of another division are in reach, so what it has seen there is saved.
        let key = Table::HeardStays.key(&[]);
        let mut heard: Vec<Stay> = self.saver.get(&key).ok().flatten().unwrap_or_default();
        heard.extend(
            self.own.card.stays.0.iter().filter(|(_, ticks)| **ticks == HEARD_AFTER_TICKS).map(|(stay, _)| stay),
        );
        // A unit that has heard of a stay's beginning lists the device, whatever it hears of the end. All know a device's first crew.
        if held.version == 0 || heard.contains(&(held.value, held.version)) {
            heard.push((held.value, card.crew.version));
        }
        let visits = &mut card.past.visits;
        visits.age(self.now - last.by, last.is_exact);
        visits.forget_old(|visit| heard.contains(&stay_of(visit)));
        if card.crew.value != held.value {
            visits.leave(held.value, card.crew.version, self.progress.may_apply);
        }
        let stays = visits.0.iter().map(stay_of).chain([(card.crew.value, card.crew.version)]);
        draft.own.writes.push(put(key, &stays.filter(|stay| heard.contains(stay)).collect::<Vec<_>>()));
        if card.crew.value != held.value {
            card.past.came_after.clear();
            card.past.name_departures(self.incident.tree.last_departures_of(card.crew.value).iter().map(|it| it.tag));
        }
    }
}
