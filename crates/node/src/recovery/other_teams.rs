//! Where there are nets, a crew or a device hears of the other strike teams before it has their cards. Until those have come,
//! a read of their roster is stale. Nothing else waits for them.

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Tier};

use super::heard::Heard;
use super::{Progress, Recovering};
use crate::change::Change;
use crate::peer::Exchange;
use crate::replica::{Interest, Replica};
use crate::wire::Section;

impl Heard {
    /// The units that a read of this one's roster lacks the cards of: strike teams, unless the read is of less.
    pub fn with_cards_to_come(&self, replica: &Replica, unit: NodeId) -> Vec<NodeId> {
        let tree = replica.tree();
        let crews = self.cards_to_come.intersection(&tree.units_in(unit));
        let named = |crew| Some(tree.team_of(NodeId(crew))).filter(|&team| tree.contains(unit, team)).unwrap_or(unit).0;
        IdSet::from_iter(crews.iter().map(named)).iter().map(NodeId).collect()
    }
}

impl Progress {
    /// Whether this start has yet to compare those cards with an upstream.
    pub fn is_fetching_other_teams(&self, replica: &Replica, side: &Interest) -> bool {
        !self.has_had_other_teams && !side.crews_of_other_teams(replica).is_empty()
    }
}

impl Recovering<'_> {
    /// For units that have just been heard.
    pub(super) fn await_cards_of(&mut self, units: &IdSet) {
        let crews = self.route.interest.crews_of_other_teams(self.replica);
        self.progress.heard.cards_to_come.insert_all(&crews.intersection(units));
    }

    /// Takes the word of each upstream with which those cards have been compared.
    pub(super) fn hear_of_cards(&mut self) {
        if self.incident.settings.net.is_none() || self.incident.tree.tier(self.me) < Tier::Crew {
            return;
        }
        let (tree, side, heard) = (&self.incident.tree, &self.route.interest, &mut self.progress.heard);
        // The cards of a division that has gone out of view are dropped, and it may come back.
        let in_view = IdSet::union(side.places().map(|place| tree.units_in(tree.division_of(place))));
        let mut to_come = heard.nodes.intersection(&tree.units_of_tier(tree.top(), Tier::Crew)).minus(&in_view);
        to_come.insert_all(&heard.cards_to_come);
        let others = side.crews_of_other_teams(self.replica);
        for (_, peer) in self.peers.live_upstreams() {
            let Some((with, advert)) = peer.exchange.as_ref().zip(peer.level_advert()) else { continue };
            let has_all = with.resync.has_other_teams() && !advert.word.has_cards_to_come;
            let told = advert.word.heard.intersection(&in_view);
            to_come = to_come.minus(&if has_all { told } else { told.minus(&others) });
        }
        to_come = to_come.minus(tree.retired());
        if std::mem::replace(&mut heard.cards_to_come, to_come) != heard.cards_to_come {
            self.changes.push_back(Change::Heard);
        }
    }

    /// Whether a child that is told of these units has yet to be sent some of their cards.
    pub(super) fn has_cards_to_come(&self, child: &Exchange, heard: &IdSet) -> bool {
        !child.interest.crews_of_other_teams(self.replica).is_empty()
            && (!child.resync.owed_cards.is_empty()
                || self.progress.heard.cards_to_come.meets(heard)
                || !self.progress.readiness.can_answer(Section::Roster)
                || self.progress.is_fetching_other_teams(self.replica, &self.route.interest))
    }
}
