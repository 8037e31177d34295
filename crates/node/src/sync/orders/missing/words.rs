//! A cancellation goes ahead without its order's text. A device that may have shown the order can't confirm it without that, and a
//! comparison brings them last of all, or minutes later on a busy link. So the device asks, and the question travels towards the issuer.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::{Class, Key, Part};
use crate::period::Timer;
use crate::sync::Replicating;
use crate::wire::Remark;

/// Also how long the text has to come unasked.
const ASK_PERIOD: Timer = Timer::new(4 * SECOND, 3);
/// The most that a node asks for in one period, so that a backlog of them can't hold up its roster.
const ASKED_MAX: usize = 8;

#[derive(Default)]
pub struct WordsAsked {
    commands: BTreeSet<CommandId>,
    until: Time,
}

impl Replicating<'_> {
    /// At every tick. A start first compares its commands.
    pub(in crate::sync) fn ask_for_words(&mut self) {
        if self.now < self.state.orders.words_asked.until {
            return;
        }
        let (replica, period) = (&*self.replica, ASK_PERIOD.at(self.replica.path_period));
        self.state.orders.words_asked = WordsAsked { until: self.now + period, ..WordsAsked::default() };
        let waits = |&id: &CommandId| {
            replica.commands()[&id].body.is_none()
                && replica.cancelled_at(id) <= Some(self.now - period)
                && replica.is_to_confirm_end(id, self.me)
        };
        let cancelled = replica.cancelled().take_while(|_| self.progress.may_apply);
        Vec::from_iter(cancelled.filter(waits)).into_iter().for_each(|id| self.fetch_words(id, None));
    }

    pub(in crate::sync) fn tell_words(&mut self, id: CommandId, asker: NodeId) {
        let Some(entry) = self.replica.commands().get(&id).filter(|_| !self.is_device) else { return };
        if entry.body.is_none() {
            self.fetch_words(id, Some(asker));
        } else if let Some(to) =
            self.peers.exchange_mut(asker).filter(|to| to.interest.wants_ended_body(self.replica, id))
        {
            to.queue_command_in(Class::Roster, id, Part::Body);
            to.outbox.promote(Key::Command(id, Part::Body));
        }
    }

    fn fetch_words(&mut self, id: CommandId, asker: Option<NodeId>) {
        let Some(way) = self.way_to(id.issuer()).filter(|&way| Some(way) != asker) else { return };
        let asked = &mut self.state.orders.words_asked.commands;
        if asked.len() < ASKED_MAX && asked.insert(id) {
            let is_same = |queued: &Remark| matches!(queued, Remark::AskWords(other) if *other == id);
            self.peers.post(self.now, way, Class::Roster, Remark::AskWords(id), |to| to.count_remarks(is_same) == 0);
        }
    }
}
