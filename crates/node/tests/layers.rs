//! The node's modules depend on each other in one direction: the order in which `lib.rs` lists them.

use std::fs;
use std::path::{Path, PathBuf};

/// From the top down.
const LAYERS: [&str; 22] = [
    "lib",
    "node",
    "views",
    "writer",
    "leading",
    "client",
    "frames",
    "sync",
    "presence",
    "recovery",
    "router",
    "peer",
    "disk",
    "change",
    "wire",
    "telemetry",
    "replica",
    "signing",
    "coding",
    "counters",
    "period",
    "io",
];

fn files_in(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn layer_of(path: &str) -> Option<usize> {
    let name = path.split(|letter: char| !letter.is_alphanumeric()).next()?;
    LAYERS.iter().position(|&layer| layer == name)
}

#[test]
fn no_module_uses_one_above_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut upward = Vec::new();
    for file in files_in(&source) {
        let name = file.strip_prefix(&source).unwrap().to_str().unwrap();
        let own = layer_of(name).unwrap_or_else(|| panic!("{name} is in no layer"));
        let text = fs::read_to_string(&file).unwrap();
        let used = text.split("crate::").skip(1).filter_map(layer_of);
        upward.extend(used.filter(|&used| used < own).map(|used| format!("{name} uses {}", LAYERS[used])));
        assert!(LAYERS[own] == "node" || !text.contains("impl Node"), "{name} adds to Node; give it to a part");
    }
    assert!(upward.is_empty(), "{upward:#?}");
}

#[test]
fn the_node_knows_the_incident_only_through_its_topology() {
    for file in files_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src")) {
        let text = fs::read_to_string(&file).unwrap();
        let numbering = ["NodeId::IC", ".founding", "Tier::ALL"].into_iter().find(|name| text.contains(name));
        assert_eq!(numbering, None, "in {}", file.display());
    }
}
