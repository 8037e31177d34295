//! Drops old lines of the record.

use echelon_api::{Archived, Archiving};

use super::{Draft, Drafting};
use crate::client::record::{DAY_MS, parse_time, time_text};
use crate::client::{Outcome, bad_request};

impl Drafting<'_> {
    /// The last day's lines stay, so none can come between a client's copy and this call, and a slip can't erase a fresh accident.
    pub(super) fn draft_archiving(&self, draft: &mut Draft, Archiving { to, from }: &Archiving) -> Outcome<Archived> {
        let (record, before) = (self.own_record()?, parse_time("to", to, DAY_MS)?);
        let latest = record.wall(self.now) - DAY_MS;
        if before > latest {
            return Err(bad_request(format!(
                "the last day's lines stay on the node; give a time before {}",
                time_text(latest)
            )));
        }
        let from = from.as_ref().map_or(Ok(i64::MAX), |from| parse_time("from", from, 0))?;
        let (writes, through) = record.archive(before..from.max(record.wall(self.now) + DAY_MS))?.unzip();
        draft.own.writes.extend(writes.into_iter().flatten());
        Ok(Archived { through: through.map(time_text) })
    }
}
