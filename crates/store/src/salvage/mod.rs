//! Goes on from what can still be read of a damaged store.
//!
//! The damaged store becomes `data/draining`, and a new one takes its place. Each read looks in the new store first and in the
//! damaged one next, so the node has every sound row at once, however full its disk is. [`moving`] copies the rows over as far as
//! there is room. If the new store is damaged too before that has ended, it joins the first as a newer *layer*.

mod index;
mod moving;
mod pages;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use echelon_node::{Disk, DiskError, Visit, Write};
use index::{Index, Merge};
pub(crate) use moving::resume;
use rusqlite::Connection;

use crate::witness::LastCommit;
use crate::{FOLDER, Load, StoreError, rows};

/// The oldest layer's folder inside `data/`.
pub(crate) const DRAINING: &str = "draining";
/// The next layer's folder inside that of a layer.
const NEWER: &str = "newer";
/// Where earlier releases made the new store.
const OLD_COPY: &str = "salvage";
/// The key of the row that says how far the move has come. It is above every key of a node.
const PROGRESS: &[u8] = &[0xff];
/// The value of a row that has been deleted, while an older layer may still have it.
const DELETED: &[u8] = b"\xff\x00deleted during a salvage";

/// Which of the damaged store's rows the node gets. It gets fewer only if it can't start on them all.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    Everything,
    /// The rows that are [`Write::is_vital`], and the record. A device keeps its starts too.
    AllButTelemetry,
    /// Only the rows that are [`Write::is_last_resort`], and the order of a device's starts.
    LastResort,
}

impl Keep {
    pub const ALL: [Self; 3] = [Self::Everything, Self::AllButTelemetry, Self::LastResort];

    fn covers(self, row: &Write, load: Load) -> bool {
        // A device's starts are few, and no one else may have the order of the last.
        let is_device = load == Load::Device;
        match self {
            Self::Everything => true,
            Self::AllButTelemetry if row.is_vital() || row.is_of_record() || (is_device && row.is_track()) => true,
            _ => row.is_last_resort() || (is_device && row.is_own_start()),
        }
    }
}

/// Makes a salvage's rows fit for a node to start on. Given the same rows, it must do the same each time.
pub type Mend<'a, E> = &'a dyn Fn(Salvage) -> Result<Salvage, E>;

/// The sound rows of a damaged store, read where they lie. Each is one that was saved, but any may be missing.
#[derive(Clone)]
pub struct Salvage {
    index: Arc<Index>,
    load: Load,
    keep: Keep,
    /// What the mending has changed. It is in memory until the move has room for it.
    changes: Arc<BTreeMap<Vec<u8>, Vec<u8>>>,
}

impl Salvage {
    /// Reads the closed store in `data`, and changes nothing.
    pub fn read(data: &Path, load: Load) -> Result<Self, StoreError> {
        Self::unmended(&[layers(data)?, vec![data.join(FOLDER)]].concat(), load)
    }

    fn unmended(layers: &[PathBuf], load: Load) -> Result<Self, StoreError> {
        let (index, old_versions) = Index::read(layers, load, &[])?;
        let mut salvage = Self { index: Arc::new(index), load, keep: Keep::Everything, changes: Arc::default() };
        // The last resort's rows are never deleted, so an old version of a page can make up for one that is lost.
        for (key, value) in old_versions {
            if Merge::new(&salvage, &key).next_before(&after(&key))?.is_none() {
                Arc::make_mut(&mut salvage.changes).insert(key, value);
            }
        }
        Ok(salvage)
    }

    /// Whether it is proved to have just the rows of the last commit of the store in `data`.
    pub fn is_whole(&self, data: &Path) -> Result<bool, StoreError> {
        let Some(last) = LastCommit::read(&data.join(FOLDER)) else { return Ok(false) };
        // The index counts every version of a row, so a sum that differs proves nothing yet.
        if self.index.total == last.seal.total {
            return Ok(true);
        }
        let mut total = 0i64;
        self.scan_alone(&[], PROGRESS, &mut |key, value| {
            total = total.wrapping_add(rows::hash(key, value));
            true
        })?;
        Ok(total == last.seal.total)
    }

