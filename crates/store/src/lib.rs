//! A node's durable key-value store: one SQLite table in write-ahead-log mode, with checksums of our own.
//!
//! SQLite checks the structure of its pages but not their contents. So each row carries a hash, which every read
//! checks, and each commit updates the *seal*: the sum of all rows' hashes. Opening a store adds the rows up again,
//! which also finds a row that is missing or has come back. Whole commits that are missing are found by a witness
//! outside SQLite's files.
//!
//! SQLite reports a read that fails as it does a spoilt page. So one failure only makes a store *suspect*. It counts as
//! damaged once a check of all of it has failed too, and even then [`Salvage`] saves every row that can be read.

mod audit;
mod blocks;
mod error;
mod format;
mod log;
mod read_only;
mod reserve;
mod rows;
mod salvage;
mod witness;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use audit::Audit;
use echelon_node::{Disk, DiskError, Visit, Write};
pub use error::StoreError;
pub use format::Load;
use log::End;
use reserve::{BLOCK_BYTES, Reserve, lacks_room};
use rows::Seal;
use rusqlite::{Connection, ErrorCode, ffi};
pub use salvage::{Keep, Mend, Salvage};
use witness::{LastCommit, Witness};

/// The folder inside a node's `data/`, and the file in it.
const FOLDER: &str = "store";
const FILE: &str = "node.sqlite";
/// How often a read is tried before it fails.
const READ_TRIES: usize = 3;
/// It takes less room than this to make an empty store.
const EMPTY_STORE_BYTES: u64 = 64 << 10;

/// The writing half. Its commits block, so it belongs on a thread of its own.
pub struct Store {
    db: Connection,
    path: PathBuf,
    seal: Seal,
    commits_lost: u64,
    /// Both are opened at the first commit that can.
    log: Option<File>,
    witness: Option<Witness>,
    is_untidy: bool,
    /// Whether a try of the present commit has failed at its sync, and has not been wiped out for certain.
    may_keep_batch: bool,
    reserve: Option<Reserve>,
    audit: Option<Audit>,
    is_suspect: Arc<AtomicBool>,
    /// The rows of a damaged store that there has been no room to move to this one.
    salvage: Option<Salvage>,
    was_salvaged: bool,
}

/// The reading half. It never waits for a commit.
pub struct Reader {
    db: Connection,
    opened_at: Seal,
    /// Only if there is no writing half.
    audit: Option<Audit>,
    is_suspect: Arc<AtomicBool>,
    salvage: Option<Salvage>,
}

/// Tells one set of rows from another. The default is that of no rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Contents(i64);

impl Reader {
    pub fn first_contents(&self) -> Contents {
        Contents(self.opened_at.total)
    }
}

impl Store {
    /// Opens the store in `data`, or makes an empty one. It reads and checks every row first.
    pub fn open(data: &Path, load: Load) -> Result<(Self, Reader), StoreError> {
        Self::open_within(data, load, None, &Ok)
    }

    /// With `patience`, the check of every row is waited for only so long. Damage that it finds later is reported like
    /// any that the reader meets.
    ///
    /// If a salvage has begun, this first moves as many of its rows as there is room for.
    pub fn open_within<E: From<StoreError>>(
        data: &Path,
        load: Load,
        patience: Option<Duration>,
        mend: Mend<'_, E>,
    ) -> Result<(Self, Reader), E> {
        let mut store = Self::open_in(data, load, patience)?;
        // A node must start on a disk too full for one more file.
        store.reserve = Reserve::open(data, load).ok();
        store.refill_reserve();
        store.open_witness();
        store.salvage = store.move_rows(data, load, mend)?;
        store.refill_reserve();
        // Only speed is at stake.
        let _ = format::lay_out_log(&store.path, load);
        let reader = store.reader(load)?;
        Ok((store, reader))
    }

    fn open_in(data: &Path, load: Load, patience: Option<Duration>) -> Result<Self, StoreError> {
        salvage::settle_old_copy(data)?;
        let open = |patience| Self::open_folder(&data.join(FOLDER), load, patience);
        if salvage::layers(data)?.is_empty() {
            return open(patience);
        }
        // A check that went on behind the move would keep the log from being folded.
        open(None).or_else(|error| match (&error, Reserve::open(data, load)) {
            // SQLite does not always say that room is what it lacks.
            (StoreError::Full | StoreError::Disk(_), Ok(mut reserve)) => {
                reserve.give(EMPTY_STORE_BYTES);
                open(None).inspect_err(|_| _ = reserve.refill())
            }
            _ => Err(error),
        })
    }

    /// Whether a salvage was under way when it was opened.
    pub fn was_salvaged(&self) -> bool {
        self.was_salvaged
    }

    /// Whether some of its rows are still read from a damaged store.
    pub fn is_being_salvaged(&self) -> bool {
        self.salvage.is_some()
    }

    /// Frees a part of the reserve in `data`, for another store on that disk. The store there may be open.
    pub fn share_reserve(data: &Path, load: Load) -> bool {
        Reserve::open(data, load).is_ok_and(Reserve::give_a_share)
    }

