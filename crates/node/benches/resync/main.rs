//! What a comparison costs on the link from a division to `ic`, at 40,000 devices: `cargo bench -p echelon-node`.
//!
//! It times the listing of records at `ic`, and counts the bytes and round trips in which three methods find the same
//! differences. The records that are then sent are the same for all, and are left out.

mod methods;
mod riblt;

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use echelon_crdt::{Action, Body, Card, Entry, Header, IssuedAt, Register, SECOND, StreamId, Time, Track, TrackId};
use echelon_incident::{Authority, Incident, NodeId, Settings, Tier, Tree};
use echelon_node::resync::{Interest, Key, Record, Replica, shared};
use echelon_node::wire::Section;
use ed25519_dalek::Signature;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each issuer gives a command a minute. It stands for an hour, and is kept for another.
const MINUTES: u32 = 120;
const RUNS: usize = 9;

fn ic_after_two_hours(random: &mut ChaCha8Rng) -> Replica {
    let tree = Tree::from_shape("20x40x5x10".parse().unwrap());
    let incident = Incident::new(tree.clone(), Settings::default(), &Authority::from_seed([1; 32])).unwrap();
    let now = Time::from(MINUTES) * 60 * SECOND;
    let mut replica = Replica::new(Arc::new(incident), NodeId::IC, now);
    for device in tree.below(NodeId::IC, Tier::Device) {
        let capabilities = Register { version: 1, value: [(0, 1)].into_iter().collect() };
        replica.join_card(device, &Card { capabilities, ..replica.card(device) });
        replica.join_track(TrackId { device, incarnation: random.random() }, &Track { rank: 1, ..Track::default() });
    }
    for issuer in tree.nodes().filter(|&node| tree.tier(node) <= Tier::Strike) {
        let stream = StreamId { issuer, epoch: 1, incarnation: random.random() };
        for number in 1..=MINUTES {
            let tier = *Tier::ALL[tree.tier(issuer) as usize..].choose(random).unwrap();
            let target = NodeId(random.random_range(tree.ids_below(issuer, tier)));
            let header = Header { target, expires_s: Some(3_600), after: Box::default() };
            let body = Body {
                action: Action::Notice,
                text: String::new(),
                token: None,
                shuts_out: [].into(),
                departures: [].into(),
                signature: Signature::from_bytes(&[0; 64]),
            };
            let issued = IssuedAt::Known(Time::from(number) * 60 * SECOND);
            let id = stream.command(number);
            replica.join_entry(id, &Entry { body: Some(Arc::new(body)), ..Entry::new(header, issued) }, now);
            replica.receipts.entry(id).or_default().add(0, &tree.ids_below(target, Tier::Device).into());
        }
    }
    replica
}

fn median_time(mut work: impl FnMut()) -> Duration {
    let mut times = [(); RUNS].map(|()| {
        let began = Instant::now();
        work();
        began.elapsed()
    });
    times.sort_unstable();
    times[RUNS / 2]
}

fn without(records: &[Record], is_missing: impl Fn(usize, &Record) -> bool) -> Vec<Record> {
    records
        .iter()
        .enumerate()
        .filter(|&(index, record)| !is_missing(index, record))
        .map(|(_, &record)| record)
        .collect()
}

fn main() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let replica = ic_after_two_hours(&mut random);
    let interest = Interest::of_units(&replica, vec![NodeId(1)]);
    let list = |section| shared(&replica, &interest, None, section, 0..u64::MAX);
    println!("listing one division's records among {} commands", replica.commands().len());
    for section in Section::ROUND {
        let time = median_time(|| drop(black_box(list(section))));
        println!("{:>10} {:>7} records {time:>10.2?}", format!("{section:?}"), list(section).len());
    }

    let all = list(Section::Orders);
    let mut scattered = |count| {
        let missing = (0..all.len()).choose_multiple(&mut random, count);
        without(&all, |index, _| missing.contains(&index))
    };
    let is_recent_of = |issuers: std::ops::Range<u32>, record: &Record| match record.key {
        Key::Command(id, _) | Key::Receipts(id, _) => issuers.contains(&id.issuer().0) && id.number > MINUTES - 30,
        _ => false,
    };
    let cases = [
        ("nothing differs", all.clone(), all.clone()),
        ("1 is missing", scattered(1), all.clone()),
        ("10, scattered", scattered(10), all.clone()),
        ("300, scattered", scattered(300), all.clone()),
        (
            "30 minutes of 2 issuers, 1 each way",
            without(&all, |_, record| is_recent_of(0..1, record)),
            without(&all, |_, record| is_recent_of(1..2, record)),
        ),
        ("the lower side is empty", Vec::new(), all.clone()),
        ("the upper side is empty", all.clone(), Vec::new()),
    ];
    println!("\nbytes / round trips{:>25}{:>20}{:>20}{:>20}", "differ", "list", "ranges", "rateless IBLT");
    for (name, lower, upper) in cases {
        let difference = methods::difference(&lower, &upper);
        print!("{name:<36}{:>8}", difference.len());
        for method in [methods::list, methods::ranges, methods::rateless] {
            let outcome = method(&lower, &upper);
            assert!(difference.is_subset(&outcome.found), "{name}: a difference was missed");
            print!("{:>20}", format!("{} / {}", outcome.bytes, outcome.trips));
        }
        println!();
    }
}
