//! The statuses, rosters, positions and summaries that nodes showed.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use echelon_api::{self as api, Capabilities, NodeState, Position};
use echelon_incident::NodeId;

use super::events::{Spot, quantise};
use super::{Read, Setup};
use crate::HistoryError;
use crate::findings::Findings;
use crate::report::Promise;

/// A set of capabilities, as its place in a list of all that occur. The default is the empty one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct CapabilitySet(u32);

pub struct Status {
    pub read: Read,
    pub ready: bool,
    /// Whether it is ready, and names no unit as unheard.
    pub current: bool,
    pub parent: Option<NodeId>,
    /// The crew that it asks its holder about.
    pub maybe_crew: Option<NodeId>,
    /// Likewise the capabilities.
    pub maybe_capabilities: Option<CapabilitySet>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Row {
    pub device: NodeId,
    pub crew: NodeId,
    pub present: bool,
    pub off_shift: bool,
    pub capabilities: CapabilitySet,
}

pub struct Roster {
    pub read: Read,
    pub unit: NodeId,
    pub stale: bool,
    /// The crews that it calls empty only as far as it knows.
    pub doubted: Vec<NodeId>,
    pub digest: String,
    /// By device, each once.
    pub rows: Arc<[Row]>,
}

pub struct Sighting {
    pub device: NodeId,
    pub spot: Spot,
    /// `u32::MAX` for null, and for what is older than that.
    age_ms: u32,
    /// Of its readings.
    pub fingerprint: u32,
}

impl Sighting {
    pub fn age_ms(&self) -> Option<u64> {
        (self.age_ms != u32::MAX).then_some(self.age_ms.into())
    }
}

pub struct Positions {
    pub read: Read,
    /// `None` for a device's own crew.
    pub unit: Option<NodeId>,
    pub stale: bool,
    /// By device, each once.
    pub sightings: Vec<Sighting>,
    /// Kept only from final reads.
    pub readings: HashMap<NodeId, Vec<(usize, i32)>>,
}

pub struct Summary {
    pub read: Read,
    pub unit: NodeId,
    pub body: api::Summary,
}

#[derive(Default)]
pub struct Pictures {
    pub statuses: Vec<Status>,
    pub rosters: Vec<Roster>,
    pub positions: Vec<Positions>,
    pub summaries: Vec<Summary>,
    pub twins: Twins,
    /// The rows of each unit's last roster. At the check, hundreds of nodes show the same.
    last_rows: HashMap<NodeId, Arc<[Row]>>,
    set_ids: HashMap<Capabilities, CapabilitySet>,
    /// All but the empty one.
    sets: Vec<Capabilities>,
}

#[derive(Default)]
pub struct Twins {
    /// Each enrolment by a post that had lost a disk with the one before.
    pub enrolments: Vec<(NodeId, super::Call)>,
    /// Each reply that listed such a name more than once, and how often.
    pub listings: Vec<(Read, NodeId, u64)>,
}

pub fn hash_of<T: Hash>(items: impl IntoIterator<Item = T>) -> u64 {
    let mut hasher = DefaultHasher::new();
    items.into_iter().for_each(|item| item.hash(&mut hasher));
    hasher.finish()
}

/// Sorts by device, and takes out and reports repeats.
fn each_once<T>(
    setup: &Setup,
    read: Read,
    twins: &mut Twins,
    rows: &mut Vec<T>,
    device: impl Fn(&T) -> NodeId,
    findings: &mut Findings,
) {
    rows.sort_by_key(&device);
    let mut twice = None;
    for same in rows.chunk_by(|one, next| device(one) == device(next)).filter(|same| same.len() > 1) {
        // Only the whole history can tell whether that post had got the earlier enrolment back.
        match twins.enrolments.iter().any(|it| it.0 == device(&same[0])) {
            true => twins.listings.push((read, device(&same[0]), same.len() as u64)),
            false => twice = twice.or(Some(same)),
        }
    }
    findings.check(Promise::CountedOnce, twice.is_none(), || {
        let name = twice.map(|same| setup.tree.name(device(&same[0]))).unwrap_or_default();
        format!("{} listed {name} twice in one reply", setup.shown(read))
    });
    rows.dedup_by_key(|row| device(row));
    rows.shrink_to_fit();
}

impl Pictures {
    /// A capability of zero is the same as none.
    pub fn intern(&mut self, set: &Capabilities) -> CapabilitySet {
        if set.is_empty() {
            return CapabilitySet::default();
        }
        if set.values().any(|&amount| amount == 0) {
            return self.intern(&set.clone().into_iter().filter(|&(_, amount)| amount != 0).collect());
        }
        self.set_ids.get(set).copied().unwrap_or_else(|| {
            self.sets.push(set.clone());
            *self.set_ids.entry(set.clone()).or_insert(CapabilitySet(self.sets.len() as u32))
        })
    }

