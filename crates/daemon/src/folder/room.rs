//! Room on a disk for folders that are yet to be made.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use super::files::{self, At, FolderError};

/// The files and folders that one new folder takes, with its draft's and those for the folder that it sets aside.
const ENTRIES: u64 = 14;
/// For a key and its copy in the receipt. A key has the changes of its chain of command.
const KEY_BYTES: u64 = 64 * 1024;

/// Keeps the room for one folder from whatever else fills the disk. Its file has no name, so a verb that is killed leaves nothing.
pub(super) struct Room(File);

impl Room {
    /// `dir` has the shared files.
    pub fn hold(dir: &Path, place: &Path) -> Result<Self, FolderError> {
        let bytes = require_room(dir, place, 1)?;
        let mut file = tempfile::tempfile_in(place.with_file_name(".")).at(place)?;
        // Only a write meets a quota, and only a sync meets the limit of a disk on a network.
        io::copy(&mut io::repeat(1).take(bytes), &mut file).and_then(|_| file.sync_all()).at(place)?;
        Ok(Self(file))
    }

    pub fn release(&self) -> io::Result<()> {
        self.0.set_len(0).and_then(|()| self.0.sync_all())
    }
}

/// Fails unless that many folders fit beside `place`. Returns the most bytes that one takes.
pub fn require_room(dir: &Path, place: &Path, folders: u64) -> Result<u64, FolderError> {
    let disk = rustix::fs::statvfs(place.with_file_name(".")).at(place)?;
    let mut bytes = KEY_BYTES + ENTRIES * disk.f_frsize;
    for path in files::SHARED.map(|name| dir.join(name)) {
        bytes += path.metadata().at(&path)?.len();
    }
    let blocks = if rustix::process::geteuid().is_root() { disk.f_bfree } else { disk.f_bavail };
    // A disk that does not count its blocks or its files gives a total of 0.
    let lacks_blocks = disk.f_blocks > 0 && blocks.saturating_mul(disk.f_frsize) < bytes * folders;
    let lacks_entries = disk.f_files > 0 && disk.f_favail <= ENTRIES * folders;
    if lacks_blocks || lacks_entries {
        let (kb, entries) = ((bytes * folders).div_ceil(1000), ENTRIES * folders);
        return Err(format!("No space left on that disk for {kb} kB in {entries} files")).at(place);
    }
    Ok(bytes)
}
