//! A device is present while the latest proof that it answered is recent. A crew has such proof whenever the device
//! acknowledges a frame. It is passed on with its age, so no run of faults on the way can make it last longer.
//! No proof overtakes news of a move, so one that is present is where its card says, or has only just left.

use crate::period::Timer;
use crate::wire::Report;
use echelon_crdt::{IdSet, Join, SECOND, Time};
use echelon_incident::{NodeId, Tier};

use crate::change::{Change, Changes};
pub use crate::peer::presence::PRESENT_FOR;
use crate::peer::presence::{PERIODS_DOWN, Sightings};
use crate::peer::{Exchange, Peer};
use crate::peer::{Peers, Sessions};
use crate::replica::Replica;
use echelon_incident::Incident;

/// A device is no one's ancestor, and its news of others has come the longest way.
const PRESENT_ON_DEVICE_FOR: Time = 75 * SECOND;
/// A neighbour's list vouches for its devices for this long after each report.
const VOUCHES_FOR: Timer = Timer::new(12 * SECOND, 8);
/// Most cards have crossed by this long after their moves, and to take a device off a link's list and put it back costs air.
const CARD_DUE_AFTER: Time = 5 * SECOND;
/// A unit that carries this many of its own tier is a hop of a long detour.
const CHAIN_MIN: usize = 3;

#[derive(Default)]
pub struct Presence {
    all: Sightings,
    /// What did not come from an upstream.
    below: Sightings,
    /// The devices of which more proofs can be expected.
    vouched: IdSet,
    vouched_below: IdSet,
}

#[derive(Clone, Copy)]
pub enum Audience {
    Above,
    Below,
}

impl Presence {
    /// The devices that have a live link to this unit, or that a neighbour says have one. It is empty on a device.
    pub fn vouched(&self) -> &IdSet {
        &self.vouched
    }

    /// `None` if the last went too lately. A lossy link loses most, so it takes every one.
    pub fn report(
        &self,
        replica: &Replica,
        now: Time,
        link: &mut Exchange,
        audience: Audience,
        is_lossy: bool,
    ) -> Option<Report> {
        if now < link.presence.rides_at && !is_lossy {
            return None;
        }
        let overdue = behind_their_cards(replica, now, link);
        link.presence.holds_back = !overdue.is_empty();
        if matches!(audience, Audience::Above) {
            // A link that is only watched takes no cards.
            let untold = if link.ours.1.attachment.is_some() { &overdue } else { replica.travelled() };
            let rest = (!untold.is_empty()).then(|| self.below.filtered(|devices| devices.minus(untold)));
            let seen = rest.as_ref().unwrap_or(&self.below);
            return Some(link.presence.teller.report(now, replica.path_period, seen, &self.vouched_below));
        }
        let tree = replica.tree();
        // Below a division, a node knows little but its own division.
        let of_tops = link.interest.tops().iter().map(|&top| match tree.tier(top) {
            Tier::Division => link.interest.members().clone(),
            Tier::Strike => replica.members(tree.division_of(top)),
            _ => tree.devices(),
        });
        let visiting: IdSet = link.interest.guests().keys().map(|&crew| tree.division_of(crew).0).collect();
        let view = IdSet::union(of_tops.chain(visiting.iter().map(|division| replica.members(NodeId(division)))));
        let view = IdSet::union([view, link.interest.followed_outsiders(replica)]);
        let view = view.minus(&link.presence.listener.list().intersection(link.interest.members())).minus(&overdue);
        let seen = self.all.filtered(|devices| devices.intersection(&view));
        Some(link.presence.teller.report(now, replica.path_period, &seen, &self.vouched))
    }
}

/// The devices whose moves are overdue at a unit. Were it told of them, it would show them as present in the crews that they have left.
fn behind_their_cards(replica: &Replica, now: Time, link: &Exchange) -> IdSet {
    let cards = link.outbox.owed_cards().take_while(|_| !link.interest.is_device());
    let is_overdue = |&device: &NodeId| {
        replica.travelled().contains(device.0) && replica.last_move(device).by < now - CARD_DUE_AFTER
    };
    cards.filter(is_overdue).map(|device| device.0).collect()
}

/// Presence at work, with all that it may touch. Of the replica it changes only who is present.
pub struct Watching<'a> {
    pub presence: &'a mut Presence,
    pub replica: &'a mut Replica,
    pub peers: &'a mut Peers,
    pub changes: &'a mut Changes,
    pub endpoint: &'a Sessions,
    pub incident: &'a Incident,
    pub me: NodeId,
    pub is_device: bool,
    pub now: Time,
}

