//! A node may be in range of a relay that the tree does not give it, and that has never heard it. So a radio that has long failed
//! to reach some unit above it hails all the others, and so does a unit that reaches no post. A relay answers if it leads further,
//! and only then is it dialled. `hosts.rs` and `search/found_ways.rs` keep the links that come of that.
//!
//! A single resource may never have a crew near. So it asks a higher unit that answers to host one.

pub(super) mod found_ways;
pub(super) mod hails;

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Tier};
use echelon_link::{Reach, Tip, Transmit};
use rand::seq::IndexedRandom;

use self::hails::Turns;
use super::Routing;
use crate::peer::Peer;
use crate::period::Timer;

/// By then units have found their way round a fault, and agree on their root.
const SEARCH_AFTER: Timer = Timer::new(10 * SECOND, 4);
/// A unit that has no way up at all tries the likeliest after this long, as any spare link would have answered by then.
const LIKELIEST_AFTER: Timer = Timer::new(2 * SECOND, 2);
/// How many of the crews that have answered are dialled at once. Each gets a hello a second.
const AT_ONCE: usize = 4;
/// A slow link needs this long for a handshake.
const DIALLED_FOR: Timer = Timer::new(10 * SECOND, 6);
/// A berth stays for good, so crews have this long to answer first.
const BERTH_AFTER: Time = 2 * SECOND;
/// Room for the longest addition to a berth.
const ADDITION_BYTES: u16 = 128;

#[derive(Default)]
pub struct Search {
    /// Since when the root has been what it is, on a unit. On a device, since when a unit above has been out of reach.
    since: Time,
    /// The highest node that a live neighbour led to at the last tick, or else this one. It is `None` before the first.
    root: Option<NodeId>,
    /// Whether this device lacked a unit above it at the last tick.
    was_lacking: bool,
    pub(super) turns: Turns,
    /// The crews that have answered, each with until when it is dialled.
    pub(super) answered: Vec<(NodeId, Time)>,
    /// The one unit that is being asked for a berth, and until when.
    pub(super) host: Option<(NodeId, Time)>,
    /// Whether that has been dialled since the last tick.
    has_asked: bool,
}

