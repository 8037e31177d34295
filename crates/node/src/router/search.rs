//! A radio may be in range of a crew that its card does not name, and that has never heard it. So one whose crews have long
//! failed to lead to some unit above it hails all the others. A crew answers if it leads further, and only then is it dialled.
//!
//! A single resource may have no crew near. So while none leads to a post, it also hails the higher units, and asks one to host a crew.

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::{NodeId, Tier};
use echelon_link::{Reach, Tip, Transmit};
use rand::seq::IndexedRandom;

use super::Routing;
use crate::peer::Peer;
use crate::period::Timer;

/// By then units have found their way round a fault, and agree on their root.
const SEARCH_AFTER: Timer = Timer::new(10 * SECOND, 4);
/// How many of the crews that have answered are dialled at once. Each gets a hello a second.
const AT_ONCE: usize = 4;
/// A slow link needs this long for a handshake.
const DIALLED_FOR: Timer = Timer::new(10 * SECOND, 6);
/// A berth stays for good, so crews have this long to answer first.
const BERTH_AFTER: Time = 2 * SECOND;
/// Room for the longest addition to a berth.
const ADDITION_BYTES: u16 = 128;

/// Hails in a tick, by a radio that hears no one or has a mayday open. They take about half of its air.
const HAILS_IN_NEED: usize = 40;
/// Each gap lengthens a hail, and so many fewer then fit in that air.
const HAILS_PER_GAP: usize = 4;
/// By one whose strike team is cut off.
const HAILS_WITHOUT_DIVISION: usize = 16;
/// By one that reaches a division or `ic`, or has only faint links. While a unit is dead, that is every radio under it.
pub(super) const HAILS_AT_LEISURE: usize = 8;

#[derive(Default)]
pub struct Search {
    /// Since when the root has been what it is, on a crew. On a device, since when a unit above has been out of reach.
    since: Time,
    /// The highest node that a live neighbour led to at the last tick, or else this one. It is `None` before the first.
    root: Option<NodeId>,
    /// Whether this device lacked a unit above it at the last tick.
    was_lacking: bool,
    /// Where the next hails begin, in its own division and in the others.
    next: [u32; 2],
    /// The crews that have answered, each with until when it is dialled.
    pub(super) answered: Vec<(NodeId, Time)>,
    /// The one unit that is being asked for a berth, and until when.
    host: Option<(NodeId, Time)>,
    /// Whether that has been dialled since the last tick.
    has_asked: bool,
}

