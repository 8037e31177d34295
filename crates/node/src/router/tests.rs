//! The choice of an upstream, with adverts given by hand and no links.

use std::sync::Arc;

use echelon_crdt::{SECOND, Time};
use echelon_incident::{Authority, Incident, NodeId, Settings, Tree};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Route, Routing};
use crate::change::{Change, Changes};
use crate::counters::Counters;
use crate::peer::{Peers, Sessions};
use crate::period::Period;
use crate::replica::Replica;
use crate::wire::{Advert, Beyond};

/// A strike team, whose neighbours are its parent `d1`, the standby `d2`, and `d1-s2` in its ring.
const ME: &str = "d1-s1";

struct Unit {
    incident: Arc<Incident>,
    route: Route,
    peers: Peers,
    endpoint: Sessions,
    replica: Replica,
    random: ChaCha8Rng,
    counters: Counters,
    changes: Changes,
    now: Time,
}

impl Unit {
    /// It has run for a minute, and sends up through its parent.
    fn settled() -> Self {
        let authority = Authority::from_seed([1; 32]);
        let tree = Tree::from_shape("2x2x1x1".parse().unwrap());
        let incident = Arc::new(Incident::new(tree, Settings::default(), &authority).unwrap());
        let me = incident.tree.find(ME).unwrap();
        let mut unit = Self {
            route: Route::default(),
            peers: Peers::default(),
            endpoint: Sessions::new(incident.clone(), &authority.credentials(me), [2; 32]),
            replica: Replica::new(incident.clone(), me, 0),
            random: ChaCha8Rng::from_seed([3; 32]),
            counters: Counters::default(),
            changes: Changes::new(),
            now: 60 * SECOND,
            incident,
        };
        unit.router().choose_neighbours();
        unit.hears(&["ic", "d1"]);
        assert_eq!(unit.upstreams_after(0), ["d1"]);
        unit
    }

    fn id(&self, name: &str) -> NodeId {
        self.incident.tree.find(name).unwrap()
    }

    fn router(&mut self) -> Routing<'_> {
        Routing {
            me: self.id(ME),
            route: &mut self.route,
            peers: &mut self.peers,
            endpoint: &mut self.endpoint,
            random: &mut self.random,
            counters: &mut self.counters,
            changes: &mut self.changes,
            replica: &mut self.replica,
            incident: &self.incident,
            is_device: false,
            incarnation: [4; 4],
            started_at: 0,
            now: self.now,
            is_arriving: false,
        }
    }

    /// The last unit of the path opens a session, and advertises it.
    fn hears(&mut self, path: &[&str]) {
        let path: Vec<NodeId> = path.iter().map(|name| self.id(name)).collect();
        let sender = *path.last().unwrap();
        assert!(self.router().open_exchange(sender, Default::default()).is_ok());
        self.peers.get_mut(&sender).unwrap().is_alive = true;
        self.router().receive_advert(sender, 1, Advert { path, ..Advert::default() });
    }

    fn loses(&mut self, name: &str) {
        let id = self.id(name);
        self.peers.get_mut(&id).unwrap().is_alive = false;
    }

    /// Chooses now, and again at each second.
    fn upstreams_after(&mut self, seconds: Time) -> Vec<String> {
        for now in (0..=seconds).map(|second| self.now + second * SECOND).collect::<Vec<_>>() {
            (self.now, self.route.is_stale) = (now, true);
            self.router().reroute();
        }
        self.peers.iter().filter(|(_, peer)| peer.is_upstream).map(|(&id, _)| self.incident.tree.code(id)).collect()
    }
}

#[test]
fn a_parent_is_kept_against_a_shorter_way_to_the_same_root() {
    let mut unit = Unit::settled();
    unit.hears(&["ic", "d2", "d1"]);
    unit.hears(&["ic", "d2"]);
    assert_eq!(unit.upstreams_after(30), ["d1"]);
}

#[test]
fn a_detour_is_taken_after_four_seconds_and_left_at_once() {
    let mut unit = Unit::settled();
    unit.hears(&["ic", "d2"]);
    unit.loses("d1");
    assert_eq!(unit.upstreams_after(3), ["d1"]);
    assert_eq!(unit.upstreams_after(1), ["d2"]);
    unit.hears(&["ic", "d1"]);
    assert_eq!(unit.upstreams_after(0), ["d1"]);
}

#[test]
fn a_higher_root_beats_a_live_parent() {
    let mut unit = Unit::settled();
    unit.hears(&["d1"]);
    unit.hears(&["ic", "d2"]);
    assert_eq!(unit.upstreams_after(4), ["d2"]);
}

#[test]
fn a_detour_is_kept_against_a_shorter_one() {
    let mut unit = Unit::settled();
    unit.loses("d1");
    unit.hears(&["ic", "d2", "d1-s2"]);
    assert_eq!(unit.upstreams_after(4), ["d1-s2"]);
    unit.hears(&["ic", "d2"]);
    assert_eq!(unit.upstreams_after(30), ["d1-s2"]);
}

#[test]
fn a_path_through_the_unit_itself_is_no_way_up() {
    let mut unit = Unit::settled();
    unit.loses("d1");
    unit.hears(&["ic", "d1", ME, "d1-s2"]);
    assert_eq!(unit.upstreams_after(30), ["d1"]);
}

#[test]
fn a_superior_that_comes_into_reach_behind_a_live_link_is_a_change() {
    let mut unit = Unit::settled();
    unit.changes.clear();
    let (ic, d1) = (unit.id("ic"), unit.id("d1"));
    let advert = Advert { path: vec![ic, d1], reach: [ic.0, d1.0].into_iter().collect(), ..Advert::default() };
    unit.router().receive_advert(d1, 2, advert);
    unit.upstreams_after(0);
    assert!(unit.changes.iter().any(|change| matches!(change, Change::Link)));
}

#[test]
fn each_neighbour_is_told_the_sum_of_the_periods_on_the_far_side() {
    let mut unit = Unit::settled();
    let (ic, d1, crew) = (unit.id("ic"), unit.id("d1"), unit.id("d1-s1-c1"));
    assert!(unit.router().open_exchange(crew, Default::default()).is_ok());
    unit.peers.get_mut(&crew).unwrap().is_alive = true;
    let from_above = Advert { path: vec![ic, d1], ..Advert::default() };
    let from_below = Advert { attachment: Some(Default::default()), ..Advert::default() };
    for (id, advert, on_link, further) in [(d1, from_above, 1, 2), (crew, from_below, 4, 8)] {
        unit.peers.exchange_mut(id).unwrap().period = Period::from_steps(on_link);
        let beyond = Beyond { is_poor: false, period: Period::from_steps(further) };
        unit.router().receive_advert(id, 2, Advert { beyond: u8::from(beyond).into(), ..advert });
    }
    unit.router().advertise(Default::default(), vec![Default::default(); 4]);
    let told = [d1, crew].map(|id| unit.peers.exchange_mut(id).unwrap().ours.1.beyond.period.steps());
    assert_eq!((told, unit.replica.path_period.steps()), ([12, 3], 15));
}
