//! Which commands a device puts in its inbox next: each at most once, and each issuer's in the order of issue.

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::NodeId;

use crate::{CommandId, CommandLog, Entry, Header, Incarnation, IssuedAt, StreamId, Sweeps, Time};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    Applied,
    /// It may have been applied before, or a later one has been. But it stands, so it must be seen.
    Repeat,
    /// A repeat, unless word that may still be on its way shows it to be new and in order.
    Unproven,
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

/// What a log shows of the order of one issuer's starts. One that names a command of another began after that ended.
struct Succession(BTreeMap<Incarnation, BTreeSet<Incarnation>>);

impl Succession {
    fn of(log: &CommandLog, issuer: NodeId) -> Self {
        let mut named: BTreeMap<Incarnation, BTreeSet<Incarnation>> = BTreeMap::new();
        for (end, _) in stream_ends(log, issuer) {
            let earlier = follows(log, end.stream).iter().map(|earlier| earlier.stream.incarnation);
            named.entry(end.stream.incarnation).or_default().extend(earlier);
        }
        Self(named)
    }

    /// A start, and all that are known to have come before it.
    fn up_to(&self, start: Incarnation) -> BTreeSet<Incarnation> {
        let (mut found, mut unexplored) = (BTreeSet::from([start]), vec![start]);
        while let Some(start) = unexplored.pop() {
            unexplored.extend(self.0.get(&start).into_iter().flatten().filter(|&&earlier| found.insert(earlier)));
        }
        found
    }

    /// Tells the commands that are known to have been issued before `id`.
    fn before(&self, id: CommandId) -> impl Fn(CommandId) -> bool {
        let (start, starts) = (id.stream.incarnation, self.up_to(id.stream.incarnation));
        move |other| {
            if other.stream.incarnation == start { other < id } else { starts.contains(&other.stream.incarnation) }
        }
    }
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

    /// Whether the log shows this command's start to have come after every other start of its issuer in it.
    pub fn is_of_last_start(self, log: &CommandLog) -> bool {
        let succession = Succession::of(log, self.issuer());
        let known = succession.up_to(self.stream.incarnation);
        succession.0.keys().all(|start| known.contains(start))
    }

    /// Whether it is known to have been issued at `time` or later: by its own age, or that of an earlier command.
    pub fn is_issued_since(self, log: &CommandLog, time: Time) -> bool {
        let is_late = |entry: &Entry| entry.issued.known() >= Some(time);
        log.get(&self).is_some_and(is_late) || {
            let succession = Succession::of(log, self.issuer());
            let is_earlier = succession.before(self);
            log.range(Self::all_of(self.issuer())).any(|(&other, entry)| is_late(entry) && is_earlier(other))
        }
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
        if due.is_empty() {
            return None;
        }
        // Several are due at once only if their issuer lost its disk between them.
        let succession = Succession::of(log, issuer);
        let is_behind = |id| due.iter().map(|&(other, _)| other).any(succession.before(id));
        let &(id, entry) = due.iter().min_by_key(|&&(id, entry)| (is_behind(id), entry.issued.time()))?;
        Some((id, self.delivery(log, &succession, id, entry)))
    }

    fn delivery(&self, log: &CommandLog, succession: &Succession, id: CommandId, entry: &Entry) -> Delivery {
        let doubt = self.doubt_before.filter(|&start| !id.is_issued_since(log, start));
        let lasts = || stream_ends(&self.entered, id.issuer());
        let is_overtaken = lasts().any(|(&last, _)| succession.before(last)(id));
        if is_overtaken || doubt.is_some_and(|start| entry.issued.time() < start) {
            return Delivery::Repeat;
        }
        // An issuer that lost its disk can't name all that came before. Until it has, only time can tell.
        let is_earlier = succession.before(id);
        let is_in_order = lasts().all(|(&last, &entered)| {
            let issued_by =
                log.get(&last).map_or(entered, |last| entered.min(last.issued.time() + IssuedAt::ERROR_MAX));
            // What has been swept is an hour old, so any issuer of a higher epoch knew of it.
            let is_long_past = !log.contains_key(&last) && last.stream.epoch < id.stream.epoch;
            is_earlier(last) || is_long_past || id.is_issued_since(log, issued_by + 1)
        });
        if is_in_order && doubt.is_none() { Delivery::Applied } else { Delivery::Unproven }
    }
}
