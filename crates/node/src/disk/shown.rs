//! What a client is shown must survive any other node's loss of its disk, so a reply waits until that is saved here.
//!
//! Hiding orders and maydays would be worse than showing them from memory. So the wait ends once the disk has refused
//! those very rows, or has stalled.

use std::collections::BTreeSet;

use echelon_api::Reply;
use echelon_crdt::{CommandId, Time};

use super::batch::Batch;
use super::{Row, Saver, Saving};
use crate::change::Change;
use crate::{Output, RequestId};

/// A disk has stalled once a batch has been out for this many of the node's ticks. A pause of the whole process is one
/// tick, however long, so it is not held against the disk.
const STALL_TICKS: u32 = 5;

/// The records that a reply shows, and so waits to have saved.
#[derive(Clone, Copy)]
pub enum Shown {
    /// One, or any.
    Commands(Option<CommandId>),
    Maydays,
    Messages,
}

impl Shown {
    fn has(self, row: Row) -> bool {
        match (self, row) {
            (Self::Commands(only), Row::Command(command)) => only.is_none_or(|only| only == command),
            // Without its caller's enrolment, the next start would hold a mayday back.
            (Self::Maydays, Row::Mayday(_) | Row::Amendment(_)) => true,
            (Self::Messages, Row::Message(_, super::MessageRow::InLog)) => true,
            _ => false,
        }
    }

    pub(super) fn any_has(row: Row) -> bool {
        Self::Commands(None).has(row) || Self::Maydays.has(row) || Self::Messages.has(row)
    }
}

pub struct HeldReply {
    id: RequestId,
    reply: Reply,
    made_at: Time,
}

impl HeldReply {
    /// Its ages have grown while it waited.
    pub(super) fn release(self, now: Time) -> Output {
        let Self { id, mut reply, made_at } = self;
        let waited_ms = (now - made_at).unsigned_abs().div_ceil(1_000);
        let add = |age: &mut u64| *age = age.saturating_add(waited_ms);
        match &mut reply {
            Reply::Maydays(list) => {
                let ages = list.maydays.iter_mut().flat_map(|each| [&mut each.age_ms, &mut each.last_position_age_ms]);
                ages.chain(list.cleared.iter_mut().map(|each| &mut each.learned_ms)).flatten().for_each(add);
            }
            Reply::Messages(list) => list.messages.iter_mut().flat_map(|each| &mut each.age_ms).for_each(add),
            Reply::Tallies(list) => list.tallies.iter_mut().flat_map(|each| &mut each.age_ms).for_each(add),
            Reply::RollCall(call) => {
                call.last_seen.iter_mut().flat_map(|seen| &mut seen.age_ms).flatten().for_each(add);
                call.outside_age_ms.iter_mut().flatten().flatten().for_each(add);
            }
            _ => {}
        }
        Output::Reply(id, Ok(reply))
    }
}

impl Batch {
    fn has_stalled(&self) -> bool {
        self.ticks_out >= STALL_TICKS
    }
}

impl Saver {
    /// Gives the reply back if it need not wait.
    pub fn hold_until_saved(&mut self, now: Time, id: RequestId, reply: Reply, shown: Shown) -> Option<Reply> {
        let awaits = |rows: &BTreeSet<Row>| rows.iter().any(|&row| shown.has(row) && !self.refused.contains(&row));
        match &mut self.out {
            Some(batch) if batch.has_stalled() => return Some(reply),
            _ if awaits(&self.dirty) => {
                self.replies.push(HeldReply { id, reply, made_at: now });
                self.save_soon(now);
            }
            Some(batch) if awaits(&batch.rows) => batch.replies.push(HeldReply { id, reply, made_at: now }),
            _ => return Some(reply),
        }
        None
    }

    /// Drops a held reply whose client has gone.
    pub fn forget(&mut self, id: RequestId) {
        for replies in self.out.iter_mut().map(|batch| &mut batch.replies).chain([&mut self.replies]) {
            replies.retain(|held| held.id != id);
        }
    }

    /// Whether clients wait for rows that the store's reserve may have room for.
    pub(super) fn may_use_reserve(&self) -> bool {
        !self.has_refused_vital && (!self.replies.is_empty() || self.criticals.len() > self.criticals.shown())
    }
}

impl Saving<'_> {
    /// A disk that has stalled counts as one that refuses, until its batch is done.
    pub fn tick(&mut self) {
        let saver = &mut *self.saver;
        let Some(batch) = &mut saver.out else { return };
        batch.ticks_out = batch.ticks_out.saturating_add(1);
        if !batch.has_stalled() {
            return;
        }
        self.counters.disk_errors += u64::from(batch.ticks_out == STALL_TICKS);
        (saver.is_failing, saver.cannot_save) = (true, true);
        self.outputs.extend(batch.replies.drain(..).chain(saver.replies.drain(..)).map(|held| held.release(self.now)));
        // The places in the log of those that came after a device's own depend on whether that is saved.
        let has_own = batch.ledger.counts.criticals > saver.meta.ledger.counts.criticals + batch.criticals as u64;
        let placed = if has_own { batch.criticals } else { saver.criticals.len() };
        if saver.criticals.show_first(placed) {
            self.changes.push_back(Change::DiskRefused { has_criticals: true });
        }
    }
}
