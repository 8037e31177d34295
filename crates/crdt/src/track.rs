//! What one start of one device has reported.

use std::ops::{Range, RangeInclusive};

use echelon_incident::{NodeId, Topology};
use serde::{Deserialize, Serialize};

use crate::{Guess, IdSet, Incarnation, Join, SourceId, Stamp, Time, Values, raise};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TrackId {
    pub device: NodeId,
    pub incarnation: Incarnation,
}

impl TrackId {
    pub fn all_of(device: NodeId) -> RangeInclusive<Self> {
        Self { device, incarnation: [0; 4] }..=Self { device, incarnation: [u8::MAX; 4] }
    }

    pub fn event(self, number: u32) -> EventId {
        EventId { track: self, number }
    }
}

/// A critical event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventId {
    pub track: TrackId,
    pub number: u32,
}

impl EventId {
    pub const NUMBERS: Range<u32> = 1..u32::MAX / 2;

    pub fn device(self) -> NodeId {
        self.track.device
    }

    /// Whether it can exist in this tree.
    pub fn fits(self, tree: &Topology) -> bool {
        tree.is_device(self.device()) && Self::NUMBERS.contains(&self.number)
    }

    pub fn all_of(device: NodeId) -> RangeInclusive<Self> {
        let (first, last) = TrackId::all_of(device).into_inner();
        first.event(0)..=last.event(u32::MAX)
    }
}

/// In steps of 0.00001 degrees.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    pub lat: i32,
    pub lon: i32,
}

impl Point {
    pub const STEPS_PER_DEGREE: f64 = 100_000.0;
    /// The steps between the lines of a grid whose nearest point is never more than 9.5 m away.
    pub const GRID: i32 = 12;

    pub fn is_on_earth(self) -> bool {
        self.lat.unsigned_abs() <= 9_000_000 && self.lon.unsigned_abs() <= 18_000_000
    }

    /// What a saturated link may send in its place. Rounding again changes nothing, so errors don't add up.
    pub fn rounded(self) -> Self {
        let round = |steps: i32| {
            (steps.clamp(i32::MIN + Self::GRID, i32::MAX - Self::GRID) + Self::GRID / 2).div_euclid(Self::GRID)
                * Self::GRID
        };
        Self { lat: round(self.lat), lon: round(self.lon) }
    }

    pub fn is_on_grid(self) -> bool {
        self.lat % Self::GRID == 0 && self.lon % Self::GRID == 0
    }
}

/// A position keeps its own time, so that later events without one don't make it look fresh.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fix {
    pub point: Point,
    pub at: Option<Time>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub kind: Option<String>,
    pub text: Option<String>,
    pub stamp: Stamp,
    /// Of a mayday that follows this source, and not its radio. Or else [`Self::OLD_POINT`].
    pub source: Option<SourceId>,
}

impl Note {
    /// No source has this id. It marks a mayday that follows its radio, and whose point is older than the call.
    pub const OLD_POINT: SourceId = [0; 4];
}

/// One event, whole. A time of `None` is unknown, and counts as older than any other.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub at: Option<Time>,
    pub point: Option<Point>,
    pub readings: Values,
    pub note: Option<Box<Note>>,
}

impl Sample {
    pub fn stamp(&self) -> Stamp {
        self.note.as_ref().map(|note| note.stamp).unwrap_or_default()
    }

    pub fn source(&self) -> Option<SourceId> {
        self.note.as_ref()?.source.filter(|&source| source != Note::OLD_POINT)
    }

    /// Whether its point may be older than the event itself.
    pub fn may_have_old_point(&self) -> bool {
        self.note.as_ref().is_some_and(|note| note.source.is_some())
    }

    /// Its point, as the position of its radio.
    pub fn fix(&self) -> Option<Fix> {
        let is_old = self.note.as_ref().is_some_and(|note| note.source == Some(Note::OLD_POINT));
        self.point.map(|point| Fix { point, at: self.at.filter(|_| !is_old) })
    }

    pub fn text(&self) -> &str {
        self.note.as_ref().and_then(|note| note.text.as_deref()).unwrap_or_default()
    }
}

/// The newest of everything, after so many events of each class.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub telemetry: u32,
    pub criticals: u32,
    pub at: Option<Time>,
    pub fix: Option<Fix>,
    pub readings: Values,
    /// If a salvage made it again, and could not be sure.
    pub guess: Option<Box<Guess>>,
}

impl Snapshot {
    pub fn events(&self) -> u64 {
        u64::from(self.telemetry) + u64::from(self.criticals)
    }

    /// Takes in an event's values. The caller counts it in its class.
    pub fn observe(&mut self, sample: &Sample) {
        self.at = sample.at;
        self.fix = sample.fix().or(self.fix);
        self.readings.overlay(&sample.readings);
        self.guess.iter_mut().for_each(|guess| guess.observe(sample));
    }

    /// For a restart, after which the node can't know how long it was off.
    pub fn forget_times(&mut self) {
        self.at = None;
        self.fix = self.fix.map(|fix| Fix { at: None, ..fix });
    }

    /// Whether joining it to another copy would change that one's values.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        self.content() > other.content()
    }

    /// A point off the grid can't have been rounded, so the exact position wins with no mark to tell it by.
    fn content(&self) -> impl Ord + '_ {
        (self.standing(), self.fix.map(|fix| (!fix.point.is_on_grid(), fix.point)), &self.readings)
    }
}

impl Join for Snapshot {
    fn join(&mut self, other: &Self) -> bool {
        if other.is_ahead_of(self) {
            self.clone_from(other);
            return true;
        }
        // A slightly better bound on a known time is kept, but is not news.
        let mut dated = false;
        if other.content() == self.content() {
            let fix_times = self.fix.as_mut().zip(other.fix).map(|(mine, theirs)| (&mut mine.at, theirs.at));
            for (mine, theirs) in fix_times.into_iter().chain([(&mut self.at, other.at)]) {
                dated |= mine.is_none() && theirs.is_some();
                raise(mine, &theirs);
            }
        }
        dated
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Track {
    /// Puts a device's starts in order. The device raises it above every other start of its own that it learns of.
    pub rank: u32,
    pub snapshot: Snapshot,
    /// The worst of each reading that has a bad direction, signed so that higher is worse.
    pub worst: Values,
    /// The numbers of the telemetry events that are held whole.
    pub whole: IdSet,
    /// The numbers of the critical events that are held.
    pub criticals: IdSet,
}

impl Track {
    /// The last critical event held, if the snapshot is from before it.
    pub fn uncounted_critical(&self) -> Option<u32> {
        self.criticals.iter().next_back().filter(|&last| last > self.snapshot.criticals)
    }
}

impl Join for Track {
    fn join(&mut self, other: &Self) -> bool {
        raise(&mut self.rank, &other.rank)
            | self.snapshot.join(&other.snapshot)
            | self.worst.join(&other.worst)
            | self.whole.join(&other.whole)
            | self.criticals.join(&other.criticals)
    }
}
