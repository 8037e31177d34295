//! Which units' records have all come through since the last outage on the way.
//!
//! A unit is back in reach with the first frame, but what the outage held back can take minutes. So each neighbour passes
//! on whom it has caught up with, behind the [`Fence`](crate::peer::fence::Fence). Its word from before an outage must not count after
//! it, and it may not have noticed one, so it also repeats our count of the link's returns.
//!
//! A store that can't be read holds records back as an outage does, so its unit leaves itself out of what it says.

use echelon_crdt::IdSet;
use echelon_incident::NodeId;

use super::Recovering;
use crate::peer::Peer;
use crate::wire::{CaughtUp, Word};

impl Peer {
    pub(super) fn caught_up(&self) -> Option<&IdSet> {
        let CaughtUp { units, as_of } = &self.own_level_advert()?.word.caught_up;
        (*as_of == self.exchange.as_ref()?.fence.returns.count).then_some(units)
    }
}

impl Recovering<'_> {
    pub(super) fn review_caught_up(&mut self) {
        // A device speaks for no unit.
        for (_, peer) in self.peers.iter_mut().filter(|(id, _)| self.incident.tree.is_unit(**id)) {
            let is_alive = peer.is_alive && !peer.is_spare();
            let Some(returns) = peer.exchange.as_mut().map(|with| &mut with.fence.returns) else { continue };
            if is_alive || returns.was_alive.is_some() {
                let has_returned = returns.was_alive.replace(is_alive) == Some(false) && is_alive;
                returns.count = returns.count.wrapping_add(has_returned.into());
            }
        }
        self.progress.caught_up = self.caught_up_but_by(self.me);
    }

    fn caught_up_but_by(&self, except: NodeId) -> IdSet {
        let told = self.peers.iter().filter(|&(&id, _)| id != except).filter_map(|(_, peer)| peer.caught_up());
        IdSet::union(told.chain([&IdSet::of(self.me.0)]))
    }

    /// A side below is told only of the units that its lists depend on.
    pub(super) fn with_caught_up(&self, id: NodeId, peer: &Peer, word: Word) -> Word {
        let Some(with) = peer.exchange.as_ref().filter(|_| !self.is_device) else { return word };
        let (tree, side) = (&self.incident.tree, &with.interest);
        let mut caught_up = self.caught_up_but_by(id);
        if !peer.is_upstream {
            let tops = side.tops().iter().chain(side.guests().keys());
            // What a stranger needs from above comes by a wider comparison.
            let mut above = self.peers.live_upstreams().flat_map(|(_, peer)| &peer.exchange);
            let is_widening = above.any(|with| !with.resync.is_informed_for_side());
            if is_widening && !tops.clone().all(|&top| tree.contains(self.me, top)) {
                caught_up = caught_up.intersection(&tree.units_in(self.me));
            }
            let view = |&top: &NodeId| {
                [tree.units_in(tree.team_of(top)), tree.chain_of_command(top).map(|unit| unit.0).collect()]
            };
            caught_up = caught_up.intersection(&IdSet::union(tops.flat_map(view)));
        } else if !with.resync.is_current() {
            caught_up = caught_up.intersection(&tree.units_in(self.me));
        }
        if self.saver.unread.is_some() {
            caught_up.remove(self.me.0);
        }
        let as_of = with.advert().map_or(0, |advert| advert.word.returns);
        Word { caught_up: CaughtUp { units: caught_up, as_of }, ..word }
    }
}
