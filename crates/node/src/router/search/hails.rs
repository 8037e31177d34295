//! Whom a node that is searching hails in each tick: the repeaters and its own higher units, and then all other relays in turn.

use echelon_crdt::IdSet;
use echelon_incident::{NodeId, Radio, Tier};
use echelon_link::Reach;

use crate::peer::share_net;
use crate::router::Routing;

/// Hails in a tick, by a radio that hears no one or has a mayday open. They take about half of its air.
const HAILS_IN_NEED: usize = 40;
/// Each gap lengthens a hail, and so many fewer then fit in that air.
const HAILS_PER_GAP: usize = 4;
/// By one whose strike team is cut off.
const HAILS_WITHOUT_DIVISION: usize = 16;
/// By one that reaches a division or `ic`, or has only faint links. While a unit is dead, that is every node under it.
pub(in crate::router) const HAILS_AT_LEISURE: usize = 8;
/// By the highest unit of a strike team that is cut off. They take most of the air that its uplink would have had, and go round
/// a full division in under 5 s.
const HAILS_OF_ROOT: usize = 54;
/// A radio hails one higher relay for so many crews.
const CREWS_PER_RELAY: usize = 4;
/// The most hails to repeaters in a tick. An aircraft may be overhead for only seconds.
const HAILS_TO_REPEATERS: usize = 4;

/// Where the next hails begin.
#[derive(Default)]
pub struct Turns {
    /// Each in the node's own division, and in the others. A unit takes crews and higher relays as they come.
    relays: [u32; 2],
    higher_relays: [u32; 2],
    repeaters: u32,
}

/// Up to `count` of the units from `next` on, going round once at most.
pub(in crate::router) fn take_turn(units: &IdSet, next: &mut u32, count: usize) -> Vec<NodeId> {
    let (later, earlier) = (units.intersection(&(*next..u32::MAX).into()), units.intersection(&(0..*next).into()));
    let turn: Vec<NodeId> = later.iter().chain(earlier.iter()).take(count).map(NodeId).collect();
    *next = turn.last().map_or(*next, |last| last.0 + 1);
    turn
}

/// Those that are `near` get three in four, if there are so many.
fn take_turns(all: &IdSet, near: &IdSet, next: &mut [u32; 2], first: NodeId, count: usize) -> Vec<NodeId> {
    let (near, far) = (all.intersection(near), all.minus(near));
    if next[0] == 0 {
        // Were all to begin with the same relay, they would crowd it.
        *next = [first.0; 2];
    }
    let mut turn = take_turn(&near, &mut next[0], count - (count / 4).min(far.len() as usize));
    turn.extend(take_turn(&far, &mut next[1], count - turn.len()));
    turn
}

impl Routing<'_> {
    /// The repeaters, and the units above this node.
    pub(in crate::router) fn likeliest_ways(&self) -> IdSet {
        IdSet::union([self.incident.tree.repeaters(), self.replica.superiors().map(|unit| unit.0).collect()])
    }

    /// Whether a hail could get this node a link that it lacks. One that the tree gives is dialled anyway.
    pub(in crate::router) fn may_hail(&self, unit: NodeId) -> bool {
        let tree = &self.incident.tree;
        let is_known = self.peers.get(&unit).is_some_and(|peer| peer.is_dialled || peer.is_alive);
        let has_address = !(tree.is_hosted(unit) || unit == self.me || share_net(self.incident, self.me, unit));
        has_address && !is_known && (self.is_device || !self.is_usual_link(self.me, unit))
    }

    fn hails_to_repeaters(&mut self, rounds: usize) -> Vec<NodeId> {
        let all = self.incident.tree.repeaters().iter().filter(|&unit| self.may_hail(NodeId(unit))).collect();
        let turn = |_| take_turn(&all, &mut self.route.hosts.search.turns.repeaters, HAILS_TO_REPEATERS);
        (0..rounds).flat_map(turn).take(HAILS_TO_REPEATERS).collect()
    }

    fn hails_to_superiors(&self) -> impl Iterator<Item = NodeId> {
        self.replica.superiors().filter(|&unit| !self.replica.reach().contains(unit.0) && self.may_hail(unit))
    }

    pub(in crate::router) fn radios_hails(&mut self, &Reach { root, ref gaps }: &Reach) -> Vec<NodeId> {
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
        let (needs_berth, crews) = (self.needs_berth(), tree.units_of_tier(tree.top(), Tier::Crew));
        let units = tree.units_in(tree.top()).minus(tree.retired()).minus(&known);
        let asked = self.route.hosts.search.host.map(|(host, _)| host);
        let likeliest = tree.chain_of_command(tree.host_of(own)).chain(tree.ring_next(tree.host_of(own))).chain(asked);
        let likeliest: IdSet = likeliest.filter(|_| needs_berth).map(|unit| unit.0).collect();
        let unknown = if needs_berth { units.minus(&likeliest) } else { units.intersection(&crews) };
        let (near, turns) = (tree.units_in(tree.division_of(own)), &mut self.route.hosts.search.turns);
        let mut hails = take_turns(&unknown, &near, &mut turns.relays, own, count);
        hails.extend(likeliest.iter().map(NodeId));
        if !tree.is_hosted(own) {
            let higher =
                take_turns(&units.minus(&crews), &near, &mut turns.higher_relays, own, count / CREWS_PER_RELAY);
            let superiors = Vec::from_iter(self.hails_to_superiors());
            hails.extend(higher.into_iter().filter(|unit| self.may_hail(*unit) && !superiors.contains(unit)));
            hails.extend(superiors);
        }
        [self.hails_to_repeaters(2), hails].concat()
    }

    pub(in crate::router) fn units_hails(&mut self, root: NodeId) -> Vec<NodeId> {
        let tree = &self.incident.tree;
        let count = match tree.tier(root) {
            _ if !self.has_root_settled() => 0,
            Tier::Division if !tree.is_repeater(root) || tree.is_repeater(self.me) => HAILS_AT_LEISURE,
            _ if root == self.me => HAILS_OF_ROOT,
            _ => HAILS_AT_LEISURE,
        };
        let share_of_rate = (self.incident.settings.radio.kbps / Radio::default().kbps).min(1.0);
        let count = (count as f64 * share_of_rate).ceil() as usize;
        let others = tree.units_in(tree.top()).minus(tree.retired()).minus(self.replica.reach());
        let (others, near) = (others.minus(&self.likeliest_ways()), tree.units_in(tree.division_of(self.me)));
        let turn = take_turns(&others, &near, &mut self.route.hosts.search.turns.relays, self.me, count);
        let rest = Vec::from_iter(self.hails_to_superiors().chain(turn.into_iter().filter(|&it| self.may_hail(it))));
        let repeaters = self.hails_to_repeaters(if root == self.me { HAILS_TO_REPEATERS } else { 1 });
        // Each bunch begins with one, as a fade would take all that went together.
        let (mut rest, between) = (rest.into_iter(), count.div_ceil(repeaters.len().max(1)));
        let mut hails = Vec::new();
        for repeater in repeaters {
            hails.extend([repeater].into_iter().chain(rest.by_ref().take(between)));
        }
        hails.into_iter().chain(rest).collect()
    }
}
