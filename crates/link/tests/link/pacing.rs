//! A sender with endless data keeps the link full and the radio's queue short.

use echelon_link::{Address, Ask, Incoming, RadioId, Time};
use echelon_radio::{HEADER_BYTES, LinkConditions, Loss};

use crate::pair::*;

#[derive(Debug)]
struct Load {
    /// The share of the link's true rate that went on the air.
    used: f64,
    median_wait: Time,
    longest_wait: Time,
    /// The share of frames that found the radio's queue full.
    overflowed: f64,
}

fn saturated(seed: u8, conditions: LinkConditions, bytes: usize) -> Pair {
    let mut pair = Pair::connected(seed, conditions);
    pair.sides[DEVICE].talk = Some(Talk { every: 0, bytes, ask: Ask::Soon });
    pair.sides[CREW].talk = None;
    pair
}

fn measure(pair: &mut Pair, span: Time) -> Load {
    let before = pair.sides[DEVICE].sent.len();
    pair.run_for(span);
    let sent = &pair.sides[DEVICE].sent[before..];
    let aired = || sent.iter().filter(|sent| sent.waited != Err(Loss::QueueFull));
    let air_bytes: usize = aired().map(|sent| sent.packet.len() + HEADER_BYTES).sum();
    let mut waits: Vec<Time> = sent.iter().filter_map(|sent| sent.waited.ok()).collect();
    waits.sort();
    Load {
        used: air_bytes as f64 * 8e3 / pair.conditions.kbps / span as f64,
        median_wait: waits[waits.len() / 2],
        longest_wait: waits[waits.len() - 1],
        overflowed: 1.0 - aired().count() as f64 / sent.len() as f64,
    }
}

#[test]
fn at_the_configured_rate_the_link_is_full_and_the_queue_empty_despite_loss() {
    for (seed, bytes) in (0..).zip([10, 200, 1_200]) {
        for lateness in [0, 2 * MILLISECOND] {
            let mut pair = saturated(seed, LinkConditions::default(), bytes);
            pair.sides[DEVICE].lateness = lateness;
            pair.run_for(SECOND);
            let load = measure(&mut pair, 10 * MINUTE);
            assert!(load.used > 0.97 && load.longest_wait <= lateness && load.overflowed == 0.0, "{bytes} B: {load:?}");
        }
    }
}

#[test]
fn a_link_slower_than_configured_is_found_from_delay_and_so_is_its_recovery() {
    for (seed, kbps) in (0..).zip([15.0, 10.0, 5.0, 2.4]) {
        for slow_from_the_start in [true, false] {
            let slow = LinkConditions { kbps, ..LinkConditions::default() };
            let mut pair = saturated(seed, if slow_from_the_start { slow } else { LinkConditions::default() }, 200);
            pair.run_for(MINUTE);
            pair.conditions = slow;
            pair.run_for(2 * MINUTE);
            let load = measure(&mut pair, 30 * MINUTE);
            // Unpaced, the queue would stay full: a wait of 1.6 s to 10 s, and a quarter or more of the frames dropped.
            let is_short = load.median_wait < 400 * MILLISECOND && load.overflowed < 0.01;
            assert!(load.used > 0.65 && is_short, "{kbps} kbps: {load:?}");

            pair.conditions = LinkConditions::default();
            pair.run_for(2 * MINUTE);
            let load = measure(&mut pair, MINUTE);
            assert!(load.used > 0.97, "back from {kbps} kbps: {load:?}");
        }
    }
}

#[test]
fn a_link_that_becomes_longer_is_not_taken_for_a_slow_one() {
    for (seed, delay_ms) in (0..).zip([300.0, 600.0, 2_000.0]) {
        let mut pair = saturated(seed, LinkConditions::default(), 200);
        pair.run_for(MINUTE);
        pair.conditions.delay_ms = delay_ms;
        pair.run_for(30 * SECOND);
        let load = measure(&mut pair, MINUTE);
        assert!(load.used > 0.9 && load.overflowed == 0.0, "{delay_ms} ms: {load:?}");
    }
}

#[test]
fn a_link_that_is_long_from_the_start_is_never_taken_for_a_slow_one() {
    for seed in 0..40 {
        let mut pair = saturated(seed, LinkConditions { delay_ms: 600.0, ..LinkConditions::default() }, 200);
        pair.run_for(10 * SECOND);
        let load = measure(&mut pair, 10 * SECOND);
        assert!(load.used > 0.9, "seed {seed}: {load:?}");
    }
}

#[test]
fn a_peer_that_was_paused_is_not_waited_for_as_a_queue() {
    for seed in 0..40 {
        let delay_ms = if seed % 2 == 0 { 20.0 } else { 600.0 };
        let mut pair = saturated(seed, LinkConditions { delay_ms, ..LinkConditions::default() }, 200);
        pair.run_for(MINUTE);
        pair.sides[CREW].paused_until = pair.now + 90 * SECOND;
        pair.run_for(100 * SECOND);
        let load = measure(&mut pair, 10 * SECOND);
        assert!(load.used > 0.7, "seed {seed}: {load:?}");
    }
}

#[test]
fn a_long_link_that_was_slow_is_trusted_again_although_it_carries_only_probes() {
    for seed in 0..10 {
        let long = LinkConditions { delay_ms: 600.0, ..LinkConditions::default() };
        let mut pair = saturated(seed, LinkConditions { kbps: 2.4, ..long }, 200);
        pair.run_for(2 * MINUTE);
        assert!(pair.sides[DEVICE].session().estimate().is_poor(), "seed {seed}");
        pair.sides[DEVICE].talk = Some(Talk { every: 2 * SECOND, bytes: 0, ask: Ask::Now });
        pair.run_for(10 * SECOND);
        pair.conditions = long;
        pair.run_for(45 * SECOND);
        assert!(!pair.sides[DEVICE].session().estimate().is_poor(), "seed {seed}");
    }
}

#[test]
fn frames_over_ipv6_are_paced_and_counted_with_its_longer_headers() {
    let air_bytes = |crew_at: &str| {
        let (mut device, mut crew) = (endpoint(NODES[DEVICE], 0), endpoint(NODES[CREW], 1));
        let (hello, _) = device.dial(0, NODES[CREW]).unwrap();
        let Incoming::Answer(welcome) = crew.receive(0, address(DEVICE), &hello.bytes) else { panic!("no answer") };
        device.receive(0, Address::udp(RadioId::FIRST, crew_at.parse().unwrap()), &welcome.bytes);
        let frame = device.seal(0, NODES[CREW], &[0; 100], Ask::Never, 0).unwrap().bytes;
        let (session, grant) = device.session(NODES[CREW]).zip(device.grant(NODES[CREW])).unwrap();
        // A byte takes 400 µs at 20 kbps, and the channel uses 98% of that rate.
        let paced = (grant.free_at as f64 * 0.98 / 400.0).round() as usize;
        [session.traffic().0 as usize - frame.len(), paced - frame.len()]
    };
    assert_eq!(["127.0.0.1:1", "[::ffff:127.0.0.1]:1", "[::1]:1"].map(air_bytes), [[28; 2], [28; 2], [48; 2]]);
}
