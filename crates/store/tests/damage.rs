//! Every kind of damage, to every part of a store's files.

#[allow(dead_code, reason = "it serves the other suites too")]
mod common;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use common::*;
use echelon_node::Write;
use echelon_store::{Load, Salvage, Store, StoreError};
use tempfile::TempDir;

const MAIN: &str = "store/node.sqlite";
const LOG: &str = "store/node.sqlite-wal";
const FRAME: usize = 24 + 1024;

fn spoil(data: &Path, file: &str, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(data.join(file)).unwrap();
    change(&mut bytes);
    fs::write(data.join(file), bytes).unwrap();
}

/// The rows that a start ends up with, and whether it would say that it has lost any.
fn recovered(data: &Path) -> (Rows, bool) {
    match Store::open(data, Load::Device) {
        Ok((store, reader)) => (all(&reader), store.commits_lost() > 0),
        Err(StoreError::Damaged(_)) => {
            let is_whole = Salvage::read(data, Load::Device).unwrap().is_whole(data).unwrap();
            Salvage::begin(data).unwrap();
            (all(&open(data).1), !is_whole)
        }
        Err(error) => panic!("it neither opens nor is salvaged: {error}"),
    }
}

/// As a kill leaves it, with each row in a commit of its own.
fn killed_after(rows: u16) -> (TempDir, Rows) {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    (0..rows).for_each(|number| store.commit(&[put(number)]).unwrap());
    (snapshot(data.path()), all(&reader))
}

fn frames(data: &Path) -> usize {
    (fs::read(data.join(LOG)).unwrap().iter().rposition(|&byte| byte != 0).unwrap() - 32).div_ceil(FRAME)
}

#[test]
fn the_log_of_an_empty_or_missing_main_file_is_kept() {
    let (data, rows) = killed_after(5);
    for length in [None, Some(0), Some(1)] {
        let copy = snapshot(data.path());
        match length {
            Some(length) => spoil(copy.path(), MAIN, |bytes| bytes.truncate(length)),
            None => fs::remove_file(copy.path().join(MAIN)).unwrap(),
        }
        assert_eq!(recovered(copy.path()), (rows.clone(), false), "{length:?}");
    }
}

#[test]
fn a_spoilt_salt_costs_nothing_even_in_the_last_commits() {
    let (data, rows) = killed_after(5);
    let frames = frames(data.path());
    for frame in 0..frames {
        let copy = snapshot(data.path());
        spoil(copy.path(), LOG, |bytes| bytes[32 + frame * FRAME + 9] ^= 1);
        assert_eq!(recovered(copy.path()), (rows.clone(), false), "frame {frame} of {frames}");
    }
}

#[test]
fn a_store_of_an_older_release_needs_no_witness_to_keep_the_commit_after_a_spoilt_salt() {
    let (data, rows) = killed_after(5);
    fs::remove_file(data.path().join("store/last-commit")).unwrap();
    let end_of_fourth = frames(data.path()) - 3;
    spoil(data.path(), LOG, |bytes| bytes[32 + end_of_fourth * FRAME + 9] ^= 1);
    assert_eq!(recovered(data.path()).0, rows);
}

#[test]
fn a_main_file_that_ends_inside_a_long_row_is_salvaged() {
    let data = TempDir::new().unwrap();
    let long = Write::Put { key: vec![9], value: vec![7; 5_000] };
    open(data.path()).0.commit(&[put(1), long]).unwrap();
    for cut in [1000, 1024, 2048] {
        // The log has a first page, which says how long the main file should be.
        let (mut store, _reader) = open(data.path());
        store.tidy();
        let copy = snapshot(data.path());
        spoil(copy.path(), MAIN, |bytes| bytes.truncate(bytes.len() - cut));
        let (rows, is_told) = recovered(copy.path());
        assert_eq!((rows.len(), is_told), (1, true), "{cut} bytes short");
    }
}

