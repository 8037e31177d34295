//! Receipts outrank cards, but a crew's own receipt says that its newcomers' cards have come. So on each link it waits until
//! the peer has acknowledged the card of everyone who is in that crew, or has been.

use std::collections::BTreeMap;

use echelon_crdt::{CommandId, IdSet, Receipts};

use crate::peer::{Class, Key, Outbox};
use crate::replica::Replica;

/// The crews whose receipts wait on one link.
#[derive(Default)]
pub struct BehindCards(BTreeMap<(Class, CommandId, u8), IdSet>);

pub fn crews_of_owed_cards(replica: &Replica, outbox: &Outbox) -> IdSet {
    let mut crews = IdSet::default();
    for key in outbox.owed(Class::Roster) {
        if let Key::Card(device) = key {
            let visited = replica.card(device).past.visits.0.into_iter().map(|visit| visit.crew);
            visited.chain([replica.crew_of(device)]).for_each(|crew| _ = crews.insert(crew.0));
        }
    }
    crews
}

impl BehindCards {
    /// Takes out of the outbox those of a command's that may not go yet.
    pub fn hold(&mut self, class: Class, id: CommandId, rung: u8, replica: &Replica, outbox: &mut Outbox) {
        let Some(owed) = outbox.owed_receipts(id, rung).filter(|_| Receipts::is_of_crews(rung)) else { return };
        let crews = owed.intersection(&crews_of_owed_cards(replica, outbox));
        if !crews.is_empty() {
            outbox.receipts_delivered(id, rung, &crews);
            self.0.entry((class, id, rung)).or_default().insert_all(&crews);
        }
    }

    /// Puts back those whose cards have crossed.
    pub fn release(&mut self, replica: &Replica, outbox: &mut Outbox) {
        if self.0.is_empty() {
            return;
        }
        let waiting = crews_of_owed_cards(replica, outbox);
        self.0.retain(|&(class, id, rung), crews| {
            outbox.owe_receipts(class, id, rung, &crews.minus(&waiting));
            *crews = crews.intersection(&waiting);
            !crews.is_empty()
        });
    }
}
