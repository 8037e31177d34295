//! A salvage with no room for a copy of the record moves it.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use echelon_node::{Disk, Write};
use echelon_store::{Keep, Load, Salvage, Store, StoreError};

/// Every seventh goes on in other pages.
fn line(number: u16) -> Write {
    let length = if number.is_multiple_of(7) { 5_000 } else { 60 };
    Write::Put { key: [&b"E"[..], &number.to_be_bytes()].concat(), value: vec![number as u8; length] }
}

/// Bug 2065.
#[test]
fn a_move_of_the_record_that_is_cut_short_goes_on() {
    for load in [Load::Device, Load::Unit] {
        let folder = tempfile::tempdir().unwrap();
        let (data, lines) = (folder.path(), Vec::from_iter((0..1_000).map(line)));
        Store::open(data, load).unwrap().0.commit(&lines).unwrap();
        fs::File::options().write(true).open(data.join("store/node.sqlite")).unwrap().write_at(&[0; 16], 0).unwrap();
        let (salvage, reader) = Salvage::copy(data, load, Keep::Vital).unwrap();
        drop(reader);
        salvage.begin_move().unwrap();

        Salvage::finish_move(data, load, |_, _| Err(StoreError::Disk("a crash".to_owned()))).unwrap_err();
        for outcome in [Some(true), None] {
            assert_eq!(Salvage::finish_move(data, load, |_, _| Ok::<_, StoreError>(())), Ok(outcome));
        }
        let mut found = Vec::new();
        let mut keep = |key: &[u8], value: &[u8]| {
            found.push(Write::Put { key: key.into(), value: value.into() });
            true
        };
        Store::open(data, load).unwrap().1.scan(b"E", b"F", &mut keep).unwrap();
        assert!(found == lines, "{} rows", found.len());
        let left = fs::metadata(data.join("damaged-1/node.sqlite")).unwrap();
        assert!(left.blocks() * 512 < left.len() / 10, "{left:?}");
    }
}
