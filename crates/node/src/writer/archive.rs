//! Drops old lines of the record.

use echelon_api::{ApiError, Archived, Archiving, ErrorCode};

use super::{Draft, Drafting};
use crate::client::record::{DAY_MS, parse_time, start_name, time_text};
use crate::client::{Outcome, bad_request};

impl Drafting<'_> {
    /// The last day's lines stay, so none can come between a client's copy and this call, and a slip can't erase a fresh accident.
    pub(super) fn draft_archiving(&self, draft: &mut Draft, asked: &Archiving) -> Outcome<Archived> {
        let Archiving { to, from, start } = asked;
        let (record, before) = (self.own_record()?, parse_time("to", to, DAY_MS)?);
        let latest = record.wall(self.now) - DAY_MS;
        if before > latest {
            return Err(bad_request(format!(
                "the last day's lines stay on the node; give a time before {}",
                time_text(latest)
            )));
        }
        self.check_copy(start.as_deref())?;
        let from = from.as_ref().map_or(Ok(i64::MAX), |from| parse_time("from", from, 0))?;
        let (writes, through) = record.archive(before..from.max(record.wall(self.now) + DAY_MS))?.unzip();
        draft.own.writes.extend(writes.into_iter().flatten());
        Ok(Archived { through: through.map(time_text) })
    }

    /// A store that opens late, or is salvaged, has lines that no earlier read gave. Either is a new start.
    fn check_copy(&self, start: Option<&str>) -> Outcome<()> {
        let cause = if start.is_some_and(|start| start != start_name(self.incarnation)) {
            "this node has restarted since the copy began"
        } else if self.saver.unread.is_some() || self.saver.is_unchecked {
            "this node has yet to read all of its store"
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::Conflict, format!("{cause}, so the copy may lack lines; make a new one")))
    }
}
