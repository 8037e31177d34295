//! Merges and spreads the answers that are registers, and keeps a device's last answer on top of its lost disks'.

use echelon_crdt::{CommandId, Detail, IdSet, Receipts, Said, Verdict};
use echelon_incident::NodeId;

use crate::change::Change;
use crate::disk::Row;
use crate::disk::record::Fact;
use crate::peer::{Class, Key, Source};
use crate::sync::Replicating;

/// The details of a plain "safe" wait behind all that is urgent, as its place in a set has gone ahead.
pub fn key_of_answer(id: CommandId, device: NodeId, said: &Said) -> Key {
    if said.is_plain_safe() { Key::Details(id, device) } else { Key::Answer(id, device) }
}

impl Replicating<'_> {
    pub(in crate::sync) fn receive_answer(&mut self, id: CommandId, device: NodeId, said: &Said, from: NodeId) {
        // An answer is kept only beside a receipt, so it takes no room that the receipt would be refused.
        self.merge_receipts(id, Receipts::APPLIED, &IdSet::of(device.0), Some(from));
        let Some(receipts) = self.replica.receipts.get_mut(&id).filter(|all| all.has(Receipts::APPLIED, device)) else {
            return;
        };
        let (held, verdict) = (receipts.said(device).cloned(), receipts.verdict(device));
        let is_news = receipts.hear(device, said);
        let joined = receipts.said(device).expect("it has been heard").clone();
        let stands = |ours: &&Said| ours.stands_against(said, self.incarnation, |start| self.saver.has_run(start));
        if let Some(ours) = held.as_ref().filter(|&ours| device == self.me && said.outranks(ours)).filter(stands) {
            return self.put_own_answer(id, ours.above(&joined, self.incarnation));
        }
        self.answer_source(Some(from), key_of_answer(id, device, &joined), joined != *said);
        if !is_news {
            return;
        }
        // An answer that loses can still end a "safe".
        let now = self.replica.receipts[&id].verdict(device);
        let calls = |said: &Said| said.safe().map(|safe| safe.has_mayday);
        let only_tells_of_mayday = |held: &Said| calls(held).zip(calls(&joined)).is_some_and(|(then, now)| then != now);
        let is_last = held.as_ref().is_none_or(|held| joined.outranks(held) && !only_tells_of_mayday(held));
        if joined.safe().is_some() && matches!(now, Some(Verdict::Accepted | Verdict::Unable)) {
            let fact = || Fact::Answer { id, is_unable: now == Some(Verdict::Unable), text: String::new() };
            (now != verdict).then(|| self.note_of(device, fact));
        } else if is_last {
            let is_details = held.is_none() && verdict == Some(Verdict::Safe);
            self.note_of(device, || Fact::of_answer(id, &joined, is_details));
        }
        self.spread_answer(id, device, &joined, Some(from));
        if device == self.me && joined.safe().is_some() {
            self.stand_by_first_answer(id, false);
        } else if device == self.me {
            self.stand_by_last_route(id);
        }
    }

    /// It is worked out again, as a lost disk's answer may have come during the fsync.
    pub(crate) fn give_own_answer(&mut self, id: CommandId, is_unable: bool, reason: &str, detail: Detail) {
        // An entry that was shown unsaved has no receipt yet.
        self.merge_receipts(id, Receipts::APPLIED, &IdSet::of(self.me.0), None);
        let Some(receipts) = self.replica.receipts.get(&id) else { return };
        let said = receipts.say(self.me, is_unable, self.incarnation, &self.replica.earlier_starts(self.own_track));
        let said = self.replica.answers_of(id).follow(self.me, said);
        let last_answered = &mut self.state.roll_calls.last_answered;
        self.replica.routes().evacuations.others(id).for_each(|other| _ = last_answered.remove(&other));
        last_answered.retain(|id| self.replica.commands().contains_key(id));
        last_answered.insert(id);
        self.put_own_answer(id, said.because(reason).with(detail));
    }

    /// Says this start's last answer to an order's evacuation again, if a lost disk's on another route counts in its place.
    fn stand_by_last_route(&mut self, id: CommandId) {
        let is_last = |route: &CommandId| self.state.roll_calls.last_answered.contains(route);
        let last = self.replica.routes().evacuations.others(id).chain([id]).find(is_last);
        let Some(id) = last.filter(|&id| self.replica.answers_of(id).is_overruled(self.me)) else { return };
        let said = self.replica.receipts.get(&id).and_then(|all| all.said(self.me));
        if let Some(said) = said.filter(|said| said.by.last() == Some(self.incarnation)).cloned() {
            self.give_own_answer(id, said.is_unable, &said.reason, said.detail);
        }
    }

    /// A lost disk's first answer may have come. An answer of an earlier start waits for a whole comparison, which may also bring
    /// one that followed it.
    pub(crate) fn stand_by_first_answer(&mut self, id: CommandId, has_compared: bool) {
        let is_due = |first: &Said| has_compared || first.by.last() == Some(self.incarnation);
        if let Some(receipts) = self.replica.receipts.get(&id).filter(|all| all.said(self.me).is_some_and(is_due)) {
            let (earlier, has_run) = (self.replica.earlier_starts(self.own_track), |start| self.saver.has_run(start));
            let again = receipts.say_again(self.me, self.incarnation, &earlier, has_run);
            again.into_iter().for_each(|again| self.put_own_answer(id, again));
        }
        self.stand_by_last_route(id);
    }

    /// After a comparison of commands.
    pub(crate) fn stand_by_first_answers(&mut self) {
        let answered = self.replica.receipts.iter().filter(|(_, receipts)| receipts.said(self.me).is_some());
        answered.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.stand_by_first_answer(id, true));
    }

    pub(crate) fn put_own_answer(&mut self, id: CommandId, said: Said) {
        self.replica.receipts.entry(id).or_default().record(self.me, said.clone());
        self.spread_answer(id, self.me, &said, None);
    }

    pub(super) fn spread_answer(&mut self, id: CommandId, device: NodeId, said: &Said, source: Source) {
        said.place_in_set().into_iter().for_each(|rung| self.merge_receipts(id, rung, &IdSet::of(device.0), source));
        if said.is_first() {
            return;
        }
        let key = key_of_answer(id, device, said);
        let class = if said.is_plain_safe() { Class::Repair } else { self.class_of_receipts_up(id).min(Class::Roster) };
        self.answers_changed(id);
        if class == Class::Urgent || (source.is_none() && class == Class::Roster) {
            self.guard(key, source);
        }
        self.spread(source, |replica, side| side.wants_answer(replica, id, device), |outbox| outbox.mark(class, key));
        if said.safe().is_some() && !said.is_plain_safe() {
            self.send_maydays_of_those_out(&IdSet::of(device.0));
        }
    }

    pub(super) fn answers_changed(&mut self, id: CommandId) {
        self.replica.answers_heard += 1;
        self.changes.push_back(Change::Receipts { rung: Receipts::ACCEPTED });
        self.saver.mark(self.now, Row::Receipts(id));
    }
}
