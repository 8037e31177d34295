//! How a crew's receipt crosses a link that its cards do not take.
//!
//! That receipt says that the cards of the crew's radios have come ahead of it (`sync/roll_calls/crews.rs`). A crew that no radio has joined needs
//! none, and its id goes as it is. For any other, a digest of those cards goes in its place. The first node on the way up that holds
//! the same cards takes the digest for the crew's receipt. If none does, the receipt comes with the cards, by the next upstream.

use echelon_crdt::{CommandId, IdSet, Receipts, fingerprint};
use echelon_incident::{NodeId, Tier};

use crate::peer::{Class, Outbox, share_net};
use crate::replica::Replica;
use crate::sync::Replicating;

/// The bits above these are the last of the crew's id, so that a proof is tried against few crews.
const DIGEST_BITS: u32 = 24;
const CREW_SLOTS: u32 = 128;
/// The most that wait on one link, which is over two divisions' crews.
const OWED_MAX: u64 = 512;

/// `None` if the founding roster has placed all who are in the crew.
fn proof_of(replica: &Replica, id: CommandId, rung: u8, crew: u32) -> Option<u32> {
    let radios = replica.on_roster(&replica.placed_in(NodeId(crew)));
    let cards = radios.iter().map(|radio| (radio, replica.card(NodeId(radio))));
    let joined = cards.filter(|(radio, card)| card.crew.version > 0 || replica.amendments.enrolled().contains(*radio));
    let hashes = joined.map(|(radio, card)| fingerprint(&(radio, card.crew_rank())));
    let digest = fingerprint(&(id, rung, crew, hashes.reduce(u64::wrapping_add)?));
    Some((crew % CREW_SLOTS) << DIGEST_BITS | (digest as u32) >> (u32::BITS - DIGEST_BITS))
}

/// The crews that a radio may have left since the issue. It may have gone to one that had answered already, so that only its card
/// puts it on the roll call.
fn crews_left(replica: &Replica, id: CommandId) -> IdSet {
    let issued = replica.commands().get(&id).and_then(|entry| entry.issued.earliest());
    let movers = replica.travelled().iter().map(NodeId).filter(|&radio| Some(replica.last_move(radio).by) >= issued);
    movers.flat_map(|radio| replica.card(radio).past.visits.0).map(|visit| visit.crew.0).collect()
}

/// Queues crews' receipts on a link that may not have had their cards.
pub(super) fn owe_without_cards(replica: &Replica, outbox: &mut Outbox, id: CommandId, rung: u8, crews: &IdSet) {
    let (mut plain, mut proofs) = (IdSet::default(), IdSet::default());
    for crew in crews.minus(&crews_left(replica, id)).iter() {
        match proof_of(replica, id, rung, crew) {
            Some(proof) => proofs.insert(proof),
            None => plain.insert(crew),
        };
    }
    outbox.owe_receipts(Class::Urgent, id, rung, &plain);
    outbox.owe_receipts(Class::Urgent, id, Outbox::CREW_PROOFS, &proofs);
}

impl Replicating<'_> {
    pub(in crate::sync) fn receive_crew_proofs(&mut self, id: CommandId, mut proofs: IdSet, from: NodeId) {
        if self.is_from_above(Some(from)) || self.incident.tree.is_device(from) || proofs.len() > OWED_MAX {
            return;
        }
        let Some(entry) = self.replica.commands().get(&id) else { return };
        let (replica, rung) = (&*self.replica, Receipts::crews_rung(entry));
        let slots: IdSet = proofs.iter().map(|proof| proof >> DIGEST_BITS).collect();
        let ground = replica.ground_of(id, entry);
        let crews = IdSet::union(ground.iter().map(|&unit| replica.tree().units_of_tier(unit, Tier::Crew)));
        let mut proved = IdSet::default();
        for crew in crews.iter().filter(|crew| slots.contains(crew % CREW_SLOTS)) {
            if !replica.has_receipt(id, rung, NodeId(crew))
                && let Some(proof) = proof_of(replica, id, rung, crew).filter(|&proof| proofs.contains(proof))
            {
                proofs.remove(proof);
                proved.insert(crew);
            }
        }
        self.merge_receipts(id, rung, &proved, Some(from));
        if self.class_of_receipts_up(id) != Class::Urgent {
            return;
        }
        for (&up, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_upstream && peer.is_alive) {
            let outbox =
                peer.exchange.as_mut().filter(|_| !share_net(self.incident, self.me, up)).map(|it| &mut it.outbox);
            let has_room =
                |outbox: &&mut Outbox| outbox.owed_receipts(id, Outbox::CREW_PROOFS).map_or(0, IdSet::len) < OWED_MAX;
            outbox
                .filter(has_room)
                .into_iter()
                .for_each(|it| it.owe_receipts(Class::Urgent, id, Outbox::CREW_PROOFS, &proofs));
            peer.wake();
        }
    }
}
