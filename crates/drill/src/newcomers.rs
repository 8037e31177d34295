//! Starts, under `up`, its repeaters, the units that are added to the incident, and the devices of the crews among them.
//!
//! A device that is enrolled in a founding crew is started by its user, and dials the crews where they listen.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use echelon_daemon::folder::{IncidentDir, NodeFolder};
use echelon_incident::{NodeId, Tier};
use echelon_scenario::print;
use parking_lot::Mutex;

use crate::rig::Rig;
use crate::terrain::{SURVEY_EVERY, Terrain};

pub struct Newcomers<'a> {
    dir: &'a IncidentDir,
    /// The folders that need no second look.
    settled: BTreeSet<PathBuf>,
    last_look: Instant,
}

impl<'a> Newcomers<'a> {
    pub fn new(dir: &'a IncidentDir, terrain: &Terrain) -> Self {
        let folders = terrain.places.iter().map(|place| NodeFolder::in_incident(dir.path(), &place.name));
        Self { dir, settled: folders.map(|folder| folder.path().to_owned()).collect(), last_look: Instant::now() }
    }

    /// One that can't be started is reported, and the others run on. Radios on nets are tuned to suit the tree.
    pub fn start_any(&mut self, rig: &mut Rig, terrain: &Mutex<Terrain>) -> Result<()> {
        if self.last_look.elapsed() < SURVEY_EVERY || !terrain.lock().has_changed {
            return Ok(());
        }
        self.last_look = Instant::now();
        for entry in std::fs::read_dir(self.dir.node(NodeId::IC).path().with_file_name(""))? {
            let path = entry?.path();
            // A folder that is still being made does not open.
            let Some(Ok(folder)) = (!self.settled.contains(&path)).then(|| NodeFolder::open(&path)) else { continue };
            let is_settled = self.start(&folder, rig, &mut terrain.lock()).unwrap_or_else(|error| {
                eprintln!("{} was not started: {error:#}", path.display());
                true
            });
            self.settled.extend(is_settled.then_some(path));
        }
        terrain.lock().tunings().into_iter().try_for_each(|(radio, tuning)| rig.emulator().tune(radio, tuning))
    }

    /// False for a unit that no post lists yet.
    fn start(&self, folder: &NodeFolder, rig: &mut Rig, terrain: &mut Terrain) -> Result<bool> {
        let (incident, credentials) = folder.identity()?;
        let (name, tier) = (credentials.name(&incident.founding), incident.tree.tier(credentials.node));
        if incident.founding.has(credentials.node) {
            return Ok(true);
        }
        let dialled_at = match terrain.addresses.get(&name) {
            _ if tier == Tier::Device => None,
            Some(address) => address
                .as_deref()
                .map(str::parse::<SocketAddr>)
                .transpose()
                .context("its address is no IP address and port")?,
            None => return Ok(false),
        };
        ensure!(dialled_at.is_none_or(|at| at.ip().is_loopback()), "its address is that of another machine");
        drop(folder.claim()?);
        let slot = terrain.add(rig.take_on(self.dir, (name.clone(), tier), folder.clone(), dialled_at)?);
        terrain.repeaters.extend(incident.tree.is_repeater(credentials.node).then_some((slot, None)));
        print(format_args!("Started {name}.\n"));
        Ok(true)
    }
}
