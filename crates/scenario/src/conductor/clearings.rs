//! Clears maydays as a person would: by reading a node's list, and picking from it.

use echelon_api::{Clearing, MaydaysQuery, Reply, Request};

use super::writes::{Desk, Write};
use super::{Conductor, Purpose};
use crate::{Micros, Outcome, Stage};

impl Conductor {
    pub(super) fn clear(&mut self, desk: Desk, count: usize) {
        let health = &self.contact(desk.node).health;
        let is_running = if desk.is_stolen { health.was_stolen } else { health.is_running() };
        if self.share().has(desk.node) && is_running {
            self.read(desk, Request::Maydays(MaydaysQuery::default()), Purpose::Clear { desk, count });
        }
    }

    /// The oldest go first. A node also lists its strike team's, but may clear only those at or below it.
    pub(super) fn clear_listed(&mut self, at: Micros, desk: Desk, count: usize, outcome: &Outcome) -> bool {
        let (Outcome::Reply(Reply::Maydays(list)), Stage::Load) = (outcome, self.stage) else { return !desk.is_stolen };
        let scope = self.tree().scope(desk.node);
        let is_below = |name: &str| {
            self.tree()
                .find(name)
                .is_some_and(|device| self.graph.planned().lineage(device).any(|above| above == scope))
        };
        let chosen: Vec<_> = list.maydays.iter().rev().filter(|mayday| is_below(&mayday.device)).take(count).collect();
        for mayday in chosen {
            let request = Request::ClearMayday { id: mayday.id.clone(), clearing: Clearing::default(), key: None };
            self.write(at.min(self.now), desk, request, None, Write::Plain);
        }
        // No promise holds for what a stolen relay shows.
        !desk.is_stolen
    }
}
