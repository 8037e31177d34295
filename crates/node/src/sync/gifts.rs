//! Takes what a crew-mate has given in a huddle. A mate is believed in its own maydays and messages, and otherwise only in what is
//! signed. So another's have no age here, and an order is hearsay.

use echelon_crdt::Sample;
use echelon_incident::{Incident, NodeId};

use super::{Origin, Replicating};
use crate::signing::Statement;
use crate::telemetry::{decode_marked, encode_marked};
use crate::wire::{Background, Gift, Item, Kind, Label, Signed};

/// For a mayday or a message: whose own it is, its label, and what that radio signs.
pub fn authorship(incident: &Incident, item: &Item) -> Option<(NodeId, Label, Statement<'static>)> {
    match item {
        Item::Mayday { id, sample, .. } => {
            let event = decode_marked(&incident.settings.catalogue, 0, sample).ok()?.0.pop()?;
            Some((id.device(), Label::new(Kind::Mayday, id), Statement::Raised(*id, Sample { at: None, ..event })))
        }
        Item::Message { id, to, is_direct, text, .. } => {
            Some((id.from, Label::new(Kind::Message, id), Statement::Wrote(*id, *to, *is_direct, text.clone())))
        }
        _ => None,
    }
}

impl Replicating<'_> {
    /// Returns the label of a mayday or a message whose proof holds.
    pub fn receive_gift(&mut self, origin: Origin, Gift { item, proof }: &Gift) -> Option<Label> {
        if !item.is_well_formed(self.incident) {
            self.counters.items_malformed += 1;
            return None;
        }
        if let Item::Command { id, signed, .. } = item {
            let is_evacuation = signed.body().map(|body| body.action.is_evacuation());
            if *signed == Signed::Nothing || matches!(signed, Signed::SaidExpired(_)) || is_evacuation == Some(false) {
                self.counters.items_unauthorised += 1;
                return None;
            }
            let refused = self.counters.signatures_refused;
            self.counters.items_malformed += u64::from(self.receive_item(origin, item.clone()).is_err());
            if self.counters.signatures_refused == refused && is_evacuation.is_some() {
                self.take_mates_word(*id);
            }
            return None;
        }
        let Some((author, label, statement)) = authorship(self.incident, item) else {
            self.counters.items_unauthorised += 1;
            return None;
        };
        let amendments = &self.replica.amendments;
        let is_enrolled = self.incident.tree.is_device(author) && !amendments.refuses(author) && author != self.me;
        if !proof
            .as_ref()
            .is_some_and(|it| is_enrolled && it.radio == author && statement.is_by_radio(self.incident, it))
        {
            self.counters.signatures_refused += 1;
            return None;
        }
        let item = self.believed(item.clone(), &statement, origin.peer == author)?;
        self.counters.items_malformed += u64::from(self.receive_item(Origin { peer: author, ..origin }, item).is_err());
        Some(label)
    }

    /// Without what no signature covers, unless it comes from its author.
    fn believed(&self, item: Item, statement: &Statement, is_first_hand: bool) -> Option<Item> {
        Some(match (item, statement) {
            (Item::Mayday { id, sample, whereabouts, .. }, Statement::Raised(_, event)) => Item::Mayday {
                id,
                sample: match is_first_hand {
                    true => sample,
                    false => encode_marked(&self.incident.settings.catalogue, self.now, &[event], false),
                },
                whereabouts: whereabouts.filter(|_| is_first_hand),
                background: Background::default(),
                witness: None,
                moved: None,
                wants_confirmation: false,
            },
            (Item::Message { id, to, is_direct, text, age, .. }, _) => {
                let age = age.filter(|_| is_first_hand);
                Item::Message { id, to, is_direct, text, age, rulings: Default::default() }
            }
            _ => return None,
        })
    }
}
