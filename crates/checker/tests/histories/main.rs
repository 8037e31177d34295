//! The checker accepts what the promises allow, and rejects each way of breaking them.

mod alerts;
mod allowed;
mod areas;
mod broken_commands;
mod broken_events;
mod broken_pictures;
mod currency;
mod deadlines;
mod deputy;
mod files;
mod following;
mod good_news;
mod maydays;
mod measures;
mod messages;
mod model;
mod moves;
mod presence;
mod reach;
mod repeats;
mod reshaping;
mod roll_calls;
mod routes;
mod seeming;
mod sight;
mod thefts;
mod units;
mod verdicts;
mod whole_roll_calls;
mod write_offs;

use std::ops::{Range, RangeBounds};

use echelon_api::{Command, CommandState, Event, EventClass, InboxEntry, Issued, NewCommand, Reply, Request, RollCall};
use echelon_checker::history::{Disk, Entry, Micros, Outcome, Record};
use echelon_checker::{Checker, Promise, Report};

/// The model's history, to be altered.
struct History(Vec<Record>);

/// Runs `$body` on each reply of one kind that a node gave within some times, of which there must be one.
macro_rules! alter {
    ($history:ident, $node:expr, $times:expr, $kind:ident($reply:ident) => $body:expr) => {
        let mut replies = $history.replies($node, $times);
        replies.retain(|reply| matches!(reply, echelon_api::Reply::$kind(_)));
        assert!(!replies.is_empty(), "nothing to alter");
        for reply in replies {
            if let echelon_api::Reply::$kind($reply) = reply {
                $body;
            }
        }
    };
}
pub(crate) use alter;

/// In place of a node's name.
const EVERY_NODE: &str = "";

impl History {
    fn new() -> Self {
        Self::of(model::Plot::default())
    }

    fn of(plot: model::Plot) -> Self {
        Self(model::story(plot))
    }

    fn add(&mut self, records: impl IntoIterator<Item = Record>) {
        self.0.extend(records);
        self.0.sort_by_key(|record| record.at_us);
    }

    fn note(&mut self, at_us: Micros, entry: Entry) {
        self.add([Record { at_us, entry }]);
    }

    fn restart(&mut self, node: &str, killed: Micros, started: Micros, disk: Disk) {
        self.note(killed, Entry::Killed { node: node.into() });
        self.note(started, Entry::Started { node: node.into(), disk });
    }

