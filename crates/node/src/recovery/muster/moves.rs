//! Two digests mostly differ by the last few moves, which a comparison takes several round trips to find. So those are sent unasked,
//! the latest first and with the priority of receipts, for as long as the digests differ.

use std::cmp::Reverse;

use echelon_crdt::{Card, IdSet};
use echelon_incident::NodeId;

use crate::peer::{Class, Key};
use crate::recovery::Recovering;
use crate::replica::{Interest, Replica};

/// They take one frame, and cover a minute of a division's moves. Each later batch is as many as have gone.
const FIRST_BATCH: u32 = 8;
const BATCH_MAX: u32 = 32;

/// Those whose cards both ends of the link to that side should hold.
pub(super) fn radios_shared(replica: &Replica, side: &Interest) -> IdSet {
    let tree = replica.tree();
    let divisions: IdSet = side.places().map(|place| tree.division_of(place).0).collect();
    let units = divisions.iter().map(NodeId).flat_map(|division| tree.moving_out_of(division).chain([division]));
    IdSet::union(units.flat_map(|unit| [tree.listed_in(unit), tree.spares_in(unit), replica.placed_in(unit)]))
}

pub(super) fn moved(replica: &Replica, radios: &IdSet) -> impl Iterator<Item = (NodeId, Card)> {
    let cards = radios.iter().map(NodeId).filter_map(|radio| Some((radio, replica.cards().get(&radio)?)));
    cards.filter(|(_, card)| card.crew.version > 0)
}

impl Recovering<'_> {
    /// To a neighbour that asks for our digest, or whose own differs.
    pub(super) fn offer_moves(&mut self, id: NodeId) {
        let peer = &self.peers[&id];
        let in_use = self.side_of(peer).filter(|_| peer.is_upstream || peer.is_attached());
        let Some((side, with)) = in_use.zip(peer.exchange.as_ref()) else { return };
        let offered = with.fence.muster.moves_offered;
        let is_wanted = offered == 0 || peer.differs_from_us() || peer.muster().is_some_and(|theirs| theirs.differs);
        if !is_wanted || with.outbox.has_any(Class::Urgent, |key| matches!(key, Key::Card(_))) {
            return;
        }
        // What the issuer's own disk held is not news.
        let may_be_news = |&radio: &NodeId| peer.is_asking() || self.replica.last_move(radio).is_exact;
        let radios = radios_shared(self.replica, side);
        let mut movers = Vec::from_iter(moved(self.replica, &radios).map(|(radio, _)| radio).filter(may_be_news));
        movers.sort_by_cached_key(|&radio| Reverse(self.replica.last_move(radio).by));
        for radio in movers.into_iter().skip(offered as usize).take(offered.clamp(FIRST_BATCH, BATCH_MAX) as usize) {
            self.peers.queue(id, Class::Urgent, Key::Card(radio));
            self.peers.exchange_mut(id).into_iter().for_each(|with| with.fence.muster.moves_offered += 1);
        }
    }
}
