//! For each device, the latest time since which it is known to have answered.

use std::collections::BTreeMap;

use echelon_crdt::{IdSet, Join, MILLISECOND, Time};

/// Devices that were seen within one such step share a set.
const STEP: Time = 500 * MILLISECOND;

struct Group {
    devices: IdSet,
    /// The earliest of their times. Were it rounded, a proof would lose that much again at every hop.
    at: Time,
    learned_at: Time,
}

/// Each device is in one group at most.
#[derive(Default)]
pub struct Sightings(BTreeMap<Time, Group>);

impl Sightings {
    pub fn record(&mut self, now: Time, at: Time, devices: &IdSet) {
        let step = at.div_euclid(STEP) * STEP;
        let news = self.0.range(step..).fold(devices.clone(), |news, (_, later)| news.minus(&later.devices));
        if news.is_empty() {
            return;
        }
        self.0.retain(|_, group| {
            if group.devices.meets(&news) {
                group.devices = group.devices.minus(&news);
            }
            !group.devices.is_empty()
        });
        let group = self.0.entry(step).or_insert(Group { devices: IdSet::default(), at, learned_at: now });
        group.devices.join(&news);
        (group.at, group.learned_at) = (group.at.min(at), now);
    }

    /// Returns the devices that were last seen before then.
    pub fn drop_before(&mut self, time: Time) -> IdSet {
        IdSet::union(self.0.extract_if(..time, |_, _| true).map(|(_, group)| group.devices))
    }

    pub fn since(&self, time: Time) -> IdSet {
        IdSet::union(self.groups().take_while(|&(at, _)| at >= time).map(|(_, devices)| devices))
    }

    /// A copy of the part that `keep` leaves of each group.
    pub fn filtered(&self, keep: impl Fn(&IdSet) -> IdSet) -> Self {
        let part = |(&at, group): (&Time, &Group)| (at, Group { devices: keep(&group.devices), ..*group });
        Self(self.0.iter().map(part).filter(|(_, group)| !group.devices.is_empty()).collect())
    }

    /// The newest first.
    pub fn groups(&self) -> impl Iterator<Item = (Time, &IdSet)> {
        self.0.values().rev().map(|group| (group.at, &group.devices))
    }

    /// The latest time since which all of them have been seen.
    #[cfg(test)]
    pub fn oldest_of(&self, devices: &IdSet) -> Option<Time> {
        let mut rest = devices.clone();
        self.groups().find_map(|(at, seen)| {
            rest = rest.minus(seen);
            rest.is_empty().then_some(at)
        })
    }

    /// Those of whom there has been news since then, however old that news was.
    pub fn learned_since(&self, time: Time) -> IdSet {
        IdSet::union(self.0.values().filter(|group| group.learned_at >= time).map(|group| &group.devices))
    }
}

#[cfg(test)]
mod tests {
    use echelon_crdt::SECOND;

    use super::*;

    #[test]
    fn old_news_never_moves_a_device_back() {
        let mut seen = Sightings::default();
        seen.record(30 * SECOND, 28 * SECOND, &(0..10).into());
        seen.record(31 * SECOND, 10 * SECOND, &(8..12).into());
        assert_eq!(seen.oldest_of(&(0..10).into()), Some(28 * SECOND));
        assert_eq!((seen.oldest_of(&(0..12).into()), seen.oldest_of(&(0..13).into())), (Some(10 * SECOND), None));
        assert_eq!(seen.learned_since(31 * SECOND), (10..12).into());
        assert_eq!(seen.drop_before(20 * SECOND), (10..12).into());
    }
}
