//! A bounded number of connections, in which a newcomer always gets a place. Whoever holds the most gives one up.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::sync::Notify;

use crate::moment::Moment;

/// A handset that stands still reports every three minutes.
pub const SILENCE_MAX: Duration = Duration::from_secs(200);

pub struct Places {
    most: usize,
    /// Oldest first.
    taken: Mutex<Vec<Weak<Place>>>,
}

/// It is given up when it is dropped.
pub struct Place {
    /// The holder's certificate, or else its address.
    source: Vec<u8>,
    holder: Mutex<Holder>,
    lost: Notify,
}

#[derive(Clone)]
struct Holder {
    uid: Option<String>,
    heard_at: Moment,
}

impl Places {
    pub fn new(most: usize) -> Self {
        Self { most, taken: Mutex::default() }
    }

    pub fn take(&self, source: Vec<u8>) -> Arc<Place> {
        let mut taken = self.taken.lock().expect("no holder panics");
        let mut held: Vec<_> = taken.iter().filter_map(Weak::upgrade).collect();
        if held.len() >= self.most {
            held.remove(least_needed(&held)).lost.notify_one();
        }
        let holder = Mutex::new(Holder { uid: None, heard_at: Moment::now() });
        let place = Arc::new(Place { source, holder, lost: Notify::new() });
        *taken = held.iter().chain([&place]).map(Arc::downgrade).collect();
        place
    }

    /// Of the holders that have named themselves.
    pub fn uids(&self) -> Vec<String> {
        let taken = self.taken.lock().expect("no holder panics");
        taken.iter().filter_map(|place| place.upgrade()?.holder().uid.clone()).collect()
    }
}

/// Of the source with the most places, and its handset with the most, the oldest: that one has been replaced. Where
/// each handset has one, a silent one goes, or else the newest, so that a crowd of new names displaces only itself.
fn least_needed(held: &[Arc<Place>]) -> usize {
    let holders: Vec<_> = held.iter().map(|place| (&place.source, place.holder().clone())).collect();
    let (mut by_source, mut by_handset) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    for (source, holder) in &holders {
        *by_source.entry(source).or_default() += 1;
        *by_handset.entry((source, &holder.uid)).or_default() += 1;
    }
    let ranked = holders.iter().enumerate().max_by_key(|&(index, (source, holder))| {
        let twins = by_handset[&(source, &holder.uid)];
        let is_silent = holder.heard_at.least_age() > SILENCE_MAX;
        (by_source[source], twins, is_silent, (twins > 1).then_some(Reverse(index)), index)
    });
    ranked.map_or(0, |(index, _)| index)
}

impl Place {
    fn holder(&self) -> MutexGuard<'_, Holder> {
        self.holder.lock().expect("no holder panics")
    }

    pub fn heard(&self, uid: Option<String>) {
        *self.holder() = Holder { uid, heard_at: Moment::now() };
    }

    /// Its holder has hung up.
    pub fn vacate(&self) {
        self.holder().uid = None;
    }

    pub fn heard_at(&self) -> Moment {
        self.holder().heard_at
    }

    /// Ends when a newcomer has been given this place.
    pub async fn lost(&self) {
        self.lost.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    /// Which of these holders, each a source and a uid, lose their places in a gateway that has four.
    async fn losers(holders: &[(u8, &str)]) -> Vec<usize> {
        let (places, mut held, mut losers) = (Places::new(4), Vec::new(), Vec::new());
        for &(source, uid) in holders {
            let place = places.take(vec![source]);
            place.heard((!uid.is_empty()).then(|| uid.to_owned()));
            held.push(place);
        }
        for (index, place) in held.iter().enumerate() {
            losers.extend(timeout(Duration::ZERO, place.lost()).await.ok().map(|()| index));
        }
        losers
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_displaces_only_its_own() {
        let crew = (0, "crew");
        assert_eq!(losers(&[crew, (0, "a"), (0, "a"), (0, "a"), (0, "a"), (0, "late")]).await, [1, 2]);
        assert_eq!(losers(&[crew, (0, ""), (0, ""), (0, ""), (0, ""), (0, "late")]).await, [1, 2]);
        assert_eq!(losers(&[crew, (0, "a"), (0, "b"), (0, "c"), (0, "d"), (0, "late")]).await, [3, 4]);
        assert_eq!(losers(&[(1, "a"), (1, "b"), (1, "c"), crew, (1, "d"), (1, "e")]).await, [2, 4]);
    }
}
