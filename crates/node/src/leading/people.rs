//! A roll call, taken apart into what it says of each person and the rest.

use std::collections::BTreeMap;

use echelon_api::{Accounted, LastSeen, NotSafe, Released, RollCall, SafeAnswer, WhyNotSafe};
use serde::{Deserialize, Serialize};

/// The places of the lists that [`lists_of`] begins with. `last_seen` has a row for each name in the first three.
const SOUGHT_LISTS: usize = 3;
pub const APPLIED: usize = 3;
pub const ACCEPTED: usize = 4;
pub const OUTSIDE: usize = 5;

/// A name, and how many others have it first. Two radios may share one.
pub type Who = (String, usize);

/// A row of [`LastSeen`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sighting {
    crew: Option<String>,
    present: bool,
    lat: Option<f64>,
    lon: Option<f64>,
    age_ms: Option<u64>,
    via: Option<String>,
}

/// Its rows have no name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Person {
    /// The places in [`lists_of`] of the lists that it is in.
    pub lists: Vec<usize>,
    not_safe: Option<NotSafe>,
    seen: Option<Sighting>,
    reason: Option<String>,
    accounted: Option<Accounted>,
    pub answer: Option<SafeAnswer>,
    released: Option<Released>,
    outside_age_ms: Option<u64>,
}

impl Person {
    /// All but where, when and in what words, so that thousands are of a few kinds.
    pub fn bare(&self) -> Self {
        let Self { lists, not_safe, seen, accounted, answer, released, .. } = self.clone();
        Self {
            lists,
            not_safe: not_safe.map(|it| NotSafe { silent_ms: None, position: None, position_age_ms: None, ..it }),
            seen: seen.map(|it| Sighting { lat: None, lon: None, age_ms: None, ..it }),
            reason: None,
            accounted: accounted.map(|it| Accounted { text: String::new(), age_ms: None, ..it }),
            answer: answer.map(|it| SafeAnswer {
                text: String::new(),
                people: None,
                position: None,
                age_ms: None,
                ..it
            }),
            released,
            outside_age_ms: None,
        }
    }

    pub fn crews(&mut self) -> impl Iterator<Item = &mut String> {
        let of_row = self.not_safe.iter_mut().flat_map(|it| &mut it.crew);
        of_row.chain(self.seen.iter_mut().flat_map(|it| &mut it.crew))
    }

    /// The gravest are first.
    pub fn gravity(&self) -> impl Ord + use<> {
        let why: Option<WhyNotSafe> = self.not_safe.as_ref().map(|it| it.why);
        let sought = self.lists.first().map_or(SOUGHT_LISTS, |&list| list.min(SOUGHT_LISTS));
        (why.is_none(), why, sought, self.accounted.is_none())
    }
}

/// Every list of names, with `None` for one that was not asked for.
fn lists_of(call: &mut RollCall) -> impl Iterator<Item = Option<&mut Vec<String>>> {
    let sought = [&mut call.unable, &mut call.left, &mut call.pending].map(Some);
    let asked_for = [&mut call.applied_names, &mut call.accepted_names, &mut call.outside_names].map(Option::as_mut);
    let others =
        [&mut call.off_shift, &mut call.shown_unsaved, &mut call.moving, &mut call.maybe_left, &mut call.maybe_targets];
    let of_doubts = call.command.doubts.iter_mut().map(|doubt| &mut doubt.names);
    sought
        .into_iter()
        .chain(asked_for)
        .chain(others.into_iter().chain(call.via.values_mut()).chain(of_doubts).map(Some))
}

#[derive(Default)]
pub struct People(pub BTreeMap<Who, Person>);

impl People {
    /// Gives each row to the first of its name that has none.
    fn give<T>(&mut self, name: String, row: T, place: impl Fn(&mut Person) -> &mut Option<T>) {
        *place(self.first(name, |person| place(person).is_none())) = Some(row);
    }

    fn first(&mut self, name: String, is_free: impl Fn(&mut Person) -> bool) -> &mut Person {
        let mut who = (name, 0);
        while self.0.get_mut(&who).is_some_and(|person| !is_free(person)) {
            who.1 += 1;
        }
        self.0.entry(who).or_default()
    }

