//! A device's inbox, pieced together from pages, across restarts and lost disks.

use std::collections::BTreeMap;

use echelon_api::{self as api, CursorQuery, EntryType, InboxEntry};

use super::commands::{Commands, Id, Wording};
use super::faults::{Faults, Loss, NodeFaults};
use super::{Read, Setup};
use crate::findings::Findings;
use crate::history::Micros;
use crate::report::Promise;
use crate::spans::NEVER;
use crate::time::{SECOND, Secs};

/// A running node answers a waiting poll within this long of having something new, even on a busy machine.
const POLL_LAG_MAX: Micros = 10 * SECOND;

/// A page doesn't say whether more follows, but a node stops only after this many entries, or bytes of text.
const FULL_PAGE_MIN: (usize, usize) = (500, 100_000);

/// If so, the next page must be read before the inbox is known.
pub fn may_be_cut_short(page: &api::Inbox) -> bool {
    let bytes: usize = page.entries.iter().map(|entry| entry.text.len()).sum();
    page.entries.len() >= FULL_PAGE_MIN.0 || bytes >= FULL_PAGE_MIN.1
}

/// An entry, once, however often it was read.
#[derive(Debug, Clone, Copy)]
pub struct Appearance {
    pub id: Id,
    pub kind: EntryType,
    /// It was written between these two times.
    pub earliest: Micros,
    pub seen: Micros,
    /// When it went with a lost disk, or [`NEVER`].
    pub lost: Micros,
    /// Whether it went with a restart on a full disk, and so had never been saved.
    pub was_unsaved: bool,
    /// When the inbox, as it stood then, had first shown the same command as applied or repeated.
    pub already_there: Option<Micros>,
}

/// An evacuation that was shown ahead of its entry, in one read or in several in a row.
#[derive(Debug, Clone, Copy)]
pub struct Alert {
    pub id: Id,
    /// The first and the last of those reads each showed a moment between two times.
    pub first: (Micros, Micros),
    pub last: (Micros, Micros),
}

#[derive(Debug, Clone, Default)]
pub struct Inbox {
    pub alerts: Vec<Alert>,
    /// The alerts of the last read.
    alerting: Vec<usize>,
    pub appearances: Vec<Appearance>,
    /// When an entry of each command first had each doubt, by its code.
    pub doubted: BTreeMap<(Id, String), Micros>,
    /// The appearances that the present disk should hold.
    held: Vec<usize>,
    /// What each lost disk held, as an old copy may bring it back.
    lost_disks: Vec<(Loss, Vec<usize>)>,
    /// The place in `held` from which entries may be missing, and the start after which a read must show the disk.
    doubt: Option<(usize, Micros)>,
    /// The place in `held` that the client has read to.
    cursor: usize,
    /// When the last read that was answered was sent: what it didn't show was written later.
    last_sent: Micros,
    pub read_out: bool,
}

impl Inbox {
    pub fn lose_disk(&mut self, faults: &NodeFaults, loss: Loss) {
        // No client has read the last disk, so all that is known of it is what its own copy was sure to hold.
        let unread_from = self.doubt.filter(|&(_, started)| started <= loss.as_of).map_or(usize::MAX, |(from, _)| from);
        self.lost_disks.push((loss, self.held.clone()));
        self.held.iter().for_each(|&index| self.appearances[index].lost = loss.killed);
        let copied = self.lost_disks.iter().find(|(earlier, _)| earlier.started >= loss.as_of);
        // A copy made at the very moment of a restore may be of either disk, so it is sure to hold nothing.
        let unread_from =
            if copied.is_some_and(|(earlier, _)| earlier.started == loss.as_of) { 0 } else { unread_from };
        self.held = copied.filter(|_| loss.as_of > 0).map(|(_, held)| held.clone()).unwrap_or_default();
        let is_copied = |&&index: &&usize| faults.entry_saved_by(self.appearances[index].seen) < loss.as_of;
        self.cursor = self.held.iter().take_while(is_copied).count().min(unread_from);
        self.held[..self.cursor].iter().for_each(|&index| self.appearances[index].lost = NEVER);
        self.doubt = Some((self.cursor, loss.started));
    }

