//! Who hears whom. That follows from two radios' tunings and the seed, so a move or a cut changes one tuning for each radio.

pub use echelon_incident::Role;
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

use super::{NetConditions, Voice};
use crate::LinkConditions;
use crate::fade::{Spells, mix};

/// A station has at most one radio in each role.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RadioId {
    pub station: u32,
    pub role: Role,
}

/// Where a radio is, and what troubles it there.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Tuning {
    /// The station that heads its net.
    pub net: u32,
    /// Several nets may have the same one.
    pub channel: u32,
    /// The innermost cut around it. Only radios with the same one hear each other.
    pub ridge: Option<u32>,
    pub sides: Sides,
    pub uplink: Uplink,
    /// The same for all radios on a channel.
    pub voice: Option<Voice>,
    /// A child that neither hears nor is heard by its net's head or standby.
    pub is_stray: bool,
    /// A repeater hears only the radios that have a bit of `bridges` in common with it, and those over any ridge.
    pub is_repeater: bool,
    pub bridges: u64,
}

/// For each of the two sides of a partition, a bit for every partition in which a station is on that side.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Sides(pub [u64; 2]);

impl Sides {
    /// A station that is on neither side reaches both.
    pub fn are_opposite(self, other: Self) -> bool {
        (self.0[0] & other.0[1]) | (self.0[1] & other.0[0]) != 0
    }
}

/// The faults between a child and its head.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Uplink {
    pub cut_up: bool,
    pub cut_down: bool,
    pub loss: Option<f64>,
    pub fade_ms: Option<f64>,
}

impl Tuning {
    /// On a channel of the net's own, with no fault.
    pub fn to(net: u32) -> Self {
        let (ridge, sides, uplink, voice) = Default::default();
        Self { net, channel: net, ridge, sides, uplink, voice, is_stray: false, is_repeater: false, bridges: 0 }
    }

    /// Whether a cut or a partition lies between them, or one is a repeater that is out of the other's range.
    pub fn is_apart_from(&self, other: &Self) -> bool {
        match (self.is_repeater, other.is_repeater) {
            (false, false) => self.ridge != other.ridge || self.sides.are_opposite(other.sides),
            _ => self.bridges & other.bridges == 0,
        }
    }
}

/// A radio as it is tuned.
pub(super) type Tuned = (RadioId, Tuning);

/// All that the seed decides before anyone sends.
#[derive(Debug, Clone, Copy)]
pub(super) struct Terrain {
    pub(super) seed: u64,
    pub(super) conditions: NetConditions,
}

/// Keeps the draws for one purpose apart from the others'.
pub(super) enum Draw {
    Hidden = 1,
    Fades,
    Voice,
    Persistence,
    Noise,
}

pub(super) fn seed_for(seed: u64, draw: Draw, which: u64) -> u64 {
    let seed = SplitMix64::seed_from_u64(mix(seed, draw as u64)).random();
    SplitMix64::seed_from_u64(mix(seed, which)).random()
}

/// The same both ways round.
fn pair(one: RadioId, other: RadioId) -> u64 {
    u64::from(one.station.min(other.station)) << 32 | u64::from(one.station.max(other.station))
}

impl NetConditions {
    /// Whether two radios on a channel never hear or sense each other.
    pub fn is_hidden(&self, seed: u64, one: RadioId, other: RadioId) -> bool {
        let share = match (one.role.min(other.role), one.role.max(other.role)) {
            (Role::Child, Role::Child) => self.hidden,
            (Role::Child, Role::Standby) => self.standby_hidden,
            _ => return false,
        };
        SplitMix64::seed_from_u64(seed_for(seed, Draw::Hidden, pair(one, other))).random_bool(share)
    }
}

/// The faults that lie between two radios, if they are a child and its own head.
fn uplink_between(one: &Tuned, other: &Tuned) -> Uplink {
    match (one.0.role, other.0.role) {
        _ if one.1.net != other.1.net => Uplink::default(),
        (Role::Child, Role::Head) => one.1.uplink,
        (Role::Head, Role::Child) => other.1.uplink,
        _ => Uplink::default(),
    }
}

impl Terrain {
    /// For two radios on one channel: whether the second hears and senses the first.
    pub(super) fn carries(&self, from: &Tuned, to: &Tuned) -> bool {
        if from.1.is_repeater || to.1.is_repeater {
            return !from.1.is_apart_from(&to.1);
        }
        let uplink = uplink_between(from, to);
        let has_strayed = |one: &Tuned, other: &Tuned| one.1.is_stray && other.0.role != Role::Child;
        let is_cut = if from.0.role == Role::Child { uplink.cut_up } else { uplink.cut_down }
            || (from.1.net == to.1.net && (has_strayed(from, to) || has_strayed(to, from)));
        !from.1.is_apart_from(&to.1) && !is_cut && !self.conditions.is_hidden(self.seed, from.0, to.0)
    }

    /// The conditions between two radios, and the seed of their fades.
    pub(super) fn between(&self, from: &Tuned, to: &Tuned) -> (LinkConditions, u64) {
        let (Uplink { loss, fade_ms, .. }, usual) = (uplink_between(from, to), self.conditions.pair);
        let (loss, fade_ms) = (loss.unwrap_or(usual.loss), fade_ms.unwrap_or(usual.fade_ms));
        (LinkConditions { loss, fade_ms, ..usual }, seed_for(self.seed, Draw::Fades, pair(from.0, to.0)))
    }

    pub(super) fn voice(&self, tuning: &Tuning) -> Option<Spells> {
        let seed = seed_for(self.seed, Draw::Voice, tuning.channel.into());
        tuning.voice.map(|Voice { share, burst_ms }| Spells::new(seed, share, burst_ms))
    }
}
