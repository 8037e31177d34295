mod common;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use common::*;
use echelon_node::Write;
use echelon_store::{Keep, Load, Salvage, Store, StoreError};
use tempfile::TempDir;

const PAGE: usize = 1024;
const FRAME: usize = 24 + PAGE;

fn spoil(data: &Path, file: &str, change: impl FnOnce(&mut Vec<u8>)) {
    let path = data.join("store").join(file);
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn salvaged(data: &Path, keep: Keep) -> Rows {
    Salvage::begin(data).unwrap();
    all(&Store::open_within(data, Load::Device, None, &|rows| Ok::<_, StoreError>(rows.narrowed(keep))).unwrap().1)
}

fn is_damaged(data: &Path) -> bool {
    matches!(Store::open(data, Load::Device), Err(StoreError::Damaged(_)))
}

/// A closed store with rows that were rewritten, rows that were deleted, and rows of several pages.
fn lived_in() -> (TempDir, Rows) {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    let long = |number: u16| Write::Put { key: number.to_be_bytes().into(), value: vec![7; 13 * usize::from(number)] };
    store.commit(&(0..600).map(put).collect::<Vec<_>>()).unwrap();
    store.commit(&(0..200).step_by(9).map(long).collect::<Vec<_>>()).unwrap();
    let deletions = (300..500u16).map(|number| Write::Delete { key: number.to_be_bytes().into() });
    store.commit(&deletions.collect::<Vec<_>>()).unwrap();
    let rows = all(&reader);
    (data, rows)
}

#[test]
fn any_one_spoilt_page_costs_only_the_rows_in_it() {
    let (data, rows) = lived_in();
    let saved = BTreeMap::from_iter(rows);
    let pages = fs::read(data.path().join("store/node.sqlite")).unwrap().len() / PAGE;
    // The first page, which says which are free, has a test of its own.
    let mut lost_in_all = 0;
    for page in 1..pages {
        let copy = snapshot(data.path());
        spoil(copy.path(), "node.sqlite", |bytes| bytes[page * PAGE..][..PAGE].fill(0x5a));
        let found = BTreeMap::from_iter(salvaged(copy.path(), Keep::Everything));
        assert!(saved.iter().all(|(key, value)| found.get(key).is_none_or(|found| found == value)), "page {page}");
        let lost = saved.keys().filter(|&key| !found.contains_key(key)).count();
        assert!(lost <= PAGE / 70, "page {page} took {lost} rows");
        lost_in_all += lost;
    }
    assert!(lost_in_all >= saved.len(), "every row is in some page");
}

#[test]
fn a_spoilt_header_costs_no_row_and_brings_none_back() {
    let (data, rows) = lived_in();
    spoil(data.path(), "node.sqlite", |bytes| bytes[..32].fill(0));
    let before = fs::read(data.path().join("store/node.sqlite")).unwrap();
    assert!(is_damaged(data.path()));
    assert_eq!(salvaged(data.path(), Keep::Everything), rows);
    assert!(fs::read(data.path().join("damaged-1/node.sqlite")).unwrap() == before);
}

#[test]
fn the_loss_of_the_list_of_free_pages_brings_no_row_back() {
    let (data, rows) = lived_in();
    spoil(data.path(), "node.sqlite", |bytes| bytes[..512].fill(0));
    assert_eq!(salvaged(data.path(), Keep::Everything), rows);
}

#[test]
fn a_spoilt_log_is_noticed_and_its_later_commits_are_kept() {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    (0..30).for_each(|number| store.commit(&[put(number)]).unwrap());
    let length = fs::read(data.path().join("store/node.sqlite-wal")).unwrap().iter().rposition(|&byte| byte != 0);
    let frames = (length.unwrap() - 32).div_ceil(FRAME);
    let in_frames = (0..frames).flat_map(|frame| [3, 9, 20].map(|at| 32 + frame * FRAME + at));
    for at in (0..32).chain(in_frames) {
        let copy = snapshot(data.path());
        spoil(copy.path(), "node.sqlite-wal", |bytes| bytes[at] ^= 0x10);
        assert!(is_damaged(copy.path()), "byte {at}");
        let found = salvaged(copy.path(), Keep::Everything);
        let spares_every_page = at < 32 || (at - 32) % FRAME == 20;
        assert!(found.iter().all(|row| all(&reader).contains(row)), "byte {at}");
        assert!(found.len() >= if spares_every_page { 30 } else { 30 - PAGE / 70 }, "byte {at}: {}", found.len());
    }
}

#[test]
fn a_critical_event_is_taken_from_an_older_version_of_its_page() {
    let data = TempDir::new().unwrap();
    let (mut store, _reader) = open(data.path());
    store.commit(&(0..100).map(put).collect::<Vec<_>>()).unwrap();
    for (key, text) in [("K1", "trapped"), ("J", "in the same page")] {
        store.commit(&[Write::Put { key: key.into(), value: text.into() }]).unwrap();
    }
    (0..2).for_each(|_| store.commit(&[Write::Delete { key: vec![0, 0] }, put(0)]).unwrap());
    store.commit(&[Write::Delete { key: vec![0, 0] }]).unwrap();
    for (keep, rows) in [(Keep::Everything, 101), (Keep::LastResort, 1)] {
        let copy = snapshot(data.path());
        spoil(copy.path(), "node.sqlite-wal", |bytes| {
            let newest = bytes.windows(7).rposition(|window| window == b"trapped").unwrap();
            bytes[newest] = b'w';
        });
        let found = salvaged(copy.path(), keep);
        assert_eq!((found.len(), found.last().unwrap().1.as_slice()), (rows, &b"trapped"[..]));
    }
}

#[test]
fn a_salvage_that_an_earlier_release_left_unfinished_loses_no_row() {
    let (sound, rows) = lived_in();
    let with_store_at =
        |data: &Path, name: &str| fs::rename(snapshot(sound.path()).path().join("store"), data.join(name));

    // It had yet to put its copy in place.
    let data = TempDir::new().unwrap();
    with_store_at(data.path(), "salvage").unwrap();
    assert_eq!(all(&open(data.path()).1), rows);

    // It had left a copy that did not fit.
    fs::create_dir(data.path().join("salvage")).unwrap();
    assert_eq!(all(&open(data.path()).1), rows);
    assert!(!data.path().join("salvage").exists());

    // It had moved one row and erased it.
    let data = TempDir::new().unwrap();
    open(data.path()).0.commit(&[put(600)]).unwrap();
    with_store_at(data.path(), "draining").unwrap();
    assert!(is_damaged(data.path()));
    let found = salvaged(data.path(), Keep::Everything);
    assert_eq!((&found[..rows.len()], found.len()), (&rows[..], rows.len() + 1));
}

#[test]
fn a_salvage_without_telemetry_keeps_the_idempotency_key_of_an_order() {
    let data = TempDir::new().unwrap();
    // A node saves such a reply in table `D`.
    open(data.path()).0.commit(&[Write::Put { key: b"Dorder-1".to_vec(), value: b"its id".to_vec() }]).unwrap();
    assert_eq!(salvaged(data.path(), Keep::Everything).len(), 1);
    assert_eq!(salvaged(data.path(), Keep::AllButTelemetry).len(), 1);
}

#[test]
fn a_device_s_salvage_without_telemetry_keeps_the_order_of_its_starts() {
    let data = TempDir::new().unwrap();
    // A track, a start and a chunk of history.
    open(data.path()).0.commit(&[b"T", b"B", b"h"].map(|key| Write::Put { key: key.into(), value: vec![1] })).unwrap();
    assert_eq!(
        Vec::from_iter(salvaged(data.path(), Keep::AllButTelemetry).into_iter().map(|(key, _)| key)),
        [b"B", b"T"]
    );
    assert_eq!(Vec::from_iter(salvaged(data.path(), Keep::LastResort).into_iter().map(|(key, _)| key)), [b"B"]);
}
