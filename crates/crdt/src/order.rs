//! Which commands a device puts in its inbox next: each at most once, and each issuer's in the order of issue.

mod issuing;

use std::collections::{BTreeMap, BTreeSet};

use echelon_incident::NodeId;
pub use issuing::Issuing;
use serde::Serialize;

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
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Inbox {
    /// For each command in it, a time by which it had been issued: when it entered, or earlier.
    pub entered: BTreeMap<CommandId, Time>,
    /// The start of the last run that found its disk to be old or empty. Anything issued before then may have been
    /// applied already.
    doubt_before: Option<Time>,
    /// For each issuer, the last command that was shown to be newer than the doubt. All after it are too, even if
    /// their ages can't show it: the device's clock stands still while it is off.
    past_doubt: BTreeMap<NodeId, CommandId>,
    /// For each issuer that it has caught up with since, the commands that the doubt covers. No other needs an age.
    pub doubted: Doubted,
}

pub type Doubted = BTreeMap<NodeId, BTreeSet<CommandId>>;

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
        reachable(start, |start| self.0.get(&start).into_iter().flatten().copied())
    }

    /// Tells the commands that are known to have been issued before `id`.
    fn before(&self, id: CommandId) -> impl Fn(CommandId) -> bool {
        let (start, starts) = (id.stream.incarnation, self.up_to(id.stream.incarnation));
        move |other| {
            if other.stream.incarnation == start { other < id } else { starts.contains(&other.stream.incarnation) }
        }
    }
}

/// `from`, and all that `next` leads to.
fn reachable<T: Ord + Copy, I: Iterator<Item = T>>(from: T, next: impl Fn(T) -> I) -> BTreeSet<T> {
    let (mut found, mut unexplored) = (BTreeSet::from([from]), vec![from]);
    while let Some(node) = unexplored.pop() {
        unexplored.extend(next(node).filter(|&other| found.insert(other)));
    }
    found
}

fn follows(log: &CommandLog, stream: StreamId) -> &[CommandId] {
    log.get(&stream.command(1)).map_or(&[], |first| &first.header.after)
}

/// Whether an issuer has claimed, at `time` or later, that the start of `id` was on the disk that took over from that of
/// `other`. See [`Issuing::claim`].
fn has_taken_over(log: &CommandLog, succession: &Succession, id: CommandId, other: CommandId, time: Time) -> bool {
    let [ours, theirs] = [id, other].map(|id| succession.up_to(id.stream.incarnation));
    let firsts = || stream_firsts(log, id.issuer());
    // A later stream that names none has lost its header, which may have shown that the other follows the heir too.
    let is_cut_off = |first: &CommandId, entry: &Entry| first.stream.epoch > 1 && entry.header.after.is_empty();
    if firsts().any(|(first, entry)| is_cut_off(first, entry) && theirs.contains(&first.stream.incarnation)) {
        return false;
    }
    let is_late = |start| {
        let mut all = log.range(CommandId::all_of(id.issuer()));
        all.any(|(id, entry)| id.stream.incarnation == start && entry.issued.known() >= Some(time))
    };
    firsts().any(|(first, entry)| {
        entry.header.heir().is_some_and(|heir| ours.contains(&heir) && !theirs.contains(&heir))
            && is_late(first.stream.incarnation)
    })
}

/// The highest key of each of an issuer's streams, from the last stream to the first.
fn stream_ends<V>(map: &BTreeMap<CommandId, V>, issuer: NodeId) -> impl Iterator<Item = (&CommandId, &V)> {
    let all = CommandId::all_of(issuer);
    let first = *all.start();
    std::iter::successors(map.range(all).next_back(), move |(id, _)| map.range(first..id.stream.command(0)).next_back())
}

/// The first command of each of an issuer's streams, from the last stream to the first.
fn stream_firsts(log: &CommandLog, issuer: NodeId) -> impl Iterator<Item = (&CommandId, &Entry)> {
    stream_ends(log, issuer).filter_map(|(end, _)| log.get_key_value(&end.stream.command(1)))
}

