//! What a reply shows, with the codes of its doubts.

use echelon_api::{Doubt, EntryType};
use echelon_sim::Cluster;

use super::{Client, Drive};

pub fn codes(doubts: &[Doubt]) -> Vec<String> {
    doubts.iter().map(|doubt| doubt.code.clone()).collect()
}

pub fn entered(cluster: &mut Cluster, device: &str, id: &str) -> Vec<(EntryType, Vec<String>)> {
    let entries = cluster.at(device).inbox().into_iter().filter(|entry| entry.id == id);
    entries.map(|entry| (entry.entry_type, codes(&entry.doubts))).collect()
}

pub fn with<T>(what: T, codes: &[&str]) -> (T, Vec<String>) {
    (what, codes.iter().map(|&code| code.to_owned()).collect())
}
