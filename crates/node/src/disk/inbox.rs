//! Reads a device's inbox.
//!
//! A disk may take writes and fail reads, and a receipt must not stand for an entry that no one can see. So the entries of the
//! commands that are still held stay in memory too.

use echelon_crdt::CommandLog;

use super::{InboxLine, LineKind, Saver, Table};
use crate::DiskError;

/// The first place of the inbox that could not be read, and why.
pub struct Unread(pub u64, pub DiskError);

impl Saver {
    /// Visits the inbox from `first` on, until `visit` returns false. Returns where it stopped.
    pub fn scan_inbox(&self, first: u64, mut visit: impl FnMut(InboxLine) -> bool) -> Result<u64, Unread> {
        let mut visit = |line: InboxLine| matches!(line.kind, LineKind::Void | LineKind::Twin) || visit(line);
        let (saved, mut next, mut goes_on) = (self.meta.ledger.counts.inbox, first, true);
        while goes_on && next < self.lines_shown() {
            let unsaved = next.checked_sub(saved).and_then(|place| self.lines.get(place as usize));
            if let Some(line) = unsaved.or_else(|| self.held_lines.get(&next)) {
                (goes_on, next) = (visit(line.clone()), next + 1);
                continue;
            }
            let end = self.next_line_in_memory(next).unwrap_or(saved);
            let read = self.scan(Table::Inbox, next, end, |line| {
                (goes_on, next) = (visit(line), next + 1);
                goes_on
            });
            if goes_on && next < end {
                let missing = || DiskError("an entry of the inbox is missing".to_owned());
                return Err(Unread(next, read.err().unwrap_or_else(missing)));
            }
        }
        Ok(next)
    }

    pub fn next_line_in_memory(&self, from: u64) -> Option<u64> {
        let unsaved = from.max(self.meta.ledger.counts.inbox)..self.lines_shown();
        self.held_lines.range(from..).map(|(&place, _)| place).chain(unsaved).next()
    }

    /// These are on the disk, at those places.
    pub fn hold_lines(&mut self, commands: &CommandLog, lines: Vec<(u64, InboxLine)>) {
        self.held_lines.retain(|_, line| commands.contains_key(&line.id));
        self.held_lines.extend(lines);
    }
}
