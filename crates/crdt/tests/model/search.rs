//! A breadth-first search of every reachable world, which gives a shortest path to any broken promise.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Deref;
use std::rc::Rc;

use echelon_crdt::fingerprint;
use rustc_hash::FxHashMap;
use serde::{Serialize, Serializer};

use crate::promises::Broken;
use crate::world::{Rules, Step, World};

/// A part of a world that is shared, with its hash, among all the worlds in which it is the same.
#[derive(Clone)]
pub struct Shared<T>(Rc<(T, u64)>);

impl<T: Clone + Serialize> Shared<T> {
    pub fn new(value: T) -> Self {
        let hash = fingerprint(&value);
        Self(Rc::new((value, hash)))
    }

    pub fn edit<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        let (value, hash) = Rc::make_mut(&mut self.0);
        let result = change(value);
        *hash = fingerprint(value);
        result
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T> Serialize for Shared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.1.to_le_bytes().serialize(serializer)
    }
}

#[derive(Debug, Default)]
pub struct Counts {
    pub states: usize,
    pub transitions: usize,
    /// States in which the nodes have nothing left to do.
    pub settled: usize,
    pub with_a_repeat: usize,
}

pub fn search(rules: &Rules) -> Result<Counts, (Broken, Vec<Step>)> {
    let start = World::new(rules);
    // Worlds are told apart by a 64-bit hash. Among ten million, the chance that any is missed is 3 in a million.
    let mut came_from = FxHashMap::from_iter([(fingerprint(&start), None)]);
    let mut queue = VecDeque::from([start]);
    let mut counts = Counts::default();
    while let Some(world) = queue.pop_front() {
        let hash = fingerprint(&world);
        let work = world.work(rules);
        if work.is_empty() {
            counts.settled += 1;
            world.check_settled().map_err(|broken| (broken, path(&came_from, hash, None)))?;
        }
        counts.with_a_repeat += usize::from(world.history.has_repeat());
        for step in work.into_iter().chain(world.choices(rules)) {
            counts.transitions += 1;
            let mut next = world.clone();
            next.take(rules, step).map_err(|broken| (broken, path(&came_from, hash, Some(step))))?;
            let next_hash = fingerprint(&next);
            assert_ne!(next_hash, hash, "{step:?} changed nothing, and would keep the world from settling");
            if let Entry::Vacant(unseen) = came_from.entry(next_hash) {
                unseen.insert(Some((hash, step)));
                queue.push_back(next);
            }
        }
    }
    Ok(Counts { states: came_from.len(), ..counts })
}

fn path(came_from: &FxHashMap<u64, Option<(u64, Step)>>, end: u64, last: Option<Step>) -> Vec<Step> {
    let backwards = std::iter::successors(came_from[&end], |(hash, _)| came_from[hash]).map(|(_, step)| step);
    let mut steps: Vec<Step> = last.into_iter().chain(backwards).collect();
    steps.reverse();
    steps
}