impl Watching<'_> {
    pub fn tick(&mut self) {
        self.review_vouched();
        let is_in_chain = self.is_in_chain();
        self.peers.exchanges_mut().for_each(|with| with.presence.is_in_chain = is_in_chain);
        let is_elsewhere = |id, peer: &Peer| peer.advert().is_some_and(|it| it.crew != Some(self.replica.crew_of(id)));
        let ours = self.peers.iter().filter(|&(&id, peer)| self.is_our_device(id, peer) && !is_elsewhere(id, peer));
        let proofs = ours.filter_map(|(&id, _)| Some((self.endpoint.session(id)?.confirmed_at(), IdSet::of(id.0))));
        self.sight(proofs.collect(), false);

        self.presence.below.drop_before(self.now - PRESENT_FOR);
        let lasts = if self.is_device { PRESENT_ON_DEVICE_FOR } else { PRESENT_FOR };
        let gone = self.presence.all.drop_before(self.now - lasts);
        // A mark is needless once no node shows a caller as present by a frame that had it. A later sighting has its own mark.
        let (replica, Presence { all, below, .. }) = (&*self.replica, &*self.presence);
        let is_needless = |id, at| {
            let near =
                replica.members(id).intersection(&replica.members(replica.tree().team_of(replica.unit_of(self.me))));
            at < self.now - PRESENT_ON_DEVICE_FOR
                || IdSet::union([near, below.since(Time::MIN)]).minus(&all.since(at)).is_empty()
        };
        let has_lapsed = self.peers.drop_held_back(self.endpoint, is_needless);
        if self.replica.drop_present(self.now, &gone) || has_lapsed {
            self.changes.push_back(Change::Presence);
        }
    }

    pub(crate) fn receive_presence(&mut self, id: NodeId, built_at: Time, report: Report) {
        let Some(Peer { is_upstream, exchange: Some(exchange), .. }) = self.peers.get_mut(&id) else { return };
        let (from_above, link) = (*is_upstream, &mut exchange.presence);
        let silence = self.now - std::mem::replace(&mut link.last_heard_at, self.now);
        let has_changes = silence >= VOUCHES_FOR.at(exchange.period) || !report.toggled.is_empty();
        let proofs = link.listener.read(built_at, report);
        // Its word on whom it has heard counts only from now on.
        if !std::mem::replace(&mut link.has_reported, true) {
            self.changes.push_back(Change::Level);
        }
        self.sight(proofs, from_above);
        if has_changes {
            self.review_vouched();
        }
    }

    fn is_in_chain(&self) -> bool {
        let tree = &self.incident.tree;
        let sides =
            self.peers.values().filter(|peer| peer.is_alive && peer.is_attached()).flat_map(|peer| &peer.exchange);
        let carried = sides.filter(|side| !side.interest.is_device()).flat_map(|side| side.interest.tops());
        carried.filter(|&&top| tree.tier(top) <= tree.tier(self.me)).count() >= CHAIN_MIN
    }

    fn is_our_device(&self, id: NodeId, peer: &Peer) -> bool {
        self.incident.tree.is_device(id) && (peer.is_attached() || self.replica.parent_of(id) == Some(self.me))
    }

    /// A device that leaves a neighbour's list leaves ours at once. Were each hop to wait for news that never comes, it
    /// would hold back the date of the rest, and the next hop would take them all for gone.
    fn review_vouched(&mut self) {
        if self.is_device {
            return;
        }
        let (mut all, mut below) = (IdSet::default(), IdSet::default());
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.is_alive) {
            if self.is_our_device(id, peer) {
                below.insert(id.0);
            } else if let Some(with) = peer
                .exchange
                .as_ref()
                .filter(|with| self.now - with.presence.last_heard_at < VOUCHES_FOR.at(with.period))
            {
                if peer.is_upstream { &mut all } else { &mut below }.join(with.presence.listener.list());
            }
        }
        all.join(&below);
        (self.presence.vouched, self.presence.vouched_below) = (all, below);
    }

    fn sight(&mut self, proofs: Vec<(Time, IdSet)>, from_above: bool) {
        let (now, mut anyone_new) = (self.now, false);
        for (at, devices) in proofs.iter().filter(|(at, _)| now - at < PRESENT_FOR) {
            self.presence.all.record(now, *at, devices);
            if !from_above {
                self.presence.below.record(now, *at, devices);
            }
            anyone_new |= self.replica.add_present(devices);
        }
        if !anyone_new {
            return;
        }
        self.changes.push_back(Change::Presence);
        for peer in self.peers.values_mut().filter(|peer| !(peer.is_upstream && from_above)) {
            let by = if peer.is_upstream { now } else { now + PERIODS_DOWN.1 };
            peer.exchange.iter_mut().for_each(|exchange| exchange.presence.hurry(by));
            peer.wake_at = peer.wake_at.min(by);
        }
    }
}
