//! Times reads at a real `ic` that holds every device's records, and orders while clients repeat those reads.

mod fill;
mod nodes;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use echelon_daemon::folder::IncidentDir;
use echelon_incident::{Shape, Tree};
use serde_json::{Value, json};

use crate::nodes::{CHAIN, Running, start_chain};

const READS: usize = 30;
const ORDERS: usize = 100;
/// Clients that each repeat a read without rest.
const READERS: usize = 4;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "20x40x5x10")]
    shape: Shape,
    /// Keep the filled incident in this folder, or use the one that is there, which must be of this shape
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// The program to time
    #[arg(long, default_value = env!("CARGO_BIN_EXE_echelon"))]
    binary: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// The same question over HTTP and, if there is one, as a verb.
struct Read {
    name: &'static str,
    path: String,
    verb: Option<String>,
    /// Counts the devices in a reply.
    count: fn(&Value) -> Option<u64>,
}

fn reads(order: &str) -> [Read; 6] {
    fn length(list: &Value) -> Option<u64> {
        list.as_array().map(|list| list.len() as u64)
    }
    let plain = |name, count| Read { name, path: format!("/v1/{name}"), verb: Some(name.to_owned()), count };
    [
        plain("summary", |reply| reply["capabilities"]["medic"].as_u64()),
        Read {
            name: "roll call",
            path: format!("/v1/commands/{order}?names=true"),
            verb: Some(format!("orders {order}")),
            count: |reply| Some(length(&reply["pending"])? + length(&reply["applied_names"])?),
        },
        // What the roll call's verb reads for its table.
        Read {
            name: "roll call with places",
            path: format!("/v1/commands/{order}?last_seen=true"),
            verb: None,
            count: |reply| Some(length(&reply["last_seen"]["lat"])? + reply["applied"].as_u64()?),
        },
        plain("roster", |reply| length(&reply["members"])),
        plain("positions", |reply| length(&reply["features"])),
        Read { verb: None, ..plain("whereabouts", |reply| length(&reply["devices"]["name"])) },
    ]
}

/// The median and the longest, in ms. `work` says when its clock starts.
fn time(times: usize, mut work: impl FnMut() -> Result<Instant>) -> Result<String> {
    let mut waits = (0..times).map(|_| Ok(work()?.elapsed().as_secs_f64() * 1e3)).collect::<Result<Vec<_>>>()?;
    waits.sort_by(f64::total_cmp);
    Ok(format!("{:.1} / {:.1}", waits[times / 2], waits[times - 1]))
}

fn time_get(node: &Running, path: &str, times: usize, rest: Duration) -> Result<String> {
    time(times, || {
        std::thread::sleep(rest);
        let began = Instant::now();
        node.get(path).map(|_| began)
    })
}

/// Unlike a wait, this says little of how busy the machine is.
fn print_cpu_of_nearest(ic: &Running, devices: u64) -> Result<()> {
    for (capability, limit) in [("", 10), ("&capability=medic", 10), ("&capability=medic", 1_000)] {
        let path = format!("/v1/nearest?lat=39.5&lon=-120.5&limit={limit}{capability}");
        let found = ic.json(&path)?["devices"].as_array().map(|list| list.len() as u64);
        ensure!(found == Some(devices.min(limit)), "{path} found {found:?} devices");
        let before = ic.cpu_time()?;
        let waits = time_get(ic, &path, READS, Duration::ZERO)?;
        let each = ic.cpu_time()?.saturating_sub(before) / READS as u32;
        println!("{path} takes {waits}, and {each:.1?} of ic's CPU");
    }
    Ok(())
}

