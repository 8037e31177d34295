//! Makes the log of memos, and the list of those that are open, again from the memos themselves.

use super::Mending;
use crate::DiskError;
use crate::disk::memos::{is_sound, write_memo};
use crate::disk::{MemoRow, Table, get, put};
use crate::replica::{Filed, LogPoint, Memos};

impl Mending<'_> {
    /// The log differs from the first memo that is lost, so a reader whose cursor is past that is rewound.
    pub(super) fn number_memos(&mut self) -> Result<(), DiskError> {
        self.keep(Table::OpenMemos, |_, (): ()| false)?;
        self.keep(Table::MemoLog, |_, (): ()| false)?;
        let (tree, mut open, mut logged) = (self.tree, Vec::new(), Vec::new());
        self.keep(Table::Memos, |key, filed: Filed| {
            let id = filed.memo.id;
            let is_kept = is_sound(tree, &filed) && key == MemoRow::Whole.key(id);
            open.extend((is_kept && !filed.is_closed).then(|| put(MemoRow::Open.key(id), &id)));
            logged.extend((is_kept && filed.point.count > 0).then_some((filed.point.count, id)));
            is_kept
        })?;
        self.writes.append(&mut open);
        logged.sort_unstable();
        let mut memos = Memos::default();
        for (_, id) in logged {
            let Some(filed) = get::<Filed>(self.disk, &MemoRow::Whole.key(id))? else { continue };
            let before = filed.point;
            let open = [(id, Filed { point: LogPoint::default(), ..filed })].into();
            memos = Memos { open, end: memos.end, ..Memos::default() };
            self.writes.extend(memos.log(id).and_then(|_| write_memo(&memos, id, MemoRow::InLog)));
            self.writes.extend(write_memo(&memos, id, MemoRow::Whole).filter(|_| memos.end != before));
        }
        Ok(())
    }
}
