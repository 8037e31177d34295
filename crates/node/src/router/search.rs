//! A radio may be switched on beside a strike team that its card does not name, and whose crews have never heard it. So one
//! that has long lost its team dials every other team in turn, a few at a time, until one leads to `ic`.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Tier, Topology};

/// Each gets a hello a second, so together they take under a third of the radio.
const AT_ONCE: usize = 4;
/// A turn lasts this long at first. It grows with each round of the teams, as a slow link needs longer for a handshake.
const TURN_MIN: Time = 2 * SECOND;
const TURN_MAX: Time = 10 * SECOND;

#[derive(Default)]
pub struct Search {
    /// How many turns the teams have had, all told.
    tried: usize,
    crews: Vec<NodeId>,
    until: Time,
}

impl Search {
    /// Those to dial now, for a device of this crew. Its own division comes first, and each round tries another crew of
    /// each team.
    pub fn crews(&mut self, tree: &Topology, own: NodeId, now: Time) -> &[NodeId] {
        if now >= self.until {
            let all = tree.units_of_tier(tree.command(), Tier::Strike);
            let mut teams: Vec<NodeId> = all.iter().map(NodeId).filter(|&team| team != tree.team_of(own)).collect();
            teams.sort_by_key(|&team| tree.division_of(team) != tree.division_of(own));
            let crew_for = |turn: usize| {
                let crews = tree.units_of_tier(teams[turn.checked_rem(teams.len())?], Tier::Crew);
                crews.iter().map(NodeId).nth((turn / teams.len()).checked_rem(crews.len() as usize)?)
            };
            self.crews = (self.tried..self.tried + AT_ONCE).filter_map(crew_for).collect();
            let rounds = self.tried / teams.len().max(AT_ONCE);
            self.until = now + (TURN_MIN + rounds as Time * SECOND / 2).min(TURN_MAX);
            self.tried += AT_ONCE;
        }
        &self.crews
    }
}
