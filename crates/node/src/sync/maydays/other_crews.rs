//! Maydays and clearings on the spare links between a caller and the other crews of its team, when nothing else joins them.

use echelon_crdt::{SECOND, Time};
use echelon_incident::NodeId;

use crate::peer::{Class, Key};
use crate::sync::Replicating;
use crate::sync::spread::{FRESH_FOR, Way};

/// More than a spare link carries in one round.
const CLEARINGS_AT_ONCE: usize = 512;
/// How long a device goes on telling the other crews of a clearing.
const ENDED_TOLD_FOR: Time = 120 * SECOND;

impl Replicating<'_> {
    /// With no strike team in reach, the other crews of its team may hear of a mayday only from the caller itself. So may
    /// one that is cut off from all that the caller's upstreams reach. No comparison runs on such a link, so each round brings
    /// the newest again, and whatever the crew has yet to acknowledge.
    pub(super) fn call_other_crews(&mut self) {
        let (tree, me, now) = (&self.incident.tree, self.me, self.now);
        let roots = self.peers.live_upstreams().filter_map(|(_, peer)| peer.exchange.as_ref()?.root());
        let roots: Vec<NodeId> = roots.filter(|&root| !tree.is_crew(root)).collect();
        let newest = self.newest_maydays(self.replica.maydays.open_of(me));
        let ended = self.state.mayday_watch.ended().filter(|(at, ..)| now - at < ENDED_TOLD_FOR);
        let mut keys: Vec<Key> = ended.map(|&(_, id, _)| Key::Clearing(id)).collect();
        keys.extend((!newest.is_empty()).then_some(Key::MaydayFix(me)));
        self.each_onward(None, |replica, _, way, exchange| {
            let is_apart = roots.is_empty() || exchange.root().is_some_and(|root| !roots.contains(&root));
            if way != Way::Spare || !is_apart {
                return false;
            }
            let outbox = &mut exchange.outbox;
            let cleared = outbox.held_maydays_of(me).filter(|id| !replica.maydays.open().contains_key(id));
            let keys: Vec<Key> =
                keys.iter().copied().chain(cleared.map(Key::Clearing).take(CLEARINGS_AT_ONCE)).collect();
            keys.iter().for_each(|&key| outbox.mark(Class::Roster, key));
            for id in replica.maydays.open_of(me) {
                if newest.contains(&id) || !outbox.has_held_mayday(id) {
                    outbox.owe_mayday(id);
                }
            }
            if !keys.is_empty() {
                exchange.spare_until = Some(now + FRESH_FOR);
            }
            !keys.is_empty()
        });
    }

    /// A caller knows only what has crossed in this session. So a crew shows it any other mayday of its own that the crew holds,
    /// and the caller answers with the clearing, if there is one.
    pub(super) fn ask_callers_of_other_crews(&mut self) {
        if !self.progress.ready || self.replica.maydays.open().is_empty() {
            return;
        }
        let now = self.now;
        self.each_onward(None, |replica, peer, way, exchange| {
            if way != Way::Spare || !replica.tree().is_device(peer) || replica.reach().contains(replica.crew_of(peer).0)
            {
                return false;
            }
            let open = replica.amendments.with_predecessors(peer).flat_map(|radio| replica.maydays.open_of(radio));
            let unconfirmed: Vec<_> = open.filter(|&id| !exchange.outbox.has_held_mayday(id)).collect();
            unconfirmed.iter().for_each(|&id| exchange.outbox.owe_mayday(id));
            if !unconfirmed.is_empty() {
                exchange.spare_until = Some(now + FRESH_FOR);
            }
            !unconfirmed.is_empty()
        });
    }
}
