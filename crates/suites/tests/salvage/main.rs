//! Nodes on disks that have lost rows at random, and have been mended.

mod criticals;
mod gaps;
mod logs;
mod orders;
mod starts;
mod tracks;
mod unchecked;
mod upgrades;

use std::collections::BTreeSet;

use echelon_api::NewEvent;
use echelon_node::{Disk, DiskError, Visit, Write};
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

struct Rows<'a>(&'a Image);

impl Disk for Rows<'_> {
    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> Result<(), DiskError> {
        self.0.range(from.to_vec()..to.to_vec()).all(|(key, value)| visit(key, value));
        Ok(())
    }
}

/// Stops the node, and gives its disk with a third of the rows gone.
fn salvaged(cluster: &mut Cluster, name: &str, seed: u64) -> Image {
    cluster.kill(name);
    let (mut image, mut random) = (cluster.disk(name), ChaCha8Rng::seed_from_u64(seed));
    image.retain(|_, _| random.random_ratio(2, 3));
    mended(cluster, name, image)
}

fn mended(cluster: &Cluster, name: &str, mut image: Image) -> Image {
    let credentials = cluster.authority().credentials(cluster.id(name));
    for write in echelon_node::mend_salvaged(cluster.incident(), &credentials, &Rows(&image)).unwrap() {
        match write {
            Write::Put { key, value } => image.insert(key, value),
            Write::Delete { key } => image.remove(&key),
        };
    }
    image
}

/// With its critical events and its standing orders.
fn lived_in(seed: u64) -> (Cluster, BTreeSet<String>, Vec<String>) {
    let (mut cluster, mut criticals, mut orders) = (Cluster::ready("1x1x1x2", seed), BTreeSet::new(), Vec::new());
    for round in 0..8 {
        if round == 4 {
            cluster.restart(DEVICE, StartDisk::Kept);
        }
        orders.push(cluster.at("ic").evacuate("ic"));
        criticals.insert(cluster.at(DEVICE).emit(NewEvent::mayday("trapped".to_owned(), None)));
        cluster.at(DEVICE).emit(fix(34.0));
        cluster.run_for(10 * SECOND);
    }
    cluster.run_for(MINUTE);
    (cluster, criticals, orders)
}

/// Stops the node, and starts it for two minutes on a disk that has lost its tracks and these chunks of its history.
fn without_tracks(cluster: &mut Cluster, name: &str, chunks: &[usize]) -> Guest {
    cluster.kill(name);
    cluster.heal();
    let mut image = cluster.disk(name);
    let history = Vec::from_iter(image.keys().filter(|key| key[0] == b'h').cloned());
    image.retain(|key, _| key[0] != b'T' && chunks.iter().all(|&chunk| *key != history[chunk]));
    let mut node = Guest::start(cluster, name, cluster.id(name), mended(cluster, name, image), 0).unwrap();
    node.run_for(cluster, 2 * MINUTE);
    node
}
