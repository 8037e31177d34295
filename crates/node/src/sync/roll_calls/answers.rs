//! Merges and spreads the answers that are registers, and keeps a device's last answer on top of its lost disks'.

use echelon_crdt::{CommandId, IdSet, Receipts, Said};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::{Class, Key, Source};
use crate::sync::Replicating;

impl Replicating<'_> {
    pub(in crate::sync) fn receive_answer(&mut self, id: CommandId, device: NodeId, said: &Said, from: NodeId) {
        // An answer is kept only beside a receipt, so it takes no room that the receipt would be refused.
        self.merge_receipts(id, Receipts::APPLIED, &IdSet::of(device.0), Some(from));
        let Some(receipts) = self.replica.receipts.get_mut(&id).filter(|all| all.has(Receipts::APPLIED, device)) else {
            return;
        };
        let stands = |ours: &&Said| ours.stands_against(said, self.incarnation, |start| self.saver.has_run(start));
        if let Some(ours) = receipts.said(device).filter(|&ours| device == self.me && said > ours).filter(stands) {
            let again = ours.above(said, self.incarnation);
            return self.put_own_answer(id, again);
        }
        let (is_news, is_ours_newer) = (receipts.hear(device, said), receipts.said(device) != Some(said));
        self.answer_source(Some(from), Key::Answer(id, device), is_ours_newer);
        if is_news {
            self.spread_answer(id, device, Some(from));
        }
    }

    /// It is worked out again, as a lost disk's answer may have come during the fsync.
    pub(crate) fn own_answer_was_saved(&mut self, id: CommandId, is_unable: bool, reason: &str) {
        // An entry that was shown unsaved has no receipt yet.
        self.merge_receipts(id, Receipts::APPLIED, &IdSet::of(self.me.0), None);
        let Some(receipts) = self.replica.receipts.get(&id) else { return };
        let said = receipts.say(self.me, is_unable, self.incarnation, &self.replica.earlier_starts(self.own_track));
        self.put_own_answer(id, said.because(reason));
    }

    /// A lost disk's first answer may have come. An answer of an earlier start waits for a whole comparison, which may also bring
    /// one that followed it.
    pub(crate) fn stand_by_first_answer(&mut self, id: CommandId, has_compared: bool) {
        let Some(receipts) = self.replica.receipts.get(&id) else { return };
        let Some(first) = receipts.said(self.me).filter(|said| said.follows_no_other()) else { return };
        if has_compared || first.by.last() == Some(self.incarnation) {
            let (earlier, has_run) = (self.replica.earlier_starts(self.own_track), |start| self.saver.has_run(start));
            let again = receipts.say_again(self.me, self.incarnation, &earlier, has_run);
            again.into_iter().for_each(|again| self.put_own_answer(id, again));
        }
    }

    /// After a comparison of commands.
    pub(crate) fn stand_by_first_answers(&mut self) {
        let answered = self.replica.receipts.iter().filter(|(_, receipts)| receipts.said(self.me).is_some());
        answered.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.stand_by_first_answer(id, true));
    }

    fn put_own_answer(&mut self, id: CommandId, said: Said) {
        let first_rung = said.is_first().then(|| said.rung());
        self.replica.receipts.entry(id).or_default().record(self.me, said);
        match first_rung {
            Some(rung) => self.merge_receipts(id, rung, &IdSet::of(self.me.0), None),
            None => self.spread_answer(id, self.me, None),
        }
    }

    fn spread_answer(&mut self, id: CommandId, device: NodeId, source: Source) {
        let (key, class) = (Key::Answer(id, device), self.class_of_receipts_up(id).min(Class::Roster));
        self.changes.push_back(Change::Receipts { rung: Receipts::ACCEPTED });
        self.saver.mark(self.now, Row::Receipts(id));
        if let Some(said) = self.replica.receipts.get(&id).and_then(|all| all.said(device)) {
            self.saver.note(self.now, device, || Fact::Answer {
                id,
                is_unable: said.is_unable,
                text: said.reason.to_string(),
            });
        }
        if source.is_none() || class == Class::Urgent {
            self.guard(key, source);
        }
        self.spread(source, |replica, side| side.wants_answer(replica, id, device), |outbox| outbox.mark(class, key));
    }
}
