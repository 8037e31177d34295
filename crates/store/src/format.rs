//! The file's version, tables and tuning. `journal/store.md` has the measurements behind the numbers.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, MAIN_DB, OpenFlags};

use crate::StoreError;

/// Kept in `user_version`.
const VERSION: i32 = 1;
/// `application_id` is this plus the version, so that a flipped bit does not pass for a newer format.
const MAGIC: i32 = i32::from_be_bytes(*b"ECH\0");

/// What a store is tuned for. A store opens under either; its page size stays what it was made with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Load {
    /// A row or two in each commit. Small pages spare the flash.
    Device,
    /// Up to thousands of rows in each commit. Large pages spare the processor.
    Unit,
}

impl Load {
    pub(crate) fn page_bytes(self) -> u32 {
        match self {
            Self::Device => 1024,
            Self::Unit => 4096,
        }
    }

    /// Room that is kept for a full disk: some thousands of maydays.
    pub(crate) fn reserve_bytes(self) -> u64 {
        match self {
            Self::Device => 512 << 10,
            Self::Unit => 4 << 20,
        }
    }

    /// For each of the two connections. The kernel's page cache is behind it.
    fn cache_kib(self) -> u32 {
        match self {
            Self::Device => 32,
            Self::Unit => 128,
        }
    }
}

/// The log is folded into the main file at the first lull after this many pages.
pub const CHECKPOINT_PAGES: u32 = 256;
/// If no lull comes, a commit does it, and takes three more syncs.
const LOG_PAGES_MAX: u32 = 4 * CHECKPOINT_PAGES;

pub fn log_of(path: &Path) -> PathBuf {
    path.with_extension("sqlite-wal")
}

/// Lengthens the log with zeros, which SQLite takes for its end, to about the most that it will hold. A commit then only
/// overwrites, and its sync need not wait for the filesystem to find blocks and record them.
pub fn lay_out_log(path: &Path, load: Load) -> io::Result<()> {
    const BLOCK: [u8; 4096] = [0; _];
    let mut log = File::options().append(true).open(log_of(path))?;
    let wanted = u64::from((CHECKPOINT_PAGES + CHECKPOINT_PAGES / 4) * load.page_bytes());
    // After one long write the kernel would cache the file in larger pieces, and write back more for each commit.
    for _ in (log.metadata()?.len()..wanted).step_by(BLOCK.len()) {
        log.write_all(&BLOCK)?;
    }
    log.sync_all()
}

pub fn connect(path: &Path, load: Load) -> Result<Connection, StoreError> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    // This VFS locks the file once for the whole process and keeps the log's index on the heap, off the flash.
    let db = Connection::open_with_flags_and_vfs(std::path::absolute(path)?, flags, "unix-excl")?;
    if db.is_readonly(MAIN_DB)? {
        return Err(StoreError::ReadOnly);
    }
    tune(db, load)
}

/// It takes no lock, and keeps the log's index on the heap.
pub fn connect_to_read(path: &Path, load: Load) -> Result<Connection, StoreError> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let db = Connection::open_with_flags_and_vfs(std::path::absolute(path)?, flags, "unix-none")?;
    db.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    tune(db, load)
}

fn tune(db: Connection, load: Load) -> Result<Connection, StoreError> {
    // Closing would fold the log into the main file and delete it, even in a store that is about to be salvaged.
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    let (cache_kib, log_bytes_kept) = (load.cache_kib(), 2 * LOG_PAGES_MAX * load.page_bytes());
    db.execute_batch(&format!(
        "PRAGMA synchronous = FULL;
         PRAGMA cell_size_check = ON;
         PRAGMA cache_size = -{cache_kib};
         PRAGMA wal_autocheckpoint = {LOG_PAGES_MAX};
         PRAGMA journal_size_limit = {log_bytes_kept};"
    ))?;
    Ok(db)
}

/// Writes nothing to a store that exists, so a node starts on a full disk.
pub fn create_or_check(db: &mut Connection, load: Load) -> Result<(), StoreError> {
    if is_blank(db)? { create(db, load) } else { Ok(()) }
}

/// Fails unless it is that, or has our format.
pub fn is_blank(db: &Connection) -> Result<bool, StoreError> {
    let number = |name| db.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
    match (number("application_id")?, number("user_version")?) {
        (0, 0) => Ok(true),
        (id, found) if id != MAGIC.wrapping_add(found) => Err(StoreError::Damaged("its header is not ours".into())),
        (_, VERSION) => Ok(false),
        (_, found) => Err(StoreError::Format { found, known: VERSION }),
    }
}

fn create(db: &mut Connection, load: Load) -> Result<(), StoreError> {
    db.execute_batch(&format!("PRAGMA page_size = {}; PRAGMA journal_mode = WAL;", load.page_bytes()))?;
    // That gives no error when it fails, and the other mode's commits are not durable without one more sync.
    if db.pragma_query_value(None, "journal_mode", |row| row.get::<_, String>(0))? != "wal" {
        return Err(StoreError::Disk("the store's log can't be made".into()));
    }
    let transaction = db.transaction()?;
    transaction.execute_batch(
        "CREATE TABLE rows (key BLOB PRIMARY KEY, hash INTEGER, value BLOB) WITHOUT ROWID;
         CREATE TABLE seal (total INTEGER);
         INSERT INTO seal VALUES (0);",
    )?;
    transaction.pragma_update(None, "application_id", MAGIC + VERSION)?;
    stamp(&transaction)?;
    Ok(transaction.commit()?)
}

pub fn log_frames(db: &Connection) -> rusqlite::Result<u32> {
    db.prepare_cached("PRAGMA wal_checkpoint(NOOP)")?.query_row([], |row| row.get(1))
}

pub fn fold_log(db: &Connection) -> rusqlite::Result<()> {
    db.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |_| Ok(()))?;
    // The next commit starts the log again, which takes a sync more. So let it be one that no one waits for.
    stamp(db)
}

pub fn empty_cache(db: &Connection) -> rusqlite::Result<()> {
    db.execute_batch("PRAGMA shrink_memory")
}

pub fn empty_log(db: &Connection) -> rusqlite::Result<()> {
    db.busy_timeout(Duration::ZERO)?;
    db.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))
}

/// Writes the version, even where it is there already.
pub fn stamp(db: &Connection) -> rusqlite::Result<()> {
    db.pragma_update(None, "user_version", VERSION)
}