    pub fn capabilities(&self, set: CapabilitySet) -> &Capabilities {
        static NONE: Capabilities = Capabilities::new();
        set.0.checked_sub(1).map_or(&NONE, |place| &self.sets[place as usize])
    }

    pub fn status(&mut self, setup: &Setup, read: Read, status: &api::Status) {
        let [parent, maybe_crew] = [&status.parent, &status.maybe_crew].map(|name| setup.tree.find(name.as_ref()?));
        let ready = status.state == NodeState::Ready;
        let (current, maybe_capabilities) =
            (ready && status.unheard.is_empty(), status.maybe_capabilities.as_ref().map(|set| self.intern(set)));
        self.statuses.push(Status { read, ready, current, parent, maybe_crew, maybe_capabilities });
    }

    pub fn roster(
        &mut self,
        setup: &Setup,
        read: Read,
        roster: &api::Roster,
        findings: &mut Findings,
    ) -> Result<(), HistoryError> {
        let mut rows = Vec::with_capacity(roster.members.len());
        for member in &roster.members {
            match setup.device(&member.device).zip(setup.tree.find(&member.crew)) {
                Some((device, crew)) => {
                    rows.push(Row {
                        device,
                        crew,
                        present: member.present,
                        off_shift: member.off_shift,
                        capabilities: self.intern(&member.capabilities),
                    });
                }
                None => findings
                    .fail(Promise::CountedOnce, || format!("{} listed a stranger: {member:?}", setup.shown(read))),
            }
        }
        each_once(setup, read, &mut self.twins, &mut rows, |row| row.device, findings);
        let unit = setup.scope(&roster.unit)?;
        let last = self.last_rows.entry(unit).or_default();
        if **last != rows {
            *last = rows.into();
        }
        let rows = last.clone();
        let doubts = roster.doubts.iter().filter(|doubt| doubt.code == api::Doubt::MAYBE_MANNED);
        let doubted = doubts.flat_map(|doubt| &doubt.names).filter_map(|name| setup.tree.find(name)).collect();
        self.rosters.push(Roster { read, unit, stale: roster.stale, doubted, digest: roster.digest.clone(), rows });
        Ok(())
    }

    pub fn positions(
        &mut self,
        setup: &Setup,
        read: Read,
        unit: Option<NodeId>,
        positions: &api::Positions,
        findings: &mut Findings,
    ) {
        let mut kept =
            Positions { read, unit, stale: positions.stale, sightings: Vec::new(), readings: HashMap::new() };
        for feature in &positions.features {
            let (shown, [lon, lat]) = (&feature.properties, feature.geometry.coordinates);
            let Some(device) = setup.device(&shown.device) else {
                findings.fail(Promise::CountedOnce, || format!("{} placed a stranger: {shown:?}", setup.shown(read)));
                continue;
            };
            let readings = quantise(&setup.header.catalogue, &shown.readings);
            let age_ms = shown.age_ms.and_then(|age| age.try_into().ok()).unwrap_or(u32::MAX);
            let (spot, fingerprint) = (Spot::new(Position { lat, lon }), hash_of(&readings) as u32);
            kept.sightings.push(Sighting { device, spot, age_ms, fingerprint });
            if read.is_final {
                kept.readings.insert(device, readings.into_vec());
            }
        }
        each_once(setup, read, &mut self.twins, &mut kept.sightings, |sighting| sighting.device, findings);
        self.positions.push(kept);
    }

    pub fn summary(&mut self, setup: &Setup, read: Read, summary: &api::Summary) -> Result<(), HistoryError> {
        self.summaries.push(Summary { read, unit: setup.scope(&summary.unit)?, body: summary.clone() });
        Ok(())
    }
}
