//! Which cards go last where there are nets. They are most of a division's roster, and only reads of that roster need them.

use echelon_crdt::{Card, IdSet};
use echelon_incident::{NodeId, Tier};

use super::Interest;
use crate::replica::Replica;

/// The cards of more crews than this take a net longer than news of who is present can wait.
const CREWS_OF_SHORT_ROSTER_MAX: u64 = 50;

impl Interest {
    pub fn has_long_roster(&self, replica: &Replica) -> bool {
        self.crews_of_other_teams(replica).len() > CREWS_OF_SHORT_ROSTER_MAX
    }

    /// The crews of the other strike teams in that side's divisions, if its records cross a net. Otherwise there are none.
    pub fn crews_of_other_teams(&self, replica: &Replica) -> IdSet {
        let tree = replica.tree();
        let are_crews = self.tops.iter().all(|&top| tree.is_crew(top));
        let net = replica.incident.settings.net.as_ref();
        if !net.is_some_and(|net| self.is_device() || (are_crews && net.runs(Tier::Strike))) {
            return IdSet::default();
        }
        let crews = |unit| tree.units_of_tier(unit, Tier::Crew);
        let in_divisions = IdSet::union(self.places().map(|place| crews(tree.division_of(place))));
        in_divisions.minus(&IdSet::union(self.places().map(|place| crews(tree.team_of(place)))))
    }
}

impl Replica {
    /// Whether a card is of a device that has always been in one of these crews. Such a card gives only its capabilities and
    /// its shift, and without it the device is listed in the same place. A new radio must have the cards of those that it replaces.
    pub fn has_stayed_in(&self, crews: &IdSet, device: NodeId, card: &Card) -> bool {
        crews.contains(card.crew.value.0)
            && card.crew.version == 0
            && self.tree().parent(device) == Some(card.crew.value)
            && self.amendments.current_radio(device) == device
    }
}
