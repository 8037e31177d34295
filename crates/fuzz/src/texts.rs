//! What is read without a node: a modem's bytes, gpsd's lines, addresses, rosters and the map's files.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use echelon_daemon::{GpsAddress, GpsReports, MapFiles, ModemAddress};
use echelon_incident::address::{self, Dialled};
use echelon_incident::{Catalogue, Roster};
use echelon_kiss::{Decoder, Frame};
use serde_json::{from_value, json};
use tempfile::NamedTempFile;

const READERS: [fn(&[u8]); 6] = [kiss, gpsd, addresses, roster, overlay, tiles];

/// The first byte chooses what the rest is read as.
pub fn texts(input: &[u8]) {
    if let Some((&choice, input)) = input.split_first() {
        READERS[usize::from(choice) % READERS.len()](input);
    }
}

/// The frames are the same however the stream is split, and survive being sent again.
fn kiss(input: &[u8]) {
    let read = |stream: &[u8], step: usize| {
        let mut decoder = Decoder::new(20);
        (Vec::from_iter(stream.chunks(step).flat_map(|piece| decoder.feed(piece))), decoder.finish())
    };
    let whole = read(input, usize::MAX);
    for step in [1, 3] {
        assert_eq!(read(input, step), whole);
    }
    assert_eq!(read(&Vec::from_iter(whole.0.iter().flat_map(Frame::encode)), 7), (whole.0, Default::default()));
}

fn gpsd(input: &[u8]) {
    let mut reports = GpsReports::default();
    for (line, now) in String::from_utf8_lossy(input).lines().zip((0..).step_by(1_000)) {
        let fix = reports.read(line, now).ok().flatten().and_then(|polled| polled.fix);
        assert!(fix.is_none_or(|(_, made_by)| made_by <= now), "a fix is dated in the future");
    }
}

/// What is saved of an address must be read as the same one.
fn addresses(input: &[u8]) {
    fn round_trip<T: FromStr<Err = String> + Display + PartialEq + Debug>(text: &str) {
        if let Ok(address) = text.parse::<T>() {
            assert_eq!(address.to_string().parse(), Ok(address));
        }
    }
    let text = String::from_utf8_lossy(input);
    round_trip::<Dialled>(&text);
    round_trip::<ModemAddress>(&text);
    if let Ok(saved) = text.parse::<GpsAddress>().map(String::from) {
        assert_eq!(saved.parse::<GpsAddress>().map(String::from), Ok(saved));
    }
    if let Ok(listening) = address::read(&text, 1) {
        assert_eq!(address::read(&listening.to_string(), 2), Ok(listening));
    }
}

fn roster(input: &[u8]) {
    if let Err(refusal) = Roster::read_for(input, Catalogue::default(), 17_000, true) {
        assert_ne!(refusal.to_string(), "");
    }
}

fn file_of(input: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().expect("a file can be made");
    std::fs::write(&file, input).expect("the disk has room");
    file
}

fn overlay(input: &[u8]) {
    let file = file_of(input);
    if let Ok(overlay) = (MapFiles { tiles: None, overlay: Some(file.path().into()) }).overlay() {
        assert!(!json!(overlay).to_string().contains("null"), "the console is given a point that is no number");
    }
}

fn tiles(input: &[u8]) {
    let file = file_of(input);
    let files = MapFiles { tiles: Some(file.path().into()), overlay: None };
    assert_eq!(files.check().is_err(), json!(files.index())["tiles"].is_null());
    for (z, x) in [(0, 0), (input.last().copied().unwrap_or(0), u32::MAX)] {
        let _ = files.tile(from_value(json!({"z": z, "x": x, "y": x})).expect("it names a tile"));
    }
}
