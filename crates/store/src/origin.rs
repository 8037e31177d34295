//! Tells a store that was copied into place from the one that last ran here. A copy is another file, though it has
//! the same bytes. A disk restored block by block is not, so this can prove a copy but never rule one out.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub struct Origin {
    note: PathBuf,
    identity: String,
}

impl Origin {
    pub fn of(database: &Path) -> io::Result<Self> {
        let file = fs::metadata(database)?;
        let identity = format!(
            "{} {:?}\n",
            file.ino(),
            file.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok())
        );
        Ok(Self { note: database.with_extension("origin"), identity })
    }

    /// `None` if no file has been noted yet.
    pub fn is_noted(&self) -> Option<bool> {
        fs::read(&self.note).ok().filter(|noted| !noted.is_empty()).map(|noted| noted == self.identity.as_bytes())
    }

    pub fn note(&self) -> io::Result<()> {
        let mut file = File::create(&self.note)?;
        file.write_all(self.identity.as_bytes())?;
        file.sync_all()
    }
}
