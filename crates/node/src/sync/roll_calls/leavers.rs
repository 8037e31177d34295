//! Whether a stay that is over made a device a command's target, as far as times can tell.

use echelon_crdt::{CommandId, IdSet, Time, Visit};
use echelon_incident::NodeId;

use crate::replica::Replica;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Departure {
    WasNoTarget,
    /// A restart has lost the time of the move, or of the issue.
    MayHaveLeft,
    Left,
}

pub struct Leavers<'a> {
    pub replica: &'a Replica,
    pub me: NodeId,
    pub started_at: Time,
    pub now: Time,
}

impl Leavers<'_> {
    /// An issuer is not sure to get the card of a device that has left its division, so `ic` stands in for it.
    pub fn answers_for(&self, id: CommandId, device: NodeId) -> bool {
        let (tree, issuer) = (self.replica.tree(), id.issuer());
        let is_near = |node| tree.contains(tree.division_of(issuer), node);
        issuer == self.me || (tree.is_post(self.me) && !is_near(device) && !is_near(self.replica.crew_of(device)))
    }

    /// A unit drops the card of a visitor that has gone, and then can't tell which of its stays it had heard of.
    pub fn keeps_card_of(&self, device: NodeId) -> bool {
        let tree = self.replica.tree();
        !(self.replica.has_dropped(device) || self.replica.past_visitors.contains(device.0))
            || tree.is_post(self.me)
            || tree.contains(tree.division_of(self.me), device)
    }

    pub fn ended_in_time(&self, id: CommandId, device: NodeId, visit: &Visit) -> bool {
        self.replica.commands()[&id].expires_at().is_none_or(|at| self.replica.stay_ended_by(device, visit) < at)
    }

    pub fn judge(&self, id: CommandId, device: NodeId, visit: &Visit) -> Departure {
        let (replica, moved) = (self.replica, self.replica.last_move(device));
        let (entry, ended_by) = (&replica.commands()[&id], replica.stay_ended_by(device, visit));
        let was_bound =
            entry.body.is_some() && replica.needs_list(id, entry) && replica.binds_in(id, entry, device, visit.crew);
        // What an earlier start issued is older than this one.
        let at_latest = if id.issuer() == self.me { self.started_at } else { self.now };
        if !was_bound || id.earliest(replica.commands(), self.now) > Some(ended_by) {
            Departure::WasNoTarget
        } else if !(moved.is_exact && visit.is_exact) || replica.issued_by(id, self.now).min(at_latest) > ended_by {
            Departure::MayHaveLeft
        } else if self.ended_in_time(id, device, visit) {
            Departure::Left
        } else {
            Departure::WasNoTarget
        }
    }

    /// The devices for which that is the most that can be said.
    pub fn all(&self, id: CommandId, departure: Departure) -> IdSet {
        let replica = self.replica;
        let may_list = id.issuer() == self.me || replica.tree().is_post(self.me);
        if !may_list || !replica.needs_list(id, &replica.commands()[&id]) {
            return IdSet::default();
        }
        let earliest = id.earliest(replica.commands(), self.now);
        let fits = |&device: &NodeId| {
            let visits = || replica.card(device).past.visits.0.into_iter();
            earliest <= Some(replica.last_move(device).by)
                && self.answers_for(id, device)
                && visits().map(|visit| self.judge(id, device, &visit)).max() == Some(departure)
        };
        replica.travelled().iter().map(NodeId).filter(fits).map(|device| device.0).collect()
    }
}