fn time_verb(binary: &Path, dir: &Path, verb: &str) -> Result<String> {
    time(READS, || {
        let began = Instant::now();
        let output = Command::new(binary).args(verb.split(' ')).arg("--dir").arg(dir).output()?;
        ensure!(output.status.success(), "{verb}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(began)
    })
}

fn issue(ic: &Running, target: &str) -> Result<String> {
    let order = json!({"kind": "evacuate", "target": target, "text": "Leave by the south road"});
    Ok(ic.post("/v1/commands", &order)?["id"].as_str().context("an order has no id")?.to_owned())
}

/// From the call at `ic` until the device's inbox shows it.
fn time_orders(ic: &Running, device: &Running) -> Result<String> {
    let mut page = device.json("/v1/inbox?after=now")?;
    time(ORDERS, || {
        std::thread::sleep(Duration::from_millis(37));
        let (began, id) = (Instant::now(), issue(ic, CHAIN[4])?);
        loop {
            let after = page["next"].as_str().context("a page has no cursor")?;
            page = device.json(&format!("/v1/inbox?wait=60&after={after}"))?;
            let entries = page["entries"].as_array().filter(|entries| !entries.is_empty());
            if entries.context("an order never came")?.iter().any(|entry| entry["id"] == id) {
                return Ok(began);
            }
        }
    })
}

/// An order's wait has two fsyncs in it. That of a status call shows how long the node's thread alone is held up.
fn time_delays(ic: &Running, device: &Running) -> Result<String> {
    let status = time_get(ic, "/v1/status", 3 * ORDERS, Duration::from_millis(7))?;
    Ok(format!("{} | {status}", time_orders(ic, device)?))
}

fn while_reading<T>(ic: &Running, path: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let done = AtomicBool::new(false);
    let read = || {
        while !done.load(Ordering::Relaxed) {
            ic.get(path)?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let readers: Vec<_> = (0..READERS).map(|_| scope.spawn(read)).collect();
        let result = work();
        done.store(true, Ordering::Relaxed);
        readers.into_iter().try_for_each(|reader| reader.join().expect("a reader panicked")).and(result)
    })
}

fn main() -> Result<()> {
    let (args, scratch) = (Args::parse(), tempfile::tempdir()?);
    let (filled, dir) = (args.keep.unwrap_or_else(|| scratch.path().join("filled")), scratch.path().join("incident"));
    if !IncidentDir::exists(&filled) {
        fill::fill(&filled, args.shape)?;
    }
    ensure!(Command::new("cp").arg("-r").args([&filled, &dir]).status()?.success(), "can't copy the incident");
    let tree = Tree::from_shape(args.shape);
    let devices = u64::from(tree.device_count());

    let chain = start_chain(&args.binary, &dir)?;
    let (ic, device) = (&chain[0], &chain[4]);
    println!("{devices} devices; median / longest, in ms; ic's peak memory at the start is {}\n", ic.peak_memory()?);
    print_cpu_of_nearest(ic, devices)?;
    println!("\n| read | HTTP | verb | verb with --json | order meanwhile | status meanwhile |");
    println!("| --- | ---: | ---: | ---: | ---: | ---: |");
    println!("| none | | | | {} |", time_delays(ic, device)?);
    for Read { name, path, verb, count } in reads(&issue(ic, "ic")?) {
        ensure!(count(&ic.json(&path)?) == Some(devices), "{path} does not cover {devices} devices");
        let http = time_get(ic, &path, READS, Duration::ZERO)?;
        let time_with = |option| verb.as_ref().map(|verb| time_verb(&args.binary, &dir, &format!("{verb}{option}")));
        let table = time_with("").transpose()?.unwrap_or_default();
        let json = time_with(" --json").transpose()?.unwrap_or_default();
        let delays = while_reading(ic, &path, || time_delays(ic, device))?;
        println!("| {name} | {http} | {table} | {json} | {delays} |");
    }
    let events = [1_000, 10_000].map(|limit| (format!("{limit} events"), format!("/v1/events?limit={limit}")));
    let nearest = ("nearest medics".to_owned(), "/v1/nearest?lat=40&lon=-120&capability=medic".to_owned());
    for (name, path) in events.into_iter().chain([nearest]) {
        let (http, delays) =
            (time_get(ic, &path, READS, Duration::ZERO)?, while_reading(ic, &path, || time_delays(ic, device))?);
        println!("| {name} | {http} | | | {delays} |");
    }
    println!("\nic's peak memory is {}", ic.peak_memory()?);
    Ok(())
}
