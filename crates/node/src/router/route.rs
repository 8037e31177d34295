//! Each node sends up through one neighbour, its upstream: its parent, unless another leads somewhere better. The
//! choices make a spanning tree of whatever is connected, whose root is its highest unit. Records flow on that tree
//! to wherever they are needed, so any path will do, and no node's place in the chain of command changes.
//!
//! Paths are advertised in full, so there are no loops. A link is dead after 10 s without an acknowledgment, or up to
//! 50 s if it is slow or lossy. A detour is taken only once it has looked better for some seconds. A unit that makes
//! its start's first comparison on a detour finishes it before it returns to its parent.
//!
//! An ancestor that a detour bypasses still gets its descendants' events, from above, as a record flows down any link
//! whose side needs it.

use echelon_crdt::{IdSet, Join, SECOND, Time};
use echelon_incident::NodeId;
use echelon_link::Session;

use super::Routing;
use super::hosts::Hosts;
use super::search::found_ways::FoundWays;
use crate::change::Change;
use crate::peer::{Cue, Outbox};
use crate::peer::{DEAD_AFTER, Peer, WATCHED_FOR, share_net};
use crate::period::Timer;
use crate::replica::{Guests, Interest};
use crate::wire::Advert;
use echelon_incident::Rank;

/// How long another way must look better before it is taken. When a unit dies, its other children notice at about
/// the same time as we do, and until they have, their paths lead through it.
const DETOUR_AFTER: Timer = Timer::new(4 * SECOND, 2);
/// A start is given longer, as the parent may only be starting too.
const DETOUR_AFTER_START: Timer = Timer::new(10 * SECOND, 6);
/// In a new team any crew may answer first. Turning to it would make our own drop the orders that it has queued.
const DETOUR_AFTER_ARRIVAL: Timer = Timer::new(2 * SECOND, 3);

/// On a net, a live parent hears its standby too, and will soon lead as far. A child that turned meanwhile would be sent its whole
/// backlog twice on one channel.
const DETOUR_BESIDE_PARENT_AFTER: Timer = Timer::new(0, 10);
const DETOUR_BESIDE_PARENT_MAX: Time = 20 * SECOND;

/// A new upstream costs a comparison, so a unit leaves a detour that works only for one that saves more hops than this.
const HOPS_TO_SAVE: usize = 3;

/// A detour's word follows its own comparison of all that we have brought to its side.
const TOLD_WITHIN: Timer = Timer::new(30 * SECOND, 8);

/// How long a device's link to its crew may go unconfirmed before any other crew looks better.
const LOSING_AFTER: Timer = Timer::new(6 * SECOND, 6);

#[derive(Default)]
pub struct Route {
    /// Whether something that the choice or the adverts depend on has changed.
    pub is_stale: bool,
    /// Whether to look again at the next tick even so.
    pub(super) is_unsettled: bool,
    /// Whether the upstream's link was poor when the adverts were made.
    pub(super) is_poor: bool,
    /// Whether a mayday of its strike team was open then, on a crew or a device.
    pub(super) has_maydays: bool,
    /// Whether our own directory, or an upstream, has vouched for the names of the roster's capabilities.
    pub has_named_roster: bool,
    /// The units on our side of the upstream link, and what they need.
    pub below: IdSet,
    pub interest: Interest,
    /// The upstreams, and the units below that carry others than their own.
    pub carriers: Vec<NodeId>,
    pub hosts: Hosts,
    /// Those that it dials only because an earlier tree gave them.
    pub(super) old_ways: Vec<NodeId>,
    pub(super) found: FoundWays,
    detour_wanted_since: Option<Time>,
    /// Once this start has been level with an upstream, how long it waits there for word of whom that has heard.
    /// The wait begins again whenever the parent is out of reach, so only a parent that stays in reach cuts it short.
    first_way_until: Option<Time>,
    /// Whether that word has come.
    is_told: bool,
    /// Since when a device has heard a crew of its team, or one that leads to units above it, which its upstreams don't reach.
    pub(super) apart_since: Option<Time>,
}

impl Route {
    /// Whether another way up has been found, and will be taken if it lasts.
    pub fn wants_detour(&self) -> bool {
        self.detour_wanted_since.is_some()
    }

    pub fn due(&self) -> Option<Time> {
        self.is_stale.then_some(Time::MIN)
    }
}

/// Lower is better.
#[derive(PartialEq, Eq, PartialOrd, Ord, Clone, Copy)]
struct Offer {
    root: Rank,
    is_to_lone_crew: bool,
    is_poor: bool,
    is_strange: bool,
    is_detour: bool,
    is_makeshift: bool,
    /// A division's link to the deputy is its own, and any other way shares a neighbour's.
    is_not_to_post: bool,
    /// The hops, and a few more for a way that is not the present one.
    length: usize,
    is_change: bool,
    is_unfamiliar: bool,
    via: NodeId,
}

