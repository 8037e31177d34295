//! A crew may have a newcomer of which only it knows, and a lost path takes a while to notice. So each crew in a command's
//! target adds its own id to the receipts, and the roll call is partial until all have. It does so again for a cancellation.
//!
//! That id stands for the cards that the crew held. No link lets it overtake them (`peer/schedule/behind_cards.rs`), and they take
//! no spare link, so there it needs a proof (`sync/custody/crew_proofs.rs`). The crew first waits for the cards of the radios that it has heard (`peer/unplaced.rs`).

use echelon_crdt::{CommandId, IdSet, Receipts, Time};

use crate::sync::Replicating;

impl Replicating<'_> {
    /// A start may lack its newcomers' cards until it is ready.
    fn may_answer_as_crew(&self) -> bool {
        self.progress.ready && self.incident.tree.is_crew(self.me)
    }

    /// A crew answers its own commands too, for the units above it.
    pub(in crate::sync) fn answer_as_crew(&mut self, id: CommandId) {
        let Some(entry) = self.replica.commands().get(&id).filter(|_| self.may_answer_as_crew()) else { return };
        let rung = Receipts::crews_rung(entry);
        if self.replica.has_receipt(id, rung, self.me) || !self.replica.is_crew_of(&self.replica.ground_of(id, entry)) {
            return;
        }
        match self.unplaced_since() {
            Some(_) => _ = self.state.roll_calls.held_answers.entry((id, rung)).or_insert(self.now),
            None => self.give_answer(id, rung),
        }
    }

    fn give_answer(&mut self, id: CommandId, rung: u8) {
        self.list_lost_newcomers();
        self.merge_receipts(id, rung, &IdSet::of(self.me.0), None);
    }

    pub(in crate::sync) fn unplaced_since(&self) -> Option<Time> {
        self.peers.unplaced_since(self.now, self.me, self.replica, self.endpoint)
    }

    /// At every tick, and when a card comes. Movers may never stop coming, so no answer waits for one that came after its command.
    pub(in crate::sync) fn release_held_answers(&mut self) {
        if self.state.roll_calls.held_answers.is_empty() {
            return;
        }
        let placed_until = self.unplaced_since().unwrap_or(Time::MAX);
        for ((id, rung), _) in
            Vec::from_iter(self.state.roll_calls.held_answers.extract_if(.., |_, at| *at < placed_until))
        {
            if self.replica.commands().contains_key(&id) {
                self.give_answer(id, rung);
            }
        }
    }

    /// For the commands that it had before it was ready, or before it came under their target.
    pub(in crate::sync) fn answer_all_as_crew(&mut self) {
        if self.may_answer_as_crew() {
            let ids = Vec::from_iter(self.replica.commands().keys().copied());
            ids.into_iter().for_each(|id| self.answer_as_crew(id));
        }
    }
}
