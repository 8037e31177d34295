//! A note of the one addition that is under way. A run that is killed between the post's reply and the folder leaves a node that
//! is in the incident and has no key. The next run repeats the request under its idempotency key, which gives that key again.

use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::BufReader;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use echelon_daemon::folder::NodeFolder;
use serde::{Deserialize, Serialize};

use super::plan::Step;

const NAME: &str = "roster.pending";

/// An idempotency key, its step, and what `holder` gave for the step's folder before it.
#[derive(Serialize, Deserialize)]
struct Note(String, Step, #[serde(default)] Option<String>);

/// The public key in a folder, or nothing.
fn holder(folder: &Path) -> String {
    let identity = NodeFolder::open(folder).and_then(|folder| folder.identity());
    identity.map(|(_, key)| hex::encode(key.public_key())).unwrap_or_default()
}

/// Only one run has it at a time.
pub struct Pending {
    file: File,
    noted: Option<Note>,
}

impl Pending {
    /// `folder` gives the place of a newcomer's folder.
    pub fn claim(dir: &Path, folder: impl Fn(&str) -> PathBuf) -> Result<Self> {
        let path = dir.join(NAME);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.with_context(|| format!("nothing was changed, as {} can't be written", path.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another roster is being applied from {}; wait for it", dir.display())
            }
            result => result?,
        }
        File::open(dir)?.sync_all()?;
        let pending = Self { noted: read(&file, folder), file };
        if pending.noted.is_none() && pending.file.metadata()?.len() > 0 {
            pending.end()?;
        }
        Ok(pending)
    }

    pub fn unfinished(dir: &Path, folder: impl Fn(&str) -> PathBuf) -> Option<Step> {
        read(&File::open(dir.join(NAME)).ok()?, folder).map(|Note(_, step, _)| step)
    }

    /// Gives the step's idempotency key.
    pub fn begin(&mut self, step: &Step, folder: &Path) -> Result<String> {
        if let Some(Note(key, ..)) = self.noted.take().filter(|Note(_, noted, _)| noted == step) {
            return Ok(key);
        }
        let key = format!("roster-{:x}", RandomState::new().hash_one(step.newcomer()));
        self.end()?;
        self.file.write_all_at(&serde_json::to_vec(&Note(key.clone(), step.clone(), Some(holder(folder))))?, 0)?;
        self.file.sync_all()?;
        Ok(key)
    }

    pub fn end(&self) -> Result<()> {
        Ok(self.file.set_len(0)?)
    }
}

/// A note that is cut short is of a request that was never sent. One whose folder has a new key has done its job.
fn read(file: &File, folder: impl Fn(&str) -> PathBuf) -> Option<Note> {
    let note: Note = serde_json::from_reader(BufReader::new(file)).ok()?;
    let now = holder(&folder(note.1.newcomer()?));
    (now.is_empty() || note.2.as_ref().is_none_or(|before| *before == now)).then_some(note)
}
