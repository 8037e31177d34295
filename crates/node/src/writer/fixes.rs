//! The fixes that a device's clients give it: which of them is the radio's position, and which a mayday follows.
//!
//! Only a fix that this start has saved can spare the device an order to an area, and any that it is given can bind it.

use std::cell::Cell;
use std::collections::BTreeSet;

use echelon_api::{ApiError, ErrorCode, EventClass, NewEvent, Request, is_mayday_kind};
use echelon_crdt::{
    Area, CommandId, Course, Entry, GivenFix, Incarnation, MILLISECOND, Note, Point, SECOND, Safe, Sighting, SourceId,
    Time, Trail, fingerprint,
};

use super::{Drafting, Own, Writing};
use crate::RequestId;
use crate::client::Lookup;
use crate::disk::Table;

/// Telemetry that was measured longer before its saving has an unknown age.
const NEW_WITHIN_MS: u64 = 10_000;
/// A client may give no fix while its last waits for the disk. An engine that sets off then needs longer to cross the margin.
const STALLED_FIX_LASTS: Time = 6 * SECOND;
/// A radio that has given its own position within this time needs no handset to say where its mayday is.
const OWN_FIX_LASTS: Time = 10 * SECOND;
/// The least time between two positions of a source that a mayday follows. Each takes about 28 B.
const FOLLOW_GAP: Time = 2 * SECOND;

#[derive(Default)]
pub struct Fixes {
    course: Course,
    pub(super) trail: Trail,
    /// The answers that have been judged by the trail, each by its order and the start that gave it.
    pub(super) judged: BTreeSet<(CommandId, Option<Incarnation>)>,
    /// The date of the first that could spare the device.
    pub since: Option<Time>,
    /// The radio's position is from no earlier than this.
    newest: Cell<Option<Time>>,
    /// When telemetry with no source last gave one.
    own_at: Cell<Option<Time>>,
    /// Those that wait for the disk, and when the last of them came.
    unsaved: Vec<(RequestId, GivenFix)>,
    given_at: Time,
    /// Whether the disk has refused one since the last that could spare the device.
    is_lost: bool,
    follow_at: Time,
}

impl Fixes {
    fn is_keeping_up(&self, now: Time) -> bool {
        !self.is_lost && (self.unsaved.is_empty() || now - self.given_at <= STALLED_FIX_LASTS)
    }

    pub fn is_outside(&self, area: &Area, now: Time) -> bool {
        let ground = area.on_ground();
        self.is_keeping_up(now)
            && self.course.is_outside(&ground, now)
            && self.unsaved.iter().all(|(_, fix)| fix.is_clear_of(&ground, 0.0))
    }

    /// Whether a fix is from the way out: older than both the radio's position and an answer of this start. It then says nothing of
    /// where the holder has gone since. An answer with no date may have come before it.
    pub(super) fn is_from_before(&self, fix: &GivenFix, order: &Entry, safe: &Safe) -> bool {
        let said_after = order.issued.known().zip(safe.after_s).map(|(at, after_s)| at + Time::from(after_s) * SECOND);
        self.newest.get().min(said_after) > Some(fix.latest + MILLISECOND)
    }
}

impl Own {
    pub fn has_recent_fix(&self, now: Time) -> bool {
        let last = self.fixes.course.recent(now).last();
        self.fixes.is_keeping_up(now) && last.is_some_and(|fix| fix.error_m <= Some(Area::MARGIN_M))
    }
}

fn source_of(event: &NewEvent) -> Option<SourceId> {
    event.source.as_ref().map(|name| (fingerprint(name) as u32).max(1).to_be_bytes())
}

fn has_reversed_bounds(event: &NewEvent) -> bool {
    event.latest_uptime_ms.is_some() && event.latest_uptime_ms < event.uptime_ms
}

pub(super) fn is_telemetry(event: &NewEvent) -> bool {
    event.class == EventClass::Telemetry && !event.kind.as_deref().is_some_and(is_mayday_kind)
}

impl Lookup<'_> {
    /// A critical event is dated by its saving, however old its point is.
    pub(super) fn date_of(&self, event: &NewEvent) -> Option<Time> {
        if is_telemetry(event) { self.bounds_of(event).0 } else { Some(self.now) }
    }

    /// The earliest and the latest that an event's point can be from.
    fn bounds_of(&self, event: &NewEvent) -> (Option<Time>, Time) {
        if has_reversed_bounds(event) {
            return (None, self.now);
        }
        let uptime_ms = self.uptime_ms();
        let at = |ms: u64| self.now - uptime_ms.saturating_sub(ms) as Time * MILLISECOND;
        let (earliest, latest) = (event.uptime_ms, event.latest_uptime_ms);
        let is_known = earliest.map_or(latest.is_none(), |ms| ms > 0 && ms.abs_diff(uptime_ms) <= NEW_WITHIN_MS);
        let latest = latest.or(earliest).filter(|&ms| ms > 0);
        (is_known.then(|| earliest.map_or(self.now, at)), latest.map_or(self.now, at))
    }

    /// What a mayday's note says of its point.
    pub(super) fn source_of_mayday(&self, event: &NewEvent, fix: Option<GivenFix>) -> Option<SourceId> {
        source_of(event).or(fix.filter(|fix| fix.earliest < Some(self.now)).map(|_| Note::OLD_POINT))
    }

    fn fix_of(&self, event: &NewEvent, point: Point) -> GivenFix {
        let ((earliest, latest), error_m) = (self.bounds_of(event), event.error_m.map(|it| it.abs().min(f64::MAX)));
        GivenFix { source: source_of(event), point, error_m, is_measured: !event.estimated, earliest, latest }
    }

    /// A repeat of a write that has been saved gives no fix. If the disk can't say, it counts as new.
    pub fn place_in(&self, request: &Request) -> Option<GivenFix> {
        let Request::Emit { event, key } = request else { return None };
        let point = self.parse_measured(event).ok()?.point?;
        let first = key.as_ref().and_then(|key| {
            self.saver.get::<(u64, String)>(&Table::Replies.key(blake3::hash(key.as_bytes()).as_bytes())).ok()?
        });
        first.is_none_or(|(first, _)| first != fingerprint(request)).then(|| self.fix_of(event, point))
    }
}

