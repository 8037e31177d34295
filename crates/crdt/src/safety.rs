//! Who is safe, as a function of the records held.
//!
//! Any later answer that is not "safe" is a *setback*. A device's setbacks only grow, whichever of its answers wins. "Safe" names the
//! setbacks that its device knew, and holds while there is no other. So where two answers can't be put in order, the less reassuring
//! holds. A place on [`Receipts::SAFE`] is a "safe" that knew of none, which is why thousands can travel as one set.
//!
//! An account likewise names each "unable" and each removal that its writer knew, and any other ends it.

mod answers;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use echelon_incident::NodeId;
use ed25519_dalek::Signature;
use geo::{Distance, Haversine};
use serde::{Deserialize, Serialize};

pub use self::answers::Answers;
use crate::{Area, Ground, IdSet, Incarnation, Lineage, Point, Receipts};

/// One start's answers are in order, so its last of each kind stands for the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setback {
    pub start: Incarnation,
    /// The version of its last answer that was not "safe".
    pub last: u32,
    /// That of its last "unable", or 0.
    pub last_unable: u32,
}

/// Sorted by start.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setbacks(pub Box<[Setback]>);

impl Setbacks {
    /// It keeps a record within one item, whatever a captured device sends. A list this long may lack an "unable", so no one has known all of it.
    /// Only starts that were unable can fill it, as the lowest of the others give way.
    pub const MAX: usize = Lineage::STARTS_MAX;

    pub fn with<'a>(&self, more: impl IntoIterator<Item = &'a Setback>) -> Self {
        // Nearly everyone has none, and a roll call asks this of each target.
        let mut more = more.into_iter().peekable();
        if self.is_empty() && more.peek().is_none() {
            return Self::default();
        }
        let mut all = BTreeMap::from_iter(self.0.iter().map(|it| (it.start, *it)));
        for &new in more {
            let held = all.entry(new.start).or_insert(new);
            (held.last, held.last_unable) = (held.last.max(new.last), held.last_unable.max(new.last_unable));
        }
        let mut all = Vec::from_iter(all.into_values());
        if all.len() >= Self::MAX {
            all.sort_by_key(|it| Reverse((it.last_unable > 0, it.last)));
            all.truncate(Self::MAX - usize::from(all[Self::MAX - 1].last_unable == 0));
            all.sort();
        }
        Self(all.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_sound(&self) -> bool {
        self.0.len() <= Self::MAX && self.0.is_sorted_by(|a, b| a.start < b.start)
    }

    fn is_within(&self, known: &Self, version: impl Fn(&Setback) -> u32) -> bool {
        let known_of = |start| known.0.iter().find(|it| it.start == start).map_or(0, &version);
        self.0.len().max(known.0.len()) < Self::MAX && self.0.iter().all(|it| version(it) <= known_of(it.start))
    }

    fn are_all_in(&self, known: &Self) -> bool {
        self.is_within(known, |it| it.last)
    }

    fn has_no_unable_beyond(&self, known: &Self) -> bool {
        self.is_within(known, |it| it.last_unable)
    }
}

/// What comes with the answer "safe".
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Safe {
    pub knew: Setbacks,
    /// Whether its radio has a mayday open. It then counts nowhere, even on a node which that mayday does not reach.
    pub has_mayday: bool,
    pub people: Option<u32>,
    /// The radio's last position when it was given.
    pub place: Option<Point>,
    /// Whether that position was too old to show where it was given.
    pub is_place_old: bool,
    /// Counted from the order's issue, so that any node which knows the order's age knows this one's.
    pub after_s: Option<u32>,
}

impl Safe {
    /// A safety zone may lie inside the area, and people move about in it.
    const ZONE_RADIUS_M: f64 = 200.0;

    /// Whether a measured fix, which came after it, takes it back. With no place to compare, any fix in the area does.
    pub fn is_belied_by(&self, fix: Point, area: &Ground) -> bool {
        self.may_be_belied_in(Circle::at(fix), area)
    }

    fn may_be_belied_in(&self, circle: Circle, area: &Ground) -> bool {
        (self.is_place_old || self.place.is_none_or(|place| circle.reach_from(place) > Self::ZONE_RADIUS_M))
            && area.distance_m(circle.centre) <= Area::MARGIN_M + circle.radius_m
    }
}

#[derive(Debug, Clone, Copy)]
struct Circle {
    centre: Point,
    radius_m: f64,
}

impl Circle {
    fn at(centre: Point) -> Self {
        Self { centre, radius_m: 0.0 }
    }

    /// The distance to its far side.
    fn reach_from(self, point: Point) -> f64 {
        Haversine.distance(point.into(), self.centre.into()) + self.radius_m
    }

    fn with(self, other: Self) -> Self {
        Self { radius_m: self.radius_m.max(other.reach_from(self.centre)), ..self }
    }
}

/// A few circles that cover all the measured fixes of one start, by which a "safe" from a lost disk is judged when it comes back.
/// A longer way makes them wider, so they may take back one that should stand, and never miss a fix.
#[derive(Debug, Clone, Default)]
pub struct Trail(Vec<Circle>);

impl Trail {
    const CIRCLES_MAX: usize = 16;
    /// A receiver at rest wanders this far.
    const NOISE_M: f64 = 20.0;

    pub fn add(&mut self, fix: Point) {
        let new = Circle::at(fix);
        match self.0.last_mut() {
            Some(last) if new.reach_from(last.centre) <= last.radius_m.max(Self::NOISE_M) => *last = last.with(new),
            _ => self.0.push(new),
        }
        if self.0.len() == Self::CIRCLES_MAX {
            let pairs = self.0.windows(2).map(|pair| pair[0].with(pair[1])).enumerate();
            let (place, joined) = pairs.min_by(|a, b| a.1.radius_m.total_cmp(&b.1.radius_m)).expect("it is full");
            self.0.splice(place..place + 2, [joined]);
        }
    }

    pub fn may_belie(&self, safe: &Safe, area: &Ground) -> bool {
        self.0.iter().any(|&circle| safe.may_be_belied_in(circle, area))
    }
}

/// A device's answers, taken together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Unable,
    Accepted,
    /// It has said "safe", and has a mayday open.
    SafeButCalling,
    Safe,
}