impl Routing<'_> {
    pub(super) fn present_root(&self) -> NodeId {
        let is_way =
            |&(&id, peer): &(_, &Peer)| peer.is_alive && (self.is_device || peer.is_upstream) && !self.is_faint(id);
        let roots = self.peers.iter().filter(is_way).filter_map(|(_, peer)| peer.exchange.as_ref()?.root());
        roots.chain([self.me]).min_by_key(|&root| self.incident.tree.rank(root)).unwrap_or(self.me)
    }

    fn present_reach(&self) -> Reach {
        let (tree, root) = (&self.incident.tree, self.present_root());
        // One post is enough, or the death of the other would set every radio searching.
        let is_gap = |&unit: &NodeId| self.is_device && !tree.is_post(unit) && tree.rank(root) < tree.rank(unit);
        let gaps = self.units_missed().filter(is_gap);
        Reach { root, gaps: gaps.collect() }
    }

    fn is_lacking(&self, reach: &Reach) -> bool {
        !(self.incident.tree.is_post(reach.root) && reach.gaps.is_empty())
    }

    pub(super) fn has_root_settled(&self) -> bool {
        let search = &self.route.hosts.search;
        search.root.is_some() && self.now - search.since >= SEARCH_AFTER.at(self.replica.path_period)
    }

    fn seeks_unit_above(&self) -> bool {
        self.has_root_settled() && self.is_lacking(&self.present_reach())
    }

    /// On a unit, whether it hails the likeliest ways at least.
    pub(super) fn seeks_post(&self) -> bool {
        let (tree, search, path) = (&self.incident.tree, &self.route.hosts.search, self.replica.path_period);
        let is_stranded = search.root == Some(self.me)
            && self.now - search.since >= LIKELIEST_AFTER.at(path)
            && self.now - self.started_at >= SEARCH_AFTER.at(path);
        !(self.is_device || tree.is_hosted(self.me) || tree.is_post(self.present_root()) || self.route.wants_detour())
            && (is_stranded || self.has_root_settled())
            && (!tree.is_retired(self.me) || tree.leaving().contains(self.me.0))
    }

    /// On a device.
    pub(super) fn is_searching(&self) -> bool {
        self.is_device
            && !self.is_child_on_net()
            && (self.seeks_unit_above() || self.former_units_missed().next().is_some())
            && !self.replica.amendments.shut_out().contains(self.me.0)
    }

    /// At every tick.
    pub(super) fn review_search(&mut self) {
        self.review_found_ways();
        let (mut reach, now) = (self.present_reach(), self.now);
        let (root, is_lacking) = (reach.root, self.is_lacking(&reach));
        let search = &mut self.route.hosts.search;
        let (before, was_lacking) = (search.root.replace(root), std::mem::replace(&mut search.was_lacking, is_lacking));
        let begins = if self.is_device { !was_lacking } else { before != Some(root) };
        if begins {
            search.since = now;
        }
        let is_searching = self.is_searching();
        self.route.hosts.search.answered.retain(|&(_, until)| is_searching && now < until);
        self.route.hosts.search.has_asked = false;
        if let Some((host, _)) = self.route.hosts.search.host.take_if(|&mut (_, until)| until <= now) {
            self.endpoint.forget(host);
        }
        let former: Vec<NodeId> = self.former_units_missed().collect();
        if !former.is_empty() {
            reach.gaps.extend(former.choose_multiple(self.random, Reach::GAPS_MAX.saturating_sub(reach.gaps.len())));
        }
        let crews = match is_searching {
            true if self.seeks_unit_above() => self.radios_hails(&reach),
            true => self.former_crews_to_hail(),
            false if self.seeks_post() => self.units_hails(root),
            false => Vec::new(),
        };
        self.endpoint.hail(now, &crews, reach);
    }

    pub(super) fn needs_berth(&self) -> bool {
        let (tree, own) = (&self.incident.tree, self.replica.crew_of(self.me));
        self.is_searching()
            && tree.is_hosted(own)
            && self.peers.get(&own).is_none_or(|peer| !peer.is_alive || self.is_faint(own))
            && !tree.is_post(self.present_root())
            && self.now - self.route.hosts.search.since >= SEARCH_AFTER.at(self.replica.path_period) + BERTH_AFTER
    }

    /// For a unit above the crews that has answered a hail. A hello proves to it that a radio asks, and an enquiry fetches the additions.
    /// One that had a berth is asked too, as it may have lost its disk.
    fn ask_for_berth(&mut self, host: NodeId) -> Option<Transmit> {
        (self.incident.tree.is_unit(host) && self.needs_berth()).then_some(())?;
        let berth = self.incident.tree.berth_of(host);
        berth.into_iter().for_each(|crew| self.dial_host(crew));
        let (search, until) = (&mut self.route.hosts.search, self.now + DIALLED_FOR.at(self.replica.path_period));
        let is_chosen = search.answered.iter().all(|&(crew, _)| Some(crew) == berth)
            && search.host.get_or_insert((host, until)).0 == host;
        (is_chosen && !std::mem::replace(&mut search.has_asked, true)).then_some(())?;
        self.follow_tip(Tip { from: host, bytes: ADDITION_BYTES });
        self.endpoint.dial(self.now, host).map(|(hello, _)| hello)
    }

    /// Whether this unit answers a node that reaches only so far. When a unit returns, some crews hear of it before others,
    /// and must not draw their devices away.
    pub fn leads_beyond(&self, theirs: &Reach) -> bool {
        let tree = &self.incident.tree;
        let is_higher = |root, unit| tree.is_unit(unit) && tree.rank(root) < tree.rank(unit);
        let may_reach = |root, gap: NodeId| {
            // A crew is told nothing of other divisions.
            let is_unknown = || tree.tier(gap) == Tier::Division && gap != tree.division_of(self.me);
            root == gap || self.replica.reach().contains(gap.0) || (is_higher(root, gap) && is_unknown())
        };
        let is_of_use = |root| {
            is_higher(root, theirs.root) || (root != theirs.root && theirs.gaps.iter().any(|&gap| may_reach(root, gap)))
        };
        let was_of_use = || self.has_root_settled() && self.route.hosts.search.root.is_some_and(is_of_use);
        let may_serve = tree.is_crew(self.me) || !(self.is_device || tree.is_hosted(self.me));
        may_serve && (!tree.is_unit(theirs.root) || (was_of_use() && is_of_use(self.present_root())))
    }

    /// Gives any hello that asks for a berth.
    pub fn follow_invitation(&mut self, unit: NodeId) -> Option<Transmit> {
        let tree = &self.incident.tree;
        let is_single = self.is_device && tree.is_hosted(self.replica.crew_of(self.me));
        match self.is_device {
            _ if !tree.is_unit(unit) => {}
            true if is_single && !tree.is_crew(unit) && !tree.is_repeater(unit) => return self.ask_for_berth(unit),
            true => self.dial_host(unit),
            false if self.seeks_post() && self.may_hail(unit) => self.dial_found_way(unit),
            false => {}
        }
        None
    }

    fn dial_host(&mut self, unit: NodeId) {
        let is_wanted = self.is_searching() && !self.peers.contains_key(&unit);
        let answered = &mut self.route.hosts.search.answered;
        if is_wanted && answered.len() < AT_ONCE {
            answered.push((unit, self.now + DIALLED_FOR.at(self.replica.path_period)));
            self.review_hosts();
        }
    }
}
