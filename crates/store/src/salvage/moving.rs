//! Copies a salvage's rows to the new store, in the order of their keys. In any other, they could take twice the room that they had.
//!
//! The node does not need the move, so it stops wherever it would leave less than half of the reserve, and goes on at the next
//! start. On a disk that is short of room it erases the pages whose rows it has saved, and never any other.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use echelon_node::Write;
use rusqlite::Connection;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::index::{Index, Merge, PageId};
use super::{DELETED, DRAINING, Keep, Mend, PROGRESS, Salvage, after, layers, parts};
use crate::blocks::read_at;
use crate::reserve::{BLOCK_BYTES, Reserve};
use crate::{FILE, Load, Store, StoreError, format, rows};

/// A batch takes this part of the reserve. It needs that room twice, in the log and then in the main file.
const BATCHES_PER_RESERVE: u64 = 16;
/// About what a row takes beside its key and value.
const ROW_BYTES: usize = 16;

/// How far the move has come. It is saved with each batch.
#[derive(Clone)]
struct Progress {
    keep: Keep,
    /// The rows before this key have been moved. `None` until the mending's changes have been, and nothing is erased before then.
    next: Option<Vec<u8>>,
    /// The sum of the hashes of the rows that are left. It finds any that has been lost between two starts.
    total: i64,
}

impl Progress {
    fn read(db: &Connection) -> Result<Option<Self>, StoreError> {
        let mut found = None;
        rows::scan(db, &mut PROGRESS.to_vec(), &after(PROGRESS), &mut |_, value| {
            found = Self::decode(value);
            false
        })?;
        Ok(found)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&total, [keep, is_mended, next @ ..]) = bytes.split_first_chunk()? else { return None };
        let (keep, next) = (*Keep::ALL.get(usize::from(*keep))?, (*is_mended == 1).then(|| next.to_vec()));
        Some(Self { keep, next, total: i64::from_be_bytes(total) })
    }

    fn put(&self) -> Write {
        let (flags, next) = ([self.keep as u8, self.next.is_some().into()], self.next.as_deref().unwrap_or_default());
        Write::Put { key: PROGRESS.to_vec(), value: [&self.total.to_be_bytes()[..], &flags, next].concat() }
    }
}

impl Salvage {
    fn progress(&self, next: Option<Vec<u8>>) -> Progress {
        let changes = self.changes.iter().map(|(key, value)| rows::hash(key, value));
        Progress { keep: self.keep, next, total: changes.fold(self.index.total, i64::wrapping_add) }
    }
}

/// The rows that have yet to be moved to the store that `db` has open, if it is being salvaged.
pub(crate) fn resume<E: From<StoreError>>(
    data: &Path,
    load: Load,
    db: &Connection,
    mend: Mend<'_, E>,
) -> Result<Option<Salvage>, E> {
    let (layers, progress) = (layers(data).map_err(StoreError::from)?, Progress::read(db)?);
    let salvage = match &progress {
        None if layers.is_empty() => return Ok(None),
        None if rows::read_seal(db)?.total != 0 => {
            return Err(StoreError::Damaged("an earlier salvage did not end".into()).into());
        }
        None | Some(Progress { next: None, .. }) => mend(Salvage::unmended(&layers, load)?)?,
        Some(Progress { keep, next: Some(next), .. }) => {
            let index = Arc::new(Index::read(&layers, load, next)?.0);
            Salvage { index, load, keep: *keep, changes: Arc::default() }
        }
    };
    if progress.is_some_and(|saved| saved.total != salvage.progress(None).total) {
        return Err(StoreError::Damaged(format!("the rows in {DRAINING}/ are not those that were left there")).into());
    }
    Ok(Some(salvage))
}

impl Store {
    /// Moves as many rows as there is room for, and gives the rest.
    pub(crate) fn move_rows<E: From<StoreError>>(
        &mut self,
        data: &Path,
        load: Load,
        mend: Mend<'_, E>,
    ) -> Result<Option<Salvage>, E> {
        let Some(salvage) = resume(data, load, &self.db, mend)? else { return Ok(None) };
        self.was_salvaged = true;
        let saved = Progress::read(&self.db)?;
        let progress = salvage.progress(saved.as_ref().and_then(|saved| saved.next.clone()));
        if saved.is_none() {
            self.try_commit(&[progress.put()], true)?;
        }
        self.reserve.iter_mut().for_each(|reserve| reserve.keep_half(true));
        let moved = Move::new(data, self, &salvage, progress).and_then(Move::run);
        self.reserve.iter_mut().for_each(|reserve| reserve.keep_half(false));
        match moved {
            Ok(()) => Ok(None),
            Err(damage @ StoreError::Damaged(_)) => Err(damage.into()),
            // Pages may have been erased, so the layers are read anew.
            Err(_) => resume(data, load, &self.db, mend),
        }
    }
}

struct Move<'a> {
    data: &'a Path,
    store: &'a mut Store,
    salvage: &'a Salvage,
    progress: Progress,
    /// Each layer's main file, if it has one.
    files: Vec<Option<File>>,
    may_erase: bool,
    /// The pages that no row needs any more. Outdated ones go first, as after a crash only the others could say which those are.
    erasable: [Vec<PageId>; 2],
    batch: Vec<Write>,
    batch_bytes: u64,
}

fn punch(file: &File, offset: u64, length: u64) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)?)
}