/// The start of an account's signature.
pub type AccountId = [u8; 6];

/// A unit's signed statement that some of an evacuation's targets are safe, or that it takes such a statement back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub unit: NodeId,
    /// The leader at whose request the unit signed it.
    pub leader: Option<NodeId>,
    pub is_removal: bool,
    pub devices: IdSet,
    pub text: String,
    /// As in [`Safe`].
    pub after_s: Option<u32>,
    /// The setbacks that its writer knew, of each radio that had ever been unable. Sorted.
    pub knew: Vec<(NodeId, Setbacks)>,
    /// The removals that an account follows, or the accounts that a removal does.
    pub follows: Vec<AccountId>,
    pub signature: Signature,
}

impl Account {
    pub fn id(&self) -> AccountId {
        std::array::from_fn(|place| self.signature.r_bytes()[place])
    }

    /// Under whose name it is shown.
    pub fn by(&self) -> NodeId {
        self.leader.unwrap_or(self.unit)
    }

    fn knew_of(&self, radio: NodeId) -> Option<&Setbacks> {
        self.knew.binary_search_by_key(&radio, |&(other, _)| other).ok().map(|place| &self.knew[place].1)
    }
}

impl Receipts {
    /// An earlier release's later answers are on the ladder alone. They count as those of one more start.
    pub fn setbacks(&self, device: NodeId) -> Setbacks {
        let later = || {
            let rungs = self.ladder().filter(|&(rung, devices)| rung > Self::ACCEPTED && devices.contains(device.0));
            rungs.map(|(rung, _)| rung)
        };
        let last_unable = later().rfind(|&rung| Self::answer_on(rung) == Some(true)).map_or(0, u32::from);
        let on_ladder = later().next_back().map(|last| Setback { start: [0; 4], last: last.into(), last_unable });
        self.said(device).map(|said| said.setbacks()).unwrap_or_default().with(&on_ladder)
    }

    /// `None` if it has not answered.
    pub fn verdict(&self, device: NodeId) -> Option<Verdict> {
        let plain = |is_unable| if is_unable { Verdict::Unable } else { Verdict::Accepted };
        let bare = Safe::default();
        let safe = match self.said(device).filter(|said| !said.is_first()) {
            Some(said) if let Some(safe) = said.safe() => safe,
            Some(said) => return Some(plain(said.is_unable)),
            None if self.has(Self::SAFE, device) => &bare,
            None => return self.highest(device).and_then(Self::answer_on).map(plain),
        };
        let setbacks = self.setbacks(device);
        Some(match setbacks.are_all_in(&safe.knew) {
            true if safe.has_mayday => Verdict::SafeButCalling,
            true => Verdict::Safe,
            false => plain(!setbacks.has_no_unable_beyond(&safe.knew)),
        })
    }
}