impl Drafting<'_> {
    /// Returns an event's fix, and whether it is the radio's position. If it is not, and no mayday follows it, `ignored` says why.
    pub(super) fn draft_fix(&self, event: &NewEvent, point: Point, ignored: &mut Vec<String>) -> (GivenFix, bool) {
        let fixes = &self.own.fixes;
        let fix = fixes.course.complete(self.fix_of(event, point));
        if has_reversed_bounds(event) {
            ignored.push("latest_uptime_ms is before uptime_ms, so the position's age is unknown".to_owned());
        }
        if event.error_m.is_some_and(|error_m| !error_m.is_finite()) {
            ignored.push("error_m is not a number, so the position may be any distance out".to_owned());
        }
        let is_followed = |source| self.replica.maydays.callers_on(self.me).any(|caller| caller.source == source);
        if fix.source.is_none() && is_telemetry(event) {
            fixes.own_at.set(Some(self.now));
        }
        if fix.source.is_some() && fixes.own_at.get() > Some(self.now - OWN_FIX_LASTS) && is_followed(None) {
            let is_unused = is_telemetry(event) && !is_followed(fix.source);
            ignored.extend(is_unused.then(|| NewEvent::POSITION_IS_KEPT.to_owned()));
            return (fix, false);
        }
        let is_older = fixes.newest.get() > Some(fix.latest + MILLISECOND);
        fixes.newest.set(fixes.newest.get().max(fix.earliest));
        ignored.extend(is_older.then(|| "the position is older than one that is saved already".to_owned()));
        (fix, !is_older)
    }
}

impl Writing<'_> {
    pub fn fix_was_given(&mut self, id: RequestId, fix: GivenFix) {
        self.own.fixes.unsaved.push((id, fix));
        self.own.fixes.given_at = self.sync.now;
        self.review_safe(&fix);
        self.judge_areas();
    }

    /// For every call that ends. A device that can't keep its fixes no longer knows that it is outside.
    pub fn call_has_ended(&mut self, id: RequestId, error: Option<&ApiError>) {
        let fixes = &mut self.own.fixes;
        let had_fix = fixes.unsaved.extract_if(.., |(given, _)| *given == id).count() > 0;
        let by_disk =
            |it: &ApiError| matches!(it.code, ErrorCode::Storage | ErrorCode::OutcomeUnknown | ErrorCode::Busy);
        if had_fix && error.is_some_and(by_disk) {
            fixes.is_lost = true;
            self.judge_areas();
        }
    }

    pub(super) fn own_fix_was_saved(&mut self, fix: GivenFix) {
        let fixes = &mut self.own.fixes;
        fixes.course.add(fix);
        if fix.is_measured && fix.earliest.is_some() {
            (fixes.since, fixes.is_lost) = (fixes.since.or(fix.earliest), false);
        }
        self.review_safe(&fix);
        self.follow_sources(false);
        self.judge_areas();
    }

    fn review_safe(&mut self, fix: &GivenFix) {
        if fix.is_measured {
            self.own.fixes.trail.add(fix.point);
            self.withdraw_safe_if_belied(Some(fix));
        }
    }

    /// Says where each source is that one of this device's maydays follows.
    pub(super) fn follow_sources(&mut self, is_new_mayday: bool) {
        let (sync, fixes) = (&mut self.sync, &mut self.own.fixes);
        if sync.now < fixes.follow_at && !is_new_mayday {
            return;
        }
        for caller in Vec::from_iter(sync.replica.maydays.callers_on(sync.me)) {
            let Some(fix) = caller.source.and_then(|source| fixes.course.last_of(source)) else { continue };
            let (track, start, fix) =
                (&sync.replica.tracks()[&sync.own_track], sync.own_track.incarnation, fix.shown());
            let here = Sighting { start, rank: track.rank, events: track.snapshot.events(), fix };
            if sync.replica.location(caller).is_none_or(|held| (held.start, held.fix) != (start, fix)) {
                sync.merge_location(caller, here, None);
                fixes.follow_at = sync.now + FOLLOW_GAP;
            }
        }
    }
}
