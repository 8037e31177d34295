//! A note of the one addition that is under way. A run that is killed between the post's reply and the folder leaves a node that
//! is in the incident and has no key. The next run repeats the request under its idempotency key, which gives that key again.

use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::BufReader;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail};

use super::plan::Step;

const NAME: &str = "roster.pending";

/// Only one run has it at a time.
pub struct Pending {
    file: File,
    /// With its idempotency key.
    noted: Option<(String, Step)>,
}

impl Pending {
    pub fn claim(dir: &Path) -> Result<Self> {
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
        Ok(Self { noted: read(&file), file })
    }

    pub fn unfinished(dir: &Path) -> Option<Step> {
        read(&File::open(dir.join(NAME)).ok()?).map(|(_, step)| step)
    }

    /// Gives the step's idempotency key.
    pub fn begin(&mut self, step: &Step) -> Result<String> {
        if let Some((key, _)) = self.noted.take().filter(|(_, noted)| noted == step) {
            return Ok(key);
        }
        let key = format!("roster-{:x}", RandomState::new().hash_one(step.newcomer()));
        self.end()?;
        self.file.write_all_at(&serde_json::to_vec(&(&key, step))?, 0)?;
        self.file.sync_all()?;
        Ok(key)
    }

    pub fn end(&self) -> Result<()> {
        Ok(self.file.set_len(0)?)
    }
}

/// A note that is cut short is of a request that was never sent.
fn read(file: &File) -> Option<(String, Step)> {
    serde_json::from_reader(BufReader::new(file)).ok()
}
