//! The fixes that one start of a device has been given, and whether they put it outside an area.
//!
//! Any point can bind a device to an area, and only a recent, measured one can spare it. A point stops counting only once its own
//! source has given one that is surely later and as good. So to know less of a fix, or to hear it again, spares no one.

use std::collections::BTreeMap;

use geo::{Distance, Haversine};

use crate::{Area, Fix, Ground, Point, SECOND, Time};

/// The hash of the name that a client gives to a source of positions, such as a handset.
pub type SourceId = [u8; 4];

/// Fixes that are closer in time give more of the receiver's noise than of the speed.
const BASELINE_MIN: Time = SECOND / 2;
/// That of a helicopter, in m/s. Anything faster is a jump of the receiver's.
const SPEED_MAX: f64 = 70.0;
/// Two minutes of fixes that nothing puts in order.
const KEPT_MAX: usize = 128;

/// A fix, with all that its client has said of it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct GivenFix {
    /// `None` is the radio itself: its own receiver, and any client that names no source.
    pub source: Option<SourceId>,
    pub point: Point,
    /// How far out it may be.
    pub error_m: Option<f64>,
    /// False for a point that was placed by hand, or whose origin is unknown.
    pub is_measured: bool,
    /// Its age counts from here. `None` is unknown, and so before any other time.
    pub earliest: Option<Time>,
    pub latest: Time,
}

impl GivenFix {
    /// What other nodes are told of it.
    pub fn shown(&self) -> Fix {
        Fix { point: self.point, at: self.earliest }
    }

    fn is_surely_after(&self, other: &Self, gap: Time) -> bool {
        self.source == other.source && self.earliest > Some(other.latest + gap)
    }

    fn replaces(&self, other: &Self, gap: Time) -> bool {
        self.is_surely_after(other, gap) && (self.is_measured || !other.is_measured)
    }

    /// Widens its error and its bounds in time, so that it binds wherever and whenever `other` would.
    fn cover(&mut self, other: &Self) {
        let reach_m = Haversine.distance(self.point.into(), other.point.into()) + other.error_m.unwrap_or(0.0);
        self.error_m = Some(reach_m.max(self.error_m.unwrap_or(0.0)));
        (self.earliest, self.latest) = (self.earliest.min(other.earliest), self.latest.max(other.latest));
    }

    /// Whether it is outside by more than the margin, its error and `further_m`.
    pub fn is_clear_of(&self, ground: &Ground, further_m: f64) -> bool {
        ground.distance_m(self.point) > Area::MARGIN_M + self.error_m.unwrap_or(0.0) + further_m
    }
}

fn seconds(span: Time) -> f64 {
    span as f64 / SECOND as f64
}

#[derive(Debug, Clone, Default)]
pub struct Course {
    /// In the order of their arrival, each with the most that its speed can have been, in m/s.
    kept: Vec<(GivenFix, f64)>,
    /// For each source, one that covers all those that there was no room for, while they may count.
    folded: BTreeMap<Option<SourceId>, (GivenFix, f64)>,
}

impl Course {
    fn fixes(&self) -> impl DoubleEndedIterator<Item = &GivenFix> {
        self.kept.iter().map(|(fix, _)| fix)
    }

    /// A point that its source has given before keeps its error, unless it states one. It keeps its age too, unless it was measured again.
    pub fn complete(&self, fix: GivenFix) -> GivenFix {
        let same = || self.fixes().filter(|kept| (kept.source, kept.point) == (fix.source, fix.point));
        GivenFix {
            error_m: fix.error_m.or(same().filter_map(|kept| kept.error_m).reduce(f64::max)),
            earliest: same().filter(|_| !fix.is_measured).map(|kept| kept.earliest).fold(fix.earliest, Ord::min),
            ..fix
        }
    }

    pub fn add(&mut self, fix: GivenFix) {
        let fix = self.complete(fix);
        let speed_from = |from: &GivenFix| {
            let span = fix.earliest.map_or(0, |earliest| earliest - from.latest);
            Haversine.distance(from.point.into(), fix.point.into()) / seconds(span.max(BASELINE_MIN))
        };
        let measured = self.fixes().filter(|kept| kept.source == fix.source && kept.is_measured && fix.is_measured);
        let speed = measured.map(speed_from).fold(0.0, f64::max).min(SPEED_MAX);
        // One that has only just been replaced is the baseline for the next speed.
        if !self.fixes().any(|kept| kept.replaces(&fix, BASELINE_MIN)) {
            self.kept.retain(|(kept, _)| !fix.replaces(kept, BASELINE_MIN));
            self.kept.push((fix, speed));
        }
        let is_replaced = |old: &GivenFix| fix.is_measured && fix.is_surely_after(old, BASELINE_MIN);
        self.folded.retain(|_, (old, _)| old.latest >= fix.latest - Area::FIX_LASTS && !is_replaced(old));
        if self.kept.len() > KEPT_MAX {
            // A measured fix counts for a minute, and any other point may count for good.
            let oldest = self.fixes().position(|fix| fix.is_measured).unwrap_or(0);
            let (old, speed) = self.kept.remove(oldest);
            let (all, fastest) = self.folded.entry(old.source).or_insert((old, speed));
            all.cover(&old);
            *fastest = fastest.max(speed);
        }
    }

    /// Where a source is: the last of its fixes to come, of those that are not surely older than another.
    pub fn last_of(&self, source: SourceId) -> Option<&GivenFix> {
        self.fixes().rfind(|fix| fix.source == Some(source) && !self.fixes().any(|other| other.is_surely_after(fix, 0)))
    }

    /// The measured fixes that are surely recent.
    pub fn recent(&self, now: Time) -> impl Iterator<Item = &GivenFix> {
        self.fixes().filter(move |fix| fix.is_measured && fix.earliest >= Some(now - Area::FIX_LASTS))
    }

    /// A measured fix counts for as long as it may be recent. Any other point stands until its source gives a later one.
    pub fn is_outside(&self, ground: &Ground, now: Time) -> bool {
        let since = now - Area::FIX_LASTS;
        let counts = |fix: &GivenFix| {
            (fix.latest >= since || !fix.is_measured) && !self.fixes().any(|other| other.replaces(fix, 0))
        };
        let is_clear = |(fix, speed): &(GivenFix, f64)| {
            fix.is_clear_of(ground, speed * seconds(now - fix.earliest.unwrap_or(since).max(since)))
        };
        self.recent(now).next().is_some()
            && self.folded.values().filter(|(fix, _)| fix.latest >= since).all(is_clear)
            && self.kept.iter().filter(|(fix, _)| counts(fix)).all(is_clear)
    }
}
