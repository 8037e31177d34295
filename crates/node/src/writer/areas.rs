//! Whether an order to an area binds this device.
//!
//! It is bound unless its [fixes](super::fixes) put it outside. Once bound it stays so, as a holder who has been told to leave must not
//! lose the order by leaving.

use echelon_crdt::{CommandId, Entry, IdSet, Receipts, SECOND, Time};

use super::{Own, Writing};

/// How long a start that had said that it is outside waits for its first fix. Otherwise every restart would evacuate its holder.
const FIRST_FIX_WITHIN: Time = 10 * SECOND;

impl Own {
    /// Whether it is an order to an area that has not been found to bind this device.
    pub fn is_spared(&self, id: CommandId, entry: &Entry) -> bool {
        entry.area().is_some() && self.area_verdicts.get(&id) != Some(&true) && !self.inbox.has(id)
    }
}

impl Writing<'_> {
    /// At every tick, and whenever the fix, the orders or the device's place have changed.
    pub(super) fn judge_areas(&mut self) {
        let (replica, me, now) = (&*self.sync.replica, self.sync.me, self.sync.now);
        let (before, mut outside) = (std::mem::take(&mut self.own.area_verdicts), Vec::new());
        let (fixes, verdicts) = (&self.own.fixes, &mut self.own.area_verdicts);
        for (id, entry, area) in replica.orders_to_areas() {
            // It may hear of the expiry long afterwards, and have been switched off at the time.
            let life = Time::from(entry.header.expires_s.unwrap_or(0)) * SECOND;
            let saw_the_end =
                || fixes.since.is_some_and(|since| Some(since - life) <= id.earliest(replica.commands(), now));
            if entry.expired && before.get(&id) == Some(&false) && saw_the_end() && fixes.is_outside(area, now) {
                outside.push((id, Receipts::STAYED_OUTSIDE));
            }
            if !self.sync.is_device
                || !replica.is_in_force(id, entry)
                || !replica.binds(id, entry, me)
                || !replica.still_takes(id)
            {
                continue;
            }
            let receipts = replica.receipts_of(id);
            let has = |rung| receipts.as_ref().is_some_and(|all| all.has(rung, me));
            let was_bound = before.get(&id) == Some(&true);
            let awaits_fix =
                fixes.since.is_none() && has(Receipts::OUTSIDE) && now < self.sync.started_at + FIRST_FIX_WITHIN;
            let mut others = replica.routes().evacuations.others(id);
            let is_bound = was_bound
                || self.own.inbox.has(id)
                || others.any(|other| before.get(&other) == Some(&true) || self.own.inbox.has(other))
                || replica.holders(id).contains(me.0)
                || [Receipts::APPLIED, Receipts::SHOWN, Receipts::UNSPARED].into_iter().any(has)
                || !(awaits_fix || fixes.is_outside(area, now));
            self.own.inbox_may_grow |= is_bound && !was_bound;
            verdicts.insert(id, is_bound);
            outside.extend(
                (!is_bound && !replica.has_receipt(id, Receipts::OUTSIDE, me)).then_some((id, Receipts::OUTSIDE)),
            );
        }
        // That promises nothing of the disk, so it goes out at once. It is saved for the next start's sake.
        for (id, rung) in outside {
            self.sync.merge_receipts(id, rung, &IdSet::of(me.0), None);
            self.sync.saver.save_soon(now);
        }
    }
}
