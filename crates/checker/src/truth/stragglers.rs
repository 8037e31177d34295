//! When each crew saved a move of its team. It may have been cut off as the team did, and the old division's evacuations bind
//! it until then. A crew's own move counts from its departure too, which can follow its status by as long as it takes to catch up.

use echelon_incident::{NodeId, Tier};
use rustc_hash::FxHashMap;

use super::Truth;
use super::chains::Transfer;
use super::network::Certainty;
use crate::facts::units::UnitList;
use crate::history::Micros;
use crate::spans::NEVER;

/// By a unit, the time of the call that moved it, and a crew that the post may have had in it. The crew had surely not saved the
/// move before the first time, and had by the second.
pub type Lags = FxHashMap<(NodeId, Micros, NodeId), [Micros; 2]>;

impl Truth<'_> {
    pub(super) fn date_lags(&self) -> Lags {
        let (chains, mut lags) = (self.chains(), Lags::default());
        for crew in self.tree.units().filter(|&unit| self.tree.tier(unit) == Tier::Crew) {
            for moved @ &Transfer { unit, call, .. } in chains.parents(crew).iter().flat_map(|&it| chains.transfers(it))
            {
                if chains.under(crew, unit, Certainty::Maybe).touches(0, call.done) {
                    let is_known = chains.is_fixed(crew, NEVER);
                    let earliest = if is_known { self.first_word(call, crew) } else { 0 };
                    lags.insert((unit, call.sent, crew), [earliest, self.crew_saved_by(moved, crew)]);
                }
            }
            for moved in chains.transfers(crew) {
                lags.insert((crew, moved.call.sent, crew), [0, self.crew_saved_by(moved, crew)]);
            }
        }
        lags
    }

    fn crew_saved_by(&self, &Transfer { unit, call, to, saved, .. }: &Transfer, crew: NodeId) -> Micros {
        // One that shows a division in which it has been before may have heard of no move at all.
        let is_new = !self.chains().under(unit, to, Certainty::Maybe).touches(0, call.sent.saturating_sub(1));
        let shows_it = |list: &&UnitList| {
            // Any node that has a crew under its new parent alone has its departure.
            ((list.read.node == crew || unit == crew)
                && list.read.sent >= saved
                && list.parents.get(&unit) == Some(&Some(to)))
                && ![unit, crew].iter().any(|it| list.in_transit.contains(it))
        };
        let shown = self.facts.units.0.iter().filter(|_| is_new).find(shows_it);
        shown.map_or(NEVER, |list| list.read.at).min(self.heard_by(crew, if unit == crew { to } else { unit }, saved))
    }

    /// Until when a move had surely not been saved, by its unit or else by this crew, or any crew of this device.
    pub(super) fn unsaved_until(&self, moved: &Transfer, node: NodeId) -> Micros {
        let lag = |crew| self.lags.get(&(moved.unit, moved.call.sent, crew)).map_or(0, |lag| lag[0]);
        let least = match self.tree.is_device(node) {
            true => self.placements.of(node).crews_within(moved.call.sent, NEVER).map(lag).min(),
            false => Some(lag(node)),
        };
        // One that the unit never saves has lost to another.
        least.filter(|_| moved.saved != NEVER).unwrap_or(0).max(moved.unsaved_until)
    }

    /// By when its unit and each of its crews had saved a move. That may be [`NEVER`].
    pub(super) fn saved_by_all(&self, moved: &Transfer) -> Micros {
        let lags =
            self.tree.ids(Tier::Crew).filter_map(|crew| self.lags.get(&(moved.unit, moved.call.sent, NodeId(crew))));
        lags.map(|lag| lag[1]).fold(moved.saved, Micros::max)
    }

    /// The same for this device's crews.
    pub fn saved_for(&self, moved: &Transfer, device: NodeId) -> Micros {
        let crews = self.placements.of(device).crews_within(moved.call.sent, NEVER);
        let lags = crews.filter_map(|crew| self.lags.get(&(moved.unit, moved.call.sent, crew)));
        lags.map(|lag| lag[1]).fold(moved.saved, Micros::max)
    }
}
