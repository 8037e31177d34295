//! Makes the disks of an incident in which every device has reported, by running it in the simulator.

use std::path::Path;

use anyhow::{Result, ensure};
use echelon_api::{EventClass, NewEvent, Position, Reply, Request, UnitQuery};
use echelon_daemon::folder::{AddressBook, Endpoints, IncidentDir};
use echelon_incident::{NodeId, Settings, Shape, Tier, Tree};
use echelon_node::Write;
use echelon_radio::LinkConditions;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_store::{Load, Store};

use crate::nodes::{ANY_PORT, CHAIN};

/// Quick, clean links bring the same records sooner, and leave the node as the only thing that can delay an order.
const KBPS: f64 = 1_000.0;

/// Makes folders for the nodes of [`CHAIN`]. One division runs at a time, which takes a twentieth of the memory.
pub fn fill(dir: &Path, shape: Shape) -> Result<()> {
    let (tree, mut settings) = (Tree::from_shape(shape), Settings::default());
    (settings.radio.kbps, settings.neighbours) = (KBPS, false);
    let link = LinkConditions { kbps: KBPS, loss: 0.0, ..LinkConditions::default() };
    let mut cluster = Cluster::new(tree.clone(), settings.clone(), link, 1);
    tree.nodes().skip(1).for_each(|node| cluster.kill(&tree.name(node)));
    // The chain's division goes last, so that its disks are the newest.
    for division in tree.child_ids(NodeId::IC).rev().map(NodeId) {
        eprintln!("simulating {}", tree.name(division));
        report(&mut cluster, &tree, division)?;
    }

    let book = AddressBook::from_fn(&tree, |_| ANY_PORT);
    let incident = IncidentDir::create(dir, tree, settings, cluster.authority().clone(), &book)?;
    incident.add_nodes(CHAIN.map(|name| cluster.id(name)), |_| Endpoints { listen: ANY_PORT, api: ANY_PORT })?;
    for name in CHAIN {
        let rows: Vec<_> = cluster.disk(name).into_iter().map(|(key, value)| Write::Put { key, value }).collect();
        Store::open(&incident.node(cluster.id(name)).data(), Load::Unit)?.0.commit(&rows)?;
    }
    Ok(())
}

fn report(cluster: &mut Cluster, tree: &Tree, division: NodeId) -> Result<()> {
    let tiers = [Tier::Division, Tier::Strike, Tier::Crew, Tier::Device];
    let nodes: Vec<_> = tiers.iter().flat_map(|&tier| tree.below(division, tier)).map(|node| tree.name(node)).collect();
    nodes.iter().for_each(|name| cluster.start(name, StartDisk::Kept));
    for device in tree.below(division, Tier::Device) {
        let capabilities = [("medic".to_owned(), 1), ("pump_lpm".to_owned(), (device.0 % 400).into())];
        cluster.begin_call(&tree.name(device), Request::SetCapabilities(capabilities.into()));
        cluster.begin_call(&tree.name(device), Request::Emit { event: event(device), key: None });
    }
    let devices = tree.below(division, Tier::Device).count();
    let query = UnitQuery { unit: Some(tree.name(division)), stale: None };
    let has_all = |cluster: &mut Cluster| {
        let (roster, positions) = (Request::Roster(query.clone()), Request::Positions(query.clone()));
        matches!((cluster.call("ic", roster), cluster.call("ic", positions)),
            (Ok(Reply::Roster(roster)), Ok(Reply::Positions(positions))) if positions.features.len() == devices
                && roster.members.iter().all(|member| !member.capabilities.is_empty()))
    };
    ensure!(cluster.run_until(300 * SECOND, has_all), "not all of {} reached ic", tree.name(division));
    // Units save others' records lazily.
    cluster.run_for(3 * SECOND);
    nodes.iter().for_each(|name| cluster.kill(name));
    Ok(())
}

/// One device in ten is a weather sensor, with four readings.
fn event(device: NodeId) -> NewEvent {
    let spread = f64::from(device.0.wrapping_mul(2_654_435_761) % 10_007) / 10_007.0;
    let names: &[&str] = match device.0 % 10 {
        0 => &["temperature_c", "humidity_pct", "wind_kph", "wind_deg"],
        _ => &["battery_pct"],
    };
    NewEvent {
        position: Some(Position { lat: 39.0 + spread, lon: -121.0 + f64::from(device.0) / 50_000.0 }),
        readings: names.iter().map(|&name| (name.to_owned(), 100.0 * spread)).collect(),
        ..NewEvent::new(EventClass::Telemetry)
    }
}
