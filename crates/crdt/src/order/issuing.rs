//! The issuer's side of command order: what it names its next command, what it has lost, and what it may sweep.

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::NodeId;

use super::{Succession, follows, reachable, stream_ends};
use crate::{CommandId, CommandLog, Entry, Header, IdSet, Incarnation, StreamId, Sweeps};

/// One start of an issuer, as its log shows it.
#[derive(Clone, Copy)]
pub struct Issuing<'a> {
    pub log: &'a CommandLog,
    pub issuer: NodeId,
    pub incarnation: Incarnation,
    /// The last command of this start.
    pub last: Option<CommandId>,
    /// The first earlier start to have issued on this disk since it took the place of a lost one.
    pub heir: Option<Incarnation>,
}

impl<'a> Issuing<'a> {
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
        if let Some(last) = self.last.filter(|&last| heads == [last]) {
            return (last.stream.command(last.number + 1), Box::default());
        }
        (self.open_stream(self.incarnation), heads.into())
    }

    fn open_stream(self, incarnation: Incarnation) -> CommandId {
        let known = stream_ends(self.log, self.issuer).next().map(|(end, _)| end);
        let epoch = known.into_iter().chain(&self.last).map(|id| id.stream.epoch).max().unwrap_or(0).saturating_add(1);
        StreamId { issuer: self.issuer, epoch, incarnation }.command(1)
    }

    /// A start may issue before it knows of earlier ones. When they turn up, it opens a stream that names them, or if it
    /// is over, a later start on its disk does so in its name. This is the first id of that stream, and what it names.
    pub fn owed_succession(self) -> Option<(CommandId, Box<[CommandId]>)> {
        if self.last.is_none() && self.heir.is_none() {
            return None;
        }
        let succession = Succession::of(self.log, self.issuer);
        if let Some(heir) = self.heir.filter(|heir| succession.0.contains_key(heir)) {
            let named = succession.up_to(heir);
            let is_unordered = |start| !named.contains(&start) && !succession.up_to(start).contains(&heir);
            let ends = stream_ends(self.log, self.issuer).map(|(&end, _)| end);
            let after: Box<[_]> = ends.filter(|end| is_unordered(end.stream.incarnation)).collect();
            if !after.is_empty() {
                return Some((self.open_stream(heir), after));
            }
        }
        let named = succession.up_to(self.last?.stream.incarnation);
        succession.0.keys().any(|start| !named.contains(start)).then(|| self.next())
    }

    /// A restart takes the ages of the heir's commands, and naming the starts before it needs word of each. So before it
    /// meets anyone, the next start opens its stream with a claim: that whatever has been issued so far and does not
    /// follow the heir came before it. That needs no names, and has an age.
    pub fn claim(self) -> Option<(CommandId, Header)> {
        let heir = self.heir.filter(|_| self.last.is_none())?;
        let (&end, _) = stream_ends(self.log, self.issuer).find(|(end, _)| end.stream.incarnation == heir)?;
        let after = std::iter::once(end).chain(self.heads().into_iter().filter(|&head| head != end));
        let is_needed = self.log.range(CommandId::all_of(self.issuer)).any(|(_, entry)| entry.standing().is_some());
        is_needed.then(|| (self.open_stream(self.incarnation), Header::claim(self.issuer, after.collect())))
    }

    /// Whether it has issued, and knows of no command of its own from another start.
    pub fn has_no_earlier_start(self) -> bool {
        self.last.is_some()
            && stream_ends(self.log, self.issuer).all(|(id, _)| id.stream.incarnation == self.incarnation)
    }

    /// The commands that it knows it issued, and neither holds nor has released.
    pub fn lost(self, sweeps: &'a Sweeps) -> impl Iterator<Item = CommandId> + 'a {
        let mut ends = BTreeMap::new();
        for (&end, _) in stream_ends(self.log, self.issuer) {
            for id in follows(self.log, end.stream).iter().chain([&end]) {
                let highest = ends.entry(id.stream).or_default();
                *highest = id.number.max(*highest);
            }
        }
        let is_open = |entry: &Entry| entry.body.is_none() && entry.release.is_none() && !entry.is_dead();
        let unswept = ends.into_iter().flat_map(move |(stream, end): (StreamId, u32)| {
            let all = IdSet::from(1..end.saturating_add(1));
            let rest = sweeps.get(&stream).map_or(all.clone(), |sweep| all.minus(&sweep.numbers));
            rest.runs().collect::<Vec<_>>().into_iter().flatten().map(move |number| stream.command(number))
        });
        unswept.filter(move |id| self.log.get(id).is_none_or(is_open))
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
        // A device takes a swept command to be the earlier, unless its stream shows otherwise.
        let succession = Succession::of(self.log, self.issuer);
        over.retain(|&stream, numbers| {
            if kept.first().is_some_and(|&first| first < stream) {
                numbers.remove(1);
            }
            let (earlier, named) = (succession.up_to(stream.incarnation), self.starts_named_by(stream));
            let is_unnamed =
                |kept: &StreamId| earlier.contains(&kept.incarnation) && !named.contains(&kept.incarnation);
            !numbers.is_empty() && !kept.iter().any(is_unnamed)
        });
        over
    }

    /// Its own start, and those of the streams that a device must have gone through to reach it.
    fn starts_named_by(self, stream: StreamId) -> BTreeSet<Incarnation> {
        let streams = reachable(stream, |stream| follows(self.log, stream).iter().map(|earlier| earlier.stream));
        streams.into_iter().map(|stream| stream.incarnation).collect()
    }
}
