//! Where a folder is made, beside its place. Verbs take turns at it by a lock on that very folder, so what one finds there is a
//! killed verb's.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

pub(super) struct Staging {
    pub path: PathBuf,
    _lock: File,
}

impl Staging {
    pub fn beside(place: &Path) -> io::Result<Self> {
        let path = place.with_file_name(".echelon-draft");
        loop {
            match DirBuilder::new().mode(0o700).create(&path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
            match lock_and_empty(&path) {
                // The verb that had it has removed it.
                Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {}
                lock => return Ok(Self { _lock: lock?, path }),
            }
        }
    }
}

fn lock_and_empty(path: &Path) -> io::Result<File> {
    let lock = File::open(path)?;
    lock.lock()?;
    if lock.metadata()?.ino() != path.symlink_metadata()?.ino() {
        return Err(ErrorKind::NotFound.into());
    }
    for remains in fs::read_dir(path)? {
        let remains = remains?.path();
        if remains.is_dir() { fs::remove_dir_all(remains) } else { fs::remove_file(remains) }?;
    }
    Ok(lock)
}

impl Drop for Staging {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.path);
    }
}
