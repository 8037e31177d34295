//! Fuzzes all that reads a disk. The store's checksums keep such records from a real node, so this is a second line.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use echelon_api::{Answer, NewCommand, Request};
use echelon_node::{Disk, DiskError, Node, StartError, Visit};
use echelon_sim::{Cluster, SECOND, StartDisk};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use echelon_suites::fuzz::*;
use echelon_suites::*;

const UNITS: [&str; 4] = ["ic", "d1", STRIKE, CREW];

/// One whose disks have a record of every kind.
fn lived_in(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready("1x1x2x2", seed);
    for _ in 0..2 {
        ["ic", DEVICE].iter().for_each(|node| cluster.restart(node, StartDisk::Kept));
        let command = NewCommand { expires_s: Some(600), ..evacuation("ic") };
        let [order, doomed] = [(); 2].map(|()| cluster.at("ic").issue(command.clone()));
        cluster.expect_delivery(DEVICE, &doomed);
        cluster.call("ic", cancel(&doomed)).unwrap();
        cluster.call(DEVICE, answer(&order, Answer::Unable)).unwrap();
        cluster.call(DEVICE, Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
        cluster.call(DEVICE, Request::Emit { event: reading("wind_kph", 30.0), key: Some("key".to_owned()) }).unwrap();
        cluster.at(DEVICE).emit(fix(34.0));
        cluster.at(DEVICE).emit_critical("help");
    }
    cluster.call(MATE, place("d1-s1-c2")).unwrap();
    cluster.run_for(40 * SECOND);
    cluster
}

fn damage(random: &mut Random, image: &mut Image) {
    // A key's first byte names its table. Each table is as likely as any other.
    let tables: BTreeSet<u8> = image.keys().map(|key| key[0]).collect();
    let table = tables.into_iter().choose(random).unwrap();
    let key = image.keys().filter(|key| key[0] == table).choose(random).unwrap().clone();
    match random.random_range(0..12) {
        0 => drop(image.remove(&key)),
        1 => drop(image.insert(key, image.values().choose(random).unwrap().clone())),
        _ => mutate_bytes(random, image.get_mut(&key).unwrap()),
    }
}

#[test]
fn a_node_refuses_a_changed_disk_or_runs_on_it() {
    static STARTED: AtomicU32 = AtomicU32::new(0);
    for_each_seed(20, |random| {
        let mut cluster = lived_in(random.random());
        let name = *[DEVICE, DEVICE, CREW, "ic"].choose(random).unwrap();
        let (seat, sound) = (cluster.id(name), cluster.disk(name));
        cluster.kill(name);
        let mut last = None;
        for _ in 0..200 {
            let mut image = sound.clone();
            (0..random.random_range(1..3)).for_each(|_| damage(random, &mut image));
            let Ok(mut node) = Guest::start(&cluster, name, seat, image, random.random::<u32>().into()) else {
                continue;
            };
            STARTED.fetch_add(1, Ordering::Relaxed);
            call_everything(&mut node, &UNITS);
            // Alone, so that one damaged disk is not blamed on another.
            node.exchange(cluster.now() + MINUTE, Vec::new());
            call_everything(&mut node, &UNITS);
            last = Some(node.image());
        }

        // What it then tells its neighbours must not harm them either.
        if let Some(Ok(mut node)) = last.map(|image| Guest::start(&cluster, name, seat, image, 0)) {
            node.run_for(&mut cluster, 20 * SECOND);
            call_everything(&mut node, &UNITS);
        }
        cluster.start(name, StartDisk::Empty);
        cluster.run_until_ready();
        let critical = cluster.at(DEVICE).emit_critical("still here");
        cluster.expect("ic has the event", |cluster| cluster.at("ic").has_critical(&critical));
    });
    assert!(STARTED.load(Ordering::Relaxed) > 0, "every disk was refused, so nothing ran on one");
}

#[test]
fn a_record_that_is_cut_short_is_damage() {
    let cluster = lived_in(1);
    let sound = cluster.disk(DEVICE);
    for (key, value) in &sound {
        let mut image = sound.clone();
        image.insert(key.clone(), value[..value.len() - 1].to_vec());
        match Guest::start(&cluster, DEVICE, ELSEWHERE, image, 0) {
            Err(error) => assert!(matches!(error, StartError::Damaged(_)), "{error}"),
            // It is in a table that is read on demand.
            Ok(mut node) => call_everything(&mut node, &UNITS),
        }
    }
}

#[test]
fn another_nodes_disk_is_refused_and_not_called_damaged() {
    let cluster = lived_in(1);
    let started = Guest::start(&cluster, MATE, ELSEWHERE, cluster.disk(DEVICE), 0);
    assert!(matches!(started, Err(StartError::Refused(message)) if message.contains("another node")));
}

struct Counted(Image, Arc<AtomicUsize>);

impl Disk for Counted {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        let rows = self.0.range(from.to_vec()..to.to_vec());
        rows.inspect(|_| _ = self.1.fetch_add(1, Ordering::Relaxed)).all(|(key, value)| visit(key, value));
        Ok(())
    }
}

fn rows_that_ic_starts_by(cluster: &Cluster) -> usize {
    let (read, credentials) = (Arc::default(), cluster.authority().credentials(cluster.id("ic")));
    let disk = Box::new(Counted(cluster.disk("ic"), Arc::clone(&read)));
    Node::new(cluster.incident().clone(), credentials, disk, [1; 32], 0).unwrap();
    read.load(Ordering::Relaxed)
}

#[test]
fn a_start_reads_no_more_rows_after_many_starts_of_a_device() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let [early, late] = [5, 30].map(|starts| {
        for _ in 0..starts {
            cluster.restart(DEVICE, StartDisk::Kept);
            cluster.at(DEVICE).emit(fix(34.0));
            cluster.run_for(20 * SECOND);
        }
        rows_that_ic_starts_by(&cluster)
    });
    assert!(late < early + 10, "bug 216: {early} rows, and then {late}");
}

#[test]
#[should_panic(expected = "bug 216")]
fn open_a_start_reads_no_more_rows_after_many_units_have_come_and_gone() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let [early, late] = [0..2, 2..30].map(|crews| {
        for crew in crews.map(|number| format!("Crew {number}")) {
            cluster.call("ic", addition(&crew, STRIKE)).unwrap();
            cluster.call("ic", retirement(&crew, true)).unwrap();
        }
        cluster.run_for(2 * 3600 * SECOND);
        rows_that_ic_starts_by(&cluster)
    });
    assert!(late < early + 10, "bug 216: {early} rows, and then {late}");
}