    /// Whether the disk fails to read some part of the closed store in `data`.
    pub fn has_unreadable_part(data: &Path) -> bool {
        let folders = salvage::layers(data).unwrap_or_default().into_iter().chain([data.join(FOLDER)]);
        let mut paths = folders.map(|folder| folder.join(FILE)).flat_map(|path| [format::log_of(&path), path]);
        paths.any(|path| File::open(path).is_ok_and(|file| blocks::any_fails(&file)))
    }

    fn open_folder(folder: &Path, load: Load, patience: Option<Duration>) -> Result<Self, StoreError> {
        fs::create_dir_all(folder)?;
        File::open(folder.join(".."))?.sync_all()?;
        let path = folder.join(FILE);
        let last = LastCommit::read(folder);
        // A process that was killed may have written a commit and not synced it. SQLite would read that as saved, and
        // a power cut could still take it back.
        log::check(&path, load, last)?.iter().try_for_each(File::sync_all)?;
        let mut db = format::connect(&path, load)?;
        format::create_or_check(&mut db, load)?;
        let is_suspect = Arc::<AtomicBool>::default();
        let bytes = path.metadata()?.len();
        let audit = match patience {
            Some(patience) if bytes >= audit::STORE_BYTES_MIN => {
                let patience = if bytes > audit::AWAITED_BYTES_MAX { Duration::ZERO } else { patience };
                Some(Audit::begin(|| format::connect(&path, load), patience, is_suspect.clone())?)
            }
            _ => rows::verify(&db).map(|()| None)?,
        };
        rows::check_writable(&db)?;
        let seal = rows::read_seal(&db)?;
        let is_behind = |last: &LastCommit| last.seal.commits > seal.commits && last.seal.total != seal.total;
        let commits_lost = last.filter(is_behind).map_or(0, |last| last.seal.commits.abs_diff(seal.commits));
        Ok(Self {
            db,
            path,
            seal,
            commits_lost,
            log: None,
            witness: None,
            is_untidy: false,
            may_keep_batch: false,
            reserve: None,
            audit,
            is_suspect,
            salvage: None,
            was_salvaged: false,
        })
    }

    pub fn contents(&self) -> Contents {
        Contents(self.seal.total)
    }

    /// It is set once a check of every row has passed. Until then a row may be missing unnoticed.
    pub fn has_passed(&self) -> Arc<AtomicBool> {
        audit::has_passed(self.audit.as_ref())
    }

    /// Another reading half.
    pub fn reader(&self, load: Load) -> Result<Reader, StoreError> {
        Ok(Reader {
            db: format::connect(&self.path, load)?,
            opened_at: self.seal,
            audit: None,
            is_suspect: self.is_suspect.clone(),
            salvage: self.salvage.clone(),
        })
    }

    /// How many of its last commits the store was found to lack, with nothing of them left to salvage. What it has is
    /// sound, as an older copy would be. The next commit ends the record of that.
    pub fn commits_lost(&self) -> u64 {
        self.commits_lost
    }

    /// Writes the batch whole and syncs it, or writes none of it. After any error but `Damaged`, a later commit may
    /// succeed. Damage that the reader has met is reported here too.
    ///
    /// On a full disk, a batch with a row that [is vital](Write::is_vital) takes room from the reserve. Others are refused
    /// until the reserve is whole again.
    pub fn commit(&mut self, batch: &[Write]) -> Result<(), StoreError> {
        self.may_keep_batch = false;
        let marked = self.salvage.is_some().then(|| salvage::marking_deletions(batch));
        self.try_commit(marked.as_deref().unwrap_or(batch), batch.iter().any(Write::is_vital)).map_err(|error| {
            match error {
                StoreError::Damaged(_) => error,
                _ if self.may_keep_batch => StoreError::Unsure(error.to_string()),
                _ => error,
            }
        })
    }

    /// Gives the cause of a failure, even if the disk may have kept the batch.
    fn try_commit(&mut self, batch: &[Write], is_vital: bool) -> Result<(), StoreError> {
        if !is_vital && self.is_full() {
            return Err(StoreError::Full);
        }
        let (mut checks, mut room_wanted) = (0, 0);
        loop {
            checks += usize::from(self.check_if_suspect()?);
            match self.write(batch) {
                Err(StoreError::Damaged(_)) if checks < READ_TRIES => self.is_suspect.store(true, Ordering::Relaxed),
                // The store passes its checks, so the disk's reads come and go.
                Err(StoreError::Damaged(_)) => return Err(StoreError::Unreadable),
                // A log that has been folded is written over from its start, and needs no more room.
                Err(StoreError::Full) if is_vital && (room_wanted == 0 || self.give_room(room_wanted)) => {
                    room_wanted = (2 * room_wanted).max(BLOCK_BYTES);
                    self.tidy();
                }
                result => {
                    if result.is_ok() {
                        self.witness_commit(is_vital);
                    }
                    self.refill_reserve();
                    return result;
                }
            }
        }
    }

