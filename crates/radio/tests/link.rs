//! The link's behaviour in virtual time.

use echelon_incident::Duplex;
use echelon_radio::Direction::{Down, Up};
use echelon_radio::{Arrival, Direction, Link, LinkConditions, Loss, Micros};

/// With headers, 100 bytes: 40 ms of air at 20 kbps.
const PAYLOAD: [u8; 72] = [0x55; 72];
const AIR_US: Micros = 40_000;

fn lossless() -> LinkConditions {
    LinkConditions { loss: 0.0, ..LinkConditions::default() }
}

fn send(link: &mut Link, conditions: &LinkConditions, direction: Direction, now: Micros) -> Result<Micros, Loss> {
    link.send(conditions, direction, now, PAYLOAD.to_vec()).map(|mut arrivals| arrivals.next().unwrap().at)
}

/// What becomes of each of `count` packets, sent back to back.
fn paced(seed: u64, conditions: &LinkConditions, direction: Direction, count: u64) -> Vec<Vec<Arrival>> {
    let mut link = Link::new(seed);
    let fate = |n| link.send(conditions, direction, n * AIR_US, PAYLOAD.to_vec()).into_iter().flatten().collect();
    (0..count).map(fate).collect()
}

fn share<T>(items: &[T], test: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| test(item)).count() as f64 / items.len() as f64
}

fn mean_run_of_losses(fates: &[Vec<Arrival>]) -> f64 {
    let runs: Vec<_> = fates.split(|fate| !fate.is_empty()).map(<[_]>::len).filter(|&run| run > 0).collect();
    runs.iter().sum::<usize>() as f64 / runs.len() as f64
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value - expected).abs() <= tolerance, "{value} is not within {tolerance} of {expected}");
}

#[test]
fn a_flooded_reference_link_delivers_1750_bytes_a_second() {
    let (mut link, conditions) = (Link::new(1), LinkConditions::default());
    let arrived = (0..1_000_000).filter(|ms| send(&mut link, &conditions, Up, ms * 1000).is_ok()).count();
    assert_near(arrived as f64 * 100.0 / 1000.0, 1750.0, 25.0);
    assert_near(link.air_bytes(Up) as f64 / 1000.0, 2500.0, 4.0);
    assert_eq!(link.air_bytes(Down), 0);
}

#[test]
fn the_queue_drops_its_tail_and_drains_at_the_rate() {
    let (mut link, conditions) = (Link::new(1), lossless());
    for n in 1..=31 {
        assert_eq!(send(&mut link, &conditions, Up, 0), Ok(n * AIR_US + 20_000));
    }
    assert_eq!(send(&mut link, &conditions, Up, AIR_US - 1), Err(Loss::QueueFull));
    assert_eq!(send(&mut link, &conditions, Up, AIR_US), Ok(32 * AIR_US + 20_000));
    assert_eq!(link.air_bytes(Up), 3200);
}

#[test]
fn lost_and_cut_packets_use_their_air_time() {
    let (mut link, conditions) = (Link::new(1), lossless());
    assert_eq!(send(&mut link, &LinkConditions { loss: 1.0, ..conditions }, Up, 0), Err(Loss::Noise));
    link.set_cut(Up, true);
    assert_eq!(send(&mut link, &conditions, Up, 0), Err(Loss::Cut));
    assert_eq!(send(&mut link, &conditions, Down, 0), Ok(AIR_US + 20_000));
    link.set_cut(Up, false);
    assert_eq!(send(&mut link, &conditions, Up, 0), Ok(3 * AIR_US + 20_000));
    assert_eq!(link.air_bytes(Up), 300);
}

#[test]
fn the_mtu_counts_headers() {
    let (mut link, conditions) = (Link::new(1), lossless());
    assert_eq!(link.send(&conditions, Up, 0, vec![0; 1253]).err(), Some(Loss::TooLarge));
    assert!(link.send(&conditions, Up, 0, vec![0; 1252]).is_ok());
    assert_eq!(link.air_bytes(Up), 1280);
}

#[test]
fn half_duplex_shares_the_air_but_not_the_queues() {
    let (mut link, conditions) = (Link::new(1), LinkConditions { duplex: Duplex::Half, ..lossless() });
    let accepted = (0..100).filter(|_| send(&mut link, &conditions, Up, 0).is_ok()).count() as u64;
    assert_eq!(send(&mut link, &conditions, Down, 0), Ok((accepted + 1) * AIR_US + 20_000));
}

#[test]
fn losses_without_fades_are_independent() {
    let [up, down] = [Up, Down].map(|direction| paced(2, &LinkConditions::default(), direction, 100_000));
    assert_near(share(&up, Vec::is_empty), 0.3, 0.01);
    assert_near(mean_run_of_losses(&up), 1.0 / 0.7, 0.03);
    let pairs: Vec<_> = up.iter().zip(&down).collect();
    assert_near(share(&pairs, |(up, down)| up.is_empty() && down.is_empty()), 0.09, 0.01);
}

#[test]
fn fades_have_the_given_length_keep_the_mean_loss_and_hit_both_directions() {
    let conditions = LinkConditions { fade_ms: 2000.0, ..LinkConditions::default() };
    let [up, down] = [Up, Down].map(|direction| paced(3, &conditions, direction, 500_000));
    assert_near(share(&up, Vec::is_empty), 0.3, 0.02);
    assert_near(mean_run_of_losses(&up) * 40.0, 2000.0, 150.0);
    assert_eq!(up, down);
    assert!(paced(3, &LinkConditions { loss: 1.0, ..conditions }, Up, 100).iter().all(Vec::is_empty));
}

#[test]
fn jitter_is_uniform_and_reorders() {
    let fates = paced(4, &LinkConditions { jitter_ms: 100.0, ..lossless() }, Up, 10_000);
    let extra_us: Vec<_> = fates.iter().zip(1..).map(|(fate, n)| fate[0].at - n * AIR_US - 20_000).collect();
    assert!(extra_us.iter().all(|&extra| extra < 100_000));
    assert_near(share(&extra_us, |&extra| extra < 25_000), 0.25, 0.02);
    assert!(!fates.is_sorted_by_key(|fate| fate[0].at));
}

#[test]
fn duplicates_and_corruption_come_in_their_shares() {
    let fates = paced(5, &LinkConditions { duplicate: 0.1, corrupt: 0.2, ..lossless() }, Up, 20_000);
    assert_near(share(&fates, |fate| fate.len() == 2), 0.1, 0.01);
    assert_near(share(&fates, |fate| fate[0].bytes != PAYLOAD), 0.2, 0.01);
    assert!(fates.iter().flatten().all(|arrival| arrival.bytes.len() == PAYLOAD.len()));
}

#[test]
fn the_seed_decides_everything() {
    for fade_ms in [0.0, 300.0] {
        let run = |seed| paced(seed, &LinkConditions { fade_ms, ..LinkConditions::default() }, Up, 1000);
        assert_eq!(run(1), run(1));
        assert_ne!(run(1), run(2));
    }
}

#[test]
fn the_links_of_a_full_incident_fit_in_35_megabytes() {
    assert!(250_000 * size_of::<Link>() <= 35_000_000);
}
