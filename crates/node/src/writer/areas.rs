//! Whether an order to an area binds this device. It goes by the fixes that this start has saved.
//!
//! It is bound unless it has a recent fix that is farther from the area than the margin, and than it can have come since. Once
//! bound it stays so, as a holder who has been told to leave must not lose the order by leaving.

use std::collections::BTreeMap;

use echelon_crdt::{Area, CommandId, Entry, Fix, IdSet, Point, Receipts, SECOND, Time};
use geo::{Distance, Haversine};

use super::{Own, Writing};

/// Fixes that are closer in time give more of the receiver's noise than of the speed.
const BASELINE_MIN: Time = SECOND / 2;
/// That of a helicopter, in m/s. Anything faster is a jump of the receiver's.
const SPEED_MAX: f64 = 70.0;
/// How long a start that had said that it is outside waits for its first fix. Otherwise every restart would evacuate its holder.
const FIRST_FIX_WITHIN: Time = 10 * SECOND;

#[derive(Default)]
struct Course {
    /// The newest by its date.
    last: Option<(Point, Time)>,
    /// One that was saved after it, with an earlier date or none. Others see this one, and it may be the truth.
    doubtful: Option<Point>,
    /// The fix from which the next speed will be worked out.
    mark: Option<(Point, Time)>,
    metres_per_s: f64,
}

fn seconds(span: Time) -> f64 {
    span as f64 / SECOND as f64
}

impl Course {
    fn follow(&mut self, point: Point, at: Option<Time>) {
        let at = at.filter(|&at| self.last.is_none_or(|(_, newest)| at >= newest));
        self.doubtful = at.is_none().then_some(point);
        let Some(at) = at else { return };
        let (from, since) = *self.mark.get_or_insert((point, at));
        if at - since >= BASELINE_MIN {
            self.metres_per_s = SPEED_MAX.min(Haversine.distance(from.into(), point.into()) / seconds(at - since));
            self.mark = Some((point, at));
        }
        self.last = Some((point, at));
    }

    fn is_outside(&self, area: &Area, now: Time) -> bool {
        self.last.is_some_and(|(point, at)| {
            let (ground, reach) = (area.on_ground(), Area::MARGIN_M + self.metres_per_s * seconds(now - at));
            now - at <= Area::FIX_LASTS
                && self.doubtful.into_iter().chain([point]).all(|it| ground.distance_m(it) > reach)
        })
    }
}

#[derive(Default)]
pub struct Areas {
    course: Course,
    /// For each standing order to an area whose target the device is in, whether it is bound.
    verdicts: BTreeMap<CommandId, bool>,
}

impl Own {
    /// Whether it is an order to an area that has not been found to bind this device.
    pub fn is_spared(&self, id: CommandId, entry: &Entry) -> bool {
        entry.area().is_some() && self.areas.verdicts.get(&id) != Some(&true) && !self.inbox.has(id)
    }

    pub fn has_recent_fix(&self, now: Time) -> bool {
        self.areas.course.last.is_some_and(|(_, at)| now - at <= Area::FIX_LASTS)
    }
}

impl Writing<'_> {
    pub(super) fn own_fix_was_saved(&mut self, fix: Option<Fix>) {
        if let Some(Fix { point, at }) = fix {
            self.own.areas.course.follow(point, at);
            self.judge_areas();
        }
    }

    /// At every tick, and whenever the fix, the orders or the device's place have changed.
    pub(super) fn judge_areas(&mut self) {
        let (replica, me, now) = (&*self.sync.replica, self.sync.me, self.sync.now);
        let (before, mut outside) = (std::mem::take(&mut self.own.areas.verdicts), Vec::new());
        let Areas { course, verdicts } = &mut self.own.areas;
        for (id, entry, area) in replica.orders_to_areas() {
            if entry.expired && before.get(&id) == Some(&false) && course.is_outside(area, now) {
                outside.push((id, Receipts::STAYED_OUTSIDE));
            }
            if !self.sync.is_device || entry.is_dead() || !replica.binds(id, entry, me) {
                continue;
            }
            let receipts = replica.receipts_of(id);
            let has = |rung| receipts.as_ref().is_some_and(|all| all.has(rung, me));
            let was_bound = before.get(&id) == Some(&true);
            let awaits_fix =
                course.last.is_none() && has(Receipts::OUTSIDE) && now < self.sync.started_at + FIRST_FIX_WITHIN;
            let is_bound = was_bound
                || self.own.inbox.has(id)
                || has(Receipts::APPLIED)
                || has(Receipts::SHOWN)
                || !(awaits_fix || course.is_outside(area, now));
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