    /// It leaves the lists empty, but for one that is in another order than that of its names.
    pub fn take_from(call: &mut RollCall) -> Self {
        use std::mem::take;
        let mut people = Self::default();
        let seen = call.last_seen.as_deref_mut().map(take).unwrap_or_default();
        let mut sightings = (0..seen.crew.len()).map(|at| Sighting {
            crew: seen.crew[at].map(|crew| seen.crews[crew as usize].clone()),
            present: seen.present[at],
            lat: seen.lat[at],
            lon: seen.lon[at],
            age_ms: seen.age_ms[at],
            via: seen.via.get(at).cloned().flatten(),
        });
        let mut outside_ages = call.outside_age_ms.as_mut().map(take).unwrap_or_default().into_iter();
        for (list, names) in lists_of(call).enumerate() {
            for name in names.filter(|names| list <= OUTSIDE || names.is_sorted()).map(take).unwrap_or_default() {
                let seen = if list < SOUGHT_LISTS { sightings.next() } else { None };
                let is_elsewhere = |it: &Person| seen.is_some() && it.seen.is_some() && it.seen != seen;
                let person = people.first(name, |it| !it.lists.contains(&list) && !is_elsewhere(it));
                person.lists.push(list);
                person.seen = seen.or(person.seen.take());
                if list == OUTSIDE {
                    person.outside_age_ms = outside_ages.next().flatten();
                }
            }
        }
        for mut row in call.not_safe.iter_mut().flat_map(take) {
            people.give(take(&mut row.device), row, |it| &mut it.not_safe);
        }
        for mut row in call.accounted.iter_mut().flat_map(take) {
            people.give(take(&mut row.device), row, |it| &mut it.accounted);
        }
        for mut row in call.safe_answers.iter_mut().flat_map(take) {
            people.give(take(&mut row.device), row, |it| &mut it.answer);
        }
        for mut row in take(&mut call.released) {
            people.give(take(&mut row.device), row, |it| &mut it.released);
        }
        take(&mut call.reasons).into_iter().for_each(|(name, reason)| people.give(name, reason, |it| &mut it.reason));
        people
    }

    /// The reverse.
    pub fn put_into(self, call: &mut RollCall) {
        let (mut sightings, mut outside_ages) = (Vec::new(), Vec::new());
        let mut lists = Vec::from_iter(lists_of(call));
        for ((name, _), person) in &self.0 {
            for &list in &person.lists {
                lists.get_mut(list).into_iter().flatten().for_each(|names| names.push(name.clone()));
                sightings.extend((list < SOUGHT_LISTS).then(|| (list, person.seen.clone().unwrap_or_default())));
                outside_ages.extend((list == OUTSIDE).then_some(person.outside_age_ms));
            }
        }
        for ((name, _), Person { not_safe, reason, accounted, answer, released, .. }) in self.0 {
            let device = || name.clone();
            add(&mut call.not_safe, not_safe.map(|row| NotSafe { device: device(), ..row }));
            add(&mut call.accounted, accounted.map(|row| Accounted { device: device(), ..row }));
            add(&mut call.safe_answers, answer.map(|row| SafeAnswer { device: device(), ..row }));
            call.released.extend(released.map(|row| Released { device: device(), ..row }));
            call.reasons.extend(reason.map(|reason| (name, reason)));
        }
        call.not_safe.iter_mut().for_each(|rows| rows.sort_by_key(|row| row.why));
        add(&mut call.outside_age_ms, outside_ages);
        if let Some(columns) = &mut call.last_seen {
            sightings.sort_by_key(|&(list, _)| list);
            **columns = in_columns(sightings.into_iter().map(|(_, seen)| seen));
        }
    }
}

/// Nothing is added to a list that was not asked for.
fn add<T>(list: &mut Option<Vec<T>>, more: impl IntoIterator<Item = T>) {
    if let Some(list) = list {
        list.extend(more);
    }
}

fn in_columns(sightings: impl Iterator<Item = Sighting>) -> LastSeen {
    let mut columns = LastSeen::default();
    for Sighting { crew, present, lat, lon, age_ms, via } in sightings {
        let has_crew = crew.is_some();
        columns.crews.extend(crew.filter(|crew| columns.crews.last() != Some(crew)));
        columns.crew.push(has_crew.then(|| columns.crews.len() as u32 - 1));
        columns.present.push(present);
        columns.lat.push(lat);
        columns.lon.push(lon);
        columns.age_ms.push(age_ms);
        columns.via.push(via);
    }
    if columns.via.iter().all(Option::is_none) {
        columns.via.clear();
    }
    columns
}
