mod common;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use common::*;
use echelon_node::{Disk, Write};
use echelon_store::{Load, Store, StoreError};
use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;

fn file(data: &Path) -> PathBuf {
    data.join("store/node.sqlite")
}

fn log(data: &Path) -> PathBuf {
    data.join("store/node.sqlite-wal")
}

/// A closed store of several pages, and its rows.
fn filled() -> (TempDir, Rows) {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    store.commit(&(0..60).map(put).collect::<Vec<_>>()).unwrap();
    store
        .commit(&(0..30u16).map(|number| Write::Delete { key: number.to_be_bytes().into() }).collect::<Vec<_>>())
        .unwrap();
    let rows = all(&reader);
    (data, rows)
}

fn key() -> impl Strategy<Value = Vec<u8>> {
    vec(0..3u8, 0..4)
}

fn write() -> impl Strategy<Value = Write> {
    let value = prop_oneof![vec(any::<u8>(), 0..4), vec(any::<u8>(), 0..3000)];
    prop_oneof![
        (key(), value).prop_map(|(key, value)| Write::Put { key, value }),
        key().prop_map(|key| Write::Delete { key }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn it_behaves_as_an_ordered_map_and_survives_a_kill(batches in vec((vec(write(), 0..12), key(), key()), 1..8)) {
        let data = TempDir::new().unwrap();
        let (mut store, reader) = open(data.path());
        let mut model = BTreeMap::new();
        for (batch, from, to) in batches {
            store.commit(&batch).unwrap();
            for write in batch {
                match write {
                    Write::Put { key, value } => model.insert(key, value),
                    Write::Delete { key } => model.remove(&key),
                };
            }
            let expected: Rows = model.clone().into_iter().filter(|(key, _)| (&from..&to).contains(&key)).collect();
            prop_assert_eq!(scan(&reader, &from, &to), expected);
        }
        prop_assert_eq!(all(&open(snapshot(data.path()).path()).1), Rows::from_iter(model));
    }
}

#[test]
fn a_reader_sees_a_batch_whole_or_not_at_all() {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    let writer = std::thread::spawn(move || {
        (0..40).for_each(|round| store.commit(&(round * 100..round * 100 + 100).map(put).collect::<Vec<_>>()).unwrap())
    });
    while !writer.is_finished() {
        assert_eq!(all(&reader).len() % 100, 0);
    }
    writer.join().unwrap();
    assert_eq!(all(&reader).len(), 4000);
}

#[test]
fn no_flipped_bit_is_read_as_true() {
    let (data, rows) = filled();
    let sound = fs::read(file(data.path())).unwrap();
    let mut caught = 0;
    // Every byte of the header, then a stride that meets every part of a page.
    for at in (0..110).chain((110..sound.len()).step_by(7)) {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(file(data.path()), bytes).unwrap();
        match Store::open(data.path(), Load::Device) {
            Ok((mut store, reader)) => {
                assert_eq!(all(&reader), rows, "byte {at}");
                assert_eq!(store.commit(&(0..60).map(put).collect::<Vec<_>>()), Ok(()), "byte {at}");
            }
            Err(StoreError::Damaged(_)) => caught += 1,
            Err(error) => panic!("byte {at}: {error}"),
        }
    }
    assert!(caught > 300, "only {caught} flips hit anything");
}

#[test]
fn a_missing_row_is_damage() {
    let (data, _) = filled();
    rusqlite::Connection::open(file(data.path())).unwrap().execute("DELETE FROM rows WHERE key = x'0028'", []).unwrap();
    assert!(matches!(Store::open(data.path(), Load::Device), Err(StoreError::Damaged(_))));
}

#[test]
fn damage_met_while_running_fails_the_scan_and_later_commits() {
    let (data, rows) = filled();
    let (mut store, reader) = open(data.path());
    let bytes = fs::read(file(data.path())).unwrap();
    let spoil = fs::OpenOptions::new().write(true).open(file(data.path())).unwrap();
    for (at, _) in bytes.windows(60).enumerate().filter(|(_, window)| *window == rows[20].1) {
        spoil.write_at(b"!", at as u64).unwrap();
    }
    assert!(reader.scan(&[], &[0xff], &mut |_, _| true).unwrap_err().0.contains("checksum"));
    assert!(matches!(store.commit(&[put(99)]), Err(StoreError::Damaged(_))));
}

#[test]
fn a_torn_log_reads_as_an_earlier_commit() {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    let mut torn = 0;
    for number in 0..20 {
        let (before, rows) = (snapshot(data.path()), all(&reader));
        store.commit(&[put(2 * number), put(2 * number + 1)]).unwrap();
        let [old, new] = [before.path(), data.path()].map(|data| fs::read(log(data)).unwrap());
        let differs = |at: &usize| old.get(*at) != Some(&new[*at]);
        let (first, last) = ((0..new.len()).find(differs).unwrap(), (0..new.len()).rfind(differs).unwrap());
        // A power cut leaves the witness of the commit before, and the log either cut short or as it was from some byte on.
        for (kept, is_cut) in (first..=last).step_by(301).chain([last]).flat_map(|kept| [(kept, true), (kept, false)]) {
            let copy = snapshot(before.path());
            fs::write(log(copy.path()), [&new[..kept], if is_cut { &[] } else { &old[kept..] }].concat()).unwrap();
            let (store, reader) = open(copy.path());
            assert_eq!((all(&reader), store.commits_lost()), (rows.clone(), 0), "commit {number}, byte {kept}");
            torn += 1;
        }
    }
    assert!(torn > 200, "only {torn} commits were torn");
}

#[test]
fn commits_never_lengthen_the_log_of_a_new_or_a_reopened_store() {
    let data = TempDir::new().unwrap();
    let length = || fs::metadata(log(data.path())).unwrap().len();
    for start in 0..2 {
        let (mut store, _reader) = open(data.path());
        assert_eq!(all(&open(snapshot(data.path()).path()).1).len(), usize::from(200 * start));
        let at_first = length();
        for number in 200 * start..200 * (start + 1) {
            store.commit(&[put(number)]).unwrap();
            if store.is_untidy() {
                store.tidy();
            }
        }
        assert_eq!(length(), at_first);
    }
}

#[test]
fn a_newer_format_is_refused_and_left_alone() {
    let (data, _) = filled();
    let newer = format!("PRAGMA user_version = 2; PRAGMA application_id = {}", i32::from_be_bytes(*b"ECH\x02"));
    rusqlite::Connection::open(file(data.path())).unwrap().execute_batch(&newer).unwrap();
    let before = fs::read(file(data.path())).unwrap();
    assert_eq!(Store::open(data.path(), Load::Device).err(), Some(StoreError::Format { found: 2, known: 1 }));
    assert_eq!(fs::read(file(data.path())).unwrap(), before);
}

/// SQLite marks a log with the byte order of its checksums, and reads either.
#[test]
fn the_log_of_a_machine_of_the_other_byte_order_is_sound() {
    let data = TempDir::new().unwrap();
    let (mut store, reader) = open(data.path());
    (0..5).for_each(|number| store.commit(&[put(number)]).unwrap());
    let (rows, copy) = (all(&reader), snapshot(data.path()));
    let mut bytes = fs::read(log(copy.path())).unwrap();
    bytes[3] ^= 1;
    let word = if bytes[3] & 1 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    let mut sum = [0u32; 2];
    let mut add = |part: &[u8]| {
        for &[even, odd] in part.as_chunks().0.as_chunks().0 {
            sum[0] = sum[0].wrapping_add(word(even)).wrapping_add(sum[1]);
            sum[1] = sum[1].wrapping_add(word(odd)).wrapping_add(sum[0]);
        }
        sum.map(u32::to_be_bytes).concat()
    };
    let (header, frames) = bytes.split_at_mut(32);
    let of_header = add(&header[..24]);
    header[24..].copy_from_slice(&of_header);
    for frame in frames.chunks_exact_mut(24 + 1024).take_while(|frame| frame[8..16] == header[16..24]) {
        add(&frame[..8]);
        let of_frame = add(&frame[24..]);
        frame[16..24].copy_from_slice(&of_frame);
    }
    fs::write(log(copy.path()), bytes).unwrap();
    assert_eq!(all(&open(copy.path()).1), rows);
}
