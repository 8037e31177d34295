//! Entries of a device's inbox that are shown before they are saved, and those that are saved and must not be shown.
//!
//! An entry counts from the moment that it is shown, and its order must stand then. That is when it has been saved, or else as
//! soon as the disk refuses it or stalls, or its order is about to expire. A reassignment moves the device in that same moment.
//! Only receipts wait for the disk, and after a restart without the entry the device is like one on an old disk.

use echelon_crdt::{CommandId, Entry, MILLISECOND, Receipts, SECOND, Time};

use super::{Batch, Effect, LineKind, Row, Saver, Saving, Table, put};
use crate::Write;
use crate::change::Change;

/// How long before its order expires an entry stops waiting for the disk.
const LEAD: Time = 100 * MILLISECOND;
/// A bound on what waits for a failing disk.
const LINES_MAX: usize = 4_096;

impl Saver {
    pub fn has_unsaved_line(&self, id: CommandId) -> bool {
        self.lines.iter().any(|line| line.id == id)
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

    /// The order that an entry or a move rests on, and from when it can't take effect.
    fn end_of(&self, effect: &Effect) -> Option<(CommandId, Time)> {
        let (id, is_proved) = match *effect {
            Effect::Inbox(ref line) if line.kind.is_order() => (line.id, line.kind == LineKind::Applied),
            Effect::Reassigned(id, _) => (id, false),
            _ => return None,
        };
        let log = self.replica.commands();
        let Some(Entry { header, issued, .. }) = log.get(&id).filter(|entry| self.replica.is_in_force(id, entry))
        else {
            return Some((id, self.now));
        };
        let earliest = is_proved.then(|| id.earliest(log, self.now)).flatten();
        Some((id, earliest.unwrap_or(issued.time()).min(issued.time()) + Time::from(header.expires_s?) * SECOND))
    }

    fn ends_in_batch(&self) -> impl Iterator<Item = (CommandId, Time)> {
        self.saver.out.iter().flat_map(|batch| &batch.effects).filter_map(|effect| self.end_of(effect))
    }

    /// Whether an order has ended since the batch that is out was drafted.
    pub(super) fn is_overtaken(&self) -> bool {
        self.ends_in_batch().any(|(_, end)| end <= self.now)
    }

    /// Those entries of the batch that is out which can wait no longer. The caller gives them effect.
    pub fn show_due_lines(&mut self) -> Vec<Effect> {
        let has_line = |effect: &&Effect| matches!(effect, Effect::Inbox(_));
        let lines = self.saver.out.iter().flat_map(|batch| &batch.effects).filter(has_line);
        let ends = lines.filter_map(|line| self.end_of(line)).filter(|&(_, end)| end > self.now);
        let due = ends.map(|(_, end)| end - LEAD).min();
        let is_due = self.saver.shows_lines_unsaved() || due.is_some_and(|due| due <= self.now);
        let Some(batch) = &mut self.saver.out else { return Vec::new() };
        batch.lines_due = due.filter(|_| !is_due);
        if is_due { self.show_lines_of_batch() } else { Vec::new() }
    }

    /// Shows the entries of the batch that is out, but for those whose orders have ended. Its move is weighed afresh.
    pub(super) fn show_lines_of_batch(&mut self) -> Vec<Effect> {
        let ended: Vec<CommandId> =
            self.ends_in_batch().filter(|&(_, end)| end <= self.now).map(|(id, _)| id).collect();
        self.withdraw_move();
        let batch = self.saver.out.as_mut().expect("a batch is out");
        let mut lines: Vec<Effect> =
            batch.effects.extract_if(.., |effect| matches!(effect, Effect::Inbox(_))).collect();
        let mut has_void = false;
        for line in &mut lines {
            if let Effect::Inbox(line) = line
                && ended.contains(&line.id)
            {
                // The batch may reach the disk, and no later one. So the others keep their places.
                (line.kind, line.text, has_void) = (LineKind::Void, String::new(), true);
                batch.effects.retain(|effect| !matches!(*effect, Effect::Receipt(id, _) if id == line.id));
            }
        }
        if has_void {
            // The next batch writes them all again.
            batch.ledger.counts.inbox -= lines.len() as u64;
            self.redraft();
        } else {
            batch.lines += lines.len();
        }
        lines = self.show_lines(lines);
        lines.retain(|line| matches!(line, Effect::Inbox(line) if line.kind != LineKind::Void));
        lines
    }

    /// A client's write to the same card stays in the batch.
    fn withdraw_move(&mut self) {
        let effects = &mut self.saver.out.as_mut().expect("a batch is out").effects;
        let moved_by = effects.extract_if(.., |effect| matches!(effect, Effect::Reassigned(..))).last();
        let Some(Effect::Reassigned(order, _)) = moved_by else { return };
        let sets_shift = effects.iter().any(|effect| matches!(effect, Effect::Shift(_)));
        effects.retain_mut(|effect| match effect {
            Effect::Receipt(id, Receipts::MOVED) => *id != order,
            Effect::Card(card, written) if !written.crew => {
                let set = std::mem::replace(card, self.replica.card(self.me));
                card.take_capabilities_of(&set);
                card.past.duty = set.past.duty;
                written.capabilities || sets_shift
            }
            _ => true,
        });
        self.saver.mark(self.now, Row::Card(self.me));
        self.redraft();
    }

    fn redraft(&mut self) {
        self.saver.save_soon(self.now);
        self.changes.push_back(Change::DiskRefused { has_criticals: false });
    }

    /// Shows the entries among these effects, and gives all of them back.
    pub fn show_lines(&mut self, effects: Vec<Effect>) -> Vec<Effect> {
        let before = self.saver.lines.len();
        for effect in &effects {
            self.saver.save_soon(self.now);
            if let Effect::Inbox(line) = effect {
                self.saver.lines.push_back(line.clone());
            }
        }
        if self.saver.lines.len() > before {
            self.changes.push_back(Change::Saved { inbox: (self.saver.lines.len() - before) as u64, events: 0 });
        }
        effects
    }
}