    /// A start on the same disk. An entry may be gone if the disk was full from before it was shown until the process ended.
    pub fn restart(&mut self, faults: &NodeFaults, started: Micros) {
        let killed = faults.dead.around(started.saturating_sub(1)).map_or(started, |span| span.0);
        let since = faults.starts.iter().rev().nth(1).copied().unwrap_or(0);
        let is_unsaved = |&index: &usize| {
            let seen = self.appearances[index].seen;
            seen >= since && faults.entry_saved_by(seen) > killed
        };
        if let Some(from) = self.held.iter().position(is_unsaved) {
            let from = self.doubt.map_or(from, |(earlier, _)| earlier.min(from));
            self.doubt = Some((from, started));
        }
    }

    pub fn page(
        &mut self,
        setup: &Setup,
        faults: &Faults,
        commands: &mut Commands,
        (read, query): (Read, &CursorQuery),
        page: &api::Inbox,
        findings: &mut Findings,
    ) {
        if query.after.is_none() {
            self.cursor = 0;
            self.read_out |= read.is_final;
        }
        let lately = read.at.saturating_sub(POLL_LAG_MAX);
        let waited = read.sent < lately && faults.of(read.node).running().covers(lately, read.at);
        let earliest = if waited { lately } else { self.last_sent };
        for InboxEntry { entry_type: kind, id, issuer, by, kind: command_kind, text, to, reason, doubts, .. } in
            &page.entries
        {
            let wording = Wording {
                issuer: issuer.as_str(),
                by: by.as_deref(),
                kind: *command_kind,
                text,
                to: to.as_deref(),
                target: None,
            };
            let id = commands.sight(setup, read, id, wording, findings);
            findings.check(Promise::OnceInOrder, reason.is_some() == (*kind == EntryType::Repeat), || {
                format!("{} showed {} as {kind:?} with the reason {reason:?}", setup.shown(read), commands.name(id))
            });
            for doubt in doubts {
                self.doubted.entry((id, doubt.code.clone())).or_insert(read.at);
            }
            match self.held.get(self.cursor).map(|&index| &mut self.appearances[index]) {
                Some(known) if (known.id, known.kind) == (id, *kind) => known.lost = NEVER,
                _ => {
                    self.drop_rest(setup, commands, read, findings);
                    let mut held = self.held.iter().map(|&index| &self.appearances[index]);
                    let taken = held.find(|held| held.id == id && held.kind != EntryType::Cancelled);
                    let (already_there, seen) = (taken.map(|taken| taken.seen), read.at);
                    self.held.push(self.appearances.len());
                    let (kind, lost) = (*kind, NEVER);
                    self.appearances.push(Appearance {
                        id,
                        kind,
                        earliest,
                        seen,
                        lost,
                        was_unsaved: false,
                        already_there,
                    });
                }
            }
            self.cursor += 1;
        }
        let before = std::mem::take(&mut self.alerting);
        for InboxEntry { id, issuer, by, kind, text, to, .. } in &page.alerts {
            let wording = Wording {
                issuer: issuer.as_str(),
                by: by.as_deref(),
                kind: *kind,
                text,
                to: to.as_deref(),
                target: None,
            };
            let (id, moment) = (commands.sight(setup, read, id, wording, findings), (earliest.max(read.sent), read.at));
            let index = before.iter().copied().find(|&index| self.alerts[index].id == id).unwrap_or_else(|| {
                self.alerts.push(Alert { id, first: moment, last: moment });
                self.alerts.len() - 1
            });
            self.alerts[index].last = moment;
            self.alerting.push(index);
        }
        if may_be_cut_short(page) {
            return;
        }
        self.drop_rest(setup, commands, read, findings);
        // A reply from before the loss says nothing of the new disk.
        self.doubt = self.doubt.filter(|&(_, started)| read.sent < started);
        self.last_sent = read.sent;
    }

    /// The node no longer has what follows the cursor.
    fn drop_rest(&mut self, setup: &Setup, commands: &Commands, read: Read, findings: &mut Findings) {
        let Some(&index) = self.held.get(self.cursor) else { return };
        let Appearance { id, kind, seen, .. } = self.appearances[index];
        let is_excused = self.doubt.is_some_and(|(from, _)| self.cursor >= from);
        findings.check(Promise::Saved, is_excused, || {
            let (who, id, seen) = (setup.shown(read), commands.name(id), Secs(seen));
            format!("{who} no longer had the inbox entry {kind:?} {id} where it had shown it at {seen}")
        });
        for index in self.held.drain(self.cursor..) {
            let gone = &mut self.appearances[index];
            (gone.was_unsaved, gone.lost) = (is_excused && gone.lost == NEVER, gone.lost.min(read.sent));
        }
    }
}