impl CommandId {
    /// The latest claim for the start that issued it. See [`Issuing::claim`].
    pub fn claim(self, log: &CommandLog) -> Option<Self> {
        let mut firsts = stream_firsts(log, self.issuer());
        firsts.find(|(_, entry)| entry.header.heir() == Some(self.stream.incarnation)).map(|(&id, _)| id)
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
    pub fn doubt_before(&self) -> Option<Time> {
        self.doubt_before
    }

    /// Returns whether that is news.
    pub fn doubt(&mut self, started_at: Time) -> bool {
        let is_new = self.doubt_before.replace(started_at) != Some(started_at);
        self.past_doubt.retain(|_, _| !is_new);
        self.doubted.retain(|_, _| !is_new);
        is_new
    }

    /// The log must have every header that the issuer had issued before the doubt.
    pub fn narrow_doubt(&mut self, log: &CommandLog, issuer: NodeId) {
        let Some(start) = self.doubt_before else { return };
        let open = log
            .range(CommandId::all_of(issuer))
            .filter(|(id, entry)| !entry.is_dead() && !self.entered.contains_key(id));
        self.doubted.insert(issuer, open.map(|(&id, _)| id).filter(|id| !id.is_issued_since(log, start)).collect());
    }

    pub fn enter(&mut self, id: CommandId, issued_by: Time, is_repeat: bool) {
        self.entered.insert(id, issued_by);
        if !is_repeat && self.doubt_before.is_some_and(|start| issued_by > start) {
            self.past_doubt.insert(id.issuer(), id);
        }
    }

    /// Of the issuer's commands that have left the log, keeps only the last, which is enough to keep the order.
    pub fn forget_swept(&mut self, log: &CommandLog, issuer: NodeId) {
        let gone = self.entered.extract_if(CommandId::all_of(issuer), |id, _| !log.contains_key(id)).last();
        self.entered.extend(gone);
    }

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
        // Starts don't overlap. So one that the inbox has begun loses nothing by going on: a command of another is either
        // later than all of it, or a repeat already.
        let is_begun = |id: CommandId| {
            stream_ends(&self.entered, issuer).any(|(last, _)| last.stream.incarnation == id.stream.incarnation)
        };
        let &(id, entry) =
            due.iter().min_by_key(|&&(id, entry)| (is_behind(id), !is_begun(id), entry.issued.time()))?;
        Some((id, self.delivery(log, &succession, id, entry)))
    }

    fn delivery(&self, log: &CommandLog, succession: &Succession, id: CommandId, entry: &Entry) -> Delivery {
        let is_earlier = succession.before(id);
        let is_past_doubt = self.past_doubt.get(&id.issuer()).is_some_and(|&last| is_earlier(last))
            || self.doubted.get(&id.issuer()).is_some_and(|doubted| !doubted.contains(&id));
        let doubt = self.doubt_before.filter(|&start| !is_past_doubt && !id.is_issued_since(log, start));
        let lasts = || stream_ends(&self.entered, id.issuer());
        let is_overtaken = lasts().any(|(&last, _)| succession.before(last)(id));
        if is_overtaken || doubt.is_some_and(|start| entry.issued.time() < start) {
            return Delivery::Repeat;
        }
        // An issuer that lost its disk can't name all that came before. Until it has, only time can tell.
        let is_in_order = lasts().all(|(&last, &entered)| {
            // A swept command is an hour old. Had it come later, it would have been kept, or its stream would name this one.
            log.get(&last).is_none_or(|entry| {
                let since = entered.min(entry.issued.time() + IssuedAt::ERROR_MAX) + 1;
                is_earlier(last) || id.is_issued_since(log, since) || has_taken_over(log, succession, id, last, since)
            })
        });
        if is_in_order && doubt.is_none() { Delivery::Applied } else { Delivery::Unproven }
    }
}
