//! How sightings cross a link. Both ends keep the same list of devices, and a report dates it in a byte or a few.

use echelon_crdt::{IdSet, Join, SECOND, Time};

use super::dating::{Stretch, dragging, stretches_of};
use super::{PRESENT_FOR, Sightings};
use crate::period::{Period, Timer};
use crate::wire::{Ago, Report};

/// The room for named devices, which keeps a report within the smallest frame. What is left over goes in the next.
const NAMED_BYTES_MAX: usize = 135;
/// Of that, the most for those that the list does not cover.
const OTHER_BYTES_MAX: usize = 60;
/// Each group of those takes its age and its count.
const GROUP_BYTES: usize = 2;
/// A device that is vouched for joins the list on news of it as recent as the first. It leaves when it is no longer
/// vouched for, or after the second without news, as lists can vouch for each other in a circle.
const JOINS_WITHIN: Timer = Timer::new(8 * SECOND, 2);
const STAYS_WITHIN: Timer = Timer::new(20 * SECOND, 6);
/// The most by which a device may hold back the date of others. The second is longer than a dead device is vouched for.
const LAG_TO_JOIN: Timer = Timer::new(14 * SECOND, 4);
const LAG_TO_STAY: Timer = Timer::new(18 * SECOND, 5);
/// A device that the list does not cover is named once we know this much more than the peer.
const WORTH_TELLING: Timer = Timer::new(6 * SECOND, 1);

fn toggle(list: &IdSet, devices: &IdSet) -> IdSet {
    let mut toggled = list.minus(devices);
    toggled.join(&devices.minus(list));
    toggled
}

#[derive(Default)]
pub struct Teller {
    version: u8,
    list: IdSet,
    toggled: IdSet,
    /// The bytes that those take.
    toggled_bytes: usize,
    /// Whether more changes wait behind those.
    pub is_behind: bool,
    /// What the peer has been told by name.
    told: Sightings,
}

impl Teller {
    /// Returns the list's stretches, if it had to work them out.
    fn revise_list(&mut self, now: Time, path: Period, seen: &Sightings, vouched: &IdSet) -> Option<Vec<Stretch>> {
        let with_news = |within: Timer| seen.learned_since(now - within.at(path)).intersection(vouched);
        let mut wanted = self.list.intersection(&with_news(STAYS_WITHIN));
        wanted.join(&with_news(JOINS_WITHIN));
        let stretches = stretches_of(&wanted, seen);
        let keeping_up = |lag: Timer| wanted.minus(&dragging(&stretches, &wanted, seen, lag.at(path)));
        let (leaving, joining) = (self.list.minus(&keeping_up(LAG_TO_STAY)), keeping_up(LAG_TO_JOIN).minus(&self.list));
        // Those that leave go first, as they hold back the date of the rest.
        let mut room = NAMED_BYTES_MAX;
        self.toggled = leaving.fitting(&mut room);
        self.toggled.join(&joining.fitting(&mut room));
        self.toggled_bytes = NAMED_BYTES_MAX - room;
        self.is_behind = self.toggled.len() < leaving.len() + joining.len();
        if !self.toggled.is_empty() {
            (self.list, self.version) = (toggle(&self.list, &self.toggled), self.version.wrapping_add(1));
        }
        (self.list == wanted).then_some(stretches)
    }

