//! One host's writes, or its reads, over all of its lives and in time order.
//!
//! A machine can't record its own death or pause, so those records are made here, from its notes.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::{Context, Result};
use echelon_checker::history::{Entry, ListChange, Phase, Record, RollCallChange, RollList};
use echelon_scenario::Micros;

use super::{DISORDER_MAX, Life, Note, READS, WRITES};
use crate::hosts::UNNOTED_MAX;

/// Takes each record with the length of its line, and says whether it wants more.
pub(super) trait Sink: FnMut(Record, usize) -> bool {}
impl<F: FnMut(Record, usize) -> bool> Sink for F {}

struct Sorter<S> {
    sink: S,
    is_wanted: bool,
    held: BTreeMap<(Micros, u64), (Entry, usize)>,
    count: u64,
    /// No record goes out with an earlier time.
    floor: Micros,
}

impl<S: Sink> Sorter<S> {
    fn put(&mut self, at: Micros, entry: Entry, length: usize) {
        self.count += 1;
        self.held.insert((at.max(self.floor), self.count), (entry, length));
    }

    fn put_for_nodes(&mut self, at: Micros, life: &Life, entry: impl Fn(String) -> Entry) {
        life.opening.nodes.iter().for_each(|node| self.put(at, entry(node.clone()), node.len()));
    }

    fn release(&mut self, until: Micros) {
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= until) {
            let ((at_us, _), (entry, length)) = first.remove_entry();
            self.floor = at_us;
            self.is_wanted &= (self.sink)(Record { at_us, entry }, length);
        }
    }

    /// Goes through one of a life's files. `see` may change each entry first.
    fn read(&mut self, life: &Life, name: &str, mut see: impl FnMut(&mut Entry)) -> Result<()> {
        let path = life.folder.join(name);
        let file = File::open(&path).and_then(zstd::Decoder::new);
        let mut file =
            BufReader::with_capacity(1 << 17, file.with_context(|| format!("can't open {}", path.display()))?);
        let (mut line, mut disorder) = (String::new(), DISORDER_MAX);
        self.floor = self.floor.max(life.opening.at_us);
        while self.is_wanted {
            line.clear();
            let parsed = match file.read_line(&mut line) {
                Ok(0) => break,
                read => read.and_then(|_| Ok(serde_json::from_str::<(Micros, Entry)>(&line)?)),
            };
            // A life that was cut short ends wherever its file does.
            if parsed.is_err() && life.machine().is_none() {
                break;
            }
            let (at, mut entry) = parsed.with_context(|| format!("{} is damaged; copy it again", path.display()))?;
            if entry == Entry::Phase(Phase::Check) {
                // Final reads are too large to hold, and nothing is timed by them.
                disorder = 0;
            }
            see(&mut entry);
            self.put(at, entry, line.len());
            self.release(at.saturating_sub(disorder));
        }
        self.release(Micros::MAX);
        Ok(())
    }
}

fn sorter<S: Sink>(sink: S) -> Sorter<S> {
    Sorter { sink, is_wanted: true, held: BTreeMap::new(), count: 0, floor: 0 }
}

pub(super) fn writes(lives: &[Life], sink: impl Sink) -> Result<()> {
    let mut sorter = sorter(sink);
    // A new life takes links and disks to be sound, so what the last one left otherwise has to be undone.
    let mut undoing = BTreeMap::new();
    for (index, life) in lives.iter().enumerate() {
        let opening = &life.opening;
        std::mem::take(&mut undoing).into_values().flatten().for_each(|entry| sorter.put(opening.at_us, entry, 0));
        if index > 0 && !opening.rejoined {
            sorter.put_for_nodes(opening.at_us, life, |node| Entry::Started { node, disk: opening.disk });
        }
        for note in &life.notes {
            if let &Note::Pause { from_us, to_us } = note {
                sorter.put_for_nodes(from_us.max(opening.at_us), life, |node| Entry::Paused { node });
                sorter.put_for_nodes(to_us.max(opening.at_us), life, |node| Entry::Resumed { node });
            }
        }
        sorter.read(life, WRITES, |entry| {
            let (key, undo) = match &*entry {
                Entry::Link { from, to, up } => {
                    let (from, to) = (from.clone(), to.clone());
                    (format!("link {from} {to}"), (!up).then_some(Entry::Link { from, to, up: true }))
                }
                Entry::Conditions { from, to, .. } => {
                    let (from, to, link) = (from.clone(), to.clone(), opening.header.link);
                    (format!("conditions {from} {to}"), Some(Entry::Conditions { from, to, link }))
                }
                Entry::DiskFull { node, .. } => {
                    (node.clone(), Some(Entry::DiskFull { node: node.clone(), full: false }))
                }
                Entry::Stays { node, .. } => {
                    (format!("stay {node}"), Some(Entry::Stays { node: node.clone(), beside: None }))
                }
                _ => return,
            };
            undoing.insert(key, undo);
        })?;
        if life.machine().is_none() {
            // Until it is surely dead its nodes owe nothing, but news may cross them, as while they are paused.
            let seen = life.last_alive().max(sorter.floor);
            let dead = lives.get(index + 1).map_or(Micros::MAX, |next| next.opening.at_us).min(seen + UNNOTED_MAX);
            sorter.put_for_nodes(seen, life, |node| Entry::Paused { node });
            sorter.put_for_nodes(dead, life, |node| Entry::Killed { node });
        }
    }
    Ok(())
}

