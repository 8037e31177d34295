//! Memory stays flat through long outages and a long season. A node's memory is what killing it frees.
//!
//! `ECHELON_SEASON_DAYS=60` runs the whole season.

mod support;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use echelon_api::NewCommand;
use echelon_incident::Settings;
use echelon_sim::{Cluster, Micros, StartDisk};
use support::*;

const HOUR: Micros = 60 * MINUTE;

thread_local! {
    /// A small cluster runs on the thread of its test.
    static FREED: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        FREED.set(FREED.get().wrapping_sub(layout.size()));
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        FREED.set(FREED.get().wrapping_add(layout.size()));
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

const DEVICES: [&str; 2] = [DEVICE, "d1-s2-c1-u1"];
const CAP_KIB: u32 = 32;

fn cluster() -> Cluster {
    ready_with("1x2x1x1", Settings { telemetry_cap_kib: CAP_KIB, ..Settings::default() })
}

/// Each device reports every minute, and each tier issues a command every five, of which some are cancelled.
fn work(cluster: &mut Cluster, span: Micros) {
    for minute in 0..span / MINUTE {
        for device in DEVICES {
            cluster.at(device).emit(fix((minute % 90) as f64));
        }
        if minute % 30 == 0 {
            cluster.at(DEVICE).mayday("help");
        }
        for issuer in ["ic", "d1", STRIKE].into_iter().filter(|_| minute % 5 == 0) {
            let is_cancelled = minute % 15 == 0;
            let id = cluster
                .at(issuer)
                .issue(NewCommand { expires_s: (!is_cancelled).then_some(1_800), ..evacuation(issuer) });
            if is_cancelled {
                cluster.at(issuer).call(cancel(&id)).unwrap();
            }
        }
        cluster.run_for(MINUTE);
    }
}

/// Restarts them all.
fn bytes_in_memory(cluster: &mut Cluster) -> usize {
    let before = FREED.get();
    cluster.names().iter().for_each(|node| cluster.kill(node));
    cluster.run_for(MINUTE / 60);
    let freed = FREED.get().wrapping_sub(before);
    cluster.names().iter().for_each(|node| cluster.start(node, StartDisk::Kept));
    assert!((50_000..50_000_000).contains(&freed), "killing the nodes freed {freed} bytes");
    freed
}

#[test]
fn twelve_hours_behind_a_ridge_take_no_more_than_half_an_hour() {
    let [short, long] = [HOUR / 2, 12 * HOUR].map(|outage| {
        let mut cluster = cluster();
        work(&mut cluster, 3 * HOUR);
        cluster.cut(STRIKE);
        work(&mut cluster, outage);
        bytes_in_memory(&mut cluster)
    });
    println!("{short} bytes after 30 minutes, {long} after 12 hours");
    assert!(long * 10 <= short * 11, "{short} bytes after 30 minutes, {long} after 12 hours");
}

#[test]
fn a_season_of_moves_reboots_and_commands_ends_as_its_second_day_did() {
    let days: usize = std::env::var("ECHELON_SEASON_DAYS").map_or(4, |days| days.parse().unwrap());
    let mut cluster = cluster();
    let mut sizes = Vec::new();
    for _ in 0..days {
        for crew in ["d1-s2-c1", CREW, "d1-s2-c1", CREW] {
            cluster.walk(DEVICE, crew);
            cluster.at(DEVICE).call(place(crew)).unwrap();
            cluster.restart(DEVICES[1], StartDisk::Kept);
            work(&mut cluster, 6 * HOUR);
        }
        let history: usize =
            cluster.disk("ic").iter().filter(|(key, _)| key[0] == b'h').map(|(_, chunk)| chunk.len()).sum();
        assert!(history <= (CAP_KIB as usize + 1) << 10, "{history} bytes of telemetry on disk");
        sizes.push(bytes_in_memory(&mut cluster));
    }
    println!("bytes at the end of each day: {sizes:?}");
    assert!(sizes[days - 1] * 10 <= sizes[1] * 11, "{sizes:?}");
}
