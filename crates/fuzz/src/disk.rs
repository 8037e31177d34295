//! Damage to a node's records, and to the file that holds them.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use echelon_node::{Disk, Write};
use echelon_sim::Image;
use echelon_store::{Load, Store};

use crate::bench::{call_everything, start};
use crate::past::PAST;
use crate::steps;

const STORE_FILE: &str = "store/node.sqlite";
/// Long enough for the node to compact.
const LATER: u64 = 700_000_000;

/// The first byte chooses a disk. Each step writes over part of one record, or with no bytes removes it. The node must
/// refuse the disk, or run on it.
pub fn records(input: &[u8]) {
    let Some((&choice, input)) = input.split_first() else { return };
    let (id, sound) = PAST.choose(choice);
    let mut image = sound.clone();
    for ([record, offset], bytes) in steps(input) {
        let key = sound.keys().nth(usize::from(record) % sound.len()).expect("it is in range");
        if bytes.is_empty() {
            image.remove(key);
        } else {
            overwrite(image.entry(key.clone()).or_default(), offset.into(), bytes);
        }
    }
    let Ok(mut solo) = start(*id, image, 1) else { return };
    for now in [0, LATER, 2 * LATER] {
        solo.now = now;
        call_everything(&mut solo);
    }
}

fn overwrite(target: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let start = offset % (target.len() + 1);
    target.splice(start..target.len().min(start + bytes.len()), bytes.iter().copied());
}

/// A device's store, closed.
static SOUND_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let data = tempfile::tempdir().expect("a folder can be made");
    let rows = PAST.choose(0).1.clone().into_iter().map(|(key, value)| Write::Put { key, value });
    let (mut store, reader) = Store::open(data.path(), Load::Device).expect("a new store opens");
    store.commit(&rows.collect::<Vec<_>>()).expect("the disk has room");
    drop((reader, store));
    fs::read(data.path().join(STORE_FILE)).expect("the store has a file")
});

/// Each step writes over part of a store's file. The store must refuse to open, or give back just what was saved.
pub fn store(input: &[u8]) {
    let mut file = SOUND_FILE.clone();
    steps(input).for_each(|(offset, bytes)| overwrite(&mut file, u16::from_be_bytes(offset).into(), bytes));
    let data = tempfile::tempdir().expect("a folder can be made");
    fs::create_dir(data.path().join("store")).expect("a folder can be made");
    fs::write(data.path().join(STORE_FILE), file).expect("the disk has room");
    if let Some(rows) = read_all(data.path()) {
        assert!(rows == PAST.choose(0).1, "a damaged store was read as true");
    }
}

/// Looks each row up by its key too, as a node does.
fn read_all(data: &Path) -> Option<Image> {
    let (_store, reader) = Store::open(data, Load::Device).ok()?;
    let mut rows = Image::new();
    let mut note = |key: &[u8], value: &[u8]| rows.insert(key.to_vec(), value.to_vec()).is_none();
    let sound = &PAST.choose(0).1;
    let bounds: Vec<&[u8]> =
        [&[][..]].into_iter().chain(sound.keys().map(Vec::as_slice)).chain([&[0xff][..]]).collect();
    for range in bounds.windows(2) {
        reader.scan(range[0], range[1], &mut note).ok()?;
    }
    Some(rows)
}
