//! A revocation has no roll call to show that it has spread, and one that is lost with `ic`'s disk lets a stolen radio or relay work on.
//! So its reply waits until another node has it, or else says that none has. A relay's waits only if asked to, as it brings the new key.

use echelon_api::{Doubt, Reply};

use super::Node;
use crate::sync::Handover;
use crate::{Output, RequestId};

pub(super) struct HeldRevocation {
    id: RequestId,
    reply: Reply,
    handover: Handover,
}

impl Node {
    /// Takes the replies to revocations out of the outputs.
    pub(super) fn hold_revocations(&mut self) {
        let may_revoke =
            |output: &mut Output| matches!(output, Output::Reply(_, Ok(Reply::Revoked(_) | Reply::UnitAdded(_))));
        while let Some(Output::Reply(id, Ok(reply))) = self.outputs.pop_front_if(may_revoke) {
            let handover = match &reply {
                Reply::Revoked(revoked) => Some(self.replicator().hand_over_revocations(&revoked.device)),
                Reply::UnitAdded(added) if self.confirming.contains(&id) => {
                    self.replicator().hand_over_theft(&added.key)
                }
                _ => None,
            };
            let Some(handover) = handover else { return self.outputs.push_front(Output::Reply(id, Ok(reply))) };
            self.revocations.push(HeldRevocation { id, reply, handover });
        }
    }

    /// The reply to one that need wait no longer.
    pub(super) fn release_revocation(&mut self) -> Option<Output> {
        let mut held = std::mem::take(&mut self.revocations);
        let mut settled = held.iter_mut().enumerate();
        let settled = settled.find_map(|(place, held)| Some((place, self.replicator().press(&mut held.handover)?)));
        self.revocations = held;
        let (place, is_passed_on) = settled?;
        let HeldRevocation { id, mut reply, .. } = self.revocations.remove(place);
        match &mut reply {
            Reply::Revoked(revoked) => revoked.only_here = !is_passed_on,
            Reply::UnitAdded(added) if !is_passed_on => added.doubts.push(Doubt::only_here("this replacement")),
            _ => {}
        }
        Some(Output::Reply(id, Ok(reply)))
    }

    pub(super) fn forget_revocation(&mut self, id: RequestId) {
        self.revocations.retain(|held| held.id != id);
        self.confirming.retain(|&other| other != id);
    }
}
