//! Open bugs. Each test asserts what is promised, and is expected to fail with the number of its file in `journal/bugs`.
//! No step of a set-up names a bug, so a failure there fails the suite.

mod health;
mod huddles;
mod reach;
mod records;
mod scenarios;
mod thefts;
mod vital_first;

use echelon_api::*;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const THIRD: &str = "d1-s1-c1-u3";

/// A bug counts as fixed only when all of these hold, so no lucky draw hides one. Most tests stop at the first.
const SEEDS: std::ops::RangeInclusive<u64> = 1..=16;

/// One crew with no standby, on a net whose radios all hear each other. `net` has more keys of its table.
fn lone_crew(size: usize, net: &str, seed: u64) -> Cluster {
    Cluster::ready_as(
        &format!("shape = '1x1x1x{size}'\nneighbours = false\n[net]\ntiers = ['crew']\nhidden = 0.0\n{net}"),
        seed,
    )
}

fn call_mayday(cluster: &mut Cluster, device: &str, text: &str) -> String {
    cluster.at(device).emit(critical("mayday", text))
}

fn lists_mayday(cluster: &mut Cluster, node: &str, id: &str) -> bool {
    list(cluster, node).maydays.iter().any(|mayday| mayday.id == id)
}

fn has_order(cluster: &mut Cluster, device: &str, id: &str) -> bool {
    !cluster.at(device).entries_for(id).is_empty()
}

/// Asks once a second.
#[must_use]
fn holds_within_a_minute(cluster: &mut Cluster, mut holds: impl FnMut(&mut Cluster) -> bool) -> bool {
    let end = cluster.now() + MINUTE;
    while !holds(cluster) {
        if cluster.now() >= end {
            return false;
        }
        cluster.run_for(SECOND);
    }
    true
}

/// Whether an evacuation reaches the radio, and its mayday `ic`, within a minute.
#[must_use]
fn is_served(cluster: &mut Cluster, device: &str) -> bool {
    let (order, mayday) = (cluster.at("ic").evacuate("ic"), call_mayday(cluster, device, "trapped"));
    holds_within_a_minute(cluster, |it| has_order(it, device, &order) && lists_mayday(it, "ic", &mayday))
}
