//! A revocation has no roll call to show that it has spread, and one that is lost with `ic`'s disk lets a stolen radio work on.
//! So its reply waits until another node has it, or else says that none has.

use echelon_api::{Reply, Revoked};

use super::Node;
use crate::sync::Handover;
use crate::{Output, RequestId};

pub(super) struct HeldRevocation {
    id: RequestId,
    reply: Revoked,
    handover: Handover,
}

impl Node {
    /// Takes the replies to revocations out of the outputs.
    pub(super) fn hold_revocations(&mut self) {
        while let Some(Output::Reply(id, Ok(Reply::Revoked(reply)))) =
            self.outputs.pop_front_if(|output| matches!(output, Output::Reply(_, Ok(Reply::Revoked(_)))))
        {
            let handover = self.replicator().hand_over_revocations(&reply.device);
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
        let HeldRevocation { id, reply, .. } = self.revocations.remove(place);
        Some(Output::Reply(id, Ok(Reply::Revoked(Revoked { only_here: !is_passed_on, ..reply }))))
    }

    pub(super) fn forget_revocation(&mut self, id: RequestId) {
        self.revocations.retain(|held| held.id != id);
    }
}
