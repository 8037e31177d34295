//! A division's roster takes 15 s of a link, so it crosses only those whose far end lacks it.
//!
//! A unit on an empty disk takes a *slice* from each child at once, unless they share a net, and then asks its upstream for the
//! rest. What a node fetches so, it passes on only to those that are empty too. All this is for the cards of devices that have
//! never moved, which decide nothing about orders. Each one that is not pushed is covered by a later mark or comparison.

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Tier};

pub(super) use crate::peer::comparison::MANY_CARDS;
use crate::peer::{Class, Key, Outbox, Source};
use crate::period::Timer;
use crate::replica::Replica;
use crate::sync::Replicating;
use crate::sync::spread::Way;
use crate::wire::Section;

/// A shorter roster comes from above in the time that the children take to attach.
const SLICED_ROSTER_MIN: u64 = 300;
/// Time for the children to hear of our way up, and turn to us.
const FIRST_SLICE_WITHIN: Timer = Timer::new(3 * SECOND, 3);
const NEXT_CARD_WITHIN: Timer = Timer::new(SECOND, 2);

fn has_never_moved(replica: &Replica, device: NodeId) -> bool {
    replica.card(device).crew.version == 0
}

/// An emptied device shows no standing order until the receipts that a verdict or a mark waits for have crossed.
pub(super) fn pass_queued_roster(outbox: &mut Outbox, awaited: &[Key]) {
    if outbox.waiting(Class::Roster).filter(|key| matches!(key, Key::Card(_))).nth(MANY_CARDS).is_some() {
        for &key in awaited.iter().filter(|key| matches!(key, Key::Receipts(..))) {
            if outbox.is_waiting(Class::Roster, key) {
                outbox.mark(Class::Urgent, key);
            }
        }
    }
}

impl Replicating<'_> {
    /// Whether this node began on an empty disk, and has yet to get the roster from above.
    pub(super) fn is_refilling(&self) -> bool {
        !self.saver.meta.filled && !self.progress.readiness.can_answer(Section::Roster)
    }

    /// On a net the slices would cross one after another, several times slower than the roster comes from above, and hold up the
    /// very comparisons that the unit is waiting for.
    fn takes_slices(&self, unit: NodeId) -> bool {
        !self.incident.settings.net.as_ref().is_some_and(|net| net.runs(self.incident.tree.tier(unit)))
    }

    /// Whether to wait for more slices before asking this upstream for the roster.
    pub(super) fn is_gathering(&mut self, upstream: NodeId) -> bool {
        let (tree, now) = (&self.incident.tree, self.now);
        if !self.is_refilling()
            || !matches!(tree.tier(self.me), Tier::Division | Tier::Strike)
            || !self.takes_slices(self.me)
            || tree.listed_in(tree.division_of(self.me)).len() < SLICED_ROSTER_MIN
        {
            return false;
        }
        let peer = self.peers.get_mut(&upstream).filter(|peer| peer.is_upstream);
        peer.and_then(|peer| peer.exchange.as_mut()).is_some_and(|with| {
            let first: Time = now + FIRST_SLICE_WITHIN.at(with.period);
            now < *with.resync.gather_until.get_or_insert(first)
        })
    }

    /// For a child that has just been asked for its slice. That is a round trip off, however late the child came.
    pub(super) fn await_slice(&mut self) {
        let now = self.now;
        for with in self.peers.values_mut().filter(|peer| peer.is_upstream).flat_map(|peer| &mut peer.exchange) {
            let until = with.resync.gather_until.as_mut().filter(|until| now < **until);
            until.into_iter().for_each(|until| *until = (now + NEXT_CARD_WITHIN.at(with.period)).max(*until));
        }
    }

    /// The children of a unit divide their division's listed devices evenly, in order.
    pub(super) fn is_in_our_slice(&self, upstream: NodeId, device: NodeId) -> bool {
        let tree = &self.incident.tree;
        if self.is_device || !self.saver.meta.filled || tree.is_post(upstream) || !self.takes_slices(upstream) {
            return false;
        }
        let listed = tree.listed_in(tree.division_of(upstream));
        let rank = listed.intersection(&(0..device.0).into()).len();
        let slice = || (rank * tree.children(upstream).count() as u64 / listed.len()) as usize;
        listed.contains(device.0) && tree.children(upstream).nth(slice()) == Some(self.me)
    }

    /// Passes on a card that has changed, to those who hold the roster of any of the nodes that it is `about`.
    pub(crate) fn spread_card(&mut self, device: NodeId, about: &[NodeId], is_unmoved: bool, source: Source) {
        let (now, may_wait) = (self.now, has_never_moved(self.replica, device));
        let is_refilling = may_wait && self.is_refilling();
        // A unit that has a roster and is still comparing it brings what the rest of the incident has long had.
        let is_copy = source.filter(|&id| may_wait && self.incident.tree.is_unit(id)).is_some_and(|id| {
            let peer = self.peers.get(&id).filter(|peer| peer.is_attached() && !peer.has_given_all());
            peer.and_then(|peer| peer.exchange.as_ref()?.resync.is_peer_filled()) == Some(true)
        });
        let is_ours = self.incident.tree.contains(self.me, device);
        let is_fetching = may_wait && self.progress.is_fetching_other_teams(self.replica, &self.route.interest);
        self.each_onward(source, |replica, _, way, to| {
            let goes = match way {
                Way::Up if is_copy && !(if is_ours { to.resync.is_level() } else { to.resync.is_current() }) => {
                    let gathering = to.resync.gather_until.as_mut().filter(|until| now < **until);
                    let is_gathering =
                        gathering.map(|until| *until = (now + NEXT_CARD_WITHIN.at(to.period)).max(*until)).is_some();
                    let is_one_of_many = is_gathering || to.outbox.queued(Class::Roster).nth(MANY_CARDS).is_some();
                    if is_one_of_many {
                        to.resync.compare_roster_again();
                    }
                    !is_one_of_many
                }
                Way::Up => true,
                Way::Down => {
                    !(is_refilling && to.resync.is_peer_filled() == Some(true))
                        && about.iter().any(|&node| to.interest.wants_roster_of(replica.tree(), node))
                }
                Way::Spare => false,
            };
            let others = || to.interest.crews_of_other_teams(replica);
            if goes && may_wait && way == Way::Down && replica.has_stayed_in(&others(), device, &replica.card(device)) {
                // A child that has a roster compares these once we have them all.
                if !is_fetching || to.resync.owed_cards.is_peer_empty() {
                    to.owe_card_last(device);
                }
            } else if goes && is_unmoved && !to.is_catching_up(way == Way::Up) {
                to.outbox.mark_capabilities(device);
            } else if goes {
                to.outbox.mark(Class::Roster, Key::Card(device));
            }
            goes
        });
    }

    /// The last way up may have lacked our whole roster. That says nothing of this one, which its comparison will ask.
    pub(crate) fn drop_inherited_roster(&mut self, upstream: NodeId) {
        let Some(exchange) = self.peers.exchange_mut(upstream) else { return };
        let may_wait = |key: &Key| matches!(*key, Key::Card(device) if has_never_moved(self.replica, device));
        let cards: Vec<Key> = exchange.outbox.queued(Class::Roster).filter(may_wait).collect();
        if cards.len() > MANY_CARDS {
            cards.into_iter().for_each(|key| exchange.outbox.forget(key));
        }
    }
}
