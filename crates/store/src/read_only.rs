//! Reads a store on a disk that takes no write, such as a card that has come up read-only.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use crate::audit::{self, Audit};
use crate::salvage::{self, Mend};
use crate::witness::LastCommit;
use crate::{FILE, FOLDER, Load, Reader, StoreError, format, log, rows};

impl Reader {
    /// Opens the store in `data` and writes nothing. The check of every row is waited for as long as `patience`, and then goes on behind.
    ///
    /// It is right only until the store is next written. Keep it all the same for as long as this process has the store open for
    /// writing, as closing any handle of a file gives up all of a process's locks on it.
    pub fn open_alone<E: From<StoreError>>(
        data: &Path,
        load: Load,
        patience: Duration,
        mend: Mend<'_, E>,
    ) -> Result<Self, E> {
        let mut reader = Self::open_own_rows(data, load, patience)?;
        reader.salvage = salvage::resume(data, load, &reader.db, mend)?;
        Ok(reader)
    }

    fn open_own_rows(data: &Path, load: Load, patience: Duration) -> Result<Self, StoreError> {
        let folder = data.join(FOLDER);
        let (path, last) = (folder.join(FILE), LastCommit::read(&folder));
        let synced = log::check(&path, load, last)?.map_or(Ok(()), |log| log.sync_all());
        let connect = || format::connect_to_read(&path, load);
        let db = connect()?;
        if format::is_blank(&db)? {
            return Err(StoreError::Disk("the store has yet to be made".into()));
        }
        let audit = Audit::begin(connect, patience, Arc::default())?;
        let seal = rows::read_seal(&db)?;
        // Only a commit that has been synced is witnessed.
        if last.is_none_or(|last| last.seal.commits < seal.commits) {
            synced?;
        }
        Ok(Self { db, opened_at: seal, is_suspect: Arc::default(), audit: Some(audit), salvage: None })
    }

    /// As [`crate::Store::has_passed`], for a reader that has been opened alone.
    pub fn has_passed(&self) -> Arc<AtomicBool> {
        audit::has_passed(self.audit.as_ref())
    }
}