pub(super) fn reads(lives: &[Life], sink: impl Sink) -> Result<()> {
    let (mut sorter, mut rolls) = (sorter(sink), Rolls::default());
    lives.iter().enumerate().try_for_each(|(index, life)| {
        sorter.read(life, READS, |entry| match entry {
            Entry::RollCall(roll) if lives.len() > 1 => rolls.follow(index, roll),
            _ => {}
        })
    })
}

/// Roll calls are stored as differences, and each life begins them from nothing. So its first must also take away the
/// names that earlier lives left.
#[derive(Default)]
struct Rolls(HashMap<(String, String), (usize, Names)>);

/// How often each name is in each list.
type Names = HashMap<(RollList, String), usize>;

impl Rolls {
    fn follow(&mut self, life: usize, roll: &mut RollCallChange) {
        let (last_life, names) = self.0.entry((roll.node.clone(), roll.command.id.clone())).or_default();
        let left = if std::mem::replace(last_life, life) == life { Names::new() } else { std::mem::take(names) };
        for ListChange { list, added, removed } in &roll.changes {
            added.iter().for_each(|name| *names.entry((*list, name.clone())).or_default() += 1);
            for name in removed {
                names.entry((*list, name.clone())).and_modify(|count| *count = count.saturating_sub(1));
            }
        }
        let removals = left.into_iter().filter(|&(_, count)| count > 0);
        let removals =
            removals.map(|((list, name), count)| ListChange { list, added: Vec::new(), removed: vec![name; count] });
        roll.changes.splice(..0, removals);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use echelon_checker::history::Disk;
    use echelon_scenario::{SECOND, Scenario};

    use super::super::{Opening, Scribe};
    use super::*;

    #[test]
    fn a_host_is_dead_only_after_its_last_record_and_before_its_next_life() {
        let header = "shape = '1x1x1x1'\nduration_s = 60".parse::<Scenario>().unwrap().header(0);
        let (folder, mut scribes) = (tempfile::tempdir().unwrap(), Vec::new());
        let mut life = |at_us, alive, records| {
            let (header, nodes) = (header.clone(), vec!["d1".to_owned()]);
            let opening = Opening { run: 1, host: 1, hosts: 2, at_us, header, nodes, rejoined: true, disk: Disk::Kept };
            let mut scribe = Scribe::start(folder.path(), opening.clone(), mpsc::channel(), false).unwrap();
            scribe.write(records).unwrap();
            scribes.push(scribe);
            let folder = folder.path().join(format!("run-{:016x}-host-1-at-{at_us}", 1));
            Life { folder, opening, notes: vec![Note::Alive { at_us: alive }] }
        };
        let link_is_back = Entry::Link { from: "d1".into(), to: "ic".into(), up: true };
        let lives = [
            life(0, 5 * SECOND, vec![Record { at_us: 5_200_000, entry: link_is_back }]),
            life(9 * SECOND, 10 * SECOND, Vec::new()),
            life(10_100_000, 20 * SECOND, Vec::new()),
        ];
        let (mut pauses, mut kills) = (Vec::new(), Vec::new());
        let note = |Record { at_us, entry }, _| {
            pauses.extend(matches!(entry, Entry::Paused { .. }).then_some(at_us));
            kills.extend(matches!(entry, Entry::Killed { .. }).then_some(at_us));
            true
        };
        writes(&lives, note).unwrap();
        assert_eq!(pauses[..2], [5_200_000, 10 * SECOND]);
        assert_eq!(kills[..2], [5_200_000 + UNNOTED_MAX, 10_100_000]);
    }
}
