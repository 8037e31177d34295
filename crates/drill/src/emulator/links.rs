//! The links that exist, and the model of each.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use echelon_incident::NodeId;
use echelon_incident::uplinks::{self, Uplink};
use echelon_radio::{Arrival, Direction, Link, LinkConditions, Micros};
use echelon_scenario::{LinkEnds, LinkState};
use parking_lot::{Mutex, RwLock};

struct Entry {
    link: Link,
    /// `None` while the link is gone. The entry stays, for its count of air bytes.
    conditions: Option<LinkConditions>,
}

/// Links for a tree that changes with no plan.
pub(super) struct OpenGround {
    pub conditions: LinkConditions,
    /// By node.
    pub spots: Vec<Spot>,
}

/// Where a node is on open ground.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Spot {
    #[default]
    InTheOpen,
    /// A command post, which is in the open too.
    Post,
    /// Behind that unit's ridge.
    Behind(NodeId),
    /// A repeater, with the unit whose ridge it flies over. It reaches the posts wherever it is.
    Repeater(Option<NodeId>),
}

impl Spot {
    fn hears(self, other: Self) -> bool {
        let one_way = |one, other| match (one, other) {
            (Self::Repeater(over), Self::Behind(ridge)) => over == Some(ridge),
            (Self::Behind(one), Self::Behind(other)) => one == other,
            (Self::InTheOpen, Self::InTheOpen) => true,
            (Self::InTheOpen | Self::Repeater(_) | Self::Post, Self::Post) => true,
            _ => false,
        };
        one_way(self, other) || one_way(other, self)
    }
}

/// The two directions of a link may belong to different shards, so each link has a lock.
pub(super) struct Links {
    seed: u64,
    entries: RwLock<HashMap<LinkEnds, Mutex<Entry>>>,
    least_delay_us: AtomicU64,
    pub open_ground: RwLock<Option<OpenGround>>,
    /// By node. Their rates take the place of those in the links' conditions.
    pub uplinks: RwLock<Vec<Uplink>>,
}

impl Links {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            entries: RwLock::default(),
            least_delay_us: AtomicU64::new(u64::MAX),
            open_ground: RwLock::default(),
            uplinks: RwLock::default(),
        }
    }

    /// Of any link that has been modelled here.
    pub fn least_delay(&self) -> Duration {
        Duration::from_micros(self.least_delay_us.load(Ordering::Relaxed))
    }

    pub fn set(&self, ends: LinkEnds, state: Option<LinkState>) {
        let seed = self.seed.wrapping_mul(1 << 40 | 1) ^ (u64::from(ends.lower.0) << 20 | u64::from(ends.upper.0));
        let fresh = || Mutex::new(Entry { link: Link::new(seed), conditions: None });
        let mut entries = self.entries.write();
        let entry = entries.entry(ends).or_insert_with(fresh).get_mut();
        entry.conditions = state.map(|state| state.conditions);
        if let Some(LinkState { conditions, cut_up, cut_down, .. }) = state {
            self.least_delay_us.fetch_min((conditions.delay_ms * 1e3) as u64, Ordering::Relaxed);
            entry.link.set_cut(Direction::Up, cut_up);
            entry.link.set_cut(Direction::Down, cut_down);
        }
    }

    /// Whether the link between two nodes is modelled here, or ever was.
    pub fn knows(&self, one: NodeId, other: NodeId) -> bool {
        let entries = self.entries.read();
        [(one, other), (other, one)].into_iter().any(|(lower, upper)| entries.contains_key(&LinkEnds { lower, upper }))
    }

    fn joins(&self, one: NodeId, other: NodeId) -> bool {
        let entries = self.entries.read();
        let is_there =
            |(lower, upper)| entries.get(&LinkEnds { lower, upper }).is_some_and(|it| it.lock().conditions.is_some());
        [(one, other), (other, one)].into_iter().any(is_there)
    }

    /// `None` if the packet is lost, or the two have no link.
    pub fn carry(
        &self,
        from: NodeId,
        to: NodeId,
        at: Micros,
        bytes: &[u8],
    ) -> Option<impl Iterator<Item = Arrival> + use<>> {
        if let Some(OpenGround { conditions, spots }) = &*self.open_ground.read() {
            let spot = |node: NodeId| spots.get(node.0 as usize).copied().unwrap_or_default();
            if !spot(from).hears(spot(to)) {
                return None;
            }
            if !self.joins(from, to) {
                let state = LinkState::whole(*conditions);
                self.set(LinkEnds { lower: from, upper: to }, Some(state));
            }
        }
        let entries = self.entries.read();
        let [one, other] = [from, to].map(|end| self.uplinks.read().get(end.0 as usize).copied());
        let ways = [(from, to, Direction::Up), (to, from, Direction::Down)];
        // After a ring has changed, a pair may have its link the other way round.
        ways.into_iter().find_map(|(lower, upper, direction)| {
            let Entry { link, conditions } = &mut *entries.get(&LinkEnds { lower, upper })?.lock();
            let usual = (*conditions)?;
            let kbps =
                one.zip(other).and_then(|ends| uplinks::link_kbps(ends.into(), usual.kbps)).unwrap_or(usual.kbps);
            link.send(&LinkConditions { kbps, ..usual }, direction, at, bytes.to_vec()).ok()
        })
    }

    pub fn air_bytes(&self, nodes: usize) -> Vec<[u64; 2]> {
        let mut totals = vec![[0; 2]; nodes];
        for (ends, entry) in self.entries.read().iter().filter(|(ends, _)| (ends.lower.0 as usize) < nodes) {
            let ([up, down], link) = (&mut totals[ends.lower.0 as usize], &entry.lock().link);
            *up += link.air_bytes(Direction::Up);
            *down += link.air_bytes(Direction::Down);
        }
        totals
    }
}

#[cfg(test)]
mod tests {
    use echelon_incident::Tier;

    use super::*;

    #[test]
    fn an_uplinks_own_rate_takes_the_place_of_the_radios() {
        let (links, ends) = (Links::new(1), LinkEnds { lower: NodeId(1), upper: NodeId::IC });
        let conditions = LinkConditions { loss: 0.0, delay_ms: 0.0, ..LinkConditions::default() };
        links.set(ends, Some(LinkState::whole(conditions)));
        // With its headers, the packet has 2,000 bits.
        let crossing = |at| links.carry(ends.upper, ends.lower, at, &[0; 222]).unwrap().next().unwrap().at - at;
        assert_eq!(crossing(0), 100_000);
        *links.uplinks.write() = vec![(Tier::Ic, None), (Tier::Division, Some(1e3))];
        assert_eq!(crossing(1_000_000), 2_000);
    }
}
