//! The fault here hits the whole process, so this file has one test.

#[allow(dead_code, reason = "it serves the other suites too")]
mod common;

use std::ffi::c_int;
use std::path::PathBuf;
use std::sync::Mutex;

use common::*;
use tempfile::TempDir;

/// While it is set, every sync fails.
static FAILING: Mutex<Option<PathBuf>> = Mutex::new(None);
/// The disk has written all that the first of those covered, and nothing since.
static AFTER_POWER_CUT: Mutex<Option<TempDir>> = Mutex::new(None);

/// Takes the place of libc's for SQLite.
#[unsafe(no_mangle)]
extern "C" fn fsync(_: c_int) -> c_int {
    let Some(data) = FAILING.lock().unwrap().clone() else { return 0 };
    AFTER_POWER_CUT.lock().unwrap().get_or_insert_with(|| snapshot(&data));
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

#[test]
#[should_panic(expected = "bug 216")]
fn open_a_write_that_was_refused_at_its_sync_never_comes_back_after_a_power_cut() {
    let data = TempDir::new().unwrap();
    let (mut store, _reader) = open(data.path());
    store.commit(&[put(0)]).unwrap();
    *FAILING.lock().unwrap() = Some(data.path().into());
    assert!(store.commit(&[put(1)]).is_err());
    let copy = AFTER_POWER_CUT.lock().unwrap().take().unwrap();
    *FAILING.lock().unwrap() = None;
    let rows = all(&open(copy.path()).1).len();
    assert_eq!(rows, 1, "bug 216");
}
