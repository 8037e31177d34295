//! The crews of other strike teams that a device turns to while none of its own leads as high.
//!
//! Being told to join a crew does not bring a radio into its range. So a device keeps the crews that it has left until
//! its own team serves it as well as they do, and dials them again whenever it has lost that team.
//!
//! A device that hears only another team's crew is that crew's *guest*, and the crew is its *host*, which `status`
//! calls the `stranger`. The host's side then needs the commands, maydays and roster of the guest's team, as it does
//! its own. A repeater or a higher relay can be a host too, but is no crew to join, and so is never the `stranger`.

use std::collections::{BTreeSet, VecDeque};

use echelon_crdt::{SECOND, Time};
use echelon_incident::{NodeId, Tier};

use super::Routing;
use super::enquiries::Enquiries;
use super::former_units::FormerUnits;
use super::islands;
use super::search::Search;
use crate::change::Change;
use crate::peer::Peer;
use crate::period::Timer;

/// How long a device goes without its own team before it dials the crews that it has left, or names a host to its holder.
const LOST_AFTER: Timer = Timer::new(10 * SECOND, 4);
/// A beckon may have been altered or forged, so none shuts out the next. The oldest gives way.
const BECKONS_MAX: usize = 8;

#[derive(Default)]
pub struct Hosts {
    /// Those that it dials. None is of its own team.
    pub(super) dialled: BTreeSet<NodeId>,
    /// The one that served it before its last move. Were all to take the first that answers, a team would crowd one crew.
    pub(super) familiar: Option<NodeId>,
    /// The latest last.
    beckons: VecDeque<NodeId>,
    pub(super) search: Search,
    pub(super) enquiries: Enquiries,
    pub(super) former: FormerUnits,
    /// Those that it dials only because they have answered its search.
    sought: Vec<NodeId>,
    /// When it last heard a crew of its own team, or else joined that team.
    at_home_at: Time,
    /// The one that serves it, once its own team has had time to answer.
    pub stranger: Option<NodeId>,
}

