//! What a radio gives the crew-mates in its huddle: evacuations and their ends, under their issuers' signatures, and maydays and
//! messages under those of the radios that they are from.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use echelon_crdt::Receipts;
use echelon_incident::RadioSignature;

use super::Framing;
use super::records::Records;
use crate::peer::{Exchange, Key, Part, Stock};
use crate::wire::{Item, Kind, Label};

/// The newest of so many maydays are offered, and as many messages.
const OFFERS_MAX: usize = 64;

impl Framing<'_> {
    /// `proofs` are those of other radios' records.
    pub fn stock(&self, proofs: &BTreeMap<Label, RadioSignature>) -> Stock {
        let mut stock = Stock::default();
        self.stock_orders(&mut stock);
        let mut maydays = Vec::from_iter(self.replica.maydays.open());
        maydays.sort_unstable_by_key(|(_, open)| Reverse(open.order));
        let maydays = maydays.into_iter().map(|(id, _)| (Label::new(Kind::Mayday, id), Key::Mayday(*id), id.device()));
        let mut messages = Vec::from_iter(&self.replica.messages.open);
        messages.retain(|(_, filed)| filed.message.is_for_devices(&self.incident.tree));
        messages.sort_unstable_by_key(|(_, filed)| Reverse(filed.since));
        let messages = messages.into_iter().map(|(id, _)| (Label::new(Kind::Message, id), Key::Message(*id), id.from));
        for all in [Vec::from_iter(maydays), Vec::from_iter(messages)] {
            stock.held.extend(all.iter().map(|&(label, ..)| label));
            let proved = all.into_iter().filter(|(label, _, from)| *from == self.me || proofs.contains_key(label));
            stock.offers.extend(proved.take(OFFERS_MAX).map(|(label, key, from)| (label, (key, from == self.me))));
        }
        stock
    }

    fn stock_orders(&self, stock: &mut Stock) {
        // The holder of a cancellation may never have had its order.
        for (&id, entry) in self.replica.commands().iter().filter(|(_, it)| it.is_evacuation() || it.body.is_none()) {
            let end = Label::new(if entry.is_withdrawn(id) { Kind::Withdrawal } else { Kind::Cancellation }, &id);
            if entry.cancel.is_some() {
                stock.held.extend([end, end.of_kind(Kind::Withdrawal)]);
                stock.offers.insert(end, (Key::Command(id, Part::Cancel), false));
            }
            // It would not show such a copy itself, unless a mate were acting on that order.
            let is_withheld = self.replicator.orders.hearsay().is_own_old_copy(id)
                && !self.replica.has_receipt(id, Receipts::APPLIED, self.me);
            if !entry.is_evacuation() || (is_withheld && !entry.is_dead()) {
                continue;
            }
            let is_replacement = !entry.replaces().is_empty();
            let label = end.of_kind(if is_replacement { Kind::Replacement } else { Kind::Evacuation });
            stock.held.insert(label);
            // A replacement that has been cancelled still ends the order that it replaced.
            if !entry.is_dead() || (is_replacement && entry.cancel.is_some()) {
                stock.offers.insert(label, (Key::Command(id, Part::Body), false));
                let named = entry.body.iter().flat_map(|body| body.shuts_out.iter());
                named.for_each(|radio| _ = stock.shuts_out.insert(radio.0));
            }
        }
    }

    pub fn item_for_mates(&self, key: Key) -> Option<Item> {
        match key {
            Key::Message(id) => {
                crate::sync::item_of_message(&self.replica.messages.open.get(&id)?.message, self.now).into()
            }
            _ => {
                let Self { replica, replicator, saver, now, .. } = *self;
                let (recent, custody, hearsay) =
                    (replicator.telemetry.recent(), replicator.custody(), replicator.orders.hearsay());
                let records =
                    Records { replica, recent, custody, saver, hearsay, now, is_upstream: true, room_bytes: 0 };
                records.read(&Exchange::default(), key).ok()?
            }
        }
    }
}