    fn give_room(&mut self, bytes: u64) -> bool {
        self.reserve.as_mut().is_some_and(|reserve| reserve.give(bytes))
    }

    fn open_witness(&mut self) {
        let open = || Witness::open(self.path.parent()?).ok();
        self.witness = self.witness.take().or_else(open);
    }

    /// The commit stands even if this fails.
    fn witness_commit(&mut self, is_vital: bool) {
        self.open_witness();
        if self.witness.is_none() && is_vital && self.give_room(BLOCK_BYTES) {
            self.open_witness();
        }
        self.log = self.log.take().or_else(|| log::open(&self.path).ok().flatten());
        let frames = format::log_frames(&self.db).unwrap_or(0);
        self.is_untidy = frames >= format::CHECKPOINT_PAGES;
        let end = self.log.as_ref().and_then(|log| End::of(log, frames)).unwrap_or_default();
        if let Some(witness) = &self.witness {
            let _ = witness.note(LastCommit { seal: self.seal, end });
        }
    }

    fn write(&mut self, batch: &[Write]) -> Result<(), StoreError> {
        self.seal = rows::commit(&mut self.db, self.seal, batch).map_err(|error| {
            let is_full =
                error.sqlite_error_code() == Some(ErrorCode::SystemIoFailure) && lacks_room(&self.last_os_error());
            let is_unsynced =
                error.sqlite_error().is_some_and(|error| error.extended_code.get() == ffi::SQLITE_IOERR_FSYNC);
            // The whole batch is then in the log, where a restart would find it. The next commit goes to the same
            // place, so one that changes nothing wipes it out. If its own sync fails too, that may not reach the disk.
            if is_unsynced {
                self.may_keep_batch = format::stamp(&self.db).is_err();
            }
            if is_full { StoreError::Full } else { error.into() }
        })?;
        Ok(())
    }

    /// SQLite itself knows neither a quota, nor a file system that finds that it is full only at a sync.
    fn last_os_error(&self) -> io::Error {
        // SAFETY: the connection is open, and only this thread uses it.
        io::Error::from_raw_os_error(unsafe { ffi::sqlite3_system_errno(self.db.handle()) })
    }

    /// Checks the whole store if a read has failed, and returns whether it did.
    pub fn check_if_suspect(&self) -> Result<bool, StoreError> {
        let is_suspect = self.is_suspect.swap(false, Ordering::Relaxed);
        if is_suspect {
            self.check().inspect_err(|_| self.is_suspect.store(true, Ordering::Relaxed))?;
            self.has_passed().store(true, Ordering::Relaxed);
        }
        Ok(is_suspect)
    }

    fn check(&self) -> Result<(), StoreError> {
        format::empty_cache(&self.db)?;
        let verify = || {
            rows::verify(&self.db)?;
            rows::check_writable(&self.db)?;
            self.salvage.iter().try_for_each(Salvage::verify)
        };
        match read_again(&self.db, verify) {
            // Only the log is tried, as closing the main file would give up SQLite's lock on it.
            Err(_) if log::open(&self.path)?.as_ref().is_some_and(blocks::all_fail) => Err(StoreError::Unreadable),
            result => result,
        }
    }

    /// Whether the disk is too full for any batch that is not vital.
    pub fn is_full(&mut self) -> bool {
        !self.refill_reserve()
    }

    fn refill_reserve(&mut self) -> bool {
        self.reserve.as_mut().is_none_or(Reserve::refill)
    }

    /// Whether [`Self::tidy`] has work to do.
    pub fn is_untidy(&self) -> bool {
        self.is_untidy
    }

    /// Does now, while no one waits, the syncs that would otherwise fall to some later commit. It changes no row.
    pub fn tidy(&mut self) {
        // The log keeps everything, and the next commit reports a disk that is failing.
        let _ = format::fold_log(&self.db);
        self.is_untidy = false;
    }
}

impl Drop for Store {
    /// Leaves a sound store as one file, and a suspect one as it was found.
    fn drop(&mut self) {
        self.audit = None;
        if !self.is_suspect.load(Ordering::Relaxed) {
            let _ = format::empty_log(&self.db);
        }
    }
}

/// Each try but the first starts with an empty cache, which may have held what a bad read returned.
fn read_again<T>(db: &Connection, mut read: impl FnMut() -> Result<T, StoreError>) -> Result<T, StoreError> {
    (1..READ_TRIES).fold(read(), |result, _| {
        result.or_else(|_| {
            format::empty_cache(db)?;
            read()
        })
    })
}

impl Disk for Reader {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        let mut from = from.to_vec();
        let scan = || match &self.salvage {
            Some(salvage) => salvage.scan_under(&self.db, &mut from, to, visit),
            None => rows::scan(&self.db, &mut from, to, visit),
        };
        read_again(&self.db, scan).map_err(|error| {
            self.is_suspect.fetch_or(matches!(error, StoreError::Damaged(_)), Ordering::Relaxed);
            DiskError(error.to_string())
        })
    }
}
