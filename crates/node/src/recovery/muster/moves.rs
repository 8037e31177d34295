//! Two digests mostly differ by the last few moves, which a comparison takes several round trips to find. So those are sent unasked,
//! the latest first and with the priority of receipts, for as long as the digests differ.

use std::cmp::Reverse;

use echelon_crdt::{Card, IdSet};
use echelon_incident::NodeId;

use crate::peer::{Class, Key};
use crate::recovery::Recovering;
use crate::replica::{Interest, Replica};

/// They take one frame, and nearly always cover a division's moves in an outage of 20 s.
const FIRST_BATCH: usize = 6;
const LATER_BATCH: usize = 24;

/// Those whose cards both ends of the link to that side should hold.
pub(super) fn radios_shared(replica: &Replica, side: &Interest) -> IdSet {
    let tree = replica.tree();
    let divisions: IdSet = side.places().map(|place| tree.division_of(place).0).collect();
    let units = divisions.iter().map(NodeId).flat_map(|division| tree.moving_out_of(division).chain([division]));
    IdSet::union(units.flat_map(|unit| [tree.listed_in(unit), tree.spares_in(unit), replica.placed_in(unit)]))
}

pub(super) fn moved(replica: &Replica, radios: &IdSet) -> impl Iterator<Item = (NodeId, Card)> {
    // Between the posts, those are all the millions of ids that a device could ever have.
    let cards = radios.runs().flat_map(|run| replica.cards().range(NodeId(run.start)..NodeId(run.end)));
    cards.map(|card| (card.id, card.unpack())).filter(|(_, card)| card.crew.version > 0)
}

impl Recovering<'_> {
    /// To a neighbour that asks for our digest, or whose own differs.
    pub(super) fn offer_moves(&mut self, id: NodeId) {
        let peer = &self.peers[&id];
        let in_use = self.side_of(peer).filter(|_| peer.is_upstream || peer.is_attached());
        let Some((side, with)) = in_use.zip(peer.exchange.as_ref()) else { return };
        let offered = with.fence.muster.moves_offered.as_deref().cloned();
        let differs = peer.differs_from_us() || peer.muster().is_some_and(|theirs| theirs.differs);
        let batch = match offered {
            None => FIRST_BATCH,
            Some(_) if differs && !with.outbox.has_any(Class::Urgent, |key| matches!(key, Key::Card(_))) => LATER_BATCH,
            Some(_) => 0,
        };
        // Those that it has from its disk have no order, and are left to the comparison.
        let timed = |(radio, _)| Some(self.replica.last_move(radio)).filter(|it| it.is_exact).map(|it| (it.by, radio));
        let mut moves = Vec::from_iter(moved(self.replica, &radios_shared(self.replica, side)).filter_map(timed));
        moves.retain(|(at, _)| offered.as_ref().is_none_or(|offered| !offered.contains(at)));
        moves.sort_unstable_by_key(|&it| Reverse(it));
        let new = moves.iter().take_while(|(at, _)| offered.as_ref().is_some_and(|offered| at > offered.end())).count();
        for (at, radio) in moves.into_iter().take((new + batch).min(LATER_BATCH)) {
            // One that has come since is on its way already, unless it came from this neighbour.
            let is_new = offered.as_ref().is_some_and(|offered| at > *offered.end());
            if !is_new || self.peers.exchange_mut(id).is_some_and(|with| with.is_pending(Key::Card(radio))) {
                self.peers.queue(id, Class::Urgent, Key::Card(radio));
            }
            if let Some(with) = self.peers.exchange_mut(id) {
                let offered = with.fence.muster.moves_offered.get_or_insert(Box::new(at..=at));
                **offered = at.min(*offered.start())..=at.max(*offered.end());
            }
        }
    }
}
