//! All tiers compare at once. An upper node that has yet to catch up on a section gives *early* verdicts, which bring
//! records across but prove nothing. Once it has caught up, it sends a *mark*: its digest of the whole section. If that
//! matches the lower node's, the section is done with no further round trip. Otherwise it is compared again.

use std::collections::BTreeSet;

use crate::peer::Key;
use crate::peer::comparison::probe::is_marked;
use crate::wire::{Readiness, Section};

/// So few records are likely to arrive with the mark, which then need not wait for their acknowledgment.
const OVERTAKEN_MAX: usize = 12;

/// On the lower node, for one section.
#[derive(Default)]
pub(super) struct Proof {
    /// Whether any verdict was early.
    pub is_needed: bool,
    /// It can come before those verdicts.
    pub mark: Option<[u8; 8]>,
    /// Whether the section is being compared again.
    pub has_failed: bool,
}

impl Proof {
    pub fn awaits_mark(&self) -> bool {
        self.is_needed && self.mark.is_none()
    }
}

/// On the upper node, the sections in which it has given early verdicts.
#[derive(Default)]
pub struct OwedMarks(Vec<(Section, Owed)>);

enum Owed {
    /// Until we have caught up. It has the records that the peer lacks, and that we hold back until then.
    Early(BTreeSet<Key>),
    /// Until these have crossed.
    Behind(Vec<Key>),
}

impl OwedMarks {
    /// For each early verdict.
    pub fn owe(&mut self, section: Section, withheld: impl Iterator<Item = Key>) {
        match self.0.iter_mut().find(|(of, _)| *of == section) {
            Some((_, Owed::Early(all))) => all.extend(withheld),
            _ => self.0.push((section, Owed::Early(withheld.collect()))),
        }
    }

    /// A section on which we have now caught up, with what was held back. The caller queues that, and calls `send_behind`.
    pub fn next_caught_up(&mut self, readiness: Readiness) -> Option<(Section, BTreeSet<Key>)> {
        let is_due =
            |(section, owed): &mut (Section, Owed)| readiness.can_answer(*section) && matches!(owed, Owed::Early(_));
        match self.0.extract_if(.., is_due).next()? {
            (section, Owed::Early(withheld)) => Some((section, withheld)),
            (_, Owed::Behind(_)) => None,
        }
    }

    /// `queued` has the section's records that have yet to cross. No digest would show the loss of one that is not marked.
    pub fn send_behind(&mut self, section: Section, mut queued: Vec<Key>) {
        if queued.len() <= OVERTAKEN_MAX {
            queued.retain(|&key| !is_marked(key));
        }
        self.0.push((section, Owed::Behind(queued)));
    }

    /// A section whose mark is to go now.
    pub fn next_due(&mut self, drop_delivered: impl Fn(&mut Vec<Key>)) -> Option<Section> {
        let is_due = |(_, owed): &mut (Section, Owed)| {
            let Owed::Behind(keys) = owed else { return false };
            drop_delivered(keys);
            keys.is_empty()
        };
        let (section, _) = self.0.extract_if(.., is_due).next()?;
        self.0.shrink_to_fit();
        Some(section)
    }

    /// Whether any waits only for records to cross.
    pub fn are_waiting(&self) -> bool {
        self.0.iter().any(|(_, owed)| matches!(owed, Owed::Behind(_)))
    }
}
