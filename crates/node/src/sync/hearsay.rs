//! A device's own copy of a command may be any amount out of date, and handing it to a unit makes it no truer. Such a copy
//! is *hearsay*, wherever it spreads, until its issuer has it or a unit sends one that is not.
//!
//! A device does not show its own copy meanwhile. It asks, and the question travels towards the issuer.
//!
//! A unit may answer comparisons before it has caught up, so a higher unit's reassignment on its disk is hearsay too, until
//! it is cut off. A device that has just started holds back a reassignment that comes as hearsay.

use std::collections::BTreeSet;

use echelon_crdt::{CommandId, IdSet, Numbers, SECOND, StreamId, Time};
use echelon_incident::NodeId;

use super::probe::ANSWERS_MAX;
use super::shared::signed_part;
use super::{Replicating, Replicator};
use crate::change::Change;
use crate::peer::{Class, Key, Part};
use crate::wire::{Message, Signed};

/// Each answer comes back by one link for each question.
const ASK_PERIOD: Time = 2 * SECOND;
/// The first are asked about first.
const ASKED_MAX: usize = 64;
/// How long after its start a unit that has no upstream speaks for its own disk.
const ALONE_AFTER: Time = 15 * SECOND;

#[derive(Default)]
pub struct Hearsay {
    held: BTreeSet<CommandId>,
    /// On a device, those that its inbox waits for. On a unit, those that neighbours have asked about since it last did.
    wanted: BTreeSet<CommandId>,
    ask_at: Time,
    /// On a unit, when it first looked at its disk's reassignments, and those that it does not yet speak for.
    from_disk: Option<(Time, Vec<CommandId>)>,
}

impl Hearsay {
    pub fn has(&self, id: CommandId) -> bool {
        self.held.contains(&id)
    }

    /// An upstream has turned out to lack what this device holds.
    pub(super) fn add(&mut self, id: CommandId) {
        self.held.insert(id);
    }
}

impl Replicator {
    pub fn hearsay(&self) -> &Hearsay {
        &self.hearsay
    }

    /// The commands that this device would show, were they not hearsay.
    pub fn set_doubted(&mut self, doubted: Vec<CommandId>) {
        self.hearsay.wanted = doubted.into_iter().take(ASKED_MAX).collect();
    }
}

impl Replicating<'_> {
    /// Before a command's part is merged.
    pub(super) fn weigh_copy(&mut self, id: CommandId, signed: &Signed, from: NodeId) {
        let is_new = self.replica.commands().get(&id).is_none_or(|entry| entry.body.is_none());
        match signed {
            // A unit sends this only if it knows of no cancellation.
            Signed::Body(_) if self.incident.tree.is_unit(from) => {
                self.state.hearsay.held.remove(&id);
                self.changes.push_back(Change::Vouched(id));
            }
            Signed::Body(_) | Signed::Hearsay(_) if is_new && id.issuer() != self.me => {
                self.state.hearsay.add(id);
                self.changes.push_back(Change::Rumoured(id));
            }
            _ => {}
        }
    }

    fn weigh_own_disk(&mut self) {
        let (Hearsay { held, from_disk, .. }, replica) = (&mut self.state.hearsay, &self.replica);
        let (since, ids) = from_disk.get_or_insert_with(|| {
            let is_from_above =
                |id: &CommandId| id.issuer() != self.me && replica.units_above().any(|unit| unit == id.issuer());
            let moves = replica.standing().filter(|id| replica.commands()[id].is_reassignment());
            let ids: Vec<CommandId> = moves.filter(is_from_above).collect();
            held.extend(&ids);
            (self.now, ids)
        });
        if self.now - *since > ALONE_AFTER && self.peers.live_upstreams().next().is_none() {
            ids.drain(..).for_each(|id| _ = held.remove(&id));
        }
    }

    /// At every tick.
    pub(super) fn ask_about_hearsay(&mut self) {
        if !self.is_device {
            self.weigh_own_disk();
        }
        let (hearsay, commands) = (&mut self.state.hearsay, self.replica.commands());
        if self.now < hearsay.ask_at || hearsay.held.is_empty() {
            return;
        }
        hearsay.held.retain(|id| commands.get(id).is_some_and(|entry| entry.standing().is_some()));
        let mut wanted = Numbers::new();
        for id in hearsay.wanted.intersection(&hearsay.held) {
            wanted.entry(id.stream).or_default().insert(id.number);
        }
        hearsay.ask_at = self.now + ASK_PERIOD;
        if !self.is_device {
            hearsay.wanted.clear();
        }
        for (stream, numbers) in wanted {
            let Some(peer) = self.way_to(stream.issuer).and_then(|way| self.peers.get_mut(&way)) else { continue };
            peer.wake();
            if let Some(exchange) = peer.exchange.as_mut().filter(|to| to.outbox.message_count() < ANSWERS_MAX) {
                exchange.outbox.post(self.now, Class::Roster, Message::Doubted(stream, numbers));
            }
        }
    }

    pub(super) fn receive_doubted(&mut self, from: NodeId, stream: StreamId, numbers: &IdSet) {
        for id in numbers.iter().take(ASKED_MAX).map(|number| stream.command(number)) {
            if self.is_device || self.refuses_as_swept(id, Some(from)) {
                continue;
            }
            let Some(entry) = self.replica.commands().get(&id) else { continue };
            if entry.standing().is_some() && self.state.hearsay.has(id) {
                self.state.hearsay.wanted.insert(id);
            } else if let Some(part) = signed_part(entry).or(entry.expired.then_some(Part::Header)) {
                self.repair(from, Key::Command(id, part));
            }
        }
    }
}
