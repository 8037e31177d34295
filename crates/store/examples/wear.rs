//! Prints what a commit costs under a device's load and a division's. The temporary folder must be on a real disk.

use std::time::Instant;

use echelon_node::Write;
use echelon_store::{Load, Store};

fn key(prefix: u8, number: u64) -> Vec<u8> {
    [&[prefix][..], &number.to_be_bytes()].concat()
}

fn event(number: u64) -> Write {
    Write::Put { key: key(b't', number), value: vec![number as u8; 60] }
}

/// One event; a quarter of the batches also delete the oldest, and a quarter change a record elsewhere.
fn device(held: u64, round: u64) -> Vec<Write> {
    let extra = match round % 4 {
        1 => Some(Write::Delete { key: key(b't', round / 4) }),
        3 => Some(Write::Put { key: key(b'm', round % 7), value: vec![round as u8; 24] }),
        _ => None,
    };
    [event(held + round)].into_iter().chain(extra).collect()
}

fn division(held: u64, round: u64) -> Vec<Write> {
    let oldest = round * 2000..(round + 1) * 2000;
    oldest.clone().map(|n| event(held + n)).chain(oldest.map(|n| Write::Delete { key: key(b't', n) })).collect()
}

/// The number after `label` in a file of `/proc/self`.
fn counter(file: &str, label: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn measure(load: Load, held: u64, step: u64, rounds: u64, batch: fn(u64, u64) -> Vec<Write>) {
    let data = tempfile::tempdir().unwrap();
    let (mut store, reader) = Store::open(data.path(), load).unwrap();
    for start in (0..held).step_by(step as usize) {
        store.commit(&(start..start + step).map(event).collect::<Vec<_>>()).unwrap();
    }
    let (written, cpu_ns) = (counter("io", "\nwrite_bytes:"), counter("schedstat", ""));
    for round in 0..rounds {
        store.commit(&batch(held, round)).unwrap();
        if store.is_untidy() {
            store.tidy();
        }
    }
    let kib = (counter("io", "\nwrite_bytes:") - written) / 1024.0 / rounds as f64;
    let cpu_us = (counter("schedstat", "") - cpu_ns) / 1000.0 / rounds as f64;
    let anonymous_kib = counter("smaps_rollup", "Anonymous:");
    drop((store, reader));
    let start = Instant::now();
    Store::open(data.path(), load).unwrap();
    println!(
        "{load:?}: {kib:.1} KiB and {cpu_us:.0} µs of CPU a commit, {anonymous_kib} KiB of memory; opens in {:.0?}",
        start.elapsed()
    );
}

fn main() {
    measure(Load::Device, 20_000, 20, 2000, device);
    measure(Load::Unit, 400_000, 2000, 300, division);
}
