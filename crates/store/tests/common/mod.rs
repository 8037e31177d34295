use std::fs;
use std::path::Path;

use echelon_node::{Disk, Write};
use echelon_store::{Load, Reader, Store};
use tempfile::TempDir;

pub type Rows = Vec<(Vec<u8>, Vec<u8>)>;

pub fn put(number: u16) -> Write {
    Write::Put { key: number.to_be_bytes().into(), value: format!("{number:>60}").into() }
}

pub fn open(data: &Path) -> (Store, Reader) {
    Store::open(data, Load::Device).unwrap()
}

pub fn scan(reader: &Reader, from: &[u8], to: &[u8]) -> Rows {
    let mut rows = Vec::new();
    let mut keep = |key: &[u8], value: &[u8]| {
        rows.push((key.to_vec(), value.to_vec()));
        true
    };
    reader.scan(from, to, &mut keep).unwrap();
    rows
}

pub fn all(reader: &Reader) -> Rows {
    scan(reader, &[], &[0xff; 9])
}

/// The files as a process killed now would leave them.
pub fn snapshot(data: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    fs::create_dir(copy.path().join("store")).unwrap();
    for file in fs::read_dir(data.join("store")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join("store").join(file.file_name())).unwrap();
    }
    copy
}
