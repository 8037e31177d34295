//! Moves the vital rows and the record out of a damaged store, on a disk with no room for a copy of them.
//!
//! Each page of the damaged file becomes a hole once nothing more is needed of it, so the move makes its own room, and goes on after
//! a crash with the pages that are left. The new store begins as a copy of some rows, and is mended only when the move has ended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use echelon_node::Write;
use rustix::fs::{FallocateFlags, fallocate};

use super::pages::{Pages, Place, Row};
use super::{Keep, Salvage, finish_adoption, set_aside};
use crate::blocks::read_at;
use crate::reserve::{BLOCK_BYTES, Reserve};
use crate::witness::LastCommit;
use crate::{FILE, FOLDER, Load, Reader, Store, StoreError, format, rows};

/// The damaged store's folder inside `data/`, until the new one has its rows and has been mended.
pub(crate) const DRAINING: &str = "draining";
/// The log must hold a batch while its pages still take their room.
const BATCH_PAGES: usize = 16;

fn open_to_punch(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

fn punch(file: &File, offset: u64, length: u64) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)?)
}

impl Salvage {
    /// Whether the rows that it lacks can follow it. They can't if its own source is the outcome of a move that has failed.
    pub fn can_be_followed(&self) -> bool {
        let file = open_to_punch(&self.data.join(FOLDER).join(FILE));
        !self.data.join(DRAINING).exists() && file.and_then(|file| punch(&file, file.metadata()?.len(), 1)).is_ok()
    }

    /// Whether the damaged store should be kept whole beside it. Small pages give room only by the block, so a move of them may
    /// run out and lose the rest. That is worth the risk only if [`Self::adopt`] would delete the damaged store.
    pub fn is_safer_than_a_move(&self) -> bool {
        self.store.shrink_log();
        u64::from(self.load.page_bytes()) < BLOCK_BYTES && Reserve::has_half(&self.data, self.load, 0).unwrap_or(true)
    }

    /// In place of [`Self::adopt`], for a copy that has not been mended. [`Self::finish_move`] does the rest.
    pub fn begin_move(self) -> Result<(), StoreError> {
        let Self { data, store, .. } = self;
        drop(store);
        File::open(&data)?.sync_all()?;
        fs::rename(data.join(FOLDER), data.join(DRAINING))?;
        finish_adoption(&data)
    }

    /// Finishes a move that has begun, if there is one. Call it before the store is opened. Says whether there was room for every
    /// row. If `mend` fails, the store is of no use until a later call has passed, or it has been salvaged in turn.
    pub fn finish_move<E: From<StoreError>>(
        data: &Path,
        load: Load,
        mend: impl FnOnce(&mut Self, Reader) -> Result<(), E>,
    ) -> Result<Option<bool>, E> {
        let damaged = data.join(DRAINING);
        if !damaged.try_exists().map_err(StoreError::from)? {
            return Ok(None);
        }
        let (mut salvage, reader) = Self::drain(data, load)?;
        mend(&mut salvage, reader)?;
        let is_whole = salvage.is_whole;
        drop(salvage);
        set_aside(data, load, &damaged).and_then(|()| File::open(data)?.sync_all()).map_err(StoreError::from)?;
        Ok(Some(is_whole))
    }

    /// Leaves the damaged store empty, whether or not all of its rows have found room.
    fn drain(data: &Path, load: Load) -> Result<(Self, Reader), StoreError> {
        finish_adoption(data)?;
        Reserve::remove(data);
        let damaged = data.join(DRAINING).join(FILE);
        let (mut store, reader) = Store::open_folder(&data.join(FOLDER), load, None)?;
        let pages = Pages::open(&damaged, load, LastCommit::read(&data.join(DRAINING)).map(|last| last.end))?;
        let files =
            Vec::from_iter([open_to_punch(&damaged)?].into_iter().chain(open_to_punch(&format::log_of(&damaged))));
        let is_whole = match (Move { data, load, pages, files: &files, store: &mut store }).run() {
            Err(StoreError::Full) => false,
            moved => moved.map(|()| true)?,
        };
        for file in files {
            punch(&file, 0, (file.metadata()?.len() + 1).next_multiple_of(BLOCK_BYTES))?;
            file.sync_all()?;
        }
        store.shrink_log();
        Ok((Self { data: data.to_owned(), load, store, is_whole }, reader))
    }
}

/// The vital rows go first, in case the room runs out.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    Vital,
    Record,
}

/// The pages that have rows for a pass, each by the least key of those. Of two with one key, the older version comes first.
type Queue = BTreeSet<(Vec<u8>, Place)>;

struct Move<'a> {
    data: &'a Path,
    load: Load,
    pages: Pages,
    /// The damaged store's main file, and its log if it has one.
    files: &'a [File],
    store: &'a mut Store,
}

fn key_of(Row { write: Write::Put { key, .. } | Write::Delete { key }, .. }: &Row) -> &[u8] {
    key
}