/// Up to `count` of the crews from `next` on, going round once at most.
pub(super) fn take_turn(crews: &IdSet, next: &mut u32, count: usize) -> Vec<NodeId> {
    let (later, earlier) = (crews.intersection(&(*next..u32::MAX).into()), crews.intersection(&(0..*next).into()));
    let turn: Vec<NodeId> = later.iter().chain(earlier.iter()).take(count).map(NodeId).collect();
    *next = turn.last().map_or(*next, |last| last.0 + 1);
    turn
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
        self.is_device && !(self.incident.tree.is_post(reach.root) && reach.gaps.is_empty())
    }

    pub(super) fn has_root_settled(&self) -> bool {
        let search = &self.route.hosts.search;
        search.root.is_some() && self.now - search.since >= SEARCH_AFTER.at(self.replica.path_period)
    }

    fn seeks_unit_above(&self) -> bool {
        self.has_root_settled() && self.is_lacking(&self.present_reach())
    }

    pub(super) fn is_searching(&self) -> bool {
        !self.is_child_on_net()
            && (self.seeks_unit_above() || self.former_units_missed().next().is_some())
            && !self.replica.amendments.shut_out().contains(self.me.0)
    }

    /// At every tick.
    pub(super) fn review_search(&mut self) {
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
            true if self.seeks_unit_above() => self.crews_to_hail(&reach),
            true => self.former_crews_to_hail(),
            false => Vec::new(),
        };
        self.endpoint.hail(now, &crews, reach);
    }

    /// Its own division gets three in four, if it has so many crews.
    fn crews_to_hail(&mut self, &Reach { root, ref gaps }: &Reach) -> Vec<NodeId> {
        let (tree, own) = (&self.incident.tree, self.replica.crew_of(self.me));
        let count = match tree.tier(root) {
            _ if tree.is_post(root) => HAILS_AT_LEISURE,
            _ if self.peers.values().all(|peer| !peer.is_alive)
                || self.replica.maydays.newest_of(self.me).is_some() =>
            {
                HAILS_IN_NEED - HAILS_PER_GAP * gaps.len()
            }
            Tier::Division | Tier::Device => HAILS_AT_LEISURE,
            _ => HAILS_WITHOUT_DIVISION,
        };
        let known: IdSet = self.peers.keys().map(|crew| crew.0).collect();
        let needs_berth = self.needs_berth();
        let all = if needs_berth { tree.units_in(tree.top()) } else { tree.units_of_tier(tree.top(), Tier::Crew) };
        let asked = self.route.hosts.search.host.map(|(host, _)| host);
        let likeliest = tree.chain_of_command(tree.host_of(own)).chain(tree.ring_next(tree.host_of(own))).chain(asked);
        let likeliest: IdSet = likeliest.filter(|_| needs_berth).map(|unit| unit.0).collect();
        let unknown = all.minus(tree.retired()).minus(&known).minus(&likeliest);
        let near = unknown.intersection(&tree.units_in(tree.division_of(own)));
        let far = unknown.minus(&near);
        let [next_near, next_far] = &mut self.route.hosts.search.next;
        if *next_near == 0 {
            // Were all to begin with the same crew, they would crowd it.
            (*next_near, *next_far) = (own.0, own.0);
        }
        let mut crews = take_turn(&near, next_near, count - (count / 4).min(far.len() as usize));
        crews.extend(take_turn(&far, next_far, count - crews.len()));
        crews.extend(likeliest.iter().map(NodeId));
        crews
    }

    fn needs_berth(&self) -> bool {
        let (tree, own) = (&self.incident.tree, self.replica.crew_of(self.me));
        self.is_searching()
            && tree.is_hosted(own)
            && self.peers.get(&own).is_none_or(|peer| !peer.is_alive || self.is_faint(own))
            && !tree.is_post(self.present_root())
            && self.now - self.route.hosts.search.since >= SEARCH_AFTER.at(self.replica.path_period) + BERTH_AFTER
    }

    /// For a unit above the crews that has answered a hail. A hello proves to it that a radio asks, and an enquiry fetches the additions.
    /// One that had a berth is asked too, as it may have lost its disk.
    pub fn ask_for_berth(&mut self, host: NodeId) -> Option<Transmit> {
        (self.incident.tree.is_unit(host) && self.needs_berth()).then_some(())?;
        let berth = self.incident.tree.berth_of(host);
        berth.into_iter().for_each(|crew| self.follow_invitation(crew));
        let (search, until) = (&mut self.route.hosts.search, self.now + DIALLED_FOR.at(self.replica.path_period));
        let is_chosen = search.answered.iter().all(|&(crew, _)| Some(crew) == berth)
            && search.host.get_or_insert((host, until)).0 == host;
        (is_chosen && !std::mem::replace(&mut search.has_asked, true)).then_some(())?;
        self.follow_tip(Tip { from: host, bytes: ADDITION_BYTES });
        self.endpoint.dial(self.now, host).map(|(hello, _)| hello)
    }

    /// Whether this unit answers a device that reaches only so far. When a unit returns, some crews hear of it before others,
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

    pub fn follow_invitation(&mut self, crew: NodeId) {
        let is_wanted = self.is_searching() && self.incident.tree.is_crew(crew) && !self.peers.contains_key(&crew);
        let answered = &mut self.route.hosts.search.answered;
        if is_wanted && answered.len() < AT_ONCE {
            answered.push((crew, self.now + DIALLED_FOR.at(self.replica.path_period)));
            self.review_hosts();
        }
    }
}