impl Routing<'_> {
    /// Returns whether anything was due. If so, the adverts are to be made again.
    pub fn reroute(&mut self) -> bool {
        if !std::mem::take(&mut self.route.is_stale) {
            return false;
        }
        let upstreams = self.choose_upstreams();
        // Only after the choice, so that the word which ends the wait is taken before the way is left.
        self.review_first_way();
        let (mut fresh, mut left) = (Vec::new(), Outbox::default());
        for (&id, peer) in self.peers.iter_mut() {
            let was_upstream = std::mem::replace(&mut peer.is_upstream, upstreams.contains(&id));
            if let Some(exchange) = peer.exchange.as_mut().filter(|_| was_upstream != peer.is_upstream) {
                if was_upstream {
                    left.inherit(&exchange.outbox);
                }
                exchange.drop_records();
                exchange.resync.note(self.now, Cue::NewRole);
                fresh.extend(peer.is_upstream.then_some(id));
            }
        }
        self.survey();
        for id in fresh {
            self.peers.exchange_mut(id).into_iter().for_each(|exchange| exchange.outbox.inherit(&left));
            self.changes.push_back(Change::Upstream(id));
        }
        true
    }

    /// A device looks for another crew before its own gives it up, so that it is never unheard in between. A unit has no extra
    /// patience with a lossy uplink, as it would be taken for dead meanwhile (`recovery/silence.rs`), and one outage looks like loss.
    /// Only a relay on a net has, as its standby shares the air that is lacking.
    pub(super) fn is_losing(&self, id: NodeId) -> bool {
        let wait = if self.is_device { LOSING_AFTER } else { DEAD_AFTER };
        let is_in_doubt = |session: &Session<_>| {
            session.unconfirmed_for(self.now) - self.peers.rested(id, session.confirmed_at())
                > wait.at(self.peers.get(&id).map(Peer::period).unwrap_or_default())
        };
        let is_relied_on = self.replica.parent() == Some(id) || self.is_strange(id);
        let is_relay_on_net = || {
            share_net(self.incident, self.me, id) && self.peers.values().any(|peer| peer.is_alive && peer.is_attached())
        };
        is_relied_on
            && self.endpoint.session(id).is_some_and(is_in_doubt)
            && !is_relay_on_net()
            && !self.is_only_crowded(id)
    }

    fn is_poor(&self, id: NodeId) -> bool {
        self.endpoint.session(id).is_some_and(|session| session.estimate().is_poor())
    }

    /// Whether it is a device's link that has long passed only the odd frame. That keeps it alive, but the device looks for another crew.
    /// It does not on a link that is only slow, as the search would take its air.
    pub(super) fn is_faint(&self, id: NodeId) -> bool {
        self.is_device && self.is_poor(id) && self.endpoint.session(id).is_some_and(|it| it.estimate().is_lossy())
    }

    pub(super) fn has_poor_upstream(&self) -> bool {
        self.peers.iter().any(|(&id, peer)| peer.is_upstream && self.is_poor(id))
    }

    fn offer(&self, id: NodeId, peer: &Peer) -> Option<Offer> {
        let Advert { path, beyond, .. } = peer.advert()?;
        let parent = self.replica.parent();
        let is_poor = self.is_poor(id) || self.is_losing(id) || (beyond.is_poor && Some(id) != parent);
        let (tree, root) = (&self.incident.tree, *path.first()?);
        let offer = Offer {
            root: tree.rank(root),
            is_to_lone_crew: tree.is_crew(root),
            is_poor,
            is_strange: self.is_strange(id),
            is_detour: Some(id) != parent,
            is_makeshift: self.is_makeshift(path),
            is_not_to_post: !tree.is_post(id),
            length: path.len() + if peer.is_upstream { 0 } else { HOPS_TO_SAVE },
            is_change: !peer.is_upstream,
            is_unfamiliar: self.route.hosts.familiar != Some(id),
            via: id,
        };
        let leads_up = offer.root < tree.rank(self.me) && !path.contains(&self.me) && !peer.is_attached();
        (leads_up && path.len() < Advert::PATH_MAX).then_some(offer)
    }

    /// Whether it is a detour over which this unit is making the first comparison of its start. It finishes that before it
    /// returns to its parent, whose link may keep coming and going, and would then cut every comparison short.
    fn is_first_way(&self, offer: &Offer, direct: Option<&Offer>) -> bool {
        let peer = &self.peers[&offer.via];
        !(self.route.is_told
            || self.route.first_way_until.is_some_and(|until| self.now >= until)
            || self.is_device
            || offer.is_change
            || offer.is_poor)
            && offer.is_detour
            && direct.is_some_and(|direct| direct.root == offer.root)
            && peer.is_alive
            && peer.exchange.as_ref().is_some_and(|with| with.resync.is_under_way())
    }

    fn review_first_way(&mut self) {
        let has_parent = self.replica.parent().and_then(|id| self.peers.get(&id)).is_some_and(|peer| peer.is_alive);
        let level = self
            .peers
            .live_upstreams()
            .filter_map(|(_, peer)| peer.exchange.as_ref().filter(|with| with.resync.is_level()));
        for with in level {
            self.route.is_told |= with.advert().is_some_and(|advert| !advert.word.heard.is_empty());
            let until = self.now + TOLD_WITHIN.at(with.period);
            let known = self.route.first_way_until.filter(|_| has_parent);
            self.route.first_way_until = Some(known.map_or(until, |known| known.min(until)));
        }
    }

    fn choose_upstreams(&mut self) -> Vec<NodeId> {
        let Some(parent) = self.replica.parent() else { return Vec::new() };
        let is_alive = |id: NodeId| self.peers.get(&id).is_some_and(|peer| peer.is_alive);
        let mut offers: Vec<Offer> = self.peers.iter().filter_map(|(&id, peer)| self.offer(id, peer)).collect();
        let direct = offers.iter().copied().find(|offer| offer.via == parent && is_alive(parent));
        let is_device = self.is_device;
        let first_way = offers.iter().find(|offer| self.is_first_way(offer, direct.as_ref())).map(|offer| offer.via);
        offers.retain(|offer| match direct.filter(|direct| !direct.is_poor && offer.is_detour) {
            _ if let Some(via) = first_way => offer.via == via,
            // A lone crew has nothing for another crew's device.
            Some(direct) if is_device => offer.root < direct.root && !offer.is_to_lone_crew,
            // What leads through the parent is no better than the parent says.
            Some(_) => !self.peers[&offer.via].advert().is_some_and(|advert| advert.path.contains(&parent)),
            None => true,
        });
        offers.sort_unstable();
        let best = offers.iter().position(|offer| is_alive(offer.via));
        let better: Vec<NodeId> = offers[..best.unwrap_or(offers.len())].iter().map(|offer| offer.via).collect();
        let kept = offers.iter().find(|offer| is_alive(offer.via) && !(offer.is_detour && offer.is_change));
        let best = best.map(|index| &offers[index]);

        let chosen = if best.is_some_and(|best| best.is_detour && best.is_change) {
            let since = *self.route.detour_wanted_since.get_or_insert(self.now);
            let period = best.map(|best| self.peers[&best.via].period()).unwrap_or_default();
            let wait = match (is_device, self.is_arriving) {
                // The deputy has given `ic` up too, so its way can't be one that is about to end.
                _ if best
                    .is_some_and(|best| !best.is_not_to_post && best.root == self.incident.tree.rank(best.via)) =>
                {
                    0
                }
                (false, _) if kept.is_none() && best.is_some_and(|best| self.route.found.has(best.via)) => 0,
                (false, _) => DETOUR_AFTER.at(period),
                (true, true) => DETOUR_AFTER_ARRIVAL.at(period),
                // A device relays for no one, so a wrong turn costs it little.
                (true, false) => 0,
            };
            let wait = match direct.is_some_and(|direct| !direct.is_poor) || self.is_head_returning() {
                true => wait.max(DETOUR_BESIDE_PARENT_AFTER.at(period).min(DETOUR_BESIDE_PARENT_MAX)),
                false => wait,
            };
            if self.now >= (since + wait).max(self.started_at + DETOUR_AFTER_START.at(period)) { best } else { kept }
        } else {
            self.route.detour_wanted_since = None;
            best
        };
        let is_usual = chosen.is_some_and(|offer| !offer.is_detour && !offer.is_poor);
        self.route.is_unsettled = !is_usual || self.route.detour_wanted_since.is_some();
        for (&id, peer) in self.peers.iter_mut() {
            if id == parent || better.contains(&id) || best.is_some_and(|best| best.via == id) {
                peer.watched_until = self.now + WATCHED_FOR.at(peer.period());
            }
            let is_watched = peer.watched_until > self.now;
            self.route.is_unsettled |= is_watched && id != parent;
            if std::mem::replace(&mut peer.is_watched, is_watched) != is_watched {
                peer.missed_at = (!is_watched && !peer.is_alive).then_some(self.now);
                peer.wake();
            }
        }

        let mut upstreams: Vec<NodeId> = chosen.map(|offer| offer.via).into_iter().collect();
        // With nowhere better we stay with a dead parent, so that its return costs no resync. A device keeps a live
        // crew even beside a better way, since it can't relay and may be that crew's only way to hear it.
        let stays = (upstreams.is_empty() && !self.peers[&parent].is_attached()) || (is_device && direct.is_some());
        // A guest is on its way to its own crew, whose first frame should find it attached.
        let stays = stays || chosen.is_some_and(|offer| offer.is_strange) || self.is_returning_to(parent);
        if stays && !upstreams.contains(&parent) {
            upstreams.push(parent);
        }
        // On another crew's net, a device has no other way to choose from.
        let host = self.units_on_net().next().filter(|&head| chosen.is_none() && head != parent);
        upstreams.extend(host.filter(|&head| self.is_returning_to(head)));
        upstreams.extend(self.way_through_repeater().filter(|repeater| !upstreams.contains(repeater)));
        upstreams.extend(self.crews_on_islands(&upstreams));
        upstreams
    }

    /// The devices that send up through our side although their crews are not on it.
    fn guests(&self) -> Guests {
        let (tree, side) = (&self.incident.tree, &self.route.interest);
        let mut guests = Guests::new();
        for (&id, peer) in self.peers.iter().filter(|(_, peer)| peer.is_alive && peer.is_attached()) {
            let Some(advert) = peer.advert() else { continue };
            if let Some(crew) = advert.crew.filter(|_| tree.is_device(id)) {
                guests.entry(crew).or_default().insert(id.0);
            }
            advert.guests.iter().for_each(|(&crew, devices)| _ = guests.entry(crew).or_default().join(devices));
        }
        guests.retain(|&crew, _| !side.has_over(tree, crew));
        guests
    }

    /// Their commands and maydays come by a comparison, and until it has ended we vouch for none of those.
    fn review_guests(&mut self) {
        let (guests, side) = (self.guests(), &mut self.route.interest);
        let has_grown = guests.keys().any(|&crew| !side.holds_commands_of(&self.incident.tree, crew));
        let has_newcomers = guests.values().flat_map(IdSet::iter).any(|device| !side.serves(NodeId(device)));
        side.set_guests(guests);
        for exchange in self.peers.exchanges_mut() {
            if has_grown {
                exchange.resync.note(self.now, Cue::SideGrew);
            } else if has_newcomers {
                exchange.resync.note(self.now, Cue::SideChanged);
            }
        }
    }

    /// Works out which units are below, and which are in reach.
    fn survey(&mut self) {
        let (tree, me) = (&self.incident.tree, self.me);
        let mut below = if self.is_device { IdSet::default() } else { IdSet::of(me.0) };
        let mut reach = IdSet::default();
        for peer in self.peers.values().filter(|peer| peer.is_alive) {
            match peer.advert() {
                Some(advert) if peer.is_upstream => reach.join(&advert.reach),
                Some(Advert { attachment: Some(attachment), .. }) => below.join(&attachment.below),
                _ => false,
            };
        }
        reach.join(&below);

        let tops = if self.is_device { vec![self.replica.crew_of(me)] } else { Interest::tops_of(tree, &below) };
        if tops != self.route.interest.tops() {
            let is_device = self.is_device;
            let has_grown = !tops.iter().all(|&top| self.route.interest.has_over(tree, top));
            self.route.interest =
                if is_device { Interest::of_device(me, tops[0]) } else { Interest::of_units(self.replica, tops) };
            let cue = match (is_device, has_grown) {
                (true, _) => Cue::NewRole,
                (false, true) => Cue::SideGrew,
                (false, false) => Cue::SideChanged,
            };
            self.peers.exchanges_mut().for_each(|exchange| exchange.resync.note(self.now, cue));
        }
        self.review_guests();
        let tree = &self.incident.tree;
        self.route.below = below;
        let carries_others = |id: NodeId, peer: &Peer| {
            tree.is_unit(id)
                && peer.is_attached()
                && peer.exchange.as_ref().is_some_and(|with| !with.interest.places().eq([id]))
        };
        let carriers = self.peers.iter().filter(|&(&id, peer)| peer.is_upstream || carries_others(id, peer));
        self.route.carriers = carriers.map(|(&id, _)| id).collect();

        if self.replica.superiors().any(|unit| reach.contains(unit.0) != self.replica.reach().contains(unit.0)) {
            self.changes.push_back(Change::Link);
        }
        self.replica.set_reach(reach);
    }
}
