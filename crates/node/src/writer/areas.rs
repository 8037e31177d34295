//! Whether an order to an area binds this device. Only a fix that this start has saved can spare it, and any that it is given can bind it.
//!
//! It is bound unless it has a recent fix that is farther from the area than the margin, the fix's error and the way that it
//! can have come since. Once bound it stays so, as a holder who has been told to leave must not lose the order by leaving.

use std::collections::BTreeMap;

use echelon_api::{ApiError, ErrorCode, Request};
use echelon_crdt::{Area, CommandId, Entry, Fix, IdSet, Point, Receipts, SECOND, Time};
use geo::{Distance, Haversine};

use super::{Own, Writing};
use crate::RequestId;
use crate::client::Lookup;

/// Fixes that are closer in time give more of the receiver's noise than of the speed.
const BASELINE_MIN: Time = SECOND / 2;
/// That of a helicopter, in m/s. Anything faster is a jump of the receiver's.
const SPEED_MAX: f64 = 70.0;
/// How long a start that had said that it is outside waits for its first fix. Otherwise every restart would evacuate its holder.
const FIRST_FIX_WITHIN: Time = 10 * SECOND;
/// A client may give no fix while its last waits for the disk. An engine that sets off then needs longer to cross the margin.
const STALLED_FIX_LASTS: Time = 6 * SECOND;

#[derive(Clone, Copy)]
pub struct Place {
    point: Point,
    /// How far out the receiver says that it may be.
    error_m: f64,
}

#[derive(Default)]
struct Course {
    /// The last that was saved.
    saved: Option<Fix>,
    /// The date of the first that had one.
    since: Option<Time>,
    /// The newest by its date.
    last: Option<(Place, Time)>,
    /// One that was saved after it, with an earlier date or none. Others see this one, and it may be the truth.
    doubtful: Option<Place>,
    /// Those that wait for the disk.
    unsaved: Vec<(RequestId, Place)>,
    /// When the last of those came.
    given_at: Time,
    /// Whether the disk has refused one since.
    is_lost: bool,
    /// The fix from which the next speed will be worked out.
    mark: Option<(Point, Time)>,
    metres_per_s: f64,
}

fn seconds(span: Time) -> f64 {
    span as f64 / SECOND as f64
}

impl Course {
    fn follow(&mut self, fix @ Fix { point, at }: Fix) {
        if self.saved.replace(fix) == Some(fix) {
            return;
        }
        let errors = self.unsaved.iter().filter(|(_, given)| given.point == point).map(|(_, given)| given.error_m);
        let place = Place { point, error_m: errors.fold(0.0, f64::max) };
        let at = at.filter(|&at| self.last.is_none_or(|(_, newest)| at >= newest));
        self.doubtful = at.is_none().then_some(place);
        let Some(at) = at else { return };
        self.since.get_or_insert(at);
        let (from, since) = *self.mark.get_or_insert((point, at));
        if at - since >= BASELINE_MIN {
            self.metres_per_s = SPEED_MAX.min(Haversine.distance(from.into(), point.into()) / seconds(at - since));
            self.mark = Some((point, at));
        }
        (self.last, self.is_lost) = (Some((place, at)), false);
    }

    fn recent(&self, now: Time) -> Option<(Place, Time)> {
        let is_stalled = !self.unsaved.is_empty() && now - self.given_at > STALLED_FIX_LASTS;
        self.last.filter(|&(_, at)| !self.is_lost && !is_stalled && now - at <= Area::FIX_LASTS)
    }

    fn is_outside(&self, area: &Area, now: Time) -> bool {
        self.recent(now).is_some_and(|(place, at)| {
            let (ground, reach) = (area.on_ground(), Area::MARGIN_M + self.metres_per_s * seconds(now - at));
            let mut places = self.unsaved.iter().map(|&(_, given)| given).chain(self.doubtful).chain([place]);
            places.all(|it| ground.distance_m(it.point) > reach + it.error_m)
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
        self.areas.course.recent(now).is_some_and(|(place, _)| place.error_m <= Area::MARGIN_M)
    }
}

impl Lookup<'_> {
    pub fn place_in(&self, request: &Request) -> Option<Place> {
        let Request::Emit { event, .. } = request else { return None };
        Some(Place { point: self.parse_measured(event).ok()?.point?, error_m: event.error_m.unwrap_or(0.0).abs() })
    }
}

impl Writing<'_> {
    pub fn fix_was_given(&mut self, id: RequestId, place: Place) {
        self.own.areas.course.unsaved.push((id, place));
        self.own.areas.course.given_at = self.sync.now;
        self.judge_areas();
    }

    /// For every call that ends. A device that can't keep its fixes no longer knows that it is outside.
    pub fn call_has_ended(&mut self, id: RequestId, error: Option<&ApiError>) {
        let course = &mut self.own.areas.course;
        let had_fix = course.unsaved.extract_if(.., |(given, _)| *given == id).count() > 0;
        let by_disk =
            |it: &ApiError| matches!(it.code, ErrorCode::Storage | ErrorCode::OutcomeUnknown | ErrorCode::Busy);
        if had_fix && error.is_some_and(by_disk) {
            course.is_lost = true;
            self.judge_areas();
        }
    }

    pub(super) fn own_fix_was_saved(&mut self, fix: Option<Fix>) {
        if let Some(fix) = fix {
            self.own.areas.course.follow(fix);
            self.judge_areas();
        }
    }

    /// At every tick, and whenever the fix, the orders or the device's place have changed.
    pub(super) fn judge_areas(&mut self) {
        let (replica, me, now) = (&*self.sync.replica, self.sync.me, self.sync.now);
        let (before, mut outside) = (std::mem::take(&mut self.own.areas.verdicts), Vec::new());
        let Areas { course, verdicts } = &mut self.own.areas;
        for (id, entry, area) in replica.orders_to_areas() {
            // It may hear of the expiry long afterwards, and have been switched off at the time.
            let life = Time::from(entry.header.expires_s.unwrap_or(0)) * SECOND;
            let saw_the_end =
                || course.since.is_some_and(|since| Some(since - life) <= id.earliest(replica.commands(), now));
            if entry.expired && before.get(&id) == Some(&false) && saw_the_end() && course.is_outside(area, now) {
                outside.push((id, Receipts::STAYED_OUTSIDE));
            }
            if !self.sync.is_device || entry.is_dead() || !replica.binds(id, entry, me) || !replica.still_takes(id) {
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
