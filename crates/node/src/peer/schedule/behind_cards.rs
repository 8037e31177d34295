//! A crew's answer says that the cards of its people have come: its own receipt of an order or a message, and its report that it has saved
//! its move. So on each link such an answer waits until the peer has acknowledged the card of everyone who is in that crew, or has been.
//! Watermarks and presence are made afresh for each link, and go by [`Outbox::owed_cards`] too. No order or mayday waits.
//!
//! A radio's report that it has saved its retirement waits likewise for its receipts of evacuations.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, IdSet, Receipts};

use crate::peer::{Class, Key, Outbox};
use crate::replica::Replica;

/// The crews whose receipts wait on one link.
#[derive(Default)]
pub struct BehindCards(BTreeMap<(Class, CommandId, u8), IdSet>);

pub fn crews_of_owed_cards(replica: &Replica, outbox: &Outbox) -> IdSet {
    let mut crews = IdSet::default();
    for device in outbox.owed_cards() {
        let visited = replica.card(device).past.visits.0.into_iter().map(|visit| visit.crew);
        visited.chain([replica.crew_of(device)]).for_each(|crew| _ = crews.insert(crew.0));
    }
    crews
}

/// Those whose answer a record gives, unless it is a command's receipts.
fn speakers(replica: &Replica, key: Key) -> Option<IdSet> {
    match key {
        Key::Departure((id, _)) => Some(IdSet::of(id.crew.0)),
        Key::MessageReceipts(id) => replica.messages.open.get(&id).map(|open| open.message.received.clone()),
        _ => None,
    }
}

fn owes_retirees_receipts(key: Key, replica: &Replica, outbox: &Outbox) -> bool {
    let Key::TreeSaved(id) = key else { return false };
    let Some(held) = replica.tree().change(id).filter(|held| !held.change.is_move()) else { return false };
    let rungs = replica.standing_evacuations().flat_map(|(id, _)| [(id, Receipts::APPLIED), (id, Receipts::OUTSIDE)]);
    rungs.filter_map(|(id, rung)| outbox.owed_receipts(id, rung)).any(|radios| radios.meets(&held.saved_by))
}

fn must_wait(key: Key, waiting: &dyn Fn() -> IdSet, replica: &Replica, outbox: &Outbox) -> bool {
    let Some(nodes) = speakers(replica, key) else { return owes_retirees_receipts(key, replica, outbox) };
    nodes.meets(&waiting())
}

impl BehindCards {
    /// For a key that is about to go. Returns whether all of it must wait.
    pub fn hold(&mut self, class: Class, key: Key, replica: &Replica, outbox: &mut Outbox) -> bool {
        if let Key::Receipts(id, rung) = key {
            self.hold_receipts(class, id, rung, replica, outbox);
        }
        let waits = must_wait(key, &|| crews_of_owed_cards(replica, outbox), replica, outbox);
        if waits {
            outbox.hold(class, key);
        }
        waits
    }

    /// Takes out of the outbox those of a command's that may not go yet.
    fn hold_receipts(&mut self, class: Class, id: CommandId, rung: u8, replica: &Replica, outbox: &mut Outbox) {
        let Some(owed) = outbox.owed_receipts(id, rung).filter(|_| Receipts::is_of_crews(rung)) else { return };
        let crews = owed.intersection(&crews_of_owed_cards(replica, outbox));
        if !crews.is_empty() {
            outbox.receipts_delivered(id, rung, &crews);
            self.0.entry((class, id, rung)).or_default().insert_all(&crews);
        }
    }

    /// Puts back those whose cards have crossed.
    pub fn release(&mut self, replica: &Replica, outbox: &mut Outbox) {
        if self.0.is_empty() && outbox.held().next().is_none() {
            return;
        }
        let waiting = crews_of_owed_cards(replica, outbox);
        let free = Vec::from_iter(outbox.held().filter(|&key| !must_wait(key, &|| waiting.clone(), replica, outbox)));
        outbox.release(|key| free.contains(&key));
        self.0.retain(|&(class, id, rung), crews| {
            outbox.owe_receipts(class, id, rung, &crews.minus(&waiting));
            *crews = crews.intersection(&waiting);
            !crews.is_empty()
        });
    }
}
