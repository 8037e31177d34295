//! A roll call as it crosses the air. The radio has the roster, so each person is a character that says what kind of row theirs is.
//!
//! That keeps every count and every list whole. Positions, ages and words follow for as many as there is room for, the gravest first.

use std::collections::BTreeMap;

use echelon_api::{Doubt, RollCall};
use echelon_crdt::{IdSet, fingerprint};
use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use super::people::{People, Person};
use crate::replica::Replica;

/// So many have their details, however long those are.
const DETAILED_MIN: usize = 8;
/// The character of the first kind. JSON escapes few above it.
const FIRST_KIND: u32 = '#' as u32;

#[derive(Clone, Serialize, Deserialize)]
pub struct Folded {
    /// The people are these radios, and then those whose names are spelled out.
    radios: IdSet,
    names: Vec<String>,
    /// Of the names and home crews of the radios that are in any list.
    check: u32,
    /// The first is that of a radio in no list. A crew with no name is the radio's home.
    kinds: Vec<Person>,
    /// Each person's place in `kinds`.
    people: String,
    /// By the places of the people.
    details: Vec<(usize, Person)>,
}

/// What both ends know of a radio.
fn name_and_home(replica: &Replica, radio: NodeId) -> (String, String) {
    (replica.name(radio), replica.tree().parent(radio).map(|crew| replica.name(crew)).unwrap_or_default())
}

/// A roll call that has yet to be cut to its size.
pub struct Folding {
    rest: RollCall,
    /// It has no details.
    folded: Folded,
    /// Each person who has any, with a name and a place. The gravest are first.
    details: Vec<(String, usize, Person)>,
}

impl Folding {
    /// `radios` are those that the reader can name.
    pub fn new(replica: &Replica, radios: IdSet, mut call: RollCall) -> Self {
        let (People(mut people), mut rows, mut known) = (People::take_from(&mut call), Vec::new(), Vec::new());
        for (name, home) in radios.iter().map(|radio| name_and_home(replica, NodeId(radio))) {
            let mut person = people.remove(&(name.clone(), 0)).unwrap_or_default();
            person.crews().filter(|crew| **crew == home).for_each(String::clear);
            known.extend((person != Person::default()).then(|| (name.clone(), home)));
            rows.push((name, person));
        }
        let names = Vec::from_iter(people.keys().map(|(name, _)| name.clone()));
        rows.extend(people.into_iter().map(|((name, _), person)| (name, person)));

        let (kinds, check) = (vec![Person::default()], fingerprint(&known) as u32);
        let mut folded = Folded { radios, names, check, kinds, people: String::new(), details: Vec::new() };
        let mut details = Vec::new();
        for (place, (name, person)) in rows.into_iter().enumerate() {
            let bare = person.bare();
            details.extend((person != bare).then_some((name, place, person)));
            let kind = folded.kinds.iter().position(|kind| *kind == bare).unwrap_or_else(|| {
                folded.kinds.push(bare);
                folded.kinds.len() - 1
            });
            folded.people.extend(char::from_u32(FIRST_KIND + kind as u32));
        }
        details.sort_by(|a, b| (a.2.gravity(), &a.0).cmp(&(b.2.gravity(), &b.0)));
        Self { rest: call, folded, details }
    }

    /// With the details of as many as `fits` allows, from the person named `from` or else the first.
    pub fn cut<T>(&self, from: Option<&str>, make: impl Fn(RollCall, Folded) -> T, fits: impl Fn(&T) -> bool) -> T {
        let first = self.details.iter().position(|(name, ..)| Some(name.as_str()) == from).unwrap_or(0);
        let left = self.details.len() - first;
        let with = |count: usize| {
            let (mut call, page) = (self.rest.clone(), &self.details[first..][..count]);
            if count < self.details.len() {
                let next = self.details.get(first + count).map(|(name, ..)| name.clone());
                let text = format!(
                    "Everyone is counted and listed, but only {count} have their positions, ages and words here, as these came by \
                     radio.{}",
                    next.as_ref().map(|name| format!(" For more, read on from {name}.")).unwrap_or_default()
                );
                call.command.doubts.push(Doubt::new("abridged", text).about(next));
            }
            let details = page.iter().map(|(_, place, person)| (*place, person.clone())).collect();
            make(call, Folded { details, ..self.folded.clone() })
        };
        // Each try costs as much as it holds, so they grow by quarters.
        let more = |&count: &usize| (count < left).then(|| left.min(count + count.div_ceil(4)));
        let least = left.min(DETAILED_MIN);
        std::iter::successors(Some(least), more).map(with).take_while(fits).last().unwrap_or_else(|| with(least))
    }
}

impl Folded {
    /// Puts the people back. If this node names them otherwise than the relay does, it gives the radios that must be spelled out.
    pub fn unfold(self, replica: &Replica, call: &mut RollCall) -> Result<(), IdSet> {
        let radios = self.radios.iter().map(|radio| Ok(NodeId(radio))).chain(self.names.into_iter().map(Err));
        let mut details = BTreeMap::from_iter(self.details);
        let (mut people, mut known, mut listed) = (People::default(), Vec::new(), IdSet::default());
        for (place, (radio, kind)) in radios.zip(self.people.chars()).enumerate() {
            let kind = (kind as u32).checked_sub(FIRST_KIND).filter(|&kind| kind > 0);
            let bare = || self.kinds.get(kind? as usize).cloned();
            let Some(mut person) = details.remove(&place).or_else(bare) else { continue };
            let name = radio.map(|radio| {
                let (name, home) = name_and_home(replica, radio);
                person.crews().filter(|crew| crew.is_empty()).for_each(|crew| crew.clone_from(&home));
                listed.insert(radio.0);
                known.push((name.clone(), home));
                name
            });
            people.0.insert((name.unwrap_or_else(|spelled| spelled), place), person);
        }
        if fingerprint(&known) as u32 != self.check {
            // The fewest that may be at fault are tried first.
            let all_but =
                |is_sound: &dyn Fn(NodeId) -> bool| listed.iter().filter(|&it| !is_sound(NodeId(it))).collect();
            let suspects: [IdSet; 2] =
                [all_but(&|radio| replica.listing(radio).is_some()), all_but(&|radio| replica.tree().is_listed(radio))];
            return Err(suspects.into_iter().find(|radios| !radios.is_empty()).unwrap_or(self.radios));
        }
        people.put_into(call);
        Ok(())
    }
}
