//! A revocation has no roll call to show that it has spread, and one that is lost with `ic`'s disk lets a stolen radio work on.
//! So its reply waits until another node has it, or else says that none has.

use echelon_api::{Reply, Revoked};
use echelon_crdt::{SECOND, Time};

use super::Node;
use crate::peer::{Class, Key};
use crate::{Output, RequestId};

/// Several round trips of a bad link.
const PATIENCE: Time = 5 * SECOND;

pub(super) struct HeldRevocation {
    id: RequestId,
    reply: Revoked,
    records: Vec<Key>,
    until: Time,
    /// How many sessions had opened when the records were last queued. A later session has never had them to deliver.
    queued_after: Option<u64>,
}

impl Node {
    /// Takes the replies to revocations out of the outputs.
    pub(super) fn hold_revocations(&mut self) {
        while let Some(Output::Reply(id, Ok(Reply::Revoked(reply)))) =
            self.outputs.pop_front_if(|output| matches!(output, Output::Reply(_, Ok(Reply::Revoked(_)))))
        {
            let radios = self.replica.namesakes(&reply.device).into_iter();
            let amendments = radios.flat_map(|radio| self.replica.amendments.of(radio));
            let records = amendments.filter(|each| each.newcomer().is_none()).map(|each| Key::Amendment(each.id()));
            let (records, until) = (records.collect(), self.now + PATIENCE);
            self.revocations.push(HeldRevocation { id, reply, records, until, queued_after: None });
        }
    }

    /// The reply to one that need wait no longer.
    pub(super) fn release_revocation(&mut self) -> Option<Output> {
        let sessions = Some(self.counters.sessions_opened);
        for (place, held) in self.revocations.iter_mut().enumerate() {
            let is_unqueued = std::mem::replace(&mut held.queued_after, sessions) != sessions;
            let (mut is_passed_on, mut may_be) = (false, false);
            for peer in self.peers.values_mut() {
                let Some(exchange) = &mut peer.exchange else { continue };
                for &key in held.records.iter().filter(|_| is_unqueued) {
                    exchange.outbox.mark(Class::Urgent, key);
                }
                is_passed_on |= !held.records.iter().any(|&key| exchange.is_pending(key));
                may_be |= peer.is_alive && self.now < held.until;
                if is_unqueued {
                    peer.wake();
                }
            }
            if is_passed_on || !may_be {
                let HeldRevocation { id, reply, .. } = self.revocations.remove(place);
                return Some(Output::Reply(id, Ok(Reply::Revoked(Revoked { only_here: !is_passed_on, ..reply }))));
            }
        }
        None
    }

    pub(super) fn forget_revocation(&mut self, id: RequestId) {
        self.revocations.retain(|held| held.id != id);
    }
}
