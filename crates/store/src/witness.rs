//! A small file beside the store that names its last commit.
//!
//! A log whose end is spoilt, zeroed or cut off looks just like one that a power cut has torn, and a file that has been
//! emptied looks like a new one. Only a record outside them can tell that a commit which succeeded is missing.
//!
//! It is written after the commit's sync, so it is never ahead of what was saved. It may be behind, or be lost itself.
//! Then it proves less, but nothing false.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::blocks::read_at;
use crate::log::End;
use crate::rows::Seal;

const FILE: &str = "last-commit";
/// Four numbers and their hash.
const BYTES: usize = 40;

#[derive(Debug, Clone, Copy)]
pub struct LastCommit {
    pub seal: Seal,
    pub end: End,
}

impl LastCommit {
    pub fn read(folder: &Path) -> Option<Self> {
        let bytes = read_at(&File::open(folder.join(FILE)).ok()?, 0, BYTES)?;
        let &[total, commits, salt, frames, hash] = bytes.as_chunks().0 else { return None };
        let salt = u64::from_be_bytes(salt);
        (u64::from_be_bytes(hash) == xxh3_64(&bytes[..BYTES - 8])).then(|| Self {
            seal: Seal { total: i64::from_be_bytes(total), commits: i64::from_be_bytes(commits) },
            end: End { salt: [(salt >> 32) as u32, salt as u32], frames: u64::from_be_bytes(frames) },
        })
    }
}

pub struct Witness(File);

impl Witness {
    /// Takes its room now, as the disk may be full when it is needed. What it says stays as it is.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(folder.join(FILE))?;
        if file.metadata()?.len() < BYTES as u64 {
            file.write_all_at(&[0; BYTES], 0)?;
            file.sync_all()?;
            File::open(folder)?.sync_all()?;
        }
        Ok(Self(file))
    }

    pub fn note(&self, LastCommit { seal, end }: LastCommit) -> io::Result<()> {
        let salt = u64::from(end.salt[0]) << 32 | u64::from(end.salt[1]);
        let numbers = [seal.total.cast_unsigned(), seal.commits.cast_unsigned(), salt, end.frames];
        let mut bytes = numbers.map(u64::to_be_bytes).concat();
        bytes.extend(xxh3_64(&bytes).to_be_bytes());
        self.0.write_all_at(&bytes, 0)?;
        self.0.sync_data()
    }
}
