//! Who has crossed each division's border, so that `ic` can tell which devices a division's own summary counts.

use std::collections::{BTreeMap, VecDeque};

use echelon_crdt::fingerprint;
use echelon_incident::{NodeId, Tier, Topology};

/// Every subset of these is tried, so they must be few.
const RECENT_MAX: usize = 8;

#[derive(Default)]
struct Border {
    digest: u32,
    /// The last devices to cross, either way.
    recent: VecDeque<NodeId>,
}

#[derive(Default)]
pub struct Borders(BTreeMap<NodeId, Border>);

fn mark(device: NodeId) -> u32 {
    fingerprint(&device) as u32
}

impl Borders {
    pub fn follow_move(&mut self, tree: &Topology, device: NodeId, crews: [NodeId; 2]) {
        let [from, to] = crews.map(|crew| tree.ancestor(crew, Tier::Division));
        for division in from.into_iter().chain(to).filter(|_| from != to) {
            let border = self.0.entry(division).or_default();
            border.digest ^= mark(device);
            border.recent.retain(|&other| other != device);
            border.recent.push_front(device);
            border.recent.truncate(RECENT_MAX);
        }
    }

    /// With the digests of these moves alone. No record says who crossed last, so that stays as it is.
    pub fn recounted(&self, tree: &Topology, crossings: impl Iterator<Item = (NodeId, [NodeId; 2])>) -> Self {
        let mut fresh = Self::default();
        crossings.for_each(|(device, crews)| fresh.follow_move(tree, device, crews));
        for (&division, border) in &self.0 {
            fresh.0.entry(division).or_default().recent.clone_from(&border.recent);
        }
        fresh
    }

    /// A digest of who is in a division, which is 0 while all are at home, and for any other unit.
    pub fn digest(&self, unit: NodeId) -> u32 {
        self.0.get(&unit).map_or(0, |border| border.digest)
    }

    /// The devices that `digest` has on the other side of the border. `None` unless they are among the last to cross.
    pub fn disputed(&self, division: NodeId, digest: u32) -> Option<Vec<NodeId>> {
        let difference = digest ^ self.digest(division);
        let recent = self.0.get(&division).into_iter().flat_map(|border| &border.recent);
        let marks: Vec<(NodeId, u32)> = recent.map(|&device| (device, mark(device))).collect();
        let chosen =
            |subset: u32| (0..).zip(&marks).filter(move |(bit, _)| subset >> bit & 1 == 1).map(|(_, pair)| pair);
        let explains = |&subset: &u32| chosen(subset).fold(0, |digest, (_, mark)| digest ^ mark) == difference;
        Some(chosen((0..1 << marks.len()).find(explains)?).map(|&(device, _)| device).collect())
    }
}
