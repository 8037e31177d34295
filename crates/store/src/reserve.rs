//! A file that holds room on the disk, and gives it up for what must be saved when the disk is full.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;

use crate::Load;

/// The file inside a node's `data/`.
const FILE: &str = "reserve";
/// It is given up and taken back by the block, so that whatever filled the disk finds next to nothing to take.
pub const BLOCK_BYTES: u64 = 4096;
/// It takes no more than one part in this many of a small disk.
const DISK_SHARE: u64 = 8;

pub fn lacks_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

pub struct Reserve {
    file: File,
    whole_bytes: u64,
    held_bytes: u64,
    kept_bytes: u64,
}

impl Reserve {
    pub fn open(data: &Path, load: Load) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(data.join(FILE))?;
        let disk = fstatvfs(&file)?;
        let most = if disk.f_blocks == 0 { u64::MAX } else { disk.f_blocks * disk.f_frsize / DISK_SHARE };
        let whole_bytes = load.reserve_bytes().min(most);
        let mut reserve = Self { file, whole_bytes, held_bytes: 0, kept_bytes: 0 };
        reserve.measure()?;
        Ok(reserve)
    }

    /// A copy of the file may be sparse, and another store may have been given a part of it.
    fn measure(&mut self) -> io::Result<()> {
        let held = self.file.metadata()?;
        self.held_bytes = held.len().min(held.blocks() * 512).min(self.whole_bytes);
        Ok(())
    }

    /// Half is kept for its own store.
    pub fn give_a_share(mut self) -> bool {
        self.keep_half(true);
        self.give(self.whole_bytes / 8)
    }

    pub fn whole_bytes(&self) -> u64 {
        self.whole_bytes
    }

    /// While this is set, it gives only what it has beyond half.
    pub fn keep_half(&mut self, is_kept: bool) {
        self.kept_bytes = if is_kept { self.whole_bytes / 2 } else { 0 };
    }

    /// Takes back as much as it can. Returns false if the disk has no room for all of it.
    pub fn refill(&mut self) -> bool {
        let _ = self.measure();
        let mut step = self.whole_bytes;
        while self.held_bytes < self.whole_bytes {
            step = step.min(self.whole_bytes - self.held_bytes);
            let Err(error) = self.take(step) else { continue };
            // Part of it may have been taken.
            let _ = self.file.set_len(self.held_bytes);
            if step <= BLOCK_BYTES || !lacks_room(&error) {
                return !lacks_room(&error);
            }
            step = (step / 2).next_multiple_of(BLOCK_BYTES);
        }
        true
    }

    fn take(&mut self, bytes: u64) -> io::Result<()> {
        match fallocate(&self.file, FallocateFlags::empty(), self.held_bytes, bytes) {
            Err(Errno::OPNOTSUPP) => self.file.write_all_at(&vec![0; bytes as usize], self.held_bytes)?,
            taken => taken?,
        }
        self.held_bytes += bytes;
        Ok(())
    }

    /// Gives up to this many bytes. Returns false if it had nothing to give.
    pub fn give(&mut self, bytes: u64) -> bool {
        if self.measure().is_err() || self.held_bytes <= self.kept_bytes {
            return false;
        }
        self.held_bytes = self.held_bytes.saturating_sub(bytes).max(self.kept_bytes);
        // Some file systems reuse the blocks only once their release is on record.
        self.file.set_len(self.held_bytes).inspect(|()| _ = self.file.sync_all()).is_ok()
    }
}
