//! The issuer's side of command order: what it names its next command, and what it may sweep.

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::NodeId;

use super::{follows, stream_ends};
use crate::{CommandId, CommandLog, Entry, IdSet, Incarnation, StreamId};

/// So that any set of a stream's numbers, such as its sweep, fits one item. The last batch may add a few hundred.
const STREAM_COMMANDS_MAX: u32 = 4_096;

/// One start of an issuer, as its log shows it.
#[derive(Clone, Copy)]
pub struct Issuing<'a> {
    pub log: &'a CommandLog,
    pub issuer: NodeId,
    pub incarnation: Incarnation,
    /// The last command of this start.
    pub last: Option<CommandId>,
}

impl Issuing<'_> {
    /// The known commands that nothing follows yet.
    fn heads(self) -> Vec<CommandId> {
        let mut followed = BTreeMap::new();
        let mut heads = Vec::new();
        for (&end, _) in stream_ends(self.log, self.issuer) {
            if followed.get(&end.stream) < Some(&end.number) {
                heads.push(end);
            }
            for earlier in follows(self.log, end.stream) {
                let highest = followed.entry(earlier.stream).or_default();
                *highest = earlier.number.max(*highest);
            }
        }
        heads
    }

    /// The next id, and what its header must name. A stream goes on while it follows every known command.
    pub fn next(self) -> (CommandId, Box<[CommandId]>) {
        let heads = self.heads();
        if let Some(last) = self.last.filter(|&last| heads == [last] && last.number < STREAM_COMMANDS_MAX) {
            return (last.stream.command(last.number + 1), Box::default());
        }
        let known = stream_ends(self.log, self.issuer).next().map(|(end, _)| end);
        let epoch = known.into_iter().chain(&self.last).map(|id| id.stream.epoch).max().unwrap_or(0).saturating_add(1);
        (StreamId { issuer: self.issuer, epoch, incarnation: self.incarnation }.command(1), heads.into())
    }

    /// For each stream, the numbers that can go, of those that are long over.
    pub fn sweepable(self, is_long_over: impl Fn(CommandId, &Entry) -> bool) -> BTreeMap<StreamId, IdSet> {
        let (mut over, mut kept) = (BTreeMap::<StreamId, IdSet>::new(), BTreeSet::new());
        for (&id, entry) in self.log.range(CommandId::all_of(self.issuer)) {
            if is_long_over(id, entry) {
                over.entry(id.stream).or_default().insert(id.number);
            } else {
                kept.insert(id.stream);
            }
        }
        // A stream's first command names what comes before it, so it stays while that lies between two commands that may.
        over.retain(|&stream, numbers| {
            if kept.first().is_some_and(|&first| first < stream) && kept.last().is_some_and(|&last| last >= stream) {
                numbers.remove(1);
            }
            !numbers.is_empty()
        });
        over
    }
}
