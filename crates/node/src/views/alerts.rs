//! The evacuations that a device shows beside its inbox, while their entries wait for their turn (`writer/alerts.rs`).

use echelon_api::{EntryType, InboxEntry};
use echelon_crdt::fingerprint;

use super::{Sources, View};
use crate::disk::{InboxLine, LineKind};

/// The newest are shown.
const SHOWN_MAX: usize = 16;
/// In the inbox's cursor, it comes before a digest of the alerts.
const MARK: char = '~';

/// Splits a cursor of the inbox into its place, and what it says of the alerts.
pub(super) fn place_and_alerts(cursor: &str) -> (&str, &str) {
    cursor.split_at(cursor.find(MARK).unwrap_or(cursor.len()))
}

impl Sources<'_> {
    /// `None` if there are none.
    pub(super) fn digest_of_alerts(&self) -> Option<u64> {
        self.own.alerts(self.replica, self.me).map(|id| fingerprint(&id)).reduce(u64::wrapping_add)
    }
}

impl View<'_> {
    /// The end of the inbox's cursor, by which a read that waits can tell that the alerts have changed.
    pub(super) fn mark_of_alerts(&self) -> String {
        self.digest_of_alerts().map(|digest| format!("{MARK}{:08x}", digest as u32)).unwrap_or_default()
    }

    pub(super) fn alerts(&self) -> Vec<InboxEntry> {
        let mut all = Vec::from_iter(self.own.alerts(self.replica, self.me).filter_map(|id| self.in_full(id)));
        self.sort_newest_first(&mut all);
        let lines = all.into_iter().take(SHOWN_MAX).rev().map(|(id, _, body)| InboxLine {
            kind: LineKind::Applied,
            id,
            at: self.now,
            action: body.action.clone(),
            text: body.text.clone(),
        });
        lines.map(|line| InboxEntry { entry_type: EntryType::Alert, ..self.inbox_entry(line) }).collect()
    }
}
