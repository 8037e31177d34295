//! Dates a list of devices in a few stretches of ids. Devices that share a path have ids close together, so a team that
//! has died, or is far round a detour, takes one stretch and holds back no one else's date.

use std::ops::Range;

use echelon_crdt::{IdSet, LONG_AGO, SECOND, Time};

use super::Sightings;

const STRETCHES_MAX: usize = 10;
/// How much older than they are a stretch may make its devices look, unless that takes too many stretches.
const SPREAD: Time = 8 * SECOND;

pub struct Stretch {
    pub ids: Range<u32>,
    pub oldest: Time,
    newest: Time,
}

/// The first stretch starts at 0, and each ends where the next starts.
pub fn stretches_of(list: &IdSet, seen: &Sightings) -> Vec<Stretch> {
    let mut runs: Vec<(Range<u32>, Time)> = Vec::new();
    for (at, devices) in seen.groups().chain([(LONG_AGO, &list.minus(&seen.since(Time::MIN)))]) {
        runs.extend(devices.intersection(list).runs().map(|run| (run, at)));
    }
    runs.sort_unstable_by_key(|(run, _)| run.start);
    let spreads = std::iter::successors(Some(SPREAD), |spread| Some(spread.saturating_add(spread / 2)));
    let mut tries = spreads.map(|spread| stretches(&runs, spread));
    tries.find(|all| all.len() <= STRETCHES_MAX).expect("a wide enough spread takes one")
}

/// Those that are older than the freshest of their stretch by more than this. There are none unless stretches ran out.
pub fn dragging(stretches: &[Stretch], list: &IdSet, seen: &Sightings, by: Time) -> IdSet {
    let old =
        |stretch: &Stretch| list.intersection(&stretch.ids.clone().into()).minus(&seen.since(stretch.newest - by));
    IdSet::union(stretches.iter().filter(|stretch| stretch.newest - stretch.oldest > by).map(old))
}

fn stretches(runs: &[(Range<u32>, Time)], spread: Time) -> Vec<Stretch> {
    let mut all: Vec<Stretch> = Vec::new();
    for &(ref run, at) in runs {
        match all.last_mut() {
            Some(last) if last.newest.max(at) - last.oldest.min(at) <= spread => {
                (last.oldest, last.newest) = (last.oldest.min(at), last.newest.max(at));
            }
            last => {
                let start = last.map_or(0, |last| {
                    last.ids.end = run.start;
                    run.start
                });
                all.push(Stretch { ids: start..u32::MAX, oldest: at, newest: at });
            }
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = 100 * SECOND;

    fn seen_with_old(old: &IdSet) -> Sightings {
        let mut seen = Sightings::default();
        seen.record(NOW, NOW - 30 * SECOND, old);
        seen.record(NOW, NOW, &IdSet::from(0..1_000).minus(old));
        seen
    }

    #[test]
    fn a_stale_majority_does_not_age_the_rest() {
        let all = stretches_of(&(0..1_000).into(), &seen_with_old(&(100..900).into()));
        let dates: Vec<_> = all.iter().map(|stretch| (stretch.ids.start, NOW - stretch.oldest)).collect();
        assert_eq!(dates, [(0, 0), (100, 30 * SECOND), (900, 0)]);
    }

    #[test]
    fn too_many_scattered_ones_age_the_rest_and_are_named_as_dragging() {
        let old: IdSet = (0..50).map(|index| 20 * index).collect();
        let (list, seen) = ((0..1_000).into(), seen_with_old(&old));
        let all = stretches_of(&list, &seen);
        assert_eq!(dragging(&all, &list, &seen, 16 * SECOND), old);
        assert_eq!(all.iter().map(|stretch| stretch.oldest).collect::<Vec<_>>(), [NOW - 30 * SECOND]);
    }
}
