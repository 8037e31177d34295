//! A radio may be in range of a crew that its card does not name, and that has never heard it. So one whose crews have long
//! failed to lead to `ic` knocks at all the others. A crew answers if it leads higher, and only then is it dialled.

use echelon_crdt::{IdSet, SECOND, Time};
use echelon_incident::{NodeId, Tier};

use super::Routing;

/// By then units have found their way round a fault, and agree on their root.
const SEARCH_AFTER: Time = 10 * SECOND;
/// How many of the crews that have answered are dialled at once. Each gets a hello a second.
const AT_ONCE: usize = 4;
/// A slow link needs this long for a handshake.
const DIALLED_FOR: Time = 10 * SECOND;

/// Knocks in a tick, by a radio that hears no one or has a mayday open. They take about half of its air.
const KNOCKS_IN_NEED: usize = 40;
/// By one whose strike team is cut off.
const KNOCKS_WITHOUT_DIVISION: usize = 16;
/// By one that reaches a division. While `ic` is dead, that is every radio.
const KNOCKS_WITHOUT_IC: usize = 8;

#[derive(Default)]
pub struct Search {
    /// Since when the root has been what it is, on a crew. On a device, since when it has not been `ic`.
    since: Time,
    /// The highest node that a live neighbour led to at the last tick, or else this one. It is `None` before the first.
    root: Option<NodeId>,
    /// Where the next knocks begin, in its own division and in the others.
    next: [u32; 2],
    /// The crews that have answered, each with until when it is dialled.
    pub(super) answered: Vec<(NodeId, Time)>,
}

/// Up to `count` of the crews from `next` on, going round once at most.
fn take_turn(crews: &IdSet, next: &mut u32, count: usize) -> Vec<NodeId> {
    let (later, earlier) = (crews.intersection(&(*next..u32::MAX).into()), crews.intersection(&(0..*next).into()));
    let turn: Vec<NodeId> = later.iter().chain(earlier.iter()).take(count).map(NodeId).collect();
    *next = turn.last().map_or(*next, |last| last.0 + 1);
    turn
}

impl Routing<'_> {
    fn present_root(&self) -> NodeId {
        let ways = self.peers.values().filter(|peer| peer.is_alive && (self.is_device || peer.is_upstream));
        let roots = ways.filter_map(|peer| peer.exchange.as_ref()?.root());
        roots.chain([self.me]).min_by_key(|&root| self.incident.tree.precedence(root)).unwrap_or(self.me)
    }

    fn has_root_settled(&self) -> bool {
        let search = &self.route.hosts.search;
        search.root.is_some() && self.now - search.since >= SEARCH_AFTER
    }

    fn is_searching(&self) -> bool {
        self.is_device
            && self.has_root_settled()
            && !self.incident.tree.is_command(self.present_root())
            && !self.replica.amendments.retired().contains(self.me.0)
    }

    /// At every tick.
    pub(super) fn review_search(&mut self) {
        let (tree, root, now) = (&self.incident.tree, self.present_root(), self.now);
        let search = &mut self.route.hosts.search;
        let before = search.root.replace(root);
        if before.is_none_or(|before| if self.is_device { tree.is_command(before) } else { before != root }) {
            search.since = now;
        }
        let is_searching = self.is_searching();
        self.route.hosts.search.answered.retain(|&(_, until)| is_searching && now < until);
        let crews = if is_searching { self.crews_to_knock_at(root) } else { Vec::new() };
        self.endpoint.knock(now, &crews, root);
    }

    /// Its own division gets three in four, if it has so many crews.
    fn crews_to_knock_at(&mut self, root: NodeId) -> Vec<NodeId> {
        let (tree, own) = (&self.incident.tree, self.replica.crew_of(self.me));
        let count = match tree.tier(root) {
            _ if root == self.me || self.replica.maydays.newest_of(self.me).is_some() => KNOCKS_IN_NEED,
            Tier::Division => KNOCKS_WITHOUT_IC,
            _ => KNOCKS_WITHOUT_DIVISION,
        };
        let known: IdSet = self.peers.keys().map(|crew| crew.0).collect();
        let unknown = tree.units_of_tier(tree.command(), Tier::Crew).minus(&known);
        let near = unknown.intersection(&tree.units_in(tree.division_of(own)));
        let far = unknown.minus(&near);
        let [next_near, next_far] = &mut self.route.hosts.search.next;
        if *next_near == 0 {
            // Were all to begin with the same crew, they would crowd it.
            (*next_near, *next_far) = (own.0, own.0);
        }
        let mut crews = take_turn(&near, next_near, count - (count / 4).min(far.len() as usize));
        crews.extend(take_turn(&far, next_far, count - crews.len()));
        crews
    }

    /// Whether this crew answers a device that reaches `theirs`. When `ic` returns, some crews hear of it before others, and
    /// must not draw their devices away.
    pub fn leads_higher_than(&self, theirs: NodeId) -> bool {
        let tree = &self.incident.tree;
        let is_higher = |root| tree.precedence(root) < tree.precedence(theirs);
        let was_higher = || self.has_root_settled() && self.route.hosts.search.root.is_some_and(is_higher);
        tree.is_crew(self.me) && (!tree.is_unit(theirs) || (was_higher() && is_higher(self.present_root())))
    }

    pub fn follow_invitation(&mut self, crew: NodeId) {
        let is_wanted = self.is_searching() && self.incident.tree.is_crew(crew) && !self.peers.contains_key(&crew);
        let answered = &mut self.route.hosts.search.answered;
        if is_wanted && answered.len() < AT_ONCE {
            answered.push((crew, self.now + DIALLED_FOR));
            self.review_hosts();
        }
    }
}
