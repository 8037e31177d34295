//! The ids that are kept for what is added to a running incident.
//!
//! | ids, in order | for |
//! | --- | --- |
//! | as `init` numbers them | the founding units, their devices, and their crews' spare ids |
//! | one | the deputy |
//! | [`IDS_PER_TIER`] each | added divisions, strike teams and crews. Each post gives out its own half, but for hosted units |
//! | 256 for each of those crews | its devices |
//! | [`IDS_PER_TIER`] | repeaters, in halves likewise |
//!
//! So an id gives its node's tier and code, and a device's home crew. A record can be checked and passed on before the news
//! of its unit has come.

use std::ops::Range;

use super::Topology;
use crate::{IdSet, NodeId, Tier, Tree};

/// A season adds about 20,000 crews. The rest makes it unlikely that a post which has lost its disk gives an id twice.
const IDS_PER_TIER: u32 = 1 << 18;
const ADDED_TIERS: [Tier; 3] = [Tier::Division, Tier::Strike, Tier::Crew];
const CODE_PREFIXES: [&str; 3] = ["nd", "ns", "nc"];
const REPEATER_PREFIX: &str = "nr";
const RADIO_INFIX: &str = "-x";

impl Topology {
    pub(super) fn added_unit_ids(&self) -> Range<u32> {
        let first = self.deputy_id().0 + 1;
        first..first + ADDED_TIERS.len() as u32 * IDS_PER_TIER
    }

    fn added_ids_of(&self, tier: Tier) -> Range<u32> {
        let first = self.added_unit_ids().start + (tier as u32 - 1) * IDS_PER_TIER;
        first..first + IDS_PER_TIER
    }

    pub(super) fn added_device_ids(&self) -> Range<u32> {
        self.spares_of(self.added_ids_of(Tier::Crew))
    }

    pub fn repeater_ids(&self) -> Range<u32> {
        let first = self.added_unit_ids().end + IDS_PER_TIER * Tree::SPARES_PER_CREW;
        first..first + IDS_PER_TIER
    }

    /// The spare ids of a run of crews, which are all founders or all added.
    pub(super) fn spares_of(&self, crews: Range<u32>) -> Range<u32> {
        let first_spare = |crew: u32| match crew.checked_sub(self.added_ids_of(Tier::Crew).start) {
            Some(place) => self.added_unit_ids().end + place * Tree::SPARES_PER_CREW,
            None => self.founding.spare_ids(NodeId(crew)).start,
        };
        first_spare(crews.start)..first_spare(crews.end - 1) + Tree::SPARES_PER_CREW
    }

    pub(crate) fn are_added_teams_or_crews(&self, units: &IdSet) -> bool {
        units.is_within(self.added_ids_of(Tier::Strike).start..self.added_ids_of(Tier::Crew).end)
    }

    /// The ids that are kept for the radios of the added crews among these units.
    pub fn spares_of_added(&self, units: &IdSet) -> IdSet {
        units.intersection(&self.added_ids_of(Tier::Crew).into()).runs().map(|run| self.spares_of(run)).collect()
    }

    /// Whether the id is one of those for added units, be it given out or not.
    pub fn is_added(&self, node: NodeId) -> bool {
        self.added_unit_ids().contains(&node.0) || self.is_repeater(node)
    }

    pub(super) fn added_tier(&self, node: NodeId) -> Option<Tier> {
        let place = node.0.checked_sub(self.added_unit_ids().start)? / IDS_PER_TIER;
        ADDED_TIERS.get(place as usize).copied().or_else(|| self.is_repeater(node).then_some(Tier::Division))
    }

    /// For a device of an added crew.
    pub(super) fn added_home(&self, device: NodeId) -> Option<NodeId> {
        let ids = self.added_device_ids();
        let home = || self.added_ids_of(Tier::Crew).start + (device.0 - ids.start) / Tree::SPARES_PER_CREW;
        ids.contains(&device.0).then(home).map(NodeId)
    }

