//! Moves the record out of a damaged store, on a disk with no room for a copy of it. No other node has those rows.
//!
//! The vital rows are in the new store by then. Each page of the damaged file becomes a hole once nothing more is needed of it, so
//! the move makes its own room, and goes on after a crash with the pages that are left.

use std::fs::File;
use std::path::Path;

use echelon_node::{DiskError, Write};
use rustix::fs::{FallocateFlags, fallocate};

use super::pages::{Page, Pages};
use super::{delete_unless_room, set_aside};
use crate::blocks::read_at;
use crate::reserve::{BLOCK_BYTES, Reserve};
use crate::witness::LastCommit;
use crate::{FILE, FOLDER, Load, Reader, Store, StoreError};

/// The damaged store's folder inside `data/`, until its record has been moved.
pub(super) const DRAINING: &str = "draining";
/// The log must hold a batch while its pages still take their room.
const BATCH_PAGES: usize = 16;
const ROOM_TO_MEND: u64 = 16 * BLOCK_BYTES;

fn open_to_punch(folder: &Path) -> std::io::Result<File> {
    File::options().read(true).write(true).open(folder.join(FILE))
}

fn punch(file: &File, offset: u64, length: u64) -> std::io::Result<()> {
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)?)
}

pub(super) fn can_have_holes(folder: &Path) -> bool {
    open_to_punch(folder).and_then(|file| punch(&file, file.metadata()?.len(), 1)).is_ok()
}

impl Store {
    /// Finishes a salvage that left the record behind, if there is one. Call it before the store is opened. `mend` gives the rows
    /// that make the record agree with itself. Says whether there was room for all of it.
    pub fn move_salvaged_record(
        data: &Path,
        load: Load,
        mend: impl FnOnce(&Reader) -> Result<Vec<Write>, DiskError>,
    ) -> Result<Option<bool>, StoreError> {
        let damaged = data.join(DRAINING);
        if !damaged.try_exists()? {
            return Ok(None);
        }
        super::finish_adoption(data)?;
        let (mut store, reader) = Self::open_folder(&data.join(FOLDER), load, None)?;
        // The last commit needs room, even if the move fills the disk.
        let mut reserve = Reserve::open(data, load)?;
        reserve.hold_only(ROOM_TO_MEND);
        let is_whole = match store.drain(&damaged, load) {
            Err(StoreError::Full) => false,
            drained => drained.map(|()| true)?,
        };
        reserve.hold_only(0);
        store.try_commit(&mend(&reader).map_err(|error| StoreError::Damaged(error.0))?)?;
        drop((reader, store));
        delete_unless_room(data, load, &set_aside(data, &damaged)?)?;
        // To move it twice would undo what the node records next.
        File::open(data)?.sync_all()?;
        Ok(Some(is_whole))
    }

    fn drain(&mut self, damaged: &Path, load: Load) -> Result<(), StoreError> {
        let pages = Pages::open(&damaged.join(FILE), load, LastCommit::read(damaged).map(|last| last.end))?;
        let (file, page_bytes) = (open_to_punch(damaged)?, pages.page_bytes as u64);
        let free = |numbers: &mut Vec<u32>| {
            for at in numbers.drain(..).map(|number| u64::from(number - 1) * page_bytes) {
                punch(&file, at, page_bytes)?;
                // Small pages give room only by the block.
                let block = at / BLOCK_BYTES * BLOCK_BYTES;
                if read_at(&file, block, BLOCK_BYTES as usize).is_some_and(|bytes| bytes.iter().all(|&it| it == 0)) {
                    punch(&file, block, BLOCK_BYTES)?;
                }
            }
            file.sync_all()
        };
        // Old versions go first, as only the pages that go next can say which those are.
        let [mut old, mut of_other_rows] = [Vec::new(), Vec::new()];
        pages.each_page(|Page { rows, is_current, in_main }| {
            match in_main.filter(|_| !rows.is_empty()) {
                Some(number) if !is_current => old.push(number),
                Some(number) if !rows.iter().any(|(row, _)| row.is_of_record()) => {
                    of_other_rows.extend(rows.into_iter().flat_map(|(_, chain)| chain).chain([number]));
                }
                _ => {}
            }
            Ok(())
        })?;
        free(&mut old).and_then(|()| free(&mut of_other_rows))?;

        let (mut batch, mut numbers) = (Vec::new(), Vec::new());
        let mut flush = |batch: &mut Vec<Write>, numbers: &mut Vec<u32>| {
            self.try_commit(&std::mem::take(batch))?;
            free(numbers)?;
            self.tidy();
            Ok(())
        };
        pages.each_page(|Page { rows, is_current, in_main }| {
            let own_number = in_main.filter(|_| !rows.is_empty());
            for (row, chain) in rows.into_iter().filter(|_| is_current) {
                batch.extend(Some(row).filter(Write::is_of_record));
                numbers.extend(chain);
                if numbers.len() >= BATCH_PAGES {
                    flush(&mut batch, &mut numbers)?;
                }
            }
            numbers.extend(own_number);
            Ok(())
        })?;
        flush(&mut batch, &mut numbers)
    }
}
