//! Memory stays flat through long outages and a long season. Each node's heap is counted at every allocation.
//!
//! `ECHELON_SEASON_DAYS=60` runs the whole season.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use echelon_api::NewCommand;
use echelon_incident::Settings;
use echelon_sim::{Cluster, Micros, StartDisk, running_node};
use echelon_suites::*;

const NODES: usize = 8;

thread_local! {
    /// For each node, the bytes that it holds and the most that it has. A small cluster runs on the thread of its test.
    static HEAPS: [Cell<(usize, usize)>; NODES] = const { [const { Cell::new((0, 0)) }; NODES] };
}

/// Notes after each block which node asked for it, if any did.
struct Counting;

fn with_owner(layout: Layout) -> (Layout, usize) {
    layout.extend(Layout::new::<u8>()).expect("no block is that large")
}

fn count(owner: u8, change: impl Fn(usize) -> usize) {
    HEAPS.with(|heaps| {
        if let Some(heap) = heaps.get(usize::from(owner)) {
            heap.update(|(held, peak)| (change(held), peak.max(change(held))));
        }
    });
}

// SAFETY: every block is the system's, with one more byte at its end that the caller never sees.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let ((whole, offset), owner) = (with_owner(layout), running_node().map_or(u8::MAX, |node| node.0 as u8));
        let pointer = unsafe { System.alloc(whole) };
        if !pointer.is_null() {
            unsafe { pointer.add(offset).write(owner) };
            count(owner, |held| held + layout.size());
        }
        pointer
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let (whole, offset) = with_owner(layout);
        count(unsafe { pointer.add(offset).read() }, |held| held.saturating_sub(layout.size()));
        unsafe { System.dealloc(pointer, whole) }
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
            cluster.at(DEVICE).emit_critical("help");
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

/// Each node's peak while `span` runs.
fn peaks(span: impl FnOnce()) -> [usize; NODES] {
    HEAPS.with(|heaps| heaps.iter().for_each(|heap| heap.update(|(held, _)| (held, held))));
    span();
    let peaks = HEAPS.with(|heaps| heaps.each_ref().map(|heap| heap.get().1));
    assert!(peaks.iter().all(|peak| (10_000..10_000_000).contains(peak)), "the count is wrong: {peaks:?}");
    peaks
}

#[track_caller]
fn assert_within_a_tenth(before: &[usize], after: &[usize]) {
    println!("peak bytes of each node: {before:?}, then {after:?}");
    assert!(before.iter().zip(after).all(|(before, after)| after * 10 <= before * 11), "{before:?}, then {after:?}");
}

#[test]
#[ignore = "slow"]
fn twelve_hours_behind_a_ridge_take_no_more_than_half_an_hour() {
    let [short, long] = [HOUR / 2, 12 * HOUR].map(|outage| {
        let mut cluster = cluster();
        work(&mut cluster, 3 * HOUR);
        peaks(|| {
            let ridge = cluster.cut(STRIKE);
            work(&mut cluster, outage);
            cluster.mend(ridge);
            work(&mut cluster, HOUR / 6);
        })
    });
    assert_within_a_tenth(&short, &long);
}

#[test]
#[ignore = "slow"]
fn a_season_of_moves_reboots_and_commands_ends_as_its_second_day_did() {
    let days: usize = std::env::var("ECHELON_SEASON_DAYS").map_or(4, |days| days.parse().unwrap());
    let mut cluster = cluster();
    let mut day = || {
        for crew in ["d1-s2-c1", CREW, "d1-s2-c1", CREW] {
            cluster.walk(DEVICE, crew);
            cluster.at(DEVICE).call(place(crew)).unwrap();
            cluster.restart(DEVICES[1], StartDisk::Kept);
            work(&mut cluster, 6 * HOUR);
        }
        let history: usize =
            cluster.disk("ic").iter().filter(|(key, _)| key[0] == b'h').map(|(_, chunk)| chunk.len()).sum();
        assert!(history <= (CAP_KIB as usize + 1) << 10, "{history} bytes of telemetry on disk");
    };
    let by_day: Vec<_> = (0..days).map(|_| peaks(&mut day)).collect();
    assert_within_a_tenth(&by_day[1], &by_day[days - 1]);
}

#[test]
#[ignore = "slow"]
fn a_reboot_after_a_seasons_worth_costs_no_node_more_memory_and_holds_up_no_order() {
    let [few, many] = [12, 240].map(|reboots| {
        let mut cluster = cluster();
        for _ in 0..reboots {
            cluster.restart(DEVICES[1], StartDisk::Kept);
            cluster.run_for(MINUTE / 6);
        }
        work(&mut cluster, 3 * HOUR);
        peaks(|| {
            for _ in 0..4 {
                cluster.restart(DEVICES[1], StartDisk::Kept);
                let order = cluster.at("ic").issue(NewCommand { expires_s: Some(600), ..evacuation(DEVICES[1]) });
                cluster.expect_delivery(DEVICES[1], &order);
                work(&mut cluster, HOUR / 4);
            }
        })
    });
    assert_within_a_tenth(&few, &many);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "bug 216")]
fn open_crews_that_have_gone_home_cost_no_node_more_memory() {
    let mut cluster = Cluster::changing("1x2x1x1", false, &[], 1);
    let [few, no_more, many] = [(0, 2), (2, 2), (2, 30)].map(|(from, to)| {
        for crew in (from..to).map(|number| format!("Crew {number}")) {
            cluster.call("ic", addition(&crew, STRIKE)).unwrap();
            for seat in 0..10 {
                cluster.call("ic", enrolment(newcomer(&format!("{crew}-{seat}"), &crew))).unwrap();
            }
            cluster.call("ic", retirement(&crew, true)).unwrap();
            cluster.run_for(MINUTE);
        }
        cluster.run_for(HOUR + HOUR / 2);
        peaks(|| cluster.run_for(HOUR / 6))
    });
    assert_within_a_tenth(&few, &no_more);
    assert!(few.iter().zip(many).all(|(few, many)| many * 10 <= few * 11), "bug 216: {few:?}, then {many:?}");
}
