//! A card can overtake the addition of the crew that it names. Its device would then be in no unit, so the card waits a little.

use std::collections::BTreeMap;

use echelon_crdt::{Card, SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::Source;
use crate::period::Timer;
use crate::replica::LastMove;
use crate::sync::Replicating;

const WAIT: Timer = Timer::new(10 * SECOND, 6);
const CARDS_MAX: usize = 256;

/// Each with its source, and since when it has waited.
#[derive(Default)]
pub struct EarlyCards(BTreeMap<NodeId, (Card, LastMove, Source, Time)>);

impl Replicating<'_> {
    /// A node that is catching up holds none back, as it would then pass for current without it. Nor does the device's own crew.
    pub(super) fn holds_back_card(&mut self, device: NodeId, card: &Card, moved: LastMove, source: Source) -> bool {
        let tree = &self.incident.tree;
        let is_early = !tree.is_placed(card.crew.value)
            && device != self.me
            && source.is_some_and(|peer| tree.is_unit(peer))
            && self.progress.ready
            && card.crew_rank() > self.replica.card(device).crew_rank()
            && self.state.roster.early_cards.0.len() < CARDS_MAX;
        if !is_early {
            return false;
        }
        self.ask_for_unit(card.crew.value, source);
        let held = self.state.roster.early_cards.0.entry(device).or_insert((card.clone(), moved, source, self.now));
        if card.crew_rank() >= held.0.crew_rank() {
            *held = (card.clone(), moved, source, held.3);
        }
        self.now - held.3 < WAIT.at(self.replica.path_period)
    }

    /// At every tick, and when the tree changes.
    pub(in crate::sync) fn review_early_cards(&mut self) {
        let is_due = |(_, (card, .., since)): &(&NodeId, &(Card, LastMove, Source, Time))| {
            self.incident.tree.is_placed(card.crew.value) || self.now - since >= WAIT.at(self.replica.path_period)
        };
        let due = self.state.roster.early_cards.0.iter().filter(is_due).map(|(&device, held)| (device, held.clone()));
        for (device, (card, moved, source, _)) in Vec::from_iter(due) {
            self.merge_card(device, &card, moved, source);
            self.state.roster.early_cards.0.remove(&device);
        }
    }
}
