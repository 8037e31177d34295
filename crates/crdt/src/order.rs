//! Which commands a device puts in its inbox next: each at most once, and each issuer's in the order of issue.

use std::collections::BTreeMap;

use echelon_incident::NodeId;

use crate::{CommandId, CommandLog, Entry, Header, IssuedAt, StreamId, Sweeps, Time};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    Applied,
    /// It can't be shown to be both new and in order, but it stands, so it must be seen.
    Repeat,
}

/// What a device's inbox holds.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Inbox {
    /// For each command in it, a time by which it had been issued: when it entered, or earlier.
    pub entered: BTreeMap<CommandId, Time>,
    /// The start of the last run that found its disk to be old or empty. Anything issued before then may have been
    /// applied already.
    pub doubt_before: Option<Time>,
}

/// For each stream, the highest number that comes before `stream`, as far as the log shows.
fn ancestry(log: &CommandLog, stream: StreamId) -> BTreeMap<StreamId, u32> {
    let mut before = BTreeMap::new();
    let mut unexplored = vec![stream];
    while let Some(stream) = unexplored.pop() {
        for earlier in follows(log, stream) {
            let highest = before.entry(earlier.stream).or_insert_with(|| {
                unexplored.push(earlier.stream);
                0
            });
            *highest = earlier.number.max(*highest);
        }
    }
    before
}

fn follows(log: &CommandLog, stream: StreamId) -> &[CommandId] {
    log.get(&stream.command(1)).map_or(&[], |first| &first.header.after)
}

/// The highest key of each of an issuer's streams, from the last stream to the first.
fn stream_ends<V>(map: &BTreeMap<CommandId, V>, issuer: NodeId) -> impl Iterator<Item = (&CommandId, &V)> {
    let all = CommandId::all_of(issuer);
    let first = *all.start();
    std::iter::successors(map.range(all).next_back(), move |(id, _)| map.range(first..id.stream.command(0)).next_back())
}

impl CommandId {
    /// The issuer's known commands that nothing follows yet. Its next command must come after all of them.
    pub fn heads(log: &CommandLog, issuer: NodeId) -> Vec<Self> {
        let mut followed = BTreeMap::new();
        let mut heads = Vec::new();
        for (&end, _) in stream_ends(log, issuer) {
            if followed.get(&end.stream) < Some(&end.number) {
                heads.push(end);
            }
            for earlier in follows(log, end.stream) {
                let highest = followed.entry(earlier.stream).or_default();
                *highest = earlier.number.max(*highest);
            }
        }
        heads
    }
}

impl Inbox {
    /// The issuer's first command that binds the device and waits for nothing.
    pub fn next(
        &self,
        log: &CommandLog,
        sweeps: &Sweeps,
        issuer: NodeId,
        binds: impl Fn(&Header) -> bool,
    ) -> Option<(CommandId, Delivery)> {
        // How far each stream holds nothing to wait for. A stream follows only lower epochs, so one pass will do.
        let mut clear: BTreeMap<StreamId, u32> = BTreeMap::new();
        let mut due = Vec::new();
        for (&id, entry) in log.range(CommandId::all_of(issuer)) {
            let is_clear = |id: &CommandId| {
                let next = clear.get(&id.stream).map_or(1, |number| number + 1);
                let swept = sweeps.get(&id.stream).and_then(|sweep| sweep.numbers.runs_meeting(next..next + 1).next());
                id.number < swept.map_or(next, |run| run.end)
            };
            let reached = match id.number {
                0 | 1 => entry.header.after.iter().all(is_clear),
                number => is_clear(&id.stream.command(number - 1)),
            };
            if !reached {
                continue;
            }
            let owed = !entry.is_dead() && binds(&entry.header) && !self.entered.contains_key(&id);
            if owed && entry.body.is_some() {
                due.push((id, entry));
            } else if !owed || entry.release.is_some() {
                clear.insert(id.stream, id.number);
            }
        }
        // Several are due at once only if their issuer lost its disk between them.
        let (id, entry) = due.into_iter().min_by_key(|(_, entry)| entry.issued.time())?;
        Some((id, self.delivery(log, id, entry)))
    }

    fn delivery(&self, log: &CommandLog, id: CommandId, entry: &Entry) -> Delivery {
        let issued = entry.issued.known();
        let in_doubt = self.doubt_before.is_some() && issued < self.doubt_before;
        let mut before = ancestry(log, id.stream);
        before.insert(id.stream, id.number);
        // An issuer that lost its disk can't name all that came before, and then only time can tell.
        let in_order = stream_ends(&self.entered, id.issuer()).all(|(last, &entered)| {
            let last_issued_by =
                log.get(last).map_or(entered, |last| entered.min(last.issued.time() + IssuedAt::ERROR_MAX));
            // What has been swept is an hour old, so any issuer of a higher epoch knew of it.
            let is_long_past = !log.contains_key(last) && last.stream.epoch < id.stream.epoch;
            before.get(&last.stream) >= Some(&last.number)
                || (last.stream != id.stream && (issued > Some(last_issued_by) || is_long_past))
        });
        if in_order && !in_doubt { Delivery::Applied } else { Delivery::Repeat }
    }
}