    /// Cuts the way from each of some nodes to each of others, for a time.
    fn cut(&mut self, from: &[&str], to: &[&str], times: Range<Micros>) {
        for (at, up) in [(times.start, false), (times.end, true)] {
            for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
                self.note(at, Entry::Link { from: from.into(), to: to.into(), up });
            }
        }
    }

    fn cut_both_ways(&mut self, some: &[&str], others: &[&str], times: Range<Micros>) {
        self.cut(some, others, times.clone());
        self.cut(others, some, times);
    }

    /// Makes again, at another time, the last read of a node that `is_wanted`.
    fn read_again(&mut self, node: &str, at: Micros, is_wanted: impl Fn(&Reply) -> bool) {
        let found = self.0.iter().rev().find_map(|record| match &record.entry {
            Entry::Read { node: read, request, outcome: Outcome::Reply(reply), .. }
                if read == node && is_wanted(reply) =>
            {
                Some(model::read(at, node, request.clone(), reply.clone()))
            }
            _ => None,
        });
        self.add([found.unwrap()]);
    }

    fn replies(&mut self, name: &str, times: impl RangeBounds<Micros>) -> Vec<&mut Reply> {
        let entries = self.0.iter_mut().filter(|record| times.contains(&record.at_us)).map(|record| &mut record.entry);
        let replies = entries.filter_map(|entry| match entry {
            Entry::Read { node, outcome: Outcome::Reply(reply), .. } if node == name || name == EVERY_NODE => {
                Some(reply)
            }
            _ => None,
        });
        replies.collect()
    }

    /// The request and outcome of the write sent at `at`.
    fn write_at(&mut self, at: Micros) -> (&mut Request, &mut Outcome) {
        let (mut request, mut outcome) = (None, None);
        for record in &mut self.0 {
            match &mut record.entry {
                Entry::Call { id, request: found, .. } if *id == at => request = Some(found),
                Entry::Return { id, outcome: found } if *id == at => outcome = Some(found),
                _ => {}
            }
        }
        request.zip(outcome).unwrap()
    }

    /// Replaces all that a device's inbox showed: each entry comes at its time, and all again at the check.
    fn set_inbox(&mut self, device: &str, entries: &[(Micros, InboxEntry)]) {
        self.0.retain(
            |record| !matches!(&record.entry, Entry::Read { node, request: Request::Inbox(_), .. } if node == device),
        );
        self.add(entries.iter().map(|(at, entry)| model::inbox_page(*at, device, false, vec![entry.clone()])));
        let all = entries.iter().map(|(_, entry)| entry.clone()).collect();
        self.add([model::inbox_page(model::CHECK + model::s(1), device, true, all)]);
    }

    /// Puts an entry in a device's inbox, among the others by its time.
    fn deliver(&mut self, device: &str, at: Micros, entry: InboxEntry) {
        let mut entries = self.inbox(device);
        entries.insert(entries.partition_point(|known| known.0 <= at), (at, entry));
        self.set_inbox(device, &entries);
    }

    /// Issues the command of an entry, and gives it as a list would show it.
    fn issue(&mut self, at: Micros, entry: &InboxEntry, target: &str, expires_s: u32) -> Command {
        let InboxEntry { id, issuer, kind, text, to, .. } = entry.clone();
        let command =
            NewCommand { to: to.clone(), expires_s: Some(expires_s), ..NewCommand::new(kind, target, text.clone()) };
        let issued = Reply::Issued(Issued {
            id: id.clone(),
            issuer: issuer.clone(),
            devices: None,
            others_inside: None,
            rivals: Vec::new(),
        });
        self.add(model::write(at, &issuer, Request::Issue { command, key: None }, Outcome::Reply(issued)));
        Command {
            id,
            issuer,
            kind,
            target: target.into(),
            text,
            to,
            state: CommandState::Standing,
            unmoved: None,
            note: None,
            doubts: Vec::new(),
            area: None,
            spared: false,
            zone: None,
            by: None,
            replaces: Vec::new(),
            replaced_by: Vec::new(),
            rivals: Vec::new(),
            target_names: Vec::new(),
        }
    }

    /// What a device's inbox showed before the check.
    fn inbox(&self, device: &str) -> Vec<(Micros, InboxEntry)> {
        let entries =
            self.0.iter().filter(|record| record.at_us < model::CHECK).filter_map(|record| match &record.entry {
                Entry::Read { node, outcome: Outcome::Reply(Reply::Inbox(page)), .. } if node == device => {
                    Some((record.at_us, page.entries[0].clone()))
                }
                _ => None,
            });
        entries.collect()
    }

    fn checker(&self) -> Checker {
        let mut checker = Checker::new(&self.0[0]).unwrap();
        self.0[1..].iter().for_each(|record| checker.feed(record).unwrap());
        checker
    }

    fn report(&self) -> Report {
        self.checker().finish()
    }

    #[track_caller]
    fn passes(&self) {
        let report = self.report();
        assert!(report.ok, "{report}");
    }

    /// Exactly these promises are broken, and the first by a wrong result whose example says `words`.
    #[track_caller]
    fn breaks(&self, promises: &[Promise], words: &str) {
        let report = self.violates(promises);
        let mut examples = report.promises[&promises[0]].examples.iter();
        assert!(examples.any(|example| example.contains(words) && !example.starts_with("late: ")), "{report}");
        assert!(report.has_wrong(), "{report}");
    }

    /// Only this promise is broken, and only by missed deadlines. An example says `words`.
    #[track_caller]
    fn is_late(&self, promise: Promise, words: &str) {
        let report = self.violates(&[promise]);
        assert!(report.promises[&promise].examples.iter().any(|example| example.contains(words)), "{report}");
        assert!(report.has_late() && !report.has_wrong(), "{report}");
    }

    #[track_caller]
    fn violates(&self, promises: &[Promise]) -> Report {
        let report = self.report();
        let is_as_expected =
            Promise::ALL.iter().all(|promise| (report.promises[promise].violations > 0) == promises.contains(promise));
        assert!(!report.ok && is_as_expected, "{report}");
        report
    }
}

fn with_inbox(device: &str, change: impl FnOnce(&mut Vec<(Micros, InboxEntry)>)) -> History {
    let mut history = History::new();
    let mut entries = history.inbox(device);
    change(&mut entries);
    history.set_inbox(device, &entries);
    history
}

/// Folds some of a device's telemetry into one entry.
fn coarsen(events: &mut Vec<Event>, origin: &str, first: u64, last: u64) {
    let is_folded = |event: &mut Event| {
        event.origin == origin && event.class == EventClass::Telemetry && (first..=last).contains(&event.last)
    };
    let folded: Vec<_> = events.extract_if(.., is_folded).collect();
    let winds = || folded.iter().map(|event| event.readings["wind_kph"]);
    let worst = [("wind_kph".to_owned(), winds().fold(0.0, f64::max))];
    events.extend(folded.last().map(|newest| Event { first, whole: false, worst: worst.into(), ..newest.clone() }));
}

/// Moves a device from those who applied a command to those who are pending.
fn unconfirm(roll: &mut RollCall, id: &str, device: &str) {
    let names = roll.applied_names.as_mut().unwrap();
    if let Some(place) = names.iter().position(|name| roll.command.id == id && name == device) {
        roll.pending.push(names.remove(place));
        roll.applied -= 1;
    }
}

#[test]
fn the_ideal_history_keeps_every_promise_and_each_is_checked() {
    let report = History::new().report();
    assert!(report.ok, "{report}");
    assert!(Promise::ALL.iter().all(|promise| report.promises[promise].checked > 0), "{report}");
}
