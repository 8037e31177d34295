//! A salvage on a full disk, with a crash or another program's write at each of its syncs in turn.
//!
//! A salvage syncs whenever it has freed room, so that is every point at which another program can take some.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use echelon_node::{Disk, Write};
use echelon_store::{Load, Reader, Salvage, Store, StoreError};
use tempfile::TempDir;

use super::{copy_files, fill, may_mount, mount};

const DISK_KIB: usize = 2_048;
const RESERVE_KIB: usize = DISK_KIB / 8;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

thread_local! {
    static AT_SYNC: RefCell<Option<Box<dyn FnMut()>>> = const { RefCell::new(None) };
}

/// Takes the place of libc's, for SQLite and the standard library alike.
#[unsafe(no_mangle)]
unsafe extern "C" fn fsync(fd: c_int) -> c_int {
    if let Some(mut at_sync) = AT_SYNC.take() {
        at_sync();
        AT_SYNC.set(Some(at_sync));
    }
    // SAFETY: the caller has the file open.
    rustix::fs::fsync(unsafe { BorrowedFd::borrow_raw(fd) }).map_or(-1, |()| 0)
}

/// Gives the outcome, and how many syncs it took. `at_sync` gets the number of each.
fn watching_syncs<T>(mut at_sync: impl FnMut(usize) + 'static, work: impl FnOnce() -> T) -> (T, usize) {
    let count = Rc::new(RefCell::new(0));
    let counted = count.clone();
    AT_SYNC.set(Some(Box::new(move || at_sync(counted.replace_with(|count| *count + 1)))));
    let outcome = work();
    AT_SYNC.set(None);
    (outcome, count.take())
}

fn key(table: u8, number: u16) -> Vec<u8> {
    [&[table][..], &number.to_be_bytes()].concat()
}

/// Every 29th goes on in other pages.
fn row(table: u8, number: u16) -> Write {
    let length = if number.is_multiple_of(29) { 5_000 } else { 100 };
    Write::Put { key: key(table, number), value: vec![number as u8; length] }
}

fn apply(rows: &mut Rows, batch: &[Write]) {
    for write in batch.iter().cloned() {
        match write {
            Write::Put { key, value } => rows.insert(key, value),
            Write::Delete { key } => rows.remove(&key),
        };
    }
}

fn rows_of(reader: &Reader) -> Rows {
    let mut rows = Rows::new();
    reader.scan(&[], &[0xff; 9], &mut |key, value| rows.insert(key.into(), value.into()).is_none()).unwrap();
    rows
}

/// It takes several batches, and doing it twice would show.
fn mending(disk: &dyn Disk) -> Vec<Write> {
    let mut batch = vec![Write::Delete { key: key(b'O', 7) }];
    let mut lengthen = |key: &[u8], value: &[u8]| {
        batch.push(Write::Put { key: key.into(), value: [value, b"mended"].concat() });
        true
    };
    disk.scan(&key(b'm', 0), &key(b'm', 130), &mut lengthen).unwrap();
    batch
}

fn open(data: &Path, load: Load) -> Result<(Store, Reader), StoreError> {
    Store::open_within(data, load, None, &|mut rows| rows.apply(&mending(&rows)).map(|()| rows))
}

fn spoil_header(data: &Path) {
    fs::File::options().write(true).open(data.join("store/node.sqlite")).unwrap().write_all_at(&[0; 16], 0).unwrap();
}

/// A damaged store that is larger than the reserve, and a small disk for copies of it.
struct Bench {
    home: TempDir,
    data: PathBuf,
    load: Load,
    /// What it has once it is mended.
    rows: Rows,
}

impl Bench {
    fn new(load: Load) -> Self {
        let home = TempDir::new().unwrap();
        let (mut store, reader) = Store::open(&home.path().join("copy"), load).unwrap();
        // The record, orders, telemetry and messages arrive in turns, so the pages of each table are scattered.
        for numbers in Vec::from_iter(0..300).chunks(10) {
            store.commit(&Vec::from_iter(numbers.iter().flat_map(|&it| b"EOhm".map(|table| row(table, it))))).unwrap();
        }
        store.commit(&Vec::from_iter((100..200).map(|number| Write::Delete { key: key(b'O', number) }))).unwrap();
        let mut rows = rows_of(&reader);
        apply(&mut rows, &mending(&reader));
        drop((reader, store));
        fs::remove_file(home.path().join("copy/reserve")).unwrap();
        spoil_header(&home.path().join("copy"));
        let data = home.path().join("data");
        mount(&data, DISK_KIB);
        Self { home, data, load, rows }
    }

    /// The salvage begins with so many KiB that are free or in the reserve.
    fn begin(&self, room_kib: usize) {
        super::restore(&self.home.path().join("copy"), &self.data, room_kib, RESERVE_KIB);
        Salvage::begin(&self.data).unwrap();
    }

    /// With no more room, the store has every row and takes vital ones. With room, its salvage ends.
    #[track_caller]
    fn assert_serves(&self, (mut store, reader): (Store, Reader), case: &str) {
        let mut rows = self.rows.clone();
        assert!(rows_of(&reader) == rows, "{case}");
        for number in (1..300).step_by(30) {
            let batch = [row(b'K', number), row(b'O', number + 1), Write::Delete { key: key(b'm', number) }];
            assert_eq!(store.commit(&batch), Ok(()), "{case}");
            apply(&mut rows, &batch);
        }
        assert!(rows_of(&reader) == rows, "{case}");
        drop((reader, store));
        assert!(rows_of(&open(&self.data, self.load).expect(case).1) == rows, "{case}");
        self.assert_ends_with_room(&rows, case);
    }

