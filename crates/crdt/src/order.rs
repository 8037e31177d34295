//! Which command a device puts in its inbox next, and whether it can prove that command new, in order and unexpired.
//!
//! Any start may be from an old disk, and nothing on a disk can show that it is not. So a command is proved new only by
//! having been issued after this start. What can't be proved is a repeat.
//!
//! It is in order if no earlier command is missing, and each in the inbox is earlier by its stream or by its age. It is
//! unexpired if it stands at the greatest age that it can have. Each link widens the bounds on that age, and none
//! narrows them.

mod issuing;
mod sequence;

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::NodeId;
pub use issuing::Issuing;
pub use sequence::{Turn, turns};
use serde::Serialize;

use crate::{CommandId, CommandLog, Entry, IdSet, Incarnation, Join, SECOND, StreamId, Time};

/// Ages are measured on other nodes' clocks, which may run slow by one part in this many.
const DRIFT: Time = 1_000;

/// What a device can't prove of a command.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    BeforeStart,
    OrderUnknown,
    AgeUnknown,
}

/// Some numbers of some streams.
pub type Numbers = BTreeMap<StreamId, IdSet>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Next {
    Nothing,
    /// The next command follows these, which may bind the device and have not come.
    Waits(Numbers),
    /// With a doubt, it is a repeat.
    Enters(CommandId, Option<Doubt>),
}

/// What a device holds at one moment.
pub struct Holdings<'a> {
    pub log: &'a CommandLog,
    pub now: Time,
    /// Whether a command is for the device, where it is now.
    pub binds: &'a dyn Fn(CommandId, &Entry) -> bool,
    /// The numbers of a stream that have been swept, or are known to be for others.
    pub needless: &'a dyn Fn(StreamId) -> IdSet,
}

/// What a device's inbox holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Inbox {
    started_at: Time,
    /// For each command in it, a time by which it had been issued.
    entered: BTreeMap<CommandId, Time>,
    /// The commands that no node in reach could bring when they were awaited.
    out_of_reach: Numbers,
    /// Those that their issuer says it has lost with a disk.
    lost: Numbers,
}

/// The highest key of each of an issuer's streams, from the last stream to the first.
fn stream_ends<V>(map: &BTreeMap<CommandId, V>, issuer: NodeId) -> impl Iterator<Item = (&CommandId, &V)> {
    let all = CommandId::all_of(issuer);
    let first = *all.start();
    std::iter::successors(map.range(all).next_back(), move |(id, _)| map.range(first..id.stream.command(0)).next_back())
}

fn follows(log: &CommandLog, stream: StreamId) -> &[CommandId] {
    log.get(&stream.command(1)).map_or(&[], |first| &first.header.after)
}

/// The commands that an issuer knew of as it issued one.
struct Past {
    /// The last number of each stream.
    lasts: BTreeMap<StreamId, u32>,
    starts: BTreeSet<Incarnation>,
}

impl Past {
    fn of(log: &CommandLog, id: CommandId) -> Self {
        let mut lasts = BTreeMap::from([(id.stream, id.number - 1)]);
        let mut unexplored = vec![id.stream];
        while let Some(stream) = unexplored.pop() {
            for earlier in follows(log, stream) {
                unexplored.extend((!lasts.contains_key(&earlier.stream)).then_some(earlier.stream));
                let last = lasts.entry(earlier.stream).or_default();
                *last = earlier.number.max(*last);
            }
        }
        Self { starts: lasts.keys().map(|stream| stream.incarnation).collect(), lasts }
    }

    /// Whether `other` was issued before `id`, whose past this is. Starts don't overlap, so one that knew of another's
    /// command came after all of that start.
    fn shows(&self, other: CommandId, id: CommandId) -> bool {
        if other.stream.incarnation == id.stream.incarnation {
            other < id
        } else {
            self.starts.contains(&other.stream.incarnation)
        }
    }
}

/// Of one command from each of an issuer's streams, in the order of their ids, the first whose past shows none of the others.
/// It takes one pass over the streams, as each names only earlier ones.
fn first_of<'a>(log: &CommandLog, issuer: NodeId, due: &[(CommandId, &'a Entry)]) -> Option<(CommandId, &'a Entry)> {
    let mut first_by_start = BTreeMap::new();
    due.iter().for_each(|&(id, _)| _ = first_by_start.entry(id.stream.incarnation).or_insert(id));
    let streams: Vec<StreamId> = stream_ends(log, issuer).map(|(id, _)| id.stream).collect();
    let mut later = BTreeSet::new();
    for &stream in streams.iter().rev() {
        let is_due = |start| start != stream.incarnation && first_by_start.contains_key(&start);
        if follows(log, stream).iter().any(|last| is_due(last.stream.incarnation) || later.contains(&last.stream)) {
            later.insert(stream);
        }
    }
    // Only an issuer that lost its disk has streams that name no order.
    due.iter().copied().min_by_key(|&(id, entry)| {
        (later.contains(&id.stream) || first_by_start[&id.stream.incarnation] < id, entry.issued.time())
    })
}

