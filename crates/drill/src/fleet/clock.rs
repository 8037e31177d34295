//! Wrong wall clocks, by libfaketime. Monotonic clocks are left alone, as a real jump leaves them.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use anyhow::{Context, Result, ensure};

/// Where Debian and Ubuntu put it. The dynamic loader expands `$LIB`.
pub const LIBFAKETIME_DEFAULT: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

/// One node's wall clock: a file that holds its error, and that the library reads at every call.
pub struct FakeClock {
    library: OsString,
    file: PathBuf,
}

impl FakeClock {
    /// Starts at the right time.
    pub fn new(library: &Path, file: PathBuf) -> io::Result<Self> {
        let clock = Self { library: library.into(), file };
        clock.set(0)?;
        Ok(clock)
    }

    /// The loader ignores a library that it can't find, which would let a `clock` step pass without happening.
    pub fn prove(library: &Path) -> Result<()> {
        const OFFSET_S: u64 = 1_000_000;
        let folder = tempfile::tempdir()?;
        let clock = Self::new(library, folder.path().join("clock"))?;
        clock.set(OFFSET_S as i64)?;
        let (mut date, now_s) = (Command::new("date"), UNIX_EPOCH.elapsed()?.as_secs());
        clock.impose(&mut date);
        let shown = date.arg("+%s").output().context("can't run `date` to try libfaketime")?.stdout;
        ensure!(
            String::from_utf8_lossy(&shown).trim().parse().is_ok_and(|shown_s: u64| shown_s > now_s + OFFSET_S / 2),
            "a `clock` step needs libfaketime, which didn't load from {}; install it (`apt install libfaketime`), \
             or give the path of libfaketimeMT.so.1 with --libfaketime",
            library.display()
        );
        Ok(())
    }

    pub(super) fn impose(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("FAKETIME_TIMESTAMP_FILE", &self.file).env_remove("FAKETIME");
        command.envs(["FAKETIME_NO_CACHE", "FAKETIME_DONT_FAKE_MONOTONIC", "NO_FAKE_STAT"].map(|name| (name, "1")));
        // That workaround would make timed waits on the monotonic clock end early.
        command.env("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    }

    pub(super) fn set(&self, offset_s: i64) -> io::Result<()> {
        let draft = self.file.with_extension("new");
        fs::write(&draft, format!("{offset_s:+}\n"))?;
        fs::rename(draft, &self.file)
    }
}

/// Removes the shared memory that the library leaves when its process is killed. Most processes have none.
pub(super) fn tidy_after(pid: u32) {
    for name in ["faketime_shm", "sem.faketime_sem"] {
        let _ = fs::remove_file(format!("/dev/shm/{name}_{pid}"));
    }
}
