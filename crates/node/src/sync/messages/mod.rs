//! Spreads memos: up to `ic` as critical events go, and from a device to the rest of its crew or strike team.
//!
//! A memo is *open* while nodes hold it in memory and compare it, so it reaches whoever returns, joins or has lost a disk. A post
//! closes it once all whom it is for have long had it. It then stays on disk alone.

mod following;
mod unread;

use echelon_crdt::{IdSet, Join, Memo, MemoId, Rulings, SECOND, Time};

use super::Replicating;
use crate::change::Change;
use crate::disk::record::Fact;
use crate::disk::{MemoRow, Row};
use crate::peer::{Class, Cue, Key, Source};
use crate::replica::{Filed, Interest, LogPoint, OPEN_MEMOS_MAX, Replica};
use crate::wire::{Age, Item};

const HOUR: Time = 3_600 * SECOND;
/// How long a post keeps a memo open that has reached everyone, and one that has not.
const OPEN_FOR: [Time; 2] = [HOUR, 24 * HOUR];
const REVIEW_PERIOD: Time = 60 * SECOND;
/// An older memo is part of a backlog, and so is one past so many of its sender's in that time.
const URGENT_FOR: Time = 15 * SECOND;
const URGENT_MAX: usize = 4;

pub struct Messages {
    review_at: Time,
}

impl Messages {
    pub(super) fn new(now: Time) -> Self {
        Self { review_at: now }
    }
}

/// A device speaks only for itself.
pub fn memo_item(replica: &Replica, now: Time, id: MemoId) -> Option<Item> {
    let Memo { to, is_direct, text, at, rulings, .. } = &replica.memos.open.get(&id)?.memo;
    (!replica.is_of_device() || replica.speaks_for(id.from)).then(|| Item::Memo {
        id,
        to: *to,
        is_direct: *is_direct,
        text: text.clone(),
        age: at.map(|at| Age::at_least(now - at)),
        rulings: rulings.clone().on_moves(),
    })
}

/// `side` is that of a link down.
pub fn memo_receipts_item(replica: &Replica, side: Option<&Interest>, id: MemoId) -> Option<Item> {
    let memo = &replica.memos.open.get(&id)?.memo;
    let (nodes, rulings) = match side {
        Some(side) => (side.share_of_memo(replica, memo, &memo.received), side.rulings_of(replica, memo)),
        None if replica.is_of_device() => {
            (memo.received.intersection(&IdSet::of(replica.receives_as(memo)?.0)), Rulings::default())
        }
        None => (memo.received.clone(), memo.rulings.clone()),
    };
    (!nodes.is_empty() || rulings != Rulings::default()).then_some(Item::MemoReceipts(id, nodes, rulings))
}

