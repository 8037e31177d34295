//! Reads and writes rows, keeping their hashes and the seal true.

use echelon_node::{Visit, Write};
use rusqlite::{Connection, OptionalExtension, Row, Rows};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::StoreError;

pub fn hash(key: &[u8], value: &[u8]) -> i64 {
    xxh3_64_with_seed(value, xxh3_64(key)).cast_signed()
}

/// The two rows of the table `seal`.
#[derive(Debug, Clone, Copy)]
pub struct Seal {
    /// The sum of all rows' hashes.
    pub total: i64,
    /// A store that an older release wrote lacks this row, and counts from now on.
    pub commits: i64,
}

/// Returns the new seal.
pub fn commit(db: &mut Connection, before: Seal, batch: &[Write]) -> rusqlite::Result<Seal> {
    let (mut seal, commits) = (before.total, before.commits.wrapping_add(1));
    let transaction = db.transaction()?;
    {
        let mut find = transaction.prepare_cached("SELECT hash FROM rows WHERE key = ?")?;
        let mut put = transaction.prepare_cached("REPLACE INTO rows VALUES (?, ?, ?)")?;
        let mut delete = transaction.prepare_cached("DELETE FROM rows WHERE key = ?")?;
        for write in batch {
            let (Write::Put { key, .. } | Write::Delete { key }) = write;
            seal = seal.wrapping_sub(find.query_row([key], |row| row.get(0)).optional()?.unwrap_or(0));
            match write {
                Write::Put { value, .. } => {
                    let hash = hash(key, value);
                    seal = seal.wrapping_add(hash);
                    put.execute((key, hash, value))?
                }
                Write::Delete { .. } => delete.execute([key])?,
            };
        }
        transaction
            .prepare_cached("REPLACE INTO seal (rowid, total) VALUES (1, ?), (2, ?)")?
            .execute([seal, commits])?;
    }
    transaction.commit()?;
    Ok(Seal { total: seal, commits })
}

pub fn has(db: &Connection, key: &[u8]) -> rusqlite::Result<bool> {
    db.prepare_cached("SELECT 1 FROM rows WHERE key = ?")?.exists([key])
}

pub fn keys_of_value(db: &Connection, value: &[u8]) -> rusqlite::Result<Vec<Vec<u8>>> {
    db.prepare("SELECT key FROM rows WHERE value = ?")?.query_map([value], |row| row.get(0))?.collect()
}

/// Moves `from` past each row that it visits, so that a scan that fails can be taken up again.
pub fn scan(db: &Connection, from: &mut Vec<u8>, to: &[u8], visit: Visit<'_>) -> Result<(), StoreError> {
    let mut select = db.prepare_cached("SELECT key, hash, value FROM rows WHERE key >= ? AND key < ? ORDER BY key")?;
    visit_checked(select.query([from.as_slice(), to])?, &mut |key, value| {
        step_past(from, key);
        visit(key, value)
    })
}

/// Makes `next` the least key after `key`.
pub fn step_past(next: &mut Vec<u8>, key: &[u8]) {
    next.splice(.., key.iter().copied().chain([0]));
}

/// A spoilt header can forbid writes and allow reads.
pub fn check_writable(db: &Connection) -> Result<(), StoreError> {
    Ok(db.execute_batch("DELETE FROM seal WHERE FALSE")?)
}

pub fn read_seal(db: &Connection) -> Result<Seal, StoreError> {
    let commits = db.query_row("SELECT total FROM seal WHERE rowid = 2", [], |row| row.get(0)).optional()?;
    Ok(Seal { total: sealed_total(db)?, commits: commits.unwrap_or(0) })
}

fn sealed_total(db: &Connection) -> rusqlite::Result<i64> {
    db.query_row("SELECT total FROM seal WHERE rowid = 1", [], |row| row.get(0))
}

/// Checks every page and row, as they are at one commit.
pub fn verify(db: &Connection) -> Result<(), StoreError> {
    let db = &db.unchecked_transaction()?;
    let verdict: String = db.query_row("PRAGMA quick_check(1)", [], |row| row.get(0))?;
    if verdict != "ok" {
        return Err(StoreError::Damaged(verdict));
    }
    let (mut total, mut least_next) = (0i64, Vec::new());
    visit_checked(db.prepare("SELECT key, hash, value FROM rows")?.query([])?, &mut |key, value| {
        // A row that is out of order can't be found by its key, so it counts as missing.
        if key >= least_next.as_slice() {
            total = total.wrapping_add(hash(key, value));
        }
        step_past(&mut least_next, key);
        true
    })?;
    if sealed_total(db)? != total {
        return Err(StoreError::Damaged("its rows are not those of its last commit".into()));
    }
    Ok(())
}

fn visit_checked(mut rows: Rows<'_>, visit: Visit<'_>) -> Result<(), StoreError> {
    while let Some(row) = rows.next()? {
        let (key, value) = (blob(row, 0)?, blob(row, 2)?);
        if row.get::<_, i64>(1)? != hash(key, value) {
            return Err(StoreError::Damaged("a row does not match its checksum".into()));
        }
        if !visit(key, value) {
            break;
        }
    }
    Ok(())
}

fn blob<'a>(row: &'a Row<'_>, column: usize) -> rusqlite::Result<&'a [u8]> {
    Ok(row.get_ref(column)?.as_blob()?)
}