impl<'a> Move<'a> {
    fn new(data: &'a Path, store: &'a mut Store, salvage: &'a Salvage, progress: Progress) -> Result<Self, StoreError> {
        let open = |layer: &PathBuf| File::options().read(true).write(true).open(layer.join(FILE)).ok();
        let files = Vec::from_iter(layers(data)?.iter().map(open));
        let lengths = files.iter().flatten().map(|file| Ok((file, file.metadata()?.len())));
        let lengths = io::Result::<Vec<_>>::from_iter(lengths)?;
        // A row that is left out is never copied. And a file system such as FAT has no holes.
        let may_erase =
            salvage.keep == Keep::Everything && lengths.iter().all(|&(file, length)| punch(file, length, 1).is_ok());
        let disk = statvfs(data).map_err(io::Error::from)?;
        // Such a move would fill the disk, and give nothing back.
        if !may_erase && disk.f_bavail * disk.f_frsize < lengths.iter().map(|&(_, length)| length).sum() {
            return Err(StoreError::Full);
        }
        let erasable = [salvage.index.outdated.clone(), salvage.index.passed.clone()];
        Ok(Self { data, store, salvage, progress, files, may_erase, erasable, batch: Vec::new(), batch_bytes: 0 })
    }

    fn run(mut self) -> Result<(), StoreError> {
        let salvage = self.salvage;
        if self.progress.next.is_none() {
            for (key, value) in salvage.changes.iter() {
                if self.add(Write::Put { key: key.clone(), value: value.clone() })? {
                    self.commit()?;
                }
            }
            self.progress = Progress { next: Some(Vec::new()), total: salvage.index.total, ..self.progress };
            self.commit()?;
        }
        let (mut merge, mut spent) = (Merge::new(salvage, &[]), Vec::new());
        self.make_room()?;
        while let Some(mut found) = merge.next_before(PROGRESS)? {
            let (key, value) = parts(&found.row);
            (self.progress.next, self.progress.total) =
                (Some(after(key)), self.progress.total.wrapping_sub(found.total));
            spent.append(&mut found.spent);
            if value != DELETED && self.add(found.row)? {
                self.commit()?;
                self.erasable[1].append(&mut spent);
                self.make_room()?;
            }
        }
        self.progress.next = Some(PROGRESS.to_vec());
        self.commit()?;
        self.finish()
    }

    /// Leaves out a row that the node has written or deleted since. Returns whether the batch is due.
    fn add(&mut self, row: Write) -> Result<bool, StoreError> {
        let (key, value) = parts(&row);
        if !rows::has(&self.store.db, key)? {
            self.batch_bytes += (key.len() + value.len() + ROW_BYTES) as u64;
            self.batch.push(row);
        }
        let reserve_bytes = self.store.reserve.as_ref().map_or(0, Reserve::whole_bytes);
        Ok(self.batch_bytes >= (reserve_bytes / BATCHES_PER_RESERVE).max(BLOCK_BYTES))
    }

    fn commit(&mut self) -> Result<(), StoreError> {
        self.batch.push(self.progress.put());
        self.store.try_commit(&std::mem::take(&mut self.batch), true)?;
        self.batch_bytes = 0;
        // A long log would hold room that the main file needs.
        self.store.tidy();
        Ok(())
    }

    /// The damaged store stays whole unless the move has had to draw on the reserve.
    fn is_to_erase(&mut self) -> bool {
        self.may_erase && self.store.is_full()
    }

    fn make_room(&mut self) -> io::Result<()> {
        if self.is_to_erase() {
            std::mem::take(&mut self.erasable).iter().try_for_each(|pages| self.erase(pages))?;
            self.store.refill_reserve();
        }
        Ok(())
    }

    fn erase(&self, pages: &[PageId]) -> io::Result<()> {
        for &(layer, number) in pages {
            let Some(file) = &self.files[layer] else { continue };
            let page_bytes = self.salvage.index.layers[layer].page_bytes as u64;
            let at = u64::from(number - 1) * page_bytes;
            punch(file, at, page_bytes)?;
            // Small pages give room only by the block.
            let block = at / BLOCK_BYTES * BLOCK_BYTES;
            if read_at(file, block, BLOCK_BYTES as usize).is_some_and(|bytes| bytes.iter().all(|&it| it == 0)) {
                punch(file, block, BLOCK_BYTES)?;
            }
        }
        self.files.iter().flatten().take_while(|_| !pages.is_empty()).try_for_each(File::sync_all)
    }

    /// Sets the layers aside, and then deletes the rows that only they gave a purpose.
    fn finish(mut self) -> Result<(), StoreError> {
        let layers = layers(self.data)?;
        if self.is_to_erase() {
            for path in layers.iter().map(|layer| layer.join(FILE)).flat_map(|path| [format::log_of(&path), path]) {
                File::create(path)?.sync_all()?;
            }
        }
        if let Some(oldest) = layers.first() {
            let free = (1..).map(|number| self.data.join(format!("damaged-{number}"))).find(|path| !path.exists());
            fs::rename(oldest, free.expect("the numbers don't run out"))?;
            File::open(self.data)?.sync_all()?;
        }
        let keys = rows::keys_of_value(&self.store.db, DELETED)?.into_iter().chain([PROGRESS.to_vec()]);
        self.store.try_commit(&Vec::from_iter(keys.map(|key| Write::Delete { key })), true)
    }
}
