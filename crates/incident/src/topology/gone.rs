//! The lists by which a post sums up its retirements, so that catching up takes no longer as a season goes on.

use super::Topology;
use crate::{Act, IdSet, NodeId, Retirees, TreeChange};

/// A list is due once a division has so many units and radios that could be on it. Each has a record or two of about 100 B.
const LISTED_AT_ONCE: u64 = 128;

impl Topology {
    /// The units and devices that any list has.
    pub fn listed_as_gone(&self) -> &IdSet {
        &self.overlay.listed_as_gone
    }

    /// The next list that is due, with its division. It restates only retirements that `is_own`, so a revocation of that key undoes
    /// both. None that takes any of the `needed` is on it.
    pub fn list_of_gone(&self, needed: &IdSet, is_own: impl Fn(&TreeChange) -> bool) -> Option<(NodeId, Act)> {
        let is_over = |change: &TreeChange, Retirees { units, devices, .. }: &Retirees| {
            let all = IdSet::union([units, devices]);
            !all.minus(self.listed_as_gone()).is_empty()
                && self.is_spent(change)
                && self.are_added_teams_or_crews(units)
                && self.is_placed(change.unit)
                && !all.meets(self.leaving())
                && !all.meets(needed)
        };
        let all = self.changes().iter().filter_map(|held| Some((&*held.change, held.change.retirees()?)));
        let mut over = Vec::from_iter(all.filter(|(change, retirees)| is_over(change, retirees)));
        over.sort_by_key(|(change, _)| self.division_of(change.unit));
        let size = |(_, it): &(&TreeChange, &Retirees)| it.units.len() + it.devices.len();
        let of_divisions = over.chunk_by(|one, next| self.division_of(one.0.unit) == self.division_of(next.0.unit));
        of_divisions.filter(|all| all.iter().map(size).sum::<u64>() >= LISTED_AT_ONCE).find_map(|all| {
            let (mut units, mut devices) = (IdSet::default(), IdSet::default());
            for (change, retirees) in all.iter().filter(|(change, _)| is_own(change)) {
                units.insert_all(&retirees.units);
                devices.insert_all(&retirees.devices);
                if units.len() + devices.len() >= LISTED_AT_ONCE {
                    return Some((self.division_of(change.unit), Act::ListGone { units, devices }));
                }
            }
            None
        })
    }
}