impl Replicating<'_> {
    pub(crate) fn own_memo_was_saved(&mut self, memo: Memo) {
        self.replica.memos.sent = memo.id.number;
        self.merge_memo(memo, None);
    }

    pub(super) fn merge_memo(&mut self, memo: Memo, source: Source) {
        let (id, memos) = (memo.id, &self.replica.memos);
        // A running start knows all of its own.
        if source.is_some() && (id.from, id.start) == (self.me, self.incarnation) && id.number > memos.sent {
            return self.counters.items_unauthorised += 1;
        }
        let is_open = memos.open.contains_key(&id);
        // Our own new one needs no read.
        let filed = match source.map_or(Ok(None), |_| self.saver.memo(memos, &self.incident.tree, id)) {
            Ok(Some(filed)) if filed.is_closed => {
                return self.answer_source(source, Key::MemoClosed(id), !self.is_device);
            }
            _ if is_open => {
                self.answer_source(source, Key::Memo(id), false);
                return self.merge_memo_receipts(id, &IdSet::default(), &memo.rulings, source);
            }
            _ if memos.open_of(id.from).count() >= 2 * OPEN_MEMOS_MAX => return self.counters.records_over_limit += 1,
            Ok(earlier) => self.file(memo, earlier),
            Err(_) => {
                self.note_unread_memo(id);
                self.file(memo, None)
            }
        };
        let (at, recent) = (filed.memo.at, self.now - URGENT_FOR);
        let is_in_flood =
            self.replica.memos.open_of(id.from).filter(|other| other.since > recent).count() >= URGENT_MAX;
        let class = if at > Some(recent) && !is_in_flood { Class::Urgent } else { Class::Repair };
        self.replica.memos.leaving.remove(&id);
        self.replica.memos.open.insert(id, filed);
        self.spare_earlier_departures(id);
        self.log_memo(id);
        self.ask_name(id.from, source);
        self.answer_source(source, Key::Memo(id), false);
        if class == Class::Urgent {
            self.guard(Key::Memo(id), source);
        }
        let memo = self.replica.memos.open[&id].memo.clone();
        self.spread(
            source,
            |replica, side| side.wants_memo(replica, &memo),
            |outbox| outbox.mark(class, Key::Memo(id)),
        );
    }

    /// It depends on where the sender is, which may be learned only later.
    fn shows(&self, memo: &Memo) -> bool {
        let (tree, me) = (&self.incident.tree, self.me);
        self.is_device
            || [memo.to, self.replica.unit_of(memo.id.from)].iter().any(|&unit| tree.contains(me, unit))
            || (memo.is_for_devices(tree) && tree.may_contain(memo.to, me))
            || self.replica.departures_followed_by(memo).iter().any(|(departure, _)| departure.crew == me)
    }

    /// At a start. The last may have stopped between the fsync of its own memo and that of the log.
    pub(crate) fn log_saved_memos(&mut self) {
        let unlogged = self.replica.memos.open.values().filter(|filed| filed.is_shown && filed.point.count == 0);
        let mut unlogged = Vec::from_iter(unlogged.map(|filed| (filed.since, filed.memo.id)));
        unlogged.sort_unstable();
        unlogged.into_iter().for_each(|(_, id)| self.log_memo(id));
    }

    fn show_memos_of_newcomers(&mut self) {
        let due = self.replica.memos.open.values().filter(|filed| !filed.is_shown && self.shows(&filed.memo));
        for id in Vec::from_iter(due.map(|filed| filed.memo.id)) {
            self.replica.memos.open.entry(id).and_modify(|filed| filed.is_shown = true);
            self.log_memo(id);
        }
    }

    /// One that this node has held `earlier` keeps its place in the log.
    fn file(&self, mut memo: Memo, earlier: Option<Filed>) -> Filed {
        let is_shown = self.shows(&memo);
        let (point, was_shown) = earlier.as_ref().map_or((LogPoint::default(), false), |it| (it.point, it.is_shown));
        if let Some(Filed { memo: Memo { received, rulings, .. }, .. }) = earlier {
            memo.rulings.join(&rulings);
            memo = Memo { received, ..memo };
        }
        Filed {
            memo,
            point,
            start: self.incarnation,
            since: self.now,
            is_shown: is_shown || was_shown,
            is_closed: false,
            spared_crews: IdSet::default(),
        }
    }

    fn log_memo(&mut self, id: MemoId) {
        if !self.saver.unread_memos.contains(&id) && self.replica.memos.log(id).is_some() {
            let Memo { to, text, .. } = &self.replica.memos.open[&id].memo;
            self.saver.note(self.now, id.from, || Fact::Message { to: *to, text: text.clone() });
            self.saver.mark(self.now, Row::Memo(id, MemoRow::InLog));
            self.changes.push_back(Change::Memos);
        }
        [MemoRow::Whole, MemoRow::Open].into_iter().for_each(|row| self.saver.mark(self.now, Row::Memo(id, row)));
        self.saver.save_soon(self.now);
    }

    pub(super) fn merge_memo_receipts(&mut self, id: MemoId, nodes: &IdSet, rulings: &Rulings, source: Source) {
        let Some(Filed { memo, .. }) = self.replica.memos.open.get_mut(&id) else {
            let exchange = source.and_then(|id| self.peers.exchange_mut(id));
            return exchange.into_iter().for_each(|exchange| exchange.resync.note(self.now, Cue::MayDiffer));
        };
        let (new, has_new_rulings) = (nodes.minus(&memo.received), memo.rulings.join(rulings));
        memo.received.insert_all(nodes);
        let memo = memo.clone();
        self.tell_of_sparing(&memo, source);
        if new.is_empty() && !has_new_rulings {
            return;
        }
        self.saver.mark(self.now, Row::Memo(id, MemoRow::Whole));
        self.changes.push_back(Change::Memos);
        self.spread(
            source,
            |replica, side| {
                let needs_rulings = has_new_rulings && side.holds_receipts_of(replica, &memo);
                side.wants_memo(replica, &memo)
                    && (needs_rulings || !side.share_of_memo(replica, &memo, &new).is_empty())
            },
            |outbox| outbox.mark(Class::Roster, Key::MemoReceipts(id)),
        );
    }

    /// After every batch.
    pub(super) fn confirm_memos(&mut self) {
        let (memos, saver) = (&mut self.replica.memos, &self.saver);
        let is_saved = |id, row| saver.has_saved_row(Row::Memo(id, row));
        let saved = Vec::from_iter(memos.unsaved.extract_if(.., |_, id| is_saved(*id, MemoRow::InLog)));
        memos.leaving.retain(|&id, _| !is_saved(id, MemoRow::Open));
        saved.into_iter().for_each(|(_, id)| self.confirm_memo(id));
    }

    /// A crew's receipt also says that it has passed on its newcomers, as with an order (`roll_call_crews.rs`).
    fn confirm_memo(&mut self, id: MemoId) {
        let Some(Filed { memo, since, .. }) = self.replica.memos.open.get(&id) else { return };
        let Some(node) = self.replica.receives_as(memo) else { return };
        let is_addressee = self.replica.addressees_of(memo).contains(node.0);
        if memo.received.contains(node.0) && !(is_addressee && memo.rulings.thefts < self.replica.thefts_for(memo)) {
            return;
        }
        let has_placed_all = || self.progress.ready && self.unplaced_since().is_none_or(|at| *since < at);
        let thefts = if is_addressee { self.replica.thefts_for(memo) } else { 0 };
        if !self.incident.tree.is_crew(self.me) || has_placed_all() {
            self.merge_memo_receipts(id, &IdSet::of(node.0), &Rulings { thefts, ..Rulings::default() }, None);
        }
    }

    fn confirm_saved_memos(&mut self) {
        let memos = &self.replica.memos;
        let saved = memos.open.values().filter(|it| it.point.count > 0 && !memos.unsaved.contains_key(&it.point.count));
        Vec::from_iter(saved.map(|filed| filed.memo.id)).into_iter().for_each(|id| self.confirm_memo(id));
    }

    pub(super) fn close_memo(&mut self, id: MemoId, source: Source) {
        let Some(memo) = self.put_away(id, true).filter(|_| !self.is_device) else { return };
        self.spread(
            source,
            |replica, side| side.wants_memo(replica, &memo),
            |outbox| outbox.mark(Class::Roster, Key::MemoClosed(id)),
        );
    }

    fn put_away(&mut self, id: MemoId, is_closed: bool) -> Option<Memo> {
        let memo = &self.replica.memos.open.get(&id)?.memo;
        let doubted = self.replica.may_be_with_thief(memo).then(|| self.replica.addressees_of(memo));
        let mut filed = self.replica.memos.open.remove(&id)?;
        filed.memo.received = filed.memo.received.minus(&doubted.unwrap_or_default());
        self.replica.memos.leaving.insert(id, Filed { is_closed, ..filed.clone() });
        [MemoRow::Whole, MemoRow::Open].into_iter().for_each(|row| self.saver.mark(self.now, Row::Memo(id, row)));
        Some(filed.memo)
    }

    /// At every tick.
    pub(super) fn review_memos(&mut self) {
        self.look_up_unread_memos();
        self.show_memos_of_newcomers();
        self.confirm_saved_memos();
        self.review_followed();
        if self.now < self.state.messages.review_at {
            return;
        }
        self.state.messages.review_at = self.now + REVIEW_PERIOD;
        for id in Vec::from_iter(self.replica.memos.open.keys().copied()) {
            let Filed { memo, since, .. } = &self.replica.memos.open[&id];
            let [is_old, is_overdue] = OPEN_FOR.map(|span| self.now - since >= span);
            let has_reached_all =
                || self.replica.is_received(memo) && self.replica.yet_to_receive(memo).is_none_or(|it| it.is_empty());
            if self.is_acting_post() && (is_overdue || (is_old && has_reached_all())) {
                self.close_memo(id, None);
            } else if is_old
                && self.peers.is_level_with_upstream()
                && !self.route.interest.wants_memo(self.replica, memo)
            {
                self.hand_up_stray_memo(id, is_overdue);
            }
        }
    }

    /// No comparison covers a memo whose sender has gone elsewhere, and ours may be its last copy. So it goes up once an hour,
    /// until a closing answers it or a day has passed.
    fn hand_up_stray_memo(&mut self, id: MemoId, is_overdue: bool) {
        if self.is_device || is_overdue {
            self.put_away(id, false);
        } else if (self.now - self.replica.memos.open[&id].since) % HOUR <= REVIEW_PERIOD {
            self.spread(None, |_, _| false, |outbox| outbox.mark(Class::Repair, Key::Memo(id)));
        }
    }
}