    /// An id that a post may give to a new unit. It counts on from `start`, so that units which are added together form a run.
    pub fn free_unit_id(&self, post: NodeId, tier: Tier, start: u64) -> Option<NodeId> {
        self.free_id_among(self.added_ids_of(tier), post, start)
    }

    pub fn free_repeater_id(&self, post: NodeId, start: u64) -> Option<NodeId> {
        self.free_id_among(self.repeater_ids(), post, start)
    }

    fn free_id_among(&self, ids: Range<u32>, post: NodeId, start: u64) -> Option<NodeId> {
        let half = IDS_PER_TIER / 2;
        let first = ids.start + if self.is_top(post) { 0 } else { half };
        let mut ids = (0..half).map(|step| NodeId(first + (start as u32 % half + step) % half));
        ids.find(|&id| self.is_unused(id))
    }

    /// The same for a hosted unit. It follows from the parent alone, so two posts that each add one add the same unit.
    pub fn free_hosted_id(&self, parent: NodeId, tier: Tier) -> Option<NodeId> {
        self.hosted_ids(parent, tier).find(|&id| self.is_unused(id))
    }

    /// They lie far apart, as those of named units form runs.
    pub(super) fn hosted_ids(&self, parent: NodeId, tier: Tier) -> impl Iterator<Item = NodeId> + use<> {
        /// Odd, so that every id has its turn.
        const STRIDE: u32 = 0x85eb_ca6b;
        /// Odd, so that parents of one tier count from different places.
        const SPREAD: u32 = 0x9e37_79b9;
        let (first, start) = (self.added_ids_of(tier).start, (parent.0 + 1).wrapping_mul(SPREAD) % IDS_PER_TIER);
        (0..IDS_PER_TIER).map(move |step| NodeId(first + step.wrapping_mul(STRIDE).wrapping_add(start) % IDS_PER_TIER))
    }

    pub(super) fn is_unused(&self, unit: NodeId) -> bool {
        self.changes_of(unit).next().is_none() && !self.is_retired(unit)
    }

    /// How many units it began with. Their ids are those below this.
    pub fn first_units(&self) -> u32 {
        self.founding.unit_count()
    }

    pub(super) fn added_code(&self, node: NodeId) -> Option<String> {
        if let Some(crew) = self.added_home(node) {
            let number = node.0 - self.spares_of(crew.0..crew.0 + 1).start + 1;
            return Some(format!("{}{RADIO_INFIX}{number}", self.added_code(crew)?));
        }
        if self.is_repeater(node) {
            return Some(format!("{REPEATER_PREFIX}{}", node.0 - self.repeater_ids().start + 1));
        }
        let tier = self.added_tier(node)?;
        Some(format!("{}{}", CODE_PREFIXES[tier as usize - 1], node.0 - self.added_ids_of(tier).start + 1))
    }

    pub(super) fn find_added_code(&self, code: &str) -> Option<NodeId> {
        let nth = |mut ids: Range<u32>, digits: &str| ids.nth(digits.parse::<usize>().ok()?.checked_sub(1)?);
        let (unit, radio) = code.split_once(RADIO_INFIX).map_or((code, None), |(unit, radio)| (unit, Some(radio)));
        let tiers = ADDED_TIERS.into_iter().map(|tier| self.added_ids_of(tier)).zip(CODE_PREFIXES);
        let mut kinds = tiers.chain([(self.repeater_ids(), REPEATER_PREFIX)]);
        let unit = kinds.find_map(|(ids, prefix)| nth(ids, unit.strip_prefix(prefix)?))?;
        let node = match radio.filter(|_| self.is_crew(NodeId(unit))) {
            Some(digits) => nth(self.spares_of(unit..unit + 1), digits)?,
            None => unit,
        };
        Some(NodeId(node)).filter(|&node| self.added_code(node).as_deref() == Some(code))
    }
}