impl Routing<'_> {
    pub(super) fn is_strange(&self, crew: NodeId) -> bool {
        let tree = &self.incident.tree;
        self.is_device && !(tree.is_crew(crew) && tree.team_of(crew) == tree.team_of(self.replica.crew_of(self.me)))
    }

    /// With that crew itself. Any other host stands alone.
    pub(super) fn crews_beside(&self, crew: NodeId) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        if !tree.is_crew(crew) {
            return vec![crew];
        }
        let may_be_on = |&other: &NodeId| tree.is_retired(crew) || !tree.is_retired(other);
        tree.units_of_tier(tree.team_of(crew), Tier::Crew).iter().map(NodeId).filter(may_be_on).collect()
    }

    /// This device has a new crew. It may be walking away from those that it heard, so each must answer again.
    pub(super) fn keep_hosts_after_move(&mut self, from: NodeId) {
        let heard = self.peers.iter().filter(|(_, peer)| peer.is_alive).map(|(&crew, _)| crew);
        let known = heard.chain([from]).flat_map(|crew| self.crews_beside(crew));
        let hosts: BTreeSet<NodeId> = known.filter(|&crew| self.is_strange(crew)).collect();
        self.route.hosts.familiar =
            self.peers.live_upstreams().map(|(crew, _)| crew).find(|&crew| self.is_strange(crew));
        if self.is_strange(from) {
            self.route.hosts.at_home_at = self.now;
            let left = self.crews_beside(from);
            self.peers.iter_mut().filter(|(crew, _)| left.contains(crew)).for_each(|(_, peer)| peer.is_alive = false);
        }
        self.route.hosts.beckons.clear();
        self.route.hosts.sought.clear();
        self.route.hosts.search.answered.clear();
        self.route.hosts.dialled = hosts;
        self.route.hosts.stranger = None;
        self.choose_neighbours();
    }

    /// For a device that may not know where it is.
    pub fn follow_beckon(&mut self, crew: NodeId) {
        let is_lost = self.is_device && !self.peers.values().any(|peer| peer.is_alive);
        if !is_lost || !self.incident.tree.is_crew(crew) {
            return;
        }
        let is_sought = self.route.hosts.sought.extract_if(.., |sought| *sought == crew).count() > 0;
        if self.peers.contains_key(&crew) && !is_sought {
            return;
        }
        let hosts = &mut self.route.hosts;
        if hosts.beckons.len() == BECKONS_MAX {
            hosts.beckons.pop_front().into_iter().for_each(|oldest| _ = hosts.dialled.remove(&oldest));
        }
        hosts.beckons.push_back(crew);
        hosts.dialled.insert(crew);
        self.choose_neighbours();
    }

    /// Where a lost device may be standing: at home, or with a crew that its card says it has left.
    fn earlier_crews(&self) -> Vec<NodeId> {
        let left: Vec<NodeId> = self.replica.card(self.me).past.visits.0.iter().map(|visit| visit.crew).collect();
        let known = left.into_iter().chain(self.incident.tree.parent(self.me));
        let mut crews: Vec<NodeId> = known.filter(|&crew| self.is_strange(crew)).collect();
        crews.extend(crews.first().map(|&latest| self.crews_beside(latest)).unwrap_or_default());
        crews
    }

    /// At every tick. Only its holder can say that a device has moved.
    pub(super) fn review_hosts(&mut self) {
        if !self.is_device {
            return;
        }
        let tree = &self.incident.tree;
        let root = |peer: &Peer| Some(tree.rank(islands::root(peer)?));
        let live = self.peers.iter().filter(|(_, peer)| peer.is_alive).map(|(&crew, peer)| (crew, peer));
        let (strange, mut own): (Vec<_>, Vec<_>) = live.partition(|&(crew, _)| self.is_strange(crew));
        own.retain(|&(crew, _)| !self.is_faint(crew));
        let at_home_at = if own.is_empty() { self.route.hosts.at_home_at.max(self.started_at) } else { self.now };
        let lost_after = LOST_AFTER.at(self.replica.path_period);
        let is_lost = self.now - at_home_at >= lost_after;

        // The search keeps a crew that has answered only if it leads somewhere new.
        let is_sought = |crew: &NodeId| self.route.hosts.sought.contains(crew);
        let serves = |crew: &NodeId| !is_sought(crew) && !self.is_faint(*crew);
        let reached: Vec<_> = strange.iter().filter(|(crew, _)| serves(crew)).map(|(_, peer)| root(peer)).collect();
        let is_found = |crew: &NodeId| {
            let leads_further =
                |peer: &Peer| peer.is_upstream || root(peer).is_some_and(|top| !reached.contains(&Some(top)));
            self.endpoint.session(*crew).is_some()
                && (reached.is_empty() || self.peers.get(crew).is_some_and(leads_further))
        };
        let mut dialled = self.route.hosts.dialled.clone();
        dialled.retain(|crew| !is_sought(crew) || is_found(crew));
        let reaches_post = strange.iter().any(|(_, peer)| peer.leads_to_post(tree));
        if let Some(best) = own.iter().filter_map(|(_, peer)| root(peer)).min() {
            // A host that has yet to answer again is given as long as the new team was.
            let leads_elsewhere = |crew: &NodeId| {
                let may_answer = |peer: &&Peer| peer.is_alive || self.was_heard_within(*crew, 2 * lost_after);
                self.peers.get(crew).filter(may_answer).is_some_and(|peer| {
                    let missed = || self.units_missed().chain(self.former_units_missed());
                    let fills_gap = |top| peer.is_upstream || islands::may_hold(tree, top, missed());
                    let is_of_use = |top| tree.rank(top) < best || (tree.rank(top) > best && fills_gap(top));
                    islands::root(peer).is_some_and(is_of_use)
                })
            };
            dialled.retain(leads_elsewhere);
        } else if is_lost {
            let hosts = strange.iter().filter(|(crew, _)| !is_sought(crew) || is_found(crew));
            dialled.extend(hosts.flat_map(|&(crew, _)| self.crews_beside(crew)));
            dialled.extend(self.earlier_crews().into_iter().filter(|_| !reaches_post));
        }
        if self.is_child_on_net() {
            dialled = self.units_on_net().filter(|&crew| self.is_strange(crew)).collect();
        }
        let has_answered = |crew: NodeId| {
            self.endpoint.session(crew).is_some_and(|session| session.confirmed_at() >= at_home_at + lost_after)
        };
        let serving = strange.iter().find(|&&(crew, peer)| peer.is_upstream && has_answered(crew));
        let stranger = serving.map(|&(crew, _)| crew).filter(|&crew| tree.is_crew(crew));

        let hosts = &mut self.route.hosts;
        hosts.at_home_at = at_home_at;
        hosts.search.answered.retain(|&(crew, _)| dialled.insert(crew));
        hosts.sought = hosts.search.answered.iter().map(|&(crew, _)| crew).collect();
        hosts.beckons.retain(|crew| dialled.contains(crew));
        if std::mem::replace(&mut hosts.stranger, stranger) != stranger {
            self.changes.push_back(Change::Link);
        }
        if dialled != hosts.dialled {
            hosts.dialled = dialled;
            self.choose_neighbours();
        }
    }

    fn was_heard_within(&self, crew: NodeId, span: Time) -> bool {
        self.endpoint.session(crew).is_some_and(|session| self.now - session.heard_at() < span)
    }
}
