//! Who could reach whom, and when.

use std::cell::RefCell;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use echelon_incident::NodeId;
use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;
use thread_local::ThreadLocal;

use super::placement::Placement;
use crate::chart::Chart;
use crate::facts::{Call, Facts};
use crate::history::Micros;
use crate::spans::{NEVER, Spans};
use crate::time::GRACE;

/// The label of a unit that is not running.
const OFF: u32 = u32::MAX;

/// How the relays fell into connected groups over time. No device joins two of them, so devices have no part in it.
struct Epochs<'a> {
    tree: &'a Chart,
    starts: Vec<Micros>,
    /// For each epoch and relay, the lowest place in its group.
    labels: Vec<Vec<u32>>,
}

/// When only a thief ran for `unit`, and `other` surely had the news. `path` gives when that could come to it from a post.
fn shut_out(facts: &Facts, [unit, other]: [NodeId; 2], path: impl Fn(NodeId) -> Spans) -> Spans {
    let unknown = |(_, theft): (NodeId, Call)| {
        let keeps = [theft.node, other].iter().all(|&it| !facts.faults.of(it).lost_disk_within(theft.sent, NEVER));
        let path = path(theft.node).within(theft.done, NEVER).minus(&facts.faults.degraded());
        let long = path.iter().find(|&(from, to)| keeps && to - from >= GRACE);
        Spans::of(theft.sent, long.map_or(NEVER, |(from, _)| from + GRACE))
    };
    if facts.faults.of(unit).stolen.iter().next().is_none() {
        return Spans::default();
    }
    let unknown = facts.thefts().filter(|theft| theft.0 == unit).map(unknown);
    unknown.fold(facts.faults.of(unit).dead.clone(), |dead, unknown| dead.minus(&unknown))
}

impl<'a> Epochs<'a> {
    /// Each link comes with when it counts, and `running` gives when a relay does.
    fn new(tree: &'a Chart, links: impl Iterator<Item = Link>, running: impl Fn(NodeId) -> Spans) -> Self {
        let place = |relay| tree.relay_place(relay) as u32;
        let links: Vec<_> = links.map(|(unit, upper, when)| (place(unit), place(upper), when)).collect();
        let running: Vec<_> = tree.relays().map(running).collect();
        let mut edges: Vec<_> =
            links.iter().map(|link| &link.2).chain(&running).flat_map(Spans::edges).chain([0]).collect();
        edges.sort_unstable();
        edges.dedup();

        let mut epochs = Self { tree, starts: Vec::new(), labels: Vec::new() };
        for at in edges {
            let mut groups = UnionFind::new(running.len());
            for (unit, upper, _) in links.iter().filter(|link| link.2.contains(at)) {
                groups.union(*unit, *upper);
            }
            let mut lowest = vec![OFF; running.len()];
            let label = |(unit, root): (u32, u32)| {
                lowest[root as usize] = lowest[root as usize].min(unit);
                if running[unit as usize].contains(at) { lowest[root as usize] } else { OFF }
            };
            let labels: Vec<u32> = (0..).zip(groups.into_labeling()).map(label).collect();
            if epochs.labels.last() != Some(&labels) {
                epochs.starts.push(at);
                epochs.labels.push(labels);
            }
        }
        epochs
    }

    fn end(&self, epoch: usize) -> Micros {
        self.starts.get(epoch + 1).copied().unwrap_or(NEVER)
    }

    fn joined(&self, a: NodeId, b: NodeId) -> Spans {
        let [a, b] = [a, b].map(|relay| self.tree.relay_place(relay));
        let is_joined = |labels: &[u32]| labels[a] != OFF && labels[a] == labels[b];
        let epochs = (0..self.starts.len()).filter(|&epoch| is_joined(&self.labels[epoch]));
        epochs.map(|epoch| (self.starts[epoch], self.end(epoch))).collect()
    }

    /// Takes out of a link's time that in which only a thief ran at one end, and the other end surely had the news.
    fn unless_shut_out(&self, facts: &Facts, [a, b]: [NodeId; 2], open: Spans) -> Spans {
        let ends = [[a, b], [b, a]].into_iter().filter(|_| a != b);
        ends.fold(open, |open, ends| open.minus(&shut_out(facts, ends, |post| self.joined(post, ends[1]))))
    }

