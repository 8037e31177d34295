//! The issuer's side of command order: what it names its next command, and what it may sweep.

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use super::{follows, stream_ends};
use crate::{CommandId, CommandLog, Entry, IdSet, Incarnation, StreamId};

/// So that any set of a stream's numbers, such as its sweep, fits one item. The last batch may add a few hundred.
const STREAM_COMMANDS_MAX: u32 = 4_096;
/// A new stream names those that have a standing command, unless there are more than this. Each adds about 8 B to its first command.
const NAMED_MAX: usize = 8;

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

    /// The heads, and the ends of the streams that still stand. Those in between then put nothing in order, and can go whole.
    fn to_name(self, mut heads: Vec<CommandId>) -> Box<[CommandId]> {
        let stands = |end: &CommandId| self.log.range(end.stream.commands()).any(|(_, entry)| !entry.is_dead());
        let ends = stream_ends(self.log, self.issuer).map(|(&end, _)| end);
        let others: Vec<_> = ends.filter(|end| !heads.contains(end)).filter(stands).take(NAMED_MAX + 1).collect();
        if others.len() <= NAMED_MAX {
            heads.extend(others);
        }
        heads.into()
    }

    /// The next id, and what its header must name. A stream goes on while it follows every known command.
    pub fn next(self) -> (CommandId, Box<[CommandId]>) {
        let heads = self.heads();
        if let Some(last) = self.last.filter(|&last| heads == [last] && last.number < STREAM_COMMANDS_MAX) {
            return (last.stream.command(last.number + 1), Box::default());
        }
        let known = stream_ends(self.log, self.issuer).next().map(|(end, _)| end);
        let epoch = known.into_iter().chain(&self.last).map(|id| id.stream.epoch).max().unwrap_or(0).saturating_add(1);
        (StreamId { issuer: self.issuer, epoch, incarnation: self.incarnation }.command(1), self.to_name(heads))
    }

    /// For each stream, the numbers that can go, of those that are long over.
    pub fn sweepable(self, is_long_over: impl Fn(CommandId, &Entry) -> bool) -> BTreeMap<StreamId, IdSet> {
        let (mut over, mut kept) = (BTreeMap::<StreamId, IdSet>::new(), BTreeMap::new());
        for (&id, entry) in self.log.range(CommandId::all_of(self.issuer)) {
            if is_long_over(id, entry) {
                over.entry(id.stream).or_default().insert(id.number);
            } else {
                kept.insert(id.stream, id.number);
            }
        }
        let names_all_before = |stream: StreamId| {
            let named = follows(self.log, stream);
            kept.range(..stream)
                .all(|(&earlier, &last)| named.iter().any(|id| id.stream == earlier && id.number >= last))
        };
        let (first, last_chained) = (kept.keys().next(), kept.keys().rfind(|&&stream| !names_all_before(stream)));
        // A stream's first command names what comes before it, so it stays while it may put two commands in order.
        over.retain(|&stream, numbers| {
            let is_followed = kept.contains_key(&stream) || last_chained.is_some_and(|&last| last > stream);
            if first.is_some_and(|&first| first < stream) && is_followed {
                numbers.remove(1);
            }
            !numbers.is_empty()
        });
        over
    }
}
