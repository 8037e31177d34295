//! Turns successive roll calls into their differences, as one to 40,000 devices is read hundreds of times.

use std::collections::HashMap;

use echelon_api::{Answer, Released, Reply, RollCall};

use crate::history::{Entry, ListChange, Micros, Outcome, Record, RollCallChange, RollList};

/// The last lists that each node gave for each command, sorted.
#[derive(Debug, Default)]
pub struct RollLog(HashMap<(String, String), [Vec<String>; RollList::COUNT]>);

impl RollLog {
    /// The short form of a record, if it is a read of a roll call.
    pub fn shorten(&mut self, record: &Record) -> Option<Record> {
        let Entry::Read { node, sent_us, outcome: Outcome::Reply(Reply::RollCall(roll)), .. } = &record.entry else {
            return None;
        };
        Some(Record { at_us: record.at_us, entry: Entry::RollCall(self.change(node, *sent_us, roll)) })
    }

    pub fn change(&mut self, node: &str, sent_us: Micros, roll: &RollCall) -> RollCallChange {
        let kept = self.0.entry((node.to_owned(), roll.command.id.clone())).or_default();
        // A released radio's last claim that it is outside is judged like any other's.
        let (outsiders, targets): (Vec<_>, Vec<_>) = roll.released.iter().partition(|row| row.was_outside);
        let released = |is_wanted: fn(&Released) -> bool| -> Vec<String> {
            targets.iter().filter(|row| is_wanted(row)).map(|row| row.device.clone()).collect()
        };
        let outsiders = Vec::from_iter(outsiders.iter().map(|row| row.device.clone()));
        let outside = roll.outside_names.as_ref().map(|names| [&names[..], &outsiders].concat());
        let maybe = [&roll.maybe_left[..], &roll.maybe_targets].concat();
        let answers = || roll.safe_answers.iter().flatten();
        let detailed = || answers().filter(|answer| answer.people.is_some());
        let safety = [
            Vec::from_iter(answers().map(|answer| answer.device.clone())),
            Vec::from_iter(detailed().map(|answer| answer.device.clone())),
            Vec::from_iter(roll.accounted.iter().flatten().map(|row| row.device.clone())),
            Vec::from_iter(roll.not_safe.iter().flatten().map(|row| row.device.clone())),
        ];
        let [safe, with_details, accounted, not_safe] =
            safety.each_ref().map(|it| roll.safe_answers.as_ref().and(Some(it)));
        let was_detailed = &kept[RollList::Detailed as usize];
        let details =
            detailed().filter(|answer| was_detailed.binary_search(&answer.device).is_err()).cloned().collect();
        let lists = [
            (RollList::Safe, safe),
            (RollList::Detailed, with_details),
            (RollList::Accounted, accounted),
            (RollList::NotSafe, not_safe),
            (RollList::Applied, roll.applied_names.as_ref()),
            (RollList::Accepted, roll.accepted_names.as_ref()),
            (RollList::Unable, Some(&roll.unable)),
            (RollList::Pending, Some(&roll.pending)),
            (RollList::Left, Some(&roll.left)),
            (RollList::Released, Some(&released(|_| true))),
            (RollList::ReleasedWithOrder, Some(&released(|row| row.had_order))),
            (RollList::ReleasedAccepted, Some(&released(|row| row.reply.is_some_and(|it| it != Answer::Unable)))),
            (RollList::ReleasedUnable, Some(&released(|row| row.reply == Some(Answer::Unable)))),
            (RollList::ReleasedOutside, outside.as_ref().and(Some(&outsiders))),
            (RollList::Maybe, Some(&maybe)),
            (RollList::Outside, outside.as_ref()),
        ];
        let changes = lists.into_iter().filter_map(|(list, names)| update(list, &mut kept[list as usize], names?));
        RollCallChange {
            node: node.to_owned(),
            sent_us,
            command: roll.command.clone(),
            targets: roll.targets,
            applied: roll.applied,
            accepted: roll.accepted,
            outside: roll.outside.map(|count| count + outsiders.len() as u64),
            safe: roll.safe.filter(|_| roll.safe_answers.is_some()),
            details,
            named: roll.applied_names.is_some(),
            stale: roll.stale,
            partial: roll.partial.clone(),
            targets_age_ms: roll.targets_age_ms,
            via: roll.last_seen.is_some().then(|| roll.via.clone()),
            changes: changes.collect(),
        }
    }
}

/// A name that is listed twice is added twice, so that the checker sees it.
fn update(list: RollList, kept: &mut Vec<String>, names: &[String]) -> Option<ListChange> {
    let mut sorted: Vec<&String> = names.iter().collect();
    sorted.sort();
    let mut change = ListChange { list, added: Vec::new(), removed: Vec::new() };
    let mut old = std::mem::replace(kept, Vec::with_capacity(names.len())).into_iter().peekable();
    for name in sorted {
        while let Some(gone) = old.next_if(|old| old < name) {
            change.removed.push(gone);
        }
        kept.push(old.next_if_eq(name).unwrap_or_else(|| {
            change.added.push(name.clone());
            name.clone()
        }));
    }
    change.removed.extend(old);
    (!change.added.is_empty() || !change.removed.is_empty()).then_some(change)
}
