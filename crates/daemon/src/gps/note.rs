//! A note of the receivers' clocks, so that fixes which lag across a restart of the node keep their age.
//!
//! It goes by the machine's uptime, and so holds for one boot. It needs no sync, and a disk that fails or stalls stops nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use super::reports::Clocks;
use crate::clock::boot_id;

/// A change of a lag that is worth a write.
const STEP_MS: u64 = 500;
/// The next start can tell that a clock was set back only if it is then before the last time that was noted.
const RENEWED_EVERY_MS: i64 = 5_000;

pub struct Note {
    path: PathBuf,
    written: Clocks,
    writing: Option<JoinHandle<()>>,
}

impl Note {
    pub fn open(data: &Path) -> (Self, Clocks) {
        let path = data.join("gps.json");
        let kept: Option<(u128, Clocks)> = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let clocks = kept.filter(|(boot, _)| Some(*boot) == boot_id()).unwrap_or_default().1;
        (Self { path, written: Vec::new(), writing: None }, clocks)
    }

    pub fn keep(&mut self, clocks: Clocks) {
        let is_near = |(last, least): (i64, i64), (then, was): (i64, i64)| {
            least.abs_diff(was) < STEP_MS && (0..RENEWED_EVERY_MS).contains(&(last - then))
        };
        let is_noted =
            |(receiver, now): &(_, _)| self.written.iter().any(|it| it.0 == *receiver && is_near(*now, it.1));
        if clocks.iter().all(is_noted) || self.writing.as_ref().is_some_and(|write| !write.is_finished()) {
            return;
        }
        let (path, draft) = (self.path.clone(), self.path.with_extension("new"));
        self.written.clone_from(&clocks);
        let write = move || {
            let bytes = serde_json::to_vec(&(boot_id(), clocks)).expect("it has no maps");
            _ = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, path));
        };
        self.writing = thread::Builder::new().spawn(write).ok();
    }
}