impl Move<'_> {
    fn run(mut self) -> Result<(), StoreError> {
        let ([mut vital, mut record], [mut old, mut spent]) = <([Queue; 2], [Vec<u32>; 2])>::default();
        self.pages.each_page(|page| {
            let number = page.place.in_main().filter(|_| !page.rows.is_empty());
            if !page.is_current {
                old.extend(number);
                return Ok(());
            }
            let mut least = [None::<&[u8]>; 2];
            for row in &page.rows {
                match self.pass_of(row)?.map(|pass| &mut least[pass as usize]) {
                    Some(least) => *least = Some(least.map_or(key_of(row), |key| key.min(key_of(row)))),
                    None => spent.extend(&row.chain),
                }
            }
            spent.extend(number.filter(|_| least == [None; 2]));
            for (queue, key) in [&mut vital, &mut record].into_iter().zip(least) {
                queue.extend(key.map(|key| (key.to_vec(), page.place)));
            }
            Ok(())
        })?;
        // Old versions go first, as after a crash only the other pages could say which those are.
        self.free(&old).and_then(|()| self.free(&spent))?;
        self.store.shrink_log();
        let of_record = BTreeSet::from_iter(record.iter().map(|&(_, place)| place));
        self.move_rows(Pass::Vital, vital, &of_record)?;
        self.move_rows(Pass::Record, record, &BTreeSet::new())
    }

    /// `None` for a row that is left behind, or that the new store has already.
    fn pass_of(&self, row: &Row) -> Result<Option<Pass>, StoreError> {
        let pass = match &row.write {
            write if write.is_of_record() => Pass::Record,
            write if Keep::Vital.covers(write, self.load) => Pass::Vital,
            _ => return Ok(None),
        };
        Ok((!rows::has(&self.store.db, key_of(row))?).then_some(pass))
    }

    /// The rows go in the order of their keys. In any other, they could take twice the room that they had.
    fn move_rows(&mut self, pass: Pass, mut queue: Queue, needed_later: &BTreeSet<Place>) -> Result<(), StoreError> {
        let (mut begun, mut batch, mut spent) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut bytes = 0;
        while let Some((key, place)) = queue.pop_first() {
            let mut rows = begun.remove(&place).map_or_else(|| self.rows_for(pass, place), Ok)?;
            if let Some(Row { write, chain }) = rows.pop_front() {
                bytes += if let Write::Put { key, value } = &write { key.len() + value.len() } else { 0 };
                batch.push(write);
                spent.extend(chain);
            }
            match rows.front() {
                Some(next) => {
                    queue.insert((key_of(next).to_vec(), place));
                    begun.insert(place, rows);
                }
                None => spent.extend(place.in_main().filter(|_| !needed_later.contains(&place))),
            }
            // All versions of a row go in one batch, as none would follow once the new store had its key.
            if queue.first().is_none_or(|(next, _)| *next != key && bytes >= BATCH_PAGES * self.pages.page_bytes) {
                if pass == Pass::Record && !self.leaves_half_a_reserve()? {
                    return Err(StoreError::Full);
                }
                self.store.try_commit(&std::mem::take(&mut batch))?;
                self.free(&std::mem::take(&mut spent))?;
                self.store.shrink_log();
                bytes = 0;
            }
        }
        Ok(())
    }

    fn rows_for(&self, pass: Pass, place: Place) -> Result<VecDeque<Row>, StoreError> {
        let mut rows = Vec::new();
        for row in self.pages.rows_at(place) {
            rows.extend((self.pass_of(&row)? == Some(pass)).then_some(row));
        }
        rows.sort_by(|one, other| key_of(one).cmp(key_of(other)));
        Ok(rows.into())
    }

    /// Once the damaged store is empty. Maydays and orders need that room more than the record does.
    fn leaves_half_a_reserve(&self) -> io::Result<bool> {
        let taken = self.files.iter().map(|file| Ok(file.metadata()?.blocks() * 512)).sum::<io::Result<u64>>()?;
        let has_it = Reserve::has_half(self.data, self.load, taken);
        Reserve::remove(self.data);
        has_it
    }

    fn free(&self, numbers: &[u32]) -> io::Result<()> {
        let (file, page_bytes) = (&self.files[0], self.pages.page_bytes as u64);
        for at in numbers.iter().map(|&number| u64::from(number - 1) * page_bytes) {
            punch(file, at, page_bytes)?;
            // Small pages give room only by the block.
            let block = at / BLOCK_BYTES * BLOCK_BYTES;
            if read_at(file, block, BLOCK_BYTES as usize).is_some_and(|bytes| bytes.iter().all(|&it| it == 0)) {
                punch(file, block, BLOCK_BYTES)?;
            }
        }
        file.sync_all()
    }
}

impl Store {
    /// A log that has only been folded keeps all the room that it ever took.
    fn shrink_log(&self) {
        // The log keeps everything, and the next commit reports a disk that is full.
        let _ = format::empty_log(&self.db);
    }
}