impl CommandId {
    /// It was certainly not issued before this, by its own age or that of an earlier command of its stream.
    pub fn earliest(self, log: &CommandLog, now: Time) -> Option<Time> {
        let earliest =
            log.range(self.stream.command(0)..=self).filter_map(|(_, entry)| entry.issued.earliest()).max()?;
        Some(earliest - (now - earliest).max(0) / DRIFT)
    }
}

impl Inbox {
    pub fn new(started_at: Time) -> Self {
        Self { started_at, ..Self::default() }
    }

    pub fn has(&self, id: CommandId) -> bool {
        self.entered.contains_key(&id)
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = CommandId> + '_ {
        self.entered.keys().copied()
    }

    pub fn enter(&mut self, id: CommandId, issued_by: Time) {
        self.entered.insert(id, issued_by);
    }

    /// For an entry that has yet to be saved.
    pub fn take_back(&mut self, id: CommandId) {
        self.entered.remove(&id);
    }

    /// Later commands wait for these no longer.
    pub fn give_up(&mut self, stream: StreamId, numbers: &IdSet, is_lost: bool) {
        let all = if is_lost { &mut self.lost } else { &mut self.out_of_reach };
        all.entry(stream).or_default().join(numbers);
    }

    /// The issuer's commands are worth waiting for again.
    pub fn regain(&mut self, issuer: NodeId) {
        self.out_of_reach.retain(|stream, _| stream.issuer != issuer);
    }

    /// Of a stream's swept commands, keeps only the last, and only if it bears on this start's order.
    pub fn forget_swept(&mut self, stream: StreamId, swept: &IdSet) {
        let last = self.entered.extract_if(stream.commands(), |id, _| swept.contains(id.number)).last();
        self.entered.extend(last.filter(|&(_, issued_by)| issued_by > self.started_at));
    }

    /// The issuer's first command that binds the device and is not in the inbox.
    pub fn next(&self, held: &Holdings, issuer: NodeId) -> Next {
        let is_owed = |id: CommandId, entry: &Entry| {
            let is_over = entry.is_dead() || entry.expires_at().is_some_and(|at| at <= held.now);
            !is_over && !self.has(id) && (held.binds)(id, entry)
        };
        let mut last_stream = None;
        let due = held.log.range(CommandId::all_of(issuer));
        let due = due.filter(|&(&id, entry)| {
            let is_first = last_stream != Some(id.stream) && entry.body.is_some() && is_owed(id, entry);
            last_stream = if is_first { Some(id.stream) } else { last_stream };
            is_first
        });
        let due: Vec<_> = due.map(|(&id, entry)| (id, entry)).collect();
        let Some((id, entry)) = (!due.is_empty()).then(|| first_of(held.log, issuer, &due)).flatten() else {
            return Next::Nothing;
        };
        let past = Past::of(held.log, id);

        let (mut awaited, mut passes_one) = (Numbers::new(), false);
        for (&stream, &last) in &past.lasts {
            let here = held.log.range(stream.command(0)..=stream.command(last));
            let here = here.filter(|&(&id, entry)| !is_owed(id, entry)).map(|(id, _)| id.number);
            let absent = IdSet::from(1..last + 1).minus(&here.collect());
            if absent.is_empty() {
                continue;
            }
            let missing = absent.minus(&(held.needless)(stream));
            let unless_in =
                |all: &Numbers, numbers: &IdSet| all.get(&stream).map_or(numbers.clone(), |these| numbers.minus(these));
            let unlost = unless_in(&self.lost, &missing);
            // A later start that has lost a command gave its own without it.
            passes_one |= !(if stream.incarnation == id.stream.incarnation { &missing } else { &unlost }).is_empty();
            let in_reach = unless_in(&self.out_of_reach, &unlost);
            awaited.extend((!in_reach.is_empty()).then_some((stream, in_reach)));
        }
        if !awaited.is_empty() {
            return Next::Waits(awaited);
        }
        Next::Enters(id, self.doubt(held, id, entry, &past).or(passes_one.then_some(Doubt::OrderUnknown)))
    }

    fn doubt(&self, held: &Holdings, id: CommandId, entry: &Entry, past: &Past) -> Option<Doubt> {
        let Some(earliest) = id.earliest(held.log, held.now) else {
            let is_old = entry.header.expires_s.is_none() && entry.issued.time() <= self.started_at;
            return Some(if is_old { Doubt::BeforeStart } else { Doubt::AgeUnknown });
        };
        let is_earlier = |(&last, &issued_by): (&CommandId, &Time)| {
            // Numbers are signed and ages are not, so within one start only numbers count.
            let is_of_another_start = last.stream.incarnation != id.stream.incarnation;
            past.shows(last, id) || (is_of_another_start && issued_by < earliest)
        };
        if entry.header.expires_s.is_some_and(|seconds| earliest + Time::from(seconds) * SECOND <= held.now) {
            Some(Doubt::AgeUnknown)
        } else if earliest <= self.started_at {
            Some(Doubt::BeforeStart)
        } else {
            (!stream_ends(&self.entered, id.issuer()).all(is_earlier)).then_some(Doubt::OrderUnknown)
        }
    }
}
