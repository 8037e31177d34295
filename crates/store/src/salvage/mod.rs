//! Makes a new store of what can still be read of a damaged one.

mod moving;
mod pages;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use echelon_node::Write;
pub(crate) use moving::DRAINING;
use pages::Pages;

use crate::reserve::Reserve;
use crate::witness::LastCommit;
use crate::{FILE, FOLDER, Load, Reader, Store, StoreError, format};

/// The new store's folder inside `data/`, until it takes the old one's place.
const SALVAGE_FOLDER: &str = "salvage";
const BATCH_ROWS: usize = 1_024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    /// Only if that leaves half of the reserve.
    Everything,
    /// The vital rows, and the record.
    AllButTelemetry,
    /// The rows that are [`Write::is_vital`]. A device keeps its starts too.
    Vital,
    /// Only the rows that are [`Write::is_last_resort`], and the order of a device's starts.
    LastResort,
}

impl Keep {
    fn covers(self, row: &Write, load: Load) -> bool {
        // A device's starts are few, and no one else may have the order of the last.
        let is_device = matches!(load, Load::Device);
        let is_vital = || row.is_vital() || (is_device && row.is_track());
        (is_device && row.is_own_start())
            || match self {
                Self::Everything => true,
                Self::AllButTelemetry => is_vital() || row.is_of_record(),
                Self::Vital => is_vital(),
                Self::LastResort => false,
            }
    }
}

/// The damaged store is not touched until [`Self::adopt`] or [`Self::begin_move`].
pub struct Salvage {
    data: PathBuf,
    load: Load,
    store: Store,
    is_whole: bool,
}

impl Salvage {
    /// Copies the rows of the closed store in `data`. Each is one that was saved, but any may be missing.
    pub fn copy(data: &Path, load: Load, keep: Keep) -> Result<(Self, Reader), StoreError> {
        let last = LastCommit::read(&data.join(FOLDER));
        let pages = Pages::open(&data.join(FOLDER).join(FILE), load, last.map(|last| last.end))?;
        Reserve::remove(data);
        let folder = data.join(SALVAGE_FOLDER);
        if folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        if keep == Keep::Everything && !Reserve::has_half(data, load, 0)? {
            return Err(StoreError::Full);
        }
        let (mut store, reader) = Store::open_folder(&folder, load, None)?;
        let mut batch = Vec::new();
        let mut take = |row: Write, is_current| {
            if row.is_last_resort() || (is_current && keep.covers(&row, load)) {
                batch.push(row);
            }
            if batch.len() == BATCH_ROWS { store.try_commit(&std::mem::take(&mut batch)) } else { Ok(()) }
        };
        pages.each_page(|page| page.rows.into_iter().try_for_each(|row| take(row.write, page.is_current)))?;
        store.try_commit(&batch)?;
        let is_whole = last.is_some_and(|last| last.seal.total == store.seal.total);
        Ok((Self { data: data.to_owned(), load, store, is_whole }, reader))
    }

    /// Whether the copy is proved to have just the rows of the last commit.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub fn commit(&mut self, batch: &[Write]) -> Result<(), StoreError> {
        self.store.try_commit(batch)
    }

    /// Fails unless there is room to fold the copy's log. A log that can't be folded takes no more rows either.
    pub fn settle(&mut self) -> Result<(), StoreError> {
        Ok(format::fold_log(&self.store.db)?)
    }

    /// Puts the new store in the place of the damaged one, and says where that went. Drop the reader first.
    ///
    /// The damaged one is deleted if there is otherwise no room for half of the reserve, as maydays need that more.
    pub fn adopt(self) -> Result<PathBuf, StoreError> {
        let Self { data, load, store, .. } = self;
        drop(store);
        File::open(&data)?.sync_all()?;
        let aside = rename_aside(&data, &data.join(FOLDER))?;
        finish_adoption(&data)?;
        // The store that has just been salvaged was the outcome of a move.
        if data.join(DRAINING).try_exists()? {
            set_aside(&data, load, &data.join(DRAINING))?;
        }
        delete_unless_room(&data, load, &aside)?;
        Ok(aside)
    }
}

fn set_aside(data: &Path, load: Load, damaged: &Path) -> io::Result<()> {
    delete_unless_room(data, load, &rename_aside(data, damaged)?)
}

fn rename_aside(data: &Path, damaged: &Path) -> io::Result<PathBuf> {
    let free = (1..).map(|number| data.join(format!("damaged-{number}"))).find(|path| !path.exists());
    let aside = free.expect("the numbers don't run out");
    fs::rename(damaged, &aside).map(|()| aside)
}

fn delete_unless_room(data: &Path, load: Load, aside: &Path) -> io::Result<()> {
    if Reserve::has_half(data, load, 0).is_ok_and(|has_it| !has_it) {
        File::open(data)?.sync_all()?;
        fs::remove_dir_all(aside)?;
    }
    Ok(())
}

/// The second of the two renames, which a crash may have left undone.
pub fn finish_adoption(data: &Path) -> Result<(), StoreError> {
    if !data.join(FOLDER).try_exists()? && data.join(SALVAGE_FOLDER).try_exists()? {
        fs::rename(data.join(SALVAGE_FOLDER), data.join(FOLDER))?;
    }
    Ok(())
}
