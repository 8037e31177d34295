//! The disks of an incident that has started and come to rest. A run that begins on them need not spread every card again.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use echelon_api::Capabilities;
use echelon_scenario::{Load, Scenario};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::disk::Pages;
use crate::world::World;

/// It gives the incident's keys, and names the starts that wrote the disks. A run on them needs another seed, or its starts would get the same names.
pub(crate) const FOUNDING_SEED: u64 = u64::MAX;

/// A page's key, and its place in `pages`.
type Filed = (Box<[u8]>, usize);

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedDisks {
    fingerprint: [u8; 32],
    /// Each once, as the nodes of a division have most of theirs in common.
    pages: Vec<Arc<[u8]>>,
    /// By node.
    disks: BTreeMap<String, Vec<Filed>>,
    /// By device, those that its disk has.
    pub(crate) capabilities: BTreeMap<String, Capabilities>,
}

/// The scenario's start-up alone. Its quiet minute lets every node save what it holds.
pub(crate) fn start_up_of(scenario: &Scenario) -> Scenario {
    let load = Load {
        events_per_s: 0.0,
        capability_changes_per_h: 0.0,
        moves_per_h: 0.0,
        commands_per_min: 0.0,
        ..scenario.load
    };
    Scenario { seed: FOUNDING_SEED, duration_s: 1.0, load, steps: Vec::new(), ..scenario.clone() }
}

impl SavedDisks {
    pub(crate) fn of(world: &World, capabilities: BTreeMap<String, Capabilities>) -> Self {
        let (mut pages, mut places) = (Vec::new(), FxHashMap::default());
        let mut place_of = |page: Arc<[u8]>| {
            *places.entry(page.clone()).or_insert_with(|| {
                pages.push(page);
                pages.len() - 1
            })
        };
        let mut list = |disk: Pages| disk.into_filed().map(|(key, page)| (key, place_of(page))).collect();
        let disks = world.chart().nodes().map(|node| (world.chart().name(node), list(world.disk(node)))).collect();
        Self { fingerprint: world.incident().fingerprint(), pages, disks, capabilities }
    }

    pub(crate) fn write(&self, path: &Path) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(self).expect("disks serialise");
        std::fs::write(path, bytes).map_err(|error| refusal(path, error))
    }

    pub(crate) fn read(path: &Path) -> Result<Self, Error> {
        let bytes = std::fs::read(path).map_err(|error| refusal(path, error))?;
        let is_whole = |it: &Self| it.disks.values().flatten().all(|&(_, place)| place < it.pages.len());
        let saved = postcard::from_bytes(&bytes).ok().filter(is_whole);
        saved.ok_or_else(|| refusal(path, "it is not a file that --disks has made"))
    }

    /// Before the world's first window.
    pub(crate) fn put_into(&self, world: &mut World, path: &Path) -> Result<(), Error> {
        if self.fingerprint != world.incident().fingerprint() {
            return Err(refusal(path, "they are of an incident with another shape or other settings"));
        }
        let chart = world.chart().clone();
        for node in chart.nodes().filter(|&node| chart.exists(node)) {
            let name = chart.name(node);
            let disk = self.disks.get(&name).ok_or_else(|| refusal(path, format!("{name} has none there")))?;
            let pages = disk.iter().map(|(key, place)| (&**key, self.pages[*place].clone()));
            world.set_disk(node, Pages::from_filed(pages));
        }
        Ok(())
    }
}

fn refusal(path: &Path, cause: impl ToString) -> Error {
    Error::SavedDisks { path: path.to_owned(), cause: cause.to_string() }
}