    pub fn report(&mut self, now: Time, path: Period, seen: &Sightings, vouched: &IdSet) -> Report {
        let stretches = if self.toggled.is_empty() { self.revise_list(now, path, seen, vouched) } else { None };
        let stretches = stretches.unwrap_or_else(|| stretches_of(&self.list, seen));
        let mut room = (NAMED_BYTES_MAX - self.toggled_bytes).min(OTHER_BYTES_MAX);
        let listed_since = |time: Time| {
            let fresh = stretches.iter().filter(|stretch| stretch.oldest >= time);
            self.list.intersection(&fresh.map(|stretch| stretch.ids.clone()).collect())
        };
        self.told.drop_before(now - PRESENT_FOR);
        let (mut others, worth_telling) = (Vec::new(), WORTH_TELLING.at(path));
        for (at, devices) in seen.groups().take_while(|&(at, _)| now - at < PRESENT_FOR - worth_telling) {
            let untold = devices.minus(&listed_since(at - 4 * worth_telling));
            if !untold.is_empty() && room > GROUP_BYTES {
                let told = self.told.since(at - worth_telling);
                let mut left = room - GROUP_BYTES;
                let part = untold.minus(&told).fitting(&mut left);
                if !part.is_empty() {
                    others.push((Ago::new(now, at), part));
                    room = left;
                }
            }
        }
        let mut last = 0;
        let listed = stretches.iter().map(|Stretch { ids, oldest, .. }| {
            (ids.start - std::mem::replace(&mut last, ids.start), Ago::new(now, *oldest))
        });
        Report { version: self.version, toggled: self.toggled.clone(), listed: listed.collect(), others }
    }

    pub fn delivered(&mut self, sent_at: Time, report: &Report) {
        if report.version == self.version {
            self.toggled = IdSet::default();
        }
        report.others.iter().for_each(|(ago, devices)| self.told.record(sent_at, ago.before(sent_at), devices));
    }
}

#[derive(Default)]
pub struct Listener {
    version: u8,
    list: IdSet,
}

impl Listener {
    pub fn list(&self) -> &IdSet {
        &self.list
    }

    /// Who has answered since when. `built_at` must not be later than the truth.
    pub fn read(&mut self, built_at: Time, report: Report) -> Vec<(Time, IdSet)> {
        if report.version == self.version.wrapping_add(1) {
            (self.version, self.list) = (report.version, toggle(&self.list, &report.toggled));
        }
        let (mut listed, mut start) = (Vec::new(), 0u32);
        if report.version == self.version {
            // What lies before the first stretch has no date.
            let (mut rest, mut ago) = (self.list.clone(), Ago(u8::MAX));
            for (distance, next) in report.listed {
                start = start.saturating_add(distance);
                listed.push((std::mem::replace(&mut ago, next), rest.intersection(&(0..start).into())));
                rest.remove_run(0..start);
            }
            listed.push((ago, rest));
        }
        listed.into_iter().chain(report.others).map(|(ago, devices)| (ago.before(built_at), devices)).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn through_loss_and_reordering_no_device_looks_fresher_than_it_is_and_the_live_stay_present() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut truth, mut heard) = (Sightings::default(), Sightings::default());
        let (mut teller, mut listener, mut on_the_way) = (Teller::default(), Listener::default(), Vec::new());
        let steady: IdSet = (0..40).map(|device| 3 * device).collect();
        // A set of sightings has only the earliest time of its devices, so each one's own is kept apart.
        let mut answered = [None; 120];
        for now in (0..600).map(|second| second * SECOND) {
            let stray = (now - random.random_range(0..30 * SECOND), IdSet::of(random.random_range(0..120)));
            for (at, devices) in [(now - 2 * SECOND, steady.clone()), stray] {
                truth.record(now, at, &devices);
                devices.iter().for_each(|device| answered[device as usize] = answered[device as usize].max(Some(at)));
            }
            truth.drop_before(now - PRESENT_FOR);
            on_the_way.push((now, teller.report(now, Period::NONE, &truth, &(0..100).into())));
            if on_the_way.len() > 2 {
                let (sent_at, report) = on_the_way.remove(random.random_range(0..2));
                if random.random_bool(0.7) {
                    if random.random_bool(0.7) {
                        teller.delivered(sent_at, &report);
                    }
                    listener.read(sent_at, report).iter().for_each(|(at, devices)| heard.record(now, *at, devices));
                }
            }
            heard.drop_before(now - PRESENT_FOR);
            let is_true = |(at, devices): (Time, &IdSet)| devices.iter().all(|one| answered[one as usize] >= Some(at));
            assert!(heard.groups().all(is_true), "at {now}");
            assert!(now < 60 * SECOND || heard.oldest_of(&steady).is_some(), "at {now}");
        }
    }
}
