//! A real `ic` on the disk of a long season: its start from a cold cache, its memory, its record, and the joining of a new radio.
//!
//! `cargo bench -p echelon --bench season -- --days 120`. That takes 5 GB of disk.

mod disks;
#[expect(dead_code, reason = "the benchmark of the API uses the rest")]
#[path = "../api/nodes.rs"]
mod nodes;
mod orders;
mod shifts;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use echelon_daemon::folder::{AddressBook, Endpoints, IncidentDir, NodeFolder};
use echelon_incident::{Authority, NodeId, Settings, Shape, Tree};
use nodes::{ANY_PORT, CHAIN, Running};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::fs::{Advice, fadvise};
use serde_json::json;
use shifts::Season;

const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Args {
    /// Each has two shifts
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(2..))]
    days: u32,
    #[arg(long, default_value = "20x40x5x10")]
    shape: Shape,
    /// Keep the incident here, and use it again if it is there
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The `echelon` to measure
    #[arg(long, default_value = env!("CARGO_BIN_EXE_echelon"))]
    binary: PathBuf,
    /// How often `ic` is started
    #[arg(long, default_value_t = 3)]
    starts: u32,
    /// Also start a chain of relays, and below it a radio on an empty disk
    #[arg(long)]
    radio: bool,
    /// Leave the stores as they are, with no time for their nodes to move and index rows
    #[arg(long)]
    as_it_is: bool,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let (args, temporary) = (Args::parse(), tempfile::tempdir()?);
    let dir = args.dir.unwrap_or_else(|| temporary.path().join("incident"));
    if !IncidentDir::exists(&dir) {
        make(&dir, args.shape, 2 * args.days)?;
    }
    for name in CHAIN[..4].iter().filter(|_| !args.as_it_is) {
        let (folder, began) = (NodeFolder::in_incident(&dir, name), Instant::now());
        let (incident, credentials) = folder.identity()?;
        disks::settle(&folder.data(), &incident.into(), &credentials)?;
        eprintln!("{name} has settled in {:.0?}", began.elapsed());
    }
    for _ in 0..args.starts {
        measure_ic(&args.binary, &NodeFolder::in_incident(&dir, "ic"))?;
    }
    if args.radio { measure_radio(&args.binary, &dir) } else { Ok(()) }
}

fn make(dir: &Path, shape: Shape, count: u32) -> Result<()> {
    let (tree, authority, began) = (Tree::from_shape(shape), Authority::from_seed([1; 32]), Instant::now());
    let book = AddressBook::from_fn(&tree, |_| ANY_PORT);
    let settings = Settings { neighbours: false, ..Settings::default() };
    let folders = IncidentDir::create(dir, tree, settings, authority.clone(), &book)?;
    let incident = Arc::new(folders.incident().clone());
    let chain = CHAIN.map(|name| incident.tree.find(name).expect("every shape has it"));
    folders.add_nodes(chain, |_| Endpoints { listen: ANY_PORT, api: ANY_PORT })?;

    let (ic, tree, serving) =
        (&authority.credentials(NodeId::IC), incident.tree.clone(), incident.tree.listed_in(NodeId::IC));
    let service = serving.iter().map(|device| (NodeId(device), 0..count)).collect();
    let (mut season, random) =
        (Season { ic, tree, spared: chain.into(), serving, service, units_added: 0 }, &mut StdRng::seed_from_u64(1));
    let shifts = Vec::from_iter((0..count).map(|number| season.live(number, count, random)));
    eprintln!(
        "{} devices have served, and {} changes stand, after {:.0?}",
        season.service.len(),
        season.tree.changes().len(),
        began.elapsed()
    );
    for &unit in &chain[..4] {
        let (data, credentials, name) =
            (folders.node(unit).data(), authority.credentials(unit), incident.tree.name(unit));
        fs::create_dir_all(&data)?;
        disks::write(&data, &credentials, &season, &shifts)?;
        eprintln!("{name} has its rows after {:.0?}", began.elapsed());
    }
    Ok(())
}

/// Takes the pages of these files alone out of the kernel's cache, and returns their bytes.
fn chill(path: &Path) -> Result<u64> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| chill(&entry?.path())).sum();
    }
    let file = File::open(path)?;
    file.sync_all()?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    Ok(file.metadata()?.len())
}

/// Prints when it first holds.
fn time(what: &str, began: Instant, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    while !holds().unwrap_or(false) {
        ensure!(began.elapsed() < PATIENCE, "never so: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
    println!("{what:48}{:8.2} s", began.elapsed().as_secs_f64());
    Ok(())
}

fn measure_ic(binary: &Path, folder: &NodeFolder) -> Result<()> {
    println!("\nic's folder has {} MB", chill(folder.path())? / 1_000_000);
    let (began, ic) = (Instant::now(), Running::start(binary, folder, None)?);
    let order = json!({"kind": "evacuate", "target": "ic", "text": "Go east", "expires_s": 1});
    time("from its start until an order is saved", began, || Ok(ic.post("/v1/commands", &order)?["id"].is_string()))?;
    time("  and until it lists the open maydays", began, || Ok(ic.json("/v1/maydays")?["total"].as_u64() > Some(0)))?;
    let mut id = json!(null);
    time("a second order", Instant::now(), || {
        id = ic.post("/v1/commands", &order)?["id"].take();
        Ok(true)
    })?;
    for path in [&format!("/v1/commands/{}?stale=ok", id.as_str().unwrap_or_default()), "/v1/status", "/v1/whereabouts"]
    {
        time(path, Instant::now(), || Ok(!ic.get(path)?.is_empty()))?;
    }
    println!("peak memory {}", ic.peak_memory()?);
    let hour = "from=2026-06-02T10:00&to=2026-06-02T11:00";
    for query in [&format!("device={}", CHAIN[4]), hour, "id=ic.2.01010101.1"] {
        let (began, sheet) = (Instant::now(), ic.get(&format!("/v1/record?{query}"))?);
        let seconds = began.elapsed().as_secs_f64();
        println!("{query:48}{seconds:8.2} s for {} lines", sheet.iter().filter(|&&byte| byte == b'\n').count() - 1);
    }
    Ok(())
}

fn measure_radio(binary: &Path, dir: &Path) -> Result<()> {
    let mut chain: Vec<Running> = Vec::new();
    for name in CHAIN {
        let began = Instant::now();
        let node = Running::start(binary, &NodeFolder::in_incident(dir, name), chain.last())?;
        if name == CHAIN[4] {
            let order =
                chain[0].post("/v1/commands", &json!({"kind": "evacuate", "target": CHAIN[3], "expires_s": 900}))?;
            let path = format!("/v1/commands/{}", order["id"].as_str().unwrap_or_default());
            time("until ic has the new radio's receipt", began, || Ok(chain[0].json(&path)?["applied"] == 1))?;
        }
        time(&format!("until {name} is ready"), began, || Ok(node.json("/v1/status")?["state"] == "ready"))?;
        chain.push(node);
    }
    CHAIN
        .iter()
        .zip(&chain)
        .try_for_each(|(name, node)| node.peak_memory().map(|peak| println!("peak memory of {name}: {peak}")))
}
