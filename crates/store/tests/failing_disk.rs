//! The faults here hit the whole process, so this file has one test.

mod common;

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};

use common::*;
use echelon_node::Write;
use echelon_store::{Load, Store, StoreError};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

static SYNCS: AtomicU32 = AtomicU32::new(0);
static LAST_SYNCED_INODE: AtomicU64 = AtomicU64::new(0);
static SYNCS_FAIL: AtomicBool = AtomicBool::new(false);

/// Takes the place of libc's for SQLite.
#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    SYNCS.fetch_add(1, SeqCst);
    // SAFETY: the caller keeps the descriptor open for the call.
    let file = unsafe { BorrowedFd::borrow_raw(fd) };
    LAST_SYNCED_INODE.store(rustix::fs::fstat(file).unwrap().st_ino, SeqCst);
    if SYNCS_FAIL.load(SeqCst) || rustix::fs::fdatasync(file).is_err() { -1 } else { 0 }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

fn fail_writes(fail: bool) {
    let maximum = getrlimit(Resource::Fsize).maximum;
    setrlimit(Resource::Fsize, Rlimit { current: if fail { Some(0) } else { maximum }, maximum }).unwrap();
}

fn telemetry(number: u16) -> Write {
    Write::Put { key: [&b"h"[..], &number.to_be_bytes()].concat(), value: vec![1; 60] }
}

#[test]
fn a_failed_write_or_sync_leaves_nothing_and_later_commits_work() {
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default()).unwrap();
    let faults: [fn(bool); 2] = [fail_writes, |fail| SYNCS_FAIL.store(fail, SeqCst)];
    for (fault, is_of_syncs) in faults.into_iter().zip([false, true]) {
        let data = TempDir::new().unwrap();
        let (mut store, reader) = open(data.path());
        for row in 0..2 {
            let before = SYNCS.load(SeqCst);
            store.commit(&[put(row)]).unwrap();
            assert_eq!(SYNCS.load(SeqCst), before + 2, "one for the log, and one for the witness");
            let witness = rustix::fs::stat(data.path().join("store/last-commit")).unwrap();
            assert_eq!(LAST_SYNCED_INODE.load(SeqCst), witness.st_ino, "no power cut may take the witness back");
        }
        let saved = all(&reader);

        fault(true);
        let (refused, read) = (store.commit(&[put(2), put(3)]), all(&reader));
        fault(false);
        let verdict = (&refused, is_of_syncs);
        assert!(
            matches!(verdict, (Err(StoreError::Disk(_)), false) | (Err(StoreError::Unsure(_)), true)),
            "{verdict:?}"
        );
        assert_eq!(read, saved);

        let killed = snapshot(data.path());
        fail_writes(true);
        let restarted = Store::open(killed.path(), Load::Device);
        fail_writes(false);
        let log = rustix::fs::stat(killed.path().join("store/node.sqlite-wal")).unwrap();
        assert_eq!(
            LAST_SYNCED_INODE.load(SeqCst),
            log.st_ino,
            "what a killed process left is synced before it is read"
        );
        assert_eq!(all(&restarted.unwrap().1), saved);

        store.commit(&[put(4)]).unwrap();
        assert_eq!(all(&open(snapshot(data.path()).path()).1).len(), 3);

        // With lulls to tidy in, no commit of telemetry takes more than its two syncs, and a failure to tidy loses nothing.
        let mut tidied = 0;
        for row in 5..1000 {
            let before = SYNCS.load(SeqCst);
            store.commit(&[telemetry(row)]).unwrap();
            assert_eq!(SYNCS.load(SeqCst), before + 2);
            let witness = rustix::fs::stat(data.path().join("store/last-commit")).unwrap();
            assert_eq!(LAST_SYNCED_INODE.load(SeqCst), witness.st_ino, "a power cut can't take the witness back");
            if store.is_untidy() {
                fault(true);
                store.tidy();
                fault(false);
                store.tidy();
                tidied += 1;
            }
        }
        assert!((5..20).contains(&tidied), "{tidied}");
        assert_eq!(all(&open(snapshot(data.path()).path()).1).len(), 998);
    }
}