    pub fn narrowed(&self, keep: Keep) -> Self {
        Self { keep, ..self.clone() }
    }

    pub fn keeps(&self) -> Keep {
        self.keep
    }

    /// Takes a batch of the mending. A row that it leaves as it was takes no room.
    pub fn apply(&mut self, batch: &[Write]) -> Result<(), StoreError> {
        for (key, value) in BTreeMap::from_iter(batch.iter().map(parts)) {
            let found = Merge::new(self, key).next_before(&after(key))?;
            if found.as_ref().map_or(DELETED, |found| parts(&found.row).1) != value {
                Arc::make_mut(&mut self.changes).insert(key.to_vec(), value.to_vec());
            }
        }
        Ok(())
    }

    /// Whether a page has failed to read as it did at first. A failure to start then says nothing of the rows.
    pub fn has_failed_a_read(&self) -> bool {
        self.index.has_failed()
    }

    /// Makes the store in `data` the newest layer. The next [`crate::Store::open_within`] makes a new store above it.
    pub fn begin(data: &Path) -> Result<(), StoreError> {
        let layer = layers(data)?.pop().map_or(data.join(DRAINING), |newest| newest.join(NEWER));
        fs::rename(data.join(FOLDER), &layer)?;
        Ok(File::open(layer.join(".."))?.sync_all()?)
    }

    /// Reads every page again.
    pub(crate) fn verify(&self) -> Result<(), StoreError> {
        self.index.verify()
    }

    fn scan_alone(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), StoreError> {
        Merge::new(self, from).visit_before(to, &mut |key, value| value == DELETED || visit(key, value)).map(drop)
    }

    /// Like [`rows::scan`], for the new store's rows together with these.
    pub(crate) fn scan_under(
        &self,
        db: &Connection,
        from: &mut Vec<u8>,
        to: &[u8],
        visit: Visit<'_>,
    ) -> Result<(), StoreError> {
        let (to, mut older, mut own_from) = (to.min(PROGRESS), Merge::new(self, from), from.clone());
        let mut show = |key: &[u8], value: &[u8]| {
            let is_replaced = key < from.as_slice();
            if !is_replaced {
                rows::step_past(from, key);
            }
            is_replaced || value == DELETED || visit(key, value)
        };
        let mut goes_on = Ok(true);
        rows::scan(db, &mut own_from, to, &mut |key, value| {
            goes_on = older.visit_before(key, &mut show).map(|goes_on| goes_on && show(key, value));
            goes_on == Ok(true)
        })?;
        if goes_on? {
            older.visit_before(to, &mut show)?;
        }
        Ok(())
    }
}

impl Disk for Salvage {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        self.scan_alone(from, to, visit).map_err(|error| DiskError(error.to_string()))
    }
}

/// A row's key and value, as a layer has them.
fn parts(row: &Write) -> (&[u8], &[u8]) {
    match row {
        Write::Put { key, value } => (key, value),
        Write::Delete { key } => (key, DELETED),
    }
}

/// The batch for a store that has layers below it. A deletion must leave a row that hides theirs.
pub(crate) fn marking_deletions(batch: &[Write]) -> Vec<Write> {
    batch.iter().map(parts).map(|(key, value)| Write::Put { key: key.into(), value: value.into() }).collect()
}

/// The least key that is greater.
fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// The folders of the damaged stores whose rows have yet to be moved, oldest first.
pub(crate) fn layers(data: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut layers, mut next) = (Vec::new(), data.join(DRAINING));
    while next.try_exists()? {
        layers.push(next.clone());
        next.push(NEWER);
    }
    Ok(layers)
}

/// An earlier release may have been stopped just before it put its copy in place, or have left a copy that did not fit.
pub(crate) fn settle_old_copy(data: &Path) -> io::Result<()> {
    match (data.join(OLD_COPY).try_exists()?, data.join(FOLDER).try_exists()?) {
        (false, _) => Ok(()),
        (true, false) => fs::rename(data.join(OLD_COPY), data.join(FOLDER)),
        (true, true) => fs::remove_dir_all(data.join(OLD_COPY)),
    }
}
