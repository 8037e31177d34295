//! What a relay signed before its theft counts as the thief's, unless the post that replaced it knew of it.

use echelon_api::CommandState;
use echelon_incident::NodeId;

use super::commands::Id;
use super::{Call, Facts, Fate};
use crate::chart::TreeChange;
use crate::spans::NEVER;

impl Facts {
    /// Each unit whose relay may have been replaced as stolen, with that call.
    pub fn thefts(&self) -> impl Iterator<Item = (NodeId, Call)> {
        self.tree.changes().filter_map(|write| match write.value.change {
            TreeChange::ReplaceRelay { unit, stolen: true } => Some((unit, write.call)),
            _ => None,
        })
    }

    /// Goes by the commands that the post listed as it was asked.
    pub(super) fn distrust_stolen_relays(&mut self) {
        for (unit, theft) in Vec::from_iter(self.thefts()) {
            self.faults.steal(unit, theft.sent);
            let is_then = |at| at == theft.sent && !self.faults.of(theft.node).started_within(at, theft.done);
            let shown = self.commands.states().filter(|(_, read, _)| read.node == theft.node && is_then(read.sent));
            let known = Vec::from_iter(shown.map(|(id, _, state)| (id, state)));
            let is_known = |id: Option<Id>| known.iter().any(|known| Some(known.0) == id);
            // A paused post answers late, and the relay that it calls stolen is the one that runs by then.
            let made_at = if theft.fate == Fate::Saved { theft.done } else { theft.sent };
            let new_relay =
                self.faults.of(unit).losses.iter().find(|loss| loss.is_new_radio && loss.started >= made_at);
            let is_old = |call: &Call| call.node == unit && call.sent <= new_relay.map_or(NEVER, |loss| loss.killed);
            let mut note = |call: &Call| self.tree.before_thefts.extend((!call.is_stolen).then_some((*call, theft)));
            for issue in self.commands.issues.iter_mut().filter(|it| is_old(&it.call) && !is_known(it.value.id)) {
                note(&issue.call);
                issue.call.is_stolen = true;
                let clearings = self.maydays.clearings.iter_mut().map(|clearing| &mut clearing.call);
                clearings.filter(|call| (call.node, call.sent) == (unit, issue.call.sent)).for_each(distrust);
            }
            let cancels =
                self.commands.cancels.iter_mut().filter(|it| !known.contains(&(it.value, CommandState::Cancelled)));
            for call in cancels.map(|cancel| &mut cancel.call).filter(|call| is_old(call)) {
                note(call);
                distrust(call);
            }
        }
    }
}

fn distrust(call: &mut Call) {
    if call.fate != Fate::Refused {
        *call = Call { done: NEVER, fate: Fate::Unknown, is_stolen: true, ..*call };
    }
}