    /// For each unit, the last moment from which news of it could be at `to` during `epoch`, relayed and stored on the
    /// way. Zero if there is none.
    fn news(&self, to: NodeId, epoch: usize) -> Vec<Micros> {
        let mut latest = vec![0; self.labels[0].len()];
        latest[self.tree.relay_place(to)] = NEVER;
        for (earlier, labels) in self.labels[..=epoch].iter().enumerate().rev() {
            let mut informs = vec![false; labels.len()];
            for (&label, _) in labels.iter().zip(&latest).filter(|&(&label, &at)| label != OFF && at > 0) {
                informs[label as usize] = true;
            }
            for (&label, at) in labels.iter().zip(&mut latest) {
                if *at == 0 && label != OFF && informs[label as usize] {
                    *at = self.end(earlier);
                }
            }
            if !latest.contains(&0) {
                break;
            }
        }
        latest
    }
}

/// Two units, and when they had a link.
type Link = (NodeId, NodeId, Spans);

/// For each unit, each one that `related` gives for it in some era, and when.
fn over_time(facts: &Facts, related: impl Fn(&Chart, NodeId) -> Vec<NodeId>) -> Vec<Vec<(NodeId, Spans)>> {
    let of = |unit| {
        let mut all: BTreeMap<NodeId, Spans> = BTreeMap::new();
        for (start, end, tree) in facts.tree.eras() {
            related(tree, unit).into_iter().for_each(|other| all.entry(other).or_default().insert(start, end));
        }
        Vec::from_iter(all)
    };
    facts.setup.tree.relays().map(of).collect()
}

/// Each thread has its own, so that none waits for another.
struct Cache<K: Send, V: Send + Sync>(ThreadLocal<RefCell<FxHashMap<K, Arc<V>>>>);

impl<K: Hash + Eq + Send, V: Send + Sync> Cache<K, V> {
    fn new() -> Self {
        Self(ThreadLocal::new())
    }

    fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let cache = self.0.get_or_default();
        let known = cache.borrow().get(&key).cloned();
        known.unwrap_or_else(|| {
            let made = Arc::new(make());
            cache.borrow_mut().insert(key, made.clone());
            made
        })
    }
}

pub struct Network<'a> {
    facts: &'a Facts,
    /// All that can carry news: the links, the bridges, and the channels that units share.
    links: Vec<Link>,
    /// By crew: the crews that a device in it had links to, and when.
    teams: Vec<Vec<(NodeId, Spans)>>,
    two_way: Epochs<'a>,
    /// The same without bridges, if there are any.
    unbridged: Option<Epochs<'a>>,
    /// A link that works one way is no path, but news can cross it.
    any_way: Epochs<'a>,
    /// By unit: each unit that has a link to it, and when that one's packets could get to it.
    senders: OnceLock<Vec<Vec<(NodeId, Spans)>>>,
    unit_paths: Cache<(NodeId, NodeId), Spans>,
    device_paths: Cache<(NodeId, NodeId, Certainty), Spans>,
    contacts: Cache<NodeId, Vec<(NodeId, Spans)>>,
    earshot: Cache<NodeId, Spans>,
    news: Cache<(NodeId, usize), Vec<Micros>>,
}

/// For a node whose parent is in doubt: whether something must hold under each of the parents, or under any.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Certainty {
    Surely,
    Maybe,
}

impl Certainty {
    /// When something holds, given each stretch's possible parents and when it holds under each.
    pub fn over(self, timeline: &[(Micros, Micros, Vec<NodeId>)], holds: impl Fn(NodeId) -> Spans) -> Spans {
        let combine = |all: Spans, one: Spans| if self == Self::Surely { all.and(&one) } else { all.or(&one) };
        timeline.iter().fold(Spans::default(), |all, (start, end, parents)| {
            all.or(&parents
                .iter()
                .map(|&parent| holds(parent))
                .reduce(combine)
                .unwrap_or_default()
                .within(*start, *end))
        })
    }
}

