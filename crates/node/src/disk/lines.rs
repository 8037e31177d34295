//! Entries of a device's inbox that are shown before they are saved.
//!
//! An entry is decided once, while its order stands, and is never taken back. It is shown when it has been saved, or else as
//! soon as the disk refuses it or stalls, or its order ends. No receipt goes out for it until it is saved, and after a restart
//! without it the device is like one on an old disk.

use echelon_crdt::{MILLISECOND, Time};

use super::{Batch, Effect, InboxLine, LineKind, Saver, Saving, Table, put};
use crate::change::Change;
use crate::{DiskError, Write};

/// How long before its order expires an entry stops waiting for the disk.
const LEAD: Time = 100 * MILLISECOND;
/// A bound on what waits for a failing disk.
const LINES_MAX: usize = 4_096;

impl Saver {
    pub fn unsaved_lines(&self) -> impl DoubleEndedIterator<Item = &InboxLine> + ExactSizeIterator {
        self.lines.iter()
    }

    /// Whether new entries need not wait for a batch.
    pub fn shows_lines_unsaved(&self) -> bool {
        self.cannot_save || !self.lines.is_empty()
    }

    pub fn has_room_for_lines(&self) -> bool {
        self.lines.len() < LINES_MAX
    }

    pub fn lines_shown(&self) -> u64 {
        self.meta.ledger.counts.inbox + self.lines.len() as u64
    }

    /// Visits the inbox from `first` on, until `visit` returns false. Returns where it stopped.
    pub fn scan_inbox(&self, first: u64, mut visit: impl FnMut(InboxLine) -> bool) -> Result<u64, DiskError> {
        let (saved, mut goes_on) = (self.meta.ledger.counts.inbox, true);
        let mut next = self.scan(Table::Inbox, first, saved, |line| {
            goes_on = visit(line);
            goes_on
        })?;
        while goes_on && let Some(line) = next.checked_sub(saved).and_then(|place| self.lines.get(place as usize)) {
            (goes_on, next) = (visit(line.clone()), next + 1);
        }
        Ok(next)
    }

    /// When an entry of the batch that is out must be shown, saved or not.
    pub fn lines_due(&self) -> Option<Time> {
        self.out.as_ref()?.lines_due
    }
}

impl Saving<'_> {
    /// Adds the entries that have been shown to a batch, ahead of the draft's own.
    pub(super) fn write_lines(&self, batch: &mut Batch) -> Vec<Write> {
        let Saver { lines, meta, .. } = &*self.saver;
        batch.lines = lines.len();
        lines.iter().zip(meta.ledger.counts.inbox..).map(|(line, place)| put(Table::Inbox.nth(place), line)).collect()
    }

    /// Those entries of the batch that is out which can wait no longer. The caller gives them effect.
    pub fn show_lines_of_batch(&mut self) -> Vec<Effect> {
        let is_unsaved = self.saver.shows_lines_unsaved();
        let Some(batch) = &mut self.saver.out else { return Vec::new() };
        let end_of = |effect: &Effect| match effect {
            Effect::Inbox(line) if line.kind != LineKind::Cancelled => {
                let entry = self.replica.commands().get(&line.id).filter(|entry| !entry.is_dead());
                entry.map_or(Some(self.now), |entry| Some(entry.expires_at()? - LEAD))
            }
            _ => None,
        };
        batch.lines_due = batch.effects.iter().filter_map(end_of).min();
        if !is_unsaved && batch.lines_due.is_none_or(|due| due > self.now) {
            return Vec::new();
        }
        let lines: Vec<Effect> = batch.effects.extract_if(.., |effect| matches!(effect, Effect::Inbox(_))).collect();
        (batch.lines, batch.lines_due) = (batch.lines + lines.len(), None);
        self.show_lines(lines)
    }

    /// Shows the entries among these, and gives them back.
    pub fn show_lines(&mut self, mut effects: Vec<Effect>) -> Vec<Effect> {
        effects.retain(|effect| {
            let Effect::Inbox(line) = effect else { return false };
            self.saver.lines.push_back(line.clone());
            true
        });
        if !effects.is_empty() {
            self.saver.save_soon(self.now);
            self.changes.push_back(Change::Saved { inbox: effects.len() as u64, events: 0 });
        }
        effects
    }
}