    #[track_caller]
    fn assert_ends_with_room(&self, rows: &Rows, case: &str) {
        fs::remove_file(self.data.join("filler")).unwrap();
        assert_ends(&self.data, self.load, rows, case);
    }
}

#[track_caller]
fn assert_ends(data: &Path, load: Load, rows: &Rows, case: &str) {
    let (store, reader) = open(data, load).expect(case);
    assert!(rows_of(&reader) == *rows, "{case}");
    assert!(!store.is_being_salvaged() && !data.join("draining").exists(), "{case}");
}

fn on_each_tier(test: impl Fn(&Bench)) {
    if may_mount() {
        [Load::Device, Load::Unit].into_iter().for_each(|load| test(&Bench::new(load)));
    }
}

#[test]
fn no_row_is_lost_or_hidden_with_any_amount_of_room() {
    on_each_tier(|bench| {
        for room_kib in (100..=800).step_by(4) {
            let case = format!("{:?} with {room_kib} KiB", bench.load);
            bench.begin(room_kib);
            bench.assert_serves(open(&bench.data, bench.load).expect(&case), &case);
        }
    });
}

/// Bug 3010.
#[test]
fn no_row_is_lost_or_hidden_if_another_program_takes_the_freed_room_once_or_for_good() {
    on_each_tier(|bench| {
        bench.begin(RESERVE_KIB);
        let (_, syncs) = watching_syncs(drop, || open(&bench.data, bench.load).unwrap());
        let (mut has_opened, mut pauses) = (false, 0);
        for (first, last) in (0..syncs).flat_map(|first| [(first, first), (first, usize::MAX)]) {
            let (case, data) = (format!("{:?}, at syncs {first} to {last}", bench.load), bench.data.clone());
            bench.begin(RESERVE_KIB);
            let take = move |sync| _ = (first..=last).contains(&sync).then(|| fill(&data));
            // A node tries more than once.
            let twice = || open(&bench.data, bench.load).or_else(|_| open(&bench.data, bench.load));
            match watching_syncs(take, twice).0 {
                Ok(opened) => {
                    has_opened |= last > first;
                    pauses += usize::from(opened.0.is_being_salvaged());
                    bench.assert_serves(opened, &case);
                }
                // No new store can be made while another program takes each block of the reserve that is given for it.
                Err(_) if last > first && !has_opened => bench.assert_ends_with_room(&bench.rows, &case),
                Err(error) => panic!("{case}: {error}"),
            }
        }
        assert!(pauses > 50, "the move was stopped only {pauses} times");
    });
}

/// Bug 2065.
#[test]
fn a_move_that_is_cut_short_at_any_point_goes_on() {
    on_each_tier(|bench| {
        bench.begin(RESERVE_KIB + 100);
        let (data, load, rows) = (bench.data.clone(), bench.load, bench.rows.clone());
        let crash = move |sync| {
            let copy = TempDir::new_in("/dev/shm").unwrap();
            for folder in ["store", "draining"].into_iter().filter(|folder| data.join(folder).exists()) {
                copy_files(&data.join(folder), &copy.path().join(folder));
            }
            assert_ends(copy.path(), load, &rows, &format!("{load:?}, at sync {sync}"));
        };
        let ((store, _), syncs) = watching_syncs(crash, || open(&bench.data, load).unwrap());
        assert!(syncs > 50 && !store.is_being_salvaged(), "{syncs} syncs");
        assert_eq!(fs::metadata(bench.data.join("damaged-1/node.sqlite")).unwrap().len(), 0, "it has erased nothing");
    });
}

#[test]
fn a_new_store_that_is_damaged_before_the_move_has_ended_is_salvaged_with_the_first() {
    on_each_tier(|bench| {
        bench.begin(RESERVE_KIB / 2);
        let (batch, mut rows) = ([row(b'K', 1), Write::Delete { key: key(b'E', 250) }], bench.rows.clone());
        open(&bench.data, bench.load).unwrap().0.commit(&batch).unwrap();
        apply(&mut rows, &batch);
        spoil_header(&bench.data);
        assert!(matches!(open(&bench.data, bench.load), Err(StoreError::Damaged(_))));
        Salvage::begin(&bench.data).unwrap();
        bench.assert_ends_with_room(&rows, "two layers");
    });
}

#[test]
fn damage_to_the_rows_that_have_yet_to_be_moved_is_found() {
    on_each_tier(|bench| {
        bench.begin(RESERVE_KIB / 2);
        let (store, reader) = open(&bench.data, bench.load).unwrap();
        let file = fs::File::options().write(true).open(bench.data.join("draining/node.sqlite")).unwrap();
        file.write_all_at(&[0x5a; 20_000], 40_000).unwrap();
        assert!(reader.scan(&[], &[0xff], &mut |_, _| true).is_err());
        assert!(matches!(store.check_if_suspect(), Err(StoreError::Damaged(_))));
        drop((reader, store));
        assert!(matches!(open(&bench.data, bench.load), Err(StoreError::Damaged(_))));
        fs::remove_dir_all(bench.data.join("draining")).unwrap();
        assert!(matches!(open(&bench.data, bench.load), Err(StoreError::Damaged(_))));
    });
}