#[test]
fn a_damaged_last_commit_costs_no_row_of_an_earlier_one() {
    // Some of these commits split a page.
    for count in 1..60 {
        let ((before, earlier), (data, _)) = (killed_after(count - 1), killed_after(count));
        for frame in frames(before.path())..frames(data.path()) {
            let copy = snapshot(data.path());
            spoil(copy.path(), LOG, |bytes| bytes[32 + frame * FRAME + 24..][..1024].fill(0));
            let (rows, is_told) = recovered(copy.path());
            assert!(rows.starts_with(&earlier), "frame {frame} after {count} commits");
            assert_eq!(is_told, rows.len() < count.into(), "frame {frame} after {count} commits");
        }
    }
}

#[test]
fn an_older_copy_of_the_two_files_opens_as_it_is_and_says_what_it_lacks() {
    let data = TempDir::new().unwrap();
    let (mut store, _reader) = open(data.path());
    store.commit(&[put(0)]).unwrap();
    let backup = snapshot(data.path());
    (1..4).for_each(|number| store.commit(&[put(number)]).unwrap());
    fs::copy(data.path().join("store/last-commit"), backup.path().join("store/last-commit")).unwrap();
    let (mut store, reader) = open(backup.path());
    assert_eq!((all(&reader).len(), store.commits_lost()), (1, 3));
    store.commit(&[put(9)]).unwrap();
    assert_eq!(open(snapshot(backup.path()).path()).0.commits_lost(), 0);
}

#[test]
fn a_large_store_takes_commits_while_it_is_checked_and_its_damage_is_still_found() {
    let data = TempDir::new().unwrap();
    let long = |number: u16| Write::Put { key: number.to_be_bytes().into(), value: vec![7; 10_000] };
    open(data.path()).0.commit(&(0..1_000).map(long).collect::<Vec<_>>()).unwrap();
    let open_within = |seconds| Store::open_within(data.path(), Load::Device, Some(Duration::from_secs(seconds)), &Ok);
    let (mut store, reader) = open_within(0).unwrap();
    (2_000..2_100).for_each(|number| store.commit(&[put(number)]).unwrap());
    assert_eq!(store.check_if_suspect(), Ok(false));
    drop((reader, store));

    spoil(data.path(), MAIN, |bytes| {
        let at = bytes.windows(100).rposition(|window| window == [7; 100]).unwrap();
        bytes[at] = 8;
    });
    assert!(matches!(open_within(600), Err(StoreError::Damaged(_))));
    let ((store, _reader), since) = (open_within(0).unwrap(), Instant::now());
    while store.check_if_suspect().is_ok() {
        assert!(since.elapsed() < Duration::from_secs(600), "the damage is never found");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn whatever_is_cut_zeroed_or_flipped_it_says_so_just_if_rows_are_lost() {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    let long = |number: u16| Write::Put { key: number.to_be_bytes().into(), value: vec![7; 20 * usize::from(number)] };
    for number in 0..70 {
        store.commit(&[if number % 9 == 0 { long(number) } else { put(number) }]).unwrap();
        if number == 55 {
            store.tidy();
        }
    }
    let saved = BTreeMap::from_iter(all(&reader));
    let damages: [fn(&mut Vec<u8>, usize); 3] = [
        |bytes, at| bytes.truncate(at),
        |bytes, at| bytes.iter_mut().skip(at / 512 * 512).take(512).for_each(|byte| *byte = 0),
        |bytes, at| bytes[at] ^= 1 << (at % 8),
    ];
    let lengths = [(MAIN, fs::read(data.path().join(MAIN)).unwrap().len()), (LOG, 45 * FRAME)];
    for (file, length) in lengths {
        for (at, (kind, damage)) in
            (0..length).step_by(257).flat_map(|at| damages.iter().enumerate().map(move |each| (at, each)))
        {
            let copy = snapshot(data.path());
            spoil(copy.path(), file, |bytes| damage(bytes, at));
            let (rows, is_told) = recovered(copy.path());
            assert!(rows.iter().all(|(key, value)| saved.get(key) == Some(value)), "{file}, damage {kind} at {at}");
            assert_eq!(is_told, rows.len() < saved.len(), "{file}, damage {kind} at {at}");
        }
    }
}
