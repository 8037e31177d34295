//! Reads of a file on a disk that may be failing.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

const BLOCK_BYTES: u64 = 4096;
/// A marginal sector often reads at a later try.
const READ_TRIES: usize = 8;

/// `None` if there is no such file.
pub fn open(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}

pub fn read_at(file: &File, offset: u64, length: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length];
    (0..READ_TRIES).any(|_| file.read_exact_at(&mut bytes, offset).is_ok()).then_some(bytes)
}

pub fn number_at(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// For each block, whether it can't be read.
fn failures(file: &File) -> impl Iterator<Item = bool> {
    let length = file.metadata().map_or(1, |about| about.len());
    let fails = move |offset: u64| read_at(file, offset, BLOCK_BYTES.min(length - offset) as usize).is_none();
    (0..length).step_by(BLOCK_BYTES as usize).map(fails)
}

pub fn any_fails(file: &File) -> bool {
    failures(file).any(|fails| fails)
}

/// That is a fault of the disk, and says nothing of the data. It is false of an empty file.
pub fn all_fail(file: &File) -> bool {
    let mut failures = failures(file);
    failures.next() == Some(true) && failures.all(|fails| fails)
}
