//! The order in which a node that has no inbox lists the commands of each issuer.

use std::collections::BTreeMap;

use super::follows;
use crate::{CommandId, CommandLog, StreamId, Time};

/// Where a stream comes among all those of a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    pub place: usize,
    /// It is proved to follow the streams of its issuer from this place on, up to its own.
    pub proved_from: usize,
}

/// One stream, with what dates it. Starts don't overlap, so any of its commands stands for all.
struct Run<'a> {
    stream: StreamId,
    after: &'a [CommandId],
    /// Its first command was issued by about then, and certainly by `issued_by`.
    about: Time,
    issued_by: Time,
    /// Its last was certainly not issued before this.
    earliest: Option<Time>,
}

impl Run<'_> {
    fn names(&self, other: &Self) -> bool {
        let is_of_its_start = |stream: StreamId| stream.incarnation == other.stream.incarnation;
        is_of_its_start(self.stream) || self.after.iter().any(|last| is_of_its_start(last.stream))
    }
}

/// Ids give the order, but for an issuer that has lost its disk, whose epochs start again. There the ages decide.
/// `issued_by` gives a time by which a command had certainly been issued.
pub fn turns(log: &CommandLog, now: Time, issued_by: impl Fn(CommandId) -> Time) -> BTreeMap<StreamId, Turn> {
    let (mut runs, mut next) = (Vec::<Run>::new(), log.first_key_value());
    while let Some((&first, entry)) = next {
        let (stream, end) = (first.stream, first.stream.command(u32::MAX));
        let run = Run {
            stream,
            after: follows(log, stream),
            about: entry.issued.time(),
            issued_by: issued_by(first),
            earliest: end.earliest(log, now),
        };
        let may_be_later = |other: &&Run| other.stream.issuer == stream.issuer && !run.names(other);
        let rivals = runs.iter().rev().take_while(may_be_later).enumerate();
        let passed = rivals.filter(|(_, other)| other.earliest > Some(run.about)).last();
        let place = runs.len() - passed.map_or(0, |(index, _)| index + 1);
        runs.insert(place, run);
        next = log.range(end..).next();
    }
    let mut proved_from = 0;
    let turn = |(place, run): (usize, &Run)| {
        let is_before = |last: &Run| run.names(last) || run.earliest > Some(last.issued_by);
        if !runs[..place].last().is_some_and(|last| last.stream.issuer == run.stream.issuer && is_before(last)) {
            proved_from = place;
        }
        (run.stream, Turn { place, proved_from })
    };
    runs.iter().enumerate().map(turn).collect()
}