impl<'a> Network<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        let tree = &facts.setup.tree;
        let uppers = tree.relays().zip(over_time(facts, |tree, unit| tree.uppers(unit, facts.setup.header.neighbours)));
        let mut links: Vec<Link> =
            uppers.flat_map(|(unit, all)| all.into_iter().map(move |(upper, when)| (unit, upper, when))).collect();
        let faults = &facts.faults;
        let bridges_of = |unit: NodeId| {
            let others =
                faults.of(unit).bridges.iter().filter(move |&(&other, _)| other < unit && !tree.is_device(other));
            others.map(move |(&other, when)| (unit, other, when.clone()))
        };
        let bridges = Vec::from_iter(tree.relays().flat_map(bridges_of));
        let paths = |bridges: &[Link]| {
            let links = links.iter().map(|&(a, b, ref when)| (a, b, faults.two_way(a, b).and(when)));
            Epochs::new(tree, links.chain(bridges.iter().cloned()), |unit| faults.of(unit).running())
        };
        let unbridged = (!bridges.is_empty()).then(|| paths(&[]));
        // Neither end is told of a bridge, and only a part that has no post looks for one.
        let has_post = |relay| {
            let joined = tree.posts().flat_map(|post| unbridged.iter().map(move |it| it.joined(relay, post)));
            joined.fold(Spans::default(), |all, one| all.or(&one))
        };
        let found = |&(a, b, _): &Link| (a, b, faults.bridged(a, b).minus(&has_post(a).and(&has_post(b))));
        let two_way = paths(&Vec::from_iter(bridges.iter().map(found)));
        links.extend(bridges);
        for unit in tree.units() {
            links.extend(facts.faults.of(unit).overheard.iter().map(|(&other, when)| (unit, other, when.clone())));
        }
        let open =
            |&(a, b, ref when): &Link| (a, b, two_way.unless_shut_out(facts, [a, b], faults.any_way(a, b)).and(when));
        Self {
            facts,
            any_way: Epochs::new(tree, links.iter().map(open), |unit| faults.any_way(unit, unit)),
            two_way,
            unbridged,
            links,
            teams: over_time(facts, |tree, unit| if tree.is_crew(unit) { tree.team(unit) } else { Vec::new() }),
            senders: OnceLock::new(),
            unit_paths: Cache::new(),
            device_paths: Cache::new(),
            contacts: Cache::new(),
            earshot: Cache::new(),
            news: Cache::new(),
        }
    }

    pub fn unit_path(&self, a: NodeId, b: NodeId) -> Arc<Spans> {
        self.unit_paths.get((a, b), || self.two_way.joined(a, b))
    }

    pub fn device_path(&self, device: NodeId, placement: &Placement, unit: NodeId, certainty: Certainty) -> Arc<Spans> {
        self.device_paths.get((device, unit, certainty), || {
            let faults = &self.facts.faults;
            let over_bridge = |&relay: &NodeId| faults.bridged(device, relay).and(&self.unit_path(relay, unit));
            let bridged = faults.of(device).bridges.keys().map(over_bridge);
            bridged.fold(self.team_path(device, placement, unit, certainty), |all, one| all.or(&one))
        })
    }

    /// The part of a device's path that begins at a crew of its team.
    pub fn team_path(&self, device: NodeId, placement: &Placement, unit: NodeId, certainty: Certainty) -> Spans {
        self.through_team(device, placement, certainty, |crew| self.unit_path(crew, unit))
    }

    /// When a device may have had a path that crosses no bridge.
    pub fn unbridged_path(&self, device: NodeId, placement: &Placement, unit: NodeId) -> Spans {
        let onward = |crew| match &self.unbridged {
            Some(unbridged) => unbridged.joined(crew, unit).into(),
            None => self.unit_path(crew, unit),
        };
        self.through_team(device, placement, Certainty::Maybe, onward)
    }

    fn through_team(
        &self,
        device: NodeId,
        placement: &Placement,
        certainty: Certainty,
        onward: impl Fn(NodeId) -> Arc<Spans>,
    ) -> Spans {
        let through = |relay| self.facts.faults.two_way(device, relay).and(&onward(relay));
        let from = |crew: NodeId| {
            self.teams[crew.0 as usize]
                .iter()
                .fold(Spans::default(), |all, (relay, when)| all.or(&through(*relay).and(when)))
        };
        let stays = self.facts.stays.of(device).iter();
        stays.fold(certainty.over(&placement.timeline, from), |all, (crew, when)| all.or(&from(*crew).and(when)))
    }

    /// Each relay that a device may have had a link to, and when anything could cross it.
    pub fn contacts(&self, device: NodeId, placement: &Placement) -> Arc<Vec<(NodeId, Spans)>> {
        self.contacts.get(device, || {
            let mut contacts = Vec::new();
            let mut stand = |crew: NodeId, when: &Spans| {
                for (relay, in_team) in &self.teams[crew.0 as usize] {
                    let open = self.facts.faults.any_way(device, *relay).and(in_team).and(when);
                    // A radio need not be told of a theft while it is with another team.
                    let path = |post| {
                        in_team.clone().and(when).and(&self.device_path(device, placement, post, Certainty::Surely))
                    };
                    contacts.push((*relay, open.minus(&shut_out(self.facts, [*relay, device], path))));
                }
            };
            for (start, end, crews) in &placement.timeline {
                crews.iter().for_each(|&crew| stand(crew, &Spans::of(*start, *end)));
            }
            self.facts.stays.of(device).iter().for_each(|(crew, when)| stand(*crew, when));
            let faults = &self.facts.faults;
            let overheard = faults.of(device).overheard.iter().chain(&faults.of(device).bridges);
            contacts.extend(overheard.map(|(&crew, when)| (crew, faults.any_way(device, crew).and(when))));
            contacts
        })
    }

    /// For each relay, the last moment at which it could have sent something that is at `to` by `at`, going hop by hop
    /// and each link's own way. Zero if there is none.
    pub fn departures(&self, to: NodeId, at: Micros) -> Vec<Micros> {
        let (tree, faults) = (&self.facts.setup.tree, &self.facts.faults);
        let senders = self.senders.get_or_init(|| {
            let mut senders = vec![Vec::new(); tree.relays().count()];
            for &(unit, upper, ref when) in &self.links {
                let when = &self.two_way.unless_shut_out(self.facts, [unit, upper], when.clone());
                senders[tree.relay_place(upper)].push((unit, faults.one_way(unit, upper).and(when)));
                senders[tree.relay_place(unit)].push((upper, faults.one_way(upper, unit).and(when)));
            }
            senders
        });
        let (mut latest, mut frontier) = (vec![0; senders.len()], BinaryHeap::from([(at, to)]));
        while let Some((by, unit)) = frontier.pop() {
            let place = tree.relay_place(unit);
            if latest[place] < by {
                latest[place] = by;
                let senders = senders[place].iter();
                frontier.extend(senders.filter_map(|(sender, open)| Some((open.latest(by)?, *sender))));
            }
        }
        latest
    }

    /// When a unit could hear any other unit.
    pub fn in_earshot(&self, unit: NodeId) -> Arc<Spans> {
        let others = self.facts.setup.tree.relays().filter(|&other| other != unit);
        self.earshot.get(unit, || others.fold(Spans::default(), |all, other| all.or(&self.any_way.joined(unit, other))))
    }

    /// The latest moment of unit `from` that unit `to` can know of at `at`.
    pub fn news_of_unit(&self, from: NodeId, to: NodeId, at: Micros) -> Micros {
        let epoch = self.any_way.starts.partition_point(|&start| start <= at) - 1;
        let place = |relay| self.facts.setup.tree.relay_place(relay);
        let [from_group, to_group] = [from, to].map(|unit| self.any_way.labels[epoch][place(unit)]);
        if from_group == to_group && to_group != OFF {
            return at;
        }
        self.news.get((to, epoch), || self.any_way.news(to, epoch))[place(from)].min(at)
    }
}
