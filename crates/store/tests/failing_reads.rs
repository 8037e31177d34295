//! The faults here hit the whole process, so this file has one test.

mod common;

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use common::*;
use echelon_node::Disk;
use echelon_store::{Load, Salvage, Store, StoreError};
use tempfile::TempDir;

static READS: AtomicU64 = AtomicU64::new(0);
/// Counted as `READS` is.
static FAILING: Mutex<Range<u64>> = Mutex::new(0..0);

/// Takes the place of libc's, for SQLite and the standard library alike.
#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(fd: c_int, into: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are passed on as they came, and errno is this thread's own.
    unsafe {
        if FAILING.lock().unwrap().contains(&READS.fetch_add(1, SeqCst)) {
            *libc::__errno_location() = libc::EIO;
            return -1;
        }
        libc::syscall(libc::SYS_pread64, fd, into, length, offset) as isize
    }
}

/// Of the reads from now on, those in `range` fail.
fn fail(range: Range<u64>) {
    *FAILING.lock().unwrap() = range;
    READS.store(0, SeqCst);
}

#[test]
fn reads_that_fail_for_a_while_never_condemn_a_sound_store() {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    store.commit(&(0..1000).map(put).collect::<Vec<_>>()).unwrap();
    let rows = all(&reader);

    for first in 0..40 {
        fail(first..first + 1);
        assert_eq!(all(&reader), rows, "each row is visited once");
        assert!(READS.load(SeqCst) > first, "no read failed");
        fail(first..first + 1);
        store.commit(&(0..1000).map(put).collect::<Vec<_>>()).unwrap();
        assert!(READS.load(SeqCst) > first, "no read failed");
    }

    fail(0..u64::MAX);
    assert!(reader.scan(&[], &[0xff], &mut |_, _| true).is_err());
    assert_eq!(store.commit(&[put(0)]), Err(StoreError::Unreadable));
    fail(0..0);
    store.commit(&[put(0)]).unwrap();
    assert_eq!(all(&reader), rows);

    let killed = snapshot(data.path());
    fail(0..u64::MAX);
    assert!(Store::open(killed.path(), Load::Device).is_err());
    assert_eq!(Salvage::read(killed.path(), Load::Device).err(), Some(StoreError::Unreadable));
    fail(0..0);
    assert_eq!(all(&open(killed.path()).1), rows);
}
