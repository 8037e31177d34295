//! What each device contributes to its units' pictures: its capabilities, its row and its latest values.

use std::collections::HashMap;

use echelon_incident::NodeId;

use super::Truth;
use super::latest::Latest;
use super::register::{Register, versions};
use crate::facts::pictures::{CapabilitySet, Row};
use crate::spans::NEVER;

pub struct Member {
    pub capabilities: Register<CapabilitySet>,
    pub off_shift: Register<bool>,
    /// At the check.
    pub row: Row,
    /// The other capabilities that it asks its holder about at the check, if it has cause. Totals count what both sets have.
    pub maybe_capabilities: Option<CapabilitySet>,
    pub latest: Latest,
}

pub struct Members {
    first: u32,
    devices: Vec<Member>,
}

impl Members {
    pub fn new(truth: &Truth) -> Self {
        let facts = truth.facts;
        // Where the history leaves a choice of capabilities or of shift, the device's own roster decides.
        let finals = facts
            .pictures
            .rosters
            .iter()
            .filter(|roster| roster.read.is_final && truth.tree.is_device(roster.read.node));
        let own_rows = finals.filter_map(|roster| roster.rows.iter().find(|row| row.device == roster.read.node));
        let testimony: HashMap<_, _> = own_rows.map(|row| (row.device, row)).collect();
        let statuses = facts.pictures.statuses.iter().filter(|status| status.read.is_final);
        let asked: HashMap<_, _> =
            statuses.filter_map(|status| Some((status.read.node, status.maybe_capabilities?))).collect();
        let member = |device: NodeId| {
            let capabilities = Register::new(
                CapabilitySet::default(),
                versions(&facts.capabilities[device.0 as usize], facts.faults.of(device)),
            );
            let sets = capabilities.candidates(facts.now, facts.now);
            let set = testimony
                .get(&device)
                .map(|row| row.capabilities)
                .filter(|set| sets.contains(set))
                .unwrap_or(sets[sets.len() - 1]);
            let off_shift =
                Register::new(false, versions(&facts.off_shift[device.0 as usize], facts.faults.of(device)));
            let mut marks = off_shift.candidates(facts.now, facts.now);
            let last = marks[marks.len() - 1];
            // A lost disk that said "on" may leave it unsure, which counts as that.
            marks.extend(off_shift.versions.iter().any(|said| !said.value && said.lost != NEVER).then_some(false));
            let mark = testimony.get(&device).map(|row| row.off_shift).filter(|mark| marks.contains(mark));
            let crew = truth.placements.unit(device);
            let row = Row { device, crew, present: true, off_shift: mark.unwrap_or(last), capabilities: set };
            // Both were once set, and one of them on a disk that was then lost.
            let has_cause = |&other: &CapabilitySet| {
                let writes = |value| capabilities.versions.iter().filter(move |version| version.value == value);
                other != set
                    && writes(other).next().is_some()
                    && writes(other).chain(writes(set)).any(|version| version.lost != NEVER)
            };
            let maybe_capabilities = asked.get(&device).copied().filter(has_cause);
            Member { capabilities, off_shift, row, maybe_capabilities, latest: Latest::new(facts, device) }
        };
        Self { first: truth.tree.unit_count(), devices: truth.devices().map(member).collect() }
    }

    pub fn of(&self, device: NodeId) -> &Member {
        &self.devices[(device.0 - self.first) as usize]
    }
}
