//! The fault here hits the whole process, so this file has one test.

#[allow(dead_code, reason = "it serves the other suites too")]
mod common;

use std::ffi::c_int;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

use common::*;
use echelon_store::StoreError;
use rustix::io::Errno;
use tempfile::TempDir;

/// While it is set, every sync fails.
static FAILING: Mutex<Option<PathBuf>> = Mutex::new(None);
/// The disk has written all that the first of those covered, and nothing since.
static AFTER_POWER_CUT: Mutex<Option<TempDir>> = Mutex::new(None);

static ERRNO: AtomicI32 = AtomicI32::new(0);

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
}

/// Takes the place of libc's for SQLite.
#[unsafe(no_mangle)]
extern "C" fn fsync(_: c_int) -> c_int {
    let Some(data) = FAILING.lock().unwrap().clone() else { return 0 };
    AFTER_POWER_CUT.lock().unwrap().get_or_insert_with(|| snapshot(&data));
    // SAFETY: it is this thread's own.
    unsafe { *__errno_location() = ERRNO.load(SeqCst) };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

#[test]
fn a_write_that_a_power_cut_could_bring_back_is_not_said_to_be_refused() {
    // Some file systems find only at a sync that they are full.
    for cause in [Errno::IO, Errno::NOSPC] {
        ERRNO.store(cause.raw_os_error(), SeqCst);
        let data = TempDir::new().unwrap();
        let (mut store, _reader) = open(data.path());
        store.commit(&[put(0)]).unwrap();
        *FAILING.lock().unwrap() = Some(data.path().into());
        let outcome = store.commit(&[put(1)]);
        let copy = AFTER_POWER_CUT.lock().unwrap().take().unwrap();
        *FAILING.lock().unwrap() = None;
        assert_eq!(all(&open(copy.path()).1).len(), 2, "the disk has it");
        assert!(matches!(outcome, Err(StoreError::Unsure(_))), "{outcome:?}");
    }
}
